#!/usr/bin/env python3
"""A player on a link of 800 kbit/s is being sent a room's last 1.5 MB, and reads it all at once. The gateway is deployed meanwhile."""

from lab import *

LINES = 150
set_up()
gateway = Gateway(1, seeds=()).start()
need(until(gateway.is_ready, 10), "the gateway has not started")
wire("phone", "10.8.0.1", 10)
sh(
    "ip -n g1 route add default via 10.9.0.254 && tc qdisc add dev vphone root tbf rate 800kbit burst 5000 latency 100ms"
)


class Player(Program):
    def __init__(self, enter, name, *flags):
        super().__init__(
            *enter,
            MOORLINE,
            "room",
            1,
            "--player",
            name,
            "--server",
            gateway.address,
            "--pin",
            "cert.pem",
            "--stay",
            *flags,
        )
        need(until(lambda: self.has("in room"), 10), "a player has not joined")

    def keep(self):
        self.lines.extend(line.rstrip()[:200] for line in self.process.stdout)

    def heard(self):
        return sum(it.startswith("Ada: ") for it in self.lines)


talker, witness = Player([], "Ada"), Player([], "Cy")
for number in range(LINES):
    talker.tell(f"{number} " + "x" * 10_000)
need(until(lambda: witness.heard() == LINES, 8), "the lines have not been heard in time")
player = Player(["nsenter", "--net=/run/netns/phone"], "Bo", "--history")
time.sleep(10)
need(player.heard() < LINES - 30 and not player.has("missed"), "the replay is not under way")
if not IS_CONTROL:
    old = gateway.process
    gateway.start("--take-over")
    need(old.wait(20) == 0 and gateway.is_running(), "the take-over has failed")
until(lambda: player.heard() == LINES or player.has("missed"), 40)
if player.has("missed"):
    end(
        1, f"a gap after {player.heard()} of {LINES} messages, although the player was connected and reading throughout"
    )
need(player.heard() == LINES, "the replay has not ended")
end(0, f"the player heard all {LINES} messages")
