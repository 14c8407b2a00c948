#!/usr/bin/env python3
"""One phone writes 2 MB of empty messages to 16 rooms, is slowed, and closes. No gateway may grow by over twice its budget.

In the control it stays connected.
"""

import time

from lab import IS_CONTROL, Lab, mib, publish, verdict

BUDGET_MIB = 64

with Lab(3, f"--memory-budget {BUDGET_MIB}MiB") as lab:
    before = [mib(it) for it in lab.gateways.values()]
    phone = lab.puppet().dial().login(b"n" * 255)
    for it in [phone.join(100 + it, read="few").answered() for it in range(16)]:
        it.send(publish(b"") * 65536, 2)
    time.sleep(3)
    if not IS_CONTROL:
        phone.close()
    time.sleep(6)
    if dead := [number for number, it in lab.gateways.items() if it.poll() is not None]:
        verdict(1, f"gateways {dead} have ended")
    growth = [round(mib(it, "VmHWM") - start) for it, start in zip(lab.gateways.values(), before)]
    verdict(
        int(max(growth) > 2 * BUDGET_MIB),
        f"on budgets of {BUDGET_MIB} MiB, the phone's gateway and the two others grew by {growth} MiB",
    )
