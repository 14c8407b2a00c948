//! A phone whose packets come to a gateway that cannot serve it.

use crate::moves::run;
use moorline_core::ConnectionError;
use moorline_core::keys::Identity;
use moorline_sim::cluster::moves::Scene;
use moorline_sim::world::SECOND;

/// The second has the same as a restart of the first, which must reset (P2).
#[test]
#[should_panic(expected = "its twin has reset it")]
fn two_gateways_with_one_number_do_not_reset_each_others_phones() {
    let mut scene = Scene::new(1, 2, 1);
    for host in scene.gateways.clone() {
        scene.restart(host, |setup| (setup.cluster, setup.identity) = (None, Identity::Numbered(0)));
    }
    let phone = scene.dial();
    run(&mut scene, SECOND);
    assert!(scene.holder(phone).is_some());
    scene.balancer.borrow_mut().salt += 1;
    run(&mut scene, SECOND);
    assert_ne!(scene.record().phone(phone).end, Some(ConnectionError::Reset), "its twin has reset it");
}
