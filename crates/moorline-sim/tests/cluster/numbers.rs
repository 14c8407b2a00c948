//! One process has a number at a time, and only that one sends its resets.

use super::moves::{ask_for, assert_served, enter_tunnel, run, scene};
use moorline_core::cluster::Expulsion;
use moorline_core::driver::EndpointSetup;
use moorline_core::{ConnectionError, Metric};
use moorline_sim::world::{MS, SECOND};

#[test]
fn a_second_gateway_with_a_members_number_resets_none_of_its_phones_and_is_stopped() {
    for shares_addresses in [true, false] {
        let (mut scene, [holder, _, twin], _) = scene();
        // IDs that may move are spared for that reason too.
        let adjust =
            |it: &mut EndpointSetup| it.cluster.as_mut().unwrap().shared_addresses.retain(|_| shares_addresses);
        scene.restart(holder, adjust);
        let phone = scene.dial();
        run(&mut scene, SECOND);
        scene.site.world[twin].endpoint.shut_down();
        run(&mut scene, 100 * MS);
        scene.site.machines[usize::from(twin.0)].number = holder.0.into();
        scene.restart(twin, adjust);
        scene.balancer.borrow_mut().pool = vec![twin];
        run(&mut scene, SECOND);
        scene.balancer.borrow_mut().pool = vec![holder];
        assert_served(&mut scene, phone, holder);
        assert_eq!(scene.site.world[twin].count(Metric::ResetsSent), 0);
        assert_eq!(scene.site.cluster(twin).expulsion(), Some(Expulsion::NumberInUse));
        assert!(scene.site.world[twin].endpoint.is_shut_down());
    }
}

#[test]
fn a_gateway_that_was_taken_for_dead_by_an_operator_closes_its_connections_when_it_hears_that() {
    for reason in [Expulsion::Removed, Expulsion::Replaced] {
        let (mut scene, [cut_off, other, spare], phone) = scene();
        scene.site.wires.borrow_mut().cut(&[cut_off], &[other, spare]);
        if reason == Expulsion::Removed {
            scene.site.remove(cut_off);
        } else {
            scene.site.machines[usize::from(spare.0)].number = cut_off.0.into();
            scene.restart(spare, |it| it.cluster.as_mut().unwrap().shared_addresses.clear());
        }
        run(&mut scene, 3 * SECOND);
        assert_eq!(scene.record().phone(phone).end, None);
        scene.site.wires.borrow_mut().faults.clear();
        run(&mut scene, 500 * MS);
        assert_eq!(scene.site.cluster(cut_off).expulsion(), Some(reason));
        let end = scene.record().phone(phone).end.clone();
        assert!(matches!(end, Some(ConnectionError::PeerFailed(_))), "{end:?}");
    }
}

#[test]
fn a_gateway_that_starts_without_a_majority_serves_and_forwards_and_resets_once_it_is_admitted() {
    let (mut scene, [restarted, holder, _], moved) = scene();
    ask_for(&mut scene, holder);
    scene.record().plan.targets.clear();
    let lost = scene.dial();
    run(&mut scene, SECOND);
    scene.site.raft_mut().is_down = true;
    scene.restart(restarted, |_| {});
    let new = scene.dial();
    assert_served(&mut scene, moved, holder);
    assert_served(&mut scene, new, restarted);
    assert_eq!((scene.site.view(restarted), scene.count(Metric::ResetsSent)), (None, 0));
    assert_ne!(scene.record().phone(lost).end, Some(ConnectionError::Reset));
    scene.site.mend_raft();
    run(&mut scene, 2 * SECOND);
    assert!(scene.count(Metric::ResetsSent) > 0);
}

#[test]
fn it_also_passes_on_the_packets_of_a_connection_that_its_predecessor_moved_away() {
    let (mut scene, [restarted, holder, _], phone) = scene();
    enter_tunnel(&mut scene, phone);
    ask_for(&mut scene, holder);
    scene.site.raft_mut().is_down = true;
    scene.restart(restarted, |_| {});
    run(&mut scene, 500 * MS);
    // The scene's stranger keeps sending it that connection's old IDs.
    let before = scene.site.world[holder].count(Metric::DroppedUndecryptable);
    run(&mut scene, 100 * MS);
    assert!(scene.site.world[holder].count(Metric::DroppedUndecryptable) > before);
    assert_served(&mut scene, phone, holder);
}
