use super::faulty::Faults;
use super::support::*;
use crate::*;
use std::io::ErrorKind;
use std::net::UdpSocket;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const HALF_SECOND: Duration = Duration::from_millis(500);
/// A worker that spins makes hundreds of thousands in half a second.
const CALLS_MAX: u64 = 1_000;

fn faulty_server(config: EndpointConfig) -> (Server, Faults) {
    let (mut builder, faults) = (server().config(config), Faults::default());
    builder.settings.decorate = faults.decorator();
    (builder.serve(ANY_PORT, echo).unwrap(), faults)
}

fn faulty_client(mut builder: ClientBuilder) -> (Client, Faults) {
    let faults = Faults::default();
    builder.settings.decorate = faults.decorator();
    (builder.bind(ANY_PORT).unwrap(), faults)
}

#[test]
fn an_idle_server_sleeps() {
    let (server, faults) = faulty_server(EndpointConfig::default());
    let client = client().bind(ANY_PORT).unwrap();
    Phone::crowd(&client, &server, 20).iter().for_each(|phone| phone.expect_echo(10));
    eventually(|| faults.calls_during(HALF_SECOND) < 100);
}

/// Fault: a deadline that cannot be served.
#[test]
fn a_blocked_socket_is_not_spun_on_and_sending_resumes_with_it() {
    let (server, faults) = faulty_server(EndpointConfig::default());
    let client = client().auto_rebind(false).bind(ANY_PORT).unwrap();
    let phone = Phone::connect(&client, server.local_addr());
    faults.change(|plan| plan.blocked = true);
    phone.ask(5_000);
    assert!(faults.calls_during(HALF_SECOND) < CALLS_MAX);
    faults.change(|plan| plan.blocked = false);
    phone.expect_reply(5_000);
    assert_eq!(server.endpoint().total(Metric::SocketErrors), 0);
}

/// Fault: a deadline that cannot be served.
#[test]
fn the_idle_timer_runs_while_the_socket_is_blocked() {
    let (server, servers_faults) = faulty_server(EndpointConfig::default());
    let (client, faults) =
        faulty_client(client().config(configured(|config| config.transport.idle_timeout = HALF_SECOND)));
    let phone = Phone::connect(&client, server.local_addr());
    // The server's own timeout, which it announces, must not stand in for the client's.
    servers_faults.change(|plan| plan.black_hole = true);
    faults.change(|plan| plan.blocked = true);
    phone.ask(10);
    assert_eq!(phone.ending(), ConnectionError::TimedOut);
}

/// Fault: offload advertised but refused.
#[cfg(target_os = "linux")]
#[test]
fn a_refused_option_is_given_up_once_with_nothing_lost() {
    let is_gso_batch: fn(&Transmit<'_>) -> bool = |transmit| transmit.datagrams().count() > 1;
    let is_marked: fn(&Transmit<'_>) -> bool = |transmit| transmit.ecn != Ecn::NotEct;
    for (is_refused, code) in [(is_gso_batch, libc::EIO), (is_gso_batch, libc::EINVAL), (is_marked, libc::EINVAL)] {
        let config = configured(|config| config.transport.ecn = true);
        let (server, faults) = faulty_server(config.clone());
        let client = client().config(config).bind(ANY_PORT).unwrap();
        let phone = Phone::connect(&client, server.local_addr());
        let refusal = move || std::io::Error::from_raw_os_error(code);
        faults.change(|plan| plan.send = Some(Box::new(move |transmit| is_refused(transmit).then(refusal))));
        (0..3).for_each(|_| phone.expect_echo(60_000));
        let total = |metric| server.endpoint().total(metric);
        assert_eq!([Metric::OffloadFallbacks, Metric::SocketErrors].map(total), [1, 1]);
    }
}

/// Fault: passing send errors.
#[test]
fn a_destination_that_always_fails_hurts_only_its_own_connection() {
    for kind in [ErrorKind::HostUnreachable, ErrorKind::PermissionDenied, ErrorKind::InvalidInput] {
        let (server, faults) = faulty_server(EndpointConfig::default());
        let impatient =
            client().auto_rebind(false).config(configured(|config| config.transport.idle_timeout = HALF_SECOND));
        let (cut_off, reachable) = (impatient.bind(ANY_PORT).unwrap(), client().bind(ANY_PORT).unwrap());
        let (others, victim) = (Phone::crowd(&reachable, &server, 4), Phone::connect(&cut_off, server.local_addr()));
        let address = cut_off.local_addr();
        faults.change(|plan| {
            plan.send = Some(Box::new(move |transmit| (transmit.route.remote == address).then(|| kind.into())));
        });
        victim.ask(20_000);
        others.iter().for_each(|phone| phone.ask(20_000));
        others.iter().for_each(|phone| phone.expect_reply(20_000));
        assert_eq!(victim.ending(), ConnectionError::TimedOut);
        assert!(server.endpoint().total(Metric::SocketErrors) > 0);
        assert_eq!(server.endpoint().total(Metric::OffloadFallbacks), 0);
    }
}

/// Fault: passing send errors.
#[test]
fn sends_that_fail_for_a_while_are_lost_packets() {
    let (server, faults) = faulty_server(EndpointConfig::default());
    let client = client().bind(ANY_PORT).unwrap();
    let phone = Phone::connect(&client, server.local_addr());
    faults.change(|plan| plan.send = Some(Box::new(|_| Some(ErrorKind::NetworkUnreachable.into()))));
    phone.ask(5_000);
    assert!(faults.calls_during(HALF_SECOND) < CALLS_MAX);
    faults.change(|plan| plan.send = None);
    phone.expect_reply(5_000);
}

/// Fault: ICMP surfacing on a shared socket (RFC 9000 14.2.1).
#[test]
fn an_error_left_by_icmp_costs_no_packet() {
    let (server, faults) = faulty_server(EndpointConfig::default());
    let client = client().bind(ANY_PORT).unwrap();
    let phone = Phone::connect(&client, server.local_addr());
    let mut pending = Some(ErrorKind::ConnectionRefused.into());
    faults.change(|plan| {
        plan.receive = vec![ErrorKind::ConnectionRefused, ErrorKind::ConnectionReset];
        plan.send = Some(Box::new(move |_| pending.take()));
    });
    (0..5).for_each(|_| phone.expect_echo(100));
    assert_eq!([Metric::SocketErrors, Metric::PacketsLost].map(|metric| server.endpoint().total(metric)), [3, 0]);
}

/// Fault: ICMP surfacing on a shared socket (RFC 9000 14.2.1).
#[cfg(unix)]
#[test]
fn errors_about_a_vanished_phone_and_its_narrow_path_cost_its_neighbour_nothing() {
    let too_big = || std::io::Error::from(rustix::io::Errno::MSGSIZE);
    let (mut builder, faults, ends) = (server(), Faults::default(), Arc::new(Mutex::new(Vec::new())));
    builder.settings.decorate = faults.decorator();
    let accepted = ends.clone();
    let accept = move |turn: &mut Turn<'_>| {
        accepted.lock().unwrap().push(turn.handle());
        Echo
    };
    let server = builder.serve(ANY_PORT, accept).unwrap();
    let ((gone, gone_faults), client) = (faulty_client(client().auto_rebind(false)), client().bind(ANY_PORT).unwrap());
    let (vanishing, neighbour) =
        (Phone::connect(&gone, server.local_addr()), Phone::connect(&client, server.local_addr()));
    // Its path claims to carry less than QUIC's minimum, and each refusal also surfaces on the next call.
    let (gone_port, mut is_pending) = (gone.local_addr().port(), false);
    faults.change(|plan| {
        plan.receive = vec![too_big().kind(), ErrorKind::ConnectionRefused];
        plan.send = Some(Box::new(move |transmit| {
            let is_for_gone = transmit.route.remote.port() == gone_port;
            let fails = is_for_gone || is_pending;
            is_pending = is_for_gone;
            fails.then(too_big)
        }));
    });
    vanishing.ask(20_000);
    eventually(|| server.endpoint().total(Metric::SocketErrors) > 2);
    gone_faults.change(|plan| plan.black_hole = true);

    (0..20).for_each(|_| neighbour.expect_echo(5_000));

    assert_eq!(server.endpoint().total(Metric::OffloadFallbacks), 0);
    let (sender, stats) = std::sync::mpsc::channel();
    for end in ends.lock().unwrap().iter() {
        let sender = sender.clone();
        end.run(move |turn| sender.send((turn.route().remote.port(), turn.stats())).unwrap()).unwrap();
        let (port, stats) = stats.recv().unwrap();
        assert!(stats.datagram_size >= 1200 && (port == gone_port || stats.packets_lost == 0), "{stats:?}");
    }
}

/// Fault: a socket that is never empty.
#[test]
fn a_socket_that_is_never_empty_starves_neither_streams_nor_handshakes() {
    let (server, faults) = faulty_server(EndpointConfig::default());
    let source = UdpSocket::bind(ANY_PORT).unwrap();
    faults.change(|plan| plan.junk_from = Some(source.local_addr().unwrap().into()));
    let client = client().bind(ANY_PORT).unwrap();
    Phone::crowd(&client, &server, 3).iter().for_each(|phone| phone.expect_echo(50_000));
    assert!(server.endpoint().total(Metric::DroppedUnroutable) > 1_000);
}

/// Fault: socket dead after resume.
#[test]
fn a_dead_socket_is_reported_and_a_later_rebind_carries_the_connection_on() {
    let server = server().serve(ANY_PORT, echo).unwrap();
    let (client, faults) = faulty_client(client().auto_rebind(false));
    let phone = Phone::connect(&client, server.local_addr());
    faults.change(|plan| plan.dead = Some(ErrorKind::BrokenPipe));
    phone.ask(100);
    eventually(|| client.socket_error() == Some(ErrorKind::BrokenPipe));
    assert!(faults.calls_during(HALF_SECOND) < CALLS_MAX);
    assert_eq!(client.rebind(server.local_addr()).unwrap_err().kind(), ErrorKind::AddrInUse);
    client.rebind(ANY_PORT).unwrap();
    phone.expect_reply(100);
    eventually(|| client.socket_error().is_none());
}

#[test]
fn a_client_leaves_a_socket_that_fails_or_goes_nowhere() {
    for fails in [true, false] {
        let server = server().serve(ANY_PORT, echo).unwrap();
        let (client, faults) = faulty_client(client());
        let (phone, first_address) = (Phone::connect(&client, server.local_addr()), client.local_addr());
        faults.change(|plan| (plan.dead, plan.black_hole) = (fails.then_some(ErrorKind::NotConnected), !fails));
        phone.expect_echo(100);
        assert_ne!(client.local_addr(), first_address);
    }
}

#[test]
fn a_sibling_whose_envelopes_fill_a_socket_holds_up_no_phone() {
    let dead = UdpSocket::bind(ANY_PORT).unwrap();
    let dead_address = dead.local_addr().unwrap();
    let member = |number| server().keyring(Keyring::single([9; 32])).restart_hints(false).gateway_id(number);
    let (mut builder, faults) = (member(1).siblings([(2, dead_address)].into()), Faults::default());
    builder.settings.decorate = faults.decorator();
    let (healthy, sibling) = (builder.serve(ANY_PORT, echo).unwrap(), member(2).serve(ANY_PORT, echo).unwrap());
    let is_for_dead = move |transmit: &Transmit<'_>| transmit.route.remote == dead_address;
    faults.change(|plan| plan.send = Some(Box::new(move |it| is_for_dead(it).then(|| ErrorKind::WouldBlock.into()))));

    // A balancer sends copies of the sibling's phone's packets to the healthy gateway.
    struct Misroute(Route);
    impl Link for Misroute {
        fn carry(&mut self, _: Instant, way: Way, route: Route, bytes: &[u8], pass: &mut dyn FnMut(Way, Route, &[u8])) {
            pass(way, route, bytes);
            if way == Way::Out && bytes[0] < 0x80 {
                pass(way, self.0, bytes);
            }
        }

        fn release(&mut self, _: Instant, _: &mut dyn FnMut(Way, Route, &[u8])) -> Instant {
            Instant::NEVER
        }
    }
    let route = healthy.local_addr().into();
    let misrouted = client().link(move |_| Box::new(Misroute(route))).bind(ANY_PORT).unwrap();
    Phone::connect(&misrouted, sibling.local_addr()).expect_echo(10);
    eventually(|| healthy.endpoint().total(Metric::Forwarded) > 0);

    Phone::connect(&client().bind(ANY_PORT).unwrap(), healthy.local_addr()).expect_echo(5_000);
    assert_eq!(dead.recv_from(&mut [0; 2000]).unwrap().1.ip(), healthy.local_addr().ip());
}

#[test]
fn the_size_of_the_socket_buffer_is_a_metric() {
    for portable in [false, true] {
        let server = server().portable_sockets(portable).serve(ANY_PORT, echo).unwrap();
        eventually(|| server.endpoint().total(Metric::SocketBufferBytes) >= 4096);
    }
}
