#!/usr/bin/env python3
"""A server closes a page's connection with code 7. The control has it abort with that code instead."""

from lab import *

hash = keys()
server(4433)
how = "abort" if CONTROL else "close"
ends = Page(hash).run(
    """
return Promise.all([0, 1, 2, 3].map(async (number) => {
  const session = dial([4433], "%s" + number), room = session.join(7);
  (async () => { for await (const _ of room); })();
  if (number %% 2) setInterval(() => room.end || room.publish("move"), 100);
  return Promise.race([session.ended.then(({ reason }) => reason), sleep(25000).then(() => null)]);
}));"""
    % how
)
if log("server").count("ending ") != 4:
    verdict(2, "cannot judge: the server has not ended four connections")
alive, logins = ends.count(None), log("server").count("login ")
verdict(
    int(alive > 0),
    f"24 s after the server's {how} with code 7, {alive} of 4 sessions go on, with {logins - 4} new logins",
)
