//! What must not stay behind once its user is done with it.

use crate::support::*;
use moorline::{Client, ConnectionError, EndpointConfig, Metric, Server};
use std::sync::mpsc;
use std::task::Poll;
use std::time::Duration;

#[tokio::test]
async fn bytes_that_were_read_leave_the_memory_budget() {
    let (identity, mut config) = (Identity::named("localhost"), EndpointConfig::default());
    config.memory_budget = 1 << 20;
    let listener = Server::builder(identity.server().build().unwrap()).workers(1).config(config).listen(ANY_PORT);
    let (listener, client) = (listener.unwrap(), Client::new(identity.client().build().unwrap()).unwrap());
    let mut kept = Vec::new();
    for _ in 0..200 {
        let phone = patiently(client.connect(listener.local_addr(), "localhost")).await.unwrap();
        let gateway = patiently(listener.accept()).await.unwrap();
        for stream in 0..8 {
            let mut send = phone.open_uni().await.unwrap();
            send.send_all(&[1; 500]).await.unwrap();
            let mut recv = patiently(gateway.accept_uni()).await.unwrap();
            assert_eq!(patiently(recv.recv()).await.unwrap().unwrap().len(), 500);
            // Half of the second messages find their reader waiting.
            assert!(stream % 2 == 0 || poll_once(&mut Box::pin(recv.recv())).is_pending());
            send.send_all(&[2; 500]).await.unwrap();
            assert_eq!(patiently(recv.recv()).await.unwrap().unwrap().len(), 500);
            kept.push((send, recv));
        }
    }
    until(async || listener.endpoint().total(Metric::HeldBytes) == 0).await;
}

#[test]
fn another_executor_can_block_on_the_handles_inside_a_tokio_task() {
    let (done, finished) = mpsc::channel();
    let talk = async move {
        let ends = Ends::new();
        let client = pollster::block_on(ends.client.connect(ends.listener.local_addr(), "localhost")).unwrap();
        let server = pollster::block_on(ends.listener.accept()).unwrap();
        for _ in 0..300 {
            let mut send = pollster::block_on(client.open_uni()).unwrap();
            pollster::block_on(send.send_all(b"x")).unwrap();
            pollster::block_on(send.blocked()).unwrap();
            send.finish().unwrap();
            let mut recv = pollster::block_on(server.accept_uni()).unwrap();
            assert_eq!(pollster::block_on(recv.recv_to_end(1)).unwrap(), b"x");
        }
        done.send(()).unwrap();
    };
    std::thread::spawn(|| tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(talk));
    finished.recv_timeout(Duration::from_secs(60)).expect("it hung");
}

#[tokio::test]
async fn a_listener_that_is_dropped_in_a_drain_ends_at_once() {
    let ends = Ends::with(|config| config.close_timeout = Duration::from_secs(600));
    let (_client, server) = ends.connect().await;
    // Nobody reads this, so a graceful close cannot finish.
    let mut send = server.open_uni().await.unwrap();
    send.post(pattern(200_000).into()).unwrap();
    assert!(poll_once(&mut Box::pin(ends.listener.drain(1, Duration::from_secs(600)))).is_pending());
    let address = ends.listener.local_addr();
    drop(ends.listener);
    assert!(matches!(poll_once(&mut Box::pin(server.closed())), Poll::Ready(_)));
    std::net::UdpSocket::bind(address).expect("the address is free");
}

#[tokio::test]
async fn a_drain_gives_its_code_and_both_ends_fall_idle() {
    let ends = Ends::new();
    let (client, _server) = ends.connect().await;
    assert!(poll_once(&mut Box::pin(ends.client.wait_idle())).is_pending());
    patiently(ends.listener.drain_with_code(100, Duration::from_secs(30), 42)).await;
    assert!(matches!(patiently(client.closed()).await, ConnectionError::PeerClosed { code: 42, .. }));
    patiently(ends.client.wait_idle()).await;
    assert_eq!(ends.client.endpoint().total(Metric::Connections), 0);
    assert_eq!(ends.listener.endpoint().total(Metric::Connections), 0);
}

#[tokio::test]
async fn a_close_shows_at_once_and_statistics_outlive_it() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    tokio::spawn(echo(server));
    check_echo(&client, 100_000).await;
    assert!(matches!(poll_once(&mut Box::pin(client.stats())), Poll::Ready(Ok(_))));
    ends.loss.set_percent(100);
    let mut send = client.open_uni().await.unwrap();
    send.send_all(b"unheard").await.unwrap();
    let closed = client.close(403, "");
    assert_eq!(client.close_reason(), Some(ConnectionError::Closed { delivered: false }));
    ends.loss.set_percent(0);
    patiently(closed).await.unwrap();
    assert_eq!(client.close_reason(), Some(ConnectionError::Closed { delivered: true }));
    assert!(client.current_stats().packets_sent > 70);
}
