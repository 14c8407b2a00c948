//! Who is in, and what a gateway does without its siblings.

use super::*;
use moorline_core::Metric;
use moorline_core::keys::{FleetKeys, Identity};
use moorline_sim::world::Datagram;

#[test]
fn a_gateway_that_shuts_down_is_out_at_once() {
    let (mut site, hosts) = cluster::<9>();
    site.world[hosts[8]].endpoint.shut_down();
    within(&mut site, 350 * MS, |site| site.are_the_cluster(&hosts[..8]));
}

#[test]
fn a_gateway_whose_siblings_are_all_off_still_accepts_and_serves() {
    let (mut site, [alone, others @ ..]) = cluster::<8>();
    others.into_iter().for_each(|host| site.kill(host));
    // Datagrams for them fill a socket while they wait for ARP.
    site.world[alone].dead_neighbours = others.map(|host| host.address().ip()).into();
    for _ in 0..25 {
        assert!(serves_a_new_player(&mut site, alone));
        run(&mut site, 200 * MS);
    }
}

#[test]
fn a_gateway_that_is_heard_but_hears_nobody_leaves_the_views() {
    let (mut site, [deaf, others @ ..]) = cluster::<3>();
    site.wires.borrow_mut().cut_one_way(&others, &[deaf]);
    within(&mut site, 1700 * MS, |site| site.are_the_cluster(&others));
}

#[test]
fn a_cut_between_two_gateways_puts_neither_out() {
    let (mut site, hosts @ [one, other, _]) = cluster::<3>();
    site.wires.borrow_mut().cut(&[one], &[other]);
    assert!(!site.run_until(5 * SECOND, |site| !site.are_the_cluster(&hosts)).unwrap());
}

#[test]
fn a_gateway_whose_every_path_is_too_narrow_ends_its_links_and_has_new_ones_once_that_heals() {
    let (mut site, [from, to, third]) = detours::cluster();
    assert_linked(&mut site, from, to);
    site.wires.borrow_mut().narrow.extend([to, third].map(|host| ((from, host), 1200)));
    site.send(from, to, 0, 100_000).unwrap();
    for _ in 0..35 {
        _ = site.send(to, from, 0, 10);
        run(&mut site, 100 * MS);
    }
    assert_eq!(events(&site, from, "a link went down"), 1);
    run(&mut site, 15 * SECOND);
    site.wires.borrow_mut().narrow.clear();
    within(&mut site, 2 * SECOND, |site| {
        site.are_the_cluster(&[from, to, third]) && site.cluster(from).link(1).is_ok()
    });
    assert_linked(&mut site, from, to);
}

#[test]
fn packets_are_forwarded_to_a_replacement_at_another_address() {
    let (mut site, [sibling, other, replaced]) = cluster();
    site.kill(replaced);
    let replacement = site.add(2);
    within(&mut site, 3 * SECOND, |site| site.are_the_cluster(&[sibling, other, replacement]));
    assert!(forwards(&mut site, sibling, replacement));
    assert_linked(&mut site, sibling, replacement);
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
