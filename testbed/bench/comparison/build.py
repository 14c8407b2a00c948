"""Builds the gateways, and says how to start each."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
PHONES = ROOT / "target/release/moorline"
PEERS_TARGET = ROOT / "target/peers"
PEER_PACKAGES = {
    "quiche": "gateway-quiche",
    "s2n-quic": "gateway-s2n",
    "quinn": "gateway-quinn",
    "MsQuic": "gateway-msquic",
}
XDP = "-XDP"
STACKS = ["Moorline", f"Moorline{XDP}", *PEER_PACKAGES, f"s2n-quic{XDP}"]


def output(*command: object) -> str:
    return subprocess.check_output(list(map(str, command)), cwd=ROOT, text=True).splitlines()[-1]


def build_peer(package: str, rust_flags: str = "") -> Path:
    # Naming the target keeps the flags away from build scripts.
    host = output("rustc", "--print", "host-tuple")
    command = ["cargo", "build", "--locked", "--profile=peers", f"--package={package}", f"--target={host}"]
    environment = os.environ | {"RUSTFLAGS": rust_flags, "CARGO_TARGET_DIR": str(PEERS_TARGET)}
    subprocess.run(command, cwd=ROOT / "testbed", env=environment, check=True)
    return PEERS_TARGET / host / "peers" / package


def build_guided_peer(package: str) -> Path:
    """As scripts/build-release does for Moorline, and on the same workloads. Only Rust code is guided."""
    tools = Path(output("rustc", "--print", "target-libdir")).with_name("bin")
    # With these counters a profile survives the kill that ends each run.
    counting = build_peer(package, "-Cprofile-generate -Cllvm-args=-runtime-counter-relocation")
    with tempfile.TemporaryDirectory() as folder:
        for workload in sorted(ROOT.glob("scripts/training/*.toml")):
            gateway = ["env", f"LLVM_PROFILE_FILE={folder}/%c%p.profraw", str(counting)]
            phones = [str(PHONES), "phones", str(workload), "--workers=2", "--drain=3"]
            # Counting slows the gateway, so the run's verdict says nothing.
            subprocess.run([*phones, "--", *gateway], stdout=subprocess.DEVNULL, check=False)
        merge = [os.environ.get("LLVM_PROFDATA", str(tools / "llvm-profdata")), "merge", f"--output={folder}/merged"]
        subprocess.run([*merge, *Path(folder).glob("*.profraw")], check=True)
        return build_peer(package, f"-Cprofile-use={folder}/merged")


def build(stacks: list[str], guided: bool) -> dict[str, list[str]]:
    """Returns each stack's command."""
    ours = ["--locked", "--release", "--package=moorline-cli", f"--target-dir={ROOT / 'target'}"]
    subprocess.run(["cargo", "build", *ours], cwd=ROOT, check=True)
    programs = {}
    for name in {stack.removesuffix(XDP) for stack in stacks}:
        if package := PEER_PACKAGES.get(name):
            built = build_guided_peer(package) if guided and name != "MsQuic" else build_peer(package)
            programs[name] = [str(shutil.copy(built, PEERS_TARGET / package))]
        else:
            programs[name] = [output(ROOT / "scripts/build-release") if guided else str(PHONES), "gateway"]
    datapaths = {False: [], True: ["--datapath", "xdp"]}
    return {stack: programs[stack.removesuffix(XDP)] + datapaths[stack.endswith(XDP)] for stack in stacks}
