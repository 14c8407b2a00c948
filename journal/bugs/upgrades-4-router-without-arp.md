# upgrades-4: a router on a device without ARP counted as dead

**Found by** a model that tested the operator's tools. It was a regression from the fix of [shares-5](shares-5-dead-routers.md).

**How it showed.** While answers for dead routers filled the handshake socket, newcomers behind a live router on an `arp off` device failed after 5 s: 9 of 9.

**Cause.** Such a router's entry has the state NOARP, which was not among those that count as known.

**Fix.** It counts for the choice of socket. AF_XDP still leaves such neighbours to the kernel.

**Test.** `a_router_on_a_device_without_arp_counts_as_reachable`. It failed before. In the finder's script 3 of 3 newcomers get in (one run).

**Cost.** None.
