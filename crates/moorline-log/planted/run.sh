#!/usr/bin/env bash
# Plants each bug in turn in a scratch copy of the source, and prints what catches it: a seed of the simulation, or else a
# scripted test.
#
# Usage: run.sh [--check] [PATCH...]. Exits with 1 if a patch does not apply or build, or a bug survives the scripted tests
# and SEEDS (default 0..80) of each mode. With --check it only tries whether the patches apply.
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
root=$(cd "$here/../../.." && pwd)
is_check=
if [[ ${1:-} == --check ]]; then is_check=1 && shift; fi
patches=("$@")
if ((${#patches[@]} == 0)); then patches=("$here"/*.patch); fi

# The patches have no context, so that only a change to the very lines that they replace breaks them.
apply() { patch --strip 1 --quiet --force --no-backup-if-mismatch "$@"; }

status=0
for patch in "${patches[@]}"; do
    apply --directory "$root" --dry-run <"$patch" || { echo "$patch does not apply" && status=1; }
done
if [[ $is_check ]] || ((status)); then exit $status; fi

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cp -R "$root/Cargo.toml" "$root/Cargo.lock" "$root/crates" "$scratch"
export CARGO_TARGET_DIR="${CARGO_TARGET_DIR:-$root/target}" RUST_BACKTRACE=0

# Another profile for this one crate, or a planted build would take the place of the real one. Dependencies are shared.
tests() {
    cargo test --quiet --manifest-path "$scratch/Cargo.toml" --package moorline-log \
        --config profile.dev.package.moorline-log.opt-level=2 "$@"
}

# Prints "MODE, seed SEED: RULE" for the first mode that fails in those seeds.
first_failure() {
    (SEEDS=$1 tests --test simulation -- --exact "${@:2}" 2>&1 || true) |
        sed -nE 's/^seed ([0-9]+) of ([a-z]+) failed: ([^:]+):.*/\2, seed \1: \3/p' | sort -k3n | sed -n 1p
}

# The few seeds that `cargo test` plays come first, since most bugs need no more.
catcher() {
    local modes=(one two hiccup late zone split rolling overload stalls pair power abandoned chaos) found
    found=$(first_failure 0..10 "${modes[@]}")
    [[ $found ]] || found=$( (tests --no-fail-fast --test nodes --test planner 2>&1 || true) | sed -nE 's/^---- (.*) stdout ----/\1/p' | sed -n 1p)
    [[ $found ]] || found=$(first_failure "${SEEDS:-0..80}" "${modes[@]}")
    echo "$found"
}

# A seed that fails anyway would be taken for a catch.
tests --no-run
failure=$(catcher)
if [[ $failure ]]; then echo "$failure fails with nothing planted" && exit 1; fi

echo "| Planted bug | Caught by |"
echo "|---|---|"
for patch in "${patches[@]}"; do
    apply --directory "$scratch" <"$patch"
    if tests --no-run --test simulation 2>/dev/null; then found=$(catcher) miss="not caught"; else found='' miss="does not build"; fi
    echo "| $(head -n 1 "$patch") | ${found:-$miss} |"
    [[ $found ]] || status=1
    # Copied, since a patch with no context may be reversed at the wrong place.
    sed -nE 's|^\+\+\+ b/([^[:space:]]+).*|\1|p' "$patch" | while read -r file; do cp "$root/$file" "$scratch/$file"; done
done
exit $status
