//! A group's state under its lock: the log, each member's cursor, and whom each member waits for.
//!
//! Nothing here reaches a connection. What must be done once the lock is released is returned as [`Effects`].

mod inserts;
mod line;
mod saved;
mod sweep;

pub(super) use line::Publisher;
pub(super) use saved::Backlog;

use super::log::Log;
use super::own::Own;
use super::slow_members::Finding;
use crate::cpu::prefetch::prefetch;
use crate::endpoint::Key;
use crate::{Charge, StreamId};
use inserts::{Inserts, Prefix};
use line::PublisherQueue;
use smallvec::SmallVec;
use std::collections::BTreeSet;
use std::ops::Range;
use std::task::Waker;
use sweep::Sweep;

/// A message to a group of up to this many wakes each member's connection, as a post would. Such a burst of turns
/// takes under a millisecond. A larger group's members are visited in a sweep, which is scheduled as one flow.
pub(super) const SMALL_GROUP_MAX: usize = if cfg!(loom) { 1 } else { 64 };

/// A member's place in the roster.
pub(super) type Index = u32;

/// Where a member's one subscription is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SubscriptionAt {
    /// In the roster, until something is published or its partition's sweep comes.
    Parked,
    /// In its connection's queue, or in use.
    Active,
    /// With its stream, which waits for the peer's credit or acknowledgements.
    Blocked,
    Ended,
}

/// What few members need.
#[derive(Default)]
struct Rare {
    own: Own,
    inserts: Inserts,
    /// Where the stream ends, and whether with a FIN.
    end: Option<(u64, bool)>,
    /// It has left, and its cluster's log has yet to say where.
    awaits_end: bool,
    /// It may turn out that no message comes before that end.
    may_be_owed_nothing: bool,
    /// The head when the stream last ran out of credit, until it takes more.
    out_of_credit_at: Option<u64>,
    /// What its partition has found since the last review.
    finding: Option<Finding>,
    /// The part of its lag that the last review found to be its own doing, which a successor's first one goes on from.
    own_lag: u64,
    /// Its partition has been asked to look at once.
    is_suspected: bool,
    /// Its handle was dropped or reset.
    is_abandoned: bool,
}

impl Rare {
    fn is_needless(&self) -> bool {
        let is_at_plain_run = self.own.len() == 0 && self.inserts.is_empty() && self.end.is_none() && !self.awaits_end;
        is_at_plain_run && self.finding.is_none() && self.own_lag == 0
    }
}

pub(super) struct Entry {
    pub connection: Key,
    pub stream: StreamId,
    /// `None` once the member gets no more.
    pub cursor: Option<u64>,
    rare: Option<Box<Rare>>,
    prefix: Prefix,
    /// Where the connection was last seen.
    pub partition: u16,
    pub place: SubscriptionAt,
    /// Those of the last review, which a successor's first one goes on from.
    pub strikes: u8,
    pub has_handle: bool,
    /// It is parked, and its partition has been called to fetch it.
    is_called: bool,
    awaits_room: bool,
    /// It waited for room, and has yet to use its turn.
    was_woken: bool,
}

impl Entry {
    pub fn is_free(&self) -> bool {
        self.place == SubscriptionAt::Ended && !self.has_handle
    }

    fn activate(&mut self) {
        (self.place, self.is_called) = (SubscriptionAt::Active, false);
    }

    pub fn out_of_credit_at(&self) -> Option<u64> {
        self.rare.as_ref()?.out_of_credit_at.filter(|_| self.place == SubscriptionAt::Blocked)
    }

    pub fn note_finding(&mut self, finding: Finding) {
        self.rare.get_or_insert_default().finding = Some(finding);
    }

    pub fn take_finding(&mut self) -> Option<Finding> {
        let rare = self.rare.as_mut()?;
        rare.is_suspected = false;
        rare.finding.take()
    }

    pub fn note_own_lag(&mut self, own_lag: u64) {
        self.rare.get_or_insert_default().own_lag = own_lag;
    }

    pub fn take_own_lag(&mut self) -> u64 {
        self.rare.as_mut().map_or(0, |rare| std::mem::take(&mut rare.own_lag))
    }

    /// Returns whether that is new.
    pub fn suspect(&mut self) -> bool {
        !std::mem::replace(&mut self.rare.get_or_insert_default().is_suspected, true)
    }

    pub fn is_in_line(&self) -> bool {
        self.awaits_room || self.was_woken
    }

    /// The bytes that it has yet to be given: neither its own messages, nor those published since it left.
    pub fn owed(&self, head: u64) -> u64 {
        let (end, own) = (self.end().map_or(head, |(end, _)| end), self.rare.as_ref().map_or(0, |rare| rare.own.len()));
        self.cursor.map_or(0, |cursor| end.saturating_sub(cursor + own))
    }

    fn end(&self) -> Option<(u64, bool)> {
        self.rare.as_ref()?.end
    }
}

/// A cluster group's members on other gateways.
#[derive(Clone, Copy, Default)]
pub(super) struct Others {
    pub members: u32,
    /// Where the furthest would be in this log.
    pub lead: u64,
}

/// What only a large or backed-up group needs.
#[derive(Default)]
struct Crowd {
    sweeps: Vec<Sweep>,
    line: PublisherQueue,
    charge: Option<Charge>,
    is_watched: bool,
    others: Others,
}

#[derive(Default)]
pub(super) struct Effects {
    /// Subscriptions to put in their connections' queues.
    pub activated: SmallVec<[(Key, Index); 1]>,
    /// Partitions that must fetch a small group's members.
    pub called: SmallVec<[u16; 8]>,
    pub rare: Option<Box<RareEffects>>,
}

#[derive(Default)]
pub(super) struct RareEffects {
    /// Partitions that must begin a sweep.
    pub sweeps: Vec<usize>,
    /// The partition that must watch for slow members.
    pub watcher: Option<usize>,
    /// Partitions that must inspect their blocked members.
    pub inspectors: BTreeSet<usize>,
    pub wakers: Vec<Waker>,
    /// Streams whose unread bytes are to be offered again.
    pub resumed: Vec<(Key, StreamId)>,
    pub overflowed: Vec<(Key, StreamId)>,
}

impl Effects {
    pub fn rare(&mut self) -> &mut RareEffects {
        self.rare.get_or_insert_default()
    }

    pub fn ask_to_inspect(&mut self, partition: u16) {
        self.rare().inspectors.insert(partition.into());
    }
}

/// What a subscription finds at its cursor.
pub(super) enum Found {
    Bytes(Range<u64>),
    /// See [`Roster::insert`].
    Insert,
    Nothing,
    End {
        fin: bool,
    },
    /// The member fell too far behind, and what it was owed is gone.
    Cut,
}

#[derive(Default)]
pub(super) struct Roster {
    /// A successor has its log, and would never see a later message.
    pub is_saved: bool,
    pub log: Log,
    crowd: Option<Box<Crowd>>,
    /// A publisher has waited at some time. Otherwise no message need look at the crowd's line.
    has_had_line: bool,
    /// No entry before this one is free.
    first_free: Index,
    /// The cursors whose members were dropped or reset.
    abandoned: u32,
    /// The lengths of the last message, and of the recent ones on average.
    last_len: u16,
    mean_len: u16,
    pub entries: SmallVec<[Entry; 2]>,
}

impl Roster {
    pub fn entry(&mut self, index: Index) -> &mut Entry {
        &mut self.entries[index as usize]
    }

    pub fn is_small(&self) -> bool {
        self.entries.len() <= SMALL_GROUP_MAX
    }

    pub fn members(&self) -> usize {
        (self.log.cursors() - self.abandoned) as usize
    }

    /// The streams that are still given messages.
    pub fn listeners(&self) -> impl Iterator<Item = (Key, StreamId)> {
        self.entries.iter().filter(|entry| entry.cursor.is_some()).map(|entry| (entry.connection, entry.stream))
    }

    pub fn others(&self) -> Others {
        self.crowd.as_ref().map(|crowd| crowd.others).unwrap_or_default()
    }

    pub fn note_others(&mut self, others: Others) {
        self.crowd.iter_mut().for_each(|crowd| crowd.others = others);
    }

    /// The furthest cursor of any member, on any gateway.
    pub fn lead(&self) -> u64 {
        self.entries.iter().filter_map(|entry| entry.cursor).fold(self.others().lead, u64::max)
    }

    /// The new member has its handle, and an active subscription at the head.
    pub fn join(&mut self, connection: Key, stream: StreamId) -> Index {
        let (cursor, place) = (Some(self.log.head()), SubscriptionAt::Active);
        let (has_handle, awaits_room, was_woken) = (true, false, false);
        let entry = Entry {
            connection,
            stream,
            cursor,
            rare: None,
            prefix: Prefix::default(),
            partition: 0,
            place,
            strikes: 0,
            has_handle,
            is_called: false,
            awaits_room,
            was_woken,
        };
        self.log.add_cursor(self.log.head());
        let index = (self.first_free as usize..self.entries.len()).find(|&index| self.entries[index].is_free());
        let index = index.unwrap_or(self.entries.len());
        match self.entries.get_mut(index) {
            Some(free) => *free = entry,
            None => {
                self.entries.push(entry);
                // A sweep goes round, and would otherwise end one member short.
                let sweeps = self.crowd.iter_mut().flat_map(|crowd| &mut crowd.sweeps);
                sweeps.filter(|sweep| sweep.left > 0).for_each(|sweep| sweep.left += 1);
            }
        }
        self.first_free = index as Index + 1;
        if self.entries.len() == SMALL_GROUP_MAX + 1 {
            (0..self.entries.len()).for_each(|index| self.sweep_of(self.entries[index].partition).add(index));
        }
        index as Index
    }

    pub fn append(&mut self, sender: Option<Index>, message: &[u8], effects: &mut Effects) {
        prefetch(&self.entries[..self.entries.len().min(SMALL_GROUP_MAX)]);
        let sender = sender.filter(|&index| self.entries[index as usize].cursor.is_some());
        if message.is_empty() || self.log.cursors() == u32::from(sender.is_some()) {
            return;
        }
        let range = self.log.head()..self.log.head() + message.len() as u64;
        self.log.append(message);
        self.last_len = message.len().try_into().unwrap_or(u16::MAX);
        self.mean_len = ((u32::from(self.mean_len) * 3 + u32::from(self.last_len)) / 4) as u16;
        if let Some(index) = sender {
            self.skip(index, range.clone());
        }
        if !self.is_small() {
            let partitions = self.crowd.as_ref().map_or(0, |crowd| crowd.sweeps.len());
            return (0..partitions).for_each(|partition| self.restart_sweep(partition as u16, effects));
        }
        for entry in &mut self.entries {
            if entry.place == SubscriptionAt::Parked
                && entry.cursor != Some(range.end)
                && !std::mem::replace(&mut entry.is_called, true)
                && !effects.called.contains(&entry.partition)
            {
                effects.called.push(entry.partition);
            }
        }
    }

    /// Activates the members that the partition was called for.
    #[inline]
    pub fn fetch(&mut self, partition: u16, mut activate: impl FnMut(Key, Index)) {
        for (entry, index) in self.entries.iter_mut().zip(0..SMALL_GROUP_MAX as Index) {
            if entry.is_called && entry.partition == partition {
                entry.activate();
                activate(entry.connection, index);
            }
        }
    }

    /// About how many messages the latest `len` bytes are.
    #[inline]
    pub fn messages_in(&self, len: usize) -> u32 {
        match len.saturating_sub(self.last_len.into()) as u32 {
            0 => 1,
            earlier => 1 + (earlier / u32::from(self.mean_len.max(1))).max(1),
        }
    }

    /// A member does not get its own message.
    fn skip(&mut self, index: Index, message: Range<u64>) {
        let entry = &mut self.entries[index as usize];
        if entry.cursor == Some(message.start) {
            entry.cursor = Some(message.end);
            return self.log.move_cursor(message.start, message.end);
        }
        if entry.end().is_none() {
            entry.rare.get_or_insert_default().own.push(message);
        }
    }

    /// Moves the cursor past `len` bytes that the stream has accepted.
    #[inline(always)]
    pub fn advance(&mut self, index: Index, len: usize) {
        let entry = &mut self.entries[index as usize];
        let Some(from) = entry.cursor.filter(|_| len > 0) else { return };
        let mut to = from + len as u64;
        entry.rare.take_if(|rare| {
            to = rare.own.skip(to);
            rare.out_of_credit_at = None;
            rare.is_needless()
        });
        entry.cursor = Some(to);
        self.log.move_cursor(from, to);
    }

    /// The next bytes that the member is owed without a break.
    #[inline(always)]
    fn next_run(&self, index: Index) -> Option<Range<u64>> {
        let (entry, head) = (&self.entries[index as usize], self.log.head());
        let end_for = |rare: &Rare| {
            let breaks = rare.own.next().into_iter().chain(rare.inserts.next());
            breaks.fold(rare.end.map_or(head, |(end, _)| end), u64::min)
        };
        Some(entry.cursor?..entry.rare.as_deref().map_or(head, end_for))
    }

    #[inline]
    pub fn read(&self, index: Index) -> Found {
        match (self.next_run(index), self.entries[index as usize].end()) {
            (None, _) => Found::Cut,
            (Some(run), _) if !run.is_empty() => Found::Bytes(run),
            _ if self.due_insert(index).is_some() => Found::Insert,
            (_, Some((_, fin))) => Found::End { fin },
            (_, None) => Found::Nothing,
        }
    }

    /// Gives the member alone `bytes`, after all that has been published. They wait for its next send, unless it is
    /// [flushed](Self::flush).
    pub fn insert(&mut self, index: Index, bytes: &[u8]) {
        let (head, entry) = (self.log.head(), &mut self.entries[index as usize]);
        if entry.cursor.is_some() && entry.end().is_none() && !bytes.is_empty() {
            let is_next = entry.cursor == Some(head) && entry.rare.is_none();
            if !(is_next && entry.prefix.push(bytes)) {
                entry.rare.get_or_insert_default().inserts.push(head, bytes);
            }
        }
    }

    pub fn flush(&mut self, index: Index, effects: &mut Effects) {
        if self.due_insert(index).is_some() {
            self.activate(index, effects);
        }
    }

    #[inline]
    pub fn due_insert(&self, index: Index) -> Option<&[u8]> {
        let entry = &self.entries[index as usize];
        let cursor = entry.cursor?;
        entry.prefix.get().or_else(|| entry.rare.as_ref()?.inserts.due_at(cursor))
    }

    /// The stream has taken so much of [`Self::due_insert`].
    pub fn advance_insert(&mut self, index: Index, len: usize) {
        let entry = self.entry(index);
        if entry.prefix.get().is_some() {
            return entry.prefix.advance(len);
        }
        entry.rare.take_if(|rare| {
            rare.inserts.advance(len);
            rare.is_needless() && len > 0
        });
    }

    pub fn block(&mut self, index: Index, partition: u16, has_credit: bool) {
        let head = self.log.head();
        let entry = self.entry(index);
        (entry.place, entry.partition) = (SubscriptionAt::Blocked, partition);
        if !has_credit {
            entry.rare.get_or_insert_default().out_of_credit_at.get_or_insert(head);
        }
    }

    /// A connection moves without telling its groups, and a blocked member may never be seen again.
    pub fn locate_blocked(&mut self, owner: impl Fn(Key) -> Option<usize>) {
        for entry in self.entries.iter_mut().filter(|entry| entry.place == SubscriptionAt::Blocked) {
            entry.partition = owner(entry.connection).map_or(entry.partition, |owner| owner as u16);
        }
    }

    /// Takes a subscription back. Only a large group's member may be behind, and then its partition sweeps.
    #[inline(always)]
    pub fn park(&mut self, index: Index, partition: u16, effects: &mut Effects) {
        let (head, is_small) = (self.log.head(), self.is_small());
        let entry = self.entry(index);
        let is_behind = entry.cursor != Some(head);
        (entry.place, entry.partition) = (SubscriptionAt::Parked, partition);
        debug_assert!(if is_behind { !is_small } else { entry.end().is_none() }, "nothing would activate it");
        if !is_small {
            self.sweep_of(partition).add(index as usize);
            if is_behind {
                self.restart_sweep(partition, effects);
            }
        }
    }

    fn activate(&mut self, index: Index, effects: &mut Effects) {
        let entry = self.entry(index);
        if entry.place == SubscriptionAt::Parked {
            entry.activate();
            effects.activated.push((entry.connection, index));
        }
    }

    /// The member gets what has been published so far, and no more.
    pub fn end_at_head(&mut self, index: Index, fin: bool, effects: &mut Effects) {
        let head = self.log.head();
        let rare = self.entry(index).rare.get_or_insert_default();
        if !rare.awaits_end {
            rare.end.get_or_insert((head, fin));
            self.activate(index, effects);
        }
    }

    pub fn set_awaits_end(&mut self, index: Index, awaits_end: bool) {
        self.entry(index).rare.get_or_insert_default().awaits_end = awaits_end;
    }

    pub fn doubt_debt(&mut self, index: Index) {
        self.entry(index).rare.get_or_insert_default().may_be_owed_nothing = true;
    }

    pub fn may_be_owed_nothing(&self, index: Index) -> bool {
        self.entries[index as usize].rare.as_ref().is_some_and(|rare| rare.may_be_owed_nothing)
            && matches!(self.read(index), Found::Nothing)
    }

    fn awaits_end(&self, index: Index) -> bool {
        self.entries[index as usize].rare.as_ref().is_some_and(|rare| rare.awaits_end)
    }

    pub fn abandon(&mut self, index: Index, effects: &mut Effects) {
        if self.entry(index).cursor.is_some() {
            self.set_awaits_end(index, false);
            self.end_at_head(index, false, effects);
            self.disown(index);
        }
    }

    pub fn disown(&mut self, index: Index) {
        let entry = self.entry(index);
        if entry.cursor.is_some() && !std::mem::replace(&mut entry.rare.get_or_insert_default().is_abandoned, true) {
            self.abandoned += 1;
        }
    }

    /// Whether the member has left, and its stream has yet to get its last messages or its FIN, or to be reset for them.
    #[inline(always)]
    pub fn is_owed_its_end(&self, index: Index) -> bool {
        self.plain_run(index).is_none()
            && match self.read(index) {
                _ if self.awaits_end(index) => true,
                Found::Bytes(_) | Found::Insert => self.entries[index as usize].end().is_some(),
                Found::Nothing => false,
                Found::End { fin } => fin,
                Found::Cut => true,
            }
    }

    pub fn ends_with_fin(&self, index: Index) -> bool {
        self.awaits_end(index) || self.entries[index as usize].end().is_some_and(|(_, fin)| fin)
    }

    /// Resets a member that is too far behind. What only it was owed is freed at once.
    pub fn cut_off(&mut self, index: Index, effects: &mut Effects) {
        let entry = self.entry(index);
        effects.rare().overflowed.push((entry.connection, entry.stream));
        self.remove_cursor(index);
        self.activate(index, effects);
    }

    fn remove_cursor(&mut self, index: Index) {
        let entry = &mut self.entries[index as usize];
        self.abandoned -= u32::from(entry.rare.take().is_some_and(|rare| rare.is_abandoned));
        if let Some(cursor) = entry.cursor.take() {
            self.log.remove_cursor(cursor);
        }
    }

    pub fn end_subscription(&mut self, index: Index) {
        self.remove_cursor(index);
        self.entry(index).place = SubscriptionAt::Ended;
        self.free_if_unused(index);
    }

    /// Returns whose stream it was.
    pub fn drop_handle(&mut self, index: Index) -> (Key, StreamId) {
        let entry = self.entry(index);
        let name = (entry.connection, entry.stream);
        entry.has_handle = false;
        self.leave_line(index);
        self.free_if_unused(index);
        name
    }

    fn free_if_unused(&mut self, index: Index) {
        if self.entry(index).is_free() {
            while self.entries.last().is_some_and(Entry::is_free) {
                self.entries.pop();
            }
            self.first_free = self.first_free.min(index).min(self.entries.len() as Index);
        }
    }

    /// Counts the log against the memory budget.
    pub fn charge(&mut self, new_charge: impl FnOnce() -> Charge) {
        let footprint = self.log.footprint();
        if footprint > 0 || self.crowd.is_some() {
            self.crowd.get_or_insert_default().charge.get_or_insert_with(new_charge).resize(footprint);
        }
    }

    /// Has a partition review the group, unless one does.
    pub fn watch(&mut self, effects: &mut Effects) {
        if !self.set_watched(true) {
            effects.rare().watcher = Some(self.entries.first().map_or(0, |entry| entry.partition.into()));
        }
    }

    pub fn is_watched(&self) -> bool {
        self.crowd.as_ref().is_some_and(|crowd| crowd.is_watched)
    }

    /// Returns whether it was watched before.
    pub fn set_watched(&mut self, is_watched: bool) -> bool {
        if !is_watched {
            self.entries.iter_mut().for_each(|entry| entry.strikes = 0);
        }
        std::mem::replace(&mut self.crowd.get_or_insert_default().is_watched, is_watched)
    }

    /// Whether every member that is behind has a turn coming (Rule 2). If not, it has now.
    pub fn audit(&mut self, effects: &mut Effects) -> bool {
        let (head, mut is_right) = (self.log.head(), true);
        for index in 0..self.entries.len() {
            let Entry { place, cursor, partition, is_called, .. } = self.entries[index];
            if place == SubscriptionAt::Parked
                && cursor != Some(head)
                && !is_called
                && !self.sweep_of(partition).is_scheduled
            {
                self.activate(index as Index, effects);
                is_right = false;
            }
        }
        is_right
    }
}
