//! A server's wait for the Finished of a client that presents no certificate.
//!
//! That message follows from what has been said, so the server works it out and has rustls finish at once
//! (RFC 8446 4.6.1). What rustls then gives is held back until the client's own Finished is the same.

use super::session::wrong_level;
use super::{Output, PeerInfo};
use crate::keys::kdf::{HASH_LEN_MAX, Kdf};
use crate::keys::{OneRttKeys, Suite, TrafficSecret};
use crate::snapshot::saved;
use crate::wire::Level;
use crate::{Code, TransportError};
use rustls::{AlertDescription, HandshakeType};
use smallvec::SmallVec;
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

/// A type and a length.
const HEADER_LEN: usize = 4;

pub(super) type Finished = SmallVec<[u8; HEADER_LEN + HASH_LEN_MAX]>;

/// The message that the owner of this handshake secret sends after `transcript` (RFC 8446 4.4.4).
pub(super) fn finished(suite: Suite, secret: &TrafficSecret, transcript: &[u8]) -> Finished {
    let (hash, mut key) = (suite.hash(), Zeroizing::new([0; HASH_LEN_MAX]));
    secret.kdf(suite).expand_label(b"finished", &mut key[..hash.len()]);
    let mut message = Finished::from_slice(&[HandshakeType::Finished.into(), 0, 0, hash.len() as u8]);
    message.resize(HEADER_LEN + hash.len(), 0);
    Kdf::new(hash, &key[..hash.len()]).sign([&hash.digest(transcript)[..]], &mut message[HEADER_LEN..]);
    message
}

pub(super) struct AwaitingFinished {
    expected: Finished,
    received: Finished,
    pub keys: Box<OneRttKeys>,
    /// 1-RTT CRYPTO data.
    tickets: Vec<u8>,
    pub peer: PeerInfo,
}

impl AwaitingFinished {
    /// `outputs` are what rustls gave for the `expected` message.
    pub fn new(expected: Finished, outputs: Vec<Output>) -> Option<Box<Self>> {
        let (mut keys, mut tickets, mut peer) = (None, Vec::new(), None);
        for output in outputs {
            match output {
                Output::OneRttKeys(one_rtt) => keys = Some(one_rtt),
                Output::Crypto(Level::OneRtt, bytes) => tickets.extend(bytes),
                Output::Complete(info) => peer = Some(info),
                _ => return None,
            }
        }
        Some(Box::new(Self { expected, received: Finished::new(), keys: keys?, tickets, peer: peer? }))
    }

    /// Returns whether the message is whole and right.
    pub fn read(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        let alert = |alert: AlertDescription, reason| Err(Code::from_tls_alert(alert.into()).because(reason));
        let (own, beyond) = bytes.split_at(bytes.len().min(self.expected.len() - self.received.len()));
        self.received.extend_from_slice(own);
        // The header is public. The rest is compared only when whole, or a client could guess it byte by byte.
        match self.received.iter().zip(&self.expected[..HEADER_LEN]).position(|(got, wanted)| got != wanted) {
            Some(0) => alert(AlertDescription::UnexpectedMessage, "a TLS message other than Finished"),
            Some(_) => alert(AlertDescription::DecodeError, "a Finished of the wrong length"),
            None if self.received.len() < self.expected.len() => Ok(false),
            None if self.received.ct_ne(&self.expected).into() => {
                alert(AlertDescription::DecryptError, "the client's Finished is wrong")
            }
            None if !beyond.is_empty() => Err(wrong_level()),
            None => Ok(true),
        }
    }

    pub fn complete(self, out: &mut Vec<Output>) {
        out.push(Output::OneRttKeys(self.keys));
        out.extend((!self.tickets.is_empty()).then_some(Output::Crypto(Level::OneRtt, self.tickets)));
        out.push(Output::Complete(self.peer));
    }
}

saved!(AwaitingFinished => AwaitingFinished<'a> { expected, received, keys, tickets, peer }
    if |it| it.expected.len() >= it.received.len().max(HEADER_LEN));
