#!/usr/bin/env python3
"""A C game and a page publish while they have no signal, and close once it is back. Meanwhile each player's other device
has joined the room. The control has no other device."""

from lab import *

hash = keys()
gateway(4433)
ready(4433)
link = {}
Relay(5433, 4433, link=link)
game, page = spawn("game", f"{compile_c('unsent')} 127.0.0.1:5433"), Page(hash)
page.run("""
globalThis.session = dial([5433], "Bo");
globalThis.room = session.join(7);
globalThis.until = async (type) => { while ((await room.next()).type != type); };
await until("entered");""")
need("the game is in its room", lambda: "entered" in log("game"))
link["is_cut"] = True
page.run("""await until("away"); for (const word of ["one", "two", "three"]) room.publish(word);""")
need("the game has published", lambda: "published" in log("game"))
# Long enough for both connections to end, so that nothing can be sent on them.
time.sleep(8)
if not CONTROL:
    page.run("""for (const player of ["Ada", "Bo"]) await dial([4433], player).join(7).next();""")
link["is_cut"] = False
game.send_signal(signal.SIGINT)
is_ok, fates = page.run("""
const isOk = await session.close().then(() => true, () => false), fates = [];
for await (const { fate } of room) if (fate) fates.push(fate);
return [isOk, fates];""")
need("the game's session has ended", lambda: "ended" in log("game"))
outcomes = {
    "TypeScript": (is_ok, fates.count("confirmed")),
    "C": ("ended 0" in log("game"), log("game").count("fate 1")),
}
words = [
    f"{name}: close is {'OK' if ok else 'not OK'}, with {count} of 3 messages sent"
    for name, (ok, count) in outcomes.items()
]
verdict(int(any(ok and count < 3 for ok, count in outcomes.values())), "; ".join(words))
