//! What a crowd's phones have seen.

use crate::check::{Verdict, Violation};
use crate::world::{MS, SECOND, Threads};
use moorline_core::{Instant, Micros, StreamWriter};
use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// The size of a message, which holds its number and the time of its sending.
pub(super) const MESSAGE_LEN: usize = 32;
pub(super) const DOWNLOAD_LEN: usize = 400_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// It has a message echoed at this mean interval.
    Quiet {
        interval: Micros,
    },
    /// The same during a surge, and each costs its handler this much.
    Talker {
        interval: Micros,
        work_ns: u64,
    },
    Downloader,
    PlayerWhoDownloads,
    /// Of the hall.
    Member,
    /// It dials during a surge, and does nothing.
    Incoming,
}

impl Role {
    pub fn is_heavy(self) -> bool {
        !matches!(self, Self::Quiet { .. } | Self::Incoming)
    }
}

pub(super) struct PhoneRecord {
    pub role: Role,
    pub is_established: bool,
    pub is_refused: bool,
    /// Since when it has been owed something and has got nothing.
    pub waiting_since: Option<Instant>,
    /// The bytes that it got during the surge.
    pub surge_bytes: u64,
    pub lines_owed: super::hall::Owed,
}

/// When a message was sent, and how much longer than a round trip its echo took.
pub(super) type Delays = Vec<(Instant, Micros)>;

#[derive(Default)]
pub(super) struct Record {
    pub phones: Vec<PhoneRecord>,
    pub is_surging: bool,
    /// The end of the gateway's pause.
    pub stopped_until: Instant,
    pub quiet_delays: Delays,
    pub heavy_delays: Delays,
    /// How long each download took that began and ended during the surge.
    pub download_times: Vec<Micros>,
    /// The streams of the game loop, and how many of its bytes they were offered and took.
    pub game_streams: Vec<StreamWriter>,
    pub game_bytes: (usize, usize),
    /// How many have been published in the hall.
    pub lines: u64,
    pub violation: Option<Violation>,
    pub reached: BTreeMap<&'static str, u64>,
}

impl Record {
    /// Returns the new phone's number, which is also its subnet.
    pub fn add(&mut self, role: Role) -> u16 {
        self.phones.push(PhoneRecord {
            role,
            is_established: false,
            is_refused: false,
            waiting_since: None,
            surge_bytes: 0,
            lines_owed: 0..0,
        });
        self.phones.len() as u16 - 1
    }

    pub fn report(&mut self, verdict: Verdict) {
        self.violation = self.violation.take().or(verdict.err());
    }

    pub fn trace(&self) -> String {
        let (mut trace, last) = (String::new(), self.quiet_delays.iter().map(|(at, _)| at.0).max().unwrap_or(0));
        for start in (SECOND..last).step_by(SECOND as usize).map(Instant) {
            write!(trace, "{:3} s", start.0 / SECOND).expect("a String takes any text");
            for (name, delays) in [("quiet", &self.quiet_delays), ("heavy", &self.heavy_delays)] {
                let delays = sorted(delays, start..start + SECOND);
                let [median, p99, most] =
                    [500, 990, 1000].map(|permille| quantile(&delays, permille) as f64 / MS as f64);
                write!(trace, " | {:6} {name}: p50 {median:6.1} p99 {p99:6.1} max {most:6.1} ms", delays.len())
                    .expect("as above");
            }
            trace.push('\n');
        }
        trace
    }
}

/// Of the messages that were sent in `span`.
pub(super) fn sorted(delays: &Delays, span: Range<Instant>) -> Vec<Micros> {
    let mut delays: Vec<_> = delays.iter().filter(|(at, _)| span.contains(at)).map(|&(_, delay)| delay).collect();
    delays.sort_unstable();
    delays
}

/// 0 if there are no values.
pub(super) fn quantile(sorted: &[u64], permille: usize) -> u64 {
    sorted.get(sorted.len().saturating_sub(1) * permille / 1000).copied().unwrap_or(0)
}

/// The record and the clock, for handlers.
#[derive(Clone)]
pub(super) struct Shared {
    record: Arc<Mutex<Record>>,
    pub threads: Threads,
}

impl Shared {
    pub fn new(threads: Threads) -> Self {
        Self { record: Arc::default(), threads }
    }

    pub fn lock(&self) -> MutexGuard<'_, Record> {
        self.record.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
