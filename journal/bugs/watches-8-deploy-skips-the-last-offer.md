# watches-8: a deploy threw away the confirmed, unread bytes of a connection that did not pass

**Found by** a model that tested the library's interfaces. ddf82da has it too.

**How it showed.** A handler with no `save` had read 5,000 of 20,000 confirmed bytes at a deploy, and neither process was offered the rest. On the
handles, with `carry_over` only in the old process, the tasks stayed paused at 6,000.

**Cause.** The successor closed a connection that had no handler, and the predecessor forgot every connection with no word to its handler. Nor did it
learn that a saved handler was not restored, because `restore` gave `None` or panicked. A listener without `carry_over` was told of a panic.

**Fix.** After the commit the old worker ends each such connection for its own handler, with the last offer and `on_closed`. It sends nothing, and leaves the
trace and the restart hint to the successor. It knows what it did not save, and the successor's answer to the commit lists what it did not restore. That
answer also says whether it carries the handles over. If not, the old tasks are resumed, as if neither process had asked for it.

Ending them before the last round would let a relay publish. But a take-over that then failed would have closed them for nothing, and their calls would lengthen the freeze.

By reading, every other end goes through `tell_end`: a connection is removed only once it has been told, or after a panic.

**Test.** `take_over/left_behind.rs` in the core's `faults`, and `take_over_left_behind.rs` in the library.

**Cost.** One more question to the new workers in the freeze, and 4 bytes on the line for each handler that is not restored. The old process makes its
handlers' last calls before it reports the hand-over. None of this was measured.

## What is left

ddf82da neither makes that offer nor answers a commit. Groups have been saved by the time of the offer, so they refuse a relay that does not pass,
which matters only where their other members do. `a_group_takes_the_last_bytes_of_a_relay_that_does_not_pass` is expected to fail.
