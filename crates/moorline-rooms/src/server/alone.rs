//! The application's part of a server that has only rooms.

use super::LoggedIn;
use crate::wire::{CODE_AGAIN, CODE_BROKEN};
use moorline::{Handler, Service, StreamId, Turn};
use std::any::Any;
use std::time::Duration;

pub(super) const LOGIN_WITHIN: Duration = Duration::from_secs(10);

pub(super) struct Alone;

impl Service for Alone {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        turn.set_timer(Some(turn.now() + LOGIN_WITHIN));
        Box::new(Self)
    }

    fn restore(&self, _: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        saved.is_empty().then(|| Box::new(Self) as _)
    }
}

impl Handler for Alone {
    /// To stop only the stream would not do: one that has arrived whole would count as delivered.
    fn on_data(&mut self, turn: &mut Turn<'_>, _: StreamId, _: &[u8], _: bool) -> usize {
        turn.abort(CODE_BROKEN, "this server has only rooms, and a stream did not begin with their mark");
        0
    }

    fn on_message(&mut self, turn: &mut Turn<'_>, message: Box<dyn Any + Send>) {
        if message.is::<LoggedIn>() {
            turn.set_timer(None);
        }
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        turn.abort(CODE_AGAIN, "no login has passed in time");
    }

    fn changes_between_turns(&self) -> bool {
        false
    }

    fn save(&self, _: &mut Vec<u8>) -> bool {
        true
    }
}
