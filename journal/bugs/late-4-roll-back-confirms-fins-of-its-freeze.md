# late-4: a roll-back to ddf82da confirms FINs that come in its freeze, for readers that it has failed

**Found by** a model that tested the latest fixes to streams, closes and take-overs.

**How it showed.** The server used `read_exact`, and was rolled back 13 times, with no loss. 35 and 41 uploads in two runs, some
6% of the readers that were cut, were told `Ok` while the reader got an error and never their last bytes. Deploys to this release
had none in 1,151.

**Cause.** By reading: the halves are failed in the freeze, so their stops are only owed in the record. `ddf82da` first reads the
datagrams that were spooled, and owes no stop once it knows a stream's size.

**Fix.** The predecessor sends those stops in its freeze, and commits only once they are acknowledged. That is [cuts-8's fix](cuts-8-roll-back-confirms-discarded-bytes.md),
which has the options and the cost. Sending without waiting would have left the same fault for each stop that is lost.

| 40 phones at 40 ms, 8 roll-backs to the real `ddf82da` | Wrongly confirmed before | After |
|---|---|---|
| No loss | 17 of 3,077 uploads | 0 of 3,307 |
| 10% loss | 41 of 2,454 | 0 of 2,625 |

**Test.** `the_predecessor_fails_such_a_stream_for_a_successor_of_version_1` now demands that the phone knows before the last records pass. It failed without the wait.
