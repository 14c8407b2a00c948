//! Those who lack the keyring.

use super::*;
use moorline_core::Metric;
use moorline_core::keys::{Keyring, Secret, Stage};

/// Sends all that has been recorded again, over and over for some seconds.
fn replay(site: &mut Site, recorded: &[moorline_sim::world::Datagram]) {
    for round in 0..20 {
        for (order, datagram) in (0..).zip(recorded) {
            site.world.inject(round * 200 * MS + order * 100, datagram.clone());
        }
    }
}

#[test]
fn a_gateway_with_another_keyring_is_no_member_and_gets_no_link() {
    let (mut site, [one, other, stranger]) = cluster();
    site.restart(stranger, |setup| setup.keyring = Keyring::single([9; 32]));
    run(&mut site, 5 * SECOND);
    let failed = events(&site, one, "a dial failed");
    assert!(site.cluster(one).link(2).is_err());
    within(&mut site, 3 * SECOND, |site| events(site, one, "a dial failed") > failed);
    assert!(site.are_the_cluster(&[one, other]) && site.view(stranger).is_none());
    assert_eq!(site.world[stranger].count(Metric::ClusterLinkBytesSent), 0);
    assert!(site.world[stranger].count(Metric::ClusterForged) > 0);
}

#[test]
fn a_recorded_dial_from_another_address_draws_nothing_but_small_answers() {
    let (mut site, [from, to]) = cluster();
    site.wires.borrow_mut().recorded.clear();
    site.cluster(from).link(1).unwrap().abort();
    run(&mut site, 10 * MS);
    assert_linked(&mut site, from, to);
    run(&mut site, SECOND);
    let mut recorded = std::mem::take(&mut site.wires.borrow_mut().recorded);
    recorded.retain(|datagram| datagram.to == to.address() && datagram.bytes.len() >= 1200);
    recorded.iter_mut().for_each(|datagram| datagram.from.set_port(9));
    replay(&mut site, &recorded);
    run(&mut site, 5 * SECOND);
    let answers =
        Vec::from_iter(site.wires.borrow().recorded.iter().filter(|it| it.to.port() == 9).map(|it| it.bytes.len()));
    assert!(!answers.is_empty() && answers.iter().all(|&len| len < 200), "{answers:?}");
    assert_eq!(events(&site, to, "a link came up"), 2);
}

#[test]
fn a_secret_that_was_retired_before_a_start_lets_nobody_in() {
    let (mut site, [one, other, thief]) = cluster();
    let old = Secret { stage: Stage::Retired, ..Site::first_keyring().minting().clone() };
    let keyring = Keyring::new(vec![old, Secret { config_id: 1, stage: Stage::Minting, bytes: [9; 32] }]).unwrap();
    [one, other].into_iter().for_each(|host| site.set_keyring(host, &keyring));
    run(&mut site, 10 * SECOND);
    assert!(site.are_the_cluster(&[one, other]));
    site.kill(other);
    site.restart(one, |_| {});
    run(&mut site, 2 * SECOND);
    assert_eq!(site.world[one].count(Metric::ClusterLinkBytesSent), 0, "it has answered {thief:?}");
    assert!(site.world[one].count(Metric::ClusterForged) > 0);
}
