//! A drain on real sockets: who hears of it, and when it returns.

use crate::support::*;
use moorline::{Client, ConnectionError, Handler, Server, StreamId, Turn};
use std::time::Duration;

/// Never answers, and goes from worker to worker.
struct Restless;

impl Handler for Restless {
    fn on_data(&mut self, turn: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        self.on_timer(turn);
        data.len()
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        turn.move_to(turn.partition() + 1);
        turn.set_timer(Some(turn.now() + Duration::from_micros(1)));
    }
}

#[tokio::test]
async fn a_drain_waits_for_a_connection_that_is_between_two_workers() {
    let identity = Identity::named("localhost");
    let server = Server::builder(identity.server().build().unwrap()).workers(2);
    let server = server.serve(ANY_PORT, |_: &mut Turn<'_>| Restless).unwrap();
    let client = Client::builder(identity.client().build().unwrap()).bind(ANY_PORT).unwrap();
    let connection = patiently(client.connect(server.local_addr(), "localhost")).await.unwrap();
    let (mut request, _answer) = connection.open_bi().await.unwrap();
    request.send_last(&b"request"[..]).await.unwrap();
    patiently(request.delivered()).await.unwrap();
    let draining = tokio::task::spawn_blocking(move || server.drain_with_code(1000, Duration::from_secs(3), 7));
    patiently(draining).await.unwrap();
    assert!(matches!(patiently(connection.closed()).await, ConnectionError::PeerClosed { code: 7, .. }));
}

#[tokio::test]
async fn both_ends_hear_of_a_drain_which_waits_for_an_upload_and_not_for_lasting_streams() {
    let identity = Identity::named("localhost");
    let listener = Server::builder(identity.server().build().unwrap()).workers(1).listen(ANY_PORT).unwrap();
    let client = Client::builder(identity.client().build().unwrap()).bind(ANY_PORT).unwrap();
    let phone = patiently(client.connect(listener.local_addr(), "localhost")).await.unwrap();
    let served = patiently(listener.accept()).await.unwrap();
    let (mut inputs, mut upload) = (phone.open_uni().await.unwrap(), phone.open_uni().await.unwrap());
    for stream in [&mut inputs, &mut upload] {
        stream.send_all(b"begun").await.unwrap();
    }
    let (unread_inputs, mut uploaded) = (served.accept_uni().await.unwrap(), served.accept_uni().await.unwrap());
    let ticks = served.open_uni().await.unwrap();
    unread_inputs.set_lasting(true);
    ticks.set_lasting(true);
    let finishing = async {
        for end in [&phone, &served] {
            assert!(end.draining().await.unwrap() > Duration::from_secs(3000));
        }
        tokio::time::sleep(Duration::from_millis(1500)).await;
        upload.send_last(&b" and done"[..]).await.unwrap();
        assert_eq!(uploaded.recv_to_end(100).await.unwrap(), b"begun and done"[..]);
        // `uploaded` is still held when the drain closes the connection.
        served.closed().await;
        drop((uploaded, unread_inputs, ticks));
    };
    patiently(async { tokio::join!(listener.drain_with_code(1000, Duration::from_secs(3600), 7), finishing) }).await;
    assert!(matches!(patiently(phone.closed()).await, ConnectionError::PeerClosed { code: 7, .. }));
    assert_eq!((upload.delivered().await, phone.draining().await.is_ok()), (Ok(()), true));
}

#[tokio::test]
async fn the_time_that_streams_have_follows_a_second_drain() {
    let identity = Identity::named("localhost");
    let listener = Server::builder(identity.server().build().unwrap()).workers(1).listen(ANY_PORT).unwrap();
    let client = Client::builder(identity.client().build().unwrap()).bind(ANY_PORT).unwrap();
    let phone = patiently(client.connect(listener.local_addr(), "localhost")).await.unwrap();
    let served = patiently(listener.accept()).await.unwrap();
    let mut upload = phone.open_uni().await.unwrap();
    upload.send_all(b"begun").await.unwrap();
    let _uploaded = served.accept_uni().await.unwrap();
    for deadline in [3600, 600].map(Duration::from_secs) {
        listener.endpoint().drain(1000, deadline, 0);
        patiently(async {
            while served.draining().await.unwrap() > deadline {
                tokio::task::yield_now().await
            }
        })
        .await;
    }
    served.abort(0, "");
    assert_eq!(patiently(served.draining()).await, Ok(Duration::ZERO));
}

#[tokio::test]
async fn neither_a_drain_nor_an_evacuation_returns_while_a_task_holds_confirmed_bytes() {
    for (is_evacuation, deadline_ms) in [(false, 60_000), (false, 50), (true, 50)] {
        let ends = Ends::new();
        let (phone, served) = ends.connect().await;
        phone.open_uni().await.unwrap().send_last(&b"purchase"[..]).await.unwrap();
        patiently(phone.close(0, "")).await.unwrap();
        let mut purchase = served.accept_uni().await.unwrap();
        purchase.recv_to_end(100).await.unwrap();
        let (listener, deadline) = (&ends.listener, Duration::from_millis(deadline_ms));
        let mut leaving = Box::pin(async {
            if is_evacuation { listener.evacuate(100, deadline).await } else { listener.drain(100, deadline).await }
        });
        assert!(poll_once(&mut leaving).is_pending());
        patiently(listener.wait_idle()).await;
        let early = tokio::time::timeout(Duration::from_millis(300), &mut leaving).await;
        assert!(early.is_err(), "the process was told to exit before the store");
        drop(purchase);
        patiently(leaving).await;
    }
}

#[tokio::test]
async fn a_stranger_does_not_hold_up_the_drain_of_a_listener_that_has_never_accepted() {
    let ends = Ends::new();
    let stranger = patiently(ends.client.connect(ends.listener.local_addr(), "localhost")).await.unwrap();
    stranger.open_uni().await.unwrap().send_last(&b"x"[..]).await.unwrap();
    patiently(stranger.close(0, "")).await.unwrap();
    patiently(ends.listener.wait_idle()).await;
    assert_eq!(ends.listener.endpoint().owed().tasks, 0);
    patiently(ends.listener.drain(100, Duration::from_secs(600))).await;
}
