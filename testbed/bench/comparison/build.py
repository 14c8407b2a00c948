"""Builds the gateways, and says how to start each."""

import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
MOORLINE = ROOT / "target/release/moorline"
PEERS_TARGET = ROOT / "target/peers"
PEER_PACKAGES = {
    "quiche": "gateway-quiche",
    "s2n-quic": "gateway-s2n",
    "quinn": "gateway-quinn",
    "MsQuic": "gateway-msquic",
}
STACKS = ["Moorline", *PEER_PACKAGES]


def build(stacks: list[str]) -> None:
    cargo = ["cargo", "build", "--locked"]
    ours = ["--release", "--package=moorline-cli", f"--target-dir={ROOT / 'target'}"]
    subprocess.run([*cargo, *ours], cwd=ROOT, check=True)
    if packages := [f"--package={PEER_PACKAGES[stack]}" for stack in stacks if stack in PEER_PACKAGES]:
        theirs = ["--profile=peers", *packages, f"--target-dir={PEERS_TARGET}"]
        subprocess.run([*cargo, *theirs], cwd=ROOT / "testbed", check=True)


def gateway_command(stack: str) -> list[str]:
    if stack in PEER_PACKAGES:
        return [str(PEERS_TARGET / "peers" / PEER_PACKAGES[stack])]
    return [str(MOORLINE), "gateway"]
