//! SIGHUP. "reloaded" is logged only for files that whoever serves next will have too.

use super::metrics::Report;
use super::{Arguments, Settings};
use anyhow::{Context, Result};
use moorline::{Endpoint, HandedOver};
use procfs::{Current, Uptime};
use rustix::process::{Pid, Signal, kill_process};
use std::sync::Arc;
use tokio::sync::watch;

pub struct Reloader<'a> {
    pub arguments: &'a Arguments,
    pub endpoint: Endpoint,
    pub report: Arc<Report>,
    /// From before a take-over's commit until that has failed.
    pub is_paused: watch::Receiver<bool>,
    pub successor: watch::Receiver<Option<HandedOver>>,
    /// In seconds since boot, as a process's start is. Infinite if the clock could not be read.
    pub reloaded_at: Option<f64>,
}

impl Reloader<'_> {
    pub async fn reload(&mut self) {
        let settings = Settings::read(self.arguments);
        // A successor reads the files again after the commit. So it has what was read before the pause, and no more.
        let has_handed_over = tokio::select! {
            biased;
            Ok(_) = self.successor.wait_for(Option::is_some) => true,
            Ok(_) = self.is_paused.wait_for(|is_paused| !is_paused) => false,
        };
        if has_handed_over {
            return self.pass_on();
        }
        match settings.and_then(|settings| settings.apply(&self.endpoint)) {
            Ok(()) => {
                self.reloaded_at = Some(Uptime::current().map_or(f64::INFINITY, |it| it.uptime));
                self.report.on_reloaded();
                tracing::info!("reloaded");
            }
            Err(error) => {
                self.report.on_reload_refused();
                tracing::error!("reload refused, so the old settings stay: {error:#}");
            }
        }
    }

    /// A successor of ddf82da reads the files only at its start. Where a time is unknown, the reload may be newer.
    pub fn pass_on_if_newer_than_successor(&self) {
        // One in another PID namespace is not ddf82da.
        let (Some(reloaded_at), Some(pid)) = (self.reloaded_at, self.successor_pid()) else { return };
        let started_at = || {
            let stat = procfs::process::Process::new(pid.as_raw_nonzero().get()).ok()?.stat().ok()?;
            Some(stat.starttime as f64 / procfs::ticks_per_second() as f64)
        };
        if started_at().is_none_or(|it| it <= reloaded_at) {
            self.pass_on();
        }
    }

    pub fn pass_on(&self) {
        match self.signal_successor() {
            Ok(()) => tracing::info!("the reload is passed on to the new process"),
            Err(error) => tracing::error!("reload refused, so send SIGHUP to the new process: {error:#}"),
        }
    }

    fn signal_successor(&self) -> Result<()> {
        Ok(kill_process(self.successor_pid().context("it is in another PID namespace")?, Signal::HUP)?)
    }

    fn successor_pid(&self) -> Option<Pid> {
        Pid::from_raw(self.successor.borrow().as_ref()?.pid?.try_into().ok()?)
    }
}
