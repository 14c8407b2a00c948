# The simulator

## The problem

A lost wake-up, a token under the wrong key and a handshake that stops the listener do not show on a busy link: the
next packet rescues the stream, and nobody restarts a gateway just after a rotation. They need silence, exact
interleavings, and a judge that does not believe the transport.

## Design

- **The real partitions, stepped.** A worker's loop is cut into receive, run, handshake and `prepare_to_sleep`, and any
  other thread may go between them. It sleeps until its waker, a datagram or its own deadline. Polling it on a tick
  would hide every lost wake-up. Applications likewise repeat a blocked call only when woken.
- **Each seed leaves most things out.** It keeps a random subset of the calls and faults, and 45% make under 60 calls in
  5 to 20 s with no keep-alive. Many steps are placed within microseconds of another.
- **One record.** Applications, taps and the network report to a checker that knows nothing else. It shares only the
  frame parser with the transport. The gauges for leaks and the auditor's count are read on top of that.
  [The promises](../docs/promises.md) has its rules.
- **A connection is named by its address.** The third byte of a phone's address is the number of its dial, through the
  NAT too. So a handler, a tap and the network agree on whose packet it is, with no hook in the core.
- **Exact replay with real TLS.** The ciphertext differs from run to run, so nothing may depend on it. The certificate
  is Ed25519, whose signatures have one length, and corruption spares the bits that set a header's layout. A test
  compares the traces of 100 seeds, each run twice.
- **Packets are judged as well as streams.** Retransmission hides dropped keys and forgotten ACK timers from any check
  on delivery.

A seed takes 10 to 20 ms of one core. At `b92b77e`, seeds 6,000,000 to 6,099,999 passed in a row, in 149 s on 14 shared
cores. They held 860,016 handshake completions, 1,971,132 moves, 1,748,541 key updates, 2,398,971 reissues of IDs and
6,788 resets owed after a restart, and 4,590,284 sends were judged against P1's deadline.

Each of the five earlier sweeps of 100,000 or 200,000 fresh seeds had exactly one failure: three faults of the
transport and two of the checker. A later one of 200,000 showed one more of the checker. So rarer faults probably
remain, and longer sweeps are worth their time.

## What it found in the transport

| Fault | Rule | Fixed in |
|---|---|---|
| A writer's send queued behind its own post. It missed its deadline, and after a post that a close refused, **the peer read bytes with a hole in them**. | P1 deadline, P1 order | `be08ccf` |
| An abort in a turn overtook queued posts, and **reported that all was delivered**. | P1 false confirmation | `b9f01e1` |
| Credit returned inside `on_data` vanished, and **the stream stalled for good**. | P1 hang | `27152f4` |
| Accepted bytes counted against `backlog_max`, so a small post reset a healthy stream. | P1 false outcome | `cd46c91` |
| An idle gateway refused the next phone, for a shortage of memory that was long over. | P4 good handshake | `d4adb65` |
| Half of a ClientHello was admitted and half drew a Retry, leaving a dead handshake for 10 s. | P4 good handshake | `aa5057a` |
| After moving to a preferred address, a client dropped what still came from the old one. | P3 decrypt | `5b6a519` |
| A silent rebinding left a path validation on the old address. | P2 ignored reset | `775c127` |
| A connection in mid-move at a drain's deadline was told of a shutdown. | P5 needless end | `f4c7378` |
| The pacer's debt, run up at the initial guess of 333 ms, outlived the first sample. | P1 deadline | `7a03527` |
| Pacing followed an average RTT that a drained queue had left several times too long. | P1 deadline | `e7317c7` |
| Sends took the room that retransmissions needed first. | P1 deadline | `a9e0e9b` |
| A FIN waited behind other streams' retransmissions, as would a reset or new credit. | P1 deadline | `acc48b9` |
| With thinned ACKs, a window that shrank waited 100 ms for an ACK that nothing could ask for. | P1 deadline | `0252309` |
| With thinned ACKs, a flight's first ACK came too late on a path of 240 ms. | P1 deadline | `0d5413f` |
| A server kept only 8 KB of a first flight that overtook the Finished. | P1 deadline | `db0bc52` |
| After one late ACK, the pacer held bytes back for a flight that was already acknowledged. | P1 deadline | `b644def` |
| A client probed every round trip, with no backoff, while a slow certificate hook ran. | P1 deadline | `e8660eb` |
| A client that had fallen silent to scout lent its last ID to a probe, and never spoke again. | P5 needless end | `4a2cd22` |
| With an ACK delay of 3 ms, old keys were dropped sooner than packets are reordered. | P3 decrypt | `8771784` |
| An early repeat took the window from accepted bytes. | P1 deadline | `5bc6dd2` |
| A client's probe of a silence sent again what had just left. | P5 waste | `5bc6dd2` |
| A client with a fixed address fell silent to scout, for no reason. | P5 late ACK | `5bc6dd2` |
| With thinned ACKs, one packet could fill the smallest window without asking for an ACK (seed 37420783). | P1 deadline | `e6d52e3` |
| A client ignored a reset for the ID under which it had just answered its old path (seed 38207906). | P2 ignored reset | The commit that adds that seed |
| A client's packets came from a second port, a third and the second again. The server had forgotten its challenge of the second, ignored the answer, and stayed at its amplification limit (seed 70101675). | P1 deadline | `0b3a7b1` |

A seed stops showing its fault as the transport changes, so the first four are also scripted in
`crates/moorline-sim/tests/found.rs`.

## Wrong guesses

- **One call at a time was enough.** The hole in a stream needs a close, a post and a send to be queued before the
  owner runs. 20,000 seeds missed it. With bursts of up to six calls, 6 seeds in 10,000 found it.
- **The network alone decides whether a path works.** A gateway whose workers are behind delays a path just as much.
  The first remedy added the age of the oldest unreceived packet to the round trip. That would have let a lost wake-up
  excuse itself. The world now reports the wait in the socket, which the transport cannot influence.
- **Closes and panics as common as other calls.** A third of the seeds had a panic, and their connections died young.
  Now 70% of seeds have no close, abort or panic before the end.

Where the checker was wrong, and what it says now:

| It demanded | But | Now |
|---|---|---|
| No packet is seen twice. | An ended connection keeps no record, and applies nothing but a close. | Judged until the end. |
| Every whole packet is processed. | A receiver may forget old gaps, a connection's queue has a cap, and a sibling cannot forward a close behind a long header. | Not if 60 have passed it, its flight is over 150, or its sender has ended. |
| The deadline, unless the network was at fault. | Partitions can reorder, and a troubled handshake can overflow the early packets. | Both count as trouble. |
| The deadline, by the latest transit time. | A queue that has just drained still delayed the ACK. | The longest transit since the acceptance. |
| Progress for all that was queued. | What is queued behind a close is refused. | Only what came before the close. |
| A server heeds every true reset. | A balancer may give it to a sibling. | Only at the owner. |
| A reset is heeded for the last recorded ID that was sent to. | A spare that is lent to a probe of another path is not the ID in use, and a client's first ID has no record. | The ID of the last datagram on the path that carries the data. |
| A reset under the secret that the gateway had when the ID was first seen. | A delayed Handshake packet showed an ID after its gateway had come back with another secret. | The secret of the process that minted it. |
| A handshake survives a silent rebinding. | RFC 9000 9 needs the address to hold still. | It counts as harm. |
| No timeout with a packet unacknowledged. | Path challenges are not repeated for ever. | No timeout with a stream unsettled. |
| A timeout counts from the last packet seen. | A paused worker has a stale clock, and an ended connection still sees packets. | From the worker's own reading, until the end. |
| A peer's close names its cause. | A close to an unvalidated address may have no room for a reason. | The peer's own error, with the same code, explains it. |
| A close's code was asked for by the peer's application. | A drain's deadline closes a handshake that no application has seen. | Or by a drain since the dial. An established client must get the code unless its path was troubled. |
| Only ACKs stretch an idle timeout. | So does a late answer to a challenge. | Both count as round trips. |
| Only a challenge begins a validation. | A client may scout first, in silence. | So does a scout. |
| Only unharmed packets pass another. | One that left beside a lost packet had no record, and passes others just the same. | Any that arrives within 50 ms. |
| Any ack-eliciting packet restarts the probe timer. | An answer on another path does not (RFC 9000 9.4). | Only those on the path in use. |
| A probe is due by the world's clock. | A packet that was built just after a pause bears the time from before it. | By the worker's own reading. |
| Everything settles in a fixed time. | A 2,000-byte window at 240 ms is slow, not stuck. | The time counts from the last byte read. |

## Wasted retransmission

A resend storm broke no promise, and showed only as a slow seed. A bound on the ratio of bytes resent would have had to
allow for outages, in which one byte is rightly probed many times. So `P5 waste` keeps an account instead: a loss, a
probe timeout, a thin stream's repeat and a change of path each warrant some bytes, and no more may be resent.

- **It found a fault** in about one seed in 600. Our PATH_RESPONSE comes before the ACK in a packet, and had the window
  given up before that ACK was read. Responses are now applied last (f561a42).
- **It was wrong twice.** Probe timeouts have no ACK delay during the handshake, so they can be 3 ms apart. And packets
  without stream data do not stop a stream from being thin.
- **It is loose in one way:** unused warrants add up, so a small steady excess on a long connection can hide.

| Planted bug | Seeds to catch it |
|---|---|
| The window is sent again whenever a packet comes from a new address | 81 |
| A probe timeout has everything in flight sent again | 1,538 |
| A thin stream's packet is repeated until it is acknowledged | 3 |

## Planted bugs

`crates/moorline-sim/planted/run.sh` applies each patch to a scratch copy and runs seeds from 0 until one fails.
These counts are from `acc48b9`, and move with any change to the transport.

| Planted bug | Seeds to catch it | Caught by |
|---|---|---|
| A delayed ACK waits for other traffic | 1 | P5 late ACK |
| A reset stream's unsent bytes are never given back to the allowance | 31 | P5 stall |
| A close claims delivery of bytes that are not acknowledged | 20 | P1 false confirmation |
| Every packet sent restarts the idle timer | 5 | P1 hang |
| Duplicate packets are processed again | 24 | P3 once |
| An empty send leaves a stream that later bytes never wake | 1 | P1 deadline |
| A handshake that TLS rejects stops the listener | 28 | P4 listener |
| A moved connection's bytes stay counted against its old partition | 4 | P5 leak |
| A lost FIN with no data is never sent again | 2 | P1 hang |
| A connection gets no turn when it arrives in a partition | 5 | P5 late ACK |
| Old packet keys are dropped as soon as the new ones are seen | 75 | P3 decrypt |
| A connection between two partitions counts as dead, and is reset | 63 | P2 live reset |
| A reset is accepted with a token that is one bit off | 3 | P2 false reset |
| A send accepts eight windows more than can leave | 22 | P1 deadline |
| A worker goes to sleep with a wake-up already in its inbox | 1 | P1 wake-up |
| A sender whose window is full spins on the pacer's past deadline | 2 | panic |
| A lost MAX_STREAM_DATA is never sent again | 18 | P1 hang |
| A lost MAX_STREAMS is never sent again | 61 | P1 hang |
| The application's timer is lost in a move | 10 | P5 timer |
| An ID minted just after a rotation gets its token from the old key | 251 | P2 owed reset |
| A writer on another thread is not woken when its stream ends | 1 | P1 hang |

The wrong token is by far the hardest to catch. It needs an ID minted between a rotation and the next reissue, the
phone on that very ID, and then a restart.
