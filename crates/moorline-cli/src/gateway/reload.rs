//! SIGHUP. "reloaded" is logged only for files that whoever serves next will have too.

use super::metrics::Report;
use super::{Arguments, Settings, Standing};
use anyhow::{Context, Result, bail};
use moorline::Endpoint;
use rustix::process::{Pid, Signal, kill_process};
use std::net::SocketAddr;
use std::sync::Arc;

pub struct Reloader<'a> {
    pub arguments: &'a Arguments,
    pub endpoint: Endpoint,
    pub report: Arc<Report>,
    pub standing: Standing,
    /// In a cluster, the address that the flags or the list gave it at its start.
    pub advertised: Option<SocketAddr>,
}

impl Reloader<'_> {
    pub async fn reload(&self) {
        let settings = Settings::read(self.arguments);
        // A successor reads the files again after the commit. So it has what was read before the pause, and no more.
        if self.standing.is_replaced().await {
            return self.pass_on();
        }
        match settings.and_then(|settings| self.apply(&settings).map(|()| settings)) {
            Ok(settings) => {
                let seeds = self.arguments.seeds(settings.gateways.as_ref());
                self.report.cluster.as_ref().inspect(|cluster| cluster.set_seeds(seeds));
                self.report.on_reloaded();
                tracing::info!("reloaded");
            }
            Err(error) => {
                self.report.on_reload_refused();
                tracing::error!("reload refused, so the old settings stay: {error:#}");
            }
        }
    }

    fn apply(&self, settings: &Settings) -> Result<()> {
        match self.advertised.zip(self.arguments.advertised(settings.gateways.as_ref())) {
            Some((old, new)) if old != new => {
                bail!(
                    "the list moves this gateway from {old} to {new}, and its cluster learns that only from a restart"
                )
            }
            _ => settings.apply(&self.endpoint),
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
