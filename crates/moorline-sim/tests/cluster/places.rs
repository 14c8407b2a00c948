//! A connection leaves only for a place that its target has granted, and its source keeps its own until the answer.

use super::moves::{ask_for, assert_served, run, send_to};
use moorline_core::driver::{EndpointSetup, Load};
use moorline_core::tls::crypto_provider;
use moorline_core::{Dial, Handler, Metric, Service, StreamId, Turn};
use moorline_sim::cluster::Site;
use moorline_sim::cluster::moves::{FLEET, Scene};
use moorline_sim::world::{Credentials, HostId, MS, SECOND};
use rustls::server::WebPkiClientVerifier;
use std::sync::Arc;
use std::time::Duration;

/// Three gateways that are in, and so many phones on the first.
pub fn scene_with(phones: usize, adjust: impl Fn(usize, &mut EndpointSetup)) -> (Scene, [HostId; 3], Vec<HostId>) {
    let mut scene = Scene::new(1, 3, 2);
    let gateways: [HostId; 3] = scene.gateways[..].try_into().unwrap();
    (0..3).for_each(|index| scene.restart(gateways[index], |setup| adjust(index, setup)));
    scene.balancer.borrow_mut().pool = vec![gateways[0]];
    run(&mut scene, 3 * SECOND);
    let phones = Vec::from_iter((0..phones).map(|_| scene.dial()));
    run(&mut scene, SECOND);
    phones.iter().for_each(|&phone| assert_eq!(scene.holder(phone), Some(gateways[0])));
    (scene, gateways, phones)
}

fn limits(limits: [u32; 3]) -> impl Fn(usize, &mut EndpointSetup) {
    move |index, setup| setup.config.connections_max = limits[index]
}

#[test]
fn a_full_source_keeps_the_place_of_a_connection_that_is_refused() {
    let (mut scene, [source, target, _], phones) = scene_with(1, limits([1, 100, 100]));
    scene.record().plan.refusals = 1.0;
    send_to(&mut scene, source, target);
    scene.site.world[target].paused = true;
    scene.dial();
    run(&mut scene, 200 * MS);
    scene.site.world[target].paused = false;
    assert_served(&mut scene, phones[0], source);
    assert_eq!([Metric::ClusterMovesRefused, Metric::ClusterMovesLost].map(|it| scene.count(it)), [1, 0]);
}

fn evacuate(scene: &Scene, gateway: HostId, deadline_s: u64) {
    scene.site.world[gateway].endpoint.evacuate(100, Duration::from_secs(deadline_s), 0);
}

fn make_busy(scene: &mut Scene, gateway: HostId) {
    let load = Load { busy_permille: 900, ..Default::default() };
    scene.site.world[gateway].partitions().for_each(|partition| partition.set_load(load));
}

fn held_by(scene: &Scene, phones: &[HostId], gateway: HostId) -> usize {
    phones.iter().filter(|&&phone| scene.holder(phone) == Some(gateway)).count()
}

#[test]
fn no_connection_follows_its_packets_to_a_gateway_that_has_no_room() {
    for (is_overloaded, room) in [(false, 3), (true, 0)] {
        let (mut scene, [source, target, _], phones) = scene_with(20, limits([100, 3, 100]));
        scene.record().plan.overloaded.extend(is_overloaded.then_some(target));
        scene.balancer.borrow_mut().pool = vec![target];
        run(&mut scene, 5 * SECOND);
        assert_eq!([Metric::ClusterMovesSent, Metric::ClusterMovesRefused].map(|it| scene.count(it)), [room, 0]);
        assert_eq!(held_by(&scene, &phones, source), 20 - room as usize);
    }
}

#[test]
fn moves_stop_at_the_limit_of_the_targets_workers() {
    let adjust = |index: usize, setup: &mut EndpointSetup| setup.config.connections_per_worker_max = [50, 2, 50][index];
    let (mut scene, [source, target, _], phones) = scene_with(20, adjust);
    scene.balancer.borrow_mut().pool = vec![target];
    run(&mut scene, 5 * SECOND);
    assert_eq!([source, target].map(|it| held_by(&scene, &phones, it)), [16, 4]);
}

#[test]
fn a_newcomer_does_not_get_a_place_that_has_been_granted() {
    let (mut scene, [source, target, _], phones) = scene_with(1, limits([100, 1, 100]));
    _ = scene.site.cluster(source).link(target.0.into());
    scene.site.wires.borrow_mut().faults.insert((source, target), Some(100 * MS));
    send_to(&mut scene, source, target);
    scene.balancer.borrow_mut().pool = vec![target];
    scene.dial();
    assert_served(&mut scene, phones[0], target);
}

#[test]
fn a_place_that_is_not_used_is_free_again_even_if_its_source_dies() {
    for dies in [false, true] {
        let (mut scene, [source, target, _], _) = scene_with(1, limits([100, 1, 100]));
        scene.record().plan.not_yet = 1.0;
        if dies {
            scene.site.wires.borrow_mut().faults.insert((target, source), Some(500 * MS));
        }
        ask_for(&mut scene, target);
        if dies {
            scene.site.kill(source);
            run(&mut scene, 1500 * MS);
        } else {
            ask_for(&mut scene, source);
        }
        scene.record().plan.targets.clear();
        scene.balancer.borrow_mut().pool = vec![target];
        let newcomer = scene.dial();
        assert_served(&mut scene, newcomer, target);
    }
}

#[test]
fn a_connection_that_is_refused_again_and_again_follows_its_packets_ever_more_seldom() {
    let (mut scene, [source, target, _], phones) = scene_with(1, |_, _| {});
    scene.record().plan.refusals = 1.0;
    scene.balancer.borrow_mut().pool = vec![target];
    run(&mut scene, 30 * SECOND);
    assert!((1..=4).contains(&scene.count(Metric::ClusterMovesRefused)));
    assert_served(&mut scene, phones[0], source);
}

#[test]
fn a_target_adopts_nobody_whose_dial_it_would_refuse() {
    for wants_certificates in [false, true] {
        let (mut scene, [source, target, _], phones) = scene_with(1, |index, setup| {
            if wants_certificates && index == 1 {
                let root = rcgen::generate_simple_self_signed(["root".into()]).unwrap().cert.der().clone();
                let tls = Site::credentials().server().require_client_certificates(vec![root]);
                setup.server.as_mut().unwrap().0 = tls.build().unwrap();
            }
        });
        scene.record().plan.closed.extend((!wants_certificates).then_some(target));
        send_to(&mut scene, source, target);
        assert_served(&mut scene, phones[0], source);
    }
}

#[test]
fn an_evacuation_takes_the_busier_sibling_if_the_other_is_full_or_refuses_or_is_cut_off() {
    for trouble in ["full", "refuses", "cut"] {
        let (mut scene, [leaving, idle, busy], phones) =
            scene_with(60, limits([100, if trouble == "full" { 1 } else { 100 }, 100]));
        scene.record().plan.is_quiet = true;
        make_busy(&mut scene, busy);
        match trouble {
            "refuses" => scene.record().plan.closed.push(idle),
            "cut" => scene.site.wires.borrow_mut().cut(&[leaving], &[idle]),
            _ => {}
        }
        evacuate(&scene, leaving, 4);
        run(&mut scene, 1900 * MS);
        assert_eq!(held_by(&scene, &phones, idle) + held_by(&scene, &phones, busy), 60, "the other is {trouble}");
    }
}

#[test]
fn an_evacuation_lets_a_connection_rest_that_every_sibling_refuses() {
    let (mut scene, [leaving, ..], _) = scene_with(5, |_, _| {});
    scene.record().plan.refusals = 1.0;
    evacuate(&scene, leaving, 60);
    run(&mut scene, 10 * SECOND);
    let refused = scene.count(Metric::ClusterMovesRefused);
    assert!((5 * 10..=5 * 22).contains(&refused), "five connections were refused {refused} times");
}

#[test]
fn an_evacuation_whose_siblings_are_all_full_drains_without_waiting_for_half_time() {
    let (mut scene, [leaving, others @ ..], _) = scene_with(5, |_, _| {});
    scene.record().plan.overloaded = others.into();
    evacuate(&scene, leaving, 60);
    run(&mut scene, 3500 * MS);
    assert!(!scene.site.world[leaving].endpoint.is_accepting());
    assert_eq!(scene.count(Metric::ClusterMovesSent), 0);
}

#[test]
fn an_evacuation_moves_the_phones_that_come_behind_many_that_cannot_move() {
    struct Idle;
    impl Handler for Idle {
        fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
            data.len()
        }
    }
    let mut scene = Scene::new(1, 3, 1);
    let leaving = scene.gateways[0];
    scene.restart(leaving, |setup| {
        setup.taps = None;
        let service = &mut setup.server.as_mut().unwrap().1;
        *service = Arc::new(ByAddress(service.clone()));
    });
    /// The scene follows only those that dial the fleet.
    struct ByAddress(Arc<dyn Service>);
    impl Service for ByAddress {
        fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
            if turn.route().local == Some(FLEET.ip()) { self.0.accept(turn) } else { Box::new(Idle) }
        }

        fn restore_unanswered(&self) -> Option<moorline_core::Restore<'_>> {
            self.0.restore_unanswered()
        }
    }
    scene.balancer.borrow_mut().pool = vec![leaving];
    run(&mut scene, 3 * SECOND);
    let (crowd, tls) =
        (scene.site.world.add_host(EndpointSetup::new(1)), Site::credentials().client().build().unwrap());
    for _ in 0..900 {
        let dial = Dial::new(tls.clone(), leaving.address(), Credentials::NAME);
        scene.site.world[crowd].endpoint.dial(dial, Box::new(Idle)).unwrap();
        run(&mut scene, MS);
    }
    let phone = scene.dial();
    run(&mut scene, SECOND);
    assert_eq!(scene.site.world[leaving].endpoint.connections(), 901);
    scene.gateways.clone().into_iter().for_each(|gateway| make_busy(&mut scene, gateway));
    evacuate(&scene, leaving, 25);
    for _ in 0..500 {
        scene.gateways.clone().into_iter().for_each(|gateway| make_busy(&mut scene, gateway));
        run(&mut scene, 10 * MS);
    }
    assert!(scene.holder(phone).is_some_and(|holder| holder != leaving));
}

#[test]
fn no_more_than_64_records_are_sent_to_a_target_that_has_died() {
    let (mut scene, [source, target, _], _) = scene_with(200, |_, _| {});
    scene.site.wires.borrow_mut().faults.insert((target, source), Some(MS));
    scene.site.world[target].paused = true;
    ask_for(&mut scene, target);
    scene.record().plan.is_quiet = true;
    scene.site.world[target].paused = false;
    assert_eq!(scene.site.run_to_event(2 * SECOND, |world| world[source].endpoint.owed().moves == 64), Ok(true));
    scene.site.kill(target);
    let adopted = scene.count(Metric::ClusterMovesAdopted);
    run(&mut scene, 5 * SECOND);
    let sent = scene.count(Metric::ClusterMovesSent);
    assert!(sent <= adopted + 64, "{sent} were sent");
}

#[test]
fn a_member_with_no_shared_address_does_not_hold_an_evacuation_up() {
    let (mut scene, [leaving, game_server, _], _) = scene_with(0, |index, setup| {
        if index == 1 {
            setup.cluster.as_mut().unwrap().shared_addresses.clear();
        }
    });
    assert!(scene.site.cluster(leaving).link(game_server.0.into()).is_ok());
    evacuate(&scene, leaving, 25);
    run(&mut scene, 2 * SECOND);
    assert!(scene.site.world[leaving].partitions().all(|partition| partition.is_finished()));
}

#[test]
fn no_connection_moves_to_a_machine_that_lacks_its_shared_address() {
    let (mut scene, [leaving, _, last], phones) = scene_with(20, |index, setup| {
        if index == 1 {
            setup.cluster.as_mut().unwrap().is_local = |_| false;
        }
    });
    make_busy(&mut scene, last);
    evacuate(&scene, leaving, 25);
    run(&mut scene, SECOND);
    assert_eq!((held_by(&scene, &phones, last), scene.count(Metric::ClusterMovesSent)), (20, 20));
}

#[test]
fn an_evacuation_does_not_wait_for_the_gateway_that_a_handler_has_just_chosen() {
    let (mut scene, [leaving, full, last], phones) = scene_with(1, |_, _| {});
    scene.record().plan.overloaded.push(full);
    ask_for(&mut scene, full);
    evacuate(&scene, leaving, 25);
    run(&mut scene, SECOND);
    assert_eq!(scene.holder(phones[0]), Some(last));
}

/// Whether a phone moves to a gateway that trusts the root of its certificate, or only another root.
fn moves_with_certificate(is_trusted: bool, has_own_verifier: bool) -> bool {
    let [own, other] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["phone".into()]).unwrap());
    let (mut scene, [_, target, _], _) = scene_with(0, |index, setup| {
        let root = if index == 0 || is_trusted { own.cert.der().clone() } else { other.cert.der().clone() };
        let tls = if has_own_verifier {
            let mut roots = rustls::RootCertStore::empty();
            roots.add(root).unwrap();
            let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), crypto_provider().into());
            Site::credentials().server().client_verifier(verifier.build().unwrap())
        } else {
            Site::credentials().server().require_client_certificates(vec![root])
        };
        setup.server.as_mut().unwrap().0 = tls.build().unwrap();
    });
    let (chain, key) = (vec![own.cert.der().clone()], own.signing_key.serialize_der().try_into().unwrap());
    let phone = scene.dial_with(Site::credentials().client().client_certificate(chain, key).build().unwrap());
    run(&mut scene, SECOND);
    ask_for(&mut scene, target);
    scene.record().plan.targets.clear();
    run(&mut scene, SECOND);
    scene.holder(phone).expect("it is served") == target
}

#[test]
fn a_client_certificate_must_lead_to_one_of_the_targets_roots() {
    assert_eq!([true, false].map(|is_trusted| moves_with_certificate(is_trusted, false)), [true, false]);
    assert!(moves_with_certificate(true, true));
}

#[test]
fn a_client_certificate_must_pass_the_targets_own_verifier() {
    assert!(!moves_with_certificate(false, true), "its verifier was not asked");
}
