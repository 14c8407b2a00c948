//! Whatever `recover` meets, it leads to one cluster that works.

use super::world::{BROKEN, World, copy_disk, empty_disk};
use crate::operator::{Error, FIRST_NUMBER, Refusal};
use moorline_core::cluster::Expulsion;
use moorline_log::State;
use std::sync::atomic::Ordering::Relaxed;

/// As the manual says: first without `--lost`, and then with the voters that it lists. Returns those.
#[track_caller]
pub fn recover(world: &mut World, machine: usize) -> Vec<u16> {
    let listing = world.recover(machine, vec![]);
    let Err(Error::Refused(Refusal::NameTheLost(lost))) = listing else { panic!("{listing:?}") };
    world.recover(machine, lost.clone()).unwrap();
    lost
}

#[test]
fn promises_from_before_a_recovery_condemn_none_of_its_voters() {
    let mut world = World::cluster(4);
    let (voters, watcher) = (world.voters(), world.others(&world.voters())[0]);
    let backup = copy_disk(&world.machines[voters[0]].disk, empty_disk());
    for _ in 0..20 {
        world.start(watcher);
        world.settle(5000);
    }
    world.run(1000);
    world.kill(watcher);
    voters.iter().for_each(|&it| world.wipe(it));
    world.machines[voters[0]].disk = backup;
    world.start(voters[0]);
    world.run(6000);
    recover(&mut world, voters[0]);
    world.start(watcher);
    world.settle(10_000);
}

#[test]
fn voters_that_are_lost_at_any_step_of_a_change_can_be_recovered_from() {
    for after_ms in (0..3000).step_by(300) {
        let mut world = World::cluster(2);
        let (survivor, third) = (world.leader(), world.add());
        world.machines.iter().for_each(|it| it.sync_ms.store(100, Relaxed));
        world.start(third);
        world.run(after_ms);
        world.others(&[survivor]).into_iter().for_each(|it| world.wipe(it));
        world.run(7000);
        if !world.standing(survivor).has_leader {
            recover(&mut world, survivor);
        }
        // With no recovery, the planner lets one copy go on alone only once the others have long been silent.
        world.settle(10_000 + moorline_log::GONE_AFTER / 1000);
    }
}

#[test]
fn voters_whose_disks_have_failed_are_lost_although_they_answer() {
    let mut world = World::cluster(3);
    let (sound, failing) = (world.leader(), world.others(&[world.leader()]));
    failing.iter().for_each(|&it| world.machines[it].sync_ms.store(BROKEN, Relaxed));
    let new = world.add();
    world.start(new);
    world.run(10_000);
    let voting = Vec::from_iter(world.status(sound).gateways.iter().filter(|it| it.is_voter).map(|it| it.number));
    let mut lost = Vec::from_iter(failing.iter().map(|&it| world.id(it).number));
    lost.sort();
    assert_eq!(recover(&mut world, sound), lost);
    assert_eq!(voting, [world.id(sound).number]);
    world.until(10_000, "all are up", |world| {
        world.all().into_iter().all(|it| world.process(it).id().and_then(|id| world.state_of(id)) == Some(State::Up))
    });
}

#[test]
fn a_founder_that_has_no_number_yet_must_be_named_too() {
    let mut world = World::new(0);
    for machine in [world.add(), world.add()] {
        world.machines[machine].settings.number = Some(machine as u16 + 1);
        world.start(machine);
    }
    world.machines[0].sync_ms.store(300, Relaxed);
    world.begin_order(0, async |it| it.init(FIRST_NUMBER, moorline_log::SHARDS).await);
    world.until(10_000, "a plan has reached the other", |world| world.process(1).plan.is_some());
    world.kill(0);
    assert!(world.plan().members.is_empty());
    world.run(6000);
    recover(&mut world, 1);
    world.settle(10_000);
}

/// One gateway is cut off and recovered, while the others go on.
fn split(meanwhile: impl FnOnce(&mut World, usize)) -> (World, usize) {
    let mut world = World::cluster(4);
    let apart = world.voters()[1];
    world.has_one_order = false;
    world.cut(&[apart], &world.all());
    world.run(2000);
    meanwhile(&mut world, apart);
    world.run(5000);
    recover(&mut world, apart);
    world.heal();
    world.run(4000);
    (world, apart)
}

#[track_caller]
fn assert_superseded(expulsion: Option<Expulsion>) {
    assert_eq!(expulsion, Some(Expulsion::Superseded));
}

/// Their workers have ended the links to it for good.
#[test]
fn gateways_that_saw_a_process_end_exit_when_a_recovery_lists_it() {
    let (mut world, apart) =
        split(|world, apart| world.remove(world.others(&[apart])[0], world.id(apart).number).unwrap());
    for machine in world.others(&[apart]) {
        assert_superseded(world.process(machine).expulsion);
        world.start(machine);
    }
    world.settle(10_000);
}

#[test]
fn a_gateway_that_a_recovery_does_not_list_exits_with_that_reason() {
    let mut deployed = 0;
    let (mut world, _) = split(|world, apart| {
        deployed = world.others(&[apart])[0];
        world.start(deployed);
    });
    assert_superseded(world.process(deployed).expulsion);
    world.others(&world.running()).into_iter().for_each(|it| world.start(it));
    world.settle(10_000);
}

#[test]
fn without_a_leader_status_shows_who_answers() {
    let mut world = World::cluster(3);
    world.kill(1);
    world.kill(2);
    world.run(2000);
    let status = world.status(0);
    let states = Vec::from_iter(status.gateways.iter().map(|it| it.state));
    assert_eq!(states, [State::Up, State::Silent, State::Silent]);
    assert_eq!((status.leader, status.shards_by_copies), (None, Some([0, 64, 0, 0])));
}

#[test]
fn backups_of_different_times_show_as_gateways_that_cannot_vote_and_are_recovered() {
    let mut world = World::cluster(3);
    let backups = [0, 1, 2].map(|it| {
        let backup = copy_disk(&world.machines[it].disk, empty_disk());
        world.start(it);
        world.settle(5000);
        world.run(1000);
        backup
    });
    world.all().into_iter().for_each(|it| world.kill(it));
    for (machine, backup) in backups.into_iter().enumerate().rev() {
        world.machines[machine].disk = backup;
        world.start(machine);
    }
    world.run(6000);
    let (status, newest) = (world.status(0), world.id(2).number);
    assert!(
        status.gateways.iter().all(|it| it.state == State::Up && it.is_voter == (it.number == newest)),
        "{status:?}"
    );
    recover(&mut world, 0);
    world.settle(10_000);
}

/// A gateway that waited only for a plan to stop by exits soon after.
#[test]
fn recover_returns_as_soon_as_there_is_a_leader() {
    let mut world = World::cluster(3);
    let (cluster, lost) = (world.cluster_id(0), [1, 2].map(|it| world.id(it).number));
    [1, 2].into_iter().for_each(|it| world.kill(it));
    world.run(6000);
    let order = world.begin_order(0, async move |it| it.recover(cluster, &lost).await);
    world.until(5000, "it has a leader", |world| world.standing(0).has_leader);
    world.until(50, "the command returns", |_| order.is_finished());
    world.finish_order(order).unwrap();
}
