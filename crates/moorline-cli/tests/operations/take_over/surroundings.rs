//! A take-over beside other users, in other namespaces, and on sockets that have a past.

use super::{refusal, successor};
use crate::players::Players;
use crate::site::{Gateway, PATIENCE, Site, block_on, unshared};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, prlimit};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

/// The last line of a successor that must not serve.
fn last_words(command: Command) -> String {
    let mut new = Gateway::spawn(command);
    let error = new.await_log("error: ");
    assert_eq!(new.await_exit().code(), Some(1));
    error
}

#[test]
fn another_container_with_the_same_user_needs_the_keyring() {
    let site = Site::new();
    site.succeed("keys create own");
    site.succeed("keys roll own");
    let (old, client) = (site.gateway(""), site.client());
    let container = |flags| unshared("--pid --mount-proc", &successor(&site, old.address, flags));
    let Some(stranger) = container("--secret-file own") else { return };
    block_on(async {
        let mut players = Players::join(&client, old.address).await;
        assert!(last_words(stranger).contains("does not prove"));
        let _new = Gateway::start(container("").unwrap());
        players.play().await.unwrap();
    });
}

#[test]
fn so_does_a_process_beside_the_gateway() {
    let site = Site::new();
    site.succeed("keys create own");
    site.succeed("keys roll own");
    let (old, client) = (site.gateway(""), site.client());
    let without_any = site.command(&format!("gateway --listen {} --take-over --workers 2 --no-pin", old.address));
    block_on(async {
        let mut players = Players::join(&client, old.address).await;
        for stranger in [without_any, successor(&site, old.address, "--secret-file own")] {
            assert!(last_words(stranger).contains("does not prove"));
            players.play().await.unwrap();
        }
    });
}

#[test]
fn a_gateway_without_a_keyring_is_not_taken_over_from_another_container() {
    let site = Site::new();
    let flags = "gateway --workers 2 --no-pin --metrics 127.0.0.1:0 --take-over --listen";
    let old = Gateway::start(site.command(&format!("{flags} 127.0.0.1:0")));
    let successor = || site.command(&format!("{flags} {}", old.address));
    let Some(stranger) = unshared("--pid --mount-proc", &successor()) else { return };
    assert!(last_words(stranger).contains("another PID namespace"));
    let _new = Gateway::start(successor());
}

#[test]
fn a_successor_with_another_boot_clock_is_refused() {
    let site = Site::new();
    let (old, client) = (site.gateway(""), site.client());
    let Some(new) = unshared("--time --boottime 60", &successor(&site, old.address, "")) else { return };
    block_on(async {
        let mut players = Players::join(&client, old.address).await;
        assert!(last_words(new).contains("boot clock"));
        players.play().await.unwrap();
    });
}

#[test]
fn a_gateway_that_can_have_no_log_of_late_calls_serves_on_until_its_limit_is_lifted() {
    let site = Site::new();
    let (old, client) = (site.gateway(""), site.client());
    let limit_files = |current| {
        let limit = Rlimit { current, maximum: getrlimit(Resource::Fsize).maximum };
        prlimit(Some(old.pid()), Resource::Fsize, limit).unwrap();
    };
    block_on(async {
        let mut players = Players::join(&client, old.address).await;
        limit_files(Some(1 << 30));
        let new = Gateway::spawn(successor(&site, old.address, ""));
        let mut lines = std::iter::repeat_with(|| new.await_log(""));
        let verdict = lines.find(|line| line.contains("listening on") || line.starts_with("error: ")).unwrap();
        assert!(verdict.contains("ulimit -f"), "{verdict}");
        players.play().await.unwrap();
        limit_files(None);
        let _new = Gateway::start(successor(&site, old.address, ""));
        players.play().await.unwrap();
    });
}

#[test]
fn another_users_calls_do_not_keep_a_successor_out() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("only root can be two users");
    }
    let (site, is_over) = (Site::new(), AtomicBool::new(false));
    let old = site.gateway("");
    let (address, deadline) = (old.address, Instant::now() + PATIENCE);
    thread::scope(|scope| {
        scope.spawn(|| {
            rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(65534)).unwrap();
            while !is_over.load(SeqCst) && Instant::now() < deadline {
                _ = moorline_io::Line::dial(address);
            }
        });
        old.await_log("runs as user 65534");
        thread::sleep(Duration::from_millis(500));
        let _new = Gateway::start(successor(&site, address, ""));
        is_over.store(true, SeqCst);
    });
}

#[test]
fn the_metrics_keep_their_port_at_a_wider_address_and_at_a_narrower_one() {
    let site = Site::new();
    let port = patience::free_address().port();
    let first = successor(&site, "127.0.0.1:0".parse().unwrap(), &format!("--metrics 127.0.0.1:{port}"));
    let mut gateway = Gateway::start(first);
    for ip in [Ipv4Addr::UNSPECIFIED, Ipv4Addr::LOCALHOST] {
        let mut new = Gateway::start(successor(&site, gateway.address, &format!("--metrics {ip}:{port}")));
        assert_eq!(new.metrics, SocketAddr::from((ip, port)));
        new.metrics.set_ip(Ipv4Addr::LOCALHOST.into());
        assert_eq!(new.metric("reloads_total"), 0);
        assert!(std::mem::replace(&mut gateway, new).await_exit().success());
    }
    let another = successor(&site, "127.0.0.1:0".parse().unwrap(), &format!("--metrics 127.0.0.1:{port}"));
    assert!(refusal(another).contains("cannot serve metrics"));
}

#[test]
fn a_successor_does_not_count_what_its_sockets_dropped_before() {
    const DROPS: &str = "datagrams_dropped_total{cause=\"socket\"}";
    let site = Site::new();
    let (old, client, sender) = (site.gateway(""), site.client(), UdpSocket::bind("127.0.0.1:0").unwrap());
    while old.metric(DROPS) == 0 {
        old.signal(Signal::STOP);
        (0..30_000).for_each(|_| _ = sender.send_to(&[0x40; 1400], old.address));
        old.signal(Signal::CONT);
        thread::sleep(Duration::from_millis(200));
    }
    let new = Gateway::start(successor(&site, old.address, ""));
    block_on(async {
        let mut players = Players::join(&client, new.address).await;
        thread::sleep(Duration::from_millis(200));
        players.play().await.unwrap();
    });
    assert_eq!(new.metric(DROPS), 0);
}

#[test]
fn a_deploy_can_give_a_gateway_its_first_keyring() {
    let site = Site::new();
    let old = Gateway::start(site.command("gateway --listen 127.0.0.1:0 --metrics 127.0.0.1:0 --workers 1 --no-pin"));
    let new = Gateway::spawn(successor(&site, old.address, ""));
    let mut lines = std::iter::repeat_with(|| new.await_log(""));
    let verdict = lines.find(|line| line.contains("listening on") || line.starts_with("error: ")).unwrap();
    assert!(verdict.contains("listening on"), "{verdict}");
}
