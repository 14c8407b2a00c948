//! What a group still owes its members, for a take-over. The members themselves come back with their handlers.

use super::{Effects, Entry, Index, Roster};
use crate::endpoint::Key;
use crate::group::Group;
use crate::group::log::{Piece, SEGMENT_LEN};
use crate::group::slow_members::STRIKES_MAX;
use crate::snapshot::chunks::Exported;
use crate::snapshot::schema::{self, Member};
use crate::snapshot::{Loading, Saving};
use crate::source::Source;
use crate::sync::lock;
use crate::{Instant, StreamId};
use bytes::Bytes;
use std::collections::HashMap;

/// Strikes pass rounded up to this, which makes good the review that a take-over skips.
const STRIKES_UNIT: u8 = 3;

/// A group's log, and the members that are not simply at its head.
pub(in crate::group) struct Backlog {
    log: Vec<Bytes>,
    members: Vec<Member>,
}

impl Backlog {
    pub fn load(schema::Group { name: _, log: pieces, members }: schema::Group<'_>, cx: &Loading<'_>) -> Option<Self> {
        let mut log = Vec::new();
        cx.read_pieces(&pieces, |piece| match piece {
            Source::Shared(bytes) => log.push(bytes.clone()),
            Source::Borrowed(bytes) => log.push(Bytes::copy_from_slice(bytes)),
        })?;
        log.retain(|piece| !piece.is_empty());
        let len = log.iter().map(|piece| piece.len() as u64).sum();
        let is_sound = |it: &Member| {
            let own = it.own.iter().flat_map(|own| [own.start, own.end]);
            own.chain(it.cursor).chain(it.end).all(|offset| offset <= len)
        };
        members.iter().all(is_sound).then_some(Self { log, members })
    }
}

fn name(member: &Member) -> (Key, StreamId) {
    (Key { slot: member.slot, tag: member.tag }, StreamId(member.stream))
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

    /// `None` if the member gets no more.
    pub fn bytes_owed(&self, index: Index) -> Option<Vec<u8>> {
        let entry = &self.entries[index as usize];
        let (mut at, end, mut owed) = (entry.cursor?, entry.end().map_or(self.log.head(), |it| it.0), Vec::new());
        for skipped in entry.rare.iter().flat_map(|rare| &rare.own).chain([&(end..end)]) {
            while at < skipped.start {
                let piece = self.log.read(at, skipped.start);
                at += piece.source().as_slice().len() as u64;
                owed.extend_from_slice(piece.source().as_slice());
            }
            at = skipped.end;
        }
        Some(owed)
    }

    pub fn owes_an_end(&self) -> bool {
        self.entries.iter().any(|entry| entry.cursor.is_some() && entry.end().is_some())
    }

    pub fn describe(&self, name: u64, chunks: &mut Exported, write: impl FnOnce(&schema::Group<'_>)) {
        let (head, has_segments) = (self.log.head(), self.log.len() >= SEGMENT_LEN as u64);
        let oldest = self.entries.iter().filter_map(|entry| entry.cursor).min().unwrap_or(head);
        // From a segment's start, so that the successor's segments can be these.
        let start = if has_segments { head - self.log.len() } else { oldest };
        let (pieces, mut members) = (Vec::from_iter(self.pieces(start)), Vec::new());
        let cx = &mut Saving { chunks: has_segments.then_some(chunks), ..Saving::at(Instant(0)) };
        let mut unsaved = vec![true; self.entries.len()];
        let in_line = self.members_in_line().map(|index| (index as usize, true));
        for (index, awaits_room) in in_line.chain((0..self.entries.len()).map(|index| (index, false))) {
            let entry @ &Entry { connection: Key { slot, tag }, stream, cursor, .. } = &self.entries[index];
            let is_needed = awaits_room || cursor.is_some_and(|cursor| cursor < head || entry.end().is_some());
            if !(std::mem::take(&mut unsaved[index]) && is_needed) {
                continue;
            }
            let own = entry.rare.iter().flat_map(|rare| &rare.own);
            members.push(Member {
                slot,
                tag,
                stream: stream.0,
                cursor: cursor.map(|cursor| cursor - start),
                end: entry.end().map(|(end, _)| end.saturating_sub(start)),
                ends_with_fin: entry.end().is_some_and(|(_, fin)| fin),
                awaits_room,
                own: own.map(|own| schema::Range { start: own.start - start, end: own.end - start }).collect(),
                // The last strike is for a review to give.
                strikes: entry.strikes.div_ceil(STRIKES_UNIT).min((STRIKES_MAX - 1) / STRIKES_UNIT) * STRIKES_UNIT,
                own_lag: entry.rare.as_ref().map_or(0, |rare| rare.own_lag),
            });
        }
        write(&schema::Group { name, log: cx.pieces(pieces.iter().map(Piece::source)), members });
    }

    /// Nothing has been published here yet. Returns the members that no handler has brought back, as one that has left.
    /// They get what they were owed, and their subscriptions are the caller's to deliver.
    pub fn restore(&mut self, mut backlog: Backlog, effects: &mut Effects) -> Vec<(Key, StreamId, Index)> {
        self.restore_line(&backlog.members, effects);
        backlog.members.retain(|owed| owed.cursor.is_some());
        let entries = self.entries.iter().zip(0..).filter(|(entry, _)| entry.cursor.is_some());
        let mut at_head: HashMap<_, Index> =
            entries.map(|(entry, at)| ((entry.connection, entry.stream), at)).collect();
        let (start, mut unclaimed) = (self.log.head(), Vec::new());
        let len = backlog.log.iter().map(|piece| piece.len() as u64).sum();
        let place = |mut owed: Member| {
            let (connection, stream) = name(&owed);
            let index = at_head.remove(&(connection, stream)).unwrap_or_else(|| {
                let index = self.join_unclaimed(connection, stream);
                unclaimed.push((connection, stream, index));
                owed.end.get_or_insert(len);
                index
            });
            (index, owed)
        };
        let members = Vec::from_iter(backlog.members.into_iter().map(place));
        if !members.is_empty() {
            backlog.log.into_iter().for_each(|piece| self.log.append_shared(piece));
        }
        let head = self.log.head();
        at_head.into_values().for_each(|index| self.set_cursor(index, head));
        for (index, Member { cursor, end, ends_with_fin, own, strikes, own_lag, .. }) in members {
            self.set_cursor(index, start + cursor.unwrap_or(len));
            let rare = self.entry(index).rare.get_or_insert_default();
            rare.own = own.into_iter().map(|own| start + own.start..start + own.end).collect();
            rare.own_lag = own_lag;
            rare.end = end.map(|end| (start + end, ends_with_fin));
            if strikes > 0 {
                self.entry(index).strikes = strikes.min(STRIKES_MAX - 1);
                self.watch(effects);
            }
            self.activate(index, effects);
        }
        unclaimed
    }

    /// A place for a member that no handler has brought back.
    pub fn join_unclaimed(&mut self, connection: Key, stream: StreamId) -> Index {
        let index = self.join(connection, stream);
        self.drop_handle(index);
        index
    }

    /// Takes back the end that [`Self::restore`] has given such a member.
    pub fn reopen_unclaimed(&mut self, index: Index) {
        let entry = self.entry(index);
        if let Some(rare) = entry.rare.as_mut().filter(|_| !entry.has_handle) {
            rare.end.take_if(|(_, fin)| !*fin);
        }
    }

    pub fn ends_without_fin(&self, index: Index) -> bool {
        self.entries[index as usize].end().is_some_and(|(_, fin)| !fin)
    }

    /// Gives the member a FIN, unless its subscription has ended. While its connection `is_open`, an end without one can
    /// only be that of a member that no handler has brought back.
    pub fn finish_late(&mut self, index: Index, is_open: bool, effects: &mut Effects) -> bool {
        if self.entry(index).place == super::SubscriptionAt::Ended {
            return false;
        }
        self.end_at_head(index, true, effects);
        self.entry(index).rare.iter_mut().flat_map(|rare| &mut rare.end).for_each(|(_, fin)| *fin |= is_open);
        true
    }

    fn restore_line(&mut self, members: &[Member], effects: &mut Effects) {
        let mut in_line = members.iter().filter(|owed| owed.awaits_room).peekable();
        if in_line.peek().is_some() {
            let entries = self.entries.iter().zip(0..).filter(|(entry, _)| entry.has_handle);
            let places: HashMap<_, Index> = entries.map(|(entry, at)| ((entry.connection, entry.stream), at)).collect();
            in_line.filter_map(|owed| places.get(&name(owed))).for_each(|&index| self.restore_to_line(index, effects));
        }
    }

    fn set_cursor(&mut self, index: Index, to: u64) {
        if let Some(from) = self.entry(index).cursor.replace(to) {
            self.log.move_cursor(from, to);
        }
    }
}
