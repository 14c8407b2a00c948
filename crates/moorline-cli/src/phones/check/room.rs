//! Each member of a room must get every other member's messages once, in order and with no gap.
//!
//! A room has fixed slots, and each stream that takes a slot begins a new *epoch* of it. A speaker
//! publishes how far it has got before each message leaves. When a member hears that it has joined,
//! it notes every speaker's position: messages from there on are owed to it, and earlier ones may or
//! may not come. Members can be on any thread.
//!
//! A message is its scheduled time `u64`, slot `u32`, epoch `u32` and sequence `u32`, then content
//! keyed by the seed, the room, all those fields and the length.

use super::{Checked, Finding, Splitter, Wrong, be_u64, content, require};
use crate::harbor::framed_len;
use crate::phones::clock::Micros;
use crate::phones::rng::derive;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize};

const HEADER: usize = 20;
pub const MIN_MESSAGE: usize = HEADER + 4;

pub struct Room {
    pub id: u64,
    key: u64,
    /// The first slots of the room; the others only listen.
    speakers: Box<[Speaker]>,
}

#[derive(Default)]
struct Speaker {
    /// The position after the last message sent.
    sent: AtomicU64,
    /// The position after the last message that any member received.
    heard: AtomicU64,
    /// The epoch whose messages must all arrive, or 0 if its stream has ended.
    accountable: AtomicU32,
    /// A room is one gateway's, so only members on the same one are owed its messages.
    gateway: AtomicUsize,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    epoch: u32,
    sequence: u32,
}

impl Position {
    fn load(cell: &AtomicU64) -> Self {
        let packed = cell.load(SeqCst);
        Self { epoch: (packed >> 32) as u32, sequence: packed as u32 }
    }

    fn packed(self) -> u64 {
        u64::from(self.epoch) << 32 | u64::from(self.sequence)
    }

    fn next(self) -> Self {
        Self { sequence: self.sequence.wrapping_add(1), ..self }
    }
}

impl Room {
    pub fn new(id: u64, seed: u64, speakers: usize) -> Self {
        Self { id, key: derive(&[seed, id]), speakers: (0..speakers).map(|_| Speaker::default()).collect() }
    }

    fn content_key(&self, slot: usize, position: Position, scheduled: Micros, len: usize) -> u64 {
        derive(&[self.key, slot as u64, position.packed(), scheduled, len as u64])
    }
}

#[derive(Clone, Copy)]
pub struct RoomSlot {
    pub room: &'static Room,
    pub index: usize,
}

impl RoomSlot {
    pub fn speaks(self) -> bool {
        self.speaker().is_some()
    }

    fn speaker(self) -> Option<&'static Speaker> {
        self.room.speakers.get(self.index)
    }
}

/// What one member knows about one speaker.
#[derive(Clone, Copy, Default)]
struct Track {
    /// Where the speaker was when this member joined.
    owed_from: Position,
    /// The next message due in the last odd and even epochs heard: a leaver's messages may
    /// arrive after its successor's.
    next: [Position; 2],
}

impl Track {
    fn first_owed(&self, epoch: u32) -> u32 {
        match epoch.cmp(&self.owed_from.epoch) {
            std::cmp::Ordering::Less => u32::MAX,
            std::cmp::Ordering::Equal => self.owed_from.sequence,
            std::cmp::Ordering::Greater => 0,
        }
    }

    fn advance(&mut self, got: Position, joined: bool) -> Checked {
        let first_owed = if joined { self.first_owed(got.epoch) } else { u32::MAX };
        let next = &mut self.next[got.epoch as usize % 2];
        if got.epoch < next.epoch {
            return Ok(());
        }
        require(got >= *next, Wrong::Duplicate)?;
        let in_order = if got.epoch == next.epoch { got == *next } else { got.sequence <= first_owed };
        *next = got.next();
        require(in_order, Wrong::Gap)
    }

    /// A speaker that has joined again twice since then has overwritten that epoch's place.
    fn has_reached(&self, position: Position) -> bool {
        self.next[position.epoch as usize % 2].epoch > position.epoch || self.missing(position) == 0
    }

    fn missing(&self, sent: Position) -> u32 {
        let next = self.next[sent.epoch as usize % 2];
        let due = if next.epoch == sent.epoch { next.sequence } else { self.first_owed(sent.epoch) };
        sent.sequence.saturating_sub(due)
    }
}

/// One stream's membership of a room. Dropping it releases the others from waiting for its messages.
pub struct RoomCheck {
    slot: RoomSlot,
    gateway: usize,
    own: Position,
    joined: bool,
    /// An own message that nobody was known to have heard when it was last looked at.
    unheard: Option<(Position, Micros)>,
    tracks: Box<[Track]>,
    /// Once it is leaving: how far each speaker had been heard by anybody. All that must come before the FIN.
    heard_at_leave: Option<Box<[Position]>>,
    splitter: Splitter,
}

impl RoomCheck {
    /// Takes the slot. The others wait at the drain for the last messages of an `accountable` member.
    pub fn new(slot: RoomSlot, accountable: bool) -> Self {
        let mut own = Position::default();
        if let Some(speaker) = slot.speaker() {
            own.epoch = Position::load(&speaker.sent).epoch + 1;
            speaker.sent.store(own.packed(), SeqCst);
            speaker.accountable.store(if accountable { own.epoch } else { 0 }, SeqCst);
        }
        let tracks = vec![Track::default(); slot.room.speakers.len()].into();
        Self {
            slot,
            gateway: 0,
            own,
            joined: false,
            unheard: None,
            tracks,
            heard_at_leave: None,
            splitter: Splitter::default(),
        }
    }

    /// Says which gateway the member is on, before it sends.
    pub fn on(mut self, gateway: usize) -> Self {
        self.slot.speaker().into_iter().for_each(|speaker| speaker.gateway.store(gateway, SeqCst));
        self.gateway = gateway;
        self
    }

    pub fn joined(&self) -> bool {
        self.joined
    }

    pub fn compose(&mut self, len: usize, scheduled: Micros, out: &mut Vec<u8>) {
        let Some(speaker) = self.slot.speaker() else { return };
        out.extend((len as u16).to_be_bytes());
        out.extend(scheduled.to_be_bytes());
        out.extend((self.slot.index as u32).to_be_bytes());
        out.extend(self.own.packed().to_be_bytes());
        content::append(self.slot.room.content_key(self.slot.index, self.own, scheduled, len), 0, len - HEADER, out);
        if self.unheard_since().is_none() {
            self.unheard = Some((self.own, scheduled));
        }
        self.own = self.own.next();
        speaker.sent.store(self.own.packed(), SeqCst);
    }

    pub fn feed(&mut self, bytes: &[u8], findings: &mut Vec<Finding>) -> Checked {
        let mut splitter = std::mem::take(&mut self.splitter);
        let checked = splitter.feed(bytes, framed_len, |record| self.message(&record[2..], findings));
        self.splitter = splitter;
        checked
    }

    fn message(&mut self, message: &[u8], findings: &mut Vec<Finding>) -> Checked {
        let room = self.slot.room;
        if message.is_empty() {
            require(!self.joined, Wrong::Duplicate)?;
            self.joined = true;
            for (track, speaker) in self.tracks.iter_mut().zip(&room.speakers) {
                track.owed_from = Position::load(&speaker.sent);
            }
            findings.push(Finding::Joined);
            return Ok(());
        }
        require(message.len() >= MIN_MESSAGE, Wrong::BadBytes)?;
        let (scheduled, slot) = (be_u64(&message[..8]), be_u64(&message[8..12]) as usize);
        let got = Position { epoch: be_u64(&message[12..16]) as u32, sequence: be_u64(&message[16..20]) as u32 };
        let key = room.content_key(slot, got, scheduled, message.len());
        require(slot < self.tracks.len() && content::matches(key, 0, &message[HEADER..]), Wrong::BadBytes)?;
        let is_own = slot == self.slot.index && got.epoch == self.own.epoch;
        let order = require(!is_own, Wrong::Duplicate).and_then(|()| self.tracks[slot].advance(got, self.joined));
        findings.push(order.map_or_else(Finding::Wrong, |()| Finding::Delivered(scheduled)));
        let heard = &room.speakers[slot].heard;
        if heard.load(Relaxed) < got.next().packed() {
            heard.fetch_max(got.next().packed(), Relaxed);
        }
        Ok(())
    }

    pub fn leave(&mut self) {
        // A speaker that is on another gateway is in another room.
        let heard = |speaker: &Speaker| match speaker.gateway.load(SeqCst) == self.gateway {
            true => Position::load(&speaker.heard),
            false => Position::default(),
        };
        self.heard_at_leave = Some(self.slot.room.speakers.iter().map(heard).collect());
    }

    pub fn is_leaving(&self) -> bool {
        self.heard_at_leave.is_some()
    }

    pub fn finish(&self) -> Checked {
        let mut others = self
            .tracks
            .iter()
            .zip(self.heard_at_leave.iter().flatten())
            .enumerate()
            .filter(|(slot, _)| *slot != self.slot.index);
        require(others.all(|(_, (track, &heard))| heard.epoch == 0 || track.has_reached(heard)), Wrong::Gap)?;
        self.splitter.finish()
    }

    /// How many messages from speakers that are still present are owed to this member.
    pub fn missing(&self) -> u64 {
        let owed = |(index, (track, speaker)): (usize, (&Track, &Speaker))| {
            let sent = Position::load(&speaker.sent);
            let is_present =
                speaker.accountable.load(SeqCst) == sent.epoch && speaker.gateway.load(SeqCst) == self.gateway;
            let counts = self.joined && index != self.slot.index && is_present;
            if counts { u64::from(track.missing(sent)) } else { 0 }
        };
        self.tracks.iter().zip(&self.slot.room.speakers).enumerate().map(owed).sum()
    }

    /// When an own message that nobody has heard yet was scheduled.
    pub fn unheard_since(&self) -> Option<Micros> {
        let (position, scheduled) = self.unheard?;
        (Position::load(&self.slot.speaker()?.heard) <= position).then_some(scheduled)
    }
}

impl Drop for RoomCheck {
    fn drop(&mut self) {
        if let Some(speaker) = self.slot.speaker() {
            let _ = speaker.accountable.compare_exchange(self.own.epoch, 0, SeqCst, SeqCst);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Finding::Delivered;

    fn room(id: u64) -> &'static Room {
        Box::leak(Box::new(Room::new(id, 1, 2)))
    }

    fn join(room: &'static Room, index: usize) -> RoomCheck {
        let mut member = RoomCheck::new(RoomSlot { room, index }, true);
        assert_eq!(hear(&mut member, &[0, 0]), [Finding::Joined]);
        member
    }

    fn say(member: &mut RoomCheck, at: Micros) -> Vec<u8> {
        let mut wire = Vec::new();
        member.compose(40, at, &mut wire);
        wire
    }

    fn hear(member: &mut RoomCheck, wire: &[u8]) -> Vec<Finding> {
        let mut findings = Vec::new();
        if let Err(wrong) = wire.chunks(5).try_for_each(|chunk| member.feed(chunk, &mut findings)) {
            findings.push(Finding::Wrong(wrong));
        }
        findings
    }

    #[test]
    fn dropped_and_duplicated_messages_are_caught() {
        let room = room(1);
        let (mut speaker, mut listener) = (join(room, 0), join(room, 1));
        let wire: Vec<_> = (0..5).map(|at| say(&mut speaker, at)).collect();
        assert_eq!(hear(&mut listener, &wire[1]), [Finding::Wrong(Wrong::Gap)]);
        assert_eq!(hear(&mut listener, &wire[2]), [Delivered(2)]);
        assert_eq!(hear(&mut listener, &wire[2]), [Finding::Wrong(Wrong::Duplicate)]);
        assert_eq!(hear(&mut listener, &wire[4]), [Finding::Wrong(Wrong::Gap)]);
        assert_eq!(hear(&mut speaker, &wire[0]), [Finding::Wrong(Wrong::Duplicate)]);
    }

    #[test]
    fn a_missing_tail_is_owed_until_the_speaker_leaves() {
        let room = room(1);
        let (mut speaker, mut listener) = (join(room, 0), join(room, 1));
        hear(&mut listener, &say(&mut speaker, 1));
        assert_eq!((listener.missing(), speaker.unheard_since()), (0, None));
        say(&mut speaker, 2);
        assert_eq!((listener.missing(), speaker.unheard_since()), (1, Some(2)));
        drop(speaker);
        assert_eq!(listener.missing(), 0);
    }

    #[test]
    fn messages_from_before_the_join_are_optional_but_consecutive() {
        let room = room(1);
        let mut speaker = join(room, 0);
        let wire: Vec<_> = (0..3).map(|at| say(&mut speaker, at)).collect();
        let mut listener = join(room, 1);
        assert_eq!(listener.missing(), 0);
        assert_eq!(hear(&mut listener, &wire[1]), [Delivered(1)]);
        assert_eq!(listener.missing(), 1);
        assert_eq!(hear(&mut listener, &say(&mut speaker, 3)), [Finding::Wrong(Wrong::Gap)]);
    }

    #[test]
    fn a_leavers_messages_may_follow_its_successors() {
        let room = room(1);
        let mut listener = join(room, 1);
        let old = say(&mut join(room, 0), 1);
        let new = say(&mut join(room, 0), 2);
        assert_eq!(hear(&mut listener, &[new, old].concat()), [Delivered(2), Delivered(1)]);
    }

    #[test]
    fn corrupted_bytes_and_other_rooms_messages_are_caught() {
        for position in 2..42 {
            let room = room(1);
            let (mut speaker, mut listener) = (join(room, 0), join(room, 1));
            let mut wire = say(&mut speaker, 1);
            wire[position] ^= 1;
            assert_eq!(hear(&mut listener, &wire), [Finding::Wrong(Wrong::BadBytes)]);
        }
        let stray = say(&mut join(room(2), 0), 1);
        assert_eq!(hear(&mut join(room(1), 1), &stray), [Finding::Wrong(Wrong::BadBytes)]);
    }
}
