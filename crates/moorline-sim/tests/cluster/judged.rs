//! What links, detours and moves do only where judges say who is in.

use crate::detours::{assert_delivers, cluster as cluster_with_detours};
use crate::groups::{endings, room};
use crate::moves::{self, ask_for, assert_served, enter_tunnel, scene};
use crate::*;
use moorline_core::Metric;
use moorline_core::cluster::LinkError;
use moorline_sim::cluster::groups::Plan;

#[test]
fn a_gateway_that_goes_out_closes_only_its_unsettled_arrivals() {
    let (mut scene, [source, target, other], settled) = scene();
    let unsettled = scene.dial();
    moves::run(&mut scene, 300 * MS);
    enter_tunnel(&mut scene, unsettled);
    ask_for(&mut scene, target);
    scene.balancer.borrow_mut().pool = vec![target];
    scene.site.wires.borrow_mut().cut(&[target], &[source, other]);
    moves::run(&mut scene, 1400 * MS);
    assert_eq!((scene.holder(unsettled), scene.count(Metric::ClusterMovesUnsettled)), (None, 1));
    assert_served(&mut scene, settled, target);
}

#[test]
fn a_dial_finds_the_one_judge_that_hears_both_although_that_is_out() {
    let (mut site, hosts @ [from, _, _, judge, _, _, to]) = cluster_with_detours();
    site.wires.borrow_mut().cut(&hosts[..3], &hosts[4..]);
    site.wires.borrow_mut().cut(&[judge], &[1, 2, 4, 5].map(HostId));
    run(&mut site, 3 * SECOND);
    assert!(site.are_the_cluster(&[from, to]));
    within(&mut site, 2 * SECOND, |site| site.cluster(from).link(6).is_ok());
    assert_delivers(&mut site, from, to);
}

#[test]
fn a_gateway_whose_every_path_is_too_narrow_ends_its_links_and_stays_out_until_that_heals() {
    let (mut site, [from, to, third]) = cluster_with_detours();
    assert_linked(&mut site, from, to);
    site.wires.borrow_mut().narrow.extend([to, third].map(|host| ((from, host), 1200)));
    site.send(from, to, 0, 100_000).unwrap();
    for _ in 0..35 {
        _ = site.send(to, from, 0, 10);
        run(&mut site, 100 * MS);
    }
    assert_eq!(events(&site, from, "a link went down"), 1);
    run(&mut site, 15 * SECOND);
    assert!(site.are_the_cluster(&[to, third]) && site.terms_ended(from) == 1 && site.terms_ended(to) == 0);
    site.wires.borrow_mut().narrow.clear();
    within(&mut site, 2 * SECOND, |site| site.are_the_cluster(&[from, to, third]));
}

#[test]
fn one_cut_link_costs_no_member_and_no_new_room_even_after_a_deploy() {
    let (mut scene, _, gateways, phones) = room();
    scene.site.wires.borrow_mut().has_detours = true;
    scene.restart(gateways[1]);
    scene.run_for(10 * SECOND).unwrap();
    scene.site.wires.borrow_mut().cut(&[gateways[2]], &[gateways[1]]);
    scene.site.wires.borrow_mut().cut(&[gateways[3]], &[gateways[0]]);
    scene.record().plan = Plan { rooms: (2000..2020).collect(), streams: 12, ..Plan::default() };
    scene.run_for(12 * SECOND).unwrap();
    assert_eq!(scene.count(Metric::ClusterMembersLost), 0);
    assert_eq!(endings(&scene, phones[3]), [None; 12]);
    assert!(scene.record().parties.iter().all(|it| it.phone != Some(phones[3]) || it.is_greeted()));
}

#[test]
fn an_idle_link_outlasts_its_siblings_term() {
    let (mut site, [one, paused, _]) = cluster();
    assert_linked(&mut site, one, paused);
    run(&mut site, SECOND);
    site.world[paused].paused = true;
    run(&mut site, 2500 * MS);
    site.world[paused].paused = false;
    run(&mut site, 5 * SECOND);
    assert_eq!((site.terms_ended(paused), events(&site, one, "a link went down")), (1, 0));
}

#[test]
fn a_dial_that_begins_after_a_long_pause_fails_in_its_usual_time() {
    assert_eq!([7_200_000_821, 7_300_000_167].map(|seed| run_cluster(seed).violation), [None, None]);
}

#[test]
fn a_dial_fails_if_another_gateway_has_the_address() {
    let (mut site, [from, to, _]) = cluster();
    site.machines[1].number = 9;
    site.restart(to, |_| {});
    assert_eq!(site.cluster(from).link(1), Err(LinkError::Dialling));
    within(&mut site, 100 * MS, |site| events(site, from, "a dial failed") == 1);
    assert_eq!(events(&site, from, "a link came up"), 0);
}
