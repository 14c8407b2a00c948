//! Lost wakeups and stalled streams.

use crate::harness::*;
use moorline_core::{ReadError, SendError};

/// Fault: empty send on a quiet connection.
#[test]
fn bytes_after_empty_sends_leave_a_quiet_connection_at_once() {
    for (empty_sends, from_another_thread) in [(1, false), (5, false), (1, true), (5, true)] {
        let (mut world, client, server) = World::connected(|config| config.transport.keep_alive = None);
        let stream = world.open(&client);
        let mut writer = from_another_thread.then(|| world.turn(&client, move |turn| turn.writer(stream)).unwrap());
        let mut send = |world: &mut World, data: Vec<u8>| match &mut writer {
            Some(writer) => std::thread::scope(|scope| scope.spawn(|| writer.try_send(&data)).join().unwrap()),
            None => world.turn(&client, move |turn| turn.send(stream, &data)),
        };
        for _ in 0..empty_sends {
            assert_eq!(send(&mut world, Vec::new()), Ok(0));
            world.quieten();
        }
        assert_eq!(send(&mut world, pattern(100)), Ok(100));
        world.expect(RTT, |_| server.read(stream).data == pattern(100));
    }
}

/// Fault: FIN alone behind a closed gate (RFC 9000 4.1, 4.5).
#[test]
fn a_lone_fin_leaves_when_the_congestion_window_opens() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world[raw].acks = false;
    let stream = world.open(&server);
    world.fill_window(&server, stream);
    world.turn(&server, move |turn| turn.finish(stream)).unwrap();
    world.run_for(RTT / 2);
    assert!(!world.frames().any(is_fin));

    world[raw].acknowledge(Level::OneRtt);
    world.expect(RTT, |world| world[raw].has_received(is_fin));
}

/// Fault: FIN alone behind a closed gate (RFC 9000 4.1, 4.5).
#[test]
fn a_lone_fin_needs_no_credit() {
    let exactly_enough = |raw: &mut RawSetup| {
        (raw.parameters.initial_max_data, raw.parameters.initial_max_stream_data_uni) = (100, 100);
    };
    let (mut world, raw, server) = World::with_raw_client(|_| {}, exactly_enough);
    let stream = world.open(&server);
    world.write(&server, stream, pattern(100), false);
    world.quieten();
    world.turn(&server, move |turn| turn.finish(stream)).unwrap();
    world.expect(RTT, |world| world[raw].has_received(is_fin));
}

/// Fault: FIN alone is lost (RFC 9000 13.3).
#[test]
fn a_lost_lone_fin_is_sent_again_and_wakes_the_reader() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.open(&client);
    world.write(&client, stream, pattern(100), false);
    world.quieten();

    world.treat(1, Fate::Lose, |datagram| datagram.has(is_fin));
    world.turn(&client, move |turn| turn.finish(stream)).unwrap();
    world.expect_whole(10 * RTT, &server, stream, 100);
    assert_eq!(world.frames().filter(|&frame| is_fin(frame)).count(), 2);
}

/// Fault: two limits lifted in turn (RFC 9000 4.1).
#[test]
fn a_writer_goes_on_as_soon_as_both_limits_allow_in_any_order() {
    #[derive(Clone, Copy, Debug)]
    enum Event {
        SiblingWrites,
        StreamLimitRises,
        ConnectionLimitRises,
    }
    for order in permutations(&[Event::SiblingWrites, Event::StreamLimitRises, Event::ConnectionLimitRises]) {
        let (mut stream_limit, mut limit) = (500, 1000);
        let (mut world, raw, server) = World::with_raw_client(
            |_| {},
            |raw| (raw.parameters.initial_max_stream_data_uni, raw.parameters.initial_max_data) = (stream_limit, limit),
        );
        let stream = world.upload(&server, 2000);
        let sibling = world.open(&server);
        for event in &order {
            match event {
                Event::SiblingWrites => world.write(&server, sibling, pattern(500), true),
                Event::StreamLimitRises => stream_limit = 2000,
                Event::ConnectionLimitRises => limit = 2500,
            }
            world[raw].send(&[Frame::MaxStreamData { stream, limit: stream_limit }, Frame::MaxData(limit)]);
            world.run_for(2 * RTT);
            let room = limit - world[raw].stream_len(sibling);
            assert_eq!(world[raw].stream_len(stream), stream_limit.min(room), "{event:?} in {order:?}");
        }
        assert_eq!((world[raw].stream_len(stream), world[raw].stream_len(sibling)), (2000, 500));
    }
}

/// Fault: unread data abandoned after FIN (RFC 9000 3.5, 4.5).
#[test]
fn data_abandoned_after_its_fin_returns_connection_credit_exactly_once() {
    const SIZE: u64 = 1 << 20;
    let (mut world, raw, server) = World::with_raw_client(|it| it.transport.stream_window = SIZE as u32, |_| {});
    let window = world[raw].peer_parameters.initial_max_data;
    let (streams, mut limit) = (10 * window / SIZE, window);
    server.log().paused = true;
    for index in 0..streams {
        let (stream, used) = (client_stream(index), (index + 1) * SIZE);
        assert!(used <= limit, "credit ran out");
        // The last byte uses as much credit as the whole stream would.
        let last = Frame::Stream { stream, offset: SIZE - 1, data: &[1], fin: true };
        world[raw].send(&[Frame::Stream { stream, offset: 0, data: &[1], fin: false }, last]);
        world.run_for(RTT);
        world.turn(&server, move |turn| turn.stop(stream, 0));
        world[raw].send(&[last]);
        world.run_for(RTT);
        for frame in std::mem::take(&mut world[raw].received).iter().flat_map(Datagram::frames) {
            if let Frame::MaxData(raised) = frame {
                assert_eq!(raised, used + window);
                limit = raised;
            }
        }
    }
    assert_eq!(world.stats(&server).held_bytes, 0);

    server.log().paused = false;
    let stream = client_stream(streams);
    world[raw].send(&[Frame::Stream { stream, offset: 0, data: &pattern(100), fin: true }]);
    world.expect_whole(RTT, &server, stream, 100);
}

/// Ends 1,000 streams through a limit of 4, and checks that each gave its slot back once.
fn cycle_streams(end: impl Fn(&mut World, &App, &App, StreamId)) -> World {
    let (mut world, client, server) = World::connected(|config| config.transport.unidirectional_streams = 4);
    server.log().paused = true;
    for _ in 0..1000 {
        let stream = world.open(&client);
        end(&mut world, &client, &server, stream);
        world.run_for(2 * RTT);
    }
    world.quieten();
    assert_eq!((world.stats(&client).open_streams, world.stats(&server).open_streams), (0, 0));
    let limit = |frame| if let Frame::MaxStreams { limit, .. } = frame { limit } else { 0 };
    assert_eq!(world.frames().map(limit).max(), Some(1004));
    world
}

fn stop_on_arrival(world: &mut World, client: &App, server: &App, stream: StreamId, fin: bool) {
    world.write(client, stream, pattern(10), fin);
    world.run_for(RTT);
    world.turn(server, move |turn| turn.stop(stream, 0));
}

/// Fault: stream slots never returned (RFC 9000 4.5, 4.6).
#[test]
fn streams_stopped_after_their_fin_return_their_slots() {
    cycle_streams(|world, client, server, stream| stop_on_arrival(world, client, server, stream, true));
}

/// Fault: stream slots never returned (RFC 9000 4.5, 4.6).
#[test]
fn streams_rejected_unread_return_their_slots() {
    cycle_streams(|world, client, server, stream| stop_on_arrival(world, client, server, stream, false));
}

/// Fault: stream slots never returned (RFC 9000 4.5, 4.6).
#[test]
fn streams_reset_with_unsent_bytes_return_their_slots_and_count_only_what_was_sent() {
    let world = cycle_streams(|world, client, _, stream| {
        world.write(client, stream, pattern(10), false);
        world.turn(client, move |turn| {
            turn.post(stream, &[0; 50_000]).unwrap();
            turn.reset(stream, 0);
        });
    });
    let size = |frame| if let Frame::ResetStream { final_size, .. } = frame { Some(final_size) } else { None };
    assert_eq!(world.frames().filter_map(size).collect::<Vec<_>>(), [10; 1000]);
}

/// Fault: cancellation lost after the handle is gone (RFC 9000 13.3).
#[test]
fn a_lost_reset_is_repeated_after_its_writer_is_gone() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.open(&client);
    world.treat(3, Fate::Lose, |datagram| datagram.has(|frame| matches!(frame, Frame::ResetStream { .. })));
    world.turn(&client, move |turn| turn.writer(stream)).unwrap().reset(42);
    world.expect(SECOND, |_| server.read_end(stream) == Some(Err(ReadError::Reset(42))));
}

/// Fault: cancellation lost after the handle is gone (RFC 9000 13.3).
#[test]
fn a_lost_stop_sending_is_repeated() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.open(&client);
    world.treat(3, Fate::Lose, |datagram| datagram.has(|frame| matches!(frame, Frame::StopSending { .. })));
    world.write(&client, stream, pattern(10), false);
    world.run_for(RTT);
    world.turn(&server, move |turn| turn.stop(stream, 43));
    world.expect(SECOND, |_| client.send_end(stream) == Some(Err(SendError::Stopped(43))));
}

/// Fault: reset of a stream that has no slot yet (RFC 9000 4.6).
#[test]
fn no_frame_names_a_stream_that_has_no_slot_yet() {
    let (mut world, client, server) = World::connected(|config| config.transport.unidirectional_streams = 1);
    let first = world.open(&client);
    assert_eq!(world.turn(&client, |turn| turn.open_stream(Unidirectional)), None);
    world.turn(&client, |turn| turn.reset(client_stream(1), 0));
    world.write(&client, first, pattern(10), true);
    world.expect(2 * RTT, |_| client.log().streams_available == 1);

    assert!(!world.frames().any(|frame| matches!(frame, Frame::ResetStream { .. })));
    world.expect_working(&client, &server);
}

/// Fault: waiters for stream slots (RFC 9000 4.6).
#[test]
fn a_raised_stream_limit_admits_exactly_that_many_and_is_reported_blocked_again() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |raw| raw.parameters.initial_max_streams_uni = 0);
    for (raises, (limit, opened)) in [(0, 0), (50, 50), (100, 50)].into_iter().enumerate() {
        world[raw].send(&[Frame::MaxStreams { direction: Unidirectional, limit }]);
        world.run_for(RTT);
        assert_eq!(server.log().streams_available, raises);
        assert_eq!(world.turn(&server, |turn| std::iter::from_fn(|| turn.open_stream(Unidirectional)).count()), opened);
        let blocked = Frame::StreamsBlocked { direction: Unidirectional, limit };
        world.expect(RTT, |world| world[raw].has_received(|frame| frame == blocked));
    }
}

/// A pair whose server's first flight is over three times the client's.
pub fn with_long_certificate() -> World {
    let mut world = World::new();
    world.credentials = Credentials::new(300);
    world.with_pair(|_| {})
}

/// Fault: server at the amplification limit (RFC 9000 8.1, RFC 9002 6.2.2.1, A.6).
#[test]
fn a_server_at_the_amplification_limit_waits_quietly_and_probes_on_any_datagram() {
    let mut world = with_long_certificate();
    let client = world[CLIENT].address;
    world.lose(move |datagram| datagram.to == client);
    world.dial();
    world.run_for(RTT);
    world[CLIENT].paused = true;
    let rounds = world[SERVER].rounds;
    world.run_for(5 * SECOND);
    assert!((2400..=3600).contains(&world.bytes_sent_to(client)));
    assert!(world[SERVER].rounds - rounds < 10);

    let mut garbled = world.wire[0].clone();
    garbled.bytes[600] ^= 1;
    world.wire.clear();
    world.deliver(garbled);
    assert!(world.wire[0].has_level(Level::Initial) && world.wire[0].has(is_crypto));
    world.run_for(3 * SECOND);
    assert!(world.bytes_sent_to(client) <= 3600);
}

/// Fault: client with nothing in flight (RFC 9002 6.2.2.1).
#[test]
fn a_client_with_nothing_in_flight_probes_with_a_handshake_packet() {
    let mut world = with_long_certificate();
    world.treat(1, Fate::Lose, |datagram| datagram.has_level(Level::Handshake) && !datagram.has(is_crypto));
    let client = world.dial();
    world.expect(500 * MS, |_| client.log().confirmed);
    let probe = world.sent_by(CLIENT).nth(2).unwrap();
    assert!(probe.has_level(Level::Handshake) && probe.has(|frame| frame == Frame::Ping));
}

/// Fault: client with nothing in flight (RFC 9002 6.2.2.1).
#[test]
fn a_client_with_nothing_in_flight_and_no_handshake_keys_probes_with_a_full_initial() {
    let mut world = World::pair(|_| {});
    let raw = world.add_raw_server(|_| {});
    let server = world[raw].address;
    world.lose(move |datagram| datagram.from == server && datagram.has(is_crypto));
    let client = world.dial_with(CLIENT, server, world.client_tls());
    world.run_for(RTT);
    assert_eq!(world.stats(&client).bytes_in_flight, 0);

    world.expect(10 * RTT, |world| world.sent_by(CLIENT).count() == 2);
    let probe = world.sent_by(CLIENT).last().unwrap();
    assert!(probe.has_level(Level::Initial) && probe.bytes.len() == 1200 && probe.has(|frame| frame == Frame::Ping));
}

/// Fault: ACKs held by the pacer (RFC 9000 13.2.1, RFC 9002 7.7).
#[test]
fn acknowledgements_are_not_held_by_a_full_window_or_the_pacer() {
    for acks in [false, true] {
        let mut world = World::new();
        // The pacer's gaps are then far longer than the ACK delay.
        world.one_way = SECOND;
        let mut world = world.with_pair(|_| {});
        let (raw, server) = world.connect_raw(|_| {});
        world[raw].acks = acks;
        world.upload(&server, 1_000_000);
        for _ in 0..200 {
            let ping = world[raw].seal(Level::OneRtt, &RawPeer::encode(&[Frame::Ping]));
            let number = ping.packets[0].number;
            world.wire.clear();
            world.deliver(ping);
            world.run_for(25 * MS);
            let mut frames = world.sent_by(SERVER).flat_map(Datagram::frames);
            assert!(frames.any(|frame| matches!(frame, Frame::Ack(ack) if ack.largest >= number)));
        }
    }
}

/// Fault: window filled by probes (RFC 9002 6.2.1, RFC 9000 14.4).
#[test]
fn lost_probes_never_hold_the_smallest_window_shut() {
    let (mut world, client, server) = World::connected(|_| {});
    let is_probe = |datagram: &Datagram| datagram.bytes.len() > 1200 || datagram.has(is_challenge);
    world.lose(|_| true);
    world.upload(&client, 100);
    world.run_for(2 * SECOND);
    world.lose(is_probe);
    world.expect(3 * SECOND, |_| !client.log().send_ended.is_empty());
    assert!(world.stats(&client).congestion_window < 3 * 1200);

    world.turn(&client, |turn| turn.migrate(None));
    world.run_for(SECOND);
    let stream = world.upload(&client, 100_000);
    world.expect_whole(2 * SECOND, &server, stream, 100_000);
    world.run_for(SECOND);
    assert!(world.wire.iter().any(|datagram| datagram.bytes.len() > 1200) && world.frames().any(is_challenge));
    assert_eq!(world.stats(&client).bytes_in_flight, 0);
}

/// Fault: acknowledgements out of order and twice.
#[test]
fn copies_with_other_boundaries_may_be_acknowledged_in_any_order_and_twice() {
    for order in permutations(&[0, 1, 2, 3]) {
        let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
        world[raw].acks = false;
        let stream = world.open(&server);
        world.write(&server, stream, pattern(700), false);
        world.write(&server, stream, pattern(700), true);
        let copies_of = |world: &World| -> Vec<Packet> {
            let datagrams = world[raw].received.iter().filter(|datagram| datagram.has(is_data));
            datagrams.map(|datagram| datagram.packets[0].clone()).collect()
        };
        world.expect(SECOND, |world| copies_of(world).len() >= 4);
        let copies = copies_of(&world);
        assert!(copies[2].size > copies[0].size + 300);

        for number in order.iter().chain(&order).map(|&copy| copies[copy].number) {
            world[raw].send_ack(std::iter::once(number..number + 1));
            world.run_for(RTT / 2);
        }
        // Some orders look like a loss, and draw a third copy. Only that excuses a further acknowledgement.
        world.run_for(RTT / 2);
        if copies_of(&world).len() > 4 {
            world[raw].acknowledge(Level::OneRtt);
            world.run_for(RTT / 2);
        }
        assert_eq!(server.send_end(stream), Some(Ok(())));
        assert_eq!((world.stats(&server).open_streams, world[SERVER].count(Metric::HeldBytes)), (0, 0));
    }
}

/// Fault: blocked for longer than the idle timeout (RFC 9000 4.1).
#[test]
fn a_writer_blocked_for_three_idle_timeouts_keeps_the_connection_open() {
    for (writer_is_client, busy_permille) in [(true, 0), (false, 0), (true, 700), (false, 700)] {
        let (mut world, client, server) = World::connected(|config| config.transport.keep_alive = None);
        for (host, index) in [(CLIENT, 0), (SERVER, 0), (SERVER, 1)] {
            world[host].partition(index).set_load(moorline_core::driver::Load { busy_permille, ..Default::default() });
        }
        let (writer, reader) = if writer_is_client { (client, server) } else { (server, client) };
        reader.log().paused = true;
        let stream = world.upload(&writer, 100_000);
        world.run_for(90 * SECOND);
        let blocked = world.frames().filter(|frame| matches!(frame, Frame::StreamDataBlocked { .. })).count();
        assert!((4..20).contains(&blocked), "{blocked}");
        assert!(busy_permille == 0 || world.frames().any(|frame| matches!(frame, Frame::AckFrequency { .. })));

        world.resume(&reader, stream);
        world.expect_whole(SECOND, &reader, stream, 100_000);
    }
}

/// Fault: write larger than the credit (RFC 9000 2.2, 4.1).
#[test]
fn a_write_larger_than_the_credit_says_what_it_took_and_leaves_no_hole() {
    let (mut world, client, server) = World::connected(|config| config.transport.stream_window = 128_000);
    server.log().paused = true;
    let stream = world.open(&client);
    world.write(&client, stream, pattern(200_000), false);
    world.run_for(SECOND);
    assert_eq!(client.log().unsent[&stream].0.len(), 72_000);

    world.resume(&server, stream);
    world.expect(SECOND, |_| client.log().unsent.is_empty());
    world.write(&client, stream, pattern(200_100).split_off(200_000), true);
    world.expect_whole(SECOND, &server, stream, 200_100);
}

/// Fault: data queued before the keys exist.
#[test]
fn a_stream_asked_for_before_the_keys_exist_carries_data_before_confirmation() {
    let mut world = with_long_certificate();
    let client = world.dial();
    assert_eq!(world.turn(&client, |turn| turn.open_stream(Unidirectional)), None);
    world.expect(2 * RTT, |_| client.log().streams_available == 1);
    let stream = world.upload(&client, 100);
    assert!(!client.log().confirmed);

    world.expect(RTT, |world| world[SERVER].accepted().len() == 1);
    world.expect_whole(0, &world[SERVER].accepted()[0], stream, 100);
}

/// Fault: small stream behind a large one (RFC 9000 2.3).
#[test]
fn a_small_write_passes_a_large_one() {
    for priority in [0, 1] {
        let (mut world, client, server) = World::connected(|_| {});
        let large = world.open(&client);
        world.write(&client, large, vec![0; 200_000_000], true);
        for _ in 0..8 {
            world.run_for(RTT + 3 * MS);
            let small = world.open(&client);
            world.turn(&client, move |turn| turn.set_priority(small, priority));
            world.wire.clear();
            assert_eq!(world.turn(&client, move |turn| turn.send(small, &pattern(100))), Ok(100));
            world.expect(2 * RTT, |_| server.read_len(small) == 100);
            let is_small = |frame: Frame<'_>| matches!(frame, Frame::Stream { stream, .. } if stream == small);
            assert!(world.sent_by(CLIENT).filter(|it| it.has(is_data)).take(3).any(|it| it.has(is_small)));
        }
        assert!(server.read_len(large) > 100_000);
    }
}
