# pockets-2: a suspend in a dial by TCP made a phone skip its healthy first gateway

**Found by** a model that tested clients and their routes.

**How it showed.** With UDP blocked, a round trip of 150 ms, and a suspend of 12 s while the tunnel opened, 21 of 24 phones went to their second gateway. A plain dial that slept 9 s timed out.

**Cause.** The ferry had given the tunnel up, so the dial needed four more round trips, and first had to wait for TCP's turn. It had only what was left of its time.
A failover gave a second dial only if the handshake's own timeout ended the first. A plain dial began anew only if its absence had lasted past its deadline.

**Fix.** A dial keeps its longest absence. The first that takes half of `handshake_timeout`, and ends within it, leaves it at least the other half. If a failover's limit passes after one of 5 s, that server gets its one second dial, by the same flow.

**Rejected.** Beginning anew at the deadline was built first. It throws away a handshake that is nearly done, and cannot help one that is established and not yet confirmed.
Renewing the limit after any absence, which was [dials-7](dials-7-long-frames-keep-a-dead-server.md).

**What is left.** A ferry whose `handshake_timeout` is set under 5 s can give a tunnel up in a shorter suspend. So can [a new address](wakers-1-short-suspend-loses-a-tunnel.md).

**Tests.** `a_failover_that_sleeps_while_its_tunnel_opens_keeps_to_its_first_server` failed without the fix. So did 9 of the 12 cases of `a_plain_dial_by_tcp_outlives_a_suspend_that_ends_just_before_its_timeout`.
`a_failover_that_sleeps_in_each_dial_still_leaves_a_dead_server` bounds the cost. In the finder's script none of 48 phones now goes astray.

**Cost.** After such a suspend a dead server takes one more `dial_timeout`, or up to half a `handshake_timeout` more.
