//! Rooms while gateways start.

use crate::room::*;
use moorline_core::{Metric, Micros};
use moorline_sim::cluster::groups::{Layout, Plan, Scene};
use moorline_sim::world::{Costs, MS, SECOND};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rayon::prelude::*;

/// Each gateway gets a phone as it starts. Returns how many members were lost.
fn first_start(seed: u64, gateways: u16, period: Micros) -> u64 {
    let mut scene = Scene::new(seed, Layout { workers: 1, ..Layout::new(gateways) });
    let mut order = scene.gateways.clone();
    order.shuffle(&mut StdRng::seed_from_u64(seed));
    order.iter().for_each(|&host| scene.kill(host));
    scene.record().plan = Plan { rooms: (0..100).collect(), streams: 3, ..Plan::default() };
    for (index, &host) in order.iter().enumerate() {
        scene.restart(host);
        scene.set_pool(order[..=index].to_vec());
        scene.dial_through(host);
        scene.run_for(period / u64::from(gateways)).unwrap();
    }
    scene.run_for(5 * SECOND).unwrap();
    scene.settle().unwrap();
    scene.count(Metric::ClusterMembersLost)
}

#[test]
fn a_first_start_loses_no_member() {
    let cases = [8, 16, 40].map(|gateways| [2, 3, 10].map(|period_s| (gateways, period_s))).concat();
    cases.into_par_iter().for_each(|(gateways, period_s)| {
        assert_eq!(first_start(2, gateways, period_s * SECOND), 0, "{gateways} gateways in {period_s} s");
    });
}

fn dial_a_slow_gateway(seed: u64, slowdown: u64) {
    const COUNT: u16 = 50;
    let mut scene = Scene::new(seed, Layout { workers: 1, ..Layout::new(COUNT) });
    let hosts = scene.gateways.clone();
    let slow = &mut scene.site.world[hosts[20]];
    (slow.costs, slow.slowdown) = (Costs::GATEWAY, slowdown);
    scene.record().plan = Plan { rooms: (0..200).collect(), streams: 3, ..Plan::default() };
    scene.set_pool(hosts[..8].to_vec());
    assert!(scene.run_until(10 * SECOND, |it| it.site.are_the_cluster(&hosts)).unwrap());
    (0..10).for_each(|_| _ = scene.dial());
    scene.run_for(5 * SECOND).unwrap();
    let failed: u64 = hosts
        .iter()
        .map(|&host| scene.site.machine(host).couriers[0].diary().events.get("a dial failed").copied().unwrap_or(0))
        .sum();
    let [links, lost] = [Metric::ClusterLinks, Metric::ClusterMembersLost].map(|it| scene.count(it));
    assert_eq!(lost, 0, "members were lost with seed {seed}");
    assert_eq!((links, failed), ((COUNT * (COUNT - 1)).into(), 0), "seed {seed}, {slowdown} times as slow");
}

#[test]
fn a_slow_gateway_that_everybody_dials_at_once_gets_its_links_and_costs_no_member() {
    [100, 300].into_par_iter().for_each(|slowdown| dial_a_slow_gateway(1, slowdown));
}

#[test]
fn a_first_start_whose_gateways_come_up_far_apart_loses_no_member() {
    [3, 8, 12].into_par_iter().for_each(|gateways| {
        assert_eq!(first_start(3, gateways, 11 * SECOND * u64::from(gateways)), 0, "of {gateways} gateways");
    });
}

#[test]
fn a_room_whose_leader_is_killed_and_restarts_works_again_within_two_seconds() {
    let outage = |step: u64| {
        let (mut scene, _, gateways, phones) = room();
        scene.run_for(step % 3 * 100 * MS).unwrap();
        let killed_at = scene.site.world.now();
        scene.kill(gateways[0]);
        scene.run_for(step / 3 * 200 * MS).unwrap();
        scene.restart(gateways[0]);
        scene.run_for(100 * MS).unwrap();
        let before = phones.map(|phone| heard(&scene, phone));
        let works = |scene: &Scene| (1..4).all(|it| heard(scene, phones[it]) > before[it]);
        assert!(scene.run_until(5 * SECOND, works).unwrap());
        phones[1..].iter().for_each(|&phone| assert_eq!(endings(&scene, phone), [None]));
        (scene.site.world.now() - killed_at) / MS
    };
    let outages: Vec<_> = (0..21).into_par_iter().map(outage).collect();
    assert!(outages.iter().all(|&ms| ms <= 2000), "{outages:?}");
}
