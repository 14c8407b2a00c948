"""Records the TypeScript client in Chromium while its connections move and gateways die, and checks the record."""

import argparse
import json
import threading
from collections import Counter, defaultdict
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import ClassVar

from rig.network import FLEET_IP, PHONES, PORT, dropping
from rig.processes import holds_within, wait_until
from stage import Stage, begin

ORIGIN = "http://10.0.0.1:8000"
HERE = Path(__file__).resolve().parent
# Without the developer's mode, each dial that fails delays the next.
CHROMIUM = (
    "chromium --headless --no-sandbox --disable-gpu --no-first-run --no-proxy-server --disable-background-networking "
    "--disable-component-update --disable-sync --webtransport-developer-mode --user-data-dir=profile "
    f"--unsafely-treat-insecure-origin-as-secure={ORIGIN}"
)
FORBIDDEN = {"gap", "unknown", "refused", "expired", "stale", "undelivered", "uncaught"}
Note = list[str]


class Site(BaseHTTPRequestHandler):
    notes: ClassVar[list[Note]] = []
    phase = "wait"
    client: Path

    def answer(self, kind: str, body: bytes) -> None:
        self.wfile.write(f"HTTP/1.0 200 OK\r\nContent-Type: text/{kind}\r\n\r\n".encode() + body)

    def do_GET(self) -> None:
        if script := next((it for it in self.client.glob("dist/**/*.js") if it == self.client / self.path[1:]), None):
            self.answer("javascript", script.read_bytes())
        else:
            self.answer("html", (HERE / "page.html").read_bytes())

    def do_POST(self) -> None:
        first, batch = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.notes[first : first + len(batch)] = batch
        self.answer("plain", self.phase.encode())


def stories(notes: list[Note]) -> tuple[dict[str, list[tuple[str, str]]], dict[str, list[str]]]:
    """What each has heard, with its own messages where they were confirmed, and what each has said."""
    heard, said = defaultdict(list), defaultdict(list)
    for name, event, *more in notes:
        if event in ("message", "confirmed"):
            heard[name].append((more[1] or name, more[0]))
        elif event == "said":
            said[name].append(more[0])
    return heard, said


def check(notes: list[Note]) -> Iterator[str]:
    heard, said = stories(notes)
    closed, has_begun_to_close = {it[0] for it in notes if it[1] == "closed"}, False
    for name, event, *more in notes:
        has_begun_to_close |= event == "closing" and "visitor" not in name
        is_false_leave = event == "left" and "visitor" not in more[0] and not has_begun_to_close
        is_false_end = event == "ended" and more[0] not in ("left", "closed")
        if event in FORBIDDEN or is_false_leave or is_false_end or (event == "answer" and more[0] != more[1]):
            yield f"{name} got {event} {more}"
    for name in {it[0] for it in notes} - {"page"}:
        order, own = heard[f"plain-{name.split('-')[1]}-0"], heard[name]
        start = order.index(own[0]) if own and own[0] in order else 0
        if own != (order[start : start + len(own)] if "visitor" in name else order):
            yield f"{name} has heard another order"
        if any([label for sender, label in it if sender == name] != said[name] for it in (order, own)):
            yield f"{name} was not heard and confirmed once and in order"
        if name not in closed:
            yield f"{name} has not closed"


def lies(notes: list[Note]) -> dict[str, list[Note]]:
    def at(event: str, kind: str) -> int:
        return [index for index, it in enumerate(notes) if it[1] == event and it[0].startswith(kind)][1]

    def swap(index: int, *new: Note) -> list[Note]:
        return [*notes[:index], *new, *notes[index + 1 :]]

    one = at("message", "slow-0")
    return {
        "lost": swap(one),
        "repeated": swap(one, notes[one], notes[one]),
        "late": [*swap(one), notes[one]],
        "changed": swap(one, [*notes[one][:2], "0/0", notes[one][3]]),
        "forged": swap(one, [*notes[one][:3], "Eve"]),
        "never said": swap(at("said", "visitor")),
        "no fate": swap(at("confirmed", "visitor")),
        "wrong answer": swap(at("answer", "asker"), ["asker-0-0", "answer", "0/0", "0/1"]),
        "a false leave": [["plain-0-0", "left", "slow-0-0"], *notes],
        "no close": swap(at("closed", "")),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rooms", type=int, default=2, help="of four sessions each")
    parser.add_argument("--client", type=Path, default="clients/typescript", help="after `npm run build`")
    parser.add_argument("--icmp", action="store_true", help="let a dead gateway's machine say that its port is closed")
    flags = begin(parser, ["deploy", "deploy-kill", "rehash-kill"])
    Site.client, notes = flags.client.resolve(), Site.notes
    threading.Thread(target=ThreadingHTTPServer(("10.0.0.1", 8000), Site).serve_forever, daemon=True).start()

    def count(event: str) -> int:
        return sum(it[1] == event for it in notes)

    def all_is_heard() -> bool:
        heard, said = stories(notes)
        total = sum(map(len, said.values()))
        return sum(len(it) for name, it in heard.items() if "visitor" not in name) >= 3 * total

    with Stage(flags) as stage:
        if not flags.icmp:
            stage.enter_context(dropping("icmp type destination-unreachable"))
        stage.found_with(f"{stage.moorline} gateway --no-pin --webtransport --origin {ORIGIN}")
        stage.add_crowd("harbor.toml", "--rooms --cluster")
        query = f"url=https://{FLEET_IP}:{PORT}/harbor&hash={stage.certificate_note.split()[-1]}&rooms={flags.rooms}"
        stage.spawn(PHONES, [*CHROMIUM.split(), f"{ORIGIN}/?{query}"], "browser.log")
        wait_until("all have entered", lambda: count("entered") == 4 * flags.rooms, 180)
        Site.phase = "play"
        for _ in range(flags.rounds):
            stage.deal(flags.scene)
        Site.phase = "rest"
        holds_within(120, lambda: count("silent") + count("done") == 4 * flags.rooms and all_is_heard(), 1)
        Site.phase = "close"
        holds_within(100, lambda: count("done") == 4 * flags.rooms, 1)
        (flags.out / "record.json").write_text(json.dumps(notes))
        stage.counts["network crashes"] = (flags.out / "browser.log").read_text().count("Network service crashed")
        stage.counts.update(Counter(it[1] for it in notes))
        stage.counts["lasting dials"] = sum(it[1] == "dial" and "visitor" not in it[0] for it in notes)
        stage.end(list(check(notes)), [name for name, lie in lies(notes).items() if not any(check(lie))])


if __name__ == "__main__":
    main()
