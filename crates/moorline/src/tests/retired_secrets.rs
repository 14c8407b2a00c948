//! Which retired secrets a restarted server holds.

use super::faulty::Faults;
use super::support::*;
use crate::*;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

const HOUR: Duration = Duration::from_secs(3600);

/// The secret with config ID 0 is the old one.
fn keyring(old: Stage) -> Keyring {
    let new = if old == Stage::Minting { Stage::Accepted } else { Stage::Minting };
    let secret = |config_id, stage| Secret { config_id, stage, bytes: [config_id + 1; 32] };
    Keyring::new(vec![secret(0, old), secret(1, new)]).unwrap()
}

fn builder(state: &Path, old: Stage, grace: Duration) -> ServerBuilder {
    let config = configured(|config| config.retired_secret_grace = grace);
    server().workers(2).config(config).keyring(keyring(old)).state_dir(state)
}

fn holds_old(server: &Server) -> bool {
    server.endpoint().keyring().secrets().iter().any(|secret| secret.config_id == 0)
}

/// Whether a server that starts with the old secret listed as retired holds it.
fn restart_holds_old(state: &Path, address: SocketAddr) -> bool {
    holds_old(&builder(state, Stage::Retired, HOUR).serve(address, echo).unwrap())
}

fn files(state: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(state).unwrap().map(|entry| entry.unwrap().path())
}

fn record_of_erasure(state: &Path) -> Option<PathBuf> {
    files(state).find(|path| path.extension().is_none_or(|it| it != "hints"))
}

/// A server that has erased the old secret. Its address is one that no other test can draw once it is free.
fn after_erasure(state: &Path, host: u8, builder: impl FnOnce(ServerBuilder) -> ServerBuilder) -> Server {
    let builder = builder(self::builder(state, Stage::Accepted, Duration::from_millis(10)));
    let host = if cfg!(target_os = "linux") { host } else { 1 };
    let server = builder.serve(SocketAddr::from(([127, 0, 0, host], 0)), echo).unwrap();
    server.endpoint().set_keyring(&keyring(Stage::Retired)).unwrap();
    eventually(|| !holds_old(&server));
    server
}

#[test]
fn an_erased_secret_stays_forgotten_after_every_restart() {
    let state = tempfile::tempdir().unwrap();
    let address = after_erasure(state.path(), 61, |it| it).local_addr();
    for _ in 0..3 {
        assert!(!restart_holds_old(state.path(), address), "a restart took the secret on again");
    }
    // Neither another gateway's nor one that the keyring no longer calls retired.
    assert!(holds_old(&builder(state.path(), Stage::Retired, HOUR).gateway_id(2).serve(address, echo).unwrap()));
    assert!(holds_old(&builder(state.path(), Stage::Accepted, HOUR).serve(address, echo).unwrap()));
    assert!(restart_holds_old(state.path(), address));
    drop(builder(state.path(), Stage::Accepted, HOUR).serve(address, echo).unwrap());
    drop(builder(state.path(), Stage::Accepted, HOUR).gateway_id(2).serve(address, echo).unwrap());
    assert_eq!(files(state.path()).count(), 0);
}

#[test]
fn restarts_do_not_prolong_a_grace() {
    let (state, grace) = (tempfile::tempdir().unwrap(), Duration::from_secs(3));
    let address = patience::free_address();
    let is_erased_soon = |_| {
        let server = builder(state.path(), Stage::Retired, grace).serve(address, echo).unwrap();
        std::thread::sleep(grace / 10);
        !holds_old(&server)
    };
    let began = std::time::Instant::now();
    assert!((0..30).any(is_erased_soon) && began.elapsed() >= grace * 9 / 10);
}

#[test]
fn a_secret_that_has_come_back_is_held_after_a_restart_in_its_second_grace() {
    let state = tempfile::tempdir().unwrap();
    let address = after_erasure(state.path(), 62, |it| it).local_addr();
    let server = builder(state.path(), Stage::Retired, HOUR).serve(address, echo).unwrap();
    [Stage::Minting, Stage::Retired].into_iter().for_each(|old| server.endpoint().set_keyring(&keyring(old)).unwrap());
    drop(server);
    assert!(restart_holds_old(state.path(), address));
}

/// As when a release that keeps no such record has served meanwhile.
#[test]
fn a_stale_record_of_erasure_costs_no_phone_its_reset() {
    let (state, crashed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let keep = |path: PathBuf| _ = fs::copy(&path, crashed.path().join(path.file_name().unwrap())).unwrap();
    let address = after_erasure(state.path(), 63, |it| it).local_addr();
    keep(record_of_erasure(state.path()).unwrap());

    let (mut minting, faults) = (builder(state.path(), Stage::Minting, HOUR), Faults::default());
    minting.settings.decorate = faults.decorator();
    let (server, client) = (minting.serve(address, echo).unwrap(), client().bind(ANY_PORT).unwrap());
    let phones = Phone::crowd(&client, &server, 1);
    phones[0].expect_echo(1);
    let has_hint = |path: PathBuf| fs::read(path).is_ok_and(|bytes| bytes.len() >= 64);
    eventually(|| record_of_erasure(state.path()).is_none() && files(state.path()).any(has_hint));
    faults.change(|plan| plan.black_hole = true);
    files(state.path()).for_each(keep);
    drop(server);

    // After the restart a hint's reset could come first, and the phone could ask nothing.
    phones[0].ask(1);
    let _restarted = builder(crashed.path(), Stage::Retired, HOUR).serve(address, echo).unwrap();
    assert_eq!(phones[0].ending(), ConnectionError::Reset);
}

#[cfg(target_os = "linux")]
#[test]
fn a_successor_records_an_erasure_that_its_predecessor_did_not() {
    let state = tempfile::tempdir().unwrap();
    let old = after_erasure(state.path(), 64, |it| it.restart_hints(false).hand_over(|_| {}));
    let address = old.local_addr();
    let new = builder(state.path(), Stage::Retired, HOUR).take_over(true).serve(address, echo).unwrap();
    assert!(!holds_old(&new));
    drop((old, new));
    assert!(!restart_holds_old(state.path(), address));
}

#[test]
fn a_record_of_erasure_that_is_deleted_or_replaced_is_put_back() {
    let state = tempfile::tempdir().unwrap();
    let _server = after_erasure(state.path(), 65, |it| it);
    let text = || record_of_erasure(state.path()).and_then(|path| fs::read(path).ok()).unwrap_or_default();
    // Until the erasure is written, the line also has a time.
    eventually(|| text().len() == "01234567\n".len());
    let (path, written) = (record_of_erasure(state.path()).unwrap(), text());
    fs::remove_file(&path).unwrap();
    eventually(|| text() == written);
    fs::write(&path, "older").unwrap();
    eventually(|| text() == written);
}
