//! A group's members in a take-over.

use super::*;
use std::task::{Context, Wake, Waker};

/// The phone's halves, and the server's halves and member.
async fn joined(scene: &Scene, connection: &Connection) -> (Halves, SendStream, RecvStream, Member) {
    let [phone, (mut send, recv)] = scene.stream(connection, b"join").await;
    let member = send.join(&connection.group(1)).unwrap();
    (phone, send, recv, member)
}

/// The same once the phone has stopped the stream, with nothing owed.
async fn stopped(scene: &Scene, connection: &Connection) -> (SendStream, SendStream, RecvStream, Member) {
    let ((request, answer), mut send, recv, member) = joined(scene, connection).await;
    answer.stop(7);
    assert_eq!(patiently(send.delivered()).await, Err(SendError::Stopped(7)));
    (request, send, recv, member)
}

async fn close_after_a_publication(connection: Connection) -> Result<(), ConnectionError> {
    connection.group(1).publish(b"for the others").unwrap();
    patiently(connection.close(0, "")).await
}

#[tokio::test]
async fn a_member_that_is_parked_with_its_sender_keeps_its_place_and_hears_what_old_tasks_still_publish() {
    let (mut scene, connection) = Scene::new().await;
    let mut send = connection.open_uni().await.unwrap();
    let member = send.join(&connection.group(7)).unwrap();
    let _parked = (send, member).park("");
    let moved = scene.deploy().await;
    moved.group(7).publish(b"first ").unwrap();
    let [mut send] = restored_uni(&moved).await;
    let _member = send.join(&moved.group(7)).unwrap();
    patiently(connection.group(7).publish_or_wait(b"last")).await.unwrap();
    let (mut heard, mut all) = (patiently(scene.phone.accept_uni()).await.unwrap(), [0; 10]);
    patiently(heard.read_exact(&mut all)).await.unwrap();
    assert_eq!(&all, b"first last");
}

/// Its `finish` could otherwise come after the move, and the phone would wait for the stream's end for ever.
#[tokio::test]
async fn a_member_that_is_not_parked_keeps_its_connection_here() {
    let (mut scene, connection) = Scene::new().await;
    let ((_request, mut answer), send, recv, member) = joined(&scene, &connection).await;
    let parked = (send, recv).park("");
    assert!(scene.try_deploy().await.is_none());
    assert!(patiently(answer.recv()).await.is_err());
    drop(patiently(parked.resume()).await.unwrap());
    assert_eq!(scene.left_behind(), 1);
    member.finish();
    assert_eq!(scene.left_behind(), 0);
}

#[tokio::test]
#[should_panic(expected = "with the half that has joined")]
async fn a_member_is_not_parked_with_another_stream() {
    let (scene, connection) = Scene::new().await;
    let (_phone, _send, _recv, member) = joined(&scene, &connection).await;
    drop((connection.open_uni().await.unwrap(), member).park(""));
}

#[tokio::test]
async fn a_member_that_has_finished_is_served_to_its_end_and_not_given_again() {
    let (mut scene, connection) = Scene::new().await;
    let (group, message) = (connection.group(1), pattern(1000));
    let [(send, left), stays] =
        [connection.open_uni().await.unwrap(), connection.open_uni().await.unwrap()].map(|mut send| {
            // More than the phone has credit for, so that the FIN waits.
            send.post(pattern(1 << 20).into()).unwrap();
            let member = send.join(&group).unwrap();
            (send, member)
        });
    group.publish(&message).unwrap();
    left.finish();
    drop(send);
    let _parked = stays.park("");

    let [restored] = restored_uni(&scene.deploy().await).await;
    assert_eq!(restored.id().index(), 1);
    let _parked = restored.park("");
    scene.deploy().await;
    let read = patiently(async { scene.phone.accept_uni().await.unwrap().recv_to_end(usize::MAX).await }).await;
    assert!(read.unwrap() == [pattern(1 << 20), message].concat());
}

/// Whether a close claims delivery after `late`, on a member's stream that was stopped before the take-over.
async fn confirms_stopped_member(late: impl FnOnce(&Group, Member) -> Option<Member>) -> bool {
    let (mut scene, connection) = Scene::new().await;
    let (_request, send, recv, member) = stopped(&scene, &connection).await;
    let _parked = (send, recv, member).park("");

    let connection = scene.deploy().await;
    let ((mut send, _recv), group) = (connection.try_accept_bi().unwrap().unwrap(), connection.group(1));
    let _member = late(&group, send.join(&group).unwrap());
    patiently(connection.close(0, "")).await.is_ok()
}

#[tokio::test]
async fn a_close_answers_for_a_member_that_was_stopped_before_the_take_over() {
    let finish = |_: &Group, member: Member| {
        member.finish();
        None
    };
    assert!(!confirms_stopped_member(|group, member| group.publish(b"late").map(|()| member).ok()).await);
    assert!(!confirms_stopped_member(finish).await);
    assert!(confirms_stopped_member(|_, member| Some(member)).await);
}

#[tokio::test]
async fn and_for_one_that_nobody_has_claimed_yet() {
    let (mut scene, connection) = Scene::new().await;
    let (_request, send, _, member) = stopped(&scene, &connection).await;
    let _parked = (send, member).park("");
    assert!(close_after_a_publication(scene.deploy().await).await.is_err());
}

#[tokio::test]
async fn a_stopped_streams_dropped_member_does_not_come_back() {
    let (mut scene, connection) = Scene::new().await;
    let (_request, send, recv, _) = stopped(&scene, &connection).await;
    let _parked = (send, recv).park("");
    assert_eq!(close_after_a_publication(scene.deploy().await).await, Ok(()));
}

struct DropsOnWake(Mutex<Option<Member>>);

impl Wake for DropsOnWake {
    fn wake(self: Arc<Self>) {
        self.0.lock().unwrap().take();
    }
}

#[tokio::test]
async fn nor_does_one_that_is_dropped_just_as_its_task_is_woken() {
    let (mut scene, connection) = Scene::new().await;
    let ((_request, answer), mut send, recv, member) = joined(&scene, &connection).await;
    let waker = Waker::from(Arc::new(DropsOnWake(Mutex::new(Some(member)))));
    assert!(send.poll_delivered(&mut Context::from_waker(&waker)).is_pending());
    answer.stop(7);
    assert_eq!(patiently(send.delivery()).await, Err(SendError::Stopped(7)));
    let _parked = (send, recv).park("");
    assert_eq!(close_after_a_publication(scene.deploy().await).await, Ok(()));
}

#[tokio::test]
async fn nor_does_one_that_a_successor_has_let_go_unclaimed() {
    let (mut scene, connection) = Scene::new().await;
    let (_request, send, recv, member) = stopped(&scene, &connection).await;
    let _parked = (send, recv, member).park("");
    let (_, recv) = scene.deploy().await.try_accept_bi().unwrap().unwrap();
    let _parked = recv.park("");
    assert_eq!(close_after_a_publication(scene.deploy().await).await, Ok(()));
}

#[tokio::test]
async fn a_close_does_not_answer_for_a_member_that_had_left() {
    let (mut scene, connection) = Scene::new().await;
    let ((_request, mut answer), mut send, recv, member) = joined(&scene, &connection).await;
    // More than the phone has credit for, so that the member goes before its stream ends.
    member.group().publish(&pattern(100_000)).unwrap();
    member.finish();
    patiently(answer.recv_to_end(100_000)).await.unwrap();
    patiently(send.delivered()).await.unwrap();
    // The core remembers 16 stops, and must not take a stream that it has forgotten for one of them.
    for _ in 0..17 {
        let mut stopped = connection.open_uni().await.unwrap();
        stopped.send_all(b"x").await.unwrap();
        flush(&connection).await;
        patiently(scene.phone.accept_uni()).await.unwrap().stop(7);
        patiently(scene.phone.accept_uni()).await.unwrap();
        assert_eq!(patiently(stopped.delivered()).await, Err(SendError::Stopped(7)));
    }
    let _parked = (send, recv).park("");
    assert_eq!(close_after_a_publication(scene.deploy().await).await, Ok(()), "all was delivered");
}

/// A task that stays behind is not paused, so it may publish at any moment of the freeze.
#[tokio::test]
async fn a_publication_in_the_freeze_costs_no_member_its_connection() {
    for _ in 0..10 {
        let (mut scene, connection) = Scene::new().await;
        let ((_request, mut heard), send, recv, member) = joined(&scene, &connection).await;
        let (_parked, group) = ((send, recv, member).park(""), connection.group(1));
        let (began, has_begun) = std::sync::mpsc::channel();
        scene.in_freeze(move || _ = began.send(()));
        let publisher = std::thread::spawn(move || {
            has_begun.recv().unwrap();
            (0..20_000u32).take_while(|number| group.publish(&number.to_be_bytes()).is_ok()).count() as u32
        });
        let moved = scene.deploy().await;
        for expected in 0..publisher.join().unwrap() {
            assert_eq!(patiently(heard.read_u32()).await.unwrap(), expected);
        }
        flush(&moved).await;
    }
}
