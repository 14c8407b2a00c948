#!/usr/bin/env bash
# Plants each bug in turn in a scratch copy of the source, and prints after how many seeds the simulator catches it.
# Usage: run.sh [PATCH...]. Exits with 1 if a bug survives SEEDS seeds (default 20000) or a patch does not apply.
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
root=$(cd "$here/../../.." && pwd)
seeds=${SEEDS:-20000}
patches=("$@")
if ((${#patches[@]} == 0)); then patches=("$here"/*.patch); fi

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cp -R "$root/Cargo.toml" "$root/Cargo.lock" "$root/crates" "$scratch"
export CARGO_TARGET_DIR="$root/target/planted" RUSTFLAGS="--cap-lints allow"

status=0
echo "| Planted bug | Seeds to catch it | Caught by |"
echo "|---|---|---|"
for patch in "${patches[@]}"; do
    patch --directory "$scratch" --strip 1 --quiet --forward <"$patch"
    cargo build --quiet --manifest-path "$scratch/Cargo.toml" --package moorline-sim --profile quick
    output=$("$CARGO_TARGET_DIR/quick/moorline-sim" --seeds "0..$seeds" --failures-max 1 2>/dev/null) || true
    if [[ $output =~ seed\ ([0-9]+)\ failed:\ ([^:]+): ]]; then
        echo "| $(head -n 1 "$patch") | $((BASH_REMATCH[1] + 1)) | ${BASH_REMATCH[2]} |"
    else
        echo "| $(head -n 1 "$patch") | not caught in $seeds | |"
        status=1
    fi
    patch --directory "$scratch" --strip 1 --quiet --reverse <"$patch"
done
exit $status
