# The late messages of a replacement, traced

[cluster-at-scale.md](cluster-at-scale.md) left a worst delay of 307 ms at 80% load, against an aim of 50, and 3.4 s with 1% loss, against a calm 0.9.
This time the referee printed each late message with its phone's history. A scratch build printed each slow stage of the loop, each slow move, and each slow attach with its steps.

## Causes

| late messages | cause | what was done |
|---|---|---|
| 2.0, 2.0 and 4.2 s with loss, and 129 ms without. Each phone had dialled just before the rehash. | Its Finished came behind an Initial in one datagram, and only the first packet decided whether to forward. | The rest of such a datagram is forwarded. With 8,000 phones, 1% loss and four replacements, on a busy machine, the worst fell from 4,198 ms to 678. |
| About 510 ms with loss, to turn-based phones | Probably a probe timeout, with ACKs held for 500 ms. | Nothing. It is not the cluster's. |
| Rooms, 30 to 55 ms, as the old gateway began to leave and as the new one came in | A hand-over took seven hops: log, taken, elsewhere, attach, attached, publish, entries. | The new home goes on with the old attaches unasked, which leaves four. |
| All kinds, 82 and 189 ms, half a second **before** SIGTERM | The harness starts the new gateway on the old one's core, and a start takes 150 ms of CPU. | Nothing: see below. |
| All kinds, 140 to 190 ms for a second, about one gateway's share, with no slow stage, move or attach | A full core. Forwarding and moves took the mean from 77% to 88%. | The changes below. |

A start spends 61 ms seeding aws-lc from CPU jitter, which stays, since it is a choice about security. It spends 67 ms on huge pages, 8 ms for each thread's first allocation.
Keeping the helper threads off huge pages would save at most 35 ms, and was not built. At 77% load a core has 23 ms to spare in each 100.

## Moves on a busy cluster

- **One move took five packets on a link**: an invitation, a sync and its answer, the record and its answer. At 250 a second no two shared any. Invitations and the sweep now go eight at a time, and each batch of the sweep to one target.
- **The sweep drew targets blindly.** Gateways now tell their load, and it takes the less busy of two.
- **A full gateway still got all that it invited.** It now gets them only from one that is about as full. One with time to spare gets them at the full pace, however busy their source is.

In the simulator, three busy gateways received 1,335 datagrams of all kinds while one evacuated 200 quiet phones, and now receive 850. **The gain in delay is not shown.** No quiet machine was free, and three alternating pairs on a busy one were all invalid.
With 22,000 phones on four gateways and the new one on a free core, their worst delays were 272, 11,305 and 558 ms before, and 3,574, 217 and 856 after. The second of the first three also stalled streams.

## 400 gateways

- **Idle links sent a keep-alive every 10 s.** They are probed while in use anyway, so it is now every 20 minutes. Among 100 gateways on a busy machine, one that is no judge went from 0.51% of a core to 0.19%.
  My first comparison showed no gain, because it ended before the first keep-alive.
- **The run with faults had not hung.** It takes 70 s, and its limit was 60.
- **A mistake of my own:** [a gateway that knows of a cut](time-loses-nobody.md) at first told every link, and again when that healed. That is 320,000 packets for each fault. The probes of links in use now carry it.

## On a quiet machine

32 cores of an AMD EPYC, with thin LTO and the tracing in. Each row is one run. The earlier runs of `moorline fleet` were called invalid. These gave the phones cores of their own with `--gateway-cpus`, and the lost machine's had 50,000 phones, not 80,000.

They had the forwarded Finished, the four hops and the quiet links, but not the three changes to moves, and still told every link of a cut.

| run | cores | p99, p99.9, worst, ms | |
|---|---|---|---|
| 8 gateways behind ECMP, 60,000 phones, calm | 6.93 | 10.6, 22.9, 53 | |
| 53,000, calm | 6.17 | 7.5, 8.5, 12 | |
| 53,000, two replacements | 7.03 | 36.6, 92.3, 193 | Valid. Nothing ended. |
| One of 8 is killed, 6,250 phones each | 3.75 | | Valid. Its 745 senders were back in 1,353 ms at p99 and 1,406 at worst, and its rooms in 1,265. |
| One of 3 leaves with 50,000 phones, 5 workers each | 10.38 | 15 at p99, 69 | Valid. It exited after 8.0 s. |
| 400 idle and linked | | | A judge took 1.99% (2.09% at most), and the others 0.48%. |
| 400 with 20 phones each, 20 kills and 20 pauses within 5 s | 22.4 of 26 | 2,359 at p99, 7,508 | **Invalid** for send lag. No wrong byte or stall, but **36 streams got code 3 later than the checker excuses**. |

## Not measured

On a quiet machine: the changes to moves, a replacement whose new gateway has a free core, the row with 1% loss, and 400 gateways under faults since a cut is no longer told on every link.
The late code 3 was not traced. That storm of statuses is only my guess at its cause.
