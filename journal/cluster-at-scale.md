# The cluster at scale: 400 gateways, replacements under load, and a lost machine

[evacuation.md](evacuation.md) missed three rows of the cluster's table, and guessed at why. **Every run before [the last section](#on-a-machine-of-its-own) was on a
32-core machine that others kept at a load of 50 to 130**, with builds of the `quick` profile. The referee called all of its runs
invalid for its own lag. [Later work](replacements-traced.md) traced the misses. Counts can be trusted, and delays only roughly. Each row is one run.

## A cold start of 400

The guess was 80,000 handshakes. That is true, and was the smaller part.

| cause | fix |
|---|---|
| Each answer to an inquiry sent a new pass to every sibling: 64 million messages. | The pass changes in silence. A source gets it with the `Synced` that precedes every record, or with a refusal. |
| Every change of the view began each inquiry again. | The argument needs only the members of one view. Only one that leaves without an answer begins a round. |
| Everybody dialled everybody at once, from number 0 up. Most pairs got two links, and beats waited behind handshakes. | About 800 dials at a time in the cluster, from each gateway's own number on, and none more while its judges are late. |
| An inquiry looked at every member every 50 ms, and at each event. | It looks only at those that an event concerned. |
| While resets were held, a worker with restart hints woke every 2 ms. | Every 50 ms, and not at all with an empty share. No gain was seen from this alone. |

| 100 gateways | links for each pair | MB on links | CPU, s, about half of it the processes' start |
|---|---|---|---|
| Before | 1.83 | 225 | 30.9 |
| The first two fixes, and 16 dials at a time | 1.45, 1.39 | 92, 75 | 19.0, 18.1 |

In the simulator a pair cost 15 KB among 60 gateways, and now costs 10 KB among 80.

| 400 gateways, which got 6 to 11 cores | |
|---|---|
| No shared address, so no inquiry | All in after 6 s |
| 16 dials at a time | Nobody stayed in |
| 800 in all, divided by the roll | Nobody stayed in. The roll is empty while no judge is heard, so all the dials began at the worst time. |
| Divided by the list, and held while the judges are late | In and out, with 10 cores spent on 1,000 handshakes a second |
| No polling by the hints | The same. I had been sure of that one. |
| **No polling by the inquiry** | The two that were watched were in from 8 s on, and had all their links at 19 s. |
| The same again | Not all were seen in before 35 s. About 665 terms had ended. Idle, a judge then took 1.8% of a core (2.01% at most), and the others 0.6%. |
| The same under `moorline fleet`, with 20 phones each | Stopped by its limit of 55 s, with no verdict |

**So the row is not shown.** A link costs its ends about 1 ms, so the mesh needs 100 s of CPU, and a judge needs more than a
400th of 8 cores. On 400 machines that is 0.25 s each.

A flag on the roll for "I have no claims" was not built, nor an inquiry that waits until a reset is wanted. Either spares an idle cluster
every link. But the groups' inquiry also dials everybody, as soon as each gateway is home to a room, so the mesh had to be survivable anyway.
The second is the next thing to try.

## A replacement under load

Four gateways behind ECMP, of which one is replaced. The rehash gives every phone another gateway, and the new gateway shares a core with the old.

- **Each arrival had the next round review every unsettled connection and every wish.** The profile of a target showed it. An arrival now reviews only itself.
- **Moves went at 2,000 a second whatever the load.** They now go at 250 while either end is over 65% busy, unless an evacuation's
  deadline needs more. They cannot stop, since they are also what ends the forwarding. Invitations have the same pace.
- **Forwarding was the largest part.** With both fixes, workers that were 45% busy still went to 70 or 80%, and stayed there. Each forwarded packet
  was a send and a receive of its own. A batch's envelopes for one member now share datagrams of 1,200 bytes. Links would have batched them too,
  but behind a congestion window, and with no stateless reset at the far end. GSO needs equal sizes. A gateway with several workers passes
  most of a bundle to other threads, which counts as misrouted. That cost was not measured.

| build | phones | p99, ms | worst | |
|---|---|---|---|---|
| Before | 16,000 | 777 | 1,550 | |
| The review and the pace | 16,000 | 40 | 2,298 | 259 in the replacement. The rest came in the last second, when the referee's own sockets lost packets, and it called 374 messages wedged. |
| | 16,000 | 21 | 701 | |
| | 24,000 | 740 | 3,252 | Over a second before the replacement too |
| | 12,000 | 191 | 521 | The workers' CPU went from 1.3 cores to 2.0, and was over 1.75 for 2.5 s. |
| | 8,000 | 8, 7 | 46, 50 | |
| Bundles that began with 0x3a | 8,000 to 24,000 | 60 to 3,408 | 2,609 to 11,198 | Four runs, all with broken promises |
| **Bundles** | 12,000 | 9.5 | 67 | From 1.2 cores to 1.7, for 1 s |

0x3a is the ferry's stamp, whose reader cut the end off some bundles. The simulator's phones just sent again, and I first blamed the busy machine.
The test now demands that every forwarded envelope is opened.

**50 ms at 80% load is not shown.**

## A lost machine

`moorline fleet --failover` now times the two causes apart, from when the phone last heard. One of 8 gateways is killed.

| | phones | its phones that send each second: p50, p99, ms | rooms that it was home to: p99 |
|---|---|---|---|
| Before | 8,000 | 1,395, 2,482 | 1,432 |
| Judges tell of a strike at once | 16,000 | 1,450, 2,017 | 1,384 |
| A held ACK counts once | 16,000 | 1,098, 2,312, with the generator 145 ms late | 1,675 |
| The same | 16,000 | 1,039, 1,743 | 1,246 |

The rooms were never over 2 s. But a quarter of the phones need one of them, and every member had to hear of the strike by
its own next beat, so that could take 1.6 s. It now takes 1.3.

The phones were slow for another reason. A client that had once been busy asks for ACKs to be held for 500 ms, and a silence
took two such probe timeouts, so `silence_threshold` was in effect a second. The second is now a probe's, whose ACK is not held.

What remains is the wait for the phone's own next packet, 0.5 s of silence, and up to 0.5 s of spreading. A keep-alive of 300 ms
bounds the sum at 1.4 s, and costs nothing in a match with 10 messages a second. The generator's quick matches now have it, which was not measured.
A phone that sends only once a second cannot make 1.5 s without more packets.

## Unannounced orphans

With `announce_orphans` planted away, 2,000 seeds of `--moves` passed, so that bug has no patch. So did the scripted test: the holder's probes bring the phone new IDs
anyway. That test now also follows a packet with the old ID to the holder.

## Not measured on the busy machine

The row with 1% loss, and the CPU of spread rooms beside eight gateways with local ones.

## On a machine of its own

These are release builds of "Have an inquiry look only at the gateways that events concern, and record the runs", on a 32-core
AMD EPYC virtual machine that ran nothing else. Six batches ran in turn, and every run is here. **The host was not quiet at first:**

| batch | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Length, s | 84 | 99 | 48 | 61 | 59 | 109 |
| The virtual cores' wait for the host, s in all | 476 | 427 | 98 | 9 | 0.5 | 2.5 |

### Spread rooms

Eight lone gateways with 6,250 phones each, then a cluster of eight behind ECMP with 50,000, for 6 s. The cluster kept every promise.

| batch | local: cores, µs a message, worst room p99 in ms | spread: cores, µs | spread rooms: p50, p99, p99.9, worst, ms | CPU ratio | valid |
|---|---|---|---|---|---|
| 1 | 5.71, 24.77, 30.0 | 6.49, 29.13 | 5.9, 22.9, 37.1, 58.7 | 1.18 | Neither. The spread run's send lag passed 2 ms. |
| 1, with 49,000 | | 6.59, 30.36 | 6.7, 37.7, 68.7, 111.6 | | No, for send lag |
| 3 | 5.14, 22.30, 4.7 | 5.91, 26.53 | 4.4, 8.4, 13.7, 23.4 | 1.19 | Both |
| 5 | 4.53, 19.67, 2.1 | 5.17, 23.34 | 4.0, 7.0, 7.9, 16.5 | 1.19 | Both |

The manual had 1.25 from earlier runs, and 1.52 behind ECMP.

### Replacements

Eight gateways on eight cores, behind ECMP. Batch 1 set 49,000 phones as 80% load, though 50,000 took only 65% in batch 5.
Every run was valid and kept every promise. The older build is "Add a guide that builds a backend", from before this file's fixes.
The lossy mix also has 0.5% of phones that download, and 0.5% that never read.

| batch | run | phones | s | cores | µs | rooms: p50, p99, p99.9, worst, ms | all: p99, p99.9, worst | leaves reported, s |
|---|---|---|---|---|---|---|---|---|
| 2 | 8 replacements asked for | 49,000 | 66 | 7.05 | 32.32 | 6.1, 33.9, 86.6, 307 | 32.3, 88.6, 307 | 9.66, 6.76, 9.43, 8.26, 8.12, 7.21 |
| 2 | 2, older build | 49,000 | 16 | 6.78 | 31.07 | 5.5, 52.2, 93.1, 237 | 49.7, 89.9, 237 | 7.32 |
| 6 | 3 | 31,850 | 22 | 4.91 | 35.22 | 3.9, 7.2, 9.6, 37 | 6.9, 8.7, 114 | 2.88, 3.33, 4.89 |
| 4 | None, 1% loss | 41,650 | 10 | 5.40 | 28.43 | 4.0, 32.1, 89.9, 825 | 30.3, 101.5, 855 | |
| 4 | 3, 1% loss | 41,650 | 30 | 6.08 | 31.92 | 4.5, 33.8, 87.7, 998 | 31.6, 103.7, 3,441 | 8.00, 8.75, 6.55 |

**50 ms at 80% load is missed.** The host's part in that is unknown: the calm run with 49,000 phones reached 112 ms.
One run of each build, of unequal lengths, does not show which is better. With 31,850 phones, one second of the 22 had a message over 50 ms.
With loss, p99 and p99.9 are within 3 ms of the calm run. **The worst is not**, in a run three times as long.

### A lost machine, and a leave

These ran under `moorline fleet`, which **called all three invalid**. Its reasons were not recorded. No promise was broken, and no term ended.
In the first two, one of 8 gateways is killed, with 10,000 phones each. Each cell is a count, then p50, p99 and the worst in ms.

| batch | cores | senders back | rooms back | apart | all messages | rooms lost, stateless resets |
|---|---|---|---|---|---|---|
| 3 | 5.39 | 1,192: 1,002, 1,510, 1,812 | 2,612: 1,207, 1,408, 1,419 | 3,919: 1,255, 2,470, 3,326 | 2,419,145: 4, 34, 186 | 8,746, 2,820 |
| 6 | 4.62 | 1,187: 1,002, 1,427, 1,544 | 2,783: 1,240, 1,314, 1,330 | 3,903: 1,282, 2,161, 2,941 | 2,420,819: 3, 19, 109 | 8,311, 3,024 |

So the senders' 1.5 s was missed once, by 10 ms, and met once.

In batch 5, one of 3 gateways left in 5.69 s, with 50,000 phones and 6 workers each. The gateways took 9.43 cores.
Of 9,398,171 messages, p50 was 3 ms, p99 40 and the worst 262.

### 400 gateways

| batch | run | result |
|---|---|---|
| 1 | A cold start with a shared address | Started in 1.4 s, all in at 3.8 s, all linked at 6.9 s, for 179 s of CPU. Scaled from every fifth gateway: 178,150 link handshakes counted, 816 MB sent, no term ended. One gateway had 9,186 resident pages. |
| 1 | The same gateways, idle | The first 8 took 2.60% of a core (2.68% at most), and the others 1.32% (1.50%). Both are more than on the busy machine. |
| 1 | `moorline fleet`, 20 phones each, no faults | Invalid, with the reason not recorded. No promise broken, no term ended, 15.4 cores. Of 278,891 messages, p50 was 2 ms, p99 32 and the worst 132. |
| 6 | The same with the default faults, for 10 s and a drain of 20 s | **Stopped by its limit of 60 s, with no verdict.** Its last count was 7,975 phones in service at 10 s. The cause is unknown. |
