# asides-6: the place kept for a move's dead target stopped its room

**Found by** a model that tested the cures of rooms from outside.

**How it showed.** While other rooms filled the link from the home to the source, the room stood still for 15 s on every gateway.

**Cause.** [A fix](tallies-5-paused-target-resets-a-member.md). The source gave the place up once it had read a window past it. On a congested link it is sent only an eighth of that.

**Fix.** The source asks the home whether others wait for it. In a first version the home told every slow reader unasked, and a test of members on an overloaded gateway failed.

**Test.** `nor_does_it_while_other_rooms_fill_the_link_to_that_members_source`, which failed before.

**Cost.** Ten short frames a second for each such room. With a 0.2.0 home the place goes as soon as the target is out, as it did in that release. Not timed.
