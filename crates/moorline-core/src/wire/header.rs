//! Packet headers, as far as they can be read without keys (RFC 9000 17, RFC 8999).

use super::{ConnectionId, LOCAL_ID_LEN, Reader, TAG_LEN, VERSION_1, Writer};

const LONG_FORM: u8 = 0x80;
const FIXED_BIT: u8 = 0x40;
const RETRY_TYPE: u8 = 3;
const VERSION_NEGOTIATION: u32 = 0;

/// The kinds of long-header packet that carry frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LongType {
    /// The start of the handshake.
    Initial = 0,
    /// Early data.
    ZeroRtt = 1,
    /// The rest of the handshake.
    Handshake = 2,
}

/// The unprotected part of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header<'a> {
    /// A 1-RTT packet, which takes the rest of its datagram.
    Short {
        /// The receiver's ID, of [`LOCAL_ID_LEN`] bytes.
        destination: &'a [u8],
    },
    /// A long-header packet with frames. Another packet may follow it.
    Long {
        /// Which kind.
        kind: LongType,
        /// The receiver's ID.
        destination: ConnectionId,
        /// The sender's ID.
        source: ConnectionId,
        /// An Initial's address token, else empty.
        token: &'a [u8],
        /// Where the packet number starts.
        number_offset: usize,
        /// The size of the whole packet, which is within the parsed bytes.
        length: usize,
    },
    /// A server's demand for proof of address. Its integrity tag has not been checked.
    Retry {
        /// The client's ID.
        destination: ConnectionId,
        /// The ID that the client must now send to.
        source: ConnectionId,
        /// The token to return, which is never empty.
        token: &'a [u8],
    },
    /// A server's list of versions.
    VersionNegotiation {
        /// The client's ID.
        destination: &'a [u8],
        /// The ID that the client sent to.
        source: &'a [u8],
        /// Four bytes for each version.
        versions: &'a [u8],
    },
    /// A long header of another version, whose IDs may have up to 255 bytes.
    UnknownVersion {
        /// The receiver's ID.
        destination: &'a [u8],
        /// The sender's ID.
        source: &'a [u8],
    },
}

impl<'a> Header<'a> {
    /// The header of the first packet in `bytes`, or `None` if that packet must be dropped.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        match bytes.first()? & (LONG_FORM | FIXED_BIT) {
            0 => None,
            FIXED_BIT => Some(Self::Short { destination: bytes.get(1..1 + LOCAL_ID_LEN)? }),
            _ => Self::parse_long(bytes),
        }
    }

    fn parse_long(bytes: &'a [u8]) -> Option<Self> {
        let mut reader = Reader::new(bytes);
        let (first, version) = (reader.u8()?, reader.u32()?);
        let (destination, source) = (reader.u8_prefixed()?, reader.u8_prefixed()?);
        let rest = reader.rest();
        match version {
            VERSION_NEGOTIATION if rest.is_empty() || !rest.len().is_multiple_of(4) => return None,
            VERSION_NEGOTIATION => return Some(Self::VersionNegotiation { destination, source, versions: rest }),
            VERSION_1 if first & FIXED_BIT == 0 => return None,
            VERSION_1 => {}
            _ => return Some(Self::UnknownVersion { destination, source }),
        }
        let (destination, source) = (ConnectionId::new(destination)?, ConnectionId::new(source)?);
        let (kind, token) = match first >> 4 & 3 {
            0 => (LongType::Initial, reader.varint_prefixed()?),
            1 => (LongType::ZeroRtt, &[][..]),
            2 => (LongType::Handshake, &[][..]),
            _ => {
                // RFC 9000 17.2.5.2: a Retry without a token is discarded.
                let (token, _tag) = rest.split_last_chunk::<TAG_LEN>().filter(|(token, _)| !token.is_empty())?;
                return Some(Self::Retry { destination, source, token });
            }
        };
        let protected = reader.varint_prefixed()?;
        let length = bytes.len() - reader.rest().len();
        Some(Self::Long { kind, destination, source, token, number_offset: length - protected.len(), length })
    }
}

/// Writes a 1-RTT header through the packet number, with key phase 0, and returns where the number starts.
#[inline(always)]
pub fn write_short_header(writer: &mut Writer, destination: &[u8], number: u64, number_len: usize) -> usize {
    writer.u8(FIXED_BIT | (number_len as u8 - 1));
    writer.bytes(destination);
    write_number(writer, number, number_len)
}

/// Writes a long header through the packet number, and returns where the number starts.
/// [`set_long_length`] later fills the two bytes before it. Only an Initial carries `token`.
pub fn write_long_header(
    writer: &mut Writer,
    kind: LongType,
    destination: &[u8],
    source: &[u8],
    token: &[u8],
    number: u64,
    number_len: usize,
) -> usize {
    write_long_start(writer, (kind as u8) << 4 | (number_len as u8 - 1), VERSION_1, destination, source);
    if kind == LongType::Initial {
        writer.varint_prefixed(token);
    }
    writer.zeros(2);
    write_number(writer, number, number_len)
}

/// Fills in the Length of a whole `packet` of under 16 KiB, which includes the room for its tag.
pub fn set_long_length(packet: &mut [u8], number_offset: usize) {
    let length = packet.len() - number_offset;
    assert!(length < 0x4000, "a long-header packet's Length has two bytes");
    Writer::new(&mut packet[number_offset - 2..]).u16(0x4000 | length as u16);
}

/// Writes a Version Negotiation packet that offers version 1 and a reserved version (RFC 9000 6.3).
pub fn write_version_negotiation(writer: &mut Writer, destination: &[u8], source: &[u8], random: u32) {
    write_long_start(writer, random as u8, VERSION_NEGOTIATION, destination, source);
    writer.u32(VERSION_1);
    writer.u32(random & 0xf0f0_f0f0 | 0x0a0a_0a0a);
}

/// A datagram of a reserved version, which belongs to no connection and draws Version Negotiation (RFC 9000 6.1
/// and 15). The IDs may have up to 255 bytes each.
pub fn reachability_probe(destination: &[u8], source: &[u8]) -> [u8; super::DATAGRAM_SIZE_MIN] {
    let mut datagram = [0; super::DATAGRAM_SIZE_MIN];
    write_long_start(&mut Writer::new(&mut datagram), 0, 0x1a2a_3a4a, destination, source);
    datagram
}

/// Writes a Retry packet up to its integrity tag.
pub fn write_retry(writer: &mut Writer, destination: &[u8], source: &[u8], token: &[u8]) {
    // The low four bits are arbitrary. These are the ones in the example of RFC 9001 A.4.
    write_long_start(writer, RETRY_TYPE << 4 | 0x0f, VERSION_1, destination, source);
    writer.bytes(token);
}

fn write_long_start(writer: &mut Writer, low_bits: u8, version: u32, destination: &[u8], source: &[u8]) {
    writer.u8(LONG_FORM | FIXED_BIT | low_bits);
    writer.u32(version);
    writer.u8_prefixed(destination);
    writer.u8_prefixed(source);
}

#[inline(always)]
fn write_number(writer: &mut Writer, number: u64, number_len: usize) -> usize {
    let offset = writer.position();
    // Fixed sizes compile to single stores, where a variable one would call `memcpy`.
    let bytes = (number as u32).to_be_bytes();
    match number_len {
        1 => writer.bytes(&bytes[3..]),
        2 => writer.bytes(&bytes[2..]),
        _ => writer.bytes(&bytes[4 - number_len..]),
    }
    offset
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::retry_tag;
    use crate::wire::test_vectors::rfc9001;

    fn server_id() -> ConnectionId {
        ConnectionId::new(&0xf067_a550_2a42_62b5_u64.to_be_bytes()).unwrap()
    }

    #[test]
    fn initial_headers_match_rfc_9001() {
        let (client_id, empty) = (ConnectionId::new(&rfc9001("A.1", "client_dcid")).unwrap(), ConnectionId::default());
        for (section, destination, source, number, number_len) in
            [("A.2", client_id, empty, 2, 4), ("A.3", empty, server_id(), 1, 2)]
        {
            let (kind, protected) = (LongType::Initial, rfc9001(section, "protected_packet"));
            let mut packet = vec![0; protected.len()];
            let number_offset =
                write_long_header(&mut Writer::new(&mut packet), kind, &destination, &source, &[], number, number_len);
            set_long_length(&mut packet, number_offset);
            assert_eq!(packet[..number_offset + number_len], rfc9001(section, "unprotected_header"));
            let header = Header::Long { kind, destination, source, token: &[], number_offset, length: packet.len() };
            assert_eq!(Header::parse(&protected), Some(header));
        }
    }

    #[test]
    fn a_short_header_matches_rfc_9001() {
        let mut header = [0; 4];
        assert_eq!(write_short_header(&mut Writer::new(&mut header), &[], 654_360_564, 3), 1);
        assert_eq!(header[..], rfc9001("A.5", "unprotected_header"));
    }

    #[test]
    fn a_retry_and_its_tag_match_rfc_9001() {
        let mut buffer = [0; 64];
        let mut writer = Writer::new(&mut buffer);
        write_retry(&mut writer, &[], &server_id(), b"token");
        writer.bytes(&retry_tag(&rfc9001("A.4", "original_dcid"), writer.written()));
        assert_eq!(writer.written(), rfc9001("A.4", "retry_packet"));
        let header = Header::Retry { destination: ConnectionId::default(), source: server_id(), token: b"token" };
        assert_eq!(Header::parse(writer.written()), Some(header));
    }
}
