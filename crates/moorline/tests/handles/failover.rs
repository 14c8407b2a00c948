//! Silences and failover, on real sockets.

use crate::support::*;
use moorline::{Client, ConnectionError, Refused};
use std::time::Duration;

#[tokio::test]
async fn a_silence_is_told_with_its_length_and_so_is_its_end() {
    let ends = Ends::new();
    let (phone, gateway) = ends.connect().await;
    tokio::spawn(echo(gateway));
    check_echo(&phone, 10).await;
    assert!(phone.set_keep_alive(Some(Duration::ZERO)).is_err());
    ends.loss.set_percent(100);
    phone.set_keep_alive(Some(Duration::from_millis(50))).unwrap();
    patiently(phone.silent()).await.unwrap();
    assert!((1.0..9.0).contains(&phone.silence().unwrap().as_secs_f64()));
    ends.loss.set_percent(0);
    patiently(phone.heard()).await.unwrap();
    check_echo(&phone, 10).await;
}

#[tokio::test]
async fn a_failover_follows_a_drain_to_the_next_server_and_ends_with_a_close() {
    let identity = Identity::named("localhost");
    let listen = || moorline::Server::builder(identity.server().build().unwrap()).workers(1).listen(ANY_PORT).unwrap();
    let (stopped, first, second) = (listen(), listen(), listen());
    stopped.stop();
    let client = Client::new(identity.client().build().unwrap()).unwrap();
    assert!(client.connect_any(&[], "localhost").is_err());

    let lonely = client.connect_any(&[stopped.local_addr()], "localhost").unwrap();
    until(async || lonely.last_failure().is_some()).await;
    assert_eq!(lonely.last_failure().unwrap().1.refused(), Some(Refused::Draining));
    drop(lonely);

    let failover = client.connect_any(&[&stopped, &first, &second].map(|it| it.local_addr()), "localhost").unwrap();
    let old = patiently(failover.connection()).await.unwrap();
    assert_eq!(old.remote_addr(), first.local_addr());
    patiently(first.drain(1000, Duration::from_secs(5))).await;
    let new = patiently(failover.connection()).await.unwrap();
    assert!(matches!(old.close_reason(), Some(ConnectionError::PeerClosed { code: 0, .. })));
    tokio::spawn(echo(patiently(second.accept()).await.unwrap()));
    check_echo(&new, 100_000).await;

    patiently(new.close(0, "")).await.unwrap();
    assert_eq!(patiently(failover.connection()).await.unwrap_err().last_failure, None);
    patiently(client.wait_idle()).await;
}

#[tokio::test]
async fn connections_that_end_before_they_are_taken_are_given_out_if_they_hold_data() {
    let ends = Ends::new();
    let failover = ends.client.connect_any(&[ends.listener.local_addr()], "localhost").unwrap();
    for message in [Some(b"one"), None, Some(b"two")] {
        let gateway = patiently(ends.listener.accept()).await.unwrap();
        if let Some(message) = message {
            gateway.open_uni().await.unwrap().send_last(&message[..]).await.unwrap();
        }
        patiently(gateway.close(0, "")).await.unwrap();
    }
    let _gateway = patiently(ends.listener.accept()).await.unwrap();
    for message in [b"one", b"two"] {
        let phone = patiently(failover.connection()).await.unwrap();
        assert_eq!(phone.try_accept_uni().unwrap().unwrap().recv_to_end(3).await.unwrap(), message);
    }
    assert_eq!(patiently(failover.connection()).await.unwrap().close_reason(), None);
}

#[tokio::test]
async fn a_failover_whose_connections_nobody_takes_ends_and_loses_nothing() {
    let (ends, mut config) = (Ends::new(), moorline::FailoverConfig::default());
    (config.backoff_min, config.backoff_max) = (Duration::from_millis(1), Duration::from_millis(1));
    let dials = ends.client.dials(&[ends.listener.local_addr()], "localhost");
    let failover = ends.client.connect_any_with(dials, config).unwrap();
    for _ in 0..64 {
        let gateway = patiently(ends.listener.accept()).await.unwrap();
        gateway.open_uni().await.unwrap().send_last(&b"x"[..]).await.unwrap();
        patiently(gateway.close(0, "")).await.unwrap();
    }
    patiently(ends.client.wait_idle()).await;
    for _ in 0..64 {
        assert!(failover.try_connection().unwrap().unwrap().try_accept_uni().unwrap().is_some());
    }
    assert!(matches!(patiently(failover.connection()).await.unwrap_err().cause, ConnectionError::Closed { .. }));
}

#[tokio::test]
async fn a_failover_does_not_blame_its_end_on_a_dial_from_an_earlier_silence() {
    let ends = Ends::new();
    let failover = ends.client.connect_any(&[ends.listener.local_addr()], "localhost").unwrap();
    let phone = patiently(failover.connection()).await.unwrap();
    let _gateway = patiently(ends.listener.accept()).await.unwrap();
    ends.listener.stop();
    ends.loss.set_percent(100);
    phone.set_keep_alive(Some(Duration::from_millis(50))).unwrap();
    until(async || failover.last_failure().is_some()).await;
    ends.loss.set_percent(0);
    patiently(phone.heard()).await.unwrap();
    patiently(phone.close(0, "")).await.unwrap();
    let ended = patiently(failover.connection()).await.unwrap_err();
    assert_eq!((ended.last_failure, ended.cause), (None, ConnectionError::Closed { delivered: true }));
}

#[tokio::test]
async fn a_failover_to_a_name_comes_back_from_a_new_port_and_then_follows_a_supplied_socket() {
    let identity = Identity::named("game.test");
    let listener = moorline::Server::builder(identity.server().build().unwrap()).workers(1).listen(ANY_PORT).unwrap();
    let address = listener.local_addr();
    let resolver = move |lookup: moorline::Lookup| {
        let addresses = Vec::from_iter((*lookup.host == *"game.test").then_some(address));
        lookup.answer(Ok(addresses));
    };
    let client = Client::builder(identity.client().build().unwrap()).resolver(resolver).bind(ANY_PORT).unwrap();
    let failover = client.connect_any_host(&[("missing.test", 443), ("game.test", 443)]).unwrap();
    assert!(patiently(failover.dial_failure()).await.unwrap().error.to_string().contains("missing.test"));
    let next = async || (patiently(failover.connection()).await.unwrap(), patiently(listener.accept()).await.unwrap());
    let (_first, gateway) = next().await;
    assert_eq!(gateway.remote_addr(), client.local_addr());
    gateway.abort(0, "");

    let (phone, gateway) = next().await;
    assert_ne!(gateway.remote_addr(), client.local_addr());
    tokio::spawn(echo(gateway.clone()));
    check_echo(&phone, 100_000).await;
    client.rebind_to(std::net::UdpSocket::bind(ANY_PORT).unwrap()).unwrap();
    assert_eq!(patiently(gateway.path_changed()).await.unwrap().remote, client.local_addr());
    check_echo(&phone, 100_000).await;
    gateway.abort(0, "");
    assert_eq!(next().await.1.remote_addr(), client.local_addr());
}
