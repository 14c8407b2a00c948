//! An operator who awaits each gateway's readiness may restart them in turn, in any way.

use super::world::World;
use moorline_log::State;

fn await_ready(world: &mut World, machine: usize) -> u64 {
    world.until(20_000, "it is ready", |world| world.standing(machine).is_settled)
}

/// Voters first, and the leader before them.
fn restart_in_turn(world: &mut World, fault: impl Fn(&mut World, usize)) {
    let logs = world.logs();
    for machine in [world.voters(), world.others(&world.voters())].concat() {
        fault(world, machine);
        world.start(machine);
        await_ready(world, machine);
    }
    world.settle(10_000);
    assert!(world.logs() == logs && world.plan().rows.iter().all(|row| !row.is_stranded));
}

#[test]
fn gateways_that_are_wiped_in_turn_keep_their_majority() {
    for gateways in 3..=6 {
        restart_in_turn(&mut World::cluster(gateways), World::wipe);
    }
}

#[test]
fn so_they_do_with_slow_disks_and_numbers_of_their_own() {
    let mut world = World::cluster(3);
    for machine in world.all() {
        world.machines[machine].settings.number = Some(world.id(machine).number);
        world.machines[machine].sync_ms.store(80, std::sync::atomic::Ordering::Relaxed);
    }
    restart_in_turn(&mut world, World::wipe);
}

#[test]
fn gateways_that_are_killed_in_turn_keep_every_log_however_slowly_copies_catch_up() {
    for gateways in [3, 5] {
        let mut world = World::cluster(gateways);
        world.catch_up_ms = 1500;
        restart_in_turn(&mut world, World::kill);
    }
}

#[test]
fn a_wiped_voter_is_replaced_at_once() {
    let mut world = World::cluster(3);
    let machine = world.voters()[1];
    world.wipe(machine);
    world.start(machine);
    let took = await_ready(&mut world, machine);
    assert!(took < 1500 && world.standing(machine).is_voter, "{took} ms");
}

/// As a pod does. The leader's last calls to it went to the address that it has left.
#[test]
fn a_voter_that_is_ready_at_a_new_address_counts_in_the_leaders_majority() {
    let mut world = World::cluster(3);
    let [leader, moved, victim] = world.voters().try_into().unwrap();
    world.kill(moved);
    world.run(200);
    world.move_to_new_address(moved);
    world.start(moved);
    await_ready(&mut world, moved);
    let id = world.id(victim);
    world.kill(victim);
    let took = world.until(10_000, "the death is repaired", |world| world.state_of(id) == Some(State::Silent));
    assert!(took < 1000 && world.standing(leader).is_leader, "{took} ms");
}

#[test]
fn what_cannot_be_repaired_keeps_nobody_from_being_ready() {
    let mut world = World::cluster(6);
    let dead = world.voters()[..2].to_vec();
    let rest = world.others(&dead);
    world.all().into_iter().for_each(|it| world.kill(it));
    rest.iter().for_each(|&it| world.start(it));
    rest.iter().for_each(|&it| _ = await_ready(&mut world, it));
    assert!(world.plan().rows.iter().any(|row| row.is_stranded));
}
