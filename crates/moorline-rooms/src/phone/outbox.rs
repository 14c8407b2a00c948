//! A member's own messages, from `publish` until their fates.

use super::Ticket;
use super::inbox::OVERHEAD;
use bytes::Bytes;
use moorline_core::Instant;
use std::collections::VecDeque;

#[derive(Debug)]
pub(super) struct Held {
    pub ticket: Ticket,
    pub message: Bytes,
    pub expires: Instant,
    /// When it was first sent.
    pub sent_at: Instant,
}

/// In the order of their tickets. Those that were sent come first, and may be in the log.
#[derive(Debug, Default)]
pub(super) struct Outbox {
    held: VecDeque<Held>,
    sent: usize,
    /// How many of the sent ones an ASK on this stream covers.
    asked: usize,
    size: usize,
    next_ticket: Ticket,
}

impl Outbox {
    pub fn push(&mut self, message: Bytes, expires: Instant) -> Ticket {
        let ticket = self.next_ticket;
        (self.next_ticket, self.size) = (ticket + 1, self.size + OVERHEAD + message.len());
        self.held.push_back(Held { ticket, message, expires, sent_at: Instant::NEVER });
        ticket
    }

    /// Whether it can take a message of `len` bytes and stay within `max`. An empty one takes any.
    pub fn has_room(&self, len: usize, max: usize) -> bool {
        self.held.is_empty() || self.size + OVERHEAD + len <= max
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn next_ticket(&self) -> Ticket {
        self.next_ticket
    }

    pub fn oldest_ticket(&self) -> Option<Ticket> {
        self.held.front().map(|held| held.ticket)
    }

    pub fn sent(&self) -> usize {
        self.sent
    }

    /// When the first of those that were sent expires.
    pub fn sent_expires(&self) -> Instant {
        self.held.range(..self.sent).map(|held| held.expires).min().unwrap_or(Instant::NEVER)
    }

    pub fn has_unsent(&self) -> bool {
        self.sent < self.held.len()
    }

    /// The oldest unsent message, which counts as sent from now on.
    pub fn send(&mut self, now: Instant) -> Option<&Held> {
        let held = self.held.get_mut(self.sent)?;
        (self.sent, held.sent_at) = (self.sent + 1, held.sent_at.min(now));
        Some(held)
    }

    /// Only the oldest `in_log` are in the log, so the rest count as unsent again.
    pub fn rewind(&mut self, in_log: usize) {
        (self.sent, self.asked) = (in_log, 0);
    }

    pub fn take_sent(&mut self) -> Option<Held> {
        (self.sent, self.asked) = (self.sent.checked_sub(1)?, self.asked.saturating_sub(1));
        self.take(0)
    }

    /// The oldest unsent message, if its lifetime has passed.
    pub fn take_expired(&mut self, now: Instant) -> Option<Held> {
        self.held.get(self.sent).filter(|held| held.expires <= now)?;
        self.take(self.sent)
    }

    /// Every unsent message whose lifetime has passed.
    pub fn take_all_expired(&mut self, now: Instant) -> Vec<Held> {
        let mut unsent = Vec::from(self.held.split_off(self.sent));
        let expired = Vec::from_iter(unsent.extract_if(.., |held| held.expires <= now));
        self.held.extend(unsent);
        self.size -= expired.iter().map(|held| OVERHEAD + held.message.len()).sum::<usize>();
        expired
    }

    fn take(&mut self, at: usize) -> Option<Held> {
        self.held.remove(at).inspect(|held| self.size -= OVERHEAD + held.message.len())
    }

    /// The oldest message that was sent, and that no ASK covers.
    pub fn unasked(&self) -> Option<&Held> {
        self.held.get(self.asked).filter(|_| self.asked < self.sent)
    }

    pub fn on_asked(&mut self) {
        self.asked = self.sent;
    }

    pub fn awaits_verdict(&self) -> bool {
        self.asked > 0
    }
}
