//! Histories in which some gateways hear the same whether the others are dead, or cut off and a cluster.
//!
//! No rule lets them in only in the first case, so each pair's first test is expected to fail for as long as its second
//! passes. journal/dead-or-cut-off.md has the proofs.

use crate::*;

#[derive(Clone, Copy, PartialEq)]
enum Silent {
    Dead,
    CutOff,
}

impl Silent {
    fn befall(self, site: &mut Site, silent: &[HostId], others: &[HostId]) {
        site.wires.borrow_mut().cut(silent, others);
        silent.iter().filter(|_| self == Self::Dead).for_each(|&host| site.kill(host));
    }

    fn expect_a_cluster(self, site: &mut Site, span: Micros, silent: &[HostId], others: &[HostId]) {
        run(site, span);
        assert!(site.are_the_cluster(if self == Self::Dead { others } else { silent }), "they stay out");
    }
}

fn restart_two_of_three(third: Silent) {
    let (mut site, [first]) = cluster();
    let all @ [_, others @ ..] = [first, site.add(1), site.add(2)];
    // One that is cut off has missed the list.
    all[usize::from(third == Silent::CutOff)..].iter().for_each(|&host| site.set_list(host, &all));
    run(&mut site, 5 * SECOND);
    third.befall(&mut site, &[first], &others);
    others.into_iter().for_each(|host| site.restart(host, |_| {}));
    third.expect_a_cluster(&mut site, 5 * SECOND, &[first], &others);
}

#[test]
#[should_panic(expected = "they stay out")]
fn two_of_three_come_back_from_a_power_cut_that_the_third_does_not_survive() {
    restart_two_of_three(Silent::Dead);
}

#[test]
fn two_of_three_that_restart_together_found_no_cluster_beside_the_thirds() {
    restart_two_of_three(Silent::CutOff);
}

/// Whatever the two had stored is as after that power cut.
#[test]
fn nor_do_two_that_were_given_up_for_dead_and_are_put_back() {
    let (mut site, all @ [first, others @ ..]) = cluster::<3>();
    others.into_iter().for_each(|host| site.kill(host));
    site.set_list(first, &[first]);
    site.restart(first, |_| {});
    run(&mut site, 3 * SECOND);
    site.set_list(first, &all);
    Silent::CutOff.befall(&mut site, &[first], &others);
    others.into_iter().for_each(|host| site.restart(host, |_| {}));
    Silent::CutOff.expect_a_cluster(&mut site, 5 * SECOND, &[first], &others);
}

fn remove_two_of_three_in_turn(removed: Silent) {
    let (mut site, hosts) = cluster::<3>();
    removed.befall(&mut site, &hosts[1..], &hosts[..1]);
    for len in [2, 1] {
        site.set_list(hosts[0], &hosts[..len]);
        run(&mut site, 3 * SECOND);
    }
    removed.expect_a_cluster(&mut site, 5 * SECOND, &hosts[1..], &hosts[..1]);
}

#[test]
#[should_panic(expected = "they stay out")]
fn reloads_that_remove_a_dead_majority_one_by_one_bring_the_rest_back() {
    remove_two_of_three_in_turn(Silent::Dead);
}

#[test]
fn reloads_that_remove_a_living_majority_one_by_one_found_no_second_cluster() {
    remove_two_of_three_in_turn(Silent::CutOff);
}

fn remove_one_of_four_silent_judges(four: Silent) {
    let (mut site, hosts) = cluster::<12>();
    four.befall(&mut site, &hosts[..4], &hosts[4..]);
    run(&mut site, 1200 * MS);
    hosts[4..].iter().for_each(|&host| site.set_list(host, &hosts[1..]));
    // The next list reaches only the other side.
    hosts[1..4].iter().for_each(|&host| site.set_list(host, &hosts[1..4]));
    four.expect_a_cluster(&mut site, 3 * SECOND, &hosts[..4], &hosts[4..]);
}

#[test]
#[should_panic(expected = "they stay out")]
fn removing_one_of_four_dead_judges_brings_the_rest_back() {
    remove_one_of_four_silent_judges(Silent::Dead);
}

#[test]
fn removing_one_of_four_living_judges_founds_no_second_cluster() {
    remove_one_of_four_silent_judges(Silent::CutOff);
}

/// The two hear the same as at any first start, and the three as when two die.
#[test]
#[should_panic(expected = "two homes")]
fn a_fresh_start_that_unlisted_gateways_cannot_hear_founds_no_second_cluster() {
    let (mut site, hosts) = cluster::<5>();
    let (started, unlisted) = hosts.split_at(2);
    Silent::CutOff.befall(&mut site, unlisted, started);
    for &host in started {
        site.set_list(host, started);
        site.restart(host, |_| {});
    }
    run(&mut site, 5 * SECOND);
}

fn replace_a_judge_beside_a_silent_one(two: Silent) {
    let (mut site, [replaced, one, other]) = cluster();
    let new = [site.add(0), other];
    two.befall(&mut site, &[replaced, one], &new);
    new.into_iter().for_each(|host| site.set_list(host, &[new[0], one, other]));
    two.expect_a_cluster(&mut site, 5 * SECOND, &[replaced, one], &new);
}

#[test]
#[should_panic(expected = "they stay out")]
fn replacing_one_of_two_dead_judges_at_another_address_brings_the_rest_back() {
    replace_a_judge_beside_a_silent_one(Silent::Dead);
}

#[test]
fn a_judge_that_is_replaced_while_it_is_only_cut_off_gives_no_second_cluster() {
    replace_a_judge_beside_a_silent_one(Silent::CutOff);
}
