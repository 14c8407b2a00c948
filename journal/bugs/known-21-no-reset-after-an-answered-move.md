# A phone got no reset if its new gateway died before it had settled

**Found by** the models that read the journal for known bugs.

**How it showed.** It waited its whole idle timeout. Ferry seed 9200000081 was this.

**Cause.** Only an ID's issuer resets it, and that searched only for its own unanswered moves.

**Fix.** A gateway that is relayed a packet for a connection that it lacks tells the issuer, which [searches](../unanswered-moves.md#the-search) for that name.

**Test.** `an_unsettled_phone_is_reset_once_the_gateway_that_adopted_it_is_replaced`, which failed before. The ferry seed failed before this fix and passed with it. Later changes have it play another story, so it is not kept.

**Cost.** One question to each member for each batch of such names. While a member runs 0.2.0, such phones time out as before. Not timed.
