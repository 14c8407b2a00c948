//! What a successor finds of a connection whose streams were all parked, and what the old tasks are told.

use super::*;
use bytes::Buf;
use tokio::io::AsyncWriteExt;

#[tokio::test]
async fn a_stream_that_was_parked_after_an_adapters_call_goes_on_in_both_directions() {
    let (mut scene, connection) = Scene::new().await;
    let [(mut upload, mut answer), (mut send, mut recv)] = scene.stream(&connection, b"abcd").await;
    recv.read_exact(&mut [0; 2]).await.unwrap();
    send.write_all(b"xy").await.unwrap();
    let parked = (send, recv).park("ab");

    let (mut send, mut recv) = scene.deploy().await.accept_bi().await.unwrap();
    assert_eq!([send.saved(), recv.saved()], ["ab"; 2]);
    upload.finish().unwrap();
    assert_eq!(patiently(recv.recv_to_end(9)).await.unwrap(), b"cd");
    send.send_last(&b"z"[..]).await.unwrap();
    assert_eq!(patiently(answer.recv_to_end(9)).await.unwrap(), b"xyz");
    assert_eq!(patiently(parked.resume()).await.unwrap_err(), Moved);
}

#[tokio::test]
async fn each_half_has_its_own_state_which_passes_on_until_it_is_parked_again() {
    let (mut scene, connection) = Scene::new().await;
    let (_answer, (send, recv)) = scene.confirmed(&connection).await;
    let (_parked, long) = (send.park("ticks"), pattern(5000));
    let _parked = recv.park(&long);
    scene.deploy().await;
    let (send, recv) = scene.deploy().await.accept_bi().await.unwrap();
    assert_eq!((send.saved(), recv.saved()), ("ticks".into(), long.into()));
}

/// With its last state and the stream's end, a new task would store half a record that the old one has stored whole.
#[tokio::test]
async fn a_half_that_was_dropped_has_no_state_and_does_not_read_as_the_end() {
    let (mut scene, connection) = Scene::new().await;
    let (_answer, halves) = scene.confirmed(&connection).await;
    let (send, mut recv) = halves.park("half a record").resume().await.unwrap();
    recv.recv_to_end(9).await.unwrap();
    drop(recv);
    let _parked = send.park("stored");
    let mut kept = Vec::new();
    for _ in 0..2 {
        let (send, mut recv) = scene.deploy().await.accept_bi().await.unwrap();
        assert_eq!((send.saved(), recv.saved()), ("stored".into(), "".into()));
        assert_eq!(recv.recv().await, Err(ReadError::Dropped));
        kept.push((send.park("stored"), recv.park("")));
    }
}

#[tokio::test]
async fn an_end_that_was_met_is_the_same_afterwards() {
    let (mut scene, connection) = Scene::new().await;
    let (_answer, mut finished) = scene.confirmed(&connection).await;
    let [(mut upload, _answer), mut reset] = scene.stream(&connection, b"half").await;
    finished.1.recv_to_end(9).await.unwrap();
    upload.reset(42);
    assert_eq!(patiently(reset.1.recv_to_end(9)).await, Err(ReadError::Reset(42).into()));
    let _parked = [finished.park(""), reset.park("")];

    let connection = scene.deploy().await;
    for end in [Ok(None), Err(ReadError::Reset(42))] {
        assert_eq!(connection.accept_bi().await.unwrap().1.recv().await, end);
    }
}

#[tokio::test]
async fn every_wait_of_an_old_task_ends_with_moved() {
    let (mut scene, connection) = Scene::new().await;
    let [_phone, (mut send, recv)] = scene.stream(&connection, b"?").await;
    let mut unaccepted = scene.phone.open_uni().await.unwrap();
    unaccepted.send_last(&b"for the successor"[..]).await.unwrap();
    patiently(unaccepted.delivered()).await.unwrap();
    // More than the phone has credit for.
    send.post(pattern(1 << 20).into()).unwrap();
    let delivery = send.delivery();
    let (writing, reading) =
        (tokio::spawn(send.park("").when_writable(1)), tokio::spawn(recv.park("").when_readable(2)));
    scene.deploy().await;

    assert_eq!(patiently(writing).await.unwrap().unwrap_err(), Moved);
    assert_eq!(patiently(reading).await.unwrap().unwrap_err(), Moved);
    assert_eq!(patiently(delivery).await, Err(SendError::Connection(ConnectionError::Moved)));
    assert_eq!(patiently(connection.closed()).await, ConnectionError::Moved);
    assert_eq!(connection.accept_uni().await.unwrap_err(), ConnectionError::Moved);
    assert_eq!(connection.open_uni().await.unwrap_err(), ConnectionError::Moved);
    assert_eq!(connection.recv_datagram().await, Err(ConnectionError::Moved));
    assert_eq!(connection.close(0, "").await, Err(ConnectionError::Moved));
    assert_eq!(connection.stay().await.unwrap_err(), Moved);
    assert_eq!((patiently(scene.listeners[0].accept()).await, scene.left_behind()), (Err(Stopped), 0));
}

/// They are told a few at a time, and the drop waits for that.
#[tokio::test]
async fn an_old_listener_that_is_dropped_first_tells_every_task_that_its_connection_has_moved() {
    let (mut scene, connection) = Scene::new().await;
    let mut all = vec![(scene.phone.clone(), connection)];
    for _ in 0..100 {
        all.push(scene.dial().await);
    }
    scene.deploy().await;
    drop(scene.listeners.remove(0));
    assert!(all.iter().all(|(_, connection)| connection.close_reason() == Some(ConnectionError::Moved)));
}

#[tokio::test]
async fn a_long_upload_that_is_read_into_the_state_arrives_whole() {
    let ((mut scene, connection), upload) = (Scene::new().await, pattern(2 << 20));
    let read = |connection: Connection| {
        tokio::spawn(async move {
            let mut recv = connection.accept_uni().await?;
            let mut all = recv.saved().to_vec();
            loop {
                recv = recv.park(&all).when_readable(usize::MAX).await?;
                let Some(bytes) = recv.recv().await? else { return anyhow::Ok(all) };
                all.extend(bytes);
            }
        })
    };
    let (mut send, mut reader) = (scene.phone.open_uni().await.unwrap(), read(connection));
    // Each piece is longer than a window, so some of it has been read.
    for piece in upload[..3 << 19].chunks(3 << 18) {
        patiently(send.send_all(piece)).await.unwrap();
        reader = read(scene.deploy().await);
    }
    patiently(send.send_last(&upload[3 << 19..])).await.unwrap();
    let read = patiently(reader).await.unwrap().unwrap();
    assert!(read == upload, "{} bytes of {}", read.len(), upload.len());
}

/// Credit for what was read is returned in steps, and the peer must still have enough for the longest wait.
#[tokio::test]
async fn half_a_window_becomes_readable_whatever_was_read_before() {
    let ((scene, connection), half) = (Scene::new().await, TransportConfig::default().stream_window as usize / 2);
    let mut upload = scene.phone.open_uni().await.unwrap();
    upload.post(pattern(4 << 20).into()).unwrap();
    let mut recv = patiently(connection.accept_uni()).await.unwrap();
    for len in (0..200).map(|step| 1 + step * 997 % half) {
        recv = patiently(recv.park("").when_readable(half)).await.unwrap();
        patiently(recv.read_exact(&mut vec![0; len])).await.unwrap();
    }
}

#[tokio::test]
async fn a_download_to_a_phone_that_reads_nothing_moves() {
    let ((mut scene, connection), bytes) = (Scene::new().await, Bytes::from(pattern(2 << 20)));
    let download = async |mut send: SendStream, bytes: Bytes| {
        let mut sent = send.saved().try_get_u64().unwrap_or(0) as usize;
        while sent < bytes.len() {
            send = send.park((sent as u64).to_be_bytes()).when_writable(bytes.len() - sent).await?;
            sent += send.try_send(&bytes[sent..])?;
        }
        anyhow::Ok(send.finish()?)
    };
    tokio::spawn(download(connection.open_uni().await.unwrap(), bytes.clone()));
    let mut recv = patiently(scene.phone.accept_uni()).await.unwrap();
    let [restored] = restored_uni(&scene.deploy().await).await;
    tokio::spawn(download(restored, bytes.clone()));
    assert!(patiently(recv.recv_to_end(2 << 20)).await.unwrap() == bytes);
}

#[tokio::test]
async fn a_stream_that_the_server_opened_both_ways_is_restored_with_its_unread_bytes() {
    let (mut scene, connection) = Scene::new().await;
    let mut halves = connection.open_bi().await.unwrap();
    halves.0.send_all(b"?").await.unwrap();
    let (mut reply, _question) = patiently(scene.phone.accept_bi()).await.unwrap();
    reply.send_last(&b"yes"[..]).await.unwrap();
    patiently(reply.delivered()).await.unwrap();
    let _parked = halves.park("asked");
    // One successor leaves it unclaimed.
    scene.deploy().await;
    let connection = scene.deploy().await;
    let (_send, mut recv) = connection.restored_bi().remove(0).resume().await.unwrap();
    assert_eq!((recv.saved(), recv.recv_to_end(9).await), ("asked".into(), Ok(b"yes".into())));
    assert!(connection.restored_bi().is_empty() && connection.try_accept_bi().unwrap().is_none());
}

#[tokio::test]
async fn unread_datagrams_and_outcomes_pass_and_those_that_were_read_do_not() {
    let (mut scene, connection) = Scene::new().await;
    for id in 0..3 {
        scene.phone.send_datagram_with(vec![id].into(), DatagramOptions::default().report_as(0)).unwrap();
        assert_eq!(patiently(scene.phone.datagram_outcome()).await, Ok((0, DatagramOutcome::Acknowledged)));
        connection.send_datagram_with("state".into(), DatagramOptions::default().report_as(id.into())).unwrap();
        patiently(scene.phone.recv_datagram()).await.unwrap();
    }
    flush(&connection).await;
    for id in 0..3 {
        let connection = scene.deploy().await;
        assert_eq!(connection.try_recv_datagram(), Ok(Some(vec![id].into())));
        assert_eq!(connection.try_datagram_outcome(), Ok(Some((id.into(), DatagramOutcome::Acknowledged))));
    }
    let connection = scene.deploy().await;
    assert_eq!((connection.try_recv_datagram(), connection.try_datagram_outcome()), (Ok(None), Ok(None)));
}

#[tokio::test]
async fn a_listener_that_has_handed_over_is_idle_and_its_drain_returns() {
    let (mut scene, _connection) = Scene::new().await;
    let old = Arc::new(scene.listeners.remove(0));
    let waiting = old.clone();
    let idle = tokio::spawn(async move { waiting.wait_idle().await });
    tokio::task::yield_now().await;
    let new = try_listen(old.local_addr(), ()).unwrap();
    patiently(idle).await.unwrap();
    patiently(old.drain(1000, Duration::from_secs(3600))).await;
    until(async || old.endpoint().connections() == 0).await;
    assert_eq!(new.accept().await.unwrap().close_reason(), None);
}

#[tokio::test]
#[should_panic(expected = "halves of different connections")]
async fn halves_of_different_connections_are_not_parked_together() {
    let (scene, connection) = Scene::new().await;
    let [(send, _), (_, recv)] = scene.stream(&connection, b"?").await;
    drop((send, recv).park(""));
}

/// The peer may send no more than the window that it was given, whatever the successor gives to newcomers.
#[tokio::test]
async fn a_successor_with_a_wider_window_waits_only_for_what_the_peer_may_send() {
    const LEN: usize = 100_000;
    let (scene, _connection) = Scene::new().await;
    let builder = server().config(configured(|config| config.transport.stream_window = 1 << 20)).take_over(true);
    let new = builder.listen_with(scene.address(), ListenerOptions::default().carry_over(())).unwrap();
    let mut upload = scene.phone.open_uni().await.unwrap();
    upload.post(pattern(LEN).into()).unwrap();
    let recv = patiently(new.accept().await.unwrap().accept_uni()).await.unwrap();
    let (mut recv, mut message) = (patiently(recv.park("").when_readable(LEN)).await.unwrap(), vec![0; LEN]);
    patiently(recv.read_exact(&mut message)).await.unwrap();
    assert!(message == pattern(LEN));
}

#[tokio::test]
async fn readers_that_wait_for_whole_messages_do_not_stop_each_other_at_a_receive_limit() {
    const STREAMS: usize = 8;
    const FIRST: usize = 8 << 10;
    const LEN: usize = 16_000;
    let config = configured(|config| config.transport.receive_limit = Some((STREAMS * FIRST) as u32));
    let (listener, client) = (server().config(config).listen(ANY_PORT).unwrap(), client().bind(ANY_PORT).unwrap());
    let phone = client.connect(listener.local_addr(), "localhost").await.unwrap();
    let (connection, mut uploads) = (listener.accept().await.unwrap(), Vec::new());
    let mut readers = tokio::task::JoinSet::new();
    for _ in 0..STREAMS {
        let mut upload = phone.open_uni().await.unwrap();
        upload.post(pattern(FIRST).into()).unwrap();
        uploads.push(upload);
        let mut parked = patiently(connection.accept_uni()).await.unwrap().park("");
        patiently(parked.readable(FIRST)).await;
        readers.spawn(async move {
            let (mut recv, mut message) = (parked.when_readable(LEN).await.unwrap(), vec![0; LEN]);
            recv.read_exact(&mut message).await.unwrap();
            assert!(message == pattern(LEN));
        });
    }
    uploads.iter_mut().for_each(|it| it.post(pattern(LEN)[FIRST..].to_vec().into()).unwrap());
    patiently(readers.join_all()).await;
}
