//! Making the peer wait for memory, so that no stream has to end for it (P5).
//!
//! Connection credit does that. But the budget cannot back the credit of every idle phone, nor what a predecessor gave. So
//! once it is spent, a packet that would take more is refused: it is not acknowledged, and the peer sends its data again.

use super::{Connection, Context};
use crate::cpu::usual::rare;
use crate::memory::budget::{FLOOR, Need};
use crate::memory::loans::Kept;
use crate::memory::windows::first_window;
use crate::wire::{Frame, Reader};
use crate::{MILLISECOND, Micros, SECOND};

/// A peer whose packets are all refused must not take us for dead, or back off for long.
const REFUSAL_TOLD_EVERY: Micros = SECOND / 2;
/// A window grows if half of it lasts no longer than this, or than two round trips. It covers a wait for a turn.
const QUICK_MIN: Micros = 100 * MILLISECOND;

impl Connection {
    /// Returns it.
    pub(super) fn give_first_credit(&mut self, cx: &mut Context) -> u64 {
        let credit = self.streams.credit().begin_with(first_window(&cx.level));
        // The other partitions may be as busy until the next count.
        cx.level.connections += cx.level.partitions;
        credit
    }

    /// Follows each packet, and each use of the connection.
    #[inline(always)]
    pub(super) fn review_credit(&mut self, cx: &mut Context) {
        if rare!(self.streams.credit().needs_review()) {
            self.renew_credit(cx);
        }
    }

    /// What it holds and the most that it may, if memory is short. A close keeps nothing more.
    fn account(&mut self, cx: &mut Context) -> Option<(Kept, u64)> {
        if cx.windows_may_grow || !self.is_open() {
            cx.loans.forget(self.key.slot);
            self.streams.credit().watch(false);
            return None;
        }
        let kept = self.streams.kept_for_application();
        let most = cx.loans.review(self.key, kept, self.streams.credit().left(), cx.now, &cx.level);
        self.streams.credit().watch(most.is_some());
        Some((kept, most.unwrap_or(cx.level.allowance())))
    }

    #[cold]
    fn renew_credit(&mut self, cx: &mut Context) {
        let (account, quick) = (self.account(cx), QUICK_MIN.max(2 * self.recovery.rtt.smoothed()));
        let credit = self.streams.credit();
        let most = account.map_or(u64::MAX, |(kept, most)| most.saturating_sub(kept.unread));
        credit.renew(most, |windows| cx.windows.renew(self.key.slot, windows, quick, cx.now, &cx.level));
        if let Some((kept, most)) = account {
            if kept.all + u64::from(self.config.datagram_size_max) <= most {
                credit.end_refusal();
            }
            cx.loans.set_waiting(self.key.slot, credit.awaits_memory().then_some(kept), cx.now, &cx.level);
        }
    }

    /// Whether a packet's data must wait for memory. Its other frames count, since they may free some.
    #[inline(always)]
    pub(super) fn refuses(&mut self, cx: &mut Context, frames: &[u8]) -> bool {
        rare!(!cx.windows_may_grow) && self.held() > FLOOR && self.refuses_holder(cx, frames)
    }

    #[cold]
    fn refuses_holder(&mut self, cx: &mut Context, frames: &[u8]) -> bool {
        let (mut reader, mut len, mut growth) = (Reader::new(frames), 0, 0);
        while let Ok(frame) = Frame::parse(&mut reader) {
            if let Frame::Stream { stream, offset, data, .. } = frame
                && !self.control_streams().contains(&stream)
            {
                len += data.len() as u64;
                growth += self.streams.growth_for(stream, offset, data);
            }
        }
        if growth <= cx.level.room(Need::Other) || self.account(cx).is_none_or(|(kept, most)| kept.all + len <= most) {
            cx.level.held += growth * cx.level.partitions;
            return false;
        }
        let is_told = cx.now - self.space.sent.last_eliciting.min(cx.now) >= REFUSAL_TOLD_EVERY;
        self.streams.credit().on_refusal(is_told);
        self.tap.iter_mut().for_each(|tap| tap.on_refusal());
        true
    }
}
