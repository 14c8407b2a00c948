//! Every election ends, and a leader that cannot do its work makes way.

use super::world::World;
use moorline_log::State;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::sync::atomic::Ordering::Relaxed;

fn set_syncs(world: &World, machines: &[usize], ms: u64) {
    machines.iter().for_each(|&it| world.machines[it].sync_ms.store(ms, Relaxed));
}

#[track_caller]
fn kill_and_await_repair(world: &mut World, victim: usize, limit_ms: u64) -> u64 {
    let id = world.id(victim);
    world.kill(victim);
    world.until(limit_ms, "the death is recorded", |world| world.state_of(id) == Some(State::Silent))
}

#[test]
fn a_fast_voter_waits_for_the_vote_of_a_slow_one() {
    for sync_ms in [350, 600, 1200] {
        let mut world = World::cluster(3);
        let [leader, _, slow] = world.voters().try_into().unwrap();
        set_syncs(&world, &[slow], sync_ms);
        let took = kill_and_await_repair(&mut world, leader, 15 * sync_ms);
        println!("syncs of {sync_ms} ms: {took} ms");
    }
}

#[test]
fn a_fast_leader_passes_the_lead_to_slow_voters() {
    for sync_ms in [300, 600] {
        let mut world = World::cluster(3);
        let leader = world.leader();
        let id = world.id(leader);
        set_syncs(&world, &world.others(&[leader]), sync_ms);
        world.begin_leaving(leader);
        let has_no_copies = |world: &World| world.plan().rows.iter().all(|row| !row.names(id));
        let took = world.until(20 * sync_ms, "its copies have moved", has_no_copies);
        world.leave(leader);
        let more = world.until(20 * sync_ms, "its exit is recorded", |world| world.state_of(id).is_none());
        println!("syncs of {sync_ms} ms: {took} and {more} ms");
    }
}

#[test]
fn a_sole_voter_passes_its_vote_on_however_many_syncs_that_takes() {
    for _ in 0..3 {
        let mut world = World::cluster(2);
        let leader = world.leader();
        set_syncs(&world, &world.all(), 1400);
        world.leave(leader);
        let took = world.until(90_000, "it has left", |world| world.process(leader).has_ended());
        world.settle(30_000);
        println!("{took} ms");
    }
}

/// `CONTROL_SEEDS=100..200` plays others.
#[test]
fn any_mix_of_disks_and_delays_elects_a_leader() {
    for seed in super::seeds(0..3) {
        let mut random = StdRng::seed_from_u64(seed);
        let mut world = World::cluster([3, 5][random.random_range(0..2)]);
        let syncs = Vec::from_iter(world.all().iter().map(|_| [0, 0, 100, 400, 800][random.random_range(0..5)]));
        world.all().into_iter().for_each(|it| set_syncs(&world, &[it], syncs[it]));
        let (leader, delay_ms) = (world.leader(), random.random_range(0..50));
        world.net.set_conditions(0.0, delay_ms);
        println!("seed {seed}: syncs of {syncs:?} ms, and {delay_ms} ms each way");
        let took = kill_and_await_repair(&mut world, leader, 20_000);
        world.start(leader);
        let more = world.settle(60_000);
        println!("{took} and {more} ms");
    }
}

/// A voter that is short of CPU looks the same.
#[test]
fn an_election_ends_although_answers_take_longer_than_its_timeout() {
    let mut world = World::cluster(3);
    let leader = world.leader();
    world.net.set_conditions(0.0, 300);
    world.kill(leader);
    let began = world.now_ms;
    let last_index = |world: &World| world.running().into_iter().map(|it| world.last_index(it)).min();
    world.run(700);
    let before = last_index(&world);
    world.until(20_000, "a new leader's entry has reached the other", |world| last_index(world) > before);
    println!("{} ms", world.now_ms - began);
}

#[test]
fn a_leader_whose_long_datagrams_are_lost_makes_way() {
    let mut world = World::cluster(5);
    let [narrow, victim] = world.voters()[..2].try_into().unwrap();
    let address = world.address(narrow);
    world.net.wires().narrow.insert(address);
    let took = kill_and_await_repair(&mut world, victim, 4000);
    println!("{took} ms");
}

/// Its own questions are answered, as after a change of its address.
#[test]
fn a_leader_that_no_beat_reaches_makes_way() {
    let mut world = World::cluster(5);
    let [unreached, victim] = world.voters()[..2].try_into().unwrap();
    world.renumber(unreached);
    let took = kill_and_await_repair(&mut world, victim, 4000);
    println!("{took} ms");
}
