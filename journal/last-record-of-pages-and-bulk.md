# A last record of pages that move, bulk on the handles, and failovers that wake

Made by a model that wrote none of the code. It judged answers and not delays, on six CPUs that up to six runs shared.

## What is promised

| | Promise | Verdict |
|---|---|---|
| 1 | A page hears one order, each message once, whole and under its sender's name | Held |
| 2 | Among five gateways a deploy and one kill cost it no gap, no fate but `confirmed`, and no false `left` | Held |
| 3 | Each request gets its own answer, and `close` succeeds | Held |
| 4 | A page that dials the shared address moves in a deploy, and need not dial again | Held |
| 5 | Each end of a stream reads exactly the next accepted bytes, and only a true FIN (P1) | Held |
| 6 | What `delivered` or a close confirms can be read, unless the reader is killed | Held |
| 7 | Each end is told once how each stream ended | Held, but see [many streams](#many-streams) |
| 8 | Loss, take-overs and moves end no transfer | Held |
| 9 | A failover that wakes returns to its partners | **Broken after several restarts** |

## Pages

[`testbed/moving_pages`](../testbed/moving_pages/README.md) had 16 sessions in four rooms, beside 600 phones. A quarter each were plain, read slowly with an inbox of 2 KB, made requests without pause,
or lived under 4 s and closed straight after a message. Messages came in bursts, and had up to 64 KB. The checker caught its ten planted lies in every run.

| At 0acfb261, 20 rounds each | Said | Heard | Answers | Dials of the 12 lasting sessions | Breaches |
|---|---|---|---|---|---|
| Deploys | 17,742 | 53,125 | 12,507 | 12 | 0 |
| Deploys and kills | 17,402 | 51,951 | 10,589 | 164 | 0 |
| The same with 3% loss | 20,316 | 60,728 | 12,926 | 111 | 0 |
| The same with no loss, and ICMP from the dead | 16,832 | 50,272 | 10,670 | 123 | 0 |
| A new hash and a kill, with 3% loss | 15,049 | 44,860 | 9,032 | 104 | 0 |
| The same with no loss, and ICMP | 16,128 | 48,266 | 10,429 | 155 | 0 |

## Bulk

Phones on the C library made uploads and echoes of up to 16 MiB and downloads of up to 4 MiB, up to three at once. A sixth each read late, closed in mid-transfer or aborted.
The server was the audit's, which notes its own reads and ends. A third of the phones asked it for Harbor, which it does not record.
In moves it was `cluster-check gateway`, whose echo only the phones recorded. Each run had 300 ticking phones too, and the checker caught its planted lies: ten, or four where the doctored echo had no server's record. That recorder is not kept.

| At 0acfb261 | Faults | Streams read to their FIN | GB, up and down | Breaches |
|---|---|---|---|---|
| None | | 401 | 3 | 0 |
| Take-overs, 25 of them with 3% loss | 30 | 2,184 | 17 | 0 |
| Take-overs whose old process is killed | 20 | 1,045 | 7 | 0 |
| Kills, with loss | 20 | 2,342 | 18 | 0 |
| Drains of 1 to 4 s, 15 of them with loss and 8 beside 54,000 echoes | 38 | 4,482 | 24 | 0 |
| Moves in deploys, 15 of them with loss | 18 | 1,315 | 19 | 0 |
| Moves and kills, 15 of them with loss | 30 | 2,384 | 37 | 0 |

The change that made [downloads](downloads-on-the-handles.md) faster only chooses a worker's rest, and touches no byte.

### Many streams

No built server on the handles takes a memory budget, so I tried to fill 1 GiB with 50,000 unread echoes.

- Two runs failed, with at most 541 MiB held. Their connections were still open 150 s after the end, at 2 to 18 MB/s in all, on starved CPUs. No byte was wrong. In the second, 168 streams that the server had delivered were still unread when the phones gave up.
- A third had the CPUs to itself, no ticking phones, and less queued in each phone. All 54,000 streams ended, with no breach. The server stayed at half of its budget, so the marks above that are untested.
- Beside those echoes, four kills and four drains gave no breach. The kills' run failed all the same, since no echo had gone well enough to plant lies in. Beside 12,000, five take-overs of six succeeded, and the sixth left the old process serving.
- With 120 streams on each connection and the server overloaded, a `try_send` after `when_writable` took 41 bytes at the median, of pieces of 8.5 KB. That may be why they were slow. I did not trace it.
- Beside 54,000 busy echoes a take-over had no outcome within 120 s, twice. Given longer, it failed after 4 minutes, while the old process served on. The manual asks for a load under 750.

## On the final code

The servers and the TypeScript client were a0a84d3e's. The C library was still 0acfb261's. The page's six scenes had also passed at 5215ba77, with 76,228 messages said.

| | Faults | Record | Breaches |
|---|---|---|---|
| The page's six scenes | 90 | 68,622 messages said, 197,557 heard, and 15,170 answers | 0 |
| Its deploys again, with the CPUs to itself | 15 | 12,473 said, 37,316 heard, 6,822 answers, and no lasting session dialled twice | 0 |
| Bulk through take-overs, drains, kills and moves, in eight scenes | 68 | 2,542 streams read to their FIN, and 23 GB | 0 |

The runs with many streams and those of wakers-1 were not repeated. Both cases below still show, and their controls do not.

## Finds

**sleepers-1: the cure of [dials-2](bugs/dials-2-short-suspend-parts-a-match.md) parts a match after a rolling restart.** Two players had a list of three lone gateways, and one slept for 50 s.
They met again after no fault, a take-over, a drain and a kill of the first. When all three were restarted in turn, the one that was awake went round to the first. The sleeper saw a new incarnation there, and went to the second.
By reading, it stayed at the first before that cure. One gateway's incarnation cannot say how far the partners have gone, and one restart is the likelier case. Case `sleepers-1` shows it.

**icmp-1: Chromium 156's network process crashes at ICMP "port unreachable".** It did so three times in 18 kills on a loaded machine, always at one instruction, and twice more in later runs. No message was lost in the three runs whose record outlived a crash.
Case `icmp-1` uses none of our client: 12 crashes in 209 sessions, and none in 60 when the same packets were dropped. The guide already asked firewalls to drop those.

**[wakers-1](bugs/wakers-1-short-suspend-loses-a-tunnel.md) held,** by the C library with real ferries. 16 of 16 dials by TCP kept to the first gateway through a suspend of 0 to 4.5 s and a new address.
So did 4 of 4 whose UDP died before the handshake was confirmed, and 4 of 4 left a gateway that froze then. The paths had no delay, and I had no library without the fix to compare.

## Not tried

Moves of a transfer that awaits `send`, since the only built cluster server on the handles posts. The server's side of a move's errors. Firefox, hidden tabs, and Chromium's own delay between dials, which the developer's mode turns off.
