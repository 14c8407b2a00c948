# K11 and K13: a lost close took its code and its last ACK with it

**Found by** a model that listed the project's known bugs.

**How it showed.** A quiet phone got a reset in place of the code. A sender got an error for a stream that had been read whole.

**Cause.** A close was repeated only for a peer that spoke within three probe timeouts.

**Fix.** A server repeats every graceful close as [a drain does](K10-missed-drain-close.md): until the client answers or resets it, within the close's own `close_timeout`.

**What is left.** An outage that outlasts that time, an `abort`, and a client's close. No server answers one, so a phone that waited for that could not exit.
No last message can be made sure of, so some such case must remain.

**Tests.** `a_quiet_phone_gets_its_servers_code_after_an_outage_that_ends_within_the_close` and `a_stream_that_was_read_whole_is_confirmed_although_an_outage_covers_its_readers_close` failed without it.
`a_quiet_peer_that_loses_a_close_still_gets_its_code` loses every copy, and is expected to fail.

**Cost.** A phone that vanishes just as it is closed keeps its place for up to 10 s, and is sent some 15 copies. It was not timed.
