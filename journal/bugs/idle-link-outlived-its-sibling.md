# An idle link outlived its sibling by 30 s

**Seen.** A gateway was killed in the middle of a message. The receiver had nothing in flight, so it sent no probes, and its users
heard `LinkDown` only at the idle timeout. One that waits for an answer would wait that long. Worse, after a split in which
only the busy end had given the link up, `Cluster::link` at the idle end still returned it. It took messages on a healed network
for over 2 s, and lost them.

**Cause.** A link was probed only while it had something to deliver.

**Fix.** A link is also probed when a term of its sibling leaves the rolls that this gateway hears. That costs nothing while all are in.
Probing every idle link each second would cost a gateway with 400 links most of its 2% of a core, by the price of a beat.

**Left.** If only two gateways are cut off from each other and both stay in, the idle end still keeps the link until it sends
or the idle timeout passes. Its users are told by `LinkDown` in both cases.

**Tests.** `an_end_that_only_listens_learns_soon_that_its_sibling_died_in_mid_message` and
`a_link_that_one_end_gave_up_in_a_split_takes_no_message_at_the_other_after_it` failed before.
