//! A try of a move changes nothing, and misses no call.

use super::moves::{run, scene};
use moorline_core::{Metric, Turn};
use moorline_sim::cluster::moves::Scene;
use moorline_sim::world::{HostId, SECOND};

/// Returns the gateway that has accepted the call.
fn call(scene: &Scene, phone: HostId, call: impl FnOnce(&mut Turn<'_>, HostId) + Send + 'static) -> Option<HostId> {
    let (host, connection) = scene.record().phone(phone).holder.as_ref().map(|it| (it.host, it.connection.clone()))?;
    connection.run(move |turn| call(turn, host)).ok().map(|()| host)
}

#[test]
fn packets_that_land_on_a_sibling_do_not_lift_the_receive_rate() {
    let (mut scene, [_, sibling, _], phone) = scene();
    scene.record().plan.not_yet = 1.0;
    call(&scene, phone, |turn, _| turn.set_receive_rate(Some(200))).unwrap();
    scene.balancer.borrow_mut().pool = vec![sibling];
    let mut waiting = 0;
    for _ in 0..20 {
        run(&mut scene, SECOND);
        let before = std::mem::replace(&mut waiting, scene.record().phone(phone).unechoed);
        assert!(waiting + 400 > before, "{before} bytes waited, and a second later {waiting}");
    }
    assert!(waiting > 10_000);
}

#[test]
fn tries_that_a_handler_asks_for_gain_nothing_on_the_receive_rate() {
    let (mut scene, [_, sibling, _], phone) = scene();
    scene.record().plan.not_yet = 1.0;
    scene.record().plan.targets = vec![sibling.0.into()];
    call(&scene, phone, |turn, _| turn.set_receive_rate(Some(200))).unwrap();
    run(&mut scene, 20 * SECOND);
    assert!(scene.record().phone(phone).unechoed > 2000);
}

#[test]
fn a_connection_that_chooses_its_own_gateway_does_not_leave_by_an_earlier_invitation() {
    // Stops after so many events, or at the one in which the phone leaves, and says after how many.
    let play = |events_max: u64| {
        let (mut scene, [source, sibling, _], phone) = scene();
        scene.balancer.borrow_mut().pool = vec![sibling];
        let mut events = 0;
        let has_stopped = scene.site.run_to_event(20 * SECOND, |world| {
            events += 1;
            events == events_max || world[source].count(Metric::ClusterMovesSent) > 0
        });
        assert_eq!(has_stopped, Ok(true));
        (scene, phone, events)
    };
    let (.., departure) = play(u64::MAX);
    for events_before in 1..=4 {
        let (mut scene, phone, _) = play(departure - events_before);
        let chosen = call(&scene, phone, |turn, host| turn.move_to_gateway(host.0.into())).unwrap();
        run(&mut scene, SECOND);
        assert_eq!(scene.holder(phone), Some(chosen));
    }
}
