//! Serves the line of waiting streams, and orders their repairs.

use super::feed::{Feed, Supplier};
use super::line::{FAIR_SHARE, FairQueue};
use super::quota::Grant;
use super::send::SendHalf;
use super::stuck::Stuck;
use super::table::{Cursor, Interest, Table};
use super::{Room, SMALL_WRITE_MAX, Stream, Streams};
use crate::cpu::usual::{cold_path, in_general};
use crate::{Instant, StreamId};

/// What became of a waiting stream's quantum.
pub(crate) enum Admitted {
    /// The handler should be told that it can write.
    Writable(StreamId),
    /// Its group should be told.
    Supplier(Supplier),
    /// Its writer on another thread was woken.
    Writer,
    /// Its backlog moved on.
    Served,
}

#[derive(Default)]
pub(super) struct Order {
    /// Only while streams wait, or lately have.
    pub line: Option<Box<FairQueue>>,
    pub stuck: Option<Box<Stuck>>,
    /// Events ignore priority.
    pub next_to_tell: Cursor,
    next_to_repair: Cursor,
    repairs: u8,
    /// No stream has a higher priority.
    pub highest: i32,
}

impl Order {
    /// The position of the stream whose lost bytes leave next. Those of one priority alternate, a packet each.
    pub fn next_to_repair(&self, table: &Table) -> Option<usize> {
        let waiting = || table.filed_under(Interest::Retransmission, self.next_to_repair.get());
        let priority_at = |position: usize| table.streams()[position].send.priority();
        // Several streams of a raised priority must not take the others' share by turns.
        if self.highest > 0
            && u64::from(self.repairs) == FAIR_SHARE - 1
            && let Some(position) = waiting().find(|&position| priority_at(position) < self.highest)
        {
            return Some(position);
        }
        let mut best = None;
        for position in waiting() {
            let priority = priority_at(position);
            if best.is_none_or(|(_, best)| priority > best) {
                best = Some((position, priority));
            }
            if priority >= self.highest || u64::from(self.repairs) == FAIR_SHARE - 1 {
                break;
            }
        }
        Some(best?.0)
    }

    /// Returns whether the streams that have nothing to repair are owed their share.
    pub fn on_repaired(&mut self, position: usize) -> bool {
        self.next_to_repair.pass(position);
        self.repairs = (self.repairs + 1) % FAIR_SHARE as u8;
        self.repairs == 0
    }
}

impl Streams {
    #[inline(always)]
    pub fn can_admit(&self, room: impl FnOnce() -> Room) -> bool {
        self.order.line.is_some() && self.table.any(Interest::Admission) && self.next_to_admit(room()).is_some()
    }

    #[inline(never)]
    fn next_to_admit(&self, room: Room) -> Option<(StreamId, u64)> {
        self.order.line.as_ref()?.next(self.ceiling(room), self.quota.taken())
    }

    /// Gives the next waiting stream its quantum. Once the connection is `closing`, only backlogs and groups move.
    pub fn admit(&mut self, room: Room, closing: bool) -> Option<Admitted> {
        let (window, pool) = self.sizes(room);
        self.order.line.as_mut()?.fit(window, pool);
        let (id, len) = self.next_to_admit(room)?;
        let position = self.position(id).expect("a stream that waits is open, and not compacted");
        if self.is_behind_repairs(&self.table.streams()[position].send) && self.order.line.as_mut()?.cancel_debt(id) {
            self.publish_grants(id);
            return Some(Admitted::Served);
        }
        self.order.line.as_mut()?.call(len, self.growth.now_ms);
        if let backlog @ 1.. = self.table.streams()[position].send.backlog() {
            let taken = self.take(position, backlog, room);
            self.update_send(position, |send| send.accept(taken));
            return Some(Admitted::Served);
        }
        self.update_send(position, |send| send.feed_waits = None);
        self.publish(Some(room).filter(|_| !closing));
        Some(self.update_send(position, |send| {
            match send.feed {
                Feed::Group | Feed::LeavingGroup => {
                    return send.take_supplier().map_or(Admitted::Served, Admitted::Supplier);
                }
                _ if closing => {}
                Feed::Handler => return Admitted::Writable(id),
                Feed::Writer => {
                    send.writer().into_iter().for_each(|writer| writer.wake());
                    return Admitted::Writer;
                }
            }
            Admitted::Served
        }))
    }

    /// Follows a change to a sending half while there is a line, or it must join one. Returns whether it had a quantum.
    #[inline(never)]
    pub(super) fn account_quantum(&mut self, position: usize, accepted: u64) -> bool {
        let Stream { id, send, .. } = &self.table.streams()[position];
        self.order.stuck.take_if(|stuck| stuck.has_moved(*id, send));
        if self.order.line.is_none() && send.waiting_size().is_none() {
            return false;
        }
        let line = self.order.line.get_or_insert_with(FairQueue::new);
        let is_quantum = line.on_change(*id, send, accepted, self.growth.now_ms);
        if line.needs_roll_call() {
            line.plan_roll_call(self.growth.now_ms);
        }
        self.publish_grants(*id);
        is_quantum
    }

    /// That stream's, and those of any that can now be compensated.
    fn publish_grants(&mut self, id: StreamId) {
        let mut changed = Some(id);
        while let Some(id) = changed {
            self.publish_grant(id);
            changed = self.order.line.as_mut().and_then(|line| line.compensate());
        }
    }

    fn publish_grant(&self, id: StreamId) {
        let Some((send, writer)) = self.get(id).and_then(|it| Some((&it.send, it.send.writer()?))) else { return };
        let has_place = self.order.line.as_ref().is_some_and(|line| line.has_place(id));
        writer.publish_grant(if has_place { self.grant(id, send) } else { Grant::PLAIN });
    }

    #[inline(always)]
    pub(super) fn grant(&self, id: StreamId, send: &SendHalf) -> Grant {
        let Some(line) = &self.order.line else { return Grant::PLAIN };
        let grant = line.grant(id, send.priority());
        let margin_max = match self.send_max_kib {
            // While memory is short, only messages go ahead of the line.
            Some(_) => 0,
            None if self.is_behind_repairs(send) => self.send_queue.passing_left().max(SMALL_WRITE_MAX) as u32,
            None => u32::MAX,
        };
        let top = if self.is_behind_repairs(send) { 0 } else { grant.top };
        Grant { top, margin: grant.margin.min(margin_max), ..grant }
    }

    /// Bytes that it accepted now could pass the retransmissions only after its earlier ones, and so would leave late (P1).
    fn is_behind_repairs(&self, send: &SendHalf) -> bool {
        self.totals.lost > 0 && send.unsent() > 0
    }

    /// Retransmissions can take the path for minutes, as when the window has collapsed or they too are lost.
    /// So now and then the stream that has waited longest passes them, with bytes that it has accepted or may now accept.
    #[cold]
    pub fn let_neglected_pass_repairs(&mut self) {
        if self.lost() <= SMALL_WRITE_MAX {
            return;
        }
        let is_owed = |send: &SendHalf| send.unsent() > 0 || send.waiting_size().is_some();
        let owed = self.table.streams().iter().filter(|it| !it.send.has_lost_data() && is_owed(&it.send));
        match owed.max_by_key(|stream| self.growth.now_ms.wrapping_sub(stream.waiting_since)) {
            Some(Stream { id, send, .. }) if send.unsent() > 0 => self.send_queue.let_pass(*id),
            Some(Stream { id, .. }) => self.order.line.iter_mut().for_each(|line| line.owe(*id, SMALL_WRITE_MAX)),
            None => {}
        }
    }

    /// When a call lapses, or the writers that wait are asked whether they still do. `near` is any time within days of now.
    #[inline(always)]
    pub fn line_deadline(&self, near: Instant) -> Instant {
        let Some(line) = &self.order.line else { return Instant::NEVER };
        cold_path();
        in_general(|| line.deadlines().map(|ms| near.nearest_with_ms(ms)).min().unwrap_or(Instant::NEVER))
    }

    pub fn on_line_deadline(&mut self) {
        let now_ms = self.growth.now_ms;
        while let Some(id) = self.order.line.as_mut().and_then(|line| line.lapse(now_ms)) {
            self.publish_grant(id);
        }
        if self.order.line.as_mut().is_some_and(|line| line.call_roll(now_ms)) {
            self.call_roll();
            self.order.line.take_if(|line| line.is_unused());
        }
    }

    /// Returns whether the line was right, and forms it anew if not.
    pub(super) fn audit_line(&mut self) -> bool {
        let is_right = self.order.line.as_ref().map_or(!self.has_waiting(), |line| line.audit(self.table.streams()));
        if !is_right {
            self.order.line = FairQueue::of(self.table.streams());
            self.table.streams().iter().for_each(|stream| self.publish_grant(stream.id));
        }
        is_right
    }

    /// Nothing says that a send was cancelled, or that a loop has stopped polling. So each writer that waits is woken,
    /// and no longer counts as waiting unless it has asked again by the next time.
    fn call_roll(&mut self) {
        for position in 0..self.table.streams().len() {
            let send = &self.table.streams()[position].send;
            match send.writer().filter(|_| send.feed == Feed::Writer && send.feed_waits.is_some()) {
                Some(writer) if writer.has_asked() => writer.wake(),
                Some(_) => self.update_send(position, |send| send.feed_waits = None),
                None => _ = self.account_quantum(position, 0),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::connection::streams::table::READS;
    use crate::connection::streams::{Growth, Post, Room, Streams};
    use crate::source::Source;
    use crate::wire::TransportParameters;
    use crate::{Direction, Side, TransportConfig};

    /// How many of 1,500 waiting downloads are read for each quantum, beside one idle stream of this priority.
    fn reads_per_quantum(priority: i32) -> u64 {
        let mut streams = Streams::new(Side::Server, &TransportConfig::default());
        streams.set_peer_limits(&TransportParameters {
            initial_max_data: 1 << 30,
            initial_max_streams_uni: 2000,
            initial_max_stream_data_uni: 1 << 30,
            ..TransportParameters::default()
        });
        streams.enter(Growth::default(), None);
        let tick = streams.open(Direction::Unidirectional).unwrap();
        streams.set_priority(tick, priority);
        let room = |free| Room { free, beyond: 0, bulk: u64::MAX, in_flight: 50_000, to_prompt: 0 };
        let post = Post { source: Source::Borrowed(&[0; 30_000]), is_counted: false };
        for _ in 0..1500 {
            let id = streams.open(Direction::Unidirectional).unwrap();
            streams.post(id, &post, room(0), u64::MAX).unwrap();
        }
        let (before, mut quanta) = (READS.get(), 0);
        while streams.admit(room(1 << 20), false).is_some() {
            quanta += 1;
        }
        assert!(quanta > 100, "only {quanta} quanta");
        (READS.get() - before) / quanta
    }

    #[test]
    fn a_quantum_among_equals_reads_few_of_them() {
        let reads = reads_per_quantum(0);
        assert!(reads < 50, "each quantum read {reads}");
    }

    #[test]
    fn a_quantum_reads_few_streams_although_one_has_another_priority() {
        let reads = reads_per_quantum(1);
        assert!(reads < 50, "each quantum read {reads}");
    }
}
