use super::world::{LEASE_S, SEEDS, World};
use moorline_log::State;
use std::sync::atomic::Ordering::Relaxed;

/// Until no survivor's plan has a victim as a copy.
fn fail_over(world: &mut World, victims: &[usize], fault: impl Fn(&mut World, usize)) -> u64 {
    let ids = Vec::from_iter(victims.iter().map(|&it| world.id(it)));
    victims.iter().for_each(|&it| fault(world, it));
    world.until(10_000, "the victims' copies are dropped", |world| {
        world.running().into_iter().filter(|it| !victims.contains(it)).all(|it| {
            let plan = world.process(it).plan.as_ref().unwrap();
            plan.rows.iter().all(|row| ids.iter().all(|id| !row.copies.contains(id)))
        })
    })
}

#[test]
fn a_dead_gateways_shards_move_within_half_a_second() {
    let mut world = World::cluster(6);
    for victim in [world.voters()[1], world.others(&world.voters())[0]] {
        let took = fail_over(&mut world, &[victim], World::kill);
        assert!(took <= 500, "{took} ms");
        world.start(victim);
        world.settle(5000);
    }
}

#[test]
fn the_shards_of_rafts_leader_move_within_a_second_of_its_death() {
    let mut world = World::cluster(5);
    for round in 0..6 {
        world.run(34 * round);
        let leader = world.leader();
        let took = fail_over(&mut world, &[leader], World::kill);
        assert!(took <= 900, "{took} ms");
        world.start(leader);
        world.settle(5000);
    }
}

#[test]
fn the_loss_of_the_leaders_zone_is_repaired_within_a_second_and_keeps_every_log() {
    let mut world = World::cluster(6);
    let (leader, logs) = (world.leader(), world.logs());
    let took = fail_over(&mut world, &[leader, (leader + 3) % 6], World::kill);
    assert!(took <= 900, "{took} ms");
    world.settle(10_000);
    assert!(world.logs() == logs);
}

#[test]
fn a_restarted_voter_causes_no_election() {
    let mut world = World::cluster(3);
    let former = world.leader();
    world.kill(former);
    world.settle(5000);
    let leader = world.leader();
    world.start(former);
    for _ in 0..100 {
        world.run(20);
        assert_eq!(world.leader(), leader);
    }
}

#[test]
fn a_paused_leader_returns_as_the_same_process_and_condemns_nobody() {
    let mut world = World::cluster(5);
    let (leader, logs) = (world.leader(), world.logs());
    let id = world.id(leader);
    fail_over(&mut world, &[leader], World::pause);
    world.run(12_000);
    let before = world.plan().version;
    world.resume(leader);
    let took = world.until(1000, "it is up again", |world| world.state_of(id) == Some(State::Up));
    assert!(took <= 300, "{took} ms");
    world.settle(5000);
    assert!(world.logs() == logs);
    let mut members = world.plans.range(before..).flat_map(|it| it.1.members.values());
    assert!(members.all(|it| it.state == State::Up || it.id == id));
}

#[test]
fn a_pause_of_all_changes_nothing() {
    let mut world = World::cluster(5);
    world.run(500);
    let version = world.plan().version;
    world.all().into_iter().for_each(|it| world.pause(it));
    world.run(11_000);
    world.all().into_iter().for_each(|it| world.resume(it));
    world.run(3000);
    world.settle(100);
    assert_eq!(world.plan().version, version);
}

#[test]
fn a_network_that_was_down_for_all_changes_nothing() {
    let mut world = World::cluster(8);
    world.run(500);
    let version = world.plan().version;
    for round in 0..5 {
        world.cut(&world.all(), &world.all());
        world.run(1000 + 230 * round);
        // The voters are reached a little sooner.
        let (voters, all) = (world.voters(), world.all());
        world.heal();
        world.cut(&world.others(&voters), &all);
        world.run(60);
        world.heal();
        world.run(2000);
    }
    world.settle(100);
    assert_eq!(world.plan().version, version);
}

#[test]
fn a_plan_that_anybody_has_seen_survives_a_power_cut_at_that_instant() {
    let mut world = World::cluster(4);
    world.machines.iter().for_each(|it| it.sync_ms.store(60, Relaxed));
    let watcher = world.others(&world.voters())[0];
    world.start(watcher);
    let id = world.id(watcher);
    world.until(3000, "it is admitted", |world| world.state_of(id).is_some());
    let seen = world.plan().version;
    world.kill(watcher);
    world.others(&[watcher]).into_iter().for_each(|it| world.start(it));
    world.settle(20_000);
    assert!(world.plan().version > seen && world.state_of(id) == Some(State::Silent));
}

#[test]
fn a_minority_with_the_old_leader_gets_no_plan_and_no_renewal() {
    let mut world = World::cluster(5);
    let minority = world.voters()[..2].to_vec();
    let (cut_at, id) = (world.now_ms, world.id(minority[0]));
    world.cut(&minority, &world.others(&minority));
    world.until(1000, "the majority goes on", |world| world.state_of(id) == Some(State::Silent));
    let lapsed_after = world.until(30_000, "its lease runs out", |world| world.state_of(id) == Some(State::Lapsed));
    assert!(lapsed_after >= u64::from(LEASE_S) * 1000);
    for &machine in &minority {
        assert!(!world.standing(machine).has_leader && world.process(machine).renewed_ms <= Some(cut_at));
    }
    assert!(world.process(world.leader()).renewed_ms > Some(world.now_ms - 1000));
    world.heal();
    world.settle(5000);
    assert_eq!(world.id(minority[0]), id);
}

#[test]
fn a_gateway_that_is_cut_off_from_the_leader_alone_stays_up_and_informed() {
    let mut world = World::cluster(7);
    let (leader, victims) = (world.leader(), [world.voters()[1], world.others(&world.voters())[0]]);
    let (before, ids) = (world.plan().version, victims.map(|it| world.id(it)));
    world.cut(&[leader], &victims);
    world.run(2000);
    world.kill(world.others(&world.voters())[1]);
    world.run(2000);
    world.settle(3000);
    assert!(world.plans.range(before..).all(|it| ids.iter().all(|&id| it.1.member(id).unwrap().state == State::Up)));
    assert!(victims.iter().all(|&it| world.process(it).renewed_ms > Some(world.now_ms - 1000)));
}

#[test]
fn a_leader_that_is_heard_but_cannot_hear_is_replaced() {
    let mut world = World::cluster(5);
    let leader = world.leader();
    let took = fail_over(&mut world, &[leader], |world, it| world.cut_one_way(&world.all(), &[it]));
    assert!(took <= 2000, "{took} ms");
}

#[test]
fn a_cluster_forms_and_repairs_with_a_fifth_of_its_datagrams_lost() {
    let mut world = World::new(1);
    world.net.set_conditions(0.2, 4);
    world.grow(5);
    let leader = world.leader();
    fail_over(&mut world, &[leader], World::kill);
    world.settle(20_000);
}

#[test]
fn a_cluster_works_with_a_round_trip_of_100_ms() {
    let mut world = World::new(0);
    world.net.wires().delay_ms = 50;
    world.grow(5);
    let leader = world.leader();
    fail_over(&mut world, &[leader], World::kill);
    world.settle(20_000);
}

#[test]
fn voters_with_slow_disks_elect_a_leader() {
    let mut world = World::cluster(5);
    world.machines.iter().for_each(|it| it.sync_ms.store(100, Relaxed));
    for _ in 0..3 {
        let leader = world.leader();
        let took = fail_over(&mut world, &[leader], World::kill);
        assert!(took <= 4000, "{took} ms");
        world.start(leader);
        world.settle(20_000);
    }
}

/// Each plan is news for all, so a plan for each admission costs the square of the cluster's size.
#[test]
fn gateways_that_start_together_are_admitted_together() {
    let mut world = World::cluster(24);
    world.machines.iter().for_each(|it| it.sync_ms.store(20, Relaxed));
    world.all().into_iter().for_each(|it| world.start(it));
    world.settle(20_000);
    let versions = std::collections::BTreeSet::from_iter(world.plan().members.values().map(|it| it.since));
    assert!(versions.len() <= 8, "{versions:?}");
}

#[test]
fn a_dead_voter_is_replaced_so_that_two_more_may_die() {
    let mut world = World::cluster(7);
    for _ in 0..2 {
        world.voters()[..2].iter().for_each(|&it| world.kill(it));
        world.settle(10_000);
    }
    world
        .until(6000, "the three that are left are the only voters", |world| world.standing(world.leader()).voters == 3);
}

#[test]
fn any_majority_returns_from_a_power_cut_at_new_addresses_through_one_seed() {
    let mut world = World::cluster(6);
    let (voters, watcher) = (world.voters(), world.others(&world.voters())[0]);
    let numbers = Vec::from_iter(world.all().into_iter().map(|it| world.id(it).number));
    world.all().into_iter().for_each(|it| world.kill(it));
    world.all().into_iter().for_each(|it| world.move_to_new_address(it));
    let seed = world.address(watcher);
    world.net.wires().names.insert(SEEDS.into(), vec![seed]);
    [watcher, voters[3], voters[4]].into_iter().for_each(|it| world.start(it));
    world.run(3000);
    assert!(world.running().into_iter().all(|it| !world.standing(it).has_leader && world.process(it).plan.is_none()));
    world.start(voters[2]);
    world.until(3000, "they are in", |world| world.running().iter().all(|&it| world.state_of(world.id(it)).is_some()));
    world.settle(10_000);
    assert!(world.running().into_iter().all(|it| world.id(it).number == numbers[it]));
}

#[test]
fn any_two_of_three_return_from_a_power_cut_long_after_one_has_died() {
    let mut world = World::cluster(3);
    world.kill(2);
    world.run(70_000);
    let (leader, other) = (world.leader(), 1 - world.leader());
    world.kill(leader);
    world.start(other);
    world.start(2);
    world.settle(10_000);
}

/// A voter that is short of CPU answers late. If that brought it more to read, it would never catch up.
#[test]
fn late_answers_do_not_multiply_the_datagrams_to_a_voter() {
    for late in [1, 5] {
        let mut world = World::cluster(20);
        let voters = world.voters();
        let seeds = Vec::from_iter(voters.iter().map(|&it| world.address(it)));
        world.net.wires().names.insert(SEEDS.into(), seeds);
        world.run(11_000);
        let leader = world.address(voters[0]);
        let count = |world: &mut World| {
            world.net.wires().recording = Some(Vec::new());
            world.run(2000);
            let recording = world.net.wires().recording.take().unwrap();
            recording.iter().filter(|it| it.to == leader).count()
        };
        let at_rest = count(&mut world);
        world.cut_one_way(&voters[..late], &world.others(&voters));
        world.run(2000);
        let in_trouble = count(&mut world);
        assert!(in_trouble < 3 * at_rest, "{in_trouble} with {late} late, and {at_rest} at rest");
    }
}
