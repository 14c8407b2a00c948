# K65: a start takes on a retired secret that its file still lists (no fix)

**Found by** us, as was that copies of a secret on a stack are not zeroed.

**How it showed.** A gateway that starts holds the secret for one more grace, of 2 minutes.

**Cause.** Two starts look alike. In one, the last process erased the secret long ago. In the other it was killed before it had
loaded the file, or within the grace, and its phones' IDs are under that secret. P2 owes those phones a reset, whose token only
that secret gives.

**Fix.** None is possible without breaking P2. A date in the keyring says when the file was written, and not when a gateway loaded
it, which can be any time later. The restart hints could say, but they are optional, and a reboot loses them. A take-over does
know, and [keeps the deadline](bug-leads-12-new-grace.md).

What the secret can do in those 2 minutes: it gives resets, and opens siblings' envelopes, since a reset may be owed for a
forwarded packet. It opens no ticket or address token, and proves no successor. Taking it out of the file ends that too.

Rust moves values by copying, so no code can promise that a stack holds no copy. Each holder on the heap is zeroed.

**Test.** `a_secret_whose_grace_is_over_stays_forgotten_after_a_restart` is expected to fail.

**Cost.** None.
