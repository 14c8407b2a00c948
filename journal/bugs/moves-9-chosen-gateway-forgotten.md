# A connection followed its packets after `move_to_gateway`

**Found by** a model that tested moves between gateways from outside.

**How it showed.** 17 of 6,338 connections that had chosen their own gateway then answered from another.

**Cause.** The call only mailed its partition, and an earlier wish could be tried first. Stale mail could also overwrite a newer choice, or that of the slot's next owner.

**Fix.** The choice is noted within the turn, and every try looks at it after the handler's last call. The mail only says that there is one.

**Test.** `a_connection_that_chooses_its_own_gateway_does_not_leave_by_an_earlier_invitation`, which failed before.

**Its script** had none of 5,555 leave its chosen gateway.

**Cost.** None known. Not timed.
