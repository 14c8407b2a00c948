//! What the virtual world leaves out: the thread, the file and the socket.

use super::world::keys;
use crate::transport::{Filter, Network, Udp};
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
    let mut settings = Settings {
        state_dir,
        seeds: vec![],
        zone: "".into(),
        number: None,
        address,
        shared_addresses: Vec::new(),
        lease_s: 120,
    };
    adjust(&mut settings);
    Ok((ControlThread::start(settings.clone(), socket.into(), keys(keyring))?, settings))
}

fn refusal(directory: &Path, adjust: impl FnOnce(&mut Settings)) -> String {
    start(directory, &Keyring::random(), adjust).err().expect("it is refused").to_string()
}

/// On a busy machine, a file may be closed only some time after its thread was told to.
fn await_closed(directory: &Path) {
    let began = Instant::now();
    while let Err(error) = crate::disk::open_in(directory) {
        assert!(began.elapsed() < PATIENCE, "{error}");
        std::thread::sleep(Duration::from_millis(10));
    }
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
    await_closed(directory.path());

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
    network.admit_only(&Filter::new(vec![*b"tag1", *b"tag2"]));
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

#[cfg(target_os = "linux")]
#[tokio::test(start_paused = true)]
async fn a_flood_with_our_tag_leaves_room_for_members_and_its_end_opens_the_socket_again() {
    for (any, member, stranger) in [("0.0.0.0:0", "127.0.0.1", "127.0.0.2"), ("[::]:0", "::1", "127.0.0.2")] {
        let (Ok(socket), Ok(member)) = (UdpSocket::bind(any), UdpSocket::bind((member, 0))) else { continue };
        let (stranger, port) = (UdpSocket::bind((stranger, 0)).unwrap(), socket.local_addr().unwrap().port());
        let (reader, network) = (socket.try_clone().unwrap(), Udp::new(socket.into()).unwrap());
        let mut filter = Filter::new(vec![*b"tag1"]);
        filter.members.extend((0..600_u32).map(|it| std::net::IpAddr::from((0x0a00_0000 + it).to_be_bytes())));
        filter.members.insert(member.local_addr().unwrap().ip());
        // Returns how many the thread had to read.
        let send = |filter: &mut Filter, from: &UdpSocket, count| {
            let is_read = |_: &usize| {
                let datagram = [&CONTROL_PREFIX[..], b"tag1"].concat();
                from.send_to(&datagram, (from.local_addr().unwrap().ip(), port)).unwrap();
                let Ok((_, source)) = reader.recv_from(&mut [0; 20]) else { return false };
                if filter.on_datagram(source.ip()) {
                    network.admit_only(filter);
                }
                true
            };
            (0..count).filter(is_read).count()
        };
        let read = send(&mut filter, &stranger, 50_000);
        assert!((1000..2000).contains(&read), "{read}");
        assert!(send(&mut filter, &member, 1000) > 900);
        for _ in 0..10 {
            tokio::time::advance(Duration::from_millis(100)).await;
            filter.review();
        }
        network.admit_only(&filter);
        assert!(send(&mut filter, &stranger, 100) > 90);
    }
}

#[tokio::test(start_paused = true)]
async fn gateways_behind_a_nat_are_not_taken_for_a_flood() {
    let (mut filter, nat) = (Filter::new(Vec::new()), [10, 0, 0, 1].into());
    filter.on_gateways_question(nat);
    assert!((0..10_000).all(|_| !filter.on_datagram(nat)));
    filter.set_members(std::iter::empty());
    assert!((0..10_000).any(|_| filter.on_datagram(nat)));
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

#[test]
fn a_seed_that_can_be_no_host_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    for seed in ["a:1,b", "a:1,", "a:1 b:1", "udp://a:1", "[10.0.0.1]:1", ":1", "a:0"] {
        assert!(refusal(directory.path(), |it| it.seeds = vec![seed.into()]).contains("HOST:PORT"), "{seed}");
    }
}

/// redb takes a bad checksum in the last commit for a torn write, unless that was made in two phases.
#[tokio::test]
async fn a_promise_that_is_damaged_after_a_crash_is_not_forgotten_in_silence() {
    use crate::disk::{Disk, FILE, Write, open_in};
    let ([directory, crashed], entry) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), b"the last entry");
    let path = directory.path().to_owned();
    let (disk, _) = Disk::open(move || open_in(&path).map(Into::into), || Ok(()), || Duration::ZERO).unwrap();
    disk.write(vec![Write::Entry(1, entry.to_vec()), Write::Promise]).await.unwrap();
    let mut bytes = std::fs::read(directory.path().join(FILE)).unwrap();
    let place = bytes.windows(entry.len()).position(|it| it == entry).unwrap();
    bytes[place] ^= 1;
    std::fs::write(crashed.path().join(FILE), bytes).unwrap();
    let refusal = open_in(crashed.path()).expect_err("it is refused").to_string();
    assert!(refusal.contains("cluster.redb is damaged"), "{refusal}");
}

#[test]
fn a_gateway_for_which_no_number_is_left_is_told_so() {
    let (directory, keyring) = (tempfile::tempdir().unwrap(), Keyring::random());
    let (_founder, Settings { address, .. }) = start(&directory.path().join("a"), &keyring, |_| {}).unwrap();
    operator::init(address, &keyring, u16::MAX, operator::SHARDS).unwrap();
    let (joiner, _) = start(&directory.path().join("b"), &keyring, |it| it.seeds = vec![address.to_string()]).unwrap();
    let refusal = joiner.await_control(PATIENCE).err().expect("it is refused").to_string();
    assert!(refusal.contains("no number left"), "{refusal}");
}

#[test]
fn a_first_start_that_was_cut_short_does_not_hinder_the_next() {
    let directory = tempfile::tempdir().unwrap();
    let database = crate::disk::open_in(directory.path()).unwrap();
    let files = || Vec::from_iter(std::fs::read_dir(directory.path()).unwrap().map(|it| it.unwrap().file_name()));
    assert_eq!(files(), [crate::disk::FILE]);
    drop(database);
    std::fs::remove_file(directory.path().join(crate::disk::FILE)).unwrap();
    std::fs::write(directory.path().join("cluster.redb.new"), vec![0; 100_000]).unwrap();
    let _running = start(directory.path(), &Keyring::random(), |_| {}).unwrap();
    assert_eq!(files(), [crate::disk::FILE]);
}

#[test]
fn a_copied_directory_is_set_aside_and_refused_its_number() {
    let ([original, copy], keyring) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), Keyring::random());
    let (founder, Settings { address, .. }) = start(original.path(), &keyring, |_| {}).unwrap();
    operator::init(address, &keyring, 70, operator::SHARDS).unwrap();
    assert!(founder.await_control(PATIENCE).unwrap().is_some());
    drop(founder);
    await_closed(original.path());
    std::fs::copy(original.path().join(crate::disk::FILE), copy.path().join(crate::disk::FILE)).unwrap();
    // Its own port may be given out again.
    let (twin, _) = start(copy.path(), &keyring, |it| it.address.set_ip([127, 0, 0, 2].into())).unwrap();
    let refusal = twin.await_control(PATIENCE).err().expect("it is refused").to_string();
    assert!(refusal.contains("a copy of another gateway's"), "{refusal}");

    let kept = tempfile::tempdir().unwrap();
    std::fs::rename(copy.path().join(crate::disk::SET_ASIDE), kept.path().join(crate::disk::FILE)).unwrap();
    let (moved, Settings { address, .. }) = start(kept.path(), &keyring, |it| it.number = Some(70)).unwrap();
    let began = Instant::now();
    while operator::status(address, &keyring).unwrap().leader != Some(70) {
        assert!(began.elapsed() < PATIENCE, "{:?}", moved.monitor().standing());
        std::thread::sleep(Duration::from_millis(10));
    }
}
