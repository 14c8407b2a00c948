#!/usr/bin/env python3
"""A machine is off during a roll of the keyring, and boots with its old copy. The balancer asks each ferry's /readyz, as the ferry's guide says.

In the control the machine has the current keyring.
"""

import select

from lab import *

PHONES = 18
set_up()
gateways, _ = new_cluster(3)
for it in gateways:
    sh(
        f"ip netns exec {it.name} sh -c 'echo 1 >/proc/sys/net/ipv4/conf/all/accept_local; echo 2 >/proc/sys/net/ipv4/conf/all/rp_filter'"
    )
    it.spawn(
        MOORLINE,
        "ferry",
        "--listen",
        "0.0.0.0:8443",
        "--to",
        f"{SHARED}:4433",
        "--from",
        it.ip,
        "--metrics",
        f"{it.ip}:9200",
    )

late = gateways[2]
late.stop()
sh("cp -p keyring old-keyring")
for step in "add", "switch", "retire":
    sh(f"{MOORLINE} keys roll keyring --step {step}")
    [it.reload() for it in gateways[:2]]
    time.sleep(0.5)
late.keyring = "keyring" if CONTROL else "old-keyring"
late.start()
until(late.is_ready, 8)
need(late.is_running() and late.is_ready() == CONTROL, "the late gateway is not as it should be")
ready = [it for it in gateways if get(f"http://{it.ip}:9200/readyz") == 200]
say("ready gateways:", [it.name for it in gateways if it.is_ready()], "ready ferries:", [it.name for it in ready])
balance(need(ready, "no ferry is ready"))


def join(room):
    command = [MOORLINE, "connect", f"{SHARED}:4433", "--pin", "cert.pem", "--tcp-port", "8443", "--no-udp"]
    phone = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    phone.stdin.write(b"R" + room.to_bytes(8, "big"))
    return phone


phones = [join(room) for room in range(PHONES)]
until(lambda: len(select.select([it.stdout for it in phones], [], [], 0)[0]) == PHONES, 15)
outside = [it for it in phones if not select.select([it.stdout], [], [], 0)[0] or it.stdout.read(2) != bytes(2)]
if outside:
    time.sleep(0.5)
    print(
        *{it.stderr.read().decode().strip() if it.poll() is not None else "it still waits" for it in outside}, sep="\n"
    )
    need(late in ready, "phones are outside their rooms for another cause")
    end(
        1,
        f"a ferry is ready beside a gateway that is not, and {len(outside)} of {PHONES} phones on TCP did not get into their rooms",
    )
end(0, f"all {PHONES} phones on TCP got into their rooms")
