# K65: a start takes on a retired secret that its file still lists (open)

**Found.** It was known, as was that copies of a secret on a stack are not zeroed.

**Cause.** A keyring has no dates. A process that starts cannot know whether the grace is over, and needs the secret to reset connections
that a crashed predecessor had under it.

**Fix.** None was tried. A take-over now [keeps the deadline](bug-leads-12-new-grace.md).

**Rejected.** Ignoring retired secrets at a start would leave those phones to time out. A date in the keyring needs a new version of that
file.

**Test.** `a_secret_whose_grace_is_over_stays_forgotten_after_a_restart` is expected to fail. The stack has no test.
