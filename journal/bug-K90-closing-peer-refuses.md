# A closing peer broke the send deadline (K90)

**Found by** the simulator, with seed 116004982. P1 was narrowed for it. Seed 1400142364 showed it again in a drain.

**How it showed.** A closing end left new data unacknowledged. Its peer's window filled, and bytes that the peer had accepted left late. A model that
tested the core also saw a long close end as NO_VIABLE_PATH for it.

**Fix.** A closing end acknowledges the data of a peer that heeds warnings, behind a notice, or a stop with a caveat if the stream could complete.
See [data that nobody will read](discarded-data.md). The simulator excuses nothing for a close between two such ends.

**What no system can keep.** Towards a sender that knows only the RFC, a closing end can acknowledge, which confirms what nobody reads. It can stop
the stream, which [made peers give up what the close was delivering](bug-record-2-close-stops-streams.md). Or it can refuse, and then RFC 9002 7 forbids
that sender to go on. So ddf82da's senders and other stacks are still refused. And no sender can keep the deadline against a peer that refuses.

**What stays.** The warnings of one ACK must fit in its packet. So once 64 streams have had data discarded, a close refuses a packet that could complete another.

**Tests.** `bytes_for_a_closing_peer_leave_in_time_and_are_never_confirmed` and the test after it in `moorline-core/tests/faults/given_up/peers.rs`.

**Cost.** A peer sends at full speed to a closing end, until the close reaches it. Not measured.
