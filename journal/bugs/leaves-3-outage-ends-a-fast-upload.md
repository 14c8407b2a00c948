# leaves-3: an outage in a drain ends an upload that is a transfer only by its rate (open)

**Found by** a model that tested the fixes to drains and closes. ddf82da has it too.

**How it showed.** An outage of 2 s in a drain cut 10 of 10 uploads of 100 KB/s on a stream with early repeats, and 10 of 10 of 45 KB/s in pieces of 250 bytes. The senders got an error.

**Cause.** Only a piece of 300 bytes, on a stream without early repeats, has a phone asked for an ACK when it pauses. A transfer by rate lapses after a second.

**Fix.** None was tried. The rate counts both directions together, so it would need a count of its own for the way up, and a second rule for when such an upload is over.
A mistake in either has matches hold a drain until its deadline.

**Test.** `an_upload_that_is_a_transfer_only_by_its_rate_survives_an_outage` is expected to fail.
