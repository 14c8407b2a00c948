//! Lies in a good record, which show that each of the judge's rules can fail.
//!
//! All are judged beside a lasting fault of every kind on a gateway that carries nobody, which must excuse none.

use crate::faults::{AFTERMATH, Cost, Faults, Harm};
use crate::judge::{CODE_ROOM_LOST, CODE_TOO_SLOW, TIMEOUT_MAX, WAIT_MAX, judge};
use crate::record::{Connection, Device, End, Kind, Manner, Message, SECOND, Stream, StreamEnd, Time};
use crate::store::{Fact, Row};
use crate::wire::{Flow, Sighting, address_of};
use std::net::Ipv4Addr;

type Lie = fn(&mut [Connection]);
type FaultLie = fn(&mut [Connection], &mut Faults);
type StoreLie = fn(&mut [Connection], &mut Vec<Row>);

/// Gateways that no run has.
const ELSEWHERE: u8 = 255;
const VICTIM: u8 = 254;
const THREE: [u8; 3] = [253, VICTIM, ELSEWHERE];

const LIES: [(&str, Lie); 22] = [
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
    ("unheard close", |record| say_more(record, Manner::Closer)),
    ("stream ended", |record| {
        let stream = longest(record, Manner::Witness);
        stream.end = stream.answered().map(|at| (StreamEnd::Reset(CODE_ROOM_LOST), at));
    }),
    ("stream ended", |record| {
        let stream = longest(record, Manner::Witness);
        stream.stopped = Some((CODE_ROOM_LOST, stream.opened));
    }),
    // A reset of the other direction does not fail a close.
    ("connection ended", |record| {
        let connection = witness(record);
        connection.streams[0].end = Some((StreamEnd::Reset(CODE_TOO_SLOW), connection.ended));
        connection.streams.iter_mut().for_each(|it| it.stopped = None);
        connection.end = End::Undelivered;
    }),
    ("connection ended", |record| end_one(record, End::TimedOut)),
    ("connection ended", |record| {
        let connection = witness(record);
        connection.streams.truncate(1);
        (connection.device, connection.end) = (Device::Chromium, End::Other("lost".into()));
    }),
    ("stall", |record| end_one(record, End::Stalled)),
    ("false reset", |record| end_one(record, End::Reset)),
    ("connection ended", |record| end_one(record, End::Drained)),
    ("dial failed", |record| delivered(record).established = None),
    ("long wait", |record| longest(record, Manner::Witness).opened -= WAIT_MAX),
    ("long wait", |record| longest(record, Manner::Witness).got[1..].iter_mut().for_each(|it| it.1 += WAIT_MAX + 1)),
];

/// A fault does touch these, but does not explain them.
const FAULT_LIES: [(&str, FaultLie); 6] = [
    ("stall", |record, faults| {
        let connection = witness(record);
        kill(connection, connection.ended, faults);
        connection.ended += TIMEOUT_MAX + 1;
    }),
    // It had stood still before the kill.
    ("long wait", |record, faults| {
        let connection = witness(record);
        connection.streams.iter_mut().rfind(|it| it.finished.is_some()).unwrap().end = None;
        connection.ended += WAIT_MAX + 1;
        kill(connection, connection.ended, faults);
    }),
    // The dead gateway only forwarded, and another went on answering.
    ("false reset", |record, faults| {
        let connection = witness(record);
        connection.manner = Manner::Slow;
        kill(connection, connection.ended - 2 * SECOND, faults);
        carry(connection, 1, connection.ended, faults);
    }),
    // Every copy was away, but only two died.
    ("unheard close", |record, faults| {
        say_more(record, Manner::Closer);
        let lasting = |cost, gateway| harm(cost, gateway, 3600 * SECOND, Time::MAX / 4);
        faults.harms = THREE.map(|it| lasting(Cost::Rooms, it)).into();
        faults.harms.extend([VICTIM, ELSEWHERE].map(|it| lasting(Cost::Connections, it)));
    }),
    // Every copy was lost, but long before.
    ("stream ended", |record, faults| lose_room(record, &THREE, AFTERMATH + 1, faults)),
    // Two were.
    ("stream ended", |record, faults| lose_room(record, &THREE[1..], 0, faults)),
];

const STORE_LIES: [(&str, StoreLie); 10] = [
    ("stored but not relayed", |record, _| longest(record, Manner::Witness).got.truncate(1)),
    ("gap", |record, _| say_more(record, Manner::GameServer)),
    ("repeat", |record, rows| rows.push(rows[row_of_request(record, rows)].clone())),
    // The gateway's own word that it was in doubt is not enough.
    ("repeat", |record, rows| {
        let mut row = Row { process: 0, ..rows[row_of_request(record, rows)].clone() };
        if let Fact::Message { may_repeat, .. } = &mut row.fact {
            *may_repeat = true;
        }
        rows.push(row);
    }),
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

fn witness(record: &mut [Connection]) -> &mut Connection {
    let is_prompt = |it: &Connection| matches!(it.device, Device::Udp | Device::Session);
    record.iter_mut().find(|it| it.manner == Manner::Witness && it.end == End::Delivered && is_prompt(it)).unwrap()
}

fn harm(cost: Cost, gateway: u8, from: Time, until: Time) -> Harm {
    Harm { from, until, cost, gateways: vec![gateway], addresses: None, killed: Vec::new() }
}

fn carry(connection: &Connection, gateway: u8, until: Time, faults: &mut Faults) {
    let address = address_of(connection.phone, Ipv4Addr::UNSPECIFIED);
    let flow = Flow { address, gateway: Some(gateway), is_answer: true };
    faults.see(Sighting { flow, from: connection.dialled, until });
}

fn kill(connection: &mut Connection, at: Time, faults: &mut Faults) {
    connection.end = End::Reset;
    carry(connection, VICTIM, at, faults);
    faults.harms.extend([Cost::Closes, Cost::Connections].map(|cost| harm(cost, VICTIM, at, at)));
}

fn lose_room(record: &mut [Connection], struck: &[u8], after: Time, faults: &mut Faults) {
    let stream = longest(std::slice::from_mut(witness(record)), Manner::Witness);
    let at = stream.answered().unwrap() + 3600 * SECOND;
    stream.end = Some((StreamEnd::Reset(CODE_ROOM_LOST), at + after));
    faults.harms = struck.iter().map(|&it| harm(Cost::Rooms, it, at, at)).collect();
}

pub fn plant_each(record: &[Connection], rows: Option<&[Row]>) -> anyhow::Result<()> {
    let mut faults = Faults::default();
    let costs = [Cost::Rooms, Cost::Closes, Cost::Dials, Cost::Drains, Cost::Connections, Cost::Tunnels];
    faults.harms.extend(costs.map(|cost| harm(cost, ELSEWHERE, 3600 * SECOND, Time::MAX / 4)));
    let (truth, mut planted) = (judge(record, rows, &faults).0, 0);
    let mut expect = |rule, record: &[Connection], rows: Option<&[Row]>, faults: &Faults| {
        let is_caught = judge(record, rows, faults).0.get(rule).map(Vec::len) > truth.get(rule).map(Vec::len);
        anyhow::ensure!(is_caught, "the rule \"{rule}\" missed lie {planted}");
        planted += 1;
        Ok(())
    };
    for (rule, lie) in LIES {
        let mut record = record.to_vec();
        lie(&mut record);
        expect(rule, &record, None, &faults)?;
    }
    for (rule, lie) in FAULT_LIES {
        let (mut record, mut faults) = (record.to_vec(), faults.clone());
        lie(&mut record, &mut faults);
        expect(rule, &record, None, &faults)?;
    }
    for ((rule, lie), rows) in STORE_LIES.into_iter().zip(rows.into_iter().cycle()) {
        let (mut record, mut rows) = (record.to_vec(), rows.to_vec());
        lie(&mut record, &mut rows);
        expect(rule, &record, Some(&rows), &faults)?;
    }
    println!("  all {planted} planted lies were caught");
    Ok(())
}
