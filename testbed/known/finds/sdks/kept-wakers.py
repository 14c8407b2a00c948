#!/usr/bin/env python3
"""Short tasks each await a request or the session's end. In the control they await only the request."""

from lab import *

keys()
gateway(4433)
ready(4433)
phone = spawn("phone", f"{BIN}/sdks-waiters 127.0.0.1:4433 {'control' * CONTROL}")
need("the phone is done", lambda: phone.poll() == 0, 110)
rows = [list(map(int, line.split())) for line in log("phone").splitlines()]
grown = (rows[-1][0] - rows[0][0]) / 1024
verdict(
    int(grown > 10),
    f"90,000 finished tasks left {grown:.0f} MiB behind, and 10,000 took {rows[0][1]} ms at first and {rows[-1][1]} ms at last",
)
