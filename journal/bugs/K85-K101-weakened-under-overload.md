# K85 to K87, K92 and K99 to K101: promises and checks that were weakened after failing runs

**Found by** a model that read the history for them. X3 and X18 to X23 are the same gaps, as listed by a model that compared the documents with the promises.

| What was weakened | Now | Why |
|---|---|---|
| K92, X22: under overload the simulator waived wake-ups, timers and progress | **Restored with P5's bound.** An operation, an offer or a timer has 3 s, and progress at most 3 s more than usual. | 12,000 seeds passed unchanged, with 419,720 such waits judged. No bug was planted to see these fail. |
| The same: `P1 deadline`, `P2 owed reset`, `P3 decrypt`, idle timeouts under 3 s | Still waived | The first is the next row. The others need a datagram that an overloaded worker may have to drop, or an answer sooner than a round. A bound on an owed reset whose datagram was read could be judged, and is not. |
| K85, X3: P1's deadline under overload | Cannot be kept | Another thread's send is accepted against a published allowance, with no turn. If N connections do so at once, the last leaves N sends later, which is over 50 ms from about 10,000. Only making every send wait for the worker would avoid that. |
| K86, X20: the heavy phone's 3 s | **Restored** up to 6.4 times the capacity, and for the scripted quota | [What remains, and its arithmetic](K24-K26-K27-stalls-past-capacity.md). |
| K86, X18, X19: a quiet phone's 10 ms | Not restored | Until a surge has lasted, its phones cannot be told from quiet ones, and all wait in one queue. Afterwards a light slice between the heavy ones [might help](../allowances.md#left-open). That is not shown to be impossible, and was not tried again. The brief allows slowing. |
| X21: the limit of input | Cannot be kept | A datagram must be read, and opened, to learn whose it is and whether it is forged. |
| X23: starved take-overs, and phones that keep changing port | Open | [Take-overs](k75-long-freezes.md) and [ports](K28-port-changes-under-overload.md). |
| K87: failures removed from the manual | The README lists delays beside neighbours and halls, each with its case | The figures are in [allowances](../allowances.md), and at `8c022e8^` in `docs/performance.md`. The starved small stream has its test in `siblings.rs`, which again plays a cut at 6.4 times the capacity (2.0 s). |
| K99: bounds of 15, 20 and 25 ms | **10 ms again** in the two tests beside hogs, which measure 2.3 and 2.6 | A full socket's own queue is 10 ms long, and that test measures 15.7. Loud rooms measure 10.7 and dear handlers 13.2, so both miss the aim and keep their bounds. The charge for each message still has no test. |
| K100: the freeze's 100 ms | Not restored | An abandoned freeze delays everybody too, and again at each attempt. [See there](k75-long-freezes.md). |
| K101: a datagram test that named CUBIC | Its lossy flood runs under both controllers | The two wake-up savings that only clients have are speed. Why they moved the load tests is still not traced. The deleted tests judged mechanisms that are gone, and moving and quiet clients are judged by `stalls.rs` and `neighbours.rs`. |

**Cost.** None in the product.
