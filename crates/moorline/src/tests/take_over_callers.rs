//! An old process's log is read whatever becomes of the calls on the line. The tests play the other end of those calls.

use super::support::*;
use super::take_over_late::{Process, ROOM, hear};
use moorline_io::{Line, LineListener};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{TryRecvError, channel};
use std::time::{Duration, Instant};

const HELLO: u8 = 1;
const OFFER: u8 = 2;
const READY: u8 = 3;
const END_OF_ROUND: u8 = 5;
const COMMIT: u8 = 6;
const ASK_AGAIN: u8 = 7;
const REFUSAL: u8 = 8;
const TAKEN: u8 = 9;
const GO: u8 = 11;
const LATE: u8 = 12;
const READ_ON: u8 = 15;

fn later() -> Instant {
    Instant::now() + Duration::from_secs(60)
}

/// Takes over, and keeps only the line's listener. `None` if the freeze took too long.
fn try_to_succeed(address: SocketAddr) -> Option<LineListener> {
    let (line, mut listener) = (Line::dial(address).unwrap().unwrap(), None);
    // For one worker in version 4.
    line.send(HELLO, &[&[0, 0, 0, 4, 0, 0, 0, 4, 0, 1]], &[], later()).unwrap();
    loop {
        let message = line.receive(later()).ok()?;
        match message.kind {
            OFFER | END_OF_ROUND => line.send(READY, &[], &[], later()).ok()?,
            COMMIT => {
                listener = message.descriptors.into_iter().next().map(LineListener::from);
                line.send(READY, &[], &[], later()).ok()?;
            }
            GO => return line.send(TAKEN, &[], &[], later()).ok().and(listener),
            ASK_AGAIN | REFUSAL => return None,
            _ => {}
        }
    }
}

/// As a replaced server does, if it exits with a call that it has accepted.
#[test]
fn an_old_process_calls_again_if_its_call_to_read_on_ends_unanswered() {
    let (old, mut listener) = (Process::start(ANY_PORT), None);
    eventually(|| {
        listener = try_to_succeed(old.server.local_addr());
        listener.is_some()
    });
    old.await_hand_over();
    let ((stop, _open), (note, noted)) = (UnixStream::pair().unwrap(), channel());
    std::thread::spawn(move || {
        while let Some(line) = listener.as_ref().unwrap().accept(stop.as_fd()).unwrap() {
            _ = note.send(line.receive(later()).map(|call| call.kind));
        }
    });
    let (endpoint, mut kinds) = (old.server.endpoint(), Vec::new());
    endpoint.group(ROOM).publish(b"late").unwrap();
    let late = endpoint.late().unwrap();
    eventually(|| {
        kinds.extend(noted.try_recv().map(Result::unwrap));
        kinds.len() == 3 || late.is_closed()
    });
    assert_eq!((kinds, late.is_closed(), late.lost()), (vec![READ_ON; 3], false, 0));
    endpoint.group(ROOM).publish(b"later").unwrap();
    late.close();
}

#[tokio::test]
async fn callers_that_are_paused_before_their_first_word_hold_up_no_log() {
    let (old, client) = (Process::start(ANY_PORT), client().bind(ANY_PORT).unwrap());
    let mut member = old.join(&client).await;
    let new = old.replace();
    old.await_hand_over();
    // Each is waited for 10 s, so together they outlast the test's patience.
    let _paused = [(); 8].map(|()| Line::dial(new.server.local_addr()).unwrap().unwrap());
    old.server.endpoint().group(ROOM).publish(b"late").unwrap();
    assert_eq!(hear(&mut member.2, 4).await, b"late");
}

#[tokio::test]
async fn a_log_that_nobody_calls_for_is_read_while_another_process_keeps_calling() {
    let (old, client) = (Process::start(ANY_PORT), client().bind(ANY_PORT).unwrap());
    let mut member = old.join(&client).await;
    let new = old.replace();
    old.await_hand_over();
    let name = Line::dial(new.server.local_addr()).unwrap().unwrap().name().to_vec();
    let (_goes_on, stop) = channel::<()>();
    std::thread::spawn(move || {
        while stop.try_recv() == Err(TryRecvError::Empty)
            && let Ok(Some(line)) = Line::dial_again(&name)
        {
            // With no proofs and no items.
            _ = line.send(LATE, &[&[0; 4]], &[], later()).and_then(|()| line.receive(later()));
            std::thread::sleep(Duration::from_millis(1));
        }
    });
    let endpoint = old.server.endpoint();
    endpoint.group(ROOM).publish(b"late").unwrap();
    // It calls no more, as if it had been killed.
    endpoint.late().unwrap().close();
    assert_eq!(hear(&mut member.2, 4).await, b"late");
}
