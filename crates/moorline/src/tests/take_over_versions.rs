//! Which releases take over from each other. The other process is played here, with what those releases say.

use super::loopback::{check_echo, patiently};
use super::support::*;
use super::take_over_late::{Chat, Process, hear};
use crate::*;
use moorline_io::{Line, LineListener, Message};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

const HELLO: u8 = 1;
const OFFER: u8 = 2;
const READY: u8 = 3;
const RECORDS: u8 = 4;
const COMMIT: u8 = 6;
const ASK_AGAIN: u8 = 7;
const REFUSAL: u8 = 8;
/// With one worker, from the release before 0.1.0 and from 0.1.0.
const HELLO_IN_VERSION_1: &[u8] = &[0, 0, 0, 1, 0, 0, 0, 1, 0, 1];
const HELLO_OF_0_1_0: &[u8] = &[0, 0, 0, 1, 0, 0, 0, 2, 0, 1, 0, 0, 0, 0];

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
    refusal_of(start, |line| line.send(kind, &[body], &[], later()).unwrap())
}

fn refusal_of(start: fn(SocketAddr) -> Option<BindError>, answer: impl FnOnce(&Line)) -> (String, String) {
    let (port, (stop, _open)) = (UdpSocket::bind(ANY_PORT).unwrap(), UnixStream::pair().unwrap());
    let address = port.local_addr().unwrap();
    let (listener, successor) = (LineListener::bind(address, 0).unwrap(), std::thread::spawn(move || start(address)));
    let line = listener.accept(stop.as_fd()).unwrap().unwrap();
    assert_eq!(line.receive(later()).unwrap().kind, HELLO);
    answer(&line);
    let told = refusal(line.receive(later()).unwrap());
    (successor.join().unwrap().expect("it took over").to_string(), told)
}

/// Plays 0.1.0 as a successor. Returns what the server says up to its commit, and what follows that.
fn copy_as_0_1_0(address: SocketAddr) -> Option<(Vec<Message>, Message)> {
    let (line, mut said) = (Line::dial(address).unwrap().unwrap(), Vec::<Message>::new());
    line.send(HELLO, &[HELLO_OF_0_1_0], &[], later()).unwrap();
    loop {
        // A freeze can take too long on a busy machine.
        let message = line.receive(later()).ok().filter(|it| it.kind != ASK_AGAIN)?;
        if said.last().is_some_and(|it| it.kind == COMMIT) {
            return Some((said, message));
        }
        if message.kind != RECORDS {
            line.send(READY, &[], &[], later()).ok()?;
        }
        said.push(message);
    }
}

#[test]
fn a_successor_from_before_0_1_0_is_told_what_to_do_and_the_server_serves_on() {
    let (old, client) = (server().hand_over(|_| {}).serve(ANY_PORT, echo).unwrap(), client().bind(ANY_PORT).unwrap());
    let phone = Phone::connect(&client, old.local_addr());
    let cause = refusal(answer_to(HELLO_IN_VERSION_1, old.local_addr()));
    assert!(cause.contains("reads 1 to 1") && cause.contains("or drain"), "{cause}");
    phone.expect_echo(1);
}

#[test]
fn a_refusal_from_before_0_1_0_is_passed_on_with_what_to_do() {
    let theirs = "the running server writes versions 1 to 1, and its successor reads 2 to 3";
    let (error, _) = refusal_after(REFUSAL, theirs.as_bytes(), |it| server().take_over(true).serve(it, echo).err());
    assert!(error.contains(theirs) && error.contains("or drain"), "{error}");
}

#[tokio::test]
async fn a_listener_does_not_hand_over_to_0_1_0() {
    for options in [ListenerOptions::default(), ListenerOptions::default().carry_over(())] {
        let (old, client) = (server().hand_over(|_| {}), client().bind(ANY_PORT).unwrap());
        let old = old.listen_with(ANY_PORT, options).unwrap();
        let phone = client.connect(old.local_addr(), "localhost").await.unwrap();
        tokio::spawn(super::loopback::echo(patiently(old.accept()).await.unwrap()));
        let cause = refusal(answer_to(HELLO_OF_0_1_0, old.local_addr()));
        assert!(cause.contains("0.1.0") && cause.contains("Drain"), "{cause}");
        check_echo(&phone, 1).await;
    }
}

#[test]
fn a_listener_does_not_take_over_from_0_1_0() {
    let on_handlers = server().hand_over(|_| {}).serve(ANY_PORT, echo).unwrap();
    let offer = answer_to(HELLO_OF_0_1_0, on_handlers.local_addr());
    assert_eq!((offer.kind, &offer.body[..4]), (OFFER, &[0, 0, 0, 2][..]));
    let (error, told) = refusal_after(OFFER, &offer.body, |address| server().take_over(true).listen(address).err());
    assert!([&error, &told].iter().all(|cause| cause.contains("0.1.0") && cause.contains("Drain")), "{error}");
}

#[tokio::test]
async fn a_deploy_to_or_from_0_1_0_is_refused_if_a_member_would_miss_a_last_call() {
    let (old, client) = (Process::start(ANY_PORT), client().bind(ANY_PORT).unwrap());
    let (mut member, (relay, _stream)) = (old.join(&client).await, old.say_last(&client, b"last").await);
    let (said, last) = (0..20).find_map(|_| copy_as_0_1_0(old.server.local_addr())).unwrap();
    let replay = |line: &Line| {
        for message in &said {
            let descriptors = Vec::from_iter(message.descriptors.iter().map(AsFd::as_fd));
            line.send(message.kind, &[&message.body], &descriptors, later()).unwrap();
            assert!([RECORDS, COMMIT].contains(&message.kind) || line.receive(later()).unwrap().kind == READY);
        }
    };
    let (error, told) = refusal_of(|address| server().take_over(true).serve(address, Chat::default()).err(), replay);
    for cause in [refusal(last), error, told] {
        assert!(cause.contains("1 of the handlers") && cause.contains("Drain"), "{cause}");
    }
    patiently(relay.close(0, "")).await.unwrap();
    assert_eq!(hear(&mut member.2, 4).await, b"last");
}
