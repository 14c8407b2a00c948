//! Lists of CPUs, written as `taskset` takes them.

use anyhow::{Context, Result, ensure};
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

    /// Takes the calling thread, and those that it starts, off these CPUs, unless it has no others.
    pub fn leave(&self) -> std::io::Result<()> {
        let mut rest = sched_getaffinity(None)?;
        (0..CpuSet::MAX_CPU).filter(|&cpu| self.0.is_set(cpu)).for_each(|cpu| rest.unset(cpu));
        if rest.count() > 0 { Self(rest).enter() } else { Ok(()) }
    }
}
