#!/usr/bin/env bash
# Plants each bug in turn in a scratch copy of the source, and prints after how many seeds the simulator catches it.
# Those in a folder are looked for with the mode of that name: ferry/ with 2000 seeds, and resume/ with RESUMES seeds
# (default 500) on a cluster.
#
# Usage: run.sh [--check] [PATCH...]. Exits with 1 if a patch does not apply, or a bug survives SEEDS seeds (default
# 20000), CROWDS crowds (default 48), ROOMS rooms, CLUSTERS clusters, MOVES seeds of moves or SPANS of groups (default
# 2000 each). With --check it only tries whether the patches apply.
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
root=$(cd "$here/../../.." && pwd)
is_check=
if [[ ${1:-} == --check ]]; then is_check=1 && shift; fi
patches=("$@")
if ((${#patches[@]} == 0)); then mapfile -t patches < <(find "$here" -name '*.patch' | sort); fi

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
export CARGO_TARGET_DIR="${CARGO_TARGET_DIR:-$root/target}/planted" RUSTFLAGS="--cap-lints allow"

build() { cargo build --quiet --manifest-path "$scratch/Cargo.toml" --package moorline-sim --profile quick; }

# Prints the first failure, as "SEED RULE", of the seeds that are meant for this patch.
first_failure() {
    local options=(--seeds "0..${SEEDS:-20000}")
    if [[ $1 == *crowd/* ]]; then options=(--crowd --seeds "0..${CROWDS:-48}"); fi
    if [[ $1 == *room/* ]]; then options=(--room --seeds "0..${ROOMS:-2000}"); fi
    if [[ $1 == *cluster/* ]]; then options=(--cluster --seeds "0..${CLUSTERS:-2000}"); fi
    if [[ $1 == moves/* || $1 == */planted/moves/* ]]; then options=(--moves --seeds "0..${MOVES:-2000}"); fi
    if [[ $1 == ferry/* || $1 == */planted/ferry/* ]]; then options=(--ferry --seeds 0..2000); fi
    if [[ $1 == groups/* || $1 == */planted/groups/* ]]; then options=(--groups --seeds "0..${SPANS:-2000}"); fi
    if [[ $1 == *resume/* ]]; then options=(--resume --cluster --seeds "0..${RESUMES:-500}"); fi
    ("$CARGO_TARGET_DIR/quick/moorline-sim" "${options[@]}" --failures-max 1 2>/dev/null || true) |
        sed -nE 's/^seed ([0-9]+) failed: ([^:]+):.*/\1 \2/p' | sed -n 1p
}

# A seed that fails anyway would be taken for a catch.
build
failure=$(first_failure seeds/)$(first_failure crowd/)$(first_failure room/)$(first_failure cluster/)$(first_failure moves/)
failure+=$(first_failure groups/)$(first_failure ferry/)$(first_failure resume/)
if [[ $failure ]]; then echo "seed $failure fails with nothing planted" && exit 1; fi

echo "| Planted bug | Seeds to catch it | Caught by |"
echo "|---|---|---|"
for patch in "${patches[@]}"; do
    rm -rf "$scratch"/crates/moorline-{core,log,rooms}
    cp -R "$root"/crates/moorline-{core,log,rooms} "$scratch/crates"
    apply --directory "$scratch" <"$patch"
    build
    if read -r seed rule < <(first_failure "$patch"); then
        echo "| $(head -n 1 "$patch") | $((seed + 1)) | $rule |"
    else
        echo "| $(head -n 1 "$patch") | not caught | |"
        status=1
    fi
done
exit $status
