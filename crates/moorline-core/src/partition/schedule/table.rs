//! A partition's connections, and the guard that files each after every use (Rule 2).

use super::wheel::Wheel;
use crate::connection::{Connection, Context, Next, Use};
use crate::endpoint::Key;
use crate::endpoint::Mail;
use crate::prefetch::{Reach, prefetch, prefetch_from_afar};
use crate::{Code, Endpoint, Instant, Metric, Outbox};
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::Relaxed;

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

/// An entry's place in its partition's table.
pub(crate) type Position = u32;

#[derive(Default)]
struct Entry {
    connection: Option<Box<Connection>>,
    slot: u32,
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
///
/// Callers name a connection by its directory slot. The entries, the run queue and the timers go by position, so
/// that they grow with this partition's connections and not with the endpoint's.
pub(crate) struct ConnectionTable {
    endpoint: Endpoint,
    entries: Vec<Entry>,
    vacant: Vec<Position>,
    ready: VecDeque<Position>,
    wheel: Wheel,
    /// The sum of the connections' `Accounting::held`.
    held: u64,
    /// All the `Accounting::work` that was ever done here.
    pub work: u64,
}

impl ConnectionTable {
    pub fn new(endpoint: Endpoint) -> Self {
        Self {
            endpoint,
            entries: Vec::new(),
            vacant: Vec::new(),
            ready: VecDeque::new(),
            wheel: Wheel::new(),
            held: 0,
            work: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.entries.len() - self.vacant.len()
    }

    /// One more than the highest position that was ever used.
    pub fn positions(&self) -> Position {
        self.entries.len() as Position
    }

    /// Where the slot's connection is, if it is here.
    #[inline]
    pub fn position(&self, slot: u32) -> Option<Position> {
        let position = self.endpoint.directory().position(slot)?.load(Relaxed);
        let entry = self.entries.get(position as usize)?;
        (entry.slot == slot && entry.connection.is_some()).then_some(position)
    }

    fn at(&self, position: Position) -> Option<&Connection> {
        self.entries.get(position as usize)?.connection.as_deref()
    }

    pub fn get(&self, slot: u32) -> Option<&Connection> {
        self.at(self.position(slot)?)
    }

    pub fn holds(&self, key: Key) -> bool {
        self.get(key.slot).is_some_and(|connection| connection.key == key)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Connection> + Clone {
        self.entries.iter().filter_map(|entry| entry.connection.as_deref())
    }

    /// The slots of all the connections, for a caller that will change some.
    pub fn slots(&self) -> Vec<u32> {
        self.entries.iter().filter(|entry| entry.connection.is_some()).map(|entry| entry.slot).collect()
    }

    /// The slot of the first connection at or after `cursor`, which moves past it. At the end, the cursor starts again.
    pub fn advance(&self, cursor: &mut Position) -> Option<u32> {
        let position = (std::mem::take(cursor)..self.positions()).find(|&position| self.at(position).is_some())?;
        *cursor = position + 1;
        Some(self.entries[position as usize].slot)
    }

    /// A connection always gets a turn on arrival, which makes up for any wake-up that it missed.
    pub fn insert(&mut self, cx: &mut Context, connection: Box<Connection>) {
        let position = self.vacant.pop().unwrap_or_else(|| {
            self.entries.push(Entry::default());
            self.positions() - 1
        });
        let (entry, slot) = (&mut self.entries[position as usize], connection.key.slot);
        self.endpoint.directory().position(slot).expect("the slot is registered").store(position, Relaxed);
        self.held += connection.accounting.held;
        (entry.slot, entry.connection) = (slot, Some(connection));
        self.publish(cx);
        self.schedule_at(position);
    }

    fn publish(&self, cx: &Context) {
        cx.usage().connections.set(self.len() as u64);
        cx.usage().held.set(self.held);
        cx.metrics.set(Metric::Connections, self.len() as u64);
        cx.metrics.set(Metric::HeldBytes, self.held);
    }

    pub fn schedule(&mut self, slot: u32) {
        if let Some(position) = self.position(slot) {
            self.schedule_at(position);
        }
    }

    fn schedule_at(&mut self, position: Position) {
        if self.entries[position as usize].queue() {
            self.ready.push_back(position);
        }
    }

    pub fn schedule_due(&mut self, now: Instant) {
        self.wheel.take_due(now, |position| {
            if self.entries[position as usize].queue() {
                self.ready.push_back(position);
            }
        });
    }

    pub fn ready(&self) -> &VecDeque<Position> {
        &self.ready
    }

    pub fn next_deadline(&self) -> Instant {
        self.wheel.next_deadline()
    }

    /// Starts to load what [`Self::prefetch_entry`] reads.
    pub fn prefetch_position(&self, slot: u32) {
        self.endpoint.directory().position(slot).into_iter().for_each(prefetch);
    }

    /// Starts to load the entry where the slot's connection probably is, and returns its position.
    pub fn prefetch_entry(&self, slot: u32) -> Option<Position> {
        let position = self.endpoint.directory().position(slot)?.load(Relaxed);
        prefetch(self.entries.get(position as usize)?);
        Some(position)
    }

    /// Has the processor find all the pages of a run's connections, which it can do for many at once.
    #[inline]
    fn find_pages(&self, next_use: Use, positions: impl Iterator<Item = Position> + Clone) {
        let connections = positions.clone().filter_map(|position| self.at(position));
        positions.for_each(|position| self.wheel.prefetch(position));
        connections.clone().for_each(Connection::prefetch_pointers);
        connections.clone().for_each(|connection| connection.prefetch_parts(next_use, Reach::Page));
        connections.for_each(|connection| connection.prefetch_buffers(next_use, Reach::Page));
    }

    /// Called before each of a run of connections is used, with the position that is `n` places ahead.
    /// Each is loaded in three steps, since each needs the pointers that the last one brought.
    #[inline]
    pub fn look_ahead(&self, next_use: Use, starting: bool, ahead: impl Fn(usize) -> Option<Position>) {
        if starting && ahead(STATE_AHEAD).is_some() {
            self.find_pages(next_use, (0..PAGES_AHEAD).filter_map(&ahead));
        }
        let newly_within = |distance| (if starting { 0 } else { distance }..=distance).filter_map(&ahead);
        for position in newly_within(STATE_AHEAD) {
            self.at(position).into_iter().for_each(prefetch_from_afar);
            self.wheel.prefetch(position);
            self.endpoint.directory().prefetch(self.entries[position as usize].slot);
        }
        newly_within(PARTS_AHEAD)
            .filter_map(|position| self.at(position))
            .for_each(|connection| connection.prefetch_parts(next_use, Reach::Whole));
        newly_within(BUFFERS_AHEAD)
            .filter_map(|position| self.at(position))
            .for_each(|connection| connection.prefetch_buffers(next_use, Reach::Whole));
    }

    /// Gives the connection at the head of the run queue its turn. Returns false if there is none.
    pub fn run_next(&mut self, cx: &mut Context, out: &mut Outbox) -> bool {
        let Some(position) = self.ready.pop_front() else { return false };
        self.entries[position as usize].queued = false;
        out.end_train();
        self.guard(cx, position, |connection, cx| connection.step(cx, out));
        true
    }

    /// Lends out the slot's connection, if it is here.
    #[inline]
    pub fn with(&mut self, cx: &mut Context, slot: u32, work: impl FnOnce(&mut Connection, &mut Context)) {
        if let Some(position) = self.position(slot) {
            self.guard(cx, position, work);
        }
    }

    /// The guard. It applies what waits in the connection's queue, lends the connection out, and then
    /// asks it what comes next. After a panic it only ends the connection.
    #[inline]
    fn guard(&mut self, cx: &mut Context, position: Position, work: impl FnOnce(&mut Connection, &mut Context)) {
        let entry = &mut self.entries[position as usize];
        let Some(connection) = entry.connection.as_deref_mut() else { return };
        let (held_before, work_before) = (self.held, connection.accounting.work);
        let next = catch_unwind(AssertUnwindSafe(|| {
            connection.enter(cx);
            if cx.endpoint.directory().is_scheduled(connection.key) {
                connection.check_idle(cx);
                for operation in cx.endpoint.directory().take(connection.key) {
                    connection.apply(cx, operation);
                }
            }
            work(connection, cx);
            connection.leave(cx);
            self.work += u64::from(connection.accounting.work.saturating_sub(work_before));
            let held = connection.held();
            self.held = self.held + held - std::mem::replace(&mut connection.accounting.held, held);
            // One that is waiting for its turn will be asked after it.
            (!entry.queued).then(|| connection.next_with_move(cx.now))
        }));
        if self.held != held_before {
            self.publish(cx);
        }
        match next {
            Ok(None) => {}
            Ok(Some(Next::Run)) => self.schedule_at(position),
            Ok(Some(Next::WakeAt(at))) => self.wheel.set(position, at),
            Ok(Some(Next::MoveTo(partition))) => self.hand_over(cx, position, partition),
            Ok(Some(Next::Remove)) => self.remove(cx, position),
            Err(_) => self.end_after_panic(cx, position),
        }
    }

    fn take_out(&mut self, cx: &mut Context, position: Position) -> Option<Box<Connection>> {
        let connection = self.entries[position as usize].connection.take()?;
        self.wheel.cancel(position);
        self.vacant.push(position);
        self.held -= connection.accounting.held;
        self.publish(cx);
        Some(connection)
    }

    fn hand_over(&mut self, cx: &mut Context, position: Position, partition: usize) {
        let Some(connection) = self.take_out(cx, position) else { return };
        tracing::trace!(slot = connection.key.slot, from = cx.partition, to = partition, "moving a connection");
        match cx.endpoint.directory().hand_over(connection.key, partition, Mail::Arrival(connection)) {
            Err(Mail::Arrival(mut connection)) => {
                connection.on_arrival(cx);
                self.insert(cx, connection);
            }
            _ => cx.metrics.count(Metric::PartitionMoves),
        }
    }

    /// The restart hints and the drops are the application's code, which must not keep the slot or end the worker.
    fn remove(&mut self, cx: &mut Context, position: Position) {
        let Some(mut connection) = self.take_out(cx, position) else { return };
        if catch_unwind(AssertUnwindSafe(|| connection.release(cx))).is_err() {
            cx.metrics.count(Metric::Panics);
        }
        let abandoned = cx.endpoint.directory().release(connection.key);
        _ = catch_unwind(AssertUnwindSafe(|| drop((connection, abandoned))));
    }

    /// The connection sends a close, which needs only its keys (RFC 9000 11). If even that panics, its state is
    /// dropped, and the peer will get a stateless reset.
    #[cold]
    fn end_after_panic(&mut self, cx: &mut Context, position: Position) {
        cx.metrics.count(Metric::Panics);
        let Some(connection) = self.entries[position as usize].connection.as_deref_mut() else { return };
        tracing::error!(slot = connection.key.slot, "the transport panicked, and one connection was ended");
        let had_ended = connection.has_ended();
        let ended = catch_unwind(AssertUnwindSafe(|| {
            connection.fail(cx, Code::INTERNAL_ERROR.because("the transport panicked"));
            connection.tell_end(cx);
            // What the panic left half done is no finding of the auditor's.
            connection.audit();
        }));
        if had_ended || ended.is_err() { self.remove(cx, position) } else { self.schedule_at(position) }
    }

    pub fn is_queued(&self, slot: u32) -> bool {
        self.position(slot).is_some_and(|position| self.entries[position as usize].queued)
    }

    /// Whether the connection is filed where its state says that it should be.
    pub fn is_filed_rightly(&self, slot: u32, now: Instant) -> bool {
        self.position(slot).zip(self.get(slot)).is_none_or(|(position, connection)| {
            match connection.next_with_move(now) {
                _ if self.is_queued(slot) => true,
                Next::WakeAt(at) => self.wheel.covers(position, at),
                Next::Run | Next::Remove => self.wheel.covers(position, now),
                Next::MoveTo(_) => false,
            }
        })
    }
}
