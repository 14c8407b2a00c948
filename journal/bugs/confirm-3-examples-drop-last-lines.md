# confirm-3: the examples dropped a closed player's last messages

**Found by.** A model that tested confirmations. It inferred the same for `room_relay`.

**How it showed.** `harbor_async` lost 1 to 37 of 3,000 confirmed messages beside busy loops.

**Cause.** Both examples watched the sending half for a failure beside their reads, and gave up at the first. After a close that
half fails while bytes are still readable. `harbor_async` also gave up when it could not join.

**Fix.** `harbor_async` reads what has arrived before it looks at the other half, ends a room's stream early only for an overflow,
and publishes without a member if it could not join. `room_relay` just reads to the end.

**Rejected, and wrong guesses.** Polling the reader first is not enough: `poll_recv` may say `Pending` only to yield, with bytes
waiting.

**Test.** `moorline/tests/example_relays.rs`, which runs the examples' own code after the close.

**Cost.** None that we know of.
