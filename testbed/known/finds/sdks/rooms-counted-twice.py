#!/usr/bin/env python3
"""Pages and C games, each in 40 rooms with brief messages, lose their signal for 1.5 s, up to six times. In the control they do not."""

from lab import *

hash = keys()
gateway(4433)
ready(4433)
link = {}
Relay(5433, 4433, link=link)
game, page = compile_c("many-rooms"), Page(hash)
for number in range(4):
    spawn("games", f"{game} 127.0.0.1:5433 game{number} {1000 * number}")
page.run("""
globalThis.ends = [];
await Promise.all([4, 5, 6, 7].flatMap((number) => {
  const session = dial([5433], "page" + number);
  return Array.from({ length: 40 }, async (_, at) => {
    const room = session.join(1000 * number + at);
    await room.next();
    setInterval(() => room.end || room.publish("here", { lifetime: 300 }), 200);
    (async () => { for await (const { type, reason } of room) if (type == "ended") ends.push(reason); })();
  });
}));""")
need("the games are in their rooms", lambda: log("games").count("entered") == 160)
for outages in range(1, 7):
    time.sleep(2)
    link["is_cut"] = not CONTROL
    time.sleep(1.5)
    link["is_cut"] = False
    time.sleep(3)
    pages, games = page.run("return ends"), [line for line in log("games").splitlines() if "ended" in line]
    if pages and games:
        break
causes = sorted(set(pages))
words = f"after {0 if CONTROL else outages} outages, {len(pages)} of 160 rooms have ended in pages and {len(games)} of 160 in C {causes}"
verdict(int(bool(pages or games)), words)
