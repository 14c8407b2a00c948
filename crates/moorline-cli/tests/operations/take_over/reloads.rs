//! A reload that meets a take-over reaches the gateway that serves afterwards.

use crate::site::{Gateway, PATIENCE, Site, assert_echoes, block_on};
use crate::take_over::successor;
use crate::take_over_faults::{relay, stand_before};
use rustix::process::{Signal, kill_process};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, Once};
use std::time::{Duration, Instant};
use std::{fs, thread};

const HELLO: u8 = 1;
const END_OF_ROUND: u8 = 5;
const TAKEN: u8 = 9;

fn secrets(gateway: &Gateway) -> Vec<String> {
    let page = gateway.page();
    let mut secrets =
        Vec::from_iter(page.lines().filter(|it| it.starts_with("moorline_secret_info")).map(String::from));
    secrets.sort();
    secrets
}

#[test]
fn a_reload_before_the_offer_or_during_the_copying_outlasts_the_take_over() {
    for (kind, rolls) in [(HELLO, true), (END_OF_ROUND, true), (END_OF_ROUND, false)] {
        let site = Site::new();
        let old = site.gateway("");
        let (ends, mut new) = (stand_before(&old), Gateway::spawn(successor(&site, old.address, "")));
        let (pid, once) = (old.pid(), Once::new());
        let old = Mutex::new((old, Vec::new()));
        relay(ends, |_, message| {
            if message.kind == kind {
                once.call_once(|| {
                    ["cert.pem", "key.pem"].into_iter().for_each(|name| fs::remove_file(site.path(name)).unwrap());
                    site.succeed("cert");
                    rolls.then(|| site.succeed("keys roll keyring"));
                    kill_process(pid, Signal::HUP).unwrap();
                    let (old, reloaded) = &mut *old.lock().unwrap();
                    old.await_log("reloaded");
                    *reloaded = secrets(old);
                });
            }
        });
        new.await_serving();
        let (mut old, reloaded) = old.into_inner().unwrap();
        assert!(old.await_exit().success());
        assert_eq!(secrets(&new), reloaded);
        block_on(async { assert_echoes(&new.connect(&site.client()).await).await });
    }
}

#[test]
fn a_reload_after_the_successor_has_read_its_files_is_passed_on_and_not_confirmed() {
    // The gateway takes the relay for its successor, so this process gets the SIGHUP that is passed on.
    let (site, has_come) = (Site::new(), Arc::new(AtomicBool::new(false)));
    signal_hook::flag::register(signal_hook::consts::SIGHUP, has_come.clone()).unwrap();
    let (old, is_signalled) = (site.gateway(""), AtomicBool::new(false));
    // Beforehand, since the old one waits only 2 s for the message that the relay holds.
    fs::copy(site.path("keyring"), site.path("rolled")).unwrap();
    site.succeed("keys roll rolled");
    // A busy machine may abandon a freeze.
    while !is_signalled.load(SeqCst) {
        let (ends, new) = (stand_before(&old), Mutex::new(Gateway::spawn(successor(&site, old.address, ""))));
        let pid = old.pid();
        relay(ends, |_, message| {
            if message.kind == TAKEN {
                new.lock().unwrap().await_serving();
                fs::rename(site.path("rolled"), site.path("keyring")).unwrap();
                kill_process(pid, Signal::HUP).unwrap();
                is_signalled.store(true, SeqCst);
                thread::sleep(Duration::from_millis(200));
            }
        });
    }
    assert_eq!(old.await_any_log(&["reloaded", "the reload is passed on"]), 1);
    let deadline = Instant::now() + PATIENCE;
    while !has_come.load(SeqCst) {
        assert!(Instant::now() < deadline, "the reload was not passed on");
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_reload_that_is_sent_to_a_gateway_that_has_handed_over_reaches_its_successor() {
    let site = Site::new();
    let mut old = site.gateway("");
    // A busy machine may sleep through the old one's last second.
    for _ in 0..5 {
        let new = Gateway::start(successor(&site, old.address, ""));
        let (before, keyring) = (secrets(&new), fs::read(site.path("keyring")).unwrap());
        site.succeed("keys roll keyring");
        old.signal(Signal::HUP);
        assert!(old.await_exit().success());
        if old.rest_of_log().contains("the reload is passed on") {
            new.await_log("reloaded");
            return assert_eq!(secrets(&new).len(), before.len() + 1);
        }
        site.write("keyring", keyring);
        old = new;
    }
    panic!("no reload was passed on");
}

/// On a busy host they would sleep through its last second.
#[test]
fn a_gateway_that_has_handed_over_keeps_the_priority_of_its_signals_and_its_log() {
    let site = Site::new();
    let mut old = site.gateway("");
    let niceness = |gateway: &Gateway, name: &str| {
        let threads = procfs::process::Process::new(gateway.pid().as_raw_nonzero().get()).ok()?.tasks().ok()?;
        threads.flatten().flat_map(|thread| thread.stat()).find(|stat| stat.comm == name).map(|stat| stat.nice)
    };
    let kept = |gateway: &Gateway| ["control", "log-writer"].map(|name| niceness(gateway, name));
    let usual = kept(&old);
    // This test may itself sleep through that second.
    for _ in 0..10 {
        let new = Gateway::start(successor(&site, old.address, ""));
        while niceness(&old, "ticker").is_some_and(|it| it < 19) {
            thread::sleep(Duration::from_millis(1));
        }
        if let leaving @ [Some(_), Some(_)] = kept(&old) {
            return assert_eq!(leaving, usual);
        }
        old = new;
    }
    panic!("no gateway was seen leaving");
}
