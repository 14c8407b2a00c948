//! Envelopes for one sibling that share a datagram.
//!
//! When a balancer's hash changes, a gateway may have to forward nearly every packet. With a datagram for each, that
//! took half as much CPU again as serving them (journal/cluster-at-scale.md).
//!
//! ```text
//! marker | the start of the first envelope's ID, for the steering | each envelope after its length
//! ```

use crate::keys::is_on_detour;
use crate::wire::{DATAGRAM_SIZE_MIN, Reader, Writer};
use crate::{Ecn, Outbox};
use std::net::SocketAddr;
use std::ops::Range;

/// An envelope's first byte with config ID 7, which no secret has. Links and the ferry's stamp have the three below it.
const MARKER: u8 = 0x3b;
const HEADER_LEN: usize = 1 + 8;
const LENGTH_LEN: usize = size_of::<u16>();

/// The envelopes that one batch of datagrams has given.
#[derive(Default)]
pub(crate) struct Bundler {
    bytes: Vec<u8>,
    envelopes: Vec<(u16, SocketAddr, Range<usize>)>,
}

impl Bundler {
    pub fn is_empty(&self) -> bool {
        self.envelopes.is_empty()
    }

    pub fn add(&mut self, gateway: u16, address: SocketAddr, len_max: usize, seal: impl FnOnce(&mut [u8]) -> usize) {
        let start = self.bytes.len();
        self.bytes.resize(start + len_max, 0);
        let len = seal(&mut self.bytes[start..]);
        self.envelopes.push((gateway, address, start..start + len));
    }

    /// Each sibling's envelopes stay in order.
    pub fn flush(&mut self, out: &mut Outbox) {
        self.envelopes.sort_by_key(|&(gateway, ..)| gateway);
        let mut rest = &self.envelopes[..];
        while let Some(&(gateway, address, ref first)) = rest.first() {
            let (first, mut len) = (&self.bytes[first.clone()], HEADER_LEN);
            let fitting = rest.iter().take_while(|(other, _, range)| {
                len += LENGTH_LEN + range.len();
                *other == gateway && !is_on_detour(&self.bytes[range.clone()]) && len <= DATAGRAM_SIZE_MIN
            });
            let count = fitting.count().max(1);
            let mut writer = Writer::new(out.space(first.len().max(DATAGRAM_SIZE_MIN)));
            if count == 1 {
                writer.bytes(first);
            } else {
                writer.u8(MARKER);
                writer.bytes(&first[1..HEADER_LEN]);
                for (.., range) in &rest[..count] {
                    writer.u16(range.len() as u16);
                    writer.bytes(&self.bytes[range.clone()]);
                }
            }
            let size = writer.position();
            out.commit_alone(address.into(), Ecn::NotEct, size);
            rest = &rest[count..];
        }
        self.bytes.clear();
        self.envelopes.clear();
    }
}

/// `None` unless the datagram claims to be a bundle. Each envelope has its own signature.
pub(crate) fn envelopes_in(datagram: &mut [u8]) -> Option<impl Iterator<Item = &mut [u8]>> {
    let (_, mut rest) = datagram.split_at_mut_checked(HEADER_LEN).filter(|(header, _)| header[0] == MARKER)?;
    Some(std::iter::from_fn(move || {
        let len = Reader::new(rest.split_off_mut(..LENGTH_LEN)?).u16()?;
        rest.split_off_mut(..usize::from(len))
    }))
}
