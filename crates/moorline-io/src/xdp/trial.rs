//! A frame can leave its device and still reach nobody, as in a network that takes only what the host's stack has made.
//! So rings that were not asked for are on trial, until peers have acknowledged what they sent. Each device has its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// Fewer may all have been for one phone that has gone.
const FRAMES_MIN: u64 = 16;
/// The first ACKs may be for what the sockets had sent.
const ANSWERED_REVIEWS: u8 = 3;
const SILENT_REVIEWS: u8 = 2;
/// Ten minutes. The peers may only have been away.
const REVIEWS_OF_REST: u32 = 600;

/// What the workers tell the monitor of a device.
#[derive(Default)]
pub(super) struct Evidence {
    /// A socket has sent by it to an established peer.
    pub has_peer: AtomicBool,
    /// A frame has gone to a peer behind a router. A neighbour's ACKs say nothing of that way, and no longer count.
    has_far_peer: AtomicBool,
    has_passed: AtomicBool,
    frames: AtomicU64,
    /// Some of the ACKs of peers that have lately had only its frames.
    answers: AtomicU64,
}

impl Evidence {
    #[inline]
    pub fn is_wanted(&self) -> bool {
        !self.has_passed.load(Relaxed)
    }

    /// Takes the frames for neighbours, and those for peers behind a router.
    #[inline]
    pub fn count_frames(&self, [near, far]: [u32; 2]) {
        if far > 0 && !self.has_far_peer.load(Relaxed) {
            self.has_far_peer.store(true, Relaxed);
        }
        if self.is_wanted() {
            self.frames.fetch_add(if self.has_far_peer.load(Relaxed) { far } else { near }.into(), Relaxed);
        }
    }

    pub fn count_answer(&self, is_far: bool) {
        if self.is_wanted() && is_far == self.has_far_peer.load(Relaxed) {
            self.answers.fetch_add(1, Relaxed);
        }
    }
}

/// Once it has passed, silence is an outage, after which the server needs its fast path most.
#[derive(Default)]
pub(super) struct Trial {
    pub evidence: Arc<Evidence>,
    /// The totals at the last review that found an ACK.
    frames: u64,
    answers: u64,
    is_of_far_peers: bool,
    answered: u8,
    silent: u8,
    rest: u32,
}

impl Trial {
    pub fn has_failed(&self) -> bool {
        self.rest > 0
    }

    /// Returns whether the rings have just failed.
    pub fn review(&mut self) -> bool {
        let [frames, answers] = [&self.evidence.frames, &self.evidence.answers].map(|it| it.load(Relaxed));
        if self.evidence.has_far_peer.load(Relaxed) && !std::mem::replace(&mut self.is_of_far_peers, true) {
            (self.answered, self.silent) = (0, 0);
        }
        let has_failed = self.judge(frames, answers);
        self.evidence.has_passed.store(self.answered >= ANSWERED_REVIEWS, Relaxed);
        has_failed
    }

    fn judge(&mut self, frames: u64, answers: u64) -> bool {
        let has_sent = frames - self.frames >= FRAMES_MIN;
        if self.has_failed() || answers != self.answers {
            self.answered = if self.has_failed() { 0 } else { self.answered.saturating_add(has_sent.into()) };
            (self.frames, self.answers, self.silent, self.rest) = (frames, answers, 0, self.rest.saturating_sub(1));
        } else if has_sent && self.answered < ANSWERED_REVIEWS {
            self.silent += 1;
            self.rest = if self.silent == SILENT_REVIEWS { REVIEWS_OF_REST } else { 0 };
        }
        self.rest == REVIEWS_OF_REST
    }
}

#[test]
fn silence_fails_only_rings_that_have_not_been_answered_and_only_for_a_while() {
    let failures = |totals: &[(u64, u64)]| {
        let mut trial = Trial::default();
        Vec::from_iter((0..).zip(totals).filter(|(_, it)| trial.judge(it.0, it.1)).map(|it| it.0))
    };
    assert_eq!(failures(&[(50, 9), (90, 9), (99, 9)]), [2]);
    assert_eq!(failures(&[(50, 9), (60, 9), (65, 9), (65, 9)]), [0; 0], "few frames prove nothing");
    assert_eq!(failures(&[(50, 9), (90, 9), (99, 10), (150, 10)]), [0; 0], "an ACK came in time");
    assert_eq!(failures(&[(20, 20), (40, 40), (60, 60), (99, 60), (999, 60), (999, 60)]), [0; 0], "an outage");
    let mut totals = vec![(50, 0); 2 + REVIEWS_OF_REST as usize + 9];
    totals.extend([(99, 0); 2]);
    assert_eq!(failures(&totals), [1, totals.len() - 1]);
}
