//! Which releases take over from each other. The other process is played here, with what those releases say.

use super::support::*;
use crate::*;
use moorline_io::{Line, LineListener, Message};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

const HELLO: u8 = 1;
const OFFER: u8 = 2;
const REFUSAL: u8 = 8;
/// With one worker.
const HELLO_OF_0_1_0: &[u8] = &[0, 0, 0, 1, 0, 0, 0, 2, 0, 1, 0, 0, 0, 0];
const HELLO_OF_0_2_0: &[u8] = &[0, 0, 0, 2, 0, 0, 0, 3, 0, 1, 0, 0, 0, 0];

fn later() -> Instant {
    Instant::now() + Duration::from_secs(60)
}

fn answer_to(hello: &[u8], address: SocketAddr) -> Message {
    let line = Line::dial(address).unwrap().unwrap();
    line.send(HELLO, &[hello], &[], later()).unwrap();
    line.receive(later()).unwrap()
}

fn refusal(message: Message) -> String {
    assert_eq!(message.kind, REFUSAL);
    String::from_utf8(message.body).unwrap()
}

/// Plays an old server that answers a hello so. Returns the successor's error, and what it tells the old one.
fn refusal_after(kind: u8, body: &[u8], start: fn(SocketAddr) -> Option<BindError>) -> (String, String) {
    let (port, (stop, _open)) = (UdpSocket::bind(ANY_PORT).unwrap(), UnixStream::pair().unwrap());
    let address = port.local_addr().unwrap();
    let (listener, successor) = (LineListener::bind(address, 0).unwrap(), std::thread::spawn(move || start(address)));
    let line = listener.accept(stop.as_fd()).unwrap().unwrap();
    assert_eq!(line.receive(later()).unwrap().kind, HELLO);
    line.send(kind, &[body], &[], later()).unwrap();
    let told = refusal(line.receive(later()).unwrap());
    (successor.join().unwrap().expect("it took over").to_string(), told)
}

#[test]
fn a_successor_of_0_1_0_is_told_what_to_do_and_the_server_serves_on() {
    let (old, client) = (server().hand_over(|_| {}).serve(ANY_PORT, echo).unwrap(), client().bind(ANY_PORT).unwrap());
    let phone = Phone::connect(&client, old.local_addr());
    let cause = refusal(answer_to(HELLO_OF_0_1_0, old.local_addr()));
    assert!(cause.contains("reads 1 to 2") && cause.contains("or drain"), "{cause}");
    phone.expect_echo(1);
}

#[test]
fn a_refusal_from_0_1_0_is_passed_on_with_what_to_do() {
    let theirs = "the running server writes versions 1 to 2, and its successor reads 3 to 4";
    let (error, _) = refusal_after(REFUSAL, theirs.as_bytes(), |it| server().take_over(true).serve(it, echo).err());
    assert!(error.contains(theirs) && error.contains("or drain"), "{error}");
}

#[test]
fn a_successor_of_0_2_0_is_offered_its_own_version() {
    let old = server().hand_over(|_| {}).serve(ANY_PORT, echo).unwrap();
    let offer = answer_to(HELLO_OF_0_2_0, old.local_addr());
    assert_eq!((offer.kind, &offer.body[..4]), (OFFER, &[0, 0, 0, 3][..]));
}
