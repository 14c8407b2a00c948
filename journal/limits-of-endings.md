# Limits of endings

Each of these was a known issue. Each section says what was fixed, and why the rest cannot be. Another model checked these arguments by reading, and repeated no run. It accepted known-8 as quinn's bug, pages-4 as Firefox's, known-6 as a limit, and partings-3 on one gateway as a stated limit.
It did not accept known-13, since a client's single close and an abort's three repeats were choices, nor the stream that Firefox drops, which had been seen only once. The first has since been fixed, and the second reproduced. A third model accepted both, by reading.

## known-13: a lost close

**Fixed.** There is one rule for both ends and for both kinds of close. An end answers an application's close once, and repeats its own until it has that answer or a reset, within `close_timeout`.
Before, a client sent its close once, and a server forgot an abort after three probe timeouts. A server's answer costs one packet for each connection.
`a_quiet_peer_gets_the_code_of_any_close_after_an_outage_that_ends_within_the_close_timeout` plays both ends, both kinds and outages of up to 6 s.

`close` still returns once its frame has left, and `wait_idle` awaits the answer. Waiting in `close` would cost every caller a round trip, and 10 s with a peer that has gone. A process that exits first is the dead end of the next paragraph.

**The limit.** An end that closes must forget the connection at some time. Take the run in which every packet that it sends from its close until then is lost. Its peer receives exactly what it would
if that end had died just before the close, so it cannot report the code. It gets a reset or a timeout, which is true, and explicit.

The same goes for a stream that was read whole: its sender's last ACK is among those packets, so the sender cannot tell that run from one in which the stream's end was lost. It must report the error.

`a_quiet_peer_that_loses_a_close_keeps_all_that_was_delivered_and_gets_a_true_error` loses every copy.

## known-6: `delivered` for a page

A browser acknowledges bytes for its page, and discards them when the session ends. [A relay counted](bugs/page-loses-last-bytes.md#the-second-fix-ask-the-page) no datagram from Chromium 148 or Firefox 140 as a page read a finished stream.
So the server receives the same packets whether the page reads or not, and must give one answer for both. [The three possible answers](bugs/known-6-unread-by-a-page.md) are `Ok`, a hang, and a session that can never end.

A stream's `delivered` therefore means what it means for any peer: its transport has the bytes. A close never confirms a page, and `close_delivery` calls that `Unknown`. The count was not repeated on today's browsers.

## known-6: Firefox drops a stream

It is Firefox 140's bug. `testbed/known/cases/pages/second-server dropped` shows it with aioquic as the server, so with no code of ours. That opens six streams, 300 ms apart, and sees each acknowledged whole.
One read waits for the first stream, none for the next four, and five for the last. An earlier form of the script had the same results with bidirectional streams.

| Browser | Streams that the page got | With a read always waiting |
|---|---|---|
| Firefox 140.9 ESR, from conda-forge | **0 and 1** | all six |
| Firefox 157, from conda-forge | all six | all six |
| Chromium 156 | all six | not run |

So it is worse than we had written: once a stream has had to wait, even one that a read awaits is not given. Firefox 153 was not run.

## pages-4: a reloaded Firefox page finishes a cut upload

It is Firefox's bug. RFC 9000 3.1 ends a stream that is abandoned with RESET_STREAM, and Firefox 153 sends a FIN. [The traces](bugs/pages-4-firefox-reload.md) show the same frame, and no other, for
cut uploads and for whole ones that were followed by a reload. So a server that fails one fails the other. `testbed/known/cases/run pages-4` shows it. It was not run again for this note.

## known-8: quinn takes a stopped upload for delivered

It is quinn's bug. quinn 0.11.12 frees a finished stream at its last ACK, with the code of its stop, and `stopped()` then answers `None`. `quinn_forgets_a_stop_for_a_slow_task_whether_we_or_quinn_sent_it`
shows that the stop had arrived in time, and that quinn does the same against a quinn server. [No receiver can mend it](bugs/quinn-forgets-a-stop.md): to withhold the FIN's ACK for good stalls a sender that never resets, and any shorter time is a guess at its scheduler.

## known-14: a close that cannot confirm

**Fixed** by a third value: `close_delivery` is `Confirmed`, `Unknown` or `Incomplete`. `Closed { delivered }` stays a flag that says "confirmed", so no program breaks. A new type there would have broken every match on it, and a new variant would have changed matches in silence.

The review proposed that a drain confirm a member that has had every message. That is wrong: a task may publish a result after the drain has closed the connection, and then call `close`. `publish` cannot refuse, so `Ok` would confirm a lost message.
`a_close_after_a_drain_answers_only_for_a_member_that_had_left` plays that. So the value is `Unknown`.

A connection that passes through a take-over during such a close says `Incomplete`, since the record has one flag for both.

## partings-3: `ConnectionRef::close` and later messages

The review proposed to fix members' ends at the call for every close, which is [partings-1](bugs/partings-1-close-passes-a-queued-message.md) again, and lost a result in 53 of 60 runs.

**Tried, and taken back:** doing so only while no earlier message or closure is outstanding. A tester showed that `turn.handle().close(..)` and then `group.publish(..)` in `on_data` now lost that message, with `delivered: true`.
The rustdoc of 0.2.1 promises it. So `close` is as it was, and `close_with_members` is public, for a caller that wants the cut.

**The limit.** Let a thread queue a message, close, and publish S, and let the handler then publish R for that message. The log has S before R, and a member hears an unbroken run of the log. So it hears S, or misses R.
The close promises R, and no call may wait for the worker. Only the caller knows which it wants.

## known-15: a drain's time after a suspend

**Fixed.** The notice's packet now has an ACK. The client knows when it sent the packet that the ACK names, and the ACK says how long the server has had that. The rest of the time since then was spent on the way, in a modem or in a sleeping phone's socket. That needs no new frame, and no guess at a sleep.

**What is left.** The client keeps the times of its last four packets. If the ACK names an older one, or a server of 0.2.1 sends no ACK, it estimates as before, and is corrected a round trip later.

`on_draining` is still called once, as 0.2.1 promises, and `on_drain_hastened` tells of a shorter time. To call it again would run programs' last words twice, with no error to tell of the change.
