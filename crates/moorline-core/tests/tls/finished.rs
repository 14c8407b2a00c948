//! A server checks the Finished of a client without a certificate by itself.

use crate::pair::{Identity, NAME, Pair};
use moorline_core::Code;
use moorline_core::wire::Level;
use rustls::AlertDescription::{DecodeError, DecryptError, UnexpectedMessage};
use rustls::CipherSuite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384};

/// A pair whose client has just written its Finished, and that message.
fn before_finished(suite: rustls::CipherSuite) -> (Pair, Vec<u8>) {
    let identity = Identity::new(NAME);
    let client = identity.client().cipher_suites(&[suite]).build().unwrap();
    let mut pair = Pair::start(&client, &identity.server().build().unwrap(), NAME, b"");
    pair.client.send_to(&mut pair.server, 1200).unwrap();
    pair.server.send_to(&mut pair.client, 1200).unwrap();
    let (_, finished) = pair.client.unsent.pop().unwrap();
    (pair, finished)
}

#[test]
fn keys_and_tickets_wait_for_the_last_byte_of_the_clients_finished() {
    let (Pair { mut server, .. }, finished) = before_finished(TLS13_AES_128_GCM_SHA256);
    let (last, rest) = finished.split_last().unwrap();
    server.feed(Level::Handshake, rest).unwrap();
    assert!(server.keys.is_none() && server.peer.is_none() && server.unsent.is_empty());
    server.feed(Level::Handshake, &[*last]).unwrap();
    assert!(server.keys.is_some() && server.peer.is_some() && server.unsent[0].0 == Level::OneRtt);
}

#[test]
fn a_finished_with_any_byte_wrong_is_refused_and_gives_no_hint_before_its_end() {
    for (suite, len) in [(TLS13_AES_128_GCM_SHA256, 36), (TLS13_AES_256_GCM_SHA384, 52)] {
        for wrong in 0..len {
            let (Pair { mut server, .. }, mut finished) = before_finished(suite);
            finished[wrong] ^= 1;
            let mut results = finished.chunks(1).map(|byte| server.feed(Level::Handshake, byte).err()).enumerate();
            let (at, error) = results.find_map(|(at, error)| Some((at, error?))).unwrap();
            let (last, alert) = match wrong {
                0 => (0, UnexpectedMessage),
                1..4 => (wrong, DecodeError),
                _ => (len - 1, DecryptError),
            };
            assert_eq!((at, error.code), (last, Code::from_tls_alert(alert.into())));
            assert!(server.keys.is_none() && server.unsent.is_empty());
        }
    }
}

#[test]
fn a_finished_at_another_level_or_with_more_behind_it_is_refused() {
    for (level, more) in [(Level::Initial, &[][..]), (Level::OneRtt, &[]), (Level::Handshake, &[20])] {
        let (Pair { mut server, .. }, finished) = before_finished(TLS13_AES_128_GCM_SHA256);
        assert_eq!(server.feed(level, &[&finished, more].concat()).unwrap_err().code, Code::PROTOCOL_VIOLATION);
    }
}
