//! Transfers that fill their windows.

use crate::harness::*;

#[test]
fn running_out_of_credit_is_reported_in_the_last_packet_of_data() {
    let (mut world, client, server) = World::connected(|_| {});
    client.log().paused = true;
    world.upload(&server, 100_000);
    world.run_for(10 * RTT);
    let is_blocked_frame = |frame: Frame<'_>| matches!(frame, Frame::StreamDataBlocked { .. });
    let blocked: Vec<_> = world.sent_by(SERVER).filter(|datagram| datagram.has(is_blocked_frame)).collect();
    assert!(matches!(blocked[..], [only] if only.has(is_data)), "{} STREAM_DATA_BLOCKED frames", blocked.len());
}

#[test]
fn a_window_grows_for_a_reader_that_keeps_up_and_not_for_one_that_only_catches_up() {
    let (mut world, client, server) = World::connected(|_| {});
    server.log().paused = true;
    let stream = world.upload(&client, 8_000_000);
    for _ in 0..20 {
        world.run_for(3 * RTT / 2);
        world.resume(&server, stream);
        server.log().paused = true;
    }
    world.run_for(10 * RTT);
    let held = world[SERVER].count(Metric::HeldBytes);
    assert!((30_000..40_000).contains(&held), "{held}");

    // The first window would need over 200 round trips.
    world.resume(&server, stream);
    world.expect_whole(40 * RTT, &server, stream, 8_000_000);
}
