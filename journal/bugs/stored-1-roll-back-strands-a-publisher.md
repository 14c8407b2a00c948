# stored-1: a roll-back stranded a publisher that had stopped listening

**Found by** a model that tested full rooms and take-overs between releases.

**How it showed.** A phone had stopped its room's stream, and waited to publish in a full room. After a take-over by ddf82da its last window was never relayed, and neither end got an error.

**Cause.** ddf82da offers unread bytes again only to members that its record marks as waiting, and version 1 left out those that get no messages. A group with an empty log had no record, even if
a publisher had yet to use its turn. [takeover-8](takeover-8-waiting-publisher.md) mended only our own successor, and feared that ddf82da would take such a member for one that has left.
It may, but its stream has failed already, so nothing is sent.

**Fix.** Version 1 has them too, at the head of the log. A group with anybody in line has a record. That second part is by reading, and has no test.

**Test.** `the_publishers_of_a_full_room_get_in_by_turns_…` has a case of version 1 with stopped speakers, who keep their turns only if they are in the record. The finder's script
stranded none in three runs with the real ddf82da, and 8 of 8 without the fix.

**Cost.** 41 bytes of the record for each.
