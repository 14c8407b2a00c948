# The simulator

## The problem

A lost wake-up, a token under the wrong key and a handshake that stops the listener do not show on a busy link: the
next packet rescues the stream, and nobody restarts a gateway just after a rotation. They need silence, exact
interleavings, and a judge that does not believe the transport.

## Design

- **The real loop, stepped.** The world calls the same `Worker::step` as a real worker's thread, through a datapath of
  sockets with a size. Any other thread may go between its stages. It sleeps until its waker, a datagram or its own deadline. Polling it on a tick
  would hide every lost wake-up. Applications likewise repeat a blocked call only when woken.
- **One world.** Seeds, crowds, the grid of controllers and the core's scripted tests share it, and differ in who drives it.
  Packets, handshakes and handlers spend virtual CPU, so overload arises by itself.
- **Each seed leaves most things out.** It keeps a random subset of the calls and faults, and 45% make under 60 calls in
  5 to 20 s with no keep-alive. Many steps are placed within microseconds of another.
- **One record.** Applications, taps and the network report to a checker that knows nothing else. It shares only the
  frame parser with the transport. The gauges for leaks and the auditor's count are read on top of that.
  [The promises](../docs/promises.md) has its rules.
- **A connection is named by its address.** A phone's address holds the number of its dial, through the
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

A sweep at `6004ef7` ran seeds 81,000,000 to 81,099,999 in 129 s. **Four failed.**

| Seed | Rule | First look |
|---|---|---|
| 81075342 | P5 stall | Fixed: a claim made a stream wait for a thinned ACK. See below. |
| 81094572 | P4 good handshake | A client with a day to connect repeats only the second half of its ClientHello. The gateway has probably given up the first. |
| 81056200 | P5 memory | Fixed: the checker took a restarted host for a paused one. See below. |
| 81008187 | P5 livelock | Probes every 1.5 s through an idle timeout of a day pass the simulator's cap on events. |

### Two of them were faults of the rules

**81094572, `P4 good handshake`.** The gateway acknowledged half a ClientHello and was then paused for 12 s, past its own 10 s
`handshake_timeout`. The client had 120 s, and the rule measured its "quarter of the time" against that, so it demanded a
handshake that the gateway had rightly given up. Repeating the whole ClientHello would not help: the client already addresses the
gateway's ID, from which no Initial keys follow. Only a new dial could, and the application has that choice.

The quarter is now measured to the gateway's timeout, and only if the client had an answer, every connection that a gateway made for
the dial has timed out, and the last did so no sooner than the settings allow. Losses must still go on past that quarter. Simply taking
the shorter setting would have excused clients whose first flights were lost before any gateway knew of them.
What remains: such a client learns of the failure only from its own timeout.

**81008187, `P5 livelock`.** Nine connections probed dead peers every 1.5 s through an idle timeout of a day, as the bound on progress
demands. A count of the steps in 86 s of it showed no spin: a timer costs two wakes of four steps. The cap of 5,000,000 events
dated from probes that backed off without end. It stands, but no longer counts what such probes cost: 8 steps for each instant at which
some leave, and one arrival each. A packet counts only if its connection has packets outstanding, has sent nothing for 1.4 s and has
heard nothing since. Ends that answer each other, and timers that fire faster, earn nothing.

The run takes 6,334,941 events, of which 1.9 million are probes. The rest is new IDs for five live connections at each of 10,000
audits, so a sound run can come within about a tenth of the cap, and a larger one of this kind could still pass it.

## The last faults in 100,000

Sweeps at `461cdc1` and `735aa20` failed 2 to 5 seeds in 100,000. These were the causes.

### Of the transport

| Seed | Rule | Cause | Test |
|---|---|---|---|
| 91030599 | P2 live reset | A new path's pacer had no rate yet, so `bytes_within` divided by zero and its sum overflowed. The close panicked on the same line. | `a_pacer_with_no_rate_yet_promises_one_datagram` |
| 95048037 | P1 deadline | 4,683 bytes were accepted beyond the window at 470 KB/s. A queue then took the round trip from 80 to 780 ms, and the pacer gave each packet 49 ms. | `bytes_accepted_before_a_queue_builds_leave_within_the_longer_round_trip` |
| The same, scripted | P1 deadline | Seven probes during that wait all repeated old data, and then held the window against the accepted bytes. | The same |
| 92002278 | P5 needless end | A closing server acted on the retirements in packets with new stream data, and issued more IDs, but did not acknowledge those packets. After 64 the client blamed its peer. | `a_close_survives_any_number_of_migrations_while_its_peer_sends_data` |

- **The pacer** already let bytes go unpaced that were accepted in slow start. The same account now gains whatever a fall in the rate takes
  from the 15 ms that acceptance counted on, and loses what a rise gives back. Only what would add over 5 ms goes unpaced, or
  the jitter of every ACK would earn a burst.
- **Of a PTO's two probes, one carries accepted bytes** while there are any. We first gave them both, and a phone of an overloaded
  gateway then stalled for 3.6 s: a repeat is what fills its stream's gap.
- **Our first guess at 92002278 was wrong:** that each migration gave up its packets before their ACKs came, so that a client should stop
  changing IDs near the limit. A script of 300 such migrations passed, and that cure would not have touched the real cause. Beyond 16,
  retirements now leave in packets of their own, from either end.

### Of the rules

| Seed | Rule | It demanded | Now |
|---|---|---|---|
| 83000036 | P1 deadline | The deadline from when three packets had passed a lost one. The promise begins once the sender has declared the loss, and a sender that has seen reordering waits longer. | A send is not judged if such a loss was declared after it, within two round trips and 40 ms of the lost packet. A later declaration excuses nothing. |
| 91013594 | P5 memory | That half of all posts to a paused host are counted, although a queue refuses them past 256 KiB once half of the budget is held. | No more than that of each connection, but only if the host does count half of its budget. |
| 91073928 | P4 good handshake | The last dial, through a socket of 4,000 bytes on a round trip of 1.8 s. With a Retry and a chain of 12 KB it needs 5.4 s, and the socket dropped the tail of every burst. The promise excuses losses past a quarter of the time. | Excused only by a timeout, with an overflow past that quarter, where the time is less than five round trips and 4.4 s. |
| 91097194 | P5 livelock | Under 5 million events from clients that asked a dead server again each second, through the last three quarters of a day's timeout. | A client's probes count as slow from 0.99 s apart. A server's still do from 1.4 s. |
| 95049035, 101019497 | P5 livelock | The same of a window of one byte, read for 2,200 s while the seed forced 40 moves a second. | From the 300th second on, each forced move earns the 60 events that it costs. |

## The next 800,000

Sweeps from seed 110,000,000 on, from `07165aa` to `10bd5f5`, failed 5, 0, 3, 2, 2, 4, 3 and 1 seeds in 100,000. Three of those were resets that waited for a heavy connection's turn,
which `993b089` mended.

| Seed | Rule | Cause | Test |
|---|---|---|---|
| 110004691, 110048703 | P1 false confirmation | A member left its group while its stream was blocked, which the stream learns only at its next send. A reset after the close then cut its tail, **and the close confirmed it**. | `a_reset_after_the_close_does_not_cut_a_member_that_left_while_it_was_blocked` |
| 110089933, 110094097 | P5 progress | On a path that had narrowed, the first repairs were as large as what was lost. Nothing moved until a second round of loss. | `the_first_repairs_after_a_path_has_narrowed_get_through` |
| 112082297 | P1 deadline | An MTU probe left room for accepted bytes, but not for the repairs ahead of them. | `a_probe_for_a_larger_size_takes_no_room_that_repairs_need` |
| 112065244 | P1 deadline | With thinned ACKs, a flight asked for none in its first 4,096 bytes. At 60 KB/s that took 57 ms, and bytes beyond the window wait for that ACK. | `bytes_beyond_a_slowly_paced_window_make_its_second_packet_ask_for_an_ack` |
| 114088268, 114095521 | P5 needless end | A server held its ACKs behind a fresh gap, and went on replacing its IDs. Its client gave up at 64 unacknowledged retirements. New IDs now carry a full ACK. | `a_new_id_comes_with_the_ack_of_the_retirement_even_behind_a_fresh_gap` |
| 115013928 | P1 deadline | Bytes that had waited a round trip for the window then waited for the pacer behind datagrams. Those that are blocked when an ACK comes now go first. | `bytes_accepted_beyond_the_window_leave_ahead_of_later_datagrams` |
| 115020161 | P1 hang | A member left after a close had ended its feed. The stream then awaited a second end, and the close its timeout. | `a_member_that_leaves_after_the_close_has_ended_its_feed_does_not_hold_the_close_up` |
| 116053445 | P4 good handshake | A client backed off seven times from a round trip of 1 ms. One late ACK raised the estimate 60 times, and the backoff put its next probe past the deadline. A sample now at most doubles the wait. | `one_late_ack_does_not_put_a_backed_off_clients_next_probe_past_its_deadline` |
| 117060391 | P5 progress | A repair that was too large for a narrowed path left just before a probe was due, and put it off. One that follows an overdue flight is now small. | `a_repair_that_follows_an_overdue_flight_passes_a_narrowed_path` |

- **Repairs are small while a black hole is suspected.** That alone failed an older test: with no large repair, nothing confirmed the suspicion. A probe of the
  present size now does. It costs one packet whenever a large one is lost and none as large has arrived since.
- **Asking early for every ACK** while bytes wait beyond the window took a download's worst tick to 171 ms, where a test allows 170. Only the first is needed. But
  "nothing in flight has asked" was too narrow: in the seed a PING had, whose ACK freed no room. It passed all the same, and only a trace showed it.

| Seed | Rule | It demanded | Now |
|---|---|---|---|
| 112008004 | P5 livelock | Under 5 million events from a day in which the settings had every ID replaced each 9 s. | From the 300th second on, a forced reissue earns 60 events, as a forced move does. Neither counts unless it happened. |
| 113049303 | P2 late timeout | A timeout of 38 ms from a server with no RTT sample. RFC 9000 10.1 makes that three PTOs, or 3 s. | Such an end is judged only if its timeout is longer than that. |
| 113055040 | P4 good handshake | The last dial within 549 ms, after a socket had dropped its first flight. The first PTO takes 1 s. | Excused by an overflow, if the time is under five round trips and 1.4 s. The earlier excuse now needs a round trip of 1 s. |
| 116004982 | P1 deadline | The deadline beside a draining server, which leaves packets with new data unacknowledged. | A send is not judged if its peer has asked to close and its sender has since given up a packet. |
| 116045950 | P5 livelock | Under 5 million events from an audit in each millisecond, through 310 s of a window of 6 bytes. | Each audit that the settings force, and that happened, earns the 4 events of a wake-up. |

The excuse for a loss that is declared late, from seed 83000036, covers `P5 stall` as well as `P1 deadline`.

### The fifteen of `3e48fb6`, and those after them

There, 15 of the 250,000 seeds from 1,400,000,000 failed. Short numbers below are less that. All were traced, as were those of five later sweeps.

| Seeds | Rule | Fault of the transport |
|---|---|---|
| 12842, 51885, 138200, 236450, 1500043587 | P5 stall | The turn of a writer that did not come kept all of a window of one byte, or so much of a larger one that the peer gave no credit. Fixed in `87a3142`. |
| 39016, 53016, 111013, 700031078 | P5 waste, P5 progress | [Needless repeats](bugs/seeds-1-needless-repeats.md). |
| 76205, and five livelocks | P5 needless end, P5 livelock | [Narrow paths](bugs/seeds-2-narrow-paths.md). |
| 5018216 | P3 decrypt | [Reordered packets behind a stop](bugs/seeds-3-reordered-behind-a-stop.md). |
| 1900077798 | P1 false confirmation | [A leave after a stop](bugs/seeds-5-leave-after-stop.md). |
| 700100766 | P1 deadline | Keel lowered its window from 28,850 to 4,416 bytes under accepted bytes, with no loss. That is K71's first cause, which has its fix and test. |
| 1282741013 | P2 owed reset | A server that had just drained kept its resets from a predecessor's phone. Fixed in `014645f`, and now tested in `owed_resets.rs`. |

| Seeds | Rule | It demanded | Now |
|---|---|---|---|
| 17593 | P1 given up | A cause for a stop that a killed process sealed as it was dropped. | Such packets never leave, and are not judged. |
| 157158 | P5 needless end | The code of a close that was asked for after a shutdown had ended the connection. | Only an earlier close counts. |
| 8682 | P2 ignored reset | 50 ms from an owner that was inside one step of 300 ms. | The rest of that one step does not count. We first left out all of its handshakes, which a reader refused. |
| 1304917614 | P2 owed reset | An answer to a packet that a full socket had dropped. | The next packet is judged. |
| 2000061146 | P2 false reset | That a client ignores a true reset which overtook the parameters with its token. | It counts as true. |
| 142364, 1900000026 | P1 deadline | The deadline beside a drain that had begun its close. | From its first notice it is a close like any other, with K90's excuse. |
| 9105, 101848 | P5 waste | That warnings ahead of an ACK put the probe timeout off. | They do not. A peer that talks would put it off for ever. |
| 48970, 1900084746, 2000008233 | P5 waste | That a probe holds only what was in flight when it first could have left, in datagrams of 1,500 bytes, after the peer's whole ACK delay. | What is in flight when it leaves, at the path's size, and after 25 ms of delay if a black hole is suspected. |
| 1500146659 | P5 waste | A visible change of route from a server that could only challenge its client's new address. | Its return after a second counts. |
| Room 1600002890 | P5 starved | A turn to publish for a member whose stream the gateway had stopped. | It no longer waits. |

[The older excuses](bugs/K88-K97-simulators-excuses.md) were taken out one by one, and two rules became stricter.

### The last sweeps

| Commit | Fresh seeds from | Failed |
|---|---|---|
| `7960d35` | 2,200,000,000 | 3 of 250,000 |
| `494f3d9` | 3,200,000,000 | 6 of 250,000, 1 of 2,000 rooms, none of 44 crowds |
| `1ec3eaa` | 3,202,000,000 | 3 of 200,000 |
| Just before `4b9a34d` | 3,203,000,000 | 2 of 200,000 |
| Just before `85a09fb` | 3,204,000,000 | 1 of 60,000, 1 of rooms 0 to 2,000, none of 44 crowds |
| `85a09fb` | 3,205,000,000 | 3 of 250,000 |
| `39e014a`, with the second fix for small connection windows | 3,206,000,000 | 3 of 60,000, all by `P1 deadline` on a few bytes of one of hundreds of streams, and not traced |

The transport's faults are in [deadlines](bugs/seeds-6-deadline-beside-repairs.md), [readers that were reset](bugs/seeds-7-readers-reset.md), [a narrow new path](bugs/seeds-8-narrow-new-path.md),
[an audit between steps](bugs/seeds-9-audit-between-steps.md), [a small connection window](bugs/seeds-10-small-connection-window.md), [tiny sends](bugs/seeds-11-headers-of-tiny-sends.md),
[a narrow path before confirmation](bugs/seeds-12-narrow-before-confirmation.md) and [a timer after the timeout](bugs/seeds-13-timer-after-the-timeout.md). These were the rules':

| Seed | Rule | It demanded | Now |
|---|---|---|---|
| 3200143339 | P5 waste | The peer's whole ACK delay before a probe, after a lost packet of 1,328 bytes that held only 1,075 of streams. | A black hole is suspected by the packet's size. |
| 3202083028 | P5 waste | That a stop's caveat ahead of an ACK puts the probe timeout off. | It is a warning like the others. |
| 3202172359 | P5 late ACK | That an end with no RTT sample hides packets behind a stop for 75 ms at most. | Its probe timeout is the initial one. |
| 3200135596 | P5 stranded | A client's use of an address, although a `network_changed` from its pause was applied just after the `migrate`. | Excused if it then sends from its socket's address. A reader refused our first version, which a NAT's rebinding also satisfied. |
| 3200147287 | P3 vanished | Datagrams that were still on a path of 1.8 s. | The run waits for one transit first. |

### Still open

No sweep of 250,000 has passed on the code as it is. The last, of seeds 3,400,000,000 to 3,400,249,999 at `3b2b77a`, passed 249,998.
Its two failures have since been traced, to [a rule](bugs/acks-5-two-rules-on-late-acks.md) and to [admission](bugs/acks-6-held-turns-swallow-the-prompt.md). "Just before" means a tree that was then rebased, where a seed may be another run.

| Seed | Rule | What is known |
|---|---|---|
| 2200064748 at `7960d35`, 3027025 at `72eaa5c`, 3203067849 just before `4b9a34d` | P5 stall | These are not K90. A dropped reader holds its stop, the packets with another stack's FIN wait for it, and they fill that sender's window. Stops have changed since, and no scripted test was made from these seeds. |
| One of 600 rooms that were held to a busy scene, and room 1978 at `bbc00ca` | P5 needless end | A member took 930 KB/s of a room's 1,000, which is all that its own window allows. That reset is as documented, and the rule assumes that every reader can keep up. Room 1978 passed with the reserve, and has failed since later changes to the line of publishers. Its member was out of credit at 950 KB/s, and nearly always found waiting for nothing here. |
| 4040036561 and 4141197555, on trees with the fix for tiny sends that were then rebased | P1 deadline | [Hundreds of stops or resets go ahead of accepted bytes](bugs/seeds-11-headers-of-tiny-sends.md). |
| 3205072332 at `85a09fb` | P5 livelock | [The budget's check wakes two workers every 10 ms for hours](bugs/seeds-14-budget-polls-for-hours.md). The cap is unchanged. |
| 4040185839 at `c590128` | P5 late ACK | In a mass of stops, a client left a packet unacknowledged that held 22 STREAM frames and 45 resets. It looks like [stale-1](bugs/stale-1-places-of-needless-stops.md), but was not run with that fix alone. |

A second reader found excuses in `check/stops.rs` and `check/packets.rs` looser than the promise. They are [narrower now](bugs/stale-1-places-of-needless-stops.md).

### Earlier sweeps

Of twelve sweeps of 100,000 fresh seeds before `ddf82da`, three passed whole. The last failed two, 132068704 (`P1 deadline`) and 132034387
(`P5 progress`), which became K71 and leads-7 among the bugs.

The four of the sweep before are mended.

- **119087539** had a keep-alive of 4 ms on a path of 1.8 s. Keep-alives filled the congestion window, and a stream waited for 7 s. They are
  now a round trip apart, but no more than a third of the negotiated timeout. A reader asked for that cap, since the peer's timeout may not have stretched.
- **12697, 119013422 and 119013912** broke `P2 ignored reset` while noise filled a slowed gateway's socket, so the reset lay unread. The rule was
  wrong: behind noise it now runs from the reading. A first version did so in every overload, and a reader refused it.

After the rules last changed, the four plants nearest to them were still caught.
Seven plants were run again at `b6f3bfe`, and all were caught. But the pause that is taken for a round trip then took 10,267 seeds, not 513.

Where an end plays another stack, `may_withhold_ack` excuses a FIN that crosses a stop until the sender's reset arrives. The promise ends that wait at the stop's ACK,
so the excuse is wider, and no seed would catch a FIN that is never acknowledged. Only the scripted `a_discarded_fin_is_acknowledged_as_soon_as_…` bounds it.

## Why 250,000 seeds missed the reviewed faults

Most of [those faults](reviewed-faults.md) were out of the seeds' reach, and the rest were excused.

| Out of reach | Now |
|---|---|
| The loop was an imitation, with sockets of 4,096 datagrams and free CPU. | The real loop. Sockets hold from 4 KB to 8 MB. |
| Every fault was healed at the end of the run's span, at most 6 s in busy runs. | Some seeds let faults last: pauses, and tunnels of up to 25 s with changes of network inside. |
| One short certificate, so a first flight never filled the window. | Three sizes of chain, post-quantum keys, and every pattern of eight first losses. |
| Both ends had the same mild settings. The secret's grace was steered clear of the audit period. | Each end draws from all that `validate` accepts, edges most often. |
| Every peer was an honest Moorline. | Tokens of zeros, zero padding, windows of a few bytes. |
| One way to write to each stream, and at most 5 dials. | Mixed feeds, groups, and crowds. |

| Excused | Now |
|---|---|
| Any harm since the dial excused any failed handshake. | Losses in the first quarter of its time excuse nothing. |
| A probe counted as progress, and the sender's own RTT estimate set the deadline. | `P5 progress` is judged at the receiver, by the true round trip. |
| A host 10 ms behind with its sockets counted as down. | Only an overload that the seed imposed, and for 2 s after it. |
| Tight memory excused every reset. | Not of a connection that held little. |
| A close answered only for streams that had not failed. | For all but those that its own application had reset. |

With the first of these changes, 110 of 6,000 seeds failed on the code that was reviewed.

**Old seeds.** A seed is no regression test: any change to the draws or the transport makes it another run. New draws come from a
second generator to disturb less, but the seeds in `failed_seeds.txt` are now just 500 more seeds. What keeps a fault found is
its scripted test. What shows that the seeds can still find it is its planted bug.

## Crowds

A crowd has 200 to 2,500 phones on clean paths and a slowed CPU, so any delay is the gateway's. Seeds take eleven kinds of trouble
in turn. The scheduler before allowances failed 14 of the first 24 crowds. With allowances 399 of 400 passed.

- **The one miss** was 544 talkers with whom the worker just coped, by batching. They formed a habit and became light, and the
  quiet phones' p99 went from 2 to 10.2 ms against a bound of 10.
- **A quota with a stock socket** cannot meet the 3 s bound: the socket holds 270 of the 1,900 datagrams that come while the
  process is throttled. There the rules demand only that nothing ends, and that all recovers.
- **A wrong model.** A quota as an evenly slower CPU is not what cgroups do. Real throttling, 92 ms in each 100, starved
  streams in 12 of 16 crowds.
- **Slow readers** under CUBIC take a small budget past three quarters now and then, so 12 to 18% of new phones are refused. No reader is reset.

**Idle connections.** `cargo bench -p moorline-sim --bench idle_neighbours` times a message, both ends and the world included. On a
busy machine, with the auditor on, it took 3.5 µs for one busy connection and 4.6 for 200. Beside 50,000 idle ones it took 5.4 and 7.2. In those
runs the auditor and housekeeping visit about one idle connection for each message, which probably explains the 2 µs. That is not proven.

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
| Forwarded envelopes kept their room in the outbox, so **a worker that only forwarded spun for good**. | panic | `a553e6a` |
| A close, a post by the handle and a writer's send, queued in that order, left **a hole in the stream**. | P1 order | `5aab9bd` |
| A claim of priority waited for a delayed ACK. | P1 deadline | `5aab9bd` |
| A probe on a path that had come back sent acknowledged bytes again. | P5 waste | `7db4e23` |
| A probe for an MTU of 9,000 took the window from accepted bytes. | P1 deadline | With the controllers' work |
| Sends beyond the window waited for the pacer, on round trips near a second. | P1 deadline | `09d094b` |
| A message accepted during recovery waited behind the repairs. | P1 deadline | `d8089e4` |
| A forged address and a lost challenge of the old path left 3 s of silence. | P5 progress | `39813e0` |
| A connection window of 2 GiB was accepted, and ended in FLOW_CONTROL_ERROR. | P5 needless end | `daf5940` |
| A reset after a close cut a group's departed member short, and **the close confirmed it**. | P1 false confirmation | `7479d4c` |
| A peer stopped a member whose tail was still in its group, and **the close confirmed it**. | P1 false confirmation | With `owes_bytes` |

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
| A reset that reaches the host is heeded. | A full socket may drop it. | Unless it did. |
| No timeout under overload. | The setting may be 93 ms, and overload's bound is 3 s. | Only for timeouts of at least that. |
| Only the newest packets are in flight when a path is left. | A sender that has seen reordering still waits for older ones. | All count. |
| Everything settles in a fixed time. | A 2,000-byte window at 240 ms is slow, not stuck. | The time counts from the last byte read. |

## Wasted retransmission

A resend storm broke no promise, and showed only as a slow seed. A bound on the ratio of bytes resent would have had to
allow for outages, in which one byte is rightly probed many times. So `P5 waste` keeps an account instead: a loss, a
probe timeout, a thin stream's repeat and a change of path each warrant some bytes, and no more may be resent.

- **It found a fault** in about one seed in 600. Our PATH_RESPONSE comes before the ACK in a packet, and had the window
  given up before that ACK was read. Responses are now applied last (f561a42).
- **It was wrong twice.** Probe timeouts have no ACK delay during the handshake, so they can be 3 ms apart. And packets
  without stream data do not stop a stream from being thin.
- **It is loose in one way:** unused warrants lapse only when nothing is outstanding, so a sender that never drains can hide a small excess.

## A claim's stall, and two faults of the checker

- **81075342 was the transport's, and neither the group nor the connection window was its cause.** A claim leaves 4,800 bytes
  in flight to lower streams, on the belief that so much always asks for an ACK. But a burst asks only once 4,096 bytes have gone
  *before* its last packet. Packets of 1,127, 1,472, 1,472 and 867 bytes did not, so the stream waited 250 ms for the thinned ACK, with the window open.
  Counting the last packet too would have made every burst of three ask, and would still miss a last packet with no room for the
  frame. Instead the half packet that already passes the controller's limit while nothing in flight has asked now passes a claim too.
  It also passes the memory budget's limit on bytes in flight, which had the second gap; that one is from reading, and has no test.
  `a_download_that_a_claim_holds_back_never_waits_for_a_thinned_ack` failed before.
- **81056200 was the checker's.** A dead gateway was paused, then restarted. The new process ran, but the checker was never told that
  the pause was over, so it expected 7,310 bytes, long since sent, to be in the queues at the next pause. A restart now ends the pause for the
  checker too. The rule is unchanged.
- **52543 (`P3 decrypt`) was the checker's.** The network lost all 52 packets of one send batch, which had been sealed at two instants 3 µs apart.
  A loss excused only packets sealed at the last instant, so the first 44 counted as delivered. A lost datagram now also excuses its own
  packet, found by order and size in the batch, and no other. The seed failed on a commit that was later rebased, and there it passes with this change alone.

## Planted bugs

`crates/moorline-sim/planted/run.sh` applies each patch to a scratch copy and runs seeds from 0 until one fails. CI checks
that each still applies. The tables are from just after `07165aa`, when all 57 were caught. The counts move with any change to the transport.

**At `3b2b77a`, 75 of 77 were caught,** with rooms up to 1,900. The slowest took 9,572 seeds. The same two survived as at `246278f`, where 74 of 76 were caught:
all of a small connection window kept back for messages, and another stack's FIN refused past its limit. With both planted there, three scripted tests fail: two of
small connection windows in `faults/progress.rs`, and `another_stacks_early_answer_is_refused_for_about_a_second_…`. Why the seeds miss them was not traced.
The second is gone in 0.2.0, with the refusal itself. [25 of that release's new and refreshed bugs](second-reading-0.2.0.md#the-simulators-planted-bugs) were run, and all were caught.

| Planted bug | Seeds to catch it | Caught by |
|---|---|---|
| A delayed ACK waits for other traffic | 1 | P5 late ACK |
| A reset stream's unsent bytes are never given back to the allowance | 100 | P5 stall |
| A close claims delivery of bytes that are not acknowledged | 5 | audit |
| A close confirms data that was thrown away | 30 | P1 false confirmation |
| An application is given new data after its own close | 139 | P1 closing |
| Datagrams beyond 64 KiB in the queue vanish uncounted | 328 | P3 vanished |
| Every packet sent restarts the idle timer | 1 | P5 leak |
| A drain closes at once, with requests under way | 317 | P5 needless end |
| Duplicate packets are processed again | 2 | P3 once |
| An empty send leaves a stream that later bytes never wake | 1 | P1 deadline |
| A handshake that TLS rejects stops the listener | 68 | P4 good handshake |
| A moved connection's bytes stay counted against its old partition | 1 | P5 leak |
| A writer's bytes follow a post that a close refused | 1,090 | P1 order |
| One large post resets the stream of an eager reader | 2 | P1 false outcome |
| Late changes of network spend the last IDs with no answer | 106 | P5 stranded |
| A late first send restarts the idle timer in full | 2,847 | P2 late timeout |
| A lost FIN with no data is never sent again | 20 | P5 progress |
| A lost ServerHello waits for a window that unreadable packets fill | 68 | P4 good handshake |
| A connection gets no turn when it arrives in a partition | 2 | audit |
| Old packet keys are dropped as soon as the new ones are seen | 31 | P3 decrypt |
| Envelopes that were forwarded keep their room in the outbox | 100 | panic |
| A host's own pause is taken for the path's round trip | 513 | P5 progress |
| A writer's credit leaves out what was posted to its stream | 18 | P1 deadline |
| A probe timeout has everything in flight sent again | 1,917 | P5 waste |
| Probes back off without a bound, so streams stall on a path that is back | 150 | P5 progress |
| Posts that wait for a stalled worker are not in the budget | 796 | P5 memory |
| A thin stream's packet is repeated until it is acknowledged | 12 | P5 waste |
| A connection between two partitions counts as dead, and is reset | 2 | P2 live reset |
| A reset is accepted with a token that is one bit off | 9 | P2 false reset |
| resume_reading does nothing inside on_data | 15 | P1 wake-up |
| A secret is retired before its connections have had new IDs | 192 | P5 needless end |
| A send accepts eight windows more than can leave | 30 | P1 deadline |
| A server never heeds a stateless reset | 1,253 | P2 ignored reset |
| A shutdown replaces the code of a close that has begun | 175 | P5 needless end |
| A worker goes to sleep with a wake-up already in its inbox | 1 | P1 wake-up |
| Connections that hold next to nothing are reset for memory | 156 | P1 false error |
| All of a small connection window is kept back for messages | 123 | P5 progress |
| A sender whose window is full spins on the pacer's past deadline | 2 | panic |
| A lost MAX_STREAM_DATA is never sent again | 67 | P5 progress |
| A lost MAX_STREAMS is never sent again | 51 | P1 hang |
| A panic in a tap's factory is not caught | 17 | P5 leak |
| The application's timer is lost in a move | 43 | P5 timer |
| A datagram that ends in one peer's reset token reaches nobody else | 885 | P4 good handshake |
| An ID minted just after a rotation gets its token from the old key | 88 | P2 owed reset |
| A dial that cannot be sent waits for its timeout | 11 | P4 good handshake |
| The window is sent again whenever a packet comes from a new address | 313 | P5 waste |
| A writer on another thread is not woken when its stream ends | 1 | P1 hang |

| Planted bug | Crowds to catch it | Caught by |
|---|---|---|
| Envelopes for a dead sibling wait on the phones' socket | 8 | P5 quiet delay |
| New handshakes wait until no heavy flow does | 1 | P5 locked out |
| Heavy flows are served newest first | 1 | P5 starved |
| A flow that was heavy is given a turn only now and then, for good | 1 | P5 recovery |
| A heavy flow waits in the same queue as the quiet ones | 1 | P5 quiet delay |
| A sender that polls never gets room, whatever its priority | 4 | P5 outranked |
| A worker that is behind reads one batch in each round | 10 | P5 starved |
| A peer that keeps reading is reset for memory | 5 | P5 needless end |
| A large group's sweep is not queued again after its first few members | 6 | P5 starved |
| A slow TLS pool takes on handshakes that it cannot finish in time | 7 | P5 locked out |

**The last IDs spent blindly** survived 60,000 seeds. The fault needs a client that is bound to an address which then goes away. Tunnels only
called `rebind` or `network_changed`, which leave the address to the socket, and each probe lost at a dead address excused the stall. Tunnels now also
call `migrate` with an address, on a link that drops the old one. Taking away the excuse would have meant telling the server's losses there from others,
so a rule of its own asks for what the excuse hid. `P5 stranded`: a client that has spent an ID in a silence, and is told to migrate in
the second half of its idle timeout, sends from the new address within 50 ms or is told that it cannot.

Two plants changed nothing that a rule could see, and were replaced: handshakes with no guaranteed share still come before heavy
flows, and a group's sweep that is served as light still alternates with the connections. A catch must be read, too: one plant made
seed 7734 another run, which failed for the last fault in the table of finds.
