//! Addresses on the gateway's own link that answer no ARP.

use super::*;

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
