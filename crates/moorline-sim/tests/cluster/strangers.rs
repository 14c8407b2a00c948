//! Those who lack the keyring.

use crate::*;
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
    assert!(site.cluster(one).link(2).is_err());
    run(&mut site, 5 * SECOND);
    assert!(site.are_the_cluster(&[one, other]) && site.view(stranger).is_none());
    assert_eq!((events(&site, one, "a dial failed"), site.world[stranger].count(Metric::ClusterLinkBytesSent)), (1, 0));
    assert!(site.world[one].count(Metric::ClusterForged) > 0);
}

#[test]
fn recorded_beats_keep_no_dead_gateway_in_and_bring_none_back_after_restarts() {
    replay_a_dead_gateways_beats(10 * MS);
}

/// To the two, that is the power cut of `look_alikes`.
#[test]
#[should_panic(expected = "they stay out")]
fn nor_do_they_if_the_others_restart_at_once_and_come_back() {
    replay_a_dead_gateways_beats(0);
}

fn replay_a_dead_gateways_beats(between_restarts: Micros) {
    let (mut site, [dead, others @ ..]) = cluster::<3>();
    let recorded = site.wires.borrow().recorded.clone();
    site.kill(dead);
    replay(&mut site, &recorded);
    within(&mut site, 1700 * MS, |site| site.are_the_cluster(&others));

    for host in others {
        site.restart(host, |_| {});
        run(&mut site, between_restarts);
    }
    replay(&mut site, &recorded);
    run(&mut site, 5 * SECOND);
    let joined = events(&site, others[0], "a sibling joined");
    assert!(joined <= 1, "the dead one is back");
    assert!(others.iter().any(|&host| site.view(host).is_some()), "they stay out");
    assert!(site.are_the_cluster(&others));
    assert_eq!(joined, 1);
}

#[test]
fn recorded_answers_keep_no_cut_off_gateway_in_nor_let_its_successor_in() {
    let (mut site, [cut_off, others @ ..]) = cluster::<3>();
    let recorded = site.wires.borrow().recorded.clone();
    site.wires.borrow_mut().cut(&[cut_off], &others);
    replay(&mut site, &recorded);
    within(&mut site, 1200 * MS, |site| site.view(cut_off).is_none());

    // After a reboot its clock reads as it did.
    site.world[cut_off].clock_lag += 4 * SECOND;
    site.restart(cut_off, |_| {});
    replay(&mut site, &recorded);
    run(&mut site, 5 * SECOND);
    assert_eq!(events(&site, cut_off, "in"), 0);
}

#[test]
fn a_recorded_dial_from_another_address_draws_nothing_but_small_answers() {
    let (mut site, [from, to]) = cluster();
    site.wires.borrow_mut().recorded.clear();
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
    assert_eq!(events(&site, to, "a link came up"), 1);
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
    site.set_list(one, &[one]);
    site.restart(one, |_| {});
    run(&mut site, 2 * SECOND);
    assert_eq!(site.world[one].count(Metric::ClusterBeatsSent), 0, "it has answered {thief:?}");
    assert!(site.world[one].count(Metric::ClusterForged) > 0);
}
