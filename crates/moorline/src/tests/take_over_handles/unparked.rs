//! A connection of which the application holds something ends in the old process, whose tasks are never stopped.

use super::*;
use std::sync::OnceLock;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, BufWriter};
use tokio::task::JoinSet;
use tokio_stream::StreamExt;
use tokio_util::codec::{FramedRead, LinesCodec};

/// Each reader has a connection of its own, and has taken "half" of a message when the server is replaced.
#[tokio::test]
async fn a_reader_that_keeps_bytes_to_itself_keeps_them_and_both_ends_get_an_error() {
    let (mut scene, _) = Scene::new().await;
    let (mut uploads, mut readers) = (Vec::new(), JoinSet::new());
    for kind in 0..6 {
        let (phone, connection) = scene.dial().await;
        let mut upload = phone.open_uni().await.unwrap();
        upload.send_all(b"half").await.unwrap();
        flush(&phone).await;
        uploads.push(upload);
        let mut recv = patiently(connection.accept_uni()).await.unwrap();
        readers.spawn(async move {
            let (mut read, mut exact) = (Vec::new(), [0; 15]);
            let has_failed = match kind {
                0 => (recv.read_exact(&mut exact).await.is_err(), read.extend(&exact[..4])).0,
                1 => recv.read_to_end(&mut read).await.is_err(),
                2 => BufReader::new(recv).read_until(b'\n', &mut read).await.is_err(),
                3 => tokio::io::copy(&mut recv, &mut read).await.is_err(),
                4 => (recv.recv_to_end(99).await.is_err(), read.extend(b"half")).0,
                _ => {
                    let mut lines = FramedRead::new(recv, LinesCodec::new());
                    (lines.next().await.unwrap().is_err(), read.extend(&lines.read_buffer()[..])).0
                }
            };
            assert!(has_failed && read == b"half", "reader {kind} has {read:?}");
        });
    }
    assert!(scene.try_deploy().await.is_none());
    patiently(readers.join_all()).await;
    for mut upload in uploads {
        assert!(matches!(patiently(upload.delivered()).await, Err(SendError::Connection(_))));
    }
}

/// No successor can send the answer again from its start.
#[tokio::test]
async fn a_writer_that_keeps_its_place_to_itself_repeats_nothing_and_both_ends_get_an_error() {
    let ((mut scene, _), bytes) = (Scene::new().await, Bytes::from(pattern(4_000_000)));
    let (mut answers, mut writers) = (Vec::new(), JoinSet::new());
    for kind in 0..7 {
        let ((phone, connection), mut bytes) = (scene.dial().await, bytes.clone());
        let mut send = connection.open_uni().await.unwrap();
        writers.spawn(async move {
            let has_failed = match kind {
                0 => send.send_all(&bytes).await.is_err(),
                1 => send.send_last(bytes).await.is_err(),
                2 => send.send_bytes(&mut bytes).await.is_err(),
                3 => send.write_all(&bytes).await.is_err(),
                4 => send.write_all_buf(&mut bytes).await.is_err(),
                5 => tokio::io::copy(&mut &bytes[..], &mut send).await.is_err(),
                _ => BufWriter::new(&mut send).write_all(&bytes).await.is_err(),
            };
            assert!(has_failed, "writer {kind}");
            assert_eq!(connection.close(0, "").await, Err(replaced()));
        });
        answers.push(patiently(phone.accept_uni()).await.unwrap());
    }
    assert!(scene.try_deploy().await.is_none());
    patiently(writers.join_all()).await;
    for mut answer in answers {
        let mut read = Vec::new();
        assert!(patiently(answer.read_to_end(&mut read)).await.is_err() && bytes.starts_with(&read));
    }
}

/// Each case has a connection with a confirmed request, of which a task has read half, and does something else with the answer.
#[tokio::test]
async fn nothing_that_the_other_half_does_excuses_a_reader_that_is_held() {
    let (mut scene, _) = Scene::new().await;
    let (mut readers, mut kept) = (Vec::new(), Vec::<Box<dyn std::any::Any>>::new());
    let finish_long_answer = |send: &mut SendStream| send.post(pattern(1 << 20).into()).and_then(|()| send.finish());
    for case in 0..6 {
        let connection;
        (scene.phone, connection) = scene.dial().await;
        let (answer, (mut send, mut recv)) = scene.confirmed(&connection).await;
        recv.read_exact(&mut [0; 2]).await.unwrap();
        match case {
            0 => {}
            1 => finish_long_answer(&mut send).unwrap(),
            2 => assert!(finish_long_answer(&mut send).is_ok() && poll_once(&mut pin!(send.delivered())).is_pending()),
            3 => send.join(&connection.group(1)).unwrap().finish(),
            4 => connection.stay().await.unwrap().save("the connection's own state"),
            _ => kept.push(Box::new(scene.confirmed(&connection).await.1.park("another stream"))),
        }
        kept.push(Box::new((answer, send.park("tick"))));
        readers.push(recv);
    }
    assert!(scene.try_deploy().await.is_none());
    for mut recv in readers {
        assert_eq!(recv.recv_to_end(9).await.unwrap(), b"cd");
    }
}

#[tokio::test]
async fn a_stay_keeps_a_connection_here_for_a_task_that_has_dropped_its_stream() {
    let (mut scene, connection) = Scene::new().await;
    let (_answer, (send, mut recv)) = scene.confirmed(&connection).await;
    recv.recv_to_end(9).await.unwrap();
    let stay = connection.stay().await.unwrap();
    drop((send, recv));
    assert!(scene.try_deploy().await.is_none());
    assert_eq!((patiently(connection.closed()).await, scene.left_behind()), (replaced(), 1));
    drop(stay);
    assert_eq!(scene.left_behind(), 0);
}

#[tokio::test]
async fn without_one_the_connection_passes_and_the_request_is_not_read_again() {
    let (mut scene, connection) = Scene::new().await;
    let (_answer, (send, mut recv)) = scene.confirmed(&connection).await;
    recv.read_exact(&mut [0; 4]).await.unwrap();
    drop(recv);
    let _ticks = send.park("tick");
    assert_eq!(scene.deploy().await.accept_bi().await.unwrap().1.recv().await, Err(ReadError::Dropped));
}

type Closed = Arc<OnceLock<Result<(), ConnectionError>>>;

/// The phone sends half a message, and closes in the freeze.
async fn half_a_message() -> (Scene, RecvStream, SendStream, Closed) {
    let ((scene, connection), closed) = (Scene::new().await, Closed::default());
    let (phone, outcome) = (scene.phone.clone(), closed.clone());
    scene.in_freeze(move || _ = outcome.get_or_init(|| pollster::block_on(phone.close(0, ""))));
    let mut upload = scene.phone.open_uni().await.unwrap();
    upload.send_all(b"ab").await.unwrap();
    let recv = patiently(connection.accept_uni()).await.unwrap();
    flush(&scene.phone).await;
    (scene, recv, upload, closed)
}

#[tokio::test]
async fn a_close_that_crosses_a_freeze_confirms_no_half_of_a_message_that_is_lost() {
    let (mut scene, mut recv, _upload, closed) = half_a_message().await;
    let task = tokio::spawn(async move {
        let mut message = [0; 4];
        (recv.read_exact(&mut message).await.is_err(), message)
    });
    assert!(scene.try_deploy().await.is_none());
    assert_eq!((closed.get(), patiently(task).await.unwrap()), (Some(&Ok(())), (true, *b"ab\0\0")));
}

#[tokio::test]
async fn nor_if_its_reader_is_parked() {
    let (mut scene, recv, _upload, closed) = half_a_message().await;
    let task = tokio::spawn(recv.park("state").when_readable(4));
    let successor = scene.try_deploy().await;
    // If a freeze was abandoned, the connection has ended in the old process.
    let mut recv = match patiently(task).await.unwrap() {
        Ok(recv) => recv,
        Err(Moved) => successor.unwrap().accept_uni().await.unwrap(),
    };
    assert_eq!((closed.get(), recv.saved(), recv.recv().await), (Some(&Ok(())), "state".into(), Ok(Some("ab".into()))));
}

#[tokio::test]
async fn a_take_over_passes_beside_a_copy_that_is_behind() {
    let (mut scene, connection) = Scene::new().await;
    let (mut upload, _answer) = scene.phone.open_bi().await.unwrap();
    upload.post(pattern(8 << 20).into()).and_then(|()| upload.finish()).unwrap();
    let (mut send, mut recv) = patiently(connection.accept_bi()).await.unwrap();
    let echo = tokio::spawn(async move { tokio::io::copy(&mut recv, &mut send).await });
    until(async || upload.blocked().await.unwrap().is_some_and(|it| it.duration.as_secs() >= 1)).await;
    assert!(scene.try_deploy().await.is_none());
    assert!(patiently(echo).await.unwrap().is_err() && patiently(upload.delivered()).await.is_err());
    assert_eq!(connection.closed().await, replaced());
}

/// The store outlasts the take-over, and its write comes before the commit or after it.
#[tokio::test]
async fn a_task_that_awaits_its_store_stores_each_record_once() {
    for writes_first in [true, false] {
        let ((mut scene, connection), (store, mut stored)) = (Scene::new().await, mpsc::unbounded_channel());
        let (_answer, (_, mut recv)) = scene.confirmed(&connection).await;
        let (deployed, is_deployed) = oneshot::channel();
        let old = tokio::spawn(async move {
            recv = recv.park("").when_readable(4).await.unwrap();
            let record = recv.recv().await.unwrap();
            writes_first.then(|| store.send(record.clone()));
            is_deployed.await.unwrap();
            (!writes_first).then(|| store.send(record));
        });
        assert!(scene.try_deploy().await.is_none(), "a successor could store the record again");
        deployed.send(()).unwrap();
        patiently(old).await.unwrap();
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| stored.try_recv().ok())), [Some("abcd".into())]);
    }
}

#[tokio::test]
#[should_panic(expected = "it has lost its connection")]
async fn a_peer_whose_request_takes_longer_than_the_take_over_waits_keeps_its_connection() {
    let (mut scene, connection) = Scene::new().await;
    let _at_work = scene.confirmed(&connection).await;
    assert!(scene.try_deploy().await.is_some(), "it has lost its connection");
}

#[tokio::test]
#[should_panic(expected = "it still waits")]
async fn a_replaced_process_does_not_wait_for_ever_for_a_task_that_holds_a_stream() {
    let (mut scene, connection) = Scene::new().await;
    let _held = scene.confirmed(&connection).await;
    scene.try_deploy().await;
    assert!(tokio::time::timeout(Duration::from_secs(3), scene.listeners[0].accept()).await.is_ok(), "it still waits");
}
