//! Lies in a good record, which show that each of the judge's rules can fail.

use crate::judge::{CODE_ROOM_LOST, CODE_TOO_SLOW, WAIT_MAX, judge};
use crate::record::{Connection, End, Kind, Manner, Message, Stream, StreamEnd};
use crate::store::{Fact, Row};

type Lie = fn(&mut [Connection]);
type StoreLie = fn(&mut [Connection], &mut Vec<Row>);

const LIES: [(&str, Lie); 16] = [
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
    ("dial failed", |record| delivered(record).established = None),
    ("long wait", |record| longest(record, Manner::Witness).opened -= WAIT_MAX),
    ("long wait", |record| longest(record, Manner::Witness).got[1..].iter_mut().for_each(|it| it.1 += WAIT_MAX + 1)),
];

const STORE_LIES: [(&str, StoreLie); 9] = [
    ("stored but not relayed", |record, _| longest(record, Manner::Witness).got.truncate(1)),
    ("gap", |record, _| say_more(record, Manner::GameServer)),
    ("stored wrongly", |record, rows| rows.push(rows[row_of_request(record, rows)].clone())),
    ("stored wrongly", |record, rows| {
        let id = longest(record, Manner::Player).id;
        let [first, second] = [0, 1].map(|number| row_of(Message(id, number), rows));
        rows.swap(first, second);
    }),
    ("stored wrongly", |_, rows| {
        let fact = Fact::Message { message: Message(u32::MAX, 0), count: 0, may_repeat: false };
        rows.push(Row { fact, ..rows[0] });
    }),
    ("answered but not stored", |record, rows| _ = rows.remove(row_of_request(record, rows))),
    ("delivered but not stored", |record, _| say_more(record, Manner::Closer)),
    ("saved state", |record, rows| {
        let at = row_of_request(record, rows);
        if let Fact::Message { count, .. } = &mut rows[at].fact {
            *count += 1;
        }
    }),
    ("lost on a live gateway", |record, rows| {
        let (login, connection) = record.iter_mut().find_map(|it| Some((answered_request(it)?, it))).unwrap();
        connection.end = End::Reset;
        rows.push(Row { fact: Fact::TimedOut { login }, ..rows[0] });
    }),
];

fn answered_request(connection: &Connection) -> Option<u32> {
    connection.streams.iter().find(|it| it.kind == Kind::Request && it.answered().is_some()).map(|it| it.id)
}

fn row_of(wanted: Message, rows: &[Row]) -> usize {
    rows.iter().position(|row| matches!(row.fact, Fact::Message { message, .. } if message == wanted)).unwrap()
}

fn row_of_request(record: &[Connection], rows: &[Row]) -> usize {
    row_of(Message(record.iter().find_map(answered_request).unwrap(), 0), rows)
}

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

fn delivered(record: &mut [Connection]) -> &mut Connection {
    record.iter_mut().find(|it| it.end == End::Delivered && it.established.is_some()).unwrap()
}

fn end_one(record: &mut [Connection], end: End) {
    delivered(record).end = end;
}

pub fn plant_each(record: &[Connection], rows: Option<&[Row]>) -> anyhow::Result<()> {
    let (truth, mut planted) = (judge(record, rows, &[]).0, 0);
    let mut expect = |rule, record: &[Connection], rows: Option<&[Row]>| {
        let is_caught = judge(record, rows, &[]).0.get(rule).map(Vec::len) > truth.get(rule).map(Vec::len);
        anyhow::ensure!(is_caught, "the rule \"{rule}\" missed lie {planted}");
        planted += 1;
        Ok(())
    };
    for (rule, lie) in LIES {
        let mut record = record.to_vec();
        lie(&mut record);
        expect(rule, &record, None)?;
    }
    for ((rule, lie), rows) in STORE_LIES.into_iter().zip(rows.into_iter().cycle()) {
        let (mut record, mut rows) = (record.to_vec(), rows.to_vec());
        lie(&mut record, &mut rows);
        expect(rule, &record, Some(&rows))?;
    }
    println!("  all {planted} planted lies were caught");
    Ok(())
}
