//! Drives `moorline-log` from the workers: rooms of players, and raw groups that span a cluster (Rules 6 and 10).
//!
//! A gateway runs [`STRIPES`] log nodes that share nothing. Each is a `stripe`, under its own lock, with the `seat`s of its
//! shards' rooms. Any thread submits to a stripe, and marks it. The first worker that comes to the end of its reading then
//! serves it, so a message waits for no other thread, and workers share what one link brings. Only a stripe's timers
//! belong to one worker.
//!
//! `rooms` has the calls for players and `raw` those for groups, whose `places` pass with a connection that moves. `links`
//! carries the nodes' bytes, and `exit` says when this gateway may go. journal/driving-the-shards.md has the reasons.
//!
//! Locks are taken in this order: a stripe, then a group, a connection's queue or the links, then an inbox.

mod directory;
mod exit;
#[cfg(feature = "test-hooks")]
mod hooks;
mod links;
mod places;
mod raw;
pub mod rooms;
mod saved;
mod seat;
mod stripe;
mod turn;

pub(crate) use links::Courier;
pub(crate) use places::Barrier;

use crate::connection::{Context, Key};
use crate::endpoint::{Mail, SeatIndex, WeakEndpoint, lock};
use crate::{Endpoint, Instant, Micros, StreamId};
use directory::Directory;
use links::{Inbox, Links};
use moorline_log::{Id, NODES, Node, Part, Report, RoomId, SHARDS_MAX};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use stripe::{Share, Stripe};

/// Node `i` speaks only with its siblings' node `i`, so this is part of the links' protocol.
const STRIPES: usize = NODES as usize;
/// A gateway with no cluster has no shards to spread.
const LONE_SHARDS: u16 = NODES;

/// Clones are the same, and any thread may use them.
#[derive(Clone)]
pub(crate) struct Shards(Arc<Shared>);

struct Shared {
    endpoint: WeakEndpoint,
    slots: Box<[Slot]>,
    /// A bit for each stripe that has work.
    marked: AtomicU32,
    by_connection: Arc<Directory>,
    links: Links,
    exit: exit::Exit,
    /// The last of each stripe.
    reports: Mutex<Vec<Report>>,
    has_players: AtomicBool,
    /// By all the nodes.
    memory: stripe::Tally,
    /// Only [`Shards::new`] names it, so a program that is only a client links no log.
    step: fn(&Shards, &Context, &mut dyn FnMut() -> Instant, Micros),
}

#[repr(align(128))]
struct Slot {
    /// `None` once the endpoint has stopped.
    stripe: Mutex<Option<Stripe>>,
    inbox: Mutex<Inbox>,
    /// When its timers are next due.
    deadline: AtomicU64,
}

/// What a new stripe is given.
struct Setup<'a> {
    endpoint: &'a Endpoint,
    id: Id,
    shard_count: u16,
    by_connection: &'a Arc<Directory>,
    share: Share,
}

impl Shards {
    /// With an `id` it is in a cluster, whose first plan will say how many shards there are.
    pub fn new(endpoint: &Endpoint, id: Option<Id>, seed: [u8; 32]) -> Self {
        let shard_count = if id.is_some() { SHARDS_MAX } else { LONE_SHARDS };
        let (mut rng, by_connection) = (StdRng::from_seed(seed), Arc::default());
        let share = Share::new(endpoint.config().memory_budget);
        let setup = Setup { endpoint, id: id.unwrap_or_default(), shard_count, by_connection: &by_connection, share };
        let slot = |index| {
            let part = part(index, shard_count);
            let node = match id {
                Some(id) => Node::new(id, part, Default::default()),
                None => Node::lone(part, rng.random(), Default::default()),
            };
            let stripe = Mutex::new(Some(Stripe::new(node, index, &setup, rng.random())));
            Slot { stripe, inbox: Mutex::default(), deadline: Instant::NEVER.0.into() }
        };
        Self(Arc::new(Shared {
            endpoint: endpoint.downgrade(),
            slots: (0..STRIPES).map(slot).collect(),
            marked: AtomicU32::new(0),
            by_connection,
            links: Links::default(),
            exit: Default::default(),
            reports: Mutex::new(vec![Report::default(); STRIPES]),
            has_players: AtomicBool::new(false),
            memory: Default::default(),
            step: Self::take_turn,
        }))
    }

    /// The only way to change a stripe. `None` once the endpoint has stopped.
    fn with<R>(&self, index: usize, work: impl FnOnce(&mut Stripe) -> R) -> Option<R> {
        let mut guard = lock(&self.0.slots[index].stripe);
        let stripe = guard.as_mut()?;
        let token = stripe.rooms.next_token;
        let result = work(stripe);
        let (has_submitted, deferred) = (stripe.rooms.next_token != token, std::mem::take(&mut stripe.rooms.deferred));
        let needs_tick = stripe.next_tick == Instant::NEVER && !stripe.rooms.seats.is_empty();
        drop(guard);
        if has_submitted || needs_tick {
            self.mark(index);
        }
        deferred.run();
        Some(result)
    }

    fn with_room<R>(&self, room: RoomId, work: impl FnOnce(&mut Stripe) -> R) -> Option<R> {
        self.with(room.shard(NODES).into(), work)
    }

    fn for_each_stripe(&self, mut work: impl FnMut(&mut Stripe)) {
        (0..STRIPES).for_each(|index| _ = self.with(index, &mut work));
    }

    fn for_seats_of(&self, connection: Key, mut work: impl FnMut(&mut Stripe, SeatIndex, StreamId)) {
        for (stripe, index) in self.0.by_connection.seats_of(connection) {
            self.with(stripe, |stripe| {
                let stream = stripe.rooms.seats.get(index as usize).and_then(|seat| seat.stream);
                stream.filter(|it| it.0 == connection).into_iter().for_each(|it| work(stripe, index, it.1));
            });
        }
    }

    /// Whether a seat of the connection must wait to publish.
    pub fn holds_up(&self, connection: Key) -> bool {
        let mut waits = false;
        self.for_seats_of(connection, |stripe, index, _| waits |= !stripe.has_room(index));
        waits
    }

    /// Has a worker serve the stripe.
    fn mark(&self, index: usize) {
        if self.0.marked.load(SeqCst) & 1 << index == 0 && self.0.marked.fetch_or(1 << index, SeqCst) & 1 << index == 0
        {
            self.wake_owner(index);
        }
    }

    fn mark_all(&self) {
        (0..STRIPES).for_each(|index| self.mark(index));
    }

    fn wake_owner(&self, index: usize) {
        if let Some(endpoint) = self.0.endpoint.upgrade() {
            _ = endpoint.directory().send(index % endpoint.partitions(), Mail::Reconfigured);
        }
    }

    /// Serves the stripes that have work, and this partition's timers.
    pub fn step(&self, cx: &Context, clock: &mut dyn FnMut() -> Instant, queue_delay: Micros) {
        (self.0.step)(self, cx, clock, queue_delay);
    }

    /// Work that is marked is no reason to end a pause, in which more gathers. It only keeps a worker from sleeping.
    pub fn has_work(&self) -> bool {
        self.0.marked.load(SeqCst) != 0
    }

    pub fn deadline(&self, cx: &Context) -> Instant {
        let own = self.0.slots.iter().skip(cx.partition).step_by(cx.partitions);
        Instant(own.map(|slot| slot.deadline.load(Relaxed)).min().unwrap_or(Instant::NEVER.0))
    }

    /// The workers have ended, so nothing more is answered.
    pub fn stop(&self) {
        for slot in &self.0.slots {
            let Some(mut stripe) = lock(&slot.stripe).take() else { continue };
            if stripe.stop() {
                self.note_dropped();
            }
            std::mem::take(&mut stripe.rooms.deferred).run();
            *lock(&slot.inbox) = Inbox::default();
        }
        self.0.links.clear();
    }
}

fn part(index: usize, shards: u16) -> Part {
    Part { index: index as u16, count: STRIPES as u16, shards }
}

impl Endpoint {
    /// A cluster starts them with its endpoint, and a lone gateway at its first room.
    fn start_shards(&self) -> &Shards {
        let shards = self.shards_or(|seed| Shards::new(self, None, seed));
        if !shards.0.has_players.load(Relaxed) && !shards.0.has_players.swap(true, Relaxed) {
            // Workers that ended or handed over before this found no shards to stop.
            if self.is_shut_down() && self.cluster().is_none() || self.late().is_some() {
                shards.stop()
            } else {
                shards.mark_all()
            }
        }
        shards
    }
}
