//! Finding out that the route in use carries only small datagrams (RFC 9000 14).
//!
//! ACKs and probes pass it, so it never falls silent. Loss without a full datagram only raises the question. A padded
//! challenge, whose response is padded too, answers it for both directions.

use super::Routes;
use crate::connection::path::PathManager;
use crate::connection::{Connection, Context};
use crate::wire::DATAGRAM_SIZE_MIN;
use crate::{Instant, SECOND};

/// A single missing packet may be a number that the server has skipped.
const MISSING_MIN: u64 = 2;
/// Fewer unanswered challenges may be bad luck. A search allows for two more before it moves.
const TRIES_MIN: u8 = 3;
/// A lossy route that keeps passing is challenged ever more rarely, down to once in 8 s.
const DOUBLINGS_MAX: u8 = 3;

#[derive(Default)]
pub(super) struct Width {
    /// The server's packets that have gone missing since its last full datagram, and when they began to count.
    missing: u64,
    doubted_at: Instant,
    tries: u8,
    tried_at: Instant,
    /// From when on the route counts as owing an answer.
    pub failed_at: Option<Instant>,
    passes: u8,
    rests_until: Instant,
}

impl Width {
    /// A datagram of this size has come by the route in use, after a gap of so many packets.
    pub fn on_heard(&mut self, now: Instant, size: usize, missing: u64, is_response: impl FnOnce() -> bool) {
        if self.tries > 0 && is_response() {
            let (passes, rests_until) = ((self.passes + 1).min(DOUBLINGS_MAX), now + (SECOND << self.passes));
            *self = Self { passes, rests_until, ..Self::default() };
        } else if size >= DATAGRAM_SIZE_MIN {
            self.missing = 0;
        } else if missing > 0 && self.missing < MISSING_MIN {
            (self.missing, self.doubted_at) = (self.missing + missing, now);
        }
    }
}

impl Connection {
    pub(super) fn width_deadline(&self, Routes { width, .. }: &Routes) -> Instant {
        let since = if width.tries > 0 {
            // A silence is the search's business, and challenges would only fill the window.
            Some(width.tried_at).filter(|&tried_at| self.last_heard() > tried_at)
        } else {
            let downwards = Some(width.doubted_at).filter(|_| width.missing >= MISSING_MIN);
            downwards.or_else(|| self.streams.stuck_since(self.last_heard()))
        };
        since.map_or(Instant::NEVER, |since| width.rests_until.max(since + self.ack_patience()))
    }

    pub(super) fn check_width(&mut self, cx: &mut Context, routes: &mut Routes) {
        if self.width_deadline(routes) <= cx.now {
            let width = &mut routes.width;
            (width.tries, width.tried_at) = (width.tries.saturating_add(1), cx.now);
            width.failed_at = width.failed_at.or((width.tries > TRIES_MIN).then_some(cx.now));
            self.with_path(cx, PathManager::challenge_route_in_use);
        }
    }
}
