//! Two processes keep one link, which needs no majority.

use super::{cluster, detours};
use crate::{assert_linked, events, received, run, within};
use moorline_sim::cluster::{Site, run_cluster};
use moorline_sim::world::{HostId, MS, SECOND};
use rayon::prelude::*;

fn links_of(site: &Site, host: HostId) -> usize {
    site.machine(host).couriers[0].diary().link_ends().len()
}

#[test]
fn two_dials_at_once_give_one_link_that_never_goes_down() {
    for lag in (0..24).map(|step| step * MS / 8) {
        for (first, second) in [(0, 1), (1, 0)].map(|(first, second)| (HostId(first), HostId(second))) {
            let (mut site, hosts) = cluster::<2>();
            site.cluster(first).link(second.0.into()).unwrap().abort();
            site.world.run_until(MS, |world| world[second].endpoint.cluster().unwrap().link(first.0.into()).is_err());
            site.world.run_for(lag);
            _ = site.cluster(first).link(second.0.into());
            run(&mut site, SECOND);
            let ends = hosts.map(|host| (links_of(&site, host), events(&site, host, "a link went down")));
            assert_eq!(ends, [(1, 1); 2], "{first:?} dialled {lag} µs later");
        }
    }
}

#[test]
fn a_paused_gateway_has_working_links_as_soon_as_it_is_back() {
    for (paused, span) in (0..3).map(HostId).flat_map(|host| [3, 5, 7, 10].map(|span| (host, span * SECOND))) {
        let (mut site, hosts) = cluster::<3>();
        let others = Vec::from_iter(hosts.into_iter().filter(|&it| it != paused));
        site.world[paused].paused = true;
        run(&mut site, span);
        // Its socket has overflowed, so it has not heard that its links have ended.
        site.world[paused].take_unread();
        site.world[paused].paused = false;
        // It sends nothing that a reset could answer.
        within(&mut site, 60 * MS, |site| events(site, paused, "a link went down") == 2 && links_of(site, paused) == 2);
        others.iter().for_each(|&it| site.send(paused, it, 0, 10).unwrap());
        within(&mut site, 5 * MS, |site| others.iter().all(|&it| received(site, paused, it, 0) == 1));
    }
}

#[test]
fn links_are_dialled_and_go_round_a_cut_without_a_majority() {
    let (mut site, hosts @ [from, to, _]) = detours::cluster();
    site.raft_mut().is_down = true;
    run(&mut site, 100 * SECOND);
    site.wires.borrow_mut().cut(&[from], &[to]);
    detours::assert_delivers(&mut site, from, to);
    site.cluster(from).link(1).unwrap().abort();
    run(&mut site, 10 * MS);
    within(&mut site, SECOND, |site| site.cluster(from).link(1).is_ok());
    assert_linked(&mut site, to, from);
    assert!(site.are_the_cluster(&hosts));
}

#[test]
fn a_dial_finds_the_one_gateway_that_hears_both() {
    let (mut site, hosts @ [from, _, _, bridge, _, _, to]) = detours::cluster();
    site.wires.borrow_mut().cut(&hosts[..3], &hosts[4..]);
    site.wires.borrow_mut().cut(&[bridge], &[1, 2, 4, 5].map(HostId));
    run(&mut site, 3 * SECOND);
    within(&mut site, 2 * SECOND, |site| site.cluster(from).link(6).is_ok());
    site.send(from, to, 0, 100_000).unwrap();
    within(&mut site, 2 * SECOND, |site| received(site, from, to, 0) == 1);
}

#[test]
fn a_gateway_at_a_silent_members_address_is_dialled_only_a_few_times_a_second() {
    let (mut site, [from, to, _]) = cluster();
    site.machines[1].number = 9;
    site.restart(to, |_| {});
    run(&mut site, 4 * SECOND);
    let before = events(&site, from, "a dial failed");
    assert!(!site.run_until(3 * SECOND, |site| site.cluster(from).link(1).is_ok()).unwrap());
    assert!((5..=11).contains(&(events(&site, from, "a dial failed") - before)));
}

#[test]
fn two_gateways_do_not_pass_the_only_vote_to_and_fro() {
    assert_eq!(run_cluster(238).violation, None);
}

#[test]
fn a_fixed_set_of_seeds_keeps_every_rule_and_reaches_the_rare_events() {
    let reports: Vec<_> = (0..60).into_par_iter().map(run_cluster).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "replay with `moorline-sim --cluster --seed {seed}`");
    }
    for event in [
        "a dial failed",
        "a full channel had room",
        "a forgotten secret",
        "a gateway came or went",
        "judged: a lost machine",
    ] {
        assert!(reports.iter().any(|report| report.reached.get(event) > Some(&0)), "no seed reached {event:?}");
    }
    assert_eq!(run_cluster(3), reports[3]);
}
