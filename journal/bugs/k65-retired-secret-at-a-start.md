# K65: a start takes on a retired secret that its file still lists

**Found by** us, as was that copies of a secret on a stack are not zeroed.

**How it showed.** A gateway that starts holds the secret for one more grace, of 2 minutes.

**Cause.** Two starts look alike. In one, the last process erased the secret long ago. In the other it was killed before it had
loaded the file, or within the grace, and its phones' IDs are under that secret. P2 owes those phones a reset, whose token only
that secret gives.

**Fix.** A server writes the fingerprints of the secrets that it has erased to a file beside its restart hints, and the next one on that address, with that number,
leaves those out if the keyring calls them retired. A secret that comes back into use leaves the file. The file is new, so no format has changed, and ddf82da ignores it.
It can be stale, after a frozen disk or a spell of ddf82da, so a secret is held all the same if a hint names a phone under it.

**Wrong guess.** We first took it that no fix could keep P2, since the hints are optional. That only means that a missing record must read as "not erased".

**Rejected.** A date in the keyring says when the file was written, and not when a gateway loaded it. A record of the secrets that are held, in place of those erased,
would cost phones their resets whenever it was stale. `keys roll` could drop the secret from the file at once, but a crash in the grace would then leave holdouts to time out.

**What stays.** With no record the two starts still look alike: after a reboot that empties `/dev/shm`, in a new container, with `--no-restart-hints`, or straight after ddf82da.
For those 2 minutes the secret gives resets, and opens siblings' envelopes, since a reset may be owed for a
forwarded packet. It opens no ticket or address token, and proves no successor. Taking it out of the file ends that too.

Rust moves values by copying, so no code can promise that a stack holds no copy. Each holder on the heap is zeroed.

**Tests.** `moorline/src/tests/retired_secrets.rs`. Two of them failed without the fix, and `a_stale_record_of_erasure_costs_no_phone_its_reset` without the look at the hints.
A real gateway held one secret after a kill and after a stop, where `c590128` held two.
What stays is a limit, as a second reader agreed: the two starts have the same inputs, and P2 decides which way to err.
`a_restart_without_hints_holds_a_retired_secret_for_one_grace_to_reset_its_phones` asserts it.

**Cost.** One file of up to 54 bytes, which an orderly stop leaves behind while the keyring lists an erased secret.
