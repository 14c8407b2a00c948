//! Rule 3: which bytes are accepted, and who goes first when not all can be.

use super::allowance::Ceiling;
use super::table::Interest;
use super::{Link, SMALL_WRITE_MAX, Source, Streams};
use crate::{SendError, StreamId};
use std::sync::Arc;

/// Connection credit that bulk streams leave to messages while anything is on its way.
const CREDIT_KEPT_BACK: u64 = 4096;
/// Headers and tags are less than one byte in this many of a full packet.
const HEADER_SHARE: u64 = 16;
/// One turn in this many ignores priority, so that no stream starves.
const FAIR_TURN_EVERY: u8 = 8;

/// What the path can carry soon.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// The unused congestion window.
    pub free: u64,
    /// What may wait beyond that, and still leave when the next acknowledgements come.
    pub beyond: u64,
    /// Nothing is in flight, so no acknowledgement is coming.
    pub idle: bool,
}

/// Whose turn it is among the waiting streams.
#[derive(Default)]
pub(super) struct Rotation {
    next_by_priority: u32,
    next_in_fairness: u32,
    turns: u8,
    /// No stream has a higher priority, so a search can stop at one that has this.
    priority_max: i8,
}

/// What became of a waiting stream's turn.
pub(crate) enum Admitted {
    /// The handler should be told that it can write.
    Writable(StreamId),
    /// Its backlog moved on, or its writer on another thread was woken.
    Served,
}

impl Streams {
    fn ceiling(&self, room: Room) -> Ceiling {
        let kept_back = if room.idle && self.totals.unsent == 0 { 0 } else { CREDIT_KEPT_BACK };
        // Headers take a part of the window too. Uncounted, they would use up what is kept for messages.
        let free = room.free - room.free / HEADER_SHARE;
        let reach = |beyond: u64| self.sent + (free + beyond).saturating_sub(self.totals.lost);
        Ceiling {
            small: self.send_limit.min(reach(room.beyond)),
            bulk: self.send_limit.saturating_sub(kept_back).min(reach(room.beyond / 2)),
        }
    }

    pub(super) fn is_short_of_credit(&self) -> bool {
        self.allowance.taken() + CREDIT_KEPT_BACK >= self.send_limit
    }

    /// Takes allowance for as much of `len` more bytes as the stream at `position` may accept now.
    fn reserve(&mut self, position: usize, len: u64, room: Room) -> u64 {
        let send = &self.table.streams()[position].send;
        if send.backlog() > 0 || len == 0 {
            return 0;
        }
        let ceiling = self.ceiling(room);
        let small = len + send.accepted() - send.sent() <= SMALL_WRITE_MAX;
        self.allowance.take(len.min(send.credit()), if small { ceiling.small } else { ceiling.bulk })
    }

    fn open_position(&mut self, id: StreamId) -> Result<usize, SendError> {
        let position = self.fetch(id).ok_or(SendError::NotOpen)?;
        self.table.streams()[position].send.check_open().map(|()| position)
    }

    /// Takes what can leave soon, and returns how much that was.
    pub fn send(&mut self, id: StreamId, source: &Source<'_>, room: Room) -> Result<usize, SendError> {
        let (position, len) = (self.open_position(id)?, source.as_slice().len() as u64);
        let taken = self.reserve(position, len, room);
        self.update_at(position, |stream| {
            stream.send.write(source, taken as usize);
            stream.send.accept(taken);
            stream.send.writer_waits |= taken < len;
        });
        Ok(taken as usize)
    }

    /// Takes all of a message. Returns false, having taken nothing, if too much would then wait.
    pub fn post(&mut self, id: StreamId, source: &Source<'_>, room: Room, backlog_max: u64) -> Result<bool, SendError> {
        let (position, len) = (self.open_position(id)?, source.as_slice().len());
        let send = &self.table.streams()[position].send;
        if send.backlog() + len as u64 > backlog_max {
            return Ok(false);
        }
        let taken = self.reserve(position, len as u64, room);
        self.append(position, source, taken);
        Ok(true)
    }

    /// Takes bytes for which another thread has reserved allowance. If the stream has failed, that
    /// thread's writer has been told.
    pub fn send_reserved(&mut self, id: StreamId, source: &Source<'_>) {
        let len = source.as_slice().len() as u64;
        let mut accepted = 0;
        if let Ok(position) = self.open_position(id) {
            // Bytes that came another way may have used the credit that the writer counted on.
            let send = &self.table.streams()[position].send;
            accepted = if send.backlog() == 0 { len.min(send.credit()) } else { 0 };
            self.append(position, source, accepted);
        } else {
            self.has_discarded = true;
        }
        self.allowance.refund(len - accepted);
    }

    fn append(&mut self, position: usize, source: &Source<'_>, accepted: u64) {
        self.update_at(position, |stream| {
            stream.send.write(source, source.as_slice().len());
            stream.send.accept(accepted);
        });
    }

    pub fn await_room(&mut self, id: StreamId) {
        self.update(id, |stream| stream.send.writer_waits = stream.send.check_open().is_ok());
    }

    pub fn set_priority(&mut self, id: StreamId, priority: i8) {
        self.rotation.priority_max = self.rotation.priority_max.max(priority);
        self.update(id, |stream| stream.send.priority = priority);
    }

    pub fn attach_writer(&mut self, id: StreamId) -> Result<Arc<Link>, SendError> {
        let position = self.open_position(id)?;
        let send = &self.table.streams()[position].send;
        if send.writer().is_some() {
            return Err(SendError::NotOpen);
        }
        let (link, hold) = Link::new(self.allowance.share(), send.accepted(), send.written(), send.limit());
        self.update_at(position, |stream| stream.send.attach_writer(hold));
        Ok(link)
    }

    pub fn has_writers(&self) -> bool {
        self.allowance.is_shared()
    }

    /// Offers other threads what they may send now: nothing, if there is no `room`.
    pub fn publish(&mut self, room: Option<Room>) {
        match room {
            Some(room) => self.allowance.publish(self.ceiling(room)),
            None => self.allowance.reclaim(),
        }
    }

    pub fn can_admit(&self, room: impl FnOnce() -> Room) -> bool {
        self.table.any(Interest::Admission) && self.allowance.taken() < self.ceiling(room()).bulk
    }

    /// Gives the next waiting stream its turn. Once the connection is `closing`, only backlogs move.
    pub fn admit(&mut self, room: Room, closing: bool) -> Option<Admitted> {
        if !self.can_admit(|| room) {
            return None;
        }
        let position = self.next_to_admit()?;
        let send = &self.table.streams()[position].send;
        if send.backlog() > 0 {
            let taken = self.allowance.take(send.backlog().min(send.credit()), self.ceiling(room).bulk);
            self.update_at(position, |stream| stream.send.accept(taken));
            return Some(Admitted::Served);
        }
        self.publish(Some(room).filter(|_| !closing));
        Some(self.update_at(position, |stream| {
            stream.send.writer_waits = false;
            match stream.send.writer() {
                _ if closing => {}
                Some(writer) => writer.wake(),
                None => return Admitted::Writable(stream.id),
            }
            Admitted::Served
        }))
    }

    fn next_to_admit(&mut self) -> Option<usize> {
        let rotation = &mut self.rotation;
        rotation.turns = (rotation.turns + 1) % FAIR_TURN_EVERY;
        if rotation.turns == 0 {
            let position = self.table.filed_under(Interest::Admission, rotation.next_in_fairness as usize).next()?;
            rotation.next_in_fairness = position as u32 + 1;
            return Some(position);
        }
        let mut best: Option<(usize, i8)> = None;
        for position in self.table.filed_under(Interest::Admission, rotation.next_by_priority as usize) {
            let priority = self.table.streams()[position].send.priority;
            if best.is_none_or(|(_, best)| priority > best) {
                best = Some((position, priority));
            }
            if priority >= rotation.priority_max {
                break;
            }
        }
        rotation.next_by_priority = best?.0 as u32 + 1;
        Some(best?.0)
    }
}
