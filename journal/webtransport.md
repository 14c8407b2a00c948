# WebTransport: where the layer meets the transport

## The problem

A game's web build could not reach a Moorline server. A throw-away handler of 26 lines had echoed a stream to Chromium, so
the transport was ready. But that handler was its own application. The aim was one application for phones and browsers,
and an application has many ways to send: `Turn`, a writer or an opener on another thread, a group's log, the handles. The
transport also resets and stops streams by itself: on overflow, for a dropped handle, under memory pressure, in a close.
WebTransport wants a prefix on each new stream and each datagram, other error codes, and a close on a stream.

## Options

These were compared by reading the code. Only the last was built.

| | Why not |
|---|---|
| A second set of handles, as `h3-webtransport` has over `testbed/h3` | Handlers and groups would not work, so the gateway could not use it. |
| A wrapping handler with a wrapped `Turn` | `Turn` is a struct, and writers, openers and `ConnectionRef` go round it. Every application would become generic. |
| Map codes where they enter: `reset`, `stop`, `dropped_code`, `overflow_code` | There are about a dozen entrances, and each new rule about closes adds one. |
| HTTP/3 in the core | Every phone's library would link it. |
| **A wrapping handler for what arrives, and a table of constants for what leaves** | Chosen. |

All that arrives passes one handler, so a wrapper can hide it. All that leaves passes `FrameSink`, or the warnings ahead of
an ACK, so two places map every code and prefix every datagram. Streams are opened in two places, and the prefix is an
ordinary post there, covered by credit and congestion control like any byte.

**One session a connection** makes the table constant. Only the first request can be the session, so its ID is 0. Pooling
would need the draft's own flow control, and a connection that is several connections to the application. Browsers do not
pool unless the page asks.

**Where the table lives.** A pointer in `Connection` costs 8 bytes for each phone. `PeerInfo` is a cold line for each packet.
`TransportConfig` is behind an `Arc` that every turn reads already, so it is a private field there, and a partition's sessions
share one copy. A native connection pays one load for each packet that has frames, and a branch for each reset, stop,
datagram and new stream of its own.

## The close

The code and reason go in a capsule on the request's stream, and the CONNECTION_CLOSE must not overtake it.

1. *A further phase of the flush*: write the capsule once all is delivered, and wait for its ACK. A browser answers by
   stopping every stream, or by closing first. Both would change what `close` reports, and `abort` could not wait at all.
   Not built.
2. *The capsule and the CONNECTION_CLOSE in one packet.* A stack that parses HTTP/3 after the whole packet never reads the
   capsule. It is what a shutdown sends, since that cannot wait.
3. **The closing state repeats the capsule in place of the CONNECTION_CLOSE.** The connection has ended for the application
   exactly as a native one has, so closes, aborts and drains keep their verdicts. The packet has all of the stream that is
   unacknowledged, so a lost response comes with it.

My wrong guess: that the CONNECTION_CLOSE could follow the browser's FIN at once, as the draft suggests. On loopback Chromium
148 then reported "Connection lost" in place of the code. Its library sends the FIN before it tells its owner
(`WebTransportHttp3::OnCloseReceived`). With a wait of three PTOs after the FIN it has passed every run.

## Announcing streams

A native connection announces streams in order. I first meant to announce a stream once its prefix had been read, and to
keep the order. But a unidirectional stream may be HTTP/3's own and have no byte for a long time, which would hold all later
ones up. So bidirectional streams are announced at once, and one that turns out to be a second request fails like any reset
stream. Unidirectional ones are announced with their prefix. The prefix is read a byte at a time into four bytes of state,
since a part of it that was left unread would show in `Turn::unread`.

The draft stops early streams past a limit. One that has arrived whole gets no STOP_SENDING, and its sender would count it
as delivered. So the 17th ends the connection. No browser sends any before its session is ready.

## A reset that overtakes the prefix

I expected a lost prefix to cost only the page's knowledge of one stream. A test that opened streams and reset them at once
showed more. Neither browser ever ended its own half, so the server's reader waited for good. After 100 such streams in
Chromium, or 16 in Firefox, the server could open none.

| | |
|---|---|
| RESET_STREAM_AT | It is made for this, but works only with a peer that offers it. |
| The prefix and the RESET_STREAM in one packet | A stack that reads HTTP/3 after the packet has dropped the bytes by then. Not tried. |
| Keep the stream alive until the prefix is acknowledged | The reset's outcome, and the memory that an overflow frees, would wait too. |
| **Reset at once, and send the prefix in place of the RESET_STREAM until it is acknowledged** | Chosen. The prefix is a constant, so the buffer is freed as before. It takes one bit of the stream's marks. |

Where the peer has given no credit for the three bytes, the reset goes without them.

RESET_STREAM_AT was still needed to announce the later drafts, and [came afterwards](reliable-reset.md).

## The library

| | |
|---|---|
| `h3` 0.0.9 | Chosen for QPACK and for checking headers. It limits the decoded size. It has no QUIC, but brings tokio's `sync`. |
| `wtransport-proto` 0.7.2 | No limit on the decoded size, repeated headers are lost in a map, and its integer decoder's shift has no bound. |
| `web-transport-proto` 0.8.1 | Its QPACK is private, and it needs `url` and tokio's I/O. |

Frames and capsules have one small reader of our own. A session must pass to another process between any two bytes, and must
skip unknown frames of any length without holding them. That reader's state is two numbers.

## Dialects

Read in the draft's repository (17), Google's quiche (`http_constants.h`) and neqo.

| Setting | Draft | Sent | Why |
|---|---|---|---|
| 0x2b603742 | 02 | yes | Chromium 148 and Firefox 140 both connect. |
| 0xc671706a | 07 | yes | quiche knows it, and it needs no reliable reset. |
| 0x14e9cd29, 0x2c7cf000, 0x20b8933b | 13 and later | [later](reliable-reset.md) | They require RESET_STREAM_AT. |

## What the browsers showed

- Firefox opens a second connection that never sends a request. It ends at `handshake_timeout`. The test's relay served one
  client, followed that connection, and made a change of port look like a 15 s stall of ours.
- Firefox 140 fails both halves of a stream on a STOP_SENDING, shows a failed read no code, cuts codes to 8 bits, and sent no
  stop for a cancelled reader.
- The seeded sessions first changed address at random, and seed 25 did so four times in 60 ms and timed out. Native connections
  do the same (173 of 400 seeds with eight such changes, at 5% loss): it is the known shortage of IDs on networks that go
  before their first answer. The test now waits for each change to be validated.
- aioquic's session outlasted a drain that followed a take-over. Version 2 of the record had no place for "lasting", so the
  drain waited for HTTP/3's own streams. Version 3 has. It also never answers the capsule, and a drain's close was then
  repeated for 10 s before the CONNECTION_CLOSE. That now follows after one second.

## A second pass, through a lossy relay

The browsers' cases all passed at 4% loss each way and 20 ms of round trip. So did 315 sessions of aioquic, a third of them with
streams ahead of the CONNECT, through 25 take-overs of the gateway. Chromium kept parked echoes, a room, and streams that the server
opened or reset through 30 take-overs on the handles and 5 changes of port, while one of 104 new dials failed. The finds are
[a close that crossed the page's](bugs/close-crosses-a-pages-close.md), [a page's last bytes](bugs/page-loses-last-bytes.md) and
[a leak](bugs/session-kept-stopped-streams.md). These looked like ours at first:

- Firefox's `closed` never settled, once in some 20 sessions. With the page holding on to each session it never happened, so it
  was probably collected as garbage.
- Firefox gave the page only the first stream that the server opened, on a clean path too. It gave all if a read was always waiting.
- Firefox stalled after 16 streams that the server had reset and then discarded. The page's write and `close()` succeed, but no
  byte or FIN arrives. Chromium delivers both.
- Firefox rejected about one dial in 100 at 6 to 8% loss. In both traces its spare connection's handshake or settings crossed the
  session's, and in one it gave up before it had sent a request. The cause is not proved.

I expected Chromium to begin a QPACK stream during a close, which would stop it and so end the connection. A cancelled reader did not provoke that.

## Cost

`harbor.toml` at 10,000 phones for 12 s, one worker, `--profile quick`, the shares in turn. The machine's load was over 40
on 32 cores, so the generator called every run invalid for its own lag, and the delays say nothing. All kept the promises.

| Share of sessions | µs of CPU a message | Bytes a phone, after the ramp |
|---|---|---|
| 0 | 12.53, 12.42, 12.56 | 5,033, 5,256, 4,837 |
| 0.1 | 12.66, 11.79, 12.12 | 5,256, 5,256, 5,256 |
| 1 | 12.30, 13.02, 12.19 | 6,307, 6,095, 6,515 |

A session's CPU is within the noise of a native phone's. Its memory is a quarter more just after the ramp. These sessions
have the ACK-frequency extension, as the other phones do.

A count of the server's allocations in the scripted world, for 200 connections of seven streams and an empty handler, shows why.

| Bytes a connection | After 1 s | After 25 s |
|---|---|---|
| Native | 2,138 | 2,137 |
| Session | 3,851 | 2,609 |

A native connection compacts its first streams when its handshake's last frames are acknowledged. A session's streams come two
round trips later, so they wait for housekeeping, up to 10 s. What stays is 472 bytes: the handler's 200, the request with its
own `PeerInfo` 167, and HTTP/3's three streams 96. That is 11.5% of a Harbor phone's 4.1 KB, and misses the aim of 10%. A real
browser's request is longer, and Firefox's two QPACK streams are never compacted.

Six later rounds ran at ac7842c4 with thin LTO, on a quiet 32-core EPYC: 20,000 phones of `harbor.toml` on two workers for 15 s, over loopback.
The three shares ran side by side, and changed cores each round. All 18 runs were valid, kept the promises and were within budget, with a median of 1.0 ms and a p99 of 1.8.

| Share | µs a message | Bytes a phone after the ramp | At the end | p99.9, ms |
|---|---|---|---|---|
| 0 | 9.88, 10.43, 10.48, 10.56, 10.47, 10.82 | 4,631, 4,533, 4,621, 4,536, 4,516, 4,726 | 5,447, 5,480, 5,673, 5,483, 5,198, 5,569 | 2.0 to 4.7 |
| 0.1 | 10.17, 10.52, 10.83, 9.97, 10.53, 10.64 | 4,815, 4,739, 4,739, 4,641, 4,726, 4,838 | 5,660, 5,631, 5,631, 5,483, 5,673, 5,787 | 2.0 to 2.8 |
| 1 | 10.35, 10.64, 10.74, 10.59, 10.68, 10.96 | 6,316, 5,991, 6,181, 5,985, 6,089, 6,090 | 6,948, 6,686, 6,847, 6,843, 6,945, 6,738 | 2.0 to 2.7 |

By the medians a session takes 2% more CPU, which is within the noise. Its memory missed the aim of 10%: it was 33% more after the ramp, and 25% more at the end.

The fuzzer ran the parsers and h3's header decoder 29 million times in 5 minutes, and found nothing.

## Cutting the memory

| Bytes more than a native connection | Before | After | How |
|---|---|---|---|
| First streams that wait for housekeeping | about 1,240 | 0 | They are compacted once the response, and then the answer to the page's first stream, is acknowledged. |
| The request and its `PeerInfo` | 167 | 0 | A session shares them with the worker's last, if the request is the same. One with a token of 32 bytes keeps its own 186. |
| The handler | 200 | about 160 | Two places for streams' roles, not four. |
| HTTP/3's three streams | 96 | 96 | |

The parts are from the count above and the types' sizes, and were not measured one by one. `tests/sessions/memory.rs` counts what a server frees, a second after seven streams have opened:
1,401 bytes more than for a native connection before, and 85 after, or 271 with a token. I had expected about 256, and did not trace the difference.

Five rounds of 20,000 phones ran as above, with `--profile quick`, side by side. The load was 35 to 107 on 32 cores, so the generator called every run invalid for its lag. All kept the promises.

| Bytes a phone | After the ramp | At the end |
|---|---|---|
| Native | 5,266, 5,192, 4,815, 4,734, 5,152 | 6,000, 5,926, 6,204, 5,888, 7,563 |
| Sessions, before | 6,034, 6,458, 5,916, 6,300, 6,424 | 6,673, 7,425, 6,698, 6,736, 7,682 |
| Sessions, after | 5,472, 5,369, 5,045, 4,937, 5,890 | 6,388, 6,312, 6,094, 5,988, 6,414 |

By the medians a session now takes **4% more after the ramp and 5% at the end**, where it took 22 and 12%. The worst round was 14% more. Of three earlier rounds, two gave 6 and 4%, and one
was too starved to say: 9,084 native, and 6,260. It has not run on a quiet machine.

These phones all send one request, and open no QPACK streams. A browser's two are discarded, and so still never compacted.
