//! A source keeps a record until its answer, or until the target's process has ended.

use super::moves::{ask_for, assert_served, enter_tunnel, run, scene, send_to};
use moorline_core::{ConnectionError, Endpoint, Instant};
use moorline_sim::cluster::moves::{IDLE_TIMEOUT, Scene};
use moorline_sim::world::{MS, SECOND};
use std::time::Duration;

#[test]
fn nothing_is_given_back_that_a_target_serves_behind_a_cut() {
    for cut_from in [1, 2] {
        let (mut scene, [source, target, other], phone) = scene();
        scene.site.wires.borrow_mut().faults.insert((source, target), Some(5 * MS));
        send_to(&mut scene, source, target);
        scene.site.wires.borrow_mut().cut_one_way(&[target], &[source, other][..cut_from]);
        scene.balancer.borrow_mut().pool = vec![target];
        run(&mut scene, 3 * IDLE_TIMEOUT);
        scene.site.wires.borrow_mut().faults.clear();
        assert_served(&mut scene, phone, target);
        assert_eq!(scene.record().phone(phone).given_back, None, "cut from {cut_from}");
        assert!(scene.site.world[source].endpoint.owed().is_nothing());
    }
}

#[test]
fn a_connection_outlasts_a_pause_that_puts_its_target_out() {
    let (mut scene, [source, target, _], phone) = scene();
    send_to(&mut scene, source, target);
    scene.site.world[target].paused = true;
    run(&mut scene, 3 * SECOND);
    scene.site.world[target].paused = false;
    run(&mut scene, 2 * SECOND);
    assert_served(&mut scene, phone, target);
}

#[test]
fn a_source_that_leaves_owes_an_unanswered_record_past_its_deadline() {
    let (mut scene, [source, target, other], phone) = scene();
    send_to(&mut scene, source, target);
    scene.site.world[target].paused = true;
    scene.site.wires.borrow_mut().cut(&[target], &[source, other]);
    let endpoint = scene.site.world[source].endpoint.clone();
    endpoint.evacuate(100, Duration::from_millis(300), 0);
    run(&mut scene, 5 * SECOND);
    assert_eq!((endpoint.may_exit(), endpoint.owed().moves), (false, 1));
    scene.site.world[target].paused = false;
    scene.site.wires.borrow_mut().faults.clear();
    run(&mut scene, 5 * SECOND);
    assert!(endpoint.may_exit());
    let mut record = scene.record();
    assert_eq!((record.phone(phone).sent_by, record.phone(phone).given_back), (None, None));
}

#[test]
fn a_target_that_stays_dead_holds_a_move_only_until_the_deadline_and_the_idle_timeout_have_passed() {
    for (is_drain, deadline) in [(false, SECOND), (true, SECOND), (false, 2 * IDLE_TIMEOUT)] {
        let (mut scene, [source, target, _], phone) = scene();
        send_to(&mut scene, source, target);
        scene.site.kill(target);
        let endpoint = scene.site.world[source].endpoint.clone();
        let leave = if is_drain { Endpoint::drain } else { Endpoint::evacuate };
        leave(&endpoint, 100, Duration::from_micros(deadline), 0);
        run(&mut scene, deadline.max(IDLE_TIMEOUT) - 100 * MS);
        assert_eq!(endpoint.owed().moves, 1);
        run(&mut scene, 200 * MS);
        let mut owed = endpoint.owed();
        // Of three gateways, it stands in for the dead one's copies for as long as that may be only paused.
        owed.logs = false;
        assert!(owed.is_nothing() && endpoint.connections() == 0, "it owes {owed}");
        let mut record = scene.record();
        assert_eq!((record.told_of_doubt, record.phone(phone).given_back), (1, Some(0)));
        drop(record);
        run(&mut scene, (moorline_log::GONE_AFTER + SECOND).saturating_sub(deadline.max(IDLE_TIMEOUT)));
        assert!(endpoint.may_exit(), "it owes {}", endpoint.owed());
    }
}

#[test]
fn a_saved_state_keeps_a_connection_whose_service_cannot_be_told_of_a_doubt() {
    let (mut scene, [source, target, _], phone) = scene();
    scene.record().plan.allows_no_doubt = true;
    ask_for(&mut scene, target);
    assert_served(&mut scene, phone, source);
    scene.site.world[source].endpoint.evacuate(100, Duration::from_secs(4), 0);
    run(&mut scene, 4100 * MS);
    assert!(matches!(scene.record().phone(phone).end, Some(ConnectionError::PeerClosed { code: 0, .. })));
    assert!(scene.site.world[source].endpoint.may_exit());
}

#[test]
fn an_unsettled_phone_is_reset_once_the_gateway_that_adopted_it_is_replaced() {
    for path in [&[1][..], &[1, 2], &[1, 0]] {
        let (mut scene, gateways, phone) = scene();
        enter_tunnel(&mut scene, phone);
        path.iter().for_each(|&next| ask_for(&mut scene, gateways[next]));
        let holder = scene.holder(phone).unwrap();
        assert_eq!(holder, gateways[path[path.len() - 1]]);
        scene.restart(holder, |_| {});
        scene.balancer.borrow_mut().tunnels.clear();
        run(&mut scene, 8 * SECOND);
        assert_eq!(scene.record().phone(phone).end, Some(ConnectionError::Reset), "by way of {path:?}");
    }
}

/// For these 3 s the source hears the same as in `a_connection_outlasts_a_pause_that_puts_its_target_out`.
#[test]
#[should_panic(expected = "it waits for its idle timeout")]
fn a_phone_is_reset_although_the_target_that_died_with_its_move_stays_dead() {
    let (mut scene, [source, target, _], phone) = scene();
    send_to(&mut scene, source, target);
    scene.site.kill(target);
    run(&mut scene, 3 * SECOND);
    assert_eq!(scene.record().phone(phone).end, Some(ConnectionError::Reset), "it waits for its idle timeout");
}

#[test]
fn a_silent_phone_is_served_through_a_source_that_has_come_back_without_its_shared_address() {
    for (refusals, history) in [(0.0, "one move"), (1.0, "a refusal")] {
        let (mut scene, [source, target, _], phone) = scene();
        enter_tunnel(&mut scene, phone);
        for refusals in [refusals, 0.0] {
            scene.record().plan.refusals = refusals;
            ask_for(&mut scene, target);
        }
        scene.restart(source, |setup| setup.cluster.as_mut().unwrap().shared_addresses.clear());
        scene.site.world[source].partitions().for_each(|partition| partition.hold_resets_until(Instant::NEVER));
        scene.balancer.borrow_mut().tunnels.clear();
        run(&mut scene, 3 * IDLE_TIMEOUT);
        assert_eq!(scene.holder(phone), Some(target), "it has timed out after {history}");
    }
}

#[test]
fn so_it_is_if_that_source_has_lost_its_state_directory_and_it_still_resets_its_own_dead_connections() {
    for history in [&[1][..], &[1, 0, 2]] {
        let (mut scene, gateways @ [source, ..], phone) = scene();
        let (&last, earlier) = history.split_last().unwrap();
        for &next in earlier {
            ask_for(&mut scene, gateways[next]);
            assert_served(&mut scene, phone, gateways[next]);
        }
        enter_tunnel(&mut scene, phone);
        ask_for(&mut scene, gateways[last]);
        let come_back =
            |scene: &mut Scene| scene.restart(source, |it| it.cluster.as_mut().unwrap().shared_addresses.clear());
        come_back(&mut scene);
        scene.balancer.borrow_mut().tunnels.clear();
        run(&mut scene, 3 * IDLE_TIMEOUT);
        assert_eq!(scene.holder(phone), Some(gateways[last]), "it has ended after {history:?}");
        scene.record().plan.targets.clear();
        let own = scene.dial();
        run(&mut scene, SECOND);
        come_back(&mut scene);
        run(&mut scene, SECOND);
        assert_eq!(scene.record().phone(own).end, Some(ConnectionError::Reset));
    }
}
