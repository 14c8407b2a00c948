"""A plain UDP echo, which shows what delay and loss are the network's own.

`echo.py SECONDS` serves. `echo.py SECONDS HOST` asks 100 times a second, and prints the round trips.
"""

import contextlib
import socket
import struct
import sys
import threading
import time

PORT = 4007
PER_S = 100


def serve(udp: socket.socket) -> None:
    udp.bind(("0.0.0.0", PORT))
    while True:
        udp.sendto(*udp.recvfrom(8))


def listen(udp: socket.socket, trips_ms: list[float]) -> None:
    while True:
        (sent,) = struct.unpack("d", udp.recv(8))
        trips_ms.append(1000 * (time.monotonic() - sent))


def main(seconds: int, hosts: list[str]) -> None:
    udp = socket.socket(type=socket.SOCK_DGRAM)
    if not hosts:
        threading.Thread(target=serve, args=[udp], daemon=True).start()
        time.sleep(seconds)
        return
    trips_ms: list[float] = []
    threading.Thread(target=listen, args=[udp, trips_ms], daemon=True).start()
    for _ in range(seconds * PER_S):
        with contextlib.suppress(OSError):
            udp.sendto(struct.pack("d", time.monotonic()), (hosts[0], PORT))
        time.sleep(1 / PER_S)
    time.sleep(1)
    if not (trips := sorted(trips_ms)):
        sys.exit(f"{hosts[0]} never answered")
    figures = (f"p{it} {trips[int((len(trips) - 1) * it / 100)]:.1f} ms" for it in (50, 99, 99.9, 100))
    print(hosts[0], *figures, f"lost {seconds * PER_S - len(trips)} of {seconds * PER_S}", sep=", ")


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2:])
