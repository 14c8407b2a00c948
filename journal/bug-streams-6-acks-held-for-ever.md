# An end that kept being paused never acknowledged again (streams-6)

**Found by** a model that tested the core's streams.

**How it showed.** A hosted client that ran every 2 s got one window of a download, and then nothing, with no error.

**Cause.** After a pause an ACK waits for a fresh packet, at most as long as the pause. Each packet that had lain through the next pause began that wait anew.

**Fix.** A hold is never lengthened, and there is no second one until a fresh packet has come. Our first version had only the first half, and so acknowledged in every
second or third frame: 54 KB in 40 s, against 79.

**Test.** `an_end_that_is_paused_again_and_again_still_acknowledges`, in `moorline-core/tests/faults/unanswered.rs`.

**Still open.** The stall is gone, but such a download crawls. The finder's hosted client now gets 75 KB of its 100 in 40 s, mostly 1,840 bytes a frame, so its script
still fails. That is what one of Keel's dips leaves in flight, so we think that Keel takes the pauses for a queue. We did not confirm it.
`a_download_to_an_end_that_seldom_runs_gathers_speed` is expected to fail. The finder's second case, a gateway that is stopped again and again, passes.

**Cost.** Not measured. The peer of such an end measures round trips of seconds, which is what they are.
