# A closing peer breaks the send deadline (K90; cuts-2, cuts-4 and cuts-6)

This is as of 0.1.0. It has [since been mended](../withheld-acks.md#the-design) between Moorline ends.

**Found by** the simulator, with seed 116004982. P1 was narrowed for it. Seed 1400142364 showed it again in a drain.

**How it shows.** A closing end leaves new data unacknowledged. Its peer's window fills, and bytes that the peer has accepted leave late. Nobody would read them.

**The attempt.** A closing end acknowledged the data of a peer that [heeds warnings](../discarded-data.md), behind a notice, or a stop with a second caveat if the
stream could complete. That kept the deadline in 100,000 seeds. A model that tested it on real processes found three worse faults within half an hour.

| Bug | How it showed |
|---|---|
| cuts-2 | The stream counted as delivered, and only the caveat held that back. ddf82da took the connection over, skipped the caveat, and said `Ok`. |
| cuts-4 | After such a take-over the phone still trusted the parameter. ddf82da ignored its notices, and its `close` said `Ok`. |
| cuts-6 | An acknowledged FIN is not repeated, so the close never stopped that stream later. A peer that awaited the outcome read no more, and the close timed out. |

We had foreseen the first two and judged them narrow. The first lasts for a whole close, and the second for the connection's life. The attempt is undone.

**Why it stays.** Towards a sender that knows only the RFC, a closing end can acknowledge, which confirms what nobody reads. It can stop the stream, which
[made peers give up what the close was delivering](record-2-close-stops-streams.md). Or it can refuse, and then RFC 9002 7 forbids that sender to go on. While ddf82da
may take a connection back at any moment, every server is such a sender. A stop with a caveat ahead of every ACK might still serve two ends of this release, for as
many streams as fit in a packet. That was not built.

**Tests.** In `moorline-core/tests/faults/given_up/peers.rs`, `bytes_for_a_closing_peer_leave_in_time_…` is expected to fail.
`a_close_that_waits_only_for_acks_…` and `a_close_delivers_to_a_peer_that_awaits_…` show the three faults.
