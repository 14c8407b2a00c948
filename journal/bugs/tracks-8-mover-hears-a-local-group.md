# A finished member that moved was sent a local group's messages

**Found by** a model that ran other testers' leads from outside.

**How it showed.** 36 and 39 of 40 such members got the messages of their target's local group of the same number, and then a clean FIN.

**Cause.** That of [rooms-1](rooms-1-finished-mover-is-reset.md), with the sender kept.

**Fix.** The same.

**Test.** The same, in which the phone heard `local` before.

**Script.** That of tracks-8 passed 1 of 1, and its control passed 1 of 1.

**Cost.** None known. Not timed.
