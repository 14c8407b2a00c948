#!/usr/bin/env bash
# Plants each bug in turn in a scratch copy of the source, and prints after how many seeds the simulator catches it.
# Those in a folder are looked for with the mode of that name: ferry/ with 2000 seeds, and resume/ with RESUMES seeds
# (default 500) on a cluster.
#
# Usage: run.sh [--check] [PATCH...]. Exits with 1 if a patch does not apply or build, or a bug survives SEEDS seeds
# (default 20000), CROWDS crowds (default 48), SPANS seeds of groups (default 300), or ROOMS rooms, CLUSTERS clusters or
# MOVES seeds of moves (default 2000 each). The patches' modes are swept with nothing planted first. With --check it only
# tries whether the patches apply. Several runs can share a machine if each has its own CARGO_TARGET_DIR.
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
# Small units halve what each patch has to rebuild.
export CARGO_PROFILE_QUICK_CODEGEN_UNITS=256 CARGO_PROFILE_QUICK_DEBUG=0

build() { cargo build --quiet --manifest-path "$scratch/Cargo.toml" --package moorline-sim --profile quick; }

# Prints the options that play the seeds meant for this patch.
options_for() {
    case $(basename "$(dirname "$(realpath "$1")")") in
    crowd) echo "--crowd --seeds 0..${CROWDS:-48}" ;;
    room) echo "--room --seeds 0..${ROOMS:-2000}" ;;
    cluster) echo "--cluster --seeds 0..${CLUSTERS:-2000}" ;;
    moves) echo "--moves --seeds 0..${MOVES:-2000}" ;;
    ferry) echo "--ferry --seeds 0..2000" ;;
    groups) echo "--groups --seeds 0..${SPANS:-300}" ;;
    resume) echo "--resume --cluster --seeds 0..${RESUMES:-500}" ;;
    *) echo "--seeds 0..${SEEDS:-20000}" ;;
    esac
}

# Prints the first failure, as "SEED RULE", of the seeds that these options play.
first_failure() {
    local options
    read -ra options <<<"$1"
    ("$CARGO_TARGET_DIR/quick/moorline-sim" "${options[@]}" --failures-max 1 2>/dev/null || true) |
        sed -nE 's/^seed ([0-9]+) failed: ([^:]+):.*/\1 \2/p' | sed -n 1p
}

# A seed that fails anyway would be taken for a catch. It is a bug of its own: replay it with --seed, and keep it.
build
mapfile -t sweeps < <(for patch in "${patches[@]}"; do options_for "$patch"; done | sort -u)
for options in "${sweeps[@]}"; do
    if read -r seed rule < <(first_failure "$options"); then
        echo "with nothing planted, seed $seed of $options fails: $rule" && exit 1
    fi
done

echo "| Planted bug | Seeds to catch it | Caught by |"
echo "|---|---|---|"
for patch in "${patches[@]}"; do
    apply --directory "$scratch" <"$patch"
    if ! build; then
        echo "| $(head -n 1 "$patch") | does not build | |"
        status=1
    elif read -r seed rule < <(first_failure "$(options_for "$patch")"); then
        echo "| $(head -n 1 "$patch") | $((seed + 1)) | $rule |"
    else
        echo "| $(head -n 1 "$patch") | not caught | |"
        status=1
    fi
    # Copied, since a patch with no context may be reversed at the wrong place.
    sed -nE 's|^\+\+\+ b/([^[:space:]]+).*|\1|p' "$patch" | while read -r file; do cp "$root/$file" "$scratch/$file"; done
done
exit $status
