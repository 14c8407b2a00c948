//! What the applications said and heard. It is all that the checker sees.

use bytes::Bytes;
use moorline_core::Instant;
use moorline_rooms::{Event, Undelivered};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// Names a message: its sender's [`Stay`], and its ticket there.
pub type MessageId = (usize, usize);

/// What the server's application is to do with a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Judgement {
    /// Pass it.
    Pass,
    /// Turn its filling to capitals.
    Rewrite,
    /// Refuse it.
    Refuse,
    /// Toss a coin, so that two gateways may differ.
    Toss,
}

impl Judgement {
    const ALL: [Self; 4] = [Self::Pass, Self::Rewrite, Self::Refuse, Self::Toss];

    pub(super) fn of(message: &[u8]) -> Self {
        Self::ALL[usize::from(message[0])]
    }
}

const HEADER_LEN: usize = 7;

/// A message that a room took.
#[derive(Clone, Debug)]
pub struct Said {
    /// When.
    pub at: Instant,
    /// Its length, which is 7 at least.
    pub len: usize,
    /// What it asks of the server.
    pub judgement: Judgement,
    /// If it is brief.
    pub lifetime: Option<Duration>,
}

impl Said {
    pub(super) fn bytes(&self, (stay, ticket): MessageId) -> Vec<u8> {
        let mut bytes = vec![self.judgement as u8];
        bytes.extend((stay as u16).to_be_bytes().into_iter().chain((ticket as u32).to_be_bytes()));
        bytes.extend((HEADER_LEN..self.len).map(|at| b'a' + ((at + ticket) % 26) as u8));
        bytes
    }

    pub(super) fn rewritten(message: &[u8]) -> Vec<u8> {
        [&message[..HEADER_LEN], &message[HEADER_LEN..].to_ascii_uppercase()].concat()
    }

    /// The message that these bytes say they are.
    pub fn id(message: &[u8]) -> Option<MessageId> {
        let &[_, stay @ .., a, b, c, d] = message.first_chunk::<HEADER_LEN>()?;
        Some((u16::from_be_bytes(stay).into(), u32::from_be_bytes([a, b, c, d]) as usize))
    }
}

/// One `Room` handle, from its join to its end.
#[derive(Debug)]
pub struct Stay {
    /// The index of its phone.
    pub phone: usize,
    /// Its player's name.
    pub player: Bytes,
    /// Its room's number.
    pub room: u64,
    /// When it asked to join.
    pub began: Instant,
    /// Whether it asked for any of the past.
    pub is_late: bool,
    /// If it asked to hear from another's position: the last message that that one had heard, and no earlier.
    pub follows: Option<MessageId>,
    /// By ticket.
    pub said: Vec<Said>,
    /// Each with when the application took it.
    pub events: Vec<(Instant, Event)>,
    /// When it asked to leave.
    pub left: Option<Instant>,
    /// The application takes no events until then.
    pub naps_until: Instant,
}

impl Stay {
    /// Whether it has had its last event.
    pub fn has_ended(&self) -> bool {
        matches!(self.events.last(), Some((_, Event::Ended(_))))
    }
}

/// A request, which is its index here.
#[derive(Debug, Default)]
pub struct Asked {
    /// The ID under which each of its tries ran.
    pub runs: Vec<(Bytes, u64, u64)>,
    /// What the phone got.
    pub outcome: Option<Result<Bytes, String>>,
}

/// The applications' diaries.
#[derive(Debug, Default)]
pub struct Record {
    /// In the order of their joins.
    pub stays: Vec<Stay>,
    /// In the order of their asking.
    pub requests: Vec<Asked>,
    /// By phone: what its `close` gave.
    pub closes: BTreeMap<usize, Result<(), Undelivered>>,
    /// By phone: how many raw streams came back whole.
    pub echoes: BTreeMap<usize, u64>,
    /// How many came back wrong.
    pub wrong_echoes: u64,
    /// When every copy of some room's log may have ended.
    pub log_losses: Vec<Instant>,
    /// The rooms and players that the server has kicked or denied.
    pub banned: Vec<(u64, Bytes)>,
    /// The players that have had a second session.
    pub doubled: Vec<Bytes>,
    /// How often each rare event was reached.
    pub reached: BTreeMap<&'static str, u64>,
}

impl Record {
    pub(super) fn reach(&mut self, event: &'static str) {
        *self.reached.entry(event).or_default() += 1;
    }
}

/// The [`Record`], from any task.
#[derive(Clone, Default)]
pub struct Journal(Arc<Mutex<Record>>);

impl Journal {
    /// Locks it.
    pub fn open(&self) -> MutexGuard<'_, Record> {
        self.0.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }
}
