# Parked streams: no task is ever cancelled

## The problem

In 0.1.0 a take-over stopped each task at whatever `await` it had reached, and the successor went on from the last `save`. The
library cannot see into a task. One that has read a record and awaits its database may be stopped before the write or after it,
so no place for `save` is right. Adapters such as `read_exact` were only the visible case, and each guess about them had gained a
mark, an excuse or a wait. 46 tests described those.

Real processes, 1,250 phones, 2,500 records (some in halves), and a store of 100 ms. One run each, with the prototype (patch 3 in
commit 67a860a7, `journal/prototypes/lost-data/3-park.patch`):

| server | deploys | confirmed and lost | stored twice | phones given an error |
|---|---|---|---|---|
| 0.1.0, `recv`, saved before the store | 21 | 0 | **107** | 0 |
| 0.1.0, `recv`, not saved | 21 | **107** | 0 | 0 |
| 0.1.0, `read_exact` | 10 | 0 | 0 | 66 |
| Parked until a record is whole | 18 | 0 | 0 | 0 |
| The same with a store of 1.5 s | 7 | 0 | 0 | 32 |
| Never parked | 5 | 0 | 0 | 95 |

## Options

| option | why not |
|---|---|
| More inference | The two first rows make the same calls. Nothing tells them apart. |
| Replay what was read since the last save | It repeats stores and sends (reasoned). |
| Ask every task to hand its stream in | Sound, but a deploy waits for 400,000 wake-ups (reasoned). |
| **Hand it in beforehand, at every wait** | Chosen. Ownership proves that no call is under way, and the deploy wakes nobody. |

A connection of which the application holds anything stays in the old process, where its tasks read on. So the waits of 5 s and
1 s decide only who must dial again.

The finished code, in `crates/moorline/tests/take_over/records.rs`. Each old process exits as soon as `accept` ends, except in
the second row, where it joined its tasks:

| store | deploys | records confirmed | and lost | stored twice | phones given an error |
|---|---|---|---|---|---|
| 100 ms | 20 | 2,450 | 0 | 0 | 0 |
| 1.5 s | 20 | 11,818 | 0 | 0 | 215 |
| 1.5 s | 8 | 4,698 | 0 | 0 | 86 |

My first run with the slow store had no errors at all, and so tested nothing: every phone had left within the second for which
tasks are held back. A fifth of them now linger, and the test fails if no connection stays behind.

## The gate

The prototype ("Park streams by value in place of pausing their tasks") had one gate for a listener: an `RwLock` that every
`resume` read, a shared `Arc` that every pin cloned, and four atomics for each connection. Moves between machines need to want
one connection, so the gate is now each connection's own. It is plain state under the lock that the handles take anyway, so it
has no atomics to model-check.

- **Wanted and at rest is sealed.** There is no third state to enter. Nothing that could end a rest is given out while a move is
  wanted, so the last `park` seals by decrementing a count. It queues the connection's turn under the same lock.
- **A take-over wants every connection**, by a sweep of a list. I first meant to keep a global flag. But a task could read it as
  open, lose the CPU before it had asked for a new copy, and hold a stream that the freeze then passed as parked. The sweep takes
  each lock, so it ends after every such task. It runs before the freeze.
- **Work and errands differ.** `resume` and `accept` wait during a wanted move, or overlapping tasks would never rest together.
  `stay` and `open` are admitted while anything else is held. In the prototype a task that held a stream and asked for a `stay`
  waited for the very move that it was preventing.

## What the prototype still got wrong

Each was found by reading, and has a test in `src/tests/take_over_handles/`.

| fault | now |
|---|---|
| A stream had one state, so a writer's `park` replaced its reader's. | Each half has its own. |
| A dropped reader came back with its last state and then read as the end. A new task would store half a record that had been stored whole. | Its state is empty, and it reads as `ReadError::Dropped`. Giving it the other half's state would suit one task, and mislead two. |
| A `Member` did not count. Its `finish` could come after the move, and the phone would wait for ever. | It counts, and parks with its sender. A pin in `Member` itself would cost the gateway 8 bytes for each. |
| `Connection::save` worked without a pin, so a save could miss the last copy silently. | Only a `Stay` saves. |
| With tasks never paused, a datagram sent in the freeze missed the last copy, and the successor closed the connection. | It gives `Full`, as a group does. |
| `open` did the same. | It waits. |
| `readable` on a sending half was ready at once, so a loop spun. | It does not compile. |
| A moved stream's `delivery` said "abandoned". | `ConnectionError::Moved`. |

A `Poster` is the core's, and knows no gate. A post in the freeze still closes its connection, explicitly, unless the poster holds a `Stay`.

## Old programs

A program that compiled and merely behaved otherwise could lose data. Removing `pausable` and the streams' `save` left one
gap: a program with only `carry_over` and `Connection::save`. `carry_over` now takes a `SharedState` in place of a closure, and
nothing was carried without that call. I compiled a function item, a closure and a boxed closure for it, and each removed call:
all fail.

[What it costs](parked-streams-cost.md) has memory and waits.
