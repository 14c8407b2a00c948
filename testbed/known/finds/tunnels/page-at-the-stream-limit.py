#!/usr/bin/env python3
"""A page has all the raw streams that the gateway allows on its session's connection, and each brings ten records a second.
They must go on. The control leaves ten streams unused."""

from lab import *

page = Page(set_up())
lone()
opened, failed, logins = page.run(
    """
let [opened, failed, logins] = [0, 0, 0];
const session = dial(["%s"], () => (logins++, "Ada"));
await session.join(7).next();
const connection = await session.connection();
for (let tries = 0; opened < %d && tries < 5; ) {
  const stream = await connection.createBidirectionalStream().catch(() => (tries++, sleep(50)));
  if (!stream) continue;
  opened++;
  stream.writable.getWriter().write(Uint8Array.of(84, 0, 0, 0, 100, 0, 16));
  stream.readable.pipeTo(new WritableStream()).catch(() => failed++);
}
await sleep(12000);
return [opened, failed, logins];"""
    % (SHARED, 116 if CONTROL else 126)
)
verdict(
    int(failed > 0),
    f"{failed} of {opened} streams have failed on a clean path, and the session has logged in {logins} times",
)
