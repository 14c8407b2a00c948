//! A drain that meets a handshake. The client is established one trip before the server is.

use crate::harness::*;
use std::time::Duration;

const CODE: u64 = 7;

fn is_told_the_code(client: &App) -> bool {
    matches!(client.error(), Some(ConnectionError::PeerClosed { code: CODE, .. }))
}

#[test]
fn a_client_gets_the_drains_code_or_a_refusal_whenever_it_dialled() {
    for lead in (0..3 * RTT).step_by(MS as usize) {
        let mut world = World::pair(|_| {});
        let client = world.dial();
        world.run_for(lead);
        world[SERVER].endpoint.drain(1000, Duration::from_secs(5), CODE);
        world.expect(5 * RTT, |_| client.error().is_some());
        let was_refused = client.peer_failure() == Some(Code::CONNECTION_REFUSED);
        let was_established = client.log().established;
        assert!(if was_established { is_told_the_code(&client) } else { was_refused }, "{:?}", client.error());
    }
}

#[test]
fn a_drain_waits_for_a_lost_finished_and_confirms_only_what_was_read() {
    let mut world = World::pair(|_| {});
    let (client, from) = (world.dial(), world[CLIENT].address);
    world.treat(1, Fate::Lose, move |datagram| datagram.from == from && datagram.has_level(Level::Handshake));
    world.expect(RTT, |_| client.log().established);
    let stream = world.upload(&client, 100);
    world[SERVER].endpoint.drain(1000, Duration::from_secs(5), CODE);
    world.expect(SECOND, |_| is_told_the_code(&client));
    let server = world[SERVER].accepted().pop().unwrap();
    assert_eq!((client.send_end(stream), server.read(stream).data), (Some(Ok(())), pattern(100)));
}

#[test]
fn a_client_whose_finished_never_comes_gets_the_code_at_the_deadline_and_no_confirmation() {
    let mut world = World::pair(|_| {});
    let (client, from) = (world.dial(), world[CLIENT].address);
    world.lose(move |datagram| datagram.from == from && datagram.has_level(Level::Handshake));
    world.expect(RTT, |_| client.log().established);
    let stream = world.upload(&client, 100);
    world[SERVER].endpoint.drain(1000, Duration::from_secs(2), CODE);
    world.run_for(2 * SECOND - MS);
    assert_eq!(client.error(), None);
    world.expect(RTT, |_| is_told_the_code(&client));
    assert!(client.send_end(stream) != Some(Ok(())) && world[SERVER].accepted().is_empty());
    assert!((0..2).all(|index| world[SERVER].partition(index).is_finished()));
}

#[test]
fn a_client_that_lacks_the_servers_flight_is_told_at_the_deadline_too() {
    let mut world = World::pair(|_| {});
    world.treat(1, Fate::Lose, |datagram| datagram.has_level(Level::Handshake));
    let client = world.dial();
    world.run_for(RTT);
    world[SERVER].endpoint.drain(1000, Duration::ZERO, CODE);
    world.expect(RTT, |_| client.peer_failure() == Some(Code::APPLICATION_ERROR));
    assert!(!client.log().established);
}
