"""Plays phones whose networks die or block UDP, as real processes in network namespaces of their own. It needs root."""

import argparse
import asyncio
import os
import subprocess
import sys
from pathlib import Path

import scenarios
from stage import CELLULAR, WIFI, Stage

SCENARIOS = {scenario.__name__: scenario for scenario in scenarios.ALL}


async def play(moorline: Path, names: list[str], phones: int) -> None:
    stage = Stage(moorline)
    await stage.serve()
    for name in names:
        print(f"== {name}", flush=True)
        stage.links.set(wifi=WIFI, cell=CELLULAR)
        await asyncio.wait_for(SCENARIOS[name](stage, phones), 300 + phones)
    print("Passed.")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 testbed/routes", description=__doc__)
    parser.add_argument("--moorline", type=Path, required=True, help="the program")
    parser.add_argument("--phones", type=int, default=3, help="in each scenario (default 3)")
    parser.add_argument("scenarios", nargs="*", help=f"of {', '.join(SCENARIOS)} (default all)")
    arguments = parser.parse_args()
    if unknown := set(arguments.scenarios) - set(SCENARIOS):
        parser.error(f"no such scenario: {', '.join(unknown)}")
    if os.getpid() != 1:
        # Every process and device then ends with this one.
        isolation = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", [*isolation, sys.executable, *sys.argv])
    moorline = arguments.moorline.resolve(strict=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    os.chdir("/run")
    Path("hosts").touch()
    subprocess.run(["mount", "--bind", "hosts", "/etc/hosts"], check=True)
    try:
        asyncio.run(play(moorline, arguments.scenarios or list(SCENARIOS), arguments.phones))
    except Exception:
        subprocess.run(["tail", "-n", "5", *sorted(Path().glob("*.log"))], check=False)
        raise


main()
