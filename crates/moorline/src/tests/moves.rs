//! Moves between servers on real sockets and threads. The simulator has the faults.

use super::faulty::Faults;
use super::site::{Site, keyring};
use super::support::*;
use crate::*;
use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::Duration;

/// An echo that asks for the wanted gateway whenever it has data.
#[derive(Clone)]
struct Roamer(Arc<AtomicU16>);

impl Service for Roamer {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(self.clone())
    }

    fn restore(&self, connection: &mut Turn<'_>, _: &[u8]) -> Option<Box<dyn Handler>> {
        Some(self.accept(connection))
    }
}

impl Handler for Roamer {
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        connection.move_to_gateway(self.0.load(Relaxed));
        Echo.on_data(connection, stream, data, fin)
    }

    fn save(&self, _: &mut Vec<u8>) -> bool {
        true
    }
}

/// Gives one client's datagrams to the server on `port`, and all servers' to the client, until `port` is 0.
pub(super) fn balance(list: &HashMap<u16, SocketAddr>, port: Arc<AtomicU16>) -> SocketAddr {
    let (socket, servers) = (UdpSocket::bind(ANY_PORT).unwrap(), Vec::from_iter(list.values().copied()));
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let address = socket.local_addr().unwrap();
    std::thread::spawn(move || {
        let (mut buffer, mut client) = ([0; 2048], address);
        while let port @ 1.. = port.load(Relaxed) {
            let Ok((len, from)) = socket.recv_from(&mut buffer) else { continue };
            let is_reply = servers.contains(&from);
            client = if is_reply { client } else { from };
            _ = socket.send_to(&buffer[..len], if is_reply { client } else { (Ipv4Addr::LOCALHOST, port).into() });
        }
    });
    address
}

fn serve(site: &Site, id: u16, wanted: &Arc<AtomicU16>) -> Server {
    site.sharing(id).workers(2).serve(site.wildcard(id), Roamer(wanted.clone())).unwrap()
}

/// Returns the wanted gateway too.
fn cluster() -> (Site, Arc<AtomicU16>, [Server; 3]) {
    let (site, wanted) = (Site::new(3), Arc::new(AtomicU16::new(0)));
    let servers = [0, 1, 2].map(|id| serve(&site, id, &wanted));
    site.found(&servers.each_ref().map(Server::health));
    (site, wanted, servers)
}

#[test]
fn a_connection_is_not_sent_to_a_process_that_has_drained() {
    let (site, wanted, servers) = cluster();
    let list = &site.list;
    let (client, port) = (client().bind(ANY_PORT).unwrap(), Arc::new(AtomicU16::new(list[&0].port())));
    let phone = Phone::connect(&client, balance(list, port.clone()));
    let move_to = |gateway: u16, target: &Server| {
        let before = target.endpoint().total(Metric::ClusterMovesAdopted);
        wanted.store(gateway, Relaxed);
        eventually(|| {
            phone.expect_echo(1_000);
            target.endpoint().total(Metric::ClusterMovesAdopted) > before
        });
    };
    // Now the link is up, and has a pass.
    move_to(1, &servers[1]);
    move_to(0, &servers[0]);
    move_to(1, &servers[1]);

    // It may exit at any time from then on.
    servers[0].drain(1, Duration::from_secs(30));
    let sent = servers[1].endpoint().total(Metric::ClusterMovesSent);
    wanted.store(0, Relaxed);
    (0..20).for_each(|_| phone.expect_echo(1_000));
    assert_eq!(servers[1].endpoint().total(Metric::ClusterMovesSent), sent);
    port.store(0, Relaxed);
}

#[test]
fn a_connection_goes_to_and_fro_and_outlives_the_server_that_accepted_it() {
    let (site, wanted, servers) = cluster();
    let list = &site.list;
    let (client, port) = (client().bind(ANY_PORT).unwrap(), Arc::new(AtomicU16::new(list[&0].port())));
    let phone = Phone::connect(&client, balance(list, port.clone()));

    for gateway in [1, 2, 0, 2, 1, 0, 1] {
        let adopted = || servers[usize::from(gateway)].endpoint().total(Metric::ClusterMovesAdopted);
        let before = adopted();
        wanted.store(gateway, Relaxed);
        eventually(|| {
            phone.expect_echo(100_000);
            adopted() > before
        });
    }
    port.store(list[&1].port(), Relaxed);
    eventually(|| servers[0].endpoint().connections() == 0);
    let [first, _second, _third] = servers;
    first.shut_down();
    phone.expect_echo(100_000);
    port.store(0, Relaxed);
}

#[test]
fn shared_addresses_need_a_cluster() {
    let error = server().shared_addresses([ANY_PORT.ip()]).socket_options(ANY_PORT).map(drop).unwrap_err();
    assert!(error.to_string().contains("shared addresses need a cluster"), "{error}");
}

/// `come_back` starts the next server, from its builder, its address and its state directory.
fn move_and_leave_the_cluster(
    come_back: impl FnOnce(&dyn Fn() -> ServerBuilder, SocketAddr, &std::path::Path) -> Server,
) {
    let (site, _, [source, _others @ ..]) = cluster();
    let (list, address) = (&site.list, site.wildcard(0));
    let (mut client, signal, port) = (client(), Faults::default(), Arc::new(AtomicU16::new(address.port())));
    client.settings.decorate = signal.decorator();
    let client = client.bind(ANY_PORT).unwrap();
    let phone = Phone::connect(&client, balance(list, port.clone()));
    phone.expect_echo(10);

    // It has no signal, and so keeps the IDs of its source.
    signal.change(|plan| plan.black_hole = true);
    source.evacuate(100, Duration::from_secs(60));
    drop(source);
    let next = come_back(&|| site.lone(0).workers(1).siblings(list.clone()), address, &site.state_dir(0));
    signal.change(|plan| plan.black_hole = false);
    let echo = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| phone.expect_echo(10)));
    port.store(0, Relaxed);
    assert_eq!(next.endpoint().total(Metric::ResetsSent), 0, "it has reset a live connection");
    echo.unwrap();
}

#[test]
fn a_server_that_comes_back_without_its_cluster_does_not_reset_a_connection_that_has_moved() {
    move_and_leave_the_cluster(|next, address, _| next().serve(address, echo).unwrap());
}

#[test]
fn nor_does_one_that_listens_on_another_address() {
    move_and_leave_the_cluster(|next, address, _| {
        next().serve((Ipv4Addr::LOCALHOST, address.port()).into(), echo).unwrap()
    });
}

#[test]
fn nor_does_one_whose_disk_had_no_room_for_a_byte() {
    move_and_leave_the_cluster(|next, address, state| {
        state.read_dir().unwrap().for_each(|entry| std::fs::write(entry.unwrap().path(), "").unwrap());
        next().serve(address, echo).unwrap()
    });
}

#[test]
fn nor_do_its_successors() {
    move_and_leave_the_cluster(|next, address, _| {
        let [.., last] = [(); 3].map(|()| next().take_over(true).hand_over(|_| {}).serve(address, echo).unwrap());
        last
    });
}

#[test]
fn nor_does_one_that_has_lost_its_state_directory() {
    move_and_leave_the_cluster(|next, address, _| next().restart_hints(false).serve(address, echo).unwrap());
}

#[test]
fn a_silent_phone_outlives_an_evacuation_and_its_sources_restart() {
    let (site, wanted, [source, others @ ..]) = cluster();
    let list = &site.list;
    let (mut client, signal, port) = (client(), Faults::default(), Arc::new(AtomicU16::new(list[&0].port())));
    client.settings.decorate = signal.decorator();
    let client = client.bind(ANY_PORT).unwrap();
    let phone = Phone::connect(&client, balance(list, port.clone()));
    phone.expect_echo(10);

    signal.change(|plan| plan.black_hole = true);
    source.evacuate(100, Duration::from_secs(60));
    assert_eq!(others.iter().map(|it| it.endpoint().total(Metric::ClusterMovesAdopted)).sum::<u64>(), 1);
    drop(source);
    let next = serve(&site, 0, &wanted);
    // It resets an ID that nobody has, so its inquiry is over.
    let keys = moorline_core::keys::FleetKeys::new(&keyring(), &moorline_core::keys::Identity::Numbered(0));
    let dead = [&[0x40], &keys.mint(0, 1, 1, &mut 0, &next.endpoint().steering(), 0).id[..], &[0; 40]].concat();
    let stranger = UdpSocket::bind(ANY_PORT).unwrap();
    eventually(|| stranger.send_to(&dead, list[&0]).is_ok() && next.endpoint().total(Metric::ResetsSent) > 0);
    signal.change(|plan| plan.black_hole = false);
    phone.expect_echo(10);
    port.store(0, Relaxed);
}
