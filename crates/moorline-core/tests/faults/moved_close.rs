//! A close that crosses its peer's change of address.

use crate::harness::*;

#[test]
fn a_close_follows_a_client_that_has_just_moved_and_stays_within_the_amplification_limit() {
    for changes_id in [false, true] {
        let (mut world, client, server) = World::connected(|_| {});
        let (old, new) = (world[CLIENT].address, world.new_address());
        world.lose(move |datagram| datagram.to == old);
        world.turn(&server, |turn| turn.abort(7, &"goodbye ".repeat(30)));
        world[CLIENT].address = new;
        world.turn(&client, move |turn| if changes_id { turn.migrate(None) } else { turn.ping() });

        world.expect(2 * RTT, |_| client.error().is_some());

        assert!(matches!(client.error(), Some(ConnectionError::PeerClosed { code: 7, .. })), "{:?}", client.error());
        let sent: usize = world.sent_by(SERVER).filter(|it| it.to == new).map(|it| it.bytes.len()).sum();
        let received: usize = world.sent_by(CLIENT).filter(|it| it.from == new).map(|it| it.bytes.len()).sum();
        assert!(sent <= 3 * received, "{sent} bytes in answer to {received}");
    }
}
