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
