# What a small packet costs in the kernel

## The problem

Under `harbor.toml` a delivered message takes 1.1 sends and 0.56 receives, and these are over half of its cost. Three
times quiche's phones needs about 7.5 µs a message in all, so we looked for a cheaper way to make the same calls on a
plain, unprivileged UDP socket. There was none.

## The profile

One worker, 15,000 phones, the referee over loopback, 10.2 µs a message. Shares are of the whole gateway.

| | share |
|---|---|
| `sendmmsg` | 43.7% |
| of which delivery to the phone's socket, which loopback does on our core | 16.2% |
| building the packet | 8.9% |
| the loopback device | 4.7% |
| reading the arguments, and the security hooks | 5.5% |
| the route lookup | 3.3% |
| `recvmmsg` | 6.5% |
| pausing | 2.3% |

No function has more than 2.6% of its own. The largest are out of a sender's reach:

| function | share | what it does |
|---|---|---|
| `__udp4_lib_lookup` | 2.6% | Finds the *phone's* socket, by a hash of the phone's address. |
| `__skb_defer_free_flush` | 2.0% | Frees our packets, which the phones' cores hand back. Only a sysctl changes that. |
| `_copy_to_iter` | 1.5% | First reads bytes that another core wrote. Prefetching our side of the copy changed nothing. |
| `check_non_stack_object` | 1.3% | Checks the kernel's side of a copy, so our buffers' layout does not enter into it. |

With a bound address and ECN off, which is the default, no control message is sent or received but a train's segment
size. Drops are read from `SO_MEMINFO` every 50 ms, and not with each packet. No socket is registered with epoll.

## How it was measured

Whole runs on these machines differ by 20% or more, which hides a gain of 3%. So a0fddcd takes turns among the ways
inside one run, eight calls each, and prints the mean time for a datagram every 5 s. Today's way is entered twice, and
the gap between those two is the method's error. 07ee904 removed it.

## What was tried

One worker, 16,000 phones, the mean of five periods. Today's send took 5.2 µs and its receive 1.7.

| send | against today's |
|---|---|
| Today's again | 0% |
| From the handshake socket, whose cache lines no receiver touches (`skb_set_owner_w`, `sock_wfree`) | -1% |
| The same with `SO_NO_CHECK`, with `IP_PMTUDISC_DO`, or with a fixed TTL | 0% each |
| Sorted by the phone's port | +1% |
| `MSG_DONTWAIT` and `MSG_NOSIGNAL` | 0% |
| Batches of 16, or of 4, in place of 64 | +2%, +6% |
| One `sendto` each | +17% |
| io_uring, 64 sends with an address in one submit | +5% |

| receive | against today's |
|---|---|
| Today's again | -1% |
| Arguments kept between calls, and only the used ones written again | +4% |
| Batches of 16, or of 1 | 0%, +34% |
| Slots prefetched | 0% |

These turns were not repeated with four workers, where sockets might contend more.

## Not built

- **Batches above 64.** Going from 4 to 16 and 64 puts a call at about 1 µs, which is 0.3% of a full batch. For the
  same reason the one empty read of the handshake socket in each 800 µs cycle is about 0.1% of a core.
- **A connected socket for each busy phone.** It saves the route lookup, 8% of a send. But one call cannot span sockets,
  which costs 17% by `sendto` and 5% by io_uring, before the cache misses on thousands of sockets.
- **Segmentation for two packets to one phone.** The outbox does so already where their sizes allow. It is rare, since
  all that a phone is due shares one packet.

## Why the limit is real

Eleven other ways to send and four to receive came within the method's error of today's, or lost. What a call does for
each packet is fixed by the kernel, and a third of a send is the delivery, which a real network would do elsewhere. So
on plain sockets only fewer packets lower the kernel's share.

## Looked at again for 0.2.0

`harbor.toml` on the wire, one worker, 14,000 phones, 11.3 µs a message. The worker's system calls were 45% of the busy time, and the device's receiving 11%.

| part of a send | share of the busy time | could a plain socket avoid it? |
|---|---|---|
| A BPF hook that is resident on that machine, with its hash map | 8% | It is the machine's, and was left alone. |
| Finding the route | 3% | Only a connected socket, which loses more by its own call. |
| Copying and checking the arguments | 4% | io_uring skips some, and measured 5% slower above. |
| Socket buffers, the queueing discipline and the device | The rest, with no function above 2% but the interrupts that hand buffers back | No |

Nothing new was built. On plain sockets the gain must come from our own code, fewer packets and fewer wake-ups.

## And once more, by symbol

`harbor.toml` on the wire with 11,000 phones, on Linux 7.3 and a machine that was compiling. The kernel had 65% of the gateway's 22,471 samples: 46 in the worker's calls, and 19 in NAPI.

| what our use of the socket might cause | share, % | |
|---|---|---|
| The route, with its check of the source address | About 4 | As above |
| Copying and checking arguments and payloads | About 5 | As above |
| Control messages and IP IDs | No symbol reached 0.12 | |
| Timestamps | About 0.5 | We ask for none |
| Switching between the worker and NAPI | About 5 | The wire polls 2,000 times a second |

The hash map of the machine's own BPF hook was the largest item again, at over 7%. Nothing was changed.
