//! One connection's queue of operations: what bounds it, and how it counts against the memory budget.

use smallvec::SmallVec;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Posted bytes that may wait for an owner that has fallen behind.
const POSTED_MAX: u32 = 16 << 20;
/// A stream's largest post does not count against that if it is larger than this, as in its backlog. Otherwise one large
/// message would have the next post refused, whatever its stream.
const LARGE: usize = 64 << 10;
/// [`POSTED_MAX`] while all queues together hold half of the budget.
const POSTED_MAX_UNDER_PRESSURE: u32 = 256 << 10;
/// The same for datagrams to send, and for packets that reached another partition.
const DROPPABLE_MAX: u32 = 256 << 10;
/// More than the smallest posts can reach. Only a caller that never stops, and a worker that has, get this far.
const OPERATIONS_MAX: usize = 1 << 19;
/// How far back a repeated operation is looked for.
const REPEATS_WITHIN: usize = 256;
/// The operations that fit in the directory's slot. While they are this short they go uncounted, so that a worker
/// that keeps up shares no counter with the threads that post.
const INLINE: usize = 2;
const UNCOUNTED_MAX: usize = 512;

/// What bounds an operation while it is queued, and its size.
#[derive(Clone, Copy)]
pub(crate) enum Cost {
    /// Bounded by its sender, and never refused.
    Reserved(usize),
    Control(usize),
    Posted(usize),
    /// Makes room for the post that follows, whose bytes were in memory already. Never refused.
    Excuse(usize),
    Droppable(usize),
    /// Droppable too, and taken even by a connection that has ended.
    Packet(usize),
    /// Never refused. The queue closes behind it.
    Last,
}

impl Cost {
    fn counted(self, place: usize) -> u64 {
        use Cost::*;
        let (Reserved(size) | Control(size) | Posted(size) | Droppable(size) | Packet(size)) = self else { return 0 };
        if place < INLINE && size <= UNCOUNTED_MAX { 0 } else { size as u64 }
    }
}

pub(crate) trait Queued {
    fn cost(&self) -> Cost;

    /// Whether this adds nothing to an `earlier` one. Only control operations are asked.
    fn repeats(&self, earlier: &Self) -> bool;

    /// Whether it is still taken once its connection has passed to another process, and sent there.
    fn follows(&self, _has_handler: bool) -> bool {
        false
    }

    /// Whether it ends a stream or the connection gracefully.
    fn is_ending(&self) -> bool {
        false
    }

    /// Whether both are posts to one stream.
    fn shares_backlog(&self, _earlier: &Self) -> bool {
        true
    }
}

/// What all of an endpoint's queues hold.
#[repr(align(128))]
pub(super) struct QueueMemory {
    total: AtomicU64,
    pressure_from: u64,
}

impl QueueMemory {
    pub fn new(memory_budget: u64) -> Self {
        Self { total: AtomicU64::new(0), pressure_from: memory_budget / 2 }
    }

    pub fn total(&self) -> u64 {
        self.total.load(Relaxed)
    }
}

/// Whether a new operation goes ahead of a queued one.
pub(crate) type AheadOf<'a, O> = Option<&'a dyn Fn(&O, &O) -> bool>;

pub(crate) type Operations<O> = SmallVec<[O; INLINE]>;

pub(super) struct Queue<O> {
    operations: Operations<O>,
    /// `u32::MAX` once a post was refused.
    posted: u32,
    droppable: u32,
}

impl<O> Default for Queue<O> {
    fn default() -> Self {
        Self { operations: Operations::new(), posted: 0, droppable: 0 }
    }
}

impl<O: Queued> Queue<O> {
    pub fn operations(&self) -> &[O] {
        &self.operations
    }

    /// Only what stands in for refused posts comes often enough to be worth the search.
    pub fn has_already(&self, operation: &O) -> bool {
        self.posted == u32::MAX
            && matches!(operation.cost(), Cost::Control(_))
            && self.operations.iter().rev().take(REPEATS_WITHIN).any(|earlier| operation.repeats(earlier))
    }

    /// Returns false if the operation must be refused.
    pub fn make_room(&mut self, operation: &O, memory: &QueueMemory) -> bool {
        let add = |used: u32, size: usize| used.saturating_add(size.try_into().unwrap_or(u32::MAX));
        match operation.cost() {
            Cost::Reserved(_) | Cost::Last => true,
            Cost::Excuse(size) => {
                if self.posted != u32::MAX && memory.total() < memory.pressure_from {
                    self.posted = self.posted.saturating_sub(size.try_into().unwrap_or(u32::MAX));
                }
                true
            }
            Cost::Control(_) => self.operations.len() < OPERATIONS_MAX,
            Cost::Posted(size) => {
                let is_pressed = self.posted >= POSTED_MAX_UNDER_PRESSURE && memory.total() >= memory.pressure_from;
                let is_spared = size > LARGE && self.posted < POSTED_MAX && memory.total() < memory.pressure_from;
                let size = if is_spared { size.min(self.largest_beside(operation)) } else { size };
                let fits = self.posted < POSTED_MAX && !is_pressed;
                self.posted = if fits { add(self.posted, size) } else { u32::MAX };
                fits
            }
            Cost::Droppable(size) | Cost::Packet(size) => {
                let fits = self.droppable < DROPPABLE_MAX;
                self.droppable = add(self.droppable, size);
                fits
            }
        }
    }

    #[cold]
    fn largest_beside(&self, post: &O) -> usize {
        let earlier = self.operations.iter().filter(|earlier| post.shares_backlog(earlier));
        earlier.map(|it| if let Cost::Posted(size) = it.cost() { size } else { 0 }).fold(LARGE, usize::max)
    }

    pub fn push(&mut self, operation: O, memory: &QueueMemory) {
        if let counted @ 1.. = operation.cost().counted(self.operations.len()) {
            memory.total.fetch_add(counted, Relaxed);
        }
        self.operations.push(operation);
    }

    /// Puts it ahead of the first that `must_follow`, or last.
    #[cold]
    pub fn insert(&mut self, operation: O, must_follow: &dyn Fn(&O, &O) -> bool, memory: &QueueMemory) {
        let Self { posted, droppable, .. } = *self;
        let mut all = self.take(memory);
        all.insert(all.iter().position(|it| must_follow(&operation, it)).unwrap_or(all.len()), operation);
        all.into_iter().for_each(|operation| self.push(operation, memory));
        (self.posted, self.droppable) = (posted, droppable);
    }

    /// What it takes still counts against the bounds, until the rest is taken.
    pub fn take_some(&mut self, is_wanted: impl Fn(&O) -> bool, memory: &QueueMemory) -> Vec<O> {
        if !self.operations.iter().any(&is_wanted) {
            return Vec::new();
        }
        let Self { posted, droppable, .. } = *self;
        let (wanted, others): (Vec<_>, Vec<_>) = self.take(memory).into_iter().partition(is_wanted);
        others.into_iter().for_each(|operation| self.push(operation, memory));
        (self.posted, self.droppable) = (posted, droppable);
        wanted
    }

    pub fn take(&mut self, memory: &QueueMemory) -> Operations<O> {
        let counted = self.operations.iter().enumerate().map(|(place, operation)| operation.cost().counted(place));
        if let counted @ 1.. = counted.sum() {
            memory.total.fetch_sub(counted, Relaxed);
        }
        std::mem::take(self).operations
    }
}
