//! The rules that compare a store's rows with what the phones sent and were told.

use crate::faults::Faults;
use crate::judge::{Findings, Member, browser_gave_up, streams};
use crate::record::{Connection, End, Kind, Manner, Message, Stream};
use crate::store::{Fact, Row};
use std::collections::{BTreeMap, HashMap, HashSet};

/// What the store has of one stream.
#[derive(Default)]
struct Stored {
    /// Each message's number and count, in the store's order, without repeats.
    messages: Vec<(u32, u32)>,
    processes: Vec<u32>,
}

fn by_stream(rows: &[Row]) -> HashMap<u32, Stored> {
    let (mut streams, mut seen) = (HashMap::<u32, Stored>::new(), HashSet::new());
    for row in rows {
        let Fact::Message { message, count, .. } = row.fact else { continue };
        if seen.insert(message) {
            let stored = streams.entry(message.0).or_default();
            stored.messages.push((message.1, count));
            stored.processes.push(row.process);
        }
    }
    streams
}

/// A message is stored once. Under `moves_unread`, a source that was told of the doubt may repeat a target that was killed.
fn no_repeats(rows: &[Row], faults: &Faults, findings: &mut Findings) {
    let mut seen = HashMap::new();
    for row in rows {
        let Fact::Message { message, may_repeat, .. } = row.fact else { continue };
        let is_allowed = |first: &&Row| may_repeat && first.process != row.process && faults.has_killed(first.process);
        if let Some(first) = seen.insert(message, row).filter(|first| !is_allowed(first)) {
            findings.0.entry("repeat").or_default().push(format!("{row:?} after {first:?}"));
        }
    }
}

fn requests(connection: &Connection) -> impl Iterator<Item = &Stream> {
    connection.streams.iter().filter(|it| it.kind == Kind::Request)
}

pub fn judge(record: &[Connection], rows: &[Row], faults: &Faults, findings: &mut Findings) {
    let (mut stored, mut passed_on) = (by_stream(rows), HashMap::<u32, usize>::new());
    for stream in record.iter().flat_map(|it| &it.streams).filter(|it| it.kind != Kind::Tick) {
        for &(Message(sender, number), _) in &stream.got {
            let count = passed_on.entry(sender).or_default();
            *count = (number as usize + 1).max(*count);
        }
    }
    let timed_out = |row: &Row| if let Fact::TimedOut { login } = row.fact { Some(login) } else { None };
    let timed_out = HashSet::<_>::from_iter(rows.iter().filter_map(timed_out));
    for connection in record {
        for stream in &connection.streams {
            let messages = stored.remove(&stream.id).unwrap_or_default().messages;
            each_once((connection, stream), &messages, findings);
            let passed_on = passed_on.get(&stream.id).copied().unwrap_or(0);
            none_lost((connection, stream), messages.len(), passed_on, faults, findings);
        }
        // No fault lasts for the idle timeout, so none may cost a connection whose gateway lives.
        let is_lost = matches!(connection.end, End::Reset | End::TimedOut | End::Other(_))
            && !browser_gave_up(connection, faults);
        if let Some(login) = requests(connection).next().filter(|it| is_lost && timed_out.contains(&it.id)) {
            findings.add("lost on a live gateway", (connection, login), "its gateway waited for it".into());
        }
    }
    if let Some(id) = stored.keys().next() {
        findings.0.entry("stored wrongly").or_default().push(format!("no phone had a stream {id}"));
    }
    no_repeats(rows, faults, findings);
    all_relayed(record, rows, faults, findings);
}

/// A member that has no error gets all that a living gateway took after its greeting, whatever became of the sender.
fn all_relayed(record: &[Connection], rows: &[Row], faults: &Faults, findings: &mut Findings) {
    let mut last_taken = HashMap::new();
    for row in rows.iter().filter(|row| !faults.has_killed(row.process)) {
        if let Fact::Message { message, .. } = row.fact {
            last_taken.insert(message.0, message);
        }
    }
    for member @ (_, witness) in streams(record).filter(|it| it.0.manner == Manner::Witness) {
        let Some(greeted) = witness.answered().and(witness.greeted) else { continue };
        let got = HashSet::<_>::from_iter(witness.got.iter().map(|it| it.0));
        for (_, sender) in streams(record).filter(|(_, it)| it.kind == witness.kind) {
            let is_owed = |it: &&Message| sender.sent.get(it.1 as usize) > Some(&greeted);
            if let Some(message) = last_taken.get(&sender.id).filter(is_owed).filter(|it| !got.contains(it)) {
                findings.add("stored but not relayed", member, format!("{message:?}, whose end is {:?}", sender.end));
            }
        }
    }
}

fn each_once(member @ (connection, stream): Member<'_>, messages: &[(u32, u32)], findings: &mut Findings) {
    if let Some((due, (number, _))) = (0..).zip(messages).find(|&(due, it)| it.0 != due) {
        findings.add("stored wrongly", member, format!("{number} in place of {due}"));
    } else if messages.len() > stream.sent.len() {
        findings.add("stored wrongly", member, format!("{} of {}", messages.len(), stream.sent.len()));
    }
    let earlier = requests(connection).position(|it| it.id == stream.id).unwrap_or(0) as u32;
    if let Some((number, count)) = messages.iter().find(|(number, count)| earlier + number != *count) {
        findings.add("saved state", member, format!("it counted {count} in place of {}", earlier + number));
    }
}

fn none_lost(member: Member<'_>, stored: usize, passed_on: usize, faults: &Faults, findings: &mut Findings) {
    let (connection, stream) = member;
    let told = if stream.answered().is_some() { stream.sent.len() } else { passed_on };
    let was_delivered = connection.end == End::Delivered && stream.end.is_none();
    if stored < told {
        findings.add("answered but not stored", member, format!("{stored} of {told}"));
    } else if stored < stream.sent.len() && was_delivered && !faults.killed_near_end(connection) {
        findings.add("delivered but not stored", member, format!("{stored} of {}", stream.sent.len()));
    }
}

pub fn print_figures(record: &[Connection], rows: &[Row]) {
    let (stored, mut moves) = (by_stream(rows), BTreeMap::<_, usize>::new());
    for connection in record {
        let streams = connection.streams.iter().filter_map(|it| stored.get(&it.id));
        let changes = streams.flat_map(|it| it.processes.windows(2)).filter(|pair| pair[0] != pair[1]);
        *moves.entry(connection.device).or_default() += changes.count();
    }
    println!("  {} rows stored. A stream went on in another process: {moves:?}", rows.len());
}
