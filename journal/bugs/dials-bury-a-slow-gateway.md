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
