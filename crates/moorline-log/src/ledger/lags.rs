//! How far behind each gateway's members are. Publishers everywhere wait for a gateway whose members have a full log to
//! take, and that gateway learns whether members elsewhere do better.
//!
//! Reports lapse unless they are repeated, so a dead gateway holds nobody up and outruns nobody, and a recruit needs none of them.

use crate::{Millis, Source};
use serde::{Deserialize, Serialize};

/// How long a report holds.
const LIFETIME: Millis = 1000;

/// What a gateway says of its members. The default is that they keep up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lag {
    /// The bytes that the furthest has yet to take.
    pub least: u64,
    /// The gateway can keep no more for the slowest.
    pub is_full: bool,
}

#[derive(Clone, Debug)]
struct Report {
    source: Source,
    lag: Lag,
    at: Millis,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Lags(Vec<Report>);

impl Lags {
    pub fn forget_lapsed(&mut self, now: Millis) {
        self.0.retain(|report| now < report.at + LIFETIME);
    }

    pub fn note(&mut self, source: Source, lag: Lag, now: Millis) {
        self.0.retain(|report| report.source != source);
        self.0.push(Report { source, lag, at: now });
    }

    /// For all that the room knows, they have read nothing since their reports.
    pub fn add(&mut self, len: usize) {
        self.0.iter_mut().for_each(|report| report.lag.least += len as u64);
    }

    pub fn holds_up(&self, publisher: Source) -> bool {
        self.0.iter().any(|report| report.lag.is_full && report.source != publisher)
    }

    /// The least that any of these gateways has reported.
    pub fn least(&self, gateways: impl Iterator<Item = Source>) -> Option<u64> {
        gateways.filter_map(|it| self.0.iter().find(|report| report.source == it)).map(|report| report.lag.least).min()
    }
}
