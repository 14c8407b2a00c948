#!/usr/bin/env python3
"""A page and a C game each publish 30 KB/s of messages that live for 200 ms, on uplinks of 16 KB/s with a queue of 100 ms.
A listener on a fast path notes their ages. In the control the uplinks carry 200 KB/s."""

from lab import *

hash = keys()
gateway(4433)
ready(4433)
for port in (5433, 5434):
    Relay(port, 4433, rate=200_000 if CONTROL else 16_000, queue=0.1)
page = Page(hash)
spawn("game", f"{compile_c('brief')} 127.0.0.1:5434")
ages = page.run("""
const ages = { page: [], C: [] }, listener = dial([4433], "listener").join(7), room = dial([5433], "page").join(7);
(async () => { for await (const { from, data } of listener) if (from) ages[from].push(Date.now() - parseInt(text(data))); })();
(async () => { for await (const _ of room); })();
setInterval(() => { try { room.publish(String(Date.now()).padEnd(1000), { lifetime: 200 }); } catch {} }, 33);
await sleep(30000);
return ages;""")
if min(map(len, ages.values())) < 50:
    verdict(2, "cannot judge: too few messages were heard")
late = {name: sum(age > 3000 for age in its) for name, its in ages.items()}
words = [
    f"{name}: {late[name]} of {len(its)} were heard over 3 s old, the oldest {max(its) / 1000:.1f} s"
    for name, its in ages.items()
]
verdict(int(any(count > 10 for count in late.values())), "; ".join(words))
