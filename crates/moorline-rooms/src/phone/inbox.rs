//! Events that wait for the application.

use super::Event;
use crate::Position;
use std::collections::VecDeque;

/// What an event, a name in it or a held message counts beside its bytes, so that empty ones are bounded too.
pub(super) const OVERHEAD: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Inbox {
    /// Each with the member's position after it.
    events: VecDeque<(Event, Option<Position>)>,
    size: usize,
    /// The position after the last event that was taken.
    position: Option<Position>,
}

impl Inbox {
    pub fn push(&mut self, event: Event, position: Option<Position>) {
        // A path that flaps must not fill the inbox of an application that is not reading.
        if event == Event::Away && self.events.pop_back_if(|last| last.0 == Event::Back).is_some() {
            self.size -= OVERHEAD;
            return;
        }
        self.size += size_of(&event);
        self.events.push_back((event, position));
    }

    pub fn pop(&mut self) -> Option<Event> {
        let (event, position) = self.events.pop_front()?;
        (self.size, self.position) = (self.size - size_of(&event), position);
        Some(event)
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn position(&self) -> Option<Position> {
        self.position
    }
}

fn size_of(event: &Event) -> usize {
    OVERHEAD
        + match event {
            Event::Entered { players } | Event::Gap { players, .. } => {
                players.iter().map(|name| OVERHEAD + name.len()).sum()
            }
            Event::Message { from, message } => from.len() + message.len(),
            Event::Joined(bytes) | Event::Left(bytes) | Event::Fate { message: bytes, .. } => bytes.len(),
            Event::Stale | Event::Away | Event::Back | Event::Ended(_) => 0,
        }
}
