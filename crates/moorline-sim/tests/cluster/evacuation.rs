//! Gateways that leave, and connections that follow their packets.

use super::moves::{ask_for, assert_served, enter_tunnel, run, scene};
use moorline_core::driver::Load;
use moorline_core::{ConnectionError, Metric};
use moorline_sim::cluster::moves::{FLEET, Scene};
use moorline_sim::world::{Datagram, HostId, MS, SECOND, World};
use std::time::Duration;

fn evacuate(scene: &Scene, gateway: HostId, deadline_s: u64) {
    scene.site.world[gateway].endpoint.evacuate(100, Duration::from_secs(deadline_s), 7);
}

fn is_evacuating(scene: &Scene, gateway: HostId) -> bool {
    scene.site.world[gateway].endpoint.is_evacuating()
}

fn is_drained(scene: &Scene, phone: HostId) -> bool {
    matches!(scene.record().phone(phone).end, Some(ConnectionError::PeerClosed { code: 7, .. }))
}

#[test]
fn a_gateway_moves_newcomers_too_and_forwards_until_the_balancer_has_dropped_it() {
    let (mut scene, [leaving, _, last], early) = scene();
    evacuate(&scene, leaving, 25);
    run(&mut scene, 4 * SECOND);
    let late = scene.dial();
    run(&mut scene, SECOND);
    assert_eq!(scene.site.world[leaving].endpoint.connections(), 0);
    assert!(is_evacuating(&scene, leaving));

    scene.balancer.borrow_mut().pool = vec![last];
    run(&mut scene, 1100 * MS);
    assert!(!is_evacuating(&scene, leaving));
    scene.site.kill(leaving);
    run(&mut scene, 8 * SECOND);
    [early, late].into_iter().for_each(|phone| assert_served(&mut scene, phone, last));
}

#[test]
fn a_balancer_that_never_drops_it_holds_it_only_until_the_deadline() {
    let (mut scene, [leaving, ..], phone) = scene();
    evacuate(&scene, leaving, 4);
    run(&mut scene, 3900 * MS);
    assert!(is_evacuating(&scene, leaving));
    run(&mut scene, 200 * MS);
    assert!(!is_evacuating(&scene, leaving));
    assert_eq!(scene.record().phone(phone).end, None);
}

#[test]
fn a_phone_in_a_tunnel_is_found_by_any_sibling_after_its_gateway_has_gone_for_good() {
    let (mut scene, [leaving, one, other], phone) = scene();
    enter_tunnel(&mut scene, phone);
    evacuate(&scene, leaving, 25);
    run(&mut scene, 200 * MS);
    assert_eq!(scene.site.world[leaving].endpoint.connections(), 0);
    scene.site.kill(leaving);
    let holder = scene.holder(phone).unwrap();
    ask_for(&mut scene, holder);
    scene.balancer.borrow_mut().pool = vec![if holder == one { other } else { one }];
    run(&mut scene, 2 * SECOND);
    // The holder's own probes would also mend it, so first see that a packet with the old ID gets there.
    let id = scene.record().phone(phone).ids.first().unwrap().clone();
    let (before, via) =
        (scene.site.world[holder].count(Metric::DroppedUndecryptable), Some(scene.balancer.borrow().pool[0]));
    let datagram = Datagram::new((HostId(250).ip(0, 1), 999).into(), FLEET, [&[0x40], &id[..], &[0; 32]].concat());
    scene.site.world.inject(0, Datagram { via, ..datagram });
    run(&mut scene, 20 * MS);
    assert_eq!(scene.site.world[holder].count(Metric::DroppedUndecryptable), before + 1);
    assert_served(&mut scene, phone, holder);
}

#[test]
fn what_cannot_move_is_served_until_half_time_and_then_drained() {
    let (mut scene, [leaving, ..], phone) = scene();
    scene.record().plan.not_yet = 1.0;
    evacuate(&scene, leaving, 10);
    run(&mut scene, 4900 * MS);
    assert!(scene.site.world[leaving].endpoint.is_accepting());
    run(&mut scene, 200 * MS);
    assert!(!scene.site.world[leaving].endpoint.is_accepting());
    run(&mut scene, 5 * SECOND);
    assert!(is_drained(&scene, phone) && !is_evacuating(&scene, leaving));
}

#[test]
fn a_fleet_that_leaves_all_at_once_drains_without_waiting_for_half_time() {
    let (mut scene, gateways, phone) = scene();
    gateways.into_iter().for_each(|gateway| evacuate(&scene, gateway, 20));
    run(&mut scene, 3500 * MS);
    assert!(gateways.iter().all(|&gateway| !scene.site.world[gateway].endpoint.is_accepting()));
    run(&mut scene, 17 * SECOND);
    assert!(is_drained(&scene, phone));
}

#[test]
fn connections_follow_their_packets_once_unless_their_handlers_have_placed_them() {
    let (mut scene, [first, _, new], placed) = scene();
    ask_for(&mut scene, first);
    scene.record().plan.targets.clear();
    (0..10).for_each(|_| _ = scene.dial());
    run(&mut scene, SECOND);
    scene.balancer.borrow_mut().pool = vec![new];
    run(&mut scene, 8 * SECOND);
    assert_eq!(scene.site.world[new].endpoint.connections(), 10);
    assert_eq!(scene.count(Metric::ClusterMovesSent), 10);
    assert_served(&mut scene, placed, first);
}

#[test]
fn an_evacuation_is_only_as_quick_as_its_deadline_needs_while_either_end_is_busy() {
    let moved_in_100_ms = |busy: &[usize], deadline_ms| {
        let (mut scene, gateways, _) = scene();
        (0..99).for_each(|_| _ = scene.dial());
        scene.record().plan.is_quiet = true;
        run(&mut scene, SECOND);
        for &index in busy {
            let load = Load { busy_permille: 900, ..Load::default() };
            scene.site.world[gateways[index]].partitions().for_each(|partition| partition.set_load(load));
        }
        scene.site.world[gateways[0]].endpoint.evacuate(100, Duration::from_millis(deadline_ms), 7);
        run(&mut scene, 100 * MS);
        scene.count(Metric::ClusterMovesAdopted)
    };
    assert_eq!(moved_in_100_ms(&[], 25_000), 100);
    for busy in [&[0][..], &[1, 2]] {
        assert!((40..=60).contains(&moved_in_100_ms(busy, 25_000)));
        assert_eq!(moved_in_100_ms(busy, 240), 100);
    }
}

#[test]
fn packets_that_are_forwarded_together_share_datagrams() {
    let (mut scene, [owner, forwarder, _], phone) = scene();
    (0..60).for_each(|_| _ = scene.dial());
    ask_for(&mut scene, owner);
    scene.balancer.borrow_mut().pool = vec![forwarder];
    scene.site.world[forwarder].paused = true;
    run(&mut scene, 100 * MS);
    scene.site.world[forwarder].paused = false;
    let before = scene.site.world[owner].count(Metric::DatagramsReceived);
    run(&mut scene, 5 * MS);
    let [received, opened] =
        [Metric::DatagramsReceived, Metric::EnvelopesOpened].map(|metric| scene.site.world[owner].count(metric));
    assert!(received - before + 30 < opened, "{} datagrams for {opened}", received - before);
    assert_served(&mut scene, phone, owner);
    assert_eq!([Metric::EnvelopesForged, Metric::FerriedUnproved].map(|metric| scene.count(metric)), [0, 0]);
    assert_eq!(scene.count(Metric::EnvelopesOpened), scene.count(Metric::Forwarded));
}

#[test]
fn no_connection_moves_to_a_gateway_on_another_port() {
    let (mut scene, [leaving, odd, last], phone) = scene();
    scene.restart(odd, |setup| setup.cluster.as_mut().unwrap().shared_port += 1);
    run(&mut scene, 4 * SECOND);
    assert!(scene.site.are_the_cluster(&scene.gateways));
    ask_for(&mut scene, odd);
    scene.balancer.borrow_mut().pool = vec![odd];
    evacuate(&scene, leaving, 25);
    run(&mut scene, 8 * SECOND);
    assert_served(&mut scene, phone, last);
    assert_eq!(scene.count(Metric::ClusterMovesSent), 1);
}

#[test]
fn connections_of_many_megabytes_move_only_in_an_evacuation_even_if_a_link_ends_amid_one() {
    let (mut scene, [leaving, one, last], first) = scene();
    let phones = [first, scene.dial(), scene.dial()];
    scene.record().plan.ballast = 5 << 20;
    ask_for(&mut scene, last);
    assert_eq!(scene.count(Metric::ClusterMovesSent), 0);
    [one, leaving].into_iter().for_each(|gateway| evacuate(&scene, gateway, 25));
    let is_under_way = |world: &World| world[leaving].count(Metric::ClusterLinkBytesSent) > 1 << 20;
    assert_eq!(scene.site.run_to_event(2 * SECOND, is_under_way), Ok(true));
    scene.site.cluster(leaving).link(last.0.into()).unwrap().abort();
    run(&mut scene, 3 * SECOND);
    assert!(scene.count(Metric::ClusterMovesRefused) > 0);
    phones.into_iter().for_each(|phone| assert_served(&mut scene, phone, last));
}

fn crowd_with_loads(loads: [u32; 3]) -> (Scene, [HostId; 3]) {
    let (mut scene, gateways, _) = scene();
    (0..59).for_each(|_| _ = scene.dial());
    run(&mut scene, SECOND);
    for (gateway, busy_permille) in gateways.into_iter().zip(loads) {
        scene.site.world[gateway].partitions().for_each(|it| it.set_load(Load { busy_permille, ..Load::default() }));
    }
    (scene, gateways)
}

/// Each packet draws a lot, so in about one start of 25 a phone has yet to win after 10 s. One in every start is no chance.
#[test]
fn connections_follow_their_packets_to_a_full_gateway_only_from_one_that_is_as_full() {
    const STARTS: u64 = 3;
    let play = |source, start, moved| {
        let (mut scene, [_, full, _]) = crowd_with_loads([source, 950, 0]);
        run(&mut scene, start * 137 * MS);
        scene.balancer.borrow_mut().pool = vec![full];
        run(&mut scene, 10 * SECOND);
        let early = scene.site.world[full].endpoint.connections();
        run(&mut scene, 20 * SECOND);
        assert_eq!(scene.site.world[full].endpoint.connections(), moved);
        assert_eq!([Metric::ClusterMovesSent, Metric::ClusterMovesRefused].map(|it| scene.count(it)), [moved, 0]);
        (moved - early, scene.count(Metric::Forwarded))
    };
    play(700, 0, 0);
    let (late, forwarded): (Vec<_>, Vec<_>) = (0..STARTS).map(|start| play(950, start, 60)).unzip();
    assert!(late.iter().sum::<u64>() < STARTS, "{late:?} were left after 10 s");
    // docs/cluster.md says about 16 for each. This is four deviations above the mean.
    assert!(forwarded.iter().sum::<u64>() <= STARTS * 60 * 22, "{forwarded:?} were forwarded");
}

#[test]
fn an_evacuation_prefers_the_less_busy_sibling() {
    let (mut scene, [leaving, _, spare]) = crowd_with_loads([800, 950, 700]);
    evacuate(&scene, leaving, 25);
    run(&mut scene, SECOND);
    assert!(scene.site.world[spare].endpoint.connections() >= 48);
}

#[test]
fn a_gateway_refuses_a_record_that_its_memory_budget_has_no_room_for() {
    let (mut scene, [leaving, small, last], phone) = scene();
    scene.restart(small, |setup| setup.config.memory_budget = 1 << 20);
    run(&mut scene, 4 * SECOND);
    let phones = [phone, scene.dial(), scene.dial(), scene.dial(), scene.dial()];
    run(&mut scene, SECOND);
    scene.record().plan.ballast = 2 << 20;
    evacuate(&scene, leaving, 25);
    run(&mut scene, 3 * SECOND);
    phones.into_iter().for_each(|phone| assert_served(&mut scene, phone, last));
}

#[test]
fn a_bystander_does_not_send_a_phones_packets_to_where_its_connection_once_was() {
    let mut scene = Scene::new(1, 5, 2);
    let [issuer, first, second, bystander, _] = scene.gateways[..] else { unreachable!() };
    scene.balancer.borrow_mut().pool = vec![issuer];
    run(&mut scene, 3 * SECOND);
    let phone = scene.dial();
    run(&mut scene, SECOND);
    enter_tunnel(&mut scene, phone);
    [bystander, first, second].into_iter().for_each(|next| ask_for(&mut scene, next));
    scene.restart(first, |_| {});
    run(&mut scene, 2500 * MS);
    let id = scene.record().phone(phone).ids.first().unwrap().clone();
    scene.site.world.run_for(20 * MS);
    let before = scene.site.world[second].count(Metric::DroppedUndecryptable);
    let datagram = Datagram::new((HostId(250).ip(0, 1), 999).into(), FLEET, [&[0x40], &id[..], &[0; 32]].concat());
    scene.site.world.inject(0, Datagram { via: Some(bystander), ..datagram });
    scene.site.world.run_for(20 * MS);
    assert_eq!(scene.site.world[second].count(Metric::DroppedUndecryptable), before + 1);
}
