//! Broadcast (Rule 7): a message is appended once to a group's log, and each member's turn sends what is new.
//!
//! `roster` is the shared state, `subscription` does a member's sending, and `slow_members` resets those that fall
//! behind. The partition's part, a large group's sweep, is in `partition/fan_out.rs`.

mod last_call;
mod late;
mod limits;
mod log;
mod member;
mod own;
pub(crate) mod publisher;
mod registry;
mod roster;
mod saved;
mod slow_members;
mod spanning;
mod subscription;
mod visit;

pub(crate) use last_call::LastCall;
pub use member::Member;
pub(crate) use registry::{Registry, Scope};
pub(crate) use slow_members::{Inspection, REVIEW_EVERY, SlowMembers};
pub(crate) use spanning::Seating;
pub(crate) use subscription::Subscription;
pub(crate) use visit::Visit;

use crate::endpoint::{Key, Mail, Operation};
use crate::sync::{Mutex, lock};
use crate::{Endpoint, Full, SendError, StreamId};
pub(crate) use limits::LOG_LEN_MIN;
use limits::{LOG_LEN_MAX, Limits};
use roster::{Effects, Index, Publisher, RareEffects, Roster};
use slow_members::Finding;
use std::fmt;
use std::sync::Arc;
use std::task::{Context, Poll};

struct Shared {
    roster: Mutex<Roster>,
    endpoint: Endpoint,
    name: u64,
    /// The endpoint's `backlog_max`.
    bound: u32,
    scope: Scope,
    companions: std::sync::Mutex<Option<Box<member::Companions>>>,
}

/// Streams that all get the same messages. Get one from [`Endpoint::group`] or [`Turn::group`](crate::Turn::group).
/// Clones are the same group, and any thread may use them.
///
/// A message reaches every [`Member`] but its sender, whole and once, and all members get messages in the same order.
/// It is stored once however many have yet to get it. A member whose own credit or path keeps it more than
/// [`backlog_max`](crate::TransportConfig::backlog_max) behind is reset, with an error at both ends: after 9 s on a slow
/// path, after 3 s without credit, and in a group of up to 64 after 1 s without it. A member that only waits for this
/// endpoint is not, nor for the lag that this left. In a cluster another gateway may have made that lag, so there a member
/// is also spared while it is catching up and holds nobody up.
/// If 16 MiB wait, or less when memory is short, publishers are slowed,
/// and those that wait get in one after another.
#[derive(Clone)]
pub struct Group(Arc<Shared>);

impl Group {
    /// The number by which its endpoint knows it.
    pub fn name(&self) -> u64 {
        self.0.name
    }

    /// How many members at this endpoint get its messages.
    pub fn members(&self) -> usize {
        lock(&self.0.roster).members()
    }

    /// The partition of its first member. If the others [move there](crate::Turn::move_to), no message crosses cores.
    pub fn home(&self) -> Option<usize> {
        let first = lock(&self.0.roster).entries.iter().find(|entry| entry.cursor.is_some())?.connection;
        self.0.endpoint.directory().owner(first)
    }

    /// Starts to load the group into the cache, for [`Handler::prefetch`](crate::Handler::prefetch).
    pub fn prefetch(&self) {
        crate::cpu::prefetch::prefetch(&*self.0);
    }

    /// Gives a whole message to every member. After [`Full`], nothing was published. A group is also full in
    /// a take-over's freeze. It is not full for a handler whose connection has ended.
    ///
    /// After a hand-over the message goes to the successor's group of this name. With no successor, the group stays full.
    /// So does a cluster's group after a shutdown.
    pub fn publish(&self, message: &[u8]) -> Result<(), Full> {
        self.append(None, message, None)
    }

    /// Like [`Self::publish`], and waits while the group is full. Cancel-safe.
    ///
    /// If the group stays full for good, it gives [`SendError::GroupLost`].
    pub async fn publish_or_wait(&self, message: &[u8]) -> Result<(), SendError> {
        std::future::poll_fn(|context| self.poll_publish_or_wait(context, message)).await
    }

    /// [`Self::publish_or_wait`] for hand-written futures. `Pending` has published nothing.
    pub fn poll_publish_or_wait(&self, context: &mut Context<'_>, message: &[u8]) -> Poll<Result<(), SendError>> {
        self.poll_append(None, context, message)
    }

    pub(crate) fn check_belongs_to(&self, endpoint: &Endpoint) -> Result<(), SendError> {
        self.0.endpoint.is(endpoint).then_some(()).ok_or(SendError::ForeignGroup)
    }

    fn poll_append(&self, sender: Option<Index>, context: &Context<'_>, message: &[u8]) -> Poll<Result<(), SendError>> {
        let (appended, endpoint) =
            (self.append(sender, message, Some(Publisher::Task(context.waker(), sender))), &self.0.endpoint);
        let is_lost = match self.cluster() {
            Some(_) => endpoint.is_shut_down(),
            None => appended.is_err() && endpoint.late().is_some_and(|late| late.refuses()),
        };
        if is_lost {
            Poll::Ready(Err(SendError::GroupLost))
        } else {
            appended.map_or(Poll::Pending, |()| Poll::Ready(Ok(())))
        }
    }

    fn append(&self, sender: Option<Index>, message: &[u8], publisher: Option<Publisher<'_>>) -> Result<(), Full> {
        // The lock would have its lines come one after another.
        self.prefetch();
        if let Some(cluster) = self.cluster() {
            let task = if let Some(Publisher::Task(waker, _)) = publisher { Some(waker) } else { None };
            return if message.is_empty() { Ok(()) } else { cluster.publish(self, sender, message, task) };
        }
        self.0.endpoint.catch_up_with_finishes();
        self.change(|roster, effects| self.append_to(roster, effects, sender, message, publisher))
    }

    #[inline(always)]
    fn append_to(
        &self,
        roster: &mut Roster,
        effects: &mut Effects,
        sender: Option<Index>,
        message: &[u8],
        publisher: Option<Publisher<'_>>,
    ) -> Result<(), Full> {
        if roster.log.len() > self.bound() && roster.is_small() {
            slow_members::suspect_those_without_credit(roster, self.bound(), effects);
        }
        if message.is_empty() {
            return Ok(());
        }
        if roster.is_saved
            && let Some(late) = self.0.endpoint.late()
        {
            let task = if let Some(Publisher::Task(waker, _)) = publisher { Some(waker) } else { None };
            let driver = late.publish(self.0.name, sender.and_then(|it| Self::holder(roster, it)), message, task);
            return driver.map(|driver| effects.rare().wakers.push(driver));
        }
        self.admit(roster, effects, message.len(), publisher)?;
        roster.append(sender, message, effects);
        self.watch_if_backed_up(roster, effects);
        Ok(())
    }

    /// After [`Full`], the publisher is in line.
    #[inline(always)]
    fn admit(
        &self,
        roster: &mut Roster,
        effects: &mut Effects,
        len: usize,
        publisher: Option<Publisher<'_>>,
    ) -> Result<(), Full> {
        let is_let_in = publisher.is_some_and(|publisher| roster.let_in_woken(publisher, len));
        let is_full = !is_let_in && roster.log.len() >= LOG_LEN_MIN && roster.log.len() >= self.limits().log_max;
        if roster.is_saved || (is_full && !roster.pays_for(len) && !LastCall::admits(len)) {
            publisher.into_iter().for_each(|publisher| roster.await_room(publisher, len));
            roster.watch(effects);
            return Err(Full);
        }
        Ok(())
    }

    /// The budget's search for shorter logs takes seconds to come round.
    #[inline(always)]
    fn watch_if_backed_up(&self, roster: &mut Roster, effects: &mut Effects) {
        let len = roster.log.len();
        if len > self.bound() || (len >= LOG_LEN_MIN && !roster.is_watched() && len > self.limits().bound_if_stopped) {
            roster.watch(effects);
        }
    }

    fn bound(&self) -> u64 {
        self.0.bound.into()
    }

    fn limits(&self) -> Limits {
        Limits::now(&self.0.endpoint, self.bound())
    }

    /// The only way to change the roster. Connections and tasks are told once the lock is released, since a refused
    /// subscription takes it again.
    #[inline]
    fn change<R>(&self, change: impl FnOnce(&mut Roster, &mut Effects) -> R) -> R {
        let (mut roster, mut effects) = (lock(&self.0.roster), Effects::default());
        let (len, footprint) = (roster.log.len(), roster.log.footprint());
        let result = change(&mut roster, &mut effects);
        if roster.log.footprint() != footprint {
            roster.charge(|| self.0.endpoint.charge(0));
        }
        // Their line is cold memory, and reviews wake any that are left in it by the time the log is short.
        if roster.log.len() < len && len >= LOG_LEN_MIN {
            let (freed, log_max) = (len - roster.log.len(), self.limits().log_max);
            roster.earn(freed, log_max);
            self.wake_publishers(&mut roster, &mut effects);
        }
        debug_assert!(roster.is_watched() || !roster.has_waiting_publishers(), "nothing would wake them");
        drop(roster);
        // A partition that is gone has no members left.
        for &partition in &effects.called {
            _ = self.0.endpoint.directory().send(partition.into(), Mail::Fetch(self.clone()));
        }
        if !effects.activated.is_empty() || effects.rare.is_some() {
            self.apply(&mut effects);
        }
        result
    }

    #[inline]
    fn wake_publishers(&self, roster: &mut Roster, effects: &mut Effects) {
        if roster.has_waiting_publishers() && !roster.is_saved {
            roster.wake_publishers(self.limits().log_max, effects);
        }
    }

    /// Makes a change that may free the member's place. Its seat goes with that, before another member can have it.
    fn vacating<R>(&self, roster: &mut Roster, index: Index, change: impl FnOnce(&mut Roster, Index) -> R) -> R {
        let (connection, result) = (roster.entry(index).connection, change(roster, index));
        if roster.entries.get(index as usize).is_none_or(|entry| entry.is_free()) {
            self.forget_seat(connection, index);
        }
        result
    }

    fn apply(&self, Effects { activated, rare, .. }: &mut Effects) {
        for &(connection, index) in &*activated {
            self.tell(connection, Operation::Supply(Subscription::new(self.clone(), index)));
        }
        if let Some(rare) = rare.take() {
            self.apply_rare(*rare);
        }
    }

    fn apply_rare(&self, RareEffects { sweeps, watcher, inspectors, wakers, resumed, overflowed }: RareEffects) {
        let directory = self.0.endpoint.directory();
        sweeps.into_iter().for_each(|partition| _ = directory.send(partition, Mail::Sweep(self.clone())));
        watcher.into_iter().for_each(|partition| _ = directory.send(partition, Mail::Watch(self.clone())));
        inspectors.into_iter().for_each(|partition| _ = directory.send(partition, Mail::Inspect(self.clone())));
        resumed.into_iter().for_each(|(connection, stream)| self.tell(connection, Operation::ResumeReading(stream)));
        overflowed.into_iter().for_each(|(connection, stream)| self.tell(connection, Operation::Overflow(stream)));
        wakers.into_iter().for_each(std::task::Waker::wake);
    }

    /// Messages may have been lost on their way here, so no member's stream may go on.
    pub(crate) fn lose_members(&self) {
        let listeners = self.change(|roster, _| Vec::from_iter(roster.listeners()));
        listeners.into_iter().for_each(|(connection, stream)| self.tell(connection, Seating::Lost.of(stream)));
    }

    /// A connection that has ended refuses the operation, and a subscription in it ends too.
    pub(crate) fn tell(&self, connection: Key, operation: Operation) {
        _ = self.0.endpoint.push(connection, operation);
    }

    /// Adds a small group's members that the partition was called for to `due`.
    pub(crate) fn fetch(&self, partition: usize, due: &mut Vec<(Key, Subscription)>) {
        let activate = |connection, index| due.push((connection, Subscription::new(self.clone(), index)));
        lock(&self.0.roster).fetch(partition as u16, activate);
    }

    /// Resets the members that hold the log up. Returns whether the group must still be watched.
    pub(crate) fn review(&self, slow_members: &mut SlowMembers) -> bool {
        self.change(|roster, effects| {
            let limits = self.limits();
            roster.locate_blocked(|connection| self.0.endpoint.directory().owner(connection));
            let is_blamed = slow_members.review(roster, limits, self.0.scope != Scope::Local, effects);
            roster.lapse_promises(effects);
            roster.review_earnings(limits, is_blamed);
            self.wake_publishers(roster, effects);
            let is_backed_up =
                roster.log.len() > limits.bound_if_stopped || roster.has_waiting_publishers() || roster.expects_tasks();
            roster.set_watched(is_backed_up);
            is_backed_up
        })
    }

    /// Memory is short, so a log that is within its bound may have to go too.
    pub(crate) fn watch_for_memory(&self) {
        self.change(|roster, effects| {
            if roster.log.footprint() > 0 && roster.log.len() > self.limits().bound_if_stopped {
                roster.watch(effects);
            }
        });
    }

    /// Notes what `find` says of each of the partition's members that may be slow.
    pub(crate) fn inspect(&self, partition: usize, find: impl Fn(Key, StreamId) -> Finding) {
        self.change(|roster, effects| slow_members::inspect(roster, partition as u16, self.limits(), find, effects));
    }

    /// Returns whether every member that is behind had a turn coming, and repairs that if not.
    pub(crate) fn audit(&self) -> bool {
        self.change(Roster::audit)
    }
}

impl Endpoint {
    /// Whether a member of the connection waits for room to publish, or has yet to use it.
    pub(crate) fn is_held_by_group(&self, connection: Key) -> bool {
        self.seats_of(connection).any(|(group, index)| {
            let roster = lock(&group.0.roster);
            roster.entries.get(index as usize).is_some_and(|entry| entry.connection == connection && entry.is_in_line())
        }) || self.holds_up(connection)
    }

    /// The same for its seats in rooms, and in groups that span the cluster.
    fn holds_up(&self, connection: Key) -> bool {
        self.shards().is_some_and(|shards| shards.holds_up(connection))
    }
}

impl fmt::Debug for Group {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Group").field(&self.0.name).finish()
    }
}
