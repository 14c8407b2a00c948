//! A link's datagram or an envelope that a relay passes on, round a cut.
//!
//! ```text
//! to the relay    3c | the datagram but its first byte | that byte | from | to    | config | MAC
//! from the relay  3d | the datagram but its first byte | that byte | from | relay | config | MAC
//! ```
//!
//! The MAC is the sender's, for that receiver. The second marker keeps a datagram from being passed on twice.

use super::FleetKeys;
use super::cluster::Signed;
use crate::wire::Writer;
use subtle::ConstantTimeEq;

const FIRST_HOP: u8 = 0x3c;
const LAST_HOP: u8 = 0x3d;
/// As short as an envelope's, so that a link's largest datagram still fits.
const SIGNATURE_LEN: usize = 1 + 8;
pub(crate) const DETOUR_OVERHEAD: usize = 1 + 2 + 2 + SIGNATURE_LEN;

pub(crate) enum Hop<'a> {
    /// It is ready for its last hop.
    First { to: u16, datagram: &'a mut [u8] },
    /// It has been unwrapped.
    Last { from: u16, via: u16, datagram: &'a mut [u8] },
}

/// Whether `datagram` claims to be on a detour.
pub(crate) fn is_on_detour(datagram: &[u8]) -> bool {
    matches!(datagram.first(), Some(&(FIRST_HOP | LAST_HOP)))
}

impl FleetKeys {
    /// Has `write` put a datagram in `space`, wraps that if it takes a detour to a sibling, and returns its length.
    pub(crate) fn write_for_sibling(
        &self,
        detour_to: Option<u16>,
        space: &mut [u8],
        write: impl FnOnce(&mut Writer<'_>),
    ) -> usize {
        let mut writer = Writer::new(space);
        write(&mut writer);
        let Some(to) = detour_to else { return writer.position() };
        let first = writer.written()[0];
        writer.u8(first);
        writer.u16(self.gateway());
        let signature = self.sign(Signed::Detour(to), &writer.written()[1..]);
        writer.u16(to);
        writer.bytes(&signature[..SIGNATURE_LEN]);
        let len = writer.position();
        space[0] = FIRST_HOP;
        len
    }

    pub(crate) fn take_hop<'a>(&self, datagram: &'a mut [u8]) -> Option<Hop<'a>> {
        let (marker, rest) = datagram.split_first_mut()?;
        let (rest, signature) = rest.split_last_chunk_mut::<SIGNATURE_LEN>()?;
        let (signed, number) = rest.split_last_chunk_mut()?;
        let (&[_, .., first, high, low], named) = (&*signed, u16::from_be_bytes(*number)) else { return None };
        let to = if *marker == FIRST_HOP { named } else { self.gateway() };
        if self.sign_under(signature[0], Signed::Detour(to), signed)?[..SIGNATURE_LEN].ct_ne(signature).into() {
            return None;
        }
        if *marker == FIRST_HOP {
            (*marker, *number) = (LAST_HOP, self.gateway().to_be_bytes());
            return Some(Hop::First { to, datagram });
        }
        *marker = first;
        let len = datagram.len() - DETOUR_OVERHEAD;
        Some(Hop::Last { from: u16::from_be_bytes([high, low]), via: named, datagram: &mut datagram[..len] })
    }
}
