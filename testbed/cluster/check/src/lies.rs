//! Lies in a good record, which show that each of the judge's rules can fail.

use crate::judge::{CODE_ROOM_LOST, CODE_TOO_SLOW, judge};
use crate::record::{Connection, End, Kind, Manner, Stream, StreamEnd};

type Lie = fn(&mut [Connection]);

const LIES: [(&str, Lie); 13] = [
    ("content", |record| longest(record, Manner::Witness).damaged = 1),
    ("content", |record| longest(record, Manner::Witness).got[0].0.0 = u32::MAX),
    ("sequence", |record| longest(record, Manner::Witness).got.extend_from_within(..1)),
    ("one order", |record| {
        let got = &mut longest(record, Manner::Witness).got;
        let at = (got.len() / 2..).find(|&at| got[at].0.0 != got[at + 1].0.0).unwrap();
        got.swap(at, at + 1);
    }),
    ("gap", |record| longest(record, Manner::Witness).got.truncate(1)),
    // One that an answering FIN confirmed, and nobody got.
    ("gap", |record| say_more(record, Manner::Leaver)),
    ("last words", |record| say_more(record, Manner::Closer)),
    ("stream ended", |record| longest(record, Manner::Witness).end = Some((StreamEnd::Reset(CODE_ROOM_LOST), 0))),
    ("stream ended", |record| longest(record, Manner::Witness).finished = None),
    ("stream ended", |record| longest(record, Manner::Witness).end = Some((StreamEnd::Reset(CODE_TOO_SLOW), 0))),
    ("stall", |record| end_one(record, End::Stalled)),
    ("false reset", |record| end_one(record, End::Reset)),
    ("connection ended", |record| end_one(record, End::Drained)),
];

fn members(record: &mut [Connection], manner: Manner) -> impl Iterator<Item = &mut Stream> {
    let streams = record.iter_mut().filter(move |it| it.manner == manner).flat_map(|it| &mut it.streams);
    streams.filter(|it| matches!(it.kind, Kind::Room(_)))
}

fn longest(record: &mut [Connection], manner: Manner) -> &mut Stream {
    members(record, manner).max_by_key(|it| (it.answered().is_some(), it.got.len())).unwrap()
}

fn say_more(record: &mut [Connection], manner: Manner) {
    for stream in members(record, manner) {
        stream.sent.extend(stream.sent.last().copied());
        stream.lens.extend(stream.lens.last().copied());
    }
}

fn end_one(record: &mut [Connection], end: End) {
    record.iter_mut().find(|it| it.end == End::Delivered && it.established.is_some()).unwrap().end = end;
}

pub fn plant_each(record: &[Connection]) -> anyhow::Result<()> {
    let truth = judge(record, &[]).0;
    for (index, (rule, lie)) in LIES.into_iter().enumerate() {
        let mut record = record.to_vec();
        lie(&mut record);
        let is_caught = judge(&record, &[]).0.get(rule).map(Vec::len) > truth.get(rule).map(Vec::len);
        anyhow::ensure!(is_caught, "the rule \"{rule}\" missed lie {index}");
    }
    println!("  all {} planted lies were caught", LIES.len());
    Ok(())
}
