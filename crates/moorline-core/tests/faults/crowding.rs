//! Handshakes that are begun and never finished.

use crate::harness::*;

/// A server whose one busy partition has room for 8 handshakes, after `count` clients that never finish theirs.
fn with_stuck_handshakes(count: usize) -> World {
    let mut world = World::pair(|config| config.handshakes_max = 16);
    world[SERVER].steer_to = Some(0);
    let client = world[CLIENT].address;
    world.lose(move |datagram| datagram.to == client && datagram.has_level(Level::Handshake));
    (0..count).for_each(|_| drop(world.dial()));
    world.run_for(SECOND);
    world
}

fn dial_from_elsewhere(world: &mut World) -> App {
    let (client, server, tls) = (world.add_client(|_| {}), world[SERVER].address, world.client_tls());
    let app = world.dial_with(client, server, tls);
    world.run_for(SECOND);
    app
}

#[test]
fn abandoned_handshakes_make_way_for_an_incoming_connection_after_three_seconds() {
    let mut world = with_stuck_handshakes(20);
    assert_eq!(dial_from_elsewhere(&mut world).peer_failure(), Some(Code::CONNECTION_REFUSED));
    world.run_for(2 * SECOND);
    assert!(dial_from_elsewhere(&mut world).log().confirmed);
}

#[test]
fn a_slow_handshake_keeps_its_whole_deadline_while_there_is_room() {
    let mut world = with_stuck_handshakes(1);
    world.run_for(4 * SECOND);
    assert!(dial_from_elsewhere(&mut world).log().confirmed);
    assert_eq!(world[SERVER].count(Metric::HandshakeFailedTimeout), 0);
}

/// A client that takes the server's flight, holds its ACK for `held`, and closes. It offers the longest ACK delay.
fn fail_handshake(world: &mut World, held: Micros) {
    let raw = world.add_raw_client(world[SERVER].address, |setup| {
        (setup.parameters.max_ack_delay_ms, setup.deaf) = (16_383, true);
    });
    world.run_for(RTT + held);
    let ack = [2, 0, 0, 0, 0];
    let close = RawPeer::encode(&[Frame::TransportClose { code: 0x130, frame_type: 0, reason: &[] }]);
    world[raw].send_payload(Level::Initial, &[&ack[..], &close].concat());
    world.run_for(RTT);
}

#[test]
fn a_failed_handshake_gives_its_place_back_whatever_its_client_offers() {
    for held in [0, 9 * SECOND] {
        let mut world = World::pair(|_| {});
        fail_handshake(&mut world, held);
        assert_eq!(world[SERVER].count(Metric::HandshakeFailedPeerClosed), 1);
        world.run_for(3 * SECOND);
        assert_eq!(world[SERVER].count(Metric::Connections), 0);
    }
}

#[test]
fn failed_handshakes_make_way_as_abandoned_ones_do() {
    let mut world = World::pair(|config| config.handshakes_max = 2);
    world[SERVER].steer_to = Some(0);
    fail_handshake(&mut world, 4 * SECOND);
    assert!(dial_from_elsewhere(&mut world).log().confirmed);
}

#[test]
fn unproved_addresses_do_not_take_the_last_places_for_connections() {
    for places in [1, 40] {
        let mut world = World::pair(|config| config.connections_max = places);
        for _ in 0..60 {
            world.add_raw_client(world[SERVER].address, |setup| setup.deaf = true);
            world.run_for(RTT);
        }
        assert!(dial_from_elsewhere(&mut world).log().confirmed);
    }
}

#[test]
fn abandoned_handshakes_give_up_the_last_places_for_connections() {
    let mut world = World::new();
    world.add_server(|setup| setup.config.connections_max = 8);
    let client = world.add_client(|_| {});
    world[SERVER].steer_to = Some(0);
    let client = world[client].address;
    world.lose(move |datagram| datagram.to == client && datagram.has_level(Level::Handshake));
    (0..8).for_each(|_| drop(world.dial()));
    world.run_for(4 * SECOND);
    assert_eq!(world[SERVER].count(Metric::Connections), 8);
    assert!(dial_from_elsewhere(&mut world).log().confirmed);
}
