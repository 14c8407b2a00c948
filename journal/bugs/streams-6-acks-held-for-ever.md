# An end that kept being paused never acknowledged again (streams-6)

**Found by** a model that tested the core's streams.

**How it showed.** A hosted client that ran every 2 s got one window of a download, and then nothing, with no error.

**Cause.** After a pause an ACK waits for a fresh packet, at most as long as the pause. Each packet that had lain through the next pause began that wait anew.

**Fix.** A hold is never lengthened, and there is no second one until a fresh packet has come. Our first version had only the first half, and so acknowledged in every
second or third frame: 54 KB in 40 s, against 79.

**Test.** `an_end_that_is_paused_again_and_again_still_acknowledges`, in `moorline-core/tests/faults/unanswered.rs`.

**The download still crawled**, at about two packets a frame. A trace showed why: the ACK's delay counted from when the packet was read, so the pause looked like a queue, and Keel dipped without end.
The delay now includes a pause of a second or more. A sender takes a delay of over a second off the sample that its controller gets, and leaves it in the probe timeout.
`a_download_to_an_end_that_seldom_runs_gathers_speed` failed before. Doing the same from 250 ms made a heavy connection's stream wait 3.7 s after a cut, so shorter pauses still look like a queue.

**Cost.** Not measured. The peer of such an end measures round trips of seconds, which is what they are.
