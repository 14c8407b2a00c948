//! A connection leaves only for a place that its target has granted, and its source keeps its own until the answer.

use crate::moves::{assert_served, run, send_to};
use moorline_core::Metric;
use moorline_core::driver::EndpointSetup;
use moorline_sim::cluster::moves::Scene;
use moorline_sim::world::{HostId, MS, SECOND};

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
