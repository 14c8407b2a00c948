# deploys-5: what a failed or interrupted roll says and leaves

**Found by** a model that tested deploys and the operator's tools.

**How it showed.** If the directory's `fsync` failed, `keys roll` said "cannot write" with the step taken. A kill left a temporary
file with the secrets, which nothing removed.

**Cause.** The error did not tell the steps before the rename from the one after it. The temporary file's name was not known to be
ours.

**Fix.** The error says that the new keyring is in place. The temporary file is named after the keyring, and the next roll removes
any that is left. A file without a name would still need one for the rename.

**Test.** `a_roll_removes_the_secrets_that_a_killed_one_left_behind`, which failed without the fix. The error's wording has no
test, since it takes a failing `fsync`. The finder's script, which has `strace` inject one, shows it.

**Cost.** Replacing a keyring lists its directory.
