# stale-1: packets were withheld although fewer than 56 stops awaited their ACK

**Found by** a model that read the checks, and by seeds 237955 and 246944 once the simulator's excuse had been narrowed.

**How it showed.** A packet acknowledged stops or reset their streams, and went on with data for other stopped streams. It was left unacknowledged until those stops had their ACK, which to the peer is a loss.

**Cause.** The list of the 56 streams whose stops go ahead of each ACK was pruned only when an ACK was written.

**Fix.** A stream that finds the list full has it pruned first.

**Test.** `a_place_ahead_of_the_acks_is_free_as_soon_as_its_stop_is_needless` failed without the fix. So did both seeds, which now pass.

**Cost.** 56 look-ups for each frame of a further stream, while the list is full. Not measured.

**What stays.** Past 56 the wait is real, and can make accepted bytes miss their deadline. `accepted_bytes_leave_in_time_beside_57_stopped_streams` is expected to fail, and its twin with 56 passes.

## The simulator's excuses

| It excused | Now |
|---|---|
| Every stopped stream, once 57 awaited their stop's ACK | Only streams that have had data since their stop count. One that came when there was a place keeps it, and is never excused. The planted bug `too-few-stops-ahead-of-acks` is caught by seed 2322. |
| A stream for good, if its stop was acknowledged in a packet that was sent before trouble or declared lost | The reader may have given that packet up, but would then send the stop again. So the excuse ends once the path has been calm for a round trip and 50 ms with no copy on its way. It can outlive the ACK by that much. |
| Packets behind a withheld one, between any two ends | Only towards another stack |
| Those packets for good | They are owed an ACK once the one ahead can no longer be hidden. |

With these and the fix, seeds 0 to 115,000 passed, and so did the 1,980 with mass stops below 200,000, and 3,000 more that were all given mass stops.

An earlier attempt had failed two seeds. **67871 was the rule's fault.** It gave stream 273 a place for the very bytes on which the handler stopped it, which were read and not discarded. Put back, that mistake fails the seed again.
**48075** passes with and without it, and with and without the fix above, so it could not be traced. The attempt itself was not kept.
