#!/usr/bin/env python3
"""One address opens the 500 tunnels that it may, and sends WebSocket pings at the rate that it may, for 5 s. Another address's phone
must keep getting its echoes. The control sends as many empty text messages."""

import re
import socket
import ssl

from lab import *

set_up()
machine = lone()
machine.start_ferry()
sh("ip address add 10.9.0.200/24 dev br0")
tls = ssl.create_default_context(cafile=f"{TMP}/cert.pem")
REQUEST = "GET /moorline/ferry/1 HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: upgrade\r\n"
REQUEST += "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"


def open_tunnel():
    plain = socket.create_connection((SHARED, 443), 30, ("10.9.0.200", 0))
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    tunnel = tls.wrap_socket(plain, server_hostname="localhost")
    tunnel.sendall(REQUEST.encode())
    need("a tunnel has opened", lambda: b" 101 " in tunnel.recv(999), 0)
    return tunnel


def cpu():
    return sum(map(int, open(f"/proc/{machine.ferry.pid}/stat").read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


tunnels, phone = [open_tunnel() for _ in range(500)], Phone("phone", "echo", tcp_only=1)
frame, began, before = (b"\x81" if CONTROL else b"\x89") + b"\x80\0\0\0\0", time.time(), cpu()
for step in range(1, 11):
    for tunnel in tunnels:
        tunnel.sendall(frame * 2500)
    time.sleep(max(0, began + step / 2 - time.time()))
time.sleep(15)
say(phone.story())
waits = [float(it) for it in re.findall(r"waited ([\d.]+)", log("phone"))]
words = f"the phone waited over a second {len(waits)} times, at most {max(waits, default=0)} s, and the ferry took {cpu() - before:.0f} s of CPU"
verdict(int(len(waits) >= 3 or phone.is_closed()), words)
