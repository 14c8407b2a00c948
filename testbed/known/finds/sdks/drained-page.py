#!/usr/bin/env python3
"""A server drains in 2 s with code 9, and another stands by. Pages and C games must resume there. The control drains with code 0."""

from lab import *

os.environ["DRAIN_CODE"] = "0" if CONTROL else "9"
hash = keys()
first = server(4433)
server(4434, name="second")
os.environ["ALPN"] = "moorline/1"
game, page = spawn("game", f"{compile_c('players')} 127.0.0.1:4433,127.0.0.1:4434 4 0 16"), Page(hash)
need("the games have logged in", lambda: log("game").count("in ") == 4)
page.run("""
globalThis.ends = [];
await Promise.all([0, 1, 2, 3].map(async (number) => {
  const session = dial([4433, 4434], "page" + number);
  session.ended.then(({ reason }) => ends.push(reason));
  await session.join(7).next();
}));""")
first.terminate()
wait(lambda: log("second").count("login ") >= 8, 12)
ends, games = page.run("return ends"), log("game").count("ended")
verdict(
    int(bool(ends or games)),
    f"the drain has ended {len(ends)} of 4 pages' sessions {sorted(set(ends))}, and {games} of 4 in C",
)
