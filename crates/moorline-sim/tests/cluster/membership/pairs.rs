//! A cluster of two, one of which leaves in good order. The site fails any test in which there are two clusters.

use crate::groups::{endings, heard, room_with_budget};
use crate::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::time::Duration;

fn begin_leaving(site: &mut Site, host: HostId) {
    site.world[host].endpoint.evacuate(1000, Duration::from_secs(30), 0);
}

#[test]
fn a_deploy_of_two_by_quick_restarts_ends_no_term_and_loses_no_member() {
    deploy(&[(0, MS), (1, MS), (0, 300 * MS), (1, 500 * MS), (0, 700 * MS), (1, 700 * MS)]);
}

/// No rule can pass it: journal/a-cluster-of-two.md.
#[test]
#[should_panic(expected = "the other has gone out")]
fn a_deploy_of_two_ends_no_term_and_loses_no_member() {
    deploy(&[(0, MS), (1, MS), (0, 10 * SECOND)]);
}

#[test]
fn one_of_two_stays_in_through_the_others_crash_and_quick_restart_wherever_that_falls_between_beats() {
    let (mut site, both @ [one, other]) = cluster();
    for step in 0..12 {
        site.kill(one);
        run(&mut site, 700 * MS);
        site.restart(one, |_| {});
        run(&mut site, 2300 * MS + step * 25 * MS);
        assert!(site.are_the_cluster(&both) && site.terms_ended(other) == 0, "step {step}");
    }
}

/// One of the two starts now with a list of itself, and now with the whole one.
#[test]
fn quick_restarts_with_any_list_amid_splits_give_one_cluster() {
    (0..100).into_par_iter().for_each(|seed| {
        let (mut rng, (mut site, both @ [one, other])) = (StdRng::seed_from_u64(seed), cluster::<2>());
        for _ in 0..40 {
            match rng.random_range(0..8) {
                0..=3 => {
                    site.kill(one);
                    site.set_list(one, &both[..rng.random_range(1..=2)]);
                    site.restart(one, |_| {});
                }
                4 => site.wires.borrow_mut().cut(&[one], &[other]),
                5 => site.wires.borrow_mut().jitter = rng.random_range(0..SECOND),
                _ => site.wires.borrow_mut().faults.clear(),
            }
            let span = if rng.random() { 500 * MS } else { 3 * SECOND };
            assert_eq!(site.run_for(rng.random_range(0..span)), Ok(()), "seed {seed}");
        }
    });
}

/// Which gateway restarts, and how long after its exit.
fn deploy(restarts: &[(usize, Micros)]) {
    let (mut scene, _, gateways, phones) = room_with_budget::<2>(1 << 30);
    for &(index, absence) in restarts {
        let (leaver, other) = (gateways[index], gateways[1 - index]);
        let terms_ended = scene.site.terms_ended(other);
        scene.set_pool(vec![other]);
        begin_leaving(&mut scene.site, leaver);
        assert!(scene.run_until(10 * SECOND, |it| !it.site.world[leaver].endpoint.is_evacuating()).unwrap());
        scene.site.world[leaver].endpoint.shut_down();
        scene.run_for(10 * MS).unwrap();
        scene.kill(leaver);
        scene.run_for(absence).unwrap();
        scene.restart(leaver);
        let before = phones.map(|phone| heard(&scene, phone));
        assert!(scene.run_until(3 * SECOND, |it| it.site.are_the_cluster(&gateways)).unwrap());
        assert_eq!(scene.site.terms_ended(other), terms_ended, "the other has gone out");
        assert_eq!(phones.map(|phone| endings(&scene, phone)), [[None], [None]]);
        assert!((0..2).all(|it| heard(&scene, phones[it]) > before[it]));
    }
    scene.settle().unwrap();
    scene.record().judge_senders().unwrap();
}

#[test]
fn two_that_leave_and_are_then_split_are_not_two_clusters() {
    for apart in [0, 100 * MS, 600 * MS] {
        let (mut site, [one, other]) = cluster();
        begin_leaving(&mut site, one);
        run(&mut site, apart);
        begin_leaving(&mut site, other);
        run(&mut site, 600 * MS);
        site.wires.borrow_mut().cut(&[one], &[other]);
        run(&mut site, 5 * SECOND);
    }
}

#[test]
fn a_leaver_that_takes_its_silent_partner_off_the_list_goes_on_alone() {
    let (mut site, [leaver, other]) = cluster();
    begin_leaving(&mut site, leaver);
    run(&mut site, 600 * MS);
    site.wires.borrow_mut().cut(&[leaver], &[other]);
    site.set_list(leaver, &[leaver]);
    run(&mut site, 5 * SECOND);
    assert!(site.are_the_cluster(&[leaver]));
    assert_eq!(run_cluster(700_244).violation, None);
}

#[test]
fn a_restarted_judge_of_two_drops_its_dead_partner_by_a_reload() {
    assert_eq!(run_cluster(179_951_336_700_121).violation, None);
    assert_eq!(run_cluster(179_951_342_100_111).violation, None);
}

#[test]
fn random_stops_and_starts_amid_splits_and_delays_give_one_cluster() {
    (0..100).into_par_iter().for_each(|seed| {
        let (mut rng, (mut site, both)) = (StdRng::seed_from_u64(seed), cluster::<2>());
        for _ in 0..30 {
            let [host, other] = if rng.random() { both } else { [both[1], both[0]] };
            match rng.random_range(0..9) {
                0 | 1 => begin_leaving(&mut site, host),
                2 => site.world[host].endpoint.shut_down(),
                3 | 4 => site.restart(host, |_| {}),
                5 => site.wires.borrow_mut().cut_one_way(&[host], &[other]),
                6 => site.wires.borrow_mut().jitter = rng.random_range(0..SECOND),
                _ => site.wires.borrow_mut().faults.clear(),
            }
            let span = if rng.random() { 300 * MS } else { 3 * SECOND };
            assert_eq!(site.run_for(rng.random_range(0..span)), Ok(()), "seed {seed}");
        }
    });
}
