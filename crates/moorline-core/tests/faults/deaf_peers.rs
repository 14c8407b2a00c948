//! Peers that stop reading, and hold memory that others need.

use crate::harness::*;
use moorline_core::SendError;

#[test]
fn a_peer_that_stops_reading_cannot_keep_newcomers_out() {
    let (mut world, client, server) = World::connected(|config| config.memory_budget = 200_000);
    client.log().paused = true;
    let stream = world.open(&server);
    // Less the stream's window, this stays between three quarters of the budget and all of it.
    world.turn(&server, move |turn| turn.post(stream, &pattern(210_000))).unwrap();
    world.run_for(SECOND / 2);
    assert_eq!(server.send_end(stream), None, "a short pause is not deafness");

    world.run_for(SECOND);
    let newcomer = world.dial();

    world.expect(SECOND, |_| newcomer.log().confirmed);
    assert_eq!(server.send_end(stream), Some(Err(SendError::Overflow)));
    assert_eq!(client.error(), None);
}
