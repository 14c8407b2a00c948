//! The interface as a careless or unlucky host uses it, against a server in this process.

#![expect(clippy::undocumented_unsafe_blocks, reason = "every pointer here is to a local, or null on purpose")]

mod dialling;
mod event_order;
#[cfg(unix)]
mod fibers;
mod sessions;

use crate::client::*;
use crate::connection::*;
use crate::edge::*;
use crate::events::{Event, EventKind};
use crate::failover::*;
use crate::stats::*;
use crate::status::Status;
use crate::stream::*;
use moorline::{Listener, Server, ServerTls};
use pollster::block_on;
use std::ffi::{CStr, CString};
use std::mem::{MaybeUninit, offset_of, zeroed};
use std::ptr::{null, null_mut};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// `moorline_shutdown` frees every test's handles.
static ALONE: Mutex<()> = Mutex::new(());

struct Scene {
    listener: Listener,
    certificate: CString,
    _alone: MutexGuard<'static, ()>,
}

impl Scene {
    fn new() -> Self {
        let _alone = ALONE.lock().unwrap_or_else(PoisonError::into_inner);
        let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let tls = ServerTls::from_pem(made.cert.pem().as_bytes(), made.signing_key.serialize_pem().as_bytes());
        let server = Server::builder(tls.unwrap().build().unwrap()).workers(1);
        let listener = server.listen("127.0.0.1:0".parse().unwrap()).unwrap();
        Self { listener, certificate: CString::new(made.cert.pem()).unwrap(), _alone }
    }

    fn config(&self) -> Config {
        Config { size: size_of::<Config>() as u32, trust_pem: self.certificate.as_ptr(), ..unsafe { zeroed() } }
    }

    fn dial(&self, client: u64, name: &CStr) -> u64 {
        let (address, mut connection) = (CString::new(self.listener.local_addr().to_string()).unwrap(), 0);
        assert_eq!(unsafe { moorline_connect(client, address.as_ptr(), name.as_ptr(), &mut connection) }, Status::Ok);
        connection
    }

    fn connect(&self, client: u64) -> (u64, moorline::Connection) {
        let connection = self.dial(client, c"localhost");
        assert_eq!(wait_for(client, EventKind::Connected).connection, connection);
        (connection, block_on(self.listener.accept()).unwrap())
    }
}

impl Drop for Scene {
    fn drop(&mut self) {
        moorline_shutdown();
    }
}

fn new_client(config: &Config) -> u64 {
    let mut client = 0;
    assert_eq!(unsafe { moorline_client_new(config, &mut client) }, Status::Ok, "{}", last_error());
    client
}

fn last_error() -> String {
    unsafe { CStr::from_ptr(moorline_last_error()) }.to_str().unwrap().into()
}

/// Skips events of other kinds.
fn wait_for(client: u64, kind: EventKind) -> Event {
    let (started, mut event) = (Instant::now(), MaybeUninit::uninit());
    loop {
        assert!(started.elapsed() < Duration::from_secs(20), "no {kind:?} event");
        match unsafe { moorline_client_poll_sized(client, event.as_mut_ptr(), size_of::<Event>()) } {
            Status::Ok if unsafe { event.assume_init() }.kind == kind => return unsafe { event.assume_init() },
            Status::Ok => {}
            Status::WouldBlock => std::thread::sleep(Duration::from_millis(1)),
            other => panic!("{other:?}"),
        }
    }
}

fn open(connection: u64) -> u64 {
    let mut stream = 0;
    assert_eq!(unsafe { moorline_stream_open(connection, true, &mut stream) }, Status::Ok);
    stream
}

/// Reads three bytes at a time, by events alone.
fn read_to_end(client: u64, stream: u64) -> (Vec<u8>, Status) {
    let (mut all, mut buffer, mut length) = (Vec::new(), [0; 3], 0);
    loop {
        match unsafe { moorline_stream_recv(stream, buffer.as_mut_ptr(), 3, &mut length) } {
            Status::Ok => all.extend(&buffer[..length]),
            Status::WouldBlock => _ = wait_for(client, EventKind::Readable),
            end => return (all, end),
        }
    }
}

fn stats(connection: u64) -> Stats {
    let mut stats = Stats { size: size_of::<Stats>() as u32, ..Stats::default() };
    assert_eq!(unsafe { moorline_connection_stats(connection, &mut stats) }, Status::Ok);
    stats
}

#[test]
fn the_header_is_what_cbindgen_makes() {
    let (root, mut made) = (std::path::Path::new(env!("CARGO_MANIFEST_DIR")), Vec::new());
    let builder =
        cbindgen::Builder::new().with_config(cbindgen::Config::from_file(root.join("cbindgen.toml")).unwrap());
    builder.with_src(root.join("src/lib.rs")).generate().unwrap().write(&mut made);
    if std::env::var_os("UPDATE_HEADER").is_some() {
        std::fs::write(root.join("include/moorline.h"), &made).unwrap();
    }
    assert!(std::fs::read(root.join("include/moorline.h")).unwrap() == made, "run this with UPDATE_HEADER=1");
}

#[test]
fn a_large_upload_goes_on_by_writable_events_and_its_close_confirms_it() {
    for host_thread in [0, 1] {
        let scene = Scene::new();
        let client = new_client(&Config { host_thread, ..scene.config() });
        let (connection, data) =
            (scene.dial(client, c"localhost"), Vec::from_iter((0..1_000_000).map(|at| (at % 251) as u8)));
        wait_for(client, EventKind::Connected);
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| {
                let peer = block_on(scene.listener.accept()).unwrap();
                let (_send, mut recv) = block_on(peer.accept_bi()).unwrap();
                (block_on(recv.recv_to_end(usize::MAX)).unwrap(), block_on(peer.closed()))
            });
            let (stream, mut rest, mut taken) = (open(connection), &data[..], 0);
            while !rest.is_empty() {
                match unsafe { moorline_stream_send(stream, rest.as_ptr(), rest.len(), &mut taken) } {
                    Status::WouldBlock => _ = wait_for(client, EventKind::Writable),
                    status => assert_eq!(status, Status::Ok),
                }
                rest = &rest[taken..];
            }
            assert_eq!(moorline_stream_finish(stream), Status::Ok);
            assert_eq!(unsafe { moorline_connection_close(connection, true, 7, c"bye".as_ptr()) }, Status::Ok);
            assert_eq!(wait_for(client, EventKind::Closed).status, Status::Ok);
            let (read, ending) = reader.join().unwrap();
            assert!(read == data && ending == moorline::ConnectionError::PeerClosed { code: 7, reason: "bye".into() });
        });
    }
}

#[test]
fn only_a_finish_reads_as_the_end_and_a_peers_code_and_text_come_through() {
    let scene = Scene::new();
    let client = new_client(&scene.config());
    let (_, peer) = scene.connect(client);
    let begin = || {
        let mut send = block_on(peer.open_uni()).unwrap();
        block_on(send.send_all(b"ahoy there")).unwrap();
        (send, wait_for(client, EventKind::StreamAccepted).stream)
    };
    let (mut send, stream) = begin();
    send.finish().unwrap();
    assert_eq!(read_to_end(client, stream), (b"ahoy there".into(), Status::EndOfStream));
    assert_eq!(moorline_stream_finish(stream), Status::NotOpen);
    let (mut send, stream) = begin();
    send.reset(9);
    assert_eq!((read_to_end(client, stream).1, moorline_last_code()), (Status::StreamReset, 9));
    let (_send, stream) = begin();
    peer.abort(403, "go\0away");
    let closed = wait_for(client, EventKind::Closed);
    assert!((closed.status, closed.value) == (Status::PeerClosed, 403) && last_error().contains("away"));
    assert_eq!(read_to_end(client, stream), (b"ahoy there".into(), Status::PeerClosed));
}

#[test]
fn datagrams_go_both_ways_and_one_that_does_not_fit_the_buffer_is_kept() {
    let scene = Scene::new();
    let client = new_client(&scene.config());
    let ((connection, peer), mut buffer, mut length) = (scene.connect(client), [0; 2000], 0);
    let send = |length| unsafe { moorline_datagram_send(connection, [5; 2000].as_ptr(), length, 0, 0, 77) };
    assert_eq!((send(2000), send(stats(connection).datagram_size_max as usize)), (Status::TooLarge, Status::Ok));
    assert_eq!(wait_for(client, EventKind::DatagramAcknowledged).value, 77);
    peer.send_datagram(block_on(peer.recv_datagram()).unwrap().slice(..10)).unwrap();
    wait_for(client, EventKind::DatagramReady);
    let mut recv = |capacity| unsafe { moorline_datagram_recv(connection, buffer.as_mut_ptr(), capacity, &mut length) };
    assert_eq!([recv(9), recv(10), recv(10)], [Status::TooLarge, Status::Ok, Status::WouldBlock]);
    assert_eq!(buffer[..11], [5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 0]);
}

#[test]
fn a_second_connection_resumes_and_a_failed_dial_says_why() {
    let scene = Scene::new();
    let client = new_client(&scene.config());
    let (first, peer) = scene.connect(client);
    // The ticket comes before this does.
    peer.send_datagram("x".into()).unwrap();
    wait_for(client, EventKind::DatagramReady);
    let (second, _peer) = scene.connect(client);
    assert_eq!((stats(first).resumed, stats(second).resumed), (0, 1));
    scene.dial(client, c"stranger");
    assert_eq!(wait_for(client, EventKind::Closed).status, Status::Tls);
    let client = new_client(&Config { alpn: c"other/1".as_ptr(), ..scene.config() });
    scene.dial(client, c"localhost");
    assert_eq!(wait_for(client, EventKind::Closed).status, Status::Tls);
    assert!(last_error().contains("`alpn`"), "{}", last_error());
}

#[test]
fn a_dial_that_nobody_answers_ends_after_its_handshake_timeout() {
    let (scene, silent) = (Scene::new(), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    let client = new_client(&Config { handshake_timeout_ms: 50, ..scene.config() });
    let address = CString::new(silent.local_addr().unwrap().to_string()).unwrap();
    unsafe { moorline_connect(client, address.as_ptr(), c"localhost".as_ptr(), &mut 0) };
    assert_eq!(wait_for(client, EventKind::Closed).status, Status::TimedOut);
    // With the default of 10 s, the Initial would have been repeated several times.
    silent.set_nonblocking(true).unwrap();
    assert!(std::iter::from_fn(|| silent.recv(&mut [0; 1500]).ok()).count() <= 2);
}

#[test]
fn a_failover_passes_a_dead_address_and_comes_back_after_a_drain_code() {
    let (scene, dead) = (Scene::new(), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    let (client, mut failover) = (new_client(&scene.config()), 0);
    let list = CString::new(format!("{}, {}", dead.local_addr().unwrap(), scene.listener.local_addr())).unwrap();
    assert_eq!(
        unsafe { moorline_connect_any(client, list.as_ptr(), c"localhost".as_ptr(), &mut failover) },
        Status::Ok
    );
    for code in [0, 403] {
        assert_eq!(wait_for(client, EventKind::Connected).value, failover);
        block_on(scene.listener.accept()).unwrap().abort(code, "");
    }
    assert_eq!(wait_for(client, EventKind::FailoverEnded).value, failover);
    assert_eq!(moorline_failover_free(failover), Status::Ok);
}

#[test]
fn a_server_that_stands_still_is_silent_and_then_heard() {
    let scene = Scene::new();
    let (made, address) = (rcgen::generate_simple_self_signed(["localhost".into()]).unwrap(), "127.0.0.1:0");
    let tls = ServerTls::from_pem(made.cert.pem().as_bytes(), made.signing_key.serialize_pem().as_bytes());
    struct Deaf;
    impl moorline::Handler for Deaf {
        fn on_data(&mut self, _: &mut moorline::Turn<'_>, _: moorline::StreamId, _: &[u8], _: bool) -> usize {
            0
        }
    }
    let builder = Server::builder(tls.unwrap().build().unwrap()).workers(1);
    let (server, mut drivers) =
        builder.serve_hosted(address.parse().unwrap(), |_: &mut moorline::Turn<'_>| Deaf).unwrap();
    let pem = CString::new(made.cert.pem()).unwrap();
    let client = new_client(&Config { trust_pem: pem.as_ptr(), ..scene.config() });
    let (address, mut connection) = (CString::new(server.local_addr().to_string()).unwrap(), 0);
    unsafe { moorline_connect(client, address.as_ptr(), c"localhost".as_ptr(), &mut connection) };
    let mut serve_until = |kind| {
        std::thread::scope(|scope| {
            let waiter = scope.spawn(|| wait_for(client, kind));
            while !waiter.is_finished() {
                _ = drivers[0].step();
            }
        });
    };
    serve_until(EventKind::Connected);
    assert_eq!(moorline_connection_set_keep_alive(connection, 100), Status::Ok);
    assert!(wait_for(client, EventKind::Silent).value > 0);
    serve_until(EventKind::Heard);
}

#[cfg(unix)]
#[test]
fn the_host_can_supply_the_first_socket_and_the_next() {
    use std::os::fd::AsRawFd;
    let (scene, [first, next]) = (Scene::new(), [(); 2].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap()));
    let client = new_client(&Config { has_socket: 1, socket: first.as_raw_fd() as u64, ..scene.config() });
    let (_, peer) = scene.connect(client);
    assert_eq!(peer.remote_addr(), first.local_addr().unwrap());
    assert_eq!(unsafe { moorline_client_rebind_socket(client, u64::MAX) }, Status::BadArgument);
    assert_eq!(unsafe { moorline_client_rebind_socket(client, next.as_raw_fd() as u64) }, Status::Ok);
    assert_eq!(block_on(peer.path_changed()).unwrap().remote, next.local_addr().unwrap());
}

#[test]
fn null_stale_and_mistaken_handles_and_pointers_are_errors() {
    let scene = Scene::new();
    let client = new_client(&scene.config());
    let (connection, _peer) = scene.connect(client);
    let (stream, freed) = (open(connection), open(connection));
    assert_eq!(moorline_stream_free(freed), Status::Ok);
    open(connection);
    for bad in [0, freed, connection, client, stream ^ (1 << 32), u64::MAX] {
        assert_eq!([moorline_stream_finish(bad), moorline_stream_free(bad)], [Status::BadHandle; 2]);
    }
    let refused = unsafe {
        [
            moorline_stream_post(stream, null(), 1),
            moorline_stream_post(stream, [0].as_ptr(), usize::MAX),
            moorline_stream_recv(stream, null_mut(), 1, &mut 0),
            moorline_client_poll_sized(client, null_mut(), size_of::<Event>()),
            moorline_client_new(null(), &mut 0),
            moorline_client_new(&Config { size: 0, ..scene.config() }, &mut 0),
            moorline_client_new(&Config { trust_pem: c"junk".as_ptr(), ..scene.config() }, &mut 0),
            moorline_connect(client, c"example.com:443".as_ptr(), c"localhost".as_ptr(), &mut 0),
        ]
    };
    assert_eq!(refused, [Status::BadArgument; 8]);
    assert!(last_error().contains("is not an IP address and port"));
    assert_eq!(call(|| panic!("a bug")), Status::Internal);
}

#[test]
fn a_client_can_be_freed_before_its_children_while_another_thread_uses_them() {
    let scene = Scene::new();
    let client = new_client(&scene.config());
    let (connection, peer) = scene.connect(client);
    let stream = open(connection);
    let sender = std::thread::spawn(move || {
        while unsafe { moorline_stream_send(stream, [1; 99].as_ptr(), 99, &mut 0) } != Status::BadHandle {
            std::thread::yield_now();
        }
    });
    let _accepted = block_on(peer.accept_bi()).unwrap();
    assert_eq!([moorline_client_free(client), moorline_client_free(client)], [Status::Ok, Status::BadHandle]);
    sender.join().unwrap();
    assert_eq!(moorline_connection_free(connection), Status::BadHandle);
    assert_ne!(block_on(peer.closed()), moorline::ConnectionError::TimedOut);
}

#[cfg(target_os = "linux")]
#[test]
fn a_hundred_reloads_with_connections_open_leave_no_thread_or_socket() {
    let scene = Scene::new();
    let sockets = || {
        let targets =
            std::fs::read_dir("/proc/self/fd").unwrap().filter_map(|entry| entry.unwrap().path().read_link().ok());
        targets.filter(|target| target.to_string_lossy().starts_with("socket:")).count()
    };
    let before = sockets();
    for _ in 0..100 {
        let client = new_client(&scene.config());
        open(scene.connect(client).0);
        scene.dial(client, c"stranger");
        assert!(sockets() > before);
        moorline_shutdown();
        // A worker's thread owns its socket until it has been joined.
        assert_eq!(sockets(), before);
    }
}

#[test]
fn a_structure_that_is_too_short_is_refused_and_left_as_it_was() {
    let scene = Scene::new();
    let short = Config { size: offset_of!(Config, pinned_pem) as u32, ..scene.config() };
    assert_eq!(unsafe { moorline_client_new(&short, &mut 0) }, Status::BadArgument);
    let mut stats = Stats { size: offset_of!(Stats, packets_lost) as u32, ..Stats::default() };
    let connection = scene.connect(new_client(&scene.config())).0;
    assert_eq!(unsafe { moorline_connection_stats(connection, &mut stats) }, Status::BadArgument);
    assert_eq!(stats.congestion_window, 0);
}

/// When a field is added, its structure's `SIZE_MIN` becomes that field's offset.
#[cfg(target_pointer_width = "64")]
#[test]
fn the_structures_of_the_last_releases_header_are_long_enough() {
    assert_eq!([Config::SIZE_MIN, Event::SIZE_MIN, Stats::SIZE_MIN], [104, 48, 104]);
}

#[cfg(all(target_os = "linux", feature = "platform-trust"))]
#[test]
fn the_systems_trust_starts_no_thread_with_host_thread_and_leaves_none_after_a_shutdown() {
    let scene = Scene::new();
    let tls_threads = || {
        let names =
            std::fs::read_dir("/proc/self/task").unwrap().map(|it| std::fs::read(it.unwrap().path().join("comm")));
        names.flatten().filter(|name| name.starts_with(b"moorline-tls")).count()
    };
    for host_thread in [1, 0] {
        let client = new_client(&Config { host_thread, trust_pem: null(), ..scene.config() });
        scene.dial(client, c"localhost");
        assert_eq!(wait_for(client, EventKind::Closed).status, Status::Tls);
        assert_eq!(tls_threads() == 0, host_thread == 1);
        moorline_shutdown();
        // The kernel wakes a joiner a moment before it unlists the thread.
        assert!((0..1000).any(|_| tls_threads() == 0 || (std::thread::sleep(Duration::from_millis(1)), false).1));
    }
}

/// Without the spare stack this ends the whole process.
#[test]
fn a_hosted_client_runs_on_a_small_thread_and_on_a_fiber() {
    let scene = Scene::new();
    let (certificate, listener) = (&scene.certificate, &scene.listener);
    let address = CString::new(listener.local_addr().to_string()).unwrap();
    let play = || {
        let size = size_of::<Config>() as u32;
        let client =
            new_client(&Config { size, host_thread: 1, trust_pem: certificate.as_ptr(), ..unsafe { zeroed() } });
        let mut connection = 0;
        unsafe { moorline_connect(client, address.as_ptr(), c"localhost".as_ptr(), &mut connection) };
        wait_for(client, EventKind::Connected);
        assert_eq!(unsafe { moorline_stream_post(open(connection), [1].as_ptr(), 1) }, Status::Ok);
        unsafe { moorline_connection_close(connection, true, 0, null()) };
        assert_eq!(wait_for(client, EventKind::Closed).status, Status::Ok);
        assert_eq!(moorline_client_free(client), Status::Ok);
    };
    std::thread::scope(|scope| std::thread::Builder::new().stack_size(48 << 10).spawn_scoped(scope, play).map(drop))
        .unwrap();
    corosensei::on_stack(corosensei::stack::DefaultStack::new(32 << 10).unwrap(), play);
}

#[test]
fn a_drain_is_told_once_and_closes_the_connection_when_its_streams_have_ended() {
    let scene = Scene::new();
    let (client, mut stream) = (new_client(&scene.config()), 0);
    let (connection, peer) = scene.connect(client);
    assert_eq!(unsafe { moorline_stream_open(connection, false, &mut stream) }, Status::Ok);
    assert_eq!(unsafe { moorline_stream_post(stream, b"ahoy".as_ptr(), 4) }, Status::Ok);
    let mut upload = block_on(peer.accept_uni()).unwrap();
    scene.listener.endpoint().drain(1000, std::time::Duration::from_secs(3600), 7);
    assert!((3_000_000..3_600_000).contains(&wait_for(client, EventKind::Draining).value));
    assert!(block_on(peer.draining()).unwrap().as_secs() > 3000);
    scene.listener.endpoint().drain(1000, std::time::Duration::from_secs(600), 7);
    while wait_for(client, EventKind::Draining).value > 600_000 {}
    assert!(block_on(peer.drain_hastened()).unwrap().as_secs() < 600);
    assert_eq!(moorline_stream_finish(stream), Status::Ok);
    assert_eq!(block_on(upload.recv_to_end(4)).unwrap(), b"ahoy"[..]);
    let closed = wait_for(client, EventKind::Closed);
    assert_eq!((closed.status, closed.value), (Status::PeerClosed, 7));
}
