//! Groups that span the cluster. The scene checks that each has one log whenever time passes.

use moorline_core::{Metric, Publisher, SendError};
use moorline_sim::cluster::groups::{Ending, Plan, Scene, run_lapses};
use moorline_sim::run_groups;
use moorline_sim::world::{HostId, MS, SECOND};
use rayon::prelude::*;
use std::task::{Context, Poll, Waker};

/// Four gateways that are in, each with a phone that is once in a room whose home is the first.
pub fn room() -> (Scene, u64, [HostId; 4], [HostId; 4]) {
    room_with_budget(1 << 30)
}

pub fn room_with_budget<const N: usize>(memory_budget: u64) -> (Scene, u64, [HostId; N], [HostId; N]) {
    room_in(Scene::new(1, N as u16, 2, memory_budget))
}

fn room_in<const N: usize>(mut scene: Scene) -> (Scene, u64, [HostId; N], [HostId; N]) {
    let gateways: [_; N] = scene.gateways[..].try_into().unwrap();
    scene.run_for(3 * SECOND).unwrap();
    let room = (0..).find(|&room| scene.site.view(gateways[0]).unwrap().home(room) == 0).unwrap();
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    let phones = gateways.map(|_| scene.dial());
    scene.run_for(SECOND).unwrap();
    assert_eq!(phones.map(|phone| scene.record().phones[&phone].holder), gateways.map(Some));
    (scene, room, gateways, phones)
}

/// How each of a phone's streams has ended.
pub fn endings(scene: &Scene, phone: HostId) -> Vec<Option<Ending>> {
    scene.record().parties.iter().filter(|party| party.phone == Some(phone)).map(|party| party.ending).collect()
}

pub fn is_in(scene: &Scene, phone: HostId) -> bool {
    scene.record().parties.iter().any(|it| it.phone == Some(phone) && it.ending.is_none() && it.is_greeted())
}

pub fn heard(scene: &Scene, phone: HostId) -> usize {
    scene.record().parties.iter().filter(|party| party.phone == Some(phone)).map(|party| party.heard()).sum()
}

fn publisher(scene: &Scene, gateway: HostId, name: u64) -> Publisher {
    scene.site.world[gateway].endpoint.cluster_group(name).publisher()
}

fn outcome(publisher: &mut Publisher) -> Poll<Result<(), SendError>> {
    publisher.poll_confirmed(&mut Context::from_waker(Waker::noop()))
}

#[test]
fn a_fixed_set_of_seeds_keeps_every_rule_and_reaches_the_rare_events() {
    let reports: Vec<_> = (0..24).into_par_iter().map(run_groups).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "replay with `moorline-sim --groups --seed {seed}`");
    }
    for event in ["a member moved", "a member was full", "a member was lost", "a log went to a newcomer"] {
        assert!(reports.iter().any(|report| report.reached.get(event) > Some(&0)), "no seed reached {event:?}");
    }
    assert_eq!(run_groups(3), reports[3]);
}

#[test]
fn a_room_whose_home_is_lost_works_again_within_two_seconds() {
    let (mut scene, _, gateways, phones) = room();
    scene.kill(gateways[0]);
    scene.run_for(100 * MS).unwrap();
    let before = phones.map(|phone| heard(&scene, phone));
    scene.run_for(1900 * MS).unwrap();
    assert!((1..4).all(|it| heard(&scene, phones[it]) > before[it]));
    scene.settle().unwrap();
    scene.record().judge_senders().unwrap();
    phones[1..].iter().for_each(|&phone| assert_eq!(endings(&scene, phone), [None]));
}

#[test]
fn a_room_whose_keeper_sends_but_cannot_receive_works_again_within_two_seconds() {
    deafen_a_keeper(false);
}

#[test]
fn so_it_does_if_a_judge_misses_every_other_beat_of_the_keeper_that_cannot_receive() {
    deafen_a_keeper(true);
}

fn deafen_a_keeper(loses_beats: bool) {
    for (keeper, phase) in (0..2).flat_map(|keeper| (0..4).map(move |phase| (keeper, phase))) {
        let (mut scene, room, gateways, phones) = room();
        scene.site.wires.borrow_mut().has_detours = true;
        scene.run_for(phase * 80 * MS).unwrap();
        let deaf = scene.keepers(room)[keeper];
        let (others, phones): (Vec<_>, Vec<_>) = gateways.into_iter().zip(phones).filter(|it| it.0 != deaf).unzip();
        scene.site.wires.borrow_mut().cut_one_way(&others, &[deaf]);
        scene.site.wires.borrow_mut().flooded = loses_beats.then_some((others[2], true));
        scene.run_for(100 * MS).unwrap();
        let before = Vec::from_iter(phones.iter().map(|&phone| heard(&scene, phone)));
        scene.run_for(1900 * MS).unwrap();
        assert!(phones.iter().zip(before).all(|(&it, before)| heard(&scene, it) > before), "the room stands still");
        phones.iter().for_each(|&phone| assert_eq!(endings(&scene, phone), [None]));
        assert_eq!(scene.count(Metric::VersionNegotiationsSent), 0, "a beat was taken for a dial");
    }
}

/// A room among five gateways whose two keepers have just been killed, and the others with their phones.
fn room_without_keepers(adjust: impl FnOnce(&mut Scene)) -> (Scene, u64, Vec<HostId>, Vec<HostId>) {
    let (mut scene, room, gateways, phones) = room_with_budget::<5>(1 << 30);
    adjust(&mut scene);
    let keepers = scene.keepers(room);
    assert_eq!(keepers.len(), 2);
    keepers.iter().for_each(|&keeper| scene.kill(keeper));
    let (gateways, phones) = gateways.into_iter().zip(phones).filter(|(it, _)| !keepers.contains(it)).unzip();
    (scene, room, gateways, phones)
}

fn fall_quiet(scene: &mut Scene) {
    scene.record().plan.is_quiet = true;
    scene.run_for(100 * MS).unwrap();
}

#[test]
fn a_room_whose_keepers_are_both_lost_works_again_within_two_seconds() {
    let (mut scene, _, _, phones) = room_without_keepers(|_| {});
    scene.run_for(2 * SECOND).unwrap();
    for phone in phones {
        assert_eq!(endings(&scene, phone), [Some(Ending::Lost), None]);
        assert!(is_in(&scene, phone));
    }
    scene.settle().unwrap();
}

#[test]
fn a_cut_link_loses_only_that_gateways_members_even_if_the_room_is_silent() {
    let (mut scene, _, gateways, phones) = room();
    scene.record().plan.is_quiet = true;
    scene.run_for(SECOND).unwrap();
    scene.site.wires.borrow_mut().cut(&gateways[..1], &gateways[3..]);
    scene.run_for(7 * SECOND).unwrap();
    assert_eq!(phones.map(|phone| endings(&scene, phone)), [[None], [None], [None], [Some(Ending::Lost)]]);
}

#[test]
fn what_was_published_behind_a_cut_link_arrives_once_when_it_heals() {
    let (mut scene, _, gateways, _) = room();
    scene.site.wires.borrow_mut().cut_one_way(&gateways[..1], &gateways[3..]);
    scene.run_for(SECOND).unwrap();
    scene.site.world[gateways[3]].endpoint.drain(100, std::time::Duration::from_millis(100), 0);
    scene.run_for(15 * SECOND).unwrap();
    assert!(!scene.site.cluster(gateways[3]).has_confirmed_all());
    scene.site.wires.borrow_mut().faults.clear();
    scene.settle().unwrap();
    assert!(scene.site.cluster(gateways[3]).has_confirmed_all());
    assert_eq!(scene.count(Metric::ClusterMessagesLost), 0);
}

/// Adds a phone on the last gateway, and waits until it is in the room's next log.
fn join_next_log(scene: &mut Scene) -> HostId {
    scene.run_for(2 * SECOND).unwrap();
    let phone = scene.dial_through(*scene.gateways.last().unwrap());
    assert!(scene.run_until(SECOND, |scene| is_in(scene, phone)).unwrap());
    phone
}

/// The phones beside the home talk on and are closed, so nobody could be told of a loss.
#[test]
fn what_was_published_while_the_home_was_cut_off_arrives() {
    for minority in [1, 2] {
        let (mut scene, _, gateways, _) = room_with_budget::<5>(1 << 30);
        let (cut_off, others) = gateways.split_at(minority);
        scene.record().plan.ignores_loss = true;
        scene.site.wires.borrow_mut().cut(cut_off, others);
        let witness = join_next_log(&mut scene);
        scene.run_for(500 * MS).unwrap();
        scene.record().plan.is_quiet = true;
        cut_off
            .iter()
            .for_each(|&it| scene.site.world[it].endpoint.drain(100, std::time::Duration::from_millis(100), 0));
        scene.run_for(SECOND).unwrap();
        let before = heard(&scene, witness);
        scene.site.wires.borrow_mut().faults.clear();
        scene.settle().unwrap();
        assert!(heard(&scene, witness) > before);
        cut_off.iter().for_each(|&it| assert_eq!(scene.site.world[it].count(Metric::ClusterMessagesLost), 0));
    }
}

#[test]
fn what_a_paused_gateway_publishes_before_it_knows_that_it_is_out_arrives() {
    for paused in [0, 1] {
        let (mut scene, _, gateways, _) = room_with_budget::<5>(1 << 30);
        let name = (1000..).find(|&name| scene.site.view(gateways[0]).unwrap().home(name) == 0).unwrap();
        let mut publishers = gateways.map(|host| publisher(&scene, host, name));
        scene.run_for(100 * MS).unwrap();
        scene.site.world[gateways[paused]].paused = true;
        if paused != 0 {
            scene.kill(gateways[0]);
        }
        scene.run_for(3 * SECOND).unwrap();
        publishers[paused].publish(b"on waking").unwrap();
        scene.site.world[gateways[paused]].paused = false;
        scene.settle().unwrap();
        assert_eq!(outcome(&mut publishers[paused]), Poll::Ready(Ok(())));
    }
}

#[test]
fn a_gateway_that_hears_late_of_a_lost_home_sends_it_nothing_that_the_next_logs_members_are_owed() {
    for late in 1..4 {
        let (mut scene, _, gateways, _) = room_with_budget::<6>(1 << 30);
        scene.site.wires.borrow_mut().faults.insert((gateways[5], gateways[late]), Some(500 * MS));
        scene.run_for(2 * SECOND).unwrap();
        scene.kill(gateways[0]);
        scene.run_for(3 * SECOND).unwrap();
        scene.settle().unwrap();
    }
}

#[test]
fn nor_does_one_that_has_not_heard_of_a_hand_over_to_a_lost_machine() {
    let loses_a_message = |&(dead, unaware): &(usize, usize)| {
        let (mut scene, _, gateways, _) = room_with_budget::<6>(1 << 30);
        scene.kill(gateways[dead]);
        scene.site.cluster(gateways[0]).hand_over_logs();
        scene.site.wires.borrow_mut().cut(&gateways[..1], &[gateways[unaware]]);
        scene.run_for(3 * SECOND).unwrap();
        scene.site.wires.borrow_mut().faults.clear();
        scene.settle().is_err()
    };
    assert_eq!(Vec::from_iter((1..6).map(|dead| (dead, dead % 5 + 1)).filter(loses_a_message)), []);
}

#[test]
fn nor_does_one_that_had_answered_before_the_home_was_lost_amid_its_hand_over() {
    let loses_a_message = |&(heir, late): &(usize, usize)| {
        let (mut scene, _, gateways, _) = room_with_budget::<6>(1 << 30);
        let others = (1..6).filter(|it| ![heir, late].contains(it));
        scene.site.wires.borrow_mut().faults.extend(others.map(|it| ((gateways[it], gateways[late]), Some(300 * MS))));
        let view = scene.site.view(gateways[0]).unwrap();
        let mut names = (1000..).filter(|&name| view.home(name) == 0);
        // The room's log waits behind these, and new groups make the heir ask.
        let _logs = Vec::from_iter(names.by_ref().take(2000).map(|name| publisher(&scene, gateways[0], name)));
        scene.site.wires.borrow_mut().faults.insert((gateways[heir], gateways[0]), Some(200 * MS));
        scene.run_for(2 * SECOND).unwrap();
        scene.site.cluster(gateways[0]).hand_over_logs();
        scene.run_for(20 * MS).unwrap();
        let _new = Vec::from_iter(names.take(40).map(|name| publisher(&scene, gateways[heir], name)));
        scene.run_for(100 * MS).unwrap();
        scene.kill(gateways[0]);
        scene.run_for(3 * SECOND).unwrap();
        scene.settle().is_err()
    };
    assert_eq!(Vec::from_iter((1..6).map(|heir| (heir, heir % 5 + 1)).filter(loses_a_message)), []);
}

#[test]
fn what_was_on_its_way_to_a_lost_log_stays_out_of_the_next_when_that_comes_to_the_same_home() {
    let (mut scene, room, gateways, _) = room_with_budget::<6>(1 << 30);
    scene.record().plan.is_quiet = true;
    let keepers = scene.keepers(room);
    keepers.iter().for_each(|&keeper| scene.site.world[keeper].paused = true);
    scene.run_for(600 * MS).unwrap();
    scene.site.wires.borrow_mut().cut_one_way(&gateways[4..5], &gateways[..1]);
    let server = &mut publisher(&scene, gateways[4], room);
    server.publish(b"held up").unwrap();
    scene.run_for(900 * MS).unwrap();
    keepers.iter().for_each(|&keeper| scene.site.world[keeper].paused = false);
    scene.run_for(800 * MS).unwrap();
    assert_eq!((scene.homes().unwrap()[&room], outcome(server)), (gateways[0], Poll::Ready(Err(SendError::GroupLost))));
    let ordered = scene.count(Metric::ClusterMessagesOrdered);
    scene.site.wires.borrow_mut().faults.clear();
    scene.settle().unwrap();
    assert_eq!(scene.count(Metric::ClusterMessagesOrdered), ordered);
}

/// The others could not tell that from a home that had none of their messages.
#[test]
fn a_home_gives_nothing_only_to_its_own_members() {
    let (mut scene, _, gateways, phones) = room();
    scene.site.wires.borrow_mut().cut_one_way(&gateways[..1], &gateways[1..]);
    scene.run_for(500 * MS).unwrap();
    scene.record().plan.streams = 30;
    join_next_log(&mut scene);
    scene.kill(gateways[0]);
    scene.settle().unwrap();
    assert_eq!(endings(&scene, phones[1])[0], None);
}

#[test]
fn a_gateway_that_was_paused_until_it_was_out_gives_its_members_what_they_missed() {
    let (mut scene, _, gateways, phones) = room();
    scene.site.world[gateways[3]].paused = true;
    scene.run_for(1800 * MS).unwrap();
    scene.site.world[gateways[3]].paused = false;
    scene.run_for(3 * SECOND).unwrap();
    scene.settle().unwrap();
    assert_eq!((scene.site.terms_ended(gateways[3]), endings(&scene, phones[3])), (1, vec![None]));
}

#[test]
fn a_lost_gateway_holds_up_a_busy_room_only_until_it_is_out() {
    let (mut scene, _, gateways, phones) = room();
    scene.record().plan.bursts = 0.1;
    scene.kill(gateways[3]);
    scene.run_for(2 * SECOND).unwrap();
    let before = heard(&scene, phones[1]);
    scene.run_for(500 * MS).unwrap();
    assert!(heard(&scene, phones[1]) > before);
}

#[test]
fn a_slow_member_that_is_alone_on_its_gateway_is_reset_and_holds_nobody_up() {
    let (mut scene, _, _, phones) = room();
    scene.record().plan.bursts = 0.1;
    scene.record().plan.slow_reader = Some(phones[3]);
    assert!(scene.run_until(12 * SECOND, |scene| scene.count(Metric::StreamOverflows) == 1).unwrap());
    scene.record().plan.slow_reader = None;
    scene.settle().unwrap();
    assert_eq!(phones.map(|phone| endings(&scene, phone)[0]), [None, None, None, Some(Ending::Other)]);
}

#[test]
fn a_gateway_that_takes_nothing_slows_publishers_on_the_others_within_their_budgets() {
    const BUDGET: u64 = 4 << 20;
    let (mut scene, _, gateways, _) = room_with_budget::<4>(BUDGET);
    scene.record().plan.is_quiet = true;
    let view = scene.site.view(gateways[0]).unwrap();
    let names = Vec::from_iter((1000..).filter(|&name| view.home(name) == 0).take(16));
    let mut publishers = gateways.map(|host| Vec::from_iter(names.iter().map(|&name| publisher(&scene, host, name))));
    publishers[3].iter_mut().for_each(|it| it.publish(b"attach").unwrap());
    scene.run_for(100 * MS).unwrap();
    scene.site.world[gateways[3]].paused = true;
    let mut flood = |scene: &mut Scene| {
        let taken = publishers[..3].iter_mut().flatten().flat_map(|it| it.publish(&[0; 8000])).count();
        scene.run_for(5 * MS).unwrap();
        let held = gateways.map(|host| scene.site.world[host].endpoint.total(Metric::HeldBytes));
        assert!(held.iter().all(|&held| held <= BUDGET), "{held:?}");
        taken
    };
    assert_eq!((0..140).fold(0, |_, _| flood(&mut scene)), 0);
    scene.site.world[gateways[3]].paused = false;
    assert!((0..100).map(|_| flood(&mut scene)).sum::<usize>() > 0);
    scene.run_for(3 * SECOND).unwrap();
    publishers.iter_mut().flatten().for_each(|it| assert_eq!(outcome(it), Poll::Ready(Ok(()))));
}

#[test]
fn a_game_server_is_told_once_that_its_messages_were_lost_with_their_log() {
    let (mut scene, room, gateways, _) = room_without_keepers(fall_quiet);
    let server = &mut publisher(&scene, gateways[1], room);
    server.publish(b"late").unwrap();
    assert_eq!(outcome(server), Poll::Pending);
    scene.run_for(2 * SECOND).unwrap();
    assert_eq!([outcome(server), outcome(server)], [Err(SendError::GroupLost), Ok(())].map(Poll::Ready));
}

#[test]
fn each_of_two_game_servers_is_told_that_its_own_message_was_lost() {
    let (mut scene, room, gateways, _) = room_without_keepers(fall_quiet);
    let mut publishers = [(); 2].map(|()| publisher(&scene, gateways[1], room));
    publishers.iter_mut().for_each(|it| it.publish(b"late").unwrap());
    scene.run_for(2 * SECOND).unwrap();
    assert_eq!(publishers.each_mut().map(outcome), [const { Poll::Ready(Err(SendError::GroupLost)) }; 2]);
}

#[test]
fn a_game_server_is_confirmed_while_another_keeps_publishing() {
    let (mut scene, _, gateways, _) = room();
    let name = (1000..).find(|&name| scene.site.view(gateways[0]).unwrap().home(name) == 0).unwrap();
    let [mut quiet, mut busy] = [(); 2].map(|()| publisher(&scene, gateways[1], name));
    quiet.publish(b"once").unwrap();
    let is_confirmed = |_| {
        scene.run_for(100).unwrap();
        busy.publish(b"more").unwrap();
        outcome(&mut quiet) == Poll::Ready(Ok(()))
    };
    assert!((0..5000).any(is_confirmed));
}

#[test]
fn a_gateway_gets_one_copy_however_many_members_it_has() {
    let link_bytes_for_each_message = |streams| {
        let (mut scene, ..) = room();
        scene.record().plan.streams = streams;
        scene.run_for(2 * SECOND).unwrap();
        let counts =
            |scene: &Scene| [Metric::ClusterLinkBytesSent, Metric::ClusterMessagesOrdered].map(|it| scene.count(it));
        let before = counts(&scene);
        scene.run_for(3 * SECOND).unwrap();
        (counts(&scene)[0] - before[0]) / (counts(&scene)[1] - before[1])
    };
    assert!(link_bytes_for_each_message(20) < link_bytes_for_each_message(1) * 5 / 4);
}

/// As in an overload: the link stays up, and what it carries that way comes 3.2 s late.
fn back_up(scene: &mut Scene, from: HostId, to: HostId) {
    scene.record().plan.is_quiet = true;
    for step in 1..=16 {
        scene.site.wires.borrow_mut().faults.insert((from, to), Some(step * 200 * MS));
        scene.run_for(SECOND / 2).unwrap();
    }
    scene.run_for(4 * SECOND).unwrap();
}

#[test]
fn a_member_waits_for_a_home_whose_answer_is_on_its_way() {
    join_behind_a_slow_link(1, 8 * SECOND);
}

#[test]
fn a_member_behind_a_slow_link_is_not_reset_whenever_it_joins() {
    join_behind_a_slow_link(10, 16 * SECOND);
}

/// A greeting may be behind the room's messages, for which the link's window needs three more round trips.
#[test]
#[should_panic(expected = "a greeting is late")]
fn a_member_behind_a_slow_link_is_greeted_within_two_and_a_half_round_trips() {
    join_behind_a_slow_link(10, 8 * SECOND);
}

fn join_behind_a_slow_link(phases: u64, limit: moorline_core::Micros) {
    for phase in 0..phases {
        let (mut scene, _, gateways, phones) = room();
        scene.run_for(phase * 130 * MS).unwrap();
        back_up(&mut scene, gateways[0], gateways[3]);
        let other = (1000..).find(|&name| scene.site.view(gateways[0]).unwrap().home(name) == 0).unwrap();
        scene.record().plan = Plan { rooms: vec![other], streams: 2, ..Plan::default() };
        scene.run_for(limit).unwrap();
        assert_eq!(endings(&scene, phones[3]), [None, None]);
        assert!(scene.record().parties.iter().all(|it| it.phone.is_none() || it.is_greeted()), "a greeting is late");
    }
}

#[test]
fn a_member_misses_nothing_when_it_moves_from_a_gateway_that_is_seconds_behind() {
    // Enough judges for the home to stay in with two slow wires.
    let (mut scene, room, gateways, phones) = room_with_budget::<6>(1 << 30);
    back_up(&mut scene, gateways[0], gateways[3]);
    publisher(&scene, gateways[0], room).publish(&[0]).unwrap();
    scene.run_for(2500 * MS).unwrap();
    scene.site.wires.borrow_mut().faults.insert((gateways[1], gateways[0]), Some(1400 * MS));
    scene.record().plan.targets = vec![1];
    scene.run_for(8 * SECOND).unwrap();
    assert_eq!(scene.record().phones[&phones[3]].holder, Some(gateways[1]));
    assert_eq!(endings(&scene, phones[3]), [None]);
}

/// A busy gateway leaves packets in its socket for longer and longer, whatever its links send.
#[test]
fn a_link_does_not_slow_down_for_a_delay_that_it_has_not_caused() {
    let (mut scene, _, gateways, _) = room();
    scene.record().plan.is_quiet = true;
    let view = scene.site.view(gateways[0]).unwrap();
    let names = (1000..).filter(|&name| view.home(name) == 0).take(40);
    let mut publishers = Vec::from_iter(names.map(|name| publisher(&scene, gateways[1], name)));
    for step in 0..300_u64 {
        let delay = Some(step.saturating_sub(50).min(100) * 2 * MS);
        scene.site.wires.borrow_mut().faults.insert((gateways[1], gateways[0]), delay);
        assert!(publishers.iter_mut().all(|it| it.publish(&[0; 1000]).is_ok()), "full at step {step}");
        scene.run_for(20 * MS).unwrap();
    }
}

#[test]
fn a_member_waits_for_a_log_that_is_on_its_way_to_a_new_home() {
    let (mut scene, _, gateways, _) = room_with_budget::<6>(1 << 30);
    back_up(&mut scene, gateways[0], gateways[3]);
    let view = scene.site.view(gateways[0]).unwrap();
    let rooms = Vec::from_iter((1000..).filter(|&name| view.home(name) == 0).take(2000));
    let _publishers = Vec::from_iter(rooms.iter().map(|&name| publisher(&scene, gateways[0], name)));
    scene.run_for(100 * MS).unwrap();
    scene.site.cluster(gateways[0]).hand_over_logs();
    scene.record().plan = Plan { rooms, streams: 10, ..Plan::default() };
    scene.run_for(8 * SECOND).unwrap();
    assert_eq!(scene.count(Metric::ClusterMembersLost), 0, "a member was lost");
}

pub fn evacuate(scene: &Scene, gateway: HostId, deadline_s: u64) {
    scene.set_pool(scene.gateways.iter().copied().filter(|&it| it != gateway).collect());
    scene.site.world[gateway].endpoint.evacuate(100, std::time::Duration::from_secs(deadline_s), 0);
}

pub fn await_exit(scene: &mut Scene, gateway: HostId) {
    assert!(scene.run_until(300 * SECOND, |scene| !scene.site.world[gateway].endpoint.is_evacuating()).unwrap());
    scene.kill(gateway);
    scene.site.wires.borrow_mut().backlog = 0;
    scene.settle().unwrap();
}

#[test]
fn an_evacuation_loses_nobody_and_nothing_although_the_links_are_seconds_behind() {
    evacuate_behind(6 * SECOND, 120);
}

#[test]
fn an_evacuation_loses_nobody_although_the_links_are_over_half_the_idle_timeout_behind() {
    evacuate_behind(3500 * MS, 6);
}

fn evacuate_behind(backlog: u64, idle_timeout_s: u64) {
    for leaving in [0, 3] {
        let (mut scene, _, gateways, phones) =
            room_in::<4>(Scene::with_idle_timeout(1, 4, 2, 1 << 30, std::time::Duration::from_secs(idle_timeout_s)));
        scene.back_up_links(backlog).unwrap();
        evacuate(&scene, gateways[leaving], 600);
        await_exit(&mut scene, gateways[leaving]);
        scene.record().phones.values().for_each(|phone| assert_eq!(phone.end, None));
        assert_eq!(phones.map(|phone| endings(&scene, phone)), [[None]; 4]);
    }
}

#[test]
fn a_gateway_outstays_its_deadline_for_a_home_that_is_slow_or_cut_off() {
    for cut_from in [0, 1, 3] {
        let (mut scene, _, gateways, _) = room();
        scene.back_up_links(2 * SECOND).unwrap();
        scene.site.wires.borrow_mut().cut(&gateways[..cut_from], &gateways[3..]);
        evacuate(&scene, gateways[3], 1);
        let may_exit = |scene: &Scene| !scene.site.world[gateways[3]].endpoint.is_evacuating();
        if cut_from > 0 {
            assert!(!scene.run_until(12 * SECOND, may_exit).unwrap(), "it left with messages");
            assert!(scene.site.world[gateways[3]].endpoint.owed().messages);
            scene.site.wires.borrow_mut().faults.clear();
            scene.site.wires.borrow_mut().backlog = 0;
        }
        assert!(scene.run_until(12 * SECOND, may_exit).unwrap());
        assert!(scene.site.cluster(gateways[3]).has_confirmed_all());
        assert_eq!(scene.count(Metric::ClusterMessagesLost), 0);
    }
}

#[test]
fn a_drain_hands_the_logs_over() {
    let (mut scene, _, [home, ..], _) = room();
    scene.site.world[home].endpoint.drain(100, std::time::Duration::from_secs(2), 0);
    scene.run_for(2 * SECOND).unwrap();
    assert_eq!(scene.site.world[home].count(Metric::ClusterLogsHandedOver), 1);
}

#[test]
fn a_room_whose_log_was_sent_to_a_lost_machine_works_again_within_two_seconds() {
    for dead in 1..4 {
        let (mut scene, room, gateways, phones) = room();
        scene.kill(gateways[dead]);
        scene.site.cluster(gateways[0]).hand_over_logs();
        scene.run_for(1600 * MS).unwrap();
        assert!(scene.homes().unwrap().contains_key(&room) && is_in(&scene, phones[0]));
        assert_eq!(endings(&scene, phones[0]), [None]);
    }
}

#[test]
fn a_message_that_meets_a_hand_over_takes_six_hops() {
    const HOP: u64 = 40 * MS;
    let (mut scene, _, gateways, _) = room();
    scene.record().plan.is_quiet = true;
    let name = (1000..).find(|&name| scene.site.view(gateways[0]).unwrap().home(name) == 0).unwrap();
    let mut publishers = gateways.map(|host| publisher(&scene, host, name));
    scene.site.wires.borrow_mut().backlog = HOP;
    scene.run_for(SECOND).unwrap();
    scene.site.cluster(gateways[0]).hand_over_logs();
    scene.run_for(5 * MS).unwrap();
    publishers.iter_mut().for_each(|it| it.publish(b"amid").unwrap());
    scene.run_for(6 * HOP + 5 * MS).unwrap();
    assert_eq!(publishers.each_mut().map(outcome), [const { Poll::Ready(Ok(())) }; 4]);
}

#[test]
fn idle_links_carry_nothing_even_when_another_ends() {
    let mut scene = Scene::new(1, 12, 1, 1 << 30);
    scene.run_for(15 * SECOND).unwrap();
    let sent = |scene: &Scene| scene.site.world[scene.gateways[2]].count(Metric::ClusterLinkBytesSent);
    let before = sent(&scene);
    scene.site.cluster(scene.gateways[0]).link(1).unwrap().abort();
    scene.run_for(40 * SECOND).unwrap();
    assert_eq!((sent(&scene), scene.count(Metric::ClusterLinks)), (before, 12 * 11));
}

/// Whether the room takes several windows of messages from that gateway.
fn carries_a_megabyte(scene: &mut Scene, gateway: HostId, room: u64) -> bool {
    let mut publisher = publisher(scene, gateway, room);
    (0..32).all(|_| {
        let is_taken = (0..32).all(|_| publisher.publish(&[0; 1000]).is_ok());
        scene.run_for(200 * MS).unwrap();
        is_taken
    })
}

#[test]
fn a_room_goes_on_after_a_cut_that_only_one_end_of_a_link_has_noticed() {
    let stalls = |&cut_ms: &u64| {
        let (mut scene, _, gateways, _) = room();
        scene.record().plan.is_quiet = true;
        let name = (1000..).find(|&name| scene.site.view(gateways[0]).unwrap().home(name) == 0).unwrap();
        let mut behind_cut = publisher(&scene, gateways[3], name);
        scene.run_for(SECOND).unwrap();
        scene.site.wires.borrow_mut().cut(&gateways[..1], &gateways[3..]);
        behind_cut.publish(b"amid").unwrap();
        scene.run_for(cut_ms * MS).unwrap();
        scene.site.wires.borrow_mut().faults.clear();
        scene.run_for(15 * SECOND).unwrap();
        !carries_a_megabyte(&mut scene, gateways[1], name)
    };
    let stalled: Vec<_> = (20..36).into_par_iter().map(|step| step * 100).filter(stalls).collect();
    assert_eq!(stalled, [0; 0]);
}

#[test]
fn a_room_goes_on_after_members_have_moved_to_a_gateway_that_is_cut_off_from_its_home() {
    let (mut scene, _, gateways, phones) = room();
    scene.site.wires.borrow_mut().cut(&gateways[..1], &gateways[3..]);
    scene.run_for(4 * SECOND).unwrap();
    scene.record().plan.targets = vec![3];
    scene.run_for(8 * SECOND).unwrap();
    assert_eq!(scene.record().phones[&phones[1]].holder, Some(gateways[3]));
    scene.record().plan.targets.clear();
    scene.set_pool(vec![gateways[2]]);
    let phone = scene.dial();
    assert!(hears_after_many_windows(&mut scene, phone));
}

fn hears_after_many_windows(scene: &mut Scene, phone: HostId) -> bool {
    scene.record().plan.bursts = 0.3;
    scene.run_for(20 * SECOND).unwrap();
    let before = heard(scene, phone);
    scene.run_for(SECOND).unwrap();
    heard(scene, phone) > before
}

/// They dial each other at once. With no lag, each takes another link for the first.
fn link_twice(scene: &mut Scene, one: HostId, other: HostId, lag_ms: u8) {
    let link = |scene: &Scene, from, to: HostId| scene.site.cluster(from).link(to.0.into());
    scene.site.wires.borrow_mut().faults.extend([(one, other), (other, one)].map(|it| (it, Some(10 * MS))));
    for ms in 0..25 {
        link(scene, one, other).iter().for_each(|it| it.abort());
        if ms >= lag_ms {
            link(scene, other, one).iter().for_each(|it| it.abort());
        }
        scene.run_for(MS).unwrap();
    }
    scene.run_for(3 * SECOND).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
}

#[test]
fn a_room_goes_on_after_a_hand_over_between_gateways_with_two_links() {
    let (mut scene, _, gateways, phones) = room();
    for (one, other) in [(1, 2), (1, 3), (2, 3)] {
        link_twice(&mut scene, gateways[one], gateways[other], 0);
    }
    // The old home's word overtakes the new one's.
    scene.site.wires.borrow_mut().faults.insert((gateways[1], gateways[2]), Some(20 * MS));
    scene.site.cluster(gateways[0]).hand_over_logs();
    assert!(hears_after_many_windows(&mut scene, phones[1]));
}

#[test]
fn a_hand_over_loses_nobody_long_after_a_cut_has_ended_an_idle_link_at_one_end() {
    let loses_member = |&(heir, links_ended): &(usize, u8)| {
        let mut scene = Scene::new(1, 4, 2, 1 << 30);
        let [home, heir, third] = [0, heir, heir % 3 + 1].map(|it| scene.gateways[it]);
        scene.run_for(3 * SECOND).unwrap();
        let name = (0..).find(|&name| scene.site.view(home).unwrap().home(name) == 0).unwrap();
        scene.record().plan = Plan { rooms: vec![name], streams: 1, ..Plan::default() };
        scene.set_pool(vec![third]);
        let phone = scene.dial();
        scene.run_for(SECOND).unwrap();
        link_twice(&mut scene, home, heir, 15);
        scene.site.wires.borrow_mut().cut(&[home], &[heir]);
        for _ in 0..links_ended {
            scene.site.send(heir, home, 0, 10).unwrap();
            scene.run_for(4 * SECOND).unwrap();
        }
        scene.site.wires.borrow_mut().faults.clear();
        scene.run_for(30 * SECOND).unwrap();
        scene.site.cluster(home).hand_over_logs();
        scene.settle().unwrap();
        endings(&scene, phone) != [None]
    };
    assert_eq!(Vec::from_iter((1..4).flat_map(|heir| [(heir, 1), (heir, 2)]).filter(loses_member)), []);
}

#[test]
fn a_gateway_waits_for_a_slow_home_although_another_sibling_exits() {
    let (mut scene, room, gateways, _) = room_with_budget::<6>(1 << 30);
    back_up(&mut scene, gateways[0], gateways[3]);
    publisher(&scene, gateways[3], room).publish(&[0]).unwrap();
    evacuate(&scene, gateways[3], 1);
    scene.run_for(SECOND).unwrap();
    scene.site.world[gateways[4]].endpoint.shut_down();
    assert!(scene.run_until(70 * SECOND, |scene| !scene.site.world[gateways[3]].endpoint.is_evacuating()).unwrap());
    assert!(scene.site.cluster(gateways[3]).has_confirmed_all(), "it left with messages");
}

#[test]
fn a_room_goes_on_after_two_hand_overs_whose_news_comes_out_of_order() {
    for late in [2, 3] {
        let (mut scene, _, gateways, phones) = room();
        link_twice(&mut scene, gateways[2], gateways[3], 0);
        scene.site.wires.borrow_mut().faults.extend([0, 1].map(|it| ((gateways[it], gateways[late]), Some(100 * MS))));
        scene.site.cluster(gateways[0]).hand_over_logs();
        scene.run_for(20 * MS).unwrap();
        scene.site.cluster(gateways[1]).hand_over_logs();
        assert!(hears_after_many_windows(&mut scene, phones[1]));
    }
}

#[test]
fn a_replica_is_heard_although_its_old_detach_has_crossed_a_hand_over() {
    assert_eq!(run_groups(78_400_494).violation, None);
}

#[test]
fn the_late_refusal_of_a_lost_log_is_no_answer_for_the_next() {
    assert_eq!(run_lapses(5764).violation, None);
}

#[test]
fn a_gateway_that_refused_a_member_sends_its_messages_to_no_later_log() {
    assert_eq!(run_lapses(5872).violation, None);
}

#[test]
fn a_home_that_wakes_up_out_has_every_gateway_leave_it_before_the_next_log_begins() {
    assert_eq!(run_lapses(8857).violation, None);
}

#[test]
fn a_killed_gateway_publishes_nothing_that_was_unread() {
    let (mut scene, _, gateways, _) = room();
    scene.record().plan.bursts = 0.2;
    scene.site.wires.borrow_mut().faults.insert((gateways[3], gateways[0]), Some(300 * MS));
    scene.run_for(3 * SECOND).unwrap();
    let accepted = |scene: &Scene| scene.record().parties.iter().map(|it| it.accepted()).sum::<usize>();
    let before = accepted(&scene);
    scene.kill(gateways[3]);
    assert_eq!(accepted(&scene), before);
}

#[test]
fn what_a_member_publishes_after_group_lost_is_delivered_if_its_log_has_lasted() {
    let (mut scene, _, gateways, phones) = room();
    scene.record().plan.ignores_loss = true;
    scene.site.wires.borrow_mut().cut(&gateways[..3], &gateways[3..]);
    scene.run_for(8 * SECOND).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
    scene.run_for(4 * SECOND).unwrap();
    assert_eq!(endings(&scene, phones[3]), [Some(Ending::Lost)]);
    scene.settle().unwrap();
    assert_eq!(scene.count(Metric::ClusterMessagesLost), 0);
}

#[test]
fn a_phone_is_told_to_stop_once_a_message_of_its_member_is_lost_with_the_log() {
    let (mut scene, _, _, phones) = room_without_keepers(|scene| scene.record().plan.ignores_loss = true);
    scene.run_for(2 * SECOND).unwrap();
    let is_stopped = |&phone| scene.record().parties.iter().any(|it| it.phone == Some(phone) && it.is_stopped);
    assert!(phones.iter().all(is_stopped));
}
