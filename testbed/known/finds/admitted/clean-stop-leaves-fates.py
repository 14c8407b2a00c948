#!/usr/bin/env python3
"""K13. A lone gateway gets SIGTERM while 40 sessions chat, exits with 0, and is started again, three times. It passes if no
message has the fate Unknown. In the control the players are silent from a second before each stop until the restart."""

from lab import *

gateway = Gateway(1, []).start()
need(until(gateway.is_ready, 20), "the gateway is not ready")
said, unknown, heard = 0, [], 0
for trial in range(3):
    phones, names = Phones(), [f"p{trial}-{it}" for it in range(40)]
    for at, name in enumerate(names):
        phones.enter(name, 100 * trial + at // 2, [gateway])
    phones.need(names, "entered")
    phones.do(*(f"chat {it} 50" for it in names))
    time.sleep(2)
    if CONTROL:
        phones.do("quiet")
        time.sleep(1)
    stopped = time.time()
    gateway.process.terminate()
    need(
        until(lambda: not gateway.is_running(), 40) and gateway.process.returncode == 0,
        "the gateway has not exited with 0",
    )
    exited = time.time() - stopped
    need(until(gateway.start().is_ready, 20), "the gateway is not back")
    time.sleep(1)
    phones.do("quiet")
    time.sleep(0.5)
    every = lambda event: {what for name in names for what in phones.all(name, event)}
    decided = lambda: set().union(*map(every, ("confirmed", "unknown", "refused", "expired")))
    need(until(lambda: every("said") <= decided(), 40, 0.3), "some messages have no fate")
    said, heard = said + len(every("said")), heard + len(every("unknown") & every("heard"))
    unknown.append(len(every("unknown")))
    doubtful = every("unknown")
    times = [
        round(when - stopped, 2) for name in names for when, what in phones.events[name, "said"] if what in doubtful
    ]
    say(
        f"it exited {exited:.1f} s after SIGTERM, and the Unknown ones were said at {sorted(times)[:: max(1, len(times) - 1)]}"
    )
    phones.do(*(f"leave {it}" for it in names))
    time.sleep(1)
    phones.kill()
verdict(
    any(unknown), f"three clean stops left {unknown} of {said} messages Unknown, and {heard} of those had been heard"
)
