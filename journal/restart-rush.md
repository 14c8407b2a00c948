# The rush after a restart

## The problem

500,000 quiet phones took 40 s and 4 million refusals to return to 4 workers, where a calm ramp took 29 s. All are reset within
10 s, by their own keep-alives, so most then wait 10 s or more for a handshake. A refused phone dials again in 2 s on average.
Each refusal reads 1,200 bytes, derives keys and sends, about 10 µs, and 4 million of those are the missing 10 s.

## Options

| option | verdict |
|---|---|
| Queue every ClientHello | Not built. It takes 150 to 300 MB a worker, and clients give up after 4 to 10 s, so the oldest would be dead. |
| Keep only a name, and call each client with a Retry when its turn comes | Not built. A Retry costs about a refusal, and those that wait 10 s must still be refused. |
| Say in the refusal when to return | Not built. Only our own phones would understand, and only if their application did. |
| Acknowledge the Initial, to stop its repeats | Not built. The client then has a round trip, and probes far sooner. |
| **Do not answer. Refuse a client at its first repeat after 4 s** | Chosen. |

Every stack repeats an unanswered Initial at doubling intervals, so the client's own timer is the waiting room. The worker keeps 16 bytes for
each, in at most 4.3 MiB, only so that the wait ends in a refusal and not in a timeout. A stack that gives up within 8 s may still time out.

This holds only while restart hints are being replayed, or around a take-over, and only for want of time. Otherwise a prompt refusal
is worth its price, since it sends a phone on to another gateway. A restart without hints gains nothing.

## Figures

`workloads/rush.toml`, two runs at a time on a 32-vCPU EPYC guest, each with 4 workers and 12 threads of phones. Runs marked † are a release
build, and the others have thin link-time optimisation. **The generator called every run invalid.** No promise was broken in any.
The aim was 1.1 times the ramp, and **it is missed**: 1.15 and 1.21, from 1.43 and 1.47.

| | ramp, s | 99% back, s | ratio | refusals | dials timed out | matches' p99, ms | the generator's lag, p99 |
|---|---|---|---|---|---|---|---|
| Refused at once† | 32.6 | 46.6 | 1.43 | 4,187,000 | 0 | 1,089 | 359 |
| Refused at once | 29.6 | 43.7 | 1.47 | 3,917,000 | 0 | 794 | 315 |
| **Put off**†, profiled | 32.2 | 38.9 | 1.21 | 646,000 | 0 | 107 | 7 |
| **Put off** | 29.0 | 33.3 | 1.15 | 512,000 | 0 | 67 | 13 |
| With a queue of 0.4 s, not 1.6†, on a host short of CPU | 27.8 | 38.6 | 1.39 | 616,000 | 0 | 31 | 8 |
| With a queue of 0.9 s†, likewise | 28.3 | 36.4 | 1.29 | 535,000 | 0 | 36 | 8 |
| With a queue of 0.9 s | 31.6 | 38.5 | 1.22 | 678,000 | 0 | 111 | 4 |
| With a queue of 0.9 s | 31.2 | 31.9 | 1.02 | 482,000 | 0 | 72 | 6 |
| That, never refusing | 29.7 | 31.2 | 1.05 | 0 | 335,000 | 17 | 4 |
| That, withholding resets while handshakes wait 0.4 s | 31.0 | 42.6 | 1.37 | 27,000 | 0 | 55 | 12 |
| Queue of 0.9 s, in a workload without churn | 31.6 | 35.2 | 1.11 | 590,000 | 0 | 25 | 3 |
| The same, withholding resets | 32.5 | 37.8 | 1.16 | 11,000 | 0 | 64 | 13 |

Two like runs differ by 0.2, so only the first change stands out from the noise. Peak memory was 8 to 11% over the calm figure, and 0 to 5% with refusals.
With 50,000 phones of `restart.toml` nobody is refused either way, and 99% were back in 4.8 s against 5.0.

- **A shorter queue** gains nothing clear. At 0.4 s, a small rush in the simulator took 4.1 s in place of 2.6, since the worker idled between repeats.
- **Never refusing** was no better than the run beside it, and turns refusals into timeouts.
- **Withholding resets** was our best guess, since a phone that does not know it is lost does not dial. But it probes, and twice as many datagrams came in.

The last two were a line each, in `PutOff::takes` and `answer_with_reset`.

## What is left

The return carries the workload's churn, some 3% more handshakes, and the ramp does not. A phone also waits half a second before it dials, which is 2%.
In a profile of one worker's rush, admission took 4.4% and all reading 5.8%. Most phones repeat their Initial in two datagrams, three times over. Only a phone
that is told when to return could do without those.

The simulator charges 2.2 µs to read an Initial and nothing for a refusal's keys, so it shows less: 1.21 to 1.16 with a ClientHello of two datagrams, and
1.16 to 1.15 with one. Refusals fall from 81,000 to 6,200. `tests/load/restart.rs` plays the first.
