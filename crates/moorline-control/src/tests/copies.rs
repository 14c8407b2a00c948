//! A state directory that runs twice, as when a machine's image has it.

use super::world::{World, copy_disk, empty_disk};
use moorline_core::cluster::Expulsion;
use moorline_log::State;
use rand::{Rng, SeedableRng, rngs::StdRng};
use redb::Database;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

#[test]
fn a_copy_of_a_running_gateways_disk_is_refused_its_number_and_gets_another_at_its_next_start() {
    let mut world = World::cluster(4);
    for original in [world.voters()[1], world.others(&world.voters())[0]] {
        let (id, twin) = (world.id(original), world.add());
        world.machines[twin].disk = copy_disk(&world.machines[original].disk, empty_disk());
        world.start(twin);
        world.until(5000, "the twin is refused", |world| world.process(twin).has_ended());
        assert_eq!(world.process(twin).expulsion, Some(Expulsion::NumberInUse));
        world.start(twin);
        world.settle(10_000);
        assert_eq!(world.state_of(id), Some(State::Up));
        assert_ne!(world.id(twin).number, id.number);
        world.kill(twin);
        world.settle(10_000);
    }
}

/// Starts a copy of gateway 0's disk on a new machine. It must be refused, and the original must keep its place.
fn assert_copy_is_refused(world: &mut World, copy: Arc<Database>) {
    let (id, logs, twin) = (world.id(0), world.logs(), world.add());
    world.machines[twin].disk = copy;
    world.start(twin);
    world.until(15_000, "the twin is refused", |world| world.process(twin).has_ended());
    assert_eq!(world.process(twin).expulsion, Some(Expulsion::NumberInUse));
    world.run(2000);
    world.settle(5000);
    assert_eq!(world.state_of(id), Some(State::Up));
    assert!(world.standing(0).is_leader && world.logs() == logs);
}

#[test]
fn a_fresh_copy_of_a_sole_voters_disk_is_refused() {
    for gateways in [1, 2] {
        let mut world = World::cluster(gateways);
        let copy = copy_disk(&world.machines[0].disk, empty_disk());
        assert_copy_is_refused(&mut world, copy);
    }
}

#[test]
fn a_stale_copy_does_not_make_the_original_erase_its_log() {
    for is_original_reached in [true, false] {
        let mut world = World::cluster(2);
        let copy = copy_disk(&world.machines[0].disk, empty_disk());
        world.start(1);
        world.settle(5000);
        if is_original_reached {
            assert_copy_is_refused(&mut world, copy);
            continue;
        }
        // Only the watcher can tell the copy.
        let (id, twin) = (world.id(0), world.add());
        world.machines[twin].disk = copy;
        world.cut(&[twin], &[0]);
        world.start(twin);
        world.run(1000);
        world.heal();
        world.until(15_000, "the twin is refused", |world| world.process(twin).has_ended());
        world.settle(5000);
        assert!(world.standing(0).is_leader && world.state_of(id) == Some(State::Up));
    }
}

#[test]
fn a_copy_that_cannot_reach_its_original_is_refused_by_those_that_can() {
    for (gateways, place) in [(2, 0), (3, 0), (3, 1)] {
        let mut world = World::cluster(gateways);
        let (original, twin) = (world.voters()[place], world.add());
        let (id, version) = (world.id(original), world.plan().version);
        world.machines[twin].disk = copy_disk(&world.machines[original].disk, empty_disk());
        world.machines[original].sync_ms.store(600, Relaxed);
        world.cut(&[twin], &[original]);
        world.start(twin);
        world.run(5000);
        assert_eq!((world.state_of(id), world.plan().version), (Some(State::Up), version));
        world.heal();
        world.until(5000, "the twin is refused", |world| world.process(twin).has_ended());
        assert_eq!(world.process(twin).expulsion, Some(Expulsion::NumberInUse));
    }
}

#[test]
fn a_copy_does_not_replace_an_original_that_pauses_for_a_moment() {
    let mut world = World::cluster(4);
    let (original, twin) = (world.others(&world.voters())[0], world.add());
    world.machines[twin].disk = copy_disk(&world.machines[original].disk, empty_disk());
    world.start(twin);
    world.run(500);
    world.pause(original);
    world.run(1000);
    world.resume(original);
    world.until(5000, "one of them ends", |world| [original, twin].iter().any(|&it| world.process(it).has_ended()));
    assert_eq!(world.process(twin).expulsion, Some(Expulsion::NumberInUse));
}

#[test]
fn a_sole_voters_copy_that_starts_behind_a_cut_does_not_take_its_number() {
    let mut world = World::cluster(1);
    let twin = world.add();
    world.has_one_order = false;
    world.machines[twin].disk = copy_disk(&world.machines[0].disk, empty_disk());
    world.cut(&[twin], &[0]);
    world.start(twin);
    world.run(5000);
    let is_listed = |it| world.process(it).plan.as_ref().is_some_and(|plan| plan.member(world.id(it)).is_some());
    assert!(!(is_listed(0) && is_listed(twin)), "two processes are listed with one number");
}

/// `CONTROL_SEEDS=100..200` plays others.
#[test]
fn machines_that_boot_from_an_image_of_a_running_gateway_never_harm_it() {
    for seed in super::seeds(0..12) {
        let (mut random, mut world) = (StdRng::seed_from_u64(seed), World::cluster(1));
        world.run(600);
        let (id, logs, machines) = (world.id(0), world.logs(), [world.add(), world.add(), world.add()]);
        let copies = &machines[..random.random_range(1..=3)];
        copies.iter().for_each(|&it| world.machines[it].disk = copy_disk(&world.machines[0].disk, empty_disk()));
        world.net.set_conditions(0.3, 0);
        for machine in machines {
            world.start(machine);
            world.run(random.random_range(0..100));
        }
        world.run(500);
        world.net.set_conditions(0.0, 0);
        world.until(15_000, "the copies are refused", |world| copies.iter().all(|&it| world.process(it).has_ended()));
        world.settle(5000);
        assert!(world.state_of(id) == Some(State::Up) && world.logs() == logs, "seed {seed}");
    }
}

/// Each start of a sole voter is an election, so its count of promises passes any.
#[test]
fn a_backup_that_has_led_alone_behind_a_cut_gives_way_to_the_cluster_that_went_on() {
    for is_backup_of_a_running_process in [false, true] {
        let mut world = World::cluster(1);
        let backup = copy_disk(&world.machines[0].disk, empty_disk());
        if !is_backup_of_a_running_process {
            world.start(0);
        }
        world.grow(2);
        world.run(1000);
        world.kill(0);
        world.run(2000);
        let ids = [1, 2].map(|it| world.id(it));
        (world.has_one_order, world.machines[0].disk) = (false, backup);
        world.cut(&[0], &[1, 2]);
        for _ in 0..12 {
            world.start(0);
            world.run(1500);
        }
        assert!(world.standing(0).is_leader);
        world.heal();
        world.run(5000);
        assert_eq!(world.running(), [1, 2]);
        world.plans.retain(|&version, _| {
            version <= world.machines[1].process.as_ref().unwrap().plan.as_ref().unwrap().version
        });
        world.start(0);
        world.settle(10_000);
        assert!(ids.iter().all(|&id| world.state_of(id) == Some(State::Up)));
    }
}

/// A clone with its original's machine ID cannot be told from a reboot at a new address: see journal/limits-of-control.md.
#[test]
#[should_panic(expected = "the original has been replaced")]
fn a_full_clone_does_not_replace_an_original_that_is_cut_off() {
    let mut world = World::cluster(3);
    let (id, twin) = (world.id(2), world.add());
    world.machines[twin].disk = copy_disk(&world.machines[2].disk, empty_disk());
    world.cut(&[2], &world.all());
    world.start(twin);
    world.run(6000);
    assert!(world.state_of(id).is_some(), "the original has been replaced");
}
