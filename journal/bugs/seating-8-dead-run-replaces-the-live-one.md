# seating-8: with two lone gateways, an app's dead run replaces the live one (open)

**Found by** a model that tested the fixes to seats and sessions. 0.3.0 has it too.

**How it showed.** An app was killed on lone gateway A, and started again on B. B drained, and its resume at A ended as `Replaced`.

**Cause.** Read, and not traced. A's log still has the dead run's seat, and a resume from another instance is refused. Two lone logs share no order that says which run is newer.

**Fix.** None was tried. The ages of [seating-5](seating-5-closed-session-with-a-word.md) would give that order.

**Test.** Only the tester's script, `dead-run-replaces-the-live-one.py`.
