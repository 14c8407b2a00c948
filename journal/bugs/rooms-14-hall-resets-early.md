# A cluster's large room waited 1 s for credit, and not 3

**Found by** a model that tested groups from outside.

**How it showed.** 20 of 20 members that paused for 2.2 s in a room of 100 got code 1.

**Cause.** Taking the head for the leader also undid a large group's exemption. Size was judged on each gateway by itself.

**Fix.** The home passes on the room's size: [the design](../slow-beside-a-real-member.md).

**Test.** `a_hall_waits_three_seconds_for_credit_wherever_its_members_are`, which failed before.

**Script.** That of rooms-14 passed 1 of 1, and its control passed 1 of 1.

**Cost.** Two short frames when a gateway's number of members changes, up to 65. Not timed.
