//! Rooms while gateways start.

use crate::groups::{endings, heard, room};
use moorline_core::{Metric, Micros};
use moorline_sim::cluster::groups::{Plan, Scene};
use moorline_sim::world::{Costs, HostId, MS, SECOND};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rayon::prelude::*;
use std::collections::BTreeMap;

/// Each gateway gets a phone as it starts. Returns how many members were lost before their gateway was first in, and after.
fn first_start(seed: u64, gateways: u16, period: Micros) -> [u64; 2] {
    let mut scene = Scene::new(seed, gateways, 1, 1 << 30);
    let mut order = scene.gateways.clone();
    order.shuffle(&mut StdRng::seed_from_u64(seed));
    order.iter().for_each(|&host| scene.kill(host));
    scene.record().plan = Plan { rooms: (0..100).collect(), streams: 3, ..Plan::default() };
    let mut early = BTreeMap::new();
    let mut pass = |scene: &mut Scene, span: Micros| {
        for _ in 0..span.div_ceil(10 * MS) {
            scene.run_for(10 * MS).unwrap();
            let is_new = |host: &&HostId| scene.site.view(**host).is_none() && scene.site.terms_ended(**host) == 0;
            for &host in scene.gateways.iter().filter(is_new) {
                early.insert(host, scene.site.world[host].count(Metric::ClusterMembersLost));
            }
        }
    };
    for (index, &host) in order.iter().enumerate() {
        scene.restart(host);
        scene.set_pool(order[..=index].to_vec());
        scene.dial_through(host);
        pass(&mut scene, period / u64::from(gateways));
    }
    pass(&mut scene, 5 * SECOND);
    scene.settle().unwrap();
    let early = early.values().sum();
    [early, scene.count(Metric::ClusterMembersLost) - early]
}

#[test]
fn a_first_start_loses_no_member_unless_the_cluster_takes_six_seconds_to_form() {
    let cases = [8, 16, 40].map(|gateways| [2, 3, 10].map(|period_s| (gateways, period_s))).concat();
    cases.into_par_iter().for_each(|(gateways, period_s)| {
        let lost @ [early, late] = first_start(2, gateways, period_s * SECOND);
        assert!(late == 0 && (early == 0 || period_s > 6), "{gateways} gateways in {period_s} s lost {lost:?}");
    });
}

/// Its gateway cannot tell a sibling that has yet to start from a cut, in which it owes code 3 within 7 s.
#[test]
#[should_panic(expected = "early members got code 3")]
fn nor_does_one_that_takes_ten_seconds() {
    assert_eq!(first_start(2, 8, 10 * SECOND), [0, 0], "early members got code 3");
}

fn dial_a_slow_gateway(seed: u64, slowdown: u64) {
    const COUNT: u16 = 50;
    let mut scene = Scene::new(seed, COUNT, 1, 1 << 30);
    let hosts = scene.gateways.clone();
    let slow = &mut scene.site.world[hosts[20]];
    (slow.costs, slow.slowdown) = (Costs::GATEWAY, slowdown);
    scene.record().plan = Plan { rooms: (0..200).collect(), streams: 3, ..Plan::default() };
    scene.set_pool(hosts[..8].to_vec());
    assert!(scene.run_until(10 * SECOND, |it| it.site.are_the_cluster(&hosts)).unwrap());
    (0..10).for_each(|_| _ = scene.dial());
    scene.run_for(5 * SECOND).unwrap();
    let failed: u64 = hosts.iter().map(|&host| crate::events(&scene.site, host, "a dial failed")).sum();
    let [links, lost] = [Metric::ClusterLinks, Metric::ClusterMembersLost].map(|it| scene.count(it));
    assert_eq!(lost, 0, "members were lost with seed {seed}");
    assert_eq!((links, failed), ((COUNT * (COUNT - 1)).into(), 0), "seed {seed}, {slowdown} times as slow");
}

#[test]
fn a_slow_gateway_that_everybody_dials_at_once_gets_its_links_and_costs_no_member() {
    [100, 300].into_par_iter().for_each(|slowdown| dial_a_slow_gateway(1, slowdown));
}

/// About one seed in ten shows it: journal/bugs/dials-bury-a-slow-gateway.md.
#[test]
#[should_panic(expected = "300 times as slow")]
fn nor_does_its_own_lateness_ever_fail_a_dial() {
    (11..70).for_each(|seed| dial_a_slow_gateway(seed, 300));
}

#[test]
fn a_first_start_whose_gateways_come_up_far_apart_loses_no_member_of_a_gateway_that_is_in() {
    [3, 8, 12].into_par_iter().for_each(|gateways| {
        let [early, late] = first_start(3, gateways, 11 * SECOND * u64::from(gateways));
        assert!(late == 0 && early > 0, "{gateways} gateways lost {early} before they were in, and {late} after");
    });
}

#[test]
fn a_room_whose_home_is_killed_and_restarts_works_again_within_two_seconds() {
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
