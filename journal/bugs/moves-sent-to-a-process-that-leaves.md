# Connections were sent to a process that had left

**Seen** on real processes, with 40 phones that moved several times a second. Five deploys lost 29 connections, whose phones
timed out or were reset, and closed 6 that were unsettled. The known issues said that only the unsettled and the refused
were lost. At 2,000 moves a second, two drains lost 2.

**Cause.** Links do not pass in a take-over, and the old process sends nothing after it. Its siblings kept its pass, and
sent up to 64 records each into the dead link until they counted it out, 1.7 s later. A draining process refused records
but still invited them, so those in flight at its exit were lost.

**Fix.** A process withdraws its pass when it begins to copy or to drain. `Sync` follows that and every later answer, and
the sibling's `Synced` follows all its records, so no `Sync` outstanding means that nothing is in flight. A drain waits
for that. A take-over also waits for its own records' answers and for its arrivals to settle, within the 250 ms that it
already gave to handshakes. A source now checks the pass again under the lock that commits.

With the fix, runs of deploys at 140 and 1,800 moves a second, and one of drains at 1,400, lost and closed none.

| option | verdict |
|---|---|
| Close the links after the hand-over | The sockets are the successor's by then, and records in flight are still lost. |
| Wait a fixed time | A guess from timing. |
| Use `Ask` and `Told` as the barrier | It changes the sibling's pass, and a stray `Told` could end an inquiry. |
| Hand over the ledger and the links | It would also keep the phones that have no signal. It is far larger, and still open. |

**Test:** `a_connection_is_not_sent_to_a_process_that_has_handed_over_or_drained`. Each half failed without its part of the fix.
The simulator plays drains with moves, but no take-over.
