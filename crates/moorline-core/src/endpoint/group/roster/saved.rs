//! What a group still owes its members, for a take-over. The members themselves come back with their handlers.

use super::{Effects, Entry, Index, Roster};
use crate::StreamId;
use crate::endpoint::Key;
use crate::take_over::Unfit;
use crate::take_over::record::{put_bytes, put_key, take_bytes, take_key};
use bytes::{Buf, BufMut};
use std::collections::HashMap;
use std::ops::Range;

const ENDS: u8 = 1;
const ENDS_WITH_FIN: u8 = 2;
const AWAITS_ROOM: u8 = 4;

/// A member as it was saved. Offsets count from the start of the saved log.
struct Owed {
    name: (Key, StreamId),
    cursor: u64,
    flags: u8,
    end: u64,
    own: Vec<Range<u64>>,
}

/// A group's log, and the members that are not simply at its head.
pub(in crate::endpoint::group) struct Backlog<'a> {
    log: &'a [u8],
    members: Vec<Owed>,
}

impl<'a> Backlog<'a> {
    pub fn read(mut from: &'a [u8]) -> Result<Self, Unfit> {
        let (log, mut members) = (take_bytes(&mut from)?, Vec::new());
        while !from.is_empty() {
            let name = (take_key(&mut from)?, StreamId(from.try_get_u64()?));
            let (cursor, flags, end) = (from.try_get_u64()?, from.try_get_u8()?, from.try_get_u64()?);
            let offsets = take_bytes(&mut from)?.as_chunks().0.iter().map(|&offset| u64::from_be_bytes(offset));
            let own = Vec::from_iter(offsets).as_chunks().0.iter().map(|&[start, end]| start..end).collect::<Vec<_>>();
            if own.iter().map(|own| own.end).chain([cursor, end]).any(|offset| offset > log.len() as u64) {
                return Err(Unfit::Unreadable);
            }
            members.push(Owed { name, cursor, flags, end, own });
        }
        Ok(Self { log, members })
    }
}

impl Roster {
    pub fn save(&self, out: &mut Vec<u8>) {
        let head = self.log.head();
        let start = self.entries.iter().filter_map(|entry| entry.cursor).min().unwrap_or(head);
        put_bytes(out, |out| {
            let before = out.len();
            while let offset = start + (out.len() - before) as u64
                && offset < head
            {
                out.put_slice(self.log.read(offset, head).source().as_slice());
            }
        });
        for entry @ &Entry { connection, stream, cursor, awaits_room, .. } in &self.entries {
            let Some(cursor) = cursor.filter(|&at| at < head || entry.end().is_some() || awaits_room) else { continue };
            let flag = |flag, holds| if holds { flag } else { 0 };
            let (end, fin) = entry.end().unwrap_or((head, false));
            put_key(out, connection);
            out.put_u64(stream.0);
            out.put_u64(cursor - start);
            out.put_u8(flag(ENDS, entry.end().is_some()) | flag(ENDS_WITH_FIN, fin) | flag(AWAITS_ROOM, awaits_room));
            out.put_u64(end.saturating_sub(start));
            let own = entry.rare.iter().flat_map(|rare| &rare.own).flat_map(|own| [own.start, own.end]);
            put_bytes(out, |out| own.for_each(|offset| out.put_u64(offset - start)));
        }
    }

    /// Nothing has been published here yet. Returns the members that no handler has brought back, as one that has left.
    /// They get what they were owed, and their subscriptions are the caller's to deliver.
    pub fn restore(&mut self, backlog: Backlog<'_>, effects: &mut Effects) -> Vec<(Key, StreamId, Index)> {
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
        let head = self.log.head();
        at_head.into_values().for_each(|index| self.set_cursor(index, head));
        for (index, Owed { name, cursor, flags, end, own }) in members {
            self.set_cursor(index, start + cursor);
            let rare = self.entry(index).rare.get_or_insert_default();
            rare.own = own.into_iter().map(|own| start + own.start..start + own.end).collect();
            rare.end = (flags & ENDS != 0).then_some((start + end, flags & ENDS_WITH_FIN != 0));
            if flags & AWAITS_ROOM != 0 {
                effects.rare().resumed.push(name);
            }
            self.activate(index, effects);
        }
        unclaimed
    }

    fn set_cursor(&mut self, index: Index, to: u64) {
        if let Some(from) = self.entry(index).cursor.replace(to) {
            self.log.move_cursor(from, to);
        }
    }
}
