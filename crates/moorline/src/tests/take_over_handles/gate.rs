//! Whom a take-over waits for, whom it holds back, and what goes on if it fails.

use super::*;
use moorline_io::{Line, LineListener};
use std::collections::VecDeque;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use tokio::time::sleep;

/// Parks and resumes `recv` until a take-over keeps it parked, and returns that wait.
async fn until_held_back(mut recv: RecvStream) -> tokio::task::JoinHandle<Result<RecvStream, Moved>> {
    loop {
        let mut resuming = Box::pin(recv.park("").resume());
        // One `Pending` may only be a turn for other tasks.
        match (0..2).map(|_| poll_once(&mut resuming)).find(Poll::is_ready) {
            Some(Poll::Ready(resumed)) => recv = resumed.expect("it has moved without being held back"),
            _ => return tokio::spawn(resuming),
        }
        sleep(Duration::from_millis(1)).await;
    }
}

/// Keeps `connection` from coming to rest, with no single stay that is long.
fn keep_busy(connection: Connection) -> tokio::task::JoinHandle<()> {
    tokio::spawn(async move {
        let mut _stay = connection.stay().await;
        loop {
            sleep(Duration::from_millis(5)).await;
            _stay = connection.stay().await;
        }
    })
}

#[tokio::test]
async fn a_take_over_waits_for_a_slow_task_to_park() {
    let (mut scene, connection) = Scene::new().await;
    let (_answer, (_, mut recv)) = scene.confirmed(&connection).await;
    recv.read_exact(&mut [0; 2]).await.unwrap();
    let _task = tokio::spawn(async move {
        // Longer than tasks are held back.
        sleep(Duration::from_millis(1500)).await;
        recv.park("ab")
    });
    let (_send, mut recv) = scene.deploy().await.accept_bi().await.unwrap();
    assert_eq!((patiently(recv.recv_to_end(9)).await, recv.saved()), (Ok(b"cd".into()), "ab".into()));
}

#[tokio::test]
async fn a_stream_that_is_never_parked_holds_no_other_back() {
    let (scene, connection) = Scene::new().await;
    let _stuck = scene.confirmed(&connection).await;
    let annex = scene.listeners[0].succession().annex().unwrap();
    assert!(annex.held_now()());

    let (phone, other) = scene.dial().await;
    flush(&phone).await;
    let recv = other.accept_uni().await.unwrap().park("").resume().await.expect("the grace holds nobody back");
    let mut any_left = annex.hold_back();
    assert!(any_left());
    let _parked = recv.park("");
    assert!(!any_left(), "the freeze waits for the stream that is stuck");
}

/// A busy machine can only make the hold come later.
#[tokio::test]
async fn nor_does_a_take_over_hold_any_back_while_it_waits_for_that_one() {
    let (scene, connection) = Scene::new().await;
    let _stuck = scene.confirmed(&connection).await;
    let (phone, other) = scene.dial().await;
    flush(&phone).await;
    let recv = other.accept_uni().await.unwrap();
    let (began, successor) = (std::time::Instant::now(), scene.start_successor());
    let resuming = patiently(until_held_back(recv)).await;
    assert!(began.elapsed() >= Duration::from_secs(5), "another stream's reads were held");
    let _successor = successor.await.unwrap().unwrap();
    drop(patiently(resuming).await);
}

#[tokio::test]
async fn a_change_after_a_quiet_connection_was_copied_passes() {
    let (mut scene, connection) = Scene::new().await;
    let (_answer, (_, recv)) = scene.confirmed(&connection).await;
    let ((_phone, busy), stay) = (scene.dial().await, connection.stay().await.unwrap());
    let (_busy, successor) = (keep_busy(busy), scene.start_successor());
    drop(stay);
    let mut parked = recv.park("");
    // Neither a stay nor a park queues an operation, and the busy one gives the copies a second to go stale.
    let mut last = 0u32;
    let deadline = std::time::Instant::now() + Duration::from_secs(60);
    while let Ok(recv) = parked.resume().await {
        assert!(std::time::Instant::now() < deadline, "the take-over has failed");
        last += 1;
        connection.stay().await.unwrap().save(last.to_be_bytes());
        parked = recv.park(last.to_be_bytes());
        sleep(Duration::from_micros(100)).await;
    }
    scene.listeners.push(successor.await.unwrap().unwrap());
    let moved = scene.listeners[1].try_accept().unwrap().unwrap();
    assert_eq!([moved.saved(), moved.accept_bi().await.unwrap().1.saved()], [&last.to_be_bytes()[..]; 2]);
}

#[tokio::test]
async fn a_take_over_that_is_abandoned_costs_no_stream() {
    let (scene, connection) = Scene::new().await;
    scene.in_freeze(|| std::panic::resume_unwind(Box::new("no take-over gets past this")));
    let [(mut upload, _answer), (send, mut recv)] = scene.stream(&connection, b"ab").await;
    let (parked, mut message) = (send.park(""), [0; 4]);
    {
        let mut reading = pin!(recv.read_exact(&mut message));
        assert!(poll_once(&mut reading).is_pending());
        scene.start_successor().await.unwrap().unwrap_err();
        upload.send_last(&b"cd"[..]).await.unwrap();
        patiently(reading).await.expect("the reader was failed for nothing");
    }
    assert!(message == *b"abcd" && patiently(parked.resume()).await.is_ok());
}

#[tokio::test]
async fn all_that_a_freeze_has_held_back_goes_on_if_the_take_over_fails() {
    let (scene, connection) = Scene::new().await;
    let (_answer, (send, recv)) = scene.confirmed(&connection).await;
    flush(&scene.phone).await;
    scene.phone.send_datagram_with("up".into(), DatagramOptions::default().report_as(0)).unwrap();
    assert_eq!(patiently(scene.phone.datagram_outcome()).await, Ok((0, DatagramOutcome::Acknowledged)));
    let ((send, recv), (report, reported)) = ((send.park(""), recv.park("")), oneshot::channel());
    let mut everything = Some((
        report,
        Box::pin(async move {
            let datagram = connection.send_datagram_wait("down".into(), DatagramOptions::default());
            let resumed = async { (send.when_writable(1).await.is_ok(), recv.resume().await.is_ok()) };
            let (accept, receive, stay) = (connection.accept_uni(), connection.recv_datagram(), connection.stay());
            let all = tokio::join!(resumed, accept, connection.open_bi(), receive, datagram, stay);
            assert!(matches!(all, ((true, true), Ok(_), Ok(_), Ok(_), Ok(()), Ok(_))), "{all:?}");
        }),
    ));
    let runtime = tokio::runtime::Handle::current();
    scene.in_freeze(move || {
        let (report, everything) = everything.take().expect("it fails for good");
        let task = runtime.spawn(everything);
        std::thread::sleep(Duration::from_millis(20));
        _ = report.send((task.is_finished(), task));
        std::panic::resume_unwind(Box::new("no take-over gets past this"));
    });
    scene.start_successor().await.unwrap().unwrap_err();
    let (has_finished_in_freeze, task) = reported.await.unwrap();
    assert!(!has_finished_in_freeze);
    patiently(task).await.unwrap();
}

/// An operation that misses the last copy makes the successor close the connection.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thread_that_sends_datagrams_all_the_time_costs_no_connection() {
    let (mut scene, mut connection) = Scene::new().await;
    for _ in 0..5 {
        let sender = std::thread::spawn(move || {
            while connection.send_datagram("state".into()) != Err(DatagramError::Closed) {
                std::thread::sleep(Duration::from_micros(20));
            }
        });
        connection = scene.deploy().await;
        flush(&connection).await;
        sender.join().unwrap();
    }
}

#[tokio::test]
async fn a_successor_that_hangs_holds_tasks_back_only_for_a_while() {
    let (scene, connection) = Scene::new().await;
    let (_answer, (_, recv)) = scene.confirmed(&connection).await;
    let ((_phone, busy), address) = (scene.dial().await, scene.address());
    let (_busy, hangs) = (keep_busy(busy), Arc::new(AtomicBool::new(false)));
    // A stand-in passes the line's messages on, until it hangs.
    let (old, stand_in) =
        (Arc::new(Line::dial(address).unwrap().unwrap()), LineListener::bind(address, 1 << 20).unwrap());
    let (to_old, is_hanging) = (old.clone(), hangs.clone());
    std::thread::spawn(move || {
        let later = || std::time::Instant::now() + Duration::from_secs(60);
        let (stop, _open) = UnixStream::pair().unwrap();
        let new = stand_in.accept(stop.as_fd()).unwrap().unwrap();
        drop(stand_in);
        let pass = |from: &Line, to: &Line| {
            while let Ok(message) = from.receive(later()) {
                if !is_hanging.load(SeqCst) {
                    _ = to.send(message.kind, &[&message.body], &[], later());
                }
            }
            to.hang_up();
        };
        std::thread::scope(|scope| {
            scope.spawn(|| pass(&new, &to_old));
            pass(&to_old, &new);
        });
    });
    let successor = scene.start_successor();
    let resuming = patiently(until_held_back(recv)).await;
    hangs.store(true, SeqCst);
    // The predecessor waits 10 s for an answer.
    let resumed = tokio::time::timeout(Duration::from_secs(8), resuming).await;
    old.hang_up();
    assert_eq!(
        resumed.expect("it was held for as long as the successor hung").unwrap().unwrap().recv_to_end(9).await.unwrap(),
        b"abcd"
    );
    drop(successor.await);
}

/// The sender's bytes are confirmed and read, and no later process could give them to the receiver.
#[tokio::test]
async fn a_task_that_is_under_way_can_still_post_to_another_connection() {
    let (mut scene, sender) = Scene::new().await;
    let (phone, receiver) = scene.dial().await;
    flush(&phone).await;
    let (probe, news) = (receiver.accept_uni().await.unwrap(), receiver.open_uni().await.unwrap());
    let (poster, _parked) = (news.poster(), news.park(""));
    let (mut work, successor) = (VecDeque::from([sender.stay().await.unwrap()]), scene.start_successor());
    // No piece of its work is long, and some is under way whenever the tasks are held back.
    let mut held_back = pin!(until_held_back(probe));
    while poll_once(&mut held_back).is_pending() {
        work.push_front(sender.stay().await.unwrap());
        work.truncate(20);
        sleep(Duration::from_millis(1)).await;
    }
    let stay = patiently(receiver.stay()).await.expect("the receiver has left without the message");
    poster.post("abcd".into()).unwrap();
    drop((stay, work));
    scene.listeners.push(successor.await.unwrap().unwrap());
    let mut heard = patiently(phone.accept_uni()).await.unwrap();
    assert_eq!(patiently(heard.read_u32()).await.unwrap().to_be_bytes(), *b"abcd");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_quiet_connections_state_of_200_mib_passes_whole() {
    let ((mut scene, connection), state) = (Scene::new().await, pattern(1 << 20).repeat(200));
    let (_answer, (_, recv)) = scene.confirmed(&connection).await;
    let _parked = recv.park(&state);
    assert!(scene.deploy().await.accept_bi().await.unwrap().1.saved() == state);
}
