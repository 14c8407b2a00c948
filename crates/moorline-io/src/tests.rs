use super::*;
use moorline_core::driver::{SocketId, SocketStats};
use moorline_core::{Ecn, Route, Transmit};
use socket2::Socket;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

const PATIENCE: Option<Duration> = Some(Duration::from_secs(10));
const ESTABLISHED: SocketId = SocketId::ESTABLISHED;
const READABLE: &[Interest] = &[Interest { socket: ESTABLISHED, read: true, write: false }];
pub const OPTIONS: SocketOptions =
    SocketOptions { portable: false, local_addresses: false, coalesces: false, ecn: false, receive_size_max: 1472 };

fn prepared_backend(address: &str, options: SocketOptions, prepare: impl FnOnce(&Socket)) -> (Box<dyn Io>, u16) {
    let (bindings, mut sockets) = Bindings::new(Local::Address(address.parse().unwrap()), 1, options).unwrap();
    let port = bindings.local_addr().port();
    prepare(&sockets[0]);
    (open_client(sockets.remove(0), Arc::new(bindings), 0).unwrap(), port)
}

fn backend(address: &str, options: SocketOptions) -> (Box<dyn Io>, u16) {
    prepared_backend(address, options, |_| {})
}

fn both_back_ends() -> [SocketOptions; 2] {
    [false, true].map(|portable| SocketOptions { portable, ..OPTIONS })
}

pub fn receive(io: &mut dyn Io, socket: SocketId, count: usize) -> Vec<(Vec<u8>, Route, Ecn)> {
    let (mut received, deadline) = (Vec::new(), now() + 10_000_000);
    while received.len() < count {
        assert!(now() < deadline, "only {} of {count} datagrams arrived", received.len());
        let before = received.len();
        io.receive(socket, &mut |batch| received.extend(batch.iter().map(|it| (it.bytes.to_vec(), it.route, it.ecn))))
            .unwrap();
        if received.len() == before {
            io.wait(&[Interest { socket, ..READABLE[0] }], PATIENCE).unwrap();
        }
    }
    received
}

fn single(bytes: &[u8], route: Route, ecn: Ecn) -> Transmit<'_> {
    Transmit { bytes, segment_size: bytes.len(), route, ecn }
}

#[test]
fn a_dual_stack_socket_knows_an_ipv4_peer_by_its_plain_address() {
    for options in both_back_ends() {
        let (mut backend, port) = backend("[::]:0", options);
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        peer.set_read_timeout(PATIENCE).unwrap();
        peer.send_to(b"ping", ("127.0.0.1", port)).unwrap();
        let (bytes, route, _) = receive(&mut *backend, ESTABLISHED, 1).remove(0);
        assert_eq!((&bytes[..], route.remote), (&b"ping"[..], peer.local_addr().unwrap()));
        assert_eq!(backend.send(ESTABLISHED, &[single(b"pong!", route, Ecn::NotEct)]).unwrap(), 1);
        assert_eq!(peer.recv(&mut [0; 16]).unwrap(), 5);
    }
}

/// Fault: large coalesced receive.
#[test]
fn a_datagram_too_large_for_its_slot_is_counted_and_not_delivered() {
    for options in both_back_ends() {
        let (mut backend, port) = backend("127.0.0.1:0", options);
        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&[7; 3000], ("127.0.0.1", port)).unwrap();
        backend.wait(READABLE, PATIENCE).unwrap();
        backend.receive(ESTABLISHED, &mut |_| panic!("it was delivered")).unwrap();
        assert_eq!(backend.stats(ESTABLISHED).truncated, 1);
    }
}

#[test]
fn a_wake_before_the_wait_is_not_lost() {
    for options in both_back_ends() {
        let (mut backend, _) = backend("127.0.0.1:0", options);
        backend.waker().wake();
        let start = now();
        backend.wait(READABLE, Some(Duration::from_secs(60))).unwrap();
        assert!(now() - start < 60_000_000);
        let start = now();
        backend.wait(READABLE, Some(Duration::from_millis(20))).unwrap();
        assert!(now() - start >= 19_000, "one wake ends one wait");
    }
}

#[test]
fn a_directory_that_others_can_write_to_is_not_private() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("state");
    make_private_dir(&path).unwrap();
    #[cfg(unix)]
    {
        use std::os::unix::fs::PermissionsExt;
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o700);
        std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o777)).unwrap();
        assert_eq!(make_private_dir(&path).unwrap_err().kind(), io::ErrorKind::PermissionDenied);
    }
}

#[cfg(target_os = "linux")]
mod linux {
    use super::*;

    /// Fault: large coalesced receive.
    #[test]
    fn a_gso_batch_arrives_as_its_datagrams_with_their_mark_and_both_addresses() {
        let options = SocketOptions { local_addresses: true, ecn: true, ..OPTIONS };
        let cases =
            [("0.0.0.0:0", "127.0.0.2", "127.0.0.3"), ("[::]:0", "127.0.0.2", "127.0.0.3"), ("[::]:0", "::1", "::1")];
        for (wildcard, from, to) in cases {
            let ((mut sender, sender_port), (mut receiver, port)) =
                (backend(wildcard, options), backend(wildcard, options));
            let (from, to) = (from.parse().unwrap(), to.parse().unwrap());
            let bytes: Vec<u8> = (0..63_500u32).map(|index| (index % 251) as u8).collect();
            let route = Route { remote: SocketAddr::new(to, port), local: Some(from) };
            assert!(sender.can_segment());
            sender.send(ESTABLISHED, &[Transmit { bytes: &bytes, segment_size: 1000, route, ecn: Ecn::Ect0 }]).unwrap();
            let back = Route { remote: SocketAddr::new(from, sender_port), local: Some(to) };
            let expected: Vec<_> = bytes.chunks(1000).map(|chunk| (chunk.to_vec(), back, Ecn::Ect0)).collect();
            assert_eq!(receive(&mut *receiver, ESTABLISHED, 64), expected);
        }
    }

    #[test]
    fn the_kernel_steers_as_the_core_expects() {
        let options = OPTIONS;
        for workers in [1, 3, 4] {
            let socket = bind("127.0.0.1:0".parse().unwrap(), options).unwrap();
            let address = local_addr(&socket).unwrap();
            let (mut backends, steer) = open_server(socket, workers, options).unwrap();
            let steering = moorline_core::keys::Steering::new(0x9e37_79b9_7f4a_7c15, workers);
            steer(&steering);
            let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
            for number in 0..100u64 {
                let id = number.wrapping_mul(0xd6e8_feb8_6659_fd93).to_be_bytes();
                for (header, socket) in [(&[0x41][..], ESTABLISHED), (&[0xc3, 0, 0, 0, 1, 8], SocketId::HANDSHAKE)] {
                    let datagram = [header, &id].concat();
                    peer.send_to(&datagram, address).unwrap();
                    assert_eq!(receive(&mut *backends[steering.partition_of(&id)], socket, 1)[0].0, datagram);
                }
            }
        }
    }

    #[test]
    fn socket_buffers_that_the_system_caps_draw_a_warning() {
        let socket = bind("127.0.0.1:0".parse().unwrap(), OPTIONS).unwrap();
        socket.set_recv_buffer_size(212_992).unwrap();
        let log = tempfile::NamedTempFile::new().unwrap();
        let subscriber = tracing_subscriber::fmt().with_writer(Arc::new(log.reopen().unwrap())).finish();
        tracing::subscriber::with_default(subscriber, || drop(open_server(socket, 1, OPTIONS).unwrap()));
        assert!(std::fs::read_to_string(log.path()).unwrap().contains("raise net.core.rmem_max"));
    }

    /// Runs `test` on a thread that cannot set these options, and returns its log.
    fn refusing(options: &[(libc::c_int, libc::c_int)], test: impl FnOnce() + Send) -> String {
        let log = tempfile::NamedTempFile::new().unwrap();
        let subscriber = tracing_subscriber::fmt().with_writer(Arc::new(log.reopen().unwrap())).finish();
        let sandboxed = || {
            for &(level, name) in options {
                crate::linux::refuse(libc::SYS_setsockopt, &[(1, level), (2, name)], libc::EOPNOTSUPP);
            }
            tracing::subscriber::with_default(subscriber, test);
        };
        std::thread::scope(|scope| scope.spawn(sandboxed).join().unwrap());
        std::fs::read_to_string(log.path()).unwrap()
    }

    fn serve(address: &str, options: SocketOptions) -> io::Result<(Box<dyn Io>, u16)> {
        let socket = bind_server(address.parse().unwrap(), options)?;
        let port = local_addr(&socket)?.port();
        let (mut datapaths, steer) = open_server(socket, 1, options)?;
        steer(&moorline_core::keys::Steering::new(7, 1));
        Ok((datapaths.remove(0), port))
    }

    fn exchange_in_both_families(options: SocketOptions) {
        for wildcard in ["0.0.0.0:0", "[::]:0"] {
            let ((mut server, port), (mut client, _)) = (serve(wildcard, options).unwrap(), backend(wildcard, options));
            let route = Route { remote: ([127, 0, 0, 1], port).into(), local: None };
            client.send(ESTABLISHED, &[single(b"a short header", route, Ecn::NotEct)]).unwrap();
            let (bytes, back, _) = receive(&mut *server, ESTABLISHED, 1).remove(0);
            server.send(ESTABLISHED, &[single(&bytes, back, Ecn::NotEct)]).unwrap();
            assert_eq!(receive(&mut *client, ESTABLISHED, 1)[0].0, b"a short header");
        }
    }

    #[test]
    fn an_optional_option_that_is_refused_is_logged_once_and_datagrams_pass() {
        let options = SocketOptions { local_addresses: true, ecn: true, coalesces: true, ..OPTIONS };
        for (level, option, name) in [
            (libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, "IP_MTU_DISCOVER"),
            (libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, "IPV6_MTU_DISCOVER"),
            (libc::IPPROTO_IPV6, libc::IPV6_DONTFRAG, "IPV6_DONTFRAG"),
            (libc::IPPROTO_IP, libc::IP_RECVTOS, "IP_RECVTOS"),
            (libc::IPPROTO_IPV6, libc::IPV6_RECVTCLASS, "IPV6_RECVTCLASS"),
            (libc::SOL_UDP, libc::UDP_GRO, "UDP_GRO"),
        ] {
            let log = refusing(&[(level, option)], || {
                exchange_in_both_families(options);
                exchange_in_both_families(SocketOptions { portable: true, ..options });
            });
            assert_eq!(log.matches(name).count(), 1, "{log}");
        }
    }

    #[test]
    fn an_option_that_is_refused_need_not_be_switched_off() {
        let unwanted = [
            (libc::IPPROTO_IP, libc::IP_RECVTOS),
            (libc::IPPROTO_IP, libc::IP_PKTINFO),
            (libc::IPPROTO_IPV6, libc::IPV6_RECVTCLASS),
            (libc::IPPROTO_IPV6, libc::IPV6_RECVPKTINFO),
            (libc::IPPROTO_IPV6, libc::IPV6_V6ONLY),
            (libc::SOL_UDP, libc::UDP_GRO),
        ];
        let is_v6_only = Socket::new(socket2::Domain::IPV6, socket2::Type::DGRAM, None).unwrap().only_v6().unwrap();
        // Where a host has that on by default, it does have to be switched off.
        let unwanted = Vec::from_iter(unwanted.into_iter().filter(|it| !is_v6_only || it.1 != libc::IPV6_V6ONLY));
        let log = refusing(&unwanted, || exchange_in_both_families(OPTIONS));
        assert!(!log.contains("refuses"), "{log}");
    }

    #[test]
    fn a_required_option_that_is_refused_is_named() {
        for (level, option, name, address) in [
            (libc::IPPROTO_IP, libc::IP_PKTINFO, "IP_PKTINFO", "0.0.0.0:0"),
            (libc::IPPROTO_IPV6, libc::IPV6_RECVPKTINFO, "IPV6_RECVPKTINFO", "[::]:0"),
            (libc::SOL_SOCKET, libc::SO_REUSEPORT, "SO_REUSEPORT", "127.0.0.1:0"),
        ] {
            refusing(&[(level, option)], || {
                let error = serve(address, SocketOptions { local_addresses: true, ..OPTIONS }).map(drop).unwrap_err();
                assert!(error.to_string().contains(name), "{error}");
            });
        }
    }

    #[test]
    fn what_overflows_a_socket_is_counted() {
        let (backend, port) = prepared_backend("127.0.0.1:0", OPTIONS, |it| it.set_recv_buffer_size(4096).unwrap());
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        (0..100).for_each(|_| assert!(peer.send_to(&[0; 1000], ("127.0.0.1", port)).is_ok()));
        let stats @ SocketStats { queued_bytes, drops, .. } = backend.stats(ESTABLISHED);
        assert!(queued_bytes > 0 && (50..100).contains(&drops), "{stats:?}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn both_back_ends_forbid_fragmentation() {
    use rustix::net::sockopt::{Ipv4PathMtuDiscovery, ip_mtu_discover};
    for options in both_back_ends() {
        let socket = bind("127.0.0.1:0".parse().unwrap(), options).unwrap();
        assert_eq!(ip_mtu_discover(&socket), Ok(Ipv4PathMtuDiscovery::PROBE));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_group_is_bound_afresh_once_the_socket_that_held_its_port_is_closed() {
    let first = bind("127.0.0.1:0".parse().unwrap(), OPTIONS).unwrap();
    let inherited = first.try_clone().unwrap();
    let child = std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(20));
        inherited.reuse_port().unwrap()
    });
    assert_eq!(open_server(first, 2, OPTIONS).unwrap().0.len(), 2);
    assert!(!child.join().unwrap(), "the option was set on a bound socket");
}

/// A test cannot suspend its machine, so this asks the kernel which clock will end the wait.
#[cfg(target_os = "linux")]
#[test]
fn a_wait_is_timed_by_the_clock_that_counts_suspend() {
    let is_timed_for_hours = |entry: std::fs::DirEntry| {
        let info = std::fs::read_to_string(entry.path()).unwrap_or_default();
        info.contains(&format!("clockid: {}\n", libc::CLOCK_BOOTTIME)) && info.contains("it_value: (39")
    };
    for options in both_back_ends() {
        let (mut backend, _) = backend("127.0.0.1:0", options);
        let before = now();
        backend.wait(&[], Some(Duration::from_millis(20))).unwrap();
        assert!(now() - before >= 20_000);
        backend.waker().wake();
        backend.wait(&[], Some(Duration::from_secs(39_999))).unwrap();
        assert!(std::fs::read_dir("/proc/self/fdinfo").unwrap().flatten().any(is_timed_for_hours));
    }
}
