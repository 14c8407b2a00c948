//! A restarted server answers its predecessor's phones, whatever else it is doing.

use crate::harness::*;
use std::time::Duration;

/// It keeps resets from the phones that it has just closed itself, since one could replace the close's code.
#[test]
fn a_server_that_has_just_drained_resets_a_phone_of_its_predecessor() {
    let (mut world, client, _) = World::connected(|_| {});
    world.restart_server(|_| {});
    world[SERVER].endpoint.drain(1000, Duration::from_millis(300), 7);
    world.run_for(400 * MS);
    world.turn(&client, |turn| turn.ping());
    world.expect(RTT + MS, |_| client.error() == Some(ConnectionError::Reset));
}
