//! A gateway's use of one shard: one queue going out and one cursor coming in, however many rooms it has there.

use crate::lease::Lease;
use crate::shard::Context;
use crate::tape::Tape;
use crate::wire::{self, Frame, Item, Record};
use crate::{End, Event, Micros, Own, Room, RoomId, Row};
use serde_bytes::Bytes;
use std::collections::VecDeque;

/// Publishers should wait while a queue holds this much: two seconds of a full gateway's traffic, or a long message.
const QUEUE_FULL: usize = 256 << 10;

/// Followers apply 16 KiB at a time. A cursor that is told well before then spares them writing most of its feed.
const TOLD_EVERY: usize = 1 << 10;

#[derive(Default)]
pub(crate) struct Tap {
    /// Records, until their answers come back in the feed.
    queue: Tape,
    tokens: VecDeque<u64>,
    answered: u64,
    /// When the queue last got an answer, or ceased to be empty.
    pub waiting_since: Option<Micros>,
    /// How much of the queue the leader has been sent, or `None` if it must be asked for the feed first.
    sent: Option<u64>,
    /// No leader of this log has been sent the queue beyond this.
    ever_sent: u64,
    lease: Lease,
    attempt: u32,
    /// The beginning of an item that comes in pieces.
    partial: Tape,
    cursor: u64,
    /// How much it has had of its feed since it last told its cursor.
    bytes_untold: usize,
}

impl Tap {
    pub fn push(&mut self, room: RoomId, token: u64, command: &[u8]) {
        wire::put(&Record { room, command: Bytes::new(command) }, self.queue.writer());
        self.tokens.push_back(token);
    }

    pub fn unanswered(&self) -> usize {
        self.tokens.len()
    }

    pub fn has_room(&self) -> bool {
        self.queue.len() < QUEUE_FULL
    }

    fn is_used(&self) -> bool {
        self.queue.end() > 0
    }

    /// The one repair, for a new row and a new link alike.
    pub fn detach(&mut self) {
        self.sent = None;
        self.lease.give_up_asking();
        self.attempt = self.attempt.wrapping_add(1);
        self.partial.forget(self.partial.len());
    }

    /// Says whether more could go at once.
    pub fn send<R: Room>(&mut self, row: &Row, cx: &mut Context<R>) -> bool {
        if !self.tokens.is_empty() {
            self.waiting_since.get_or_insert(cx.now);
        }
        if self.bytes_untold >= TOLD_EVERY {
            self.tell_cursor(row, cx);
        }
        let (Some(leader), Some(source), true) = (row.leader(), cx.roster.own(), self.is_used()) else { return false };
        self.lease.extend(cx.roster.leased_until);
        let is_alone = *row.copies == [cx.me] && row.recruit.is_none();
        let end = if is_alone { self.queue.end() } else { self.lease.cover(self.queue.end(), cx.now) };
        if self.sent >= Some(self.queue.end()) || cx.roster.has_lost(leader, row.epoch) || !cx.links.has_room(leader) {
            return false;
        }
        if self.sent.is_none() {
            cx.send(leader, &Frame::Row(row.clone()));
            cx.send(leader, &Frame::Attach { epoch: row.epoch, source, attempt: self.attempt, cursor: self.cursor });
            self.bytes_untold = 0;
        }
        if !is_alone && !self.tokens.is_empty() && self.lease.ask(self.queue.end(), cx.now) {
            cx.send(leader, &Frame::Renew { source });
        }
        let offset = self.sent.unwrap_or(0).max(self.queue.start());
        // What waits for a link that never comes must not be in doubt if the log is lost.
        let end = if cx.links.is_open(leader) { end } else { offset };
        let piece = self.queue.piece(offset);
        let bytes = Bytes::new(&piece[..piece.len().min(end.saturating_sub(offset) as usize)]);
        if !bytes.is_empty() {
            cx.send(leader, &Frame::Publish { source, offset, bytes });
        }
        let sent = offset + bytes.len() as u64;
        (self.sent, self.ever_sent) = (Some(sent), self.ever_sent.max(sent));
        sent < end
    }

    pub fn on_renewed(&mut self, attempt: u32) {
        if attempt == self.attempt {
            self.lease.on_renewed();
        }
    }

    /// Lets the copies forget what this gateway has had.
    pub fn tell_cursor<R: Room>(&mut self, row: &Row, cx: &mut Context<R>) {
        if let (Some(leader), Some(source)) = (row.leader(), cx.roster.own())
            && self.sent.is_some()
            && self.bytes_untold > 0
        {
            self.bytes_untold = 0;
            cx.send(leader, &Frame::Fed { source, cursor: self.cursor });
        }
    }

    /// `None` if the feed answers a record that was never made.
    pub fn on_feed<R: Room>(&mut self, attempt: u32, bytes: &[u8], cx: &mut Context<R>) -> Option<()> {
        if attempt != self.attempt {
            return Some(());
        }
        self.bytes_untold += bytes.len();
        if self.partial.is_empty() {
            let used = self.read_items(bytes, cx)?;
            self.partial.writer().extend_from_slice(&bytes[used..]);
        } else {
            let mut partial = std::mem::take(&mut self.partial);
            partial.writer().extend_from_slice(bytes);
            partial.forget(self.read_items(partial.all(), cx)?);
            self.partial = partial;
        }
        Some(())
    }

    fn read_items<R: Room>(&mut self, bytes: &[u8], cx: &mut Context<R>) -> Option<usize> {
        let mut rest = bytes;
        while let Some(Item { room, bytes }) = wire::take(&mut rest) {
            match room {
                Some(room) => (cx.tell)(Event::Item { room, bytes, own: None }),
                None => self.pop(cx.now, |room, own| (cx.tell)(Event::Item { room, bytes, own: Some(own) }))?,
            }
            self.cursor += 1;
        }
        Some(bytes.len() - rest.len())
    }

    /// As `on_feed`.
    pub fn on_skip<R: Room>(&mut self, attempt: u32, cursor: u64, own: u64, cx: &mut Context<R>) -> Option<()> {
        if attempt == self.attempt {
            self.cursor = Some(cursor).filter(|&cursor| cursor < wire::NUMBER_MAX)?;
            self.partial.forget(self.partial.len());
            (cx.tell)(Event::Gap { shard: cx.shard });
            while self.answered < own {
                self.pop(cx.now, |room, own| (cx.tell)(Event::Unanswered { room, own, is_logged: Some(true) }))?;
            }
        }
        Some(())
    }

    /// The log has ended. What was sent and had no answer is in doubt, unless the log was closed with an `end`.
    pub fn lose<R: Room>(&mut self, end: Option<&End>, cx: &mut Context<R>) {
        if self.is_used() {
            (cx.tell)(Event::Lost { shard: cx.shard });
        }
        let taken = end.map(|end| end.taken.iter().find(|it| Some(it.0) == cx.roster.own()).map_or(0, |it| it.1));
        while !self.tokens.is_empty() {
            let start = self.queue.start();
            let is_logged = if start < self.ever_sent { taken.map(|taken| start < taken) } else { Some(false) };
            self.pop(cx.now, |room, own| (cx.tell)(Event::Unanswered { room, own, is_logged }));
        }
        *self = Self { attempt: self.attempt, ..Self::default() };
    }

    pub fn into_commands(mut self, mut take: impl FnMut(RoomId, Own)) {
        while self.pop(0, &mut take).is_some() {}
    }

    fn pop(&mut self, now: Micros, tell: impl FnOnce(RoomId, Own)) -> Option<()> {
        let token = self.tokens.pop_front()?;
        let mut rest = self.queue.all();
        let Record { room, command } = wire::take(&mut rest).expect("each token has a record");
        tell(room, Own { token, command });
        self.queue.forget(self.queue.len() - rest.len());
        self.answered += 1;
        self.waiting_since = (!self.tokens.is_empty()).then_some(now);
        Some(())
    }

    /// Gives back the memory that it no longer needs, and counts the rest.
    pub fn shrink(&mut self) -> usize {
        let tapes = self.queue.shrink() + self.partial.shrink();
        self.tokens.shrink_to(self.queue.bytes_held() / size_of::<u64>());
        tapes + self.tokens.capacity() * size_of::<u64>()
    }
}
