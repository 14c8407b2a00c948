//! A gateway's beat to a judge, and the judge's answer.
//!
//! A later release may append fields to any, or to an entry, and may add kinds of message. This one skips them.

use super::bench::{Bench, FIRST_GENERATION, InForce, Judges, Location, Locations};
use super::probe::PADDED_LEN;
use super::{Peer, Term};
use crate::Instant;
use crate::wire::Reader;
use bytes::BufMut;
use std::net::{IpAddr, SocketAddr};

const BEAT: u8 = 1;
const ANSWER: u8 = 2;

/// So many entries with IPv6 addresses leave an answer under 1,200 bytes.
const PAGE: usize = 28;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Message {
    Beat(Beat),
    Answer(Answer),
}

/// A judge's process, and a reading of its clock. A beat that returns a recent one is no replay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Stamp {
    pub incarnation: u64,
    pub at: Instant,
}

/// What a judge's roll says of one gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Entry {
    pub peer: Peer,
    pub address: SocketAddr,
    pub is_enrolled: bool,
}

/// What a gateway says of its list, and of the judges in force.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Summary {
    /// Those of its list.
    pub judges: Judges,
    /// A digest of the list. 0.2.0 sends none.
    pub list: Option<u64>,
    /// Those that the benches in force have for its number, and at which its process has been reached.
    pub locations: Locations,
    pub in_force: InForce,
    /// It has been reached where its list has it, and would not go out if that list's judges came into force.
    pub is_ready: bool,
    /// Its operator has said that the gateways which its list lacks are stopped.
    pub has_word: bool,
    /// The first few that its census has not heard.
    pub unheard: Judges,
    /// The first few judges in force whose addresses it lacks.
    pub unseated: Judges,
    /// In an answer, the addresses that the beat has asked for in that way. The terms mean nothing.
    pub seats: Vec<Entry>,
}

impl Summary {
    /// How many entries fit in an answer beside it. A bench is shorter than two.
    pub fn page(&self) -> usize {
        (PAGE + 1).saturating_sub(2 * self.in_force.benches().len() + self.seats.len()) + 1
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Beat {
    /// What the sender asks to have on the roll. The answer goes to this address, which is signed, unlike the source.
    pub entry: Entry,
    /// By the sender's clock. It rises with each beat to one judge.
    pub sent_at: Instant,
    pub stamp: Stamp,
    /// How much of the roll of that stamp's judge is in the sender's view.
    pub version: u64,
    pub summary: Summary,
    /// Its judge cannot see that. 0.2.0 does not say.
    pub sent_to: Option<Location>,
    /// It has come [padded](Message::encode_padded), and its answer must be.
    pub is_padded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The beat may be a replay, so it can only have ended a term.
    Stale,
    /// More of the roll follows the next beat.
    Partial,
    /// The roll is complete, and there is no lease.
    Heard,
    Leased,
    /// As `Heard`, from a judge that has just started and gives nobody a lease yet.
    Early,
}

const VERDICTS: [Verdict; 5] = [Verdict::Stale, Verdict::Partial, Verdict::Heard, Verdict::Leased, Verdict::Early];

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Answer {
    pub judge: u16,
    pub stamp: Stamp,
    /// The beat's term and time.
    pub term: Term,
    pub sent_at: Instant,
    pub verdict: Verdict,
    /// The entries that bring a roll from the first version, or any later one, to the second.
    pub versions: (u64, u64),
    pub entries: Vec<Entry>,
    pub summary: Summary,
}

impl Message {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(96);
        match self {
            Self::Beat(beat) => {
                out.put_u8(BEAT);
                put_entry(&mut out, &beat.entry);
                put_stamp(&mut out, beat.stamp);
                out.put_u64(beat.sent_at.0);
                out.put_u64(beat.version);
                put_summary(&mut out, &beat.summary);
                beat.sent_to.iter().for_each(|it| out.put_u32(it.0));
            }
            Self::Answer(answer) => {
                out.put_u8(ANSWER);
                out.put_u16(answer.judge);
                put_stamp(&mut out, answer.stamp);
                put_term(&mut out, answer.term);
                out.put_u64(answer.sent_at.0);
                out.put_u8(answer.verdict as u8);
                out.put_u64(answer.versions.0);
                out.put_u64(answer.versions.1);
                out.put_u8(answer.entries.len() as u8);
                answer.entries.iter().for_each(|entry| put_entry(&mut out, entry));
                put_summary(&mut out, &answer.summary);
            }
        }
        out
    }

    /// So that it passes only where a link's datagrams do.
    pub fn encode_padded(&self) -> Vec<u8> {
        let mut out = self.encode();
        out.resize(out.len().max(PADDED_LEN), 0);
        out
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let from = &mut Reader::new(bytes);
        match from.u8()? {
            BEAT => {
                let (entry, stamp, sent_at, version) = (entry(from)?, stamp(from)?, Instant(from.u64()?), from.u64()?);
                let (summary, is_padded) = (summary(from, &[entry])?, bytes.len() >= PADDED_LEN);
                let sent_to = from.u32().map(Location).filter(|&it| it != Location::ANY);
                Some(Self::Beat(Beat { entry, stamp, sent_at, version, summary, sent_to, is_padded }))
            }
            ANSWER => {
                let (judge, stamp, term, sent_at) = (from.u16()?, stamp(from)?, term(from)?, Instant(from.u64()?));
                let (verdict, versions) = (*VERDICTS.get(usize::from(from.u8()?))?, (from.u64()?, from.u64()?));
                let entries: Vec<_> = (0..from.u8()?).map(|_| entry(from)).collect::<Option<_>>()?;
                let summary = summary(from, &entries)?;
                Some(Self::Answer(Answer { judge, stamp, term, sent_at, verdict, versions, entries, summary }))
            }
            _ => None,
        }
    }
}

/// It begins with all that 0.2.0 reads: whether these judges are the only ones and may let anybody in, how many of them
/// everybody has, the judges, and those before them.
fn put_summary(out: &mut Vec<u8>, summary: &Summary) {
    let Summary { judges, list, locations, in_force, is_ready, has_word, unheard, unseated, seats } = summary;
    let other = in_force.benches().iter().find(|it| it.judges != *judges);
    out.put_slice(&if other.is_none() { [3, judges.len() as u8] } else { [0, 0] });
    put_numbers(out, judges);
    put_numbers(out, other.map_or(&[], |it| &it.judges));
    let Some(list) = list else { return };
    out.put_u64(*list);
    out.put_slice(&[u8::from(*is_ready) | u8::from(*has_word) << 1, in_force.benches().len() as u8]);
    for bench in in_force.benches() {
        out.put_u64(bench.generation);
        put_numbers(out, &bench.judges);
        bench.locations.iter().for_each(|it| out.put_u32(it.0));
    }
    put_numbers(out, unheard);
    out.put_u8(locations.len() as u8);
    locations.iter().for_each(|it| out.put_u32(it.0));
    put_numbers(out, unseated);
    out.put_u8(seats.len() as u8);
    seats.iter().for_each(|seat| put_entry(out, seat));
}

fn summary(from: &mut Reader<'_>, entries: &[Entry]) -> Option<Summary> {
    let ([flags, agreed], judges, former) = (from.array()?, numbers(from)?, numbers(from)?);
    if from.is_empty() {
        // 0.2.0's judges are in force if all have agreed on them, or if anybody is entering by them.
        let are_in_force = flags & 2 != 0 && (agreed > 0 || entries.iter().any(|entry| entry.is_enrolled));
        let benches = [judges.clone(), former].into_iter().filter(|judges| are_in_force && !judges.is_empty());
        let anywhere = |count| Locations::from_elem(Location::ANY, count);
        let bench = |judges: Judges| Bench { generation: FIRST_GENERATION, locations: anywhere(judges.len()), judges };
        let (in_force, locations) = (benches.map(bench).collect(), anywhere(1));
        return Some(Summary { judges, locations, in_force, is_ready: flags & 1 != 0, ..Summary::default() });
    }
    let (list, [flags, count]) = (Some(from.u64()?), from.array()?);
    let benches = (0..count).map(|_| {
        let (generation, judges) = (from.u64()?, numbers(from)?);
        Some(Bench { generation, locations: locations(from, judges.len())?, judges })
    });
    let (in_force, unheard, count) = (benches.collect::<Option<_>>()?, numbers(from)?, from.u8()?);
    let (locations, unseated) = (locations(from, count.into())?, numbers(from)?);
    let seats = (0..from.u8()?).map(|_| entry(from)).collect::<Option<_>>()?;
    Some(Summary {
        judges,
        list,
        locations,
        in_force,
        is_ready: flags & 1 != 0,
        has_word: flags & 2 != 0,
        unheard,
        unseated,
        seats,
    })
}

fn locations(from: &mut Reader<'_>, count: usize) -> Option<Locations> {
    (0..count).map(|_| from.u32().map(Location)).collect()
}

fn put_numbers(out: &mut Vec<u8>, numbers: &[u16]) {
    out.put_u8(numbers.len() as u8);
    numbers.iter().for_each(|&number| out.put_u16(number));
}

fn numbers(from: &mut Reader<'_>) -> Option<Judges> {
    (0..from.u8()?).map(|_| from.u16()).collect()
}

fn put_stamp(out: &mut Vec<u8>, stamp: Stamp) {
    out.put_u64(stamp.incarnation);
    out.put_u64(stamp.at.0);
}

fn stamp(from: &mut Reader<'_>) -> Option<Stamp> {
    Some(Stamp { incarnation: from.u64()?, at: Instant(from.u64()?) })
}

fn put_term(out: &mut Vec<u8>, term: Term) {
    out.put_u64(term.incarnation);
    out.put_u32(term.count);
}

fn term(from: &mut Reader<'_>) -> Option<Term> {
    Some(Term { incarnation: from.u64()?, count: from.u32()? })
}

fn put_entry(out: &mut Vec<u8>, entry: &Entry) {
    let start = out.len();
    out.put_u8(0);
    out.put_u16(entry.peer.gateway);
    put_term(out, entry.peer.term);
    out.put_u8(u8::from(entry.is_enrolled) | u8::from(entry.address.is_ipv6()) << 1);
    match entry.address.ip() {
        IpAddr::V4(ip) => out.put_slice(&ip.octets()),
        IpAddr::V6(ip) => out.put_slice(&ip.octets()),
    }
    out.put_u16(entry.address.port());
    out[start] = (out.len() - start - 1) as u8;
}

fn entry(from: &mut Reader<'_>) -> Option<Entry> {
    let from = &mut Reader::new(from.u8_prefixed()?);
    let (peer, flags) = (Peer { gateway: from.u16()?, term: term(from)? }, from.u8()?);
    let ip = if flags & 2 == 0 { IpAddr::from(from.array::<4>()?) } else { from.array::<16>()?.into() };
    Some(Entry { peer, address: SocketAddr::new(ip, from.u16()?), is_enrolled: flags & 1 != 0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn full_answer(benches: u64) -> Message {
        let term = Term { incarnation: 1, count: 2 };
        let entry = Entry { peer: Peer { gateway: 3, term }, address: "[::4]:5".parse().unwrap(), is_enrolled: true };
        let (stamp, sent_at) = (Stamp { incarnation: 6, at: Instant(7) }, Instant(8));
        let judges = Judges::from_iter(0..8);
        let bench =
            |generation| Bench { generation, judges: (8..16).collect(), locations: (1..9).map(Location).collect() };
        let (in_force, locations) = ((1..=benches).map(bench).collect(), (0..=benches as u32).map(Location).collect());
        let (unheard, unseated, seats) =
            (judges.clone(), judges.clone(), vec![entry; if benches < 11 { 8 } else { 0 }]);
        let summary =
            Summary { unheard, unseated, seats, judges, list: Some(12), locations, in_force, ..Summary::default() };
        let (verdict, versions, entries) = (Verdict::Partial, (9, 10), vec![entry; summary.page()]);
        Message::Answer(Answer { judge: 11, stamp, term, sent_at, verdict, versions, entries, summary })
    }

    #[test]
    fn a_full_answer_fits_any_path_and_no_part_of_it_is_taken_for_one_but_what_the_last_release_sends() {
        let keys = crate::keys::FleetKeys::new(&crate::keys::Keyring::random(), &crate::keys::Identity::Numbered(1));
        for answer in (1..16).map(full_answer) {
            let bytes = answer.encode();
            assert!(keys.seal_beat(1, crate::keys::Lane::Long, &bytes).len() < crate::wire::DATAGRAM_SIZE_MIN);
            assert_eq!(Message::decode(&bytes), Some(answer));
            let parts = Vec::from_iter((0..bytes.len()).filter_map(|len| Message::decode(&bytes[..len])));
            assert!(matches!(&parts[..], [Message::Answer(part)] if part.summary.list.is_none()));
        }
    }

    #[test]
    fn a_beat_keeps_its_format_and_a_later_releases_additions_are_skipped() {
        let beat = |entry_len, in_entry, at_end: &str| {
            let entry = format!("{entry_len}0003000000000000000100000002010a0000040005{in_entry}");
            let rest = [6, 7, 8, 9].map(|word: u64| format!("{word:016x}")).concat();
            hex::decode(format!("01{entry}{rest}030101000a00{at_end}")).unwrap()
        };
        let since_0_2_0 = "000000000000000b0301000000000000000c01000a0000000e01000d010000000f000000000010";
        let [last_releases, ours] = ["", since_0_2_0].map(|end| Message::decode(&beat("15", "", end)).unwrap());
        assert_eq!([last_releases.encode(), ours.encode()], [beat("15", "", ""), beat("15", "", since_0_2_0)]);
        assert_eq!(Message::decode(&beat("17", "ffff", &format!("{since_0_2_0}ffffff"))), Some(ours));
    }
}
