#!/usr/bin/env python3
"""A server has a `receive_limit` of 256 KiB, and a phone makes 32 requests of 20 KB at once. The control makes them one by one."""

import time

from lab import CONTROL, phone, server, verdict

gateway = server(receive_limit=256 << 10)
for trial in range(5):
    ada, bo = phone(f"ada{trial}"), phone(f"bo{trial}")
    ada.join("r", trial)
    bo.join("r", trial)
    if CONTROL:
        for number in range(32):
            ada.do(f"ask q{number} 20000")
            ada.need("answer", m=f"q{number}")
    else:
        ada.do(*(f"ask q{number} 20000" for number in range(32)))
    time.sleep(1)
    ada.do("say r hello", "hurry r")
    is_answered = ada.wait("answer", 45, nth=32)
    if not (is_answered and bo.wait("message", 5)):
        told = len(ada.all("away") + ada.all("ended") + ada.all("session_ended"))
        verdict(
            1,
            f"after 45 s: {len(ada.all('answer'))} of 32 answers, {len(bo.all('message'))} of 1 hurried message heard, {told} warnings",
        )
verdict(0, "every request was answered, and the message heard, in 5 trials")
