# operator-5: a frozen or restored state directory loses the hints, uncounted

**Found by** a model that tested the operator's tools.

**How it showed.** After the directory had been restored by `tar`, or frozen, a restart reset 0 of 100 quiet phones. Nothing had
been counted or logged.

**Cause.** The writer went on with a file that no name led to. And only a call that returned could count as failed.

**Fix.** Before each batch, and once a second, the disk thread checks that the name still leads to its file. If not, it copies the
open file back, so nothing is lost and nothing is counted. A file that was overwritten in place has no copy, and counts as a
failure. So does each second in which a call to the disk has not returned.

A copy of all hints in memory would heal the overwritten file too, for 64 bytes a phone. It was not worth that for hints.

**Test.** `hints_come_back_when_their_directory_is_emptied_or_restored_under_a_quiet_server` and
`a_disk_that_freezes_is_reported`. Both failed without the fix. Its first form forgot to note the copy's time, and the first test
caught that.

**Cost.** The disk thread wakes once a second, and makes three more calls for a batch and one for a write. No worker does. Not
measured.
