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
