//! What a fleet's gateways counted, over all their lives.

use crate::top::scrape;
use anyhow::Result;
use moorline::Metric;
use serde_json::Value;
use std::net::SocketAddr;

/// Those that show that a run met what it was meant to, and then those that must stay at zero.
const WATCHED: [Metric; 8] = [
    Metric::ResetKeyRotations,
    Metric::KeyUpdates,
    Metric::PartitionMoves,
    Metric::PathChanges,
    Metric::ResetsSent,
    Metric::DroppedBySocket,
    Metric::AuditRepairs,
    Metric::Panics,
];

type Counts = [u64; WATCHED.len()];

pub struct Counters {
    /// Each gateway's metrics address, and what its present process last reported.
    latest: Vec<(SocketAddr, Counts)>,
    /// What earlier processes last reported.
    past: Vec<Counts>,
}

impl Counters {
    pub fn new(addresses: Vec<SocketAddr>) -> Self {
        Self { latest: addresses.into_iter().map(|address| (address, Counts::default())).collect(), past: Vec::new() }
    }

    pub fn refresh(&mut self, gateway: usize) -> Result<()> {
        let (address, counts) = &mut self.latest[gateway];
        let reading = scrape(&address.to_string())?;
        *counts = WATCHED.map(|metric| reading.value(metric.name()) as u64);
        Ok(())
    }

    /// Keeps the counts of a process that is about to be killed or replaced.
    pub fn retire(&mut self, gateway: usize) {
        self.past.push(std::mem::take(&mut self.latest[gateway].1));
    }

    pub fn total(&self, metric: Metric) -> u64 {
        let column = WATCHED.iter().position(|&watched| watched == metric).expect("the metric is watched");
        self.latest.iter().map(|latest| &latest.1).chain(&self.past).map(|counts| counts[column]).sum()
    }

    pub fn to_json(&self) -> Value {
        WATCHED.iter().map(|&metric| (metric.name().replace('"', ""), self.total(metric))).collect()
    }
}
