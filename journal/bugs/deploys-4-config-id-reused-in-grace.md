# deploys-4: a roll after a restored backup erases a secret in its grace

**Found by** a model that tested deploys and the operator's tools.

**How it showed.** A backup from before a `switch` was restored, and 2 s later `keys roll --step add` took the same config ID
again. 100 of 100 phones that were cut off for those 4 s timed out.

**Cause.** A reload let new bytes replace a retired secret. That was written when a retired secret stayed for ever, and its ID had
to come free somehow. Now it is held only for its grace, in which it is owed to live connections.

**Fix.** The reload is refused until the secret has been erased, and says so. Holding both secrets under one ID would need a
second try for every packet.

**Test.** `a_config_id_is_free_for_a_new_secret_only_once_the_grace_is_over`, which failed without the fix. An older test asserted
the replacement, and now asserts the refusal.

**Cost.** After restoring a backup, the next `add` can be loaded 2 minutes later. So can a roll that comes round all seven IDs
within them.
