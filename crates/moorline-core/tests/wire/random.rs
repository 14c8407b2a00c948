use crate::{bytes, frames, parameters, properties, written};
use moorline_core::wire::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const ROUNDS: usize = 20_000;

/// Uniform bytes rarely get past a parser's first check, so most inputs are damaged `samples`.
fn check_on_damaged(samples: &[Vec<u8>], property: fn(&[u8])) {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..ROUNDS {
        let mut input: Vec<u8> =
            (0..rng.random_range(0..3)).flat_map(|_| samples.choose(&mut rng).unwrap().clone()).collect();
        input.extend((0..rng.random_range(0..2) * rng.random_range(0..120)).map(|_| rng.random::<u8>()));
        for _ in 0..rng.random_range(0..4).min(input.len()) {
            let at = rng.random_range(0..input.len());
            match rng.random_range(0..4) {
                0 => input.truncate(at + 1),
                1 => input[at] = rng.random(),
                _ => input[at] ^= 1 << rng.random_range(0..8),
            }
        }
        property(&input);
    }
}

/// As likely to be tiny as huge.
fn below_bits(rng: &mut StdRng, bits: u32) -> u64 {
    rng.random::<u64>() >> rng.random_range(64 - bits..64)
}

#[test]
fn damaged_headers_are_dropped_or_consistent() {
    let retry = format!("f0 00000001 01aa 01bb 7474 {}", "00".repeat(16));
    let samples =
        ["c0 00000001 01aa 01bb 02 7474 02 0000", "e0 00000001 01aa 00 4001 00", "80 00000000 00 00 00000001", &retry];
    check_on_damaged(&samples.map(bytes), properties::headers);
}

#[test]
fn damaged_frames_are_refused_or_survive_writing() {
    let examples = frames::examples().into_iter().map(|(digits, ..)| digits);
    let samples: Vec<_> = examples.chain(["03 7f14 07 02 02 00 00 0b 03 01 02 03"]).map(bytes).collect();
    check_on_damaged(&samples, properties::frames);
}

#[test]
fn damaged_parameters_are_refused_or_survive_encoding() {
    check_on_damaged(&[parameters::largest().encode(), bytes("040104 0f01af 1b00")], properties::transport_parameters);
}

#[test]
fn only_unaltered_tokens_prove_an_address() {
    let samples = [&format!("5200 {}", "00".repeat(40)), "00 c0000201 01bb 0000000060000000 02 aabb 00"];
    check_on_damaged(&samples.map(bytes), properties::tokens);
}

#[test]
fn only_unaltered_envelopes_open() {
    check_on_damaged(&[bytes("00 c0000201 01bb 00 c0000202 0000 05 01 c0")], properties::envelopes);
}

#[test]
fn a_siblings_damaged_messages_are_refused_or_survive_writing() {
    let kinds = (0..15).map(|kind| [vec![kind], vec![0; 60]].concat());
    let samples: Vec<_> = kinds.chain([bytes("3b 0001020304050607 0002 aabb 0001 cc")]).collect();
    check_on_damaged(&samples, moorline_core::driver::check_sibling_input);
}

#[test]
fn a_truncated_packet_number_is_recovered_by_any_receiver_that_sent_the_ack() {
    let mut rng = StdRng::seed_from_u64(2);
    for _ in 0..ROUNDS {
        let acked = below_bits(&mut rng, 61);
        let number = acked + 1 + below_bits(&mut rng, 30);
        let len = packet_number_len(number, Some(acked));
        let (header, offset) = written(8, |writer| write_short_header(writer, &[], number, len));
        assert_eq!(usize::from(header[0] & 3) + 1, len);
        let truncated = header[offset..].iter().fold(0, |value, &byte| value << 8 | u64::from(byte));
        for expected in [acked + 1, rng.random_range(acked + 1..=number), number + 100] {
            assert_eq!(expand_packet_number(truncated, len, expected), number);
        }
    }
}

#[test]
fn an_ack_in_any_room_holds_a_prefix_of_its_ranges() {
    let mut rng = StdRng::seed_from_u64(3);
    for _ in 0..ROUNDS / 10 {
        let mut end = 0;
        let ascending = (0..rng.random_range(1..100)).map(|_| {
            let start = end + 1 + below_bits(&mut rng, 20);
            end = start + 1 + below_bits(&mut rng, 20);
            start..end
        });
        let ranges: Vec<_> = ascending.collect();
        let (room, delay) = (rng.random_range(19..600), below_bits(&mut rng, 62));
        let (encoded, fitted) = written(room, |writer| write_ack(writer, ranges.iter().rev().cloned(), delay, None));
        let Ok(Frame::Ack(ack)) = Frame::parse(&mut Reader::new(&encoded)) else { panic!("not an ACK") };
        let count = ack.ranges().count();
        assert!(fitted && ack.delay == delay && ack.ranges().eq(ranges.iter().rev().take(count).cloned()));
        assert!(count == ranges.len() || encoded.len() + 9 > room, "a range was left out of {room} bytes");
    }
}
