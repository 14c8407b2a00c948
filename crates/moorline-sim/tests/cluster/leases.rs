//! A connection moves only under a lease that outlasts its old IDs, and a restart asks all that may have one.

use super::moves::{ask_for, assert_served, enter_tunnel, run, scene, send_to};
use moorline_core::cluster::ClusterSetup;
use moorline_core::{ConnectionError, Metric, Micros};
use moorline_log::State;
use moorline_sim::cluster::moves::{IDLE_TIMEOUT, Scene};
use moorline_sim::world::{HostId, MS, SECOND, World};
use std::time::Duration;

pub fn lease() -> Micros {
    ClusterSetup::lease_for(Duration::from_micros(IDLE_TIMEOUT)).as_micros() as Micros
}

fn state_of(scene: &Scene, host: HostId) -> State {
    scene.site.raft().plan().members[&host.0.into()].state
}

fn five_with_no_phone() -> (Scene, [HostId; 5]) {
    let mut scene = Scene::new(1, 5, 2);
    let gateways: [HostId; 5] = scene.gateways[..].try_into().unwrap();
    scene.balancer.borrow_mut().pool = vec![gateways[0]];
    run(&mut scene, 2 * SECOND);
    (scene, gateways)
}

/// Five gateways, and a phone on the first.
fn five() -> (Scene, [HostId; 5], HostId) {
    let (mut scene, gateways) = five_with_no_phone();
    let phone = scene.dial();
    run(&mut scene, SECOND);
    (scene, gateways, phone)
}

#[test]
fn a_gateway_that_is_cut_off_from_all_closes_nothing_and_its_unsettled_phone_is_not_reset() {
    let (mut scene, [source, target, other], phone) = scene();
    enter_tunnel(&mut scene, phone);
    ask_for(&mut scene, target);
    scene.site.wires.borrow_mut().cut(&[target], &[source, other]);
    scene.restart(source, |_| {});
    run(&mut scene, 5 * SECOND);
    assert_eq!((state_of(&scene, target), scene.count(Metric::ResetsSent)), (State::Silent, 0));
    scene.balancer.borrow_mut().pool = vec![target];
    assert_served(&mut scene, phone, target);
}

#[test]
fn without_a_majority_connections_stay_and_none_is_sealed_or_ends() {
    let (mut scene, [first, second, _], phone) = scene();
    ask_for(&mut scene, second);
    scene.site.raft_mut().is_down = true;
    run(&mut scene, 300 * MS);
    ask_for(&mut scene, first);
    run(&mut scene, lease());
    assert_eq!((scene.holder(phone), scene.count(Metric::ClusterMovesSent)), (Some(second), 1));
    scene.site.mend_raft();
    assert_served(&mut scene, phone, first);
}

/// Stops at the instant at which the phone is sealed for the `target`.
fn seal_for(scene: &mut Scene, source: HostId, target: HostId) {
    scene.record().plan.targets = vec![target.0.into()];
    let has_sealed = |world: &World| world[source].count(Metric::ClusterMovesSent) > 0;
    assert_eq!(scene.site.run_to_event(SECOND, has_sealed), Ok(true));
}

#[test]
fn a_phone_that_is_sealed_as_the_majority_goes_is_soon_served_again_and_is_not_sealed_twice() {
    let (mut scene, [source, target, _], phone) = scene();
    seal_for(&mut scene, source, target);
    scene.site.raft_mut().is_down = true;
    run(&mut scene, 260 * MS);
    assert_eq!(scene.holder(phone), Some(source));
    assert_served(&mut scene, phone, source);
    assert_eq!([Metric::ClusterMovesSent, Metric::ClusterMovesAdopted].map(|it| scene.count(it)), [1, 0]);
    scene.site.mend_raft();
    scene.record().plan.is_quiet = false;
    assert_served(&mut scene, phone, target);
}

#[test]
fn a_record_does_not_leave_on_a_renewal_from_before_its_seal() {
    let (mut scene, [issuer, exile, others @ ..], _) = five();
    seal_for(&mut scene, issuer, exile);
    scene.site.wires.borrow_mut().cut(&[issuer, exile], &others);
    stop_clocks(&mut scene, &[issuer, exile], lease() + 2 * SECOND);
    assert_eq!(state_of(&scene, exile), State::Lapsed);
    run(&mut scene, SECOND);
    assert_eq!([Metric::ClusterMovesRefused, Metric::ClusterMovesAdopted].map(|it| scene.count(it)), [1, 0]);
}

#[test]
fn a_restart_beside_a_dead_gateway_resets_once_that_is_restarted_or_removed() {
    for is_removed in [false, true] {
        let (mut scene, [restarted, dead, ..], phone) = five();
        scene.site.kill(dead);
        scene.restart(restarted, |_| {});
        run(&mut scene, 4 * SECOND);
        assert_eq!(scene.count(Metric::ResetsSent), 0);
        if is_removed {
            scene.site.remove(dead)
        } else {
            scene.restart(dead, |_| {})
        }
        run(&mut scene, SECOND);
        assert_eq!(scene.record().phone(phone).end, Some(ConnectionError::Reset), "removed: {is_removed}");
    }
}

/// A holder may have taken names that last for as long as its own lease.
#[test]
fn a_restart_with_a_shorter_idle_timeout_waits_out_the_longest_lease() {
    let (mut scene, [restarted, silent, ..], _) = five();
    let idle_timeout = Duration::from_micros(3 * IDLE_TIMEOUT);
    scene.restart(silent, |setup| setup.config.transport.idle_timeout = idle_timeout);
    run(&mut scene, SECOND);
    scene.site.world[silent].paused = true;
    scene.restart(restarted, |_| {});
    run(&mut scene, ClusterSetup::lease_for(idle_timeout).as_micros() as Micros - SECOND);
    assert_eq!(scene.count(Metric::ResetsSent), 0);
    run(&mut scene, 4 * SECOND);
    assert!(scene.count(Metric::ResetsSent) > 0);
}

#[test]
fn a_gateway_that_has_been_dead_for_its_lease_holds_no_reset_up() {
    let (mut scene, [restarted, dead, ..], phone) = five();
    scene.site.kill(dead);
    run(&mut scene, lease() + 2 * SECOND);
    scene.restart(restarted, |_| {});
    run(&mut scene, 1500 * MS);
    assert_eq!(scene.record().phone(phone).end, Some(ConnectionError::Reset));
}

/// The restart does not ask a gateway that has lapsed, so that must have adopted nothing.
#[test]
fn two_gateways_that_only_hear_each_other_stop_moving_connections_before_they_lapse() {
    let (mut scene, [issuer, exile, others @ ..], phone) = five();
    scene.site.wires.borrow_mut().cut(&[issuer, exile], &others);
    run(&mut scene, lease() + 2 * SECOND);
    assert_eq!(state_of(&scene, exile), State::Lapsed);
    enter_tunnel(&mut scene, phone);
    ask_for(&mut scene, exile);
    assert_eq!(scene.holder(phone), Some(issuer));
}

#[test]
fn a_record_that_waits_for_its_target_through_a_lapse_is_refused_with_the_old_lease_and_with_a_new_one() {
    for wait in [0, SECOND] {
        let (mut scene, [source, target, ..], _) = five();
        send_to(&mut scene, source, target);
        scene.site.world[target].paused = true;
        scene.site.world.run_for(MS);
        // Neither end gives the link up while it is paused.
        scene.site.world[source].paused = true;
        let record = scene.site.world[target].take_unread();
        run(&mut scene, lease() + 2 * SECOND);
        assert_eq!(state_of(&scene, target), State::Lapsed);
        scene.site.world[target].paused = false;
        record.into_iter().for_each(|datagram| scene.site.world.inject(wait, datagram));
        run(&mut scene, wait + 100 * MS);
        scene.site.world[source].paused = false;
        scene.site.world.run_for(100 * MS);
        let answers = [Metric::ClusterMovesAdopted, Metric::ClusterMovesRefused].map(|it| scene.count(it));
        assert_eq!(answers, [0, 1], "after {wait} µs");
    }
}

/// As a hypervisor may pause a machine: none of its clocks counts the time.
fn stop_clocks(scene: &mut Scene, hosts: &[HostId], span: Micros) {
    hosts.iter().for_each(|&host| scene.site.world[host].paused = true);
    run(scene, span);
    for &host in hosts {
        scene.site.world[host].clock_lag += span;
        scene.site.world[host].paused = false;
    }
}

/// Asks for the phone's move to the `exile` while it hears nothing, and restarts the `issuer` where only the exile is cut off.
fn assert_not_reset(scene: &mut Scene, phone: HostId, [issuer, exile]: [HostId; 2]) {
    assert_eq!((state_of(scene, exile), scene.holder(phone)), (State::Lapsed, Some(issuer)));
    enter_tunnel(scene, phone);
    ask_for(scene, exile);
    let has_moved = scene.holder(phone) == Some(exile);
    scene.site.wires.borrow_mut().faults.clear();
    scene.site.wires.borrow_mut().cut(&[exile], &scene.gateways);
    scene.restart(issuer, |_| {});
    run(scene, 2 * SECOND);
    scene.balancer.borrow_mut().tunnels.clear();
    run(scene, 3 * SECOND);
    assert!(!has_moved || scene.record().phone(phone).end.is_none(), "a live connection was reset");
}

#[test]
fn a_connection_is_not_reset_although_its_target_has_slept_through_its_lease() {
    let (mut scene, [issuer, exile, others @ ..], phone) = five();
    scene.site.wires.borrow_mut().cut(&[issuer, exile], &others);
    stop_clocks(&mut scene, &[exile], lease() + 2 * SECOND);
    run(&mut scene, 3 * SECOND);
    assert_not_reset(&mut scene, phone, [issuer, exile]);
}

#[test]
fn nor_if_its_source_has_slept_as_long() {
    let (mut scene, [issuer, exile, others @ ..]) = five_with_no_phone();
    scene.site.wires.borrow_mut().cut(&[issuer, exile], &others);
    stop_clocks(&mut scene, &[issuer, exile], lease() + 2 * SECOND);
    let phone = scene.dial();
    run(&mut scene, SECOND);
    assert_not_reset(&mut scene, phone, [issuer, exile]);
}

/// Together the stops are a clock that runs far too slowly.
#[test]
fn nor_if_both_stop_again_and_again_and_the_phone_outlives_each_stop() {
    let (mut scene, [issuer, exile, others @ ..], phone) = five();
    scene.site.wires.borrow_mut().cut(&[issuer, exile], &others);
    while state_of(&scene, exile) != State::Lapsed {
        // A packet in flight would seem too quick.
        enter_tunnel(&mut scene, phone);
        stop_clocks(&mut scene, &[issuer, exile], IDLE_TIMEOUT / 2);
        run(&mut scene, 30 * MS);
        scene.balancer.borrow_mut().tunnels.clear();
        run(&mut scene, SECOND);
    }
    assert_not_reset(&mut scene, phone, [issuer, exile]);
}
