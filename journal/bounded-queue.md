# Overload leaves the backlog in the phones

## The problem

At six times its capacity a worker delivered 37 to 77% of what it owed, and streams waited 2.8 to 7.3 s. A prototype found why. A round takes **N × c ÷ (1 − λ × r)**: the connections times a turn's
fixed cost, over the time that arriving datagrams leave. With c at 6 to 9 µs and r at 2.3, a round has no bound near 430,000 datagrams a second. The 32 MiB for waiting datagrams then filled, repairs were dropped
with the rest, and a stream needed four or five rounds.

| µs for each turn, by timers on a quiet core | Calm Harbor | Before, 6× | Before, a quarter of the CPU | Prototype, 6× |
|---|---|---|---|---|
| Reading | 0.3 | 18.3 | 5.0 | 3.5 |
| Setting aside (calm: opening) | 1.2 | 12.4 | 2.5 | 1.7 |
| Opening, handlers, sealing | 1.2 | 26.0 | 13.3 | 5.5 |
| Sending | 4.7 | 11.8 | 6.3 | 4.9 |
| Datagrams read | 0.5 | 24 | 5.6 | 6.3 |

## The prototype

Once rounds passed 250 ms it kept a connection's first three datagrams, those of 400 bytes or more, and its last. It had no [skimming](skimming.md) and no pace. These are single runs of 12,000 quinn phones at 6×, which are owed 720,000 a second.

| Change | Delivered, k/s | Longest wait, s |
|---|---|---|
| None | 264 to 554 | 2.8 to 7.3 |
| Whole turns, and no skimming | 499 | 4.1 |
| That, with 250 MiB to wait in | 350 | 5.7 |
| That, opening all on arrival, or a full queue early | 555, 482 | 10.2, 7.2 |
| That, leaving every sixth packet unacknowledged | 608 | 5.1 |
| **Keeping 3, 4 or 8, and the last** | **726, 722, 736** | **1.4, 1.2, 2.6** |
| That, with the pace | 642 to 750, but 273 with 29,000 phones | 1.5 to 2.2, and 9.5 |

With 29,000 phones it waited 3.3 to 4.1 s for 12 to 15, and with a quarter of the CPU 3.7 to 6.4 s for 3.6 to 11. But halls waited 3.4 s for 2.3, our probe timeouts there rose from 27 a second to 2,900, and 12 load tests failed.
Gentler signals were rejected by arithmetic. A window holds 90 small packets, so ECN is too slow. Credit counts bytes. An early ACK costs as much as the six probes that it saves. A socket filter cannot know a connection's last datagram.

## The simulator's prices

The load tests charged 1.5 µs for each message and nothing for opening, so they could not see that a full packet is cheap. They now charge 0.8 µs to read a datagram, 1.1 to open it, 0.4 for a message and 4.8 to send, from the last column above.
An echo with its ACK costs 9 µs, as before. One whose ACK rides on the next message costs 11% less than it did, so such scenes play that much under their named multiple. New timers gave the split: on a loaded machine, a packet with one message took 2.7 µs to open and handle, and one with eleven about 8.

**At these prices the old scheduler fails three tests**: ten times the capacity (4.7 s), the quota, and the halls (2.8 s, where 2.5 are allowed). Probes had been free to open. The mass move of 125,000 waits 3.05 s with the new one too,
as real workers pass 3 s, so that one scene keeps the old prices.

## The design

1. **A thinned queue.** In a long round a connection keeps its first 600 bytes of small datagrams, its large ones, the longest of the rest, and the last.
2. **A queue with a gap is opened only until the turn has bytes for the handler, and nothing is in flight.** Only large ones and the last follow. So no turn is wasted, and no awaited ACK among those first bytes is skipped.
3. **While any class has long rounds, every turn is minimal:** 50 µs, and two datagrams or three times what it opens. A turn is whole until the connection's last one ran over, or left a backlog.
4. **A cluster's links are exempt** from all three.

## What each change gave

Longest waits in seconds in `tests/load`, mostly at the new prices. A test stops at its first failure, so "fails" has no figure. The variants are in the commits "Try ways to bound a connection's waiting datagrams" and "Try how much a rationed turn opens".

| Variant | 6× and 10× | Quota | Halls | Mass move | What the traces showed |
|---|---|---|---|---|---|
| Before | 2.6, 4.7 | Fails | 2.8 | 2.9 | |
| The prototype, keeping all until the ACK is due | 2.9, 5.7 | Fails | 4.3 | 4.6 | A paced repair of 267 bytes was dropped twice |
| Drop only runs of 1 KB, whose repair is large | 2.1, 2.6 | Fails | 2.6 to 3.2 | 2.8 | The first three were all probes, so the turn was wasted |
| Keep the longest that would be dropped | 1.7, 2.7 | Fails | 2.7 | 2.9 | |
| Keep the first two after the ACK is due | 1.7, 2.8 | Fails | | 2.9 | After a pause, arrival times are unknown |
| Open until the turn has bytes, of the first 1,200 | | 2.8, and fails | | | No turn is wasted, but all 16 are opened |
| **The same, of the first 600** | 1.6, 3.8 | **2.4 to 2.9** | 2.8 | 3.7 | |
| Turns that shrink with the square of the wait | 1.0, 1.8 | 2.2 to 2.4 | 2.6 | 4.0 | |
| **Minimal turns from 250 ms** | 0.9, 1.2 | 2.2 to 2.5 | **2.3** | 3.7 | But half of a surge went unanswered, and catching up took 6 s |
| The same from 500 ms | 0.9, 2.0 | | 2.5, which fails | | |
| **Only small datagrams count toward the 600** | | | | Passes | A padded path response had used them up |
| **A handler has twice the opening's time**, as before | 0.9, 4.3 | Passes | 2.5 | | 8% went unanswered, and 34% with once that time |
| **But not while the socket is behind** | **0.9, 1.2** | | | | Only stored bytes keep a stream moving then |

- **Without the memory of a dear turn**, a handler that takes three messages at a time waited 4.6 to 5.1 s, and one of 150 µs 2.1 s.
- **Sparing ACKs only past half a window**, as skimming did, gave 440 probe timeouts on a round trip of 120 ms. Awaiting all that is in flight gives 2. With the first 300 bytes in place of 600 it gives 37.
- **Half of the worker for a class from 0.5 s** (the prototype's third patch) put the socket a second behind: 4.8 s at ten times, against 2.7. It is not taken.
- **Four times what a turn opens**, in place of three, took the halls to 2.55 s. Eight times delivered a tenth more in one real run, so halls and goodput pull apart here.
- **We guessed that arrival alone could choose what to keep.** Five variants tried. An unopened datagram does not say whether it is a probe, so the turn must have the last word.

## Admission

A worker counts the connections that had a turn in half a second, or still wait. It refuses dials, grants no moves and passes connections to other workers once those would make a round of 0.9 s, at 40 µs a turn over its measured speed.
That is 22,500 phones at full speed. Under 45% busy it does not judge, since wake-ups would pass for turns. **Only a unit test shows the rule.** No simulated crowd and no real run has reached it.

| Option | Verdict |
|---|---|
| The mean time of a turn, by the clock | By arithmetic, it refuses at 36% load if timers' handlers are dear |
| The time of a send | It bounds nothing on AF_XDP |
| **22,500 times the speed, which is capped at 1** | Kept. It uses the measurement that allowances already have. It is lenient: a simulated worker that is 40 times slower was saturated before it refused anybody |
| 15,000 times the uncapped speed | It refused on that slow worker while all were on time, as it should. But the mass move's scene then waited 3.06 s, probably since refusals in its ramp changed the draw, and we had no quiet machine to show that it admits Harbor |
| No least speed | A second reading found that a cluster's unpriced work lowers the speed, so a worker with 200 quiet phones could refuse everybody. The speed now counts as a quarter at least |
| No fixed limit at all | Quiet phones cost nothing until all move, and 125,000 then wait over 3 s. The limit stays for them, at 65,536, where the simulated move passes |

## Thresholds

Fourteen went. The pace had its trigger, its round, the lag that halves a turn, the cap on lag, the least turn and a backlog's turn. Skimming had the light flows' wait, the time after a move, twice the mean size, half a datagram, the powers of two,
half a window and two turns' memory. A turn could send 500 bytes for each datagram. Nine came: the least turn, the first bytes, the large size, the factor for answers, the socket's lag, and admission's price, period, load and least speed.
Six of those are new named constants, where most of the old ones were written in place.

## On real sockets

**The machine was overloaded throughout** (a load of 60 to 470 on 32 CPUs), and reading a datagram took 2.4 to 4 µs in place of 0.8. Lone runs said nothing: the same build delivered 89,000 to 124,000 a second at "6×", against the prototype's 264,000 or more.
So old and new ran side by side on one CPU, each with half of it, and met the same noise. The loads are further past capacity than their names say. **The aims of 95% delivered and waits of 2 s are not shown.**

| Each on half a CPU | Owed, k/s | Delivered: old | New | Longest wait, s: old | New |
|---|---|---|---|---|---|
| 3,750 quinn phones in a surge, three runs | About 220 | 99, 51, 96 | 140, 101, 165 | 5.4, 8.4, 5.9 | 3.3, 5.7, 2.3 |
| The same with Moorline's phones, in a quieter minute | About 215 | 224 | 204 | 1.7 | 1.4 |
| quinn, with a delay of 40 ms | About 135 | 116 | 120 | 4.1 | 2.7 |
| 9,000 of Harbor's phones, six times | | 109 | 123 | 5.7 | 3.4 |
| Halls of 4,000 quinn phones, two runs | | 199, 193 | **167, 136** | 2.1, 2.3 | **2.9**, 2.0 |
| The same with Moorline's phones | | 133 | **99** | 4.6 | 4.2 |
| Calm Harbor, 4,000 phones: µs a message | | 20.3, 21.0 | 19.7, 20.7 | 0.12, 0.51 | 0.19, 0.67 |

- **Halls deliver 16 to 30% less**, and with quinn's phones their p99 is 12 to 14 s for 5.6. Minimal turns are the likely cause: a listener opens little, so it is sent two datagrams a round. Our probe timeouts there were 277 a second for 18.
  Larger turns failed the simulated halls' bound. Next we would size a listener's turn by the measured cost of a byte.
- In surges the prototype delivered 8 to 17% more than an almost final build beside it. That is the price of opening until the ACK, and of minimal turns.
- Slow handlers and clusters were judged only in the simulator, where 51 fresh crowds passed. A quota and 41,700 phones were not run.

## On a quiet machine

Release builds of 0.2.1 and 7a6452d1, which also has [the memory changes](places-and-backlogs.md), took turns on a machine that ran nothing else. The first run of 0.2.1 was disturbed by its host.
[The manual](../docs/performance.md) has the method.

| Case | | Delivered, k/s | Longest wait, s | p99, s | Peak MiB | Faults |
|---|---|---|---|---|---|---|
| 12,000 phones, 6× | 0.2.1 | 215, 327, 317 | 8.9, 6.7, 7.6 | 7.7, 5.7, 6.1 | 451, 409, 419 | 0 |
| | new | 442, 476, 468 | 4.4, 4.3, 4.1 | 5.4, 4.5, 4.6 | 312, 300, 298 | 0 |
| The same on 64 MiB | 0.2.1 | 194, 299, 282 | 8.1, 6.5, 6.6 | 9.6, 8.3, 8.4 | 371, 359, 363 | 42, 82, 83 |
| | new | 360, 369, 363 | 5.9, 5.7, 6.0 | 7.1, 6.7, 6.9 | 306, 301, 311 | 0 |
| 29,000 phones | 0.2.1 | 299, 339, 324 | 15.0, 12.6, 14.6 | 13.6, 10.9, 11.8 | 451, 437, 450 | 0 |
| | new | 427, 368, 502 | 6.4, 9.0, 3.4 | 9.4, 10.2, 6.8 | 384, 402, 352 | 0 |
| Halls | 0.2.1 | 418, 451, 458 | 4.8, 4.0, 4.1 | 12.9, 11.9, 11.5 | 277, 253, 255 | 0 |
| | new | **357, 337, 353** | 3.1, 3.3, 3.0 | **15.8, 16.3, 15.9** | 250, 252, 252 | 0 |

The aims were 95% of the 720,000 owed, and 2 s. Both are missed. The surge's rate was the script's default, set on a faster processor, so it may be over six times this one's capacity.
The gains of the queue and of the memory changes were not timed apart here.

50,000 phones on 4 workers went through a take-over from 0.2.1 and back, with rotation, key updates and moves forced, and no promise was broken. p99 was 25, 14 and 32 ms, against 34, 30 and 30 with 0.2.1 throughout.
