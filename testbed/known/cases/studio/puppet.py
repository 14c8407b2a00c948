"""Steps for studio_puppet, in the guide's protocol."""

import struct


class Puppet:
    def __init__(self, lab):
        self.process = lab.phones("", "studio_puppet")

    def begin(self, lines):
        self.process.stdin.write("|".join(lines) + "\n")
        self.process.stdin.flush()

    def answers(self):
        return [part.split(";") for part in self.process.stdout.readline().strip().split("|")]

    def all(self, lines):
        self.begin(lines)
        return self.answers()

    def do(self, line):
        return self.all([line])[0]

    def log_in(self, names, remote, first=1):
        steps = [
            f"{name} connect 10.1.{at // 250}.{at % 250 + 1} {remote}:4433;open l;last l {f'token of {name}'.encode().hex()};read l 99 9000"
            for at, name in enumerate(names, first)
        ]
        for answer in self.all(steps):
            assert answer[-1] == b"welcome".hex() + "/fin", answer

    def join(self, names, stream, room):
        for answer in self.all(
            [f"{name} open {stream};send {stream} {header(room)};read {stream} 10 9000" for name in names]
        ):
            assert answer[-1].startswith(framed("joined")), answer


def header(room):
    return (b"R" + struct.pack(">Q", room)).hex()


def framed(text):
    return (struct.pack(">I", len(text)) + text.encode()).hex()


def messages(answer):
    """What `read` or `heard` gave: its whole messages, and how the stream stands."""
    data, end = answer.split("/", 1)
    data, found, at = bytes.fromhex(data), [], 0
    while at + 4 <= len(data) and at + 4 + (size := struct.unpack_from(">I", data, at)[0]) <= len(data):
        found.append(data[at + 4 : at + 4 + size].decode())
        at += 4 + size
    return found, end
