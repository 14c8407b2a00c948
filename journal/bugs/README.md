# Bugs, by subject

Each file is one bug: who found it, how it showed, its cause, the fix and its test. Every tester was a model. An ID names the part that was tested,
and `K` marks what the manual had admitted before. The subjects are taken from the titles' words, so look under a neighbour too.
[The known issues](../../README.md#known-issues) says which are still open.

## Browsers

- [A close confirmed bytes to a page that had closed first](close-crosses-a-pages-close.md)
- [A receive rate held back a session's own bytes](layers-bytes-waited.md)

## The cluster

- [A witness that joined too late](a-witness-that-joined-too-late.md)
- [Messages that a relay held back were published twice after an unanswered move](held-back-and-published-twice.md)
- [A late refusal left a group with two logs](late-refusal-of-another-log.md)
- [A gateway that was taken off the list got no forwarded packets](removed-gateway-gets-no-packets.md)
- [Members were lost while a cluster first formed](code-3-at-a-first-start.md)
- [400 gateways on a busy machine stayed out after an outage](large-cluster-stayed-out.md)

## Drains

- [deploys-2: a drain after a hand-over returned at once](deploys-2-a-drain-after-a-hand-over-returns-at-once.md)
- [A drain's close can overtake the confirmation of the last stream](drain-closes-on-the-last-fin.md)
- [A drain confirmed a member's FIN that never left](drain-confirms-a-member.md)
- [A drain that met an unanswered move](drain-during-a-move.md)
- [The checker timed a drain's grace by the wrong clock](drain-timed-by-two-clocks.md)
- [A drain waited for a reset that quinn never sends](drain-waits-for-a-reset.md)
- [A drained gateway came back](drained-unit-comes-back.md)
- [A short outage during a drain cuts a slow upload (halts-4)](halts-4-outage-in-a-drain-cuts-upload.md)
- [A drain's code did not reach a client in mid-handshake (handles-14)](handles-14-drain-code.md)
- [A drain cut transfers in full flow (handles-3, leads-2, closes-7)](handles-3-drain-cuts-transfers.md)
- [A drain in a `select!` loop never closed anything (handles-4)](handles-4-drain-starts-over.md)
- [A drain's close could be missed (K10)](K10-missed-drain-close.md)
- [leaves-1: a drain cut the upload of a phone that had just connected](leaves-1-drain-cuts-a-new-phones-upload.md)
- [leaves-3: an outage in a drain ends an upload that is a transfer only by its rate (open)](leaves-3-outage-ends-a-fast-upload.md)
- [A match with large messages holds a drain until its deadline (lines-1, partly fixed)](lines-1-match-holds-the-drain.md)
- [A drain cut uploads over slow links (moves-1, moves-2, moves-3)](moves-1-2-drain-cuts-slow-uploads.md)
- [`Server::drain` returned while a connection was between two workers (recorded-3)](recorded-3-drain-misses-moving.md)
- [`draining` gave the first drain's time after a second](stale-time-after-a-second-drain.md)
- [A candidate that waited behind a drain ended the failover](standby-ends-the-failover.md)
- [takeover-9: `drain` and `wait_idle` never returned after a hand-over](takeover-9-idle-after-hand-over.md)
- [watches-7: a close after a drain's confirmed a message and a FIN that never left](watches-7-close-after-a-drain.md)

## Take-overs and deploys

- [A successor that did not try again](a-successor-that-did-not-try-again.md)
- [adapters-1: a task that was storing counted as waiting for more](adapters-1-stale-waker.md)
- [adapters-2: any `save` of the sending half excused a reader that was still storing](adapters-2-ticks-excuse-a-reader.md)
- [adapters-3: a successor that hung in the hold stalled new reads for 10 s](adapters-3-hung-successor-stalls-readers.md)
- [adapters-4: a download server that saves on its sender could not be deployed under load](adapters-4-downloads-never-deploy.md)
- [adapters-5: a deploy lost what `stop_and_keep` had kept](adapters-5-kept-bytes-excused.md)
- [adapters-6: an echo by `copy` cannot be deployed while it is behind (open)](adapters-6-copy-forbids-deploys.md)
- [adapters-7: phones whose close crossed a stop made a roll-back fail](adapters-7-closing-phones-block-a-roll-back.md)
- [adapters-8: the record of erased secrets was not put back](adapters-8-record-of-erasure-not-put-back.md)
- [adapters-9: once one reader has saved, streams that save on their sender forbid deploys (open)](adapters-9-one-readers-save-forbids-deploys.md)
- [bounds-3: deploys kept a member on a slow path from being reset](bounds-3-deploys-spare-a-slow-member.md)
- [clientfixes-2: uploads in `recv_to_end` made take-overs fail](clientfixes-2-long-uploads.md)
- [clientfixes-9: a take-over amid `send_last` or `write_all` repeated bytes](clientfixes-9-send-last.md)
- [cuts-1, cuts-3, cuts-5: the first guard against tokio's adapters lost bytes itself](cuts-1-3-5-unsaved-readers.md)
- [cuts-8: a roll-back to ddf82da confirmed bytes whose stop was lost](cuts-8-roll-back-confirms-discarded-bytes.md)
- [deploys-1: a publication in the freeze closed the group's other members](deploys-1-a-publication-in-the-freeze-closes-the-room.md)
- [deploys-1: a hosted server that posted in every frame could not hand over](deploys-1-hosted-server.md)
- [deploys-2: a secret that a deploy retired stayed in phones' spare IDs](deploys-2-spare-ids.md)
- [deploys-3: a deploy that widened the window hung the connections that passed](deploys-3-a-wider-window-hangs-old-connections.md)
- [deploys-3 and recorded-1: the gateway dropped a room stream whose header was first offered after the close](deploys-3-recorded-1-late-header.md)
- [deploys-4: a relay found its receiver sealed](deploys-4-a-relay-finds-its-receiver-sealed.md)
- [deploys-4: a roll after a restored backup erases a secret in its grace](deploys-4-config-id-reused-in-grace.md)
- [deploys-5: what a failed or interrupted roll says and leaves](deploys-5-interrupted-roll.md)
- [deploys-5: parked readers waited for each other at a receive limit](deploys-5-parked-readers-wait-for-each-other.md)
- [deploys-5 (c): `--max-connections` had to cover the peak of a process long gone](deploys-5c-limit-of-connections.md)
- [deploys-6: dropping a hosted server in a take-over blocked for 10 s](deploys-6-hosted-drop.md)
- [deploys-7 and recorded-2: confirmed messages were lost after an abandoned freeze](deploys-7-abandoned-freeze.md)
- [deploys-8: a take-over after a restart dropped the rest of the replay of hints](deploys-8-replay-of-hints.md)
- [Each take-over gave a slow member its time again](deploys-9-strikes-restart.md)
- [A replica took itself for attached, and its home had no place for it](detach-crosses-a-hand-over.md)
- [disks-5: `--detach` blamed a keyring that came on standard input](disks-5-detach-and-standard-input.md)
- [edges-3: a take-over refused handshakes that had only just entered a hook](edges-3-refused-early-in-a-hook.md)
- [A deploy could not give a gateway its first keyring](first-keyring-in-a-deploy.md)
- [A hand-over lost its groups long after a cut had healed](half-open-idle-link.md)
- [halts-1: after a take-over on the handles, a close confirms what a stopped member never got](halts-1-take-over-forgets-stopped-member.md)
- [K6: a successor hears again of an end (not changed)](k6-an-end-told-twice.md)
- [K7: a take-over lost what an adapter had taken of a confirmed stream (narrowed)](k7-confirmed-and-unsaved.md)
- [K7: a take-over in the middle of `send_all` or `recv_to_end` went unnoticed](k7-in-the-middle-of-a-call.md)
- [K7, clientfixes-9: a take-over amid tokio's `write_all`, `read_exact` or `copy` repeated or lost bytes](k7-tokio-adapters.md)
- [K75, K76 and K37: a take-over on a busy host delays and refuses (open)](k75-long-freezes.md)
- [A kept scrape connection read 0 connections after a deploy](kept-scrape.md)
- [A group lost a last call's bytes in a deploy with 0.1.0](last-calls-with-0.1.0.md)
- [lasts-2: a last call that hangs keeps a crashed successor from being restarted](lasts-2-stuck-last-call-blocks-a-restart.md)
- [late-4: a roll-back to ddf82da confirms FINs that come in its freeze, for readers that it has failed](late-4-roll-back-confirms-fins-of-its-freeze.md)
- [leads-10: unread datagram outcomes vanished in a take-over](leads-10-datagram-outcomes.md)
- [leads-12: each take-over gave a removed secret a new grace](leads-12-new-grace.md)
- [leads-5: a deploy fails while other sockets come and go](leads-5-sockets-come-and-go.md)
- [leaves-4: `hand_over`'s callback came after 10 s although last offers were still owed](leaves-4-hand-over-outruns-last-calls.md)
- [ledger-1: after a take-over, `finish` was Ok on a closing connection for a FIN that never left](ledger-1-finish-while-closing.md)
- [ledger-2: a member that had left was given to each successor again](ledger-2-left-member-comes-back.md)
- [members-1, members-2: a take-over brings a dropped member back, and forgets one that is held](members-1-2-which-stopped-members-pass.md)
- [members-3: after an upgrade from ddf82da, a close confirms what a stopped member never got](members-3-upgrade-forgets-stopped-member.md)
- [members-4: a stopped member that had gone came back after a take-over](members-4-stopped-member-comes-back.md)
- [offers-1: a deploy tells the old application that good handshakes have failed](offers-1-good-handshakes-reported-as-failed.md)
- [offers-3: phones that close in their first round trip still make a roll-back fail (open)](offers-3-early-closes-block-a-roll-back.md)
- [offers-4: a tick's `save` still excuses a reader that was dropped (open)](offers-4-ticks-excuse-a-dropped-reader.md)
- [offers-5: after a hand-over, `publish_waiting` in an old task never returns (open)](offers-5-old-relay-tasks-never-end.md)
- [operator-14: an AF_XDP gateway with the documented locked memory could not be deployed](operator-14-locked-memory.md)
- [operator-6: a successor reported its predecessors' socket drops as its own](operator-6-inherited-drops.md)
- [record-1: a take-over's freeze lasts seconds beside a busy process](record-1-freeze-without-bound.md)
- [recorded-5: a successor exited on the metrics port of a dying gateway](recorded-5-metrics-port.md)
- [redeploys-1 and redeploys-2: refusing data for memory wedged honest senders](redeploys-1-2-refusal-wedges.md)
- [redeploys-3: past three quarters of the budget, a slow member slowed its room for good](redeploys-3-slow-member-short-log.md)
- [retest-5: where sock_diag is refused, no deploy can add workers](retest-5-no-sock-diag.md)
- [A connection had no tap after a take-over (seeds-4)](seeds-4-no-tap-after-take-over.md)
- [settles-1, settles-2: a deploy waited for the wrong unsaved readers](settles-1-2-whom-a-deploy-waits-for.md)
- [settles-3: a roll-back failed for good, over far phones or vanishing ones](settles-3-roll-back-never-commits.md)
- [signals-1: a deploy loses the upload of a task that has only taken `delivery()`](signals-1-delivery-future-lets-a-deploy-pass.md)
- [signals-2: a roll-back's longer freeze makes healthy phones fail over](signals-2-long-freeze-fails-phones-over.md)
- [signals-4: a reload was lost without /proc/uptime, and SIGHUP ended `--detach`](signals-4-small-signal-gaps.md)
- [sources-3: a successor with another boot clock stalled or lost every phone](sources-3-another-boot-clock.md)
- [starved-1: a successor that gives up shuts its copies down](starved-1-abandoned-successor-panics.md)
- [stored-1: a roll-back stranded a publisher that had stopped listening](stored-1-roll-back-strands-a-publisher.md)
- [takeover-1 and takeover-14: two successors at once lost uploads and saved state](takeover-1-two-successors.md)
- [takeover-10: any local user could block every deploy](takeover-10-other-users-calls.md)
- [takeover-11: a successor that was short of descriptors failed after the commit](takeover-11-short-of-descriptors.md)
- [takeover-12: a dozen phones that talked faster than they read made every deploy fail](takeover-12-full-rooms.md)
- [takeover-13: datagrams lost their IPv6 scope in a take-over](takeover-13-ipv6-scope.md)
- [takeover-15: held handshakes were taken for overload](takeover-15-held-handshakes.md)
- [A successor that hung in `on_taken_over` held everybody for 10 s (narrowed)](takeover-17-hung-hook.md)
- [takeover-2: a take-over answered valid Retry tokens with INVALID_TOKEN](takeover-2-retry-tokens.md)
- [takeover-3 and K5: a stream had another outcome after a take-over on the handles](takeover-3-stream-outcomes.md)
- [takeover-4: Ctrl-C to a waiting successor ended the whole gateway](takeover-4-interrupted-successor.md)
- [takeover-5 and operator-11: a take-over undid a confirmed reload](takeover-5-reload-undone.md)
- [takeover-6 and operator-7: a deploy could not move the metrics at their port](takeover-6-metrics-address.md)
- [takeover-7: a take-over copied shared bytes for each connection](takeover-7-shared-bytes.md)
- [takeover-8: a publisher that waited for room was never woken after a take-over](takeover-8-waiting-publisher.md)
- [tally-3: repeated deploys starve a full room's publishers](tally-3-deploys-starve-publishers.md)
- [turns-1: with `--take-over` and no predecessor, an expired cross-signature keeps a gateway down](turns-1-flag-keeps-gateway-down.md)
- [upgrades-1: a gateway confirmed a reload after it had handed over](upgrades-1-reload-after-the-hand-over.md)
- [upgrades-2: Ctrl-C did not call off `--take-over --detach`](upgrades-2-detached-deploy-not-called-off.md)
- [upgrades-3: dead routers of a multipath route stalled established phones](upgrades-3-multipath-dead-routers.md)
- [upgrades-4: a router on a device without ARP counted as dead](upgrades-4-router-without-arp.md)
- [upgrades-5: the manual left out two limits of a roll-back to ddf82da](upgrades-5-limits-of-a-roll-back.md)
- [A visit parked members of a group that had become small](visit-to-a-shrinking-group.md)
- [vouch-1: the hold before a freeze times other streams' reads out (open)](vouch-1-the-hold-times-reads-out.md)
- [vouch-2: the hold before a freeze overflows a fast sender's posts (open)](vouch-2-the-hold-overflows-posts.md)
- [watches-1, watches-2, watches-6, K7: a take-over lost what an adapter had taken, whenever it excused the reader](watches-1-2-6-unsaved-bytes-forbid-a-commit.md)
- [watches-1: a `delivery` that another task watched let a deploy lose requests](watches-1-watcher-excuses-a-reader.md)
- [watches-2: an answer that `Member::finish` had ended counted as open](watches-2-finished-member-counts-as-open.md)
- [watches-3: a take-over on the handles told an early stop at once](watches-3-take-over-tells-an-early-stop.md)
- [watches-4: `close` was `Ok` for bytes that a take-over's own reset had thrown away](watches-4-close-confirms-a-cut-stream.md)
- [watches-5: after an upgrade from ddf82da, `close` fails although all was delivered (open)](watches-5-upgrade-fails-a-close.md)
- [watches-6: a deploy lost a message that the phone's `close` confirmed](watches-6-close-confirms-an-unfinished-stream.md)
- [watches-8: a deploy threw away the confirmed, unread bytes of a connection that did not pass](watches-8-deploy-skips-the-last-offer.md)
- [watches-9: a peer's resets put off the end of a narrow path](watches-9-resets-put-off-the-verdict.md)

## Closes, stops and confirmations

- [acks-1: a close lost posted bytes while a quinn peer uploaded](acks-1-close-beside-an-upload.md)
- [acks-2: early answers cut a quinn phone's upload to a twelfth](acks-2-early-answers-slow-quinn.md)
- [acks-3: any peer's MAX_STREAM_DATA of 0 reset our stream](acks-3-limit-of-zero.md)
- [acks-4: two ends acknowledged each other's ACKs without end](acks-4-notices-never-end.md)
- [acks-5: four seeds failed two wrong rules on late ACKs](acks-5-two-rules-on-late-acks.md)
- [acks-6: a sender waited 250 ms for an ACK with its window open](acks-6-held-turns-swallow-the-prompt.md)
- [acks-7: under memory pressure a close stopped its peer for a gap of its own making](acks-7-close-evicts-its-own-gap.md)
- [callers-1: two ends that stopped hundreds of readers acknowledged nothing more](callers-1-many-stops-deadlock-acks.md)
- [callers-3: a stream that ended in standby lost its stop's code](callers-3-standby-loses-stop-code.md)
- [In C, CLOSED came before READABLE (clients-1, clients-8)](clients-1-closed-before-readable.md)
- [A dead server's connection ended as a clean close (clients-7)](clients-7-failover-closed-says-ok.md)
- [In C, a dial waited for the first poll, and an early close lost its code](clients-close-before-connected.md)
- [A turn's close refused posts that had succeeded](close-passes-queued-posts.md)
- [Withheld ACKs broke more than they mended (closes-1 to closes-6)](closes-1-to-6-withheld-acks.md)
- [`Turn::finish` went ahead of queued posts (confirm-1)](confirm-1-finish-passes-posts.md)
- [confirm-3: the examples dropped a closed player's last messages](confirm-3-examples-drop-last-lines.md)
- [confirm-4: a close said `Ok` although it cut a group's message](confirm-4-close-cuts-message.md)
- [A game server was told that a lost message was confirmed](confirmed-for-another.md)
- [A failover dialled again after the application's close (connectors-1, clientfixes-5)](connectors-1-failover-redials-after-close.md)
- [The h3 adapter's graceful close stopped the client's control streams (connectors-2)](connectors-2-h3-close-cuts-responses.md)
- [A panic in `on_handshake_failed` left a failover neither dialling nor stopped (connectors-9)](connectors-9-failover-wedged-by-panic.md)
- [core-2: one costly handshake stopped the idle TLS pool afterwards](core-2-costly-handshake-stops-the-pool.md)
- [Batches (GSO) that a host dropped were never noticed](dropped-batches.md)
- [An evacuation on the handles lost closed connections' messages](evacuation-leaves-tasks.md)
- [halts-2: another stack that reads slowly is taken for one that does not read](halts-2-steady-reader-is-stopped.md)
- [halts-3: stops that became needless in an outage ended the healed connection with NO_VIABLE_PATH](halts-3-needless-stops-end-a-healed-connection.md)
- [A closing end dropped datagrams uncounted (handles-12)](handles-12-closing-datagrams.md)
- [`close` was `Ok` for a FIN that never arrived (handles-2)](handles-2-close-without-fin.md)
- [`close` returned before the close had left (handles-9)](handles-9-exit-after-close.md)
- [handshake-1: one stranger's chain stops a worker for 3 s](handshake-1-costly-chain.md)
- [handshake-14: on a client, one handshake stops the other connections](handshake-14-client-worker-blocked.md)
- [K106: the generator accepts the end of an unconfirmed connection after an outage (no fault)](k106-unconfirmed-replacement.md)
- [Bytes that crossed a stop were confirmed (K2)](K2-close-crosses-stop.md)
- [K3: the memory budget discarded bytes that were acknowledged and unread](K3-unread-bytes-evicted.md)
- [After a suspend on Apple's systems or Windows, a dead connection was noticed late (K60)](k60-suspend-elsewhere.md)
- [A close's code was lost around the handshake (K9)](K9-code-around-handshake.md)
- [A closing peer breaks the send deadline (K90; cuts-2, cuts-4 and cuts-6)](K90-closing-peer-refuses.md)
- [late-3: `close` said `Ok` for a stopped member's last messages](late-3-close-after-a-stopped-member.md)
- [The ACK beside a close did not count for a packet that had been taken for lost](late-packet-before-a-close.md)
- [A failover's standby connection confirmed data, and was thrown away (leads-1, confirm-2)](leads-1-standby-confirms-data.md)
- [A dropped client answered its own close with a stateless reset (leads-4)](leads-4-reset-after-close.md)
- [The probe before a failover's dial ate `dial_timeout`, and far phones stopped resuming (mixes-3)](mixes-3-probe-eats-dial-timeout.md)
- [A narrow path that only ACKs crossed was kept for two idle timeouts](narrow-path-that-only-acks-cross.md)
- [operator-1: after a reload, `systemctl stop` killed the gateway](operator-1-stop-after-reload.md)
- [operator-12: with a hung key log, each reload stops a worker for 1 s](operator-12-hung-key-log.md)
- [overload-1: a member that stopped and then moved held its room for good](overload-1-moved-member.md)
- [overload-11 and K4: a close passed what a group owed, and said `Ok`](overload-11-K4-close-passes-group.md)
- [overload-12: phones that only sent were never taken for stopped](overload-12-talking-non-readers.md)
- [overload-2: a full room lost the last messages of a phone that closed](overload-2-last-words.md)
- [A page lost the last bytes of a close that reported success](page-loses-last-bytes.md)
- [quinn's `stopped()` can miss a stop](quinn-forgets-a-stop.md)
- [An ACK left without its stop, and quinn forgets a stop (recloses-1, recloses-2)](recloses-1-ack-without-stop.md)
- [Ticks stalled on a long path whose port changes each second (recloses-4, core-5)](recloses-4-long-path-changing-port.md)
- [A close that an outage held up lost the phone's last messages (record-2, K1)](record-2-close-stops-streams.md)
- [seeds-12: a path that narrowed just before confirmation left a client hanging](seeds-12-narrow-before-confirmation.md)
- [Reordered packets were dropped while others waited for a stop (seeds-3)](seeds-3-reordered-behind-a-stop.md)
- [A close confirmed the last messages of a member that had just been stopped (seeds-5)](seeds-5-leave-after-stop.md)
- [A session remembered every stream that was stopped as it opened](session-kept-stopped-streams.md)
- [sources-1: phones behind a small MTU keep an AF_XDP gateway from starting](sources-1-narrow-phones-stop-xdp.md)
- [stale-1: packets were withheld although fewer than 56 stops awaited their ACK](stale-1-places-of-needless-stops.md)
- [`harbor_async` dropped confirmed messages that came just as it stopped a slow member](stop-of-a-slow-member-drops-messages.md)
- [stops-1: a FIN stayed withheld after its stop had been acknowledged](stops-1-excuse-past-the-stops-ack.md)
- [stops-2: an early abort lost its code under loss](stops-2-early-abort-loses-its-code.md)
- [stops-3: FINs, resets and stops hung for good on a path under 1,200 bytes](stops-3-endings-on-a-narrow-path.md)
- [An end that kept being paused never acknowledged again (streams-6)](streams-6-acks-held-for-ever.md)

## Groups and rooms

- [Room that was kept for absent writers idled the path (core-3, core-4)](core-3-4-absent-writers.md)
- [A stream written with `send` starved beside a sibling's bulk (handles-1, streams-4)](handles-1-streams-4-turn-without-room.md)
- [K30: streams in loud halls waited over 3 s (shorter, and still open)](K30-loud-halls.md)
- [K37: a starved phone that kept moving ran out of connection IDs](K37-challenges-spend-the-ids.md)
- [A quiet phone's last ACK paid for only two challenges](K43-quiet-phones-last-ack.md)
- [leads-9: a short broadcast took memory for each member](leads-9-short-broadcast.md)
- [After `GroupLost`, a member's messages were acknowledged and dropped](lost-member-dropped-what-it-published.md)
- [overload-13: past half of the budget, an eager member had 0.3 s](overload-13-pressed-room.md)
- [overload-3: a join made a sweep skip members](overload-3-join-during-sweep.md)
- [overload-4: rooms' logs passed the memory budget for good](overload-4-logs-pass-budget.md)
- [overload-5: in a full room, loud members starved quiet ones](overload-5-loud-starve-quiet.md)
- [overload-7: members were reset for the lag that a busy worker had made](overload-7-reset-after-recovery.md)
- [overload-8: a member was reset for bytes that it was not owed](overload-8-own-lag.md)
- [A replacement under overload reset room streams](overload-loses-rooms.md)
- [A room stalled for good behind a place that nobody would use](places-kept-for-good.md)
- [A home that was killed and restarted held its rooms up for 2.5 s](restarted-home-holds-its-rooms.md)
- [A new address on a narrow path was challenged for two days (seeds-8)](seeds-8-narrow-new-path.md)
- [tally-1: an overloaded gateway drops a slow member's acknowledged messages](tally-1-slow-members-last-messages.md)
- [tally-2: past half of the memory budget, rooms on an overloaded worker stand still](tally-2-full-rooms-stand-still.md)

## Failover and silence

- [After a failover, what the new server sends first is late by a probe timeout (clientfixes-4)](clientfixes-4-standby-slows-first-data.md)
- [A failover never ended when every server rejected the client's certificate (clients-12)](clients-12-failover-ignores-rejected-certificate.md)
- [In C, a finished stream could fail with no error at the sender (clients-18)](clients-18-finished-stream-fails-in-silence.md)
- [A failover's unused dials spent the session ticket (clients-20)](clients-20-failover-spends-tickets.md)
- [A failover's end gave the wrong cause (clients-5)](clients-5-failover-ended-wrong-cause.md)
- [On a slow path with its first server dead, a failover never connected (clients-6)](clients-6-failover-never-connects.md)
- [A connection that fell silent in standby never said so (connectors-3)](connectors-3-silent-standby.md)
- [A failover's spare dial made a rebind fail (connectors-4)](connectors-4-spare-dial-blocks-rebind.md)
- [A false `on_silent` after a slow handshake](false-silence-after-a-slow-handshake.md)
- [A failover threw away a connection that nobody had taken (handles-7, clients-11)](handles-7-failover-drops-untaken.md)
- [A dead gateway's matches can take over 3 s to meet again (K77): rarer, and open](k77-matches-apart.md)
- [turns-5: a ticket for a revoked certificate ends a failover for good](turns-5-stale-ticket.md)

## Handshakes, TLS and secrets

- [A dial that was allowed a day ended after 18 hours with AEAD_LIMIT_REACHED](a-day-of-dialling.md)
- [callers-2: a ticket that held a large chain failed the next handshake](callers-2-large-tickets.md)
- [Freeing a finished stream lost what had been posted to it (clients-3, recorded-4)](clients-3-freed-stream.md)
- [disks-3: a frozen qlog directory or key log kept a gateway from starting](disks-3-frozen-diagnostics.md)
- [edges-1: a ticket for a client's old certificate failed its handshake, although it had renewed](edges-1-renewed-client-certificate.md)
- [handshake-10: near `connections_max`, abandoned handshakes have everybody refused](handshake-10-abandoned-fill-connections.md)
- [handshake-11: a hostile handshake takes 326 KB, against the stated 250](handshake-11-hostile-memory.md)
- [handshake-12: with 1,000 client roots, no client can connect](handshake-12-many-client-roots.md)
- [handshake-13: handshakes from addresses that answer no ARP stall every phone](handshake-13-unreachable-neighbours.md)
- [handshake-2: failed handshakes keep their places, and everybody is refused](handshake-2-failed-handshakes-linger.md)
- [handshake-3: a ClientHello whose second datagram is late passes the ration](handshake-3-late-hello.md)
- [handshake-4: with `from_rustls` or a hook, a flood starves the workers](handshake-4-pool-flood.md)
- [handshake-5, operator-3: a reload takes a chain whose upper issuer has expired](handshake-5-operator-3-expired-upper-issuer.md)
- [handshake-6: a resuming client accepts an expired server for ever](handshake-6-resumes-past-expiry.md)
- [handshake-6, the rest: the verifier inside `ClientTls::from_rustls` was not asked about a resumed session](handshake-6b-adopted-verifier.md)
- [handshake-7: a ticket passes a verifier that has begun to ask for certificates](handshake-7-switched-verifier.md)
- [handshake-8: `peer().certificates` gives certificates that nobody verified](handshake-8-unverified-chain.md)
- [handshake-9: one damaged datagram after a Retry ends a good handshake](handshake-9-damaged-retry-token.md)
- [A wait in the handshake was taken for the round trip (K42, K48, K43)](k42-waits-taken-for-round-trips.md)
- [K65: a start takes on a retired secret that its file still lists](k65-retired-secret-at-a-start.md)
- [lines-2: `poll_open_bi` never got a free stream once an `open_bi` had passed a forgotten waiter](lines-2-roll-call-not-resumed.md)
- [lines-5: the fallback from a refused ticket failed for a client chain of 16 to 32 KiB](lines-5-fallback-counts-the-chain-twice.md)
- [metrics-1: a holdout on a retired secret counted as a protocol violation](metrics-1-holdouts-count-as-errors.md)
- [operator-4: `keys roll` drops the keyring's ACL](operator-4-acl.md)
- [operator-8: two `keys roll` or `keys create` at once both succeed](operator-8-two-rolls-at-once.md)
- [A quinn phone got two key updates ahead, and was never heard again](peer-two-key-updates-ahead.md)
- [Resumed streams were offered one a turn](resumed-streams-one-a-turn.md)
- [sources-10: Handshake keys have no confidentiality limit](sources-10-handshake-key-limit.md)
- [sources-5: a container with the same user number was given the fleet's secret](sources-5-neighbouring-container.md)
- [sources-6: a reload takes the wrong issuer of a leaf signed with ECDSA and SHA-512](sources-6-wrong-issuer-with-sha512.md)
- [A stream that was resumed from every offer starved its connection (streams-2, streams-7)](streams-2-streams-7-busy-reader.md)
- [A connection timed out if its tunnel ends in the handshake](tunnel-ends-in-a-handshake.md)
- [turns-8: a `from_rustls` client whose connection is short loses its ticket](turns-8-short-connections-lose-tickets.md)

## Memory and overload

- [Past half of the budget, whole backlogs were offered at once](backlog-past-half-the-budget.md)
- [A finished backlog was offered 1,200 bytes at a time](finished-backlog-in-large-pieces.md)
- [A partition that was dropped under pressure spun for ever](partition-dropped-under-pressure.md)
- [A stream was given room, and its unread bytes only a round later](room-without-an-offer.md)
- [A tiny budget dropped a burst on a worker that was a moment late](a-tiny-budget-drops-a-burst.md)
- [`open_bi` starved tasks in line once the runtime was 10 ms late (clientfixes-1)](clientfixes-1-open-bi-starves.md)
- [core-6: the gateway keeps some 100 MiB after an overload (open)](core-6-memory-partly-kept.md)
- [Light flows that filled the socket starved the other classes](full-socket-starves-a-class.md)
- [Two kinds of half message keep newcomers out](half-messages-keep-newcomers-out.md)
- [K21: the gateway kept the memory that an overload took](K21-memory-not-returned.md)
- [K24, K26 and K27: streams waited over 3 s far past a worker's capacity](K24-K26-K27-stalls-past-capacity.md)
- [K28: under overload, a phone whose port kept changing got nothing](K28-port-changes-under-overload.md)
- [K29, K30, K34 to K36, K72 and K73: faults of earlier load runs (open)](K29-K30-K34-K36-K72-overload-runs.md)
- [A peer that reconnects dodges eviction (K63, a limit)](K63-reconnecting-peer.md)
- [K85 to K87, K92 and K99 to K101: promises and checks that were weakened after failing runs](K85-K101-weakened-under-overload.md)
- [late-1: small posts that were behind starved their siblings](late-1-late-posts-starve-siblings.md)
- [Heavy loss in a wide window ended an honest connection (leads-8)](leads-8-many-gaps.md)
- [lines-6: `poll_open_bi` starved a live `open_bi` behind a forgotten waiter](lines-6-poller-starves-open-bi.md)
- [Messages that fill the path starved their siblings (shares-3)](mixes-messages-starve-siblings.md)
- [overload-10: under memory pressure, our pause ended readers' streams](overload-10-paused-readers.md)
- [Echoes starved a tick of the same priority (overload-14)](overload-14-echoes-pass-the-line.md)
- [overload-6: a slow reader hid behind its own download](overload-6-slow-hider.md)
- [overload-9 and handles-6: a short pause reset readers of posts that kept up](overload-9-handles-6-short-pauses.md)
- [A gateway adopted a record that was larger than its memory budget](record-past-the-budget.md)
- [seeds-14: the budget's check passes the cap on events](seeds-14-budget-polls-for-hours.md)
- [A stream of large pieces starved beside small writers (streams-5)](streams-5-bulk-beside-small-writes.md)

## Paths, IDs and loss recovery

- [A connection that changed worker after a pause took the pause for a round trip](pause-unknown-to-a-sleeping-worker.md)
- [callers-4: a client with more than 16 servers never left a dead port](callers-4-seventeen-servers.md)
- [callers-5: a port that was blocked only outbound was not left](callers-5-port-blocked-outbound.md)
- [On a network with a smaller MTU a client changed port for ever (clients-10)](clients-10-refused-size.md)
- [`set_dials` during a dial skipped the new list's first address (clients-17)](clients-17-set-dials-skips-first.md)
- [PATH_CHANGED never came if the new network took over 3 s (clients-4)](clients-4-late-network.md)
- [A game that sent in every frame never found that its path had narrowed (clients-9)](clients-9-narrowed-path-unprobed.md)
- [core-1: a long line in `open_bi` collapsed, and lost its order](core-1-open-line-collapses.md)
- [A debt let a stream accept bytes that could not pass the repairs](debt-behind-repairs.md)
- [Dials kept a port whose flow had gone astray](dials-keep-their-port.md)
- [disks-2: with its log on a frozen disk, a killed gateway kept its port](disks-2-frozen-log.md)
- [edges-2: a dial that changed network during a slow hook said hello twice](edges-2-two-client-hellos.md)
- [One large post reset another stream (handles-10)](handles-10-large-post.md)
- [The h3 adapter turned h3's own 431 into a reset (handles-18)](handles-18-h3-431-reset.md)
- [A writer that was late for the first time lost its turn beside abandoned sends](hurried-turns.md)
- [A phone sent packets without end on a route that it did not use](ids-crowd-out-a-response.md)
- [A phone whose spare IDs were lost was not followed (K41, K45)](K41-K45-spare-ids.md)
- [Accepted bytes missed their deadline in small windows (K71)](K71-deadline-in-small-windows.md)
- [leads-6: idle connections to the metrics port use up the descriptors](leads-6-idle-metrics-connections.md)
- [leaves-2: a client that resets and retries its requests is never told of a narrow path](leaves-2-retries-hide-a-narrow-path.md)
- [lines-3 and lines-4: a lost connection kept the client's healthy one from a new socket](lines-3-and-4-rebinds-beside-a-lost-connection.md)
- [A poller of higher priority leaves half of a narrow path idle (mixes-1, open)](mixes-1-poller-idles-the-path.md)
- [A late tick is still reset beside 4 KiB sends, or posts that pile up (mixes-2, open)](mixes-2-late-tick-still-reset.md)
- [A move to a gateway that had just failed lost acknowledged bytes](moves-lost-with-their-bytes.md)
- [Connections moved to a gateway on another port, and long ones did not move](moves-to-another-port.md)
- [No probe ahead of plain stream data](no-probe-ahead-of-plain-data.md)
- [operator-2: on the wildcard address, a gateway starts with a sibling's number](operator-2-siblings-number.md)
- [operator-5: a frozen or restored state directory loses the hints, uncounted](operator-5-hints-lost-uncounted.md)
- [operator-9: a killed gateway keeps its port for seconds](operator-9-slow-death.md)
- [On a round trip of over 1.5 s an idle connection kept probing](probes-draw-probes.md)
- [A record waited a round trip for its link's window, and the phone timed out](record-waits-for-the-window.md)
- [A reliable reset ahead of its session loses its bytes](reliable-reset-ahead-of-session.md)
- [reloads-1: on a busy host, a gateway that had handed over lost its last log lines](reloads-1-leaving-gateway-loses-its-log.md)
- [A reset waited for the long read after a stall](reset-behind-a-long-read.md)
- [A reset lay behind noise that the checker took to be gone](reset-behind-old-noise.md)
- [retest-1: with `ip_nonlocal_bind`, every IPv6 address in the list is "ours"](retest-1-any-ipv6-address-is-ours.md)
- [Lower priorities waited for many round trips in a small connection window (seeds-10)](seeds-10-small-connection-window.md)
- [seeds-13: a timer ran after the idle timeout](seeds-13-timer-after-the-timeout.md)
- [seeds-15: a window below one datagram admits a byte a round trip](seeds-15-window-below-a-datagram.md)
- [seeds-16: reachability probes used up the whole bound on progress](seeds-16-reachability-probes-too-far-apart.md)
- [seeds-17: a request for an ACK waits for the pacer](seeds-17-ack-request-waits-for-the-pacer.md)
- [Three faults on paths that carry only small packets (seeds-2)](seeds-2-narrow-paths.md)
- [Accepted bytes missed their deadline around a loss (seeds-6)](seeds-6-deadline-beside-repairs.md)
- [Peers that read were reset for delays that were not theirs (seeds-7)](seeds-7-readers-reset.md)
- [Quick changes of address left the server without IDs](server-out-of-ids.md)
- [shares-2: a client's own rebinds spent its IDs, and ended the connection](shares-2-own-rebinds-spend-the-ids.md)
- [signals-3: a client that only listens to a slow tick keeps a port that is blocked outbound](signals-3-listener-keeps-blocked-port.md)
- [After `rebind`, the old network's window and round trip stayed (sources-2)](sources-2-new-socket-new-path.md)
- [A dial that changed network used one connection ID on both paths (sources-9)](sources-9-redial-keeps-its-id.md)
- [Below an MTU of 1,200, streams hung with no error (streams-8)](streams-8-path-too-narrow.md)
- [A listening phone stalled for 10 s after a change of address (streams-9, leads-7, K23)](streams-9-leads-7-mute-server.md)

## Streams' turns and deadlines

- [A connection's record forgot which stream had waited longest](line-forgets-its-order.md)
- [On `host_thread`, accepted bytes waited 2 to 6 times the deadline (clients-13, clientfixes-3)](clients-13-host-thread-pacer.md)
- [In C, an empty send cancelled WRITABLE (clients-2)](clients-2-empty-send-loses-writable.md)
- [`open_bi` hung with free streams, behind futures that nobody polled (handles-8)](handles-8-open-behind-unpolled.md)
- [A cancelled send waited for ever, and a polling one never did (leads-3, handles-15)](leads-3-handles-15-who-still-waits.md)
- [Among 1,500 busy streams, one of another priority fills a core (mixes-4, open)](mixes-4-one-priority-fills-a-core.md)
- [A tick that moved between machines followed their wall clocks](moved-ticks-and-wall-clocks.md)
- [AF_XDP's frames overtook a download that went on in small batches](ring-overtakes-small-batches.md)
- [The simulated phones could not hear the answer to their close](phones-deaf-to-their-closes-answer.md)
- [Two tests of AF_XDP failed in CI, and had passed here](two-flaky-tests-of-af-xdp.md)
- [Searches and dials that stuck on a dead route](routes-that-stick.md)
- [seeds-11: hundreds of tiny sends missed their deadline](seeds-11-headers-of-tiny-sends.md)
- [A tick that is late once is bulk for good (shares-1, fixed for small posts)](shares-1-late-tick.md)
- [shares-5: answers behind dead routers stalled established phones](shares-5-dead-routers.md)
- [`Turn::finish` went ahead of a writer's bytes (streams-1)](streams-1-finish-beside-writer.md)
- [A stream stalled while datagrams flowed, against a `receive_limit` (streams-3)](streams-3-kept-credit.md)
- [What a tester found in the new turns (turns-2, turns-3, turns-4, turns-6, turns-7)](turns-2-3-4-6-7-more-starvation.md)

## Operating a gateway

- [A whole backlog was offered in one call](backlog-offered-whole.md)
- [A gateway that was cut off one way held its phones (clients-15)](clients-15-heard-is-not-answered.md)
- [The demo blamed a living gateway for a phone that had died with another](demo-blames-a-living-gateway.md)
- [disks-1: a restart on a frozen disk replayed no hint](disks-1-frozen-restart.md)
- [disks-4: a gateway that was killed on a frozen disk kept its AF_XDP queues](disks-4-frozen-queues.md)
- [A full backlog was refused as `Other` (handles-11)](handles-11-backlog-refusal.md)
- [K103: the fleet lab's `frozen_disk` check was replaced on a guess](K103-frozen-disk-check.md)
- [K52: a killed gateway on a frozen disk kept its hints locked](k52-locked-hints.md)
- [operator-10: with a stuck log reader the gateway never exits](operator-10-stuck-log.md)
- [operator-13: `fleet` passes gateways that refuse every newcomer](operator-13-fleet-excuses-refusals.md)
- [operator-15: socket buffers capped at 4 MiB draw no warning](operator-15-capped-buffers.md)
- [operator-16: 192 workers do not start under 1,024 descriptors](operator-16-many-workers.md)
- [An evacuation gave up on a slow home because another gateway left](overtime-ended-by-a-stranger.md)
- [record-3: the gateway never echoed full-size datagrams](record-3-full-size-datagrams.md)
- [A refused socket option was fatal](refused-socket-option.md)
- [retest-2: jitter still excuses gateways that refuse everybody](retest-2-jitter-excuses-refusals.md)
- [A worker that ran as a task slept with a datagram in its socket](slept-on-datagram.md)
- [A supplied socket in an unexpected state spun, stalled or hung the client (sources-7, connectors-5, clientfixes-8)](sources-7-supplied-socket-states.md)
- [Going back to a kept socket left a portable worker polling (sources-8)](sources-8-portable-socket-used-again.md)
- [Any dying process let a gateway start without its AF_XDP queue](xdp-a-dying-process-excuses-a-start.md)

## The API, C and the rest

- [The checker's own faults, from 250,000 seeds and the planted bugs](checker-after-250000-seeds.md)
- [C and C#: settings during a dial were dropped, and C# passed bad text on](settings-during-a-dial.md)
- [Three ways to leave a task asleep (wake-ups-1 to 3)](wake-ups-1-3-tasks-left-asleep.md)
- [A seed that did not replay](a-seed-that-did-not-replay.md)
- [Four faults around the commit, found in the first fixes](around-the-commit.md)
- [audit-1: the audit took a dead connection's last offer for a sign of life](audit-1-last-offer-taken-for-an-arrival.md)
- [callers-6: waiting behind siblings was taken for a peer that does not read](callers-6-siblings-taken-for-a-paused-reader.md)
- [In C, a read said WOULD_BLOCK with bytes left (clients-14)](clients-14-would-block-with-bytes-left.md)
- [With the system's trust, `host_thread` started a thread that outlived the shutdown (clients-16)](clients-16-system-trust-threads.md)
- [Two misleading datagram statuses in C (clients-19)](clients-19-misleading-datagram-statuses.md)
- [`dial_any`'s handlers, and `admit` hooks, ran inside tokio (clients-21, handles-16)](clients-21-dial-any-in-runtime.md)
- [On the handles, a full queue refused the datagram that was to replace a stale one (connectors-6)](connectors-6-replaces-refused.md)
- [Any program that made a client crashed under valgrind (connectors-7)](connectors-7-valgrind.md)
- [On the h3 adapter, one cancelled response ended the connection (connectors-8)](connectors-8-h3-cancel-ends-connection.md)
- [cuts-9: a slow reader on the handles counted as paused](cuts-9-slow-readers-count-as-paused.md)
- [A connection that fell back to TCP went back to UDP on a new route](fallback-forgotten-on-a-new-route.md)
- [The ferry's page did not get nginx to work](ferry-behind-nginx.md)
- [`expires_after` did not count from the call (handles-13, clientfixes-7)](handles-13-datagram-expiry.md)
- [A host's waker that stepped the worker deadlocked `try_open_bi` (handles-17, clientfixes-6)](handles-17-stepping-waker.md)
- [A runtime that blocked again and again was never left (handles-5, K59)](handles-5-blocked-runtime.md)
- [With `host_thread`, the C client overflowed a stack of 64 KiB](host-thread-stack.md)
- [An idle link outlived its sibling by 30 s](idle-link-outlived-its-sibling.md)
- [K102: checks that passed with their fault planted](K102-checks-that-missed-their-faults.md)
- [K104 to K106 and K111: the excuses of the audit and of `moorline phones`](K104-K106-K111-excuses.md)
- [K108 to K114: tests that fail now and then](K108-K114-tests-that-fail-now-and-then.md)
- [A few datagrams in a million did not come back on loopback, uncounted (K13)](k13-datagrams-on-loopback.md)
- [K14: wrong or missing reports to operators](K14-wrong-reports.md)
- [tokio prints a panic if a worker is lent to a runtime without I/O (K18): open](k18-tokio-panic-printed.md)
- [A cut that took a quinn phone's first data cost its connection (K40, K44)](k40-first-data-cut.md)
- [The simulator's excuses, taken out one by one (K88, K89, K91, K93 to K97)](K88-K97-simulators-excuses.md)
- [A test of P5 let a wait of nearly 6 s pass (K98)](K98-lenient-sibling-test.md)
- [late-2: requests that are answered and dropped throttle a quinn phone](late-2-refused-requests-throttle-quinn.md)
- [leads-11: a panic in `on_taken_over` ended the whole service](leads-11-panic-after-commit.md)
- [lines-7: cancelling a long line of `open_bi` was quadratic](lines-7-mass-cancel-is-quadratic.md)
- [Connections were sent to a process that had left](moves-sent-to-a-process-that-leaves.md)
- [operator-17: three slips in the command line](operator-17-small-slips.md)
- [Bytes were sent again that were fresh, or had arrived (seeds-1)](seeds-1-needless-repeats.md)
- [An audit between steps made an idle worker drop a packet (seeds-9)](seeds-9-audit-between-steps.md)
- [sources-4: the manifests allow versions that do not compile](sources-4-older-dependencies.md)
- [A dial by TCP failed if its tunnel was cut before it opened](tunnel-cut-before-it-opens.md)
- [Messages that an unanswered move took along unread](unread-in-an-unanswered-move.md)
- [A new worker took the host's uptime for its first period](uptime-as-first-period.md)

## Found in 0.2.0, and in its fixes

`known` marks what that release had admitted. Some of these IDs were also used above, for other bugs.

- crush-1: [A burst of 5 s left an empty cluster refusing everybody for minutes](crush-1-burst-shuts-a-cluster.md)
- crush-2: [Six slow listeners kept every newcomer out](crush-2-slow-listeners-keep-all-out.md)
- crush-3: [Members under 1 KiB behind took the gateway to six times its budget](crush-3-slivers-pin-logs.md)
- endings-1: [`drop(recv); send.finish()` wedged a stream](endings-1-finish-behind-a-dropped-reader.md)
- endings-3: [A `discard` during a close stalled it](endings-3-discard-in-a-close.md)
- endings-4: [A quiet peer was never told of a dropped reader](endings-4-held-stop-had-no-timer.md)
- endings-5: [A stream forgot its second largest message](endings-5-second-largest-post.md)
- endings-6: [A close and its peer waited for each other over a caveat](endings-6-caveat-awaits-no-fin.md)
- endings-7: [A drain waited for a stream that had ended both ways](endings-7-drain-waits-for-a-kept-reader.md)
- engine-1: [a ferry's restart killed a C game](engine-1-sigpipe-kills-the-game.md)
- engine-2: [calls overran a fiber's stack if that was a local array](engine-2-fiber-within-its-thread.md)
- engine-3: [a long frame made a failover skip a healthy first server](engine-3-long-frame-skips-first-server.md)
- engine-4: [a suspend of over 30 s made a failover leave its healthy server](engine-4-suspend-leaves-healthy-server.md)
- engine-5: [DRAINING overstated its time by a long frame](engine-5-notice-that-waited.md)
- engine-6: [A hosted server with ten frames a second often could not hand over](engine-6-hosted-server-cannot-hand-over.md)
- freezes-1: [the fence for late posts lost more than it saved](freezes-1-to-7-the-fence.md)
- freezes-8: [after a roll-back, one late `finish` loses the posts behind it](freezes-8-late-finish-in-a-roll-back.md)
- guards-1: [empty fragments passed the ferry's rate](guards-1-empty-fragments.md)
- guards-2: [one address held 14,000 of a ferry's sockets](guards-2-unrun-tunnels.md)
- guards-3: [a slow certificate resolver stalled established tunnels](guards-3-resolver-on-the-ferrys-threads.md)
- guards-4: [a tunnel's TLS had no bound on chains](guards-4-tunnel-searches-any-chain.md)
- guards-5: [Streams ahead of a session's request passed the receive rate](guards-5-early-streams-pass-the-rate.md)
- guards-6: [A move passed the target's admission](guards-6-move-passes-admission.md)
- history-2: [a restarted gateway was told of its own absence as a fault](history-2-stale-word-of-a-cut.md)
- judges-1: [Two low newcomers and a rolling restart gave two clusters in a split](judges-1-restarted-judges-make-two-clusters.md)
- judges-2: [After a change with a bystander down, losing two judges put everybody out](judges-2-dead-bystander-keeps-the-quorum-high.md)
- judges-3: [A waiting twin hung rooms all over the cluster once judges restarted](judges-3-twin-hangs-rooms.md)
- judges-4: [Removing several gateways in a split gave two clusters for a second](judges-4-removal-outruns-leases.md)
- judges-5: [A link whose path narrowed hung its rooms for a minute](judges-5-narrow-link-hangs-rooms.md)
- keepers-1: [amid an upgrade, a cut between two keepers silenced their rooms](keepers-1-no-relay-amid-an-upgrade.md)
- keepers-2: [A detour outlasted its cut](keepers-2-detour-outlasts-its-cut.md)
- keepers-3: [an heir that was lost amid its succession forked the log](keepers-3-lost-heir-forks-a-log.md)
- keepers-4: [a keeper that cannot receive holds its rooms for over 2 s](keepers-4-deaf-keeper.md)
- known-1: [one fault lost a room's confirmed messages](known-1-one-copy-of-a-log.md)
- known-2: [a log and its senders were dropped by the clock](known-2-a-home-forgets-who-is-away.md)
- known-2: [A gateway that reached no home for a minute gave up its messages](known-2-replica-gives-up-after-a-minute.md)
- known-3: [a killed gateway loses what it has acknowledged](known-3-acknowledged-then-killed.md)
- known-5: [A take-over from 0.1.0 could lose a last call's bytes](known-5-take-over-with-0.1.0.md)
- known-6: [`delivered` is `Ok` for bytes that a page never gets](known-6-unread-by-a-page.md)
- known-7: [Newcomers that were cut off formed a second cluster (K7, W5)](known-7-newcomers-found-a-second-cluster.md)
- known-10: [A lone FIN that crossed a lost stop was confirmed](known-10-fin-crosses-a-lost-stop.md)
- known-15: [A second drain was not announced](known-15-second-drain-untold.md)
- known-16: [Stops kept a narrow path from being given up](known-16-stops-hide-a-narrow-path.md)
- known-20: [A target that was only paused ended the connections on their way to it](known-20-paused-target-ends-moves.md)
- known-21: [A phone got no reset if its new gateway died before it had settled](known-21-no-reset-after-an-answered-move.md)
- known-49: [Accepted bytes left late beside many stopped streams](known-49-split-ack.md)
- known-53: [A pause in a path's validation was taken for its round trip](known-53-pause-in-a-path-validation.md)
- known-61: [A probe had a quarter of a late flight sent again](known-61-probe-gives-up-a-late-flight.md)
- ledgers-1: [rooms that fill a home's uplink stop its own phones](ledgers-1-links-starve-phones.md)
- ledgers-2: [After a deploy, abandoned handshakes no longer made way](ledgers-2-inherited-handshakes-keep-their-places.md)
- ledgers-3: [answers to abandoned handshakes stall established streams](ledgers-3-answers-fill-the-uplink.md)
- ledgers-4: [A member that moved heard nothing until its room's whole backlog had passed](ledgers-4-mover-waits-out-the-backlog.md)
- mends-1: [A turn's `join` or `finish` fell behind a queued close](mends-1-join-falls-behind-a-close.md)
- mends-2: [after a HelloRetryRequest the resolver ran on the ferry's own threads again](mends-2-second-hello-on-the-ferrys-threads.md)
- mends-4: [an early stream lost its reliable bytes if its reset shared a packet with a new stream](mends-4-reset-beside-a-new-stream.md)
- mends-5: [One byte from a stranger kept a game server from finishing its evacuation](mends-5-stranger-holds-a-game-server.md)
- moves-1: [A full gateway destroyed its own connections when their move was refused](moves-1-full-source-loses-refused.md)
- moves-2: [A rolling deploy stranded phones that had no signal](moves-2-stale-note-strands-phones.md)
- moves-4: [A connection that was adopted as its listener stopped was never accepted](moves-4-adopted-after-accept-ended.md)
- moves-5: [An evacuation offered its phones only to a sibling that refused them](moves-5-evacuation-ignores-room.md)
- moves-6: [An evacuation drained movable phones before its sweep had come to them](moves-6-evacuation-gives-up-early.md)
- moves-7: [After `Listener::stop`, an evacuation moved nobody](moves-7-stop-then-evacuate.md)
- moves-8: [Each failed try of a move lifted the receive rate](moves-8-failed-tries-lift-receive-rate.md)
- moves-9: [A connection followed its packets after `move_to_gateway`](moves-9-chosen-gateway-forgotten.md)
- moves-11: [A source went on sending connections to a dead target](moves-11-moves-go-on-to-dead-target.md)
- moves-12: [A listener whose backlog was full pulled phones from its siblings](moves-12-full-backlog-adopts.md)
- moves-13: [A full gateway invited and refused the same phones for ever](moves-13-endless-refusals.md)
- moves-14: [A member with no shared address made every evacuation take its whole timeout](moves-14-game-server-holds-up-exit.md)
- moves-15: [After an unanswered move both gateways stored the same bytes](moves-15-unanswered-move-stores-twice.md)
- moves-16: [Unanswered records came back in the instant of the exit](moves-16-last-calls-at-the-deadline.md)
- old-wish: [A handler's wish kept its connection out of an evacuation](old-wish-holds-up-an-evacuation.md)
- ops-1: [Turning a fleet into a cluster stopped rooms on each converted gateway](ops-1-becoming-a-cluster-stops-rooms.md)
- ops-2: [A gateway whose machine lacked its shared address adopted phones](ops-2-target-lacks-the-address.md)
- ops-4: [Removing a node by a rollout put the whole cluster out](ops-4-rollout-with-a-shorter-list.md)
- ops-5: [A replacement's packets were forwarded to the old machine](ops-5-replacement-at-another-address.md)
- ops-6: [a reload took a chain in which nothing had issued the leaf](ops-6-foreign-issuer.md)
- ops-7: [`top --once` called a gateway down during a good deploy](ops-7-top-in-a-deploy.md)
- ops-8: [The manifest's pods could not start with lists that the gateway reads](ops-8-manifest-misreads-the-list.md)
- ops-9: [`--json` on a full disk left an empty file and status 0](ops-9-result-on-a-full-disk.md)
- ops-10: [`phones`, `fleet` and `demo` panicked on their output](ops-10-println-panics.md)
- ops-11: [the manual's check before each step of a roll could never pass](ops-11-check-before-a-rolls-step.md)
- ops-12: [a gateway that a script had started outlived `phones`](ops-12-gateway-outlives-phones.md)
- ops-13: [Links were dialled at old addresses after a reload](ops-13-reloaded-addresses-never-reach-links.md)
- ops-14: [an idle gateway reported its last queue delay for ever](ops-14-idle-gateway-stays-late.md)
- ops-15: [A gateway that came back without its cluster reset connections that it had moved away](ops-15-going-back-resets-moved-phones.md)
- pages-1: [a tunnel that worked only downwards was kept for good](pages-1-half-dead-tunnel.md)
- pages-2: [two cancelled downloads stall a Firefox session](pages-2-firefox-cancels.md)
- pages-3: [one empty datagram deafens a Chromium page](pages-3-empty-datagram.md)
- pages-4: [a reloaded Firefox page's cut upload reads as finished](pages-4-firefox-reload.md)
- parked-2: [After an abandoned freeze no stream was ever resumed again](parked-2-gates-stay-shut.md)
- parked-3: [`Member::finish` in the freeze was lost](parked-3-members-finish-in-the-freeze.md)
- parked-4: [`is_complete` was true although a backend never got the last calls' records](parked-4-complete-but-lost.md)
- parked-5: [A deploy that failed in its last step ended connections](parked-5-failed-deploy-ends-connections.md)
- parked-6: [A setting in the freeze cost a parked connection](parked-6-settings-in-the-freeze.md)
- parked-7: [Newer work got 0.9 s, not 1 s](parked-7-newer-work-gets-its-second.md)
- parked-8: [A deploy of a busy server delivered posts twice, and dropped others](parked-8-posts-twice.md)
- parked-9: [An empty post gave `Gone` while posts still followed](parked-9-empty-post-gone.md)
- post-ahead: [A post from `on_stream_opened` went ahead of WebTransport's prefix](post-ahead-of-an-openers-prefix.md)
- queues-1: [with a home on 0.2.0, one slow member throttled its room](queues-1-old-home-spares-a-slow-member.md)
- rooms-1: [A finished member that moved was reset with code 0](rooms-1-finished-mover-is-reset.md)
- rooms-2: [A home that was short of memory heard only a gateway's oldest member](rooms-2-short-home-hears-one-seat.md)
- rooms-3: [A cut's 60th second dropped messages that had waited only seconds](rooms-3-minute-drops-young-messages.md)
- rooms-4: [One cut link failed new rooms on every gateway](rooms-4-one-cut-link-fails-rooms.md)
- rooms-5: [A home's pause had members that keep up reset as too slow](rooms-5-paused-home-resets-members.md)
- rooms-6: [A burst reset a cluster group's only member](rooms-6-burst-resets-the-only-member.md)
- rooms-7: [Past half of the budget, a cluster room's first nine publishers shut out the others](rooms-7-first-publishers-shut-out-the-rest.md)
- rooms-8: [One message of 200 MiB stopped every room on its link for 15 to 19 s](rooms-8-long-message-stalls-a-link.md)
- rooms-9: [A member's FIN overtook a message that its own task had published](rooms-9-fin-overtakes-a-message.md)
- rooms-10: [The gateway threw away acknowledged messages of a member that got code 3](rooms-10-code-3-drops-acknowledged.md)
- rooms-11: [Gateways with two links gave code 3 after 7.8 s](rooms-11-late-code-3.md)
- rooms-12: [After a shutdown, `Publisher::confirmed` hung for a minute](rooms-12-confirmed-hangs-after-shutdown.md)
- rooms-13: [With no fault, one move in a few hundred gave a member code 3](rooms-13-move-loses-its-place.md)
- rooms-14: [A cluster's large room waited 1 s for credit, and not 3](rooms-14-hall-resets-early.md)
- rooms-15: [A slow member that moved just as it was cut off was never reset](rooms-15-cut-off-member-moves-untold.md)
- routes-1: [short-lived tunnels left a gateway mute for good](routes-1-short-tunnels.md)
- routes-2: [a close did not follow a phone to its new tunnel](routes-2-close-misses-new-tunnel.md)
- routes-3: [`route()` named the old network for good after a move](routes-3-stale-route.md)
- routes-4: [a failover on TCP ended a living connection after an outage](routes-4-failover-on-tcp.md)
- routes-5: [streams on TCP stood still for over 4 s after an outage](routes-5-outage-on-tcp.md)
- routes-6: [a dial was given the failure of an earlier look-up on a dead network](routes-6-hung-look-up.md)
- routes-7: [one dial's verifier stopped all of a client's tunnels](routes-7-verifier-stops-tunnels.md)
- routes-8: [a dead second network failed every dial by a slow tunnel](routes-8-slow-route-dial.md)
- routes-9: [a phone with several routes could not wait for a slow certificate hook](routes-9-slow-hook-dial.md)
- routes-10: [a tunnel with the UDP socket's port number was answered by UDP](routes-10-same-port-number.md)
- routes-11: [a socket was replaced under a connection that only listened](routes-11-socket-closed-under-listener.md)
- routes-12: [a listener on a listed network was deaf after joining another Wi-Fi](routes-12-relisted-network.md)
- routes-13: [a connection never returned to a route with a round trip of over 500 ms](routes-13-slow-return.md)
- routes-14: [on TCP, a program that awaited `close` and exited left its server untold](routes-14-exit-after-close.md)
- runbooks-2: [A reload took a list that the next start refused](runbooks-2-reload-takes-a-list-without-the-gateway.md)
- runbooks-3: [a ferry stays ready while its gateway leaves](runbooks-3-ferry-stays-ready.md)
- runbooks-5: [a cluster that stopped as a whole lost its last messages](runbooks-5-all-gateways-stop.md)
- runbooks-damaged: [A moved member's damaged record kept a worker spinning](runbooks-damaged-place-spins-a-worker.md)
- specs-2: [every tunnel panicked with `from_rustls` on our own provider](specs-2-own-provider-panics-on-tcp.md)
- specs-3: [behind a firewall that passes only handshakes, TCP was never used](specs-3-udp-cut-after-the-handshake.md)
- specs-4: [a route that dropped full datagrams was kept until the connection ended](specs-4-narrow-route-is-kept.md)
- specs-6: [a dial failed because AAAA was never answered](specs-6-unanswered-aaaa.md)
- specs-7: [a connection knew only one address of the other IP version](specs-7-one-address-of-the-other-version.md)
- specs-8: [a tunnel's `Host` named the default port](specs-8-host-names-port-443.md)
- specs-9: [a ferry on `[::]` refused IPv4 under `bindv6only`](specs-9-ferry-without-ipv4.md)
- studio-1: [the guide's gateway dropped chat that `close` had confirmed](studio-1-guide-drops-last-words.md)
- studio-2: [A phone whose requests overlap was never moved](studio-2-busy-phones-never-move.md)
- studio-3: [`Listener::drain` returned while tasks held confirmed purchases](studio-3-drain-exits-before-the-store.md)
- studio-4: [An evacuation confirmed requests until 200 ms before it told the process to exit](studio-4-evacuation-confirms-to-the-end.md)
- studio-5: [An evacuation handed phones to a server that never accepts](studio-5-game-server-swallows-phones.md)
- studio-6: [the guide's room held a phone that had left it](studio-6-guide-holds-a-leaver.md)
- studio-7: [the guide's login timeout ended a failover for good](studio-7-login-ends-a-failover.md)
- studio-8: [an example confirmed lines that it had dropped](studio-8-relay-confirms-dropped-lines.md)
- studio-9: [the manual's `Tally` never ended a stream](studio-9-tally-never-finishes.md)
- studio-10: [A task that stayed behind was told "the connection was abandoned"](studio-10-replaced-reads-as-abandoned.md)
- tracks-1: [A turn's `writer`, `finish`, `join` and `close` broke one thread's order](tracks-1-turns-reorder-queued-calls.md)
- tracks-2: [A member got, behind its greeting, what its own task had published before it joined](tracks-2-member-hears-the-past.md)
- tracks-3: [One task's messages to a cluster group arrived as 0, 2, 4, 1, 3, 5](tracks-3-one-tasks-messages-swap.md)
- tracks-4: [After a cut, a member got a clean FIN without what a neighbour had said 2 s before](tracks-4-fin-passes-a-neighbour.md)
- tracks-5: [`close` was `Ok` although a member never got what was published just before it](tracks-5-close-ok-without-the-result.md)
- tracks-6: [After a stop, a session was aborted with its confirmed streams unread](tracks-6-drain-drops-early-streams.md)
- tracks-7: [A replaced process deadlocked in its amendment](tracks-7-amendment-deadlock.md)
- tracks-8: [A finished member that moved was sent a local group's messages](tracks-8-mover-hears-a-local-group.md)
- tracks-9: [After an unanswered move both gateways read the same datagrams](tracks-9-datagrams-read-twice.md)
- tracks-10: [Late posts reset a reader that kept up](tracks-10-late-posts-overflow.md)
- tracks-11: [Memory pressure discarded bytes that were readable](tracks-11-overflow-emptied-the-inbox.md)
- tracks-12: [Going back from a failed change of the list left everybody out](tracks-12-going-back-stays-out.md)
- tracks-13: [A cut of 25 s gave up a game server's messages, although their home lived](tracks-13-cut-gives-up-a-game-server.md)
- tracks-14: [the guide's login refused a good token, and dropped the message behind it](tracks-14-login-drops-messages.md)
- tracks-17: [A drain cut an upload whose prefix was late](tracks-17-drain-cuts-a-late-prefix.md)
- tracks-18: [A short evacuation offered everybody to a target that was cut off](tracks-18-evacuation-aims-at-cut-target.md)
- web-1: [`Turn::written` counted WebTransport's prefix](web-1-written-counts-the-prefix.md)
- web-2: [A close starved a writing page of ACKs](web-2-close-starves-a-page.md)
- web-3: [An uploading page's close never arrived](web-3-pages-close-behind-a-full-window.md)
- web-4: [one session grew a server without limit](web-4-ended-streams-lose-their-slots.md)
- web-5: [A refused unidirectional stream was offered and confirmed](web-5-refused-stream-offered.md)
- web-6: [A stream's prefix was read as the page's first bytes](web-6-prefix-that-fills-a-gap.md)
- web-7: [A drain gave a far page "Connection lost" in place of its code](web-7-close-on-the-capsules-heels.md)
- web-8: [A page with paused downloads got no close code](web-8-no-credit-for-the-capsule.md)
- web-9: [A change of the balancer failed handshakes (web-9, moves-10, history-1)](web-9-rehash-splits-a-hello.md)
- web-10: [Chromium failed to open streams below the limit](web-10-slots-kept-from-a-browser.md)
- web-11: [a reliable reset ahead of the request lost its bytes](web-11-early-reliable-bytes.md)

## Found or mended after the first cures of 0.2.0

- [W16: three promises had been deleted](W16-three-deleted-promises.md)
- [asides-1: a one-way cut of both keepers lost acknowledged messages](asides-1-mute-keepers.md)
- [asides-2: the stop for a message in doubt discarded acknowledged ones that were unread](asides-2-stop-discards-unread.md)
- [asides-3: two kinds of mover still passed their neighbours' messages](asides-3-joiner-overtakes.md)
- [asides-4: after both keepers were away, a phone that joins again hears its own old message](asides-4-rejoiner-hears-itself.md)
- [A judge's pause made a judge of a newcomer that only its list had](asides-5-pause-enforces-a-list.md)
- [asides-6: the place kept for a move's dead target stopped its room](asides-6-kept-place-stalls-a-room.md)
- [budgets-2: an idle gateway refused good dials for its uplink](budgets-2-idle-gateway-refused-dials.md)
- [A dial by TCP timed out on a tunnel that worked](checks-1-no-hello-by-a-new-tunnel.md)
- [A watch takes longer than the manual says if only the way up dies (open)](checks-2-gap-with-a-dead-way-up.md)
- [A cluster could not be turned back into a fleet](cluster-back-to-a-fleet.md)
- [A crowd's pool spent time on refused handshakes](crowd-179951311900002-refused-jobs-took-time.md)
- [dials-1: a late AAAA record cost a connection IPv6 for good](dials-1-late-aaaa.md)
- [dials-2: a suspend of 15 to 30 s beside a restart parted a match](dials-2-short-suspend-parts-a-match.md)
- [dials-3: a client with frames of over half a second never told of a dropped reader](dials-3-long-frames-hold-a-stop.md)
- [dials-4: a turn's FIN passed the posts behind a queued close](dials-4-finish-passes-posts.md)
- [dials-5: a join that waited for a post had not taken its stream](dials-5-queued-join-is-passed.md)
- [dials-7: with long frames, a failover spent 10 s on each dead server](dials-7-long-frames-keep-a-dead-server.md)
- [dials-8: a gateway's pause cost a phone its healthy tunnel](dials-8-pause-costs-a-tunnel.md)
- [dials-9: a stop just after a reliable reset leaked its bytes in the count of memory](dials-9-stop-leaks-held-bytes.md)
- [dials-10: a phone on TCP that only listened waited for the ferry's backoff](dials-10-listener-waits-for-tcp.md)
- [dials-11: a phone had no ID left to leave a route that drops large datagrams](dials-11-new-ids-in-full-packets.md)
- [A server's death in a handshake kept dials on the metered network for ten minutes](dials-stay-off-a-good-network.md)
- [frames-1: a phone whose radio woke late left a healthy gateway](frames-1-late-radio-leaves-a-healthy-server.md)
- [frames-2: loss behind a ferry still cost a phone its only good tunnel](frames-2-loss-costs-a-tunnel.md)
- [known-1: a fault that took both keepers lost phones' messages, although nobody died](known-1-both-keepers-away.md)
- [known-1: every keeper dropped its copy, each thinking that another had gone on](known-1-gone-is-not-went-on.md)
- [known-1: a successor dropped a log that an absent gateway had published to](known-1-reader-unknown-to-a-successor.md)
- [known-2: a log that was being dropped took a message, and one cut lost it](known-2-log-dropped-as-unread.md)
- [known-2: acknowledged messages on a gateway that was cut off went unheard](known-2-unheard-after-a-cut.md)
- [A fresh start beside a running cluster gave two, with no split at that time](known-7-fresh-start-beside-a-cluster.md)
- [After a kill, both gateways could act on one saved state](known-9-both-gateways-act-on-a-state.md)
- [K11 and K13: a lost close took its code and its last ACK with it](known-11-outage-covers-a-close.md)
- [A target that stayed dead held its source's exit for ever](known-20-dead-target-holds-an-exit.md)
- [A start gave a retired secret its powers back for two minutes](known-34-start-revives-a-retired-secret.md)
- [known-41: 125,000 phones of one worker changed network, and streams stalled](known-41-mass-move-on-one-worker.md)
- [known-42: members of loud halls waited three rounds](known-42-members-of-loud-halls.md)
- [A full memory budget ended established streams](known-44-full-budget-ends-streams.md)
- [known-51: among hundreds of streams that polled `try_send`, one waited 15 s](known-51-pollers-starve.md)
- [ops-3: each deploy of a cluster of two lost every room](ops-3-deploy-of-two.md)
- [Tasks that read their streams in order hung on a full budget](readers-in-order-hang-on-a-full-budget.md)
- [A member that had stopped was not reset in time](room-seed-stopped-member-not-reset.md)
- [A simulated cluster never healed](seeds-18-dropped-majority.md)
- [Gateways stayed out while lists were one gateway apart](seeds-19-out-amid-a-push.md)
- [shifts-1: a second signal dropped acknowledged messages, and the gateway exited with 0](shifts-1-second-signal-hides-loss.md)
- [The hold on resets was lost by a take-over, a full disk or another address](shifts-2-hold-on-resets-is-lost.md)
- [shifts-3: a leaving gateway could not be told that a dead sibling was off the list](shifts-3-leaver-refuses-reload.md)
- [shifts-4: when all gateways stopped, those without links left at once and put the rest out](shifts-4-leavers-without-links.md)
- [A restart began a retired secret's grace again](shifts-5-restart-renews-a-grace.md)
- [shifts-6: a gateway that never had a room said that it owed logs](shifts-6-exit-blames-logs.md)
- [tallies-1: a move reordered one gateway's messages](tallies-1-mover-overtakes.md)
- [tallies-2: after a move, a FIN passed a neighbour's earlier message](tallies-2-fin-after-a-move.md)
- [tallies-3: after a cut of two minutes a gateway gave up acknowledged messages](tallies-3-long-cut-drops-messages.md)
- [tallies-4: a new member heard what its gateway had confirmed before it joined](tallies-4-newcomer-hears-the-past.md)
- [tallies-5: a pause of a move's target gave the member code 3](tallies-5-paused-target-resets-a-member.md)
- [tallies-6: an added gateway that was cut off for two minutes gave up acknowledged messages](tallies-6-added-gateway-is-forgotten.md)
- [Harsh seeds of moves let any connection end](W25-moves-excused-every-phone.md)
- [The line for memory stood still for good](budgets-3-line-for-memory-stands-still.md)
- [A move to a gateway that was being added did not outlast its pause](known-20-paused-newcomer.md)
- [A list that dropped both of two judges came into force beside a proxy's holder](pairs-1-holder-beside-a-new-list.md)
- [A slow verifier has phones drained in an evacuation](pairs-2-verifier-waits-for-a-thread.md)
- [A reader was reset while only our budget held it back](reader-reset-for-our-share.md)

## Found or mended after the second cures of 0.2.0

- [A replacement that started with the old list still gave two clusters](benches-1-replacement-with-the-old-list.md)
- [An upgrade put everybody out if one list named the machines by other addresses](benches-2-upgrade-with-other-addresses.md)
- [A list that grew a cluster of one took over 3 s to come into force](benches-3-growing-from-one.md)
- [A busy TLS pool had phones drained that had no certificate to judge](benches-4-busy-pool-drains-moves.md)
- [After an upgrade with one gateway down, replaced judges gave two clusters again](benches-5-upgrade-with-one-down.md)
- [A cluster of one went out when a reload changed its address](benches-6-only-judge-changes-address.md)
- [SIGUSR2 could overtake a SIGHUP, and the word was lost](benches-7-word-overtakes-the-reload.md)
- [A dial on TCP alone could fail across its ferry's restart](dial-across-a-ferrys-restart.md)
- [A close was `Ok` without a message that another gateway had confirmed before it](diaries-1-close-passes-a-confirmed-message.md)
- [A new member can hear a message that another gateway had confirmed before it joined](diaries-2-joiner-hears-a-confirmed-message.md)
- [diaries-4: a mover's later message passed a neighbour's FIN](diaries-4-mover-passes-a-fin.md)
- [A member with unread bytes was never told that its message was in doubt](doubt-without-a-stop.md)
- [A member that did not move after all lost its messages in doubt](doubts-of-a-member-that-stays.md)
- [handsets-1: a loss failed a handshake with a server's chain of over 32 KiB](handsets-1-loss-fails-a-long-chain.md)
- [An upload that outranked a tick got 700 bytes a frame](handsets-2-priority-throttles-a-poller.md)
- [handsets-5: a ferry's restart ended in a storm of redials](handsets-5-redial-storm.md)
- [heirs-3: a message was heard twice amid an upgrade](heirs-3-orphan-amid-an-upgrade.md)
- [known-1: phones' messages were lost if one keeper died while the other was away](known-1-one-keeper-dies.md)
- [A judge that was replaced while it was only cut off gave two clusters](known-7-replaced-judge.md)
- [known-31: one stranger keeps every newcomer out](known-31-one-network-keeps-newcomers-out.md)
- [A test's move was refused just after its cluster had formed](move-crosses-a-first-inquiry.md)
- [partings-6: a mover's forerunners kept a gateway with no home from exiting](partings-6-forerunners-hold-an-exit.md)
- [The steps for Kubernetes gave two clusters if all nodes were replaced at once](quorums-2-kubernetes-steps-replace-all-nodes.md)
- [The README's advice to restart the judges left the cluster out](quorums-3-readme-said-restart-the-judges.md)
- [radios-1: a sleep at a handshake's end made a failover leave a healthy gateway](radios-1-sleep-at-a-handshakes-end.md)
- [radios-2: a network that came back in a failover's first round cost it a healthy gateway](radios-2-outage-ends-in-mid-round.md)
- [radios-3: an outage in a tunnel's handshake stalled streams past P5's bound](radios-3-outage-in-a-tunnels-handshake.md)
- [radios-4: an outage that ended in a reset cost a failover its healthy gateway](radios-4-reset-in-mid-round.md)
- [A dead gateway that was taken off the list just after it had entered was awaited for ever](removed-just-after-it-entered.md)
- [A first start never ended while two gateways listed one more judge](seeds-20-first-start-amid-a-new-judge.md)
- [A dial that began just after a pause lasted as much longer](seeds-21-dial-after-a-pause.md)
- [Gateways that were added with a list that had none of the judges in force never entered](stewards-2-newcomers-lack-the-judges-addresses.md)
- [The recovery from a lost majority waited for itself](stewards-3-recovery-restart-never-ends.md)
- [One malformed move record stopped every tick on its target](stewards-4-malformed-tick.md)
- [surges-2: with a receive rate, a gateway's own backlog still ends connections](surges-2-receive-rate-ends-a-backlog.md)
- [web-13: a session's stream was heard of after its stop](web-13-stopped-early-stream-is-heard-of.md)

## Found or mended after the third cures of 0.2.0

- [annals-1: in an overloaded cluster with many rooms, one kill puts every gateway out](annals-1-rooms-delay-the-beats.md)
- [batons-1: a member that was not brought back got a FIN without earlier messages](batons-1-fin-without-a-place.md)
- [batons-2: an older process's later calls passed a close in the freeze](batons-2-later-calls-pass-a-close.md)
- [batons-3: in a roll-back, one lost call made a later finish vanish](batons-3-finish-behind-a-lost-call.md)
- [batons-4: a member that an old process has finished hears the successor's next message](batons-4-successor-publishes-first.md)
- [batons-5: a refusal for want of descriptors blamed a PID namespace](batons-5-refusal-blames-a-namespace.md)
- [A phone's message waits over 3 s in a mass move](crowd-100795-probe-lacks-the-message.md)
- [dials-6: a turn's post passes what the same call has sent by the stream's writer](dials-6-post-passes-writer.md)
- [dials-11: the server had no ID left for the tunnel that worked](dials-11-server-has-no-id-for-the-tunnel.md)
- [Dials buried a slow gateway, and rooms were lost everywhere](dials-bury-a-slow-gateway.md)
- [A member got what a task published after closing its connection](diaries-3-closed-member-hears-later.md)
- [frames-3: after new addresses, a phone times out beside a route by TCP that works](frames-3-narrow-route-after-new-addresses.md)
- [A log resumed although another had come and gone on a gateway that nobody saw](groups-400047-unwitnessed-log.md)
- [handsets-3: streams that poll in slow frames share by their order in the loop](handsets-3-pollers-share-by-order.md)
- [handsets-4: a poller of a higher priority got crumbs in a crowd](handsets-4-higher-poller-gets-crumbs.md)
- [heirs-1: keepers that were stopped while cut off lost phones' messages](heirs-1-stopped-keepers.md)
- [heirs-2: the surviving keeper's copy is not believed (open)](heirs-2-orphan-is-distrusted.md)
- [heirs-4: a message was heard twice when a third keeper went out just after the paused one](heirs-4-third-keeper-goes-out-too.md)
- [heirs-5: a dead keeper that comes back on 0.2.0 never counts as restarted](heirs-5-keeper-comes-back-on-0.2.0.md)
- [Late posts are dropped if the successor ends first](known-4-successor-ends-first.md)
- [known-25: a member that reads promptly is reset if its room says most of its window in a round trip](known-25-window-too-small.md)
- [Long handshakes and parts of long messages were outside the budget](known-37-memory-outside-the-budget.md)
- [known-38: with a quarter of the CPU that they need, streams wait over 3 s](known-38-a-quarter-of-the-cpu.md)
- [known-58: the process grows by more than its memory budget](known-58-process-passes-its-budget.md)
- [known-59: a freeze that takes too long fails a take-over](known-59-slow-freeze.md)
- [A room of long messages stood still while its log shrank](known-66-full-room-stands-still.md)
- [ledges-1: an older process stopped relaying for good](ledges-1-relaying-stops.md)
- [ledges-2: a FIN passed an older process's post](ledges-2-logs-without-an-order.md)
- [ledges-3: a drain's close passed a late post](ledges-3-drain-passes-a-late-post.md)
- [ledges-4: a paused old process held up all logs](ledges-4-paused-caller-holds-logs.md)
- [ledges-5: a killed process's log stayed unread](ledges-5-killed-process-log-unread.md)
- [ledges-6: a member heard what was published after its late finish](ledges-6-heard-after-a-late-finish.md)
- [ledges-7: a turn's post had another thread's finish pass its closure](ledges-7-finish-passes-a-closure.md)
- [ledges-8: a wish to move in a freeze ended its connection](ledges-8-move-in-a-freeze.md)
- [ledges-9: one thread's late posts changed places](ledges-9-posts-out-of-order.md)
- [ledges-10: a backlog of late posts resets a reader that keeps up](ledges-10-late-backlog-resets.md)
- [ledges-11: a writer's join passed late posts](ledges-11-join-passes-late-posts.md)
- [A gateway that loses half of its packets stalls its rooms on every gateway](lossy-home-stalls-its-rooms.md)
- [New addresses for every gateway could no longer be applied by restarts alone](ops-13-new-addresses-by-restarts.md)
- [A stream ended cleanly without what the old process had posted to it](parked-1-fin-passes-late-messages.md)
- [partings-1: a close passed what the handler published for an earlier message](partings-1-close-passes-a-queued-message.md)
- [partings-2: a close said undelivered in a silent room](partings-2-close-in-a-silent-room.md)
- [partings-3: a closed member hears what another gateway publishes afterwards (open)](partings-3-closed-member-hears-others.md)
- [partings-4: a reader that had died long before counted as having read everything](partings-4-dead-reader.md)
- [partings-5: a message in doubt waited for a reader that had died long before](partings-5-doubt-waits-for-a-dead-reader.md)
- [partings-7: a member that moved with its doubt loses its messages when one keeper died](partings-7-mover-and-an-orphan.md)
- [Three planted bugs of logs' hand-overs survived the seeds](planted-bugs-of-hand-overs.md)
- [pockets-1: a busy Chromium page misses a reset that closely follows its stream](pockets-1-page-misses-a-reset.md)
- [pockets-2: a suspend in a dial by TCP made a phone skip its healthy first gateway](pockets-2-suspend-in-a-dial-by-tcp.md)
- [The only judge's replacement gives two clusters if it starts with the old list](quorums-1-only-judges-replacement.md)
- [Judges that are replaced in a split that began amid an upgrade give two clusters](quorums-4-upgrade-that-ends-in-a-split.md)
- [A restarted judge is in before it gives leases, so one more loss puts three out (open)](quorums-5-in-before-it-gives-leases.md)
- [A cluster of one stays out if its address changes as it starts](quorums-6-address-changes-at-a-start.md)
- [reckoners-1: on slow, lossy links one kill holds rooms up for 5 s (open)](reckoners-1-slow-succession-on-lossy-links.md)
- [relays-1: one old process's full group held up every other old process's posts](relays-1-full-group-holds-other-logs.md)
- [relays-2: an older process's FIN passed a post just after the last records](relays-2-post-after-the-last-records.md)
- [relays-3: a member's finish in a second freeze became a reset](relays-3-reset-for-another-group.md)
- [relays-4: a member that was finished in the freeze heard later messages](relays-4-heard-after-a-finish-in-the-freeze.md)
- [relays-5: a member's late finish vanished](relays-5-late-finish-vanishes.md)
- [relays-6: calls after relaying had failed left `is_complete` true](relays-6-refused-calls-uncounted.md)
- [relays-7: a member from an earlier copy reset the live stream](relays-7-member-of-an-earlier-copy.md)
- [A take-over made a server forget that it was repeating its close](seeds-22-answered-close-lingers.md)
- [The checker awaited a FIN that a close had refused](seeds-23-finish-behind-a-close.md)
- [The checker did not know that a lost datagram hastens a probe](seeds-24-lost-datagram-hastens-a-probe.md)
- [The checker took a day of keep-alives for a livelock](seeds-25-a-day-of-keep-alives.md)
- [The ferry's seeds had no phone at rest](seeds-26-no-phone-was-at-rest.md)
- [No seed caught judges that come into force before they give leases](seeds-miss-early-judges.md)
- [sextons-1: a shutdown of all beside a 0.2.0 gateway leaves the upgraded ones running (open)](sextons-1-shutdown-beside-the-last-release.md)
- [sextons-2: a member's finish at a second deploy's commit vanished](sextons-2-finish-at-a-second-commit.md)
- [sextons-3: a gateway that was out while another stopped cleanly later exits with 1 (open)](sextons-3-unseen-departure-holds-an-exit.md)
- [sextons-4: other forms of an intermediate certificate were skipped](sextons-4-other-sections-of-a-chain.md)
- [A slow gateway that is short of memory resets a member that reads at once (open)](slow-gateway-resets-a-quick-member.md)
- [Split seed 90019 lost three messages](split-90019-heavy-loss.md)
- [A stale list on a 0.2.0 gateway puts the upgraded ones out (open)](stale-list-on-the-last-release.md)
- [stewards-1: a stopped gateway kept messages in doubt, and their gateways from exiting](stewards-1-stopped-bystander.md)
- [surges-1: newcomers from other networks ended a paused application's phones](surges-1-newcomers-end-a-paused-network.md)
- [surges-3: a tick among pollers can stand for 3 s](surges-3-tick-among-pollers.md)
- [surges-4: a higher poller whose write was taken whole lost its room](surges-4-whole-write-loses-its-room.md)
- [surges-5: beside tasks that await, pollers of a lower priority stand for up to 8 s](surges-5-lower-pollers-beside-tasks.md)
- [surges-6: slow pollers' parts left a path idle](surges-6-absent-pollers-parts.md)
- [surges-7: under a receive limit, a higher poller got nothing for up to 20 s](surges-7-poller-under-a-receive-limit.md)
- [surges-8: its description is lost](surges-8-no-record.md)
- [An intermediate that was saved as TRUSTED CERTIFICATE was skipped in silence](trusted-certificate-is-skipped.md)
- [With one copy of each log, a living gateway's message went unheard (open)](unkept-500124-message-unheard.md)
- [vigils-1: a keeper that was stopped in an outage exited the moment it was in again](vigils-1-keeper-exits-as-an-outage-heals.md)
- [vigils-2: a rolling restart lost the messages of a gateway that was cut off](vigils-2-rolling-restart-beside-a-cut.md)
- [wakers-1: a short suspend in a dial by TCP, with a new address on waking, skips a healthy first gateway](wakers-1-short-suspend-loses-a-tunnel.md)
- [wakers-2: one lost request stalled or timed out the session of another stack that sent streams behind it](wakers-2-withheld-acks-keep-out-a-lost-request.md)
- [Going back from a list with mistyped addresses left the cluster out](wardens-1-going-back-from-bad-addresses.md)
- [After SIGHUP, a gateway whose keyring was a named pipe ignored SIGTERM](wardens-2-reload-waits-for-a-pipe.md)
- [With a file missing, SIGUSR2 skipped its reload and vouched for the list in memory](wardens-3-word-skips-the-reload.md)
- [wardens-4: a gateway that had been in, but never on this one's list, was awaited for ever](wardens-4-unlisted-gateway-holds-an-exit.md)
- [web-12: a take-over closed a session whose streams had come ahead of its request](web-12-early-streams-in-a-take-over.md)
- [web-14: withheld ACKs hid the loss of a session's answer](web-14-withheld-acks-hide-a-lost-answer.md)
- [A member that fell silent with its gateway's pause was reset as too slow](silent-after-our-pause.md)

## Found or mended after 0.3.0

Some of these IDs, and the numbers after `K`, were also given to other bugs above.

- [admitted-1: `close` and `delivered` said Ok for raw messages that died with their gateway](admitted-1-acknowledged-then-killed.md)
- [admitted-2: a speaker closed with Ok on a gateway that lived, and was never heard](admitted-2-acknowledged-then-log-lost.md)
- [admitted-3: a lone gateway's clean stop left each busy phone with an Unknown message](admitted-3-clean-stop-leaves-fates.md)
- [admitted-4 (K17): a gateway served before it was admitted, and another reset its phone](admitted-4-served-before-admission.md)
- [admitted-5, K35: after a power cut, one machine that stayed dead stopped most rooms](admitted-5-a-dead-machine-stops-rooms.md)
- [admitted-6 (K15): a copy of a sole voter's disk led a second cluster](admitted-6-sole-voters-copy.md)
- [admitted-7 (K15): a copy of a cut-off gateway's disk reset its phones and ended it](admitted-7-copy-displaces-the-original.md)
- [admitted-9: members missed a killed predecessor's last messages, with no error](admitted-9-members-of-a-killed-predecessor.md)
- [admitted-10: a take-over lost what another thread had changed in a handler](admitted-10-stale-save.md)
- [admitted-11: a service with `pause` and no `amendment` was told that all was complete](admitted-11-pause-without-amendment.md)
- [admitted-12, K14: a freed C session lost its messages](admitted-12-freed-session.md)
- [admitted-13: after a pause with a stopped clock, the next log's members lacked messages with no error](admitted-13-stopped-clock.md)
- [admitted-14 (K24): one changed bit made a voter forget a confirmed command](admitted-14-damaged-last-commit.md)
- [admitted-15, K42: sessions stayed away between losses of the majority](admitted-15-majority-lost-again.md)
- [admitted-16 (K128): one repeated datagram unseated the leader](admitted-16-control-socket-filled.md)
- [backend-1: a player whose first welcome was lost missed messages with no gap](backend-1-first-welcome-lost.md)
- [backend-2: a player entered a match that was closed after she had joined](backend-2-closed-room-is-entered.md)
- [backend-3: logins that had to queue never got in](backend-3-logins-never-catch-up.md)
- [backend-4: `TryAgain` for one room ended the connection](backend-4-try-again-drops-the-connection.md)
- [backend-5: a join during many downloads failed all of them](backend-5-join-ends-the-downloads.md)
- [backend-6: a panic in `check` ended each of the sender's connections](backend-6-check-panics.md)
- [backend-7: `check` ran again for a message that was sent once](backend-7-check-runs-twice.md)
- [backend-8: the next match heard a closed room's messages](backend-8-empty-room-keeps-messages.md)
- [backend-10: `player_of` forgot a login at the close](backend-10-player-of-forgets.md)
- [backend-11: a clean deploy cut a purchase in half](backend-11-exit-cuts-a-request.md)
- [chronicle-2: a closed session threw the player's next session out](chronicle-2-closed-session-evicts.md)
- [chronicle-3: a brief message got its whole lifetime again in a gateway](chronicle-3-brief-replayed-late.md)
- [chronicle-5: a lost log forgets kicks and closes](chronicle-5-lost-log-forgets-kicks.md)
- [chronicle-6, K80, K81: history aged while nobody could ask for it](chronicle-6-history-ages-in-a-stall.md)
- [chronicle-7, K43: each kill doubled the time for which a match was away](chronicle-7-redials-slow-down.md)
- [chronicle-8, K3: two deaths among five lost confirmed messages after a hiccup](chronicle-8-two-deaths-after-a-hiccup.md)
- [flows-1: a long message never arrived while its reader's own half was sending](flows-1-whole-message-beside-a-feed.md)
- [flows-7: a session that dialled as a drain began ended for good](flows-7-drain-in-a-handshake.md)
- [gates-1: a phone that repeated ASK stopped its worker](gates-1-asks-stall-the-worker.md)
- [gates-3: a player that dialled again pushed a room's history out](gates-3-redials-push-history-out.md)
- [gates-5: a player who was turned away as Full was in the room](gates-5-full-and-yet-inside.md)
- [gates-6: refused spam emptied a quiet room's history](gates-6-refused-spam-takes-history.md)
- [K9: a copy that was killed in a stop made a log's end unknown](K9-a-copy-killed-in-a-stop.md)
- [K16: voters that were restored together elected a leader that lacked the last changes](K16-voters-restored-together.md)
- [K18: a closed raw member hears what another gateway publishes afterwards](K18-closed-member-hears-on.md)
- [K21: a restart can reset a connection that lives on a stopped, cut-off gateway (open)](K21-reset-beside-a-stopped-clock.md)
- [K23: a gap in an ended seat listed no players](K23-gap-lists-nobody.md)
- [K25: on a filesystem with no locks, two gateways could share a directory](K25-no-locks.md)
- [K41: the shipped unit and manifest killed a gateway that waited for its messages](K41-supervisors-kill-a-waiting-gateway.md)
- [K56 and K57: slow disks and slow answers kept elections from ending](K56-a-slow-vote-is-never-passed.md)
- [K109: the demo took a true reset for a living gateway's fault](K109-demo-blames-the-issuer.md)
- [K127: a voter whose disk had been full voted again only after a restart](K127-no-vote-after-a-full-disk.md)
- [K130: held confirmations made a short absence a gap](K130-held-confirmations-age-a-position.md)
- [ledgers-1: a recruit whose worker stuck held up its shards for good](ledgers-1-stuck-while-copying.md)
- [ledgers-3: an evacuation offered refused connections again without a rest](ledgers-3-refused-without-a-rest.md)
- [ledgers-4: a gateway behind a slow link holds up rooms whenever it is recruited again](ledgers-4-slow-gateway-returns.md)
- [logs-1: a scale-in beside a pause closed every room](logs-1-scale-in-beside-a-pause.md)
- [logs-2: a recruit behind a slow link never caught up, and its leader grew without bound](logs-2-recruit-never-catches-up.md)
- [logs-3: a scale-in with no time to drain lost logs](logs-3-short-drain-ends-logs.md)
- [logs-5: a log's last holders exited after their overtime](logs-5-last-holders-give-up.md)
- [logs-8: two stopping gateways gave every copy to a dead one](logs-8-stop-beside-a-fresh-death.md)
- [logs-9: for 15 s after init, every log stayed within one zone](logs-9-copies-stay-in-one-zone.md)
- [peaks-1, K83: loud rooms took the quiet rooms' history](peaks-1-loud-rooms-take-history.md)
- [peaks-2: rooms that players had left filled the memory budget](peaks-2-left-rooms-fill-the-budget.md)
- [peaks-3, in part: links sent one outbox in a round](peaks-3-links-send-one-outbox.md)
- [peaks-4: sessions took a busy gateway for a dead one (partly fixed)](peaks-4-sessions-dial-a-busy-gateway.md)
- [reports-1: `init` on several gateways at once founded two clusters](reports-1-two-inits.md)
- [reports-2: one expired certificate among a name's gateways ended sessions](reports-2-one-bad-certificate.md)
- [reports-3: after a lost log, a player's old phone threw out its tablet](reports-3-old-device-wins.md)
- [reports-4: `--join A,B,C` never joined, and advised a second `init`](reports-4-seeds-with-commas.md)
- [reports-5: `moorline room` ignored signals while its output was blocked](reports-5-room-ignores-signals.md)
- [reports-6: a session dialled one full gateway for ever](reports-6-full-gateway-of-a-name.md)
- [rollouts-1: a build without `Rooms` took the rooms' saved state for its own](rollouts-1-state-of-the-rooms.md)
- [rollouts-5: restarting a leader with the fastest disk left no leader](rollouts-5-fast-leader-leaves.md)
- [rollouts-6: with one slow disk of three, the leader's death stopped every room](rollouts-6-one-slow-disk.md)
- [rollouts-8: a take-over gave a gap to a player who was being sent a replay](rollouts-8-take-over-cuts-a-replay.md)
- [runbooks-1 and runbooks-5: restored clusters lost their leader, and the tools misled](runbooks-1-backups-in-turn.md)
- [runbooks-4: a shared address as the seed led to a second cluster](runbooks-4-shared-address-as-seed.md)
- [runbooks-6: a stop of all gateways left one voter](runbooks-6-stopped-together.md)
- [sdks-2: a page logged in again after a close with a code](sdks-2-closed-page.md)
- [sdks-3: a drain with a code ended a page's session](sdks-3-drained-page.md)
- [sdks-4: after an outage a session waited for its dead gateway](sdks-4-dead-home.md)
- [sdks-5: an outage of 1.5 s threw pages and C sessions out of their rooms](sdks-5-rooms-counted-twice.md)
- [sdks-6: a page's brief messages were heard up to 8 s late](sdks-6-stale-briefs.md)
- [sdks-7: a session kept every task that had awaited its end](sdks-7-kept-wakers.md)
- [sdks-8: a C game that started again was refused some of its rooms](sdks-8-restarted-app.md)
- [seating-1: a denied resume moved the position past unheard messages](seating-1-denial-skips-entries.md)
- [seating-2: a second cancelled join replaced the tablet](seating-2-old-contest.md)
- [seating-3: a player who left its room and joined the next in a tunnel was refused as Full](seating-3-switch-rooms-is-full.md)
- [seating-4: rooms that were being left made the next ones `Full`](seating-4-left-rooms-count.md)
- [seating-5: a closed session with an unsent message replaces the next session (open)](seating-5-closed-session-with-a-word.md)
- [seating-6: a lone player got a gap when it joined again](seating-6-false-gap-for-a-lone-player.md)
- [seating-7: `moorline room` exited with 0 at a signal before it had entered](seating-7-room-exits-0-before-entering.md)
- [seating-8: with two lone gateways, an app's dead run replaces the live one (open)](seating-8-dead-run-replaces-the-live-one.md)
- [seats-1: after a short tunnel, rooms ended for good as Full](seats-1-rooms-end-after-a-tunnel.md)
- [seats-2: a take-over cut history to the defaults](seats-2-take-over-cuts-history.md)
- [seats-4: a phone whose room was closed was refused the next as Full](seats-4-next-room-is-full.md)
- [seats-5, K22: a kick missed a player who had no seat yet](seats-5-kick-misses-a-join.md)
- [seats-6: a cancelled join threw the player's other device out](seats-6-cancelled-join-replaces.md)
- [seats-7, sdks-1: `close` was `Ok` although messages were never sent](seats-7-close-ok-with-unsent.md)
- [seats-8: a position with epoch 0 ended the session](seats-8-position-with-epoch-0.md)
- [seats-9: a return to a lone gateway ended its rooms as broken](seats-9-return-to-a-lone-gateway.md)
- [seats-10: a denied resume made a message unknown](seats-10-denied-resume-is-unknown.md)
- [seats-11: a phone that was slowed dropped its connection](seats-11-rate-drops-the-connection.md)
- [seats-12: an app that restarted was refused its own rooms as Full](seats-12-restart-finds-rooms-full.md)
- [seats-13: `moorline room` exited with 0 although lines were never sent](seats-13-room-exits-0-at-a-signal.md)
- [seats-14: a brief message was heard 5 s late](seats-14-brief-message-comes-late.md)
- [trails-1: in a deploy, one gateway confirmed alone beside a pause](trails-1-last-copy-confirms-alone.md)
- [trails-2: a leader whose long datagrams were lost stopped sound gateways' rooms](trails-2-narrow-leader.md)
- [trails-3: a restored backup made the sound majority exit](trails-3-old-backup-wins.md)
- [trails-4: after two crashes a gateway erased its sound log](trails-4-sound-log-erased.md)
- [trails-5: history for ever was less than the default](trails-5-history-for-ever.md)
- [trails-6: a deploy told the room that a connected player had left](trails-6-left-at-a-deploy.md)
- [trails-7: a successor's first `RoomControl` call failed and did nothing](trails-7-first-call-fails.md)
- [trails-8: `player_of` in a take-over's freeze ended the connection](trails-8-player-of-ends-connections.md)
- [trails-9: `recover` without `--lost` went ahead](trails-9-recover-without-lost.md)
- [trails-10: with most voters dead, `status` called them up](trails-10-status-calls-the-dead-up.md)
- [trails-11: a hiccup in a deploy left one voter](trails-11-one-vote-after-a-deploy.md)
- [trails-13: a kick wore off while its player's app slept](trails-13-kick-wears-off.md)
- [trails-14: cancelled joins counted as rooms](trails-14-cancelled-joins-count.md)
- [tunnels-2, tunnels-3: a page at its stream limit took its gateway for dead](tunnels-2-page-at-the-stream-limit.md)
- [tunnels-4: a page that pauses its downloads loses its connection (open)](tunnels-4-page-pauses-downloads.md)
- [tunnels-5: a ferry was ready beside a gateway that had never served](tunnels-5-ferry-ready-too-soon.md)
- [tunnels-6: closing a session's old connection ended nothing](tunnels-6-close-is-ignored.md)
- [votes-1: after a running gateway's address changed, nothing was repaired](votes-1-address-changes.md)
- [votes-2: a member never rejoined if its seed's name did not resolve](votes-2-retired-seed.md)
- [votes-3: gateways advertised 127.0.0.1 on Debian](votes-3-own-name.md)
- [votes-4: a first start that was cut short could never start again](votes-4-first-start.md)
- [votes-5: an old gateway felled a cluster that was recovered from a backup](votes-5-recovered-backup.md)
- [votes-7: `recover` refused a cluster whose voters were lost during a change](votes-7-lost-in-a-change.md)
- [votes-8: no room worked after a recovered side met one that had removed it](votes-8-sides-meet.md)
- [votes-9: with no number left, a new gateway hung in silence](votes-9-no-number-left.md)
- [votes-10: copies of a disk made its original erase its log](votes-10-images.md)
- [votes-11: five gateways in three zones lose every room with one zone](votes-11-uneven-zones.md)
- [votes-12: `recover` said that voters with failed disks could elect a leader](votes-12-failed-disks.md)
- [votes-13: a gateway that a recovery did not list exited with a false reason](votes-13-restarted-in-a-split.md)
- [flows-8: one connection's unfinished messages make others' long messages fail (open)](flows-8-half-messages-hold-the-budget.md)
- [gates-2: a phone that closes while it is slowed takes gateways past their budgets (open)](gates-2-close-passes-the-limits.md)
- [gates-4: a phone that never asks or never reads grows its gateway outside the budget (open)](gates-4-fates-pile-up.md)
