# seeds-13: a timer ran after the idle timeout

**Found by** the simulator (`P5 needless end`, seed 3203058662 just before `4b9a34d`). A model scripted it. It was not shown on real processes.

**How it showed.** A worker woke after both an application's timer and the idle timeout were due. The handler's send was accepted, and the connection then timed out.

**Cause.** Packets and queued operations check the idle timeout first, but timers fired in the order of their deadlines. The calls that tell of a silence or of awaited credit had the same fault.

**Fix.** Once the idle timeout is due, only an earlier deadline of the handshake or of a close goes ahead of it. Those keep their own errors.

**Test.** `a_timer_that_was_due_just_before_…` in `faults/clocks.rs` failed before.

**Cost.** One comparison for each timer that fires. Not measured. A client that sleeps past its timeout is told of the end with no word of the silence before it.
