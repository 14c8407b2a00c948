use super::faulty::Faults;
use super::support::*;
use crate::*;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use tempfile::TempDir;

const PHONES: usize = 100;

fn keyed_server(state: &Path) -> ServerBuilder {
    server().workers(2).keyring(Keyring::single([9; 32])).state_dir(state)
}

/// A state directory with a copy of the hints in `state`, as a kill would leave them.
fn snapshot(state: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    for entry in fs::read_dir(state).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    copy
}

/// Phones that never speak first, and whose server has gone without a word.
struct Orphans {
    phones: Vec<Phone>,
    address: SocketAddr,
    state: TempDir,
    _client: Client,
}

fn orphans() -> Orphans {
    let (live_state, faults) = (tempfile::tempdir().unwrap(), Faults::default());
    let mut builder = keyed_server(live_state.path());
    builder.settings.decorate = faults.decorator();
    let server = builder.serve(ANY_PORT, echo).unwrap();
    let client = client().config(configured(|config| config.transport.keep_alive = None)).bind(ANY_PORT).unwrap();
    let phones = Phone::crowd(&client, &server, PHONES);
    phones.iter().for_each(|phone| phone.expect_echo(1));
    client.rebind(ANY_PORT).unwrap();
    phones.iter().for_each(|phone| phone.expect_echo(1));
    // A client sends one PING 1.25 s after it has moved.
    std::thread::sleep(std::time::Duration::from_millis(1500));
    eventually(|| faults.calls_during(std::time::Duration::from_millis(200)) < 50);
    faults.change(|plan| plan.black_hole = true);
    let (address, state) = (server.local_addr(), snapshot(live_state.path()));
    drop(server);
    assert_eq!(fs::read_dir(live_state.path()).unwrap().count(), 0, "an orderly stop leaves no hints");
    Orphans { phones, address, state, _client: client }
}

#[test]
fn a_restarted_server_resets_silent_phones_even_if_the_first_resets_are_lost() {
    let Orphans { phones, address, state, _client } = orphans();
    let (mut builder, faults) = (keyed_server(state.path()).workers(3), Faults::default());
    faults.change(|plan| plan.black_hole = true);
    builder.settings.decorate = faults.decorator();
    let server = builder.serve(address, echo).unwrap();
    eventually(|| server.endpoint().total(Metric::ResetsSent) > 0);
    faults.change(|plan| plan.black_hole = false);
    assert!(phones.iter().all(|phone| phone.ending() == ConnectionError::Reset));
    eventually(|| fs::read_dir(state.path()).unwrap().count() == 1);
}

#[test]
fn with_corrupt_hints_a_phone_is_reset_when_it_speaks() {
    let Orphans { phones, address, state, _client } = orphans();
    for entry in fs::read_dir(state.path()).unwrap() {
        fs::write(entry.unwrap().path(), (0..10_007u32).map(|index| (index * index) as u8).collect::<Vec<_>>())
            .unwrap();
    }
    let _server = keyed_server(state.path()).serve(address, echo).unwrap();
    phones[0].ask(100);
    assert_eq!(phones[0].ending(), ConnectionError::Reset);
    assert!(phones[1].connection.is_open());
}

#[test]
fn stale_hints_never_reset_a_new_connection_from_the_same_address() {
    let Orphans { address, state, _client: client, .. } = orphans();
    let server = keyed_server(state.path()).serve(address, echo).unwrap();
    let new_clients = Phone::crowd(&client, &server, PHONES);
    eventually(|| fs::read_dir(state.path()).unwrap().count() == 1);
    new_clients.iter().for_each(|phone| phone.expect_echo(10));
}

#[test]
fn nothing_is_written_without_a_keyring_or_when_hints_are_off() {
    let state = tempfile::tempdir().unwrap();
    let builders = [server().state_dir(state.path()), keyed_server(state.path()).restart_hints(false)];
    let _servers = builders.map(|builder| builder.serve(ANY_PORT, echo).unwrap());
    assert_eq!(fs::read_dir(state.path()).unwrap().count(), 0);
}

#[test]
fn an_unusable_state_directory_is_counted_and_the_server_serves() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let server = keyed_server(file.path()).serve(ANY_PORT, echo).unwrap();
    let client = client().bind(ANY_PORT).unwrap();
    Phone::crowd(&client, &server, 1)[0].expect_echo(10);
    eventually(|| server.endpoint().total(Metric::HintFailures) > 0);
}

#[test]
fn a_hint_file_that_is_emptied_under_a_live_server_does_it_no_harm() {
    let state = tempfile::tempdir().unwrap();
    let server = keyed_server(state.path()).serve(ANY_PORT, echo).unwrap();
    let client = client().bind(ANY_PORT).unwrap();
    let mut phones = Phone::crowd(&client, &server, 5);
    let path = fs::read_dir(state.path()).unwrap().next().unwrap().unwrap().path();
    fs::write(path, []).unwrap();
    phones.extend(Phone::crowd(&client, &server, 5));
    phones.iter().for_each(|phone| phone.expect_echo(10));
}

#[test]
fn hints_come_back_when_their_directory_is_emptied_or_restored_under_a_quiet_server() {
    let state = tempfile::tempdir().unwrap();
    let server = keyed_server(state.path()).serve(ANY_PORT, echo).unwrap();
    let client = client().config(configured(|config| config.transport.keep_alive = None)).bind(ANY_PORT).unwrap();
    Phone::crowd(&client, &server, PHONES).iter().for_each(|phone| phone.expect_echo(1));
    let file = || Some(fs::read_dir(state.path()).ok()?.next()?.unwrap().path());
    let hints = || {
        let bytes = file().and_then(|file| fs::read(file).ok()).unwrap_or_default();
        bytes.chunks(64).filter(|record| record.iter().any(|&byte| byte != 0)).count()
    };
    eventually(|| hints() == PHONES);
    let name = file().unwrap();
    let bin = tempfile::tempdir().unwrap();
    fs::rename(state.path(), bin.path().join("state")).unwrap();
    eventually(|| hints() == PHONES);
    let older = tempfile::NamedTempFile::new().unwrap();
    older.persist(&name).unwrap();
    eventually(|| hints() == PHONES);
    assert_eq!(server.endpoint().total(Metric::HintFailures), 0);

    // What is overwritten in place has no copy.
    eventually(|| fs::write(&name, "").is_ok() && server.endpoint().total(Metric::HintFailures) > 0);
}

#[cfg(target_os = "linux")]
#[test]
fn a_take_over_straight_after_a_restart_waits_for_the_replay() {
    let Orphans { phones, address, state, _client } = orphans();
    // Hints that are listed many times make the replay outlast a take-over.
    let file = fs::read_dir(state.path()).unwrap().next().unwrap().unwrap().path();
    let hints = fs::read(&file).unwrap();
    (0..30).for_each(|copy| fs::write(file.with_extension(format!("{copy}.hints")), &hints).unwrap());
    let _restarted = keyed_server(state.path()).hand_over(|_| {}).serve(address, echo).unwrap();
    let _new = keyed_server(state.path()).take_over(true).serve(address, echo).unwrap();
    assert!(phones.iter().all(|phone| phone.ending() == ConnectionError::Reset));
    eventually(|| fs::read_dir(state.path()).unwrap().count() == 1);
}

/// A killed process keeps its locks while one of its threads waits for a frozen disk.
#[test]
#[cfg(target_os = "linux")]
fn hints_that_a_dead_server_still_has_locked_are_replayed() {
    let Orphans { phones: _phones, address, state, _client } = orphans();
    let file = fs::File::open(fs::read_dir(state.path()).unwrap().next().unwrap().unwrap().path()).unwrap();
    file.lock().unwrap();
    let server = keyed_server(state.path()).serve(address, echo).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(2));
    // Each packet of a phone draws one anyway.
    let [resets, packets] = [Metric::ResetsSent, Metric::DatagramsReceived].map(|it| server.endpoint().total(it));
    assert!(resets >= packets + PHONES as u64, "no phone was reset unasked");
}
