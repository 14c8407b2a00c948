//! Gateways whose files are on a frozen filesystem. These need root: `cargo test --workspace --test frozen_disk`.

#![cfg(target_os = "linux")]

mod disk;
#[allow(dead_code, reason = "these tests need only part of it")]
#[path = "../xdp/network.rs"]
mod network;
#[allow(dead_code, reason = "these tests need only part of it")]
#[path = "../operations/site.rs"]
mod site;

use disk::Disk;
use moorline::{Client, ClientTls, ConnectionError};
use network::Network;
use rustix::process::Signal;
use site::{Gateway, PATIENCE, Site, assert_echoes, block_on};
use std::fs::{self, File};
use std::net::{SocketAddr, UdpSocket};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "never: {what}");
        thread::sleep(Duration::from_millis(10));
    }
}

fn await_free(address: SocketAddr) {
    until("the address is free", || UdpSocket::bind(address).is_ok());
}

fn any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

/// A gateway whose output is a file on the disk. It is killed when this is dropped.
struct Logging {
    child: Child,
    address: SocketAddr,
}

impl Logging {
    fn start(site: &Site, mut command: Command) -> Self {
        let path = site.path("state/log");
        let log = || File::options().append(true).create(true).open(&path).unwrap();
        let child = command.stdout(log()).stderr(log()).spawn().unwrap();
        let mut gateway = Self { child, address: any_port() };
        let address = || fs::read_to_string(&path).ok()?.split_once("listening on ")?.1.split_once(' ')?.0.parse().ok();
        until("it serves", || address().inspect(|&address| gateway.address = address).is_some());
        gateway
    }

    fn await_stuck_log(&self) {
        rustix::process::kill_process(rustix::process::Pid::from_child(&self.child), Signal::HUP).unwrap();
        let process = procfs::process::Process::new(self.child.id() as i32).unwrap();
        until("the log is stuck", || {
            let mut threads = process.tasks().unwrap().flatten().flat_map(|thread| thread.stat());
            threads.any(|thread| thread.comm == "log-writer" && thread.state == 'D')
        });
    }
}

impl Drop for Logging {
    fn drop(&mut self) {
        self.child.kill().ok();
    }
}

fn assert_serves(site: &Site, gateway: &Gateway) {
    let client = site.client();
    block_on(async { assert_echoes(&gateway.connect(&client).await).await });
}

#[test]
fn a_gateway_that_is_killed_with_its_log_frozen_frees_its_address() {
    let site = Site::new();
    let mut disk = Disk::mount(site.path("state"));
    let mut first = Logging::start(&site, site.gateway_command(any_port(), ""));
    disk.freeze();
    first.await_stuck_log();
    first.child.kill().unwrap();
    await_free(first.address);
    let second = disk.start(site.gateway_command(first.address, "--take-over"));
    assert_serves(&site, second);
}

#[test]
fn the_queues_that_a_killed_gateway_keeps_on_a_frozen_disk_keep_no_other_from_starting() {
    let (site, network, address) = (Site::new(), Network::new(1), "198.51.100.1:4433".parse().unwrap());
    let mut disk = Disk::mount(site.path("state"));
    let command = || site.gateway_command(address, "--datapath xdp");
    network.gateway.enter(|| {
        let mut first = Logging::start(&site, command());
        disk.freeze();
        first.await_stuck_log();
        first.child.kill().unwrap();
        await_free(address);
        let second = disk.start(command());
        let tls = ClientTls::trusting_pem(&fs::read(site.path("cert.pem")).unwrap()).unwrap();
        let builder = || Client::builder(tls.alpn(["harbor/1"]).build().unwrap()).auto_rebind(false);
        let client = network.router.enter(|| builder().bind("100.64.0.1:0".parse().unwrap()).unwrap());
        block_on(async { assert_echoes(&second.connect(&client).await).await });
        disk.thaw();
        disk.latest().await_log("sending by AF_XDP");
    });
}

#[test]
#[should_panic(expected = "it is refused")]
fn nor_do_those_queues_keep_one_in_another_pid_namespace_from_starting() {
    let (site, network, address) = (Site::new(), Network::new(1), "198.51.100.1:4433".parse().unwrap());
    let mut disk = Disk::mount(site.path("state"));
    let command = || site.gateway_command(address, "--datapath xdp");
    let outcome = network.gateway.enter(|| {
        let mut first = Logging::start(&site, command());
        disk.freeze();
        first.await_stuck_log();
        first.child.kill().unwrap();
        await_free(address);
        let mut apart = Command::new("unshare");
        apart.args(["--pid", "--mount-proc", "--kill-child"]).arg(command().get_program()).args(command().get_args());
        apart.current_dir(site.path("")).stderr(Stdio::piped());
        Gateway::spawn(apart).await_any_log(&["listening on", "other AF_XDP sockets have them all"])
    });
    assert_eq!(outcome, 0, "it is refused");
}

#[test]
fn a_restart_on_a_frozen_disk_replays_the_hints() {
    let site = Site::new();
    let (mut disk, client) = (Disk::mount(site.path("state")), site.client());
    // Below the mount point, whose own parent is not frozen.
    let flags = "--workers 2 --no-pin --secret-file keyring --state-dir state/hints --metrics 127.0.0.1:0 --id 1";
    let command = |address: SocketAddr| site.command(&format!("gateway --listen {address} {flags}"));
    block_on(async {
        let first = disk.start(command(any_port()));
        let (address, pid, connection) = (first.address, first.pid(), first.connect(&client).await);
        connection.set_keep_alive(None).unwrap();
        assert_echoes(&connection).await;
        // Until the phone has nothing left to send, which would draw a reset too.
        tokio::time::sleep(Duration::from_secs(2)).await;
        let hints = fs::read_dir(site.path("state/hints")).unwrap().next().unwrap().unwrap();
        until("the hint is written", || hints.metadata().unwrap().len() > 0);
        disk.freeze();
        rustix::process::kill_process(pid, Signal::KILL).unwrap();
        await_free(address);
        disk.start(command(address));
        assert_eq!(tokio::time::timeout(PATIENCE, connection.closed()).await, Ok(ConnectionError::Reset));
    });
}

/// It serves in the freeze, and writes what it has noted after the thaw.
fn starts_with_diagnostics(adjust: impl FnOnce(&mut Command) -> &mut Command, is_written: impl Fn(&Site) -> bool) {
    let site = Site::new();
    let mut disk = Disk::mount(site.path("state"));
    disk.freeze();
    let mut command = site.gateway_command(any_port(), "");
    adjust(&mut command);
    assert_serves(&site, disk.start(command));
    disk.thaw();
    until("it is written", || is_written(&site));
}

#[test]
fn a_gateway_starts_although_its_qlog_directory_is_frozen() {
    let has_trace = |site: &Site| fs::read_dir(site.path("state/qlog")).is_ok_and(|traces| traces.count() > 0);
    starts_with_diagnostics(|command| command.args(["--qlog-dir", "state/qlog"]), has_trace);
}

#[test]
fn a_gateway_starts_although_its_key_log_is_frozen() {
    let has_secrets = |site: &Site| fs::read_to_string(site.path("state/keys")).is_ok_and(|it| it.contains("SECRET"));
    starts_with_diagnostics(|command| command.args(["--key-log", "state/keys"]), has_secrets);
}
