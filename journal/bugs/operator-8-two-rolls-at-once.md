# operator-8: two `keys roll` or `keys create` at once both succeed

**Found by** a model that tested the operator's tools.

**How it showed.** In 37 and 36 of 60 pairs, both printed a secret's fingerprint, and the file kept one.

**Cause.** `create` looked and then renamed over the path. `roll` read and wrote with no lock.

**Fix.** `create` puts its file in place without replacing (`files::create_keyring`). `roll` locks the keyring, and checks that
the path still names the locked file, since a roll that has just ended has replaced it.

The loser is refused, and does not wait: without `--step` it would take a second step before any gateway had seen the first. A
lock file beside the keyring would outlive a kill.

**Test.** `of_two_commands_that_write_one_keyring_at_once_only_one_succeeds`, which failed in its first round without the fix.

**Cost.** A file system without locks cannot be rolled on, and the error says so.
