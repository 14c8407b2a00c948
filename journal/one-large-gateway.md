# One large gateway

## The question

Does one gateway hold 500,000 phones of `harbor.toml` on 12 cores and 16 GiB for ten minutes, with key rotation and moves between workers on?
It is first put to one otherwise idle machine of 32 cores, of which the phones get 20.

**The answer is no.** It served them all in a quarter of that memory, but seconds late. 200,000 were within the delay budget.

## Method

[`testbed/machines/large`](../testbed/machines/large) joins the two by a veth pair, with `--datapath xdp-both`. Each side's cores also do the kernel's receiving for the other.
The reset key rotates every 2 minutes, packet keys every 2,000 packets, and 1,000 connections a second are moved to another worker. Memory is the peak resident size, with no limit set.

```sh
unshare --net testbed/machines/large target/release/moorline workloads/harbor.toml xdp-both --phones 500000 --duration 600
```

The machine was a virtual AMD EPYC of family 25 without AVX-512, on a shared host. The code was 8e37d971, with no profile to guide the build.

## The runs

These are all of them, in order. None had a wrong byte, a stalled stream, or a connection or stream that ended without cause.

| build | phones | seconds | messages a second | gateway's, phones' cores | MiB | p50, p99, p99.9, ms | the phones' own lag at p99, p99.9 | valid |
|---|---|---|---|---|---|---|---|---|
| `quick` | 300,000 | 20 | 1,342,000 | 11.3, 14.7 | 1,668 | 5.6, 192, 345 | 90, 192 | no |
| `quick` | 500,000 | 20 | 2,250,000 | not kept, 18.5 | 3,119 | 138, 2,384, 3,953 | 50, 110 | no |
| release | **500,000** | **600** | 2,250,000 | 12.0, 17.6 | 4,168 | 134, 4,157, 9,429 | 64, 490 | no |
| release | 250,000 | 10 | 1,121,000 | not kept, 12.0 | | 1.6, 5.1, 12 | 2.1, 8.3 | no |
| release | 200,000 | 10 | 893,000 | not kept, 9.6 | | 1.1, 2.6, 8.1 | 0.6, 5.5 | yes |
| release | **200,000** | **600** | 896,000 | 7.8, 9.8 | 1,394 | 1.6, 4.1, 41 | 1.3, 20 | no |

- **500,000 for ten minutes** were 1.35 billion checked messages, 1.8 million key updates and 1.9 million moves, with no panic or audit repair. The gateway's cores were full.
  It refused 84,829 of 3.6 million handshakes and dropped 6.6 million datagrams for overload, and at least 491,778 phones were in service throughout. Memory did not grow in the last three minutes.
  **One stream waited 14 s**, and the slowest message took 28. The phones' own lag was at most 1.6 s, so I take that for the gateway's. It was not traced.
- **200,000 is the most that was shown within budget for ten minutes.** That run is invalid, since the phones' lag passed 10 ms at p99.9. Delay counts from a message's scheduled time, so it includes that lag.
  The host withheld 0.9 of a core on average.
- **The machine does not explain the miss.** A plain UDP echo on loopback, at real-time priority, had a p99 of 3.2 ms and a worst of 14 beside the 500,000, and 1.5 and 13 beside the 200,000. It did not cross the veth pair.
  More machines were not asked, since the gateway was the limit and [their tunnels](forty-gateways.md) carry a tenth of these messages.

**Extrapolated, not measured:** this machine's limit within budget is probably between 250,000 and 300,000, so 500,000 would need 20 to 24 such cores.

## A cheaper generator

It was not made cheaper, for lack of time. Its cores' profile at 300,000 phones is flat: 16% idle, 32% the kernel, and no busy function over 3.6%.
The kernel's largest, at 3.2%, is `__bpf_ringbuf_reserve`, which is the gateway's receiving. A client has no AF_XDP datapath, and giving it one is the next thing to try.
