//! Which releases take over from each other. The other process is played here, with what those releases say.

use super::support::*;
use moorline_io::{Line, Message};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const HELLO: u8 = 1;
const OFFER: u8 = 2;
const REFUSAL: u8 = 8;
/// With one worker.
const OLDER_HELLO: &[u8] = &[0, 0, 0, 2, 0, 0, 0, 3, 0, 1, 0, 0, 0, 0];
const LAST_RELEASES_HELLO: &[u8] = &[0, 0, 0, 3, 0, 0, 0, 4, 0, 1, 0, 0, 0, 0];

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

#[test]
fn an_older_successor_is_told_what_to_do_and_the_server_serves_on() {
    let (old, client) = (server().hand_over(|_| {}).serve(ANY_PORT, echo).unwrap(), client().bind(ANY_PORT).unwrap());
    let phone = Phone::connect(&client, old.local_addr());
    let cause = refusal(answer_to(OLDER_HELLO, old.local_addr()));
    assert!(cause.contains("reads 2 to 3") && cause.contains("or drain"), "{cause}");
    phone.expect_echo(1);
}

#[test]
fn a_successor_of_the_last_release_is_offered_its_own_version() {
    let old = server().hand_over(|_| {}).serve(ANY_PORT, echo).unwrap();
    let offer = answer_to(LAST_RELEASES_HELLO, old.local_addr());
    assert_eq!((offer.kind, &offer.body[..4]), (OFFER, &[0, 0, 0, 4][..]));
}
