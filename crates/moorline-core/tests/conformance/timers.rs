//! RFC 9000 10.1 and RFC 9002 6.

use crate::harness::*;

#[test]
fn the_idle_timeout_is_the_smaller_nonzero_one_but_at_least_three_probe_timeouts_and_is_silent() {
    for (peers_ms, lifetime) in [(0, 30 * SECOND), (60_000, 30 * SECOND), (2000, 2 * SECOND), (1, 0)] {
        let mut world = World::new();
        world.one_way = 100 * MS;
        let mut world = world.with_pair(|config| config.transport.keep_alive = None);
        let raw = world.add_raw_client(world[SERVER].address, |raw| raw.parameters.max_idle_timeout_ms = peers_ms);
        world.expect(40 * SECOND, |world| world[SERVER].count(Metric::EndedByTimeout) == 1);
        let last_heard = world.wire.iter().rfind(|datagram| datagram.from == world[raw].address).unwrap().sent;
        let silence = world.now - last_heard - world.one_way;
        let allowed = if lifetime > 0 { lifetime..lifetime + 2 * MS } else { 600 * MS..2 * SECOND };
        assert!(allowed.contains(&silence), "{silence}");
        assert!(!world.frames().any(is_close));
    }
}

#[test]
fn probes_start_at_one_second_double_and_are_at_most_two_datagrams() {
    let mut world = World::pair(|_| {});
    world.lose(|_| true);
    let (began, client) = (world.now, world.dial());
    world.expect(11 * SECOND, |_| client.error() == Some(ConnectionError::HandshakeTimedOut));
    let seconds: Vec<_> = world.wire.iter().map(|datagram| (datagram.sent - began + 50 * MS) / SECOND).collect();
    let rounds: Vec<_> = seconds.chunk_by(u64::eq).collect();
    assert!(rounds.iter().map(|round| round[0]).eq([0, 1, 3, 7]) && rounds.iter().all(|round| round.len() <= 2));
}

#[test]
fn a_packet_is_lost_when_three_behind_or_nine_eighths_of_a_round_trip_old() {
    for (behind, lost_at_once) in [(2, 0), (3, 1)] {
        let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
        world[raw].acks = false;
        let first = world.stats(&server).packets_sent;
        (0..=behind).for_each(|_| world.turn(&server, |turn| turn.ping()));
        world.run_for(RTT / 2);
        world[raw].send_ack(std::iter::once(first + 1..first + behind + 1));
        world.run_for(RTT / 2);
        assert_eq!(world.stats(&server).packets_lost, lost_at_once);
        world.run_for(RTT / 8 + 2 * MS);
        assert_eq!(world.stats(&server).packets_lost, 1);
    }
}

/// RFC 9000 13.2.1.
#[test]
fn a_lone_ack_waits_nearly_as_long_as_was_advertised_and_the_peer_waits_for_it() {
    let wait = 200 * MS;
    let (mut world, client, _) =
        World::connected(|config| config.transport.max_ack_delay = std::time::Duration::from_micros(wait));
    world.quieten();
    let sent = world.now;
    world.turn(&client, |turn| turn.ping());
    world.run_for(SECOND);
    let since = |host| world.sent_by(host).filter(|it| it.sent >= sent).map(|it| it.sent - sent).collect::<Vec<_>>();
    let (pings, acks) = (since(CLIENT), since(SERVER));
    assert_eq!((pings.len(), acks.len()), (1, 1));
    assert!((wait - 3 * MS..=wait).contains(&(acks[0] - pings[0] - RTT / 2)), "{acks:?}");
}

/// RFC 9002 6.2.3.
#[test]
fn a_server_repeats_its_flight_for_a_client_that_probes_but_only_four_times() {
    let is_flight = |datagram: &Datagram| datagram.has(|frame| matches!(frame, Frame::Crypto { offset: 0, .. }));
    let mut world = World::pair(|_| {});
    let server = world[SERVER].address;
    world.lose(move |datagram| datagram.from == server && is_flight(datagram));
    let raw = world.add_raw_client(server, |_| {});
    for _ in 0..20 {
        world.run_for(40 * MS);
        world[raw].send_payload(Level::Initial, &[RawPeer::encode(&[Frame::Ping]), vec![0; 1200]].concat());
    }
    let flights = world.sent_by(SERVER).filter(|datagram| datagram.has_level(Level::Initial) && is_flight(datagram));
    assert_eq!(flights.count(), 1 + 4);
}
