# A judge that was replaced while it was only cut off gave two clusters

**Found by** a model that read the rules for lists. It was an expected failure.

**How it showed.** Of judges 0, 1 and 2, the first two were cut off. A new 0 was started at another address, and 2 was reloaded. Each side had two of three leases.

**Cause.** A bench named its judges by number. So an edit of an address changed the judges at once, with no census.

**Fix.** A bench has a digest of each judge's address, and a lease counts only from a process that [has been reached](benches-1-replacement-with-the-old-list.md) at that address. A list's digest covers addresses too. A replacement is then
a change of the list like any other, and [the same argument](../one-cluster.md#the-design) holds with *number and address* for *number*. A process that knows no bench learns none from a replaced gateway's beats.
A process that changes address by a reload is one judge under both.

Two designs without addresses in the bench fail on paper. If the new judge only waits until everybody has beaten to it, the old one still counts its own lease and one other.
If it waits for a majority of the others, one of those may still have the old list, and count the old judge.

**Test.** `a_judge_that_is_replaced_while_it_is_only_cut_off_gives_no_second_cluster`, and two of `membership/replacements.rs`, one of them random, gave two homes before.

**Cost.** A replacement counts only once its list is in force, so a second dead judge of three must be taken off the list, and that list vouched for:
`replacing_one_of_two_dead_judges_at_another_address_brings_the_rest_back` is expected to fail. It hears the same as the first test. Lists that give one gateway different addresses never come into force.
Beats and answers are 39 bytes longer with eight judges, and a page of the roll has 28 entries for 30. Not timed. A 0.2.0 judge counts at any address.
