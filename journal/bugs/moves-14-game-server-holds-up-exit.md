# A member with no shared address made every evacuation take its whole timeout

**Found by** a model that tested moves between gateways from outside.

**How it showed.** An empty gateway exited after 25 s, not 1.

**Cause.** It waited for the answer to a message that the link had not taken, since that member does not serve moves.

**Fix.** Such a link gets no channel.

**Test.** `a_member_with_no_shared_address_does_not_hold_an_evacuation_up`, which failed before.

**Its script** exited after 1.1 s.

**Cost.** None.
