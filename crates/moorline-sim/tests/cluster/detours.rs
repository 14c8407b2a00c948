//! Whoever is in can be reached.

use super::*;
use crate::members::forwards;
use moorline_core::Metric;

pub fn cluster<const COUNT: usize>() -> (Site, [HostId; COUNT]) {
    let (site, hosts) = super::cluster();
    site.wires.borrow_mut().has_detours = true;
    (site, hosts)
}

fn detours(site: &Site, hosts: &[HostId]) -> u64 {
    hosts.iter().map(|&host| site.world[host].count(Metric::ClusterDetours)).sum()
}

#[track_caller]
pub fn assert_delivers(site: &mut Site, from: HostId, to: HostId) {
    let before = received(site, from, to, 0);
    site.send(from, to, 0, 100_000).unwrap();
    within(site, 2 * SECOND, |site| received(site, from, to, 0) > before);
    assert_eq!(events(site, from, "a link went down"), 0);
}

#[test]
fn a_link_goes_round_a_cut_or_a_narrow_path_and_comes_back_when_that_heals() {
    for fault in 0..4 {
        let (mut site, hosts @ [from, to, _]) = cluster();
        assert_linked(&mut site, from, to);
        match fault {
            0 => site.wires.borrow_mut().cut(&[from], &[to]),
            1 => site.wires.borrow_mut().cut_one_way(&[from], &[to]),
            2 => site.wires.borrow_mut().cut_one_way(&[to], &[from]),
            _ => _ = site.wires.borrow_mut().narrow.insert((from, to), 1200),
        }
        for (from, to) in [(from, to), (to, from), (from, to)] {
            run(&mut site, 15 * SECOND);
            assert_delivers(&mut site, from, to);
        }
        assert!(detours(&site, &hosts) > 0);
        let mut wires = site.wires.borrow_mut();
        (wires.faults, wires.narrow) = Default::default();
        drop(wires);
        within(&mut site, 500 * MS, |site| detours(site, &hosts) == 0);
        assert_delivers(&mut site, to, from);
    }
}

#[test]
fn a_detour_takes_another_relay_when_its_own_is_cut_off_too() {
    let (mut site, [from, to, relays @ ..]) = cluster::<7>();
    assert_linked(&mut site, from, to);
    for relay in relays {
        site.wires.borrow_mut().faults.clear();
        site.wires.borrow_mut().cut(&[from], &[to, relay]);
        assert_delivers(&mut site, from, to);
    }
}

#[test]
fn a_paused_sibling_draws_no_traffic_to_the_relays() {
    let (mut site, hosts @ [from, to, _]) = cluster();
    assert_linked(&mut site, from, to);
    site.send(from, to, 0, 100_000).unwrap();
    site.world[to].paused = true;
    assert!(!site.run_until(800 * MS, |site| detours(site, &hosts) > 0).unwrap());
    site.world[to].paused = false;
    assert!(!site.run_until(SECOND, |site| detours(site, &hosts) > 0).unwrap());
}

#[test]
fn packets_are_forwarded_round_a_cut() {
    let (mut site, [sibling, owner, _]) = cluster();
    site.wires.borrow_mut().cut(&[sibling], &[owner]);
    assert!(!forwards(&mut site, sibling, owner));
    run(&mut site, 600 * MS);
    assert!(forwards(&mut site, sibling, owner));
}

#[test]
fn a_detour_ends_with_its_cut_although_both_ends_keep_sending() {
    let (mut site, hosts @ [one, other, _]) = cluster();
    assert_linked(&mut site, one, other);
    let chat = |site: &mut Site| {
        for _ in 0..8000 {
            _ = (site.send(one, other, 0, 10), site.send(other, one, 0, 10));
            run(site, MS / 4);
        }
        detours(site, &hosts)
    };
    site.wires.borrow_mut().cut(&[one], &[other]);
    assert_eq!(chat(&mut site), 2);
    site.wires.borrow_mut().faults.clear();
    assert_eq!(chat(&mut site), 0);
}
