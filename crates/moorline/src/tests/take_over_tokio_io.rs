//! A take-over while tokio's adapters have a stream.

use super::loopback::{patiently, pattern, poll_once};
use super::support;
use super::take_over_handles::{Scene, try_listen};
use crate::*;
use std::pin::pin;
use std::task::Poll;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, BufWriter};
use tokio_stream::StreamExt;
use tokio_util::codec::{FramedRead, LinesCodec};

fn code() -> u64 {
    TransportConfig::default().dropped_code
}

/// A stream at both ends, whose first bytes wait in the server's inbox.
async fn stream(scene: &Scene, connection: &Connection, first: &[u8]) -> [(SendStream, RecvStream); 2] {
    let mut phone = scene.phone.open_bi().await.unwrap();
    phone.0.send_all(first).await.unwrap();
    let accepted = patiently(connection.accept_bi()).await.unwrap();
    // The stream is announced just ahead of its bytes. The worker answers this after the turn that brings both.
    patiently(accepted.0.blocked()).await.unwrap();
    [phone, accepted]
}

/// Has `read` take the start of a message and wait for more. Both ends must then hear of the take-over.
async fn fails_at_both_ends(read: impl AsyncFnOnce(&mut RecvStream)) {
    let (mut scene, connection) = Scene::new().await;
    let [(mut upload, _answer), (_send, mut recv)] = stream(&scene, &connection, b"half").await;
    let mut reading = pin!(connection.pausable(read(&mut recv)));
    assert!(poll_once(&mut reading).is_pending());

    let _between = scene.deploy();
    let (_send, mut recv) = scene.deploy().accept_bi().await.unwrap();
    _ = upload.send(b" a message\n").await;
    assert_eq!(patiently(upload.delivered()).await, Err(SendError::Stopped(code())));
    assert_eq!(patiently(recv.recv()).await, Err(ReadError::PlaceLost));
    assert_eq!(patiently(recv.recv_to_end(99)).await, Err(ReadError::Reset(code()).into()));
}

#[tokio::test]
async fn a_reader_that_keeps_bytes_to_itself_leaves_no_hole() {
    fails_at_both_ends(async |recv| _ = recv.read_exact(&mut [0; 15]).await).await;
    fails_at_both_ends(async |recv| _ = recv.read_u64().await).await;
    fails_at_both_ends(async |recv| _ = recv.read_to_end(&mut Vec::new()).await).await;
    fails_at_both_ends(async |recv| _ = BufReader::new(recv).read_line(&mut String::new()).await).await;
    fails_at_both_ends(async |recv| _ = FramedRead::new(recv, LinesCodec::new()).next().await).await;
    // It waits for its writer, and so not in any call of ours.
    let (mut narrow, _other_end) = tokio::io::duplex(1);
    fails_at_both_ends(async |recv| _ = tokio::io::copy(recv, &mut narrow).await).await;
}

/// Has `write` start a long answer, and `meanwhile` run beside it. Both ends must then hear of the take-over.
async fn is_reset(write: impl AsyncFnOnce(&mut SendStream, &[u8]), meanwhile: impl FnOnce(&Connection, &RecvStream)) {
    let ((mut scene, connection), bytes) = (Scene::new().await, pattern(4_000_000));
    let [(_upload, mut answer), (mut send, recv)] = stream(&scene, &connection, b"?").await;
    let mut writing = pin!(connection.pausable(write(&mut send, &bytes)));
    tokio::select! {
        () = &mut writing => panic!("the phone has no credit for all of it"),
        first = patiently(answer.recv()) => assert!(first.unwrap().is_some()),
    }
    meanwhile(&connection, &recv);

    let (mut send, _recv) = scene.deploy().accept_bi().await.unwrap();
    assert_eq!(poll_once(&mut pin!(send.send(b"again"))), Poll::Ready(Err(SendError::Reset(code()))));
    assert_eq!(patiently(answer.received_reset()).await, Ok(Some(code())));
}

#[tokio::test]
async fn a_writer_that_keeps_its_place_to_itself_repeats_nothing() {
    is_reset(async |send, mut bytes| _ = tokio::io::copy(&mut bytes, send).await, |_, _| {}).await;
    is_reset(async |send, mut bytes| _ = send.write_all_buf(&mut bytes).await, |_, _| {}).await;
    let buffered = async |send: &mut SendStream, bytes: &[u8]| {
        let mut send = BufWriter::new(send);
        for piece in bytes.chunks(100) {
            send.write_all(piece).await.unwrap();
        }
    };
    is_reset(buffered, |_, _| {}).await;
}

#[tokio::test]
async fn another_tasks_save_does_not_answer_for_a_call_that_is_under_way() {
    let save = |connection: &Connection, recv: &RecvStream| {
        connection.save("other");
        recv.save("other");
    };
    is_reset(async |send, bytes| _ = send.write_all(bytes).await, save).await;
}

#[tokio::test]
async fn nor_does_a_save_in_the_same_poll() {
    let (mut scene, connection) = Scene::new().await;
    let [_phone, (send, mut recv)] = stream(&scene, &connection, b"half").await;
    let (mut narrow, _other_end) = tokio::io::duplex(1);
    let both = async { tokio::join!(biased; tokio::io::copy(&mut recv, &mut narrow), async { send.save("other") }) };
    let mut both = pin!(connection.pausable(both));
    assert!(poll_once(&mut both).is_pending());
    let (_send, mut recv) = scene.deploy().accept_bi().await.unwrap();
    assert_eq!(recv.try_recv(), Poll::Ready(Err(ReadError::PlaceLost)));
}

/// A confirmed upload of which `read_exact` has taken the start, and the server's halves.
async fn confirmed(scene: &Scene, connection: &Connection) -> (RecvStream, SendStream, RecvStream) {
    let [(mut upload, answer), (send, mut recv)] = stream(scene, connection, b"abcd").await;
    upload.finish().unwrap();
    patiently(upload.delivered()).await.unwrap();
    recv.read_exact(&mut [0; 2]).await.unwrap();
    (answer, send, recv)
}

#[tokio::test]
async fn a_take_over_waits_for_the_reader_of_a_confirmed_stream_to_save() {
    let (mut scene, connection) = Scene::new().await;
    let (_answer, _send, recv) = confirmed(&scene, &connection).await;
    let saver = std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(300));
        recv.save("two");
        recv
    });
    let (_send, mut recv) = scene.deploy().accept_bi().await.unwrap();
    assert_eq!((patiently(recv.recv_to_end(9)).await, recv.saved()), (Ok(b"cd".into()), "two".into()));
    saver.join().unwrap();
}

#[tokio::test]
async fn confirmed_bytes_stay_readable_behind_a_lost_place() {
    let (mut scene, connection) = Scene::new().await;
    let _kept = confirmed(&scene, &connection).await;
    let (_answer, _send, dropped) = confirmed(&scene, &connection).await;
    drop(dropped);

    let connection = scene.deploy();
    let [mut kept, mut dropped] = [(); 2].map(|()| connection.try_accept_bi().unwrap().unwrap().1);
    assert_eq!([kept.try_recv(), dropped.try_recv()], [(); 2].map(|()| Poll::Ready(Err(ReadError::PlaceLost))));
    assert_eq!(patiently(kept.recv_to_end(9)).await.unwrap(), b"cd");
}

/// Has a take-over fail while `recv` has read "ab" of "abcd" and saved nothing, and pass once it has.
async fn is_refused_until_saved(mut scene: Scene, recv: RecvStream) {
    let error = try_listen(scene.listeners[0].local_addr(), Vec::new).expect_err("confirmed bytes were lost");
    assert!(error.to_string().contains("`save`"), "{error}");
    recv.save("ab");
    let connection = scene.deploy();
    let mut recv = match connection.try_accept_uni() {
        Ok(Some(recv)) => recv,
        _ => connection.try_accept_bi().unwrap().unwrap().1,
    };
    assert_eq!((recv.saved(), patiently(recv.recv_to_end(9)).await), ("ab".into(), Ok(b"cd".into())));
}

async fn confirmed_one_way(scene: &Scene, connection: &Connection) -> RecvStream {
    let mut upload = scene.phone.open_uni().await.unwrap();
    upload.send_last(&b"abcd"[..]).await.unwrap();
    patiently(upload.delivered()).await.unwrap();
    patiently(connection.accept_uni()).await.unwrap()
}

#[tokio::test]
async fn a_take_over_fails_rather_than_lose_confirmed_bytes_of_a_one_way_stream() {
    let (scene, connection) = Scene::new().await;
    let mut recv = confirmed_one_way(&scene, &connection).await;
    recv.read_exact(&mut [0; 2]).await.unwrap();
    is_refused_until_saved(scene, recv).await;
}

#[tokio::test]
async fn or_of_a_peer_that_has_left() {
    let (scene, connection) = Scene::new().await;
    let (_answer, _send, recv) = confirmed(&scene, &connection).await;
    patiently(scene.phone.close(0, "")).await.unwrap();
    patiently(connection.closed()).await;
    is_refused_until_saved(scene, recv).await;
}

/// The phone reads nothing, so the answer stays unacknowledged.
fn finish_long_answer(send: &mut SendStream) {
    send.post(pattern(1 << 20).into()).and_then(|()| send.finish()).unwrap();
}

#[tokio::test]
async fn or_behind_an_answer_that_is_finished_and_on_its_way() {
    let (scene, connection) = Scene::new().await;
    let (_answer, mut send, recv) = confirmed(&scene, &connection).await;
    finish_long_answer(&mut send);
    is_refused_until_saved(scene, recv).await;
}

#[tokio::test]
async fn or_beside_a_wait_for_that_answer_that_has_not_begun_or_is_over() {
    let (scene, connection) = Scene::new().await;
    let (_answer, mut send, recv) = confirmed(&scene, &connection).await;
    finish_long_answer(&mut send);
    let _later = send.delivery();
    assert!(poll_once(&mut pin!(send.delivered())).is_pending());
    is_refused_until_saved(scene, recv).await;
}

#[tokio::test]
async fn neither_a_dropped_reader_nor_a_task_that_waits_for_its_answer_to_arrive_forbids_a_take_over() {
    let (mut scene, connection) = Scene::new().await;
    let (_answer, mut answered, dropped) = confirmed(&scene, &connection).await;
    drop(dropped);
    answered.finish().unwrap();
    patiently(answered.delivered()).await.unwrap();
    let (_answer, mut waiting, _recv) = confirmed(&scene, &connection).await;
    finish_long_answer(&mut waiting);
    let mut delivered = pin!(waiting.delivered());
    assert!(poll_once(&mut delivered).is_pending());
    let (_answer, mut also_waiting, _recv) = confirmed(&scene, &connection).await;
    let mut delivery = also_waiting.delivery();
    finish_long_answer(&mut also_waiting);
    assert!(poll_once(&mut delivery).is_pending());

    let connection = scene.deploy();
    for _ in 0..3 {
        assert_eq!(connection.try_accept_bi().unwrap().unwrap().1.try_recv(), Poll::Ready(Err(ReadError::PlaceLost)));
    }
}

/// At any moment some task is between its read and its record, so only the freeze can wait for all.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_confirmed_upload_is_lost_although_some_reader_is_always_unsaved() {
    let ((mut scene, connection), (store, mut stored)) = (Scene::new().await, tokio::sync::mpsc::unbounded_channel());
    let serve = |connection: Connection| {
        let store = store.clone();
        tokio::spawn(connection.clone().pausable(async move {
            while let Ok(mut recv) = connection.accept_uni().await {
                let store = store.clone();
                tokio::spawn(connection.pausable(async move {
                    let number = recv.read_u64().await;
                    tokio::time::sleep(std::time::Duration::from_millis(40)).await;
                    store.send(number.ok())
                }));
            }
        }))
    };
    serve(connection);
    let (phone, (stop, mut stopped)) = (scene.phone.clone(), tokio::sync::oneshot::channel());
    let uploads = tokio::spawn(async move {
        let mut count = 0u64;
        while stopped.try_recv().is_err() {
            phone.open_uni().await.unwrap().send_last(&count.to_be_bytes()[..]).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
            count += 1;
        }
        count
    });
    let mut numbers = vec![patiently(stored.recv()).await.unwrap()];
    serve(scene.deploy());
    stop.send(()).unwrap();
    let count = uploads.await.unwrap();
    while numbers.len() < count as usize {
        numbers.push(patiently(stored.recv()).await.unwrap());
    }
    numbers.sort();
    assert_eq!(numbers, Vec::from_iter((0..count).map(Some)));
}

/// Its peer still waits for an answer, and could keep the task from ever saving. Nobody knows what the task has done with those bytes.
#[tokio::test]
#[should_panic(expected = "confirmed bytes did not pass")]
async fn what_an_adapter_has_taken_of_a_confirmed_stream_passes() {
    let (mut scene, connection) = Scene::new().await;
    let _held = confirmed(&scene, &connection).await;
    let (_send, mut recv) = scene.deploy().accept_bi().await.unwrap();
    assert_eq!(patiently(recv.recv_to_end(9)).await, Ok(b"abcd".into()), "confirmed bytes did not pass");
}

/// Has `step` read two bytes and send two, after which the stream must go on in both directions.
async fn goes_on(step: impl AsyncFnOnce(&mut SendStream, &mut RecvStream)) {
    let (mut scene, connection) = Scene::new().await;
    let [(mut upload, mut answer), (mut send, mut recv)] = stream(&scene, &connection, b"abcd").await;
    patiently(connection.pausable(step(&mut send, &mut recv))).await;

    let (mut send, mut recv) = scene.deploy().accept_bi().await.unwrap();
    upload.finish().unwrap();
    assert_eq!(patiently(recv.recv_to_end(9)).await.unwrap(), b"cd");
    _ = send.finish();
    assert_eq!(patiently(answer.recv_to_end(9)).await.unwrap(), b"xy");
}

async fn exchange(send: &mut SendStream, recv: &mut RecvStream) {
    recv.read_exact(&mut [0; 2]).await.unwrap();
    send.write_all(b"xy").await.unwrap();
}

#[tokio::test]
async fn a_stream_that_was_saved_after_an_adapters_call_goes_on() {
    goes_on(async |send, recv| {
        exchange(send, recv).await;
        tokio::task::yield_now().await;
        send.save("");
        recv.save("");
    })
    .await;
    goes_on(async |send, recv| {
        exchange(send, recv).await;
        send.shutdown().await.unwrap();
        recv.save("");
    })
    .await;
}

/// Its task may have no state, or keep it in the listener's bytes.
#[tokio::test]
async fn cancel_safe_calls_need_no_save() {
    goes_on(async |send, recv| {
        assert_eq!((recv.read(&mut [0]).await.unwrap(), recv.read_u8().await.unwrap()), (1, b'b'));
        assert_eq!((send.write(b"x").await.unwrap(), send.write_buf(&mut &b"y"[..]).await.unwrap()), (1, 1));
    })
    .await;
    goes_on(async |send, recv| {
        assert_eq!((recv.read_buf(&mut &mut [0][..]).await.unwrap(), recv.read_i8().await.unwrap()), (1, b'b' as i8));
        assert_eq!(send.write_vectored(&[b"x", b"y"].map(|it| std::io::IoSlice::new(it))).await.unwrap(), 2);
    })
    .await;
}

/// Plays a successor of version 1 until it has the freeze's records, or else gives the predecessor's refusal.
fn roll_back(listener: &Listener) -> Result<moorline_io::Line, String> {
    (0..6).find_map(|_| try_roll_back(listener)).unwrap_or_else(|| Err("six attempts have failed".into()))
}

/// `None` if it is to ask again.
fn try_roll_back(listener: &Listener) -> Option<Result<moorline_io::Line, String>> {
    let line = moorline_io::Line::dial(listener.local_addr()).unwrap().unwrap();
    let later = std::time::Instant::now() + std::time::Duration::from_secs(60);
    // A hello for one worker in version 1. The offer and each round get *ready*, except the freeze's.
    line.send(1, &[&[0, 0, 0, 1, 0, 0, 0, 1, 0, 1]], &[], later).unwrap();
    loop {
        let message = line.receive(later).unwrap();
        match (message.kind, &message.body[..]) {
            (5, [1]) => return Some(Ok(line)),
            (2 | 5, _) => line.send(3, &[], &[], later).unwrap(),
            (7, _) => {
                std::thread::sleep(std::time::Duration::from_millis(200));
                return None;
            }
            (8, why) => return Some(Err(String::from_utf8_lossy(why).into())),
            _ => {}
        }
    }
}

#[tokio::test]
async fn the_predecessor_fails_such_a_stream_for_a_successor_of_version_1() {
    let (scene, connection) = Scene::new().await;
    let [(mut upload, mut answer), (mut send, mut recv)] = stream(&scene, &connection, b"abcd").await;
    exchange(&mut send, &mut recv).await;

    let line = roll_back(&scene.listeners[0]).unwrap();
    // That successor would confirm a FIN that waits in the spool, unless the phone knows by now.
    assert_eq!(poll_once(&mut pin!(upload.delivered())), Poll::Ready(Err(SendError::Stopped(code()))));
    drop(line);
    assert_eq!(patiently(recv.recv()).await, Ok(Some("cd".into())));
    assert_eq!(patiently(recv.recv()).await, Err(ReadError::Reset(code())));
    assert_eq!(patiently(answer.received_reset()).await, Ok(Some(code())));
}

#[tokio::test]
async fn a_roll_back_fails_rather_than_lose_unread_bytes_and_then_fails_no_reader() {
    let (scene, connection) = Scene::new().await;
    let (_answer, _send, mut recv) = confirmed(&scene, &connection).await;
    let [(mut upload, _answer), (_send, mut other)] = stream(&scene, &connection, b"ab").await;
    other.read_exact(&mut [0; 2]).await.unwrap();

    assert!(roll_back(&scene.listeners[0]).is_err_and(|why| why.contains("`save`")));
    assert_eq!(patiently(recv.recv_to_end(9)).await.unwrap(), b"cd");
    upload.send_last(&b"cd"[..]).await.unwrap();
    assert_eq!(patiently(other.recv_to_end(9)).await.unwrap(), b"cd");
}

/// A round trip of 350 ms.
#[derive(Default)]
struct Far(std::collections::VecDeque<(Instant, Way, Route, Vec<u8>)>);

impl Link for Far {
    fn carry(&mut self, now: Instant, way: Way, route: Route, datagram: &[u8], _: &mut dyn FnMut(Way, Route, &[u8])) {
        self.0.push_back((now + 175_000, way, route, datagram.to_vec()));
    }

    fn release(&mut self, now: Instant, pass: &mut dyn FnMut(Way, Route, &[u8])) -> Instant {
        while let Some((_, way, route, datagram)) = self.0.pop_front_if(|kept| kept.0 <= now) {
            pass(way, route, &datagram);
        }
        self.0.front().map_or(Instant::NEVER, |kept| kept.0)
    }
}

#[tokio::test]
#[should_panic(expected = "six attempts have failed")]
async fn a_roll_back_waits_for_a_far_phone_that_has_a_new_stop_in_every_freeze() {
    let readers = std::sync::Arc::new(std::sync::Mutex::new(Vec::<RecvStream>::new()));
    let in_pause = readers.clone();
    let stop_one = move || {
        in_pause.lock().unwrap().pop().into_iter().for_each(|recv| recv.stop(7));
        Vec::new()
    };
    let listener = try_listen(support::ANY_PORT, stop_one).unwrap();
    let client = support::client().link(|_| Box::<Far>::default()).bind(support::ANY_PORT).unwrap();
    let phone = client.connect(listener.local_addr(), "localhost").await.unwrap();
    let (connection, mut uploads) = (listener.accept().await.unwrap(), Vec::new());
    for _ in 0..6 {
        uploads.push(phone.open_uni().await.unwrap());
        uploads.last_mut().unwrap().send_all(b"half").await.unwrap();
        let recv = patiently(connection.accept_uni()).await.unwrap();
        readers.lock().unwrap().push(recv);
    }
    roll_back(&listener).unwrap();
    assert_eq!(poll_once(&mut pin!(uploads[5].delivered())), Poll::Ready(Err(SendError::Stopped(7))));
}

/// The phone must hear of the stop before the commit, which can still fail.
#[tokio::test]
#[should_panic(expected = "the reader was failed for nothing")]
async fn a_roll_back_that_is_abandoned_costs_no_stream() {
    let (scene, connection) = Scene::new().await;
    let [(mut upload, _answer), (_send, mut recv)] = stream(&scene, &connection, b"ab").await;
    recv.read_exact(&mut [0; 2]).await.unwrap();
    drop(roll_back(&scene.listeners[0]).unwrap());
    _ = upload.send_last(&b"cd"[..]).await;
    assert_eq!(patiently(recv.recv_to_end(9)).await, Ok(b"cd".into()), "the reader was failed for nothing");
}
