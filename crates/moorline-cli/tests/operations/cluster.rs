//! `moorline gateway --cluster`.

use crate::site::{Gateway, PATIENCE, Site, assert_echoes, block_on};
use rustix::process::Signal;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Writes a list of free addresses, numbered from 0.
pub fn list<const COUNT: usize>(site: &Site) -> [SocketAddr; COUNT] {
    let addresses = [(); COUNT].map(|()| patience::free_address());
    site.write("list", String::from_iter((0..).zip(addresses).map(|(id, address)| format!("{id} {address}\n"))));
    addresses
}

pub fn start(site: &Site, addresses: &[SocketAddr], id: usize, flags: &str) -> Gateway {
    Gateway::start(site.gateway_command(addresses[id], &format!("--id {id} --gateways list {flags}")))
}

pub fn await_members(gateways: &[&Gateway], count: u64) {
    let deadline = Instant::now() + PATIENCE;
    while gateways.iter().any(|gateway| gateway.metric("cluster_members") != count) {
        assert!(Instant::now() < deadline, "they never had {count} members");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn gateways_agree_on_who_is_in_through_a_pause_a_kill_and_a_restart_and_one_that_is_alone_serves() {
    let site = Site::new();
    let addresses = list::<3>(&site);
    let [first, second, third] = [0, 1, 2].map(|id| start(&site, &addresses, id, "--cluster"));
    await_members(&[&first, &second, &third], 3);
    let screen = site.succeed(&format!("top --once --interval 50ms {} {}", first.metrics, second.metrics));
    assert!(screen.contains("CLUSTER of 3: 2 of these in, 0 out"), "{screen}");

    third.signal(Signal::STOP);
    await_members(&[&first, &second], 2);
    third.signal(Signal::CONT);
    third.await_log("this gateway is out of the cluster");
    await_members(&[&first, &second, &third], 3);

    let mut predecessor = second;
    predecessor.signal(Signal::TERM);
    assert!(predecessor.await_exit().success());
    let second = start(&site, &addresses, 1, "--cluster");
    await_members(&[&first, &second, &third], 3);

    drop((second, third));
    await_members(&[&first], 0);
    block_on(async { assert_echoes(&first.connect(&site.client()).await).await });
}

#[test]
fn a_sibling_without_the_flag_is_no_member_and_counts_no_forged_envelopes() {
    let site = Site::new();
    let addresses = list::<3>(&site);
    let outsider = start(&site, &addresses, 0, "");
    let whole = std::fs::read(site.path("list")).unwrap();
    site.write("list", format!("1 {}\n", addresses[1]));
    let first = start(&site, &addresses, 1, "--cluster");
    await_members(&[&first], 1);
    site.write("list", whole);
    first.signal(Signal::HUP);
    let members = [first, start(&site, &addresses, 2, "--cluster")];
    await_members(&members.each_ref(), 2);
    assert!(outsider.metric("datagrams_dropped_total{cause=\"unroutable\"}") > 0);
    assert_eq!(outsider.metric("envelopes_dropped_total{cause=\"forged\"}"), 0);
    assert_eq!(outsider.metric("datagrams_dropped_total{cause=\"unknown_config\"}"), 0);
}

#[test]
fn a_list_that_lacks_the_gateway_is_refused() {
    let site = Site::new();
    list::<2>(&site);
    let error = site.fail("gateway --listen 127.0.0.1:0 --secret-file keyring --id 7 --gateways list --cluster");
    assert!(error.contains("a cluster's list must have this gateway, number 7"), "{error}");
}

#[test]
fn a_reload_refuses_a_list_that_lacks_the_gateway_as_a_start_would() {
    let site = Site::new();
    let gateway = start(&site, &list::<1>(&site), 0, "--cluster");
    site.write("list", format!("1 {}\n", patience::free_address()));
    gateway.signal(Signal::HUP);
    let line = gateway.await_log("reload");
    assert!(line.contains("refused") && line.contains("a cluster's list must have this gateway, number 0"), "{line}");
}

#[test]
fn a_first_start_names_the_gateway_that_it_waits_for() {
    let site = Site::new();
    let addresses = list::<3>(&site);
    let [_other, one] = [0, 1].map(|id| start(&site, &addresses, id, "--cluster"));
    assert!(one.await_log("no cluster can form").contains("gateways={2}"));
    assert_eq!(["members", "awaited", "awaited_lowest"].map(|it| one.metric(&format!("cluster_{it}"))), [0, 1, 2]);
}
