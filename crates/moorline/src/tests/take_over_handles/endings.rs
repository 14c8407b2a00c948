//! What a take-over does to the outcomes of streams and closes, and to connections that have ended.

use super::*;

#[tokio::test]
async fn a_sending_half_has_the_outcome_that_it_would_have_had() {
    let (mut scene, connection) = Scene::new().await;
    let mut sends = Vec::new();
    for len in [10, 10, 1 << 20, 1 << 20, 1 << 20] {
        sends.push(connection.open_uni().await.unwrap());
        sends.last_mut().unwrap().post(pattern(len).into()).unwrap();
    }
    [0, 2, 3, 4].into_iter().for_each(|index| sends[index].finish().unwrap());
    let mut recvs = Vec::new();
    for _ in 0..5 {
        recvs.push(scene.phone.accept_uni().await.unwrap());
    }
    recvs.remove(1).stop(77);
    assert_eq!(patiently(sends[0].delivered()).await, Ok(()));
    assert_eq!(patiently(sends[1].delivered()).await, Err(SendError::Stopped(77)));
    let _parked = park_all(sends);

    scene.deploy().await;
    let [mut delivered, mut stopped, late, mut stopped_late, mut never] = restored_uni(&scene.deploy().await).await;
    assert_eq!(patiently(delivered.delivered()).await, Ok(()));
    assert_eq!(stopped.send(b"more").await, Err(SendError::Stopped(77)));
    let delivery = late.delivery();
    drop(late);
    assert_eq!(patiently(recvs[1].recv_to_end(1 << 20)).await.unwrap().len(), 1 << 20);
    assert_eq!(patiently(delivery).await, Ok(()));
    recvs.remove(2).stop(78);
    assert_eq!(patiently(stopped_late.delivered()).await, Err(SendError::Stopped(78)));
    scene.phone.abort(42, "");
    let outcome = patiently(never.delivered()).await;
    assert!(matches!(outcome, Err(SendError::Connection(ConnectionError::PeerClosed { code: 42, .. }))), "{outcome:?}");
}

#[tokio::test]
async fn a_stream_of_a_closing_connection_is_finished_only_if_it_was() {
    let (mut scene, connection) = Scene::new().await;
    let mut sends = Vec::new();
    for _ in 0..2 {
        sends.push(connection.open_uni().await.unwrap());
        // More than the phone has credit for, so that the close waits.
        sends.last_mut().unwrap().post(pattern(1 << 20).into()).unwrap();
    }
    sends[0].finish().unwrap();
    let mut whole = scene.phone.accept_uni().await.unwrap();
    drop(connection.close(7, ""));
    let _parked = park_all(sends);

    let [mut finished, mut unfinished] = restored_uni(&scene.deploy().await).await;
    let closed = SendError::Connection(ConnectionError::Closed { delivered: false });
    assert_eq!((unfinished.try_send(b"x"), unfinished.finish()), (Err(closed.clone()), Err(closed)));
    assert_eq!((finished.try_send(b"x"), finished.finish()), (Err(SendError::NotOpen), Ok(())));
    assert_eq!(patiently(whole.recv_to_end(1 << 20)).await.unwrap().len(), 1 << 20);
    assert_eq!(patiently(finished.delivered()).await, Ok(()));
}

#[tokio::test]
async fn an_early_stop_is_told_by_a_successor_only_once_the_upload_has_come() {
    const LEN: usize = 4 << 20;
    let (mut scene, connection) = Scene::new().await;
    let (mut upload, answer) = scene.phone.open_bi().await.unwrap();
    upload.post(pattern(LEN).into()).and_then(|()| upload.finish()).unwrap();
    drop(answer);
    let (mut send, recv) = patiently(connection.accept_bi()).await.unwrap();
    let began = std::time::Instant::now();
    send.send_last(&b"ok"[..]).await.unwrap();
    // The phone's stop goes ahead of its ACK of this.
    flush(&connection).await;
    let _parked = (send, recv).park("");

    let (mut send, mut recv) = scene.deploy().await.try_accept_bi().unwrap().unwrap();
    let outcome = poll_once(&mut pin!(send.delivered()));
    // A reader that pauses for 2 s is told in any case.
    assert!(outcome.is_pending() || began.elapsed().as_secs() >= 2, "{outcome:?}");
    assert_eq!(patiently(recv.recv_to_end(LEN)).await.unwrap().len(), LEN);
    assert_eq!(patiently(send.delivered()).await, Err(SendError::Stopped(0)));
}

#[tokio::test]
async fn what_a_stop_has_kept_passes() {
    let (mut scene, connection) = Scene::new().await;
    let [(mut upload, _answer), (send, mut recv)] = scene.stream(&connection, b"ab").await;
    recv.stop_and_keep(7);
    assert_eq!(patiently(upload.delivered()).await, Err(SendError::Stopped(7)));
    recv.read_exact(&mut [0]).await.unwrap();
    let _parked = (send, recv).park("a");
    let (_send, mut recv) = scene.deploy().await.try_accept_bi().unwrap().unwrap();
    assert_eq!((recv.recv().await, recv.recv().await), (Ok(Some("b".into())), Err(ReadError::Reset(7))));
}

#[tokio::test]
async fn an_end_that_was_told_is_not_told_to_a_successor() {
    let (mut scene, connection) = Scene::new().await;
    scene.phone.abort(42, "");
    patiently(connection.closed()).await;
    assert!(scene.try_deploy().await.is_none(), "the end was told again");
}

#[tokio::test]
async fn a_parked_stream_of_a_peer_that_has_left_is_read_in_the_old_process() {
    let (mut scene, connection) = Scene::new().await;
    let (_answer, halves) = scene.confirmed(&connection).await;
    let parked = halves.park("");
    patiently(scene.phone.close(0, "")).await.unwrap();
    patiently(connection.closed()).await;
    assert!(scene.try_deploy().await.is_none());
    assert_eq!(scene.left_behind(), 1);
    let (send, mut recv) = patiently(parked.resume()).await.unwrap();
    assert_eq!(recv.recv_to_end(9).await.unwrap(), b"abcd");
    drop(recv);
    assert_eq!(scene.left_behind(), 1, "its task may still be storing");
    drop(send);
    assert_eq!(scene.left_behind(), 0);
}

#[tokio::test]
async fn so_is_one_of_a_connection_that_ends_in_the_freeze() {
    let (mut scene, connection) = Scene::new().await;
    let (_answer, halves) = scene.confirmed(&connection).await;
    let parked = halves.park("");
    scene.in_freeze(move || connection.abort(5, "kicked"));
    let mut recv = match (scene.try_deploy().await, patiently(parked.resume()).await) {
        (None, Ok((_, recv))) => recv,
        (Some(successor), Err(Moved)) => successor.accept_bi().await.unwrap().1,
        (successor, old) => panic!("{successor:?} beside {old:?}"),
    };
    assert_eq!(recv.recv_to_end(9).await.unwrap(), b"abcd");
}

async fn send_and_leave(scene: &Scene) {
    let (endpoint, phone) =
        (scene.listeners[0].endpoint(), scene.client.connect(scene.address(), "localhost").await.unwrap());
    let ended = endpoint.total(Metric::EndedByPeer);
    phone.open_uni().await.unwrap().send_last(&b"abcd"[..]).await.unwrap();
    patiently(phone.close(0, "")).await.unwrap();
    until(async || endpoint.total(Metric::EndedByPeer) > ended).await;
}

#[tokio::test]
async fn and_one_of_a_connection_that_ended_before_it_was_accepted() {
    let (mut scene, _connection) = Scene::new().await;
    send_and_leave(&scene).await;
    scene.deploy().await;
    assert_eq!(scene.left_behind(), 1);
    let left = patiently(scene.listeners[0].accept()).await.unwrap();
    assert_eq!(left.accept_uni().await.unwrap().recv_to_end(9).await.unwrap(), b"abcd");
    assert_eq!(scene.left_behind(), 0);
    assert_eq!(patiently(scene.listeners[0].accept()).await, Err(Stopped));
    assert_eq!(scene.listeners[1].try_accept(), Ok(None));
}

#[tokio::test]
async fn what_nobody_can_accept_any_more_is_not_waited_for() {
    let (mut scene, _connection) = Scene::new().await;
    send_and_leave(&scene).await;
    send_and_leave(&scene).await;
    scene.deploy().await;
    let (annex, first) = (scene.listeners[0].succession().annex().unwrap(), scene.listeners[0].accept().await.unwrap());
    assert_eq!(annex.left_behind(), 2);
    drop(first);
    assert_eq!(annex.left_behind(), 1);
    drop(scene.listeners.remove(0));
    assert_eq!(annex.left_behind(), 0);
}

/// A supervisor may stop the old process as soon as the new one serves, and a program exits once it has drained.
#[tokio::test]
async fn a_drain_after_a_hand_over_waits_for_what_stayed_even_past_its_deadline() {
    let (mut scene, _connection) = Scene::new().await;
    send_and_leave(&scene).await;
    scene.deploy().await;
    let old = &scene.listeners[0];
    let mut drain = pin!(old.drain(1000, Duration::from_millis(50)));
    let mut upload = old.accept().await.unwrap().accept_uni().await.unwrap();
    let early = tokio::time::timeout(Duration::from_millis(200), &mut drain).await;
    assert!(early.is_err(), "the drain has returned with confirmed bytes unread");
    assert_eq!(upload.recv_to_end(9).await.unwrap(), b"abcd");
    drop(upload);
    patiently(drain).await;
}

#[tokio::test]
async fn or_until_the_endpoint_is_shut_down() {
    let (mut scene, _connection) = Scene::new().await;
    send_and_leave(&scene).await;
    scene.deploy().await;
    let old = &scene.listeners[0];
    let mut drain = pin!(old.drain(1000, Duration::MAX));
    assert!(poll_once(&mut drain).is_pending());
    old.endpoint().shut_down();
    patiently(drain).await;
}
