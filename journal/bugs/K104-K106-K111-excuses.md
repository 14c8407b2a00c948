# K104 to K106 and K111: the excuses of the audit and of `moorline phones`

**Found by** a model that reviewed the history. Each excuse was counted in fresh records, or read against today's code.

| Excuse | Today | |
|---|---|---|
| A successor's `NotOpen` | None in 55 take-overs, since [outcomes are saved](takeover-3-stream-outcomes.md). | **Removed.** |
| Our client's stop may have a reset's code | The record had the wrong code for a dropped handle. It now has the real one. | **Removed.** Without the excuse, a record of the older phones broke `true error` 61 times. |
| A failover's close of an unconfirmed connection | That now ends as a timeout, which the rules for handshakes judge. | **Removed.** |
| Any wait for a CPU waives `deadline` | The waits now excuse only their sum. On four starved cores 2,294 ticks, of which 9 had been judged, were all within that. | **Narrowed.** The rest is right: a thread that does not run cannot send. |
| s2n-quic's unread confirmed bytes | 13 streams in two runs. Its transport acknowledges them and then drops them. | Right: `delivered` speaks for the peer's transport. |
| NO_VIABLE_PATH counts as a timeout | Up to 18 in a run. It needs the same cause and keeps the same bound. | Right: it is the documented end of a client that spends its IDs on a lost server. |
| The server's own close in a take-over | It needs the application's noted close with that code. | Right. |
| A handshake that ended before a take-over | `good handshake` judges it. | Right. |
| A successor is told an end again | 352 times in 55 take-overs. | Stays while that known issue does. |

The two doctored records that were never traced still are not, since their runs were not kept.

## `true error` at default load

It came from a close that stopped its streams, which [no longer happens](record-2-close-stops-streams.md). The full run needs more cores than the four that
were free, so the plans were run one or two at a time, with servers of 0cb66f9 or a little later.

| Plan | Phones and recording ones | Connections | Broken |
|---|---|---|---|
| `outages`, each server alone | 3,000 and 96, the defaults | 7,891 | Nothing |
| `restarts`, both servers | 1,500 and 48 | 10,129 | Nothing |
| `outages` and `rotations`, the recording server | 500 and 48 | 9,509 | Nothing |
| `deploys` and `mishaps`, the recording server | 500 and 32 | 10,130 | Nothing |

So it did not recur, but all nine servers were not run at once. It had been 1 case in 18,885.

**A wrong turn.** Two runs broke `true close`. Their phones had been copied from a build with `close-claims-delivery` planted, so they only show that
the rule catches that fault in a client too.
