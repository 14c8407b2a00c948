# The checker's own faults, from 250,000 seeds and the planted bugs

| What was seen | Cause | Cure |
|---|---|---|
| Seed 8100072430, `P2 owed reset` | A sibling forwarded the phone's first packet, and the owner's full socket dropped the envelope 0.1 ms later. The checker withdrew a request only for a drop at the instant of its arrival. The next three packets drew their resets. | A dropped envelope withdraws a request that came by a sibling. The next packet is then the first. It was tried at the commit where the seed failed, and has no test of its own. |
| Room 8100001625, `P5 memory` | A phone's only close was lost, and the room was then quiet for 2 s, which outlasts the closing period. Its resets meant nothing, since a client's first ID has no token. The gateway held 90 KB for it until the idle timeout, and then none. | While such a connection is open, the last count waits for up to P2's 40 s. |
| Seeds 8100037406 and 179944740413682 took minutes | Each HANDSHAKE_DONE made the checker walk all unacknowledged packets, and a server repeats that frame to a silent peer for a day. The transport had no part in it. | It takes the handshake's packets out by range. They take 14 and 7 s on a busy machine. |
| `pause-taken-for-round-trip` survived | Only a later stall could show it, and none came. | `P5 round trip` judges the estimate itself. |
| `last-ids-spent-blindly` survived | A client with no ID left sends reachability probes, which `P5 stranded` took for trying the new address. | The rule also judges when the last ID is spent. |
