# A mass change of network: bounded memory, and streams before idle phones

## The problem

When all 125,000 phones of one worker changed network (`workloads/all-move.toml`), the process grew from 392 MiB to 970, and streams waited 8 to 12 s.
A million phones had taken 2.8 GiB to 7.0. The budget saw none of it. The aims were growth of under a quarter, and no wait of 3 s.
**The first is met. The second is not:** the longest wait is 4 to 5 s.

A counting allocator gave the growth of the live heap at its peak, by size of block. Owners are inferred from the sizes.

| MiB | Before | First version |
|---|---|---|
| Waiting datagrams. Most connections had two, each padded to 1,200 bytes | 276 | 27 |
| Path frames: four places of 160 bytes, kept after they had left | 69 | 15 |
| IDs of other routes, and records of sent packets | 52 | 16 |
| The change of path itself | 41 | 9 |
| Challenges: four places for one | 39 | 7 |
| Retirements, new IDs, run queues and the rest | 24 | 9 |

We had expected the datagrams to be nearly all of it. They were just over half. The rest is 1.6 KB for each validation under way, and in one
first-in, first-out queue all 125,000 are under way together. So a bound on datagrams alone could not meet the aim, and the order of service had to change too.

The other suspects did not show in this census, and each already has a bound. Packets for other partitions count against the budget. Waiting handshakes,
early packets, blocked sockets' queues and the freeze's spool have fixed limits (`docs/limits.md`). A pool of spares is 128 buffers a thread. Records of sent
packets follow the congestion window. We read those bounds, and did not load each.

## The design

1. **One rule for memory.** A connection's queue may grow to the size of what is still free. So the limit is never passed, and large queues stop first.
   That replaces three bands, a cap of 128 datagrams, and the exemption of the first and the newest. The limit is 32 MiB, or a worker's part of a quarter of the budget, and
   the bytes count as held. Only light flows may use its last quarter. A connection for which nothing is left hears one datagram at once for each turn.
2. **A mover's packet is opened on arrival**, and only its frames wait: about 60 bytes. Sizes cannot tell a message from a probe, and frames can.
3. **An idle phone's move waits outside the classes.** If its packet has nothing for the application and nothing is owed to it, one packet is kept, and it joins a line. Each slice of light
   turns takes eight from that line, or one if anybody is late. A message, a timer or a post gets it a turn as usual. So does the server's keep-alive, at half of the idle timeout at the latest.
4. **Its repeated probes are dropped unopened**: those of a size just seen, for a second. This is a guess from size. A wrong one costs a message one retransmission.
5. **A change of path keeps no spare capacity**: about 520 bytes in place of 1,600.

So memory has fewer rules than before, and the scheduler has one more line.

## What each step gained

One run each of 125,000 phones on a machine that builds kept busy, so only the memory compares well. The steps are cumulative.

| | Growth, MiB | Longest wait, s |
|---|---|---|
| Before | 534, 578 | 8.3, 9.5 |
| 1, 2 and 3 | 100, and 166 on a busier machine | 5.5, and 16.8 |
| And 5, with prefetching before a packet is opened | 60 | 3.3 |
| And 4, measured below | | |

1, 2 and 3 were not measured apart on real sockets. 4 gains little at 125,000, and is what keeps 170,000 from being worse than before.

## Before and after

An otherwise idle 32-vCPU EPYC machine, `quick` builds, one worker, three cases side by side, old and new in turn. The generator called every run of `all-move` invalid, for its own lag.

| | Before | After |
|---|---|---|
| 125,000 move: peak MiB, from about 392 | 992, 957, 954 | **470, 468, 469** |
| Longest wait, s | 12.6, 9.3, 9.8 | **3.9, 4.2, 5.4** |
| Messages over 1 s late, thousands | 197, 131, 130 | 33, 43, 52 |
| 170,000 move: peak MiB, from about 525 | 1,348, 1,368, 1,334 | 642, 642, 645 |
| Longest wait, s | 22.2, 16.4, 34.2 | 22.1, 11.0, 12.2 |
| `harbor.toml`, 15,000: µs a message | 10.8, 10.5, 10.4 | 11.3, 10.0, 13.6* |
| `harbor.toml`, 28,000, past capacity: µs a message | 7.98, 7.99, 7.94 | 7.99, 7.96, 8.00 |
| The same: p99, ms | 85, 216, 81 | 150, 89, 105 |
| `beside-quiz.toml`: longest wait, s | 11.7, 8.7, 9.1 | 8.8, 8.6, 8.2 |
| The same: peak MiB | 354, 249, 250 | 251, 244, 236 |

\* The host kept that run's CPUs waiting for 35 s in all, against under 2 s in the others.

A million phones on eight workers went from 2,992 MiB to 3,789, and from 2,998 to 3,807: **27%, just over the aim**. A third run passed its time limit of 110 s.
That host was short of CPU (its CPUs waited for 430 s in each run), streams waited 30 and 32 s, and 350,000 and 457,000 counted as stalled. No connection ended.
The old code was not run there, so those waits compare with nothing. On a quieter host it had waited 13.6 s. [A later run side by side](cost-of-0.2.0.md#a-million-phones-change-network-at-once) found the waits no worse.

## What failed

- **Opening every packet of a mover** ("Prefetch for packets that are opened ahead…"). A waiting phone sends about a dozen probes in its first seconds, so reading is most of the
  worker's time, and opening adds half to it. Reading goes first, so turns then get about a ninth. With the hurries below, 170,000 phones waited 26 to 39 s, where the old code had 17 to 20 in two rounds and up to 38 in one.
  In one run 4,867 connections ended. Hence step 4, and small packets of a queued connection stay unopened.
- **A turn at once for the answer to a challenge** ("Hurry the answer to a challenge…"), **or for a begun move's next three packets** ("Finish a move that has begun…").
  We expected a move that is finished quickly to draw fewer probes. It drew more. At 125,000, in three rounds on a slower machine:

  | Early turns for a move | Longest wait, s | Thousands of datagrams in, a second |
  |---|---|---|
  | The old code, worst of three cases | 17.4, 13.8, 12.9 | 170, 169, 163 |
  | None | 9.4, 7.1, 5.8 | 173, 165, 154 |
  | One | 16.1, 8.0, 9.8 | 198, 186, 180 |
  | Three | 14.3, 7.2, 7.1 | 191, 170, 165 |

  Our guess is that each ACK resets the phone's backoff, so that its next wait starts another burst. That was not traced.
- **Not built: making idle movers heavy.** Real heavy flows would wait behind them all. **Nor acting on a mover's packet at once**, which starts all the validations together.

## What is left

Those who are owed something, 11,000 a second in this workload, are about as many as the worker can move while it reads everybody's probes. A stream needs two or three rounds of up to a second.

- Send the new IDs and the stream data in the response's padding. That gave 7.9 to 5.5 s in [an earlier script](bugs/K24-K26-K27-stalls-past-capacity.md), and belongs in `connection/transmit`.
- Start every move from a line, owed ones first, and only while the queues are short. Later packets would then be answered before they are repeated.
- Have a Moorline phone that has moved probe less while nothing but its validation is in flight.

**Costs.** An idle phone's new path is validated later than before, and it probes meanwhile. An opened packet cannot pass to a successor, so its phone repeats it.

## Tests

A twelfth kind of crowd moves 1,000 to 1,250 mostly idle phones, as if 40,000 to 75,000, and a counting allocator follows the gateway's steps. `P5 memory` fails if the heap grows by a quarter.
Without the fix, each of 24 runs failed: the heap grew by 123 to 186%, or a stream starved first. With it the same runs grew by 13 to 20%. `crowd/waiting-datagrams-unbounded.patch` plants the bug.

That scene is smaller than the aim, on purpose. As if for 103,000 to 115,000 phones, one of three seeds grew by 27%. And with a socket of 140 KB in place of 400, a stream waited over 3 s in 4 of 12 seeds, against 4 before.
The simulator charges for opening a packet when it is acted on, so it does not see the cost that the first failure above came from.

`tests/load/memory.rs` checks the limit, the count, and that streams move when there is next to no memory. Without the limit they held 3.7 MB of a budget of 200 KB, and without the datagram for each turn a stream waited 9.7 s. `streams_keep_moving_when_all_of_a_workers_phones_change_network_at_once` is still expected to fail.

## Later: under 3 s in the simulator

The scripted test has 37,500 messages a second to the workload's 11,000, and reading takes 60% of its first 3 s. Longest wait in seconds, over three or four shifted starts:

| | Wait |
|---|---|
| Before | 3.8 to 4.3 |
| No idle move while anybody is late | 4.3 to 4.8 |
| That, and frames ride in the padding of the server's path packets, or of both ends' | 3.7 to 4.3, and 3.5 to 3.8 |
| Both ends', and no class has a share while a more favoured one waits longer | 3.4 |
| Without the padding, but with [slices that count their sends, and runs that match them](backlogs.md#the-narrow-tests) | 2.9 to 3.3 |
| **And light flows get a third of a round, not half** | **2.6 to 2.9** |

A mover with a message is charged for its probes and becomes rising. So the streams that were owed something waited 2 s in that queue, while others passed them as light and heavy flows.
Riding in the padding saves one packet in five, but it changes every migration, so it was left out ("Try ways to keep waiting datagrams…" has it).

On real sockets, giving light flows half of a round doubled the socket's drops, from 260,000 to about 600,000, and an echo that is lost twice waits for two probes. Hence the third, and none while the socket is behind. [On real sockets the wait is still over 3 s.](backlogs.md#on-real-sockets)
