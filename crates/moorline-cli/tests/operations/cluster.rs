//! `moorline gateway --cluster`.

use crate::cluster_site::{Cluster, await_members, await_ready, pause, probe, until};
use crate::site::{Gateway, Site, assert_echoes, block_on};
use rustix::process::Signal;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::unix::net::UnixDatagram;
use std::process::Command;

/// Writes a list of free addresses, numbered from 0.
fn list<const COUNT: usize>(site: &Site) -> [SocketAddr; COUNT] {
    let addresses = [(); COUNT].map(|()| patience::free_address());
    site.write("list", String::from_iter((0..).zip(addresses).map(|(id, address)| format!("{id} {address}\n"))));
    addresses
}

fn listed(site: &Site, addresses: &[SocketAddr], id: usize, flags: &str) -> Command {
    let common = "--workers 2 --no-pin --secret-file keyring --metrics 127.0.0.1:0 --gateways list";
    site.command(&format!("gateway --listen {} {common} --id {id} --state-dir state-{id} {flags}", addresses[id]))
}

#[test]
fn gateways_agree_on_who_is_in_through_a_pause_a_kill_and_a_restart_and_one_that_is_alone_serves() {
    let (cluster, [first, mut second, third]) = Cluster::founded();
    await_members(&[&first, &second, &third], 3);
    let screen = cluster.site.succeed(&format!("top --once --interval 50ms {} {}", first.metrics, second.metrics));
    assert!(screen.contains("CLUSTER of 3: 0 more silent, 0 of these not admitted"), "{screen}");

    pause(&third);
    await_members(&[&first, &second], 2);
    third.signal(Signal::CONT);
    await_members(&[&first, &second, &third], 3);

    second.signal(Signal::TERM);
    assert!(second.await_exit().success());
    second = cluster.spawn(1, "--id 1");
    second.await_serving();
    await_members(&[&first, &second, &third], 3);
    cluster.await_status(0, |it| it["voters"] == 3);

    drop((second, third));
    until("it misses its leader", || first.metric("cluster_has_leader") == 0);
    block_on(async { assert_echoes(&first.connect(&cluster.site.client()).await).await });
}

#[test]
fn a_list_gives_seeds_and_a_sibling_without_the_flag_is_no_member_and_counts_no_forged_envelopes() {
    let site = Site::new();
    let addresses = list::<3>(&site);
    let outsider = Gateway::start(listed(&site, &addresses, 0, ""));
    let members = [1, 2].map(|id| Gateway::start(listed(&site, &addresses, id, "--cluster --zone a")));
    site.succeed(&format!("cluster init {} --secret-file keyring", addresses[1]));
    await_members(&members.each_ref(), 2);
    assert!(outsider.metric("datagrams_dropped_total{cause=\"unroutable\"}") > 0);
    assert_eq!(outsider.metric("envelopes_dropped_total{cause=\"forged\"}"), 0);
    assert_eq!(outsider.metric("datagrams_dropped_total{cause=\"unknown_config\"}"), 0);
}

#[test]
fn a_unit_with_only_a_list_has_not_started_until_its_cluster_is_founded() {
    let site = Site::new();
    let (addresses, systemd) = (list::<1>(&site), UnixDatagram::bind(site.path("notify")).unwrap());
    let start = |flags| {
        let mut command = listed(&site, &addresses, 0, flags);
        command.env("NOTIFY_SOCKET", site.path("notify"));
        Gateway::start(command)
    };
    let mut unfounded = start("--cluster --join-timeout 200ms");
    let error = unfounded.await_log("error: no cluster was found");
    assert!(error.contains("start a second cluster") && error.contains("moorline cluster init"), "{error}");
    assert_eq!(unfounded.await_exit().code(), Some(1));

    let mut founded = start("--cluster --join-timeout 1h");
    assert_eq!(probe(founded.metrics, "readyz"), Some(503));
    systemd.set_nonblocking(true).unwrap();
    let notice = || {
        let mut buffer = [0; 64];
        systemd.recv(&mut buffer).map(|len| buffer[..len].to_vec()).map_err(|error| error.kind())
    };
    assert_eq!(notice(), Err(ErrorKind::WouldBlock));
    site.succeed(&format!("cluster init {} --secret-file keyring", addresses[0]));
    until("systemd is told", || notice().is_ok_and(|it| it.starts_with(b"READY=1")));
    await_ready(&founded);

    list::<1>(&site);
    founded.signal(Signal::HUP);
    assert!(founded.await_log("reload refused").contains("only from a restart"));
    founded.signal(Signal::USR2);
    founded.await_log("SIGUSR2 does nothing");
    founded.signal(Signal::TERM);
    assert!(founded.await_exit().success());
}

#[test]
fn an_address_on_the_loopback_device_is_never_guessed_to_be_shared() {
    let site = Site::new();
    let first_word = |flags: &str| {
        let gateway = "gateway --listen 0.0.0.0:4433 --secret-file keyring --cluster --id 1 --join 127.0.0.1:4433";
        let script = r#"ip link set lo up && ip address add 192.0.2.1/32 dev lo && exec "$0" "$@""#;
        let mut shell = Command::new("sh");
        shell.args(["-c", script, env!("CARGO_BIN_EXE_moorline")]).current_dir(site.path(""));
        shell.args(format!("{gateway} --workers 1 --state-dir state-{} {flags}", flags.len()).split_whitespace());
        Command::new("ip").arg("-V").output().ok()?;
        let gateway = Gateway::spawn(crate::site::unshared("--user --map-root-user --net", &shell)?);
        let texts =
            ["the loopback device has [192.0.2.1]. Give --shared-address", "can move", "phones stay on this gateway"];
        Some(gateway.await_any_log(&texts))
    };
    let cases =
        [("", 0), ("--shared-address 192.0.2.1", 1), ("--no-shared-address", 2), ("--advertise 192.0.2.1:4433", 2)];
    for (flags, expected) in cases {
        first_word(flags).inspect(|&found| assert_eq!(found, expected, "{flags}"));
    }
}
