use super::world::{BROKEN, World, copy_disk, empty_disk};
use crate::disk::{FACTS, LOG};
use moorline_core::cluster::Expulsion;
use moorline_log::State;
use openraft::EntryPayload;
use openraft::type_config::alias::EntryOf;
use redb::{Database, ReadableDatabase, ReadableTable, ReadableTableMetadata};
use std::sync::atomic::Ordering::Relaxed;

#[test]
fn wiped_disks_never_make_a_majority() {
    let mut world = World::cluster(3);
    for machine in world.voters()[..2].to_vec() {
        world.wipe(machine);
        world.start(machine);
    }
    world.run(10_000);
    assert!(world.all().into_iter().all(|it| world.standing(it).has_cluster && !world.standing(it).has_leader));
}

#[test]
fn every_disk_may_be_wiped_in_turn() {
    let mut world = World::cluster(3);
    let logs = world.logs();
    for machine in world.all() {
        world.wipe(machine);
        world.start(machine);
        world.run(500);
        world.settle(10_000);
    }
    assert!(world.logs() == logs);
}

#[test]
fn a_restored_disk_does_not_help_to_elect_a_voter_that_lacks_committed_entries() {
    restore_beside_a_voter_that_is_behind(0);
}

#[test]
fn nor_does_it_after_many_starts_that_nobody_heard() {
    restore_beside_a_voter_that_is_behind(50);
}

/// The leader and the restored disk were the majority of some entries, which the third voter lacks.
fn restore_beside_a_voter_that_is_behind(unheard_starts: usize) {
    let mut world = World::cluster(4);
    let ([leader, restored, behind], watcher) = (world.voters().try_into().unwrap(), world.others(&world.voters())[0]);
    let backup = copy_disk(&world.machines[restored].disk, empty_disk());
    world.cut(&[behind], &[leader]);
    world.start(watcher);
    world.run(2000);
    assert_eq!(world.state_of(world.id(watcher)), Some(State::Up));

    world.kill(leader);
    world.machines[restored].disk = backup;
    (0..=unheard_starts).for_each(|_| world.start(restored));
    world.heal();
    world.run(5000);
    assert!(world.running().into_iter().all(|it| !world.standing(it).has_leader));

    let number = world.id(restored).number;
    world.start(leader);
    world.settle(10_000);
    assert_eq!((world.id(restored).number, world.process(restored).expulsion), (number, None));
}

#[test]
fn an_old_disk_is_known_after_a_power_cut_too() {
    let mut world = World::cluster(3);
    let [leader, restored, behind] = world.voters().try_into().unwrap();
    let backup = copy_disk(&world.machines[restored].disk, empty_disk());
    world.cut(&[behind], &[leader]);
    world.grow(1);
    world.run(1000);
    world.all().into_iter().for_each(|it| world.kill(it));
    world.heal();
    world.machines[restored].disk = backup;
    world.start(restored);
    world.start(behind);
    world.run(5000);
    assert!(world.running().into_iter().all(|it| !world.standing(it).has_leader));
}

#[test]
fn a_backup_from_when_the_founder_voted_alone_leads_no_cluster_of_its_own() {
    let mut world = World::cluster(1);
    let backup = copy_disk(&world.machines[0].disk, empty_disk());
    world.grow(2);
    let number = world.id(0).number;
    world.kill(0);
    world.run(2000);
    world.machines[0].disk = backup;
    // It could elect itself before anybody's answer comes.
    world.cut(&[0], &[1, 2]);
    world.start(0);
    world.run(400);
    assert!(world.process(0).plan.is_none());
    world.heal();
    world.settle(10_000);
    assert_eq!(world.id(0).number, number);
}

#[test]
fn a_leader_whose_disk_freezes_stays_up_and_gives_up_its_vote() {
    let mut world = World::cluster(6);
    let (frozen, victim) = (world.leader(), world.voters()[1]);
    let (id, before, victim_id) = (world.id(frozen), world.plan().version, world.id(victim));
    world.machines[frozen].sync_ms.store(1_000_000, Relaxed);
    world.kill(victim);
    world.until(5000, "the death is repaired", |world| world.state_of(victim_id) == Some(State::Silent));
    world.until(10_000, "it has no vote", |world| !world.standing(frozen).is_voter);
    assert!(world.plans.range(before..).all(|it| it.1.member(id).unwrap().state == State::Up));
}

#[test]
fn a_long_log_is_cut_short_and_still_serves_a_restart_and_a_late_voter() {
    let mut world = World::cluster(3);
    let (late, logs) = (world.voters()[2], world.logs());
    world.kill(late);
    let restarted = world.add();
    while world.plan().version < 500 {
        world.start(restarted);
        world.until(3000, "it is admitted", |world| {
            world.process(restarted).id().is_some_and(|it| world.state_of(it).is_some())
        });
    }
    let log_len = |disk: &Database| disk.begin_read().unwrap().open_table(LOG).unwrap().len().unwrap();
    // openraft keeps entries while they are on their way to a learner.
    world.until(3000, "the log is cut short", |world| log_len(&world.machines[world.leader()].disk) < 300);
    world.start(late);
    world.settle(10_000);
    assert!(world.logs() == logs);
    let version = world.plan().version;
    world.all().into_iter().for_each(|it| world.start(it));
    world.settle(10_000);
    assert!(world.plan().version > version);
}

#[test]
fn a_backup_keeps_its_number_however_often_it_is_restored() {
    let mut world = World::cluster(3);
    let (number, backup) = (world.id(1).number, copy_disk(&world.machines[1].disk, empty_disk()));
    world.start(1);
    for _ in 0..3 {
        world.settle(10_000);
        world.kill(1);
        world.machines[1].disk = copy_disk(&backup, empty_disk());
        world.start(1);
        world.until(5000, "it is in", |world| world.state_of(world.id(1)).is_some());
        assert_eq!(world.id(1).number, number);
        world.until(10_000, "it votes", |world| world.voters().len() == 3);
    }
}

fn recover_beside_a_bad_disk(sync_ms: u64) {
    let mut world = World::cluster(4);
    let (voters, watcher) = (world.voters(), world.others(&world.voters())[0]);
    let lost = Vec::from_iter(voters[..2].iter().map(|&it| world.id(it).number));
    world.machines[watcher].sync_ms.store(sync_ms, Relaxed);
    voters[..2].iter().for_each(|&it| world.kill(it));
    world.run(7000);
    world.recover(voters[2], lost).unwrap();
    world.run(5000);
    assert_eq!(world.state_of(world.id(watcher)), Some(State::Up));
    world.settle(5000);
    assert!(!world.standing(watcher).can_vote);
}

#[test]
fn a_gateway_whose_disk_has_failed_follows_a_recovery() {
    recover_beside_a_bad_disk(BROKEN);
}

#[test]
fn a_gateway_whose_disk_is_frozen_follows_a_recovery() {
    recover_beside_a_bad_disk(1_000_000);
}

#[test]
fn the_workers_are_told_when_control_cannot_go_on() {
    let mut world = World::cluster(1);
    let machine = world.add();
    world.machines[machine].settings.number = Some(7);
    world.machines[machine].sync_ms.store(BROKEN, Relaxed);
    world.start(machine);
    world.until(2000, "it ends", |world| world.process(machine).has_ended());
    assert_eq!(world.process(machine).expulsion, Some(Expulsion::ControlFailed));
}

/// Only a watcher knows better, and its answers are slow to come.
#[test]
fn voters_that_are_restored_together_lead_nobody() {
    for was_watcher_a_member in [true, false] {
        let mut world = World::cluster(3 + usize::from(was_watcher_a_member));
        let voters = world.voters();
        let backups = Vec::from_iter(voters.iter().map(|&it| copy_disk(&world.machines[it].disk, empty_disk())));
        let watcher = world.others(&voters).first().copied().unwrap_or_else(|| world.add());
        world.start(watcher);
        world.settle(5000);
        world.run(300);
        assert_eq!(world.others(&world.voters()), [watcher]);

        world.kill(voters[2]);
        for (&machine, backup) in voters[..2].iter().zip(backups) {
            world.machines[machine].disk = backup;
            world.machines[machine].settings.seeds.clear();
            world.start(machine);
        }
        if was_watcher_a_member {
            world.cut(&[watcher], &voters);
        }
        world.run(400);
        world.heal();
        world.run(5000);
        assert!(voters[..2].iter().all(|&it| world.process(it).plan.is_none()), "{was_watcher_a_member}");
    }
}

/// Disks that are rolled back block by block cannot be told from a power cut: see journal/limits-of-control.md.
#[test]
#[should_panic(expected = "the last admission is forgotten")]
fn nor_do_they_while_all_that_know_better_are_away() {
    let mut world = World::cluster(3);
    let backups = [0, 1].map(|it| copy_disk(&world.machines[it].disk, empty_disk()));
    world.grow(1);
    let last = world.id(3);
    world.has_one_order = false;
    world.all().into_iter().for_each(|it| world.kill(it));
    for (machine, backup) in backups.into_iter().enumerate() {
        world.machines[machine].disk = backup;
        world.start(machine);
    }
    world.run(3000);
    assert!(
        world.process(0).plan.as_ref().is_none_or(|it| it.member(last).is_some()),
        "the last admission is forgotten"
    );
}

/// Its last configuration is joint and ends in this voter alone, and it remembers a later roster.
#[test]
fn a_sound_log_is_kept_through_crashes_in_a_change_of_voters() {
    let mut world = World::cluster(3);
    let (stays, leavers) = (world.leader(), world.others(&[world.leader()]));
    leavers.iter().for_each(|&it| world.machines[it].sync_ms.store(60, Relaxed));
    leavers.iter().for_each(|&it| world.begin_leaving(it));
    world.until(5000, "the voters are changing", |world| ends_in_a_joint_configuration(&world.machines[stays].disk));
    world.all().into_iter().for_each(|it| world.kill(it));

    // An admission does this, in a window of a few milliseconds.
    let writing = world.machines[stays].disk.begin_write().unwrap();
    let mut facts = writing.open_table(FACTS).unwrap();
    let mut memory: crate::state::State = postcard::from_bytes(facts.get("memory").unwrap().unwrap().value()).unwrap();
    std::sync::Arc::make_mut(&mut memory.roster).version = world.last_index(stays).unwrap() + 1;
    facts.insert("memory", &*crate::encode(&memory)).unwrap();
    drop(facts);
    writing.commit().unwrap();

    let disk = world.disk_id(stays);
    world.all().into_iter().for_each(|it| world.start(it));
    world.settle(10_000);
    assert_eq!(world.disk_id(stays), disk);
}

fn ends_in_a_joint_configuration(disk: &Database) -> bool {
    let log = disk.begin_read().unwrap().open_table(LOG).unwrap();
    let last: EntryOf<crate::raft::Types> = postcard::from_bytes(log.last().unwrap().unwrap().1.value()).unwrap();
    matches!(last.payload, EntryPayload::Membership(it) if it.get_joint_config().len() == 2)
}
