use super::support::*;
use crate::*;
use socket2::{Domain, Socket, Type};
use std::sync::{Arc, Mutex};
use std::time::Duration;

fn is_refusal(error: &ConnectionError) -> bool {
    matches!(error, ConnectionError::PeerFailed(error) if error.code == Code::CONNECTION_REFUSED)
}

#[test]
fn a_drain_can_close_with_a_code_of_its_own() {
    let (server, client) = (server().serve(ANY_PORT, echo).unwrap(), client().bind(ANY_PORT).unwrap());
    let phone = Phone::connect(&client, server.local_addr());
    server.drain_with_code(200, Duration::from_secs(10), 7);
    assert!(matches!(phone.ending(), ConnectionError::PeerClosed { code: 7, .. }));
}

#[test]
fn a_second_server_cannot_have_the_address_until_the_first_is_gone() {
    let first = server().workers(2).serve(ANY_PORT, echo).unwrap();
    let address = first.local_addr();
    for rival in [address, ([0, 0, 0, 0], address.port()).into()] {
        let error = server().serve(rival, echo).unwrap_err();
        assert_eq!(error.to_string(), format!("cannot bind {rival}: the address is already in use"));
    }
    first.shut_down();
    assert_eq!(server().serve(address, echo).unwrap().local_addr(), address);
}

#[test]
fn a_server_waits_a_moment_for_a_port_that_is_about_to_be_released() {
    let (builder, holder) = (server(), std::net::UdpSocket::bind(ANY_PORT).unwrap());
    let address = holder.local_addr().unwrap();
    std::thread::spawn(move || (std::thread::sleep(Duration::from_millis(30)), drop(holder)));
    drop(builder.serve(address, echo).unwrap());
}

#[cfg(unix)]
#[test]
fn a_port_that_another_program_offers_to_share_is_in_use() {
    let other = Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
    other.set_reuse_port(true).unwrap();
    other.bind(&ANY_PORT.into()).unwrap();
    let address = other.local_addr().unwrap().as_socket().unwrap();
    assert!(matches!(server().serve(address, echo), Err(BindError::InUse(_))));
}

#[test]
fn unusable_settings_are_named() {
    let errors = [
        (server().workers(0).serve(ANY_PORT, echo).unwrap_err(), "workers"),
        (server().siblings(Default::default()).serve(ANY_PORT, echo).unwrap_err(), "siblings"),
        (client().portable_sockets(true).source_addresses(true).bind(ANY_PORT).unwrap_err(), "source address"),
        (client().config(configured(|config| config.memory_budget = 0)).bind(ANY_PORT).unwrap_err(), "memory_budget"),
    ];
    for (error, setting) in errors {
        assert!(error.to_string().contains(setting), "{error}");
    }
}

#[test]
fn a_dropped_server_tells_every_peer_first() {
    let server = server().workers(3).serve(ANY_PORT, echo).unwrap();
    let client = client().bind(ANY_PORT).unwrap();
    let phones = Phone::crowd(&client, &server, 200);
    drop(server);
    for ending in phones.iter().map(Phone::ending) {
        assert!(matches!(ending, ConnectionError::PeerClosed { .. } | ConnectionError::PeerFailed(_)), "{ending}");
    }
}

#[test]
fn a_dropped_client_tells_its_handlers_and_the_server() {
    let server = server().serve(ANY_PORT, echo).unwrap();
    let client = client().workers(2).bind(ANY_PORT).unwrap();
    let phones = Phone::crowd(&client, &server, 10);
    drop(client);
    assert!(phones.iter().all(|phone| phone.ending() == ConnectionError::EndpointStopped));
    eventually(|| server.endpoint().total(Metric::EndedByPeer) == 10);
}

#[test]
fn a_handler_can_drop_its_own_client() {
    let server = server().serve(ANY_PORT, echo).unwrap();
    let client = client().bind(ANY_PORT).unwrap();
    let phone = Phone::connect(&client, server.local_addr());
    phone.connection.run(move |_| drop(client)).unwrap();
    assert_eq!(phone.ending(), ConnectionError::EndpointStopped);
}

#[test]
fn a_stopped_server_refuses_incoming_connections_and_serves_the_rest() {
    let server = server().workers(2).serve(ANY_PORT, echo).unwrap();
    let client = client().bind(ANY_PORT).unwrap();
    let phone = Phone::connect(&client, server.local_addr());
    server.stop();
    assert!(is_refusal(&Phone::dial(&client, server.local_addr()).ending()));
    phone.expect_echo(1_000);
}

/// Fault: a socket nobody serves.
#[test]
fn a_drained_server_has_closed_everything_and_still_answers_on_every_socket() {
    let server = server().workers(4).serve(ANY_PORT, echo).unwrap();
    let client = client().bind(ANY_PORT).unwrap();
    let phones = Phone::crowd(&client, &server, 20);
    server.drain(200, Duration::from_secs(10));
    assert_eq!(server.endpoint().total(Metric::Connections), 0);
    assert!(phones.iter().all(|phone| matches!(phone.ending(), ConnectionError::PeerClosed { code: 0, .. })));
    assert!((0..40).all(|_| is_refusal(&Phone::dial(&client, server.local_addr()).ending())));
}

/// Fault: a socket nobody serves.
#[test]
fn every_phone_that_arrives_before_or_during_a_drain_gets_an_explicit_answer() {
    let server = server().workers(4).serve(ANY_PORT, echo).unwrap();
    let client = client().bind(ANY_PORT).unwrap();
    let mut phones = Vec::from_iter((0..20).map(|_| Phone::dial(&client, server.local_addr())));
    eventually(|| server.endpoint().total(Metric::HandshakesCompleted) == 20);
    std::thread::scope(|scope| {
        let drain = scope.spawn(|| server.drain(100, Duration::from_secs(10)));
        while phones.len() < 60 || (!drain.is_finished() && phones.len() < 500) {
            phones.push(Phone::dial(&client, server.local_addr()));
            std::thread::sleep(Duration::from_millis(2));
        }
    });
    let is_explicit = |error: &_| is_refusal(error) || matches!(error, ConnectionError::PeerClosed { code: 0, .. });
    let endings = Vec::from_iter(phones.iter().map(Phone::ending_confirmed_or_not));
    assert!(endings.iter().all(is_explicit) && endings.iter().any(is_refusal), "{endings:?}");
}

#[test]
fn a_shut_down_server_has_dropped_its_service() {
    let witness = Arc::new(Mutex::new(0));
    let count = witness.clone();
    let service = move |_: &mut Turn<'_>| {
        *count.lock().unwrap() += 1;
        Echo
    };
    let server = server().serve(ANY_PORT, service).unwrap();
    Phone::connect(&client().bind(ANY_PORT).unwrap(), server.local_addr());
    server.shut_down();
    assert_eq!(Arc::into_inner(witness).map(|count| count.into_inner().unwrap()), Some(1));
}
