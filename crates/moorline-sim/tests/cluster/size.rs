//! What a large cluster costs.

use crate::moves::run;
use moorline_core::Metric;
use moorline_sim::cluster::moves::Scene;
use moorline_sim::world::SECOND;

/// For each pair of gateways, the links that a cold start dials and the bytes that they carry.
fn cold_start(gateways: u16) -> (f64, f64) {
    let mut scene = Scene::new(1, gateways, 1);
    run(&mut scene, 3 * SECOND);
    let ends = u64::from(gateways) * u64::from(gateways - 1);
    assert_eq!(scene.count(Metric::ClusterLinks), ends);
    let per_end = |metric| scene.count(metric) as f64 / ends as f64;
    (per_end(Metric::ClusterLinkHandshakes), 2.0 * per_end(Metric::ClusterLinkBytesSent))
}

#[test]
fn a_cold_start_costs_each_pair_of_gateways_about_one_link_and_a_few_packets() {
    let (links, bytes) = cold_start(80);
    assert!(links < 1.3 && bytes < 12_000.0, "{links} links and {bytes} bytes");
}
