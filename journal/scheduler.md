# One scheduler

## The problem

One busy room held every other phone on its worker for 15 s, and a worker that was 30% busy could collapse for minutes. The policy was
twelve mechanisms with 68 constants, and none of them knew whose work it was delaying. [The prototype](prototypes.md) showed that even
shares fail, since a player in a match is as busy as a talker in a surge. Its thresholds were tuned on the workloads, so we looked for the
principles behind them.

## Three principles

1. **What the worker coped with is not the cause of its overload.** A flow's allowance is twice its habit, and habits are learnt on a
   clock that stops when the worker is pressed. That replaced the prototype's epochs, its history of calm seconds and its pause timer.
2. **All of a flow's work waits in its queue.** The prototype opened heavy flows' datagrams as they came, or dropped them. We copy them
   aside, about 1 µs with the read, and open them in the flow's turn. The same mechanism gives each peer one ACK after a stall, and
   fires no probe for an answer that has already come.
3. **Prices are relative.** The worker measures how much priced work it does in a microsecond while it copes. Even shares and the
   greatest allowance scale with that, and a turn that takes much longer than its price is charged its time.

`partition/tuning.rs` has 23 constants. Some others are written as multiples of those, where they are used.

## What each part is worth

The quiet phones' delay in ms with one part switched off, in the deterministic tests of `moorline-core/tests/load`.

| without | talkers: worst at onset | talkers: p99 after | a few hogs: p99 | dear handlers: p90 |
|---|---|---|---|---|
| (all on) | 21 | 2.3 | 2.3 | 13 |
| classes | 96 | 73 | 62 | 257 |
| habit | 135 | 96 | 3.5 | 642 |
| deferral, and the cap on admission | 259 | 707 | 119 | 1,669 |
| the rising class | 83 | 2.3 | 2.3 | 53 |
| demotion at the front of a queue | 61 | 2.2 | 2.2 | 11 |
| charging time | 21 | 2.3 | 22 | 47 |
| measured speed | 98 | 79 | 7.6 | 254 |

## What went

The post queue, the shedding controller, the overload judge, the stall read, and the handshake budget with its gathering, giving way
and longer slices in a rush. They were removed together (12c153e), so only their sum is measured here; the prototype's notes and
[where a backlog waits](where-the-backlog-waits.md) have each by itself. Wake-up coalescing, send stealing, balancing, the admission
ladder and the pace of resets stay, and read the scheduler's waits. `harbor.toml` on 2 workers, alternating, quick builds, with other
loads on the machine's other cores:

| | before | after |
|---|---|---|
| 30,000 phones: µs a message | 12.1, 10.9, 11.9 | 11.6, 10.6, 11.8 |
| 46,000 phones, past capacity: µs a message | 9.0, 9.1, 9.3 | 9.3, 8.6, 8.6 |
| The same: p99 in ms | 43, 40, 49 | 37, 11, 22 |
| The same: refusals | 14,514, 7,353, 3,470 | none |

## Neighbours

The bystanders' p99 / p99.9 in ms, with the referee, one run each unless more are given. Runs marked * were invalid, because the
referee itself lagged on a saturated machine. The other valid ones predate the keeping of late repairs, and the lower threshold for rising flows.

| heavy load | 1 worker | 4 workers |
|---|---|---|
| `hall` | 1.7 / 7.0 | 8.0 / 23; 37 / 81 on a host short of CPU; 278 / 701*; 60 / 251* |
| `uploaders` | 2.1 / 4.3 | 1.8 / 2.9 |
| `tick-hogs` | 2.7 / 4.0 | 0.9 / 1.1 |
| `talkers` | 10.3 / 63 on the final code; 5.0 / 26; 3.7 / 144; 172 / 245*; 57 / 211* | 5.3 / 7.8 |
| `patch-rush`, beside commuters on a lossy path: none closed or reset | 700 / 1,583 | 578 / 1,304 |
| `beside-mixed-hogs`, written afterwards | 2.6 / 4.6, with 1,716 refusals; 111 / 186* | 1.5 / 1.9 |
| `beside-quiz`, written afterwards | **109 / 355**; 942 / 1,581* | 1.7 / 2.2 |
| `beside-loud-rooms`, written afterwards | **772 / 1,053**; 193 / 306* | 5.5 / 13 |

`flood.toml` at 30,000 phones had a p99 of 2.2* against 3.8* before.

The loud rooms are the weak case. They fill slowly, so their rate becomes a habit, and their members get as many messages as the players
do. Light flows then wait 30 to 40 ms, where habits neither form nor fade. Only a stated allowance tells them apart. The quiz's miss has
not been traced. A phone that connects beside such rooms has only an even share, about four packets a second. The audit saw one with
three ticks a second served up to 240 ms late, which that would explain.

## Disturbances, at 125,000 phones on one worker

| | outcome |
|---|---|
| `pause` | Nothing stalled or ended. Every second's p99 was within 50 ms from 3 s after it. |
| `all-move` | No connection ended. Normal after 9 and 10 s*, and 13 s* on a host short of CPU. Ticks were 10 s overdue on 0, 1, 2 and 1,510 streams. |
| `crash` | The handshake socket dropped nothing, and no handshake timed out. All were back in 24.1 s, against a calm ramp of 20.6; in 33.0* against 22.0; and half in 24* against 19.1. |
| 18% of a CPU for 30 s, with 15,000 Harbor phones | Nothing stalled or ended, where 517 and 42 had at a quarter for 60 s. |

A move costs about 35 µs, so 125,000 take over 4 s of the core, and the phones' probes as much again to read.

## What failed

- **Pacing refusals** (cd81bff, removed in 0333cc7). After a crash 50,000 refusals a second take much of the core. With at most 5,000,
  Retries took their place, 69,000 dials timed out, and the phones were back in 1.26 calm ramps.
- **A heap allocation for each deferred datagram** took 15% of the core in cache misses. Now a connection's share one buffer.
- **At most 128 deferred datagrams a connection** lost an upload's packets to any stall of 10 ms.
- **An even share of a nominal core** made everybody light on a slow one.
- **A guaranteed share for the rising queue** made it quicker than an overloaded light one: rounds of 2.5 s, where others had 0.1.
- **Habit from bulk data.** Downloads grew until light flows waited exactly as long as was tolerated.
- **Blame by debt alone** made an ordinary phone heavy for one 4 KB request: `talkers` had 39 / 335 ms* until debt could grow only so fast.
- **Keeping only the first 250 ms of a flow's datagrams.** A peer that paces over its stretched round trip sends its repairs later than
  that, so they were dropped in every round, for up to 6 s. A datagram twice as large as the rest is now kept too.
- **Never dropping what a turn left over** made a standing queue: 8 s of delay two seconds after a surge.
- **A share that grows with a class's wait** did nothing for those stalls, and left a phone of a mass move unserved for just over 3 s.
- **Tuning the onset by thresholds.** Seven variants of the reading time, the shares and the debt all left light flows waiting 40 to 320 ms.
  A waiting flow's replies and relays never happen, so half of its demand was hidden. A deferred message is now charged double.
