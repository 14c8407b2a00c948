"""Builds the gateways, and says how to start each."""

import os
import shutil
import subprocess
import tempfile
from concurrent.futures import Future, ThreadPoolExecutor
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
TRAINING_PORT = 24_500
PORTS_PER_RUN = 100
XDP = "-XDP"
STACKS = ["Moorline", f"Moorline{XDP}", *PEER_PACKAGES, f"s2n-quic{XDP}"]


def output(*command: object) -> str:
    return subprocess.check_output(list(map(str, command)), cwd=ROOT, text=True).splitlines()[-1]


def build_peer(package: str, rust_flags: str = "") -> Path:
    # Naming the target keeps the flags away from build scripts.
    host, target = output("rustc", "--print", "host-tuple"), PEERS_TARGET / package
    command = ["cargo", "build", "--locked", "--profile=peers", f"--package={package}", f"--target={host}"]
    environment = os.environ | {"RUSTFLAGS": rust_flags, "CARGO_TARGET_DIR": str(target)}
    subprocess.run(command, cwd=ROOT / "testbed", env=environment, check=True)
    return target / host / "peers" / package


def build_guided_peer(package: str, phones: Future[Path]) -> Path:
    """As scripts/build-release does for Moorline, and on the same workloads. Only Rust code is guided."""
    tools = Path(output("rustc", "--print", "target-libdir")).with_name("bin")
    # Counters in a mapped file survive the kill that ends each run. Profiles of values do not, and would spoil the file.
    no_values = "-Cllvm-args=-disable-vp"
    counting = build_peer(package, f"-Cprofile-generate -Cllvm-args=-runtime-counter-relocation {no_values}")
    port = TRAINING_PORT + PORTS_PER_RUN * list(PEER_PACKAGES.values()).index(package)
    with tempfile.TemporaryDirectory() as folder:
        for workload in sorted(ROOT.glob("scripts/training/*.toml")):
            gateway = ["env", f"LLVM_PROFILE_FILE={folder}/%c%p.profraw", str(counting)]
            flags = ["--workers=2", "--threads=4", "--drain=3", f"--port={port}"]
            training = [str(phones.result()), "phones", str(workload), *flags, "--", *gateway]
            # Counting slows the gateway, so the run's verdict says nothing. Status 2 means that it could not run.
            if subprocess.run(training, stdout=subprocess.DEVNULL, check=False).returncode == 2:
                raise subprocess.CalledProcessError(2, training)
        merge = [os.environ.get("LLVM_PROFDATA", str(tools / "llvm-profdata")), "merge", f"--output={folder}/merged"]
        subprocess.run([*merge, *Path(folder).glob("*.profraw")], check=True)
        return build_peer(package, f"-Cprofile-use={folder}/merged {no_values}")


def build_plain() -> Path:
    flags = ["--locked", "--release", "--package=moorline-cli", f"--target-dir={ROOT / 'target'}"]
    subprocess.run(["cargo", "build", *flags], cwd=ROOT, check=True)
    return PHONES


def program(stack: str, guided: bool) -> Path:
    return PEERS_TARGET / ("guided" if guided else "plain") / stack.removesuffix(XDP)


def gateway_command(stack: str, guided: bool) -> list[str]:
    """How to start a gateway that `build` has made."""
    subcommand = ["gateway"] if stack.startswith("Moorline") else []
    return [str(program(stack, guided)), *subcommand, "--datapath", "xdp" if stack.endswith(XDP) else "udp"]


def build(stacks: list[str], guided: bool) -> None:
    """Builds them all at once, since most of each build is one thread's link-time optimisation."""
    names = {stack.removesuffix(XDP) for stack in stacks}
    with ThreadPoolExecutor(len(names) + 1) as pool:
        plain = pool.submit(build_plain)

        def build_one(name: str) -> None:
            if package := PEER_PACKAGES.get(name):
                built = build_guided_peer(package, plain) if guided and name != "MsQuic" else build_peer(package)
            else:
                built = Path(output(ROOT / "scripts/build-release")) if guided else plain.result()
            program(name, guided).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(built, program(name, guided))

        list(pool.map(build_one, names))
        plain.result()
