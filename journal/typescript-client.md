# The TypeScript client

## The problem

A page could reach a gateway by WebTransport, but had to write the rooms protocol itself. Both the library and `moorline gateway --webtransport` already served sessions to browsers.
So the work was the client, and finding what [the protocol's page](../crates/moorline-rooms/PROTOCOL.md) takes for granted that a browser does not have: ACKs, PING, a drain's notice, and dials that cost nothing.

## The shape

| option | outcome |
|---|---|
| The Rust rules as WebAssembly | Not built. The rules would be written once, but every message would be copied across, bundlers need help, and the part that differs most is the driver anyway. |
| **The rules again in TypeScript, held to the shared cases** | Built. `src/rules` has the member, the streams, the dials and every wait behind a `Host`, which the tests give virtual time. `src/browser.ts` is the only I/O. |

- Work is started by a microtask, never by a timer, so a hidden tab sends and hears at once. A timer that is late is excused once and not each time, as in Rust, since in a hidden tab all are late.
- `publish` returns a ticket and no promise. Confirmations are lazy, so `await room.publish()` in a loop would send one message in 10 s. `deliver` is the promise, and hurries.
- Names are strings, and one that is not UTF-8 is escaped without loss. With U+FFFD two players could have had one name.

## Finding a dead gateway

| option | outcome |
|---|---|
| Leave it to the browser | Chromium takes [6 s](limits-of-peers-and-hosts.md), and only once it has sent something. A room may keep only 10 s. |
| ASK | It has no answer when nothing is undecided, and needs the cluster. |
| A request | It would run the application's code. |
| Await `writer.close()` | Firefox does not wait for the ACK. |
| **A HELLO of version 0** | Built. Every gateway already answers another version with END, so it needed no new frame. |

The longest pause in what four pages heard, at 10 messages a second from each of four players, on a cluster of three on loopback, in five runs on a busy machine:

| fault | pause |
|---|---|
| A gateway is killed | 0.48 to 0.66 s |
| A gateway is frozen | 0.59 to 0.92 s |
| A lone gateway's take-over | under 0.1 s |

A page that Chromium had frozen for 45 s was back 0.8 s after its thaw, and missed nothing. Behind a relay with a 300 ms round trip and 5% loss each way, 17 s of play with pauses and long messages had no false `away`.
The package also ran once in a worker. Kicks and refusals are played only against scripted gateways, since `moorline gateway` has none.

## A drain crashed the page

At first a page was served until a drain's deadline, and resumed in 0.3 s. I took that for good enough. Then 1 of 3 runs with 2,000 messages a second lost its tab at the deadline.
That is the crash that [had never been traced](limits-of-peers-and-hosts.md). Eight sessions, and up to twelve drains of 0.3 s in each run:

| the page | crashes |
|---|---|
| Only publishes | 0 of 2 runs |
| Makes requests without pause | 4 of 4, within two drains |
| The same, but the gateway is killed, or the page closes first | 0 of 1 each |
| The same, with its handling of errors put off by 50 ms, or with no abort, or no FIN | all |
| Uses none of this client, and only opens streams in a loop | 6 of 6 |

My wrong guess was that our error handling ran in the middle of Chromium's clean-up. The trigger is `createBidirectionalStream` as the server's close arrives, and no page can avoid that but by closing first.
So a draining gateway now answers a probe with END 0, and a busy page probes every 5 s too. A drain with pages then took 5 s in place of all its 25, with pauses under 0.2 s. The page that makes requests came through 24 such drains, and four runs at 2,000 messages a second passed.

**Still open:** a drain that reaches a page less than 5 s before its deadline, and a server's `close` or `abort`, can cross a request or a probe. Whether ending the connection without the session's close capsule avoids the crash is not tried.

## Dials in an outage

Chromium delays a dial by more the more have failed lately. So the client gives up no dial, and slows down after one pass through its gateways.
Seconds from the end of an outage until the page heard again, behind a relay that dropped everything. Each is one run, and a failed dial takes about 4 s:

| longest wait between dials | 12 s | 25 s | 45 s | 90 s |
|---|---|---|---|---|
| 1 s | 1.6 | 0.7 | 4.1 | 25 |
| 4 s | 0.9 | 1.2 | 5.5 | over 90 |
| **8 s** | 0.8 | 0.8 | 0.2 | 4.1 |
| 15 s | 0.9 | 0.5 | 7.3, and 4.9, 6.4 and 8.3 before | 2.8, and 11.4 after 100 s |

No run that came back had a gap, a repeat or an unknown fate. The 0.2 s is luck: expect up to the wait. After several minutes the browser's delay will matter more than ours.

## Beside the Rust client

`cargo build --profile quick -p moorline-cli -p moorline-rooms --bins --example timing`, and then `npm run timing -- PATH/TO/moorline`. Chromium 156 and Rust took turns three times against one gateway
with one worker, on six CPUs of a machine that was busy otherwise. Milliseconds, from the best run to the worst. A burst is eight speakers with 1,800 short or 4 long messages each, heard by nine members in one page or process.

| | bytes | Chromium | Rust |
|---|---|---|---|
| A message is confirmed, p50 | 64 | 0.36 to 0.60 | 0.11 to 0.17 |
| p99 | 64 | 0.8 to 6.5 | 1.1 to 4.0 |
| p50 | 60,000 | 2.1 to 3.1 | 0.84 to 1.03 |
| A request is answered, p50 | 64 | 0.97 to 1.14 | 0.08 to 0.11 |
| p50 | 60,000 | 2.3 to 2.7 | 0.34 to 0.47 |
| A burst, 115,200 heard | 64 | 175 to 411 | 40 to 66 |
| A burst, 256 heard | 60,000 | 130 to 177 | 25 to 50 |

One earlier run had 602 ms for the short burst. Reading ASCII names without `TextDecoder` gave 162 to 494 ms for it, which is within the noise, so that was not kept.

## Found on the way

The test's `fetch` keeps its connection, and so never saw a gateway become ready. The routes that answer before a first join went on serving the connections that they had accepted. They now close each one.
