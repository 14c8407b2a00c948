# `close` was `Ok` although a member never got what was published just before it

**Found by** a model that ran other testers' leads from outside.

**How it showed.** 73 to 78 of 100 members lacked the result.

**Cause.** A close ended the feed at the local log's head, and the message had not come back from the home.

**Fix.** The feed ends once [the queue](../one-queue-for-a-replica.md) has passed what it held at the close. If that never comes back, the close says `delivered: false`.

**Test.** `a_close_delivers_what_was_published_just_before_it`, `a_close_says_so_if_what_was_published_before_it_never_came_back`. Each failed before.

**Script.** That of tracks-5 passed 1 of 1, and its control passed 1 of 1.

**Cost.** Such a close waits for a round trip to the home. Not timed.
