use crate::support::*;
use moorline::{BlockReason, Bytes, Connection, Listener, Poster, ReadError, RecvStream, RecvToEndError};
use moorline::{SendError, SendStream};
use std::task::Poll;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

#[test]
fn handles_can_be_shared_between_threads() {
    fn shareable<T: Send + Sync + Unpin>() {}
    shareable::<(Listener, Connection, SendStream, RecvStream, Poster)>();
}

#[tokio::test]
async fn streams_of_every_size_echo_side_by_side_under_loss() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    tokio::spawn(echo(server));
    ends.loss.set_percent(2);
    let check = |size| check_echo(&client, size);
    tokio::join!(check(0), check(1), check(1200), check(32 << 10), check(3 << 20));
}

#[tokio::test]
async fn the_smallest_window_still_carries_a_stream() {
    let ends = Ends::with(|config| (config.stream_window, config.stream_window_max) = (1, 1));
    let (client, server) = ends.connect().await;
    tokio::spawn(echo(server));
    check_echo(&client, 50).await;
}

#[tokio::test]
async fn a_server_opens_streams_and_sends_bytes() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    tokio::spawn(echo(client.clone()));
    check_echo(&server, 5000).await;
    let mut send = server.open_uni().await.unwrap();
    let mut data = Bytes::from(pattern(200_000));
    let receiving = tokio::spawn(async move { client.accept_uni().await.unwrap().recv_to_end(200_000).await });
    patiently(send.send_bytes(&mut data)).await.unwrap();
    assert!(data.is_empty());
    send.shutdown().await.unwrap();
    assert!(patiently(receiving).await.unwrap().unwrap() == pattern(200_000));
    assert_eq!(patiently(send.delivered()).await, Ok(()));
    assert_eq!(send.try_send(b"late"), Err(SendError::NotOpen));
}

#[tokio::test]
async fn data_after_an_empty_send_leaves_on_a_silent_connection() {
    let ends = Ends::with(|config| config.keep_alive = None);
    let (client, server) = ends.connect().await;
    let mut send = server.open_uni().await.unwrap();
    send.send_all(&[0]).await.unwrap();
    let mut recv = patiently(client.accept_uni()).await.unwrap();
    for round in 0..20 {
        assert_eq!(patiently(AsyncReadExt::read_u8(&mut recv)).await.unwrap(), round);
        assert_eq!(patiently(send.send(&[])).await, Ok(0));
        tokio::time::sleep(Duration::from_millis(3 * u64::from(round))).await;
        send.send_all(&[round + 1]).await.unwrap();
    }
}

#[tokio::test]
async fn a_paused_reader_blocks_only_its_own_stream_of_tiny_messages() {
    let ends = Ends::with(|config| config.stream_window = 4000);
    let (client, server) = ends.connect().await;
    tokio::spawn(echo(server.clone()));
    let mut send = client.open_uni().await.unwrap();
    let data = pattern(20_000);
    for message in data[..4000].chunks(10) {
        patiently(send.send_all(message)).await.unwrap();
        // The answer comes after the worker's turn, so each message has a packet of its own.
        send.blocked().await.unwrap();
    }
    assert!(poll_once(&mut Box::pin(send.send(b"x"))).is_pending(), "a send took bytes that have no credit");
    until(async || {
        let blocked = send.blocked().await.unwrap();
        blocked.is_some_and(|why| why.reason == BlockReason::StreamCredit && why.duration >= Duration::from_millis(50))
    })
    .await;
    check_echo(&client, 100_000).await;

    let reading = tokio::spawn(async move { server.accept_uni().await.unwrap().recv_to_end(20_000).await });
    patiently(send.send_all(&data[4000..])).await.unwrap();
    send.finish().unwrap();
    assert!(patiently(reading).await.unwrap().unwrap() == data);
}

#[tokio::test]
async fn a_reader_that_always_has_data_lets_other_tasks_run() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let mut send = client.open_uni().await.unwrap();
    send.send_all(&pattern(1000)).await.unwrap();
    send.finish().unwrap();
    patiently(send.delivered()).await.unwrap();
    let mut recv = server.accept_uni().await.unwrap();
    let other = tokio::spawn(async {});
    while !other.is_finished() {
        AsyncReadExt::read_u8(&mut recv).await.expect("the other task has not had a turn in 1,000 reads");
    }
}

#[tokio::test]
async fn reset_and_stop_carry_their_codes() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let (mut client_send, mut client_recv) = client.open_bi().await.unwrap();
    client_send.send_all(b"x").await.unwrap();
    let (mut server_send, server_recv) = patiently(server.accept_bi()).await.unwrap();
    server_send.reset(7);
    server_recv.stop(8);
    assert_eq!(patiently(client_recv.recv()).await, Err(ReadError::Reset(7)));
    let again = AsyncReadExt::read_u8(&mut client_recv).await.unwrap_err();
    assert_eq!(again.downcast::<ReadError>().unwrap(), ReadError::Reset(7));
    assert_eq!(patiently(client_send.delivered()).await, Err(SendError::Stopped(8)));
    assert_eq!(patiently(server_send.delivered()).await, Err(SendError::Reset(7)));
}

#[tokio::test]
async fn a_reader_that_gives_up_stops_the_sender() {
    let ends = Ends::with(|config| config.dropped_code = 5);
    let (client, server) = ends.connect().await;
    let mut send = client.open_uni().await.unwrap();
    let sending = tokio::spawn(async move { send.send_all(&pattern(1 << 20)).await });
    let too_long = patiently(server.accept_uni()).await.unwrap().recv_to_end(1000).await;
    assert_eq!(too_long, Err(RecvToEndError::TooLong(1000)));
    assert_eq!(patiently(sending).await.unwrap(), Err(SendError::Stopped(5)));
}

#[tokio::test]
async fn posts_from_many_threads_arrive_whole_and_in_each_threads_order() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let mut send = server.open_uni().await.unwrap();
    std::thread::scope(|scope| {
        for thread in 0..4 {
            let poster = send.poster();
            scope.spawn(move || (0..200).for_each(|count| poster.post([thread, count].repeat(50).into()).unwrap()));
        }
    });
    send.finish().unwrap();
    let all = patiently(async { client.accept_uni().await.unwrap().recv_to_end(1 << 20).await }).await.unwrap();
    let mut next = [0; 4];
    for message in all.chunks(100) {
        let count = &mut next[usize::from(message[0])];
        assert_eq!(message, [message[0], *count].repeat(50));
        *count += 1;
    }
    assert_eq!(next, [200; 4]);
}

#[tokio::test]
async fn posts_to_a_reader_that_never_reads_end_in_an_error_at_both_ends() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let mut send = server.open_uni().await.unwrap();
    let (poster, message) = (send.poster(), Bytes::from(pattern(10_000)));
    // What piles up while the worker is late does not count, unless the reader had stopped well before. So each post
    // gets a turn, and there is a pause once the window is full.
    for posted in 1..=40 {
        _ = poster.post(message.clone());
        tokio::time::sleep(std::time::Duration::from_millis(if posted == 4 { 1000 } else { 10 })).await;
    }
    assert_eq!(patiently(send.delivered()).await, Err(SendError::Overflow));
    assert_eq!(send.post(message), Err(SendError::Overflow));
    let outcome = patiently(async { client.accept_uni().await.unwrap().recv_to_end(1 << 20).await }).await;
    assert_eq!(outcome, Err(ReadError::Reset(1).into()));
}

#[test]
fn plain_threads_need_no_runtime() {
    fn retry<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
        let mut pauses = (0..60_000).map(|_| std::thread::sleep(Duration::from_millis(1)));
        pauses.find_map(|()| attempt()).expect("it hung")
    }
    let ends = Ends::new();
    assert!(ends.listener.try_accept().unwrap().is_none());
    let client = pollster::block_on(ends.client.connect(ends.listener.local_addr(), "localhost")).unwrap();
    let server = retry(|| ends.listener.try_accept().unwrap());
    let (mut send, _recv) = pollster::block_on(client.open_bi()).unwrap();
    let data = pattern(100_000);
    let (mut sent, mut received) = (retry(|| send.try_send(&data).ok().filter(|taken| *taken > 0)), Vec::new());
    let (_send, mut recv) = retry(|| server.try_accept_bi().unwrap());
    retry(|| {
        if sent < data.len() {
            sent += send.try_send(&data[sent..]).unwrap();
        } else {
            send.finish().unwrap();
        }
        let Poll::Ready(chunk) = recv.try_recv() else { return None };
        chunk.unwrap().map(|chunk| received.extend(chunk)).is_none().then_some(())
    });
    assert!(received == data);

    client.send_datagram(Bytes::from_static(b"state")).unwrap();
    assert_eq!(retry(|| server.try_recv_datagram().unwrap()), "state");
    pollster::block_on(client.open_uni()).unwrap().finish().unwrap();
    let mut empty = retry(|| server.try_accept_uni().unwrap());
    assert_eq!(pollster::block_on(empty.recv()), Ok(None));
}

#[tokio::test]
async fn a_receive_rate_slows_a_reader_and_loses_nothing() {
    let ends = Ends::new();
    let (client, server) = ends.connect().await;
    let began = std::time::Instant::now();
    server.set_receive_rate(Some(50_000));
    tokio::spawn(echo(server));
    check_echo(&client, 110_000).await;
    assert!(began.elapsed() > Duration::from_secs(1));
}
