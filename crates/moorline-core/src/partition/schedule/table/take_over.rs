//! The table's part in a take-over: which connections have changed, and entries that come and go without a turn.

use super::{ConnectionTable, Entry, Position};
use crate::connection::{Connection, Context, Key, Next, OwnedDatagram};
use crate::partition::schedule::Class;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::Relaxed;

/// What the guard has touched since it was last copied.
#[derive(Default)]
pub(super) struct Changes {
    positions: Vec<Position>,
    is_listed: Vec<bool>,
    pub removed: Vec<Key>,
}

impl Changes {
    #[cold]
    pub fn note(&mut self, position: Position) {
        self.is_listed.resize(self.is_listed.len().max(position as usize + 1), false);
        if !std::mem::replace(&mut self.is_listed[position as usize], true) {
            self.positions.push(position);
        }
    }
}

impl ConnectionTable {
    /// Every connection counts as changed at first.
    pub fn track_changes(&mut self, tracks: bool) {
        let (positions, is_listed) = (0..self.positions(), std::iter::repeat_n(true, self.entries.len()));
        let all = || Changes { positions: positions.collect(), is_listed: is_listed.collect(), removed: Vec::new() };
        self.changes = tracks.then(|| Box::new(all()));
    }

    /// A position is not listed again before [`Self::take_for_copy`] has had it.
    pub fn take_changed(&mut self) -> Vec<Position> {
        self.changes.as_mut().map(|changes| std::mem::take(&mut changes.positions)).unwrap_or_default()
    }

    pub fn take_removed(&mut self) -> Vec<Key> {
        self.changes.as_mut().map(|changes| std::mem::take(&mut changes.removed)).unwrap_or_default()
    }

    /// The connection, if one is there, and its stated allowance. It counts as unchanged from now on.
    pub fn take_for_copy(&mut self, position: Position) -> Option<(&Connection, u16)> {
        self.changes.as_mut()?.is_listed[position as usize] = false;
        Some((self.at(position)?, self.entries[position as usize].flow.stated))
    }

    /// Those that wait for a turn. Some may come twice.
    fn queued(&self) -> impl Iterator<Item = Position> {
        let of = move |class| (0..).map_while(move |ahead| self.scheduler.peek(class, ahead));
        Class::ALL.into_iter().flat_map(of).filter(|&position| self.at(position).is_some())
    }

    /// The connections with something in their queues, once the mail has been collected.
    pub fn with_operations(&self) -> Vec<Key> {
        let keys =
            self.queued().map(|position| &self.entries[position as usize]).map(|it| Key { slot: it.slot, tag: it.tag });
        keys.filter(|&key| self.endpoint.directory().is_scheduled(key)).collect()
    }

    pub fn take_all_deferred(&mut self, into: &mut Vec<OwnedDatagram>) {
        for position in Vec::from_iter(self.queued()) {
            self.take_deferred(position).unpack(into);
        }
    }

    /// Takes a predecessor's connection. Unlike an arrival it gets no turn, or the commit would be followed by one for
    /// each. What is due is filed as a timer, since time in the run queue would count as overload.
    pub fn insert_restored(&mut self, cx: &mut Context, mut connection: Box<Connection>, stated: u16) {
        let position = self.vacant.pop().unwrap_or_else(|| {
            self.entries.push(Entry::default());
            self.positions() - 1
        });
        let Key { slot, tag } = connection.key;
        self.endpoint.directory().position(slot).expect("the slot is adopted").store(position, Relaxed);
        connection.accounting.held = connection.held();
        self.held += connection.accounting.held;
        self.wheel.set(position, if let Next::WakeAt(at) = connection.next_with_move(cx.now) { at } else { cx.now });
        let entry = &mut self.entries[position as usize];
        *entry = Entry { connection: Some(connection), slot, tag, ..Entry::default() };
        entry.flow.stated = stated;
        self.scheduler.adopt(&mut entry.flow);
        self.publish(cx);
    }

    /// Forgets a copy of a predecessor's connection. Its handler is dropped without a call, and what that queues is too.
    pub fn discard(&mut self, cx: &mut Context, slot: u32) {
        let Some((mut connection, _)) = self.position(slot).and_then(|at| self.take_out(cx, at)) else { return };
        connection.release(cx);
        let abandoned = cx.endpoint().directory().forget(connection.key);
        _ = catch_unwind(AssertUnwindSafe(|| drop((connection, abandoned))));
    }
}
