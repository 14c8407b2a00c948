//! Rule 3: the quota that writers on other threads share, and their wake-ups.

use crate::scene::{Alarm, NOW, Scene, check, spawn};
use moorline_core::{ConnectionError, Direction, SendError, StreamWriter};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

const WINDOW: u32 = 32 << 10;
const BULK: &[u8] = &[7; WINDOW as usize];

fn send_waiting(writer: &mut StreamWriter, data: &[u8]) -> Result<usize, SendError> {
    let alarm = Arc::<Alarm>::default();
    let waker = Waker::from(alarm.clone());
    loop {
        match writer.poll_send(&mut Context::from_waker(&waker), data) {
            Poll::Ready(outcome) => return outcome,
            Poll::Pending => alarm.wait(),
        }
    }
}

/// A writer is stuck, and what frees it arrives just as it begins to wait.
fn stuck_writer_is_woken(stream_window: u32) {
    let mut scene = Scene::new(stream_window);
    let mut writer = scene.writer();
    // The congestion window and what may wait beyond it. That may take a few rounds to run out.
    let quota = scene.turn(|turn| turn.stats().congestion_window) as usize * 3 / 2;
    let mut taken = 0;
    while let len @ 1.. = writer.try_send(BULK).unwrap() {
        taken += len;
        assert!(taken <= quota.min(stream_window as usize), "{taken} of {quota}");
        scene.owner.run();
    }
    assert!(taken > 0);
    scene.owner.send_to(&mut scene.client);
    scene.client.run();

    let endpoint = scene.owner.partition.endpoint().clone();
    let caller = spawn(move || {
        assert!(send_waiting(&mut writer, BULK).unwrap() > 0);
        endpoint.shut_down();
        writer
    });
    scene.client.send_to(&mut scene.owner);
    scene.owner.serve();
    caller.join().unwrap();
}

#[test]
fn a_writer_out_of_stream_credit_is_woken_by_more() {
    check(2, || stuck_writer_is_woken(100));
}

#[test]
fn a_writer_out_of_quota_is_woken_by_an_acknowledgement() {
    check(2, || stuck_writer_is_woken(WINDOW));
}

#[test]
fn a_waiting_writer_gets_the_connections_own_error() {
    check(3, || {
        let mut scene = Scene::new(100);
        let mut writer = scene.writer();
        assert_eq!(writer.try_send(BULK), Ok(100));
        scene.connection.abort(0, "").unwrap();
        let caller = spawn(move || send_waiting(&mut writer, BULK));
        scene.owner.run();
        assert_eq!(caller.join().unwrap(), Err(SendError::Connection(ConnectionError::Closed { delivered: false })));
    });
}

#[test]
fn two_writers_and_the_owner_never_take_more_than_one_would_get() {
    check(2, || {
        let mut scene = Scene::new(WINDOW);
        let writers = [scene.writer(), scene.writer()];
        let stats = scene.turn(|turn| turn.stats());
        let (window, usable) = (stats.congestion_window, stats.congestion_window - stats.datagram_size + 1);
        let free = usable - stats.bytes_in_flight;
        // The quota grows as packets leave: from what is free, less headers, to the whole window.
        // Bulk data may also have half of what can wait beyond.
        let quota = (free - free / 16 + usable / 4) as usize..=(window - stats.bytes_in_flight + usable / 4) as usize;
        let callers = writers.map(|mut writer| spawn(move || (writer.try_send(&BULK[..6000]).unwrap(), writer)));
        let own = scene.turn(|turn| turn.open_stream(Direction::Unidirectional).map(|id| turn.send(id, BULK)));
        let theirs = callers.map(|caller| caller.join().unwrap());
        let taken = own.unwrap().unwrap() + theirs[0].0 + theirs[1].0;
        assert!(quota.contains(&taken), "{taken} of {quota:?}");
    });
}

#[test]
fn a_close_that_races_a_send_delivers_whatever_was_taken() {
    check(3, || {
        let mut scene = Scene::new(WINDOW);
        let mut writer = scene.writer();
        scene.connection.close(0, "").unwrap();
        let caller = spawn(move || (writer.try_send(&BULK[..2400]).unwrap_or(0), writer));
        scene.owner.run();
        let (taken, _writer) = caller.join().unwrap();
        scene.quiesce();
        assert_eq!(scene.at_client.lock().unwrap().bytes.len(), taken);
        // The application is told in the tick after its close has left.
        scene.owner.run_at(NOW + 1_000);
        assert_eq!(scene.at_server.lock().unwrap().end, Some(ConnectionError::Closed { delivered: true }));
    });
}
