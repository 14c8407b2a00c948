//! Judges that are replaced at other addresses. The site fails any test in which there are two clusters.

use super::terms_ended;
use crate::*;
use moorline_core::Metric;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

fn is_in_force(site: &Site, hosts: &[HostId]) -> bool {
    site.are_the_cluster(hosts) && hosts.iter().all(|&it| site.world[it].count(Metric::ClusterListPending) == 0)
}

#[test]
fn every_judge_is_replaced_in_turn_at_another_address_and_no_other_goes_out() {
    let (mut site, mut hosts) = cluster::<3>();
    for number in 0..3 {
        site.kill(hosts[number]);
        hosts[number] = site.add(number as u16);
        hosts.iter().for_each(|&host| site.set_list(host, &hosts));
        run(&mut site, SECOND);
        within(&mut site, 4 * SECOND, |site| is_in_force(site, &hosts));
        assert_eq!(terms_ended(&site, &hosts), 0);
    }
}

#[test]
fn a_judge_of_one_or_two_is_replaced_too() {
    fn replace<const COUNT: usize>() {
        let (mut site, mut hosts) = cluster::<COUNT>();
        site.kill(hosts[0]);
        hosts[0] = site.add(0);
        hosts.iter().for_each(|&host| site.set_list(host, &hosts));
        within(&mut site, 5 * SECOND, |site| is_in_force(site, &hosts));
    }
    replace::<1>();
    replace::<2>();
}

#[test]
fn a_list_that_replaces_a_silent_majority_is_refused_until_the_operator_vouches_for_it() {
    let (mut site, [one, other, kept]) = cluster();
    let hosts = [site.add(0), site.add(1), kept];
    site.wires.borrow_mut().cut(&[one, other], &hosts);
    hosts.iter().for_each(|&host| site.set_list(host, &hosts));
    run(&mut site, 7 * SECOND);
    assert!(site.are_the_cluster(&[one, other]));
    assert_eq!(site.world[kept].count(Metric::ClusterAwaited), 2);
    [one, other].into_iter().for_each(|host| site.kill(host));
    hosts.iter().for_each(|&host| site.world[host].endpoint.vouch_for_list());
    within(&mut site, 5 * SECOND, |site| is_in_force(site, &hosts));
}

/// The replaced run on, but for a first start.
#[test]
fn random_replacements_reloads_and_restarts_amid_splits_give_one_cluster() {
    fn play<const COUNT: usize>(seed: u64) {
        let (mut rng, (mut site, mut hosts)) = (StdRng::seed_from_u64(seed), cluster::<COUNT>());
        let mut replaced = Vec::new();
        for _ in 0..40 {
            let number = rng.random_range(0..COUNT);
            match rng.random_range(0..12) {
                0 | 1 if replaced.len() < 8 => {
                    replaced.push(std::mem::replace(&mut hosts[number], site.add(number as u16)));
                    site.set_list(hosts[number], &hosts);
                }
                2..=5 => hosts.iter().filter(|_| rng.random_ratio(2, 3)).for_each(|&it| site.set_list(it, &hosts)),
                6 => site.restart(hosts[number], |_| {}),
                7..=9 => {
                    let is_apart = |it: &HostId| rng.random_ratio(if replaced.contains(it) { 5 } else { 1 }, 6);
                    let (one, other): (Vec<_>, Vec<_>) = hosts.iter().chain(&replaced).copied().partition(is_apart);
                    site.wires.borrow_mut().faults.clear();
                    site.wires.borrow_mut().cut(&one, &other);
                }
                _ => site.wires.borrow_mut().faults.clear(),
            }
            if hosts.iter().all(|&it| events(&site, it, "in") == 0) {
                replaced.iter().for_each(|&host| site.kill(host));
            }
            let span = if rng.random() { 300 * MS } else { 4 * SECOND };
            assert_eq!(site.run_for(rng.random_range(0..span)), Ok(()), "seed {seed}");
        }
        site.wires.borrow_mut().faults.clear();
        replaced.iter().for_each(|&host| site.kill(host));
        for host in hosts {
            site.set_list(host, &hosts);
            site.world[host].endpoint.vouch_for_list();
        }
        within(&mut site, 5 * SECOND, |site| is_in_force(site, &hosts));
    }
    (0..60).into_par_iter().for_each(|seed| [play::<2>, play::<3>, play::<5>][seed as usize % 3](seed));
}

#[test]
fn a_first_start_forms_although_only_a_new_judge_and_one_other_list_that_judge() {
    assert_eq!(run_cluster(7_100_000_281).violation, None);
}

#[test]
fn newcomers_enter_although_their_list_has_none_of_the_judges_in_force() {
    // With the low numbers, no gateway that knows the judges is one of the new list's.
    for numbers in [30..33, 0..9] {
        let mut site = Site::new(1);
        let old = Vec::from_iter((10..20).map(|number| site.add(number)));
        old.iter().for_each(|&host| site.set_list(host, &old));
        run(&mut site, 3 * SECOND);
        let added = Vec::from_iter(numbers.map(|number| site.add(number)));
        let (list, all) = ([&old[8..], &added].concat(), [&old[..], &added].concat());
        added.iter().for_each(|&host| site.set_list(host, &list));
        within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&all));
        old[8..].iter().for_each(|&host| site.set_list(host, &list));
        run(&mut site, 3 * SECOND);
        old[..8].iter().for_each(|&host| site.kill(host));
        within(&mut site, 2 * SECOND, |site| is_in_force(site, &list));
        assert_eq!(terms_ended(&site, &list), 0);
    }
}

#[test]
fn a_replacement_that_starts_with_the_old_list_is_not_taken_for_the_judge_that_is_cut_off() {
    for is_reloaded_first in [false, true] {
        let (mut site, old @ [replaced, one, other]) = cluster();
        let new = site.add(0);
        site.wires.borrow_mut().cut(&[replaced, one], &[new, other]);
        site.set_list(new, &old);
        for host in if is_reloaded_first { [new, other] } else { [other, new] } {
            run(&mut site, 3 * SECOND);
            site.set_list(host, &[new, one, other]);
        }
        run(&mut site, 5 * SECOND);
        assert!(site.are_the_cluster(&[replaced, one]));
    }
}

#[test]
fn the_only_judge_changes_its_address_by_a_reload_and_stays_in() {
    let (mut site, [host]) = cluster();
    site.restart(host, |_| {});
    within(&mut site, 3 * SECOND, |site| site.view(host).is_some());
    let terms_ended = site.terms_ended(host);
    site.world[host].endpoint.set_siblings([(0, (host.ip(1, 1), HostId::PORT).into())].into());
    run(&mut site, 3 * SECOND);
    assert!(is_in_force(&site, &[host]) && site.terms_ended(host) == terms_ended);
}

/// Gateway 3 is yet to be turned from a fleet's into a cluster's, so gateway 0 is still the only judge.
fn replace_the_only_judge_in_a_split(starts_with_the_old_list: bool) {
    let (mut site, [replaced]) = cluster();
    let [one, other, absent] = [1, 2, 3].map(|number| site.add(number));
    site.kill(absent);
    let old = [replaced, one, other, absent];
    old[..3].iter().for_each(|&host| site.set_list(host, &old));
    within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&old[..3]));
    let new = site.add(0);
    let list = [new, one, other, absent];
    site.wires.borrow_mut().cut(&[replaced, one], &[new, other]);
    run(&mut site, 3 * SECOND);
    site.set_list(new, if starts_with_the_old_list { &old } else { &list });
    for host in [other, new] {
        site.set_list(host, &list);
        run(&mut site, 5 * SECOND);
    }
    assert!(site.are_the_cluster(&[replaced, one]));
}

#[test]
fn the_only_judges_replacement_founds_no_second_cluster() {
    replace_the_only_judge_in_a_split(false);
}

#[test]
fn nor_does_an_only_judges_replacement_that_starts_with_the_old_list() {
    replace_the_only_judge_in_a_split(true);
}

#[test]
fn the_only_judge_enters_although_its_address_changes_as_it_starts() {
    let mut site = Site::new(1);
    let host = site.add(0);
    site.set_list(host, &[host]);
    run(&mut site, 600 * MS);
    site.world[host].endpoint.set_siblings([(0, (host.ip(1, 1), HostId::PORT).into())].into());
    run(&mut site, 10 * SECOND);
    assert!(is_in_force(&site, &[host]), "it stays out");
}

fn lose_one_of_three_after_a_restart(is_ready: impl Fn(&Site, HostId) -> bool) {
    let (mut site, hosts @ [restarted, lost, other]) = cluster();
    site.kill(restarted);
    run(&mut site, 3 * SECOND);
    site.restart(restarted, |_| {});
    within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&hosts) && is_ready(site, restarted));
    let before = terms_ended(&site, &[restarted, other]);
    site.kill(lost);
    run(&mut site, 3 * SECOND);
    assert_eq!(terms_ended(&site, &[restarted, other]), before, "the others went out");
}

#[test]
fn three_can_lose_one_once_a_restarted_judge_has_every_lease() {
    lose_one_of_three_after_a_restart(|site, host| site.world[host].count(Metric::ClusterLeases) == 3);
}

#[test]
#[should_panic(expected = "the others went out")]
fn three_can_lose_one_as_soon_as_a_restarted_judge_is_in() {
    lose_one_of_three_after_a_restart(|_, _| true);
}
