//! The promises, as rules over a record. They know nothing of the gateways but the faults that were dealt to them.

use crate::faults::{AFTERMATH, Cost, Faults};
use crate::record::{Connection, Device, End, Kind, Manner, Message, SECOND, Stream, StreamEnd, Time};
use crate::store::{self, Row};
use crate::stored;
use crate::wire::Sighting;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs;
use std::path::PathBuf;

const BACKLOG_MAX: usize = 256 << 10;
pub const CODE_TOO_SLOW: u64 = 1;
pub const CODE_ROOM_LOST: u64 = 3;
/// P2: the idle timeout and one keep-alive interval. The rest is for the phone's timer and its note.
pub const TIMEOUT_MAX: Time = 40 * SECOND + SECOND / 2;
/// P5 gives a stream 2 s and three round trips once its path works, and 3 s under overload. An echo needs both ways.
pub const WAIT_MAX: Time = 6 * SECOND;
const BROWSERS_PATIENCE: Time = 6 * SECOND;

#[derive(clap::Args)]
pub struct Flags {
    record: PathBuf,
    faults: PathBuf,
    sightings: PathBuf,
    /// What the gateways stored, if they have a store.
    #[arg(long)]
    store: Option<PathBuf>,
    /// Also checks that each rule catches a lie that is planted in the record.
    #[arg(long)]
    plant_lies: bool,
}

/// The cases against each rule.
#[derive(Default)]
pub struct Findings(pub BTreeMap<&'static str, Vec<String>>);

impl Findings {
    pub fn add(&mut self, rule: &'static str, (connection, stream): Member<'_>, what: String) {
        let Stream { id, kind, opened, greeted, finished, end, .. } = stream;
        let times = format!("opened {opened}, greeted {greeted:?}, finished {finished:?}, end {end:?}");
        self.add_connection(rule, connection, format!("{what}; stream {id}, {kind:?}, {times}"));
    }

    fn add_connection(&mut self, rule: &'static str, connection: &Connection, what: String) {
        let Connection { phone, manner, device, end, ended, .. } = connection;
        self.0.entry(rule).or_default().push(format!("{what}; {device:?} {phone}, {manner:?}, {end:?} at {ended}"));
    }
}

pub type Member<'a> = (&'a Connection, &'a Stream);

pub fn streams(record: &[Connection]) -> impl Iterator<Item = Member<'_>> {
    record.iter().flat_map(|connection| connection.streams.iter().map(move |stream| (connection, stream)))
}

struct SendTimes<'a>(HashMap<u32, Member<'a>>);

impl<'a> SendTimes<'a> {
    fn new(record: &'a [Connection]) -> Self {
        Self(streams(record).map(|it| (it.1.id, it)).collect())
    }

    fn of(&self, Message(sender, number): Message) -> Option<(&'a Connection, Time)> {
        let (connection, stream) = self.0.get(&sender)?;
        Some((connection, *stream.sent.get(number as usize)?))
    }
}

pub fn judge(record: &[Connection], rows: Option<&[Row]>, faults: &Faults) -> Findings {
    let (mut findings, mut rooms) = (Findings::default(), BTreeMap::<u64, Vec<Member<'_>>>::new());
    for connection in record {
        match connection.established {
            Some(_) => connection_end(connection, faults, &mut findings),
            None => failed_dial(connection, faults, &mut findings),
        }
    }
    rows.into_iter().for_each(|rows| stored::judge(record, rows, faults, &mut findings));
    let sent = SendTimes::new(record);
    for member @ (_, stream) in streams(record) {
        if stream.damaged > 0 {
            findings.add("content", member, format!("{} damaged messages", stream.damaged));
        }
        match stream.kind {
            Kind::Room(name) => rooms.entry(name).or_default().push(member),
            Kind::Echo | Kind::Tick | Kind::Request => numbered(member, faults, &mut findings),
        }
        waits(member, &sent, faults, &mut findings);
    }
    for members in rooms.values() {
        room_ends(members, faults, &mut findings);
        unheard_closes(members, faults, &mut findings);
        one_order(members, &mut findings);
        runs(members, faults, &mut findings);
    }
    findings
}

fn failed_dial(connection: &Connection, faults: &Faults, findings: &mut Findings) {
    let Connection { dialled, ended, .. } = *connection;
    let has_no_way =
        connection.device == Device::Tcp && faults.allow(connection, Cost::Tunnels, ended, ended - dialled);
    // The balancer takes a moment to drop a dead machine.
    let was_struck = faults.allow(connection, Cost::Dials, ended, ended - dialled + SECOND);
    if connection.end == End::Stalled || !(has_no_way || was_struck) {
        findings.add_connection("dial failed", connection, format!("dialled {dialled}"));
    }
}

/// The longest part of a wait in which nothing was in its way.
fn unhindered(from: Time, until: Time, mut hindrances: Vec<(Time, Time)>) -> Time {
    hindrances.sort_unstable();
    let (mut longest, mut since) = (0, from);
    for (start, end) in hindrances.into_iter().filter(|it| it.0 < until).chain([(until, until)]) {
        (longest, since) = (start.saturating_sub(since).max(longest), end.max(since));
    }
    longest
}

/// For an answer, a greeting, the next tick, or a room's next message once that has been sent.
fn waits(member @ (connection, stream): Member<'_>, sent: &SendTimes<'_>, faults: &Faults, findings: &mut Findings) {
    let end = stream.end.map_or(connection.ended, |(_, at)| at);
    let got = stream.got.iter().map(|&(_, at)| at).chain([end]);
    let own = |(from, until)| (from, until, connection);
    let mut waits = match stream.kind {
        // A slow reader makes its own waits.
        _ if connection.manner == Manner::Slow => return,
        Kind::Room(_) if connection.manner == Manner::GameServer => Vec::new(),
        Kind::Room(_) => {
            let next = |pair: &[(Message, Time)]| {
                let (sender, sent) = sent.of(pair[1].0)?;
                Some((sent.max(pair[0].1), pair[1].1, sender))
            };
            let greeting = own((stream.opened, stream.greeted.unwrap_or(end)));
            stream.got.windows(2).filter_map(next).chain([greeting]).collect()
        }
        Kind::Tick => [stream.opened].into_iter().chain(got.clone()).zip(got).map(own).collect(),
        Kind::Echo | Kind::Request => stream.sent.iter().copied().zip(got).map(own).collect(),
    };
    waits.extend(stream.finished.map(|at| own((at, end))));
    for (from, until, sender) in waits.into_iter().filter(|&(from, until, _)| from + WAIT_MAX < until) {
        let clear = unhindered(from, until, [connection, sender].map(|it| faults.hindrances(it)).concat());
        if clear > WAIT_MAX {
            let what = format!("{} ms from {from}, {} of them unhindered", (until - from) / 1000, clear / 1000);
            findings.add("long wait", member, what);
        }
    }
}

/// Chromium ends a session whose packets go unanswered, though it may still hear (a known issue).
/// Its tries grow further apart, so a fault that lasts for part of that time is enough.
pub fn browser_gave_up(connection: &Connection, faults: &Faults) -> bool {
    let since = connection.ended - BROWSERS_PATIENCE;
    let was_answered = |stream: &Stream| match stream.kind {
        Kind::Room(_) => stream.greeted.is_some() && stream.opened > since,
        _ => stream.sent.iter().take(stream.got.len()).any(|&at| at > since),
    };
    let mut causes = faults.on(connection, Cost::Closes, connection.ended, BROWSERS_PATIENCE * 2 / 3);
    connection.device == Device::Chromium
        && !connection.streams.iter().any(was_answered)
        && causes.any(|it| it.from <= since)
}

fn connection_end(connection: &Connection, faults: &Faults, findings: &mut Findings) {
    let (from, until, death) = (connection.established.unwrap_or(0), connection.ended, faults.death(connection));
    let was_stopped = connection.streams.iter().any(|it| it.stopped.is_some());
    let may_cost = |cost, after| faults.allow(connection, cost, until, after);
    let rule = match &connection.end {
        End::Delivered | End::Abandoned => return,
        End::Stalled => "stall",
        _ if death.is_some_and(|kill| kill.until + TIMEOUT_MAX < until) => "stall",
        _ if death.is_some() || browser_gave_up(connection, faults) => return,
        End::Other(why) if why.contains("kept the IDs") && may_cost(Cost::Rooms, AFTERMATH) => return,
        // A page is not given that reason.
        End::Other(_) if connection.device == Device::Chromium && may_cost(Cost::Rooms, SECOND) => return,
        // A close answers for a stream that was stopped. Another rule judges the stop.
        End::Undelivered if was_stopped || may_cost(Cost::Closes, AFTERMATH) => return,
        End::Drained if may_cost(Cost::Drains, AFTERMATH) => return,
        End::Reset => "false reset",
        End::Undelivered | End::Drained | End::TimedOut | End::Other(_) => "connection ended",
    };
    let open = Vec::from_iter(connection.streams.iter().filter(|it| it.end.is_none()).map(|it| (it.id, it.kind)));
    let heard = connection.last_got();
    findings.add_connection(rule, connection, format!("established {from}, last got {heard:?}, open {open:?}"));
}

fn numbered(member @ (connection, stream): Member<'_>, faults: &Faults, findings: &mut Findings) {
    let sender = if stream.kind == Kind::Tick { 0 } else { stream.id };
    if let Some((due, got)) = (0..).zip(&stream.got).find(|&(due, got)| got.0 != Message(sender, due)) {
        findings.add("sequence", member, format!("{got:?} in place of {due}"));
    }
    let is_short = stream.kind != Kind::Tick && stream.got.len() != stream.sent.len();
    let is_cut = stream.end.is_some_and(|(end, _)| end != StreamEnd::Fin || stream.finished.is_none() || is_short);
    if is_cut || stream.stopped.is_some_and(|(_, at)| !faults.allow(connection, Cost::Drains, at, AFTERMATH)) {
        findings.add("stream ended", member, format!("got {} for {}", stream.got.len(), stream.sent.len()));
    }
}

fn may_lose_room(connection: &Connection, at: Time, faults: &Faults) -> bool {
    faults.put_out(connection, at) || faults.took_all_copies(at.saturating_sub(AFTERMATH), at)
}

fn room_ends(members: &[Member<'_>], faults: &Faults, findings: &mut Findings) {
    for &member @ (connection, stream) in members {
        let has_cause = |code, at| match code {
            CODE_ROOM_LOST => may_lose_room(connection, at, faults),
            _ => code == CODE_TOO_SLOW && backlog(members, stream, at) > BACKLOG_MAX,
        };
        match stream.end {
            None => {}
            Some((StreamEnd::Fin, _)) if stream.finished.is_some() => {}
            Some((StreamEnd::Reset(code), at)) if has_cause(code, at) => {}
            Some(_) => findings.add("stream ended", member, format!("got {}", stream.got.len())),
        }
        let is_drained = |at| faults.allow(connection, Cost::Drains, at, AFTERMATH);
        if let Some((code, at)) = stream.stopped.filter(|&(code, at)| !has_cause(code, at) && !is_drained(at)) {
            findings.add("stream ended", member, format!("stopped with code {code} at {at}"));
        }
    }
}

/// The most that can have waited for a member at that time.
fn backlog(members: &[Member<'_>], reader: &Stream, at: Time) -> usize {
    let (ordered_by, got) = (ordered_by(members), HashSet::<_>::from_iter(reader.got.iter().map(|it| it.0)));
    let mut total = 0;
    for (_, Stream { id, sent, lens, .. }) in members.iter().filter(|(_, it)| it.id != reader.id) {
        let may_wait = |&number: &usize| sent[number] < at && reader.opened < ordered_by[id][number];
        let waiting = (0..sent.len()).filter(may_wait).filter(|&number| !got.contains(&Message(*id, number as u32)));
        total += waiting.map(|number| usize::from(lens[number])).sum::<usize>();
    }
    total
}

/// Two members that got a message got the same next one, unless that was the other's own, which it is not sent.
fn one_order(members: &[Member<'_>], findings: &mut Findings) {
    let mut followers = HashMap::<Message, Vec<(Message, u32)>>::new();
    for &member @ (_, stream) in members {
        for pair in stream.got.windows(2) {
            let (last, next) = (pair[0].0, pair[1].0);
            let known = followers.entry(last).or_default();
            let differs =
                |&&(other, reader): &&(Message, u32)| other != next && other.0 != stream.id && next.0 != reader;
            if let Some((other, reader)) = known.iter().find(differs) {
                findings.add("one order", member, format!("{next:?} after {last:?}, where {reader} got {other:?}"));
            } else if known.iter().filter(|it| it.0 == next).count() < 2 {
                // Of two readers, one is not the sender of whatever a third got.
                known.push((next, stream.id));
            }
        }
    }
}

/// For each of a sender's messages, a time by which it was in the order, or `Time::MAX`.
fn ordered_by(members: &[Member<'_>]) -> HashMap<u32, Vec<Time>> {
    let confirmed = |it: &Stream| (it.id, vec![it.answered().unwrap_or(Time::MAX); it.sent.len()]);
    let mut times = HashMap::from_iter(members.iter().map(|(_, stream)| confirmed(stream)));
    for &(Message(sender, number), at) in members.iter().flat_map(|(_, stream)| &stream.got) {
        if let Some(time) = times.get_mut(&sender).and_then(|it| it.get_mut(number as usize)) {
            *time = at.min(*time);
        }
    }
    times
}

/// A member gets each sender's messages once and in turn, and all that were sent and ordered while it was in.
fn runs(members: &[Member<'_>], faults: &Faults, findings: &mut Findings) {
    let senders = BTreeMap::from_iter(members.iter().filter(|it| !it.1.sent.is_empty()).map(|&it| (it.1.id, it)));
    let ordered_by = ordered_by(members);
    for &member @ (connection, stream) in members {
        // Its run reaches past all that was in the order by then.
        let mut horizon = stream.answered().and(stream.finished).unwrap_or(0);
        let mut runs = HashMap::new();
        for &(message @ Message(sender, number), at) in &stream.got {
            match senders.get(&sender).and_then(|it| it.1.sent.get(number as usize)) {
                Some(&sent) if sent <= at && sender != stream.id => horizon = horizon.max(sent),
                _ => findings.add("content", member, format!("no other member had sent {message:?}")),
            }
            let run = runs.entry(sender).or_insert(number..number);
            if std::mem::replace(&mut run.end, number + 1) != number {
                findings.add("sequence", member, format!("{message:?} is out of turn at {at}"));
            }
        }
        let Some(greeted) = stream.greeted else { continue };
        let stayed_until = stream.answered().and(stream.finished).filter(|_| connection.manner == Manner::Witness);
        for (id, &(source, sender)) in senders.iter().filter(|(id, _)| **id != stream.id) {
            let (first, run) = (sender.sent.partition_point(|&at| at <= greeted), runs.get(id));
            let lacks = |end: usize| first < end && run.is_none_or(|it| it.start > first as u32 || it.end < end as u32);
            let ordered = ordered_by[id].iter().rposition(|&at| at < horizon).map_or(0, |last| last + 1);
            let was_closed = source.end == End::Delivered && sender.end.is_none() && Some(source.ended) < stayed_until;
            if lacks(ordered) {
                findings.add("gap", member, format!("got {run:?} of {id}, and was owed {first}..{ordered}"));
            } else if was_closed && lacks(sender.sent.len()) && !faults.killed_near_end(source) {
                let (count, at, phone) = (sender.sent.len(), source.ended, source.phone);
                let what =
                    format!("got {run:?} of the {count} that {id} of phone {phone} had sent by its close at {at}");
                findings.add("last words", member, what);
            }
        }
    }
}

/// Somebody hears the last words of a close that was delivered, even if no member goes on without an error.
/// The manual excepts a kill of the sender's own gateway, and the death of every copy of the log.
fn unheard_closes(members: &[Member<'_>], faults: &Faults, findings: &mut Findings) {
    let heard = HashSet::<_>::from_iter(members.iter().flat_map(|(_, it)| &it.got).map(|it| it.0));
    for &member @ (source, sender) in members.iter().filter(|it| it.0.end == End::Delivered && it.1.end.is_none()) {
        let Some(&said) = sender.sent.last() else { continue };
        let last_words = Message(sender.id, sender.sent.len() as u32 - 1);
        // The room may have had them while this member was away, for a cause of its own.
        let listened = |&(connection, stream): &Member<'_>| {
            let stayed = stream.end.is_some_and(|(end, at)| match end {
                StreamEnd::Fin => connection.manner == Manner::Witness,
                StreamEnd::Reset(code) => code == CODE_ROOM_LOST && said < at && !faults.put_out(connection, at),
            });
            stayed && connection.manner != Manner::Slow && stream.greeted.is_some_and(|at| at < said)
        };
        if !heard.contains(&last_words)
            && members.iter().any(listened)
            && !faults.killed_near_end(source)
            && !faults.killed_all_copies(said - 2 * SECOND, source.ended + SECOND)
        {
            findings.add("unheard close", member, format!("nobody got {last_words:?}"));
        }
    }
}

fn print_figures(record: &[Connection]) {
    let (mut counts, mut waits) = (BTreeMap::<String, usize>::new(), BTreeMap::<&str, Vec<Time>>::new());
    let sent = SendTimes::new(record);
    for connection in record {
        let end = connection.established.map_or("failed dials".into(), |_| format!("{:?}", connection.end));
        *counts.entry(end).or_default() += 1;
        for (way, _) in connection.ways.iter().skip(1) {
            *counts.entry(format!("changes to {way:?}")).or_default() += 1;
        }
        let mut lost_since = None;
        for stream in &connection.streams {
            *counts.entry("messages got".into()).or_default() += stream.got.len();
            stream.end.iter().for_each(|(end, _)| *counts.entry(format!("stream {end:?}")).or_default() += 1);
            if connection.manner != Manner::Witness || stream.kind == Kind::Request {
                continue;
            }
            let delay = |&(message, at): &(_, Time)| at.checked_sub(sent.of(message)?.1);
            waits.entry("a witness's messages").or_default().extend(stream.got.iter().filter_map(delay));
            let outage = stream.greeted.and_then(|at| Some(at - lost_since.take()?));
            waits.entry("from a lost room's last message to its next greeting").or_default().extend(outage);
            lost_since = lost_since.or(stream.got.last().map(|&(_, at)| at));
        }
    }
    println!("  {counts:?}");
    for (what, mut times) in waits.into_iter().filter(|(_, times)| !times.is_empty()) {
        times.sort_unstable();
        let [median, p99, most] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100] / 1000);
        println!("  {what}: {median} ms at the median, {p99} at p99, {most} at most, of {}", times.len());
    }
}

/// A run proves nothing about a device that did not talk with every other.
fn ensure_all_met(record: &[Connection]) -> anyhow::Result<()> {
    let senders = HashMap::<_, _>::from_iter(streams(record).map(|(connection, it)| (it.id, connection.device)));
    let (mut met, mut counts) = (BTreeSet::new(), BTreeMap::from_iter(record.iter().map(|it| (it.device, 0))));
    for (connection, stream) in streams(record).filter(|(_, it)| matches!(it.kind, Kind::Room(_))) {
        met.extend(stream.got.iter().map(|(message, _)| (senders[&message.0], connection.device)));
        *counts.entry(connection.device).or_default() += stream.got.len();
    }
    println!("  room messages got: {counts:?}");
    anyhow::ensure!(
        !met.is_empty() && met.len() == counts.len().pow(2),
        "only these devices heard each other: {met:?}"
    );
    Ok(())
}

pub fn run(flags: &Flags) -> anyhow::Result<()> {
    let record: Vec<Connection> = serde_json::from_slice(&fs::read(&flags.record)?)?;
    let mut faults: Faults = serde_json::from_slice(&fs::read(&flags.faults)?)?;
    serde_json::from_slice::<Vec<Sighting>>(&fs::read(&flags.sightings)?)?.into_iter().for_each(|it| faults.see(it));
    let rows = flags.store.as_deref().map(store::read).transpose()?;
    print_figures(&record);
    let touched = record.iter().filter(|it| !faults.hindrances(it).is_empty()).count();
    println!("  faults may have held up {touched} of {} connections", record.len());
    rows.iter().for_each(|rows| stored::print_figures(&record, rows));
    let Findings(findings) = judge(&record, rows.as_deref(), &faults);
    for (rule, cases) in &findings {
        println!("  BROKEN: {rule}, {} times", cases.len());
        cases.iter().take(4).for_each(|case| println!("    {case}"));
    }
    anyhow::ensure!(findings.is_empty(), "a promise was broken");
    ensure_all_met(&record)?;
    if flags.plant_lies { crate::lies::plant_each(&record, rows.as_deref()) } else { Ok(()) }
}
