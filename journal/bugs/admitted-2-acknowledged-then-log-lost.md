# admitted-2: a speaker closed with Ok on a gateway that lived, and was never heard

**Found by** a model that played the known bugs on real programs.

**How it showed.** Its messages were on their way to a log whose three copies had died. 8 or 9 of 32 speakers had `Ok`.

**Cause.** As in [admitted-1](admitted-1-acknowledged-then-killed.md). And a lost message stopped no stream whose member had finished, or whose FIN had been read.

**Fix.** [The held ACK](../receipts-for-raw-members.md), and a stop that needs nothing of the stream.

**Test.** `a_finished_stream_is_stopped_if_its_messages_are_lost_with_their_log`.
