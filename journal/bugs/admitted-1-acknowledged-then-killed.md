# admitted-1: `close` and `delivered` said Ok for raw messages that died with their gateway

**Found by** a model that played the known bugs on real programs.

**How it showed.** A gateway was cut off for 0.6 s and then killed. All 12 speakers had `Ok`, and none was heard.

**Cause.** The transport acknowledged a member's bytes and FIN before the log had them.

**Fix.** [The ACK of a member's FIN waits for the log](../receipts-for-raw-members.md), or follows a stop.

**Test.** `a_finished_stream_is_not_delivered_before_the_log_has_its_messages` and `a_finished_stream_is_stopped_if_the_log_stays_out_of_reach`. The seeds of `--groups` now demand that each message of a delivered stream is in the log.

**Cost.** See that entry.

On real processes none of the 8 speakers that finish has a false `Ok` any more, and the 4 that only close still have.

**Open** for a phone that closes without finishing its stream. `a_close_is_not_ok_before_the_log_has_an_unfinished_streams_messages` is expected to fail.
