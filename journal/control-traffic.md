# How the Raft group's messages travel

Operators and seeds should name the address that they already know. A busy or flooded worker must never make its gateway look dead. And the keyring must authenticate everything, against replay too.
The prototype used plain TCP on a port of its own, with no guard.

## Options

| option | outcome |
|---|---|
| TCP at the same port number | Not built. A ferry may hold that port, and firewalls that admit the gateways' UDP would need a second rule. A lost segment would also wait out Linux's 200 ms minimum, which is an election timeout. |
| The links between gateways | Not built. They run on the workers, which is what put every gateway out in an overload. They also need a number, which a new gateway is asking for. |
| QUIC on the control thread | Not built. It needs a second steered endpoint, and a handshake before the first vote after a restart. |
| **Datagrams at the usual port, steered to a socket of their own** | Built, in about 450 lines. |

The datagrams have a long header with a version that QUIC does not have. The kernel's steering program gains three instructions, on its branch for long headers only, and only in a cluster.
AF_XDP's program already leaves long headers to the kernel, so it needed no change.

With both of a worker's sockets overflowing, a beat still arrives (`control_datagrams_have_a_socket_that_a_full_worker_does_not_share`). A gateway whose only worker is stuck in a handler founds a cluster, leads it and admits another.

Portable and supplied sockets have no such steering, and were refused at first. Their workers now pass control datagrams on, so there a stuck worker does make its gateway look dead.
The thread reads the socket itself before there are workers, to get a number, and after they have ended, to pass its vote on.
Sending beats from a private port would have spared them the worker. It was not built: a stuck leader would keep its followers, and hear nobody's beat.

## Against replay

Timestamps would make the cluster depend on clocks, and on an operator's laptop's too. Counters would have to survive restarts and wiped disks. So the *receiver* issues the proof of freshness.

Each reply carries a token: the receiving process's random ID, and its own monotonic time. A question needs a token under 3 s old, and its random ID is remembered for 6 s. Without a token it gets only a challenge.
An answer must repeat the ID of an open question. Beats keep the tokens fresh, so a challenge costs a round trip only on first contact, or after a pause.

A datagram names its secret by a tag that is derived from it. Questions go under the minting secret and answers under the question's, so the keyring rotates one gateway at a time with nobody falling silent.
A socket filter drops datagrams with any other tag, so a stranger who has not seen the traffic cannot fill the socket. We have tested the filter, and have not measured a flood.

## Long messages

A plan with every row takes dozens of datagrams. The asker repeats the whole message, and the receiver keeps the pieces of every attempt, so no piece needs an acknowledgment of its own.
With a fifth of all datagrams lost, 100 kB pass each way, and a cluster of five forms and repairs.

## Late answers

A hundred gateways on a busy machine had no leader for 40 s. A leader that answered late got more to read: each beat was repeated three times, every other voter relayed it, and each gateway greeted every voter ten times a second.
In `late_answers_do_not_multiply_the_datagrams_to_a_voter`, that was 4,871 datagrams for 661 at rest. The test now demands less than three times as many, by these rules:

- A peer that has let a question run out of time gets a repeat only every 450 ms, until it answers.
- Each beat has one relay, and they take turns.
- Nobody is greeted again before the last greeting has ended.
- A report that goes ahead of its beat goes to the leader alone, and the gap between such reports grows with the cluster. New voters are still told at once. Without that, a leader that died just after a change of voters was out after 0.91 s, for 0.55.

## Dead neighbours

What waits for a dead neighbour's ARP answer is charged to its socket. With a buffer of 200 kB and eight dead neighbours, a beat to a live one was never sent, which would turn a few deaths into the loss of all.
A full socket is now passed over for a spare one at another port, which is replaced when it fills (`datagrams_that_wait_for_dead_neighbours_do_not_cut_off_a_live_one`).
