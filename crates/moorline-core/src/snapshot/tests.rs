//! The stored samples, and the encoding.

use super::encoding::{self, schema};
use super::schema::{Connection, Few, Group, Time};
use super::*;
use crate::Instant;
use crate::wire::Reader;

/// Each line has a kind, the writer's clock and a record.
fn samples(kind: &str) -> Vec<Vec<u8>> {
    let lines = include_str!("../../tests/vectors/records-3.txt").lines().map(|line| Vec::from_iter(line.split(' ')));
    lines.filter(|words| words[0].starts_with(kind)).map(|words| hex::decode(words[2]).unwrap()).collect()
}

fn written(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut out = Vec::new();
    write(&mut out);
    out
}

/// If this fails, the format has changed. Stored samples are never written again: a new field gets a new one.
#[test]
fn version_3_has_not_changed() {
    let (connections, groups) = (samples("connection"), samples("group"));
    assert!(connections.iter().all(|it| written(|out| decode::<Connection<'_>>(it).unwrap().write(out)) == *it));
    assert!(groups.iter().all(|it| written(|out| decode::<Group<'_>>(it).unwrap().write(out)) == *it));
}

#[test]
fn the_samples_have_every_part_of_a_record() {
    let (connections, groups) = (samples("connection"), samples("group"));
    let connections = Vec::from_iter(connections.iter().map(|it| decode::<Connection<'_>>(it)));
    let all = format!("{connections:?} {:?}", Vec::from_iter(groups.iter().map(|it| decode::<Group<'_>>(it))));
    let parts = [
        "Hello {",
        "AwaitingFinished {",
        "EarlyPacket {",
        "Confirmation {",
        "WithheldPacket {",
        "StopSpan {",
        "StreamReset {",
        "caveat: Some",
        "stop: Dropped",
        "stop: Urgent",
        "is_dormant: true",
        "Fragment {",
        "Shared {",
        "Datagram { data",
        "Validation {",
        "PathFrame {",
        "PathId {",
        "NewId { sequence",
        "RetiringId {",
        "Drain {",
        "Flushing {",
        "Ended {",
        "Member {",
        "awaits_room: true",
        "cursor: None",
    ];
    assert_eq!(Vec::from_iter(parts.into_iter().filter(|part| !all.contains(part))), [""; 0]);
}

#[test]
fn a_damaged_group_causes_no_panic() {
    for group in samples("group").into_iter().filter(|it| it.len() < 2000) {
        for (at, byte) in (0..group.len()).flat_map(|at| [0, 1, 0x7f, 0xff].map(|byte| (at, byte))) {
            let mut damaged = group.clone();
            damaged[at] = byte;
            if let Some(form) = decode::<Group<'_>>(&damaged) {
                let bytes = written(|out| form.write(out));
                assert!(decode::<Group<'_>>(&bytes).is_some());
            }
        }
    }
}

schema! {
    message Earlier { 2 kept: u64, 5 kinds: Few<EarlierKind>, }
    choice EarlierKind { 1 Known { 1 value: u64 }, }

    message Later<'a> { 1 before: &'a [u8], 2 kept: u64, 3 between: Time, 5 kinds: Few<LaterKind>, 127 after: Vec<u64>, }
    choice LaterKind { 1 Known { 1 value: u64, 2 more: bool }, 2 New { 1 value: u64 }, }
}

#[test]
fn a_reader_skips_what_it_does_not_know_and_a_missing_field_has_its_default() {
    let kinds = Few::from_iter([LaterKind::New { value: 1 }, LaterKind::Known { value: 2, more: true }]);
    let later = Later { before: &[7; 20_000], kept: 300, between: Time(-5), kinds, after: vec![0, u64::MAX] };
    let bytes = written(|out| later.write(out));
    assert_eq!(decode(&bytes), Some(later));
    let earlier: Earlier = decode(&bytes).unwrap();
    assert_eq!((earlier.kept, &earlier.kinds[..]), (300, &[EarlierKind::Unknown, EarlierKind::Known { value: 2 }][..]));
    let bytes = written(|out| Earlier { kept: 9, ..Earlier::default() }.write(out));
    assert_eq!((&bytes[..], decode(&bytes)), (&[2, 4, 9][..], Some(Later { kept: 9, ..Later::default() })));
}

#[test]
fn fields_that_are_repeated_out_of_order_or_of_the_wrong_kind_are_refused() {
    for bytes in [&[4, 4, 9, 4, 9][..], &[4, 11, 0, 4, 9], &[4, 12, 1, 4, 9], &[2, 5, 0], &[2, 4, 9, 0], &[2, 13, 1]] {
        assert_eq!(decode::<Earlier>(bytes), None, "{bytes:?}");
    }
}

#[test]
fn times_keep_their_distance_on_any_clock() {
    let clocks = [0, 999, 5_000_000, (1 << 32) * 1000 - 1, 1 << 60].map(|it| Origin(Instant(it)));
    for (from, to) in clocks.into_iter().flat_map(|from| clocks.map(|to| (from, to))) {
        assert_eq!(to.instant(from.time(Instant::NEVER)), Instant::NEVER);
        assert_eq!(to.instant(from.time(from.0 + 7)), to.0 + 7);
        let age = from.0.0.min(3_000_000);
        assert_eq!(to.instant(from.time(Instant(from.0.0 - age))).0, to.0.0.saturating_sub(age));
        for age_ms in [0, 1, 40_000, u32::MAX / 2, 3_u32.wrapping_neg()] {
            let stamp = |origin: Origin| ((origin.0.0 / 1000) as u32).wrapping_sub(age_ms);
            assert_eq!(to.stamp(from.time_of_stamp(stamp(from))), stamp(to));
        }
    }
}
