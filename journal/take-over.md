# Take-over

**Problem.** A deploy by drain ends every match on the gateway. The aim: no connection ends, nobody is refused, and no message
is over 150 ms late, at 50,000 phones on 4 workers.

## Why move connections

| | leave them in the old process | move them |
|---|---|---|
| Delay | None. | One freeze, below. |
| Rooms | A room spans two processes, which must then relay to each other, or new players are alone. | One process has them all. |
| When the old code is gone | With its last connection. Phones stay for hours, so it ends in a drain after all. | In seconds. |
| Cores and memory | Shared by every generation that is left, and steering must tell them apart. | Twice the memory for those seconds. |
| The application | Does nothing. | Saves a few bytes, or has its connections closed. |

The first was not built: Harbor's rooms rule it out.

## The design

[The records](snapshots.md) pass over a Unix socket while the old process serves, in rounds of those that have changed. Then it
freezes, sends the rest, and commits with one message that carries the sockets. The successor reads nothing before that, so it
cannot send. A message counts as sent exactly if it can be received: a reader that times out shuts its side first, and so does a
writer. Without the second, the refusal that followed a cut commit could have completed it.

- **Every attempt builds a new endpoint.** Nothing of a void snapshot can survive. It costs a whole copy again, and freeing the last one: 4.5 s at 500,000 phones.
- **Queues are applied before and after the application's pause.** Queued datagrams run handlers, which may hand work to the thread that is about to stop.
- **The pause has a thread of its own,** since one that waits for a frozen worker would never return.
- **Handshakes that rustls is in the middle of** get 250 ms, during which no new one begins, and are then refused. Holding all Initials reset good handshakes in the prototype.
- **A call that is refused just before a commit that then fails** ends its connection. Its caller has dropped what it had.
- **The restart hints' file passes on.** Writing each hint at import was 8% of the successor's work, so housekeeping rewrites them afterwards.

## Version 2

Testers found one fault many times: a take-over committed, and offered itself, before it was ready. Each has a file `bug-*.md`.
Version 2 is spoken only where both processes know it, and changes four things.

| | version 1 | version 2 |
|---|---|---|
| The commit | One message with the sockets. Whatever then failed was a crash. | The sockets are a step of the freeze. *Go* commits, and the successor answers *taken* after `on_taken_over` and before its workers start. |
| Shared bytes | In each holder's record | Once, named by their address. Groups' full segments go ahead of the freeze in the same way. |
| What only the handles hold | In the application's pause | Ended connections and long uploads go ahead as attachments. Outcomes and datagrams pass. |
| Hello and offer | | A proof of the keyring, the boot clock's start, and the ends of graces |

One owner is still the rule. The old process resumes after *go* only on evidence that the successor has not served: a refusal, the
line's end, or its own shutting of the line after 10 s. It says so on the line before it resumes, and leaves if it cannot. A
successor whose *taken* cannot be sent serves only if no such word comes, since its predecessor is then dead.

The first form had no *go*, and gave the answer to the sockets the hook's 10 s ([what that did](bugs/around-the-commit.md)).

Ten take-overs among this version and the release with version 1, in all four pairings and with 2 to 4 workers, kept all of 8,000
phones of `deploy.toml`, with freezes of 8 to 30 ms and a worst message of 69 ms. The host's load average was over 60 on 32 cores.

## Shortening the freeze

The freeze is CPU: about 7 µs to save a connection and 15 to replace its copy, nearly all of it cache misses, on cores that both
processes share. So it is as long as the set of changed connections is large. 6,000 of Harbor's phones change ten times a second or more.

All runs: `moorline phones workloads/deploy.toml` or shorter forms of it, gateway on 4 cores, `quick` profile, most with
`--rotate-reset-key-every 10s --shuffle-per-s 500 --update-keys-every-packets 1000`. Compilers kept the machine's other 18 cores and its one
last-level cache busy, so the gateway was 70% busy before any take-over, and single runs differ twofold. Each row adds to the one above.

| change | connections in the freeze | freeze, ms | worst message, ms |
|---|---|---|---|
| Rounds until they stop shrinking | 11,000 to 29,000 | Nearly all abandoned at 100 | 720, and 322 refused |
| Leave those that changed before three rounds in a row for the freeze. No audits meanwhile. | 7,600 to 9,600 | 54 and 80; five abandoned | 600 |
| An eighth of the pace while a worker is behind. Prefetching, and buffers used again. | 9,100 to 13,000 | 80 and 83; four abandoned | 154 to 264, nobody refused |
| Copy those again that have rested for 120 ms | 6,800 to 16,500 | 43 to 144; a third abandoned | 65 to 133, once 334; 207 to 247 with one abandoned |
| Abandon only after 100 ms without progress, or 400 in all | below | | |

| lost | why |
|---|---|
| Abandoning at 100 ms in all | A machine that needs 110 never deploys, and everybody waits again at each attempt. On slower machines 3 of 8 gateways failed ten times. |
| Doubling that limit with each attempt | It deploys, but the first freeze is still wasted. |
| Waiting 5 s for a shorter round | Rounds grew, and so did the restless: 18,000 and 23,000 in freezes of 194 and 244 ms. |
| Full pace throughout | Freezes of 57 to 144 ms against 60 to 305, but messages were 120 to 190 ms late before them, against 20 to 120. Only a round's last 4,096 now go at full pace, whose gain was within the noise. |

Not tried: decoding at first use, which the prototype did, and keeping a handler whose bytes have not changed. Leaving and rejoining
groups and ticks is about a third of the successor's work.

## Results

None of these runs had a wrong byte, a stall or an unexpected close. **The 150 ms is met for 500,000 quiet phones. For Harbor's
50,000 it was met in 6 take-overs of 15**, on the busy machine described above. A quiet machine was not tried.

| run | freeze, ms | worst message of each take-over, ms | refused |
|---|---|---|---|
| `deploy.toml`, five runs, one of them under `perf` | 51 to 247, median 82 | 99, 122, 125, 131, 143, 144, 166, 183, 212, 246, 272, 272, 367, 500, 553 | 0 |
| `quiet.toml` with two take-overs, each of 10 s | 40, 27 | 67, 81 | 0 |

With earlier rows of the table above:

| run | freeze, ms | worst message, ms | refused |
|---|---|---|---|
| To 4, 5 and 4 workers, on 5 cores | 68, 43, 144 | 133, 71, 245 | 0 |
| 25,000 phones, 40 ms and 2% loss, five take-overs. No handshake failed. | 24 to 127 | 481 to 782, losses included | 0 |
| `quiet.toml` | 24 after one abandoned, 72 | 3,146 while the phones themselves lagged by 1,575; 115 | 1,491 |
| 14 in a row at mixed paces, while the phones themselves lagged by up to 2 s | 57 to 305 | 176 to 14,746 | 7,476 |

The fleet lab's `take_over` scenario makes eight take-overs behind a balancer. It lost no connection with `--stock` (an ordinary user
with stock buffers, 16,000 phones) or with `--xdp` (2,000 phones). On cores with a load average of 100 it failed, with 13 connections lost and
many streams stalled. Messages were 1 s late before its first take-over, which took 44 s.

## On separate machines

The fleet of [the failover runs](failover.md#on-separate-machines): eight gateways of 2 workers on 4 vCPUs, with rotation, key updates and moves
forced, each taken over in turn. No run lost a connection or had a wrong byte.

| Commit | Phones a gateway | Deployed | Freeze, ms | Worst message, ms | Refused |
|---|---|---|---|---|---|
| 5447fb3 | 50,000 | 5 of 8, two of them only as the load ended | 48 to 96, after many were abandoned at 100 | 1,324 at one generator | 255 at that one |
| b450078 | 50,000 | 8 of 8, one at its second attempt | 46 to 225 | 985 | 5,841 |
| b450078 | 25,000 | 8 of 8 | 11 to 51 | 175, and 282 at one generator that lagged | 0 |

At 50,000 the network and the generators alone gave worst delays of 570 to 890 ms in the failover run. Only the gateway that needed
two attempts refused anybody after its take-over. The old processes' counts were not kept.
