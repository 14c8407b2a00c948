# An end that kept being paused never acknowledged again (streams-6)

**Found by** a model that tested the core's streams.

**How it showed.** A hosted client that ran every 2 s got one window of a download, and then nothing, with no error.

**Cause.** After a pause an ACK waits for a fresh packet, at most as long as the pause. Each packet that had lain through the next pause began that wait anew.

**Fix.** A hold is never lengthened, and there is no second one until a fresh packet has come. Our first version had only the first half, and so acknowledged in every
second or third frame: 54 KB in 40 s, against 79.

**Test.** `an_end_that_is_paused_again_and_again_still_acknowledges`, in `moorline-core/tests/faults/unanswered.rs`.

**Cost.** Not measured. The peer of such an end measures round trips of seconds, which is what they are.
