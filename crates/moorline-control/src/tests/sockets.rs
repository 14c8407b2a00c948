//! What the virtual world leaves out: the thread, the file and the socket.

use super::world::keys;
use crate::transport::{Network, Udp};
use crate::{ControlThread, Settings, operator};
use moorline_core::keys::{CONTROL_PREFIX, Keyring};
use std::io;
use std::net::UdpSocket;
use std::path::Path;
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(30);

fn start(
    directory: &Path,
    keyring: &Keyring,
    adjust: impl FnOnce(&mut Settings),
) -> io::Result<(ControlThread, Settings)> {
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    let (state_dir, address) = (directory.into(), socket.local_addr()?);
    let mut settings = Settings { state_dir, seeds: vec![], zone: "".into(), number: None, address, lease_s: 120 };
    adjust(&mut settings);
    Ok((ControlThread::start(settings.clone(), socket.into(), keys(keyring))?, settings))
}

fn refusal(directory: &Path, adjust: impl FnOnce(&mut Settings)) -> String {
    start(directory, &Keyring::random(), adjust).err().expect("it is refused").to_string()
}

#[test]
fn a_gateway_joins_by_name_and_keeps_its_number_through_a_restart() {
    let (directory, keyring) = (tempfile::tempdir().unwrap(), Keyring::random());
    let (_founder, Settings { address, .. }) = start(&directory.path().join("a"), &keyring, |_| {}).unwrap();
    let join = |it: &mut Settings| it.seeds = vec![format!("localhost:{}", address.port())];
    let (joiner, _) = start(&directory.path().join("b"), &keyring, |it| {
        join(it);
        it.address.set_ip([0; 4].into());
    })
    .unwrap();
    assert!(joiner.await_control(Duration::from_millis(50)).unwrap().is_none());
    operator::init(address, &keyring, 70, operator::SHARDS).unwrap();
    assert_eq!(joiner.await_control(PATIENCE).unwrap().unwrap().id().number, 71);
    assert!(operator::status(address, &keyring).unwrap().gateways.iter().all(|it| it.address.ip().is_loopback()));

    drop(joiner);
    let (joiner, _) = start(&directory.path().join("b"), &keyring, join).unwrap();
    assert_eq!(joiner.await_control(PATIENCE).unwrap().unwrap().id().number, 71);
}

#[test]
fn bad_settings_and_directories_are_refused_with_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    assert!(refusal(directory, |it| it.seeds = vec!["gateways".into()]).contains("HOST:PORT"));
    assert!(refusal(directory, |it| it.zone = "z".repeat(65)).contains("64 bytes"));
    assert!(refusal(directory, |it| it.address.set_ip([0; 4].into())).contains("needs a seed"));

    let running = start(directory, &Keyring::random(), |_| {}).unwrap();
    assert!(refusal(directory, |_| {}).contains("another gateway uses it"));
    drop(running);

    let (file, damage) = (directory.join(crate::disk::FILE), vec![7; 10_000]);
    std::fs::write(&file, &damage).unwrap();
    assert!(refusal(directory, |_| {}).contains(&*directory.to_string_lossy()));
    assert_eq!(std::fs::read(file).unwrap(), damage);
}

/// Unless it is asked to, redb checks a file only after a crash.
#[test]
fn a_file_that_was_damaged_after_a_clean_stop_is_refused() {
    let (directory, keyring, zone) = (tempfile::tempdir().unwrap(), Keyring::random(), "a zone to damage");
    let (founder, Settings { address, .. }) = start(directory.path(), &keyring, |it| it.zone = zone.into()).unwrap();
    operator::init(address, &keyring, 70, operator::SHARDS).unwrap();
    assert!(founder.await_control(PATIENCE).unwrap().is_some());
    drop(founder);
    // On a busy machine, the file may be closed only later.
    let began = Instant::now();
    while let Err(error) = crate::disk::open_in(directory.path()) {
        assert!(began.elapsed() < PATIENCE, "{error}");
        std::thread::sleep(Duration::from_millis(10));
    }

    let file = directory.path().join(crate::disk::FILE);
    let mut bytes = std::fs::read(&file).unwrap();
    let places = Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(zone.as_bytes())));
    places.into_iter().for_each(|at| bytes[at] ^= 2);
    std::fs::write(file, bytes).unwrap();
    let refusal = refusal(directory.path(), |_| {});
    assert!(refusal.contains("cluster.redb is damaged"), "{refusal}");
}

/// A thread that a frozen disk holds keeps all that is in its table, even after SIGKILL.
#[cfg(target_os = "linux")]
#[test]
fn no_thread_has_both_the_file_and_a_socket() {
    let directory = tempfile::tempdir().unwrap();
    let _running = start(directory.path(), &Keyring::random(), |_| {}).unwrap();
    let file = directory.path().canonicalize().unwrap().join(crate::disk::FILE);
    let list =
        |path: &Path| Vec::from_iter(std::fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path()));
    let table = |task: &std::path::PathBuf| {
        let own = list(&task.join("fd")).into_iter().filter(|it| !["0", "1", "2"].iter().any(|std| it.ends_with(std)));
        Vec::from_iter(own.flat_map(std::fs::read_link))
    };
    let tables = Vec::from_iter(list("/proc/self/task".as_ref()).iter().map(table).filter(|it| it.contains(&file)));
    assert_eq!(tables, [[file]]);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_kernel_drops_what_names_no_secret_of_ours() {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (address, network) = (socket.local_addr().unwrap(), Udp::new(socket.into()).unwrap());
    network.admit_only(&[*b"tag1", *b"tag2"]);
    for tag in [b"tag0", b"tag2", b"tag3", b"tag1"] {
        network.send(address, &[&CONTROL_PREFIX[..], tag].concat());
    }
    for tag in [b"tag2", b"tag1"] {
        let mut space = [0; 20];
        let mut buffer = tokio::io::ReadBuf::new(&mut space);
        std::future::poll_fn(|context| network.poll_receive(context, &mut buffer)).await;
        assert!(buffer.filled().ends_with(tag));
    }
}

/// It runs itself again in a network namespace of its own, where one device leads to neighbours that never answer.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn datagrams_that_wait_for_dead_neighbours_do_not_cut_off_a_live_one() {
    if std::env::var_os("HAS_DEAD_NEIGHBOURS").is_none() {
        let run = |script: &str| {
            let links = "ip link add v0 up type veth peer name v1; ip link set v1 up; ip link set lo up";
            let script = format!("{links}; ip address add 10.9.0.1/24 dev v0; {script}");
            let mut command = std::process::Command::new("unshare");
            command.args(["-rn", "sh", "-ec", &script]).arg(std::env::current_exe().unwrap());
            command.env("HAS_DEAD_NEIGHBOURS", "1").output().ok()
        };
        if !run("true").is_some_and(|it| it.status.success()) {
            return eprintln!("no network namespace can be made here");
        }
        let output = run("exec \"$0\" datagrams_that_wait_for_dead_neighbours").unwrap();
        return assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    }
    let (socket, live) = (UdpSocket::bind("0.0.0.0:0").unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
    socket2::SockRef::from(&socket).set_send_buffer_size(100_000).unwrap();
    let network = Udp::new(socket.into()).unwrap();
    (0..2000).for_each(|count: u16| network.send(([10, 9, 0, 2 + count as u8 % 8], 9).into(), &[0; 1200]));

    network.send(live.local_addr().unwrap(), b"beat");
    live.set_read_timeout(Some(PATIENCE)).unwrap();
    live.send_to(b"answer", live.recv_from(&mut [0; 10]).unwrap().1).unwrap();
    let mut space = [0; 20];
    let mut buffer = tokio::io::ReadBuf::new(&mut space);
    let answer = std::future::poll_fn(|context| network.poll_receive(context, &mut buffer));
    tokio::time::timeout(PATIENCE, answer).await.unwrap();
    assert_eq!(buffer.filled(), b"answer");
}
