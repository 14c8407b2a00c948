# Rule 5: handshakes cannot reach established traffic

## The problem

Under `flood.toml` the peer stacks delay their established phones by 1 to 10 s at p99. A handshake costs
as much as ten or twenty packets, and shares their socket and their queue.

## What was built

- **Two sockets for each worker.** The steering program sends long headers to the second, so a flood can
  overflow only that one.
- **A bounded turn** (`moorline/src/worker/`). It takes up to 128 datagrams from the handshake socket,
  first, so that a Finished is read before the data behind it. A new Initial only joins a queue. Then come
  up to 512 established datagrams with their replies, and then at most 0.5 ms of new TLS work. A worker that
  is behind gives new handshakes a tenth of its time.
- **Admission by waiting time** (`partition/intake/admission.rs`): Retry once the oldest newcomer has waited
  100 ms, and refusal at 400 ms. Both are longer just after a restart (`restart-hints.md`).
- **Overload** (`worker/load.rs`) is six 50 ms periods in a row in which the worker never catches up, and
  work waits 20 ms or the kernel drops some. "The core is busy" would not do, since one download can fill a
  core. Nor would "behind for 300 ms": that is also how a worker looks after a stall, so a backlog that is
  shrinking does not count.
- **A pool** of up to 32 threads for sessions with a user's hooks, started only when there is work.

## What the flood showed

`referee flood.toml --phones 30000 --gateway-cpus 28-31 --workers 4 -- moorline gateway`: 30,000 extra
handshakes a second for 12 s, half of them bad. One run a row, on a 32-vCPU EPYC guest whose other cores were busy
with builds. Delay is in ms, over all established traffic. The first two builds had no link-time optimisation.

| version | p50 | p99 | p99.9 | good handshakes a second | peak RSS | run valid |
|---|---|---|---|---|---|---|
| first | 1.6 | 10.3 | 17.9 | 2,562 | 340 MiB | yes |
| old handshakes make way | 1.6 | 9.6 | 41.5 | 3,139 | 290 MiB | no |
| the same, release build | 1.6 | 12.2 | 27.0 | 2,918 | 288 MiB | no |
| with balancing on established load | 1.7 | 38.2 | 782 | 3,066 | 302 MiB | no |

In the invalid runs the referee's own send lag, which its figures include, was 4, 8 and 27 ms at p99, and in
the last its own sockets overflowed. So a p99 within 10 ms is not yet shown by a valid run. Nothing was wrong, stalled
or dropped by the gateway's sockets in any run, and no good handshake failed or timed out.

**Abandoned handshakes filled the table.** The flood's half-finished ones answer a Retry and then hold a place
for their whole 10 s. Near the flood's end 15,364 of 16,384 places were taken, and completions had at times fallen
from 5,000 a second to 2,300. Now, once the table is a quarter full, each newcomer times out one handshake older
than 3 s, which is long enough to repeat a lost flight.

**The flood's first four seconds are its worst.** In the third run p99 was 15 to 33 ms in those, and 4 to 7 ms in
each later second. Resident memory grows by 85 MiB in the same seconds, so first-touch page faults are the
suspect, but the referee lags most then too, and that has not been told apart. Delay is back to normal in the
first second after the flood. Phones that were refused take up to 4 s more, by their own backoff.

## Messages alone, and phones that never read

With send rates five times Harbor's for 8 s at 30,000 phones (2.4 cores before, so far more than 4 can carry),
newcomers were refused within half a second, and admitted again in the second after the surge. No stream stalled
and no phone timed out. p50 was 0.3 to 0.6 s and the worst message took 13 s, because the kernel dropped 450,000
packets and phones backed off. The referee's send lag made that run invalid too (10.6 ms at p99.9).

With a tenth of 20,000 phones never reading, and asking for echoes, ticks and downloads, resident memory peaked
at 780 MiB against the budget of 1 GiB, and the others kept p99 at 7.3 ms and p99.9 at 16.4 ms.

## A wrong guess

We assumed that the kernel steers each datagram. On loopback a segmented send is steered whole, by its first
datagram, and a client's connections to one server shared such sends. A test that demands zero misrouted
packets found 73. A train now never mixes connections (commit 8a13f29).
