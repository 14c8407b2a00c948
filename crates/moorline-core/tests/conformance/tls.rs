//! RFC 9001's rules for TLS messages.

use crate::harness::*;
use moorline_core::tls::{Output, Session};
use moorline_core::wire::Header;

const FAR_AHEAD: Frame<'static> = Frame::Crypto { offset: 5000, data: b"x" };

#[test]
fn crypto_data_beyond_a_finished_level_is_a_violation() {
    let mut world = World::pair(|_| {});
    let raw = world.add_raw_client(world[SERVER].address, |setup| setup.deaf = true);
    world.run_for(RTT);
    world[raw].send_payload(Level::Initial, &RawPeer::encode(&[FAR_AHEAD]));
    world.run_for(RTT);
    assert_eq!(failure(&world), Some(Code::PROTOCOL_VIOLATION));
}

#[test]
fn crypto_data_left_over_when_a_level_finishes_is_a_violation() {
    let mut world = World::pair(|_| {});
    let raw = world.add_raw_client(world[SERVER].address, |_| {});
    world[raw].send_payload(Level::Initial, &RawPeer::encode(&[FAR_AHEAD]));
    world[raw].outbox.reverse();
    world.quieten();
    assert_eq!(failure(&world), Some(Code::PROTOCOL_VIOLATION));
}

fn failure(world: &World) -> Option<Code> {
    if let [ConnectionError::Failed(error)] = &world[SERVER].failures()[..] { Some(error.code) } else { None }
}

/// A client that resumes and one that does not must agree.
fn answer_to_late_message(message: &[u8]) -> Option<Code> {
    let [one, other] = [true, false].map(|resumes| answer_of_client(resumes, message));
    assert_eq!(one, other);
    one
}

fn answer_of_client(resumes: bool, message: &[u8]) -> Option<Code> {
    let mut world = World::pair(|_| {});
    let (raw, tls) = (world.add_raw_server(|_| {}), world.credentials.client().resumption(resumes).build().unwrap());
    let client = world.dial_with(CLIENT, world[raw].address, tls);
    world.quieten();
    assert!(client.log().confirmed && client.error().is_none());
    world[raw].send_crypto(Level::OneRtt, message);
    world.quieten();
    client.failure()
}

#[test]
fn a_certificate_request_after_the_handshake_is_a_violation() {
    assert_eq!(answer_to_late_message(&[13, 0, 0, 3, 0, 0, 0]), Some(Code::PROTOCOL_VIOLATION));
}

#[test]
fn a_ticket_may_allow_only_unlimited_early_data() {
    let ticket = |limit: [u8; 4]| {
        let (header, lifetime_and_age, nonce, ticket) = ([4, 0, 0, 23], [0, 0, 0, 9, 0, 0, 0, 0], [1, 0], [0, 1, 7]);
        [&header[..], &lifetime_and_age, &nonce, &ticket, &[0, 8, 0, 42, 0, 4], &limit].concat()
    };
    assert_eq!(answer_to_late_message(&ticket([0xff; 4])), None);
    assert_eq!(answer_to_late_message(&ticket([0, 0, 1, 0])), Some(Code::PROTOCOL_VIOLATION));
}

#[test]
fn packets_behind_a_server_initial_with_a_token_are_still_read() {
    let mut world = World::pair(|_| {});
    let (raw, client_address) = (world.add_raw_server(|_| {}), world[CLIENT].address);
    world.treat(usize::MAX, Fate::Hold, move |datagram| datagram.to == client_address);
    let client = world.dial_with(CLIENT, world[raw].address, world.client_tls());
    world.run_for(RTT);
    world[raw].token = vec![1];
    let discarded = world[raw].seal(Level::Initial, &RawPeer::encode(&[Frame::HandshakeDone])).bytes;
    assert!(matches!(Header::parse(&discarded), Some(Header::Long { token: [1], .. })));
    for datagram in std::mem::take(&mut world.held) {
        world.deliver(Datagram { bytes: [&discarded[..], &datagram.bytes].concat(), ..datagram });
    }
    assert!(client.log().established && client.error().is_none());
}

#[test]
fn a_protocol_that_was_not_offered_is_refused_as_no_protocol() {
    let credentials = Credentials::new(0);
    let mut client = Session::client(&credentials.client().build().unwrap(), NAME, Vec::new()).unwrap();
    let mut server = Session::server(&credentials.server().build().unwrap(), Vec::new()).unwrap();
    let (mut hello, mut flight) = (Vec::new(), Vec::new());
    client.advance(Level::Initial, &[], &mut hello).unwrap();
    let [Output::Crypto(_, hello)] = &hello[..] else { panic!("no ClientHello") };
    server.advance(Level::Initial, hello, &mut flight).unwrap();
    let outcome = flight.into_iter().try_for_each(|output| {
        let Output::Crypto(level, mut bytes) = output else { return Ok(()) };
        if let Some(at) = bytes.windows(10).position(|window| window == b"moorline/1") {
            bytes[at] = b'n';
        }
        client.advance(level, &bytes, &mut Vec::new())
    });
    assert_eq!(outcome.unwrap_err().code, Code(0x178));
}

#[test]
fn forgeries_under_the_handshakes_keys_count_towards_the_limit() {
    let mut world = World::pair(|_| {});
    let raw = world.add_raw_server(|_| {});
    world.lose(|datagram| datagram.has(|frame| frame == Frame::HandshakeDone));
    let client = world.dial_with(CLIENT, world[raw].address, world.client_tls());
    world.expect(2 * RTT, |_| client.log().established);
    world.turn(&client, |turn| turn.lower_key_limits(u64::MAX, 3));
    for _ in 0..4 {
        assert_eq!(client.error(), None);
        let mut forged = world[raw].seal(Level::Handshake, &RawPeer::encode(&[Frame::Ping]));
        *forged.bytes.last_mut().unwrap() ^= 1;
        world.deliver(forged);
    }
    assert_eq!(client.failure(), Some(Code::AEAD_LIMIT_REACHED));
}
