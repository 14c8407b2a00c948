# What a message costs, and what cut it

## The problem

The first gateway spent 17 to 18 µs on each delivered message of `harbor.toml`: 7.5 in the kernel and 10 in our own
code. quiche spent 30 to 34 on the same machines. Three times its phones needs about 9.5, with the kernel's share
fixed by the packet count.

The profile was flat, with no function over 3%. The top entries were whichever function first touched a
connection, a stream, a timer entry or a key schedule. About 2,200 busy connections a worker, each over a dozen
allocations, fit neither the L2 cache nor the TLB.

These machines give no cycle counters, and their speed differs by 20% from one to the next. Figures marked * come
from a machine that was also compiling, and show only a direction. The others are single runs of the referee on an
idle one. Current figures are in `docs/performance.md`.

## What was tried, in order

| change | commit | result |
|---|---|---|
| Prefetch each connection two places ahead, and what it points to one place ahead | df3873e | User time 1.96 to 1.68 cores at 40,000 phones* |
| Gather busy rooms on one partition, and expand keys for each packet | 98a72ff | 1.25 cores*, but with link-time optimisation too, so the three are not separated. Idle: 12.2 to 13.0 µs at 50,000, and 70,000 not held (p99 375 ms) |
| Ring's inline key schedules, kept buffers, earlier ACK thinning, and lingering posts | 2cbd230 | 11.4 µs at 50,000. 72,000 held (10.2 µs, p99 8.5 ms), 82,000 not |
| Balance on smoothed loads, down to a gap of 3.5 points | a1c34f6 | Not measured apart. Before it, the cores were 8% idle in the run that failed at 82,000 |
| Gather handshakes for 4 ms, to run their code warm | a1c34f6, removed in 05aaef0 | 294 to 310 µs a visit against 292 to 324, for 2.7 ms more delay |

Several changes went in together to save measuring time, so their shares come from profiles and packet counts.

**Rooms: gathered or spread.** Spread (dd63829), three messages in four cross cores, and each brings its payload,
reference count, slot and inbox with it. Gathered, a phone that sends 8 messages within 2 s moves to its room's first
member. Rooms of over 16 stay spread, since one core cannot carry a room of thousands. The load balancer then fought
the gathering, moving phones that went straight back, so it now leaves placed connections alone unless the gap is wide.

**Key schedules, three times.** The microbenchmark in `packet-keys.md` said that aws-lc's stored schedules win at
6,000 connections. Inside the gateway they were its costliest lines: the schedule is behind a pointer that we cannot
follow, and the kernel evicts it between packets, which no microbenchmark did. Raw keys (98a72ff) removed the misses
but allocate for each packet, and the AEAD was still 9% of all CPU. Ring keeps its schedule inline, so it can be
prefetched with the rest, and its functions fell to about 2%. We had rejected ring earlier on the microbenchmark.

**The pause against delay.** With a pause of 500 µs less a quarter of the work, p50 at 50,000 phones was 1.04 to
1.13 ms. A message waits half a cycle on average, so the cycle is now capped at 800 µs and the pause is what is left.
Under light load a worker sleeps instead, and a lone phone is never made to wait.

**Lingering.** Above 88% load a posted message waits up to 5 ms in its connection's queue, so that others share its
packet. It costs nothing, since only the wake-up is put off. Packets for each delivered message fell from 1.11 to 1.06
at 72,000 phones, and to 1.00 at 82,000. The budget's 10 ms leaves no room for more.

**Not built: a longer ACK delay of our own.** About a tenth of our packets are lone ACKs of room messages. By
arithmetic, advertising 45 ms would save 3% of the CPU, and add 20 ms to every phone's recovery of a lost input.

## A wrong guess about the peer

We sized the target from quiche's cost at 20,000 to 23,000 phones, and from a busy machine on which it failed at
27,000. But quiche batches better as it fills: side by side on a quiet machine it fell to 24 µs and held 34,000. Three
times that needs about 8 µs a message, of which the kernel takes 6, so we had tuned toward a line that was too near.
The result is 2.0 times. The peer's capacity should have been searched for first.

## What is left

At the limit, 59% of the time is the kernel's: 6 µs a message, spread as flatly as `sendmmsg` over loopback always
is. With no user time at all, four cores would hold about 140,000 phones. Our own 4.2 µs is about a fifth prefetch
stalls, probably TLB misses under nested paging, and the rest has no entry over 2.5% of the total. The next steps
would be one allocation for a connection with its streams and keys, and AF_XDP for the kernel's share.

## Handshakes and bulk

A visit costs about 0.6 to 0.66 of quiche's. Of that, rustls is 47% (X25519 and the signature alone are 31%), system
calls 22%, restart hints 3%, and the rest is spread over Initial keys, tokens, IDs and allocation.
Half of quiche's would need everything of ours to be nearly free. `handshake-cost.md` has the attempts inside TLS.
Batching, above, was a wrong guess: we thought that cold code was the cost.

Bulk is in `cost-of-a-byte.md`, and the attempts on the kernel's share of a small packet are in `socket-edge.md`.
