//! SIGHUP. "reloaded" is logged only for files that whoever serves next will have too.

use super::metrics::Report;
use super::{Arguments, Settings, Standing};
use anyhow::{Context, Result};
use moorline::Endpoint;
use rustix::process::{Pid, Signal, kill_process};
use std::sync::Arc;

pub struct Reloader<'a> {
    pub arguments: &'a Arguments,
    pub endpoint: Endpoint,
    pub report: Arc<Report>,
    pub standing: Standing,
}

impl Reloader<'_> {
    pub async fn reload(&self) {
        let settings = Settings::read(self.arguments, self.endpoint.is_evacuating());
        // A successor reads the files again after the commit. So it has what was read before the pause, and no more.
        if self.standing.is_replaced().await {
            return self.pass_on();
        }
        match settings.and_then(|settings| settings.apply(&self.endpoint)) {
            Ok(()) => {
                self.report.on_reloaded();
                tracing::info!("reloaded");
            }
            Err(error) => {
                self.report.on_reload_refused();
                tracing::error!("reload refused, so the old settings stay: {error:#}");
            }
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
        Pid::from_raw(self.standing.successor()?.try_into().ok()?)
    }
}
