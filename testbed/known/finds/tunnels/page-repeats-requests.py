#!/usr/bin/env python3
"""A server allows 32 streams, and a page makes 40 requests that take 8 s each. Each must be answered. The control allows 128 streams."""

from lab import *

page = Page(set_up())
spawn("server", f"{BIN}/tunnels-server {128 if CONTROL else 32}")
need("the server is ready", lambda: "ready" in log("server"))
answered = page.run("""
let answered = 0;
const session = dial(["127.0.0.1"], "Ada");
await session.join(7).next();
const requests = Array.from({ length: 40 }, (_, number) => session.request("8000 " + number).then(() => answered++));
await Promise.race([Promise.all(requests), sleep(40000)]);
return answered;""")
runs, logins = log("server").count("ran "), log("server").count("login")
verdict(
    int(answered < 40 or runs > 40),
    f"{answered} of 40 requests were answered, after {runs} runs and {logins} logins on a clean path",
)
