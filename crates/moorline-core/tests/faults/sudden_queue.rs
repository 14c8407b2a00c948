//! A round trip that grows many times over while accepted bytes wait for the window.

use crate::harness::*;
use moorline_core::CongestionControl;

/// P1: the pacer slows with the round trip, but not for bytes that were accepted at its earlier rate.
#[test]
fn bytes_accepted_before_a_queue_builds_leave_within_the_longer_round_trip() {
    for control in [CongestionControl::Keel, CongestionControl::Cubic] {
        let (mut world, client, server) = World::connected(|config| {
            (config.transport.congestion_control, config.transport.ack_frequency) = (control, false)
        });
        // Losses end slow start, and leave a small window.
        world.treat_at_random(0.05, Fate::Lose);
        let first = world.upload(&client, 300_000);
        world.expect_whole(20 * SECOND, &server, first, 300_000);
        world.heal();
        world.quieten();

        let (stream, gateway, queue) = (world.open(&client), world[SERVER].address, SECOND);
        world.set_link(move |datagram| if datagram.from == gateway { Fate::Delay(queue) } else { Fate::Pass });
        let mut accepted = 0;
        for _ in 0..20 {
            accepted += world.turn(&client, move |turn| turn.send(stream, &[0; 30_000])).unwrap();
            world.run_for(MS);
        }
        let is_read = world.run_until(queue + RTT + 50 * MS + RTT / 2, |_| server.read_len(stream) == accepted);
        assert!(is_read, "{control:?}: {} of {accepted}", server.read_len(stream));
    }
}
