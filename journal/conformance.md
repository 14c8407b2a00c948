# Stalls after a move, and closing the departures from MUSTs

The runs below are on loopback, on a machine that others were using. The referee was given a record of each phone's
last 48 packets, which it printed for every late message.

## A tick that took 11.6 s

It was seen once, with 80,000 phones on 4 workers. One worker with 34,000 phones and ten times the rebinds showed it six
times in a run, and most of the longest records agreed:

1. The phone moves. Our challenges arrive, and its responses, padded to 1,200 bytes, are dropped at the full socket.
2. Its small probes get through, and we acknowledge them. It now has nothing in flight.
3. After 3 s we go back to the old address, as RFC 9000 9.3.2 demands.
4. The phone says nothing until its keep-alive, 10.001 s after our last ACK.

| Option | Outcome |
|---|---|
| Wait longer before going back | Not built. A copied packet would hold a connection on a false address for as long. |
| A challenge with every ACK | Not built. Only 8 are remembered, and a busy client would push each out before its answer came. |
| Go back, but keep challenging until the client is heard at either address | Chosen. It stays within the new address's amplification budget. |
| Put an ACK in every challenge, however small the budget | Chosen. It ends the client's backoff, and the response gives it something to probe for. |
| Repeat a challenge sooner only once it is acknowledged | Not enough: the ACK is in the lost response. Any packet from that address now brings it forward. |

The next run showed a second cause. An ACK that arrived from the new address 7 s late fitted a round-trip sample of that
size, for the next challenge waited 6.7 s. An ACK now gives no sample during a change of path.

## Then the socket itself

Stalls remained in which every packet that the phone sent for 10 s had been dropped: four rounds of probes, each twice as
late. Nothing that a server sends can help a phone that it has not heard. So an overloaded worker now drops packets itself,
from connections that it has just heard, and raises that share while the socket overflows.

`harbor.toml` on one worker: 18,000 phones, four times the rebinds, and a surge of three times the messages for 25 s.

| Build | Stalls | Messages over 5 s | Slowest | Socket drops |
|---|---|---|---|---|
| Before | 19 (invalid run), 7 | 109,163, 34,732 | 30.7, 27.6 s | 660,000, 564,000 |
| The path's fixes | 3, 1 | 2,546, 31,080 | 16.4, 17.8 s | 555,000, 520,000 |
| And shedding, for 200 ms after any packet (da8a688) | 0 | 1,110 | 7.0 s | 56,000 |
| And shedding that fades over 250 ms (kept) | 0 | 1 | 5.1 s | 68,000 |

With a fixed time, a probe was spared and the data that its ACK called for was dropped, round after round. Fading makes
that rarer, and does not end it: one echo in the last run below took 9.1 s that way.

A phone that took ten ticks a second was never spared, because its ACKs counted as being heard. The audit saw such a phone's
uplink stall for 5 s. An ACK now counts for 10 ms (b1dd9d1), which still sheds a download's torrent of them.

With 30,000 phones and ten times the rebinds, the ramp never finishes, and runs differ widely. The same four builds had
588 stalls, 7, 1,151 and 0. In the first and third the referee lagged, by 40 ms and 3 s at p99.9, so they are invalid. With 34,000
phones there were 6 stalls before, and 2 and 185 (invalid) with part of the path's fixes.

## Messages over 1 s on `cellular.toml`

They are the phones' own probe timeouts. A phone that dials in the ramp waits up to a second in the queue for handshakes, and
takes that for its first round trip. A quiet phone still believes in 130 to 300 ms a minute later, on a path of 40 ms, so one
lost packet costs it 1 to 1.7 s.

| Run | Late messages | Cause |
|---|---|---|
| 10,000 phones, 1 worker | 68 | All on phones that dialled in the first 2.3 s |
| 50,000 phones, 4 workers | 24 | 19 on 9 phones from the ramp. 11 of those were one phone, whose PING after a move was lost and whose timeout was 4.4 s. The other 5 were a newcomer that lost its Finished, and then an ACK. |

In the records that were read, the gateway answered every packet that reached it at once. It cannot correct the estimate,
since a first sample ignores the ACK delay (RFC 9002 5.3). Only a shorter queue would help.

## An outage that stalled quiche's server

The client could not tell an outage from a dropped flow, and moved after 8.5 s of either. It now sends a packet of a reserved
version from a scratch socket along with each probe, and moves only if that alone is answered. Against a server that sends no
Version Negotiation, a dropped flow ends by idle timeout. Interop's `longer-outage` passes with all six peers, and fails against
quiche's server if the scratch socket is taken as answered. A move that the application asks for can still stall that server.

## The departures

| Rule | Decision |
|---|---|
| Padded packets are in flight | Every lone ACK to a peer with 8-byte IDs was padded, so a record for each would have been on the fast path. They get longer integers instead, and an Initial gets zeros after it. |
| Path packets are in flight | On the path in use they are recorded and wait for the window, which also bounds the records. On another path RFC 9000 9.4 forbids counting them. |
| Probe backoff | No departure: the timer doubled, and keep-alives are allowed. But they passed a full window, which only a timeout's probes may. They now replace packets that a timeout has found overdue. That reads RFC 9002 6.2.4's "MAY mark any packets still in flight as lost" as holding after the timeout too. Sending nothing would leave a full window silent for as long as an outage had lasted. |
| No ID on two paths | Each route borrows a spare. A server keeps the old ID until the new path answers, since going back needs it. |
| `disable_active_migration`, and a client with no spare | The first version ended such a connection when its socket was replaced. The simulator failed 20 seeds in 1,710 for a needless end. The old socket now stays open, with a thread to wait on it. At first the change came at the end of a worker's turn, so data that was sent after `rebind` could still use the old socket, which stalled quiche's server in one interop run of two. |
| The preferred address | The same off-path validation as after going back. |
| Only used IDs' tokens | The first version checked only the current ID's. One seed in 30,000 ignored a reset that a challenge had drawn. |
| A close after a panic | It needs only the keys, and a packet's number is taken before it is sealed, so no nonce repeats. |
| The next keys | RFC 9001 6.3 allows deriving them late, and 9.5 advises against it. They now cost one more derivation in each handshake. |
| `SO_REUSEPORT` | The socket that proves the port free is closed first. A forked child may hold it for a moment, so the bind is retried. |

Two old tests had a scripted peer that moved, or let the client move, without issuing an ID. Each now issues one.

## Finer choices

The code was read against the MUSTs of the four RFCs and QUIC-LB. [Conformance](../crates/moorline-core/CONFORMANCE.md) has what a user or a peer needs to
know. These choices are finer than that.

| Section | Choice |
|---|---|
| 9000 8.2 | A packet from an address that has not answered brings the next challenge forward, but to no less than a probe timeout after the last. The last 8 challenges of addresses that a client has passed through still count if it comes back, until a validation ends. |
| 9000 9 | After reverting, a server goes on challenging the new address, within its amplification limit, until the client is heard at one of the two. A new path's RTT starts from its challenge (9002 6.2.2), and that of a failover's dial from 150 ms in place of 333. |
| 9000 11 | If sending INTERNAL_ERROR for a panic panics too, the state is dropped, and the peer gets a reset. |
| 9000 10.2 | At its deadline a drain closes an unfinished handshake in 1-RTT first, so that an established client learns the code. |
| 9000 13 | Probes, and packets to an address that has not answered, repeat an ACK of up to a second ago. Until HANDSHAKE_DONE is acknowledged, packets repeat it at any age, unless bulk data or an unreliable datagram fills them. The Finished is never acknowledged, since its keys are dropped at once (9001 4.9.2). |
| 9000 21.4 | With 8 packets or more in flight, a packet number is skipped at random within every three flights, or 128 packets. |
| 9002 5 | The average restarts from a sample if the probe timeout is over 1 s and over eight times that sample, as after a peer's pause. A sample needs the largest acknowledged packet itself to be ack-eliciting. ACK delay is ignored in the Initial and Handshake spaces. An ACK from another of the peer's addresses, or from one that has not answered its challenge, gives no sample (9000 9.4). One that comes to another of ours does. A packet that was in flight while the worker overslept a timer by 250 ms gives none. A worker with no timer due cannot see its own pause, so on a nearly idle endpoint one of up to 1.25 s still counts. |
| 9002 6.2 | Besides the probes between timeouts, one leaves when the peer is heard after a timeout. These stay within the window: if it is full, the newest packets that a timeout has already found overdue count as lost (6.2.4), which does not shrink the window. Past 64 KiB of unanswered probes, each new one makes the last count as lost (6.2.4). |
| 9002 7 | Path frames on the path in use count as in flight, and their loss is no sign of congestion. Until a new path has answered they may pass a window that the old path's packets fill, by one initial window. On another path they do not count (9000 9.4). |
| 9000 9.5 | Our server gives our client four IDs. A client that holds its last three back asks from each new address with a reserved version (6.3). If the system picks its source address, it sends nothing else meanwhile, and also moves as soon as its server reaches it, or to close. A server holds three of the client's. It gives two, and replaces them only once a new path has answered. It gives four, with no such wait, to a client whose `active_connection_id_limit` is 8 or more. Our client sends new IDs with a third unanswered move. |

## rustls and Linux

| Source | What it asks | What Moorline does |
|---|---|---|
| rustls, `read_hs_in_space` | Each level's data in calls of its own | One message a call, and only at the level that TLS is reading |
| rustls, `alert` | Check it after an error | It becomes the error code, except where RFC 9001 4.6.1 and 8.1 name another. |
| rustls, `quic_transport_parameters` | Rely on them little before the handshake is complete | A client reads them after it. A server takes limits and timeouts from them earlier, but opens no stream. |
| socket(7), `SO_REUSEPORT` | Set it on every socket before `bind` | It is. A socket without it is first bound and closed, which proves that nobody else has the port. |
| socket(7), `SO_ATTACH_REUSEPORT_CBPF` | Sockets are numbered in the order of binding, and closing one renumbers them. | They are opened in order and closed together. |
| ip(7) and ipv6(7) | `IP_PMTUDISC_PROBE` sets DF and ignores the kernel's path MTU. | It is set for both families, on portable sockets too. |
| sendmmsg(2) | It may send fewer than asked, and then loses the error. | The rest is sent again, which reports it. |
| udp(7) | An error may be for an earlier datagram. | A failed send is tried once more. |
| recvmmsg(2) | Long datagrams are cut short. | One that fills its buffer is dropped and counted. |
| poll(2) | A signal may end the wait. | The worker goes round its loop again. |
