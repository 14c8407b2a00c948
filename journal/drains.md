# A drain that guesses nothing

## The problem

0.1.0's drain told a transfer, which it served until the deadline, from a match, which got one second. It did so by eight numbers
(sizes, rates and pauses), five states of an upload, a PING for phones that paused, and the stream's choice of early repeats.
Several rounds of fixes each moved a line, and left six tests that were expected to fail: four in which a transfer was cut, and two in which
a match held the drain. [No rule can pass both kinds](bugs/lines-1-match-holds-the-drain.md): ticks of 1,300 bytes and a download
that is written at the same times are the same packets.

## The decision

Every unfinished stream is served until the deadline, unless the application has called it lasting. Both ends are told, so that they can finish.

Seconds from SIGTERM to the exit, with the default deadline of 25 s. Each pair of programs ran alternately, three times, in the `dev` profile
with two workers, on a shared 32-core machine with a load of about 25. The workload is `harbor.toml`, and the signal came 5 s after the ramp.
*Calm* is that file with no phones that vanish and no bad handshakes. The 500 phones of other programs had the bad handshakes.

| Phones | 0.1.0's gateway | This one |
|---|---|---|
| 500 of the same release, calm | 2.38, 2.40, 2.45 | **0.97, 0.97, 0.97** |
| 5,000 of the same release, calm | 3.63, 4.37, 3.53 | **1.88, 1.88, 2.59** |
| 5,000, with the bad handshakes | 6.20, 6.21, 3.28 | 6.30, 10.57, 6.24 |
| 500, the file as it is: 30% of those that leave vanish | 21.09, 21.10, 21.12 | 25.03, 25.04, 25.05 |
| 500 of 0.1.0 | 2.63, 3.13, 2.48 | 25.02, 25.03, 25.05 |
| 500 on quinn | 3.38, 6.62, 2.23 | 25.04, 25.05, 25.05 |
| 500 of this release | 3.08, 2.89, 3.14 | 0.92, 0.92, 0.97 |

The phones checked every byte in the runs that ended in seconds, except quinn's, and found nothing wrong. With no notice, as in the first
design (`6-drain.patch` in commit 67a860a7), 500 phones took 25.1 s against 2.1. So the whole gain over that is the notice's, and the
guesses' removal gains the four transfers and costs the rows that read 25.

The third row first looked like a slow drain. In a run of 6.22 s, the log showed all 5,000 phones closed after 1.04 s. The rest was one handshake that had fallen
silent on purpose, which both releases wait for, up to its 10 s. The run of 10.57 s was not traced.

### Vanished phones

A lead said that they held 0.1.0's drain for 21 to 23 s. That is a second of grace, 10 s of flush and 10 s of repeated closes. With an open echo
they now hold it until the deadline or their idle timeout, 4 s more. A phone that does not acknowledge the notice could be given up sooner. But that is a threshold on
a pause, and is just how `an_upload_survives_an_outage_that_begins_just_before_a_drain` was cut. Sharing one `close_timeout` between
the flush and the repeats would save 10 s only where every stream is lasting, and a phone that came back in those seconds would lose the code. Neither was built.

### What the gateway can do for phones that get no notice

It knows Harbor's framing, so it could act in `on_draining`. Little of that is right.

| Option | Verdict |
|---|---|
| Call an echo lasting if it has returned all that it got | No. An echo has no framing, so an upload that pauses looks the same. |
| Finish or reset idle echoes | No. Harbor answers FIN only with FIN and has no code for this, so the phones' checkers call either a fault. |
| Finish rooms and ticks | The same. They are lasting, and hold nothing up. |
| Stop waiting for the phone's FIN on a download that has all arrived | Yes. It needs no notice, and is done when the download ends. |

So such phones are served as usual until the deadline. A match of old and new phones is apart for that long, unless `--drain-timeout` is shortened.

## Who is lasting

| Option | For | Against |
|---|---|---|
| Count `set_early_repeat`, 0.1.0's documented hint | Programs that followed the manual stay quick. | A setting of loss recovery decides whose upload is cut, which was two of the known issues. |
| Count groups' members | Most are rooms. | A file that is sent to a group is cut, which was a third. |
| **Only `set_lasting`** | Nothing is cut on a guess. | Programs that say nothing drain slowly. They lose nothing, and the changelog has the step. |

The first design let unread bytes hold even a lasting stream, unless they looked like half a message. That is one more inference, and on the handles
"unread" includes credit that is returned in batches. It went: bytes that were acknowledged stay readable after a close anyway.

It also took a stream for finished once its FIN was written, which left it to a flush of `close_timeout`. An outage longer than that then cut a
download well before the deadline. Now a stream counts until both halves have ended and the application has heard so
(`a_finished_download_is_served_through_an_outage_…`).

The mark shares a byte with the choice of early repeats, since a compacted stream has none to spare.

## When the close begins

| Option | Outcome |
|---|---|
| Look at all streams every 100 ms, as before | Connections now wait for 25 s and not 1, so 50,000 would be 500,000 wake-ups a second (reckoned). |
| Make it a function of the streams, asked whenever the guard is released | Built, in "Tell both ends of a drain, and wait only for what is not lasting". No polling, and the close follows the last FIN at once. But each packet then looks at every lasting stream. |
| A count of awaited streams | Every change of every stream would pay for it, outside drains too, and `Connection` has no room. |
| **Remember one awaited stream, and search again when that ends** | One look-up for each packet. It takes the newest, which is likeliest to end last. |

## The last closes

Phones that stay to the end must not all dial at once, and transfers should have all the time there is.

| Option | Outcome |
|---|---|
| All at the deadline | 50,000 dials in one instant. |
| A fixed time for each, as 0.1.0 once had | It [cut the first phone's request early](closing.md#two-faults-of-drains-under-overload), however few were left. |
| Count the connections once, and spread that many closes (the first design) | The count includes those that have ended, and the pace goes on when the rest have left. |
| **Keep no more than the rate can close in the time that is left** | The last few transfers have until the deadline. The count is renewed every 100 ms, only in that round. |

The round never begins before half time, nor before the time that both ends were told, which assumes that nobody leaves. So what they are told is true,
and is often less than they get. With a rate of 0 there is no round: pacing it by the rate that the deadline needs failed
`the_first_phone_of_a_drain_has_until_just_before_the_deadline_…`, and the data matters more than the herd.

## The notice

A connection is told when the drain's rate reaches it, and not at the start, since phones that obey would otherwise all dial together.

- **Only servers send it.** So a connection that has negotiated it can pass back to 0.1.0, which just never sends one. A draining server is never taken over.
- **It carries the time that is left**, and no code. The close has that.
- **A connection with no unfinished stream is just closed.** Waiting for the notice's ACK would add a flush for every vanished phone, to say what the close says.
- **The phone finishes its streams, and the server closes.** If the phone closed, each operator's count of drained phones would change, and a failover could not tell "move on" from "quit".
- C programs get a new kind of event, which 0.1.0's header told them to ignore.

### The failover

It dials at the notice, and the candidate stands by until the drained connection ends, so nothing is cut and the gap has no handshake in it.

*Wrong guess:* if the draining server then fell silent, the candidate that stood by was to take over as any other does. But both are silent in a tunnel, and a test
showed the phone leaving a live server in the middle of its upload. A candidate proves the path only by a handshake that began after the silence, so it is now dialled afresh.

A server may close a candidate that says nothing for 25 s, with a code that would end the failover. So a candidate that is closed while it stands by behind
a drain is not obeyed and not replaced, and the next is dialled when the old connection ends.
That was not enough, and [a candidate now waits for only 2 s](bugs/standby-ends-the-failover.md).

## In the simulator

Each application draws which streams are lasting, and whether it ignores the notice, finishes its streams, or takes back what it said. One seed in 23 has drains as a third of its
faults: before that, 26 of 3,000 seeds told any phone. `check/drains.rs` has the rules. Its first false alarm was a connection that was closed early beside a stranger's, which no dial accounts for.

Of 40,000 seeds that all drained often, one found a real fault, which is open. A reader that discards keeps no record of gaps, so its half ends with the FIN, and the drain
closes before the sender has repaired a loss. The sender gets an error, for bytes that nobody wanted. The cure is for `discard` to keep the ranges that have come.
`an_upload_that_is_discarded_has_time_to_repair_…` is expected to fail, and the rule leaves that case out.

| Planted bug | Seeds to catch it | Rule |
|---|---|---|
| Every stream is taken for a lasting one | 92 | drain cut |
| No stream is | 1,012 | drain held |
| A lost notice is not sent again | 2,343 | drain notice |
