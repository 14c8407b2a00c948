//! How far behind each gateway's members are. Publishers everywhere wait for a gateway whose members have a full log to
//! take, and that gateway learns whether members elsewhere do better.
//!
//! Reports lapse unless they are repeated, so a dead gateway holds nobody up, and a recruit needs none of them.

use crate::{Millis, Source};
use serde::{Deserialize, Serialize};

/// How long a report holds. A gateway that is behind too has said so within that time.
const LIFETIME: Millis = 1000;

/// What a gateway says of its members. One whose members keep up says nothing, or the default.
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
    /// The first and the last of an unbroken run of reports.
    since: Millis,
    at: Millis,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Lags(Vec<Report>);

impl Lags {
    pub fn forget_lapsed(&mut self, now: Millis) {
        self.0.retain(|report| now < report.at + LIFETIME);
    }

    pub fn note(&mut self, source: Source, lag: Lag, now: Millis) {
        let since = self.of(source).map_or(now, |last| last.since);
        self.0.retain(|report| report.source != source);
        self.0.extend((lag != Lag::default()).then_some(Report { source, lag, since, at: now }));
    }

    /// For all that the room knows, they have read nothing since their reports.
    pub fn add(&mut self, len: usize) {
        self.0.iter_mut().for_each(|report| report.lag.least += len as u64);
    }

    pub fn holds_up(&self, publisher: Source) -> bool {
        self.0.iter().any(|report| report.lag.is_full && report.source != publisher)
    }

    /// The least lag among the other `readers`, once they have had time to report.
    pub fn least_beside(&self, source: Source, readers: impl Iterator<Item = Source>) -> Option<u64> {
        self.of(source).filter(|own| own.at >= own.since + LIFETIME)?;
        readers.filter(|&other| other != source).map(|other| self.of(other).map_or(0, |report| report.lag.least)).min()
    }

    fn of(&self, source: Source) -> Option<&Report> {
        self.0.iter().find(|report| report.source == source)
    }
}
