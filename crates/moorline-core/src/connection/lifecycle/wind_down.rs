//! A drain's hold on one connection, which is served as usual until its requests have finished.

use super::Phase;
use crate::connection::Connection;
use crate::connection::streams::Requests;
use crate::snapshot::saved;
use crate::{Instant, MILLISECOND, Micros, SECOND};

/// How long a message on a lasting stream has for its answer, and how long an upload may pause.
pub(in crate::connection) const ANSWER_TIME: Micros = SECOND;
/// Looking at every stream after every packet would cost more than waiting for this.
const CHECK_INTERVAL: Micros = 100 * MILLISECOND;
/// More than this in one [`ANSWER_TIME`] is a transfer, however small its pieces. A match's messages are far less.
const TRANSFER_MIN: u64 = 32 << 10;
/// How long an upload's sender has to go on once it has answered, beside two round trips.
const RESUMING_TIME: Micros = 300 * MILLISECOND;
/// The same if it has lost packets, beside three (P5).
const RECOVERY_TIME: Micros = 2 * SECOND;

/// An outage looks like an upload's end. So a sender that pauses is asked for an ACK, and served until it has given one.
#[derive(Clone, Copy)]
enum Upload {
    None,
    Moving { ask_at: Instant },
    Asked { packet: u64 },
    Recovering { ask_at: Instant },
    Answered { until: Instant },
}

pub(super) struct WindDown {
    began: Instant,
    deadline: Instant,
    pub next_check: Instant,
    /// When the present count of bytes began, and how many had moved by then.
    counting_from: Option<(Instant, u64)>,
    /// A writer wants no admission while it reads its source, so one look says little.
    transfer_seen_at: Option<Instant>,
    upload: Upload,
}

pub(in crate::connection) enum Verdict {
    Serve,
    Close,
    /// Something is still under way, and may be stuck.
    CutShort,
}

impl WindDown {
    pub fn new(now: Instant, deadline: Instant) -> Self {
        Self {
            began: now,
            deadline,
            next_check: now,
            counting_from: None,
            transfer_seen_at: None,
            upload: Upload::None,
        }
    }

    pub fn on_bulk(&mut self, now: Instant) {
        self.transfer_seen_at = Some(now);
    }

    pub fn on_bulk_received(&mut self, now: Instant) {
        self.on_bulk(now);
        self.upload = Upload::Moving { ask_at: now + (ANSWER_TIME - RESUMING_TIME) };
    }

    fn is_transferring(&mut self, now: Instant, requests: Requests, moved: u64) -> bool {
        let (since, before) = *self.counting_from.get_or_insert((now, moved));
        let has_moved_much = moved.saturating_sub(before) >= TRANSFER_MIN;
        if has_moved_much || now - since >= ANSWER_TIME {
            self.counting_from = Some((now, moved));
        }
        if has_moved_much || requests == Requests::HeldBack {
            self.transfer_seen_at = Some(now);
        }
        self.transfer_seen_at.is_some_and(|at| now - at < ANSWER_TIME)
    }

    /// `moved` is the weighted count of the stream bytes that have been sent and read.
    pub fn check(&mut self, now: Instant, requests: Requests, moved: u64) -> Verdict {
        let is_awaited = !matches!(self.upload, Upload::None | Upload::Moving { .. });
        let requests = if is_awaited { requests.max(Requests::UnderWay) } else { requests };
        let is_transferring = self.is_transferring(now, requests, moved);
        let serves_until = match requests {
            Requests::None => now,
            Requests::Possible if !is_transferring => self.deadline.min(self.began + ANSWER_TIME),
            Requests::Possible | Requests::UnderWay | Requests::HeldBack => self.deadline,
        };
        self.next_check = serves_until.min(now + CHECK_INTERVAL);
        match requests {
            _ if now < serves_until => Verdict::Serve,
            Requests::UnderWay | Requests::HeldBack => Verdict::CutShort,
            Requests::None | Requests::Possible => Verdict::Close,
        }
    }
}

impl Connection {
    /// Comes before each check.
    pub(in crate::connection) fn watch_upload(&mut self, now: Instant) {
        let Some(Phase::WindingDown(winding)) = self.lifecycle.0.as_deref_mut() else { return };
        let upload = &mut winding.0.upload;
        match *upload {
            Upload::Moving { ask_at } if now >= ask_at && !self.streams.may_bring_more_bulk() => *upload = Upload::None,
            Upload::Moving { ask_at } | Upload::Recovering { ask_at } if now >= ask_at => {
                *upload = Upload::Asked { packet: self.space.sent.next_number() };
                // As a probe it repeats the last ACK, whose loss may be what holds the sender up.
                self.space.sent.probes = self.space.sent.probes.max(self.recovery.window_is_open().into());
                self.owes_ping = true;
            }
            Upload::Answered { until } if now >= until => *upload = Upload::None,
            _ => {}
        }
    }

    /// Follows each packet's frames during a drain. Only an ACK shows that the path works both ways.
    #[cold]
    pub(in crate::connection) fn on_heard_in_drain(&mut self, now: Instant, follows_gap: bool) {
        let Some(Phase::WindingDown(winding)) = self.lifecycle.0.as_deref_mut() else { return };
        let rtt = self.recovery.rtt.smoothed();
        winding.0.upload = match winding.0.upload {
            Upload::Asked { .. } if follows_gap => Upload::Recovering { ask_at: now + RECOVERY_TIME + 3 * rtt },
            Upload::Asked { packet } if self.space.sent.largest_acked() >= Some(packet) => {
                Upload::Answered { until: now + RESUMING_TIME + 2 * rtt }
            }
            other => other,
        };
    }

    /// A second drain has brought the first one's deadline forward.
    pub fn serve_only_until(&mut self, deadline: Instant) {
        if let Some(Phase::WindingDown(winding)) = self.lifecycle.0.as_deref_mut() {
            let WindDown { deadline: old, next_check, .. } = &mut winding.0;
            (*old, *next_check) = (deadline.min(*old), deadline.min(*next_check));
        }
    }
}

saved!(WindDown { began, deadline, next_check } afresh { counting_from: None, transfer_seen_at: None, upload: Upload::None });
