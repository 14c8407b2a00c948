//! Datagrams that wait for a turn count against the budget, and take at most a quarter of it.

use crate::crowd::*;
use crate::harness::*;

#[test]
fn the_datagrams_of_a_mass_move_are_counted_and_stay_within_a_quarter_of_the_budget() {
    const BUDGET: u64 = 200_000;
    let mut world = gateway_with_setup(60, |setup| setup.config.memory_budget = BUDGET);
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
    expect_no_stall_on_a_tiny_budget(15.0);
}

#[test]
fn every_stream_moves_at_four_times_capacity_on_a_tiny_budget() {
    expect_no_stall_on_a_tiny_budget(25.0);
}

#[test]
fn every_stream_moves_once_a_surge_has_filled_half_of_the_budget() {
    let mut world = gateway_with_setup(40, |setup| setup.config.memory_budget = 8 << 20);
    let talkers = dial_crowd(&mut world, 400, 0.0);
    talkers.record().per_second = 40.0;
    world.run_for(30 * SECOND);
    let longest = talkers.record().longest_stall;
    assert!(longest < 3 * SECOND, "{longest} µs");
}

#[test]
fn a_backlog_that_short_turns_have_left_ends_no_connection() {
    for (budget, per_second) in [(1 << 20, 25.0), (8 << 20, 40.0)] {
        let mut world = gateway_with_setup(40, |setup| setup.config.memory_budget = budget);
        let talkers = dial_crowd(&mut world, 400, 0.0);
        talkers.record().per_second = per_second;
        world.run_for(30 * SECOND);
        assert_eq!((talkers.record().ended, world[SERVER].count(Metric::StreamOverflows)), (0, 0));
    }
}

#[test]
#[should_panic(expected = "streams were stopped")]
fn a_surge_that_fills_the_budget_stops_no_stream_and_is_all_answered() {
    for budget in [1 << 20, 2 << 20, 4 << 20] {
        let mut world = gateway_with_setup(40, |setup| setup.config.memory_budget = budget);
        let talkers = dial_crowd(&mut world, 400, 0.0);
        talkers.record().per_second = 40.0;
        world.run_for(40 * SECOND);
        assert_eq!(
            (talkers.record().ended, world[SERVER].count(Metric::StreamOverflows)),
            (0, 0),
            "streams were stopped on {budget}"
        );
        talkers.record().per_second = 0.0;
        world.expect(120 * SECOND, |_| talkers.record().unanswered == 0);
    }
}

fn expect_no_stall_on_a_tiny_budget(per_second: f64) {
    let mut world = gateway_with_setup(40, |setup| setup.config.memory_budget = 40_000);
    let talkers = dial_crowd(&mut world, 400, 0.0);
    talkers.record().per_second = per_second;
    world.run_for(10 * SECOND);
    let record = talkers.record();
    assert!(world[SERVER].count(Metric::DroppedOverload) > 0 && record.established == 400);
    assert!(record.longest_stall < 3 * SECOND && record.ended == 0, "{} µs, {}", record.longest_stall, record.ended);
}

/// Every phone changes network, and `meanwhile` comes once packets that were opened ahead are waiting.
#[track_caller]
fn expect_opened_packets_not_to_be_opened_again(mut world: World, meanwhile: impl FnOnce(&mut World)) {
    let phones = dial_crowd(&mut world, 400, 0.8);
    world.run_for(2 * SECOND);
    world.rebind_client();
    world.expect(SECOND, |world| world[SERVER].count(Metric::HeldBytes) > 40_000);
    meanwhile(&mut world);
    phones.record().per_second = 0.0;
    world.run_for(15 * SECOND);
    let counts = [Metric::DroppedUndecryptable, Metric::AuditRepairs, Metric::HeldBytes, Metric::PathChanges];
    assert_eq!(counts.map(|metric| world[SERVER].count(metric)), [0, 0, 0, 400]);
    let record = phones.record();
    assert_eq!((record.unanswered, record.ended), (0, 0));
}

#[test]
fn packets_that_were_opened_ahead_go_with_their_connection_to_another_worker() {
    let world = gateway_with_setup(100, |setup| (setup.partitions, setup.config.shuffle_per_s) = (2, 30));
    expect_opened_packets_not_to_be_opened_again(world, |world| {
        let moves = world[SERVER].count(Metric::PartitionMoves);
        world.run_for(SECOND);
        assert!(world[SERVER].count(Metric::PartitionMoves) > moves + 10);
    });
}

/// A resumed worker reads the same spool that a successor would have been sent.
#[test]
fn packets_that_were_opened_ahead_are_left_out_of_a_freezes_spool() {
    expect_opened_packets_not_to_be_opened_again(gateway(100), |world| {
        for _ in 0..5 {
            world.on_worker(SERVER, 0, |worker, io, clock| worker.freeze(io, clock));
            world.run_for(20 * MS);
            world.on_worker(SERVER, 0, |worker, _, clock| worker.resume(clock.now()));
            world.run_for(100 * MS);
        }
    });
}
