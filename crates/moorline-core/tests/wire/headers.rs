use crate::{bytes, id, written};
use moorline_core::wire::*;

#[test]
fn varints_match_the_rfc_examples() {
    for (digits, value) in
        [("c2197c5eff14e88c", 151_288_809_941_952_652), ("9d7f3e7d", 494_878_333), ("7bbd", 15_293), ("25", 37)]
    {
        let encoded = bytes(digits);
        assert_eq!(Reader::new(&encoded).varint(), Some(value));
        assert_eq!(Reader::new(&encoded[..encoded.len() - 1]).varint(), None);
        assert_eq!(written(8, |writer| writer.varint(value)).0, encoded);
    }
    assert_eq!(Reader::new(&bytes("4025")).varint(), Some(37));
}

#[test]
fn varints_grow_at_each_boundary_and_saturate() {
    for (value, size) in [(63, 1), (64, 2), (16_383, 2), (16_384, 4), ((1 << 30) - 1, 4), (1 << 30, 8), (1 << 62, 8)] {
        let (encoded, ()) = written(8, |writer| writer.varint(value));
        assert_eq!((encoded.len(), varint_len(value)), (size, size));
        assert_eq!(Reader::new(&encoded).varint(), Some(value.min(VARINT_MAX)));
    }
}

#[test]
fn packet_numbers_match_the_rfc_examples() {
    assert_eq!(packet_number_len(0xac5c02, Some(0xabe8b3)), 2);
    assert_eq!(packet_number_len(0xace8fe, Some(0xabe8b3)), 3);
    assert_eq!((packet_number_len(126, None), packet_number_len(127, None)), (1, 2));
    assert_eq!(expand_packet_number(0x9b32, 2, 0xa82f30eb), 0xa82f9b32);
}

#[test]
fn expanded_packet_numbers_stay_in_range() {
    assert_eq!(expand_packet_number(0xff, 1, 0), 0xff);
    assert_eq!(expand_packet_number(0, 1, VARINT_MAX), VARINT_MAX - 0xff);
    assert_eq!(expand_packet_number(0, 1, VARINT_MAX + 1), VARINT_MAX - 0xff);
}

#[test]
fn coalesced_packets_are_found_one_after_another() {
    let datagram = bytes("c0 00000001 01aa 01bb 02 7474 02 0000  e0 00000001 01aa 00 4003 000000");
    let (destination, source) = (id("aa"), id("bb"));
    let initial =
        Header::Long { kind: LongType::Initial, destination, source, token: b"tt", number_offset: 13, length: 15 };
    assert_eq!(Header::parse(&datagram), Some(initial));
    let handshake = Header::Long {
        kind: LongType::Handshake,
        destination,
        source: id(""),
        token: b"",
        number_offset: 10,
        length: 13,
    };
    assert_eq!(Header::parse(&datagram[15..]), Some(handshake));
}

#[test]
fn malformed_headers_are_dropped() {
    let (long_id, tag) = ("aa".repeat(21), "00".repeat(16));
    for (fault, digits) in [
        ("empty", String::new()),
        ("short header without the fixed bit", format!("00 {long_id}")),
        ("short header cut within its ID", format!("40 {tag}")),
        ("long header without the fixed bit", "a0 00000001 00 00 01 00".into()),
        ("destination of 21 bytes", format!("e0 00000001 15{long_id} 00 01 00")),
        ("source of 21 bytes", format!("e0 00000001 00 15{long_id} 01 00")),
        ("length past the datagram", "e0 00000001 00 00 02 00".into()),
        ("token past the datagram", "c0 00000001 00 00 05 01 00".into()),
        ("Retry without a token", format!("f0 00000001 00 00 {tag}")),
        ("no versions", "80 00000000 00 00".into()),
        ("part of a version", "80 00000000 00 00 00000001 00".into()),
    ] {
        assert_eq!(Header::parse(&bytes(&digits)), None, "{fault}");
    }
}

#[test]
fn other_versions_may_have_long_ids_and_no_fixed_bit() {
    let datagram = bytes(&format!("80 6b3343cf ff{} 01bb", "aa".repeat(255)));
    assert_eq!(Header::parse(&datagram), Some(Header::UnknownVersion { destination: &[0xaa; 255], source: &[0xbb] }));
}

#[test]
fn version_negotiation_offers_version_1_and_a_reserved_one() {
    let (packet, ()) = written(64, |writer| write_version_negotiation(writer, &[0xaa], &[0xbb], 0x1234_5601));
    assert_eq!(packet, bytes("c1 00000000 01aa 01bb 00000001 1a3a5a0a"));
}

#[test]
fn ids_compare_by_length_as_well_as_bytes() {
    assert_ne!(id("00"), id("0000"));
    assert_eq!(*ConnectionId::new(&[9; 20]).unwrap(), [9; 20]);
    assert_eq!(ConnectionId::new(&[9; 21]), None);
}

#[test]
fn a_reset_token_is_the_tail_of_at_least_21_bytes_and_is_never_printed() {
    let datagram = [&[0x40; 5][..], &[9; 16]].concat();
    assert_eq!(ResetToken::tail_of(&datagram), Some(ResetToken([9; 16])));
    assert_ne!(ResetToken::tail_of(&datagram), Some(ResetToken([8; 16])));
    assert_eq!(ResetToken::tail_of(&datagram[1..]), None);
    assert!(!format!("{:?}", ResetToken([9; 16])).contains('9'));
}
