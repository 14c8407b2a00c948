use super::support::*;
use crate::*;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

#[test]
fn echoes_come_back_on_either_back_end_with_any_number_of_workers() {
    for (portable, workers) in [(false, 1), (false, 3), (true, 1), (true, 3)] {
        let server = server().portable_sockets(portable).workers(workers).serve(ANY_PORT, echo).unwrap();
        let client = client().portable_sockets(portable).workers(workers).bind(ANY_PORT).unwrap();
        let phones = Phone::crowd(&client, &server, 24);
        for (index, phone) in phones.iter().enumerate() {
            phone.ask(index * 10_000);
        }
        phones.iter().enumerate().for_each(|(index, phone)| phone.expect_reply(index * 10_000));
    }
}

#[test]
fn a_portable_server_serves_connections_that_move_to_its_other_workers() {
    let mover = |connection: &mut Turn<'_>| {
        connection.move_to(1);
        Echo
    };
    let server = server().portable_sockets(true).workers(2).serve(ANY_PORT, mover).unwrap();
    let client = client().bind(ANY_PORT).unwrap();
    let phone = Phone::connect(&client, server.local_addr());
    eventually(|| server.endpoint().total(Metric::PartitionMoves) == 1);
    phone.expect_echo(100_000);
}

/// Fault: dual stack (RFC 9000 14).
#[test]
fn a_dual_stack_server_and_client_talk_over_both_families_without_migrating() {
    for portable in [false, true] {
        let server = server().portable_sockets(portable).serve("[::]:0".parse().unwrap(), echo).unwrap();
        let client = Client::new(client_tls()).unwrap();
        for host in ["127.0.0.1", "::1"] {
            Phone::connect(&client, SocketAddr::new(host.parse().unwrap(), server.local_addr().port()))
                .expect_echo(9_000);
        }
        assert_eq!([server.endpoint(), client.endpoint()].map(|end| end.total(Metric::PathChanges)), [0, 0]);
    }
}

#[test]
fn a_mapped_or_wildcard_address_can_be_dialled() {
    let server = server().serve("0.0.0.0:0".parse().unwrap(), echo).unwrap();
    let client = Client::new(client_tls()).unwrap();
    for host in ["::ffff:127.0.0.1", "0.0.0.0"] {
        client.dial(SocketAddr::new(host.parse().unwrap(), server.local_addr().port()), "localhost", Echo).unwrap();
        Phone::connect(&client, SocketAddr::new(host.parse().unwrap(), server.local_addr().port()));
    }
    eventually(|| server.endpoint().total(Metric::HandshakesCompleted) == 4);
}

/// Fault: scaling without breaking migration (RFC 9000 5.2).
#[test]
fn connections_survive_rebinds_and_still_reach_their_own_worker() {
    for portable in [false, true] {
        let config = configured(|config| config.balance_load = false);
        let server = server().workers(4).config(config).serve(ANY_PORT, echo).unwrap();
        let client = client().portable_sockets(portable).workers(2).bind(ANY_PORT).unwrap();
        let phones = Phone::crowd(&client, &server, 32);
        for round in 1..=3 {
            phones.iter().for_each(|phone| phone.expect_echo(10));
            phones.iter().for_each(|phone| phone.ask(3_000));
            client.rebind(ANY_PORT).unwrap();
            phones.iter().for_each(|phone| phone.expect_reply(3_000));
            eventually(|| server.endpoint().total(Metric::PathChanges) >= round * 32);
        }
        assert_eq!(server.endpoint().total(Metric::Misrouted), 0);
    }
}

/// Fault: scaling without breaking migration (RFC 9000 5.2).
#[test]
fn on_any_number_of_workers_all_share_the_load_and_packets_on_the_wrong_one_reach_their_owner() {
    for workers in [1, 2, 4] {
        let config = configured(|config| (config.balance_load, config.shuffle_per_s) = (false, 2_000));
        let server = server().workers(workers).config(config).serve(ANY_PORT, echo).unwrap();
        let (client, endpoint) = (client().bind(ANY_PORT).unwrap(), server.endpoint());
        let phones = Phone::crowd(&client, &server, 64);
        let mut rounds = 0;
        // Steering follows the ID, so it takes a move to make the kernel pick another worker's socket.
        eventually(|| {
            phones.iter().for_each(|phone| phone.ask(3_000));
            client.rebind(ANY_PORT).unwrap();
            phones.iter().for_each(|phone| phone.expect_reply(3_000));
            rounds += 1;
            rounds >= 3 && (workers == 1 || !cfg!(target_os = "linux") || endpoint.total(Metric::Misrouted) > 0)
        });
        let sent = |worker| endpoint.metrics(worker).get(Metric::DatagramsSent);
        assert!((0..workers).all(|worker| sent(worker) > endpoint.total(Metric::DatagramsSent) / workers as u64 / 4));
    }
}

#[cfg(target_os = "linux")]
mod linux {
    use super::*;
    use crate::sys::Cpus;
    use std::sync::mpsc::channel;

    /// Fault: several local addresses (RFC 9000 9).
    #[test]
    fn each_reply_leaves_from_the_address_dialled_to_the_source_chosen() {
        for wildcard in ["0.0.0.0:0", "[::]:0"] {
            let (sender, routes) = channel();
            let service = move |connection: &mut Turn<'_>| {
                sender.send(connection.route()).unwrap();
                Echo
            };
            let server = server().serve(wildcard.parse().unwrap(), service).unwrap();
            let client = client().source_addresses(true).bind(wildcard.parse().unwrap()).unwrap();
            for (from, to) in [([127, 0, 1, 2], [127, 0, 0, 2]), ([127, 0, 1, 3], [127, 0, 0, 3])] {
                let route = Route { remote: (to, server.local_addr().port()).into(), local: Some(from.into()) };
                Phone::connect(&client, route).expect_echo(5_000);
                let seen = Route { remote: (from, client.local_addr().port()).into(), local: Some(to.into()) };
                assert_eq!(routes.recv().unwrap(), seen);
            }
        }
    }

    #[test]
    fn a_worker_is_not_pinned_by_default_to_one_of_several_cpus_that_it_shares() {
        let (sender, placements) = channel();
        let service = move |_: &mut Turn<'_>| {
            sender.send(Cpus::allowed()).unwrap();
            Echo
        };
        let server = server().workers(1).pin_to_own_cpus().serve(ANY_PORT, service).unwrap();
        Phone::connect(&client().bind(ANY_PORT).unwrap(), server.local_addr());
        assert_eq!(placements.recv().unwrap(), Cpus::allowed());
        assert!(Cpus::allowed().for_worker(0).are_filled_by(1));
    }

    #[test]
    fn a_name_that_any_user_can_take_does_not_keep_a_server_from_starting() {
        use std::os::{linux::net::SocketAddrExt, unix::net};
        let address = server().serve(ANY_PORT, echo).unwrap().local_addr();
        let name = net::SocketAddr::from_abstract_name(format!("moorline/{address}")).unwrap();
        let _squatter = net::UnixDatagram::bind_addr(&name).unwrap();
        eventually(|| server().serve(address, echo).is_ok());
    }

    #[test]
    fn pinned_workers_take_the_allowed_cpus_in_order() {
        let (sender, placements) = channel();
        let service = move |connection: &mut Turn<'_>| {
            sender.send((connection.partition(), Cpus::allowed())).unwrap();
            Echo
        };
        let server = server().workers(3).pin(true).serve(ANY_PORT, service).unwrap();
        let client = client().bind(ANY_PORT).unwrap();
        Phone::crowd(&client, &server, 12).iter().for_each(|phone| phone.expect_echo(1));
        for (worker, cpus) in placements.iter().take(12) {
            assert_eq!(cpus, Cpus::allowed().for_worker(worker));
        }
    }
}

/// In the turn after each arrival it reports how much it has read, and holds its worker until it is released.
struct Staller {
    read: usize,
    work: Duration,
    reports: Sender<usize>,
    releases: Receiver<()>,
}

impl Handler for Staller {
    fn on_datagram(&mut self, connection: &mut Turn<'_>, _: &[u8]) {
        self.read += 1;
        std::thread::sleep(self.work);
        connection.set_timer(Some(connection.now()));
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }

    fn on_timer(&mut self, _: &mut Turn<'_>) {
        _ = (self.reports.send(self.read), self.releases.recv());
    }
}

/// How many of 150 datagrams, each of which takes `work`, a stalled worker reads before it next gives a turn.
fn read_after_a_stall(work: Duration) -> usize {
    let ((reports, reported), (release, releases)) = (channel(), channel());
    let staller = Mutex::new(Some(Staller { read: 0, work, reports, releases }));
    let server = server().serve(ANY_PORT, move |_: &mut Turn<'_>| staller.lock().unwrap().take().unwrap()).unwrap();
    // Dropped before the server, whose worker it would otherwise hold.
    let release = release;
    let client = client().bind(ANY_PORT).unwrap();
    let phone = Phone::connect(&client, server.local_addr());
    let send_alone = || {
        let sent = || client.endpoint().total(Metric::DatagramsSent);
        let before = sent();
        phone.connection.send_datagram(vec![0].into()).unwrap();
        eventually(|| sent() > before);
    };
    send_alone();
    assert_eq!(reported.recv(), Ok(1));
    (0..150).for_each(|_| send_alone());
    std::thread::sleep(Duration::from_millis(300));
    release.send(()).unwrap();
    reported.recv().unwrap() - 1
}

#[test]
fn a_worker_that_was_stalled_reads_all_that_waits_before_it_answers_any() {
    assert_eq!(read_after_a_stall(Duration::ZERO), 150);
}

#[test]
fn a_worker_that_was_stalled_does_not_stall_again_on_what_waits() {
    assert!(read_after_a_stall(Duration::from_millis(5)) <= moorline_core::driver::BATCH);
}
