# trails-14: cancelled joins counted as rooms

**Found by** a model that followed other testers' leads.

**How it showed.** After 64 joins and leaves in an outage, the next join was `Full`.

**Cause.** [That of seats-6](seats-6-cancelled-join-replaces.md).

**Fix.** The same.

**Test.** The same.
