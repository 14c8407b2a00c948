# shifts-1: a second signal dropped acknowledged messages, and the gateway exited with 0

**Found by** a model that tested the operator's tools.

**How it showed.** With `--receive-rate`, 30 of 100 acknowledged messages were heard, and nothing said so.

**Cause.** After a shutdown a cluster's group takes nothing, and nothing counted what last calls then dropped.

**Fix.** That makes `Owed::messages` true for good, and the gateway asks once its workers have ended. A second signal still stops it at once.

**Test.** `a_second_signal_that_drops_unread_messages_says_so`.

**Cost.** None.
