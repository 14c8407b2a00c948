# ledger-2: a member that had left was given to each successor again

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** A task published "player has left", finished its member and dropped every handle. After two deploys the room had read that three times.

**Cause.** A stream in a group counted as held until its FIN was acknowledged, because nothing told its note that the member was gone.

**Fix.** With `carry_over`, a member carries a guard that says so when it is finished, reset or dropped. The group's own record serves what the stream is still owed.

**Rejected.** Asking the group at each copy takes its lock, and would not have an earlier copy made again.

**Test.** `a_member_that_has_finished_is_served_to_its_end_and_not_given_again`, which failed before.

**Cost.** 16 bytes for each group, and with `carry_over` an allocation for each member. A word in the `Member` itself took the gateway's phone past its 192 bytes. A predecessor of ddf82da still passes such streams.
