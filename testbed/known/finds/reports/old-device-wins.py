#!/usr/bin/env python3
"""A player's phone loses its signal, and the player goes on with a tablet, which replaces it. The lone gateway is restarted cleanly.

The phone happens to reach it a second before the tablet does. The control has no restart.
"""

from lab import *

set_up()
gateway, phones_host, tablets_host = Gateway(1).start(), Host(50), Host(51)
need(until(gateway.is_ready, 20), "the gateway has not started")
phone = Player("Ada", 7, [gateway], host=phones_host).entered()
phones_host.unplug()
tablet = Player("Ada", 7, [gateway], host=tablets_host).entered()
time.sleep(1)

tablets_host.unplug()
if not CONTROL:
    gateway.stop()
    need(until(gateway.start().is_ready, 20), "the gateway has not started again")
is_settled = lambda it: it.noted("back in touch") or not it.is_running()
for host, device in (phones_host, phone), (tablets_host, tablet):
    host.drop()
    device.say("hello")
    until(lambda: is_settled(device), 15)
    time.sleep(1)

until(lambda: not phone.is_running() or not tablet.is_running(), 15)
time.sleep(1)
print(*[line for it in (phone, tablet) for _, line in it.notes], sep="\n")
if tablet.noted("from elsewhere"):
    end(
        1,
        f"the tablet is told that it was replaced, and the phone that it had replaced is {'still in' if phone.is_running() else 'out of'} the room",
    )
need(tablet.is_running() and phone.noted("from elsewhere"), "neither device was told")
end(0, "the phone is told that it was replaced, and the tablet stays")
