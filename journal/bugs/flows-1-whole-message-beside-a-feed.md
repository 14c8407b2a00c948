# flows-1: a long message never arrived while its reader's own half was sending

**Found by** a model that tested streams and flow control. Two handlers each sent 100 KB and waited for the other's whole message. Neither had it after 60 s, and nobody had an error.

**Cause.** A stream that awaited `on_writable` counted as paused, so its window never grew. That guess is right for an echo, which leaves what it could not send. It is wrong for a handler whose sending has nothing to do with the bytes that it left.

**Fix.** The guess is made only if a send on that stream was cut short within the very `on_data` that took nothing. Otherwise the window grows. A stream that awaits `on_writable` is still never stopped.

A mark that lasts from the `on_data` in which the wait began was weighed. It would stall a handler that starts a feed at one request and then waits for a long second one.

**Still so.** A handler that tries its pending send at the top of every `on_data` looks like an echo. Two of those wait for each other, with the warning that "neither reads".

**Tests.** `a_whole_message_arrives_while_its_readers_own_half_waits_to_send`, which failed before, and `a_reader_that_waits_to_send_is_not_stopped_at_the_widest_window`. The tester's script and its control pass.

**Cost.** One store for each offer. A handler that pauses until `on_writable`, without trying to send and without `is_paused`, may now hold `stream_window_max` in place of 32 KiB.
