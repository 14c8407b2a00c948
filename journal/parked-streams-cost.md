# What parking costs in memory and waits

## The problem

With 20,000 connections of 8 streams, the [prototype](parked-streams.md) took 394 MiB against 0.1.0's 324. Its worst wait in a deploy
was 574 to 649 ms against 335 to 422. Not waking the old tasks gave 474 ms in one run.

## How it is measured

```sh
cargo build --profile quick --manifest-path testbed/Cargo.toml -p bench-handles --bin bench-deploys --bin deploy-server
cd testbed/target/quick && taskset -c 0-5 ./bench-deploys ./old ./deploy-server
```

Each of 20,000 phones sends a message a second, on its 8 streams in turn, and checks the answer. The server has two workers, two
threads for tasks, and a task for each stream. `./old` is the same server for 0.1.0: the commit "Try three paces for telling
old tasks, beside a server for 0.1.0" has it, to be built as one of that release's examples.

## Memory

| server | MiB before the first deploy, in each run |
|---|---|
| 0.1.0 | 311, 294, 309, 300, 293, 293 |
| The prototype | 403, 400, 399 |
| Futures written by hand, a grip of 4 bytes, states inline | 322 |
| And one state for halves parked together, and smaller `accept` futures | 300, 317, 300, 306 |
| And the writer boxed | 289, 305 |

The higher figures of a row are of runs that were short of CPU. The cause was the tasks. An `async fn` that takes its stream by value
keeps a copy as argument and one as local, and `when_readable` called `resume`, which did the same. A pin added 16 bytes to each half.
One hand-written future now has the stream once. That left a task at 512 bytes against 384, since tokio rounds to 128, and boxing
the writer took it back to 384. The box costs programs that never park an allocation for each stream, which was not timed.

## Waits

I expected the old tasks' wake-up to be all of it. But a timer in the successor showed that the worst wait is the time until its last task has
started: 340 and 464 ms, for waits of 388 and 530, with an old process that woke nobody. So a task's size counts here too, and
the old process matters because it takes the same cores.

Each old worker now tells 32 connections every 5 ms, after it has closed its sockets. At first a listener's drop told the rest at once, but
the manual's server drops its listener straight after the hand-over, and so had no pace at all. The drop now waits, and the old process
exits about a second later.

The runs alternated, on 6 of 32 cores that other work kept at a load of 23 to 170. These are all the runs of
servers that return from `main`, and they show no more than an order:

| server | worst wait before the deploys, ms | in each deploy, ms |
|---|---|---|
| 0.1.0 | 6 | 188, 330, 286 |
| | 35 | 2,466, 1,538, 368 |
| | 46 | 342, 1,208 |
| | 2,606 | 1,769, 1,803, 2,141 |
| The prototype | 8 | 510, 731, 715 |
| | 16 | 493, 587, 1,500 |
| The drop tells all at once | 7 | 456, 429, 689 |
| | 31 | 2,129, 2,113, 681 |
| The same, writer boxed | 393 | 784, 1,949 |
| The drop keeps the pace | 7 | 422, 401, 451 |
| **The same, writer boxed** | 61 | 271, 1,505 |

In one further run of 0.1.0 and one with the pace, the take-over failed, because a worker had no CPU for 100 ms of each freeze.

## On a quiet machine

**The memory is won back, and the wait is not.** These are three alternating runs of two deploys each, at `3779cd0a`, with [nothing else running](cost-of-0.2.0.md#the-third-series).

| server | MiB | worst wait in each deploy, ms | CPU, s |
|---|---|---|---|
| 0.1.0 | 293, 293, 294 | 151, 170; 210, 171; 145, 207 | 28.6, 31.6, 29.5 |
| As released | 289, 289, 290 | 253, 292; 249, 226; 278, 260 | 33.5, 33.4, 34.1 |

Both [have since been won back](handles-speed.md).
