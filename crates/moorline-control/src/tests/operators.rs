use super::net::Datagram;
use super::world::{World, keys};
use crate::operator::{Error, Refusal};
use moorline_core::cluster::Expulsion;
use moorline_core::keys::{Keyring, Secret, Stage};
use moorline_log::State;

fn refusal<T: std::fmt::Debug>(outcome: Result<T, Error>) -> Refusal {
    let Err(Error::Refused(refusal)) = outcome else { panic!("{outcome:?}") };
    refusal
}

#[test]
fn status_shows_who_is_silent_and_how_many_copies_are_up() {
    let mut world = World::cluster(3);
    let [leader, other, dead] = world.voters().try_into().unwrap();
    assert_eq!(world.status(other).shards_by_copies, Some([0, 0, 0, 64]));
    let (leader, number) = (world.id(leader).number, world.id(dead).number);
    world.kill(dead);
    world.run(1000);
    let status = world.status(other);
    assert_eq!((status.leader, status.shards_by_copies), (Some(leader), Some([0, 0, 64, 0])));
    for gateway in status.gateways {
        let expected = if gateway.number == number { (State::Silent, 0) } else { (State::Up, 64) };
        assert_eq!((gateway.state, gateway.copies), expected);
    }
}

#[test]
fn only_a_silent_gateway_can_be_removed_and_it_ends_if_it_was_only_cut_off() {
    let mut world = World::cluster(4);
    let (asked, victim) = (world.others(&world.voters())[0], world.voters()[1]);
    let id = world.id(victim);
    assert_eq!(refusal(world.remove(asked, id.number)), Refusal::IsUp(id.number));
    assert_eq!(refusal(world.remove(asked, 9)), Refusal::NoSuchGateway(9));
    world.cut(&[victim], &world.all());
    world.run(1500);
    assert_eq!(refusal(world.remove(victim, id.number)), Refusal::NoLeader);
    world.remove(asked, id.number).unwrap();
    world.until(1000, "another has its vote", |world| world.standing(asked).is_voter);
    assert_eq!(world.state_of(id), None);
    world.heal();
    world.until(2000, "it ends", |world| world.process(victim).has_ended());
    assert_eq!(world.process(victim).expulsion, Some(Expulsion::Removed));
    world.start(victim);
    world.settle(10_000);
}

#[test]
fn recovery_is_refused_while_the_cluster_can_mend_itself() {
    let mut world = World::cluster(4);
    let (voters, watcher) = (world.voters(), world.others(&world.voters())[0]);
    assert!(matches!(refusal(world.recover(watcher, vec![])), Refusal::HasLeader(_)));

    // One voter is cut off from the two others, but a gateway that it reaches has their leader.
    let (lonely, lost) = (voters[2], Vec::from_iter(voters[..2].iter().map(|&it| world.id(it).number)));
    world.cut(&[lonely], &world.all());
    world.run(6000);
    world.heal();
    world.pause(lonely);
    world.cut(&[lonely], &voters);
    world.cut_one_way(&[watcher], &[lonely]);
    let cluster = world.cluster_id(lonely);
    let order = world.begin_order(lonely, async move |it| it.recover(cluster, &lost).await);
    world.resume(lonely);
    world.run(20);
    world.heal();
    world.cut(&[lonely], &voters);
    assert!(matches!(refusal(world.finish_order(order)), Refusal::HasLeader(_)));

    // The voters reach this gateway, and not each other.
    world.heal();
    world.settle(10_000);
    let (voters, watcher) = (world.voters(), world.others(&world.voters())[0]);
    world.cut(&voters, &voters);
    world.run(7000);
    assert_eq!(refusal(world.recover(watcher, vec![])), Refusal::MostVotersAnswer);
}

#[test]
fn one_recovery_brings_back_a_cluster_that_has_lost_most_or_all_of_its_voters() {
    for count in [3, 5] {
        let mut world = World::cluster(7);
        let (lost, logs) = (world.voters()[..count].to_vec(), world.logs());
        let mut numbers = Vec::from_iter(lost.iter().map(|&it| world.id(it).number));
        numbers.sort();
        let survivors = world.others(&lost);
        let ids = Vec::from_iter(survivors.iter().map(|&it| world.id(it)));
        lost.iter().for_each(|&it| world.wipe(it));
        world.start(lost[0]);
        world.run(6000);

        assert_eq!(refusal(world.recover(survivors[0], vec![])), Refusal::NameTheLost(numbers.clone()));
        assert_eq!(world.recover(survivors[0], numbers.clone()).unwrap().recoveries, 1);
        world.settle(10_000);
        assert!(ids.iter().all(|&id| world.state_of(id) == Some(State::Up)));
        assert!(numbers.iter().all(|number| world.plan().members[number].state != State::Up));
        assert!(world.logs().iter().all(|log| *log != 0 && !logs.contains(log)));
    }
}

#[test]
fn voters_that_were_wrongly_called_lost_join_the_recovered_cluster() {
    let mut world = World::cluster(3);
    let numbers = vec![world.id(1).number, world.id(2).number];
    world.kill(1);
    world.kill(2);
    world.run(6000);
    world.recover(0, numbers).unwrap();
    world.start(1);
    world.start(2);
    world.settle(10_000);
    assert_eq!(world.status(2).recoveries, 1);
}

#[test]
fn another_keyring_gets_no_answer_and_no_place() {
    let mut world = World::cluster(1);
    world.keyring = Keyring::random();
    let stranger = world.add();
    world.start(stranger);
    world.net.wires().recording = Some(Vec::new());
    assert!(matches!(world.order(0, async |it| it.status().await), Err(Error::NoAnswer(_))));
    assert!(!world.standing(stranger).has_cluster);
    let (gateway, stranger) = (world.address(0), world.address(stranger));
    assert!(
        world
            .net
            .wires()
            .recording
            .iter()
            .flatten()
            .all(|it| it.from != gateway || [gateway, stranger].contains(&it.to))
    );
}

#[test]
fn a_recorded_order_does_nothing_later() {
    let mut world = World::cluster(4);
    let (leader, victim) = (world.leader(), world.others(&world.voters())[0]);
    let number = world.id(victim).number;
    world.kill(victim);
    world.run(600);
    world.net.wires().recording = Some(Vec::new());
    world.remove(leader, number).unwrap();
    let recorded = world.net.wires().recording.take().unwrap();

    world.start(victim);
    world.until(1000, "it is back", |world| world.state_of(world.id(victim)).is_some());
    let id = world.id(victim);
    world.kill(victim);
    // Within its token's life, after that, after the gateway has forgotten it, and after a restart.
    for round in 0..12 {
        world.run(700);
        if round == 10 {
            world.start(leader);
        }
        recorded.iter().for_each(|it| world.net.send(it.clone()));
    }
    world.run(1000);
    assert_eq!(world.state_of(id), Some(State::Silent));
}

#[test]
fn the_keyring_rotates_one_gateway_at_a_time_and_nobody_falls_silent() {
    let mut world = World::cluster(3);
    world.run(500);
    let (version, old, first) = (world.plan().version, world.keyring.minting().clone(), world.keyring.clone());
    let new = Secret { config_id: 1, ..*Keyring::random().minting() };
    let at = |secret: &Secret, stage| Secret { stage, ..*secret };
    let accepted = vec![old.clone(), at(&new, Stage::Accepted)];
    for secrets in [accepted, vec![at(&old, Stage::Accepted), new.clone()], vec![new]] {
        let keyring = Keyring::new(secrets).unwrap();
        for machine in world.all() {
            let keys = keys(&keyring);
            world.process(machine).mailbox.open().keys = Some(Box::new(move || keys.clone()));
            world.run(1000);
        }
        world.keyring = keyring;
        assert!(world.status(0).leader.is_some());
    }
    assert_eq!(world.plan().version, version);
    world.keyring = first;
    assert!(matches!(world.order(0, async |it| it.status().await), Err(Error::NoAnswer(_))));
}

/// The first gateway's answers are lost, and the operator's datagrams reach a second too.
#[test]
fn one_order_is_served_by_one_gateway() {
    let mut world = World::new(0);
    world.has_one_order = false;
    for machine in [world.add(), world.add()] {
        world.machines[machine].settings.seeds.clear();
        world.start(machine);
    }
    let [first, second] = [0, 1].map(|it| world.address(it));
    world.net.wires().recording = Some(Vec::new());
    let order = world.begin_order(0, async |it| it.init(1, moorline_log::SHARDS).await);
    let sent = |world: &World| world.net.wires().recording.replace(Vec::new()).unwrap();
    world.until(100, "it is challenged", |world| {
        world.net.wires().recording.iter().flatten().any(|it| it.from == first)
    });
    let operator = sent(&world)[0].from;
    world.run(2);
    world.net.wires().cuts.insert((first, operator));
    for _ in 0..100 {
        sent(&world)
            .into_iter()
            .filter(|it| it.to == first)
            .for_each(|it| world.net.send(Datagram { to: second, ..it }));
        world.run(10);
    }
    assert_eq!(refusal(world.finish_order(order)), Refusal::Unconfirmed);
    assert!(world.standing(0).has_cluster && !world.standing(1).has_cluster);
}

/// To carry a whole exchange elsewhere is the same as to dial another address.
#[test]
fn an_order_that_reaches_another_cluster_with_the_same_keyring_is_refused() {
    let (cluster, mut world) = (World::cluster(1).status(0).cluster, World::cluster(3));
    let (numbers, refused) = ([1, 2].map(|it| world.id(it).number), Refusal::OtherCluster(world.address(0)));
    world.kill(2);
    world.run(2000);
    assert_eq!(refusal(world.order(0, async move |it| it.remove(cluster, numbers[1]).await)), refused);
    world.kill(1);
    world.run(6000);
    assert_eq!(refusal(world.order(0, async move |it| it.recover(cluster, &numbers).await)), refused);
    let status = world.status(0);
    assert_eq!((status.gateways.len(), status.recoveries), (3, 0));
    world.recover(0, numbers.into()).unwrap();
}

#[test]
fn of_two_recoveries_at_once_the_winner_has_the_later_plans() {
    let mut world = World::cluster(5);
    world.has_one_order = false;
    (2..5).for_each(|it| world.kill(it));
    world.cut(&[0], &[1]);
    world.run(6000);
    for machine in [0, 1] {
        let Refusal::NameTheLost(lost) = refusal(world.recover(machine, vec![])) else { panic!() };
        world.recover(machine, lost).unwrap();
    }
    // The gateway's number decides, and no lot.
    let version = |world: &World, it| world.process(it).plan.as_ref().unwrap().version;
    world.run(500);
    let ranges = [0, 1].map(|it| version(&world, it) >> 24 & 0xffff);
    assert_eq!(ranges, [0, 1].map(|it| u64::from(world.id(it).number)));
    world.heal();
    world.settle(10_000);
}
