# The gateway threw away acknowledged messages of a member that got code 3

**Found by** a model that tested groups from outside.

**How it showed.** After a cut of 9 s a listener had 65 of the 80 messages of each phone, whose `delivered` was `Ok`.

**Cause.** The handler stopped the stream at `GroupLost`, which discarded what a full member had left unread.

**Fix.** It relays the whole messages first, as it did for a slow member.

**Test.** `a_member_that_gets_code_3_with_more_than_its_share_unread_is_still_heard`, which failed before.

**Script.** That of rooms-10 passed 1 of 1, and its control passed 1 of 1.

**Cost.** Such a stream lasts until a home is reached. Not timed.
