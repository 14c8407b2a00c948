# A drain cut an upload whose prefix was late

**Found** by a model that ran other testers' leads. A session's upload had its prefix whole only 2 s into a drain of 10 s. 10 of 10 were closed before that.

**Cause.** Every unidirectional stream was lasting until its prefix had been read, since Chromium opens QPACK's two and never sends on them.

**Fix.** Only the first three are, and only until any byte of theirs has come. One that turns out to be HTTP/3's own is lasting from then on.

**Test.** `a_drain_waits_for_an_upload_whose_prefix_is_late`. The finder's script and its control pass.

**Cost.** A client that opens a later stream and never writes on it holds a drain, as a native one does. Not timed.
