//! A server that a copy of a packet has drawn to an address where nobody is.

use crate::harness::*;

#[test]
fn a_lost_challenge_of_the_old_path_is_repeated_long_before_the_validation_ends() {
    let (mut world, client, server) = World::connected(|_| {});
    let (home, nowhere) = (world[CLIENT].address, world.new_address());
    // The original is lost, and so are the client's probes until the server asks it something.
    world.treat(1, Fate::Hold, move |datagram| datagram.from == home);
    world.turn(&client, |turn| turn.ping());
    let copy = Datagram { from: nowhere, ..world.held.pop().unwrap() };
    let mut has_been_challenged = false;
    let began = world.now;
    world.set_link(move |datagram| {
        let is_first_challenge = datagram.to == home && datagram.sent < began + 100 * MS;
        has_been_challenged |= datagram.to == home && !is_first_challenge;
        if is_first_challenge || (datagram.from == home && !has_been_challenged) { Fate::Lose } else { Fate::Pass }
    });
    world.deliver(copy);
    let stream = world.upload(&server, 5000);
    world.expect_whole(1500 * MS, &client, stream, 5000);
}
