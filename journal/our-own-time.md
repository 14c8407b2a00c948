# Our own time

The aim was 7 to 12% less CPU for a message of `harbor.toml` than c359ef6 took, with the scheduler and groups included.
**It is missed.** The default build took 1.07, 1.05 and 1.06 times as much with the changes up to 0b8b217, on a machine that was also compiling.
[About 2% has since come off](#where-the-6-went).
In [the latest runs](capacity.md#with-guided-peers) the default build takes 1.05 times as much, and the guided one 0.95.

## How it was measured

Two gateways share one core, each under its own referee with 7,000 phones, which resolves their total CPU to about 1.5%. The split
into user and system time is far noisier. Smaller steps are Callgrind's count of instructions at 700 phones, without TLS.
It sees no cache miss, so it overstates a gain in time.

## A message

| change | commit | alone |
|---|---|---|
| c359ef6 | | 12,131 instructions |
| One packet builder in place of three, with the other changes up to then | 1d4d17b | 13,423. CPU 1.03, 1.01 and 1.04 of c359ef6's, a little earlier |
| The plan, the timers and the builder are each written once, and compiled twice | 6fcb1dc | 12,703 |
| A change to one half of a stream is lent only that half, and a turn asks before it calls | 6fcb1dc | 11,838. With the row above, CPU 0.98, 1.00 and 1.01 |
| The same trick inside a stream's update | not committed | 55 fewer, for a second copy of the code |
| The scheduler and groups | 726162f | CPU 1.07 and 1.06 of c359ef6's, with the rows above |
| A group's message is no longer moved about by value, which took six calls of `memcpy` | dd54f81 | 7% fewer instructions with TLS counted, of which some is 3% fewer packets. Not told apart in CPU. |
| A profile-guided build, trained on `scripts/training` | 5d5262a | CPU 0.97, 0.94 and 0.96, and user time about 0.88 |
| Each thread reuses the small block that it freed last | bfd3ddb | CPU 1.01, 1.00 and 1.01 |

**The short cut without a second set of rules.** The prototype wrote an idle connection's posts straight into a packet, by rules of
its own. Here one test says that a connection is in its usual state, and the same source is compiled again under that
assumption, so the rare branches fold away. The simulator's traces were identical on 400 seeds, and on 600 for the one builder.
That did not show everything: a guard skipped the outcomes of datagrams, and only the tests of the handles saw it.

**A wrong guess.** We expected 12% fewer instructions to be 4% less CPU, and it was at most 1 or 2. What is left waits for memory.

## Where the 6% went

**It is all user time, and has no one cause.** In release builds, new beside old: 1.05 to 1.06 packets out a message and 0.5 in for both,
the worker slept 4,115 times in 8 s against 3,985, and the kernel's samples were within 2% short of overload. User samples were 0.68 to 0.78 of the kernel's,
against 0.60 to 0.66. Functions were inlined differently, so these shares of all CPU are rough:

| what is new | share |
|---|---|
| Groups, beyond the posts that they replaced. Most is not the lock: a member's turn finds the group, its seat and the message cold again | 1 to 1.5% |
| Telling the handler that a turn has ended. The event was written as 2 bytes and copied as 16, which waits for all earlier stores | 0.6% |
| Charging flows, and choosing among their queues | under 1% |
| `stats()` for one round trip after deferred datagrams, which walks every stream | 0.1%, and 0.5% on a worker that is behind |
| The rest, spread over the turn, the timers and the loop | about 3% |

Each figure below is one pair on one core, at a load average of 30 to 120. The referee found most runs invalid for its own lag.

| change | commit | CPU, of that without it |
|---|---|---|
| A member's stream copies straight from the log, under one hold of the lock | ee3a1a4 | 0.990, 1.002, 0.993, 0.999. Its function's samples fell by a fifth |
| Inlining the call to the handler | 7aa7651 | Nothing: the copy stayed, and so did the stall |
| Ending a turn by a call with no event | dd55979 | Not timed alone. The call fell from 0.8% of the samples to 0.2%, of which about a third came back in the next function |
| Looking for waiting publishers only when the log was over its bound | 7aa7651 | Not timed alone. 0.2% of the samples went |
| Reading only the round trip | e8229c8 | Not timed alone. 0.1% of the samples went |
| **Those together** | 9b9b00e | 1.003, 0.983, 1.002, 0.985, 0.989, 0.984: **0.99** |
| Prefetching the group, seat and bytes of the first queued operation | 935a89e | 0.995, 0.989, 1.005, 1.004, 0.994, 0.987. Removed: too little for one more lock a turn |
| **The next connection is prefetched again, into the first-level cache** | 0c9a563 | 0.998, 1.002, 0.980, 0.985, 0.975, 0.989, 0.973, 1.005, 0.986, 0.978: **0.987** |
| `aes` 0.9.2, which does not broadcast its round keys | not committed | 3.6 ns a packet in a loop. The 1% that it seemed to cost is only in the `quick` profile, which has no LTO |

Before the last gain the gateway took 1.04, 1.06, 1.06 and 1.07 of c359ef6's CPU, and with it **1.07, 1.05, 1.05 and 1.04**. In those last four, on a quieter machine,
it also sent 1% more packets, and its median delay was 16% lower, so there a part may be the price of batching less. Removing a
stall mostly moves it to the next load or lock. Posting directly to small groups was not tried, since it could save 1.5% at most.
Growing the two timer wheels' buckets takes 0.5%, and is untouched.

One invalid run of these changes ended with 570 FINs still owed, where the wait had been cut from the referee's 10 s to 2. Its cause was
[not found](reviewed-faults.md#two-suspicions). With a starved referee, c359ef6 stalled ticks twice, and the build before these changes was once over a second late.

## Prefetches that loaded nothing

On a family 26 EPYC the costliest instruction, at 2% of all CPU, read a connection that had been prefetched a turn before. A loop in C showed why. It prefetches
random lines of 512 MiB, waits 1.5 µs and reads them one after another. In ticks of a 2.6 GHz counter:

| prefetch | to issue 1 line; 40 lines | then to read 1 line; 40 lines |
|---|---|---|
| None | 78; 182 | 806; 4,420 |
| `prefetcht0` | 442; 650 | 78; 390 |
| `prefetcht1` | 442; 650 | 442; 2,938 |
| `prefetcht2`, which we used | 468; 650 | 442; 2,756 |

So a prefetch for an outer level that misses the TLB seems to find the page and drop the line. The walk, about 140 ns, is most of any prefetch's cost.

To try many changes in one build, each had a bit of a hash of the time, which changed every 8 ms. Samples of user time were sorted by those bits, and divided by the kernel's. One worker had
13,000 or 14,000 phones for 80 s, on a machine that was compiling. These builds were not committed. Figures are shares of all CPU, with one standard error:

| change | alone, % | |
|---|---|---|
| **Every prefetch goes to the first level** | -1.3 ± 0.2 | Kept (d7983fa) |
| Whole connections in the pass that finds pages | -0.8 ± 0.2, and nothing on top of the first | |
| Their parts too; their directory slots too | -0.1 ± 0.2; -0.2 ± 0.2 | |
| Near prefetches issued before far ones | -0.7 ± 0.4, and in a second run +0.7 ± 0.4 | |
| Leads of five turns, in three orders; a connection in two halves | +0.2 to +0.6 ± 0.4 | |
| Without the second prefetch of a connection, before the first change | +3.8 ± 0.4 | It gave the clue |
| A room's seats prefetched for a sender; its members' slots too | +0.5 ± 0.3; 0.0 ± 0.3 | |
| Both recent streams' send buffers prefetched | +0.1 ± 0.2 | |
| Timer buckets reused | -0.3 and -0.2 ± 0.2 | |
| Eight times as many spare buffers | +0.3 ± 0.2 | |
| A sweep visits 64 members at once, on broadcasts with AF_XDP | +0.1 ± 0.7 | The machine was too busy to say more |
| aws-lc allocates from mimalloc, as the peers' C code does | Not timed alone. glibc's allocator had 0.6% of the samples, and mimalloc's rose by about 0.2 | Kept (d3100f8) |

**On family 25 the two that were kept did not show:** the default build took 1.05 of c359ef6's CPU before and after. We did not run the loop there.

What is left of our 39%: ciphers 4, handshakes' arithmetic 2, the allocator 2, groups 2, the table with its prefetches 2.7, the directory 1.5, and timers and charging flows 1.7. No instruction has over 0.7.

**A lead that was not followed.** c359ef6 paused for its whole time. Now [no pause outlasts a deadline](one-loop.md), and a crowd has a timer in every millisecond, so
pauses are cut short and batches are smaller. That fits the lower median delay, 0.81 ms against 0.86, and may be a part of the 5%. It was not measured, and undoing it would buy CPU with players' delay.

## The roofline

One worker at 17,000 phones and 87% load, at 6fcb1dc:

| part | share |
|---|---|
| The kernel: 1.04 sends and 0.46 receives a message | 59% |
| Turns: prefetching, the plan and the builder | 7% |
| Ciphers | 4% |
| Groups, with the sends that they make | 3% |
| Copies and other library calls | 3% |
| New handshakes | 2% |
| Allocation | 2% |
| The rest, with no function over 1.6% | 20% |

By address, only the cipher and the allocator's free list cost over 0.55%, and most of the next thirty are first touches of cold
memory. With no time of our own a message would cost 0.59 of what it does, so 7% of the whole is a sixth of ours.
[AF_XDP](af-xdp.md) is what reaches the rest.

## A handshake

Without [the 3 ms cycle](one-loop.md) each visit runs cold, and wakes its worker more often. By the referee at 5,000 visits a second:

| | µs a visit | p50, ms |
|---|---|---|
| c359ef6 | 192, 200, 177 | 2.3 to 2.4 |
| Without the cycle | 245, 247, 245 | 0.65 to 0.68 |
| quiche | 350, 352, 321 | 0.31 to 0.40 |
| At 0b8b217 | 227, 243, 239 | 0.56, 0.60, 0.55 |
| quiche, beside those | 312, 356, 351 | 0.28, 0.34, 0.34 |

The median is 0.68 of quiche's CPU and 1.8 times its time, against a reach of 0.7 and twice.

| change | commit | alone |
|---|---|---|
| A server that awaits Finished holds only the expected value, and no rustls | 9ddf3c8 | In the hot benchmark that step falls from 10 µs to 0.4, and the whole rises by 2 to 4. It is kept for the types. |
| The writer of restart hints rests 4 ms after each write. It had been woken whenever a worker went to sleep. | 0b8b217 | CPU 0.87 and 0.95 on 4 workers, and 0.98, 0.99 and 0.98 on one |
| The guided build | 5d5262a | 236 µs against 245, in one run |
| Each thread reuses the small block that it freed last | bfd3ddb | CPU 0.96, 0.96 and 0.97. Removed: it is an allocator of our own, and leaked what a thread held when it ended. |

X25519 and the signature are 22%, waking up 11%, hashing 7% and the allocator 8%. Half of quiche's CPU was only ever reached by making phones wait.

## Bulk

`bulk.toml` took 0.80, 0.85 and 0.87 of MsQuic's CPU on the same busy machine, where c359ef6 had taken 0.79 in one pair. The referee found the first run invalid. So three quarters
was missed there. The kernel is 64%, much of it cutting GSO batches apart for a receiver on loopback, and
ciphers are 17%. With no other time of our own it would still be about 0.7.

On an idle machine, with no work aimed at it, [it met three quarters](capacity.md#with-guided-peers): 0.68 guided, 0.74 by default and 0.73 with AF_XDP. So the miss was probably the busy machine's.
