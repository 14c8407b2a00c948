# A second reading of changed tests

A test that its author changes after a failure may have been right. Each such change was read again, apart from its
writing, with two questions: was the old test wrong, and is the new one as strict? Where the first version was never
committed, the test as it stands was held against its scenario instead.

## Interop

| Change | Was the test wrong? | As strict? | Now |
|---|---|---|---|
| quiche's server excused in `black-hole` and `long-outage` | **No.** Our default caused the stall. | No | Both pass unexcused. See below. |
| quiche's server excused in `rebind-address` | Yes. quiche 0.30 finds losses path by path, from packets newly acknowledged on that path, so the last flight to a dead address is never declared lost. | No: any silence passed. | The record must show bytes that went only to an old address, and our ACK of the last data that did arrive. |
| `rebind-port` moved to an idle moment | Only for quiche. | No: no peer met a new port in mid-transfer. | `rebind-port-busy` does that. quiche's server alone stalls, with the same proof. |
| MsQuic's server excused in `handshake-loss` | Yes. Its two Initials bear two source IDs, and RFC 9000 7.2 says MUST discard. | No: any failure to connect passed. | The record must show the two IDs. |
| quiche's and quic-go's servers excused in `amplification` | Yes. Only the peer's bytes are counted. Our server has no excuse. | No: any excess passed. | At most one datagram over. quinn's server, which does this by design, failed one run and has the same excuse. |
| 120 s for `transfer` and `multiplexing` | Yes. It measured aioquic's CPU. | No: a stall that a keep-alive rescued would pass. | No pause of 5 s in the stream data. |
| Up to 48 rounds for key updates | Yes. RFC 9001 6.5 spaces them by the round trip. | Yes. Two must still be followed. | Unchanged. |

MsQuic's other cells run with a one-datagram ClientHello, so they do not show that our default connects to it. Its
`handshake-loss` cell ends at the first failure, and the later patterns go unplayed.

### When a client leaves its port

It did so after three probe timeouts and 2 s, which is an ordinary outage on a phone. The reason given was a NAT binding
that has died, but the next packet from the same socket makes a new binding. A new port helps only where something drops
that one flow. It does harm with quiche's server, and behind a balancer that hashes ports.

| Option | Outcome |
|---|---|
| Keep 2 s | Streams from quiche's server stall after outages of 2 and 5 s. |
| Never move on silence | A dropped flow ends by idle timeout. Not chosen. |
| Probe from a new socket, and keep the old | The best, but a route would have to name its socket. Not built. |
| A longer silence, checked at probe timeouts | Backoff makes the moment vary twofold, and the move can coincide with the first probe that would have passed. A client that keeps sending small messages has no probe timeouts until its window fills. Not built. |
| A timer: a quarter of the idle timeout, a probe on the old path, one more second | Chosen. Outages of 2, 5 and 7 s cause no move. A dropped flow costs 8.5 s instead of 2. |

Socket errors still move the client at once. After a longer outage quiche's server could still stall, until the client
learnt to tell an outage from a dropped flow ([conformance](conformance.md)).

## Fault tests of the core

| Test | Verdict |
|---|---|
| Copies acknowledged in any order | A late ACK of a packet already declared lost is ignored, which RFC 9002 allows, so the added last ACK was needed. It is now sent only in the orders that drew a third copy. |
| A stream asked for before the keys | Right. No stream can be opened before the peer's limits are known, and the test still demands the data before confirmation. |
| Key limits | Right. The end that only acknowledges sends far fewer packets than it gets, and still passes its limit five times. |
| Hundreds of moves | The warm-up is right, since tables allocate on first use. But 500 moves after 3,000 fit in the spare capacity of a leaking vector. It now measures 3,500. |
| Only receiving | 500,000 packets stand for ten million. 5,000 gaps at 16 bytes would pass the bound fourfold, so a leak shows. Run once with ten million, it passed the same bound. |
| A probe moves nothing | Right. The scripted peer's ACK from the new address was no probing frame, so the server had to follow it. |
| TLS time only for an Initial that begins a connection | Right: once for each handshake, however many datagrams its hello has. The harness never delays messages for it, so the real delay is shown only by `workloads/flood.toml`. |

## The fleet's lab

| Change | Verdict |
|---|---|
| The phones' first probe is not counted as a loss | Right. A real loss that early would be subtracted too, but the phones' own count of ends must still match exactly. |
| Counters instead of the `connections` gauge | Right, and still an exact equality. The gauge does read low during a move. |
| 9 threads for the phones instead of 4 | Right. The load offered is the same, and the drops were in the phones' sockets. The lab so says nothing about a drain under heavy loss. |

## The simulator's checker

| Change | Verdict |
|---|---|
| Packets in any flight over 60 need not be decrypted | **Too wide.** It exempted bulk transfers from `P3 decrypt`, for a queue that holds over 150 packets. The bound is now 150. |
| A reader dropped for memory is exempt from `P1 false confirmation` | **Too wide**, from the first version on. See below. |
| A rebinding before confirmation is harm | Right (RFC 9000 9). It covers only that connection. |
| Reordering in a gateway, a backlog in its sockets and a troubled handshake are trouble | Right. They suspend only rules that need a working path, and `docs/promises.md` states them. |
| The longest transit since acceptance | Right. A queue that delayed the ACK is part of the round trip. |
| Patience counts from the last byte read | Right. A stuck stream still fails once the others finish, and `P5 stall` catches a slow one. |
| No timeout with a stream unsettled | Right, and stricter for a stream that waits with nothing in flight. |
| Silence from the worker's own clock reading | Stricter. It removed 50 ms of slack. |
| Ended connections, calls behind a close, a reset at a sibling, a close with no reason | Right. Each names its one cause. The peer's own error is judged first. |

### A delivery that was not one

A gateway over its memory budget stops the largest unread stream and discards its bytes. If the STOP_SENDING was lost
and the FIN arrived, the FIN was acknowledged: the reader had an error, and the sender was told of a delivery.

The first fix left that packet unacknowledged. 2 seeds in 30,000 then failed, for a packet processed twice and a late
ACK. Now the connection ends with an error, as it already did when the FIN came just before the eviction.

A scripted test shows the fault. The narrowed rule would judge it, but 30,000 seeds without the fix did not reach it.
One gap stays: a graceful close can report delivery of an unfinished stream's acknowledged bytes while the stop is still
on its way.

## Later changes

| Change | Was the test wrong? | As strict? | Now |
|---|---|---|---|
| `newcomers` waits for its queue to empty (5e48d52) | Yes. The script can set a ration of 3 s, and the last checks began after 1 s. | Stricter. The queue must now be empty by then. | Unchanged. |
| The stuck-writer models send until refused (2aa93e2) | Yes. They need a stuck writer, not one that is stuck after one send. | No: the writer could take any amount. | The sum must stay within the stream's credit and the allowance. |
| `fill_window` stops a datagram short (7913266) | Yes. It relied on an overshoot that RFC 9002 7 forbids. | Stricter. It checks that rule at each step. | Unchanged. |
| `quieten` waits 200 ms longer (7913266) | One test was: its last ACK may be held for 250 ms. | No: every caller got the extra time. | 100 ms again. That test waits for its ACK. |
| quinn's server excused in `amplification` (0c069ef) | Yes. Its source allows a whole datagram while one byte is left. | Yes. The transfer must still succeed, the excess is bounded, and our server has no excuse. | Unchanged. |
| The audit: a kill excuses unread confirmed bytes at any time (64e709f) | Yes. An echo that is waiting to write does not read. | No: bytes that never reached any application passed if a kill came later. | Only tasks that also write are excused for more than 5 s of working time. |
| The audit: a fault during an unanswered handshake is a cause (64e709f) | Yes. The phone can finish while the server's deadline passes. | No: any handshake within seconds of any fault was excused. | The fault must leave under 3 s of working time before that deadline. |
| The audit's phones wait for HANDSHAKE_DONE before they roam (befde14) | Yes. RFC 9000 9 and RFC 9001 6.1 forbid what they did. | Yes for the promises. A NAT may still rebind that early, and only the simulator tries it. | Unchanged. |
| The audit: a kill within 1 s excuses a missing outcome, and the idle bound uses the RTT | Yes. The reader sleeps for 0.2 s on purpose, and RFC 9000 10.1 sets the floor. | Yes. Each names its one cause. | Unchanged. |

7913266 also broke the model of two writers, which demanded 13,800 to 15,000 bytes and got 13,133. The allowance now
starts a datagram lower and grows as packets leave. Two guesses at a new range failed, one for ignoring that growth and one
for ignoring 155 bytes in flight. All orders take from 12,681 to 14,019. The floor is now the rule's exact value, 12,681,
and the ceiling, which is what a race would break, is 14,700.

Reading the code beside these tests found two more things.

- **A fresh gap passed for hoarding** (25457f2). A gap's age ran from the last rise of the stream's limit, which on a slow
  stream is minutes ago. Above five eighths of the budget, one lost packet could so have a healthy stream stopped at
  once. The age now starts no earlier than the buffer, and a scripted test holds both sides of the second.
- **Keep-alives cap the probe backoff** (9b23d60). That departs from RFC 9002 6.2.1, and `docs/conformance.md` now says so.

## The last two changes

- **The writers' model** had the right new floor, but its ceiling left out the bytes in flight. They are now subtracted.
- **The test of a fresh gap** had been given a PING to wake a sleeping worker. That hid a real fault: one worker's
  hoarders could have newcomers refused on another. The worker now wakes itself, and the PING is gone.

Both were read again later. The two test changes are stricter than what they replaced. The code had two faults.

- **A sleeping worker refused on a stale total.** It kept "memory is short" from before another worker had freed some.
  Admission now reads the total afresh.
- **Datagrams starved streams** after d927fff, which had no scripted test. See [Rule 3](rule-3-send-accepts.md).

## The rework of paths, admission, bursts, the budget and the workers

All code from 8411894 to c43f614 was read against the RFCs and the promises. Each fault in the table was first shown by a
test or a seed that failed.

| Fault | Fix |
|---|---|
| A client whose server restarted before HANDSHAKE_DONE waited out its idle timeout. Its probes begin with a Handshake packet, and only short headers drew a reset. | A server answers those too. This fits the phones that took 29 s after a restart, but that load run was not repeated. |
| A server ran out of IDs behind a client that kept moving (seed 23054258). It retired IDs that it had never sent to, and its retirements waited for budget on a route that the client had left. | Such an ID is lent again, and a server that cannot follow goes back to the validated route. |
| A writer on another thread took 8,411 bytes just after a loss had cut the window to 5,880 (seed 26018337). The first guess was a margin too small for whole packets. In fact the offer was the old window's. | The offer is withdrawn as the window shrinks. |
| A peer could grow the list of lent IDs without bound, by retiring each during one validation: 71 KB more after 1,000 rounds than after 100. Each lookup read the whole list. | Loans of retired IDs are dropped. |
| A send, a close or a misrouted packet that was queued behind a post waited with it, for up to 40 ms. | Anything that follows a post wakes the connection. |
| One newcomer could fill the queue with its own Initials, which were then all served in one call. | It may have 32 waiting. |
| After a panic in a send, nobody could try that worker's tray again. Its datagrams then waited for a rest, or for 128 of them. | The lock's poison is ignored, as elsewhere. |
| A client that moved a third time while its server was paused waited for an ID at an address that was gone. The fleet's fault test failed 4 runs in 75 on a loaded machine. | After 3 s of silence it moves under its old ID. That departs from RFC 9000 9.5. More spare IDs would only have made it rarer. |
| The same test then failed 2 runs in 206: the server had used up the client's IDs, and its retirements went to addresses that were gone. | After 1 s it follows under the ID in use, which is the same departure. |
| It still failed 9 runs in 254, with 26 running at once. A move that waited for an ID later undid `rebind_silently`, and took the phone to an address that it had left. | The rebinding changes that move too, and 155 runs then kept every promise. Two more could not bind a port. Whether the test still needs the two departures above was not tried. |
| A probe sent a packet's bytes again, and its early repeat did too (seed 26163239). | A probe cancels the repeats. |
| Unfinished messages could have newcomers refused for good. | See [memory](memory.md). |

Three more were fixed from reading alone, and have no test. A worker with a blocked socket took others' datagrams. One
worker could be kept writing hints for as long as the others added them. The scout's ID was the host's uptime.

Found right:

- **Cryptography.** The nonce built from words is RFC 9001 5.3's. The skipped derivations are only of keys that rustls
  would give to ciphers it never runs, and a change in its labels would cost time, not secrecy.
- **Bursts** ask everything that `plan` asks, count each packet against the key's limit, and fill each packet exactly.
- **Reassembly.** Pieces kept aside are bounded by the window, and none can hide readable bytes.
- **Shared sending.** One lock orders a tray's sends, its count changes only under the other, and its owner empties it
  before resting or stopping.
- **Keep-alives** pass no full window, and give up packets only after a probe timeout, as RFC 9002 6.2.4 allows. That
  section expects the loss to shrink the window. Here only the older packets, which stay in flight, can do that.

Fixed after the reading:

- When a new path answered, the server also sent again what it had sent on that path (seed 26177510).
- A worker heeded its own offer of help, and so copied datagrams for nothing.
- A path challenge went unpadded with 1,200 to 1,399 bytes of budget left, to keep some for repeating it. RFC 9000 8.2.1 has
  no such exception, and 80,000 seeds showed no stall without it.
- A probe on the handshake's timer repeated stream data that had left a millisecond before (seed 31170634).
- While its challenge from the preferred address was unanswered, a server took no round-trip sample at all, and paced by
  the initial 333 ms (seed 32039500).
- Checking only used IDs' tokens had left a gap: after a Retire Prior To the old token was dropped, and the new one counted
  only from the next packet (seed 30316050). The old one now counts until its retirement has left.

Seen and left:

- Shedding spares junk, since it looks only at packets for live connections. A flood of junk that overflows a socket so
  slows talkative connections more than the socket's own drops would. This was not measured.
- The simulator plays neither shedding, nor former sockets, nor shared sending.

| Changed test or rule | Was the old one wrong? | As strict? | Now |
|---|---|---|---|
| `P2 ignored reset` judges the data's path only (a07fbcd) | No. RFC 9000 10.3.1 counts every ID that has been sent to, and 95dfe03 later fixed the code. | No | It judges the ID lent to a probe as well. |
| `P2 owed reset` uses the killed process's secrets (9fccca8) | Yes. It demanded a token that nobody could make. | Yes | Unchanged. |
| `P5 waste` | It is new, and has not changed since it landed. | Its allowance adds up over a connection, so it finds storms and not single copies. | Unchanged. |
| The deaf peer is posted 190,000 bytes, not 210,000 | Yes. That was over the whole budget, and so is now reset at once. | Nothing showed that memory was still short. | It asserts that. |
| Two tests of gaps send real bytes | Yes. One far byte no longer holds a window, which has its own test. | Yes | Unchanged. |
| The peer that keeps up is posted 2,500-byte pieces | No. One piece passes today. | No | It plays both. |
| A flood on one ID gives 97 drops, not 97 Retries | Yes. A Retry would undo the handshake that waits. | Yes. Both counts are exact. | Unchanged. |
| Two scripted peers issue an ID before a move | Yes. They relied on what RFC 9000 9.5 forbids. | Yes | Unchanged. |
| The next keys are ready early, not derived by a forgery | It tested the former design. | Yes | Unchanged. |
| The harness skips trailing zeros, the relays pass scouts, and tests of hints flush | They follow new behaviour. | Yes. No assertion changed, and an outage stops scouts too. | Unchanged. |

## Scarce IDs, endings, the shelf and the second round of speed

All changes to the library and the gateway from ba4e4af on were read against the RFCs and the promises. Each fault was first
shown by a test that failed.

| Fault | Fix |
|---|---|
| A client that had fallen mute to scout earned budget from any datagram. It then answered from its new address under the old ID, against RFC 9000 9.5. | It moves as soon as it is reached. |
| The same client's close waited for budget, so its server heard nothing. | It spends an ID on the close. |
| Part of an ACK delay was subtracted where RFC 9002 5.3 says MUST NOT. The conformance page blamed only the pseudocode. | None is. See [endings](endings.md). |
| The read after a stall was bounded only by its 512 batches. With a slow handler that is seconds without a send, and its own length passed for the next stall. The test shows the first half. | It ends after 250 ms, and the next stall is timed from its end. |
| A long message was charged its length, and given up to half as much again. Unfinished ones could take three eighths of the gateway's budget. | Its buffer is charged. |
| Using a spare buffer in a thread-local's destructor could abort the process. Only a user of `moorline-core` who keeps a partition there could meet it. | The spares are skipped once they are gone. |

Found right:

- **The shelf.** A stream with bytes, an error, a writer, an owed frame or withheld credit is never shelved. Every change
  fetches a stream first, so late data, a lost limit and a wrong final size all find it. A close has nothing to tell one.
- **The timer wheel.** A stale place counts only if its tick is the entry's, and each is gone within 4 s.
- **Relief.** One lock still orders a tray's sends, and its owner empties it before it rests or stops.
- **The idle timeout.** An end that gives up before the RFC's timer sends a close, as 10.1 requires.
- **Drains.** The close ahead of a handshake acknowledges nothing, and its keys never open a packet.
- **Thinning** never asks for less than the peer's `max_ack_delay`, and the probe timeout takes a longer delay as the request leaves.
- **Gathering** waits 25 ms, a quarter of the wait that draws a Retry.
- **The empty post** queues nothing, so it cannot hold a later one back or spoil a close's claim of delivery.
- **Parcels** are under half the size at which the transport keeps a message without a copy. Only one that waits in a queue
  pins its block.

Seen and left:

- A stuck worker's queues can pin all the parcels that the other threads cut meanwhile, and not only its own share. No budget
  counts the difference.
- A helper serves only the worker that is furthest behind. Another's tray then waits until it has 128 transmits, or its
  owner catches up. This was not measured.
- A worker that gathers handshakes cannot sleep, so after a sudden lull it spins for up to 25 ms.
- `stats` counts a shelf's streams one by one.
- A pause of over 2 s now refuses the newcomers that were already in the queue. Before, their next Initial got in.

| Changed test or rule | Was the old one wrong? | As strict? |
|---|---|---|
| Two tests of using an ID on a second path are gone. | Yes. They demanded the departure from 9.5. | Stricter. Their successors demand that it never happens. |
| A client's limit is 8 IDs, and a sibling is sent 5. | They follow the new numbers. | Yes. Both are exact, and the server's limit of 4 has a new test. |
| The client that runs out of IDs moves once, then six times unheard. | It tested the former design. | Yes. Running out is now shown only on the virtual clock. |
| The tray's test fills 128, which is no longer the most. | It follows the new rule. | No: nothing reached 512. A new test does. |
| The simulator excuses shedding and scouting. | Neither was played before. | Yes. Neither excuses a timeout. |
| The simulator draws ACK delays and `imitate_nat` for old seeds too. | | No: a seed that once failed keeps its calls and faults, but may no longer take the same course. |
| The simulator accepts a NO_ERROR close from a peer that timed out. | It follows the new close. | Yes. That peer's timeout is judged, and now has an upper bound too. |
| The phones accept NO_ERROR after a long cut. | It follows the new close. | Nearly. A shutdown during such a cut passes too. |
| A long message's test has a budget of 8, not 7. | It follows the charge. | Yes. The whole budget must still come back. |
| `P3 decrypt` counts a packet as passed by one that left beside a lost packet (e6d52e3). | Yes. It kept no record of such a packet, and so missed the reordering. | Yes. Over 60 packets must still have passed it, and the arrival time that stands in for the send can only narrow the excuse. |
| The audit dates a read that follows an echo's send by when the phone sent those bytes (2691f9d). | Yes. The record shows a read 0.9 s after the phone had closed, and the timeout 12.002 s after that close. | Nearly. The limit is the same, and more reads are judged. But an echo's bytes that the path delayed now count from before their arrival, since the record has no better time. |
| `P5 waste` goes by the sender's own clock and path (80eea1c). | Yes. In seed 52218740 an answer on another path seemed to restart the probe timer. In 52418355 a pause of 178 ms fell between a clock reading and its send. | No, though no resent byte went uncounted. It believed any time that the transport named, so a planted 20 ms of backdating failed 0 seeds in 600 instead of 11. It also skipped a few packets that were in flight. Now the time must lie between the worker's reading and the present, only challenges and responses are skipped, and 11 fail again. |
| The audit keeps its notes in memory during a run (7d1bda8). | Yes. It [counted its own wait for the disk](audit.md#an-ack-after-51-ms) against the server. | Yes. With 1 delayed ACK in 200 planted 30 ms late, old and new each failed 3 runs of 3. |
| The audit subtracts the time for which a CPU stood still (7d1bda8). | Not shown. | No, so it was removed. |
| The doctoring `delay_answers` puts each answer 1 ms past the documented limit (7ee6596). | Yes. It could leave an answer in time, and so blamed a sound rule on 7 of 364 connections. It also took its limit from the rule, and would have followed a looser one. | Stricter. All 364 are caught. A rule loosened by 2 ms is exposed on 298 of them. |
| The doctoring `forget_server_outcome` skips a server that was killed first (7ee6596). | Yes. It crashed on 113 of 6,766 connections, which had no outcome to forget. | Yes. Old and new are both caught on the other 6,653, and the rule is unchanged. |
| The CLI's tests read only 100 lines of a gateway's log ahead (a2c96aa). | No, but it could never fill the pipe. | Yes. No line is dropped and no assertion changed. The new test fills the pipe, but not the queue behind it. |
| The audit dates an ACK or tick from the start of a stall of its own phones (cc59f5b). | Yes. With the phones stopped for 60 ms at a time, it blamed a sound server for 200 of 5,576 ACKs. But the new one still does for 109. | No, it [only loosens](audit.md#a-stall-of-the-phones-checked-at-cc59f5b), and was removed. Both catch the same 5 planted late ACKs, in 3 runs of 3. But 8 of 1,122 answers that are 1 ms late now pass, and the phones read datagrams during a fifth of the stalls that they noted. |
| The audit's silent phones note the kernel's time of arrival (0cf715e). | Yes. With a sound server and the phones stopped for 30 or 60 ms at a time, 137 of 6,927 ACKs were late by the time of reading. By the kernel's time none was, of 11,878. Stops of 60 ms still broke `deadline`, in 3 runs of 6. | Yes. With 1 delayed ACK in 200 planted 30 ms late, old and new each failed 3 runs of 3, on 7 of 5,169 and 8 of 6,082 ACKs. Side by side they judged 4,289 and 4,302. On loopback, none of 8,872 stamps came before its datagram was sent. |

## Changes from 979284b to the take-over

Four models read these, each without having written any. They read the code and ran nothing.

| Changed test or rule | Verdict | Now |
|---|---|---|
| Two loopback tests no longer depend on the machine's speed (fc5cab5). | Accepted | |
| `P4` excuses the last dial after a socket's overflow (8b16a41, 3b8204a). | Refused: with a short timeout any round trip qualified. | It needs a path of seconds, or no time for a probe timeout. That narrows the promise, which could not be kept. |
| `P5 livelock` credits forced moves, reissues and audits. | Refused: it credited what was configured. | Only what also happened. |
| `P1 deadline` waits for a loss to be declared, and `P5 memory` has the queue's cap (8b16a41). | Accepted | |
| `P2 late timeout` allows for the initial probe timeout (3b8204a). | Refused: it switched the rule off for short timeouts. | They are judged against three initial probe timeouts. |
| `P1 deadline` excuses a closing peer's refusals (4e4cc06). | Refused: during a drain any loss counted. | Only a refused packet's. This narrows P1, whose text says so. |
| No FIN is expected on a stream that the budget stopped first (fca985b), and a worker's steps are counted anew (cd68e41). | Accepted | |
| The phones accept an unconfirmed connection's replacement (896d56b). | Refused: it needed no cause. | Only under `--failover`, after an outage. Accepted. |
| The test of hogs allowed 25 ms. | Refused: a rejected design passed it. | 15 ms. |
| The tests of a full socket and of loud rooms allow 20 and 25 ms. | Accepted | The second passes without the charge for each message, which has no test of its own. |
| The simulated take-over copied five rounds in place of two. | Refused: short ones were no longer played. | One, two and five. |
| The real take-over's sweep of steps. | It could end at an abandoned attempt, before the commit. | It ends only after one that committed. |
| `P2 ignored reset` runs from the reading on an overloaded gateway. | Refused: only noise ahead of it excuses that. | Only behind noise. |

The readers named the remedies, and a later reader accepted them. The one for `P2 ignored reset` was not read again.

## A reading of the take-over

One of them traced four faults, before any test had met them: [a cut commit that a refusal could complete](take-over.md#the-design), calls that a failed
seal refused, a pause with no deadline, and a publish that returned `Ok` after its group had been saved. For the last, saving now marks the
group as full under its lock, and a failed take-over wakes the publishers. The mark is each group's, and the worker that set it clears it,
since one flag for the endpoint would be cleared by the first worker to resume while another had yet to save.

## A frozen disk's second restart

The fleet lab's `frozen_disk` once gave up waiting for a phone to return to the drained and restarted gateway, while all 600 were in service.
Only 35 had been drained. Probably they dialled again during the drain, were refused, and reached siblings from new addresses. It now waits for
every phone, and then has that gateway accept a connection and echo. An independent reader accepted that.

## Changes from ddf82da to 3d389d8

A model that had written none of them read them, and ran nothing. It refused eight. What became of them is below the table.

| Changed test or rule | Verdict | Remedy |
|---|---|---|
| `may_refuse`, crates/moorline-sim/src/check/memory.rs and packets.rs | **Refused. Still there.** Under a tight budget it waives `P5 late ACK`, the deadlines that need a working path, and `P3 once`. | Land its removal, with the product's refusal. |
| `may_withhold_ack`, crates/moorline-sim/src/check/stops.rs | **Refused.** It waives `P5 late ACK` and `P1 deadline` for any dropped reader once the FIN has left, with no end in time, although its reason is a stop that waits. docs/promises.md names no such exception. Older workloads lose nothing, since drops are new. | End the excuse once the stop has been acknowledged. State what remains in docs/promises.md and as a known issue. |
| P5 in docs/promises.md: a quiet phone whose NAT changes its port "may wait for its keep-alive" | **Refused.** An open defect, whose test is expected to fail, has become an exception to the 2 s bound. | Take the sentence out, or word it as a known breach of the bound. |
| `a_member_that_does_not_read_is_reset_and_holds_nobody_up`, crates/moorline-cli/tests/operations/protocol.rs | **Refused.** It hung, and was reordered. Waiting for credit is right, but the reset was due by the last message and now has no bound of its own. docs/limits.md still says "not at all while it gives no credit". | Keep the order, and bound `delivered()` by 2 s from the last message. Put the wait in docs/limits.md. |
| `posts_to_a_reader_that_never_reads_…`, crates/moorline/tests/handles/streams.rs | **Refused.** 400 KB became any amount, so the 16 MiB cap alone would pass it. The core's tests still pin the bound. | At most 40 posts, and wait for a turn of the worker after each, so that nothing piles up. |
| `a_finished_stream_that_overflows_…`, crates/moorline-ffi/src/tests/event_order.rs (added since the release) | **Refused.** 400 KB became 20 MB, which is past the queue's 16 MiB cap, so it no longer needs `backlog_max`. | Add the 400 KB case back, judged whenever the test measures that its thread was under 10 ms late. |
| Version by the seed's parity, crates/moorline-core/tests/faults/take_over/mod.rs | **Refused.** With the 3 default seeds, version 2 never meets seed 1 (2 rounds), and version 1 loses seeds 0 and 2 (1 and 5 rounds). | Run each seed with both versions. |
| Excuse for refusing everybody, crates/moorline-cli/src/phones/results/verdict.rs and accepting.rs | **Refused in one case**, and otherwise stricter. A run that is within the delay budget overall was never excused. Now it is, if 0.1% of the gap's messages are 50 ms late. | Pass `!is_prompt` as `may_shed`. |
| Idle timeout of 60 s in crates/moorline-core/tests/conformance/limits.rs and linkability.rs | Accepted. They relied on a stuck connection never ending, which was the defect. Durations and assertions are the same, and tests/faults/unanswered.rs pins the new end. | |
| `a_stream_evicted_at_its_reader_…`, crates/moorline-core/tests/faults/deaf_peers.rs (1 s to 7 s, fewer bytes) | Accepted. The old set-up required acknowledged bytes to be discarded. The final assertion is the same, and tests/streams/pressure.rs holds the spent budget to 1 s. | |
| `removing_a_member_frees_…`, crates/moorline-core/tests/streams/groups.rs, and its model in tests/models/groups.rs | Accepted. One turn, in no virtual time, with the same values. | |
| `a_member_that_leaves_after_the_close_…`, the same file | Accepted. The close now fixes a member's end, which tests/streams/group_endings.rs tests. The assertions are the same. | |
| `strike` and `stand_before`, crates/moorline-cli/tests/operations/take_over_faults.rs | Accepted. The same rule at the protocol's new commit. Stricter only for a killed successor: an old process killed between the sockets and *go* now costs a reset, where phones survived. | |
| The successor's date and new signatures, crates/moorline-core/tests/faults/take_over/steps.rs | Accepted. Stricter. | |
| crates/moorline-core/tests/load/siblings.rs | Accepted. It bounds every wait by 3 s, where nearly 6 s could pass. | |
| `TimedOut` in crates/moorline-core/tests/faults/failover.rs, and `is_replacing` in crates/moorline-cli/src/phones/phone/mod.rs | Accepted. Each is as exact as before, or more so. | |
| crates/moorline-core/tests/fleet_keys/keyring.rs | Accepted. The old test required a secret in its grace to be overwritten. Reuse after the grace is tested in tests/secrets/retirement.rs. | |
| crates/moorline-core/tests/tls/pem.rs and tests/secrets/retirement.rs | Accepted. Both certificates are now compared by their bytes. The sealed Initial meets the same assertions. | |
| crates/moorline-sim/src/check/delivery.rs, endings.rs, and `P1 given up` in stops.rs | Accepted. Stricter, and the 1 s and 2 s allowances are within a new rule. A stop made through a handle records no `ReaderGone`, so it is still wholly excused from `P1 false confirmation`, as at the release. | Optional: record it, and list `P1 given up` in docs/promises.md. |
| Narrow paths and new actions, crates/moorline-sim/src/run and src/app | Accepted. The new excuses apply only to a path that has been under 1,200 bytes. `DropReader` changes the draws, so old numbers in tests/failed_seeds.txt may no longer replay their faults. | |
| Two patches in crates/moorline-sim/planted | Accepted. The same bugs, in moved code. | |
| docs/limits.md: gaps, TLS queues, posts, groups' logs, sessions, a quarter of the budget for live connections | Accepted as sizes of the product. Several are larger, and I saw no existing assertion raised for them. | |
| testbed/h3/tests/serving.rs, crates/moorline/tests/no_io_driver.rs, crates/moorline-cli/tests/operations/site.rs and take_over_sample.rs, unit tests in source files | Accepted. Moves, signatures and additions, with the same assertions. | |

Another such model read the remedies. It accepted six whole. The excuse of `may_withhold_ack` now ends once the stop has left, but does not itself enforce
the bound that the manual states. The sentence in P5 was still there, and has since been taken out. Of later changes:

| Changed test or rule | Verdict | Now |
|---|---|---|
| The loom model of a close that races a send runs once more, 1 ms later. Its clock is frozen, and a close is now told in the next tick. | Accepted | |
| A server that talks and acknowledges nothing is told silent within 4.2 s, not 1.2 s. | Accepted, though looser. Both bounds are newer than `ddf82da`. | |
| `senders_wait_before_any_unread_byte_goes_for_memory` is expected to fail, and had lost an assertion. | Accepted only as an open bug | The assertion is back. |
| The rooms' `P5 starved` went from 10 s to 3 s, but its clock stops while any member reads nothing. | Refused in part: keep the 10 s as well. | Done in `7bcf9bf`. |
| Three planted bugs that no seed caught were dropped. | Accepted, without seeing their scripted tests fail | |

A third such model read two more. `hints_that_a_dead_server_still_has_locked_are_replayed`, which is expected to fail, passed: a client now sends a PING 1.25 s
after a move, and that drew the resets. It now counts only resets that no packet drew. The same PING would have let the other tests of hints pass without
any, so their phones are now left until it has gone. And the remedy of a 2 s bound on real clocks failed once in nine runs on a busy host, whose lateness the
gateway rightly excuses. The bound is now in `a_small_group_waits_for_a_members_credit_for_under_two_seconds`, which fails without the small groups' rule. Both were accepted.

## Changes from 42a71ac to 5d164c8

A model that had written none of them read them, and ran nothing.

| Changed test or rule | Verdict | Remedy |
|---|---|---|
| `may_withhold_ack` and the packets behind it, in the simulator (d1742ad) | **Refused. Still there.** With another stack it waives `P5 late ACK` and `P1 deadline` for a FIN that crosses any stop, even after the stop is acknowledged. It used to end when the stop left. | End it at the stop's ACK. Landed so far: a scripted bound and the promise's words (89aa9f3), and an entry under "Still open" (2cee771). |
| P5's turns in docs/promises.md (99e0a39) | **Refused. Still there.** The 100 ms for a woken writer became 2 ms beside abandoned sends, and messages leave up to a half. The words were fitted to 87a3142. No rule or test was loosened for it. | Restore the 100 ms, or list the loss as a known issue. |
| `P2 ignored reset` on a slowed host (a504d8d) | Refused, then mended. It excused all of a worker's handshake steps, even those begun after the reset came. | Landed: only the step under way counts (870b4eb). The promise and the README say so (5012802). |
| `try_open_gets_a_stream_that_a_forgotten_waiter_…` (7e4baef) | Refused, then mended. Its 2 s became 60 s. | Landed: a compile-time assertion pins the second (4ca326a). |
| `a_client_of_which_only_the_finished_has_come_…` (acebefc) | Refused, then mended. It would have passed if the server sent nothing in the silence. | Landed: it demands two probes (635cb33). |
| P1's "half a message under memory pressure" (3e48fb6) | Refused, then mended. An open bug had become an exception. | Landed: the bug is fixed (d143a23), and the words are gone (75fff55). |
| The other edits to docs/promises.md in 3e48fb6 and 42a71ac | Accepted. One exception is gone. The rest are links and counts. | |
| Later edits to docs/promises.md: overload, the limit of turns, unsaved reads, narrow paths, an owed reset, the last sweep | Accepted. The bound now holds to six times capacity. The new limits are known issues too, or describe what no transport can do. The last sweep's three failures are stated. | Landed: the narrow path's 60 s (5012802). |
| P1's path and `P5 late ACK` in docs/promises.md, for another stack's FIN (89aa9f3) | Accepted. It is wider than before, as the price of ending a false confirmation. It is bounded, and has a scripted test. | |
| `P1 false confirmation`, `P1 given up`, and stops with a caveat | Accepted. Evictions and stops through a handle are no longer excused. An early stop is judged when the application hears of it. | |
| A closing peer's refusals, in a drain too (da787fa, 592502a) | Accepted. The promise had this exception already. `bytes_for_a_closing_peer_…` is expected to fail again, and is a known issue. | |
| `P5 waste`: warnings, a return to the old address, late probes, large datagrams, a suspected black hole | Accepted. Each names a true reason for a repeat, and unused warrants now lapse. | Optional: end the black hole's excuse when the sender falls back to 1,200 bytes. |
| A killed process's packets, a close after the end, a dropped first packet, an early reset's token, a dismissed member | Accepted. The old rules blamed a sound transport. | |
| Timers, operations and progress under overload; `P5 late ACK` after a pause; rooms' 10 s; `check_packet_numbers`; load tests' bounds and loads | Accepted. Stricter. | |
| Three seeds in seven play another stack; planted patches | Accepted. The draws are the same. One patch follows moved code, and one went with the code that it broke. | |
| Evictions in deaf_peers.rs, and unfinished messages in the gateway's protocol.rs | Accepted. They demanded the discard that was the bug. The evicted stream has a new set-up and the same last assertion. Newcomers must still get in. | |
| `a_dropped_readers_stop_waits_for_a_slow_reader_…` | Accepted. It judges what the application hears, and is still expected to fail. | Landed: the README keeps the cases of other stacks and ddf82da. |
| `a_sender_with_30_frames_a_second_…`, replaced by frames_apart.rs | Accepted. It contradicted its neighbour. The new test judges P1's deadline, but asks for only a third of the path. | Landed: the lower rate stays a known issue (99e0a39). |
| `a_finished_that_the_network_held_…` | Accepted. Its link made the true round trip 2 s, so it was wrong. | Landed: a loss before the next ACK stays a known issue (99e0a39). |
| Tests that now call `from_rustls_resuming`, or tokio's traits by name | Accepted. The assertions are the same. | |
| take_over_tokio_io.rs (233811c) | Accepted. Unread bytes must now stay readable. The case that went relied on a save that was unsafe. | |
| The audit, and the phones' excuse for an unconfirmed connection | Accepted. Three excuses are gone, and one is narrower. `graceful close` has fewer cases, and the unfinished streams test `true confirmation`. | |
| The warning of an unknown secret, slow readers, a late repair, a stuck log, the hints' unit tests | Accepted. The old cases stay, and harder ones are added. | |
| Tests that lost only `should_panic` | Accepted. Their limits and loads are the same. | |
| Rows taken out of the README's known issues, or narrowed | Accepted. Each fix has a test that passes by its author's word, and what remains of a bug keeps a row. | Landed: a first keyring after ddf82da is in docs/operations.md (dbc1227). |

The 2 ms now has its line among the known issues. The fix of shares-1 was undone after this reading, and its test is expected to fail again, unchanged.
