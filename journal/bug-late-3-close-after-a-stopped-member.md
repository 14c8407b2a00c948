# late-3: `close` says `Ok` for a stopped member's last messages (open)

**Found by** a model that tested the latest fixes to streams, closes and take-overs, and by a seed.

**How it showed.** The peer stops a member. The server publishes, waits 200 ms, finishes the member and closes: `Ok`, 20 of 20.
Without the wait it is an error. The stream itself does fail with `Stopped`. `ddf82da` says `Ok` either way.

**Cause.** `Next::Fail` in `group/subscription.rs` ends the member's entry without noting that a message was dropped, so the close
has nothing to answer for.

**Fix.** None was tried. It must tell the peer's stop from the application's own reset, also after the stream has gone.

**Test.** `a_close_reports_a_stopped_member_that_is_finished_…` is expected to fail.

**Cost.** None.
