//! The end of every run: the faults stop, and then everything must finish and be given back.

use super::faults::RECOVERY;
use super::fleet::Disk;
use super::{Run, Step};
use crate::app::Stage;
use crate::check::{Intent, Verdict, demand};
use crate::world::{HostId, MS, SECOND};
use moorline_core::{Metric, Micros};

impl Run {
    pub(super) fn finale(&mut self) -> Verdict {
        self.heal()?;
        self.reach_stage(Stage::Quiescing)?;
        self.reach_stage(Stage::Finishing)?;
        self.await_zero(Metric::HeldBytes)?;
        // No stream waits for datagrams, which may still be crossing a long path.
        self.pass(self.recorder.with_checker(|checker| checker.datagram_transit()))?;
        let unread = self.hosts().map(|host| self.world[host].count(Metric::UnreliableUnread)).sum();
        for host in self.hosts() {
            let drops = Metric::ALL.iter().filter(|metric| metric.name().starts_with("unreliable_datagrams_dropped"));
            let counted = drops.map(|&metric| self.world[host].count(metric)).sum();
            self.recorder.with_checker(|checker| checker.judge_datagrams(host, counted, unread))?;
        }
        self.reach_stage(Stage::Closing)?;
        self.await_zero(Metric::Connections)?;
        self.recorder.with_checker(|checker| checker.judge_confirmations())?;

        for gateway in self.gateways() {
            let is_accepting = self.world.endpoint(gateway).is_accepting();
            demand!(is_accepting, "P4 listener", "{gateway:?} has stopped accepting");
            self.dial(Intent::Probe, gateway);
        }
        self.quiesce()?;
        self.reach_stage(Stage::Closing)?;
        [Metric::Connections, Metric::Handshakes, Metric::HeldBytes]
            .into_iter()
            .try_for_each(|gauge| self.await_zero(gauge))?;
        self.hosts().for_each(|host| self.collect_metrics(host));
        self.recorder.verdict()
    }

    fn heal(&mut self) -> Verdict {
        self.recorder.remark(format_args!("every fault ends"));
        let is_strained = std::mem::take(&mut self.timeline).values().any(|step| matches!(step, Step::EndStrain(_)));
        self.weather.borrow_mut().heal();
        self.world.peers.clear();
        for host in self.hosts() {
            let process = self.process(host);
            if process.is_dead || process.is_draining || process.is_shut_down || self.splits_fleet(host) {
                self.restart(host, Disk::Current);
            }
            self.resume(host);
            self.world[host].slowdown = 1;
        }
        self.pass(if is_strained { RECOVERY } else { 0 })?;
        self.hosts().for_each(|host| self.end_strain(host));
        Ok(())
    }

    fn reach_stage(&mut self, stage: Stage) -> Verdict {
        self.recorder.remark(format_args!("stage: {stage:?}"));
        self.apps().iter().for_each(|app| app.advance(stage));
        self.quiesce()
    }

    fn quiesce(&mut self) -> Verdict {
        let outstanding = |run: &Self| {
            run.recorder
                .with_checker(|checker| checker.outstanding())
                .or_else(|| run.apps().iter().find_map(|app| app.unmet()))
        };
        let stuck = self.wait(outstanding)?;
        demand!(stuck.is_none(), "P1 hang", "{}", stuck.unwrap_or_default());
        Ok(())
    }

    fn await_zero(&mut self, gauge: Metric) -> Verdict {
        let holder = self.wait(|run| run.hosts().find(|&host| run.world.endpoint(host).total(gauge) != 0))?;
        demand!(holder.is_none(), "P5 leak", "{holder:?} is left with {gauge:?}");
        Ok(())
    }

    /// Runs until `obstacle` has found nothing for longer than any deadline. Returns what it found if time runs out.
    fn wait<T>(&mut self, obstacle: impl Fn(&Self) -> Option<T>) -> Result<Option<T>, crate::Violation> {
        // A timeout restarts once, at the first probe, and then the other end has its own.
        let patience = 3 * self.mix.longest_timeout().as_micros() as Micros + 200 * SECOND;
        let (start, mut pause, mut was_clear) = (self.world.now(), 50 * MS, false);
        loop {
            let found = obstacle(self);
            // A small window on a long path is slow, not stuck.
            let waited = self.world.now() - start.max(self.recorder.with_checker(|checker| checker.last_read_at));
            if found.is_none() && was_clear || found.is_some() && waited > patience {
                return Ok(found);
            }
            was_clear = found.is_none();
            self.pass(if was_clear { 400 * MS } else { pause })?;
            pause = (pause * 3 / 2).min(2 * SECOND);
        }
    }

    /// Adds a process's counters to the run's, as it ends.
    pub(super) fn collect_metrics(&mut self, host: HostId) {
        for &metric in Metric::ALL.iter().filter(|metric| metric.name().contains("_total")) {
            let total = self.world.endpoint(host).total(metric);
            self.recorder.with_checker(|checker| *checker.reached.entry(metric.name()).or_default() += total);
        }
        self.recorder.report(self.judge_audits(host));
    }

    pub(super) fn judge_audits(&self, host: HostId) -> Verdict {
        demand!(self.world.endpoint(host).total(Metric::AuditRepairs) == 0, "audit", "{host:?} made a repair");
        Ok(())
    }
}
