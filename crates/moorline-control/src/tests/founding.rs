use super::world::{SEEDS, World};
use crate::operator::{Error, FIRST_NUMBER, Refusal};

fn started(count: usize) -> World {
    let mut world = World::new(0);
    (0..count).for_each(|_| _ = world.add());
    world.all().into_iter().for_each(|it| world.start(it));
    world
}

#[test]
fn empty_disks_wait_until_one_is_told_to_found() {
    let mut world = started(3);
    world.run(10_000);
    assert!(world.all().into_iter().all(|it| !world.standing(it).has_cluster && world.process(it).id().is_none()));
    assert!(matches!(world.order(0, async |it| it.status().await), Err(Error::Refused(Refusal::NoCluster))));

    let founded = world.order(1, async |it| it.init(40, moorline_log::SHARDS).await).unwrap();
    assert_eq!((founded.status.leader, founded.silent_seeds.len()), (Some(40), 0));
    world.settle(3000);
    assert_eq!(Vec::from_iter(world.plan().members.keys().copied()), [40, 41, 42]);
}

#[test]
fn a_cluster_is_founded_only_once() {
    let mut world = World::cluster(2);
    let refused = world.order(1, async |it| it.init(FIRST_NUMBER, moorline_log::SHARDS).await);
    assert!(matches!(refused, Err(Error::Refused(Refusal::AlreadyFounded(_)))));

    // It is told before it has even looked its seeds up.
    world.net.wires().look_up_ms = 1050;
    let late = world.add();
    world.start(late);
    let refused = world.order(late, async |it| it.init(FIRST_NUMBER, moorline_log::SHARDS).await);
    assert!(matches!(refused, Err(Error::Refused(Refusal::AlreadyFounded(it))) if it != world.address(late)));
}

#[test]
fn two_gateways_that_are_told_at_once_never_found_two_clusters() {
    for gap_ms in [0, 4, 10, 20, 30, 60] {
        let mut world = started(3);
        world.net.wires().delay_ms = 10;
        world.run(200);
        let first = world.begin_order(0, async |it| it.init(FIRST_NUMBER, moorline_log::SHARDS).await);
        world.run(gap_ms);
        let second = world.order(1, async |it| it.init(FIRST_NUMBER, moorline_log::SHARDS).await);
        assert!(world.finish_order(first).is_err() || second.is_err(), "{gap_ms} ms apart");
    }
}

#[test]
fn founding_names_the_seeds_that_it_could_not_ask() {
    let mut world = started(2);
    world.kill(1);
    world.machines[0].settings.seeds.push("absent.test:4433".into());
    world.start(0);
    let founded = world.order(0, async |it| it.init(FIRST_NUMBER, moorline_log::SHARDS).await).unwrap();
    assert_eq!(founded.silent_seeds, ["absent.test:4433".into(), world.address(1).to_string()]);
}

#[test]
fn a_seed_joins_a_cluster_that_was_founded_elsewhere() {
    let mut world = started(3);
    let only_seed = world.address(0);
    world.net.wires().names.insert(SEEDS.into(), vec![only_seed]);
    world.run(2000);
    world.order(2, async |it| it.init(FIRST_NUMBER, moorline_log::SHARDS).await).unwrap();
    world.settle(5000);
}

#[test]
fn a_name_that_resolves_only_later_is_looked_up_again() {
    let mut world = World::cluster(1);
    let (late, founder) = (world.add(), world.address(0));
    world.net.wires().names.clear();
    world.start(0);
    world.start(late);
    world.run(3000);
    assert!(!world.standing(late).has_cluster);
    world.net.wires().names.insert(SEEDS.into(), vec![founder]);
    world.settle(5000);
}

#[test]
fn two_clusters_with_one_keyring_stay_apart_and_nobody_picks_between_them() {
    let mut world = World::cluster(3);
    world.has_one_order = false;
    let (other, torn) = (world.add(), world.add());
    world.machines[other].settings.seeds.clear();
    world.cut(&[other], &[0, 1, 2]);
    world.start(other);
    world.order(other, async |it| it.init(FIRST_NUMBER, moorline_log::SHARDS).await).unwrap();
    world.heal();
    world.cut_one_way(&[0, 1, 2], &[torn]);
    world.cut_one_way(&[other], &[torn]);
    world.start(torn);
    world.heal();
    world.run(15_000);
    assert_eq!((world.status(0).gateways.len(), world.status(other).gateways.len()), (3, 1));
    assert!(!world.standing(torn).has_cluster);
}

#[test]
fn one_three_or_five_vote_and_no_zone_has_most_of_them() {
    let mut world = World::new(0);
    for (count, voters) in [(1, 1), (2, 1), (3, 3), (4, 3), (5, 5), (6, 5), (7, 5)] {
        world.grow(1);
        world.run(500);
        let status = world.status(0);
        assert_eq!((status.gateways.len(), status.voters), (count, voters));
        let in_zone = |zone: &str| status.gateways.iter().filter(|it| it.is_voter && it.zone == zone).count();
        assert!(count < 3 || status.gateways.iter().all(|it| in_zone(&it.zone) <= voters / 2), "{status:?}");
    }
}

#[test]
fn votes_spread_to_a_zone_that_comes_later() {
    let mut world = World::new(0);
    for zone in ["a", "a", "a", "a", "a", "b", "b", "c"] {
        let machine = world.add();
        world.machines[machine].settings.zone = zone.into();
        world.start(machine);
        if machine == 0 {
            world.order(0, async |it| it.init(FIRST_NUMBER, moorline_log::SHARDS).await).unwrap();
        }
        world.settle(10_000);
    }
    world.run(1000);
    let mut zones = Vec::from_iter(world.status(0).gateways.into_iter().filter(|it| it.is_voter).map(|it| it.zone));
    zones.sort();
    assert_eq!(zones, ["a", "a", "b", "b", "c"]);
}

#[test]
fn a_gateway_that_cannot_be_reached_where_it_says_is_not_admitted() {
    let mut world = World::cluster(2);
    let misplaced = world.add();
    world.machines[misplaced].advertised = Some(([10, 9, 9, 9], 4433).into());
    world.start(misplaced);
    world.run(3000);
    assert!(world.standing(misplaced).has_leader);
    assert!(world.plans.values().all(|plan| plan.members.len() <= 2));
}

#[test]
fn the_founder_chooses_the_count_of_shards() {
    let mut world = started(2);
    for bad in [0, 24, 2064] {
        let refused = world.order(0, async move |it| it.init(FIRST_NUMBER, bad).await);
        assert!(matches!(refused, Err(Error::Refused(Refusal::Shards(it))) if it == bad));
    }
    world.order(0, async |it| it.init(FIRST_NUMBER, 48).await).unwrap();
    world.settle(3000);
    assert_eq!(world.plan().rows.len(), 48);
}

#[test]
fn nor_do_they_while_the_first_one_writes_to_a_slow_disk() {
    for gap_ms in [300, 50, 6, 0] {
        let mut world = started(3);
        world.has_one_order = false;
        world.machines.iter().for_each(|it| it.sync_ms.store(1000, std::sync::atomic::Ordering::Relaxed));
        world.run(200);
        let first = world.begin_order(0, async |it| it.init(FIRST_NUMBER, moorline_log::SHARDS).await);
        world.run(gap_ms);
        let second = world.order(1, async |it| it.init(FIRST_NUMBER, moorline_log::SHARDS).await);
        let first = world.finish_order(first);
        assert!(first.is_ok() != second.is_ok(), "{gap_ms} ms apart: {first:?} and {second:?}");
    }
}
