//! Links and their channels.

use super::*;
use moorline_core::cluster::{Link, LinkError, Purpose};
use moorline_core::keys::{Keyring, Secret, Stage};
use moorline_core::{Admission, Metric, Service};
use std::time::Duration;

/// It refuses everybody, and must not hear of links.
struct Overloaded;

impl Service for Overloaded {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        panic!("a link has reached the application");
    }

    fn admit(&self, _: std::net::SocketAddr, _: bool) -> Admission {
        panic!("a link has reached the application");
    }

    fn is_overloaded(&self) -> bool {
        true
    }
}

#[test]
fn links_need_nothing_of_the_players_certificates_service_or_memory() {
    let (mut site, [one, other]) = cluster_with(|_, setup| {
        let own = Credentials::generate(0);
        let tls = own.server().alpn(["game/1"]).require_client_certificates(own.chain.clone()).build().unwrap();
        setup.server = Some((tls, Arc::new(Overloaded)));
        setup.config.memory_budget = 1;
    });
    assert_linked(&mut site, one, other);
    site.send(one, other, 0, 500_000).unwrap();
    within(&mut site, SECOND, |site| received(site, one, other, 0) == 2);
    for metric in [Metric::Connections, Metric::HandshakesCompleted, Metric::HandshakesRefused] {
        assert_eq!(site.world[other].count(metric), 0, "{metric:?}");
    }
}

#[test]
fn a_link_takes_no_players_place_and_a_full_gateway_still_links() {
    let (mut site, [full, one, other]) = cluster_with(|_, setup| setup.config.connections_max = 1);
    assert_linked(&mut site, one, full);
    assert!(serves_a_new_player(&mut site, full) && !serves_a_new_player(&mut site, full));
    assert_linked(&mut site, other, full);
}

#[test]
fn a_drain_ends_no_link_and_no_term_and_a_shutdown_ends_both() {
    let (mut site, hosts @ [drained, one, other]) = cluster();
    assert_linked(&mut site, one, drained);
    site.world[drained].endpoint.drain(1000, Duration::from_secs(1), 0);
    run(&mut site, 3 * SECOND);
    assert_linked(&mut site, other, drained);
    assert!(site.are_the_cluster(&hosts) && site.world[drained].endpoint.is_idle());
    assert_eq!(events(&site, one, "a link went down"), 0);

    site.world[drained].endpoint.shut_down();
    within(&mut site, 10 * MS, |site| events(site, one, "a link went down") == 1 && site.view(drained).is_none());
    assert_eq!(site.send(drained, one, 0, 0), Err(LinkError::Down));
}

#[test]
fn a_user_that_takes_nothing_slows_its_own_channel_alone_and_loses_nothing() {
    let (mut site, [from, to]) = cluster();
    assert_linked(&mut site, from, to);
    site.machine(to).couriers[1].set_deaf(true);
    let mut taken = 0;
    for _ in 0..200 {
        taken += u64::from(site.send(from, to, 1, 10_000).is_ok());
        run(&mut site, 20 * MS);
    }
    assert!(taken < 60, "{taken}");
    assert_eq!(site.send(from, to, 1, 0), Err(LinkError::Full));
    assert_linked(&mut site, from, to);

    site.machine(to).couriers[1].set_deaf(false);
    within(&mut site, SECOND, |site| received(site, from, to, 1) == taken);
    assert!(!site.machine(from).couriers[1].diary().is_waiting());
}

#[test]
fn the_longest_message_arrives_and_what_cannot_is_refused() {
    let (mut site, [from, to]) = cluster_with(|index, setup| setup.cluster.as_mut().unwrap().users.truncate(2 - index));
    assert_linked(&mut site, from, to);
    assert_eq!(site.send(from, to, 1, 0), Err(LinkError::Unserved));
    assert_eq!(site.cluster(from).link(1).unwrap().send(Purpose(0), b"a proof"), Err(LinkError::Unserved));
    assert_eq!(site.cluster(from).link(0), Err(LinkError::NoSuchGateway));
    assert_eq!(site.cluster(from).link(9), Err(LinkError::NoSuchGateway));
    assert_eq!(site.send(from, to, 0, Link::MESSAGE_LEN_MAX - 15), Err(LinkError::TooLong));
    site.send(from, to, 0, Link::MESSAGE_LEN_MAX - 16).unwrap();
    within(&mut site, SECOND, |site| received(site, from, to, 0) == 2);
}

#[test]
fn a_link_delivers_soon_after_a_short_cut_and_ends_in_a_long_one() {
    let (mut site, [from, to, _]) = cluster();
    assert_linked(&mut site, from, to);
    for (cut, downs) in [(1900 * MS, 0), (2600 * MS, 1)] {
        site.wires.borrow_mut().cut(&[from], &[to]);
        site.send(from, to, 0, 100_000).unwrap();
        run(&mut site, cut);
        site.wires.borrow_mut().faults.clear();
        run(&mut site, 300 * MS);
        assert_eq!((received(&site, from, to, 0), events(&site, from, "a link went down")), (2, downs));
    }
    assert_linked(&mut site, from, to);
    assert_eq!(received(&site, from, to, 0), 3);
}

#[test]
fn an_idle_link_ends_once_its_siblings_successor_is_on_a_roll() {
    let (mut site, [from, to, _]) = cluster();
    assert_linked(&mut site, from, to);
    let link = site.cluster(from).link(1).unwrap();
    assert!(link.peer() == site.cluster(to).id());
    run(&mut site, SECOND);
    site.restart(to, |_| {});
    within(&mut site, 2 * SECOND, |site| events(site, from, "a link went down") == 1);
    assert_eq!(link.send(Purpose(1), b""), Err(LinkError::Down));
    assert_linked(&mut site, from, to);
}

#[test]
fn a_sibling_that_is_too_busy_for_a_handshake_fails_no_dial() {
    let (mut site, hosts) = cluster::<90>();
    let (busy, others) = hosts.split_last().unwrap();
    site.workers = 1;
    site.restart(*busy, |_| {});
    within(&mut site, 5 * SECOND, |site| site.are_the_cluster(&hosts));
    // It stalls with more handshakes than one step takes, and refuses those that come next.
    let dial = |site: &Site, hosts: &[HostId]| hosts.iter().for_each(|&it| _ = site.cluster(it).link(busy.0.into()));
    dial(&site, &others[..80]);
    run(&mut site, MS / 2);
    site.world[*busy].paused = true;
    run(&mut site, 2 * MS);
    site.world[*busy].paused = false;
    site.world.run_until(SECOND, |world| world[*busy].count(Metric::ClusterLinkBytesSent) > 0);
    site.world[*busy].paused = true;
    dial(&site, &others[80..]);
    run(&mut site, 500 * MS);
    site.world[*busy].paused = false;
    run(&mut site, SECOND);
    assert_eq!(others.iter().map(|&it| events(&site, it, "a dial failed")).sum::<u64>(), 0);
    assert_eq!(events(&site, *busy, "a link came up"), others.len() as u64);
}

#[test]
fn a_link_outlasts_a_roll_of_the_keyring_but_not_with_a_sibling_that_is_left_with_the_old_secret() {
    let (mut site, [one, other, third, left]) = cluster();
    [other, left].into_iter().for_each(|to| assert_linked(&mut site, one, to));
    let old = |stage| Secret { stage, ..*Site::first_keyring().minting() };
    let new = |stage| Secret { config_id: 1, stage, bytes: [8; 32] };
    let steps = [
        vec![old(Stage::Minting), new(Stage::Accepted)],
        vec![old(Stage::Accepted), new(Stage::Minting)],
        vec![new(Stage::Minting)],
    ];
    site.set_keyring(left, &Keyring::new(steps[0].clone()).unwrap());
    for secrets in steps {
        for host in [one, other, third] {
            site.set_keyring(host, &Keyring::new(secrets.clone()).unwrap());
            run(&mut site, 2 * SECOND);
        }
    }
    run(&mut site, 15 * SECOND);
    assert_eq!(site.world[one].endpoint.keyring().secrets().len(), 1);
    assert!(site.are_the_cluster(&[one, other, third]));
    assert_linked(&mut site, one, other);
    // The shards link every pair.
    assert_eq!([one, other, left].map(|host| events(&site, host, "a link went down")), [1, 1, 3]);
}

#[test]
fn a_link_that_only_waits_for_credit_ends_soon_after_its_siblings_death() {
    let (mut site, [from, to, _]) = cluster();
    assert_linked(&mut site, from, to);
    site.machine(to).couriers[0].set_deaf(true);
    (0..2).for_each(|_| site.send(from, to, 0, 200_000).unwrap());
    run(&mut site, 5 * SECOND);
    assert_eq!(events(&site, from, "a link went down"), 0);
    site.kill(to);
    within(&mut site, 3 * SECOND, |site| events(site, from, "a link went down") == 1);
}

#[test]
fn an_end_that_only_listens_learns_soon_that_its_sibling_died_in_mid_message() {
    let (mut site, [from, to, _]) = cluster();
    assert_linked(&mut site, from, to);
    run(&mut site, SECOND);
    site.send(from, to, 0, 1_000_000).unwrap();
    run(&mut site, MS);
    site.kill(from);
    within(&mut site, 4500 * MS, |site| events(site, to, "a link went down") == 1);
    assert_eq!(received(&site, from, to, 0), 1);
}

#[test]
fn a_link_that_one_end_gave_up_in_a_split_takes_no_message_at_the_other_after_it() {
    let (mut site, hosts @ [busy, idle, third]) = cluster();
    assert_linked(&mut site, busy, idle);
    run(&mut site, SECOND);
    site.wires.borrow_mut().cut(&[busy], &[idle, third]);
    site.send(busy, idle, 0, 10).unwrap();
    run(&mut site, 6 * SECOND);
    site.wires.borrow_mut().faults.clear();
    within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&hosts));
    assert_linked(&mut site, idle, busy);
}
