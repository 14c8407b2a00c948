//! RFC 9000 10.2.

use crate::harness::*;

#[test]
fn an_application_close_before_confirmation_follows_the_finished_and_keeps_its_reason_private() {
    let mut world = World::pair(|_| {});
    let client = world.dial();
    world.expect(RTT, |_| client.log().established);
    world.turn(&client, |turn| turn.abort(7, "private"));
    let last = world.wire.last().unwrap();
    let closes: Vec<_> = last.packets.iter().map(|it| (it.level, it.frames().find(|&it| is_close(it)))).collect();
    let private = Frame::ApplicationClose { code: 7, reason: b"private" };
    assert_eq!(closes, [(Level::Handshake, None), (Level::OneRtt, Some(private))]);
    assert!(last.packets[0].frames().any(is_crypto), "the server may lack the keys for that close");
    world.run_for(RTT);
    assert!(matches!(world[SERVER].accepted()[0].error(), Some(ConnectionError::PeerClosed { code: 7, .. })));
}

#[test]
fn a_draining_connection_sends_nothing_and_is_kept_for_three_probe_timeouts() {
    for closes_first in [false, true] {
        let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
        if closes_first {
            world.turn(&server, |turn| turn.abort(0, ""));
        }
        let close =
            world[raw].seal(Level::OneRtt, &RawPeer::encode(&[Frame::ApplicationClose { code: 0, reason: &[] }]));
        world.deliver(close);
        world.wire.clear();
        for _ in 0..3 * (RTT + 25 * MS) / MS - RTT / MS {
            world[raw].send(&[Frame::Ping]);
            world.run_for(MS);
        }
        world.run_for(RTT);
        assert_eq!((world.sent_by(SERVER).count(), world[SERVER].count(Metric::Connections)), (0, 1));
        world.expect(SECOND, |world| world[SERVER].count(Metric::Connections) == 0);
    }
}

#[test]
fn a_panic_in_the_transport_sends_a_close_and_only_a_second_one_leaves_a_reset() {
    for panics in [1, 2] {
        let (mut world, client, server) = World::connected(|_| {});
        world[SERVER].panic_in_transport(panics);
        world.upload(&server, 100);
        world.turn(&client, |turn| turn.ping());
        world.expect(2 * RTT, |_| client.error().is_some());
        assert_eq!(server.failure(), Some(Code::INTERNAL_ERROR));
        assert_eq!(client.peer_failure(), (panics == 1).then_some(Code::INTERNAL_ERROR));
        assert_eq!(client.error() == Some(ConnectionError::Reset), panics == 2);
    }
}
