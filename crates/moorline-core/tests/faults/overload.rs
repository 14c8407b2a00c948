//! Overload and memory.

use crate::harness::*;
use allocation_counter::measure;

/// Fault: handshakes against established streams (RFC 9000 5.2.2, 8.1.2).
#[test]
fn three_times_too_many_handshakes_neither_delay_messages_nor_stop_completing() {
    let (mut world, client, server) = World::connected(|_| {});
    // Two partitions finish 100 a second, and 300 come.
    world[SERVER].handshake_interval = 20 * MS;
    let flood = world.add_client(|_| {});
    let stream = world.open(&client);
    for second in 0..4 {
        let completed = world[SERVER].count(Metric::HandshakesCompleted);
        for message in 1..=50 {
            (0..6).for_each(|_| _ = world.dial_with(flood, world[SERVER].address, world.client_tls()));
            client.connection.post(stream, vec![0].into()).unwrap();
            world.run_for(RTT / 2);
            assert_eq!(server.read_len(stream), second * 50 + message);
            world.run_for(RTT / 2);
        }
        let completed = world[SERVER].count(Metric::HandshakesCompleted) - completed;
        assert!(completed >= 80, "{completed} in second {second}");
    }
    assert!(world[SERVER].count(Metric::RetriesSent) > 0 && world[SERVER].count(Metric::HandshakesRefused) > 0);
}

/// Fault: backlog and recovery.
#[test]
fn a_minute_at_the_connection_limit_costs_no_memory_and_ends_at_once() {
    let (mut world, client, _) = World::connected(|config| config.connections_max = 2);
    world.connect();
    let raw = world.add_raw_client(world[SERVER].address, |_| {});
    let initial = world[raw].outbox.remove(0);
    world.recording = false;
    let send_initial = |_| {
        let from = world.new_address();
        world.deliver(Datagram { from, ..initial.clone() });
        world.run_for(10 * MS);
    };
    assert!(measure(|| (0..6000).for_each(send_initial)).bytes_current < 50_000);
    assert_eq!(world[SERVER].count(Metric::HandshakesRefused), 6000);

    world.turn(&client, |turn| turn.abort(0, ""));
    world.run_for(500 * MS);
    world.connect();
}

/// Fault: backlog and recovery.
#[test]
fn initials_that_a_stuck_worker_never_reached_are_bounded_and_shed() {
    let (mut world, _, _) = World::connected(|_| {});
    let raw = world.add_raw_client(world[SERVER].address, |raw| raw.deaf = true);
    let mut initial = world[raw].outbox.remove(0);
    // One good handshake takes the partition a minute.
    (world[SERVER].handshake_interval, world[SERVER].steer_to, world.recording) = (60 * SECOND, Some(0), false);
    world.deliver(initial.clone());
    let send_initial = |number: u32| {
        initial.bytes[6..10].copy_from_slice(&number.to_be_bytes());
        world.deliver(initial.clone());
        world[raw].received.clear();
        world.run_for(10 * MS);
    };
    assert!(measure(|| (0..6000).for_each(send_initial)).bytes_current < 200_000);

    world[SERVER].handshake_interval = 0;
    world.run_for(100 * MS);
    assert!(world[SERVER].count(Metric::HandshakesShed) > 0);
    let client = world.dial();
    world.expect(3 * RTT, |_| client.log().confirmed);
}

/// Left unanswered, it would back off to 3 and then 7 s.
#[test]
fn an_incoming_connection_whose_turn_comes_too_late_is_refused_at_once() {
    let mut world = World::pair(|_| {});
    (world[SERVER].handshake_interval, world[SERVER].steer_to) = (2100 * MS, Some(0));
    let [first, second] = [(); 2].map(|()| world.dial());
    world.expect(2100 * MS + RTT + MS, |_| second.peer_failure() == Some(Code::CONNECTION_REFUSED));
    assert!(first.log().confirmed && world[SERVER].count(Metric::HandshakesShed) == 1);
}

/// Fault: backlog and recovery.
#[test]
fn one_pause_causes_no_refusals() {
    let mut world = World::pair(|_| {});
    world[SERVER].paused = true;
    let mut clients: Vec<_> = (0..20).map(|_| world.dial()).collect();
    world.run_for(300 * MS);
    world[SERVER].paused = false;
    clients.extend((0..20).map(|_| world.dial()));
    world.expect(2 * RTT, |_| clients.iter().all(|client| client.log().confirmed));
}

/// Fault: answers that cannot leave (RFC 9000 8.2.2, 21.9).
#[test]
fn a_flood_of_path_challenges_is_held_in_a_small_fixed_space() {
    let (mut world, client, server) = World::connected(|_| {});
    let (raw, flooded) = world.connect_raw(|_| {});
    (world[raw].deaf, world.recording) = (true, false);
    let stream = world.open(&flooded);
    world.fill_window(&flooded, stream);
    let mut answers = 0;
    let flood = |packet: u64| {
        let challenges: Vec<_> = (0..100).map(|index| Frame::PathChallenge(packet * 100 + index)).collect();
        world[raw].send(&challenges);
        world.run_for(MS);
        answers += std::mem::take(&mut world[raw].received).len();
    };
    assert!(measure(|| (0..1000).for_each(flood)).bytes_current < 100_000);
    assert!(answers < 1500, "{answers}");
    world.expect_working(&client, &server);
}

/// Fault: receiving only, for days (RFC 9000 13.2.3, 13.2.4).
#[test]
fn an_end_that_only_receives_keeps_a_bounded_record_and_never_repeats_an_old_packet() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    let first = world[raw].seal(Level::OneRtt, &RawPeer::encode(&[Frame::Datagram(b"once")]));
    world.deliver(first.clone());
    world[raw].received.clear();
    world.recording = false;
    let hundred_packets = |_| {
        (0..99).for_each(|_| world[raw].send(&[Frame::Ping]));
        *world[raw].next_number() += 1;
        world.run_for(RTT);
        assert!(std::mem::take(&mut world[raw].received).iter().all(|datagram| datagram.bytes.len() < 200));
    };
    assert!(measure(|| (0..5000).for_each(hundred_packets)).bytes_current < 20_000);

    world.deliver(first);
    assert_eq!(server.error(), None);
    assert_eq!(server.log().datagrams, [b"once"]);
}

/// Fault: tiny messages and a paused reader (RFC 9000 4.1).
#[test]
fn tiny_messages_to_a_paused_reader_cost_little_more_than_their_bytes() {
    let (mut world, client, server) = World::connected(|_| {});
    (server.log().paused, world.recording) = (true, false);
    let (stream, data) = (world.open(&client), pattern(32_760));
    let trickle = |message: &[u8]| {
        world.write(&client, stream, message.to_vec(), false);
        world.run_for(MS);
    };
    let grown = measure(|| data.chunks(10).for_each(trickle)).bytes_current;
    assert!(grown < 3 * 32_760, "{grown}");
    // The reader has been asked to hold its last ACK for up to 250 ms.
    world.run_for(2 * RTT + 250 * MS);
    assert_eq!((world.stats(&server).held_bytes, world.stats(&client).held_bytes), (32_760, 0));

    server.log().paused = false;
    world.expect_working(&client, &server);
    world.write(&client, stream, vec![], true);
    world.expect_whole(RTT, &server, stream, 32_760);
}

/// What an idle connection's two ends hold together, with the harness's own record of them.
fn idle_connection_size(stream_limit: u32) -> i64 {
    let mut world = World::pair(|config| {
        (config.transport.bidirectional_streams, config.transport.unidirectional_streams) =
            (stream_limit, stream_limit);
    });
    world.recording = false;
    let mut connect = |count: u64| {
        (0..count).for_each(|_| _ = world.dial());
        world.run_for(11 * SECOND);
        assert_eq!(world[SERVER].count(Metric::Handshakes), 0);
    };
    connect(300);
    measure(|| connect(300)).bytes_current / 300
}

/// Fault: cost of idle connections and finished streams.
#[test]
fn an_idle_connection_holds_no_handshake_and_nothing_for_unused_streams() {
    let (few, many) = (idle_connection_size(100), idle_connection_size(10_000));
    // An unfinished handshake takes about 12 KB at one end alone.
    assert!(few.abs_diff(many) < 100 && many < 10_000, "{few} and {many}");
}

/// Fault: cost of idle connections and finished streams.
#[test]
fn finished_streams_leave_nothing_behind() {
    let (mut world, client, server) = World::connected(|_| {});
    world.recording = false;
    let hundred_streams = |_| {
        world.turn(&client, |turn| {
            for _ in 0..100 {
                let stream = turn.open_stream(Unidirectional).unwrap();
                let mut writer = turn.writer(stream).unwrap();
                assert!(writer.poll_ended(&mut std::task::Context::from_waker(std::task::Waker::noop())).is_pending());
                writer.post(vec![1].into()).and_then(|()| writer.finish()).unwrap();
            }
        });
        world.quieten();
        assert_eq!(std::mem::take(&mut *server.log()).read.len(), 100);
        *client.log() = Log::default();
    };
    let grown = measure(|| (0..1000).for_each(hundred_streams)).bytes_current;
    assert!(grown < 100_000, "{grown}");
}

/// Fault: ACK of a packet never sent (RFC 9000 13.1, 21.4).
#[test]
fn an_acknowledgement_of_a_packet_not_yet_sent_closes_the_connection() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world[raw].acks = false;
    let stream = world.upload(&server, 100);
    let next = world.stats(&server).packets_sent;
    world[raw].send_ack(std::iter::once(0..next + 1));
    world.run_for(RTT);
    assert_eq!((world[raw].close_code(), server.send_end(stream)), (Some(Code::PROTOCOL_VIOLATION), None));
}

/// Fault: ACK of a packet never sent (RFC 9000 13.1, 21.4).
#[test]
fn a_peer_that_acknowledges_blindly_is_caught_by_a_skipped_number() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world[raw].acks = false;
    world.upload(&server, 2_000_000);
    for _ in 0..20 {
        let newest = world.sent_by(SERVER).flat_map(|datagram| datagram.packets.last()).last().unwrap().number;
        world[raw].send_ack(std::iter::once(0..newest + 1));
        world.run_for(RTT / 2);
    }
    assert_eq!(server.failure(), Some(Code::PROTOCOL_VIOLATION));
    assert!(world.bytes_sent_to(world[raw].address) < 500_000);
}

#[test]
fn posts_on_a_worker_that_is_behind_share_a_packet_at_its_next_turn() {
    let (mut world, _, server) = World::connected(|_| {});
    let stream = world.open(&server);
    world.quieten();
    let (now, mut out) = (world.now, moorline_core::driver::Outbox::default());
    let partition = world[SERVER].partition(server.connection.partition().unwrap());
    (0..40).for_each(|_| server.connection.post(stream, vec![0; 25].into()).unwrap());
    assert!(!partition.prepare_to_sleep() && !partition.run(now, &mut out));
    let sizes: Vec<_> = out.transmits().map(|transmit| transmit.bytes.len()).collect();
    assert!(matches!(sizes[..], [1000..1100]), "{sizes:?}");
}

#[test]
fn accepted_bytes_do_not_wait_with_a_post_that_was_queued_before_them() {
    let (mut world, _, server) = World::connected(|_| {});
    let [posted, sent] = [world.open(&server), world.open(&server)];
    let mut writer = world.turn(&server, move |turn| turn.writer(sent)).unwrap();
    world.quieten();
    let (now, mut out) = (world.now, moorline_core::driver::Outbox::default());
    let partition = world[SERVER].partition(server.connection.partition().unwrap());
    server.connection.post(posted, vec![0; 25].into()).unwrap();
    assert_eq!(writer.try_send(&[0; 500]), Ok(500));
    partition.run(now, &mut out);
    assert!(out.transmits().any(|transmit| transmit.bytes.len() > 525));
}
