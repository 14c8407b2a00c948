#!/usr/bin/env python3
"""A fourth gateway is given a running cluster's gateways as `--join A,B,C`, as `moorline room --server` takes them.

It must join, or exit with an error. If its log tells the operator to run `init`, this does so. The control repeats the flag.
"""

from lab import *

set_up()
gateways, first = new_cluster(3)
seeds = [it.address for it in gateways]
new = Gateway(4, seeds if CONTROL else [",".join(seeds)])
new.start(listen=new.address)
until(lambda: new.is_ready() or not new.is_running(), 15)
if not new.is_running():
    end(0 if new.process.returncode in (1, 2) else 2, f"it refuses to start: {new.log().splitlines()[0]}")
if new.is_ready():
    end(0, "it has joined")
print(new.log())
if "moorline cluster init" not in new.log():
    end(1, "after 15 s it has neither joined nor exited")
code, words = cluster("init", new.address)
print(words)
is_second = code == 0 and until(new.is_ready, 10) and new.status()["cluster"] != first
end(
    1,
    "after 15 s it has neither joined nor exited, and advises `init`"
    + ", which founds a second cluster, whose /readyz says 200" * is_second,
)
