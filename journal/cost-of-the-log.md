# What a publication costs in the log

## The problem

A clustered core should hold two thirds of a lone one's phones: 13,000 for 20,000. At about one publication a second for each phone, that leaves the cluster 27 µs for a publication, QUIC included.

## Method

`cargo bench -p moorline-log --profile quick -- GATEWAYS SHARDS RATE` runs every gateway's 16 nodes on one thread, with the real ledger, mimalloc and no sockets. Rooms have 2 to 6 members on random gateways, messages have 32 bytes,
and a round is 1 ms. A figure is the time in all gateways together, for one publication.

These runs shared a 32-core EPYC virtual machine with a load average of 45 to 115, so the shared cache was cold and figures are high. Compare them only with each other. The prototype's 1.5 to 4.1 µs
were taken on a quieter machine, with no ledger and with only the leader applying entries at once.

## Where it goes

Nearly all of it is cache misses. The work for a publication is the same with 16 shards as with 2,048, but with 2,048 each shard is cold each time, on the sender, the leader, two followers and each reader.

| Three gateways, 25,000 a second each | 16 shards, µs | 2,048 shards, µs |
|---|---|---|
| First version, system allocator | 5.4 to 5.9 | 18.5 to 24.8 |
| mimalloc, as the gateway has, with its huge pages | 5.0 to 5.7 | 13.4 to 16.8 |
| The three changes below | 3.9 to 4.5 | 8.2 to 10.1 |

The last two rows were run alternately, three times each, with 2,048 shards. The three changes were made and measured together, so their own shares are not known.

- A follower only appends and acknowledges. It applies 16 KiB at a time, or once a second.
- Cursors, commits and sweeps go round once a second, spread evenly over the flushes. Before, a tick visited every shard ten times a second, which was about as many visits as there were publications.
- A leader visits only the readers that it owes something. Before, each turn looked at all of them.

| Gateways | Publications a second, each | Shards | µs | Bytes on links | MB held, each |
|---|---|---|---|---|---|
| 1 | 25,000 | 16 | 1.2 to 1.4 | 0 | 20 |
| 1 | 25,000 | 2,048 | 2.5 to 2.8 | 0 | 22 |
| 3 | 25,000 | 16 | 3.9 to 4.5 | 188 | 61 |
| 3 | 25,000 | 64 | 4.6 to 5.0 | 209 | 65 |
| 3 | 25,000 | 256 | 6.6 to 7.1 | 223 | 70 |
| 3 | 25,000 | 2,048 | 8.5 to 10.1 | 230 | 74 |
| 8 | 25,000 | 64 | 6.7 to 8.4 | 273 | 64 |
| 8 | 25,000 | 2,048 | 13 to 15 | 306 | 79 |
| 100 | 2,000 | 16 | 15 to 16 | 328 | 6 |
| 100 | 2,000 | 2,048 | 39 to 42 | 382 | 8 |

The rows of 100 are no model of a full cluster. There, one thread plays 1,600 nodes at a 250th of the real rate, so every link and feed is cold and no frame has two messages.
Memory is nearly all history, which was still growing: the runs last 18 s.

## What is left

**The number of shards is the largest lever.** 2,048 suit 100 gateways of 12 workers, and cost a cluster of three or eight about twice what 64 do. With 64, a cluster of 100 would put 780,000 messages a second on one
thread. The count is fixed at the founding. Either the founder chooses it, or a shard learns to split in two by an entry of its log. Neither is built.
