//! A state directory whose files were copied, or whose machine has another ID.

use super::recovery::recover;
use super::world::{World, copy_disk, empty_disk};
use moorline_log::State;
use redb::Database;

fn restore(world: &mut World, machine: usize, backup: &Database) {
    world.kill(machine);
    world.machines[machine].disk = copy_disk(backup, empty_disk());
    world.machines[machine].place.file += 1;
}

fn is_plain_restart(world: &mut World, machine: usize) -> bool {
    world.start(machine);
    world.run(2);
    world.process(machine).mailbox.open().is_plain_restart
}

#[test]
fn a_copy_takes_neither_the_number_nor_the_vote_of_an_original_that_is_cut_off() {
    for (gateways, is_image) in [(1, false), (1, true), (3, false), (3, true)] {
        let mut world = World::cluster(gateways);
        let (id, twin) = (world.id(0), world.add());
        world.machines[twin].disk = copy_disk(&world.machines[0].disk, empty_disk());
        let place = &mut world.machines[twin].place;
        if is_image {
            place.machine = "another".into()
        } else {
            place.file += 1
        }
        world.cut(&[0], &world.all());
        world.start(twin);
        world.until(100, "it is refused", |world| world.process(twin).has_ended());
        assert_eq!(world.process(twin).id(), None);
        world.start(twin);
        world.run(5000);
        assert!(world.plan().member(id).is_some() && !world.standing(twin).is_leader);
        world.heal();
        world.settle(10_000);
        assert!(world.state_of(id) == Some(State::Up) && world.id(twin).number != id.number);
    }
}

#[test]
fn a_gateway_moves_with_its_number_if_the_operator_names_that() {
    let mut world = World::cluster(3);
    world.all().into_iter().for_each(|it| world.machines[it].settings.number = Some(world.id(it).number));
    for machine in world.all() {
        let disk = world.machines[machine].disk.clone();
        restore(&mut world, machine, &disk);
        world.move_to_new_address(machine);
    }
    world.all().into_iter().for_each(|it| world.start(it));
    world.settle(10_000);
    assert_eq!(world.plan().members.len(), 3);
}

#[test]
fn a_cluster_whose_only_disks_are_copies_can_be_recovered() {
    let mut world = World::cluster(3);
    let disk = world.machines[0].disk.clone();
    world.all().into_iter().for_each(|it| world.kill(it));
    restore(&mut world, 0, &disk);
    world.move_to_new_address(0);
    world.start(0);
    world.run(100);
    world.start(0);
    world.run(6000);
    assert_eq!(recover(&mut world, 0).len(), 3);
    world.settle(10_000);
}

#[test]
fn restored_voters_elect_nobody_while_a_gateway_that_may_know_better_is_away() {
    let mut world = World::cluster(3);
    let backups = [0, 1].map(|it| copy_disk(&world.machines[it].disk, empty_disk()));
    world.grow(1);
    world.all().into_iter().for_each(|it| world.kill(it));
    [0, 1].into_iter().for_each(|it| restore(&mut world, it, &backups[it]));
    for _ in 0..2 {
        [0, 1].into_iter().for_each(|it| world.start(it));
        world.run(6000);
        assert!([0, 1].iter().all(|&it| world.process(it).plan.is_none()));
    }
    recover(&mut world, 0);
    world.settle(10_000);
}

#[test]
fn a_sole_voters_backup_leads_nobody_while_a_seed_is_out_of_reach() {
    let mut world = World::cluster(1);
    let backup = copy_disk(&world.machines[0].disk, empty_disk());
    world.grow(2);
    restore(&mut world, 0, &backup);
    world.cut(&[0], &[1, 2]);
    world.start(0);
    world.run(5000);
    assert!(world.process(0).plan.is_none());
    world.heal();
    world.settle(10_000);
}

#[test]
fn a_sole_voter_at_a_new_address_leads_once_a_member_answers_or_after_a_recovery() {
    for (gateways, has_rebooted) in [(1, false), (1, true), (2, true)] {
        let mut world = World::cluster(gateways);
        world.kill(0);
        world.move_to_new_address(0);
        world.machines[0].place.boot += if has_rebooted { "again" } else { "" };
        world.start(0);
        world.run(6000);
        if (gateways, has_rebooted) == (1, true) {
            assert_eq!(recover(&mut world, 0), [1000]);
        }
        world.settle(10_000);
        assert_eq!(world.id(0).number, 1000);
    }
}

#[test]
fn only_a_plain_restart_may_serve_before_it_is_admitted() {
    let mut world = World::cluster(3);
    world.run(1000);
    assert!(is_plain_restart(&mut world, 1));
    world.settle(5000);
    world.leave(1);
    world.until(2000, "it has left", |world| world.process(1).has_ended());
    assert!(is_plain_restart(&mut world, 1));
    world.settle(5000);

    let (number, newcomer, clone) = (world.id(0).number, world.add(), world.add());
    world.machines[newcomer].settings.number = Some(number);
    world.machines[clone].disk = copy_disk(&world.machines[0].disk, empty_disk());
    world.machines[2].settings.number = Some(number);
    assert_eq!([newcomer, clone, 2].map(|it| is_plain_restart(&mut world, it)), [false; 3]);
}
