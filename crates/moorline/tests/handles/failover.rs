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
