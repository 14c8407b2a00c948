//! Opening streams, at once where the peer's limit allows, and otherwise in order of asking.

use super::inbox::Inbox;
use super::shared::{Halves, State};
use super::watched::{Guard, Ticket, Topic};
use super::{Connection, RecvStream, SendStream};
use crate::{ConnectionError, ConnectionRef, Direction, Micros, Turn};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};

const DIRECTIONS: [Direction; 2] = [Direction::Bidirectional, Direction::Unidirectional];

const ROLL_CALL_AFTER: Micros = 10_000;

/// A future that nobody polls would keep a stream for ever. So when streams lie unused while callers stand in line, all
/// of those are woken in order. One that then comes passes any ahead who have not. However late an executor is, it
/// polls the earlier first.
#[derive(Default)]
pub(super) struct RollCalls {
    count: u16,
    is_planned: bool,
}

impl Connection {
    /// Opens a stream on which both ends send. The peer learns of it when it is first used.
    ///
    /// It is ready at once, unless the peer's limit is reached. Then it waits in line, and a call that is cancelled
    /// gives up its place. One that is woken and not polled is passed by those behind it.
    pub async fn open_bi(&self) -> Result<(SendStream, RecvStream), ConnectionError> {
        Ok(self.both_halves(self.open(Direction::Bidirectional).await?))
    }

    /// Opens a stream on which only this end sends. Otherwise like [`Self::open_bi`].
    pub async fn open_uni(&self) -> Result<SendStream, ConnectionError> {
        Ok(self.sending_half(self.open(Direction::Unidirectional).await?))
    }

    /// [`Self::open_bi`] for hand-written futures. It gives way to those who wait in line.
    pub fn poll_open_bi(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<(SendStream, RecvStream), ConnectionError>> {
        self.poll_open(Direction::Bidirectional, context).map_ok(|halves| self.both_halves(halves))
    }

    /// [`Self::open_uni`] for hand-written futures. It gives way to those who wait in line.
    pub fn poll_open_uni(&mut self, context: &mut Context<'_>) -> Poll<Result<SendStream, ConnectionError>> {
        self.poll_open(Direction::Unidirectional, context).map_ok(|halves| self.sending_half(halves))
    }

    /// [`Self::open_bi`] without waiting: `None` means that the peer allows no more yet.
    pub fn try_open_bi(&self) -> Result<Option<(SendStream, RecvStream)>, ConnectionError> {
        Ok(self.try_open(Direction::Bidirectional)?.map(|halves| self.both_halves(halves)))
    }

    /// [`Self::open_uni`] without waiting: `None` means that the peer allows no more yet.
    pub fn try_open_uni(&self) -> Result<Option<SendStream>, ConnectionError> {
        Ok(self.try_open(Direction::Unidirectional)?.map(|halves| self.sending_half(halves)))
    }

    async fn open(&self, direction: Direction) -> Result<Halves, ConnectionError> {
        let (topic, mut place) = (Topic::open(direction), Place { connection: self, ticket: Ticket::default() });
        let mut roll_calls = 0;
        poll_fn(|context| {
            let mut state = self.state();
            if std::mem::replace(&mut roll_calls, state.roll_calls.count) != roll_calls
                && place.ticket.is_issued()
                && is_reserving(&state, direction)
            {
                state.pass_woken(topic, place.ticket);
            }
            let ahead = state.ahead_of(topic, place.ticket);
            let opened = self.open_behind(ahead, &mut state, direction);
            match opened {
                Some(_) => state.leave(topic, std::mem::take(&mut place.ticket)),
                None => state.join(topic, &mut place.ticket, context.waker()),
            }
            serve_line(&mut state, direction);
            if opened.is_none() {
                plan_roll_call(&mut state, &self.hold.connection);
            }
            opened.map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    fn poll_open(&mut self, direction: Direction, context: &Context<'_>) -> Poll<Result<Halves, ConnectionError>> {
        let (topic, mut ticket, mut state) = (Topic::poll_open(direction), self.ticket, self.state());
        let opened = self.open_behind(state.count(Topic::open(direction)), &mut state, direction);
        match opened {
            Some(_) => state.leave(topic, ticket),
            None => state.join(topic, &mut ticket, context.waker()),
        }
        serve_line(&mut state, direction);
        drop(state);
        self.ticket = ticket;
        opened.map_or(Poll::Pending, Poll::Ready)
    }

    fn try_open(&self, direction: Direction) -> Result<Option<Halves>, ConnectionError> {
        let mut state = self.state();
        let opened = self.open_behind(state.count(Topic::open(direction)), &mut state, direction);
        if opened.is_none() {
            // Some peers raise their limit only when asked. Nothing may stay behind, since the caller may not return.
            state.opener.iter_mut().for_each(|opener| opener.ask_once(direction));
        }
        serve_line(&mut state, direction);
        opened.transpose()
    }

    /// Opens a stream if one is left after those for the callers that are `ahead`.
    fn open_behind(
        &self,
        ahead: usize,
        state: &mut State,
        direction: Direction,
    ) -> Option<Result<Halves, ConnectionError>> {
        if let Some(error) = state.close_reason() {
            return Some(Err(error));
        }
        let writer = state.opener.as_mut().filter(|opener| opener.available(direction) > ahead)?.open(direction)?;
        let is_bidirectional = direction == Direction::Bidirectional;
        let inbox = is_bidirectional.then(|| Arc::new(Inbox::new(self.hold.established().stream_window)));
        state.opened.extend(inbox.clone());
        self.hold.carried().inspect(|carried| carried.on_opened(writer.id(), true));
        Some(Ok(Halves { id: writer.id(), writer: Ok(writer), inbox }))
    }
}

/// Wakes as many callers as there are streams for, and tells the connection whether any are left waiting.
fn serve_line(state: &mut Guard<'_, State>, direction: Direction) {
    let (line, pollers) = (Topic::open(direction), Topic::poll_open(direction));
    let (in_line, is_polled) = (state.count(line), state.count(pollers) > 0);
    let Some(opener) = &mut state.opener else { return };
    opener.set_wanted(direction, in_line > 0 || is_polled);
    let available = opener.available(direction);
    state.wake_first(line, available);
    if available > in_line {
        state.wake(pollers);
    }
}

pub(super) fn serve_lines(state: &mut Guard<'_, State>) {
    DIRECTIONS.into_iter().for_each(|direction| serve_line(state, direction));
}

pub(super) fn on_more_streams(state: &mut Guard<'_, State>, turn: &Turn<'_>) {
    serve_lines(state);
    plan_roll_call(state, &turn.handle());
}

fn is_reserving(state: &Guard<'_, State>, direction: Direction) -> bool {
    state.count(Topic::open(direction)) > 0 && state.opener.as_ref().is_some_and(|it| it.available(direction) > 0)
}

fn plan_roll_call(state: &mut Guard<'_, State>, connection: &ConnectionRef) {
    if !state.roll_calls.is_planned && DIRECTIONS.into_iter().any(|direction| is_reserving(state, direction)) {
        state.roll_calls.is_planned = true;
        _ = connection.run(|turn| turn.set_timer(Some(turn.now() + ROLL_CALL_AFTER)));
    }
}

pub(super) fn call_roll(state: &mut Guard<'_, State>) {
    state.roll_calls = RollCalls { count: state.roll_calls.count.wrapping_add(1), is_planned: false };
    for direction in DIRECTIONS {
        if is_reserving(state, direction) {
            state.wake(Topic::open(direction));
        }
    }
}

/// A caller's place in line. Dropping it leaves nothing behind.
struct Place<'a> {
    connection: &'a Connection,
    ticket: Ticket,
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.connection.stop_waiting(self.ticket);
    }
}
