//! Gateways that send by AF_XDP, across real IP stacks. These need root: `cargo test --workspace --test xdp`.

#![cfg(target_os = "linux")]

mod auto;
mod hosts;
mod neighbours;
mod network;
mod polling;
mod receiving;
#[allow(dead_code, reason = "these tests need only part of it")]
#[path = "../operations/site.rs"]
mod site;

use moorline::{Client, ClientBuilder, ClientTls, Connection, ConnectionError, Dial, Route};
use moorline_core::wire::Level;
use moorline_core::{Instant, Side, Tap, TapEvent, TapFactory};
use network::Network;
use rustix::process::Signal;
use site::{Gateway, PATIENCE, Site, assert_echoes, block_on, open, pattern};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const IPV4: [&str; 2] = ["100.64.0.1:0", "198.51.100.1:4433"];
const IPV6: [&str; 2] = ["[2001:db8:64::1]:0", "[2001:db8:ffff::1]:4433"];
const MAPPED: &str = "[::ffff:198.51.100.1]:4433";
const SENT: &str = "xdp_datagrams_sent_total";
const STALLS: &str = "xdp_ring_stalls_total";

struct Lab {
    gateway: Mutex<Gateway>,
    site: Site,
    network: Network,
}

fn gateway_command(site: &Site, listen: &str) -> Command {
    site.gateway_command(listen.parse().unwrap(), "--datapath xdp --id 1")
}

impl Lab {
    fn new(network: Network, listen: &str) -> Self {
        let site = Site::new();
        let gateway = Mutex::new(network.gateway.enter(|| Gateway::start(gateway_command(&site, listen))));
        Self { gateway, site, network }
    }

    fn tls(&self) -> ClientTls {
        let tls = ClientTls::trusting_pem(&std::fs::read(self.site.path("cert.pem")).unwrap()).unwrap();
        tls.alpn(["harbor/1"]).build().unwrap()
    }

    fn client(&self, address: &str, adjust: impl FnOnce(ClientBuilder) -> ClientBuilder + Send) -> Client {
        let tls = self.tls();
        self.network
            .router
            .enter(|| adjust(Client::builder(tls).auto_rebind(false)).bind(address.parse().unwrap()).unwrap())
    }

    /// Its path is known to be on a ring.
    async fn phone(&self, [from, to]: [&str; 2]) -> (Client, Connection) {
        let client = self.client(from, |builder| builder);
        let connection = client.connect(to.parse().unwrap(), "localhost").await.unwrap();
        self.await_ring(&connection).await;
        (client, connection)
    }

    /// Each has an address of its own.
    async fn crowd(&self, count: u32) -> (Client, Vec<Connection>) {
        let (client, mut phones) = (self.client("0.0.0.0:0", |builder| builder.source_addresses(true)), Vec::new());
        for number in 1..=count {
            let local = Ipv4Addr::from_bits(Ipv4Addr::new(100, 64, 0, 0).to_bits() + number * 257);
            let route = Route { remote: IPV4[1].parse().unwrap(), local: Some(local.into()) };
            phones.push(client.connect_with(Dial::new(self.tls(), route, "localhost")).await.unwrap());
        }
        (client, phones)
    }

    fn metric(&self, name: &str) -> u64 {
        self.network.gateway.enter(|| self.gateway.lock().unwrap().metric(name))
    }

    /// Echoes until a hundred in a row have passed the gateway's UDP sockets by.
    async fn await_ring(&self, connection: &Connection) {
        loop {
            let before = self.sent_by_sockets();
            for _ in 0..100 {
                assert_echoes(connection).await;
            }
            if self.sent_by_sockets() - before < 5 {
                return;
            }
        }
    }

    fn sent_by_sockets(&self) -> u64 {
        self.network.gateway.count("UdpOutDatagrams Udp6OutDatagrams")
    }
}

async fn echo_all_at_once(phones: &[Connection], meanwhile: impl AsyncFnOnce()) {
    let mut streams = Vec::new();
    for phone in phones {
        let (mut send, recv) = open(phone, &[b"Eall"]).await;
        send.finish().unwrap();
        streams.push(recv);
    }
    meanwhile().await;
    for mut recv in streams {
        assert_eq!(recv.recv_to_end(10).await.unwrap(), b"all");
    }
}

/// Fault: headers that the kernel would write for a UDP socket.
#[test]
fn a_real_stack_accepts_frames_of_every_length_in_both_families() {
    for (listen, ends) in [("[::]:4433", IPV4), ("[::]:4433", IPV6), (IPV4[1], IPV4), (IPV6[1], IPV6), (MAPPED, IPV4)] {
        let lab = Lab::new(Network::new(1), listen);
        block_on(async {
            let (_client, connection) = lab.phone(ends).await;
            let (before, (mut send, mut recv)) = (lab.sent_by_sockets(), open(&connection, &[b"E"]).await);
            for len in 1..=1600 {
                send.send_all(&pattern(len)).await.unwrap();
                let mut echo = vec![0; len];
                tokio::io::AsyncReadExt::read_exact(&mut recv, &mut echo).await.unwrap();
                assert!(echo == pattern(len));
            }
            assert!(lab.sent_by_sockets() - before < 50 && lab.metric(SENT) > 0);
        });
        let errors = "IpInHdrErrors IpExtInTruncatedPkts UdpInErrors Ip6InHdrErrors Ip6InTruncatedPkts Udp6InErrors";
        assert_eq!(lab.network.router.count(errors), 0);
    }
}

#[test]
fn handshakes_are_answered_by_frames() {
    let lab = Lab::new(Network::new(1), IPV4[1]);
    block_on(async {
        let _first = lab.phone(IPV4).await;
        let before = lab.sent_by_sockets();
        let _crowd = lab.crowd(50).await;
        assert!(lab.sent_by_sockets() - before < 5);
    });
}

#[test]
fn a_phone_on_the_link_gets_frames_and_one_on_the_same_host_gets_the_socket() {
    let lab = Lab::new(Network::new(2), "[::]:4433");
    block_on(async {
        drop(lab.phone(["10.0.0.2:0", "10.0.0.1:4433"]).await);
        let local = lab.network.gateway.enter(|| lab.site.client());
        assert_echoes(&local.connect("127.0.0.1:4433".parse().unwrap(), "localhost").await.unwrap()).await;
    });
}

/// Fault: a cached route after a move.
#[test]
fn frames_follow_a_router_that_changes_its_link_address_without_a_word() {
    for (family, ends) in [("ipv4", IPV4), ("ipv6", IPV6)] {
        let network = Network::new(2);
        let timers = ["base_reachable_time_ms=200", "delay_first_probe_time=1", "retrans_time_ms=100"];
        timers.iter().for_each(|timer| _ = network.gateway.run(&format!("sysctl -w net.{family}.neigh.gw0.{timer}")));
        network.gateway.run("ip link set gw0 address 02:00:00:00:00:01");
        network.router.run("ip link set rt0 address 02:00:00:00:00:02");
        let lab = Lab::new(network, "[::]:4433");
        block_on(async {
            let (_client, connection) = lab.phone(ends).await;
            // The router asks nothing, so only the gateway's own check can find the change.
            lab.network.router.run(
                "ip link set rt0 address 02:00:00:00:00:99
                 for it in 10.0.0.1 fd00::1; do ip neighbour replace $it dev rt0 lladdr 02:00:00:00:00:01; done",
            );
            // As after half a minute, with no check still under way from the datagrams that the socket sent.
            lab.network.gateway.run(
                "for it in 10.0.0.2 fd00::2; do
                     ip neighbour replace $it dev gw0 lladdr 02:00:00:00:00:02 nud permanent
                     ip neighbour replace $it dev gw0 lladdr 02:00:00:00:00:02 nud stale
                 done",
            );
            lab.await_ring(&connection).await;
        });
    }
}

/// Fault: a cached route after a move.
#[test]
fn frames_follow_a_route_and_a_rule_to_another_device() {
    let lab = Lab::new(Network::new(2), "[::]:4433");
    block_on(async {
        let ((_four, four), (_six, six)) = (lab.phone(IPV4).await, lab.phone(IPV6).await);
        lab.network.add_link(1, 2, 2);
        lab.network.route_by("gw1", 1);
        // The old device still takes frames, and they go nowhere.
        lab.network.router.run("ip link set rt0 arp off; ip link set rt0 address 02:00:00:00:00:99");
        lab.await_ring(&four).await;
        lab.await_ring(&six).await;

        lab.network.add_link(2, 2, 2);
        lab.network
            .gateway
            .run("ip route add default via 10.2.0.2 table 7; ip rule add from 198.51.100.1 to 100.64.0.1 table 7");
        lab.network
            .router
            .run("ip route replace default via 10.2.0.1; ip link set rt1 arp off address 02:00:00:00:00:98");
        lab.await_ring(&four).await;
    });
}

/// Faults: more queues than workers, and every frame in flight with nothing to send.
#[test]
fn a_thousand_phones_on_eight_queues_are_served_in_bursts_and_other_ports_still_reach_the_kernel() {
    let lab = Lab::new(Network::new(8), "0.0.0.0:4433");
    block_on(async {
        let (_client, phones) = lab.crowd(1000).await;
        for _ in 0..3 {
            echo_all_at_once(&phones, async || {}).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        lab.await_ring(&phones[0]).await;
        assert!(lab.metric(SENT) > 3000);
    });
    let other = lab.network.gateway.enter(|| UdpSocket::bind("198.51.100.1:53").unwrap());
    other.set_read_timeout(Some(PATIENCE)).unwrap();
    lab.network.router.enter(|| UdpSocket::bind(IPV4[0]).unwrap().send_to(b"other", "198.51.100.1:53").unwrap());
    assert_eq!(other.recv(&mut [0; 10]).unwrap(), 5);
}

/// Fault: Linux binds a queue that only receives, and sends nothing by it.
#[test]
fn a_device_with_fewer_queues_to_send_than_to_receive_is_used() {
    let lab = Lab::new(Network::with_queues(1, 4), IPV4[1]);
    block_on(async {
        let (_client, connection) = lab.phone(IPV4).await;
        lab.await_ring(&connection).await;
    });
}

const HOLD_EVERY_FRAME: &str = "tc qdisc add dev gw0 root tbf rate 8bit burst 1600 limit 100m";

/// Fault: completions that never come.
#[test]
fn a_ring_whose_frames_never_return_is_counted_and_replaced_and_holds_up_no_stop() {
    let lab = Lab::new(Network::new(1).stacked(), "0.0.0.0:4433");
    let await_stall = async |before| {
        while lab.metric(STALLS) == before {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    block_on(async {
        let (_client, phones) = lab.crowd(700).await;
        let before = lab.metric(STALLS);
        lab.network.gateway.run(HOLD_EVERY_FRAME);
        echo_all_at_once(&phones, async || {
            await_stall(before).await;
            lab.network.gateway.run("tc qdisc del dev gw0 root");
        })
        .await;
        lab.await_ring(&phones[0]).await;
        lab.network.gateway.run(HOLD_EVERY_FRAME);
        let gateway = &mut *lab.gateway.lock().unwrap();
        gateway.signal(Signal::TERM);
        gateway.await_log("draining");
        gateway.signal(Signal::TERM);
        assert!(gateway.await_exit().success());
    });
}

/// Fault: completions that never come.
#[test]
fn sending_goes_back_to_a_ring_after_its_link_was_down_or_its_device_was_replaced() {
    let lab = Lab::new(Network::new(2), "0.0.0.0:4433");
    block_on(async {
        let (_client, phones) = lab.crowd(50).await;
        echo_all_at_once(&phones, async || _ = lab.network.gateway.run("ip link set gw0 down; sleep 0.3; ip link set gw0 up; ip address add fd00::1/64 dev gw0; ip route add default via 10.0.0.2")).await;
        lab.await_ring(&phones[0]).await;
        echo_all_at_once(&phones, async || {
            lab.network.gateway.run("ip link delete gw0");
            lab.network.add_link(0, 2, 2);
            lab.network.route_by("gw0", 0);
        })
        .await;
        lab.await_ring(&phones[0]).await;
    });
}

/// The numbers of the 1-RTT packets that have arrived.
#[derive(Clone, Default)]
struct Arrivals(Arc<Mutex<Vec<u64>>>);

impl TapFactory for Arrivals {
    fn open(&self, _: Side, _: &[u8]) -> Option<Box<dyn Tap>> {
        Some(Box::new(self.clone()))
    }
}

impl Tap for Arrivals {
    fn on_event(&mut self, _: Instant, event: TapEvent<'_>) {
        if let TapEvent::Received(packet) = event
            && !matches!(packet.level, Level::Initial | Level::Handshake)
        {
            self.0.lock().unwrap().push(packet.number);
        }
    }
}

#[test]
fn frames_never_overtake_a_download_that_waits_in_the_sockets_queue() {
    let (lab, arrivals) = (Lab::new(Network::new(1).in_order(), "0.0.0.0:4433"), Arrivals::default());
    let client = lab.client(IPV4[0], |builder| builder.taps(Arc::new(arrivals.clone())));
    block_on(async {
        let connection = client.connect(IPV4[1].parse().unwrap(), "localhost").await.unwrap();
        lab.await_ring(&connection).await;
        lab.network.gateway.run("tc qdisc add dev gw0 root tbf rate 40mbit burst 3000 limit 100m");
        arrivals.0.lock().unwrap().clear();
        let (before, (_send, mut recv)) =
            (lab.sent_by_sockets(), open(&connection, &[b"D", &4_000_000u64.to_be_bytes()]).await);
        let download = tokio::spawn(async move { recv.recv_to_end(4_000_000).await.unwrap().len() });
        while !download.is_finished() {
            assert_echoes(&connection).await;
        }
        assert_eq!(download.await.unwrap(), 4_000_000);
        assert!(lab.sent_by_sockets() > before);
        let numbers = arrivals.0.lock().unwrap().clone();
        assert_eq!(numbers.windows(2).find(|pair| pair[0] > pair[1]), None);
        lab.await_ring(&connection).await;
    });
}

#[test]
fn a_killed_gateway_leaves_nothing_on_the_device_and_its_successor_takes_the_queues() {
    let lab = Lab::new(Network::new(2), IPV4[1]);
    block_on(async {
        let (_client, connection) = lab.phone(IPV4).await;
        lab.gateway.lock().unwrap().signal(Signal::KILL);
        lab.gateway.lock().unwrap().await_exit();
        assert!(!lab.network.gateway.run("ip -details link show gw0").contains("xdp"));
        *lab.gateway.lock().unwrap() =
            lab.network.gateway.enter(|| Gateway::start(gateway_command(&lab.site, IPV4[1])));
        assert_eq!(connection.closed().await, ConnectionError::Reset);
        drop(lab.phone(IPV4).await);
    });
}

/// Fault: a mode that binds and does not work.
#[test]
fn a_gateway_that_cannot_have_af_xdp_does_not_start_and_names_what_is_missing() {
    let lab = Lab::new(Network::new(1), IPV4[1]);
    let refusal = |network: &Network, wrapper: &str, listen: &str| {
        let gateway = gateway_command(&lab.site, listen);
        let mut command = Command::new("env");
        command.args(wrapper.split_whitespace()).arg(gateway.get_program()).args(gateway.get_args());
        let output = network.gateway.enter(|| patience::output(command.current_dir(lab.site.path(""))));
        assert_eq!(output.status.code(), Some(1));
        String::from_utf8(output.stderr).unwrap()
    };
    let (free, other_port) = (Network::new(1).stacked(), &SocketAddr::from(([0; 4], 4434)).to_string());
    free.gateway.run("tc qdisc add dev gw0 root pfifo limit 0");
    let cases = [
        (refusal(&lab.network, "", other_port), "a queue of gw0"),
        (refusal(&lab.network, "", "127.0.0.1:4434"), "an Ethernet device"),
        (refusal(&free, "setpriv --bounding-set -net_raw", other_port), "CAP_NET_RAW"),
        (refusal(&free, "prlimit --memlock=65536 setpriv --bounding-set -ipc_lock", other_port), "RLIMIT_MEMLOCK"),
        (refusal(&free, "", other_port), "a frame does not leave"),
    ];
    for (error, cause) in cases {
        assert!(error.contains(cause), "{error}");
    }
}

/// While an ordinary process closes its AF_XDP sockets, it too has ended and has a thread that cannot be interrupted.
#[test]
fn gateways_that_die_on_other_hosts_let_none_start_without_a_queue() {
    let lab = &Lab::new(Network::new(1), IPV4[1]);
    let elsewhere = [(); 2].map(|()| (Site::new(), Network::new(2)));
    std::thread::scope(|scope| {
        let try_port = |number: u16| {
            std::thread::sleep(Duration::from_millis(60) * number.into());
            let command = gateway_command(&lab.site, &format!("0.0.0.0:{}", 5000 + number));
            lab.network.gateway.enter(|| Gateway::spawn(command)).await_any_log(&["listening on", "error: "])
        };
        let tries = Vec::from_iter((0..16).map(|number| scope.spawn(move || try_port(number))));
        while !tries.iter().all(|it| it.is_finished()) {
            let start = |(site, network): &(_, Network)| {
                network.gateway.enter(|| Gateway::start(gateway_command(site, IPV4[1])))
            };
            drop(elsewhere.each_ref().map(start));
        }
        let started = tries.into_iter().map(|it| it.join().unwrap()).filter(|&outcome| outcome == 0);
        assert_eq!(started.count(), 0, "some started without a queue");
    });
}

#[test]
fn a_gateway_that_has_just_the_locked_memory_that_it_needs_can_be_replaced() {
    let (site, network) = (Site::new(), Network::new(2));
    // Locked memory counts by user, so this one is no other test's.
    let user = 40_000 + std::process::id() % 20_000;
    // If this process wrote it, a child that another test had just forked could keep it open, and so from running.
    assert!(patience::status(Command::new("cp").arg(env!("CARGO_BIN_EXE_moorline")).arg(site.path(""))).success());
    assert!(patience::status(Command::new("chown").args(["-R", &user.to_string()]).arg(site.path(""))).success());
    let start = |flags: &str| {
        let rights = "--clear-groups --inh-caps +net_raw --ambient-caps +net_raw";
        let words = format!("--memlock=2097152 setpriv --reuid {user} --regid {user} {rights} ./moorline");
        let mut command = Command::new("prlimit");
        command.args(words.split(' ')).args(gateway_command(&site, IPV4[1]).get_args()).args(flags.split_whitespace());
        command.current_dir(site.path("")).stderr(std::process::Stdio::piped());
        network.gateway.enter(|| Gateway::spawn(command))
    };
    let old = start("");
    old.await_log("listening on");
    start("--take-over").await_log("sending by AF_XDP");
}

#[test]
fn what_the_kernel_learns_of_phones_narrow_paths_keeps_no_gateway_from_starting() {
    let network = Network::new(1);
    network.router.run("sysctl -qw net.ipv4.ip_forward=1; ip route add 100.128.0.0/16 dev rt0 mtu lock 1300");
    network.gateway.enter(|| {
        let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
        for number in 0..8000 {
            let phone = Ipv4Addr::from_bits(Ipv4Addr::new(100, 128, 0, 0).to_bits() + 3 * number);
            socket.send_to(&[0; 1400], (phone, 9)).unwrap();
            // Some kernels list what they have learnt only once a later datagram has used it.
            socket.send_to(&[0], (phone, 9)).unwrap();
        }
    });
    assert!(network.gateway.run("ip route show cache").matches("mtu 1300").count() > 4500);
    let lab = Lab::new(network, "0.0.0.0:4433");
    block_on(async { drop(lab.phone(IPV4).await) });
}

/// It needs no AF_XDP, only a host of its own.
#[test]
fn a_host_that_may_bind_any_address_still_knows_its_own_in_the_gateway_list() {
    let (network, site) = (Network::new(1), Site::new());
    network.gateway.run("sysctl -qw net.ipv4.ip_nonlocal_bind=1 net.ipv6.ip_nonlocal_bind=1");
    let command = || site.gateway_command("[::]:4433".parse().unwrap(), "--id 2 --gateways list");
    for [ours, theirs] in [[IPV4[1], "100.64.0.1:4433"], [IPV6[1], "[2001:db8:64::1]:4433"]] {
        site.write("list", format!("1 {theirs}\n"));
        network.gateway.enter(|| Gateway::start(command()));
        site.write("list", format!("1 {ours}\n2 {theirs}\n"));
        network.gateway.enter(|| Gateway::spawn(command())).await_log("as gateway 1, but --id is 2");
    }
}
