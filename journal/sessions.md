# The phone's side of rooms

[Rooms that resume](resuming-rooms.md) has the prototype, and [the ledger](ledger.md) the log's side. This is what changed on the way to a client that users can ship.

## Telling rooms' streams from raw ones

| Option | Outcome |
|---|---|
| An ALPN of its own | A browser's is always `h3`, and the application has its own for raw streams. |
| A type byte on every stream, raw ones too | Each raw stream would need a prefix put on and taken off, and stock phones would have to change. |
| Name the rooms' streams on a control stream | A page cannot see a stream's ID. |
| One stream for all rooms | A slow room would hold up the rest. |
| A first byte that raw streams avoid | One in 256 streams that begin with a length or an ID would collide. |
| A mark of four bytes | Chosen. Raw streams pass untouched, and the first byte is in no UTF-8 text. |

Numbers are QUIC's varints and not the prototype's LEB128, since every stack has them and so has the core.

## Joins

The prototype counted attempts for each room handle, under one instance for the session. A player who left and joined again began at 1, and would be refused as late.
An instance for each handle would let the old handle's late join replace the new one. So attempts count for the whole session, and a first join always gets a new seat.
The new seat also keeps an earlier handle's messages from being replayed as verdicts that the new one never asked for.

A new join waits on the phone for the old handle's END. Otherwise its fence would leave that one's last messages unknown.

## Finding a dead gateway

The target was 1.5 s at p99 for phones in matches, with default settings, and the prototype took 2.0 s. The transport waits a second for an ACK, because a sleeping radio can
take that long. A shorter threshold for all would have idle phones dial a second gateway at their keep-alives. So the session shortens it only while it knows that the radio is awake (`client/pulse.rs`).

From the kill until the phone is back in its room, as p50 / p99 in milliseconds. Four simulated gateways, a 40 ms round trip, 72 phones for each figure.

| | 8 players, 4 a second each | 2 players, 15 a second |
|---|---|---|
| The failover as it was | 1,699 / 2,564 | 1,518 / 1,854 |
| A first wait of up to 250 ms, for 500 | 1,555 / 2,504 | 1,387 / 1,636 |
| The pulse alone | 769 / 1,023 | 776 / 1,036 |
| Both | 658 / 787 | 657 / 849 |

The pulse first only probed a flow that had stopped. Its second rule, which suspects a message's missing ACK, was added for slower rooms. Those still depend on the phone's
next message: two players who each speak once a second, at random, take 1.4 s at p50 and 4.9 s at p99. [That was narrowed later](#slower-rooms).

On real processes, six gateways with 3,000 phones of `harbor.toml` and a 40 ms round trip shared a busy machine, in a debug build. The phones' own lag made these runs invalid for delay.
Each ran `moorline phones --rooms --cluster --expect-outages`, and none lost, repeated or reordered a message, or had a gap or an unknown fate.

| Killed | Phones in matches | Back, p50 / p99 |
|---|---|---|
| One gateway, three runs | 60, 58, 60 | 687 / 842, 697 / 822, 721 / 968 |
| Two at once | 119 | 764 / 2,810 |

After two kills, a phone whose next gateway is the other dead one waits out a dial's 2 s. A limit of 1 s would halve that, but the fallback to TCP may need that whole second.

| Option | Verdict |
|---|---|
| A short limit for the first dials | A phone that needs TCP, or whose radio must wake, would give up on a living gateway. |
| Several candidates as equals | Every rule of the failover knows one candidate. |
| **Scouts** (`client/scouts.rs`) | Chosen. The candidate keeps its whole limit. While nothing at all has come from it, the next address is dialled after three round trips and at least 250 ms, up to three times. The first that is established takes its place. |

Only the first dial after a loss has scouts, so a tunnel costs three more dials in all. Where no round trip by UDP is known, they wait 1 s. A plain failover has none, since its clients must meet on one server.
`so_do_they_if_the_next_gateway_on_their_lists_dies_too` holds every phone to 1.5 s. It was not timed on real processes.

## Brief messages

Only a replay skips stale messages, so a connection that outlives a tunnel would bring them all. Resuming every room after every silence would turn a gateway's short pause into a storm of joins.
So a member resumes only if it has published a brief message itself, or its application asks for that. While its connection is silent it also holds its own messages back, where they can expire.

## What the tests found

- The first sweep failed on every seed: an ended session woke its own connection for ever.
- A member that was leaving with a full inbox skipped messages at once, so that a close could not hang. One burst then gave a prompt reader a gap. It now skips only after 3 s with no event taken.
- While skipping, it also hid a later gap that explained its unknown fates. The checker had a fault there too: it took a join from the oldest entry to be up to date at its join.
- A 64 KiB message on an uplink of 8 KB/s outlasted the 5 s that a gateway has to answer, so the phone dialled again and began anew. That time now runs only once the stream has stopped taking the message.
- A rolling restart followed phones down their lists. Each connection lasted under 10 s, so the failover's wait doubled: they were away for 41, 41, 41, 463 and 2,570 ms. A drain no longer adds to the wait.
- Seed 2087 of a cluster was the scene's fault. It drained one of two gateways just after cutting them apart, and killed it 5 s later, when it had the only copies. The scene now notes that as a lost log, and only behind a cut.

The checker's main rule is that whoever hears a message hears the same one next, unless it is told of a gap. That finds loss, reordering and two orders at once, with no positions.

| Planted fault | Seeds of a cluster to catch it | Caught by |
|---|---|---|
| No resend | 1 | `rooms loss` |
| No replay | 1 | `rooms loss` |
| No fence, with only numbers to tell repeats | 25 | `rooms stall`, and in later seeds `rooms end` and `rooms fate` |
| A history of only 10 s | 1 | `rooms needless gap` |
| An emptied inbox does not wake its connection | 98 | `rooms stall` |

The mode was first in the simulator's library. That made the core's tests link the async handles and `serde_json`, whose comparisons broke type inference in 17 places. It is now in the program.

## Not built

Saving a room across a restart of the app, tickets that spare the account service in a storm, and a Rust session by WebTransport. Seeds play neither a take-over in which a process dies after the commit nor a denied resume.

## What a tester found

- A late joiner whose replay allowance was used up heard no history and no gap. A phone inferred a gap from WELCOME's position, and a join from the oldest entry names none. Such a WELCOME now has its own kind, SKIP.
- `position()` was past a gap before that event had been taken, so a snapshot could hide the gap from a successor.
- A game server on a gateway that was cut off asked to join ten times a second. Each was refused, and yet queued for the log. At the heal all their replays were charged, and the real join got a gap. A refused join is no longer submitted.

## Slower rooms

We had argued that probing a slow room would break the bound of a tenth more datagrams. That holds for a target of 1.5 s, and not for every gain. A flow was probed only if three of its gaps took under a second,
and only arrivals counted. Now it is probed while the radio is awake anyway, which removes that threshold, and the phone's own messages count, since their ACKs say as much.

Back in the room after a kill, as p50 / p99 in ms among 240 simulated phones, and datagrams over those of raw groups. A p99 is the third worst, so it moves by some tenths of a second with the draw.

| | 2 players, 1 a second each | 2 players, 2 a second | Datagrams of the first | The most, in seven kinds of room |
|---|---|---|---|---|
| As it was | 1,446 / 5,024 | 1,045 / 2,477 | 1.00 | 1.02 |
| Probed while awake | 1,367 / 5,024 | 1,002 / 2,125 | 1.03 | 1.05 |
| And own messages count | 1,195 / 3,270 | 925 / 1,710 | 1.05 | 1.08 |
| That, with a probe by 2 s at the latest | 1,195 / 2,818 | 925 / 1,710 | 1.05 | 1.08 |
| That, by 1.5 s | 1,193 / 3,236 | 925 / 1,710 | 1.06 | **1.11** |
| That, for flows up to a fifth slower | 1,195 / 3,270 | 925 / 1,710 | 1.05 | **1.11** |
| **The third, with a pause counting for up to 5 s in place of 2** | 1,213 / 3,870 | | 1.05 | |

The last was kept. With 2 s, a burst of five messages in a quiet room would be followed by a probe. A latest time would be one more threshold, for a gain within the noise.
The TypeScript client keeps the old rule, since a page probes after each of its messages and every 5 s.
