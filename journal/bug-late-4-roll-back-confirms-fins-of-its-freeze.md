# late-4: a roll-back to ddf82da confirms FINs that come in its freeze, for readers that it has failed (open)

**Found by** a model that tested the latest fixes to streams, closes and take-overs.

**How it showed.** The server used `read_exact`, and was rolled back 13 times, with no loss. 35 and 41 uploads in two runs, some
6% of the readers that were cut, were told `Ok` while the reader got an error and never their last bytes. Deploys to this release
had none in 1,151.

**Cause.** By reading: the halves are failed in the freeze, so their stops are only owed in the record. `ddf82da` first reads the
datagrams that were spooled, and owes no stop once it knows a stream's size.

**Fix.** None was tried. The predecessor could send those stops before it commits.

**Test.** None yet. It needs the program of `ddf82da`.

**Cost.** None.
