#!/usr/bin/env python3
"""3,000 idle WebTransport sessions each have a token of 15 KB in their URL. The gateway may grow by twice its budget of 1 MiB, and 8 KB
for each. The control's tokens are short."""

from lab import *


def record(kind, value):
    return bytes([kind]) + (len(value) | 2 << 30).to_bytes(4, "big") + value


def integer(bits, flags, number):
    """RFC 7541 5.1."""
    most = (1 << bits) - 1
    out, rest = [flags | min(number, most)], number - most
    while rest >= 128:
        out, rest = out + [rest & 127 | 128], rest >> 7
    return bytes(out + [rest] * (rest >= 0))


def steps(number):
    fields = {":method": "CONNECT", ":protocol": "webtransport", ":scheme": "https", ":authority": "localhost"}
    fields[":path"] = f"/harbor?token={number}".ljust(30 if CONTROL else 15000, "a")
    section = b"".join(
        integer(3, 0x20, len(name)) + name.encode() + integer(7, 0, len(it)) + it.encode()
        for name, it in fields.items()
    )
    control, request = b"\0" + record(4, bytes.fromhex("3301ab60374201")), record(1, b"\0\0" + section)
    return f"u0:{control.hex()} b0:{request.hex()} b0:read keep:\n"


def open_sessions(numbers):
    """Returns the gateway's resident bytes afterwards."""
    client.stdin.writelines(map(steps, numbers))
    client.stdin.flush()
    need("all have an answer", lambda: log("client").count("\n") >= numbers.stop, 120)
    time.sleep(3)
    return int(open(f"/proc/{machine.gateway.pid}/statm").read().split()[1]) * os.sysconf("SC_PAGE_SIZE")


set_up()
machine = lone("--memory-budget 1MiB --no-restart-hints")
client = spawn("client", f"{BIN}/tunnels-h3 {machine.ip}:4433", stdin=subprocess.PIPE, text=True)
before, after = open_sessions(range(500)), open_sessions(range(500, 3500))
count = machine.metrics("connections")["connections"] - 500
grown, allowed = (after - before) / 1e6, ((2 << 20) + 8000 * max(count, 0)) / 1e6
verdict(int(grown > allowed), f"{count:.0f} more sessions took {grown:.0f} MB, and may take {allowed:.0f} MB")
