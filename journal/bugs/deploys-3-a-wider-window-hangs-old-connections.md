# deploys-3: a deploy that widened the window hung the connections that passed

**Found by** reading, and then shown by the test.

**How it showed.** A release raised `stream_window` from 32 KiB to 1 MiB for longer messages. `when_readable(100_000)` then
never returned on a connection that had passed, and neither end got an error.

**Cause.** The wait is capped at half of the window, and the handles took that from the successor's settings. The peer still had
the window of its handshake, and stopped at 32 KiB. The reader's batches of credit were sized by the same wrong number.

**Fix.** The handles ask the connection, with the new `Turn::stream_window`.

**Test.** `a_successor_with_a_wider_window_waits_only_for_what_the_peer_may_send`, in `moorline/src/tests/take_over_handles/carried.rs`.
