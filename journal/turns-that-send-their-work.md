# A turn sends the work that it has done

## The problem

[The bounded queue](bounded-queue.md) delivered 442,000 to 476,000 messages a second in a surge where its prototype had reached 720,000, and halls got a fifth less than with 0.2.1.
The two differed in seven ways. We put each behind a switch of the environment (the commit "Try the size of turns, the thinning and the heavy share by environment"), and played them on one worker.
Figures are single runs of `quick` builds on a shared machine. The same build could deliver half as much while a neighbour compiled, so trust only what repeats.

## Three causes

1. **The least turn was a trap.** From rounds of 250 ms a turn sent 2,200 bytes, or three times what it opened. But a member of a small room is owed what the others said, which has been opened and paid for already.
   Keeping it back saved nothing, and a backlog costs more for each message, so rounds grew. Such runs took 100 MiB more.
2. **Halls never left it.** 12,000 least turns make a round of over 250 ms by themselves. After a surge, halls caught up at 0.45 million messages a second, and 0.2.1 at 1.8 million.
3. **In halls, turns did not set the round.** The scheduler's trace showed heavy flows with a fifth of the worker, and a wait that stayed at 1.0 s, where they were given half. Rising sweeps had the rest, at one message a packet.

## Options

| 12,000 phones at 6×, owed 720,000 | Delivered, k/s | Longest wait, s |
|---|---|---|
| As it was | 533, 556, 686 | 3.0, 2.8, 2.6 |
| Keep the last three datagrams, so that one ACK shows every loss | 645 | 2.7 |
| Open all that was kept, of the first 300 bytes | 566 | 2.2 |
| Both | 608 | 1.8 |
| Both, and no memory of a dear turn | 637, 639 | 1.7, 1.5 |
| Both, and turns of 12 KB | 739, 729 | 2.2, 1.4 |
| Turns of 12 KB, and no memory of a dear turn | 681, 678 | 1.9, 2.7 |
| The prototype's queue, with those | 722 | 1.7 |
| Turns that shrink to the least as the wait nears 750 ms, with five ways to thin | 347 to 540 in nine runs, 702 to 742 in three | 3.9 to 7.1, and 1.8 |
| **No cut, except in large groups** | 734, 708 | 1.8, 1.3 |
| That, never skipping the small datagram after a large one | 698, 686 | 5.7, 1.9 |
| That, opening all that was kept | 681, 753 | 2.4, 1.2 |

| Halls | Delivered, k/s | Longest wait, s | The simulated halls' 2.5 s |
|---|---|---|---|
| 0.2.1 | 621, 595 | 2.4, 2.2 | |
| As it was | 426 | 4.1 | Passes |
| Turns of 12 KB | 839, 809 | 2.1, 2.6 | Fails |
| Turns that shrink with the wait | 577, 587 | 3.0, 3.0 | Fails |
| That, and half of the worker from 500 ms | 851 | 1.7 | Fails |
| Least turns, and half from 250 ms | 446 | 2.0 | Passes |
| **That, doubling in each 250 ms with no round over 500** | 651 | 2.0 | Passes |
| Doubling in each 500 ms | 573 | 2.0 | Passes |

- **We guessed that the thinning was at fault**, since waits were six rounds long. No variant of it gained more than the noise, and opening all that was kept fails two simulated scenes. It is unchanged.
- **A size that follows the wait acts too late.** The first round of a surge is served at the size of calm, and the simulated halls, which are as 30,000 phones, then waited 2.5 to 2.9 s. A slow start has no such round, and costs real halls a quarter of the best figure.
- **The measured speed cannot size a turn.** It counts a hall's message at its price, so the simulated worker that was 100 times slower measured 38.
- **Half of the worker must not come from reading.** Given always, it left over 36,000 messages unanswered in the simulated surge, where 15,000 are allowed. So it comes early only while the socket is not behind.
  Only real halls and the trace show this change. No simulated test fails without it.

No threshold went, and none came: the slow start and the early half use the two lengths of a round that were there.

## The result

Three alternating runs of each, in `quick` builds beside a load of 70 on 32 CPUs. 0.2.1 is a release build. No run had a fault. A surge delivers more than it is owed when its first second's backlog falls into the measured ones.

| Case | | Delivered, k/s | Longest wait, s | p99, s | Peak MiB |
|---|---|---|---|---|---|
| 12,000 phones, 6× | 0.2.1 | 408, 715, 540 | 5.9, 2.4, 3.9 | 4.5, 1.7, 3.9 | 407, 270, 368 |
| | Before | 531, 675, 664 | 2.9, 1.8, 2.6 | 3.9, 2.1, 2.4 | 326, 294, 300 |
| | Now | 756, 744, 739 | 1.2, **3.0**, 2.0 | 1.0, 1.8, 1.5 | 247, 267, 265 |
| The same on 64 MiB | Now | 588, 665, 630 | 4.7, 3.4, 2.7 | 3.5, 2.5, 2.7 | 255, 241, 253 |
| Halls | 0.2.1 | 567, 591, 645 | 2.2, 2.5, 2.3 | 5.8, 6.1, 5.4 | 265, 262, 283 |
| | Now | 590, 670, 615 | 1.9, 2.2, 2.5 | **9.7**, 5.7, 7.0 | 280, 280, 288 |
| 29,000 phones | Now | 470, 497, 476 | **4.9**, 2.8, **6.0** | 7.8, 6.4, 6.6 | 392, 386, 392 |

The aim of 95% is met. Those of 2 s, and of 3.5 s with 29,000 phones, are not: these filled the core before their surge began. This machine was quicker than the one that gave 442,000, so compare only rows of this table.
Not timed: a quiet machine, Moorline's own phones, 20,000 and 41,700 phones, and what the earlier half costs rising flows beside loud rooms, whose simulated bounds hold.

1,000 fresh crowds passed. Of 150 more, seed 842961284003 fails with and without this change: a quiet phone waits 3.02 s after a mass move on a small socket, as in the known issue.

## The memory case

On 256 MiB the gateway grew by 285 MiB, and refused nobody. Given a fifth of the time it grew by 280, and refused 389 dials: 377 because its worker had no time for handshakes, and 12 for memory.
So the earlier refusals were probably those of a starved worker, which is as designed.
