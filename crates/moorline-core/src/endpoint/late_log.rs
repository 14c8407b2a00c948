//! The successor's side of what is [late](super::Late): the logs in which earlier processes leave it.
//!
//! An item is in its log before its call returns. A driver reads on as fast as groups have room, and whoever ends a stream
//! or a connection first reads on to the end. So no ending passes an earlier call, and nobody waits for another process.

use super::late::Item;
use super::{Key, Operation, Queued, lock};
use crate::{Endpoint, Group, StreamId};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

/// In a log, each item is *bytes* behind its [stamp](LateLog::stamp) (8).
const HEAD_LEN: u64 = 8 + 4;

/// Memory that one old process appends to, and that passes from each of its successors to the next.
pub trait LateLog: Send + Sync {
    /// The same ones in every process.
    fn marks(&self) -> &LateMarks;

    /// A number that is higher than any that an earlier call has got, in whichever process.
    fn stamp(&self) -> u64;

    /// Returns false if it has failed.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> bool;

    /// Returns false if it has failed.
    fn read_at(&self, offset: u64, into: &mut [u8]) -> bool;

    /// Nobody will read the bytes before `offset` again.
    fn discard_before(&self, offset: u64);

    /// False once the old process has ended, or has let go of the log.
    fn has_writer(&self) -> bool;
}

/// Offsets in a [`LateLog`], each between two items. All are 0 at first.
#[derive(Debug, Default)]
#[repr(C)]
pub struct LateMarks {
    pub(super) written: AtomicU64,
    pub(super) taken: AtomicU64,
    /// What was taken after this has overfilled a group, and still keeps the old process's publishers waiting.
    pub(super) released: AtomicU64,
    /// Behind the last member's finish, or close. A writer need not set it.
    pub(super) finished: AtomicU64,
    /// It is 1 while the writer's application may have more to store or relay, and 2 once it has lost only what no group
    /// awaits. A writer need not set it.
    pub(super) is_at_work: AtomicU64,
}

impl LateMarks {
    /// Whether the old process has yet to complete its hand-over. If it has ended so, it may have lost data.
    pub fn is_at_work(&self) -> bool {
        self.is_at_work.load(SeqCst) != 0
    }

    /// Whether it may have messages that it has yet to publish.
    pub fn may_owe_members(&self) -> bool {
        self.is_at_work.load(SeqCst) == 1
    }
}

#[derive(Default)]
pub(super) struct Inherited {
    has_any: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The oldest first.
    logs: Vec<Reader>,
    /// While it is not known which process will serve, none takes an item.
    is_suspended: bool,
    /// A successor that has all records and logs may read on even so, since its state is void unless it commits.
    may_read_ahead: bool,
    /// The members that have left meanwhile, each with the stamp before which it is owed the logs' publications.
    leavers: Vec<(u64, Key, Leaving)>,
    /// The groups that take no message meanwhile, since such a member would hear it.
    closed: Vec<Group>,
}

/// Which of a connection's members get no more.
#[derive(Clone, Copy)]
pub(crate) enum Leaving {
    /// It is finished.
    Member(StreamId),
    /// The connection is closed.
    All,
}

struct Reader {
    log: Arc<dyn LateLog>,
    taken: u64,
    /// Until the commit, the marks and the bytes are the predecessor's.
    is_owned: bool,
    /// By name, what groups have taken although they were full.
    debts: BTreeMap<u64, usize>,
    /// The slots whose queues have an [`Operation::Overtaking`].
    overtaken: BTreeSet<u32>,
    /// The groups that the items before `scanned` publish to, of those that were unread while it was suspended.
    published_to: BTreeSet<u64>,
    scanned: u64,
    is_unreadable: bool,
}

thread_local!(static IS_READING: Cell<bool> = const { Cell::new(false) });

impl Reader {
    fn has_unread(&self) -> bool {
        self.taken < self.log.marks().written.load(SeqCst)
    }

    /// In this order, since the writer may add a last item.
    fn is_over(&self) -> bool {
        self.is_unreadable || !self.log.has_writer() && !self.has_unread()
    }

    /// While it is suspended: whether an unread item is for that group. Each is looked at once, however many members ask.
    fn has_publication(&mut self, name: u64) -> bool {
        let end = self.log.marks().written.load(SeqCst);
        self.scanned = self.scanned.max(self.taken);
        while self.scanned < end
            && let Some((_, len)) = self.peek(self.scanned)
        {
            let mut written = vec![0; len as usize];
            if !self.log.read_at(self.scanned + HEAD_LEN, &mut written) {
                return true;
            }
            if let Ok(Item::Publication { group, .. }) = Item::read(&written) {
                self.published_to.insert(group);
            }
            self.scanned += HEAD_LEN + u64::from(len);
        }
        self.published_to.contains(&name)
    }

    /// The stamp and length of the item there.
    fn peek(&mut self, at: u64) -> Option<(u64, u32)> {
        let (end, mut head) = (self.log.marks().written.load(SeqCst), [0; HEAD_LEN as usize]);
        if at == end || self.is_unreadable {
            return None;
        }
        let is_read = self.log.read_at(at, &mut head);
        let [stamp @ .., a, b, c, d] = head;
        let len = u32::from_be_bytes([a, b, c, d]);
        if !is_read || at + HEAD_LEN + u64::from(len) > end {
            self.give_up();
        }
        (!self.is_unreadable).then_some((u64::from_be_bytes(stamp), len))
    }

    fn give_up(&mut self) {
        tracing::error!("what an old process has published or posted late cannot be read");
        self.is_unreadable = true;
    }

    fn release(&self) {
        if self.is_owned {
            self.log.marks().taken.store(self.taken, SeqCst);
            if self.debts.is_empty() {
                self.log.marks().released.store(self.taken, SeqCst);
            }
            self.log.discard_before(self.taken);
        }
    }
}

/// Whether a late operation with that stamp was called before an ending that would keep it from its stream.
fn goes_ahead(late: &Operation, stamp: u64, queued: &Operation) -> bool {
    matches!(*queued, Operation::Overtaking(stream, called)
        if stamp <= called && (stream.is_none() || stream == late.sending_half().or(late.excuses())))
}

impl Endpoint {
    /// In a successor, before its commit. The predecessor's own log `is_last`, and follows all records.
    #[doc(hidden)]
    pub fn inherit_late_log(&self, log: Arc<dyn LateLog>, is_last: bool) {
        let mut state = lock(&self.0.inherited.state);
        let (debts, overtaken, published_to) = Default::default();
        let (taken, is_owned) = (log.marks().taken.load(SeqCst), false);
        state.logs.push(Reader {
            log,
            taken,
            is_owned,
            debts,
            overtaken,
            published_to,
            scanned: 0,
            is_unreadable: false,
        });
        (state.is_suspended, state.may_read_ahead) = (true, is_last);
        self.0.inherited.has_any.store(true, SeqCst);
    }

    /// Ahead of a freeze's last round, so that what has been taken is in the snapshot.
    #[doc(hidden)]
    pub fn suspend_late_logs(&self) {
        lock(&self.0.inherited.state).is_suspended = true;
    }

    /// This process serves, and its workers are about to. What the logs hold goes ahead of the endings that were queued meanwhile.
    #[doc(hidden)]
    pub fn resume_late_logs(&self) {
        self.with_late_logs(|state| {
            state.may_read_ahead = false;
            for reader in &mut state.logs {
                reader.is_owned = true;
                reader.release();
            }
            self.take_all_late(state);
        });
        lock(&self.0.inherited.state).is_suspended = false;
    }

    /// Takes all that the logs hold.
    fn take_all_late(&self, state: &mut State) {
        state.is_suspended = false;
        state.leavers.sort_by_key(|&(stamp, ..)| stamp);
        for (stamp, connection, leaving) in std::mem::take(&mut state.leavers) {
            _ = self.read_logs(&mut state.logs, None, stamp);
            self.end_ahead(connection, leaving);
        }
        _ = self.read_logs(&mut state.logs, None, u64::MAX);
        for reader in &mut state.logs {
            reader.overtaken.clear();
            reader.published_to.clear();
        }
        state.closed.drain(..).for_each(|group| group.resume());
    }

    /// They are another process's now, or nobody's.
    #[doc(hidden)]
    pub fn forget_late_logs(&self) {
        self.with_late_logs(|state| (state.logs.clear(), state.closed.clear()));
    }

    /// Takes what the logs hold now, as a task would, and lets go of those that are over.
    #[doc(hidden)]
    pub fn poll_late_logs(&self, context: &Context<'_>) -> Poll<()> {
        let is_pending = self.with_late_logs(|State { logs, is_suspended, .. }| {
            let is_pending = *is_suspended || self.read_logs(logs, Some(context), u64::MAX).is_pending();
            logs.retain(|reader| !reader.is_over());
            is_pending
        });
        if is_pending == Some(true) { Poll::Pending } else { Poll::Ready(()) }
    }

    /// Takes all that earlier processes have accepted, ahead of an ending. The caller holds no lock of a group or a queue.
    /// If some must wait for a take-over's outcome, it returns the stamp for an [`Operation::Overtaking`] in `connection`'s queue.
    #[inline]
    pub(super) fn catch_up_with_late(&self, connection: Option<Key>) -> Option<u64> {
        self.with_late_logs(|State { logs, is_suspended, .. }| {
            let stamp = logs.iter().find(|reader| reader.has_unread())?.log.stamp();
            match is_suspended {
                true => logs.iter_mut().for_each(|reader| reader.overtaken.extend(connection.map(|key| key.slot))),
                false => _ = self.read_logs(logs, None, u64::MAX),
            }
            is_suspended.then_some(stamp)
        })?
    }

    /// The predecessor has queued an [`Operation::Overtaking`] there.
    pub(super) fn note_overtaking(&self, connection: Key) {
        self.with_late_logs(|state| {
            state.logs.iter_mut().for_each(|reader| _ = reader.overtaken.insert(connection.slot))
        });
    }

    /// Ahead of this process's own publication, which a member that an earlier process has finished must not hear.
    #[inline]
    pub(crate) fn catch_up_with_finishes(&self) {
        self.with_late_logs(|state| {
            let may_read = !state.is_suspended || state.may_read_ahead;
            if may_read && state.logs.iter().any(|it| it.taken < it.log.marks().finished.load(SeqCst)) {
                self.take_all_late(state);
            }
        });
    }

    /// The same ahead of a member's finish. Returns the call's stamp if a publication to its group must wait.
    #[inline]
    pub(crate) fn catch_up_with_group(&self, name: u64) -> Option<u64> {
        self.with_late_logs(|State { logs, is_suspended, closed, .. }| {
            if !*is_suspended {
                _ = logs.iter().any(Reader::has_unread).then(|| self.read_logs(logs, None, u64::MAX));
                return None;
            }
            let stamp = logs.first()?.log.stamp();
            let is_behind = logs.iter_mut().any(|reader| reader.has_publication(name));
            closed.extend(is_behind.then(|| self.group(name)).inspect(Group::suspend));
            is_behind.then_some(stamp)
        })?
    }

    /// Has members get what earlier processes have published before `stamp`, or else before now, and no more. The caller has
    /// queued their ending, which has taken all that it could.
    pub(crate) fn end_behind_late(&self, connection: Key, leaving: Leaving, stamp: Option<u64>) {
        let put_off = self.with_late_logs(|State { logs, is_suspended, leavers, .. }| {
            let behind = logs.iter().find(|reader| *is_suspended && reader.has_unread());
            behind.map(|reader| leavers.push((stamp.unwrap_or_else(|| reader.log.stamp()), connection, leaving)))
        });
        if put_off.flatten().is_none() {
            self.end_ahead(connection, leaving);
        }
    }

    /// `None` if there are none, or if this thread is reading them already.
    #[inline]
    fn with_late_logs<R>(&self, work: impl FnOnce(&mut State) -> R) -> Option<R> {
        struct Reading;
        impl Drop for Reading {
            fn drop(&mut self) {
                IS_READING.set(false);
            }
        }
        let Inherited { has_any, state } = &self.0.inherited;
        if !has_any.load(SeqCst) || IS_READING.replace(true) {
            return None;
        }
        let (_reading, mut state) = (Reading, lock(state));
        let outcome = work(&mut state);
        has_any.store(!state.logs.is_empty(), SeqCst);
        Some(outcome)
    }

    /// Takes what the logs hold now, in the order of its calls, up to the stamp `until`. Only with a `task` does a log wait for
    /// room. The others then pass it, up to an ending, which first fetches all that is older.
    fn read_logs(&self, readers: &mut [Reader], task: Option<&Context<'_>>, until: u64) -> Poll<()> {
        if let Some(context) = task {
            for reader in &mut *readers {
                reader.debts.retain(|&name, &mut len| self.group(name).poll_room(context, len).is_pending());
                reader.release();
            }
        }
        // Whatever was accepted before one of these has been written by now, and so is found ahead of it.
        let goals = Vec::from_iter(readers.iter().map(|reader| reader.log.marks().written.load(SeqCst)));
        let burst = readers.iter().zip(&goals).map(|(reader, goal)| goal - reader.taken).sum();
        let (mut is_held, mut forced_until) = (vec![false; readers.len()], None);
        let is_due = |reader: &Reader, goal| !reader.is_unreadable && reader.taken < goal;
        while (0..readers.len()).any(|index| !is_held[index] && is_due(&readers[index], goals[index])) {
            let free = readers.iter_mut().enumerate().filter(|&(index, _)| !is_held[index]);
            let heads = free.filter_map(|(index, reader)| Some((reader.peek(reader.taken)?, index)));
            let heads = heads.filter(|&((stamp, _), _)| stamp <= until);
            let Some(((stamp, len), index)) = heads.min_by_key(|&((stamp, _), _)| stamp) else { break };
            let (reader, task) = (&mut readers[index], task.filter(|_| Some(stamp) > forced_until));
            if task.is_some() && !reader.debts.is_empty() {
                is_held[index] = true;
                continue;
            }
            let mut written = vec![0; len as usize];
            let is_read = reader.log.read_at(reader.taken + HEAD_LEN, &mut written);
            match is_read.then(|| Item::read(&written).ok()).flatten() {
                None => reader.give_up(),
                Some(Item::Operation(_, operation)) if operation.is_ending() && is_held.contains(&true) => {
                    forced_until = Some(stamp);
                    is_held.fill(false);
                }
                Some(item) => is_held[index] = self.take_item(reader, item, (stamp, len), burst, task).is_pending(),
            }
        }
        let is_in_debt = readers.iter().any(|reader| !reader.debts.is_empty());
        if is_in_debt || is_held.contains(&true) { Poll::Pending } else { Poll::Ready(()) }
    }

    fn take_item(
        &self,
        reader: &mut Reader,
        item: Item<'_>,
        (stamp, len): (u64, u32),
        burst: u64,
        task: Option<&Context<'_>>,
    ) -> Poll<()> {
        match item {
            Item::Operation(key, operation) => {
                let goes_ahead = |late: &_, queued: &_| goes_ahead(late, stamp, queued);
                self.push_late(key, operation, burst, reader.overtaken.contains(&key.slot).then_some(&goes_ahead));
            }
            Item::Publication { group, sender, message } => match task {
                Some(context) => ready!(self.group(group).poll_publish_late(context, sender, message)),
                None if self.group(group).force_late(sender, message) => {}
                None => *reader.debts.entry(group).or_default() += message.len(),
            },
        }
        reader.taken += HEAD_LEN + u64::from(len);
        reader.release();
        Poll::Ready(())
    }

    /// Ahead of a drain's close. Returns whether the connection must first have another turn.
    pub(super) fn has_late_writes(&self, key: Key) -> bool {
        self.0.inherited.has_any.load(SeqCst)
            && (self.catch_up_with_late(None).is_some() || self.directory().has_operation(key, Operation::writes))
    }
}
