//! Both ends are told of a drain, and what they are told is kept.

use crate::harness::*;
use moorline_core::EarlyRepeat;
use std::time::Duration;

const CODE: u64 = 7;

fn is_closed(client: &App) -> bool {
    matches!(client.error(), Some(ConnectionError::PeerClosed { code: CODE, .. }))
}

fn drain(world: &mut World, per_second: u32, seconds: u64) {
    world[SERVER].endpoint.drain(per_second, Duration::from_secs(seconds), CODE);
}

fn is_notice(frame: Frame<'_>) -> bool {
    matches!(frame, Frame::Draining { .. })
}

fn unfinished(world: &mut World, client: &App) -> StreamId {
    let stream = world.open(client);
    world.write(client, stream, pattern(10), false);
    world.quieten();
    stream
}

/// When its application was told that its time would be up.
fn promised(app: &App) -> Instant {
    let [(told, left)] = app.log().drain_notices[..] else { panic!("it was not told just once") };
    told + left
}

fn phones(count: usize) -> (World, Vec<(App, App, StreamId)>) {
    let mut world = World::new();
    world.add_server(|setup| setup.partitions = 1);
    world.add_client(|_| {});
    let mut connect = || {
        let (client, server) = world.connect();
        let stream = unfinished(&mut world, &client);
        (client, server, stream)
    };
    let phones = (0..count).map(|_| connect()).collect();
    (world, phones)
}

#[test]
fn both_ends_are_told_once_and_the_close_follows_the_last_fin_at_once() {
    let (mut world, client, server) = World::connected(|_| {});
    let (stream, began) = (unfinished(&mut world, &client), world.now);
    assert_eq!(world.turn(&server, |turn| turn.draining()), None);
    drain(&mut world, 1000, 25);
    world.run_for(20 * SECOND);
    assert_eq!(promised(&server) - began, 24_800 * MS);
    assert!(promised(&client).0.abs_diff(promised(&server).0) <= RTT);
    assert_eq!(world.turn(&server, |turn| turn.draining()), Some(Duration::from_millis(4800)));
    client.connection.finish(stream).unwrap();
    world.expect(RTT + 2 * MS, |_| is_closed(&client));
    assert_eq!((client.send_end(stream), server.read_end(stream)), (Some(Ok(())), Some(Ok(()))));
}

#[test]
fn a_lost_notice_is_sent_again_with_the_time_that_is_left_then_until_it_is_acknowledged() {
    let (mut world, client, server) = World::connected(|_| {});
    unfinished(&mut world, &client);
    world.treat(6, Fate::Lose, |datagram| datagram.has(is_notice));
    drain(&mut world, 1000, 25);
    world.run_for(5 * SECOND);
    assert!(client.log().drain_notices[0].0 - server.log().drain_notices[0].0 > 5 * RTT);
    assert!(promised(&client).0.abs_diff(promised(&server).0) <= RTT);
    let copies = world.frames().filter(|&frame| is_notice(frame)).count();
    world.run_for(15 * SECOND);
    assert_eq!(world.frames().filter(|&frame| is_notice(frame)).count(), copies);
}

#[test]
fn a_notice_that_comes_twice_is_told_once() {
    let (mut world, raw, client) = World::with_raw_server(|_| {}, |setup| setup.parameters.knows_drains = 1);
    for time_left_ms in [(1 << 62) - 1, 0] {
        world[raw].send(&[Frame::Draining { time_left_ms }]);
        world.quieten();
    }
    assert!(promised(&client) - world.now > 86_400 * SECOND && client.error().is_none());
}

#[test]
fn a_phone_that_has_not_negotiated_the_notice_is_sent_none_and_is_served_all_the_same() {
    for knows_drains in [0, 1] {
        let (mut world, raw, server) = World::with_raw_client(|_| {}, |it| it.parameters.knows_drains = knows_drains);
        world[raw].send(&[Frame::Stream { stream: client_stream(0), offset: 0, data: b"ab", fin: false }]);
        world.quieten();
        drain(&mut world, 1000, 10);
        world.run_for(9700 * MS);
        assert_eq!(world[raw].has_received(is_notice), knows_drains == 1);
        assert!(promised(&server) > world.now && server.error().is_none());
    }
}

#[test]
fn a_notice_that_was_not_negotiated_or_comes_from_a_client_is_an_error() {
    let notice = [Frame::Draining { time_left_ms: 1000 }];
    let (mut world, raw, client) = World::with_raw_server(|_| {}, |_| {});
    world[raw].send(&notice);
    world.quieten();
    assert_eq!((client.failure(), client.log().drain_notices.len()), (Some(Code::FRAME_ENCODING_ERROR), 0));

    let (mut world, raw, server) = World::with_raw_client(|_| {}, |setup| setup.parameters.knows_drains = 1);
    world[raw].send(&notice);
    world.quieten();
    assert_eq!((server.failure(), server.log().drain_notices.len()), (Some(Code::PROTOCOL_VIOLATION), 0));
}

#[test]
fn a_client_that_drains_tells_only_its_own_application() {
    let (mut world, client, server) = World::connected(|_| {});
    unfinished(&mut world, &client);
    world[CLIENT].endpoint.drain(1000, Duration::from_secs(5), CODE);
    world.run_for(SECOND);
    assert_eq!((client.log().drain_notices.len(), server.log().drain_notices.len()), (1, 0));
    assert!(!world.frames().any(is_notice));
}

#[test]
fn a_finished_download_is_served_through_an_outage_that_outlasts_the_close_timeout() {
    let (mut world, client, server) =
        World::connected(|config| config.transport.close_timeout = Duration::from_secs(2));
    world.lose(|_| true);
    let stream = world.upload(&server, 1000);
    drain(&mut world, 1000, 25);
    world.run_for(8 * SECOND);
    world.heal();
    world.expect_whole(5 * SECOND, &client, stream, 1000);
}

#[test]
fn only_the_applications_word_makes_a_stream_lasting_and_it_can_be_taken_back() {
    let is_cut = |mark: fn(&mut moorline_core::Turn<'_>, StreamId)| {
        let (mut world, client, server) = World::connected(|_| {});
        let stream = world.open(&server);
        world.turn(&server, move |turn| mark(turn, stream));
        // The stream is compacted meanwhile.
        world.run_for(25 * SECOND);
        drain(&mut world, 1000, 25);
        world.run_for(SECOND - MS);
        assert_eq!(server.error(), None);
        world.run_for(RTT + 20 * MS);
        is_closed(&client)
    };
    assert!(!is_cut(|turn, stream| turn.set_early_repeat(stream, EarlyRepeat::Eager)));
    assert!(!is_cut(|turn, stream| std::mem::forget(turn.join(stream, &turn.group(1)).unwrap())));
    assert!(!is_cut(|turn, stream| [true, false].into_iter().for_each(|it| turn.set_lasting(stream, it))));
    assert!(is_cut(|turn, stream| {
        turn.set_lasting(stream, true);
        turn.set_early_repeat(stream, EarlyRepeat::Never);
    }));
}

#[test]
fn phones_are_told_at_the_drains_rate_and_none_is_cut_before_the_time_that_it_was_told() {
    for (per_second, first_close) in [(5, 16_000 * MS), (1, 10 * SECOND)] {
        let (mut world, phones) = phones(20);
        let began = world.now;
        drain(&mut world, per_second, 20);
        world.run_for(2100 * MS);
        let told = phones.iter().filter(|phone| !phone.0.log().drain_notices.is_empty()).count();
        assert_eq!(told, if per_second == 5 { 10 } else { 2 });
        world.expect(18 * SECOND, |_| phones.iter().all(|phone| is_closed(&phone.0)));
        let mut closes = Vec::from_iter(phones.iter().map(|phone| phone.1.log().closed.clone().unwrap().0));
        assert!(phones.iter().zip(&closes).all(|(phone, &closed)| closed >= promised(&phone.1)));
        closes.sort();
        assert!((closes[0] - began).abs_diff(first_close) < 50 * MS, "{}", closes[0] - began);
        assert!(closes.windows(2).all(|pair| pair[1] - pair[0] > 150 * MS), "they are not paced: {closes:?}");
    }
}

#[test]
fn the_last_transfers_have_until_the_deadline_if_the_others_leave_in_the_last_round() {
    let (mut world, phones) = phones(20);
    drain(&mut world, 2, 20);
    world.run_for(11 * SECOND);
    let (left, staying) = phones.split_at(18);
    left.iter().for_each(|(client, _, stream)| _ = client.connection.finish(*stream));
    world.run_for(8200 * MS);
    assert!(left.iter().all(|phone| is_closed(&phone.0)) && staying.iter().all(|phone| phone.1.error().is_none()));
}

#[test]
fn a_connection_that_moves_in_a_drain_is_told_once_and_keeps_its_time() {
    let (mut world, client, server) = World::connected(|_| {});
    unfinished(&mut world, &client);
    world.treat(1, Fate::Lose, |datagram| datagram.has(is_notice));
    drain(&mut world, 1000, 5);
    for step in 0..470 {
        server.connection.move_to(step % 2).unwrap();
        world.run_for(10 * MS);
    }
    assert!(promised(&client).0.abs_diff(promised(&server).0) <= RTT && server.error().is_none());
    world.expect(300 * MS, |_| is_closed(&client));
}

/// Nothing tells it from a phone in a tunnel, so it is given all the time that one could use, and no more.
#[test]
fn a_vanished_phone_in_a_match_holds_a_drain_for_a_flush_and_the_repeats_of_its_close() {
    let (mut world, _, server) = World::connected(|config| config.transport.close_timeout = Duration::from_secs(2));
    let stream = world.open(&server);
    world.turn(&server, move |turn| turn.set_lasting(stream, true));
    world.lose(|_| true);
    world.write(&server, stream, pattern(10), false);
    drain(&mut world, 1000, 25);
    world.expect(5100 * MS, |world| world[SERVER].count(Metric::Connections) == 0);
    assert_eq!(server.error(), Some(ConnectionError::Closed { delivered: false }));
}

#[test]
fn the_close_waits_for_every_stream_until_each_has_ended_or_is_called_lasting() {
    for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0]] {
        let (mut world, client, server) = World::connected(|_| {});
        let streams = [(); 3].map(|()| unfinished(&mut world, &client));
        drain(&mut world, 1000, 25);
        for index in order {
            world.run_for(3 * SECOND);
            assert_eq!(server.error(), None);
            match (index, streams[index]) {
                (1, stream) => world.turn(&server, move |turn| turn.set_lasting(stream, true)),
                (_, stream) => client.connection.finish(stream).unwrap(),
            }
        }
        world.expect(RTT + 2 * MS, |_| is_closed(&client));
    }
}

#[test]
fn an_upload_that_is_discarded_has_time_to_repair_a_loss_ahead_of_its_fin() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = unfinished(&mut world, &client);
    world.turn(&server, move |turn| turn.discard(stream));
    drain(&mut world, 1000, 25);
    world.treat(1, Fate::Lose, |datagram| datagram.has(|frame| matches!(frame, Frame::Stream { .. })));
    world.write(&client, stream, pattern(3000), true);
    world.expect(SECOND, |_| is_closed(&client));
    assert!(client.send_end(stream) == Some(Ok(())), "the drain cut it");
}

/// quinn leaves the reset to its application, which may hold an idle stream for good.
#[test]
fn a_drain_waits_for_the_ack_of_a_stop_and_not_for_the_peers_reset() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    let stream = StreamId(2);
    world[raw].send(&[Frame::Stream { stream, offset: 0, data: b"ab", fin: false }]);
    world.quieten();
    world.lose(|_| true);
    server.connection.stop(stream, 5).unwrap();
    drain(&mut world, 1000, 25);
    world.run_for(3 * SECOND);
    assert_eq!(server.error(), None);
    world.heal();
    world.run_for(5 * SECOND);
    assert!(world[raw].has_received(|frame| matches!(frame, Frame::StopSending { .. })));
    assert_eq!(server.error(), Some(ConnectionError::Closed { delivered: true }), "the drain still waits");
}

/// The amplification limit leaves no room for an ACK beside the close.
#[test]
fn the_last_fin_is_confirmed_although_it_comes_from_a_new_address() {
    let is_unconfirmed = |&after_ms: &u64| {
        let (mut world, client, server) = World::connected(|config| config.transport.imitate_nat = true);
        let stream = unfinished(&mut world, &client);
        drain(&mut world, 1000, 25);
        world.run_for(2 * SECOND);
        world[CLIENT].address = world.new_address();
        let local = Some(world[CLIENT].address.ip());
        world.turn(&client, move |turn| turn.rebind_silently(local));
        world.write(&client, stream, pattern(1), false);
        world.run_for(after_ms * MS);
        client.connection.finish(stream).unwrap();
        world.expect(3 * RTT, |_| is_closed(&client));
        assert_eq!(server.read_end(stream), Some(Ok(())));
        client.send_end(stream) != Some(Ok(()))
    };
    assert_eq!(Vec::from_iter((0..2 * RTT / MS).filter(is_unconfirmed)), []);
}

#[test]
fn a_phone_that_vanishes_at_that_address_is_waited_for_only_while_it_is_validated() {
    let (mut world, client, server) = World::connected(|config| config.transport.imitate_nat = true);
    let stream = unfinished(&mut world, &client);
    drain(&mut world, 1000, 25);
    world.run_for(2 * SECOND);
    world[CLIENT].address = world.new_address();
    let local = Some(world[CLIENT].address.ip());
    world.turn(&client, move |turn| turn.rebind_silently(local));
    client.connection.finish(stream).unwrap();
    world.run_for(MS);
    world.lose(|_| true);
    world.expect(4 * SECOND, |_| server.error() == Some(ConnectionError::Closed { delivered: true }));
}

/// The phone has taken the late packet for lost, and the ACK beside the close must count for it all the same.
#[test]
fn the_last_upload_is_confirmed_although_its_first_packet_comes_last() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = unfinished(&mut world, &client);
    drain(&mut world, 1000, 25);
    world.run_for(2 * SECOND);
    world.treat(1, Fate::Delay(RTT / 2), |datagram| datagram.has(|frame| matches!(frame, Frame::Stream { .. })));
    world.write(&client, stream, pattern(8000), true);
    world.expect(3 * RTT, |_| is_closed(&client));
    assert_eq!(server.read_end(stream), Some(Ok(())));
    assert!(client.send_end(stream) == Some(Ok(())), "it was read, and its sender got an error");
}

#[test]
fn the_ack_beside_a_close_does_not_confirm_a_packet_that_never_came() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = unfinished(&mut world, &client);
    world.lose(|datagram| datagram.has(|frame| matches!(frame, Frame::Stream { offset: 10, .. })));
    world.write(&client, stream, pattern(8000), true);
    drain(&mut world, 1000, 1);
    world.expect(10 * SECOND, |_| is_closed(&client));
    assert!(matches!(server.read_end(stream), None | Some(Err(_))));
    assert!(matches!(client.send_end(stream), None | Some(Err(_))));
}

/// The handles defer credit, and keep a stream until its reader has been given the end.
#[test]
fn a_drain_does_not_wait_for_a_stream_that_has_ended_both_ways_and_is_only_kept() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = unfinished(&mut world, &client);
    world.turn(&server, move |turn| turn.defer_credit(stream));
    world.write(&client, stream, pattern(10), true);
    drain(&mut world, 1000, 10);
    world.run_for(2 * SECOND);
    assert_eq!(client.error(), None, "ten bytes are unread");
    server.connection.return_credit(stream, 10).unwrap();
    world.expect(2 * RTT, |_| is_closed(&client));
}

#[test]
fn a_notice_that_waited_through_the_phones_pause_promises_no_more_than_the_server_did() {
    let (mut world, client, server) = World::connected(|_| {});
    unfinished(&mut world, &client);
    world.turn(&client, |turn| turn.ping());
    world[CLIENT].paused = true;
    drain(&mut world, 1000, 10);
    world.run_for(4 * SECOND);
    world[CLIENT].paused = false;
    world.quieten();
    let (phones, servers) = (promised(&client), promised(&server));
    assert!(phones <= servers + RTT && phones + SECOND >= servers, "{phones:?} against {servers:?}");
}

#[test]
fn a_phone_learns_the_time_of_a_second_drain_whenever_that_comes_and_although_a_copy_is_lost() {
    for after_ms in [12, 15, 25, 40, 500] {
        let (mut world, client, _) = World::connected(|_| {});
        unfinished(&mut world, &client);
        drain(&mut world, 1000, 60);
        world.run_for(after_ms * MS);
        world.treat(1, Fate::Lose, |it| it.has(|frame| matches!(frame, Frame::Draining { time_left_ms: ..=5000 })));
        drain(&mut world, 1000, 5);
        world.run_for(SECOND);
        let left = world.turn(&client, |turn| turn.draining()).unwrap();
        assert!((3500..=3850).contains(&left.as_millis()), "{left:?} after {after_ms} ms");
    }
}

/// A worker that was asleep with no timer due learns that it was away only from the notice's ACK.
#[test]
fn a_notice_that_waited_through_an_idle_phones_pause_promises_no_more_than_the_server_did() {
    for idle_s in 0..20 {
        let (mut world, client, server) = World::connected(|_| {});
        unfinished(&mut world, &client);
        world.run_for(idle_s * SECOND);
        world[CLIENT].paused = true;
        drain(&mut world, 1000, 10);
        world.run_for(4 * SECOND);
        world[CLIENT].paused = false;
        world.quieten();
        assert!(promised(&client) <= promised(&server) + RTT, "it was promised more");
    }
}

#[test]
fn a_phone_that_does_not_ask_again_is_told_of_a_second_drains_time() {
    let (mut world, client, _) = World::connected(|_| {});
    unfinished(&mut world, &client);
    drain(&mut world, 1000, 60);
    world.quieten();
    drain(&mut world, 1000, 5);
    world.expect(6 * SECOND, |_| is_closed(&client));
    assert!(last_promised(&client) <= world.now + RTT, "it was cut before the time that it was last told");
}

fn last_promised(app: &App) -> Instant {
    let first = promised(app);
    app.log().drain_corrections.last().map_or(first, |&(told, left)| told + left)
}

#[test]
fn a_notice_that_waited_through_an_idle_phones_pause_is_corrected_at_once() {
    for (idle_s, pause) in (0..20).flat_map(|idle_s| [(idle_s, 700 * MS), (idle_s, 4 * SECOND)]) {
        let (mut world, client, server) = World::connected(|_| {});
        unfinished(&mut world, &client);
        world.run_for(idle_s * SECOND);
        world[CLIENT].paused = true;
        drain(&mut world, 1000, 10);
        world.run_for(pause);
        world[CLIENT].paused = false;
        world.run_for(3 * RTT);
        assert!(last_promised(&client) <= promised(&server) + RTT, "it was promised more");
        world.wire.clear();
        world.run_for(SECOND);
        assert!(!world.frames().any(|frame| matches!(frame, Frame::Draining { .. })));
    }
}
