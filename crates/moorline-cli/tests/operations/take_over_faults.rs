//! Either process is killed or paused at each step of a take-over.
//!
//! A relay stands on the line between the two, and sends the signal while it holds their next message.

use crate::players::Players;
use crate::site::{Gateway, PATIENCE, Site, block_on};
use crate::take_over::successor;
use moorline_core::take_over::put_bytes;
use moorline_io::{Line, LineListener, Message};
use ring::hmac;
use rustix::process::Signal;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

const HELLO: u8 = 1;
const TAKEN: u8 = 9;
const GO: u8 = 11;
/// Longer than a freeze may last.
const PAUSE: Duration = Duration::from_millis(300);

/// Passes one take-over's messages, each after `meddle` has had it with its number. Returns how many there were.
pub fn relay((old, listener): (Line, LineListener), meddle: impl Fn(usize, &mut Message) + Sync) -> usize {
    let (stop, _open) = UnixStream::pair().unwrap();
    let new = listener.accept(stop.as_fd()).unwrap().unwrap();
    drop(listener);
    let count = AtomicUsize::new(0);
    let pass = |from: &Line, to: &Line| {
        while let Ok(mut message) = from.receive(Instant::now() + PATIENCE) {
            if message.kind == HELLO {
                prove_again(to, &mut message.body);
            }
            meddle(count.fetch_add(1, SeqCst), &mut message);
            let descriptors = Vec::from_iter(message.descriptors.iter().map(AsFd::as_fd));
            _ = to.send(message.kind, &[&message.body], &descriptors, Instant::now() + PATIENCE);
        }
        to.hang_up();
    };
    thread::scope(|scope| {
        scope.spawn(|| pass(&new, &old));
        pass(&old, &new);
    });
    count.into_inner()
}

/// A hello's proofs hold only on their own line. So the relay makes its own, from the keyring in the old gateway's directory.
fn prove_again(old: &Line, hello: &mut Vec<u8>) {
    let keyring = moorline::files::read_keyring(format!("/proc/{}/cwd/keyring", old.peer_pid())).unwrap();
    let key = hmac::Key::new(hmac::HMAC_SHA256, &[b"moorline take-over proof ", old.name()].concat());
    // The versions and the workers.
    hello.truncate(10);
    put_bytes(hello, |out| keyring.secrets().iter().for_each(|it| out.extend(hmac::sign(&key, &it.bytes).as_ref())));
}

/// Calls the old process, and then listens under a name that sorts first, so that a successor dials that.
pub fn stand_before(old: &Gateway) -> (Line, LineListener) {
    // A child that another test is starting may still hold an earlier one.
    static NEXT: AtomicU64 = AtomicU64::new(1 << 20);
    (Line::dial(old.address).unwrap().unwrap(), LineListener::bind(old.address, NEXT.fetch_sub(1, SeqCst)).unwrap())
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Victim {
    Old,
    New,
}

/// Returns whether the take-over had such a step, or `None` if a slow machine abandoned it before that was known.
async fn strike(site: &Site, victim: Victim, signal: Signal, step: usize) -> Option<bool> {
    let (mut old, client) = (site.gateway(""), site.client());
    let mut players = Players::join(&client, old.address).await;
    let (ends, has_committed) = (stand_before(&old), AtomicBool::new(false));
    let mut new = Gateway::spawn(successor(site, old.address, "--workers 3"));
    let target = if victim == Victim::Old { old.pid() } else { new.pid() };
    let steps = relay(ends, |number, message| {
        // The old process serves on until its commit is answered, but the new one does not wait for one that has died.
        has_committed.fetch_or(message.kind == if victim == Victim::Old { GO } else { TAKEN }, SeqCst);
        if number == step {
            rustix::process::kill_process(target, signal).unwrap();
            if signal == Signal::STOP {
                thread::sleep(PAUSE);
                rustix::process::kill_process(target, Signal::CONT).unwrap();
            }
        }
    });
    eprintln!("{victim:?} got {signal:?} at step {step} of {steps}, committed: {has_committed:?}");
    let is_killed = |which| steps > step && signal == Signal::KILL && victim == which;
    let has_committed = has_committed.into_inner();
    match (is_killed(Victim::Old), is_killed(Victim::New), has_committed) {
        (_, true, false) => {
            players.play().await.unwrap();
            old.await_log("serves on");
            new = Gateway::start(successor(site, old.address, ""));
        }
        (_, true, true) => {
            assert!(old.await_exit().success());
            new.await_exit();
            let _restarted = Gateway::start(site.gateway_command(old.address, ""));
            players.assert_reset().await;
            return Some(true);
        }
        (true, _, false) => {
            new.await_log("listening on ");
            players.assert_reset().await;
            players = Players::join(&client, old.address).await;
        }
        // After a freeze that was too long, the new one asks again.
        _ => _ = new.await_log("listening on "),
    }
    players.play().await.unwrap();
    drop(old);
    players.play().await.unwrap();
    players.leave().await;
    drop(new);
    (steps > step || has_committed).then_some(steps > step)
}

fn strike_at_every_step(victim: Victim, signal: Signal) {
    let (site, mut step, mut is_struck) = (Site::new(), 0, None);
    for attempt in 0.. {
        assert!(attempt < step + 10, "no take-over got as far as step {step}");
        block_on(async { is_struck = strike(&site, victim, signal, step).await });
        step += usize::from(is_struck.is_some());
        if is_struck == Some(false) {
            break;
        }
    }
    assert!(step > 5, "the relay saw only {step} steps");
}

#[test]
fn a_new_process_that_is_killed_costs_nothing_before_the_commit_and_a_restart_after_it() {
    strike_at_every_step(Victim::New, Signal::KILL);
}

#[test]
fn an_old_process_that_is_killed_leaves_the_new_one_serving_and_every_phone_kept_or_told() {
    strike_at_every_step(Victim::Old, Signal::KILL);
}

#[test]
fn a_new_process_that_is_paused_loses_nothing() {
    strike_at_every_step(Victim::New, Signal::STOP);
}

#[test]
fn an_old_process_that_is_paused_loses_nothing() {
    strike_at_every_step(Victim::Old, Signal::STOP);
}

#[test]
fn a_successor_that_speaks_only_another_version_is_refused() {
    let site = Site::new();
    let (old, client) = (site.gateway(""), site.client());
    block_on(async {
        let mut players = Players::join(&client, old.address).await;
        let (ends, mut new) = (stand_before(&old), Gateway::spawn(successor(&site, old.address, "")));
        relay(ends, |number, message| {
            if number == 0 {
                message.body.fill(0x3f);
            }
        });
        assert!(new.await_log("error: ").contains("version"));
        assert_eq!(new.await_exit().code(), Some(1));
        players.play().await.unwrap();
    });
}
