//! Addresses on the gateway's own link that answer no ARP.

use super::*;
use moorline_core::driver::SocketId;
use moorline_core::{Ecn, Transmit};
use moorline_io::{Io, SocketOptions};
use network::Host;

#[test]
fn newcomers_get_in_while_answers_for_dead_neighbours_fill_the_handshake_socket() {
    expect_service_beside_answers_for("10.0.0.99");
}

#[test]
fn answers_behind_a_dead_router_stay_out_of_the_established_socket() {
    expect_service_beside_answers_for("203.0.113.1");
}

fn expect_service_beside_answers_for(dead: &str) {
    let lab = Lab::new(Network::new(1), "[::]:4433");
    let Network { gateway, router } = &lab.network;
    gateway.run("ip route add 203.0.113.0/24 via 10.0.0.98");
    // The answers wait for the whole test.
    gateway.run("sysctl -qw net.ipv4.neigh.gw0.retrans_time_ms=600000 net.ipv4.neigh.gw0.unres_qlen_bytes=99999999");
    router.run("sysctl -qw net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.arp_announce=2");
    router.run(&format!("ip address add {dead}/32 dev lo"));
    let dead = router.enter(|| UdpSocket::bind((dead, 0)).unwrap());
    let (mut number, deadline) = (0u64, std::time::Instant::now() + 6 * PATIENCE);
    while gateway.count("UdpSndbufErrors") == 0 || lab.metric("socket_errors_total") == 0 {
        assert!(std::time::Instant::now() < deadline, "the socket did not fill");
        for _ in 0..2000 {
            number += 1;
            let unknown_version = [&b"\xc0\x1a\x2a\x3a\x4a\x08"[..], &number.to_le_bytes(), &[0; 1200]].concat();
            dead.send_to(&unknown_version, IPV4[1]).unwrap();
        }
    }
    for [from, to] in [IPV4, IPV6, ["10.0.0.2:0", IPV4[1]], ["[fd00::2]:0", IPV6[1]]] {
        let client = lab.client(from, |builder| builder);
        block_on(async { assert_echoes(&client.connect(to.parse().unwrap(), "localhost").await.unwrap()).await });
    }
}

fn server_on(gateway: &Host) -> Box<dyn Io> {
    let options = SocketOptions { receive_size_max: 1500, ..SocketOptions::default() };
    let socket = gateway.enter(|| moorline_io::bind_server(IPV4[1].parse().unwrap(), options).unwrap());
    gateway.enter(|| moorline_io::open_server(socket, 1, options).unwrap().0.remove(0))
}

/// Sends to the phone, and returns whether the datapath had expected that to leave at once.
fn send_with_forecast(gateway: &Host, io: &mut dyn Io, phone: &UdpSocket) -> bool {
    let route = Route::from(phone.local_addr().unwrap());
    gateway.enter(|| {
        let is_known = io.knows_next_hop(route);
        io.send(SocketId::ESTABLISHED, &[Transmit { bytes: b"x", segment_size: 1, route, ecn: Ecn::NotEct }]).unwrap();
        is_known
    })
}

#[test]
fn the_router_that_is_judged_is_the_one_that_a_multipath_route_hashes_the_ports_to() {
    let Network { gateway, router } = &Network::new(1);
    let mac = router.run("ip -br link show rt0 | awk '{printf $3}'");
    gateway.run(&format!(
        "sysctl -qw net.ipv4.fib_multipath_hash_policy=1 net.ipv4.neigh.gw0.retrans_time_ms=600000
         ip route add 100.64.0.0/10 nexthop via 10.0.0.2 nexthop via 10.0.0.98
         ip neighbour add 10.0.0.2 dev gw0 lladdr {mac}; ip neighbour add 10.0.0.98 dev gw0 use"
    ));
    let (mut io, phones) = (server_on(gateway), router.enter(|| [(); 64].map(|()| UdpSocket::bind(IPV4[0]).unwrap())));
    let (live, dead): (Vec<_>, Vec<_>) = phones.iter().partition(|it| send_with_forecast(gateway, &mut *io, it));
    assert!(!live.is_empty() && !dead.is_empty(), "{} of 64 count as reachable", live.len());
    for phone in live {
        phone.set_read_timeout(Some(PATIENCE)).and_then(|()| phone.recv(&mut [0])).unwrap();
    }
    for phone in dead {
        phone.set_nonblocking(true).and_then(|()| phone.recv(&mut [0])).unwrap_err();
    }
}

#[test]
fn a_router_on_a_device_without_arp_counts_as_reachable() {
    let Network { gateway, router } = &Network::new(1);
    gateway.run("ip link set gw0 arp off");
    let (mut io, phone) = (server_on(gateway), router.enter(|| UdpSocket::bind(IPV4[0]).unwrap()));
    // The first datagram makes the router's entry.
    assert_eq!([(); 2].map(|()| send_with_forecast(gateway, &mut *io, &phone)), [true; 2]);
}
