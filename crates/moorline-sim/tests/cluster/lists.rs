//! Lists that change by several gateways at once.

use crate::*;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

/// Starts gateways with these numbers and a list of everybody, which it returns.
fn start_newcomers(site: &mut Site, old: &[HostId], numbers: std::ops::Range<u16>) -> Vec<HostId> {
    let all = Vec::from_iter(old.iter().copied().chain(numbers.map(|number| site.add(number))));
    all[old.len()..].iter().for_each(|&host| site.set_list(host, &all));
    all
}

fn split_anew(site: &mut Site, hosts: &[HostId], border: usize) {
    site.wires.borrow_mut().faults.clear();
    site.wires.borrow_mut().cut(&hosts[..border], &hosts[border..]);
}

#[test]
fn lists_that_are_far_apart_leave_no_two_majorities_in_a_split() {
    let (mut site, old) = cluster::<3>();
    let all = start_newcomers(&mut site, &old, 3..9);
    split_anew(&mut site, &all, 3);
    run(&mut site, 5 * SECOND);
    assert!(site.are_the_cluster(&old));
}

#[test]
fn a_push_that_misses_the_old_majority_leaves_the_cluster_with_it_until_it_has_the_list() {
    let (mut site, old) = cluster::<3>();
    let all = start_newcomers(&mut site, &old, 3..8);
    site.set_list(old[2], &all);
    within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&all));
    split_anew(&mut site, &all, 2);
    run(&mut site, 5 * SECOND);
    assert!(site.are_the_cluster(&all[..2]));

    site.wires.borrow_mut().faults.clear();
    old.iter().for_each(|&host| site.set_list(host, &all));
    run(&mut site, 5 * SECOND);
    split_anew(&mut site, &all, 3);
    within(&mut site, 1700 * MS, |site| site.are_the_cluster(&all[3..]));
}

#[test]
fn a_gateway_that_restarts_while_the_three_lowest_are_down_learns_that_five_judges_are_enough() {
    let (mut site, hosts) = cluster::<9>();
    hosts[..3].iter().for_each(|&host| site.kill(host));
    for host in [hosts[8], hosts[3]] {
        site.restart(host, |_| {});
        within(&mut site, 4 * SECOND, |site| site.are_the_cluster(&hosts[3..]));
    }
}

/// Splits, restarts and reloads in any order. Returns for how many steps the lists differed and somebody was in.
fn push_under_faults(seed: u64, site: &mut Site, mut hosts: Vec<HostId>, mut unpushed: Vec<HostId>) -> usize {
    let (mut rng, list, mut reached) = (StdRng::seed_from_u64(seed), hosts.clone(), 0);
    unpushed.shuffle(&mut rng);
    for _ in 0..12 {
        match rng.random_range(0..6) {
            0 => site.wires.borrow_mut().faults.clear(),
            1 => site.restart(hosts[rng.random_range(0..hosts.len())], |_| {}),
            2 | 3 => unpushed.pop().into_iter().for_each(|host| site.set_list(host, &list)),
            _ => {
                // The old gateways are often on one side.
                hosts.sort_by_cached_key(|host| host.0 + rng.random_range(0..3));
                split_anew(site, &hosts, rng.random_range(1..hosts.len()));
            }
        }
        assert_eq!(site.run_for(rng.random_range(0..2 * SECOND)), Ok(()), "seed {seed}");
        reached += usize::from(!unpushed.is_empty() && hosts.iter().any(|&host| site.view(host).is_some()));
    }
    site.wires.borrow_mut().faults.clear();
    unpushed.into_iter().for_each(|host| site.set_list(host, &list));
    run(site, 5 * SECOND);
    assert!(site.are_the_cluster(&list), "seed {seed}");
    reached
}

fn site_of(seed: u64, count: u16) -> (Site, Vec<HostId>) {
    let mut site = Site::new(seed);
    let hosts = start_newcomers(&mut site, &[], 0..count);
    run(&mut site, 3 * SECOND);
    (site, hosts)
}

#[test]
fn any_number_of_higher_numbers_can_be_added_at_once_under_faults() {
    let push = |seed| {
        let count = 2 + seed as u16 % 7;
        let (mut site, old) = site_of(seed, count);
        let all = start_newcomers(&mut site, &old, count..count + 2 + seed as u16 % 5);
        push_under_faults(seed, &mut site, all, old)
    };
    assert!((0..70).into_par_iter().map(push).sum::<usize>() > 200);
}

#[test]
fn any_number_of_stopped_gateways_can_be_removed_at_once_under_faults() {
    let push = |seed| {
        let (mut site, mut hosts) = site_of(seed, 7 + seed as u16 % 5);
        hosts.shuffle(&mut StdRng::seed_from_u64(seed));
        hosts.drain(..2 + seed as usize % 4).for_each(|host| site.kill(host));
        push_under_faults(seed, &mut site, hosts.clone(), hosts)
    };
    assert!((0..20).into_par_iter().map(push).sum::<usize>() > 20);
}

#[test]
fn any_numbers_can_be_added_at_once_under_faults_while_all_are_judges() {
    let push = |seed| {
        let (mut site, count) = (Site::new(seed), 2 + seed as u16 % 5);
        let old = start_newcomers(&mut site, &[], 10..10 + count);
        run(&mut site, 3 * SECOND);
        let all = start_newcomers(&mut site, &old, 0..2 + seed as u16 / 5 % (7 - count));
        push_under_faults(seed, &mut site, all, old)
    };
    assert!((0..70).into_par_iter().map(push).sum::<usize>() > 200);
}

#[test]
fn lower_numbers_can_be_added_at_once_under_faults_beyond_eight_gateways() {
    let push = |seed| {
        let (mut site, count) = (Site::new(seed), 7 + seed as u16 % 6);
        let old = start_newcomers(&mut site, &[], 20..20 + count);
        run(&mut site, 3 * SECOND);
        let all = start_newcomers(&mut site, &old, 0..2 + seed as u16 / 6 % (count - 3));
        push_under_faults(seed, &mut site, all, old)
    };
    assert!((0..90).into_par_iter().map(push).sum::<usize>() > 200);
}

#[test]
fn a_gateway_that_a_push_has_missed_is_no_cluster_of_its_own() {
    for (count, added) in [(9, 9), (9, 2), (9, 3), (9, 4)] {
        let mut site = Site::new(1);
        let old = start_newcomers(&mut site, &[], 20..20 + count);
        run(&mut site, 3 * SECOND);
        let mut all = start_newcomers(&mut site, &old, 0..added);
        old[..old.len() - 1].iter().for_each(|&host| site.set_list(host, &all));
        run(&mut site, 8 * SECOND);
        assert!(site.view(old[0]).is_some());
        // A bare majority of the new judges.
        all.sort_by_key(|&host| site.machine(host).number);
        split_anew(&mut site, &all, 5);
        run(&mut site, 5 * SECOND);
    }
}

#[test]
fn newcomers_that_displace_the_judges_and_double_the_list_wait_for_half_of_the_old_judges() {
    let mut site = Site::new(1);
    let old = start_newcomers(&mut site, &[], 10..18);
    let all = start_newcomers(&mut site, &old, 0..8);
    split_anew(&mut site, &all, 8);
    run(&mut site, 5 * SECOND);
    assert!(site.are_the_cluster(&old));

    // With these they are most of the list.
    split_anew(&mut site, &all, 5);
    old[5..].iter().for_each(|&host| site.set_list(host, &all));
    run(&mut site, 5 * SECOND);
    assert!(site.are_the_cluster(&old[..5]));

    site.wires.borrow_mut().faults.clear();
    run(&mut site, SECOND);
    site.set_list(old[4], &all);
    within(&mut site, 5 * SECOND, |site| site.are_the_cluster(&all[4..]));
}

#[test]
fn a_first_start_waits_for_most_of_the_list_and_a_later_one_does_not() {
    let mut site = Site::new(1);
    let hosts = start_newcomers(&mut site, &[], 0..20);
    hosts[10..].iter().for_each(|&host| site.kill(host));
    run(&mut site, 10 * SECOND);
    assert!(hosts.iter().all(|&host| site.view(host).is_none()));
    site.restart(hosts[10], |_| {});
    within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&hosts[..11]));

    hosts[9..].iter().for_each(|&host| site.kill(host));
    hosts[..8].iter().for_each(|&host| site.restart(host, |_| {}));
    within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&hosts[..9]));
    hosts[..3].iter().for_each(|&host| site.kill(host));
    within(&mut site, 2 * SECOND, |site| site.are_the_cluster(&hosts[3..9]));
}

#[test]
fn any_number_of_newcomers_that_can_reach_the_old_gateways_wait_for_their_reloads() {
    for (count, added) in [(1, 8), (3, 8), (8, 9), (11, 30)] {
        let mut site = Site::new(1);
        let old = start_newcomers(&mut site, &[], 50..50 + count);
        run(&mut site, 3 * SECOND);
        let all = start_newcomers(&mut site, &old, 0..added);
        run(&mut site, 10 * SECOND);
        assert!(site.are_the_cluster(&old), "{added} added to {count}");
        old.iter().for_each(|&host| site.set_list(host, &all));
        within(&mut site, 5 * SECOND, |site| site.are_the_cluster(&all));
    }
}

/// One more, and they see just what a first start sees whose other machines are dead (journal/cluster-growth.md).
#[test]
fn newcomers_that_displace_the_judges_leave_no_two_majorities_in_a_split_up_to_half_of_the_list() {
    for (count, added) in [(8, 8), (8, 9), (11, 11), (11, 12), (3, 8)] {
        let mut site = Site::new(1);
        let old = start_newcomers(&mut site, &[], 20..20 + count);
        let all = start_newcomers(&mut site, &old, 0..added);
        split_anew(&mut site, &all, old.len());
        let broken = site.run_for(10 * SECOND).err().map(|it| it.rule);
        assert_eq!(broken, (added > count).then_some("two homes"), "{added} added to {count}");
        assert!(added > count || site.are_the_cluster(&old));
    }
}

#[test]
fn several_newcomers_with_lower_numbers_leave_no_two_majorities_in_a_split() {
    let mut site = Site::new(1);
    let old = start_newcomers(&mut site, &[], 10..13);
    let all = start_newcomers(&mut site, &old, 0..5);
    split_anew(&mut site, &all, 3);
    run(&mut site, 5 * SECOND);
}
