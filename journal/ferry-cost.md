# What a ferry costs

**The problem.** 2,500 of `harbor.toml`'s 50,000 phones on TCP may cost 0.35 of a core in all. [The ferry](ferry.md) woke for nearly every datagram. **That aim is still missed.**

`testbed/ferry/cost` ran three times on a quiet 32-core EPYC, two cases side by side, with thin LTO.

| The worker's pause before it sleeps | The ferry's cores | Median delay on TCP, less that of all phones (ms) |
|---|---|---|
| None | 0.54, 0.52, 0.52 | -0.2, -0.1, -0.3 |
| **1 ms** | 0.44, 0.44, 0.44 | 1.3, 1.5, 1.8 |
| 2 ms | 0.43, 0.40, 0.44 | 2.6, 2.3, 2.8 |

The second millisecond buys almost nothing. Every run kept the promises.

**A mistake in that run.** The gateway had two workers, which 50,000 phones fill. Its p99 was 6 to 29 ms with no phone on TCP, so the run says nothing of the delay budget or of the gateway's extra CPU.
The p99 on TCP was within 1.7 ms of everybody's. The script now gives it four.

**Where the time goes**, by `perf` on a busy machine: 74% in the kernel. 35% is the delivery of what the ferry sends, which on loopback runs on its CPU, mostly in a function that suggests waking the receiver.
With real phones the larger part of that is on the phone, but the ferry's machine would pay for what it receives. That needs two machines, and is unmeasured.

**What failed.** I guessed that polling all three parts of a tunnel at each wake-up, and a new timer for each batch, were much of the other 26%. "Poll only the part of a tunnel that was woken" removed both.
Side by side it took 0.546 and 0.525 of a core, against 0.541 and 0.520, with the same user time.

**Not tried.** One UDP socket for all tunnels, with batched calls. The UDP calls are under 20% of the time, and the gateway would have to name the tunnel in each reply.
