//! Peers that stop reading, and hold memory that others need.

use crate::harness::*;
use moorline_core::{ReadError, SendError};

/// All of a stream's first 32,000 bytes but the first 1,000.
fn send_behind_gap(world: &mut World, raw: RawId, index: u64) {
    let stream = StreamId::new(Side::Client, Bidirectional, index);
    for offset in (1000..32_000).step_by(1000) {
        world[raw].send(&[Frame::Stream { stream, offset, data: &[0; 1000], fin: false }]);
    }
}

#[test]
fn a_peer_that_stops_reading_cannot_keep_incoming_connections_out() {
    let (mut world, client, server) = World::connected(|config| config.memory_budget = 200_000);
    client.log().paused = true;
    let stream = world.open(&server);
    world.turn(&server, move |turn| turn.post(stream, &pattern(190_000))).unwrap();
    world.run_for(SECOND / 2);
    assert_eq!(server.send_end(stream), None, "a short pause is not deafness");
    assert!(
        (150_001..=200_000).contains(&world[SERVER].count(Metric::HeldBytes)),
        "incoming connections would be refused now"
    );

    world.run_for(SECOND);
    let new_client = world.dial();

    world.expect(SECOND, |_| new_client.log().confirmed);
    assert_eq!(server.send_end(stream), Some(Err(SendError::Overflow)));
    assert_eq!(client.error(), None);
}

#[test]
fn a_stream_evicted_at_its_reader_is_not_delivered_at_its_sender_when_the_stop_is_lost() {
    let (mut world, client, server) = World::connected(|config| config.memory_budget = 200_000);
    let stream = world.open(&client);
    let is_lost = |frame: Frame<'_>| matches!(frame, Frame::StopSending { .. } | Frame::Stream { offset: 0, .. });
    world.lose(move |datagram| datagram.has(is_lost));
    world.write(&client, stream, pattern(20_000), false);
    // Once memory is short, bytes behind a gap stay with their sender.
    world.expect(SECOND, |world| world[SERVER].count(Metric::HeldBytes) > 20_000);
    let _charge = world.turn(&server, |turn| turn.charge(120_000));
    world.expect(7 * SECOND, |_| server.read_end(stream) == Some(Err(ReadError::Overflow)));

    world.lose(|datagram| datagram.has(|frame| matches!(frame, Frame::StopSending { .. })));
    world.write(&client, stream, vec![], true);
    world.run_for(SECOND);
    world.heal();
    world.expect(2 * SECOND, |_| client.send_end(stream).is_some() || client.error().is_some());
    assert_eq!((client.send_end(stream), client.peer_failure()), (None, Some(Code::INTERNAL_ERROR)));
}

#[test]
fn bytes_ahead_of_a_gap_that_costs_too_much_are_offered_once_more() {
    let (mut world, raw, server) = World::with_raw_client(|config| config.memory_budget = 40_000, |_| {});
    let stream = StreamId::new(Side::Client, Bidirectional, 0);
    server.log().paused = true;
    world[raw].send(&[Frame::Stream { stream, offset: 0, data: &[1; 500], fin: false }]);
    send_behind_gap(&mut world, raw, 0);
    world.run_for(RTT);
    server.log().paused = false;
    world.expect(3 * SECOND, |world| world[SERVER].count(Metric::StreamOverflows) > 0);
    assert_eq!((server.read_len(stream), server.failure()), (500, Some(Code::INTERNAL_ERROR)));
}

#[test]
fn a_peer_that_leaves_gaps_cannot_keep_incoming_connections_out() {
    let (mut world, raw, server) = World::with_raw_client(|config| config.memory_budget = 200_000, |_| {});
    (0..5).for_each(|index| send_behind_gap(&mut world, raw, index));
    world.run_for(SECOND / 2);
    assert!((120_000..140_000).contains(&world.stats(&server).held_bytes), "the rest stays with the peer");

    world.run_for(SECOND);
    let new_client = world.dial();

    world.expect(SECOND, |_| new_client.log().confirmed);
    assert!(world[raw].has_received(|frame| matches!(frame, Frame::StopSending { code: 1, .. })));
    assert_eq!(server.error(), None);
}

#[test]
fn a_shared_message_waits_whole_for_a_reader_that_pauses() {
    let (mut world, client, server) = World::connected(|_| {});
    client.log().paused = true;
    let stream = world.open(&server);
    let message = bytes::Bytes::from(pattern(100_000));
    let posted = message.clone();
    world.turn(&server, move |turn| turn.post_bytes(stream, posted).and_then(|()| turn.finish(stream))).unwrap();
    world.run_for(SECOND);
    assert!(!message.is_unique(), "it was copied");

    world.resume(&client, stream);
    world.expect_whole(SECOND, &client, stream, message.len());
}

#[test]
fn a_fresh_gap_in_a_slow_stream_is_not_held_against_its_sender() {
    let (mut world, raw, _) = World::with_raw_client(|config| config.memory_budget = 200_000, |_| {});
    let id = |index| StreamId::new(Side::Client, Bidirectional, index);
    let piece = |index, offset, data| [Frame::Stream { stream: id(index), offset, data, fin: false }];
    (0..5).for_each(|index| world[raw].send(&piece(index, 0, b"x")));
    world.run_for(3 * SECOND);
    (0..5).for_each(|index| send_behind_gap(&mut world, raw, index));
    let is_stop = |frame: Frame<'_>| matches!(frame, Frame::StopSending { .. });

    world.run_for(SECOND / 2);
    assert!(!world[raw].has_received(is_stop), "a retransmission may still be on its way");
    assert!(world[SERVER].count(Metric::HeldBytes) > 200_000 / 8 * 5);

    // A trickle into the gap buys no more time.
    (0..5).for_each(|index| world[raw].send(&piece(index, 1, b"x")));
    world.run_for(SECOND * 4 / 10);
    assert!(!world[raw].has_received(is_stop));
    // Nothing but its own deadline wakes the worker.
    world.run_for(SECOND * 2 / 10 + 2 * RTT);
    assert!(world[raw].has_received(is_stop));
}

#[test]
fn a_byte_at_the_far_end_of_a_window_does_not_claim_the_window() {
    let (mut world, raw, _) = World::with_raw_client(|_| {}, |_| {});
    let grown = allocation_counter::measure(|| {
        for index in 0..100 {
            let stream = StreamId::new(Side::Client, Bidirectional, index);
            world[raw].send(&[Frame::Stream { stream, offset: 32_000, data: b"x", fin: false }]);
        }
        world.quieten();
    });
    assert!((100..50_000).contains(&world[SERVER].count(Metric::HeldBytes)));
    assert!(grown.bytes_current < 100 * 3_000, "{grown:?}");
}

#[test]
fn a_peer_that_keeps_renewing_its_gaps_cannot_keep_incoming_connections_out() {
    let (mut world, raw, server) = World::with_raw_client(|config| config.memory_budget = 200_000, |_| {});
    for round in 0..8 {
        for index in (5 * round..5 * round + 5).filter(|_| round > 0) {
            let stream = StreamId::new(Side::Client, Bidirectional, index - 5);
            world[raw].send(&[Frame::ResetStream { stream, code: 0, final_size: 32_000 }]);
        }
        (5 * round..5 * round + 5).for_each(|index| send_behind_gap(&mut world, raw, index));
        world.run_for(SECOND * 3 / 10);
        if round > 4 {
            let new_client = world.dial();
            world.expect(5 * RTT, |_| new_client.log().confirmed);
        }
    }
    assert!(world[raw].has_received(|frame| matches!(frame, Frame::StopSending { code: 1, .. })));
    assert_eq!(server.error(), None);
}

/// Each of its connections does just what an honest phone's does whose requests have a gap, and that then leaves.
#[test]
fn a_peer_that_reconnects_before_it_is_judged_holds_only_what_it_has_just_sent() {
    let mut world = World::pair(|config| config.memory_budget = 200_000);
    for _ in 0..10 {
        let (dodger, received) = (world.connect().0, world[SERVER].count(Metric::BytesReceived));
        let from = world[CLIENT].address;
        world.lose(move |it| it.from == from && it.has(|frame| matches!(frame, Frame::Stream { offset: 0, .. })));
        for _ in 0..5 {
            let stream = world.open(&dodger);
            world.write(&dodger, stream, pattern(32_000), false);
        }
        world.expect(SECOND, |world| world[SERVER].count(Metric::HeldBytes) > 125_000);
        world.run_for(5 * RTT);
        let paid = world[SERVER].count(Metric::BytesReceived) - received;
        assert!(world[SERVER].count(Metric::HeldBytes) <= (paid + paid / 8).min(200_000));
        world.turn(&dodger, |turn| turn.abort(0, ""));
        world.run_for(RTT);
        assert_eq!(world[SERVER].count(Metric::HeldBytes), 0);
    }
}

#[test]
fn a_peer_that_reads_a_byte_now_and_then_cannot_keep_incoming_connections_out() {
    let closed = |setup: &mut RawSetup| setup.parameters.initial_max_stream_data_uni = 0;
    let (mut world, raw, server) = World::with_raw_client(|config| config.memory_budget = 200_000, closed);
    let stream = world.open(&server);
    world.turn(&server, move |turn| turn.post(stream, &pattern(180_000))).unwrap();
    for limit in 1..6 {
        world[raw].send(&[Frame::MaxStreamData { stream, limit }]);
        world.run_for(SECOND * 3 / 10);
    }
    let new_client = world.dial();
    world.expect(5 * RTT, |_| new_client.log().confirmed);
    assert_eq!(server.send_end(stream), Some(Err(SendError::Overflow)));
}

#[test]
fn a_peer_that_keeps_up_is_spared_however_long_it_keeps_memory_short() {
    for size in [2_500, usize::MAX] {
        let (mut world, client, server) = World::connected(|config| config.memory_budget = 200_000);
        let stream = world.open(&server);
        world.treat_at_random(0.02, Fate::Lose);
        for _ in 0..400 {
            let missing = vec![0; 140_000 - world.stats(&server).held_bytes as usize];
            world.turn(&server, move |turn| missing.chunks(size).for_each(|piece| turn.post(stream, piece).unwrap()));
            assert!(world[SERVER].count(Metric::HeldBytes) > 200_000 / 8 * 5);
            world.run_for(10 * MS);
        }
        assert_eq!((server.send_end(stream), client.read_end(stream)), (None, None));
    }
}

#[test]
fn the_budget_counts_the_memory_that_a_backlog_really_takes() {
    let closed = |setup: &mut RawSetup| setup.parameters.initial_max_stream_data_uni = 0;
    for size in [1, 130, 1_030, 2_047, 5_000] {
        let (mut world, _, server) = World::with_raw_client(|_| {}, closed);
        let stream = world.open(&server);
        let post = move |turn: &mut moorline_core::Turn<'_>| {
            let message = vec![0; size];
            allocation_counter::measure(|| (0..200_000 / size).for_each(|_| turn.post(stream, &message).unwrap()))
        };
        let taken = world.turn(&server, post).bytes_current as u64;
        assert_eq!(world[SERVER].count(Metric::HeldBytes), taken, "messages of {size} bytes");
        assert!(taken < 220_000, "{taken} for messages of {size} bytes");
    }
}

#[test]
fn charges_keep_incoming_connections_out_until_they_are_dropped_and_no_longer() {
    let (mut world, _, server) = World::connected(|config| config.memory_budget = 200_000);
    world[SERVER].steer_to = Some(0);
    let charge = world.turn(&server, |turn| turn.charge(160_000));
    let refused = world.dial();
    world.quieten();
    assert_eq!(refused.peer_failure(), Some(Code::CONNECTION_REFUSED));

    // The worker sleeps through this.
    drop(charge);
    let new_client = world.dial();
    world.expect(SECOND, |_| new_client.log().confirmed);
}

/// Six streams with 30,000 bytes each that the application leaves unread, on a budget that they may make short.
fn with_unread_streams(budget: u64, window: u32, fin: bool) -> (World, App, App) {
    let (mut world, client, server) =
        World::connected(|config| (config.memory_budget, config.transport.stream_window) = (budget, window));
    server.log().paused = true;
    for _ in 0..6 {
        let stream = world.open(&client);
        world.write(&client, stream, pattern(30_000), fin);
    }
    (world, client, server)
}

#[test]
fn a_peer_that_leaves_a_message_unfinished_on_every_stream_cannot_keep_incoming_connections_out() {
    let (mut world, client, _) = with_unread_streams(220_000, 32 << 10, false);
    world.expect(SECOND, |world| world[SERVER].count(Metric::HeldBytes) > 220_000 / 4 * 3);
    let new_client = world.dial();
    world.expect(5 * RTT, |_| new_client.log().confirmed);
    assert_eq!((world[SERVER].count(Metric::StreamOverflows), client.error()), (0, None));
}

#[test]
fn half_messages_whose_room_is_needed_end_their_connection_before_any_other_and_are_offered_once_more() {
    let (mut world, client, server) = with_unread_streams(450_000, 32 << 10, false);
    let _charge = world.turn(&server, |turn| turn.charge(40_000));
    world.run_for(7 * SECOND);
    server.log().paused = false;
    let (reader, sender) = world.connect();
    let stream = world.open(&sender);
    world.turn(&sender, move |turn| turn.post(stream, &pattern(250_000)).and_then(|()| turn.finish(stream))).unwrap();
    world.expect_whole(SECOND, &reader, stream, 250_000);
    assert_eq!(client.peer_failure(), Some(Code::INTERNAL_ERROR));
    assert!((0..6).all(|index| server.read(client_stream(index)).data == pattern(30_000)));
}

#[test]
fn a_paused_application_keeps_its_streams_while_there_is_room_or_its_peer_can_send_no_more() {
    for (budget, window, fin) in [(280_000, 32 << 10, false), (220_000, 30_000, false), (220_000, 32 << 10, true)] {
        let (mut world, _, _) = with_unread_streams(budget, window, fin);
        world.run_for(20 * SECOND);
        assert!(world[SERVER].count(Metric::HeldBytes) > budget / 8 * 5);
        assert_eq!(world[SERVER].count(Metric::StreamOverflows), 0, "{budget}, {window}, {fin}");
    }
}

/// To the transport this is an application that has paused, whose senders wait.
#[test]
fn half_messages_of_exactly_one_window_cannot_keep_incoming_connections_out() {
    let (mut world, ..) = with_unread_streams(220_000, 30_000, false);
    world.run_for(20 * SECOND);
    let new_client = world.dial();
    assert!(world.run_until(SECOND, |_| new_client.log().confirmed), "the newcomer was refused");
}

/// None holds enough ever to be evicted, so only the refusals keep them within the budget.
#[test]
fn small_half_messages_keep_incoming_connections_out_once_they_fill_three_quarters_and_until_one_goes() {
    let mut world = World::pair(|config| config.memory_budget = 200_000);
    let mut admitted = Vec::new();
    for _ in 0..20 {
        let (has_room, client) = (world[SERVER].count(Metric::HeldBytes) <= 150_000, world.dial());
        assert_eq!(world.run_until(SECOND, |_| client.log().confirmed), has_room);
        if has_room {
            world[SERVER].accepted().pop().unwrap().log().paused = true;
            let stream = world.open(&client);
            world.write(&client, stream, pattern(12_000), false);
            admitted.push(client);
        }
        world.run_for(7 * SECOND);
    }
    assert!(admitted.len() < 20 && admitted.iter().all(|it| it.error().is_none()), "{}", admitted.len());
    world.turn(&admitted[0], |turn| turn.abort(0, ""));
    world.run_for(SECOND);
    world.connect();
}

#[test]
fn uploads_to_a_paused_application_keep_newcomers_out_and_none_is_ended() {
    let mut world = World::pair(|config| (config.memory_budget, config.transport.stream_window) = (400_000, 30_000));
    let mut admitted = Vec::new();
    for _ in 0..20 {
        let client = world.dial();
        if world.run_until(SECOND, |_| client.log().confirmed) {
            world[SERVER].accepted().pop().unwrap().log().paused = true;
            world.upload(&client, 100_000);
            admitted.push(client);
        }
        world.run_for(7 * SECOND);
    }
    let ended = admitted.iter().filter(|it| it.error().is_some()).count();
    assert!(admitted.len() < 20 && ended == 0, "{ended} of {} were ended", admitted.len());
}

#[test]
fn a_peer_that_reconnects_before_it_is_judged_cannot_keep_incoming_connections_out() {
    let mut world = World::pair(|config| config.memory_budget = 200_000);
    let mut admitted = 0;
    for _ in 0..10 {
        let dodger = world.connect().0;
        let from = world[CLIENT].address;
        world.lose(move |it| it.from == from && it.has(|frame| matches!(frame, Frame::Stream { offset: 0, .. })));
        for _ in 0..5 {
            let stream = world.open(&dodger);
            world.write(&dodger, stream, pattern(32_000), false);
        }
        world.expect(SECOND, |world| world[SERVER].count(Metric::HeldBytes) > 125_000);
        let newcomer = world.dial();
        world.run_for(5 * RTT);
        admitted += usize::from(newcomer.log().confirmed);
        assert!(world[SERVER].count(Metric::HeldBytes) <= 200_000);
        world.turn(&dodger, |turn| turn.abort(0, ""));
        world.run_for(RTT);
    }
    assert_eq!(admitted, 10);
}

/// A host in a /24 of its own.
fn add_network(world: &mut World) -> HostId {
    (0..256).for_each(|_| _ = world.new_address());
    world.add_client(|_| {})
}

/// Dials, and has so many bytes left unread if it is admitted.
fn leave_unread(world: &mut World, host: HostId, len: usize) -> Option<App> {
    let client = world.dial_with(host, world[SERVER].address, world.client_tls());
    world.run_until(SECOND, |_| client.log().confirmed).then(|| {
        world[SERVER].accepted().pop().unwrap().log().paused = true;
        let stream = world.open(&client);
        world.write(&client, stream, pattern(len), false);
        world.run_for(SECOND / 4);
        client
    })
}

#[test]
fn half_messages_on_many_connections_keep_only_their_own_networks_out_and_newcomers_end_none_of_them() {
    for (networks, len) in [(1, 12_000), (5, 12_000), (1, 32 << 10)] {
        let mut world = World::pair(|config| config.memory_budget = 2 << 20);
        let hosts = Vec::from_iter((0..networks).map(|_| add_network(&mut world)));
        let mut admitted = Vec::new();
        for _ in 0..100 {
            admitted.extend(hosts.iter().filter_map(|&host| leave_unread(&mut world, host, len)));
        }
        assert!(hosts.iter().all(|&host| leave_unread(&mut world, host, len).is_none()));
        let (strangers, held) = (admitted.len(), world[SERVER].count(Metric::HeldBytes));
        assert!(held > 3 << 19, "{held} bytes");
        for _ in 0..100 {
            let elsewhere = add_network(&mut world);
            admitted.extend(leave_unread(&mut world, elsewhere, len));
        }
        assert!((strangers + 10..strangers + 100).contains(&admitted.len()), "{strangers} of {}", admitted.len());
        assert!(admitted.iter().all(|it| it.error().is_none()), "{networks} networks of {len} bytes");
    }
}

#[test]
fn long_unfinished_handshakes_count_against_the_budget_and_make_way_for_newcomers() {
    const BUDGET: u64 = 400_000;
    let (mut world, mut most) = (World::pair(|config| config.memory_budget = BUDGET), 0);
    for _ in 0..40 {
        let raw = world.add_raw_client(world[SERVER].address, |_| {});
        world[raw].outbox.clear();
        for offset in (1000..32_000).step_by(1000) {
            world[raw].send_payload(Level::Initial, &RawPeer::encode(&[Frame::Crypto { offset, data: &[0; 1000] }]));
            world.run_for(MS);
        }
        most = most.max(world[SERVER].count(Metric::HeldBytes));
    }
    assert!((BUDGET / 2..BUDGET / 4 * 3).contains(&most), "{most} bytes were counted");
    world.connect();
}
