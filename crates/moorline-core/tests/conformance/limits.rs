//! What a peer can make a connection hold or do.

use crate::harness::*;

#[test]
fn a_tiny_idle_timeout_draws_no_storm_of_keep_alives() {
    let (mut world, raw, server) = World::with_raw_client(
        |_| {},
        |setup| (setup.parameters.max_idle_timeout_ms, setup.parameters.max_ack_delay_ms) = (1, 16_000),
    );
    world[raw].deaf = true;
    world.wire.clear();
    world.expect(120 * SECOND, |_| server.error().is_some());
    assert!(world.sent_by(SERVER).count() <= 5, "{}", world.sent_by(SERVER).count());
}

#[test]
fn a_peer_that_talks_and_never_acknowledges_cannot_pile_up_probes() {
    // After two idle timeouts of this, the connection would end.
    let (mut world, raw, server) = World::with_raw_client(
        |config| config.transport.idle_timeout = std::time::Duration::from_secs(60),
        |raw| raw.parameters.max_idle_timeout_ms = 0,
    );
    world[raw].acks = false;
    let stream = world.upload(&server, 100_000);
    for _ in 0..1000 {
        world[raw].send(&[Frame::Ping]);
        world.run_for(100 * MS);
    }
    assert!(world.sent_by(SERVER).filter(|datagram| datagram.bytes.len() > 1000).count() > 400);
    let stats = world.stats(&server);
    assert!(stats.bytes_in_flight <= stats.congestion_window + 70_000, "{stats:?}");

    world[raw].acks = true;
    world.expect(20 * SECOND, |_| server.send_end(stream) == Some(Ok(())));
    assert_eq!(world[raw].stream_len(stream), 100_000);
}

fn send_scattered_bytes(world: &mut World, raw: RawId, count: u64) {
    let frames: Vec<_> = (0..count)
        .map(|at| Frame::Stream { stream: StreamId(0), offset: 1 + 2 * at, data: b"x", fin: false })
        .collect();
    frames.chunks(100).for_each(|frames| world[raw].send(frames));
    world.quieten();
}

#[test]
fn the_record_of_a_streams_gaps_counts_against_the_budget() {
    let (mut world, raw, _) = World::with_raw_client(|_| {}, |_| {});
    send_scattered_bytes(&mut world, raw, 4000);
    assert!(world[SERVER].count(Metric::HeldBytes) >= 4000 * 16);
}

#[test]
fn too_many_gaps_end_that_connection_alone() {
    let (mut world, client, server) = World::connected(|_| {});
    let (raw, _) = world.connect_raw(|_| {});
    send_scattered_bytes(&mut world, raw, 4097);
    assert_eq!(world[raw].close_code(), Some(Code::PROTOCOL_VIOLATION));
    world.expect_working(&client, &server);
}

/// `frames(raw, 0)` reaches a bound, and `frames(raw, 1)` passes it.
#[track_caller]
fn check_bound(code: Code, frames: impl Fn(&RawPeer, u64) -> Vec<Frame<'static>>) {
    for (excess, expected) in [(0, None), (1, Some(code))] {
        let (mut world, raw, client) = World::with_raw_server(|_| {}, |_| {});
        let frames = frames(&world[raw], excess);
        world[raw].send(&frames);
        world.quieten();
        assert_eq!((client.failure(), world[raw].close_code()), (expected, expected));
    }
}

fn byte_at(stream: u64, offset: u64) -> Vec<Frame<'static>> {
    vec![Frame::Stream { stream: StreamId(stream), offset, data: b"x", fin: false }]
}

#[test]
fn each_documented_bound_is_exact_and_has_its_error() {
    check_bound(Code::STREAM_LIMIT_ERROR, |_, excess| byte_at(1 + 4 * (127 + excess), 0));
    check_bound(Code::FLOW_CONTROL_ERROR, |_, excess| byte_at(1, 32_767 + excess));
    check_bound(Code::CONNECTION_ID_LIMIT_ERROR, |raw, excess| (1..=7 + excess).map(|n| raw.new_id(n, 0)).collect());
    check_bound(Code::CONNECTION_ID_LIMIT_ERROR, |raw, excess| (1..=64 + excess).map(|n| raw.new_id(n, n)).collect());
}

#[test]
fn a_server_holds_four_of_its_clients_ids_and_no_more() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world.issue_ids(raw, &[(1, 0), (2, 0), (3, 0)]);
    assert_eq!(server.error(), None);
    world.issue_ids(raw, &[(4, 0)]);
    assert_eq!(server.failure(), Some(Code::CONNECTION_ID_LIMIT_ERROR));
}

#[test]
fn handshake_data_may_be_32_kib_ahead_and_no_more() {
    for (offset, failures) in [(32_767, 0), (32_768, 1)] {
        let mut world = World::pair(|_| {});
        let raw = world.add_raw_client(world[SERVER].address, |_| {});
        world[raw].outbox.clear();
        world[raw].send_payload(Level::Initial, &RawPeer::encode(&[Frame::Crypto { offset, data: b"x" }]));
        world.quieten();
        assert_eq!(world[SERVER].failures().len(), failures);
        assert_eq!(world[raw].close_code(), (failures > 0).then_some(Code::CRYPTO_BUFFER_EXCEEDED));
    }
}

#[test]
fn bounding_probes_leaves_a_packet_to_measure_a_much_longer_round_trip_by() {
    let mut world = World::new();
    world.one_way = 50;
    let mut world = world.with_pair(|_| {});
    let (raw, server) = world.connect_raw(|setup| setup.parameters.max_ack_delay_ms = 0);
    // Only our packets are slowed, and each of the peer's draws a probe meanwhile.
    let peer = world[raw].address;
    world.treat(usize::MAX, Fate::Delay(400 * MS), move |datagram| datagram.to == peer);
    let stream = world.upload(&server, 5000);
    for _ in 0..250 {
        world[raw].send(&[Frame::Ping]);
        world.run_for(2 * MS);
    }
    world.expect(5 * SECOND, |_| server.send_end(stream) == Some(Ok(())));
}
