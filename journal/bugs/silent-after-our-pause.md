# A member that fell silent with its gateway's pause was reset as too slow

**How it showed.** After a gateway's pause of 8 s, [up to six quinn members](../record-of-the-faster-cluster.md#finds) that read at once got code 1. They had heard nothing for 3 to 4.6 s after it woke.

**Cause.** A peer's probe timer doubles throughout our pause, so its next probe can come as long again after it. While quinn has data to send and a full congestion window, it sends nothing else, not even ACKs.
That is read in quinn-proto 0.11's `poll_transmit`, and the real runs were not traced. We excused a pause for only 0.3 s after its end.

**In the simulator** all that one phone sends is dropped, from the pause's start until 4.6 s after its end. A first try reset nobody: our congestion window filled before the member's credit ran out, and such a member has 9 s.
After a burst has widened the window, it is reset for giving no credit for 3 s.

**A fix that was reverted** (f5ca58e1). A peer that was last heard in a stall of ours, or in the second before it, counts as waiting for us until the stall's length has passed again. One that is heard later is judged as before.
We first excused it only in the group's review. Past five eighths of the memory budget it was still reset, so the budget's review of stopped peers now asks the same question.

**Cost.** A phone that really vanishes during a pause keeps its memory, and its place in a room, for that much longer. Past the whole budget it still goes at once.
The next stall does not excuse it again, since it was not heard just before that one. Its silence itself is not shortened, and the fix was not run against quinn.

**Why it was reverted.** A second reader saw that a vanished phone which kept its room's log full was excused too. After a pause of 12 s it would have held the whole room up for 12 s more, where today it does for 3 s at most.
Any lateness of 10 ms also ended the excuse. A cure must not excuse a member that holds others up.

**Test.** `a_member_may_stay_silent_after_its_gateways_pause_for_as_long_as_that_lasted` is expected to fail.
