//! A raw member takes the ACK of its FIN for a receipt, so that ACK waits for the room's log.
//!
//! **The invariant: a member's FIN is acknowledged only once what it has published is logged, or behind a stop.** It also waits
//! for the reader, but only briefly for one that could publish and does not read.
//!
//! This has no timer. The peer repeats a FIN that has no ACK, and each copy is a time to look at the clock.

use super::recovery::{Receipt, Stage, Warning};
use super::{Connection, Context};
use crate::{MILLISECOND, Micros, StreamId};

/// A gateway's death stops a log for about a second, and no member may fail in a cut of two. The copies of a FIN come ever more
/// rarely, so the stop follows within twice this. Chromium gives a connection up after 6 s with no ACK.
const LOG_PATIENCE: Micros = 2500 * MILLISECOND;
/// For a reader that could publish and does not read. What an application has yet to take is its own to keep.
const READER_PATIENCE: Micros = 100 * MILLISECOND;

/// What has become of the messages that a stream's member has published. A stream with several members has the last of theirs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Logging {
    Done,
    /// Its room takes no more for now.
    Blocked,
    /// The connection will be told [`Connection::on_logged`] or [`Connection::refuse_receipt`].
    UnderWay,
    Failed,
}

impl Connection {
    /// The packet at hand has the stream's FIN, and the handler has had its offer.
    #[inline(never)]
    pub(super) fn on_fin(&mut self, cx: &Context, stream: StreamId) {
        if self.space.received.receipt(stream).is_none() {
            // Discarded data has its own stop.
            if cx.host.logging_of(self.key, stream).is_none() || self.streams.is_untold(stream, !self.is_open()) {
                return;
            }
            self.space.received.add_receipt(Receipt { stream, since: cx.now, stage: Stage::AwaitsReader });
        }
        // A wait for the peer's repairs uses up no patience.
        if self.streams.lacks_bytes(stream) {
            self.space.received.change_receipt(stream, |it| it.since = cx.now);
        }
        self.review_receipt(cx, stream, true);
        let expected = cx.now + self.recovery.pto();
        match self.space.received.receipt(stream).map(|it| it.stage) {
            Some(Stage::Refused) => self.space.received.withhold_briefly(stream, expected),
            Some(Stage::AwaitsReader | Stage::AwaitsLog) => self.space.received.withhold_unwarned(stream, expected),
            Some(Stage::Waived) | None => {}
        }
    }

    /// After each use of the connection, in which a reader may have finished.
    #[cold]
    pub(super) fn review_receipts(&mut self, cx: &Context) {
        for stream in self.space.received.streams_with_receipts() {
            self.review_receipt(cx, stream, false);
        }
        self.release_acks();
    }

    fn review_receipt(&mut self, cx: &Context, stream: StreamId, has_fin_at_hand: bool) {
        let Some(&Receipt { since, stage, .. }) = self.space.received.receipt(stream) else { return };
        let (is_read, waited) = (self.streams.is_reader_gone(stream), if has_fin_at_hand { cx.now - since } else { 0 });
        let logging = match stage {
            Stage::AwaitsReader if is_read || has_fin_at_hand => cx.host.logging_of(self.key, stream),
            Stage::AwaitsLog => Some(Logging::UnderWay),
            Stage::Waived if is_read => None,
            Stage::AwaitsReader | Stage::Refused | Stage::Waived => return,
        };
        match logging.unwrap_or(Logging::Done) {
            Logging::Done | Logging::Blocked if is_read => self.space.received.remove_receipt(stream),
            Logging::Done if waited >= READER_PATIENCE => {
                self.space.received.change_receipt(stream, |it| it.stage = Stage::Waived);
            }
            Logging::Failed => self.refuse_receipt(cx, stream),
            Logging::Blocked | Logging::UnderWay if waited >= LOG_PATIENCE => self.refuse_receipt(cx, stream),
            Logging::UnderWay => self.space.received.change_receipt(stream, |it| it.stage = Stage::AwaitsLog),
            Logging::Done | Logging::Blocked => {}
        }
    }

    /// The log has all that the stream's member has published so far.
    pub fn on_logged(&mut self, stream: StreamId) {
        if self.space.received.receipt(stream).is_some_and(|it| it.stage == Stage::AwaitsLog) {
            self.space.received.change_receipt(stream, |it| it.stage = Stage::AwaitsReader);
        }
    }

    /// If the stream's FIN waits, its peer gets a stop, although the stream may have been read to its end.
    pub fn refuse_receipt(&mut self, cx: &Context, stream: StreamId) {
        if self.space.received.receipt(stream).is_some_and(|it| it.is_owed()) {
            self.space.received.change_receipt(stream, |it| it.stage = Stage::Refused);
            self.space.received.warn_now(cx.now, stream);
        }
    }

    /// Acknowledges the packets that wait for nothing any more.
    #[inline(always)]
    pub(super) fn release_acks(&mut self) {
        let is_closing = !self.is_open();
        self.space.received.release(|stream| !self.streams.is_untold(stream, is_closing));
    }

    /// For the streams whose receipts are refused.
    pub(super) fn refusal(&self) -> Warning {
        Warning::Stop { caveat: None, code: self.config.group_lost_code }
    }
}
