//! The default datapath, which takes AF_XDP only where it passes no rule by.

use crate::network::Network;
use crate::receiving::{await_inbox, command, start};
use crate::site::{Gateway, Site, assert_echoes, block_on, open};
use crate::{IPV4, IPV6, Lab, SENT};
use moorline::Connection;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const RECEIVED: &str = "xdp_datagrams_received_total";
/// The gateway looks again each second.
const REVIEWS: Duration = Duration::from_secs(5);
const ON_SOCKETS: &str = "UDP sockets send in place of AF_XDP";

fn lab(network: Network) -> Lab {
    let site = Site::new();
    Lab { gateway: Mutex::new(start(&site, &network, "--workers 2")), site, network }
}

impl Lab {
    fn await_log(&self, text: &str) -> String {
        self.gateway.lock().unwrap().await_log(text)
    }

    async fn dial(&self) -> (moorline::Client, Connection) {
        let client = self.client(IPV4[0], |builder| builder);
        let connection = client.connect(IPV4[1].parse().unwrap(), "localhost").await.unwrap();
        (client, connection)
    }

    /// Whether all of a hundred echoes passed the UDP stack on their way in, and whether on their way out.
    async fn passes_sockets(&self, connection: &Connection) -> [bool; 2] {
        let count = || {
            ["UdpInDatagrams Udp6InDatagrams", "UdpOutDatagrams Udp6OutDatagrams"]
                .map(|it| self.network.gateway.count(it))
        };
        let before = count();
        for _ in 0..100 {
            assert_echoes(connection).await;
        }
        let after = count();
        [0, 1].map(|way| after[way] - before[way] >= 100)
    }

    async fn await_sockets(&self, connection: &Connection, ways: [bool; 2]) {
        while self.passes_sockets(connection).await != ways {}
    }
}

/// Of the lines of /proc/net/protocols, which counts a namespace's sockets in its third column.
fn has_xdp_sockets(line: &str) -> bool {
    line.starts_with("XDP") && line.split_whitespace().nth(2) != Some("0")
}

#[test]
fn it_takes_a_device_with_the_first_peer_beyond_it_and_not_for_one_on_loopback() {
    let lab = lab(Network::new(2));
    let tls = lab.tls();
    let client = lab.network.gateway.enter(|| moorline::Client::builder(tls).bind("127.0.0.1:0".parse().unwrap()));
    let client = client.unwrap();
    block_on(async {
        let connection = client.connect("127.0.0.1:4433".parse().unwrap(), "localhost").await.unwrap();
        // More than the two reviews of a start.
        for _ in 0..25 {
            assert_echoes(&connection).await;
            sleep(Duration::from_millis(100)).await;
        }
        assert!(!lab.network.gateway.run("cat /proc/net/protocols").lines().any(has_xdp_sockets));
        for ends in [IPV4, IPV6] {
            let (_client, connection) = lab.phone(ends).await;
            await_inbox(&lab, &connection).await;
        }
        assert!(lab.network.gateway.run("cat /proc/net/protocols").lines().any(has_xdp_sockets));
    });
}

#[test]
fn each_rule_that_appears_sends_it_back_to_the_sockets_until_that_is_gone() {
    let chain = "nft add table inet t; nft add chain inet t c '{ type filter hook";
    let cases = [
        (&*format!("{chain} input priority 0; }}'; nft add rule inet t c counter"), "nft flush ruleset", "nftables"),
        (&format!("{chain} forward priority 0; policy drop; }}'"), "nft flush ruleset", "nftables"),
        ("ip xfrm policy add dst 192.0.2.7 dir out action block", "ip xfrm policy flush", "IPsec"),
        ("ip xfrm policy setdefault fwd block", "ip xfrm policy setdefault fwd accept", "blocks by default"),
        ("tc qdisc add dev gw0 root pfifo", "tc qdisc del dev gw0 root", "qdisc pfifo"),
        ("ip rule add dport 9 table 7", "ip rule del table 7", "a routing rule"),
        ("ip rule add uidrange 7-7 table 7", "ip rule del table 7", "a routing rule"),
        ("ip route add 192.0.2.7 nexthop via 10.0.0.2 nexthop via 10.0.0.3", "ip route del 192.0.2.7", "next hops"),
        ("tc qdisc add dev gw0 root tbf rate 1gbit burst 1m limit 1m", "tc qdisc del dev gw0 root", "qdisc tbf"),
        ("tc qdisc add dev gw0 clsact", "tc qdisc del dev gw0 clsact", "qdisc clsact"),
    ];
    let lab = lab(Network::new(2));
    // None of these is passed by.
    lab.network.gateway.run(&format!("{chain} input priority 0; }}'; ip rule add from 192.0.2.0/24 table 9"));
    block_on(async {
        let (_client, connection) = lab.phone(IPV4).await;
        await_inbox(&lab, &connection).await;
    });
    for (make, remove, reason) in cases {
        block_on(async {
            let (_client, connection) = lab.phone(IPV4).await;
            await_inbox(&lab, &connection).await;
            lab.network.gateway.run(make);
            while !lab.await_log(ON_SOCKETS).contains(reason) {}
            lab.await_sockets(&connection, [true, true]).await;
            lab.network.gateway.run(remove);
            lab.await_ring(&connection).await;
        });
    }
}

#[test]
fn a_firewall_that_was_there_first_sees_every_packet() {
    let network = Network::new(1);
    network
        .gateway
        .run("nft 'add table t; add chain t c { type filter hook input priority 0; }; add rule t c counter'");
    let lab = lab(network);
    block_on(async {
        let (_client, connection) = lab.dial().await;
        for _ in 0..25 {
            assert_eq!(lab.passes_sockets(&connection).await, [true, true]);
            sleep(Duration::from_millis(100)).await;
        }
    });
    assert_eq!([SENT, RECEIVED].map(|name| lab.metric(name)), [0, 0]);
}

#[test]
fn it_only_sends_beside_a_strict_reverse_path_filter_or_without_the_right_to_receive() {
    for (rights, mode) in [("+bpf,+net_admin", 1), ("+net_admin", 0)] {
        let (site, network) = (Site::new(), Network::new(1));
        network.gateway.run(&format!("sysctl -qw net.ipv4.conf.all.rp_filter={mode} net.ipv4.conf.gw0.rp_filter=0"));
        let gateway = network.gateway.enter(|| Gateway::start(command(&site, rights, "--workers 1")));
        let lab = Lab { gateway: gateway.into(), site, network };
        block_on(async {
            let (_client, connection) = lab.phone(IPV4).await;
            assert_eq!(lab.passes_sockets(&connection).await, [true, false]);
        });
        assert_eq!(lab.metric(RECEIVED), 0);
    }
}

#[test]
fn it_only_sends_while_routing_may_refuse_a_source() {
    let cases = [
        ("ip route add blackhole 192.0.2.7", "ip route del 192.0.2.7"),
        ("ip rule add pref 9 to 192.0.2.7 prohibit", "ip rule del pref 9"),
        ("ip rule add pref 5 table 9; ip rule add pref 9 table local; ip rule del pref 0", "ip rule del pref 5"),
    ];
    let lab = lab(Network::new(2));
    lab.network.gateway.run("sysctl -qw net.ipv4.conf.all.rp_filter=2");
    for (make, remove) in cases {
        block_on(async {
            let (_client, connection) = lab.phone(IPV4).await;
            await_inbox(&lab, &connection).await;
            lab.network.gateway.run(make);
            lab.await_sockets(&connection, [true, false]).await;
            lab.network.gateway.run(remove);
            await_inbox(&lab, &connection).await;
        });
    }
}

#[test]
fn it_serves_on_sockets_and_says_what_it_lacks() {
    for (rights, reason) in [("-net_raw,+net_admin", "CAP_NET_RAW"), ("+bpf", "CAP_NET_ADMIN")] {
        let (site, network) = (Site::new(), Network::new(1));
        let mut gateway = network.gateway.enter(|| Gateway::spawn(command(&site, rights, "--workers 1")));
        assert!(gateway.await_log(ON_SOCKETS).contains(reason));
        gateway.await_serving();
        let lab = Lab { gateway: gateway.into(), site, network };
        block_on(async { assert_eq!(lab.passes_sockets(&lab.dial().await.1).await, [true, true]) });
    }
}

/// The router takes only the hop limit that the gateway's stack has been given. A peer on loopback answers throughout.
#[test]
fn frames_that_reach_nobody_are_noticed_and_cost_no_byte() {
    let network = Network::new(1);
    network.gateway.run("sysctl -qw net.ipv4.ip_default_ttl=99");
    network.router.run(
        "nft 'add table t; add chain t c { type filter hook input priority 0; }; add rule t c udp sport 4433 ip ttl != 99 drop'",
    );
    let lab = lab(network);
    let tls = lab.tls();
    let local = lab.network.gateway.enter(|| moorline::Client::builder(tls).bind("127.0.0.1:0".parse().unwrap()));
    let local = local.unwrap();
    block_on(async {
        let near = local.connect("127.0.0.1:4433".parse().unwrap(), "localhost").await.unwrap();
        tokio::spawn(async move {
            loop {
                assert_echoes(&near).await;
                sleep(Duration::from_millis(5)).await;
            }
        });
        let (_client, connection) = lab.dial().await;
        let ((mut send, mut recv), mut sent) = (open(&connection, &[b"E"]).await, 0);
        while lab.metric(SENT) < 50 {
            send.send_all(b"x").await.unwrap();
            sleep(Duration::from_millis(10)).await;
            sent += 1;
        }
        send.finish().unwrap();
        assert_eq!(recv.recv_to_end(sent).await.unwrap(), b"x".repeat(sent));
        lab.await_log("AF_XDP seems to reach nobody");
        assert_eq!(lab.passes_sockets(&lab.dial().await.1).await, [true, true]);
    });
}

/// Longer than a trial that fails.
#[test]
fn frames_that_are_answered_stay_beside_a_busier_peer_on_loopback() {
    let lab = lab(Network::new(2));
    let tls = lab.tls();
    let local = lab.network.gateway.enter(|| moorline::Client::builder(tls).bind("127.0.0.1:0".parse().unwrap()));
    let local = local.unwrap();
    block_on(async {
        let near = local.connect("127.0.0.1:4433".parse().unwrap(), "localhost").await.unwrap();
        let (_client, far) = lab.phone(IPV4).await;
        for _ in 0..100 {
            assert_echoes(&far).await;
            for _ in 0..10 {
                assert_echoes(&near).await;
            }
            sleep(Duration::from_millis(40)).await;
        }
        assert_eq!(lab.passes_sockets(&far).await, [false, false]);
    });
}

#[test]
fn it_follows_itself_and_every_other_datapath_in_a_deploy() {
    let lab = Arc::new(lab(Network::new(2)));
    for datapath in ["auto", "xdp-both", "auto", "udp", "auto"] {
        block_on(async {
            let (_client, connection) = lab.dial().await;
            let ((mut send, mut recv), mut sent, theirs) = (open(&connection, &[b"E"]).await, 0, lab.clone());
            let deploy = tokio::task::spawn_blocking(move || {
                let new =
                    start(&theirs.site, &theirs.network, &format!("--workers 2 --take-over --datapath {datapath}"));
                assert!(std::mem::replace(&mut *theirs.gateway.lock().unwrap(), new).await_exit().success());
            });
            while !deploy.is_finished() {
                send.send_all(b"x").await.unwrap();
                sleep(Duration::from_millis(1)).await;
                sent += 1;
            }
            deploy.await.unwrap();
            send.finish().unwrap();
            assert_eq!(recv.recv_to_end(sent).await.unwrap(), b"x".repeat(sent));
            lab.await_sockets(&connection, [datapath == "udp"; 2]).await;
        });
    }
}

/// The router takes only the hop limit that the gateway's stack has been given, but only for what is beyond it.
#[test]
fn frames_that_reach_nobody_are_noticed_beside_a_neighbour_that_answers() {
    let network = Network::new(1);
    network.gateway.run("sysctl -qw net.ipv4.ip_default_ttl=99");
    network.router.run("nft 'add table t; add chain t c { type filter hook input priority 0; }'");
    network.router.run("nft add rule t c ip daddr 100.64.0.1 udp sport 4433 ip ttl != 99 drop");
    let site = Site::new();
    let lab = Lab { gateway: Mutex::new(start(&site, &network, "--workers 1")), site, network };
    let [near, far] = ["10.0.0.2:0", IPV4[0]].map(|address| lab.client(address, |builder| builder));
    block_on(async {
        let far = far.connect(IPV4[1].parse().unwrap(), "localhost").await.unwrap();
        let near = near.connect(IPV4[1].parse().unwrap(), "localhost").await.unwrap();
        let (mut send, mut recv) = open(&far, &[b"E"]).await;
        let mut step = async || {
            _ = (send.try_send(b"x"), far.send_datagram("x".into()));
            assert_echoes(&near).await;
            sleep(Duration::from_millis(10)).await;
        };
        while lab.metric(SENT) < 10 {
            step().await;
        }
        let until = Instant::now() + 2 * REVIEWS;
        while Instant::now() < until {
            step().await;
        }
        send.finish().unwrap();
        let echo = tokio::time::timeout(REVIEWS, recv.recv_to_end(1 << 20)).await;
        assert!(matches!(echo, Ok(Ok(_))), "the gateway stays mute");
    });
}
