//! Faults of a room's copies, among phones that talk, judged by the seeds' checker.

mod receipts;
mod splits;
mod stopped_clock;
mod stops;

use moorline_core::{Metric, Micros, Publisher, SendError};
use moorline_sim::cluster::groups::{Ending, Layout, Mode, Plan, Scene, run_groups};
use moorline_sim::world::{HostId, MS, SECOND};
use rayon::prelude::*;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

const ROOM: u64 = 7;

/// The gateways that hold the room, its leader first, and the others.
fn room_of(gateways: u16) -> (Scene, Vec<HostId>, Vec<HostId>) {
    let mut scene = Scene::new(1, Layout::new(gateways));
    scene.run_for(3 * SECOND).unwrap();
    scene.record().plan = Plan { rooms: vec![ROOM], streams: 1, ..Plan::default() };
    let copies = Vec::from_iter(scene.site.row(ROOM).copies.iter().map(|id| HostId(id.number as u8)));
    let others = scene.gateways.iter().copied().filter(|it| !copies.contains(it)).collect();
    (scene, copies, others)
}

fn busy_room(gateways: u16) -> (Scene, Vec<HostId>, Vec<HostId>) {
    let (mut scene, copies, others) = room_of(gateways);
    scene.gateways.clone().into_iter().for_each(|it| _ = scene.dial_through(it));
    scene.run_for(SECOND).unwrap();
    (scene, copies, others)
}

fn join_on(scene: &mut Scene, gateway: HostId) {
    scene.set_pool(vec![gateway]);
    scene.dial();
    scene.run_for(SECOND).unwrap();
}

fn all_but(scene: &Scene, but: &[HostId]) -> Vec<HostId> {
    scene.gateways.iter().copied().filter(|it| !but.contains(it)).collect()
}

fn cut_off(scene: &Scene, gateways: &[HostId]) {
    scene.site.wires.borrow_mut().cut(gateways, &all_but(scene, gateways));
}

fn pause(scene: &mut Scene, gateways: &[HostId], is_paused: bool) {
    gateways.iter().for_each(|&it| scene.site.world[it].paused = is_paused);
}

fn members_lost(scene: &Scene) -> usize {
    scene.record().parties.iter().filter(|it| it.ending == Some(Ending::Lost)).count()
}

/// Each message that a living gateway has accepted is in the log, in the order of acceptance.
#[track_caller]
fn heal_and_judge(scene: &mut Scene) {
    scene.site.wires.borrow_mut().faults.clear();
    for gateway in scene.gateways.clone() {
        pause(scene, &[gateway], false);
        if !scene.site.machine(gateway).is_alive {
            scene.restart(gateway);
        }
    }
    scene.run_for(5 * SECOND).unwrap();
    scene.settle().unwrap();
    scene.record().judge_senders().unwrap();
    scene.record().judge_calls().unwrap();
}

#[test]
fn a_partition_or_a_pause_that_takes_two_copies_or_all_three_loses_no_message_and_lets_none_pass() {
    [(2, true), (2, false), (3, true), (3, false)].into_par_iter().for_each(|(count, is_cut)| {
        let (mut scene, copies, _) = busy_room(7);
        if is_cut {
            cut_off(&scene, &copies[..count])
        } else {
            pause(&mut scene, &copies[..count], true)
        }
        scene.run_for(4 * SECOND).unwrap();
        heal_and_judge(&mut scene);
    });
}

#[test]
fn a_copy_that_was_cut_off_when_another_died_loses_no_message_of_its_own_phone() {
    let (mut scene, copies, _) = room_of(5);
    join_on(&mut scene, copies[1]);
    scene.kill(copies[0]);
    cut_off(&scene, &copies[1..2]);
    scene.run_for(4 * SECOND).unwrap();
    heal_and_judge(&mut scene);
}

#[test]
fn a_member_that_moves_loses_nothing_if_one_copy_dies_and_another_is_paused_twice() {
    for dead in [0, 1] {
        let (mut scene, copies, others) = room_of(5);
        join_on(&mut scene, others[0]);
        scene.kill(copies[dead]);
        pause(&mut scene, &[copies[1 - dead]], true);
        scene.run_for(200 * MS).unwrap();
        scene.record().plan = Plan { targets: vec![others[1].0.into()], is_quiet: true, ..Plan::default() };
        scene.run_for(4 * SECOND).unwrap();
        assert_eq!(scene.count(Metric::ClusterMovesAdopted), 1);
        for is_paused in [false, true] {
            pause(&mut scene, &[copies[1 - dead]], is_paused);
            scene.run_for(2500 * MS).unwrap();
        }
        heal_and_judge(&mut scene);
        assert_eq!(members_lost(&scene), 0);
    }
}

#[test]
fn nothing_waits_for_two_copies_that_stay_dead_although_a_gateway_hears_of_it_late() {
    (0..4).into_par_iter().for_each(|phase: u64| {
        let (mut scene, copies, others) = room_of(7);
        scene.set_pool(others.clone());
        scene.record().plan.streams = 4;
        others.iter().for_each(|&it| _ = scene.dial_through(it));
        scene.run_for(SECOND).unwrap();
        let delays = scene.gateways.iter().map(|&from| ((from, others[phase as usize]), Some(phase * 50 * MS)));
        scene.site.wires.borrow_mut().faults.extend(delays);
        copies[..2].iter().for_each(|&it| scene.kill(it));
        scene.run_for(3 * SECOND).unwrap();
        scene.settle().and_then(|()| scene.record().judge_senders()).unwrap();
        assert_eq!(members_lost(&scene), 0);
    });
}

#[test]
fn a_log_whose_copies_have_all_restarted_is_lost_and_its_members_are_told() {
    let (mut scene, copies, others) = room_of(7);
    join_on(&mut scene, others[0]);
    copies.iter().for_each(|&it| scene.restart(it));
    scene.run_for(3 * SECOND).unwrap();
    assert_eq!(members_lost(&scene), 1);
    scene.settle().unwrap();
}

#[test]
fn the_next_logs_members_hear_a_gateway_that_learns_late_of_a_lost_log() {
    let (mut scene, copies, others) = room_of(7);
    cut_off(&scene, &others[..1]);
    scene.set_pool(vec![others[1]]);
    copies.iter().for_each(|&it| scene.restart(it));
    scene.run_for(3 * SECOND).unwrap();
    join_on(&mut scene, others[1]);
    let is_greeted = |scene: &Scene| scene.record().parties.iter().any(|party| party.is_greeted());
    assert!(scene.run_until(6 * SECOND, is_greeted).unwrap());
    scene.set_pool(others[..2].to_vec());
    scene.run_for(SECOND).unwrap();
    scene.site.wires.borrow_mut().faults.clear();
    scene.settle().unwrap();
}

/// Voters that are short of CPU answer, and yet elect nobody.
#[test]
fn a_death_resets_nobody_elsewhere_although_the_election_takes_long() {
    [(3, 0), (3, 2), (5, 0)].into_par_iter().for_each(|(gateways, dead)| {
        let (mut scene, copies, _) = room_of(gateways);
        all_but(&scene, &[copies[dead]]).into_iter().for_each(|it| join_on(&mut scene, it));
        scene.site.raft_mut().is_down = true;
        scene.kill(copies[dead]);
        scene.run_for(12 * SECOND).unwrap();
        scene.site.mend_raft();
        heal_and_judge(&mut scene);
        assert_eq!(members_lost(&scene), 0);
    });
}

#[test]
fn members_are_told_within_seven_seconds_if_a_copy_has_died_with_most_voters() {
    let (mut scene, copies, _) = room_of(5);
    join_on(&mut scene, copies[1]);
    all_but(&scene, &copies[1..]).into_iter().for_each(|it| scene.kill(it));
    scene.run_for(7 * SECOND).unwrap();
    assert_eq!(members_lost(&scene), 1);
}

/// How long a publisher on each of those gateways waits at most, in any of 24 rooms, over `span`.
fn longest_wait(scene: &mut Scene, gateways: &[HostId], span: Micros) -> Micros {
    let groups = gateways.iter().flat_map(|&it| (0..24).map(move |room| (it, room)));
    let mut servers =
        Vec::from_iter(groups.map(|(it, room)| (scene.site.world[it].endpoint.cluster_group(room).publisher(), 0)));
    let mut longest = 0;
    for now in (0..span).step_by(10 * MS as usize) {
        for (server, published_at) in &mut servers {
            longest = longest.max(now - *published_at);
            if let Poll::Ready(outcome) = server.poll_confirmed(&mut Context::from_waker(Waker::noop())) {
                outcome.unwrap();
                server.publish(&[0; 40]).unwrap();
                *published_at = now;
            }
        }
        scene.run_for(10 * MS).unwrap();
    }
    longest
}

#[test]
fn other_gateways_rooms_wait_for_under_a_second_after_a_kill_and_not_for_a_paused_gateways_return() {
    for is_leader in [false, true] {
        let (mut scene, ..) = room_of(5);
        scene.record().plan.is_quiet = true;
        let victim = *scene.gateways.iter().find(|&&it| (scene.site.raft().leader() == Some(it)) == is_leader).unwrap();
        let others = all_but(&scene, &[victim]);
        assert!(longest_wait(&mut scene, &others, SECOND) <= 20 * MS);
        pause(&mut scene, &[victim], true);
        let wait = longest_wait(&mut scene, &others, 5 * SECOND);
        assert!(wait <= if is_leader { SECOND } else { 600 * MS }, "{wait} µs");
        pause(&mut scene, &[victim], false);
        let wait = longest_wait(&mut scene, &others, 3 * SECOND);
        assert!(wait <= 50 * MS, "{wait} µs");
    }
}

fn stop(scene: &Scene, gateway: HostId, deadline_s: u64) {
    scene.site.world[gateway].endpoint.evacuate(100, Duration::from_secs(deadline_s), 0);
}

fn may_exit(scene: &Scene, gateway: HostId) -> bool {
    scene.site.world[gateway].endpoint.may_exit()
}

fn exit(scene: &mut Scene, gateway: HostId) {
    scene.site.world[gateway].endpoint.shut_down();
    scene.run_for(20 * MS).unwrap();
    scene.kill(gateway);
}

/// Stops them together, and each exits as soon as it may. Returns those that still run after `limit`.
fn stop_together(
    scene: &mut Scene,
    gateways: &[HostId],
    deadline_s: u64,
    limit: Micros,
    restarts: bool,
) -> Vec<HostId> {
    gateways.iter().for_each(|&it| stop(scene, it, deadline_s));
    let (mut running, end) = (gateways.to_vec(), scene.site.world.now() + limit);
    while !running.is_empty() && scene.site.world.now() < end {
        scene.run_for(10 * MS).unwrap();
        if let Some(gateway) = running.iter().position(|&it| may_exit(scene, it)).map(|it| running.remove(it)) {
            exit(scene, gateway);
            restarts.then(|| scene.restart(gateway));
        }
    }
    running
}

/// Returns the four others. The fifth is cut off, with its phone's last messages unanswered.
fn four_beside_a_cut() -> (Scene, Vec<HostId>) {
    let (mut scene, _, others) = room_of(5);
    join_on(&mut scene, others[0]);
    cut_off(&scene, &others[..1]);
    scene.run_for(3 * SECOND).unwrap();
    scene.record().plan.is_quiet = true;
    let four = all_but(&scene, &others[..1]);
    (scene, four)
}

#[test]
fn a_gateway_that_is_cut_off_loses_no_message_if_all_others_are_replaced_in_turn_or_in_pairs() {
    let (mut scene, four) = four_beside_a_cut();
    for gateways in four.chunks(1).chain(four.chunks(2)) {
        assert_eq!(stop_together(&mut scene, gateways, 5, 4 * SECOND, true), []);
        scene.run_for(2 * SECOND).unwrap();
    }
    heal_and_judge(&mut scene);
}

#[test]
fn an_exit_waits_for_no_dead_gateway_and_a_whole_cluster_stops_with_all_confirmed() {
    let (mut scene, copies, others) = busy_room(5);
    scene.kill(others[0]);
    scene.set_pool(copies[1..].to_vec());
    assert_eq!(stop_together(&mut scene, &copies[..1], 30, 5 * SECOND, false), []);
    [others[0], copies[0]].into_iter().for_each(|it| scene.restart(it));
    scene.run_for(2 * SECOND).unwrap();
    let all = scene.gateways.clone();
    scene.record().plan.rooms.clear();
    assert_eq!(stop_together(&mut scene, &all, 5, 7 * SECOND, false), []);
    scene.record().judge_senders().unwrap();
}

#[test]
fn a_cluster_that_has_no_phones_stops_long_before_its_deadline() {
    let (mut scene, ..) = room_of(5);
    let all = scene.gateways.clone();
    scene.record().plan.is_quiet = true;
    assert_eq!(stop_together(&mut scene, &all, 30, 2 * SECOND, false), []);
}

#[test]
fn a_gateway_outstays_its_deadline_while_a_message_is_unconfirmed() {
    let (mut scene, four) = four_beside_a_cut();
    let fifth = all_but(&scene, &four);
    assert_eq!(stop_together(&mut scene, &fifth, 2, 20 * SECOND, false), fifth);
    assert!(scene.site.world[fifth[0]].endpoint.owed().messages);
    heal_and_judge(&mut scene);
    assert!(may_exit(&scene, fifth[0]));
}

#[test]
fn a_gateway_that_loses_half_of_its_packets_holds_up_no_room_elsewhere() {
    let (mut scene, ..) = room_of(4);
    scene.record().plan.is_quiet = true;
    let (others, lossy) = (scene.gateways[..3].to_vec(), scene.gateways[3]);
    let wires = others.iter().flat_map(|&other| [(other, lossy), (lossy, other)]);
    scene.site.wires.borrow_mut().lossy.extend(wires.map(|wire| (wire, 0.5)));
    let wait = longest_wait(&mut scene, &others[..1], 60 * SECOND);
    assert!(wait < 7 * SECOND, "a room has stood still for {wait} µs");
}

#[test]
fn a_fixed_set_of_seeds_of_each_mode_keeps_every_rule() {
    let modes =
        [Mode::Mixed, Mode::OneFault, Mode::Succession, Mode::Split, Mode::Orphans, Mode::TwoFaults, Mode::Zone];
    let mut seeds = Vec::from_iter(modes.into_iter().flat_map(|mode| [2, 3].map(|seed| (mode, seed))));
    // With one copy of each log, it lost a living gateway's message.
    seeds.push((Mode::Mixed, 1_799_544_283_500_124));
    // An idle gateway stayed charged for a ping that had long left its link.
    seeds.push((Mode::Mixed, 293_194_377_009));
    // A gateway gave up messages that it had never sent to a lost log.
    seeds.push((Mode::Mixed, 262));
    // A game server with nothing unconfirmed asks for an outcome after its gateway's shutdown.
    seeds.push((Mode::Mixed, 179_959_500_000_642));
    let failure = |(mode, seed)| Some((mode, seed, run_groups(mode, seed).violation?));
    assert_eq!(seeds.into_par_iter().filter_map(failure).collect::<Vec<_>>(), []);
}

/// The links lose one packet in 100 on round trips of 40 ms, so they carry little more than the room says.
#[test]
#[should_panic(expected = "cannot leave")]
fn a_gateway_hands_loud_rooms_over_within_five_seconds_on_lossy_links() {
    let (mut scene, copies, _) = busy_room(6);
    scene.record().plan.bursts = 0.02;
    scene.run_for(10 * SECOND).unwrap();
    let wires = scene.gateways.iter().flat_map(|&from| scene.gateways.iter().map(move |&to| (from, to)));
    scene.site.wires.borrow_mut().faults.extend(wires.map(|wire| (wire, Some(20 * MS))));
    scene.site.wires.borrow_mut().loss = 0.01;
    scene.site.cluster(copies[0]).hand_over_logs();
    let has_left = |scene: &Scene| scene.site.cluster(copies[0]).has_handed_over_logs();
    let is_in_time = scene.run_until(5 * SECOND, has_left).unwrap();
    scene.site.wires.borrow_mut().loss = 0.0;
    assert!(scene.run_until(60 * SECOND, has_left).unwrap(), "it stays although the links are mended");
    assert!(is_in_time, "it cannot leave");
}

fn outcome(publisher: &mut Publisher) -> Poll<Result<(), SendError>> {
    publisher.poll_confirmed(&mut Context::from_waker(Waker::noop()))
}

#[test]
fn each_game_server_is_told_once_that_its_own_message_was_lost_with_its_log() {
    let (mut scene, copies, others) = room_of(7);
    scene.record().plan.is_quiet = true;
    let mut servers = [(); 3].map(|()| scene.site.world[others[0]].endpoint.cluster_group(ROOM).publisher());
    pause(&mut scene, &copies, true);
    servers[..2].iter_mut().for_each(|server| server.publish(b"in doubt").unwrap());
    scene.run_for(10 * SECOND).unwrap();
    assert_eq!(outcome(&mut servers[0]), Poll::Pending, "a copy may be alive");
    copies.iter().for_each(|&it| scene.restart(it));
    scene.run_for(3 * SECOND).unwrap();
    let (lost, confirmed) = (Poll::Ready(Err(SendError::GroupLost)), Poll::Ready(Ok(())));
    assert_eq!(servers.each_mut().map(outcome), [lost.clone(), lost, confirmed.clone()]);
    servers[0].publish(b"next").unwrap();
    scene.run_for(100 * MS).unwrap();
    assert_eq!((outcome(&mut servers[0]), scene.count(Metric::ClusterMessagesLost)), (confirmed, 2));
}

#[test]
fn a_phone_is_told_to_stop_once_a_message_of_its_member_is_lost_with_the_log() {
    let (mut scene, copies, others) = room_of(7);
    scene.record().plan.ignores_loss = true;
    join_on(&mut scene, others[0]);
    copies.iter().for_each(|&it| scene.kill(it));
    scene.run_for(SECOND).unwrap();
    assert!(!scene.record().parties.iter().any(|it| it.is_stopped));
    copies.iter().for_each(|&it| scene.restart(it));
    scene.run_for(3 * SECOND).unwrap();
    assert!(scene.record().parties.iter().any(|it| it.is_stopped && it.ending == Some(Ending::Lost)));
}

/// The member sends more than its room takes, so some of its acknowledged messages are always unread.
#[test]
fn a_full_member_loses_no_message_when_its_move_is_unanswered() {
    let (mut scene, _, others) = room_of(5);
    let (source, target) = (others[0], others[1]);
    join_on(&mut scene, source);
    let slow = scene.gateways.iter().map(|&to| ((source, to), Some(if to == target { 60 * MS } else { 100 * MS })));
    scene.site.wires.borrow_mut().faults.extend(slow);
    scene.record().plan.bursts = 0.2;
    scene.run_for(3 * SECOND).unwrap();
    scene.record().plan.targets = vec![target.0.into()];
    let has_arrived = |scene: &Scene| scene.site.world[target].count(Metric::ClusterMovesAdopted) > 0;
    assert!(scene.run_until(10 * SECOND, |scene| scene.site.world[source].endpoint.owed().moves > 0).unwrap());
    scene.site.wires.borrow_mut().cut_one_way(&[target], &[source]);
    scene.record().plan.is_quiet = true;
    assert!(scene.run_until(2 * SECOND, has_arrived).unwrap());
    scene.record().plan.targets.clear();
    scene.restart(target);
    heal_and_judge(&mut scene);
    assert_eq!([Metric::ClusterMovesLost, Metric::ClusterMessagesLost].map(|it| scene.count(it)), [1, 0]);
}
