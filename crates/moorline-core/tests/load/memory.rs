//! Datagrams that wait for a turn count against the budget, and take at most a quarter of it.

use crate::crowd::*;
use crate::harness::*;

#[test]
fn the_datagrams_of_a_mass_move_are_counted_and_stay_within_a_quarter_of_the_budget() {
    const BUDGET: u64 = 200_000;
    let mut world = gateway_with_budget(60, BUDGET);
    let (phones, mut most) = (dial_crowd(&mut world, 600, 0.0), 0);
    world.run_for(2 * SECOND);
    world.rebind_client();
    for _ in 0..1000 {
        world.run_for(10 * MS);
        most = most.max(world[SERVER].count(Metric::HeldBytes));
    }
    assert!((BUDGET / 8..=BUDGET / 4).contains(&most), "{most} bytes");
    let [moves, held] = [Metric::PathChanges, Metric::HeldBytes].map(|metric| world[SERVER].count(metric));
    assert_eq!((moves, held, phones.record().ended), (600, 0, 0));
}

#[test]
fn every_stream_moves_although_few_connections_can_have_a_datagram_waiting() {
    let mut world = gateway_with_budget(40, 40_000);
    let talkers = dial_crowd(&mut world, 400, 0.0);
    talkers.record().per_second = 10.0;
    world.run_for(10 * SECOND);
    let record = talkers.record();
    assert!(world[SERVER].count(Metric::DroppedOverload) > 0 && record.established == 400);
    assert!(record.longest_stall < 3 * SECOND && record.ended == 0, "{} µs, {}", record.longest_stall, record.ended);
}
