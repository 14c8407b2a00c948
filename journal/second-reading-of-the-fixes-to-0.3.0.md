# A second reading of the fixes to 0.3.0

A model that had written none of these changes read them, and ran nothing.

| Changed test | Verdict | Why |
|---|---|---|
| `cluster/unanswered.rs` | Looser by a recorded design change | The move keeps its limit. Only the logs wait, until 31 s of silence. |
| `shards/stops.rs` | Looser by a recorded design change | The checks of loss are the same, and the kill is still played. But the rolling restart now begins 31 s after the cut, so it never plays the leaver's wait. Stopping at 3 s with a longer limit would. |
| `shards/faults/stops.rs` | The same, **but one limit is wrongly loosened** | The second stop in `nor_if_they_start_and_stop_once_more_meanwhile` may take 33 s, and had 7. That gateway has been silent for over 31 s by then, so the recorded rule gives no wait. Restore 7 s, or record that restarting all others begins the wait again. |
| The log's `stalls` | As strict | Both old seeds must now pass, and seed 202 shows the open bug under the same limit. |
| `joining.rs` | As strict | One test demands the opposite, by admitted-4. Nothing checks that its put-off dial gets in later. The other's only worker is still stuck. |
| `cluster.rs` | As strict | It founds the cluster first, and asserts the same. |
| `limits.rs` | As strict | One exact code replaces another, by backend-4. |
| `drain_codes.rs` | Stricter | It also demands `is_drain`. |
| `calls.test.ts` | As strict | A room that is being left no longer counts, so a limit of 1 meets the same edge. The attempt is still exact. |
| `places.rs` | Looser than its first form, by a recorded design change | It allows 110 refusals for 20, and demands no early drain. The first cure failed a seed, and the system was changed. The bug's 3,990 still fail it. |
| `sides_meet.py` | Looser by a recorded design change | Gateways now exit, and it restarts them for 30 s more. All 16 rooms must still work. It counts no restarts, so repeated exits could pass. |
| `damaged-last-commit.py` | As strict | The verdict is the same, and a crash does keep the file. |

| Argument | Verdict | Why |
|---|---|---|
| K18 | A proof for an exact close. **A fix is left for the test's case.** | The proof needs a message R that waits on the closing gateway, and the test has none. Stamping messages and closes with times would narrow the leak from a cut's length to the clocks' error, and is not weighed. Premise 4 was not found among the promises, which allow code 3 in a cut. A pause, which is promised to cost nothing, would serve. |
| K21, the reset | **A fix is left** | The entry says so: mark the process in each ID, and note moves in the hints. Nothing was tried, and no test shows the bug. |
| K21, the memory | Fixed | It claims no limit. |
| K15 | A proof for a clone at its original's address. **A fix is left at a new address.** | That is the test's case. A new number cures it, and was declined untried for its cost in availability, which the rules say to pay and record. |
| K16 | A proof for a disk rolled back block by block. **A fix is left for a backup written into the old file.** | A plain `cp` does that. It changes the file's change time, so the disk is not as it was. Compare that time with the last write's, or keep a count in a second file. |
| votes-11 | A proof | Each side of a cut between zone a and the rest sees a promised fault, so both would have to order the same room. That holds for any design. |
