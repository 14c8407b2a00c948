//! A partition's connections, and the guard that files each after every use (Rule 2).

use super::wheel::Wheel;
use crate::connection::{Connection, Context, Next, Use};
use crate::endpoint::Key;
use crate::endpoint::Mail;
use crate::prefetch::{Reach, prefetch, prefetch_from_afar};
use crate::{Code, Instant, Metric, Outbox};
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// A connection takes longer to serve than memory takes to answer, so a short lead is enough.
const STATE_AHEAD: usize = 3;
const PARTS_AHEAD: usize = 2;
const BUFFERS_AHEAD: usize = 1;
/// One batch of datagrams.
const PAGES_AHEAD: usize = 64;

/// What the partition notes about a connection. It travels with it.
pub(crate) struct Accounting {
    /// The bytes that are counted against the budget.
    held: u64,
    /// Datagrams sent and received since `work_since`.
    pub work: u32,
    pub work_since: Instant,
    /// The application has chosen its partition.
    pub is_placed: bool,
}

impl Accounting {
    pub fn new(now: Instant) -> Self {
        Self { held: 0, work: 0, work_since: now, is_placed: false }
    }
}

#[derive(Default)]
struct Entry {
    connection: Option<Box<Connection>>,
    /// It is in the run queue. This outlasts a connection that leaves, as its place in the queue does.
    queued: bool,
}

impl Entry {
    /// Returns whether it must now join the run queue.
    fn queue(&mut self) -> bool {
        self.connection.is_some() && !std::mem::replace(&mut self.queued, true)
    }
}

/// Connections are never lent mutably except through [`ConnectionTable::with`].
pub(crate) struct ConnectionTable {
    /// Indexed by directory slot, which a connection ID names.
    entries: Vec<Entry>,
    ready: VecDeque<u32>,
    wheel: Wheel,
    count: usize,
}

impl ConnectionTable {
    pub fn new() -> Self {
        Self { entries: Vec::new(), ready: VecDeque::new(), wheel: Wheel::new(), count: 0 }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    /// One more than the highest slot that was ever here.
    pub fn slots(&self) -> u32 {
        self.entries.len() as u32
    }

    pub fn get(&self, slot: u32) -> Option<&Connection> {
        self.entries.get(slot as usize)?.connection.as_deref()
    }

    pub fn holds(&self, key: Key) -> bool {
        self.get(key.slot).is_some_and(|connection| connection.key == key)
    }

    /// The first connection at or after `slot`.
    pub fn first_from(&self, slot: u32) -> Option<u32> {
        (slot..self.slots()).find(|&slot| self.get(slot).is_some())
    }

    /// A connection always gets a turn on arrival, which makes up for any wake-up that it missed.
    pub fn insert(&mut self, cx: &mut Context, connection: Box<Connection>) {
        let slot = connection.key.slot;
        if self.entries.len() <= slot as usize {
            self.entries.resize_with(slot as usize + 1, Entry::default);
        }
        self.count += 1;
        cx.metrics.set(Metric::Connections, self.count as u64);
        cx.metrics.add(Metric::HeldBytes, connection.accounting.held);
        self.entries[slot as usize].connection = Some(connection);
        self.schedule(slot);
    }

    pub fn schedule(&mut self, slot: u32) {
        if self.entries.get_mut(slot as usize).is_some_and(Entry::queue) {
            self.ready.push_back(slot);
        }
    }

    pub fn schedule_due(&mut self, now: Instant) {
        self.wheel.take_due(now, |slot| {
            if self.entries[slot as usize].queue() {
                self.ready.push_back(slot);
            }
        });
    }

    pub fn ready(&self) -> &VecDeque<u32> {
        &self.ready
    }

    pub fn next_deadline(&self) -> Instant {
        self.wheel.next_deadline()
    }

    pub fn prefetch_entry(&self, slot: u32) {
        if let Some(entry) = self.entries.get(slot as usize) {
            prefetch(entry);
        }
    }

    /// Has the processor find all the pages of a run's connections, which it can do for many at once.
    #[inline]
    fn find_pages(&self, next_use: Use, slots: impl Iterator<Item = u32> + Clone) {
        let connections = slots.clone().filter_map(|slot| self.get(slot));
        slots.for_each(|slot| self.wheel.prefetch(slot));
        connections.clone().for_each(Connection::prefetch_pointers);
        connections.clone().for_each(|connection| connection.prefetch_parts(next_use, Reach::Page));
        connections.for_each(|connection| connection.prefetch_buffers(next_use, Reach::Page));
    }

    /// Called before each of a run of connections is used, with the slot that is `n` places ahead.
    /// Each is loaded in three steps, since each needs the pointers that the last one brought.
    #[inline]
    pub fn look_ahead(&self, cx: &Context, next_use: Use, starting: bool, slot_at: impl Fn(usize) -> Option<u32>) {
        if starting && slot_at(STATE_AHEAD).is_some() {
            self.find_pages(next_use, (0..PAGES_AHEAD).filter_map(&slot_at));
        }
        let newly_within = |distance| (if starting { 0 } else { distance }..=distance).filter_map(&slot_at);
        for slot in newly_within(STATE_AHEAD) {
            self.get(slot).into_iter().for_each(prefetch_from_afar);
            self.wheel.prefetch(slot);
            cx.endpoint.directory().prefetch(slot);
        }
        newly_within(PARTS_AHEAD)
            .filter_map(|slot| self.get(slot))
            .for_each(|connection| connection.prefetch_parts(next_use, Reach::Whole));
        newly_within(BUFFERS_AHEAD)
            .filter_map(|slot| self.get(slot))
            .for_each(|connection| connection.prefetch_buffers(next_use, Reach::Whole));
    }

    /// Gives the connection at the head of the run queue its turn. Returns false if there is none.
    pub fn run_next(&mut self, cx: &mut Context, out: &mut Outbox) -> bool {
        let Some(slot) = self.ready.pop_front() else { return false };
        self.entries[slot as usize].queued = false;
        out.end_train();
        self.with(cx, slot, |connection, cx| connection.step(cx, out));
        true
    }

    /// The guard. It applies what waits in the connection's queue, lends the connection out, and then
    /// asks it what comes next. After a panic it only ends the connection.
    #[inline]
    pub fn with(&mut self, cx: &mut Context, slot: u32, work: impl FnOnce(&mut Connection, &mut Context)) {
        let Some(entry) = self.entries.get_mut(slot as usize) else { return };
        let Some(connection) = entry.connection.as_deref_mut() else { return };
        let next = catch_unwind(AssertUnwindSafe(|| {
            connection.enter(cx);
            if cx.endpoint.directory().is_scheduled(connection.key) {
                connection.check_idle(cx);
                for operation in cx.endpoint.directory().take(connection.key) {
                    connection.apply(cx, operation);
                }
            }
            work(connection, cx);
            connection.leave();
            let held = connection.held();
            cx.metrics
                .add(Metric::HeldBytes, held.wrapping_sub(std::mem::replace(&mut connection.accounting.held, held)));
            // One that is waiting for its turn will be asked after it.
            (!entry.queued).then(|| connection.next_with_move(cx.now))
        }));
        match next {
            Ok(None) => {}
            Ok(Some(Next::Run)) => self.schedule(slot),
            Ok(Some(Next::WakeAt(at))) => self.wheel.set(slot, at),
            Ok(Some(Next::MoveTo(partition))) => self.hand_over(cx, slot, partition),
            Ok(Some(Next::Remove)) => self.remove(cx, slot),
            Err(_) => self.end_after_panic(cx, slot),
        }
    }

    fn take_out(&mut self, cx: &mut Context, slot: u32) -> Option<Box<Connection>> {
        let connection = self.entries[slot as usize].connection.take()?;
        self.wheel.cancel(slot);
        self.count -= 1;
        cx.metrics.set(Metric::Connections, self.count as u64);
        cx.metrics.subtract(Metric::HeldBytes, connection.accounting.held);
        Some(connection)
    }

    fn hand_over(&mut self, cx: &mut Context, slot: u32, partition: usize) {
        let Some(connection) = self.take_out(cx, slot) else { return };
        tracing::trace!(slot, from = cx.partition, to = partition, "moving a connection");
        match cx.endpoint.directory().hand_over(connection.key, partition, Mail::Arrival(connection)) {
            Err(Mail::Arrival(mut connection)) => {
                connection.on_arrival(cx);
                self.insert(cx, connection);
            }
            _ => cx.metrics.count(Metric::PartitionMoves),
        }
    }

    fn remove(&mut self, cx: &mut Context, slot: u32) {
        let Some(mut connection) = self.take_out(cx, slot) else { return };
        connection.release(cx);
        let abandoned = cx.endpoint.directory().release(connection.key);
        // Dropping runs the application's code, which must not take the worker with it.
        _ = catch_unwind(AssertUnwindSafe(|| drop((connection, abandoned))));
    }

    /// The connection sends a close, which needs only its keys (RFC 9000 11). If even that panics, its state is
    /// dropped, and the peer will get a stateless reset.
    #[cold]
    fn end_after_panic(&mut self, cx: &mut Context, slot: u32) {
        cx.metrics.count(Metric::Panics);
        tracing::error!(slot, "the transport panicked, and one connection was ended");
        let Some(connection) = self.entries[slot as usize].connection.as_deref_mut() else { return };
        let had_ended = connection.has_ended();
        let ended = catch_unwind(AssertUnwindSafe(|| {
            connection.fail(cx, Code::INTERNAL_ERROR.because("the transport panicked"));
            connection.tell_end(cx);
            // What the panic left half done is no finding of the auditor's.
            connection.audit(cx);
        }));
        if had_ended || ended.is_err() { self.remove(cx, slot) } else { self.schedule(slot) }
    }

    pub fn is_queued(&self, slot: u32) -> bool {
        self.entries[slot as usize].queued
    }

    /// Whether the connection is filed where its state says that it should be.
    pub fn is_filed_rightly(&self, slot: u32, now: Instant) -> bool {
        self.get(slot).is_none_or(|connection| match connection.next_with_move(now) {
            _ if self.is_queued(slot) => true,
            Next::WakeAt(at) => self.wheel.covers(slot, at),
            Next::Run | Next::Remove => self.wheel.covers(slot, now),
            Next::MoveTo(_) => false,
        })
    }
}
