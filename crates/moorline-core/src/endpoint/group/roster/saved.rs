//! What a group still owes its members, for a take-over. The members themselves come back with their handlers.

use super::{Effects, Entry, Index, Roster};
use crate::StreamId;
use crate::connection::Source;
use crate::endpoint::Key;
use crate::endpoint::group::Group;
use crate::endpoint::group::log::{Piece, SEGMENT_LEN};
use crate::endpoint::group::slow_members::STRIKES_MAX;
use crate::snapshot::chunks::{Exported, load_pieces, save_pieces};
use crate::sync::lock;
use crate::take_over::Unfit;
use crate::take_over::record::{put_bytes, put_key, take_bytes, take_key};
use crate::wire::Reader;
use bytes::{Buf, BufMut, Bytes};
use std::collections::HashMap;
use std::ops::Range;

const ENDS: u8 = 1;
const ENDS_WITH_FIN: u8 = 2;
/// Such members are saved in the order of their line.
const AWAITS_ROOM: u8 = 4;
/// As all of its flags: it gets no messages, and has only a place in the line.
const ONLY_AWAITS_ROOM: u8 = AWAITS_ROOM | ENDS_WITH_FIN;
/// The other flags are a third of the member's strikes.
const STRIKES_SHIFT: u8 = 3;
const STRIKES_UNIT: u8 = 3;
/// In place of the log's length.
const IN_PIECES: [u8; 4] = [0xff; 4];

/// A member as it was saved. Offsets count from the start of the saved log.
struct Owed {
    name: (Key, StreamId),
    cursor: u64,
    flags: u8,
    end: u64,
    own: Vec<Range<u64>>,
    own_lag: u64,
}

/// A group's log, and the members that are not simply at its head.
pub(in crate::endpoint::group) struct Backlog<'a> {
    log: &'a [u8],
    /// The log instead.
    pieces: Vec<Bytes>,
    members: Vec<Owed>,
}

impl<'a> Backlog<'a> {
    pub fn read(mut from: &'a [u8]) -> Result<Self, Unfit> {
        let (mut pieces, mut members) = (Vec::new(), Vec::new());
        if let Some(rest) = from.strip_prefix(&IN_PIECES) {
            from = rest;
            let keep = |piece: Source<'_>| match piece {
                Source::Shared(bytes) => pieces.push(bytes.clone()),
                Source::Borrowed(bytes) => pieces.push(Bytes::copy_from_slice(bytes)),
            };
            load_pieces(&mut Reader::new(take_bytes(&mut from)?), keep).ok_or(Unfit::Unreadable)?;
        }
        let log = if pieces.is_empty() { take_bytes(&mut from)? } else { &[] };
        let len = log.len() + pieces.iter().map(Bytes::len).sum::<usize>();
        while !from.is_empty() {
            let name = (take_key(&mut from)?, StreamId(from.try_get_u64()?));
            let (cursor, flags, end) = (from.try_get_u64()?, from.try_get_u8()?, from.try_get_u64()?);
            let offsets = take_bytes(&mut from)?.as_chunks().0.iter().map(|&offset| u64::from_be_bytes(offset));
            let offsets = Vec::from_iter(offsets);
            let (own, last) = offsets.as_chunks();
            let (own, own_lag) = (Vec::from_iter(own.iter().map(|&[start, end]| start..end)), last.iter().sum());
            if own.iter().map(|own| own.end).chain([cursor, end]).any(|offset| offset > len as u64) {
                return Err(Unfit::Unreadable);
            }
            members.push(Owed { name, cursor, flags, end, own, own_lag });
        }
        Ok(Self { log, pieces, members })
    }
}

impl Group {
    /// Has the log's full segments, which never change, copied before the freeze.
    pub(crate) fn copy_ahead(&self, exported: &mut Exported) {
        let roster = lock(&self.0.roster);
        if roster.log.len() >= SEGMENT_LEN as u64 {
            for piece in roster.pieces(roster.log.head() - roster.log.len()) {
                if let Piece::Shared(segment) = piece {
                    exported.cover(&segment, |_, _, _| {});
                }
            }
        }
    }
}

impl Roster {
    fn pieces(&self, mut offset: u64) -> impl Iterator<Item = Piece<'_>> {
        std::iter::from_fn(move || {
            let piece = (offset < self.log.head()).then(|| self.log.read(offset, self.log.head()))?;
            offset += piece.source().as_slice().len() as u64;
            Some(piece)
        })
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        let head = self.log.head();
        let mut start = self.entries.iter().filter_map(|entry| entry.cursor).min().unwrap_or(head);
        if self.log.len() >= SEGMENT_LEN as u64 {
            // From a segment's start, so that the successor's segments can be these.
            start = head - self.log.len();
            out.put_slice(&IN_PIECES);
            put_bytes(out, |out| save_pieces(Vec::from_iter(self.pieces(start)).iter().map(Piece::source), out));
        } else {
            put_bytes(out, |out| self.pieces(start).for_each(|piece| out.put_slice(piece.source().as_slice())));
        }
        let mut unsaved = vec![true; self.entries.len()];
        let in_line = self.members_in_line().map(|index| (index as usize, true));
        for (index, awaits_room) in in_line.chain((0..self.entries.len()).map(|index| (index, false))) {
            let entry @ &Entry { connection, stream, cursor, .. } = &self.entries[index];
            let is_needed = awaits_room || cursor.is_some_and(|cursor| cursor < head || entry.end().is_some());
            if !(std::mem::take(&mut unsaved[index]) && is_needed) {
                continue;
            }
            let flag = |flag, holds| if holds { flag } else { 0 };
            let (end, fin) = entry.end().unwrap_or((head, false));
            put_key(out, connection);
            out.put_u64(stream.0);
            out.put_u64(cursor.unwrap_or(head) - start);
            let flags = flag(ENDS, entry.end().is_some()) | flag(ENDS_WITH_FIN, fin) | flag(AWAITS_ROOM, awaits_room);
            // Rounding up makes good the review that a take-over skips. The last strike is for a review to give.
            let strikes = entry.strikes.div_ceil(STRIKES_UNIT).min((STRIKES_MAX - 1) / STRIKES_UNIT);
            out.put_u8(cursor.map_or(ONLY_AWAITS_ROOM, |_| flags | strikes << STRIKES_SHIFT));
            out.put_u64(end.saturating_sub(start));
            let own = entry.rare.iter().flat_map(|rare| &rare.own).flat_map(|own| [own.start, own.end]);
            let own_lag = entry.rare.as_ref().map(|rare| rare.own_lag).filter(|&lag| lag > 0);
            put_bytes(out, |out| own.map(|offset| offset - start).chain(own_lag).for_each(|it| out.put_u64(it)));
        }
    }

    /// Nothing has been published here yet. Returns the members that no handler has brought back, as one that has left.
    /// They get what they were owed, and their subscriptions are the caller's to deliver.
    pub fn restore(&mut self, mut backlog: Backlog<'_>, effects: &mut Effects) -> Vec<(Key, StreamId, Index)> {
        self.restore_line(&backlog.members, effects);
        backlog.members.retain(|owed| owed.flags != ONLY_AWAITS_ROOM);
        let entries = self.entries.iter().zip(0..).filter(|(entry, _)| entry.cursor.is_some());
        let mut at_head: HashMap<_, Index> =
            entries.map(|(entry, at)| ((entry.connection, entry.stream), at)).collect();
        let (start, mut unclaimed) = (self.log.head(), Vec::new());
        let place = |mut owed: Owed| {
            let (connection, stream) = owed.name;
            let index = at_head.remove(&owed.name).unwrap_or_else(|| {
                let index = self.join(connection, stream);
                self.drop_handle(index);
                unclaimed.push((connection, stream, index));
                owed.flags |= ENDS;
                index
            });
            (index, owed)
        };
        let members = Vec::from_iter(backlog.members.into_iter().map(place));
        if !members.is_empty() && !backlog.log.is_empty() {
            self.log.append(backlog.log);
        }
        if !members.is_empty() {
            backlog.pieces.into_iter().for_each(|piece| self.log.append_shared(piece));
        }
        let head = self.log.head();
        at_head.into_values().for_each(|index| self.set_cursor(index, head));
        for (index, Owed { cursor, flags, end, own, own_lag, .. }) in members {
            self.set_cursor(index, start + cursor);
            let rare = self.entry(index).rare.get_or_insert_default();
            rare.own = own.into_iter().map(|own| start + own.start..start + own.end).collect();
            rare.own_lag = own_lag;
            rare.end = (flags & ENDS != 0).then_some((start + end, flags & ENDS_WITH_FIN != 0));
            if let strikes @ 1.. = flags >> STRIKES_SHIFT {
                self.entry(index).strikes = strikes * STRIKES_UNIT;
                self.watch(effects);
            }
            self.activate(index, effects);
        }
        unclaimed
    }

    fn restore_line(&mut self, members: &[Owed], effects: &mut Effects) {
        let mut in_line = members.iter().filter(|owed| owed.flags & AWAITS_ROOM != 0).peekable();
        if in_line.peek().is_some() {
            let entries = self.entries.iter().zip(0..).filter(|(entry, _)| entry.has_handle);
            let places: HashMap<_, Index> = entries.map(|(entry, at)| ((entry.connection, entry.stream), at)).collect();
            in_line.filter_map(|owed| places.get(&owed.name)).for_each(|&index| self.restore_to_line(index, effects));
        }
    }

    fn set_cursor(&mut self, index: Index, to: u64) {
        if let Some(from) = self.entry(index).cursor.replace(to) {
            self.log.move_cursor(from, to);
        }
    }
}
