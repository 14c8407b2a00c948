//! Lists of CPUs, written as `taskset` takes them.

use anyhow::{Context, Result, ensure};
use procfs::{Current, CurrentSI, KernelStats, Uptime};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::str::FromStr;

#[derive(Clone, Copy)]
pub struct Cpus(CpuSet);

impl FromStr for Cpus {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (allowed, mut set) = (sched_getaffinity(None)?, CpuSet::new());
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let [first, last] = [first, last].map(|cpu| cpu.parse::<usize>().context("write CPUs as 4-7,12"));
            for cpu in first?..=last? {
                ensure!(cpu < CpuSet::MAX_CPU && allowed.is_set(cpu), "this process may not run on CPU {cpu}");
                set.set(cpu);
            }
        }
        ensure!(set.count() > 0, "the list is empty");
        Ok(Self(set))
    }
}

impl Cpus {
    /// Confines the calling thread, and those that it starts, to these CPUs.
    pub fn enter(&self) -> std::io::Result<()> {
        Ok(sched_setaffinity(None, &self.0)?)
    }

    /// The seconds since boot for which they were not idle. Idle time is measured, where busy time is only sampled.
    pub fn busy_s(&self) -> Option<f64> {
        let (times, uptime) = (KernelStats::current().ok()?.cpu_time, Uptime::current().ok()?.uptime);
        let ours = times.iter().enumerate().filter(|&(cpu, _)| self.0.is_set(cpu));
        Some(ours.map(|(_, time)| uptime - (time.idle_ms() + time.iowait_ms().unwrap_or(0)) as f64 / 1e3).sum())
    }

    /// Takes the calling thread, and those that it starts, off these CPUs, unless it has no others.
    pub fn leave(&self) -> std::io::Result<()> {
        let mut rest = sched_getaffinity(None)?;
        (0..CpuSet::MAX_CPU).filter(|&cpu| self.0.is_set(cpu)).for_each(|cpu| rest.unset(cpu));
        if rest.count() > 0 { Self(rest).enter() } else { Ok(()) }
    }
}
