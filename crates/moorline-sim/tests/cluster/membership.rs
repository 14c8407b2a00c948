//! Who is in.

mod pairs;
mod replacements;

use crate::*;
use moorline_core::Metric;
use moorline_core::keys::{FleetKeys, Identity};
use moorline_sim::world::Datagram;

fn terms_ended(site: &Site, hosts: &[HostId]) -> u64 {
    hosts.iter().map(|&host| site.terms_ended(host)).sum()
}

#[test]
fn a_pause_of_800_ms_puts_nobody_out_wherever_it_falls_between_beats() {
    let (mut site, hosts) = cluster::<3>();
    for host in hosts.into_iter().cycle().take(15) {
        site.world[host].paused = true;
        run(&mut site, 800 * MS);
        site.world[host].paused = false;
        run(&mut site, 420 * MS);
    }
    assert_eq!(terms_ended(&site, &hosts), 0);
}

#[test]
fn a_paused_gateway_is_out_before_it_runs_again_and_comes_back_in_another_term() {
    let (mut site, hosts @ [paused, others @ ..]) = cluster::<3>();
    let before = site.view(paused).unwrap().own();
    site.world[paused].paused = true;
    within(&mut site, 1700 * MS, |site| site.are_the_cluster(&others));
    assert_eq!((site.view(paused), events(&site, paused, "out")), (None, 0));

    site.world[paused].paused = false;
    within(&mut site, SECOND, |site| site.are_the_cluster(&hosts));
    assert_ne!(site.view(paused).unwrap().own(), before);
    assert_eq!((events(&site, paused, "out"), terms_ended(&site, &others)), (1, 0));
}

#[test]
fn everybody_hears_of_a_lost_gateway_as_soon_as_its_leases_are_over_wherever_that_falls_between_beats() {
    for offset in (0..300).step_by(50) {
        let (mut site, [lost, others @ ..]) = cluster::<9>();
        run(&mut site, offset * MS);
        site.kill(lost);
        within(&mut site, 1320 * MS, |site| site.are_the_cluster(&others));
    }
}

#[test]
fn three_of_eight_judges_can_be_lost_at_once_and_a_fourth_leaves_nobody_in() {
    let (mut site, hosts) = cluster::<12>();
    hosts[..3].iter().for_each(|&host| site.kill(host));
    within(&mut site, 1700 * MS, |site| site.are_the_cluster(&hosts[3..]));
    assert_eq!(terms_ended(&site, &hosts[3..]), 0);

    site.kill(hosts[3]);
    run(&mut site, 1200 * MS);
    assert!(hosts.iter().all(|&host| site.view(host).is_none()));

    hosts[4..].iter().for_each(|&host| site.set_list(host, &hosts[4..]));
    within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&hosts[4..]));
}

#[test]
fn a_gateway_that_is_no_judge_and_shuts_down_is_out_within_a_beat() {
    let (mut site, hosts) = cluster::<9>();
    site.world[hosts[8]].endpoint.shut_down();
    within(&mut site, 350 * MS, |site| site.are_the_cluster(&hosts[..8]));
}

#[test]
fn a_gateway_whose_siblings_are_all_off_is_out_and_still_accepts_and_serves() {
    let (mut site, [alone, others @ ..]) = cluster::<8>();
    others.into_iter().for_each(|host| site.kill(host));
    // Datagrams for them fill a socket while they wait for ARP.
    site.world[alone].dead_neighbours = others.map(|host| host.address().ip()).into();
    for _ in 0..25 {
        assert!(serves_a_new_player(&mut site, alone));
        run(&mut site, 200 * MS);
    }
    assert_eq!(site.view(alone), None);
}

#[test]
fn a_gateway_that_is_heard_but_hears_nobody_leaves_the_views() {
    let (mut site, [deaf, others @ ..]) = cluster::<3>();
    site.wires.borrow_mut().cut_one_way(&others, &[deaf]);
    within(&mut site, 1700 * MS, |site| site.are_the_cluster(&others));
}

#[test]
fn a_gateway_that_only_a_minority_hears_leaves_the_views_and_stays_out() {
    let (mut site, [lonely, others @ ..]) = cluster::<5>();
    site.wires.borrow_mut().cut(&[lonely], &others[1..]);
    within(&mut site, 1700 * MS, |site| site.are_the_cluster(&others));
    run(&mut site, 5 * SECOND);
    assert_eq!(events(&site, others[0], "a sibling joined"), 4);
}

#[test]
fn a_cut_between_two_gateways_puts_neither_out() {
    let (mut site, hosts @ [one, other, _]) = cluster::<3>();
    site.wires.borrow_mut().cut(&[one], &[other]);
    run(&mut site, 5 * SECOND);
    assert!(site.are_the_cluster(&hosts) && terms_ended(&site, &hosts) == 0);
}

#[test]
fn a_restarted_judge_gives_no_lease_while_those_that_it_has_forgotten_may_last() {
    let (mut site, [holder, judge, rival]) = cluster::<3>();
    site.wires.borrow_mut().cut(&[rival], &[holder, judge]);
    run(&mut site, 3 * SECOND);
    site.wires.borrow_mut().faults.clear();
    site.wires.borrow_mut().cut(&[holder], &[judge, rival]);
    site.restart(judge, |_| {});
    within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&[judge, rival]));
}

#[test]
fn a_newcomer_waits_for_the_lease_of_a_member_that_cannot_learn_of_it() {
    let (mut site, [member, others @ .., newcomer]) = cluster::<5>();
    site.wires.borrow_mut().cut(&[newcomer], &[&others[..], &[member]].concat());
    run(&mut site, 3 * SECOND);
    site.wires.borrow_mut().faults.clear();
    site.world[member].paused = true;
    within(&mut site, 2 * SECOND, |site| site.view(newcomer).is_some());
}

#[test]
fn a_second_gateway_with_the_same_number_waits_until_the_first_is_out() {
    let (mut site, [first, others @ ..]) = cluster::<4>();
    let (twin, before) = (site.add(0), site.view(first));
    site.set_list(twin, &[&others[..], &[twin]].concat());
    run(&mut site, 6 * SECOND);
    assert_eq!((site.view(twin), site.view(first)), (None, before));

    site.kill(first);
    within(&mut site, 4 * SECOND, |site| site.are_the_cluster(&[&others[..], &[twin]].concat()));
}

/// While a change is pending, a side needs most judges of both lists.
#[test]
#[should_panic(expected = "both sides are out")]
fn lists_that_are_one_judge_apart_leave_one_side_in_if_a_split_parts_them() {
    let (mut site, hosts) = cluster::<9>();
    hosts[4..].iter().for_each(|&host| site.set_list(host, &hosts[1..]));
    run(&mut site, 3 * SECOND);
    site.wires.borrow_mut().cut(&hosts[..4], &hosts[4..]);
    run(&mut site, 5 * SECOND);
    assert!(hosts.iter().any(|&host| site.view(host).is_some()), "both sides are out");
}

#[test]
fn lists_that_are_one_judge_apart_leave_no_two_majorities() {
    let (mut site, hosts) = cluster::<9>();
    hosts[4..].iter().for_each(|&host| site.set_list(host, &hosts[1..]));
    run(&mut site, 3 * SECOND);
    for border in 1..9 {
        site.wires.borrow_mut().faults.clear();
        site.wires.borrow_mut().cut(&hosts[..border], &hosts[border..]);
        run(&mut site, 5 * SECOND);
        let has_member = |side: &[HostId]| side.iter().any(|&host| site.view(host).is_some());
        let have_members = (has_member(&hosts[..border]), has_member(&hosts[border..]));
        assert_eq!(have_members, (border > 4, border < 4), "at {border}");
    }
}

#[test]
fn three_gateways_become_nine_in_one_step_with_nobody_put_out() {
    let (mut site, old) = cluster::<3>();
    let all = Vec::from_iter(old.into_iter().chain((3..9).map(|number| site.add(number))));
    all[3..].iter().for_each(|&host| site.set_list(host, &all));
    within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&all));
    assert_eq!(site.world[old[0]].count(Metric::ClusterListsDiffer), 1);

    old.into_iter().for_each(|host| site.set_list(host, &all));
    run(&mut site, 4 * SECOND);
    assert!(site.are_the_cluster(&all) && terms_ended(&site, &all) == 0);
    assert_eq!(site.world[old[0]].count(Metric::ClusterListsDiffer), 0);
}

#[test]
fn every_machine_is_replaced_in_turn_and_no_other_goes_out() {
    let (mut site, hosts) = cluster::<3>();
    for host in hosts {
        site.restart(host, |_| {});
        within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&hosts));
        run(&mut site, 300 * MS);
    }
    assert_eq!(hosts.map(|host| site.terms_ended(host)), [1; 3]);
}

#[test]
fn a_roll_of_several_pages_reaches_everybody_and_only_judges_pay_for_the_clusters_size() {
    let (mut site, hosts) = cluster::<70>();
    let sent = |site: &Site| [0, 69].map(|index| site.world[hosts[index]].count(Metric::ClusterBeatsSent));
    let before = sent(&site);
    run(&mut site, 3 * SECOND);
    assert_eq!([0, 1].map(|index| sent(&site)[index] - before[index]), [10 * (69 + 7), 10 * 8]);
}

#[test]
fn homes_are_spread_evenly_and_only_a_lost_gateways_groups_change_theirs() {
    let (mut site, hosts) = cluster::<4>();
    let homes = |site: &Site| Vec::from_iter((0..4000).map(|group| site.view(hosts[0]).unwrap().home(group)));
    let before = homes(&site);
    assert!((0..4).all(|gateway| (900..1100).contains(&before.iter().filter(|&&it| it == gateway).count())));
    // Gateways of two releases must agree.
    assert_eq!(before[..12], [2, 2, 2, 0, 0, 0, 1, 0, 2, 1, 3, 3]);

    site.kill(hosts[3]);
    run(&mut site, 2 * SECOND);
    assert!(before.iter().zip(homes(&site)).all(|(&before, after)| (before == after) == (before != 3)));
}

#[test]
fn in_a_cluster_of_over_200_a_pause_of_600_ms_puts_nobody_out_and_a_lost_judge_is_out_in_1900() {
    let mut site = Site::new(1);
    let hosts = Vec::from_iter((0..201).map(|number| site.add(number)));
    hosts.iter().for_each(|&host| site.set_list(host, &hosts));
    run(&mut site, 3 * SECOND);
    // Between them they beat at every phase.
    hosts[100..104].iter().for_each(|&host| site.world[host].paused = true);
    run(&mut site, 600 * MS);
    hosts[100..104].iter().for_each(|&host| site.world[host].paused = false);
    site.kill(hosts[0]);
    run(&mut site, 1900 * MS);
    assert!(site.are_the_cluster(&hosts[1..]) && terms_ended(&site, &hosts[1..]) == 0);
}

#[test]
fn a_new_list_revives_no_term_that_has_lapsed() {
    let (mut site, [paused, judge, lost]) = cluster::<3>();
    site.set_list(paused, &[judge, lost]);
    run(&mut site, 3 * SECOND);
    site.kill(lost);
    site.wires.borrow_mut().cut(&[paused], &[judge]);
    run(&mut site, 800 * MS);
    site.world[paused].paused = true;
    within(&mut site, 400 * MS, |site| site.view(paused).is_none());
    site.wires.borrow_mut().faults.clear();
    site.set_list(paused, &[judge]);
    site.world[paused].paused = false;
    within(&mut site, SECOND, |site| events(site, paused, "in") == 2);
}

#[test]
fn nor_does_a_list_whose_judges_come_into_force() {
    let (mut site, [paused, lost]) = cluster::<2>();
    run(&mut site, 3 * SECOND);
    site.kill(lost);
    run(&mut site, 800 * MS);
    site.world[paused].paused = true;
    within(&mut site, 400 * MS, |site| site.view(paused).is_none());
    site.set_list(paused, &[paused]);
    site.world[paused].paused = false;
    within(&mut site, 2 * SECOND, |site| events(site, paused, "in") == 2);
}

#[test]
fn a_cluster_of_over_200_is_back_in_time_after_an_outage_and_those_that_wait_beat_no_faster_than_members() {
    let mut site = Site::new(1);
    let hosts = Vec::from_iter((0..201).map(|number| site.add(number)));
    let twin = site.add(200);
    hosts.iter().for_each(|&host| site.set_list(host, &hosts));
    run(&mut site, 3 * SECOND);
    hosts[..8].iter().for_each(|&host| site.world[host].paused = true);
    run(&mut site, 2 * SECOND);
    assert!(hosts.iter().all(|&host| site.view(host).is_none()));
    hosts[..8].iter().for_each(|&host| site.world[host].paused = false);
    run(&mut site, 3 * SECOND);
    assert!(site.are_the_cluster(&hosts));

    // Its number is taken, so it waits for good.
    site.set_list(twin, &[&hosts[..200], &[twin]].concat());
    run(&mut site, SECOND);
    let before = site.world[twin].count(Metric::ClusterBeatsSent);
    run(&mut site, SECOND);
    assert_eq!(site.world[twin].count(Metric::ClusterBeatsSent) - before, 2 * 8);
}

#[test]
fn a_gateway_stays_in_and_can_enter_while_either_of_its_sockets_is_full() {
    for is_long in [false, true] {
        let (mut site, hosts) = cluster::<3>();
        site.wires.borrow_mut().flooded = Some((hosts[0], is_long));
        run(&mut site, 10 * SECOND);
        assert_eq!(hosts.map(|host| site.terms_ended(host)), [0; 3]);
        site.restart(hosts[0], |_| {});
        within(&mut site, 5 * SECOND, |site| site.are_the_cluster(&hosts));
    }
}

#[test]
fn a_twin_that_waits_gets_onto_no_roll_when_judges_restart() {
    let (mut site, hosts) = cluster::<10>();
    let twin = site.add(9);
    site.set_list(twin, &[&hosts[..9], &[twin]].concat());
    run(&mut site, 3 * SECOND);
    for judge in &hosts[..3] {
        // So that the twin's beat is the first.
        site.wires.borrow_mut().cut(&[*judge], &[hosts[9]]);
        site.restart(*judge, |_| {});
        run(&mut site, SECOND);
        site.wires.borrow_mut().faults.clear();
        run(&mut site, 3 * SECOND);
        assert!(site.are_the_cluster(&hosts));
    }
    assert_eq!(site.world[twin].count(Metric::ClusterAwaitedLowest), 9);
}

/// The list of these machines, of which those from `moved` on are in another subnet.
fn list_with_new_addresses(hosts: &[HostId], moved: u8) -> std::collections::HashMap<u16, std::net::SocketAddr> {
    hosts.iter().map(|host| (host.0.into(), (host.ip((host.0 >= moved).into(), 1), HostId::PORT).into())).collect()
}

#[test]
fn a_list_of_new_addresses_can_be_applied_by_restarts_alone() {
    let (mut site, hosts) = cluster::<3>();
    let list = list_with_new_addresses(&hosts, 0);
    hosts.iter().for_each(|&host| site.world[host].other_address = Some(list[&host.0.into()]));
    for host in hosts {
        site.set_list(host, &[]);
        site.restart(host, |_| {});
        site.world[host].address = list[&host.0.into()];
        site.world[host].endpoint.set_siblings(list.clone());
        assert!(site.run_until(15 * SECOND, |site| site.are_the_cluster(&hosts)).unwrap(), "they stay out");
    }
}

#[test]
fn going_back_from_a_list_whose_addresses_reach_nobody_brings_all_in_again() {
    for offset in (0..300).step_by(50) {
        let (mut site, hosts) = cluster::<3>();
        run(&mut site, offset * MS);
        for host in hosts {
            site.world[host].owns_subnets = false;
            site.world[host].endpoint.set_siblings(list_with_new_addresses(&hosts, 1));
            run(&mut site, offset * MS);
        }
        run(&mut site, 4 * SECOND);
        hosts.iter().for_each(|&host| site.set_list(host, &hosts));
        within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&hosts));
    }
}

#[test]
fn links_are_dialled_at_the_addresses_of_a_reloaded_list() {
    let (mut site, hosts) = cluster::<3>();
    let list = list_with_new_addresses(&hosts, 0);
    for host in hosts {
        site.world[host].owns_subnets = false;
        site.world[host].other_address = Some(list[&host.0.into()]);
        site.world[host].endpoint.set_siblings(list.clone());
    }
    run(&mut site, SECOND);
    hosts.iter().for_each(|&host| site.world[host].address = list[&host.0.into()]);
    assert_linked(&mut site, hosts[0], hosts[1]);
    assert_eq!(terms_ended(&site, &hosts), 0);
}

#[test]
fn packets_are_forwarded_to_a_replacement_at_another_address_before_the_reloads() {
    let (mut site, hosts @ [sibling, _, replaced]) = cluster();
    let list = list_with_new_addresses(&hosts, 2);
    site.restart(replaced, |_| {});
    (site.world[replaced].address, site.world[replaced].owns_subnets) = (list[&2], false);
    site.world[replaced].endpoint.set_siblings(list);
    within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&hosts));
    assert!(forwards(&mut site, sibling, replaced));
}

/// Whether a packet with an ID of `owner`'s that comes to `sibling` is passed on to it.
pub fn forwards(site: &mut Site, sibling: HostId, owner: HostId) -> bool {
    let keys = FleetKeys::new(&Site::first_keyring(), &Identity::Numbered(site.machine(owner).number));
    let id = keys.mint(0, 1, 1, &mut 0, &site.world[owner].endpoint.steering(), 0).id;
    let (packet, before) = ([&[0x40], &id[..], &[0; 40]].concat(), site.world[owner].count(Metric::EnvelopesOpened));
    site.world.inject(0, Datagram::new(HostId(200).address(), sibling.address(), packet));
    run(site, 10 * MS);
    site.world[owner].count(Metric::EnvelopesOpened) > before
}
