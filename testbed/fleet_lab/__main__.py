"""Runs gateways behind a real address-hashing balancer, does things to them, and checks the outcome.

It needs Linux, root, iproute2, nftables, PyYAML, faketime and a C compiler, and touches no network but its own namespaces.
"""

import argparse
import shutil
import sys
import tempfile
from pathlib import Path

import scenarios
from fleet import Fleet, Options
from rig import network

BY_NAME = {scenario.__name__: scenario for scenario in scenarios.ALL}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 testbed/fleet_lab",
        description=__doc__,
        epilog="scenarios:\n" + "\n".join(f"  {name:16}{scenario.__doc__}" for name, scenario in BY_NAME.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help="default: all")
    parser.add_argument("--moorline", type=Path, default=Path("target/release/moorline"), help="default: %(default)s")
    parser.add_argument("--previous", type=Path, default=Path("target/quick/moorline-previous"), help="for releases")
    parser.add_argument("--gateways", type=int, default=4, choices=range(4, 251), metavar="4..250", help="default: 4")
    parser.add_argument("--phones", type=int, default=16000, help="in the whole fleet; default: %(default)s")
    parser.add_argument("--workers", type=int, default=2, help="for each gateway; default: %(default)s")
    parser.add_argument("--stock", action="store_true", help="run gateways as an ordinary user, with stock buffers")
    parser.add_argument("--xdp", action="store_true", help="have gateways send by AF_XDP, which needs root")
    arguments = parser.parse_args()
    if unknown := [name for name in arguments.scenarios if name not in BY_NAME]:
        parser.error(f"no scenario is called {unknown[0]}")
    if not arguments.moorline.is_file():
        parser.error(f"{arguments.moorline} is missing: run `cargo build --release`")
    return arguments


def play(name: str, options: Options) -> bool:
    print(f"{name}: {BY_NAME[name].__doc__}", flush=True)
    verdict, directory = scenarios.Verdict(), Path(tempfile.mkdtemp(prefix=f"moorline-{name}-"))
    with Fleet(options, directory) as fleet:
        try:
            BY_NAME[name](fleet, verdict)
        except (TimeoutError, RuntimeError) as error:
            verdict.check(False, str(error))
    if verdict.failures:
        verdict.note(f"logs are in {directory}")
    else:
        shutil.rmtree(directory)
    return not verdict.failures


def main() -> int:
    arguments = parse_arguments()
    network.isolate()
    network.build(list(range(1, arguments.gateways + 1)))
    options = Options(
        arguments.moorline.resolve(),
        arguments.previous.resolve(),
        arguments.gateways,
        arguments.phones,
        arguments.workers,
        arguments.stock,
        arguments.xdp,
    )
    failed = [name for name in arguments.scenarios or BY_NAME if not play(name, options)]
    print(f"FAILED: {', '.join(failed)}" if failed else "All held.")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
