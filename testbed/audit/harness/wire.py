"""A virtual wire from one server to a namespace for its phones. AF_XDP does not send on loopback."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass


@dataclass(frozen=True)
class Wire:
    host: str
    # The words that run a command at the phones' end, and the addresses that background phones may take there.
    far_end: tuple[str, ...] = ()
    sources: str | None = None


def _ip(where: tuple[str, ...], *commands: str) -> None:
    subprocess.run([*where, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


@contextmanager
def virtual_wire(number: int) -> Iterator[Wire]:
    near, far, sources, device = f"10.0.{number}.1", f"10.0.{number}.2", f"10.{100 + number}.0.0/16", f"audit{number}"
    # The namespace lasts until its holder's input ends.
    holding = ["unshare", "--net", "sh", "-c", "echo && exec cat"]
    with subprocess.Popen(holding, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout
        holder.stdout.readline()
        far_end = ("nsenter", f"--net=/proc/{holder.pid}/ns/net")
        queues = "numtxqueues 8 numrxqueues 8"
        _ip((), f"link add {device} {queues} type veth peer name phones {queues} netns {holder.pid}")
        _ip(far_end, "link set lo up", f"address add {far}/24 dev phones", "link set phones up")
        _ip(far_end, f"route add local {sources} dev lo")
        _ip((), f"address add {near}/24 dev {device}", f"link set {device} up", f"route add {sources} via {far}")
        yield Wire(near, far_end, sources)
