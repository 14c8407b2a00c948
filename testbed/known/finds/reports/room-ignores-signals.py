#!/usr/bin/env python3
"""`moorline room --stay` prints to a pipe whose reader has stalled. It gets SIGTERM, SIGINT and SIGTERM. The control's reader reads."""

from lab import *

set_up()
gateway = Gateway(1).start()
need(until(gateway.is_ready, 20), "the gateway has not started")
talker = Player("Ada", 7, [gateway]).entered()
command = [MOORLINE, "room", "7", "--player", "Bob", "--server", gateway.address, "--pin", "cert.pem", "--stay"]
listener = subprocess.Popen(
    command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL if CONTROL else subprocess.PIPE
)
need(until(lambda: talker.noted("Bob has joined"), 10), "the listener has not entered")
for _ in range(200):
    talker.say("x" * 1000)
time.sleep(3)
for count, number in enumerate((signal.SIGTERM, signal.SIGINT, signal.SIGTERM), 1):
    listener.send_signal(number)
    if until(lambda: listener.poll() is not None, 12):
        end(0, f"it exits with {listener.returncode} after signal {count}")
listener.kill()
end(1, "it still runs 36 s after the first of three signals")
