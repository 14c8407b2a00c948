//! Lists that change by several gateways at once.

use crate::*;
use moorline_core::Metric;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

/// Starts gateways with these numbers and a list of everybody, which it returns.
fn start_newcomers(site: &mut Site, old: &[HostId], numbers: std::ops::Range<u16>) -> Vec<HostId> {
    let all = Vec::from_iter(old.iter().copied().chain(numbers.map(|number| site.add(number))));
    all[old.len()..].iter().for_each(|&host| site.set_list(host, &all));
    all
}

fn reload(site: &mut Site, hosts: &[HostId], list: &[HostId]) {
    hosts.iter().for_each(|&host| site.set_list(host, list));
}

/// Whether its list is pending, how many gateways it waits for, and the lowest of them.
fn awaited(site: &Site, host: HostId) -> [u64; 3] {
    [Metric::ClusterListPending, Metric::ClusterAwaited, Metric::ClusterAwaitedLowest]
        .map(|it| site.world[host].count(it))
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
fn push_under_faults(seed: u64, site: &mut Site, hosts: Vec<HostId>, unpushed: Vec<HostId>) -> usize {
    let reached = push_safely(seed, site, hosts.clone(), unpushed);
    assert!(site.are_the_cluster(&hosts), "seed {seed}");
    reached
}

/// The same, but all may stay out.
fn push_safely(seed: u64, site: &mut Site, mut hosts: Vec<HostId>, mut unpushed: Vec<HostId>) -> usize {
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

/// Two clusters would fail it with another message.
#[test]
#[should_panic(expected = "they stay out")]
fn any_number_of_stopped_gateways_can_be_removed_at_once_under_faults() {
    let stays_out = |&seed: &u64| {
        let (mut site, mut hosts) = site_of(seed, 7 + seed as u16 % 5);
        hosts.shuffle(&mut StdRng::seed_from_u64(seed));
        hosts.drain(..2 + seed as usize % 4).for_each(|host| site.kill(host));
        push_safely(seed, &mut site, hosts.clone(), hosts.clone());
        !site.are_the_cluster(&hosts)
    };
    assert_eq!((0..20).into_par_iter().filter(stays_out).collect::<Vec<_>>(), [0; 0], "they stay out");
}

#[test]
fn up_to_half_of_the_judges_can_be_stopped_and_removed_at_once_under_faults() {
    let push = |seed| {
        let (mut site, mut hosts) = site_of(seed, 7 + seed as u16 % 5);
        hosts.shuffle(&mut StdRng::seed_from_u64(seed));
        let count = (2 + seed as usize % 4).min(hosts.len().min(8) / 2);
        hosts.drain(..count).for_each(|host| site.kill(host));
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
fn newcomers_that_displace_the_judges_and_double_the_list_need_the_old_judges_until_all_have_it() {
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
    within(&mut site, 5 * SECOND, |site| site.are_the_cluster(&all));
    old.iter().for_each(|&host| site.set_list(host, &all));
    run(&mut site, 3 * SECOND);
    split_anew(&mut site, &all, 8);
    within(&mut site, 1700 * MS, |site| site.are_the_cluster(&all[8..]));
}

#[test]
fn a_first_start_waits_for_the_whole_list_and_a_later_one_does_not() {
    let mut site = Site::new(1);
    let hosts = start_newcomers(&mut site, &[], 0..20);
    hosts[18..].iter().for_each(|&host| site.kill(host));
    run(&mut site, 10 * SECOND);
    assert!(hosts.iter().all(|&host| site.view(host).is_none()));
    assert!(hosts[..18].iter().all(|&host| awaited(&site, host) == [1, 2, 18]));
    site.restart(hosts[18], |_| {});
    run(&mut site, 10 * SECOND);
    assert!(hosts[..19].iter().all(|&host| site.view(host).is_none() && awaited(&site, host) == [1, 1, 19]));
    reload(&mut site, &hosts[..19], &hosts[..19]);
    within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&hosts[..19]));
    within(&mut site, SECOND, |site| hosts[..19].iter().all(|&host| awaited(site, host) == [0; 3]));

    hosts[9..].iter().for_each(|&host| site.kill(host));
    hosts[..8].iter().for_each(|&host| site.restart(host, |_| {}));
    within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&hosts[..9]));
    hosts[..3].iter().for_each(|&host| site.kill(host));
    within(&mut site, 2 * SECOND, |site| site.are_the_cluster(&hosts[3..9]));
}

#[test]
fn any_number_of_newcomers_that_can_reach_the_old_gateways_join_them_and_put_nobody_out() {
    for (count, added) in [(1, 8), (3, 8), (8, 9), (11, 30)] {
        let mut site = Site::new(1);
        let old = start_newcomers(&mut site, &[], 50..50 + count);
        run(&mut site, 3 * SECOND);
        let all = start_newcomers(&mut site, &old, 0..added);
        run(&mut site, 10 * SECOND);
        assert!(site.are_the_cluster(&all), "{added} added to {count}");
        reload(&mut site, &old, &all);
        run(&mut site, 3 * SECOND);
        assert!(all.iter().all(|&host| site.terms_ended(host) == 0 && awaited(&site, host) == [0; 3]));
    }
}

#[test]
fn any_number_of_newcomers_that_are_cut_off_form_no_cluster_of_their_own() {
    for (count, added) in [(8, 8), (8, 9), (11, 11), (11, 12), (3, 8), (1, 2), (1, 12)] {
        let mut site = Site::new(1);
        let old = start_newcomers(&mut site, &[], 20..20 + count);
        let all = start_newcomers(&mut site, &old, 0..added);
        split_anew(&mut site, &all, old.len());
        assert_eq!(site.run_for(10 * SECOND), Ok(()), "{added} added to {count}");
        assert!(site.are_the_cluster(&old));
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

#[test]
fn new_judges_that_have_all_started_with_the_list_still_need_the_old_ones() {
    let mut site = Site::new(1);
    let old = start_newcomers(&mut site, &[], 11..29);
    run(&mut site, 3 * SECOND);
    let mut all = start_newcomers(&mut site, &old, 1..3);
    for &host in &old[..6] {
        site.set_list(host, &all);
        site.restart(host, |_| {});
        run(&mut site, 3 * SECOND);
    }
    all.rotate_right(2);
    split_anew(&mut site, &all, 5);
    run(&mut site, 8 * SECOND);
    assert!(site.are_the_cluster(&all[5..]));
}

#[test]
fn a_change_that_waits_for_a_dead_bystander_names_it_and_still_bears_the_loss_of_three_judges() {
    let mut site = Site::new(1);
    let old = start_newcomers(&mut site, &[], 11..23);
    run(&mut site, 3 * SECOND);
    site.kill(old[11]);
    let all = start_newcomers(&mut site, &old, 1..3);
    reload(&mut site, &old, &all);
    run(&mut site, 5 * SECOND);
    old[..3].iter().for_each(|&host| site.kill(host));
    run(&mut site, 5 * SECOND);
    let alive = [&all[3..11], &all[12..]].concat();
    assert!(site.are_the_cluster(&alive) && alive.iter().all(|&host| site.terms_ended(host) == 0));
    assert!(alive.iter().all(|&host| awaited(&site, host) == [1, 4, 11]));
}

#[test]
fn a_removal_in_a_split_does_not_outrun_the_leases_of_the_removed() {
    let (mut site, hosts) = site_of(1, 5);
    split_anew(&mut site, &hosts, 2);
    run(&mut site, 3 * SECOND);
    hosts[3..].iter().for_each(|&host| site.kill(host));
    reload(&mut site, &hosts[..2], &hosts[..3]);
    run(&mut site, 3 * SECOND);
    split_anew(&mut site, &hosts, 0);
    within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&hosts[..3]));
}

#[test]
fn going_back_from_a_change_that_dead_judges_held_up_puts_nobody_out() {
    let mut site = Site::new(1);
    let old = start_newcomers(&mut site, &[], 3..13);
    run(&mut site, 3 * SECOND);
    old[..2].iter().for_each(|&host| site.kill(host));
    let all = start_newcomers(&mut site, &old, 1..3);
    reload(&mut site, &old, &all);
    run(&mut site, 5 * SECOND);
    all[10..].iter().for_each(|&host| site.kill(host));
    reload(&mut site, &old, &old);
    run(&mut site, 5 * SECOND);
    assert!(site.are_the_cluster(&old[2..]) && old[2..].iter().all(|&host| site.terms_ended(host) == 0));
}

#[test]
fn a_list_that_drops_a_silent_majority_is_refused_until_each_of_its_judges_has_the_operators_word() {
    let (mut site, hosts) = site_of(1, 5);
    let (kept, dropped) = hosts.split_at(2);
    split_anew(&mut site, &hosts, 2);
    reload(&mut site, kept, kept);
    run(&mut site, 10 * SECOND);
    assert!(site.are_the_cluster(dropped) && kept.iter().all(|&host| awaited(&site, host) == [1, 3, 2]));
    dropped.iter().for_each(|&host| site.kill(host));
    for &host in kept {
        assert_eq!(site.view(host), None);
        site.world[host].endpoint.vouch_for_list();
        run(&mut site, 3 * SECOND);
    }
    assert!(site.are_the_cluster(kept));
}

#[test]
fn a_deploy_of_such_a_list_in_a_split_founds_no_second_cluster() {
    let (mut site, hosts) = site_of(1, 5);
    let (kept, dropped) = hosts.split_at(2);
    split_anew(&mut site, &hosts, 2);
    for &host in kept {
        site.set_list(host, kept);
        site.restart(host, |_| {});
        run(&mut site, 5 * SECOND);
    }
    assert!(site.are_the_cluster(dropped));
}

#[test]
fn the_operators_word_is_for_one_list_and_one_change() {
    let (mut site, hosts) = site_of(1, 5);
    split_anew(&mut site, &hosts, 2);
    for (list, is_then_changed) in [(&hosts[..], false), (&hosts[..3], true), (&hosts[..4], true)] {
        reload(&mut site, &hosts[..2], list);
        hosts[..2].iter().for_each(|&host| site.world[host].endpoint.vouch_for_list());
        run(&mut site, if is_then_changed { 100 * MS } else { SECOND });
        reload(&mut site, &hosts[..2], &hosts[..2]);
        run(&mut site, 5 * SECOND);
        assert!(site.are_the_cluster(&hosts[2..]));
    }
}

#[test]
fn any_number_of_running_gateways_can_be_taken_off_the_list_and_then_stopped_with_nobody_put_out() {
    for (count, removed) in [(2, 1), (5, 3), (12, 8), (12, 11)] {
        let (mut site, hosts) = site_of(1, count);
        let (dropped, kept) = hosts.split_at(removed);
        reload(&mut site, kept, kept);
        within(&mut site, 100 * MS, |site| awaited(site, kept[0])[0] == 1);
        within(&mut site, 3 * SECOND, |site| kept.iter().all(|&host| awaited(site, host)[0] == 0));
        assert!(hosts.iter().all(|&host| site.terms_ended(host) == 0), "{removed} of {count}");
        dropped.iter().for_each(|&host| site.kill(host));
        run(&mut site, 3 * SECOND);
        assert!(site.are_the_cluster(kept) && kept.iter().all(|&host| site.terms_ended(host) == 0));
    }
}

#[test]
fn an_old_list_on_one_disk_founds_no_cluster_when_all_of_its_gateways_restart_in_a_split() {
    let (mut site, hosts) = site_of(1, 9);
    split_anew(&mut site, &hosts, 3);
    site.set_list(hosts[0], &hosts[..3]);
    hosts[..3].iter().for_each(|&host| site.restart(host, |_| {}));
    run(&mut site, 8 * SECOND);
    assert!(site.are_the_cluster(&hosts[3..]));
}

#[test]
fn a_cluster_that_has_lost_half_of_its_judges_comes_back_amid_the_push_of_a_newcomer() {
    let (mut site, hosts) = site_of(1, 4);
    hosts[2..].iter().for_each(|&host| site.kill(host));
    let all = start_newcomers(&mut site, &hosts[..2], 4..5);
    site.set_list(hosts[0], &all);
    site.set_list(hosts[1], &hosts[..2]);
    within(&mut site, 5 * SECOND, |site| site.are_the_cluster(&all));
}

#[test]
fn all_can_restart_amid_a_push_that_has_reached_no_judge() {
    let (mut site, old) = site_of(1, 9);
    let all = start_newcomers(&mut site, &old, 9..10);
    site.set_list(old[8], &all);
    all.iter().for_each(|&host| site.restart(host, |_| {}));
    within(&mut site, 5 * SECOND, |site| site.are_the_cluster(&all));
}

#[test]
fn a_newcomer_that_outlives_all_the_others_joins_the_cluster_that_they_found() {
    let (mut site, hosts) = site_of(1, 5);
    hosts[2..].iter().for_each(|&host| site.kill(host));
    reload(&mut site, &hosts[..2], &hosts[..2]);
    let all = start_newcomers(&mut site, &hosts[..2], 5..6);
    run(&mut site, 500 * MS);
    hosts[..2].iter().for_each(|&host| site.restart(host, |_| {}));
    within(&mut site, 5 * SECOND, |site| site.are_the_cluster(&all));
    reload(&mut site, &all, &all);
    run(&mut site, 3 * SECOND);
    assert!(site.are_the_cluster(&all) && site.terms_ended(all[2]) == 0);
}

#[test]
fn a_fresh_start_that_unlisted_gateways_hear_leaves_no_two_majorities_in_a_later_split() {
    let (mut site, old) = site_of(1, 4);
    let all = start_newcomers(&mut site, &old, 4..5);
    reload(&mut site, &old, &all);
    run(&mut site, 5 * SECOND);
    reload(&mut site, &all[..2], &all[..2]);
    all[..2].iter().for_each(|&host| site.restart(host, |_| {}));
    run(&mut site, 5 * SECOND);
    split_anew(&mut site, &all, 2);
    run(&mut site, 5 * SECOND);
    assert!(site.are_the_cluster(&all[..2]));
}

#[test]
fn a_judge_that_is_out_for_a_moment_makes_no_judge_of_a_newcomer_that_only_its_list_has() {
    for is_restart in [false, true] {
        let (mut site, old) = site_of(1, 3);
        let all = start_newcomers(&mut site, &old, 3..4);
        site.set_list(old[0], &all);
        run(&mut site, 3 * SECOND);
        // It hears beats before any judge has answered it.
        site.wires.borrow_mut().faults.extend(old[1..].iter().map(|&it| ((old[0], it), Some(200 * MS))));
        if is_restart {
            site.restart(old[0], |_| {});
        } else {
            site.world[old[0]].paused = true;
            run(&mut site, 2 * SECOND);
            site.world[old[0]].paused = false;
        }
        run(&mut site, 5 * SECOND);
        all[2..].iter().for_each(|&host| site.kill(host));
        run(&mut site, 5 * SECOND);
        assert!(site.are_the_cluster(&all[..2]), "restart: {is_restart}");
    }
}

#[test]
fn a_list_that_drops_both_of_two_judges_is_the_only_cluster_after_a_restart_in_a_split() {
    let (mut site, pair @ [restarted, silent]) = cluster();
    let newcomer = start_newcomers(&mut site, &pair, 2..3)[2];
    site.set_list(restarted, &[restarted, silent, newcomer]);
    run(&mut site, 3 * SECOND);
    site.world[restarted].endpoint.shut_down();
    run(&mut site, 50 * MS);
    site.wires.borrow_mut().cut(&[silent], &[restarted, newcomer]);
    site.restart(restarted, |_| {});
    site.set_list(newcomer, &[newcomer]);
    run(&mut site, 8 * SECOND);
    assert!(site.are_the_cluster(&[restarted, newcomer]));
}

#[test]
fn one_of_two_that_restarts_with_a_list_of_itself_is_the_only_cluster_in_a_split() {
    let (mut site, [kept, removed]) = cluster();
    site.world[kept].endpoint.shut_down();
    run(&mut site, 50 * MS);
    site.wires.borrow_mut().cut(&[kept], &[removed]);
    site.set_list(kept, &[kept]);
    site.restart(kept, |_| {});
    run(&mut site, 5 * SECOND);
    assert!(site.are_the_cluster(&[kept]));
}

#[test]
fn a_list_that_grows_a_cluster_of_one_is_in_force_within_three_seconds_wherever_it_falls_between_beats() {
    for step in 0..15 {
        let (mut site, old) = site_of(1, 1);
        run(&mut site, step * 20 * MS);
        let all = start_newcomers(&mut site, &old, 1..2);
        reload(&mut site, &old, &all);
        run(&mut site, 3 * SECOND);
        assert!(all.iter().all(|&host| awaited(&site, host) == [0; 3]), "step {step}");
    }
}

#[test]
fn the_operators_word_outlasts_a_reload_of_the_same_list() {
    let (mut site, hosts) = site_of(1, 3);
    hosts[1..].iter().for_each(|&host| site.kill(host));
    reload(&mut site, &hosts[..1], &hosts[..1]);
    run(&mut site, 3 * SECOND);
    site.world[hosts[0]].endpoint.vouch_for_list();
    reload(&mut site, &hosts[..1], &hosts[..1]);
    within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&hosts[..1]));
}
