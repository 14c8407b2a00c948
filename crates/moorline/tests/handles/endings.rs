use crate::support::*;
use moorline::{Bytes, Connection, ConnectionError, Metric, ReadError, RecvToEndError, SendError};
use std::time::Duration;
use tokio::io::AsyncReadExt;

async fn read_stream(connection: &Connection) -> Result<Vec<u8>, RecvToEndError> {
    patiently(async { connection.accept_uni().await.unwrap().recv_to_end(usize::MAX).await }).await
}

fn closed_by_peer(code: u64, reason: &str) -> ConnectionError {
    ConnectionError::PeerClosed { code, reason: reason.into() }
}

#[tokio::test]
async fn a_writer_dropped_midway_resets_its_stream() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let (mut send, data) = (client.open_uni().await.unwrap(), pattern(1 << 20));
    let mut recv = tokio::select! {
        _ = send.send_all(&data) => panic!("a megabyte was taken that nobody reads"),
        recv = server.accept_uni() => recv.unwrap(),
    };
    drop(send);
    assert_eq!(patiently(recv.recv_to_end(usize::MAX)).await, Err(ReadError::Reset(0).into()));
}

#[tokio::test]
async fn a_finished_stream_outlives_its_handles_and_the_loss_of_its_last_packet() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let mut send = client.open_uni().await.unwrap();
    ends.loss.set_percent(100);
    send.send_all(b"last words").await.unwrap();
    send.finish().unwrap();
    drop((send, client));
    tokio::time::sleep(Duration::from_millis(100)).await;
    ends.loss.set_percent(0);
    assert_eq!(read_stream(&server).await.unwrap(), b"last words");
    assert_eq!(patiently(server.closed()).await, closed_by_peer(0, ""));
}

#[tokio::test]
async fn a_stream_keeps_its_connection_open() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let mut send = client.open_uni().await.unwrap();
    drop(client);
    let sending = async move {
        send.send_all(&pattern(200_000)).await.unwrap();
        send.finish().unwrap();
    };
    assert!(tokio::join!(sending, read_stream(&server)).1.unwrap() == pattern(200_000));
}

#[tokio::test]
async fn a_graceful_close_straight_after_a_write_delivers_it_under_loss() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    ends.loss.set_percent(5);
    let sending = async {
        let mut send = client.open_uni().await.unwrap();
        send.send_all(&pattern(1 << 20)).await.unwrap();
        send.finish().unwrap();
        (client.close(3, "done").await, send.delivered().await)
    };
    let (outcomes, received) = tokio::join!(patiently(sending), read_stream(&server));
    assert_eq!(outcomes, (Ok(()), Ok(())));
    assert!(received.unwrap() == pattern(1 << 20));
}

#[tokio::test]
async fn an_abort_with_data_undelivered_is_an_error_at_both_ends() {
    let ends = Ends::with(|config| config.backlog_max = 2 << 20);
    let (client, server) = ends.connect().await;
    let mut send = client.open_uni().await.unwrap();
    send.post(pattern(1 << 20).into()).unwrap();
    send.finish().unwrap();
    let mut recv = patiently(server.accept_uni()).await.unwrap();
    client.abort(4, "hasty");
    let undelivered = ConnectionError::Closed { delivered: false };
    assert_eq!(patiently(send.delivered()).await, Err(SendError::Connection(undelivered.clone())));
    assert_eq!(patiently(client.closed()).await, undelivered);
    let cut_short = ReadError::Connection(closed_by_peer(4, "hasty"));
    assert_eq!(patiently(recv.recv_to_end(usize::MAX)).await, Err(cut_short.into()));
}

#[tokio::test]
async fn a_graceful_close_that_cannot_deliver_says_so() {
    let ends = Ends::with(|config| config.close_timeout = Duration::from_millis(100));
    let (client, _server) = ends.connect().await;
    let mut send = client.open_uni().await.unwrap();
    ends.loss.set_percent(100);
    send.send_all(b"unheard").await.unwrap();
    send.finish().unwrap();
    assert_eq!(patiently(client.close(0, "")).await, Err(ConnectionError::Closed { delivered: false }));
}

#[tokio::test]
async fn acknowledged_data_is_readable_by_an_application_that_comes_after_the_close() {
    let ends = Ends::new();
    let client = patiently(ends.client.connect(ends.listener.local_addr(), "localhost")).await.unwrap();
    let mut send = client.open_uni().await.unwrap();
    send.send_all(&pattern(20_000)).await.unwrap();
    send.finish().unwrap();
    assert_eq!(patiently(client.close(9, "bye")).await, Ok(()));

    let server = patiently(ends.listener.accept()).await.unwrap();
    assert_eq!(patiently(server.closed()).await, closed_by_peer(9, "bye"));
    assert!(read_stream(&server).await.unwrap() == pattern(20_000));
    assert_eq!(server.accept_uni().await.unwrap_err(), closed_by_peer(9, "bye"));
}

/// Leaves `reader` waiting on an unfinished stream of `writer`, runs `end`, and gives the read's error.
async fn read_across(writer: &Connection, reader: &Connection, end: impl FnOnce()) -> ConnectionError {
    let mut send = writer.open_uni().await.unwrap();
    send.send_all(b"x").await.unwrap();
    let mut recv = patiently(reader.accept_uni()).await.unwrap();
    assert_eq!(recv.read_u8().await.unwrap(), b'x');
    let (read, ()) = tokio::join!(biased; patiently(recv.read_u8()), async { end() });
    match read.unwrap_err().downcast().unwrap() {
        ReadError::Connection(error) => error,
        other => panic!("{other}"),
    }
}

#[tokio::test]
async fn a_close_with_code_zero_is_not_the_end_of_a_stream() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    assert_eq!(read_across(&client, &server, || drop(client.close(0, ""))).await, closed_by_peer(0, ""));
}

#[tokio::test]
async fn an_idle_timeout_is_not_the_end_of_a_stream() {
    let ends = Ends::with(|config| config.idle_timeout = Duration::from_secs(1));
    let (client, server) = ends.connect().await;
    assert_eq!(read_across(&client, &server, || ends.loss.set_percent(100)).await, ConnectionError::TimedOut);
}

#[tokio::test]
async fn a_stateless_reset_is_not_the_end_of_a_stream() {
    let ends = Ends::with(|config| config.keep_alive = Some(Duration::from_millis(100)));
    let (client, server) = ends.connect().await;
    // The server forgets the connection while the client cannot hear of that.
    let forget = || {
        ends.loss.set_percent(100);
        server.abort(0, "");
    };
    let heal = async {
        server.closed().await;
        until(async || ends.listener.endpoint().total(moorline::Metric::Connections) == 0).await;
        // The abort's last copy leaves as the server forgets. The client reads its socket between two probes, and loses it.
        let sent = ends.loss.sent();
        until(async || ends.loss.sent() >= sent + 3).await;
        ends.loss.set_percent(0);
    };
    assert_eq!(tokio::join!(read_across(&server, &client, forget), heal).0, ConnectionError::Reset);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_begun_before_during_and_after_the_end_all_return() {
    let ends = Ends::with(|config| config.unidirectional_streams = 0);
    for round in 0..60 {
        let (client, server) = ends.connect().await;
        let (mut send, mut recv) = client.open_bi().await.unwrap();
        let (mut finished, _recv) = client.open_bi().await.unwrap();
        finished.post(Bytes::from(pattern(100_000))).unwrap();
        let ender = if round % 2 == 0 { client.clone() } else { server.clone() };
        let ending = tokio::spawn(async move { ender.abort(1, "") });
        match round % 3 {
            0 => {}
            1 => ending.await.unwrap(),
            _ => drop(patiently(client.closed()).await),
        }
        let data = pattern(100_000);
        let failed = patiently(async {
            tokio::join!(
                async { recv.recv().await.is_err() },
                async { send.send_all(&data).await.is_err() },
                async { finished.finish().is_err() || finished.delivered().await.is_err() },
                async { client.open_uni().await.is_err() },
                async { client.accept_bi().await.is_err() },
                async { client.accept_uni().await.is_err() },
                async { client.recv_datagram().await.is_err() },
                async { client.path_changed().await.is_err() },
            )
        });
        assert_eq!(<[bool; 8]>::from(failed.await), [true; 8], "round {round}");
        assert_eq!(patiently(client.stats()).await.err(), client.close_reason());
    }
}

#[tokio::test]
async fn a_client_that_shuts_down_straight_after_a_response_still_acknowledges_it() {
    for _ in 0..10 {
        let ends = Ends::new();
        let (client, server) = ends.connect().await;
        let mut send = server.open_uni().await.unwrap();
        send.send_all(b"response").await.unwrap();
        send.finish().unwrap();
        assert_eq!(read_stream(&client).await.unwrap(), b"response");
        ends.client.shut_down();
        assert_eq!(patiently(send.delivered()).await, Ok(()));
        assert_eq!(client.close_reason(), Some(ConnectionError::EndpointStopped));
    }
}

#[tokio::test]
async fn unread_bytes_of_an_ended_connection_count_against_the_budget_until_read_or_dropped() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    for size in [20_000, 5_000] {
        let mut send = client.open_uni().await.unwrap();
        send.send_all(&pattern(size)).await.unwrap();
        send.finish().unwrap();
    }
    drop(client);
    patiently(server.closed()).await;
    let endpoint = ends.listener.endpoint();
    until(async || endpoint.total(Metric::Connections) == 0).await;
    assert_eq!(endpoint.total(Metric::HeldBytes), 25_000);
    assert!(moorline::prometheus(endpoint).contains("\nmoorline_held_bytes 25000\n"));

    let mut recv = server.accept_uni().await.unwrap();
    recv.read_exact(&mut [0; 12_000]).await.unwrap();
    assert_eq!(endpoint.total(Metric::HeldBytes), 13_000);
    drop((recv, server));
    assert_eq!(endpoint.total(Metric::HeldBytes), 0);
}
