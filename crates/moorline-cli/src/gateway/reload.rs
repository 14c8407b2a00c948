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
        self.has_reloaded().await;
    }

    /// SIGUSR2. It reloads first, since it may have overtaken a SIGHUP.
    pub async fn vouch(&self) {
        if self.arguments.joins() {
            tracing::error!("SIGUSR2 does nothing in this cluster: use `moorline cluster remove` or `recover`");
        } else if !Settings::can_be_read_again(self.arguments) || self.has_reloaded().await {
            self.endpoint.vouch_for_list();
            tracing::info!("taking the gateways that are off the list for stopped");
        }
    }

    async fn has_reloaded(&self) -> bool {
        let settings = Settings::read(self.arguments, self.endpoint.is_evacuating());
        // A successor reads the files again after the commit. So it has what was read before the pause, and no more.
        if self.standing.is_replaced().await {
            self.pass_on();
            return false;
        }
        match settings.and_then(|settings| settings.apply(&self.endpoint).map(|()| settings)) {
            Ok(settings) => {
                let seeds = self.arguments.seeds(settings.siblings.as_ref());
                self.report.cluster.as_ref().inspect(|cluster| cluster.set_seeds(seeds));
                self.report.on_reloaded();
                tracing::info!("reloaded");
                true
            }
            Err(error) => {
                self.report.on_reload_refused();
                tracing::error!("reload refused, so the old settings stay: {error:#}");
                false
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
