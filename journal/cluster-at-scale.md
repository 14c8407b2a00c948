# The cluster at scale: 400 gateways, replacements under load, and a lost machine

[evacuation.md](evacuation.md) missed three rows of the cluster's table, and guessed at why. **Every run here was on a
32-core machine that others kept at a load of 50 to 130**, with builds of the `quick` profile. The referee called all of its runs
invalid for its own lag. Counts can be trusted, and delays only roughly. Each row is one run.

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

## Not measured

The row with 1% loss, and the CPU of spread rooms beside eight gateways with local ones.
