//! What a run found: the raw figures, the verdict on them, and their two printed forms.

pub mod accepting;
pub mod report;
pub mod stats;
pub mod table;
mod verdict;

use super::clock::Micros;
use super::supervisor::Usage;
use super::world::World;
use stats::Stats;
use std::ops::Range;
use std::process::ExitCode;
use verdict::Verdict;

/// The state at one moment.
#[derive(Default)]
pub struct Sample {
    pub at: Micros,
    pub in_service: usize,
    /// Empty unless the gateways were started here.
    pub gateways: Vec<Usage>,
    pub own: Usage,
    pub own_drops: u64,
    pub packets_out: u64,
    pub packets_in: u64,
}

/// What the conductor saw.
#[derive(Default)]
pub struct Record {
    pub ramp: Micros,
    pub ramp_complete: bool,
    pub drain: Micros,
    /// Taken before the ramp.
    pub before: Sample,
    /// One at the start of the measured period and one after each second of it.
    pub samples: Vec<Sample>,
    /// For each, its gateway, and the time from the new process's start to the old one's end.
    pub take_overs: Vec<(usize, Range<Micros>)>,
    /// From each SIGTERM to its exit.
    pub leaves: Vec<Range<Micros>>,
    /// How a gateway ended, if one did so by itself.
    pub crash: Option<String>,
    /// Phones that had not finished their teardown when the run was ended.
    pub unjudged: usize,
    pub own_audit_repairs: u64,
    pub own_panics: u64,
}

pub struct Results {
    pub world: &'static World,
    pub record: Record,
    pub stats: Stats,
    pub verdict: Verdict,
}

impl Results {
    pub fn new(world: &'static World, record: Record) -> Self {
        let mut stats = Stats::default();
        world.shards.iter().for_each(|shard| stats.add(&shard.stats.lock()));
        let verdict = Verdict::new(world, &record, &stats);
        Self { world, record, stats, verdict }
    }

    pub fn exit_code(&self) -> ExitCode {
        if self.verdict.broken.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }
}
