# A drain gave a far page "Connection lost" in place of its code

**Found** by a model that tested browsers. At 300 ms of round trip, 4 of 4 pages lost the drain's code. A model that ran other testers' leads saw the same after an `abort` and a shutdown (tracks-16).

**Cause.** A session's last flush awaited an ACK, and the drain's deadline came first. An endpoint that goes away skips the closing period, which put the CONNECTION_CLOSE in the capsule's packet, or just behind it. Chromium heeds only the former then.

**Fix.** An endpoint that goes away within a second of a capsule sends only copies of that. This also covers a `close` that still waits at a drain's deadline. Beginning the flush sooner, as the finder proposed, would not have.

**Test.** `the_last_that_a_page_hears_from_a_server_that_goes_away_is_its_code` plays all three. Both finders' scripts pass.

**Cost.** A client that ignores the capsule learns of that end by its idle timeout or a reset. Not timed.
