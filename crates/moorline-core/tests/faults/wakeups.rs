//! Lost wakeups and stalled streams.

use crate::harness::*;

/// F17
#[test]
fn a_write_larger_than_the_credit_says_what_it_took_and_leaves_no_hole() {
    let (mut world, client, server) = World::connected(|config| config.transport.stream_window = 128_000);
    server.log().paused = true;
    let stream = world.open(&client);
    world.write(&client, stream, pattern(200_000), false);
    world.run_for(SECOND);
    assert_eq!(client.log().unsent[&stream].0.len(), 72_000);

    server.log().paused = false;
    world.turn(&server, move |turn| turn.resume_reading(stream));
    world.expect(SECOND, |_| client.log().unsent.is_empty());
    world.write(&client, stream, pattern(200_100).split_off(200_000), true);
    world.expect_whole(SECOND, &server, stream, 200_100);
}

/// F3
#[test]
fn a_fin_that_comes_alone_wakes_the_reader_at_either_end() {
    for scene in [World::with_raw_client(|_| {}, |_| {}), World::with_raw_server(|_| {}, |_| {})] {
        let (mut world, raw, app) = scene;
        let stream = StreamId::new(world.turn(&app, |turn| turn.side().peer()), Unidirectional, 0);
        world[raw].send(&[Frame::Stream { stream, offset: 0, data: &pattern(9), fin: false }]);
        world.quieten();
        world[raw].send(&[Frame::Stream { stream, offset: 9, data: &[], fin: true }]);
        world.expect_whole(RTT, &app, stream, 9);
    }
}
