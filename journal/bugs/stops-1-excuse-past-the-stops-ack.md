# stops-1: a FIN stayed withheld after its stop had been acknowledged

**Found by** a model that read the simulator's rules a second time, and then by seed 22561.

**How it showed.** `may_withhold_ack` excused another stack's packets for as long as the stream lived, where P1 does so only until the stop's ACK. With the excuse cut to that, one seed in 30,000 failed.

**Cause.** The copies of a stop that go ahead of ACKs left no record. If the stop's own packet was lost or behind a full window, the peer could acknowledge copy after copy to no effect.

**Fix.** The numbers of up to 512 such packets are kept (`recovery/stops_sent.rs`), and an ACK of any counts. A first try kept 224 pairs of packet and stream, which four packets filled (seed 3100022390). The rule now also demands the withheld packet's ACK within the ACK delay, unless it is behind another or 60 have passed it.
It counts only a copy that was sent after the path's last trouble and not declared lost, since a probe may give a packet up unseen. Its planted bug is `fin-withheld-past-stops-ack`.

**A rule that was too strict.** Seeds 2200064748 and 3027025 broke `P5 stall` while their window was full of refused packets. P1 says that the path does not work until those are acknowledged or declared lost,
but the checker looked only at refusals after the send. It now looks at both.

**Test.** `a_stop_that_only_acks_carry_past_a_full_window_…`, in `moorline-core/tests/faults/given_up/withheld_fins.rs`, fails without the fix.

**Cost.** Not measured. The numbers are appended to the take-over's record, since seed 155640 failed without them.
