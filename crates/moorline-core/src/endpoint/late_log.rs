//! The successor's side of what is [late](super::Late): the logs in which earlier processes leave it.
//!
//! An item is in its log before its call returns. A driver reads on as fast as groups have room, and whoever ends a stream
//! or a connection first reads on to the end. So no ending passes an earlier call, and nobody waits for another process.

use super::late::Item;
use super::{Key, Operation, Queued, lock};
use crate::Endpoint;
use crate::take_over::Unfit;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

/// Memory that one old process appends to, and that passes from each of its successors to the next.
pub trait LateLog: Send + Sync {
    /// The same ones in every process.
    fn marks(&self) -> &LateMarks;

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
    /// While it is not known which process will serve, none reads.
    is_suspended: bool,
}

struct Reader {
    log: Arc<dyn LateLog>,
    /// By name, what groups have taken although they were full.
    debts: BTreeMap<u64, usize>,
    /// The slots that were given an ending while it was suspended and had something.
    overtaken: BTreeSet<u32>,
    is_unreadable: bool,
}

thread_local!(static IS_READING: Cell<bool> = const { Cell::new(false) });

impl Reader {
    fn has_unread(&self) -> bool {
        self.log.marks().taken.load(SeqCst) < self.log.marks().written.load(SeqCst)
    }

    /// In this order, since the writer may add a last item.
    fn is_over(&self) -> bool {
        self.is_unreadable || !self.log.has_writer() && !self.has_unread()
    }

    fn read(&self, at: u64, end: u64) -> Result<Vec<u8>, Unfit> {
        let mut len = [0; 4];
        if self.log.read_at(at, &mut len) && at + 4 + u64::from(u32::from_be_bytes(len)) <= end {
            let mut item = vec![0; u32::from_be_bytes(len) as usize];
            return self.log.read_at(at + 4, &mut item).then_some(item).ok_or(Unfit::Unreadable);
        }
        Err(Unfit::Unreadable)
    }

    fn release(&self) {
        let marks = self.log.marks();
        if self.debts.is_empty() {
            marks.released.store(marks.taken.load(SeqCst), SeqCst);
        }
    }
}

/// Whether `queued` would keep a late operation from its stream.
fn shuts_out(late: &Operation, queued: &Operation) -> bool {
    queued.is_close() || queued.is_ending() && queued.sending_half() == late.sending_half().or(late.excuses())
}

impl Endpoint {
    /// In a successor, before its commit. It reads none before [`Self::resume_late_logs`].
    #[doc(hidden)]
    pub fn inherit_late_log(&self, log: Arc<dyn LateLog>) {
        let mut state = lock(&self.0.inherited.state);
        state.logs.push(Reader { log, debts: BTreeMap::new(), overtaken: BTreeSet::new(), is_unreadable: false });
        state.is_suspended = true;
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
            state.is_suspended = false;
            self.read_all(&mut Vec::from_iter(&mut state.logs));
            state.logs.iter_mut().for_each(|reader| reader.overtaken.clear());
        });
        lock(&self.0.inherited.state).is_suspended = false;
    }

    /// They are another process's now, or nobody's.
    #[doc(hidden)]
    pub fn forget_late_logs(&self) {
        self.with_late_logs(|state| state.logs.clear());
    }

    /// Takes what the logs hold now, as a task would, and lets go of those that are over.
    #[doc(hidden)]
    pub fn poll_late_logs(&self, context: &Context<'_>) -> Poll<()> {
        let is_pending = self.with_late_logs(|State { logs, is_suspended }| {
            let mut is_pending = *is_suspended;
            for index in (0..logs.len()).filter(|_| !*is_suspended) {
                let mut others = Vec::from_iter(&mut *logs);
                is_pending |= self.read_log(others.remove(index), &mut others, Some(context)).is_pending();
            }
            logs.retain(|reader| !reader.is_over());
            is_pending
        });
        if is_pending == Some(true) { Poll::Pending } else { Poll::Ready(()) }
    }

    /// Takes all that earlier processes have accepted, ahead of an ending. The caller holds no lock of a group or a queue.
    /// Returns false if some must wait for a take-over's outcome. It then goes ahead of the endings in `connection`'s queue.
    #[inline]
    pub(super) fn catch_up_with_late(&self, connection: Option<Key>) -> bool {
        let is_behind = self.with_late_logs(|State { logs, is_suspended }| {
            let mut behind = Vec::from_iter(logs.iter_mut().filter(|reader| reader.has_unread()));
            match is_suspended {
                true => behind.iter_mut().for_each(|reader| reader.overtaken.extend(connection.map(|key| key.slot))),
                false => self.read_all(&mut behind),
            }
            *is_suspended && !behind.is_empty()
        });
        is_behind != Some(true)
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

    fn read_all(&self, readers: &mut Vec<&mut Reader>) {
        for index in 0..readers.len() {
            let reader = readers.remove(index);
            _ = self.read_log(reader, readers, None);
            readers.insert(index, reader);
        }
    }

    /// Only with a `task` does it wait for room.
    fn read_log(&self, reader: &mut Reader, others: &mut Vec<&mut Reader>, task: Option<&Context<'_>>) -> Poll<()> {
        if let Some(context) = task {
            reader.debts.retain(|&name, &mut len| self.group(name).poll_room(context, len).is_pending());
            if !reader.debts.is_empty() {
                return Poll::Pending;
            }
            reader.release();
        }
        let log = reader.log.clone();
        let (marks, end) = (log.marks(), log.marks().written.load(SeqCst));
        while let at = marks.taken.load(SeqCst)
            && at < end
            && !reader.is_unreadable
        {
            let written = reader.read(at, end).unwrap_or_default();
            match Item::read(&written) {
                Ok(Item::Operation(key, operation)) => {
                    if operation.is_ending() {
                        self.read_all(others);
                    }
                    self.push_late(key, operation, reader.overtaken.contains(&key.slot).then_some(shuts_out));
                }
                Ok(Item::Publication { group, sender, message }) => match task {
                    Some(context) => ready!(self.group(group).poll_publish_late(context, sender, message)),
                    None if self.group(group).force_late(sender, message) => {}
                    None => *reader.debts.entry(group).or_default() += message.len(),
                },
                Err(_) => {
                    tracing::error!("what an old process has published or posted late cannot be read");
                    reader.is_unreadable = true;
                    break;
                }
            }
            let taken = at + 4 + written.len() as u64;
            marks.taken.store(taken, SeqCst);
            reader.release();
            log.discard_before(taken);
        }
        Poll::Ready(())
    }
}
