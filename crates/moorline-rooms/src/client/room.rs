//! A member's handle.

use super::Clock;
use super::waiters::{Waiters, lock, wait};
use crate::phone::{Event, Member, PublishError, RoomConfig, Ticket};
use crate::{Position, Start};
use bytes::Bytes;
use std::any::Any;
use std::fmt;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

/// A member, between its application's handle and whatever drives it.
pub(crate) struct Slot {
    clock: Clock,
    state: Mutex<State>,
}

struct State {
    member: Member,
    driver: Option<Waker>,
    readers: Waiters,
    /// Those who wait for fates, or for room in the outbox or the inbox.
    writers: Waiters,
}

impl Slot {
    pub fn new(room: u64, start: Start, config: &RoomConfig, clock: Clock) -> Arc<Self> {
        let (member, readers, writers) = (Member::new(room, start, *config), Waiters::default(), Waiters::default());
        Arc::new(Self { clock, state: Mutex::new(State { member, driver: None, readers, writers }) })
    }

    /// `driver` is woken whenever the application has published, left, or made room for more events.
    pub fn set_driver(&self, driver: Option<Waker>) {
        lock(&self.state).driver = driver;
    }

    /// The driver's way in. It wakes the application's tasks afterwards, so hold no lock that they may take.
    pub fn drive<R>(&self, work: impl FnOnce(&mut Member) -> R) -> R {
        let mut state = lock(&self.state);
        let outcome = work(&mut state.member);
        let waiters = state.member.has_event().then(|| state.take_waiters());
        drop(state);
        waiters.into_iter().flatten().for_each(Waiters::wake);
        outcome
    }

    /// For a caller that holds a lock. It must [drive](Self::drive) the member once it has let that go.
    pub fn change_quietly<R>(&self, work: impl FnOnce(&mut Member) -> R) -> R {
        work(&mut lock(&self.state).member)
    }

    /// Looks at the member, and wakes nobody.
    pub fn read<R>(&self, read: impl FnOnce(&Member) -> R) -> R {
        read(&lock(&self.state).member)
    }

    /// The application's way in, for what gives the driver work.
    pub fn command<R>(&self, work: impl FnOnce(&mut Member) -> R) -> R {
        let mut state = lock(&self.state);
        let (outcome, driver) = (work(&mut state.member), state.driver.clone());
        // A command can expire messages.
        let waiters = state.member.has_event().then(|| state.take_waiters());
        drop(state);
        waiters.into_iter().flatten().for_each(Waiters::wake);
        driver.into_iter().for_each(Waker::wake);
        outcome
    }

    fn poll_next(&self, waker: Option<&Waker>) -> Poll<Option<Event>> {
        let mut state = lock(&self.state);
        let was_reading = state.member.is_reading();
        let Some(event) = state.member.next_event() else {
            if state.member.ended().is_some() {
                return Poll::Ready(None);
            }
            waker.into_iter().for_each(|waker| state.readers.add(waker));
            return Poll::Pending;
        };
        if !was_reading && state.member.is_reading() {
            let (driver, writers) = (state.driver.clone(), std::mem::take(&mut state.writers));
            drop(state);
            driver.into_iter().for_each(Waker::wake);
            writers.wake();
        }
        Poll::Ready(Some(event))
    }

    async fn wait_as_writer<R>(&self, mut check: impl FnMut(&Member) -> Option<R>) -> R {
        wait(&self.state, |state| &mut state.writers, |state| check(&state.member)).await
    }

    async fn next(&self) -> Option<Event> {
        let has_news = |state: &State| (state.member.has_event() || state.member.ended().is_some()).then_some(());
        loop {
            match self.poll_next(None) {
                Poll::Ready(event) => return event,
                Poll::Pending => wait(&self.state, |state| &mut state.readers, has_news).await,
            }
        }
    }
}

impl State {
    fn take_waiters(&mut self) -> [Waiters; 2] {
        [std::mem::take(&mut self.readers), std::mem::take(&mut self.writers)]
    }
}

/// A member's place in a room, which outlives connections.
///
/// Clones share it, and each event goes to one of them. Dropping the last one [leaves](Self::leave). Every `async` method is
/// cancel-safe, and needs no particular runtime.
#[derive(Clone)]
pub struct Room(Arc<Hold>);

struct Hold {
    slot: Arc<Slot>,
    /// What drives the member, which must last as long.
    _owner: Arc<dyn Any + Send + Sync>,
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.slot.command(Member::leave);
    }
}

impl Room {
    pub(crate) fn new(slot: Arc<Slot>, owner: Arc<dyn Any + Send + Sync>) -> Self {
        Self(Arc::new(Hold { slot, _owner: owner }))
    }

    /// The room's number.
    pub fn number(&self) -> u64 {
        self.0.slot.read(Member::room)
    }

    /// Takes a message for the other members, without waiting, also while no gateway can be reached. `Ok` promises an
    /// [`Event::Fate`], and not yet delivery.
    pub fn publish(&self, message: impl Into<Bytes>) -> Result<Ticket, PublishError> {
        let message = message.into();
        self.0.slot.command(|member| member.publish(message))
    }

    /// [`Self::publish`] for a message that is neither sent nor replayed once `lifetime` has passed.
    pub fn publish_brief(&self, message: impl Into<Bytes>, lifetime: Duration) -> Result<Ticket, PublishError> {
        let (now, message) = ((self.0.slot.clock)(), message.into());
        self.0.slot.command(|member| member.publish_brief(now, message, lifetime))
    }

    /// [`Self::publish`], but it waits in place of [`PublishError::Full`]. Events must be read meanwhile.
    pub async fn publish_or_wait(&self, message: impl Into<Bytes>) -> Result<Ticket, PublishError> {
        let message = message.into();
        loop {
            match self.publish(message.clone()) {
                Err(PublishError::Full) => self.hurry(),
                outcome => return outcome,
            }
            let has_room = |member: &Member| member.check_publish(message.len()) != Err(PublishError::Full);
            self.0.slot.wait_as_writer(|member| has_room(member).then_some(())).await;
        }
    }

    /// Asks for the fates of all messages so far, without [`RoomConfig::confirm_within`]. Call it when a player waits to see
    /// "sent", and before the app is suspended.
    pub fn hurry(&self) {
        self.0.slot.command(Member::hurry);
    }

    /// [Hurries](Self::hurry), and waits until each message so far has its fate among the events.
    pub async fn decided(&self) {
        let ticket = self.0.slot.command(Member::hurry);
        self.0.slot.wait_as_writer(|member| member.has_decided_until(ticket).then_some(())).await;
    }

    /// Leaves after all that was published. [`Event::Ended`] follows their fates.
    pub fn leave(&self) {
        self.0.slot.command(Member::leave);
    }

    /// The next event, or `None` after [`Event::Ended`].
    pub async fn next(&self) -> Option<Event> {
        self.0.slot.next().await
    }

    /// [`Self::next`] for hand-written futures.
    pub fn poll_next(&self, context: &mut Context<'_>) -> Poll<Option<Event>> {
        self.0.slot.poll_next(Some(context.waker()))
    }

    /// The next event if there is one, for a game loop.
    pub fn try_next(&self) -> Option<Event> {
        if let Poll::Ready(event) = self.0.slot.poll_next(None) { event } else { None }
    }

    /// The place in the room's order after the last event that was taken. Store it with a snapshot of the game, and a late
    /// joiner can begin [there](Start::At). `None` before [`Event::Entered`].
    pub fn position(&self) -> Option<Position> {
        self.0.slot.read(Member::position)
    }
}

impl fmt::Debug for Room {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Room").field("number", &self.number()).finish_non_exhaustive()
    }
}
