use super::world::World;
use std::sync::atomic::Ordering::Relaxed;

/// As an evacuation does: the copies move, and then the process ends.
fn stop(world: &mut World, machines: &[usize]) {
    let ids = Vec::from_iter(machines.iter().map(|&it| world.id(it)));
    machines.iter().for_each(|&it| world.begin_leaving(it));
    if world.plan().members.len() == ids.len() + 1 {
        // Beside the last gateway they keep their copies until they have finished.
        machines.iter().for_each(|&it| world.finish(it));
    }
    let has_no_copies = |world: &World| world.plan().rows.iter().all(|row| ids.iter().all(|&id| !row.names(id)));
    world.until(20_000, "their copies have moved", has_no_copies);
    machines.iter().for_each(|&it| world.leave(it));
    world.until(1500, "they have left", |world| machines.iter().all(|&it| world.process(it).has_ended()));
    world.run(20);
    assert!(ids.iter().all(|&id| world.state_of(id).is_none()));
    assert!(machines.iter().all(|&it| world.process(it).expulsion.is_none()));
}

#[test]
fn leaders_leave_one_by_one_down_to_the_last_gateway() {
    let mut world = World::cluster(6);
    let logs = world.logs();
    for _ in 0..5 {
        let leader = world.leader();
        stop(&mut world, &[leader]);
        world.settle(3000);
    }
    assert!(world.logs() == logs);
    assert_eq!(world.status(world.leader()).voters, 1);
}

#[test]
fn most_voters_may_leave_at_once() {
    for count in [3, 5] {
        let mut world = World::cluster(6);
        let (logs, leavers) = (world.logs(), world.voters()[..count].to_vec());
        stop(&mut world, &leavers);
        world.settle(3000);
        assert!(world.logs() == logs);
    }
}

#[test]
fn a_leader_that_ends_with_no_warning_passes_its_vote_on() {
    let mut world = World::cluster(2);
    let leader = world.leader();
    world.leave(leader);
    world.until(1500, "it has left", |world| world.process(leader).has_ended());
    world.settle(1000);
    assert_eq!(world.plan().members.len(), 1);
}

#[test]
fn a_sole_voter_passes_its_vote_on_although_syncs_outlast_a_leaders_lease() {
    for sync_ms in [100, 300, 300, 300, 300] {
        let mut world = World::cluster(2);
        let leader = world.leader();
        world.machines.iter().for_each(|it| it.sync_ms.store(sync_ms, Relaxed));
        world.leave(leader);
        world.until(20_000, "it has left", |world| world.process(leader).has_ended());
        world.settle(20_000);
        assert_eq!(world.plan().members.len(), 1);
    }
}

#[test]
fn a_leave_that_cannot_be_recorded_is_given_up() {
    let mut world = World::cluster(4);
    let (voters, watcher) = (world.voters(), world.others(&world.voters())[0]);
    world.cut(&voters, &voters);
    world.run(1200);
    world.leave(watcher);
    world.until(20_100, "it has ended", |world| world.process(watcher).has_ended());
}

#[test]
fn a_voter_that_leaves_beside_a_dead_one_leaves_a_majority_behind() {
    let mut world = World::cluster(3);
    let [_, leaver, dead] = world.voters().try_into().unwrap();
    world.kill(dead);
    stop(&mut world, &[leaver]);
    world.run(2000);
    world.settle(100);
}

#[test]
fn a_rolling_restart_changes_no_voter_and_no_log() {
    let mut world = World::cluster(5);
    let logs = world.logs();
    for machine in world.all() {
        stop(&mut world, &[machine]);
        assert_eq!(world.status((machine + 1) % 5).voters, 5);
        world.start(machine);
        world.settle(20_000);
    }
    assert!(world.logs() == logs);
}

#[test]
fn a_cluster_that_is_stopped_whole_starts_again_with_any_majority() {
    for leaders_turn in [0, 4] {
        let mut world = World::cluster(5);
        let mut order = world.voters();
        order.swap(0, leaders_turn);
        for &machine in &order {
            world.begin_leaving(machine);
            world.leave(machine);
            world.run(36);
        }
        world.until(1500, "all have left", |world| world.running().is_empty());
        order[..3].iter().for_each(|&it| world.start(it));
        world.settle(10_000);
    }
}

#[test]
fn the_last_of_a_cluster_that_stops_slowly_still_has_a_leader() {
    let mut world = World::cluster(5);
    world.all().into_iter().for_each(|it| world.begin_leaving(it));
    for machine in world.all() {
        world.run(1500);
        assert!(world.standing(machine).has_leader);
        world.leave(machine);
        world.until(1500, "it has left", |world| world.process(machine).has_ended());
    }
    world.all().into_iter().for_each(|it| world.start(it));
    world.settle(10_000);
}

#[test]
fn a_gateway_without_a_leader_does_not_wait_to_leave() {
    let mut world = World::cluster(3);
    world.cut(&[2], &[0, 1]);
    world.run(1200);
    world.leave(2);
    world.until(20, "it has ended", |world| world.process(2).has_ended());
}

#[test]
fn a_vote_is_not_passed_to_a_gateway_that_reaches_only_the_leader() {
    let mut world = World::cluster(5);
    let voters = world.voters();
    let (leaver, others) = (voters[1], voters[1..].to_vec());
    let newcomer = world.add();
    world.cut(&[newcomer], &others);
    world.start(newcomer);
    world.until(5000, "it is admitted", |world| world.process(newcomer).id().is_some());
    stop(&mut world, &[leaver]);
}

/// Of three, the leader stays, one is deployed, and one stands still for a moment. The leader dies before the deploy is over.
#[test]
fn a_hiccup_in_a_deploy_does_not_leave_one_voter() {
    for does_leaver_end_meanwhile in [false, true] {
        let mut world = World::cluster(3);
        let [leader, leaver, paused] = world.voters().try_into().unwrap();
        world.begin_leaving(leaver);
        world.run(1000);
        world.pause(paused);
        if does_leaver_end_meanwhile {
            world.leave(leaver);
        }
        world.run(1000);
        assert!(does_leaver_end_meanwhile || world.standing(leader).voters == 3);
        world.resume(paused);
        world.run(500);
        world.leave(leaver);
        world.run(1500);
        assert!(world.process(leaver).has_ended());
        world.kill(leader);
        world.start(leaver);
        world.settle(10_000);
    }
}

#[test]
fn no_vote_passes_to_a_gateway_that_died_just_before_the_others_were_stopped() {
    for (place, gap_ms) in [(1, 0), (1, 50), (2, 20), (2, 100)] {
        let mut world = World::cluster(3);
        let dead = world.voters()[place];
        let id = world.id(dead);
        world.kill(dead);
        world.run(gap_ms);
        world.running().into_iter().for_each(|it| world.begin_leaving(it));
        let leader = world.leader();
        for _ in 0..100 {
            world.run(20);
            assert!(world.standing(leader).is_leader);
        }
        assert_eq!(world.state_of(id), Some(moorline_log::State::Silent));
    }
}

#[test]
fn the_votes_reach_the_gateway_that_stays_although_it_was_paused_as_the_others_were_stopped() {
    for gateways in [2, 3] {
        let mut world = World::cluster(gateways);
        let stays = world.others(&[world.leader()])[0];
        let leavers = world.others(&[stays]);
        world.pause(stays);
        leavers.iter().for_each(|&it| world.begin_leaving(it));
        world.run(1000);
        leavers.iter().for_each(|&it| world.leave(it));
        world.run(1500);
        world.resume(stays);
        world.until(3000, "they have left", |world| world.running() == [stays]);
        world.settle(3000);
    }
}

/// It forwards packets for a while after its siblings have gone.
#[test]
fn a_gateway_that_lingers_in_a_stop_of_all_does_not_take_all_votes() {
    for place in [0, 1] {
        let mut world = World::cluster(3);
        let last = world.voters()[place];
        world.all().into_iter().for_each(|it| world.begin_leaving(it));
        world.run(1000);
        world.all().into_iter().for_each(|it| world.finish(it));
        world.others(&[last]).into_iter().for_each(|it| world.leave(it));
        world.run(1000);
        world.leave(last);
        world.until(1500, "all have left", |world| world.running().is_empty());
        world.others(&[last]).into_iter().for_each(|it| world.start(it));
        world
            .until(5000, "they have a leader", |world| world.running().iter().all(|&it| world.standing(it).has_leader));
    }
}
