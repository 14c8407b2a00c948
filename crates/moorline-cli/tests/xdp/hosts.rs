//! Hosts as clouds and operators set them up.

use crate::network::Network;
use crate::receiving::{OPTIONS, await_inbox, lab};
use crate::site::{PATIENCE, assert_echoes, block_on};
use crate::{IPV4, IPV6, Lab};
use moorline_core::driver::SocketId;
use moorline_core::{Ecn, Route, Transmit};
use socket2::Socket;
use std::net::UdpSocket;

const ROUTED: &str = "ip route add local 203.0.113.0/24 dev gw0; ip route add local 2001:db8:9::/96 dev gw0";

#[test]
fn a_balancers_address_that_is_on_no_interface_or_has_host_scope_takes_the_fast_path_both_ways() {
    let lab = lab();
    lab.network.gateway.run(&format!("{ROUTED}; ip address add 192.0.2.9 dev lo scope host"));
    block_on(async {
        for ends in [[IPV4[0], "203.0.113.9:4433"], [IPV4[0], "192.0.2.9:4433"], [IPV6[0], "[2001:db8:9::7]:4433"]] {
            let (_client, connection) = lab.phone(ends).await;
            await_inbox(&lab, &connection).await;
        }
    });
}

#[test]
fn sockets_answer_from_an_ipv6_address_that_is_local_by_a_route_alone() {
    for listen in ["[::]:4433", "[2001:db8:9::7]:4433"] {
        let (site, network) = (crate::site::Site::new(), Network::new(1));
        network.gateway.run(ROUTED);
        let gateway =
            network.gateway.enter(|| crate::Gateway::start(site.gateway_command(listen.parse().unwrap(), "")));
        let lab = Lab { gateway: gateway.into(), site, network };
        block_on(async {
            let client = lab.client(IPV6[0], |builder| builder);
            assert_echoes(&client.connect("[2001:db8:9::7]:4433".parse().unwrap(), "localhost").await.unwrap()).await;
        });
        let absent = lab.network.gateway.enter(|| moorline_io::bind("[2001:db8:8::7]:1".parse().unwrap(), OPTIONS));
        assert_eq!(absent.unwrap_err().kind(), std::io::ErrorKind::AddrNotAvailable);
    }
}

/// A VRF binds sockets in the same way, but not every kernel has one.
#[test]
fn frames_leave_by_the_device_that_the_sockets_binding_or_mark_chooses() {
    let steers: [fn(&Socket); 2] = [|it| it.bind_device(Some(b"gw1")).unwrap(), |it| it.set_mark(7).unwrap()];
    for steer in steers {
        let network = Network::new(1);
        network.add_link(1, 1, 1);
        network.gateway.run(
            "ip route add default via 10.1.0.2 metric 9; ip route add default via 10.1.0.2 table 7; ip rule add fwmark 7 table 7",
        );
        for link in 0..2 {
            let mac = network.router.run(&format!("ip -br link show rt{link} | awk '{{print $3}}'"));
            network.gateway.run(&format!("ip neighbour replace 10.{link}.0.2 dev gw{link} lladdr {mac}"));
        }
        // The main table's default route leads to a network that does not take the gateway's packets.
        network
            .router
            .run("nft 'add table t; add chain t c { type filter hook input priority 0; }; add rule t c iifname \"rt0\" drop'");
        network.router.run("sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.rt1.rp_filter=0");
        let mut datapath = network.gateway.enter(|| {
            let socket = moorline_io::bind(IPV4[1].parse().unwrap(), OPTIONS).unwrap();
            steer(&socket);
            let (datapaths, _) = moorline_io::open_supplied(socket, 1, OPTIONS).unwrap();
            moorline_io::send_by_xdp(datapaths, IPV4[1].parse().unwrap()).unwrap().remove(0)
        });
        let phone = network.router.enter(|| UdpSocket::bind(IPV4[0]).unwrap());
        phone.set_read_timeout(Some(PATIENCE)).unwrap();
        let route = Route::from(phone.local_addr().unwrap());
        let transmit = Transmit { bytes: b"ahoy", segment_size: 4, ecn: Ecn::NotEct, route };
        assert_eq!(datapath.send(SocketId::ESTABLISHED, &[transmit]).unwrap(), 1);
        assert_eq!(datapath.stats(SocketId::ESTABLISHED).xdp_sent, 1);
        assert_eq!(phone.recv(&mut [0; 9]).unwrap(), 4);
    }
}

#[test]
fn sends_that_the_system_refuses_are_counted_as_such_and_logged() {
    let (site, network) = (crate::site::Site::new(), Network::new(1));
    let gateway = network.gateway.enter(|| crate::Gateway::start(site.gateway_command(IPV4[1].parse().unwrap(), "")));
    let lab = Lab { gateway: gateway.into(), site, network };
    let refuse =
        "nft 'add table t; add chain t c { type filter hook output priority 0; }; add rule t c udp sport 4433 drop'";
    lab.network.gateway.run(refuse);
    let client = std::sync::Arc::new(lab.client(IPV4[0], |builder| builder));
    block_on(async {
        let dials = (0..40).map(|_| {
            let client = client.clone();
            tokio::spawn(async move { client.connect(IPV4[1].parse().unwrap(), "localhost").await })
        });
        let _dials = Vec::from_iter(dials);
        while lab.metric("datagrams_refused_total") < 40 {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    });
    lab.gateway.lock().unwrap().await_log("keeps refusing to send");
    assert_eq!(lab.metric("datagrams_sent_total"), 0);
}

#[test]
fn a_fast_path_that_carries_nothing_says_so() {
    let lab = Lab::new(Network::new(1), "0.0.0.0:4433");
    let tls = lab.tls();
    let client = lab.network.gateway.enter(|| moorline::Client::builder(tls).bind("127.0.0.1:0".parse().unwrap()));
    let client = client.unwrap();
    block_on(async {
        let connection = client.connect("127.0.0.1:4433".parse().unwrap(), "localhost").await.unwrap();
        let (mut send, mut recv) = crate::site::open(&connection, &[b"E"]).await;
        for _ in 0..2500 {
            send.send_all(b"x").await.unwrap();
            tokio::io::AsyncReadExt::read_u8(&mut recv).await.unwrap();
        }
    });
    lab.gateway.lock().unwrap().await_log("AF_XDP carries nothing");
}
