//! A room whose leader or copies are lost, paused or cut off.

use crate::room::*;
use moorline_core::Metric;
use moorline_sim::cluster::groups::{Ending, Layout, Plan, Scene};
use moorline_sim::world::{HostId, MS, SECOND};
use rayon::prelude::*;
use std::task::Poll;

#[test]
fn a_room_whose_leader_is_lost_works_again_within_two_seconds() {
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
fn a_cut_link_loses_no_member_even_if_the_room_is_silent() {
    let (mut scene, _, gateways, phones) = room();
    scene.record().plan.is_quiet = true;
    scene.run_for(SECOND).unwrap();
    scene.site.wires.borrow_mut().cut(&gateways[..1], &gateways[3..]);
    scene.run_for(7 * SECOND).unwrap();
    assert_eq!(phones.map(|phone| endings(&scene, phone)), [[None]; 4]);
    let before = heard(&scene, phones[3]);
    scene.record().plan.is_quiet = false;
    scene.run_for(500 * MS).unwrap();
    assert!(heard(&scene, phones[3]) > before);
}

#[test]
fn what_was_published_behind_a_cut_arrives_once_when_it_heals() {
    let (mut scene, _, gateways, _) = room();
    scene.site.wires.borrow_mut().cut_one_way(&gateways[..3], &gateways[3..]);
    scene.run_for(SECOND).unwrap();
    scene.site.world[gateways[3]].endpoint.drain(100, std::time::Duration::from_millis(100), 0);
    scene.run_for(15 * SECOND).unwrap();
    assert!(!scene.site.cluster(gateways[3]).has_confirmed_all());
    scene.site.wires.borrow_mut().faults.clear();
    scene.settle().unwrap();
    assert!(scene.site.cluster(gateways[3]).has_confirmed_all());
    assert_eq!(scene.count(Metric::ClusterMessagesLost), 0);
}

/// Adds a phone on the last gateway, and waits until it is in the room.
fn join_later(scene: &mut Scene) -> HostId {
    scene.run_for(2 * SECOND).unwrap();
    let phone = scene.dial_through(*scene.gateways.last().unwrap());
    assert!(scene.run_until(SECOND, |scene| is_in(scene, phone)).unwrap());
    phone
}

/// The phones beside the leader talk on and are closed, so nobody could be told of a loss.
#[test]
fn what_was_published_while_the_leader_was_cut_off_arrives() {
    for minority in [1, 2] {
        let (mut scene, _, gateways, _) = room_among::<5>();
        let (cut_off, others) = gateways.split_at(minority);
        scene.record().plan.ignores_loss = true;
        scene.site.wires.borrow_mut().cut(cut_off, others);
        let witness = join_later(&mut scene);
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
fn what_a_paused_gateway_publishes_as_it_wakes_arrives() {
    for paused in [0, 1] {
        let (mut scene, _, gateways, _) = room_among::<5>();
        let name = rooms_led_by_first(&scene, 1)[0];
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
fn a_gateway_that_hears_late_of_a_lost_leader_loses_no_message() {
    for late in 1..4 {
        let (mut scene, _, gateways, _) = room_among::<6>();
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
        let (mut scene, _, gateways, _) = room_among::<6>();
        scene.kill(gateways[dead]);
        scene.site.cluster(gateways[0]).hand_over_logs();
        scene.site.wires.borrow_mut().cut(&gateways[..1], &[gateways[unaware]]);
        scene.run_for(3 * SECOND).unwrap();
        scene.site.wires.borrow_mut().faults.clear();
        scene.settle().is_err()
    };
    assert_eq!(Vec::from_iter((1..6).map(|dead| (dead, dead % 5 + 1)).filter(loses_a_message)), []);
}

/// Newcomers join its successor, and then it dies.
#[test]
fn a_leader_that_nobody_hears_gives_its_own_members_nothing_that_the_others_will_lack() {
    let (mut scene, _, gateways, phones) = room();
    scene.site.wires.borrow_mut().cut_one_way(&gateways[..1], &gateways[1..]);
    scene.run_for(500 * MS).unwrap();
    scene.record().plan.streams = 30;
    join_later(&mut scene);
    scene.kill(gateways[0]);
    scene.settle().unwrap();
    assert_eq!(endings(&scene, phones[1])[0], None);
}

#[test]
fn a_gateway_that_was_paused_for_long_gives_its_members_what_they_missed() {
    let (mut scene, _, gateways, phones) = room();
    scene.site.world[gateways[3]].paused = true;
    scene.run_for(1800 * MS).unwrap();
    scene.site.world[gateways[3]].paused = false;
    scene.run_for(3 * SECOND).unwrap();
    scene.settle().unwrap();
    assert_eq!(endings(&scene, phones[3]), [None]);
}

#[test]
fn a_lost_gateway_holds_up_a_busy_room_for_under_two_seconds() {
    let (mut scene, _, gateways, phones) = room();
    scene.record().plan.bursts = 0.1;
    scene.kill(gateways[3]);
    scene.run_for(2 * SECOND).unwrap();
    let before = heard(&scene, phones[1]);
    scene.run_for(500 * MS).unwrap();
    assert!(heard(&scene, phones[1]) > before);
}

const BUDGET: u64 = 4 << 20;

/// Returns the most that any gateway has held. All that was accepted must be confirmed.
fn flood_beside_a_paused_gateway() -> u64 {
    let (mut scene, _, gateways, _) = room_in::<4>(Layout { memory_budget: BUDGET, ..Layout::new(4) });
    scene.record().plan.is_quiet = true;
    let names = rooms_led_by_first(&scene, 16);
    let mut publishers = gateways.map(|host| Vec::from_iter(names.iter().map(|&name| publisher(&scene, host, name))));
    publishers[3].iter_mut().for_each(|it| it.publish(b"attach").unwrap());
    scene.run_for(100 * MS).unwrap();
    scene.site.world[gateways[3]].paused = true;
    let mut most = 0;
    let mut flood = |scene: &mut Scene| {
        let taken = publishers[..3].iter_mut().flatten().flat_map(|it| it.publish(&[0; 8000])).count();
        scene.run_for(5 * MS).unwrap();
        let held = gateways.map(|host| scene.site.world[host].endpoint.total(Metric::HeldBytes));
        most = held.into_iter().fold(most, u64::max);
        taken
    };
    (0..140).for_each(|_| _ = flood(&mut scene));
    scene.site.world[gateways[3]].paused = false;
    assert!((0..100).map(|_| flood(&mut scene)).sum::<usize>() > 0);
    scene.run_for(3 * SECOND).unwrap();
    publishers.iter_mut().flatten().for_each(|it| assert_eq!(outcome(it), Poll::Ready(Ok(()))));
    most
}

#[test]
fn a_flood_beside_a_gateway_that_takes_nothing_stays_within_the_others_budgets() {
    let most = flood_beside_a_paused_gateway();
    assert!(most <= BUDGET, "{most} bytes are over the budget");
}

#[test]
fn a_game_server_is_confirmed_while_another_keeps_publishing() {
    let (mut scene, _, gateways, _) = room();
    let name = rooms_led_by_first(&scene, 1)[0];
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
fn a_room_whose_leader_leaves_beside_a_lost_machine_works_again_within_two_seconds() {
    for dead in 1..4 {
        let (mut scene, _, gateways, phones) = room();
        scene.kill(gateways[dead]);
        scene.site.cluster(gateways[0]).hand_over_logs();
        scene.run_for(1600 * MS).unwrap();
        let before = heard(&scene, phones[0]);
        scene.run_for(400 * MS).unwrap();
        assert!(heard(&scene, phones[0]) > before);
        assert_eq!(endings(&scene, phones[0]), [None]);
    }
}

#[test]
fn a_room_whose_copy_sends_but_cannot_receive_works_again_within_two_seconds() {
    for (copy, phase) in (0..3).flat_map(|copy| (0..4).map(move |phase| (copy, phase))) {
        let (mut scene, room, gateways, phones) = room();
        scene.site.wires.borrow_mut().has_detours = true;
        scene.run_for(phase * 80 * MS).unwrap();
        let deaf = scene.copies(room)[copy];
        let (others, phones): (Vec<_>, Vec<_>) = gateways.into_iter().zip(phones).filter(|it| it.0 != deaf).unzip();
        scene.site.wires.borrow_mut().cut_one_way(&others, &[deaf]);
        scene.run_for(100 * MS).unwrap();
        let before = Vec::from_iter(phones.iter().map(|&phone| heard(&scene, phone)));
        scene.run_for(1900 * MS).unwrap();
        assert!(phones.iter().zip(before).all(|(&it, before)| heard(&scene, it) > before), "the room stands still");
        phones.iter().for_each(|&phone| assert_eq!(endings(&scene, phone), [None]));
    }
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
        let name = rooms_led_by_first(&scene, 1)[0];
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
fn a_room_goes_on_after_members_have_moved_to_a_gateway_that_is_cut_off_from_its_leader() {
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

#[test]
fn a_room_goes_on_after_two_hand_overs_whose_news_comes_out_of_order() {
    for late in [2, 3] {
        let (mut scene, _, gateways, phones) = room();
        scene.site.wires.borrow_mut().faults.extend([0, 1].map(|it| ((gateways[it], gateways[late]), Some(100 * MS))));
        scene.site.cluster(gateways[0]).hand_over_logs();
        scene.run_for(20 * MS).unwrap();
        scene.site.cluster(gateways[1]).hand_over_logs();
        assert!(hears_after_many_windows(&mut scene, phones[1]));
    }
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
fn one_cut_link_costs_no_member_and_no_new_room_even_after_a_deploy() {
    let (mut scene, _, gateways, phones) = room();
    scene.site.wires.borrow_mut().has_detours = true;
    scene.restart(gateways[1]);
    scene.run_for(10 * SECOND).unwrap();
    scene.site.wires.borrow_mut().cut(&[gateways[2]], &[gateways[1]]);
    scene.site.wires.borrow_mut().cut(&[gateways[3]], &[gateways[0]]);
    scene.record().plan = Plan { rooms: (2000..2020).collect(), streams: 12, ..Plan::default() };
    scene.run_for(12 * SECOND).unwrap();
    assert_eq!(scene.count(Metric::ClusterMembersLost), 0);
    assert_eq!(endings(&scene, phones[3]), [None; 12]);
    assert!(scene.record().parties.iter().all(|it| it.phone != Some(phones[3]) || it.is_greeted()));
}

#[test]
fn a_leader_that_reaches_nobody_confirms_nothing() {
    let (mut scene, room, gateways) = empty_room();
    let _reader = attached(&mut scene, gateways[1], room);
    let mut server = attached(&mut scene, gateways[0], room);
    gateways[1..].iter().for_each(|&other| scene.sever(gateways[0], other));
    let is_confirmed = |_: &u32| {
        server.publish(b"only here").unwrap();
        scene.run_for(10 * MS).unwrap();
        outcome(&mut server) == Poll::Ready(Ok(()))
    };
    let confirmed = (0..300).filter(is_confirmed).count();
    assert_eq!((confirmed, scene.count(Metric::ClusterMessagesLost)), (0, 0), "confirmed, and lost");
}

#[test]
fn one_cut_link_of_under_a_minute_loses_no_message() {
    let outcome_after = |seconds| {
        let (mut scene, room, gateways) = empty_room();
        let mut server = attached(&mut scene, gateways[1], room);
        scene.site.wires.borrow_mut().cut(&gateways[..1], &gateways[1..2]);
        server.publish(b"sent").unwrap();
        scene.run_for(seconds * SECOND).unwrap();
        scene.site.wires.borrow_mut().faults.clear();
        scene.run_for(8 * SECOND).unwrap();
        outcome(&mut server)
    };
    assert_eq!([10, 20].map(outcome_after), [const { Poll::Ready(Ok(())) }; 2], "a message was lost");
}

#[test]
fn a_gateway_sends_its_messages_again_in_the_order_of_its_calls() {
    let (mut scene, room, gateways) = empty_room();
    scene.record().plan = Plan { rooms: vec![room], streams: 4, ..Plan::default() };
    scene.dial_through(gateways[3]);
    scene.run_for(SECOND).unwrap();
    scene.site.wires.borrow_mut().cut(&gateways[..3], &gateways[3..]);
    scene.run_for(2500 * MS).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
    scene.settle().unwrap();
    scene.record().judge_calls().unwrap();
}

#[test]
fn a_room_goes_on_after_a_pause_of_half_the_gateways() {
    for paused in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
        let (mut scene, _, gateways) = busy_room(4);
        for is_paused in [true, false] {
            pause(&mut scene, &paused.map(|it| gateways[it]), is_paused);
            scene.run_for(2 * SECOND).unwrap();
        }
        scene.settle().unwrap();
        assert_eq!(members_lost(&scene), 0, "with {paused:?} paused");
        scene.record().judge_senders().unwrap();
    }
}

#[test]
fn a_room_survives_the_loss_of_one_copy_after_another() {
    let (mut scene, room, gateways) = busy_room(7);
    for _ in 0..3 {
        let copies = scene.copies(room);
        assert_eq!(copies.len(), 3);
        scene.kill(copies[0]);
        // Each may have been a voter.
        scene.run_for(6 * SECOND).unwrap();
    }
    scene.settle().unwrap();
    scene.record().judge_senders().unwrap();
    assert_eq!((members_lost(&scene), scene.site.machine(gateways[0]).is_alive), (0, false));
}

#[test]
fn a_cut_link_between_the_copies_holds_up_no_other_gateway() {
    let (mut scene, room, gateways) = empty_room();
    let _first = attached(&mut scene, gateways[0], room);
    let copies = scene.copies(room);
    let mut server = attached(&mut scene, gateways.into_iter().find(|it| !copies.contains(it)).unwrap(), room);
    scene.sever(copies[0], copies[1]);
    server.publish(b"amid").unwrap();
    scene.run_for(5 * SECOND).unwrap();
    assert_eq!((outcome(&mut server), scene.copies(room).len()), (Poll::Ready(Ok(())), 3));
}

#[test]
fn a_leader_that_was_cut_off_loses_no_message_of_its_own() {
    let (mut scene, room, gateways) = empty_room();
    drop(attached(&mut scene, gateways[1], room));
    scene.site.wires.borrow_mut().cut(&gateways[..1], &gateways[1..]);
    let mut server = publisher(&scene, gateways[0], room);
    server.publish(b"sent").unwrap();
    scene.run_for(20 * SECOND).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
    scene.run_for(8 * SECOND).unwrap();
    assert_eq!(outcome(&mut server), Poll::Ready(Ok(())));
}

/// One of them returns so many seconds after the others.
#[test]
fn a_pause_or_partition_that_takes_all_copies_loses_no_message_of_a_phone() {
    let failure = |(is_pause, apart, first): (bool, u64, usize)| {
        let (mut scene, room, gateways) = busy_room(5);
        let copies = scene.copies(room);
        for (away, seconds) in [(&copies[..], 4), (&[copies[first]], apart), (&[], 0)] {
            scene.site.wires.borrow_mut().faults.clear();
            pause(&mut scene, &gateways, false);
            let others = Vec::from_iter(gateways.iter().copied().filter(|it| !away.contains(it)));
            if is_pause {
                pause(&mut scene, away, true)
            } else {
                scene.site.wires.borrow_mut().cut(away, &others)
            }
            scene.run_for(seconds * SECOND).unwrap();
        }
        scene.settle().and_then(|()| scene.record().judge_senders()).err()
    };
    let cases = [false, true]
        .map(|is_pause| [(is_pause, 0, 0), (is_pause, 12, 0), (is_pause, 12, 1), (is_pause, 12, 2)])
        .concat();
    assert_eq!(cases.into_par_iter().filter_map(failure).collect::<Vec<_>>(), []);
}

#[test]
fn what_copies_have_ordered_while_nobody_heard_them_is_not_lost() {
    let mut scene = Scene::new(1, Layout::new(5));
    scene.run_for(3 * SECOND).unwrap();
    drop(attached(&mut scene, HostId(0), 7));
    let (copies, others): (Vec<_>, Vec<_>) = scene.gateways.iter().partition(|it| scene.copies(7).contains(it));
    scene.set_pool(others.clone());
    scene.record().plan = Plan { rooms: vec![7], streams: 1, ..Plan::default() };
    others.iter().for_each(|&it| _ = scene.dial_through(it));
    scene.run_for(SECOND).unwrap();
    scene.site.wires.borrow_mut().cut_one_way(&copies, &others);
    scene.run_for(4 * SECOND).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
    scene.settle().unwrap();
    scene.record().judge_senders().unwrap();
}

/// Its phone has had the ACKs.
#[test]
#[should_panic(expected = "acknowledged messages have died with their gateway")]
fn a_killed_gateway_loses_nothing_that_it_has_acknowledged() {
    let (mut scene, room, gateways) = empty_room();
    scene.record().plan = Plan { rooms: vec![room], streams: 1, ..Plan::default() };
    scene.set_pool(vec![gateways[3]]);
    scene.dial();
    scene.run_for(SECOND).unwrap();
    // The game server has no room from here on.
    scene.record().plan.rooms.clear();
    scene.run_for(100 * MS).unwrap();
    scene.site.wires.borrow_mut().cut(&gateways[..3], &gateways[3..]);
    scene.run_for(300 * MS).unwrap();
    scene.record().plan.is_quiet = true;
    scene.run_for(100 * MS).unwrap();
    scene.kill(gateways[3]);
    scene.settle().unwrap();
    let accepted = scene.record().parties.iter().map(|it| it.accepted() as u64).sum::<u64>();
    assert_eq!(
        scene.count(Metric::ClusterMessagesOrdered),
        accepted,
        "acknowledged messages have died with their gateway"
    );
}
