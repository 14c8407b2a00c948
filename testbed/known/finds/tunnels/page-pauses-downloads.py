#!/usr/bin/env python3
"""A page asks for four downloads of 16 MiB on its session's connection, and reads them 12 s later. All must arrive.
The control reads them at once."""

from lab import *

page = Page(set_up())
lone()
whole, logins = page.run(
    """
let logins = 0;
const session = dial(["%s"], () => (logins++, "Ada"));
await session.join(7).next();
const connection = await session.connection();
const download = async () => {
  const stream = await connection.createBidirectionalStream();
  stream.writable.getWriter().write(Uint8Array.of(68, 0, 0, 0, 0, 1, 0, 0, 0));
  await sleep(%d);
  let length = 0;
  await stream.readable.pipeTo(new WritableStream({ write: (piece) => void (length += piece.length) })).catch(() => {});
  return length == 1 << 24;
};
const [outcomes] = await Promise.all([Promise.all([1, 2, 3, 4].map(download)), sleep(12000)]);
return [outcomes.filter(Boolean).length, logins];"""
    % (SHARED, 0 if CONTROL else 12000)
)
verdict(
    int(whole < 4), f"{whole} of 4 downloads have arrived on a clean path, and the session has logged in {logins} times"
)
