# A record of sessions in C, C# and TypeScript, and of the default datapath

Made by a model that wrote none of the code. It judged answers and not delays, on a machine with up to five times as many runnable threads as CPUs.

## What is promised

| | Sessions ([rooms](../docs/rooms.md), [C](../crates/moorline-ffi/GUIDE.md#rooms), [TypeScript](../clients/typescript/README.md)) | Verdict |
|---|---|---|
| 1 | One order, each message once and whole, under its sender's name, or a gap | Held |
| 2 | One fate for each message that was taken. Nobody hears one that was refused, expired or not taken. | Held |
| 3 | A close is OK only with no unknown fate and nothing unsent. Its event is the last, and `ended` is a room's last. | Held |
| 4 | A kick, a denied join and a denied login end it with their cause, and nothing else does | Held |
| 5 | Each request gets its own answer, or an error | Held |
| 6 | It resumes by itself after a kill, a pause, a drain, a move, a take-over or an outage | Held, but see *A page with many sessions* |
| 7 | A full queue or bad input gives an error, and takes nothing | Held |
| 8 | A server's close with a code ends the session | **Broken in TypeScript, and fixed** |
| 9 | A freed C session closes gracefully | **Said too much** |

| | [`--datapath auto`](../crates/moorline-cli/GUIDE.md#af_xdp) | Verdict |
|---|---|---|
| 10 | It bypasses no rule, also one that is added later | **Broken in four ways, and fixed** |
| 11 | It gives up frames that reach nobody | **Broken in two ways, of which one is open** |

## The record

Each language had a player of its own, which played a random plan and printed every call and event: C under the address sanitizer with frames of 5 and 50 ms, C# on Mono with 16 and 400 ms,
one of each with `host_thread`, and a Chromium page with 16 ms and a stall of 0.7 s now and then. They shared three rooms with six `moorline room` players, beside 30 to 200 phones of [`testbed/resume`](../testbed/resume/README.md), whose faults and own checker ran too.
Half of the sessions at any time lived for 0 to 9 s, and ended by a leave, a close, an abort or a free, right after a publication. Half dialled the shared address first. Plans had bursts, messages near and over 64 KiB,
brief ones, queues of 2 to 3 KB, and readers that slept for 4 s. The gateway was patched to deny some logins and one room, refuse marked messages, and kick on request. The players and the checker are not kept.

The checker builds each room's log from the positions that all players report, and then walks each player's events along it. It caught all 13 planted lies: a message that was lost, repeated, swapped, changed, forged or late;
no fate, or two; a heard message called expired; a refused one called confirmed; an unknown fate before an OK close; a session that never ended; and a stray answer.

| Fault | Gateways | Sessions | Heard | Gaps | Breaches |
|---|---|---|---|---|---|
| Two killed at once, with the leader | 5 | 150 | 55,309 | 0 | 0 |
| Each stopped in turn, with moves and drains | 4 | 238 | 83,765 | 2 | 0 |
| One paused for 5 s | 4 | 149 | 38,865 | 0 | 0 |
| Six take-overs | 1 | 183 | 51,691 | 0 | 0 |
| No phones for 45 s | 3 | 386 | 68,298 | 1 | 0 |
| 15 random kills, wipes, stops, pauses, cuts and losses | 5 | 359 | 143,690 | 2 | 0 |
| *From here the gateways used AF_XDP.* No phones for 18 s, in rooms that outrun their history | 3 | 282 | 51,333 | 14 | 0 |
| All killed, and two stay away, so some rooms wait for good, as is known | 5 | 207 | 18,836 | 6 | 0 |
| All stopped, which loses the logs | 3 | 311 | 45,332 | 12 | 0 |
| *From here with the TypeScript fix.* The outage of 18 s again, with three sessions in the page | 3 | 243 | 59,660 | 17 | 0 |
| All stopped again, with three in the page | 3 | 281 | 64,252 | 15 | 0 |
| Two killed again, under more load | 5 | 149 | 42,968 | 0 | 0 |
| Other random faults | 5 | 316 | 123,453 | 0 | 0 |

The checker counts gaps and unknown fates, and does not judge whether they were needed. I read those of the runs with no outage and no lost log. Two gaps and ten unknown fates were those of C# players that took 3 KB in each 400 ms,
and had asked for the history: they fell out of it, or did not reach their fates within a close's 10 s. Two more gaps were of members that left with events unread.

In Chromium alone, 66 rooms, 260 requests at once, 60 joins and leaves of one room in one go, a second device and 14 kinds of bad input did as the manual says.
The TypeScript member, queues and frames have the same rules as Rust's, line by line. The find was in the one file that has I/O.

## Finds in the clients

**A close with a code, in the login, was taken for a lost connection.** Chromium fails a session's streams before it settles `closed`. The login's stream failed first, the client left that connection, and so never read the code.
A page that a server turns away like that dialled again without end: 4 of 4 sessions, with four dials in 4 s each. After the login 40 of 40 ended rightly, so no test saw it, and the tests' virtual host ends no stream at a close.
A stream now says nothing of an error whose `source` is the session. `closedInLogin` in the browser test failed without that.

**A freed session can ask for no token.** The header said that it closes gracefully, but one that is freed before it has answered `TOKEN_WANTED`, or that must dial again, loses what it has yet to send. In the runs with no outage, every freed session that lost a message was of that kind.
Before the first login no token exists, and to repeat an old one would be a guess about the game's tokens. So the header now says it, and nothing else has changed.

**A page with many sessions** comes back late. With dozens that were dialling in an outage, its lasting ones were still away over 20 s after the end, when their closes gave up. With three, all resumed. Chromium's own delay is the likely cause.

**A close crashes a busy tab readily** (known-23). With eight requests under way, 16 of 16 tabs crashed within six closes by the server, alike before and after the fix above. With none, a tab lived through 60.
It had been filed as another program's bug, but sessions meet it, so it is among the known issues again, with a case that uses none of our client.

## Finds in the default datapath

A player beyond a veth pair and one on loopback talked in one room. After 5 s on AF_XDP the host was changed. Each scene that gave a doubtful answer was played with `--datapath udp` too.

| Change | Sockets | `auto` at first | After its fix |
|---|---|---|---|
| An nftables rule, a dropping `netdev` chain, an IPsec policy, a rule that prohibits the way out | | Dropped | Dropped |
| The link down and up, or a smaller MTU | | Served | Served |
| `ip xfrm policy setdefault in block`, or `out` | Dropped | **Passed** | Dropped |
| A `blackhole` rule ahead of the local table | Dropped | **Passed** | Dropped |
| A null route with `rp_filter=2` | Dropped | **Received** | Dropped |
| A `pfifo` with a limit of 0 | Dropped | **Passed** | Dropped |
| The router drops our frames' hop limit, beside a peer on loopback | Served | **Mute** | Served |
| The same only for phones, beside a neighbour that answers | Served | | **Mute**, a known issue |

The trial took any ACK for proof that frames arrive, and now takes any from beyond the device. Legacy iptables, `tc` filters, BPF programs and encapsulating routes were not tried.

## A second reading of changed tests

| Commit | Verdict |
|---|---|
| ebf74b07 | A test cluster has 180 s to be founded, and had 20 s. That is setup, and every other wait is as it was, or newly bounded. |
| 6a602d95 | As strict for the server. Those four tests no longer notice a session with default settings that dials again for no cause in a move or a take-over. |
| a6936d2f, 38e4c866 | As strict, with two refusals more |
| 878546e4 | The window for the first reset is as narrow, but follows the product's own lease, so a longer lease no longer fails it. The known issues still said 2 minutes for its 192 s. |
| 7ee928aa | Only extended. The older checks still run with loss. |
