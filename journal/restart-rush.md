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

`workloads/rush.toml`, release build, two runs at a time on a 32-vCPU EPYC guest, each with 4 workers and 12 threads of phones.
**The generator called every run invalid**, and its lag at p99 was 7 ms or more.

| | ramp, s | 99% back, s | ratio | refusals | dials timed out |
|---|---|---|---|---|---|
| Refused at once | 32.6 | 46.6 | 1.43 | 4,187,000 | 0 |
| Put off | 32.2 | 38.9 | 1.21 | 646,000 | 0 |
