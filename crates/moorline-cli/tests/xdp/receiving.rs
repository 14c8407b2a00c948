//! `--datapath xdp-both`: first the datapaths alone, then gateways.

use crate::network::Network;
use crate::site::{Gateway, PATIENCE, Site, assert_echoes, block_on, open, pattern};
use crate::{IPV4, IPV6, Lab};
use moorline::{Connection, Datapath, Handler, Next, Server, ServerBuilder, ServerTls, Service, Turn};
use moorline_core::driver::{Interest, SocketId};
use moorline_core::keys::Steering;
use moorline_core::{Ecn, Route, Transmit};
use moorline_io::{Io, SocketOptions};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::Signal;
use std::net::{SocketAddr, UdpSocket};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::time::{Duration, Instant};

pub const OPTIONS: SocketOptions =
    SocketOptions { portable: false, local_addresses: true, ecn: true, coalesces: false, receive_size_max: 2000 };
const BY_UDP: &str = "UdpInDatagrams Udp6InDatagrams";

type Datagram = (Vec<u8>, Route, Ecn);

fn open_sockets(address: &str, workers: usize) -> (Vec<Box<dyn Io>>, SocketAddr) {
    let socket = moorline_io::bind(address.parse().unwrap(), OPTIONS).unwrap();
    let address = moorline_io::local_addr(&socket).unwrap();
    let (datapaths, steer) = moorline_io::open_server(socket, workers, OPTIONS).unwrap();
    steer(&Steering::new(7, workers));
    (datapaths, address)
}

/// A server's datapaths, and a peer that sends to them.
struct Ends {
    workers: Vec<Box<dyn Io>>,
    peer: Box<dyn Io>,
    from: SocketAddr,
    to: SocketAddr,
    network: Network,
}

impl Ends {
    fn new(listen: &str, workers: usize, [from, to]: [&str; 2]) -> Self {
        let network = Network::new(1);
        let (mut datapaths, steer) = network.gateway.enter(|| {
            let (datapaths, address) = open_sockets(listen, workers);
            moorline_io::send_and_receive_by_xdp(datapaths, address, OPTIONS).unwrap()
        });
        steer(&Steering::new(7, workers));
        datapaths.iter_mut().for_each(|io| assert!(!io.receive(SocketId::ESTABLISHED, &mut |_| {}).unwrap()));
        let (mut peer, from) = network.router.enter(|| open_sockets(from, 1));
        let mut ends = Self { workers: datapaths, peer: peer.remove(0), from, to: to.parse().unwrap(), network };
        // The router must know its neighbour before a burst.
        ends.send(&[0]);
        ends.receive(0, SocketId::ESTABLISHED, 1);
        ends
    }

    fn send(&mut self, bytes: &[u8]) {
        self.send_with(bytes, bytes.len(), Ecn::NotEct);
    }

    fn send_with(&mut self, bytes: &[u8], segment_size: usize, ecn: Ecn) {
        let transmit = Transmit { bytes, segment_size, ecn, route: Route { remote: self.to, local: None } };
        assert_eq!(self.peer.send(SocketId::ESTABLISHED, &[transmit]).unwrap(), 1);
    }

    /// Sleeps between reads as a worker does, and fails if nothing wakes it.
    fn receive(&mut self, worker: usize, socket: SocketId, count: usize) -> Vec<Datagram> {
        let (io, mut all, deadline) = (&mut self.workers[worker], Vec::new(), Instant::now() + PATIENCE);
        while all.len() < count {
            let more = io
                .receive(socket, &mut |batch| all.extend(batch.iter().map(|it| (it.bytes.to_vec(), it.route, it.ecn))));
            if !more.unwrap() && all.len() < count && io.prepare_to_sleep() > moorline_io::now() {
                io.wait(&[Interest { socket, read: true, write: false }], Some(PATIENCE)).unwrap();
            }
            assert!(Instant::now() < deadline, "{} of {count} datagrams came", all.len());
        }
        all
    }

    fn past_udp(&self) -> u32 {
        self.workers.iter().map(|io| io.stats(SocketId::ESTABLISHED).xdp_received).sum()
    }
}

fn id(number: usize) -> [u8; 8] {
    (number as u64).wrapping_mul(0xd6e8_feb8_6659_fd93).to_be_bytes()
}

fn short_packet(number: usize, len: usize) -> Vec<u8> {
    [&[0x41][..], &id(number), &pattern(len - 9)].concat()
}

#[test]
fn every_length_reaches_the_steered_worker_with_its_addresses_and_mark() {
    for (listen, workers, peer) in
        [("[::]:4433", 3, IPV4), ("[::]:4433", 70, IPV6), (IPV4[1], 1, IPV4), (IPV6[1], 2, IPV6)]
    {
        let (mut ends, steering) = (Ends::new(listen, workers, peer), Steering::new(7, workers));
        let (before, route) =
            (ends.network.gateway.count(BY_UDP), Route { remote: ends.from, local: Some(ends.to.ip()) });
        for len in 9..=1452 {
            let (mut bytes, ecn) = (short_packet(len, len), [Ecn::NotEct, Ecn::Ect0, Ecn::Ect1, Ecn::Ce][len % 4]);
            // A sibling's envelope.
            bytes[0] = if len % 5 == 0 { 0x01 } else { bytes[0] };
            ends.send_with(&bytes, len, ecn);
            assert_eq!(ends.receive(steering.partition_of(&id(len)), SocketId::ESTABLISHED, 1), [(bytes, route, ecn)]);
        }
        assert_eq!((ends.past_udp(), ends.network.gateway.count(BY_UDP)), (1444, before));
    }
}

#[test]
fn what_gso_has_joined_is_cut_apart() {
    for peer in [IPV4, IPV6] {
        let mut ends = Ends::new("[::]:4433", 1, peer);
        for count in [2, 8, 20, 50] {
            let sent = Vec::from_iter((1..=count).map(|it| short_packet(it, if it < count { 1200 } else { 50 })));
            ends.send_with(&sent.concat(), 1200, Ecn::NotEct);
            assert!(ends.receive(0, SocketId::ESTABLISHED, count).into_iter().map(|it| it.0).eq(sent));
        }
        assert_eq!(ends.past_udp(), 80);
    }
}

#[test]
fn handshakes_fragments_other_ports_and_other_hosts_packets_are_left_to_the_kernel() {
    for (peer, elsewhere) in [(IPV4, "203.0.113.1:4433"), (IPV6, "[2001:db8:eeee::1]:4433")] {
        let mut ends = Ends::new("[::]:4433", 1, peer);
        ends.send(&[0xc3; 1200]);
        assert_eq!(ends.receive(0, SocketId::HANDSHAKE, 1)[0].0, [0xc3; 1200]);

        let plain = ends.network.router.enter(|| UdpSocket::bind(peer[0]).unwrap());
        plain.send_to(&short_packet(0, 50), elsewhere).unwrap();
        plain.send_to(&short_packet(1, 1900), ends.to).unwrap();
        assert_eq!(ends.receive(0, SocketId::ESTABLISHED, 1)[0].0, short_packet(1, 1900));

        let other = ends.network.gateway.enter(|| UdpSocket::bind("[::]:53").unwrap());
        other.set_read_timeout(Some(PATIENCE)).unwrap();
        plain.send_to(&short_packet(2, 50), (ends.to.ip(), 53)).unwrap();
        assert_eq!((other.recv(&mut [0; 99]).unwrap(), ends.past_udp()), (50, 0));
    }
}

#[test]
fn a_full_or_diverted_ring_gives_way_to_the_socket_and_keeps_the_order() {
    let mut ends = Ends::new(IPV4[1], 1, IPV4);
    // A veth pair delivers on its sender's CPU before the send returns.
    let burst = |ends: &mut Ends, count: usize| {
        let (before, sent) = (ends.past_udp(), Vec::from_iter((0..count).map(|it| short_packet(it, 1200))));
        sent.iter().for_each(|bytes| ends.send(bytes));
        assert!(ends.receive(0, SocketId::ESTABLISHED, count).into_iter().map(|it| it.0).eq(sent));
        assert!(!ends.workers[0].receive(SocketId::ESTABLISHED, &mut |_| panic!("there is more")).unwrap());
        ends.past_udp() - before
    };
    for _ in 0..3 {
        assert!((1000..2000).contains(&burst(&mut ends, 2500)));
    }
    ends.workers[0].divert_to_sockets(true);
    assert_eq!([burst(&mut ends, 10), burst(&mut ends, 10)], [0, 0]);
    ends.workers[0].divert_to_sockets(false);
    assert_eq!([burst(&mut ends, 10), burst(&mut ends, 10)], [0, 10]);
}

#[test]
fn no_packet_finds_its_worker_asleep_and_leaves_it_so() {
    let mut ends = Ends::new(IPV4[1], 1, IPV4);
    let (plain, to) = (ends.network.router.enter(|| UdpSocket::bind(IPV4[0]).unwrap()), ends.to);
    let (ask, asked) = std::sync::mpsc::channel();
    std::thread::spawn(move || asked.iter().for_each(|number| _ = plain.send_to(&short_packet(number, 50), to)));
    for number in 0..20_000 {
        ask.send(number).unwrap();
        // So that the packet meets each step on the way to sleep.
        (0..number % 500 * 20).for_each(|step| _ = std::hint::black_box(step));
        ends.receive(0, SocketId::ESTABLISHED, 1);
    }
    assert_eq!(ends.past_udp(), 20_000);
}

#[test]
fn the_program_follows_new_devices_and_addresses() {
    let mut ends = Ends::new("0.0.0.0:4433", 1, IPV4);
    ends.network.gateway.run("ip link delete gw0; ip address add 198.51.100.2 dev lo");
    ends.network.add_link(1, 1, 1);
    ends.network.route_by("gw1", 1);
    ends.to = "198.51.100.2:4433".parse().unwrap();
    let deadline = Instant::now() + PATIENCE;
    while ends.past_udp() == 0 {
        assert!(Instant::now() < deadline, "the socket still receives");
        ends.send(&short_packet(0, 50));
        ends.receive(0, SocketId::ESTABLISHED, 1);
    }
}

/// With only the capabilities that `rights` names.
pub fn command(site: &Site, rights: &str, flags: &str) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--bounding-set", &format!("-all,+net_raw,+ipc_lock,{rights}"), env!("CARGO_BIN_EXE_moorline")]);
    let common = "gateway --listen [::]:4433 --no-pin --secret-file keyring --state-dir state --metrics 127.0.0.1:0";
    command.args(common.split(' ')).args(flags.split_whitespace()).current_dir(site.path("")).stderr(Stdio::piped());
    command
}

pub fn start(site: &Site, network: &Network, flags: &str) -> Gateway {
    network.gateway.enter(|| Gateway::start(command(site, "+bpf,+net_admin", flags)))
}

pub fn lab() -> Lab {
    let (site, network) = (Site::new(), Network::new(2));
    Lab { gateway: Mutex::new(start(&site, &network, "--datapath xdp-both --workers 2")), site, network }
}

/// Echoes until a hundred in a row have passed the gateway's UDP stack by.
pub async fn await_inbox(lab: &Lab, connection: &Connection) {
    loop {
        let before = lab.network.gateway.count(BY_UDP);
        for _ in 0..100 {
            assert_echoes(connection).await;
        }
        if lab.network.gateway.count(BY_UDP) == before {
            return;
        }
    }
}

#[test]
fn a_gateway_without_the_rights_to_receive_so_does_not_start() {
    let (site, network) = (Site::new(), Network::new(1));
    for rights in ["+bpf", "+net_admin"] {
        let output =
            network.gateway.enter(|| patience::output(&mut command(&site, rights, "--datapath xdp-both --workers 1")));
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.code() == Some(1) && error.contains("CAP_BPF, CAP_NET_ADMIN"), "{error}");
    }
}

#[test]
fn a_killed_gateway_takes_no_more_packets() {
    let lab = lab();
    block_on(async {
        let (_client, connection) = lab.phone(IPV4).await;
        await_inbox(&lab, &connection).await;
    });
    lab.gateway.lock().unwrap().signal(Signal::KILL);
    lab.gateway.lock().unwrap().await_exit();
    let heir = lab.network.gateway.enter(|| UdpSocket::bind(IPV4[1]).unwrap());
    heir.set_read_timeout(Some(PATIENCE)).unwrap();
    lab.network.router.enter(|| UdpSocket::bind(IPV4[0]).unwrap().send_to(&short_packet(1, 999), IPV4[1]).unwrap());
    while heir.recv(&mut [0; 2000]).unwrap() != 999 {}
}

#[test]
fn deploys_to_and_from_it_lose_no_packet_of_a_phones() {
    let lab = std::sync::Arc::new(lab());
    block_on(async {
        let ((_four, four), (_six, six)) = (lab.phone(IPV4).await, lab.phone(IPV6).await);
        for flags in ["xdp-both --workers 3", "xdp-both --workers 1", "udp --workers 2", "xdp-both --workers 2"] {
            let (theirs, all_flags) = (lab.clone(), format!("--take-over --datapath {flags}"));
            let deploy = tokio::task::spawn_blocking(move || {
                let new = start(&theirs.site, &theirs.network, &all_flags);
                assert!(std::mem::replace(&mut *theirs.gateway.lock().unwrap(), new).await_exit().success());
            });
            let ((mut send, mut recv), mut sent) = (open(&four, &[b"E"]).await, 0);
            while !deploy.is_finished() {
                send.send_all(b"x").await.unwrap();
                tokio::time::sleep(Duration::from_millis(1)).await;
                sent += 1;
            }
            deploy.await.unwrap();
            send.finish().unwrap();
            assert_eq!(recv.recv_to_end(sent).await.unwrap(), b"x".repeat(sent));
            if flags.starts_with("xdp") {
                await_inbox(&lab, &four).await;
                await_inbox(&lab, &six).await;
            }
        }
        assert_eq!(four.stats().await.unwrap().packets_lost, 0);
    });
}

/// As a successor, it fails at the last step before the commit.
struct FailingHeir;

impl Service for FailingHeir {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        unreachable!("nobody dials")
    }

    fn on_taken_over(&self, _: &[u8]) {
        // `panic!` may print a backtrace, which takes longer than a freeze may last.
        std::panic::resume_unwind(Box::new(()));
    }
}

fn builder(site: &Site) -> ServerBuilder {
    let [chain, key] = ["cert.pem", "key.pem"].map(|name| std::fs::read(site.path(name)).unwrap());
    Server::builder(ServerTls::from_pem(&chain, &key).unwrap().build().unwrap()).workers(1).datapath(Datapath::XdpBoth)
}

/// Sends a packet, and says whether it has passed the gateway's IP layer by.
fn is_taken(network: &Network) -> bool {
    let before = network.gateway.count("IpInReceives");
    network.router.enter(|| UdpSocket::bind(IPV4[0]).unwrap().send_to(&short_packet(1, 50), IPV4[1]).unwrap());
    network.gateway.count("IpInReceives") == before
}

#[test]
fn a_host_that_does_its_own_waiting_hears_of_a_packet_in_the_inbox() {
    let (site, network, address) = (Site::new(), Network::new(1), IPV4[1].parse().unwrap());
    let (_server, mut drivers) = network.gateway.enter(|| builder(&site).serve_hosted(address, FailingHeir).unwrap());
    assert!((0..1000).any(|_| matches!(drivers[0].step(), Next::Sleep(_))));
    assert!(is_taken(&network));
    let mut watched =
        Vec::from_iter(drivers[0].sockets().map(|(_, socket)| PollFd::from_borrowed_fd(socket, PollFlags::IN)));
    assert_eq!(poll(&mut watched, Some(&PATIENCE.try_into().unwrap())), Ok(1));
}

#[test]
fn the_inbox_is_used_again_after_an_abandoned_take_over() {
    let (site, network, address) = (Site::new(), Network::new(1), IPV4[1].parse().unwrap());
    let _server = network.gateway.enter(|| builder(&site).hand_over(|_| {}).serve(address, FailingHeir).unwrap());
    let error = network.gateway.enter(|| builder(&site).take_over(true).serve(address, FailingHeir).unwrap_err());
    assert!(error.to_string().contains("panicked"), "{error}");
    let deadline = Instant::now() + PATIENCE;
    while !is_taken(&network) {
        assert!(Instant::now() < deadline, "the socket still receives");
    }
}
