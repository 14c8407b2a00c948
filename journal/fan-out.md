# What a group's delivery costs

## The problem

In the core's `packets` benchmark a room's delivery took 10,258 instructions, and 3,237 of them were the partition's, the
group's and the directory's. Each member of a small group cost four locks (its queue twice, the mailbox, the roster), two
changes of a reference count, and its queue's two cold lines. In a large group every worker took the one roster lock for
each member, sent while it held that lock, and searched all the other workers' members too. A review had measured a
broadcast as only 5 to 6 times as fast on 12 workers as on one.

## Small groups

| option | verdict |
|---|---|
| The publisher gives the bytes straight to the members, as the prototype's lane did | Not built. It is a second way to deliver, and only for members of the publisher's worker. |
| A sweep in the light class, which sends at once | Not built. A member of three groups that speak together would get three packets in place of one. |
| Fill the streams when the mail comes, and send in a later turn | Not built. It loads each connection twice, the first time with no work to hide the wait. |
| Send the subscriptions by mail, one lock for each partition | Not built. A FIN that is owed meanwhile is in no queue, so a close could be called delivered. |
| **Tell each partition once. It fetches its members under one lock, and each subscription waits in the table's entry** | Chosen. Members stay parked until then, and any use of the connection applies the subscription first. |

"Tell each partition once of a small group's message" alone: **10,258 to 9,438 instructions** a delivery. A connection's
second subscription takes the queue, as before, which was 0.02% of turns on `harbor.toml`. The roster's lock and a
reference count are still taken for each member, on a line that the publisher has just used. They are about 1% of that gateway's CPU.

Nothing is fetched in a take-over's freeze, since a sealed queue would refuse the subscription.

## Large groups

A *visit* takes the lock once to list up to 64 members and to copy or share the bytes that they are owed. It sends without the lock,
and takes it again to move the cursors. No member costs a lock or an atomic instruction, unless it has left, is blocked, has
messages of its own to skip, or is owed more than one piece. Each partition has a bitmap of its own members.

A roster for each partition was the other design. Reviews, the publishers' line, records and the cluster's replicas all read every
cursor, and would each have had to gather them. By arithmetic the two holds are about 3 µs for 200 µs of sending, so 12 workers keep the lock a sixth of the time.

We measured only a hall of 24,000 with two messages a second, on loopback on a busy machine. These are user µs a delivery, and *after* has that day's other savings too.

| workers | before | after |
|---|---|---|
| 1 | 3.71, 4.38, 4.00 | 3.04, 3.21, 2.54 |
| 12 | 7.58, 8.17, 7.83 | 6.04, 4.67, 5.29 |

The p99 on 12 workers was 193, 195 and 227 ms before, and 220, 167 and 90 after, with four threads for the phones. Twelve nearly idle workers still pay far more than one busy one, and we did not find how much of that is sharing.
We did not measure 12 workers beside 12 processes.

While a visit sends, cursors lag behind their streams. That is safe because only the holder of a subscription reads at its
cursor. To everybody else the member looks as it does while its subscription is queued.

## A broadcast to 500,000

Later, `workloads/broadcast.toml` on an idle 32-vCPU EPYC guest: a release build, UDP sockets on loopback, and 20 threads of phones.
All runs were valid, and the first of each kind was profiled. 0.1.0's last phone had it after 903 and 1,069 ms, in the review.

| phones, workers | listeners: p50, p99, last, ms | bystanders: p99, worst | µs a delivery |
|---|---|---|---|
| 500,000, 12 | 203, **470**, 589 | 1.8, 21 | 13.5 |
| 500,000, 12 | 211, **470**, 589 | 1.9, 14 | 14.1 |
| 500,000, 12, with thin link-time optimisation | 221, **506**, 553 | 1.8, 7 | 14.5 |
| 42,000, 1 | 182, 391, 416 | 1.0, 6 | 13.5 |

So the aim of 99% in 500 ms holds for a release build, with little to spare, and twelve workers pay for a delivery what one does. The kernel takes 67%, and no lock of ours is among
the 55 largest symbols, which go down to 0.5%. The cursors are still in one roster, with a sweep for each partition. Splitting them
could gain nothing that we can measure, so it stays unbuilt. We did not trace why the last 1% is later than on one worker.
