#!/usr/bin/env python3
"""`check` refuses a message that equals the one before. A phone sends 100 different ones while a sibling is 0.2 s late."""

from lab import *

gateways, addresses = cluster(checks=1, once=1)
ada = phone("Ada", addresses)
ada.join("chat", 1)
for burst in range(5):
    if not CONTROL:
        gateways[1].signal(signal.SIGSTOP)
    for number in range(100):
        ada.do(f"pub chat {burst}-{number} 1000")
        if CONTROL:
            ada.call("decided chat")
    time.sleep(0.2)
    gateways[1].signal(signal.SIGCONT)
    ada.call("decided chat")
    time.sleep(1.5)
ada.need("fate", 10, 500)
if ada.all("away"):
    verdict(2, "cannot judge: the phone has resumed, and may have repeated a message")
checks, refused = len(gateways[0].all("check")), len(ada.all("fate", fate="Refused"))
verdict(
    int(checks != 500 or refused > 0),
    f"500 different messages, each sent once: {checks} calls of check, {refused} refused as repeats",
)
