//! Members that move while messages of theirs are acknowledged and unread, or whose move has no answer.

use crate::room::*;
use moorline_core::Metric;
use moorline_core::cluster::Cluster;
use moorline_sim::cluster::groups::Scene;
use moorline_sim::world::{HostId, MS, SECOND, World};
use rayon::prelude::*;

/// The last gateway's member sends more than its room takes.
fn slow_room() -> (Scene, [HostId; 4], [HostId; 4]) {
    let (mut scene, _, gateways, phones) = room();
    scene.site.wires.borrow_mut().faults.insert((gateways[3], gateways[0]), Some(300 * MS));
    scene.record().plan.bursts = 0.2;
    scene.run_for(3 * SECOND).unwrap();
    (scene, gateways, phones)
}

/// Everybody falls quiet. Returns once a record that has waited for its gateway's messages is on its link.
fn await_release(scene: &mut Scene, source: HostId) {
    let has_left = |scene: &Scene| scene.site.world[source].endpoint.owed().moves > 0;
    assert!(scene.run_until(5 * SECOND, has_left).unwrap());
    scene.record().plan.is_quiet = true;
    let is_clear = |cluster: &Cluster| cluster.has_confirmed_all() && !cluster.holds_records();
    assert!(scene.run_until(5 * SECOND, |it| has_left(it) && is_clear(it.site.cluster(source))).unwrap());
    scene.record().plan.targets.clear();
    scene.run_for(MS).unwrap();
}

/// Returns once the last gateway has sent its phone's record to the second.
fn send_record(scene: &mut Scene, gateways: [HostId; 4]) {
    let slow = [(0, 700 * MS), (2, 700 * MS), (3, 20 * MS)];
    scene.site.wires.borrow_mut().faults.extend(slow.map(|(from, delay)| ((gateways[from], gateways[1]), Some(delay))));
    scene.record().plan.targets = vec![1];
    await_release(scene, gateways[3]);
    scene.site.wires.borrow_mut().faults.clear();
}

/// A source gives up on a target that lives only as it shuts down.
fn give_record_back(scene: &mut Scene, gateways: [HostId; 4]) {
    scene.run_for(20 * SECOND).unwrap();
    assert_eq!(scene.count(Metric::ClusterMovesLost), 0);
    scene.site.world[gateways[3]].endpoint.shut_down();
    scene.run_for(10 * MS).unwrap();
}

fn lose_the_target(mut scene: Scene, gateways: [HostId; 4]) {
    send_record(&mut scene, gateways);
    scene.restart(gateways[1]);
    scene.run_for(10 * SECOND).unwrap();
    scene.record().plan.is_holding = false;
    assert_eq!(
        [scene.site.world[gateways[3]].count(Metric::ClusterMovesLost), scene.count(Metric::ClusterMessagesLost)],
        [1, 0]
    );
    // More bytes have the unread ones offered again.
    scene.record().plan.is_quiet = false;
    scene.run_for(SECOND).unwrap();
    scene.settle().unwrap();
}

#[test]
fn a_full_member_loses_no_message_when_its_move_is_unanswered() {
    let (scene, gateways, _) = slow_room();
    lose_the_target(scene, gateways);
}

#[test]
fn what_the_last_calls_of_an_unanswered_move_publish_is_delivered() {
    let (mut scene, _, gateways, _) = room();
    scene.record().plan.is_holding = true;
    scene.record().plan.holds_as_partial = true;
    scene.run_for(300 * MS).unwrap();
    lose_the_target(scene, gateways);
}

#[test]
fn a_relay_repeats_no_message_when_only_the_answer_to_its_move_is_lost() {
    let (mut scene, gateways, phones) = slow_room();
    send_record(&mut scene, gateways);
    let is_adopted = |scene: &Scene| scene.record().phones[&phones[3]].holder == Some(gateways[1]);
    assert!((0..20_000).any(|_| scene.run_for(50).is_ok() && is_adopted(&scene)));
    scene.sever(gateways[1], gateways[3]);
    scene.set_pool(vec![gateways[1]]);
    give_record_back(&mut scene, gateways);
    assert_eq!([Metric::ClusterMovesLost, Metric::ClusterMessagesLost].map(|it| scene.count(it)), [1, 0]);
    scene.settle().unwrap();
    assert_eq!(endings(&scene, phones[3]), [None]);
}

/// The target would publish them, and so would the last calls at the source.
#[test]
fn messages_that_a_relay_holds_back_are_published_once_although_its_move_is_unanswered() {
    let (mut scene, _, gateways, phones) = room();
    scene.record().plan.is_holding = true;
    scene.run_for(300 * MS).unwrap();
    scene.record().plan.targets = vec![1];
    scene.site.wires.borrow_mut().faults.insert((gateways[1], gateways[3]), Some(20 * MS));
    let has_moved = |scene: &Scene| scene.record().phones[&phones[3]].holder == Some(gateways[1]);
    scene.run_until(SECOND, has_moved).unwrap();
    scene.record().plan.is_holding = false;
    assert!(scene.run_until(SECOND, has_moved).unwrap());
    scene.sever(gateways[1], gateways[3]);
    scene.set_pool(vec![gateways[1]]);
    give_record_back(&mut scene, gateways);
    scene.settle().unwrap();
    assert_eq!((scene.count(Metric::ClusterMovesLost), endings(&scene, phones[3])), (1, vec![None]));
}

#[test]
fn an_evacuation_moves_a_member_that_is_always_full() {
    let (mut scene, gateways, phones) = slow_room();
    evacuate(&scene, gateways[3], 25);
    let has_moved = |scene: &Scene| scene.record().phones[&phones[3]].holder.is_some_and(|it| it != gateways[3]);
    assert!(scene.run_until(3 * SECOND, has_moved).unwrap());
    await_exit(&mut scene, gateways[3]);
    assert_eq!(endings(&scene, phones[3]), [None]);
}

#[test]
fn moves_that_are_refused_do_not_let_a_full_member_publish_without_bound() {
    let (mut scene, gateways, _) = slow_room();
    scene.record().plan.refusals = 1.0;
    evacuate(&scene, gateways[3], 600);
    for _ in 0..100 {
        scene.run_for(100 * MS).unwrap();
        let unconfirmed = scene.site.world[gateways[3]].count(Metric::ClusterUnconfirmedBytes);
        assert!(unconfirmed < 2 << 20, "{unconfirmed} bytes");
    }
    assert!(scene.count(Metric::ClusterMovesRefused) > 1);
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
fn a_target_that_wakes_after_its_record_was_given_back_repeats_no_message() {
    wake_a_target(true);
}

#[test]
fn nor_does_one_that_was_not_removed_so_that_nothing_was_given_back() {
    wake_a_target(false);
}

fn wake_a_target(is_removed: bool) {
    let cases = [false, true].map(|is_full| [false, true].map(|has_adopted| (is_full, has_adopted))).concat();
    cases.into_par_iter().for_each(|case @ (is_full, has_adopted)| {
        let (mut scene, _, [leader, target, _, source], _) = room();
        if is_full {
            scene.site.wires.borrow_mut().faults.insert((source, leader), Some(300 * MS));
            scene.record().plan.bursts = 0.2;
            scene.run_for(3 * SECOND).unwrap();
        }
        // Only the source hears the target in time.
        for from in scene.gateways.clone() {
            let delay = if from == source { 20 * MS } else { 700 * MS };
            scene.site.wires.borrow_mut().faults.insert((from, target), Some(delay));
        }
        scene.record().plan.targets = vec![target.0.into()];
        await_release(&mut scene, source);
        scene.record().plan.is_quiet = false;
        let is_adopted = |world: &World| world[target].count(Metric::ClusterMovesAdopted) > 0;
        assert!(!has_adopted || scene.site.world.run_until(SECOND, is_adopted));
        scene.site.world[target].paused = true;
        // The answer is lost with the link.
        while let Ok(link) = scene.site.cluster(source).link(target.0.into()) {
            link.abort();
            scene.site.world.run_for(10);
        }
        scene.site.wires.borrow_mut().faults.clear();
        scene.record().plan.bursts = 0.0;
        // As its operator would, who takes the target for dead.
        is_removed.then(|| scene.site.remove(target));
        scene.run_for(3 * SECOND).unwrap();
        assert_eq!(scene.site.world[source].count(Metric::ClusterMovesLost), u64::from(is_removed), "{case:?}");
        scene.site.world[target].paused = false;
        scene.run_for(5 * SECOND).unwrap();
        assert_eq!(scene.site.world[target].endpoint.is_shut_down(), is_removed);
        is_removed.then(|| scene.restart(target));
        assert_eq!(scene.settle(), Ok(()), "{case:?}");
    });
}
