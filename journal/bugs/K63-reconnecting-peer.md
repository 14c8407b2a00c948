# A peer that reconnects dodges eviction (K63, a limit)

**Found by** a model that developed [the budget](../memory.md#peers-that-dodge-eviction).

**How it shows.** A peer leaves gaps on five streams, holds over three quarters of the budget for under a second, closes and dials again.
Newcomers that dial while it holds the memory are refused: ten of ten in the test. The budget holds, and no established connection is harmed.

**Cause.** A gap is given four probe timeouts, and a second at least, since honest phones need that long.

**Why no rule can tell.** Each of its connections does just what an honest phone's does that loses a packet and leaves. A run of them is what a
carrier's NAT looks like. So whatever evicts it sooner resets honest streams, and whatever refuses it refuses its neighbours.

| Option | Why not |
|---|---|
| Less patience | It then reconnects sooner. Under a round trip, every loss would cost a stream. |
| Strikes that pass to the address's next connection | A neighbour inherits them, and the peer needs only a second address, or to leave before the first review. |
| Refuse that address first | It can dial many idle connections beforehand and use them in turn, since strikes wear off. |

**One more was built.** Past eleven sixteenths of the budget, a connection above the floor dropped stream frames that lay behind a gap, and left their packets unacknowledged. That resets nobody, and the peer of the test
then held 140 KB of 200, and newcomers got in. But the same peer with no gap, and half a message on each stream, held 156 KB and kept all ten out again. Those bytes are in order, and an honest reader needs them to go on.
The change also broke `P5 late ACK` in five of the fixed seeds. It would weaken a promise and leave the dodge, so it was taken out.

So was leaving all bytes behind gaps out of the sum by which newcomers are refused. The test's newcomers then got in, and 150 honest uploaders with 1 or 3% loss fared the same.
But it too leaves the dodge by half messages, and leaving those out [ends honest connections](half-messages-keep-newcomers-out.md).

It is load: the peer pays a handshake and every byte, each time, and its own dials are refused as others' are. `Service::admit` can
limit an address where the operator knows that it is not shared.

**Test.** `a_peer_that_reconnects_before_it_is_judged_…` in `moorline-core/tests/faults/deaf_peers.rs` pins what it can hold. See [the arithmetic](../one-score.md#what-is-a-limit).
