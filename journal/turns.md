# Streams take turns by fair queueing

## The problem

[0.1.0's turns](turns-in-0.1.0.md) had grown five overlapping schemes: claims, turns, parked turns, gifts to late posts, and shares of an
overloaded turn. Each had answered one tester's find. Five known stalls were left, with eight tests that were expected to fail, and every
message computed a ceiling of twelve fields.

## The design

It is in `connection/streams/line.rs`. The line is boxed, is made when a stream first waits, and goes within two roll calls of the last
contention. Without it a message tests one pointer, and takes from one ceiling.

1. **Order.** Priority is strict. Within one, the lowest *tag*, the cost of the bytes taken, goes next.
2. **Weight.** A bulk byte costs 32 and a message's byte 1. A backlog of posts of up to 2,400 bytes stays cheap for 256 KiB.
3. **Passing.** A stream outside the line may use the messages' margin until its tag reaches the next turn's end.
4. **Hold.** A woken writer's turn is held for 2 ms, and for as much longer as it was last late, up to 40 ms. One that misses that keeps its turn but no room.
5. **Debt.** A stream that the order has failed is owed bytes, from two pools of at most 2 KiB.
6. **Overload.** Each far-apart turn owes every waiter a piece, and holds seven eighths of its room for busy streams of the highest priority.

## The options

All figures are from the simulated world. The scenes are `tests/turns_probe.rs` in the commit "Try variants of the line behind switches",
which also has the variants below. The prototype is `journal/prototypes/turns/turns.patch` in 67a860a7, and the second column is its measurement, on 20c7414.

| | Before | Order alone | Prototype | Kept |
|---|---|---|---|---|
| Of 2,184 mixes: the stream waits 3 s | 6 | 241 | 0 | 0 |
| It has the higher priority, and waits 0.6 s | 1 | 123 | 0 | 0 |
| One of its siblings waits 3 s | 21 | | 20 | 4 |
| A tick beside downloads gets under 90% of its bytes, at higher, equal and lower priority | 0, 22, 55 | | 0, 13, 61 | 0, 13, 47 |
| The same beside messages, posts and pollers | 5, 78, 136 | | 0, 113, 150 | 0, 114, 141 |
| Of 48 crowds of up to 300 pollers: a stream waits 3 s | 13 | 36 | 4 | 5 |
| Two equal writers at 1 Gbit/s, MB in a second | 127 and 2.4 | | 65 and 65 | 65 and 65 |
| Beside a prompt writer at 100 Mbit/s, one that is 5 ms late, MB of 12 | 1.0 | | 0.8 | 5.6 |
| One that is 30 ms late | 0.47 | | 0.24 | 1.08 |
| Writers that are a frame late, as a part of a prompt one's bytes | Over half | | A ninth | 0.83 to 1 |

**Order alone starves.** A writer on another thread is away when room appears, and a poller when its turn comes. Whoever is present takes the room.

## From the prototype to this

| Change | What it gained by itself |
|---|---|
| A call lasts longer for a writer that was a little late | The last three rows. 2 ms does not suit a busy executor. It cost 0.2% of all bytes, and made 300 pollers at 16 ms wait up to 6.5 s. |
| A round of the line takes at most 16 windows | That 6.5 s fell to 2.5 s in a small connection window. On a narrow path 5.4 s stayed. |
| A stream that has seen two rounds go by is owed a seventh of them | That 5.4 s fell to 2.4 s. Those that joined a short line had a long turn in their rank. |
| The longest waiter's piece shrinks in a long line | With the change to the sevenfold debt, siblings wait 3 s in 3 or 4 mixes, not 12 to 23. A hundred lower streams had taken 1,200 bytes each of an eighth of 1 Mbit/s. |
| What is over that piece goes by the tags | The large debts had fallen to the same streams each time: 27 KB for one of seven, and 62 to 71 KB for others. |
| Only contention keeps a place recent | The prototype's line lived for as long as any stream sent messages. |
| A stream that has ended leaves at once | Its debt and its turn had stayed for up to 2.2 s. |

**The sevenfold debt to a higher priority stays**, although no test had needed it. Without it, requests on new streams of lower priority held a higher
tick under 90% in 16 mixes. With it for every higher stream, lower ticks beside downloads fell short in 61 mixes, not 45, and a debt to a poller kept the late
streams' pool. For cheap streams alone, 7 higher ticks fell short. It now goes to a prompt stream that is cheap or alone in its priority.

**A lower tick that is behind may not wait in the margin.** That made a worker spin: a stream with bytes unsent was called to room that its grant did not cover.

**A slow member's reset** under overload took 4 to 25 s in the prototype, for no known reason, and up to 30 s in a variant here. A review blamed the
member only if all of its credit had been *sent* at that instant. Behind a download that was so about half of the time, so its strikes made a random walk.
Credit that has been *accepted* now counts as used. Of 14 loads the two slowest took 14.3 and 17.4 s without that, and take 13.3 and 11.0 s.
The rest take 4 to 9 s.

## What is worse

- Among equals that overfill the path with messages, a tick is held to its even share. Before, whichever had not yet fallen behind took it from the rest.
- 300 loops that poll every 16 ms on 1 Mbit/s each wait up to 2.4 s, against 0.3 s, for larger pieces.

## The limit for pollers

Room for a poller must lie unused until its next poll. The pool is half of the messages' margin, 2 KiB or an eighth of a small connection window, and a piece
with its header is at least 42 bytes. So 48 pollers move for each poll, and 300 that poll every 0.9 s need 5.6 s. The five crowds that wait 3 s are such.
In the worst, under a window of 8,000 bytes, the sum gives 11 s, and one stream waited for all 15.

## On real threads

Four tokio writers share one loopback connection for 3 s. Two of them are on a runtime that another task keeps blocking. One run each, on a busy machine:

| It blocks for | MB of each prompt writer | MB of each late one | The longest wait |
|---|---|---|---|
| Never | 340, 342 | 384, 387 | 27 ms |
| 5 ms | 430, 403 | 101, 133 | 64 ms |
| 20 ms | 412, 375 | 26, 36 | 144 ms |
| 60 ms | 651, 683 | 8, 10 | 126 ms |

A late writer can take at most a window each time that it runs, so it is slowed, but never stalled.
