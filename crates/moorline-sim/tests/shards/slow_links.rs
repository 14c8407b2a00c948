//! Rooms on links that are seconds behind, or lose packets.

use crate::room::*;
use moorline_core::Metric;
use moorline_sim::cluster::groups::{Layout, Plan, Scene};
use moorline_sim::world::{HostId, MS, SECOND};
use std::task::Poll;
use std::time::Duration;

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
fn a_member_waits_for_a_leader_whose_answer_is_on_its_way() {
    join_behind_a_slow_link(1, 8 * SECOND);
}

#[test]
fn a_member_behind_a_slow_link_is_not_reset_whenever_it_joins() {
    join_behind_a_slow_link(10, 16 * SECOND);
}

#[test]
fn a_member_behind_a_slow_link_is_greeted_within_two_and_a_half_round_trips() {
    join_behind_a_slow_link(10, 8 * SECOND);
}

fn join_behind_a_slow_link(phases: u64, limit: moorline_core::Micros) {
    for phase in 0..phases {
        let (mut scene, _, gateways, phones) = room();
        scene.run_for(phase * 130 * MS).unwrap();
        let other = rooms_led_by_first(&scene, 1)[0];
        back_up(&mut scene, gateways[0], gateways[3]);
        scene.record().plan = Plan { rooms: vec![other], streams: 2, ..Plan::default() };
        scene.run_for(limit).unwrap();
        assert_eq!(endings(&scene, phones[3]), [None, None]);
        assert!(scene.record().parties.iter().all(|it| it.phone.is_none() || it.is_greeted()), "a greeting is late");
    }
}

#[test]
fn a_member_misses_nothing_when_it_moves_from_a_gateway_that_is_seconds_behind() {
    let (mut scene, room, gateways, phones) = room_among::<6>();
    // The slow link is the one from Raft's leader too.
    scene.site.raft_mut().renews_at_once = true;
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
    let names = rooms_led_by_first(&scene, 40).into_iter();
    let mut publishers = Vec::from_iter(names.map(|name| publisher(&scene, gateways[1], name)));
    for step in 0..300_u64 {
        let delay = Some(step.saturating_sub(50).min(100) * 2 * MS);
        scene.site.wires.borrow_mut().faults.insert((gateways[1], gateways[0]), delay);
        assert!(publishers.iter_mut().all(|it| it.publish(&[0; 1000]).is_ok()), "full at step {step}");
        scene.run_for(20 * MS).unwrap();
    }
}

#[test]
fn a_member_waits_for_a_copy_that_is_on_its_way_to_a_new_gateway() {
    let (mut scene, _, gateways, _) = room_among::<6>();
    let rooms = rooms_led_by_first(&scene, 2000);
    back_up(&mut scene, gateways[0], gateways[3]);
    let _publishers = Vec::from_iter(rooms.iter().map(|&name| publisher(&scene, gateways[0], name)));
    scene.run_for(100 * MS).unwrap();
    scene.site.cluster(gateways[0]).hand_over_logs();
    scene.record().plan = Plan { rooms, streams: 10, ..Plan::default() };
    scene.run_for(8 * SECOND).unwrap();
    assert_eq!(scene.count(Metric::ClusterMembersLost), 0, "a member was lost");
}

#[test]
fn an_evacuation_loses_nobody_and_nothing_although_the_links_are_seconds_behind() {
    for leaving in [0, 3] {
        let (mut scene, _, gateways, phones) =
            room_in::<4>(Layout { idle_timeout: Duration::from_secs(120), ..Layout::new(4) });
        scene.back_up_links(6 * SECOND).unwrap();
        evacuate(&scene, gateways[leaving], 600);
        await_exit(&mut scene, gateways[leaving]);
        scene.record().phones.values().for_each(|phone| assert_eq!(phone.end, None));
        assert_eq!(phones.map(|phone| endings(&scene, phone)), [[None]; 4]);
    }
}

/// Returns whether the connection has left within a minute. No phone may lose its own meanwhile.
fn evacuate_with_a_short_idle_timeout() -> bool {
    let (mut scene, _, gateways, _) = room();
    scene.back_up_links(3500 * MS).unwrap();
    evacuate(&scene, gateways[3], 600);
    let has_left = scene.run_until(60 * SECOND, |scene| scene.count(Metric::ClusterMovesAdopted) > 0).unwrap();
    assert!(scene.count(Metric::ClusterMovesSent) > 0);
    scene.record().phones.values().for_each(|phone| assert_eq!(phone.end, None));
    has_left
}

#[test]
fn no_phone_times_out_while_its_record_waits_for_links_that_are_over_half_the_idle_timeout_behind() {
    evacuate_with_a_short_idle_timeout();
}

/// A limit: its gateway's messages must be confirmed first, which takes longer than the phone may be left unserved.
#[test]
#[should_panic(expected = "it has not moved")]
fn and_its_connection_moves_all_the_same() {
    assert!(evacuate_with_a_short_idle_timeout(), "it has not moved");
}

#[test]
fn a_gateway_outstays_its_deadline_while_it_is_cut_off_and_exits_once_that_heals() {
    outstay_the_deadline(3);
}

#[test]
fn it_exits_soon_after_its_deadline_if_its_links_are_only_slow() {
    outstay_the_deadline(0);
}

fn outstay_the_deadline(cut_from: usize) {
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
    assert!(scene.run_until(12 * SECOND, may_exit).unwrap(), "it cannot exit, cut from {cut_from}");
    assert!(scene.site.cluster(gateways[3]).has_confirmed_all());
    assert_eq!(scene.count(Metric::ClusterMessagesLost), 0);
}

#[test]
fn a_gateway_waits_for_a_slow_leader_although_another_sibling_exits() {
    let (mut scene, room, gateways, _) = room_among::<6>();
    back_up(&mut scene, gateways[0], gateways[3]);
    publisher(&scene, gateways[3], room).publish(&[0]).unwrap();
    evacuate(&scene, gateways[3], 1);
    scene.run_for(SECOND).unwrap();
    scene.site.world[gateways[4]].endpoint.shut_down();
    assert!(scene.run_until(70 * SECOND, |scene| !scene.site.world[gateways[3]].endpoint.is_evacuating()).unwrap());
    assert!(scene.site.cluster(gateways[3]).has_confirmed_all(), "it left with messages");
}

#[test]
fn idle_links_carry_nothing_even_when_another_ends() {
    let mut scene = Scene::new(1, Layout { workers: 1, ..Layout::new(12) });
    scene.run_for(15 * SECOND).unwrap();
    let sent = |scene: &Scene| scene.site.world[scene.gateways[2]].count(Metric::ClusterLinkBytesSent);
    let before = sent(&scene);
    scene.site.cluster(scene.gateways[0]).link(1).unwrap().abort();
    scene.run_for(40 * SECOND).unwrap();
    assert_eq!((sent(&scene), scene.count(Metric::ClusterLinks)), (before, 12 * 11));
}

#[test]
fn a_rooms_first_message_is_confirmed_although_all_links_are_seconds_behind() {
    let (mut scene, room, gateways) = empty_room();
    scene.back_up_links(2500 * MS).unwrap();
    let mut server = publisher(&scene, gateways[0], room);
    server.publish(b"first").unwrap();
    scene.run_for(40 * SECOND).unwrap();
    assert_eq!(outcome(&mut server), Poll::Ready(Ok(())));
}

/// Such links carry less than the rooms say, so those fall behind.
#[test]
fn links_that_lose_and_reorder_packets_slow_publishers_down_and_lose_no_message() {
    let (mut scene, _, gateways) = room_of(5);
    let mut servers = Vec::from_iter((0..40).map(|room| publisher(&scene, gateways[0], room)));
    let wires = gateways.iter().flat_map(|&from| gateways.iter().map(move |&to| ((from, to), 0.05)));
    scene.site.wires.borrow_mut().lossy.extend(wires);
    scene.site.wires.borrow_mut().jitter = 20 * MS;
    let mut accepted = 0;
    for _ in 0..300 {
        accepted += servers.iter_mut().filter_map(|server| server.publish(&[0; 1000]).ok()).count() as u64;
        scene.run_for(20 * MS).unwrap();
    }
    assert!(scene.run_until(60 * SECOND, |scene| scene.site.cluster(gateways[0]).has_confirmed_all()).unwrap());
    scene.run_for(200 * MS).unwrap();
    assert!(servers.iter_mut().all(|server| outcome(server) == Poll::Ready(Ok(()))));
    assert_eq!((scene.count(Metric::ClusterMessagesOrdered), accepted < 300 * 40), (accepted, true));
}

#[test]
fn no_copy_moves_while_all_links_are_equally_far_behind_although_most_gateways_use_only_one() {
    let (mut scene, room, ..) = room();
    let row = scene.site.row(room).clone();
    scene.back_up_links(2 * SECOND).unwrap();
    scene.run_for(20 * SECOND).unwrap();
    assert_eq!(*scene.site.row(room), row);
}

#[test]
fn on_links_with_a_round_trip_of_40_ms_and_one_loss_in_100_a_room_works_within_two_seconds_of_its_leaders_kill() {
    for phase in 0..6 {
        let (mut scene, _, gateways, phones) = room_among::<5>();
        let pairs = gateways.map(|from| gateways.map(|to| (from, to))).concat();
        scene.site.wires.borrow_mut().faults.extend(pairs.iter().map(|&pair| (pair, Some(20 * MS))));
        scene.site.wires.borrow_mut().lossy.extend(pairs.iter().map(|&pair| (pair, 0.01)));
        scene.run_for(2 * SECOND + phase * 130 * MS).unwrap();
        scene.kill(gateways[0]);
        scene.run_for(300 * MS).unwrap();
        let before = phones.map(|phone| heard(&scene, phone));
        scene.run_for(1700 * MS).unwrap();
        assert!((1..5).all(|it| heard(&scene, phones[it]) > before[it]), "in phase {phase}");
    }
}
