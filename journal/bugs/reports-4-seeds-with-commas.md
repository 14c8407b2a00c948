# reports-4: `--join A,B,C` never joined, and advised a second `init`

**Found by** a model that followed the manual as a new user.

**How it showed.** The list was taken for one host's name, and the log advised founding a cluster.

**Cause.** Only what followed the last colon was checked.

**Fix.** Seeds are split at commas, and one that can be no host is refused. No `init` is advised while no seed has an address.

**Test.** `a_seed_that_can_be_no_host_is_refused`, which failed before.

**Cost.** None.
