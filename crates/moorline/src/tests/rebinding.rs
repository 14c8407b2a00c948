//! When a client leaves its socket, and which connections stay behind.

use super::support::*;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

/// Stands between a client and a server, and answers to the client's latest address, or to a reachability probe's.
struct Relay {
    address: SocketAddr,
    is_cut: AtomicBool,
    /// The client's address and the ID, for each of its packets with a short header.
    seen: Mutex<Vec<(SocketAddr, Vec<u8>)>>,
    sizes: Mutex<Vec<(SocketAddr, usize)>>,
}

fn relay(server: SocketAddr) -> Arc<Relay> {
    let socket = UdpSocket::bind(ANY_PORT).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
    let relay = Arc::new(Relay {
        address: socket.local_addr().unwrap(),
        is_cut: false.into(),
        seen: Mutex::default(),
        sizes: Mutex::default(),
    });
    let weak = Arc::downgrade(&relay);
    thread::spawn(move || {
        let (mut addresses, mut bytes) = ([server; 2], [0; 2000]);
        while let Some(relay) = weak.upgrade() {
            let Ok((len, from)) = socket.recv_from(&mut bytes) else { continue };
            if from != server && bytes[0] & 0x80 == 0 {
                relay.seen.lock().unwrap().push((from, bytes[1..18].to_vec()));
                relay.sizes.lock().unwrap().push((from, len));
            }
            if !relay.is_cut.load(Relaxed) {
                let is_probing_reachability = bytes[0] & 0x80 != 0 && bytes[1..5] != [0, 0, 0, 1];
                let client = &mut addresses[usize::from(is_probing_reachability)];
                *client = if from == server { *client } else { from };
                socket.send_to(&bytes[..len], if from == server { *client } else { server }).unwrap();
            }
        }
    });
    relay
}

#[test]
fn a_client_keeps_its_socket_through_an_outage() {
    let server = server().serve(ANY_PORT, echo).unwrap();
    let relay = relay(server.local_addr());
    // It first suspects its socket after 4 s.
    let config = configured(|config| config.transport.idle_timeout = Duration::from_secs(12));
    let client = client().config(config).bind(ANY_PORT).unwrap();
    let (phone, address) = (Phone::connect(&client, relay.address), client.local_addr());
    relay.is_cut.store(true, Relaxed);
    phone.ask(100);
    thread::sleep(Duration::from_millis(5500));
    relay.is_cut.store(false, Relaxed);
    phone.expect_reply(100);
    assert_eq!(client.local_addr(), address);
}

#[test]
fn a_connection_that_moves_again_in_an_outage_stays_on_its_socket_until_the_server_answers() {
    for portable in [false, true] {
        let server = server().serve(ANY_PORT, echo).unwrap();
        let relay = relay(server.local_addr());
        let client = client().portable_sockets(portable).bind(ANY_PORT).unwrap();
        let phone = Phone::connect(&client, relay.address);
        phone.expect_echo(100);
        relay.is_cut.store(true, Relaxed);
        let is_heard_from = |address| relay.seen.lock().unwrap().iter().any(|(from, _)| *from == address);
        client.rebind(ANY_PORT).unwrap();
        eventually(|| is_heard_from(client.local_addr()));
        let former = client.local_addr();
        phone.ask(100);
        for _ in 0..6 {
            client.rebind(ANY_PORT).unwrap();
            thread::sleep(Duration::from_millis(100));
            assert!(!is_heard_from(client.local_addr()));
        }

        relay.is_cut.store(false, Relaxed);
        phone.expect_reply(100);
        eventually(|| is_heard_from(client.local_addr()));
        eventually(|| {
            phone.expect_echo(100);
            UdpSocket::bind(former).is_ok()
        });
        let seen = relay.seen.lock().unwrap();
        assert!(seen.iter().all(|(from, id)| seen.iter().all(|other| other.0 == *from || other.1 != *id)));
    }
}

#[test]
fn what_is_sent_after_a_rebind_never_leaves_from_the_old_socket() {
    let server = server().serve(ANY_PORT, echo).unwrap();
    let relay = relay(server.local_addr());
    let client = client().bind(ANY_PORT).unwrap();
    let phone = Phone::connect(&client, relay.address);
    for _ in 0..10 {
        // Small echoes let the last move finish, and bring a new ID.
        (0..5).for_each(|_| phone.expect_echo(10));
        let (old, before) = (client.local_addr(), relay.sizes.lock().unwrap().len());
        client.rebind(ANY_PORT).unwrap();
        phone.expect_echo(500);
        // Path frames and MTU probes are larger, and all else is smaller.
        let sizes = relay.sizes.lock().unwrap();
        let sources = sizes[before..].iter().filter(|(_, size)| (500..1200).contains(size)).map(|(from, _)| *from);
        assert_eq!(sources.map(|from| from == old).max(), Some(false));
    }
}

#[test]
fn a_rebind_that_would_strand_a_connection_of_the_other_ip_version_is_refused() {
    let server = server().serve("[::]:0".parse().unwrap(), echo).unwrap();
    for (host, other_version) in [("::1", "0.0.0.0:0"), ("127.0.0.1", "[::1]:0")] {
        let client = client().bind("[::]:0".parse().unwrap()).unwrap();
        let remote = SocketAddr::new(host.parse().unwrap(), server.local_addr().port());
        let phone = Phone::connect(&client, remote);
        let error = client.rebind(other_version.parse().unwrap()).unwrap_err();
        assert!(error.to_string().contains(&format!("cannot reach {remote}")), "{error}");
        client.rebind("[::]:0".parse().unwrap()).unwrap();
        phone.expect_echo(100);
        phone.connection.abort(0, "").unwrap();
        eventually(|| client.rebind(other_version.parse().unwrap()).is_ok());
    }
}

#[test]
fn dials_that_cannot_be_sent_fail_with_the_cause_and_move_no_other_connection() {
    for portable in [false, true] {
        let server = server().serve(ANY_PORT, echo).unwrap();
        let client = client().portable_sockets(portable).bind(ANY_PORT).unwrap();
        let (phone, address) = (Phone::connect(&client, server.local_addr()), client.local_addr());
        for _ in 0..10 {
            let ending =
                Phone::dial(&client, SocketAddr::new("::1".parse().unwrap(), server.local_addr().port())).ending();
            assert!(ending.to_string().starts_with("cannot send to the server: "), "{ending}");
        }
        phone.expect_echo(100);
        assert_eq!((client.local_addr(), client.socket_error()), (address, None));
    }
}
