//! The only ways to change a stream. Each files the stream, and adjusts the connection's totals, from what it finds
//! afterwards (Rule 2). A change to one half is lent only that half, and so spares the other's accounts.

use super::admission::CREDIT_KEPT_BACK_MAX;
use super::receive::ReceiveHalf;
use super::send::{SendHalf, Size};
use super::stream::{Stream, Totals};
use super::table::Interest;
use super::{SMALL_WRITE_MAX, Streams};
use crate::StreamId;

/// What a sending half counted for before a change.
struct SendAccount {
    totals: Totals,
    sent: u64,
    accepted: u64,
    is_waiting: bool,
}

impl SendAccount {
    #[inline(always)]
    fn of(send: &SendHalf) -> Self {
        Self { totals: send.totals(), sent: send.sent(), accepted: send.accepted(), is_waiting: send.is_waiting() }
    }
}

/// The same for a receiving half.
struct ReceiveAccount {
    held: u64,
    outstanding: u64,
    highest: u64,
}

impl ReceiveAccount {
    #[inline(always)]
    fn of(receive: &ReceiveHalf) -> Self {
        Self { held: receive.footprint(), outstanding: receive.outstanding(), highest: receive.highest() }
    }
}

impl Streams {
    /// Returns `None` if the stream is not open.
    pub(super) fn update<R>(&mut self, id: StreamId, change: impl FnOnce(&mut Stream) -> R) -> Option<R> {
        let position = self.fetch(id)?;
        Some(self.update_at(position, change))
    }

    #[inline]
    pub(super) fn update_at<R>(&mut self, position: usize, change: impl FnOnce(&mut Stream) -> R) -> R {
        let stream = self.lend(position);
        let (send, receive) = (SendAccount::of(&stream.send), ReceiveAccount::of(&stream.receive));
        let result = change(stream);
        self.account_both(position, send, receive);
        result
    }

    /// A call, since most changes that may touch both halves are rare.
    #[inline(never)]
    fn account_both(&mut self, position: usize, send: SendAccount, receive: ReceiveAccount) {
        self.account_receive(position, receive);
        self.account_send(position, send);
        self.file(position);
    }

    #[inline(always)]
    pub(super) fn update_send<R>(&mut self, position: usize, change: impl FnOnce(&mut SendHalf) -> R) -> R {
        let send = &mut self.lend(position).send;
        let before = SendAccount::of(send);
        let result = change(send);
        self.account_send(position, before);
        self.file(position);
        result
    }

    #[inline(always)]
    pub(super) fn update_receive<R>(&mut self, position: usize, change: impl FnOnce(&mut ReceiveHalf) -> R) -> R {
        let now_ms = self.growth.now_ms;
        let stream = self.lend(position);
        if !stream.send.is_waiting() {
            stream.waiting_since = now_ms;
        }
        let before = ReceiveAccount::of(&stream.receive);
        let result = change(&mut stream.receive);
        self.account_receive(position, before);
        self.file(position);
        result
    }

    #[inline(always)]
    fn lend(&mut self, position: usize) -> &mut Stream {
        if self.recent[0] != position as u32 {
            self.recent = [position as u32, self.recent[0]];
        }
        self.table.stream_mut(position)
    }

    #[inline(always)]
    fn account_send(&mut self, position: usize, before: SendAccount) {
        let streams = self.table.streams().len();
        let is_contended = self.priorities.is_contended() || self.table.any(Interest::Admission);
        let turn = if is_contended { self.account_turn(position, &before) } else { None };
        let Stream { id, send, receive, waiting_since, .. } = self.table.stream_mut(position);
        if !before.is_waiting || send.sent() > before.sent {
            *waiting_since = self.growth.now_ms;
        }
        if send.accepted() > before.accepted {
            let len = send.accepted() - before.accepted;
            if before.accepted == 0 && id.initiator() == self.side {
                // The credit rides with our request. Credit cannot be taken back, so many streams share one window's worth.
                let share = self.growth.window_max / streams as u32;
                receive.start_from(self.learned_window.min(share), self.growth.now_ms);
            }
            // A turn in the messages' room was given none behind the retransmissions.
            let outranks_repairs =
                self.totals.lost > 0 && (send.priority() > self.priorities.lowest() || turn == Some(Size::Message));
            // A small piece of bulk data is no message. Many streams' pieces would pass by more than a small window.
            let is_piece = turn == Some(Size::Bulk) || send.feed_waits == Some(Size::Bulk);
            let is_message = !is_piece && send.unsent() + send.backlog() <= SMALL_WRITE_MAX;
            let may_pass = outranks_repairs || is_message;
            self.send_queue.push(*id, len as usize, may_pass, self.totals.lost > 0);
            self.priorities.on_accepted(*id, send.priority(), len, self.growth.now_ms);
        } else if send.accepted() < before.accepted {
            self.send_queue.withdraw(*id);
            self.allowance.refund(before.accepted - send.accepted());
        }
        self.sent += send.sent() - before.sent;
        self.totals.replace(before.totals, send.totals());
    }

    /// Returns what the stream has a turn for, if anything.
    #[inline(never)]
    fn account_turn(&mut self, position: usize, before: &SendAccount) -> Option<Size> {
        let Stream { id, send, .. } = &self.table.streams()[position];
        if self.priorities.stuck().is_some_and(|stuck| stuck.has_moved(*id, send)) {
            self.priorities.end_stuck();
        }
        self.priorities.set_late(*id, send.priority(), send.is_catching_up());
        let accepted = send.accepted().saturating_sub(before.accepted);
        let turn = self.priorities.on_change(*id, accepted, send.waiting_size().is_some(), self.growth.now_ms);
        let mut others = self.table.filed_under(Interest::Admission, 0).filter(|&other| other != position);
        // In a connection window of a few packets, what may pass the line would take many round trips.
        let passed = accepted * (CREDIT_KEPT_BACK_MAX / u64::from(self.credit_kept_back).max(1)).min(4);
        if accepted > 0 && turn != Some(Size::Bulk) && others.next().is_some() {
            // An eighth is too little for a long line of streams that were passed until their messages became bulk.
            let weight = (self.rivals_passed_by(send.priority()) / 4).clamp(1, 7);
            self.priorities.on_line_passed((accepted * weight).max(passed));
        } else if accepted > 0
            && send.priority() > self.priorities.lowest()
            && others.any(|other| self.table.streams()[other].send.priority() < send.priority())
        {
            // A claim can keep the lower streams from their one turn in eight. If they have that, this seldom adds up.
            self.priorities.on_line_passed(passed / 2);
        }
        turn
    }

    #[inline(always)]
    fn account_receive(&mut self, position: usize, before: ReceiveAccount) {
        let receive = &mut self.table.stream_mut(position).receive;
        receive.return_credit(self.growth, &mut self.learned_window);
        self.credit.update(receive.highest() - before.highest, before.outstanding, receive.outstanding());
        self.totals.held = self.totals.held + receive.footprint() - before.held;
    }

    #[inline(always)]
    fn file(&mut self, position: usize) {
        self.table.file(position, self.table.streams()[position].interests());
    }
}
