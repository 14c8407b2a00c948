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

**With four workers**, at ac7842c4, alone on the same kind of machine and in this order. Every run was valid and kept the promises.

| On TCP, of 50,000 | The ferry's cores | The gateway's | Extra, over the row above | On TCP: p50, p99, p99.9, worst (ms) | The highest of the populations on UDP |
|---|---|---|---|---|---|
| 0 | 0 | 2.183 | | | 1.1, 2.2, 4.1, 15.8 |
| 2,500 | 0.425 | 2.104 | 0.35 | 2.3, 4.9, 6.4, 10.5 | 1.1, 2.9, 3.9, 6.8 |
| 0 | 0 | 2.013 | | | 1.0, 2.1, 2.7, 5.5 |
| 2,500 | 0.429 | 2.147 | 0.56 | 2.4, 5.0, 6.5, 8.7 | 1.1, 2.9, 3.9, 7.0 |
| 0 | 0 | 2.046 | | | 1.0, 2.2, 2.7, 4.9 |
| 2,500 | 0.453 | 2.240 | 0.65 | 2.5, 5.3, 6.6, 10.0 | 1.1, 3.0, 4.0, 8.1 |

Every population keeps the delay budget. The extra CPU is 0.56 of a core at the median. The gateway's part is no larger than the spread of its runs, but the ferry alone is over 0.35 each time.

**Where the time goes**, by `perf` on a busy machine: 74% in the kernel. 35% is the delivery of what the ferry sends, which on loopback runs on its CPU, mostly in a function that suggests waking the receiver.
With real phones the larger part of that is on the phone, but the ferry's machine would pay for what it receives. That needs two machines, and is unmeasured.

**What failed.** I guessed that polling all three parts of a tunnel at each wake-up, and a new timer for each batch, were much of the other 26%. "Poll only the part of a tunnel that was woken" removed both.
Side by side it took 0.546 and 0.525 of a core, against 0.541 and 0.520, with the same user time.

**Not tried.** One UDP socket for all tunnels, with batched calls. The UDP calls are under 20% of the time, and the gateway would have to name the tunnel in each reply.

## The kernel's floor

Two commits ran in turn on a quiet 32-core EPYC virtual machine, with thin LTO. Each run played the workload without TCP and then with it. All were valid, and within the delay budget.
"Carry both directions of a tunnel in one poll" has no split socket, no nested futures and no timer for each batch.

| Cores | The ferry | In the kernel | In user space | The gateway's extra | In all |
|---|---|---|---|---|---|
| As it is | 0.459, 0.439, 0.424 | 0.335, 0.334, 0.305 | 0.124, 0.105, 0.119 | 0.17, -0.04, 0.18 | 0.63, 0.40, 0.61 |
| One poll | 0.442, 0.397, 0.431 | 0.327, 0.290, 0.331 | 0.115, 0.107, 0.100 | 0.05, 0.07, 0.07 | 0.50, 0.47, 0.50 |

The ferry's median moved by 0.008, which is within the spread, so that commit was reverted. The gateway's code is the same in both rows, and its six runs have a median of 0.07.
**So a ferry that took no time in user space would still cost 0.40 here.** No function of that part is over 2% of the whole.

| Share of the ferry's time, by `perf` in the first row's runs | |
|---|---|
| `writev` to phones | 49 to 50% |
| `send` to the gateway | 8 to 9% |
| `recv`, from both | 7 to 9% |
| `epoll_wait`, and the pause | 4% |
| Within the first two: delivery to the receiver (`net_rx_action`) | 36 to 38% |
| Within that: waking it (`sock_def_readable`) | 23 to 24% |

Delivery is 0.16 of a core, and most of it is the simulated phones' own TCP, which loopback charges to the ferry. Without it the sum would be about 0.35. That is no measurement
of two machines, where the ferry would pay for its network card and for what it receives. `recvmmsg` would save one empty `recv` in each batch, about 2% by this profile, and was not built.
