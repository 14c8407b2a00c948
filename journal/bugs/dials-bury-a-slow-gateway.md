# Dials buried a slow gateway, and rooms were lost everywhere

**Seen.** `moorline fleet --cluster --gateways 400` gave 3,220, 4,489 and 11,688 unexpected code 3 resets, the first before any fault. Logging each link's end showed
CONNECTION_REFUSED, 395,526 times in the last of those runs. There 356 phones of killed gateways also timed out, and only 2 were reset.

**Cause.** The pace bounded each gateway's own dials, but not those that come to it, and all diallers end up waiting for the slowest.

- A worker began one link's handshake in each round, and refused more once one had waited 400 ms.
- A dialler repeated its Initials after 60 ms, and dialled again at once after a refusal. That work kept the target slow.
- A refusal counted as a cut. So [a fault was known](../time-loses-nobody.md) all over the cluster, and members who only waited for the mesh were lost after 3 s.
- The dial that would have shown the cut to be healed waited behind up to 399 first dials.

**Fix.** A step begins up to 64 handshakes. The first repeat waits longer on a longer list, up to 300 ms. A dial that is refused as overloaded is queued again at the next beat, and no
user hears of it. Each beat repeats one failed dial ahead of its turn. [The runs](../replacements-traced.md#400-gateways-again).

In the simulator, one of 40 gateways was 200, 400 or 800 times as slow. Each cell has the failed dials and the lost members.

| change | 200 | 400 | 800 |
|---|---|---|---|
| None | 64, 0 | 482, 160 | 466, 145 |
| The players' patience in a rush, 1.6 s | 0, 0 | 500, 156 | 466, 145 |
| 64 handshakes in a step | 0, 0 | 228, 24 | 441, 138 |
| And 16 slices of turns | 0, 0 | 246, 26 | 421, 143 |
| 64, and a dial lasts 10 s | 0, 0 | 0, 0 | 39, 0 |
| The first three, and the first repeat after 600 ms | 0, 0 | 0, 0 | 43, 0 |

A longer dial would break "`GroupLost` within 7 s of a cut". With 600 ms, two lost packets would fail a dial. I had expected the refusals to be all of it, but the repeats weigh more.

**Tests.** `a_slow_gateway_that_everybody_dials_at_once_gets_its_links_and_costs_no_member` and `a_sibling_that_is_too_busy_for_a_handshake_fails_no_dial`.

**The first of those passed by luck.** A change to beats made its cluster form 90 ms sooner, and 17 dials failed. Of ten seeds, six failed before that change too, and eight after it, with 130 failed dials.
With the first repeat after up to 390 ms, two dials failed in those ten, and 450 to 600 ms did no better. So it now waits that long, and reaches it at 44 gateways. A dial still outlasts two lost packets.
A lost Initial costs a list of seven or more up to half as long again.

**What still fails, traced.** At 100 times as slow, 12 of 12 seeds passed. At 300, one dial failed in 3 of 27 seeds. Each had every link within 1.3 s, lost no member, and kept the slow gateway in.
All three dials were the slow gateway's own, to a sibling whose link was already up the other way, so groups and moves ignored them.
In the one that was followed, the sibling answered each datagram at once. The slow gateway read its sockets up to 0.9 s late, and a dial has 2 s for a Retry and a handshake.

**Open.** A dial's timeout counts its own gateway's lateness, so one with no second link could fail too. Not telling users of a needless dial's end would pass the test and leave that, and a longer dial breaks the promise above.
`nor_does_its_own_lateness_ever_fail_a_dial` is expected to fail.
