//! What a fleet's gateways counted, over all their lives.

use crate::top::scrape;
use anyhow::Result;
use moorline::Metric;
use serde_json::Value;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::thread::sleep;
use std::time::{Duration, Instant};

const START_WAIT: Duration = Duration::from_secs(10);

/// Those that show that a run met what it was meant to, and then those that must stay at zero.
const WATCHED: [Metric; 10] = [
    Metric::ResetKeyRotations,
    Metric::KeyUpdates,
    Metric::PartitionMoves,
    Metric::ClusterMovesAdopted,
    Metric::ClusterMovesLost,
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

    /// Like [`Self::refresh`], for a process that may have been started a moment ago and not listen yet.
    pub fn await_reading(&mut self, gateway: usize) -> Result<()> {
        let deadline = Instant::now() + START_WAIT;
        let is_refused = |error: &anyhow::Error| match error.downcast_ref() {
            Some(ureq::Error::Io(error)) => error.kind() == ErrorKind::ConnectionRefused,
            _ => false,
        };
        loop {
            match self.refresh(gateway) {
                Err(error) if is_refused(&error) && Instant::now() < deadline => sleep(Duration::from_millis(20)),
                outcome => return outcome,
            }
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::TcpListener;

    #[test]
    fn a_reading_waits_for_a_gateway_that_does_not_listen_yet() {
        // No other test has this address, so nobody takes its port meanwhile.
        let address = TcpListener::bind("127.0.7.1:0").unwrap().local_addr().unwrap();
        let gateway = std::thread::spawn(move || {
            sleep(Duration::from_millis(100));
            drop(TcpListener::bind(address).unwrap().accept());
        });
        let error = Counters::new(vec![address]).await_reading(0).unwrap_err();
        assert!(!error.to_string().contains("refused"), "{error}");
        gateway.join().unwrap();
    }
}
