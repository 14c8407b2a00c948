//! What a take-over does to the outcomes of streams and closes.

use super::loopback::{patiently, pattern, poll_once};
use super::take_over_handles::Scene;
use crate::*;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};

#[tokio::test]
async fn a_close_answers_for_a_stream_that_the_take_over_has_reset() {
    for deploy in [Scene::deploy, Scene::deploy_in_version_1] {
        let ((mut scene, connection), bytes) = (Scene::new().await, pattern(4_000_000));
        let mut send = connection.open_uni().await.unwrap();
        let mut sending = pin!(connection.pausable(send.send_all(&bytes)));
        let mut recv = tokio::select! {
            _ = &mut sending => panic!("the phone has no credit for all of it"),
            recv = patiently(scene.phone.accept_uni()) => recv.unwrap(),
        };
        let connection = deploy(&mut scene);
        assert_eq!(patiently(recv.received_reset()).await, Ok(Some(0)));
        assert_eq!(patiently(connection.close(0, "")).await, Err(ConnectionError::Closed { delivered: false }));
    }
}

#[tokio::test]
async fn an_early_stop_is_told_by_a_successor_only_once_the_upload_has_come() {
    const LEN: usize = 4 << 20;
    let (mut scene, connection) = Scene::new().await;
    let (mut upload, answer) = scene.phone.open_bi().await.unwrap();
    upload.post(pattern(LEN).into()).and_then(|()| upload.finish()).unwrap();
    drop(answer);
    let (mut send, _recv) = patiently(connection.accept_bi()).await.unwrap();
    let began = std::time::Instant::now();
    send.send_last(&b"ok"[..]).await.unwrap();
    // The phone's stop goes ahead of its ACK of this.
    let mut marker = connection.open_uni().await.unwrap();
    marker.finish().unwrap();
    patiently(marker.delivered()).await.unwrap();

    let (mut send, mut recv) = scene.deploy().try_accept_bi().unwrap().unwrap();
    let outcome = poll_once(&mut pin!(send.delivered()));
    // A reader that pauses for 2 s is told in any case.
    assert!(outcome.is_pending() || began.elapsed().as_secs() >= 2, "{outcome:?}");
    assert_eq!(patiently(recv.recv_to_end(LEN)).await.unwrap().len(), LEN);
    assert_eq!(patiently(send.delivered()).await, Err(SendError::Stopped(0)));
}

/// The phone's halves, and the server's halves and member.
async fn joined(scene: &Scene, connection: &Connection) -> ((SendStream, RecvStream), SendStream, RecvStream, Member) {
    let mut phone = scene.phone.open_bi().await.unwrap();
    phone.0.send_all(b"join").await.unwrap();
    let (mut send, recv) = patiently(connection.accept_bi()).await.unwrap();
    let member = send.join(&connection.group(1)).unwrap();
    (phone, send, recv, member)
}

async fn close_after_a_publication(connection: Connection) -> Result<(), ConnectionError> {
    connection.group(1).publish(b"for the others").unwrap();
    patiently(connection.close(0, "")).await
}

struct DropsOnWake(Mutex<Option<Member>>);

impl Wake for DropsOnWake {
    fn wake(self: Arc<Self>) {
        self.0.lock().unwrap().take();
    }
}

#[tokio::test]
async fn a_stopped_member_that_is_dropped_just_as_its_task_is_woken_does_not_come_back() {
    let (mut scene, connection) = Scene::new().await;
    let ((_request, answer), mut send, _recv, member) = joined(&scene, &connection).await;
    let waker = Waker::from(Arc::new(DropsOnWake(Mutex::new(Some(member)))));
    assert!(send.poll_delivered(&mut Context::from_waker(&waker)).is_pending());
    answer.stop(7);
    assert_eq!(patiently(send.delivery()).await, Err(SendError::Stopped(7)));
    assert_eq!(close_after_a_publication(scene.deploy()).await, Ok(()));
}

#[tokio::test]
async fn nor_does_one_that_a_successor_has_let_go_unclaimed() {
    let (mut scene, connection) = Scene::new().await;
    let ((_request, answer), mut send, _recv, _member) = joined(&scene, &connection).await;
    answer.stop(7);
    assert_eq!(patiently(send.delivered()).await, Err(SendError::Stopped(7)));
    let (send, _recv) = scene.deploy().try_accept_bi().unwrap().unwrap();
    drop(send);
    assert_eq!(close_after_a_publication(scene.deploy()).await, Ok(()));
}

/// ddf82da's record does not say which streams were stopped. Here the core has forgotten that instead, after 17 stops.
#[tokio::test]
#[should_panic(expected = "all was delivered")]
async fn a_close_after_version_1_does_not_answer_for_a_member_that_had_left() {
    let (mut scene, connection) = Scene::new().await;
    let ((mut request, mut answer), mut send, mut recv, member) = joined(&scene, &connection).await;
    request.finish().unwrap();
    patiently(recv.recv_to_end(9)).await.unwrap();
    // More than the phone has credit for, so that the member goes before its stream ends.
    member.group().publish(&pattern(100_000)).unwrap();
    member.finish();
    patiently(answer.recv_to_end(100_000)).await.unwrap();
    patiently(send.delivered()).await.unwrap();
    for _ in 0..17 {
        let mut stopped = connection.open_uni().await.unwrap();
        stopped.send_all(b"x").await.unwrap();
        let mut marker = connection.open_uni().await.unwrap();
        marker.finish().unwrap();
        patiently(marker.delivered()).await.unwrap();
        patiently(scene.phone.accept_uni()).await.unwrap().stop(7);
        patiently(scene.phone.accept_uni()).await.unwrap();
        assert_eq!(patiently(stopped.delivered()).await, Err(SendError::Stopped(7)));
    }
    assert_eq!(close_after_a_publication(scene.deploy_in_version_1()).await, Ok(()), "all was delivered");
}
