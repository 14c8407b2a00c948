//! `moorline fleet`: many gateways as processes on this machine, with phones, kills and pauses, and one verdict.

pub mod counters;
mod founding;

use crate::phones::conductor::{News, Outage, catch_interrupts};
use crate::phones::results::{Record, Results};
use crate::phones::rng::Rng;
use crate::phones::session::{Opponents, Script, Tuning, log_progress};
use crate::phones::supervisor::{LOG_MOVES, Placement, Supervisor};
use crate::phones::workload::{Action, Event, Workload};
use crate::phones::world::World;
use anyhow::{Context, Result, ensure};
use counters::Counters;
use moorline::Metric;
use std::ffi::OsString;
use std::num::{NonZeroU16, NonZeroUsize};
use std::process::ExitCode;

/// How long a killed gateway stays down, and a paused one stands still.
const KILL_S: f64 = 1.0;
const PAUSE_S: f64 = 2.0;
/// A gateway that leaves waits for the timeouts of abandoned handshakes.
const LEAVE_S: f64 = 11.0;
/// How long a replacement has to itself before the next gateway leaves.
const REJOIN_S: f64 = 3.0;
const SEEDS: usize = 5;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    script: Script,
    /// How many gateways to start
    #[arg(long, value_name = "N", default_value = "40")]
    gateways: NonZeroU16,
    /// Transport threads of each gateway
    #[arg(long, value_name = "N", default_value = "1")]
    workers: NonZeroUsize,
    /// Gateways to kill and restart a second later, or with --failover at the end, besides the workload's kills [default: 1 in 20]
    #[arg(long, value_name = "N")]
    kills: Option<usize>,
    /// Gateways to pause for two seconds, besides the workload's pauses [default: 1 in 20]
    #[arg(long, value_name = "N")]
    pauses: Option<usize>,
    /// Gateways of the cluster to replace in turn, by SIGTERM, at even steps through the run. There are then no kills or pauses
    #[arg(long, value_name = "N", requires = "cluster", conflicts_with_all = ["failover", "kills", "pauses"])]
    leaves: Option<NonZeroUsize>,
    #[command(flatten)]
    tuning: Tuning,
    #[command(flatten)]
    placement: Placement,
    /// More flags for every `moorline gateway`
    #[arg(last = true, value_name = "GATEWAY_FLAGS")]
    flags: Vec<OsString>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { script, gateways, workers, kills, pauses, leaves, tuning, placement, flags } = arguments;
    let (workload, gateways) = (script.load()?, usize::from(gateways.get()));
    let mut outages = match leaves {
        Some(leaves) => plan_leaves(&workload, gateways, leaves.get())?,
        None => plan_outages(&workload, gateways, kills, pauses)?,
    };
    if tuning.failover {
        // The workload's own kills and pauses come first, and last as long as it says.
        let added = outages.iter_mut().skip(workload.events.iter().filter(|event| event.is_outage()).count());
        let kills = added.map(|outage| &mut outage.event).filter(|event| event.action == Action::Kill);
        kills.for_each(|kill| kill.for_s = workload.duration_s - kill.at_s);
    }
    let fleet = Fleet { gateways, workers: workers.get(), flags, placement, tuning };
    let (results, counters) =
        fleet.play(workload, outages, |news, world, record, _| log_progress(news, world, record))?;
    script.publish(&results, counters.to_json())?;
    Ok(results.exit_code())
}

fn plan_leaves(workload: &Workload, gateways: usize, leaves: usize) -> Result<Vec<Outage>> {
    let step_s = workload.duration_s / leaves as f64;
    ensure!(gateways >= 3, "--leaves needs 3 gateways or more");
    ensure!(step_s >= LEAVE_S + REJOIN_S, "--leaves needs a --duration of at least {} s for each", LEAVE_S + REJOIN_S);
    ensure!(
        !workload.events.iter().any(Event::is_outage),
        "--leaves needs a workload with no kill, pause or take-over"
    );
    let event = |step| Event::outage(Action::Leave, step as f64 * step_s, step_s - REJOIN_S);
    Ok((0..leaves).map(|step| Outage { gateway: step % gateways, event: event(step) }).collect())
}

/// The workload's own kills, pauses and take-overs all strike one gateway. The others each strike one more, at
/// even steps through the middle of the run.
fn plan_outages(
    workload: &Workload,
    gateways: usize,
    kills: Option<usize>,
    pauses: Option<usize>,
) -> Result<Vec<Outage>> {
    let mut rng = Rng::new(workload.seed);
    let mut victims: Vec<usize> = (0..gateways).collect();
    rng.shuffle(&mut victims);
    let scripted = workload.events.iter().filter(|event| event.is_outage());
    let mut outages: Vec<_> = scripted.map(|event| Outage { gateway: victims[0], event: event.clone() }).collect();
    let spare = &victims[usize::from(!outages.is_empty())..];
    let kills = kills.unwrap_or(gateways.div_ceil(20).min(spare.len().saturating_sub(pauses.unwrap_or(0))));
    let pauses = pauses.unwrap_or(gateways.div_ceil(20).min(spare.len().saturating_sub(kills)));
    ensure!(
        kills.saturating_add(pauses) <= spare.len(),
        "--kills and --pauses together must be at most {}",
        spare.len()
    );
    let mut actions = [vec![(Action::Kill, KILL_S); kills], vec![(Action::Pause, PAUSE_S); pauses]].concat();
    rng.shuffle(&mut actions);
    for (step, (&(action, for_s), &gateway)) in actions.iter().zip(spare).enumerate() {
        let at_s = workload.duration_s * (0.2 + 0.5 * step as f64 / actions.len() as f64);
        outages.push(Outage { gateway, event: Event::outage(action, at_s, for_s) });
    }
    Ok(outages)
}

/// Numbered `moorline gateway` processes that share a secret, a certificate and a list of each other, or form a cluster.
pub struct Fleet {
    pub gateways: usize,
    pub workers: usize,
    pub flags: Vec<OsString>,
    pub placement: Placement,
    pub tuning: Tuning,
}

impl Fleet {
    pub fn play(
        &self,
        workload: Workload,
        outages: Vec<Outage>,
        mut onlooker: impl FnMut(News<'_>, &World, &Record, &mut Counters),
    ) -> Result<(Results, Counters)> {
        let interrupted = catch_interrupts()?;
        let mut supervisor = Supervisor::new(self.gateways, &self.placement)?;
        let mut counters = self.launch(&mut supervisor)?;
        let mut unread = Vec::new();
        let opponents =
            Opponents::Supervised { supervisor: &mut supervisor, outages, cpus: self.placement.gateway_cpus };
        let mut results = self.tuning.play(workload, opponents, &interrupted, &mut |news, world, record| {
            if let News::Began(&Outage { gateway, event: Event { action: Action::Kill | Action::TakeOver, .. } }) = news
            {
                unread.extend(counters.refresh(gateway).err());
                counters.retire(gateway);
            }
            match news {
                News::Began(&Outage { gateway, event: Event { action: Action::Leave, .. } }) => {
                    unread.extend(counters.refresh(gateway).err())
                }
                News::Ended(&Outage { gateway, event: Event { action: Action::Leave, .. } }) => {
                    counters.retire(gateway)
                }
                _ => {}
            }
            onlooker(news, world, record, &mut counters);
        })?;
        if results.record.crash.is_none() {
            unread.extend((0..self.gateways).filter_map(|gateway| counters.await_reading(gateway).err()));
        }
        let broken = &mut results.verdict.broken;
        broken.extend(
            unread.first().map(|error| format!("{} gateways' metrics were unreadable: {error:#}", unread.len())),
        );
        for (metric, name) in [(Metric::AuditRepairs, "audit repairs"), (Metric::Panics, "panics")] {
            broken.extend(
                Some(counters.total(metric)).filter(|&count| count > 0).map(|count| format!("{name}: {count}")),
            );
        }
        Ok((results, counters))
    }

    fn launch(&self, supervisor: &mut Supervisor) -> Result<Counters> {
        let program = std::env::current_exe().context("cannot find this program's own file")?;
        let list = supervisor.path("gateways");
        let lines = supervisor.gateways.iter().enumerate().map(|(id, gateway)| format!("{id} {}\n", gateway.address));
        std::fs::write(&list, lines.collect::<String>())?;
        // Metrics take the same number in TCP. One that the kernel chose could go to a client while its gateway is down.
        let addresses: Vec<_> = supervisor.gateways.iter().map(|gateway| gateway.address).collect();
        let mut log = "warn".to_owned();
        if self.tuning.balances() {
            log = format!("{log},{LOG_MOVES}");
            supervisor.watch_moves();
        }
        for (id, metrics) in addresses.iter().enumerate() {
            let mut words: Vec<OsString> = vec![program.clone().into()];
            // Pinned, they would all choose the same first CPUs.
            words.extend(["gateway", "--log", &log, "--no-pin", "--id", &id.to_string()].map(Into::into));
            words.extend(["--metrics".into(), metrics.to_string().into()]);
            words.extend(["--state-dir".into(), supervisor.path(&format!("state-{id}")).into()]);
            if self.tuning.cluster {
                words.push("--cluster".into());
                words.extend(addresses.iter().take(SEEDS).map(|seed| format!("--join={seed}").into()));
            } else {
                words.extend(["--gateways".into(), list.clone().into()]);
            }
            words.extend(self.tuning.balances().then(|| format!("--shared-address={}", metrics.ip()).into()));
            words.extend(self.tuning.balances().then(|| format!("--shared-port={}", addresses[0].port()).into()));
            words.extend(self.flags.iter().cloned());
            supervisor.launch(id, &words, self.workers)?;
        }
        if self.tuning.cluster {
            founding::found(supervisor)?;
        }
        Ok(Counters::new(addresses))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn no_gateway_gets_two_outages_at_once() {
        let workload = Workload::parse("phones = 1\n[[population]]\n[[event]]\ndo = \"kill\"").unwrap();
        let outages = plan_outages(&workload, 40, None, None).unwrap();
        assert_eq!(outages.iter().map(|outage| outage.gateway).collect::<BTreeSet<_>>().len(), 5);
        assert_eq!(plan_outages(&workload, 1, None, None).unwrap().len(), 1);
        assert!(plan_outages(&workload, 4, Some(2), Some(2)).is_err());
    }
}
