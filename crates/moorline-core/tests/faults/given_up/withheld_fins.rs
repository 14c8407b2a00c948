//! For how long another stack's FIN goes unacknowledged, and what that costs it.

use super::*;

#[test]
fn a_discarded_fin_is_acknowledged_as_soon_as_the_stop_has_been_and_what_follows_it_within_a_probe_timeout() {
    for acks in [true, false] {
        let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
        let data = |offset, fin| Frame::Stream { stream: client_stream(0), offset, data: b"ab", fin };
        world[raw].send(&[data(0, false)]);
        world.quieten();
        world[raw].acks = acks;
        world.wire.clear();
        world[raw].send(&[data(2, true)]);
        world[raw].send(&[Frame::Ping]);
        world.turn(&server, |turn| turn.stop(client_stream(0), 5));
        let fin = world.wire.iter().flat_map(|it| &it.packets).find(|it| it.frames().any(is_fin)).unwrap().number;
        let (awaited, limit) = if acks { (fin, RTT + 25 * MS) } else { (fin + 1, 4 * RTT + 25 * MS) };
        let covers =
            |frame: Frame<'_>| matches!(frame, Frame::Ack(ack) if ack.ranges().any(|it| it.contains(&awaited)));
        world.expect(limit, |world| world.sent_by(SERVER).any(|datagram| datagram.has(covers)));
    }
}

#[test]
#[should_panic(expected = "the sibling was held up")]
fn another_stacks_early_answer_to_a_dropped_reader_does_not_hold_up_a_sibling() {
    let [dropped, kept] = [true, false].map(|drops| {
        let (mut world, client, server) = World::connected(|config| {
            config.transport.congestion_control = moorline_core::CongestionControl::Cubic;
            config.transport.imitate_other_stack = true;
        });
        let stream = shared_stream(&mut world, &client);
        server.log().paused = true;
        post_rest(&client, stream, 200_000);
        world.turn(&client, move |turn| _ = drops.then(|| turn.drop_reader(stream)));
        world.write(&server, stream, pattern(1000), true);
        let (began, sibling) = (world.now, world.upload(&server, 2_000_000));
        world.expect_whole(20 * SECOND, &client, sibling, 2_000_000);
        world.now - began
    });
    assert!(dropped < 2 * kept, "the sibling was held up: {dropped} µs against {kept}");
}
