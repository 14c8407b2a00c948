//! What `phones`, `fleet` and `demo` have in common: the flags of a run, and its course from a
//! workload to a printed verdict.

use super::clock::{from_secs, to_secs};
use super::conductor::{self, News, Onlooker, Outage, Plan};
use super::dial::Greetings;
use super::results::{Record, Results, table};
use super::supervisor::{Cpus, SERVER_NAME, Supervisor};
use super::workload::{Action, Workload};
use super::world::{Setting, World};
use anyhow::{Context, Result, ensure};
use ipnet::Ipv4Net;
use serde_json::Value;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;

/// Which workload to play, and where its results go.
#[derive(clap::Args)]
pub struct Script {
    /// The workload file
    #[arg(value_name = "WORKLOAD.toml")]
    workload: PathBuf,
    /// Phones for each gateway, in place of the workload's; churn and floods scale with it
    #[arg(long, value_name = "N")]
    phones: Option<NonZeroUsize>,
    /// Seconds to measure, in place of the workload's
    #[arg(long, value_name = "SECONDS")]
    duration: Option<f64>,
    /// The delay each way, in place of the workload's
    #[arg(long, value_name = "MS")]
    delay_ms: Option<f64>,
    /// The seed, in place of the workload's
    #[arg(long)]
    seed: Option<u64>,
    /// Also write the result here, with a timeline
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

impl Script {
    pub fn load(&self) -> Result<Workload> {
        let mut workload = Workload::load(&self.workload)?;
        workload.scale_to(self.phones.map_or(workload.phones, NonZeroUsize::get));
        workload.duration_s = self.duration.unwrap_or(workload.duration_s);
        for network in workload.population.iter_mut().flat_map(|it| &mut it.network).chain([&mut workload.network]) {
            network.delay_ms = self.delay_ms.unwrap_or(network.delay_ms);
        }
        workload.seed = self.seed.unwrap_or(workload.seed);
        workload.events.retain(|event| event.at_s < workload.duration_s);
        workload.validate()?;
        // Better to find out now than after the run.
        self.write_json("")?;
        Ok(workload)
    }

    fn write_json(&self, text: &str) -> Result<()> {
        let write =
            |path: &PathBuf| std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()));
        self.json.iter().try_for_each(write)
    }

    /// Prints the table and a last line of JSON, with what the gateways counted if that is known.
    pub fn publish(&self, results: &Results, gateway_counters: Value) -> Result<()> {
        let mut summary = results.summary(&self.workload.file_stem().unwrap_or_default().to_string_lossy());
        summary["gateway_counters"] = gateway_counters;
        let printed = crate::output::print(&format!("{}{summary}\n", table::draw(&summary)));
        summary["timeline"] = results.timeline();
        self.write_json(&summary.to_string())?;
        printed
    }
}

/// How the phones are run.
#[derive(clap::Args, Default)]
pub struct Tuning {
    /// Threads for the phones [default: half the CPUs, from 2 to 8]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Local addresses to give each phone its own [default: 127.0.0.0/8 on loopback, otherwise phones share ports]
    #[arg(long, value_name = "CIDR")]
    pub source_range: Option<Ipv4Net>,
    /// Have phones share ports, and rebind by changing socket, even on loopback
    #[arg(long, conflicts_with = "source_range")]
    pub share_ports: bool,
    /// Handshakes in flight during the ramp; raise it on a path with a long round trip [default: 128]
    #[arg(long, value_name = "N")]
    pub ramp_window: Option<NonZeroUsize>,
    /// Seconds that phones wait at the end for what they are owed [default: 10, 35 with loss or events, 45 with --expect-outages]
    #[arg(long, value_name = "SECONDS")]
    pub drain: Option<u32>,
    /// Have phones go on to another gateway when theirs falls silent, and report how long matches were apart
    #[arg(long, default_value_if("rooms", "true", "true"))]
    pub failover: bool,
    /// Play the workload's rooms by sessions that resume, in place of Harbor's raw groups. It implies --failover
    #[arg(long, conflicts_with_all = ["webtransport_share", "tcp_share"])]
    pub rooms: bool,
    /// Play a cluster: a room's members dial any gateway. Without --failover, `fleet` also puts its gateways behind one address
    #[arg(long)]
    pub cluster: bool,
    /// The share of phones that come by WebTransport, as browsers do. The gateway needs --webtransport
    #[arg(long, value_name = "SHARE", value_parser = parse_share, conflicts_with = "failover")]
    pub webtransport_share: Option<f64>,
    /// The share of phones that use only TCP, and are reported as a population of their own
    #[arg(long, value_name = "SHARE", value_parser = parse_share, requires = "tcp_port", conflicts_with_all = ["failover", "webtransport_share"])]
    pub tcp_share: Option<f64>,
    /// The port of the ferry at each gateway's address. Without --tcp-share, any phone goes there while its UDP fails
    #[arg(long, value_name = "PORT")]
    pub tcp_port: Option<u16>,
    /// Have phones use these interfaces, best first, and move between them as they fail
    #[arg(long, value_name = "IF,IF", value_delimiter = ',', value_parser = crate::connect::network, conflicts_with = "source_range")]
    pub networks: Vec<moorline::Network>,
    /// Have phones in a match look for another route after this much silence, such as 65ms
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub watch: Option<std::time::Duration>,
    /// Play phones whose stack lacks the ACK-frequency extension
    #[arg(long)]
    pub no_ack_frequency: bool,
}

/// The gateways that a run plays against.
pub enum Opponents<'a> {
    Supervised { supervisor: &'a mut Supervisor, outages: Vec<Outage>, cpus: Option<Cpus> },
    Outside { addresses: Vec<SocketAddr>, greetings: Greetings, expect_outages: bool },
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("a share is a number from 0 to 1")
}

impl Tuning {
    /// Whether gateways that are started here go behind one address. A failover needs a list of them.
    pub fn balances(&self) -> bool {
        self.cluster && !self.failover
    }

    pub fn play(
        &self,
        mut workload: Workload,
        opponents: Opponents<'_>,
        interrupted: &AtomicBool,
        onlooker: Onlooker<'_>,
    ) -> Result<Results> {
        // Only someone who has set CPUs aside for the gateways has said that the others are ours.
        let pin = matches!(opponents, Opponents::Supervised { cpus: Some(_), .. });
        let (mut gateways, greetings, supervisor, outages, expect_outages) = match opponents {
            Opponents::Supervised { supervisor, outages, cpus } => {
                cpus.as_ref().map(Cpus::leave).transpose()?;
                let greetings = Greetings::new(&std::fs::read(supervisor.path("cert.pem"))?, SERVER_NAME)?;
                let addresses = supervisor.gateways.iter().map(|gateway| gateway.address).collect();
                (addresses, greetings, Some(supervisor), outages, false)
            }
            Opponents::Outside { addresses, greetings, expect_outages } => {
                (addresses, greetings, None, Vec::new(), expect_outages)
            }
        };
        let phones = workload.phones * gateways.len();
        ensure!(phones <= 8_000_000, "{phones} phones are too many for one process, which takes 8 million");
        let balanced = (self.balances() && supervisor.is_some() && gateways.len() > 1).then(|| gateways.clone());
        if balanced.is_some() {
            ensure!(
                !self.share_ports,
                "a cluster behind one address needs an address for each phone, and so no --share-ports"
            );
            workload.scale_to(phones);
            gateways.truncate(1);
        }
        let are_ipv4 = gateways.iter().all(SocketAddr::is_ipv4);
        ensure!(are_ipv4 || self.source_range.is_none(), "--source-range needs gateways with IPv4 addresses");
        let on_loopback = are_ipv4
            && !self.share_ports
            && self.networks.is_empty()
            && gateways.iter().all(|gateway| gateway.ip().is_loopback());
        let source_range = self.source_range.or(on_loopback.then(|| Ipv4Net::new_assert(Ipv4Addr::LOCALHOST, 8)));
        let tells_phones_apart = workload.networks().count() > 1 || !workload.network.rate_mbit.is_empty();
        ensure!(
            source_range.is_some() || !tells_phones_apart,
            "rate_mbit and a population's own network need an address for each phone: give --source-range"
        );
        ensure!(
            self.tcp_share.is_none() || source_range.is_some(),
            "--tcp-share needs an address for each phone: give --source-range"
        );
        if self.tcp_port.is_some() || !self.networks.is_empty() {
            ensure!(
                supervisor.is_none(),
                "--tcp-port and --networks need gateways that already run: use `phones --connect`"
            );
            let is_perfect = workload.networks().all(|network| network.is_perfect())
                && workload.events.iter().all(|event| event.action != Action::Blackout);
            ensure!(
                is_perfect,
                "--tcp-port and --networks take no impairment: use a workload with perfect networks and no blackout"
            );
        }
        let half_the_cpus = std::thread::available_parallelism()?.get() / 2;
        let threads = self.threads.map_or(half_the_cpus.clamp(2, 8), NonZeroUsize::get).min(phones);
        let ramp_window = self.ramp_window.map_or(128, NonZeroUsize::get);
        let world = World::create(
            workload,
            Setting {
                gateways,
                is_cluster: self.cluster,
                balanced,
                threads,
                pin,
                source_range,
                expect_outages,
                failover: self.failover,
                rooms: self.rooms,
                webtransport_share: self.webtransport_share.unwrap_or(0.0),
                tcp_share: self.tcp_share,
                tcp_port: self.tcp_port,
                networks: self.networks.clone(),
                watch: self.watch.map(|silence| moorline::Watch { silence, keeps_radio_awake: true }),
                ramp_window,
                ack_frequency: !self.no_ack_frequency,
            },
        )?;
        let plan = Plan { outages, drain_limit: self.drain.map(|seconds| from_secs(seconds.into())) };
        let record = conductor::conduct(world, greetings, &plan, supervisor, interrupted, onlooker)?;
        Ok(Results::new(world, record))
    }
}

/// A line on a step of a run, for all but its seconds.
pub fn describe(news: News<'_>, world: &World, record: &Record) -> Option<String> {
    let (outage, verb) = match news {
        News::Sampled => return None,
        News::RampEnded => {
            let (served, phones, seconds) = (world.in_service(), world.roles.len(), to_secs(record.ramp));
            return Some(format!("{served} of {phones} phones in service after {seconds:.1} s"));
        }
        News::Began(outage) if outage.event.action == Action::TakeOver => (outage, "started a successor to"),
        News::Ended(outage) if outage.event.action == Action::TakeOver => return None,
        News::Began(outage) if outage.event.action == Action::Leave => (outage, "sent SIGTERM to"),
        News::Began(outage) => (outage, if outage.event.action == Action::Pause { "paused" } else { "killed" }),
        News::Ended(outage) => (outage, if outage.event.action == Action::Pause { "resumed" } else { "restarted" }),
    };
    Some(format!("{verb} gateway {}", outage.gateway))
}

/// The onlooker of `phones` and `fleet`, whose standard output is kept for the result.
pub fn log_progress(news: News<'_>, world: &World, record: &Record) {
    let seconds = record.samples.len().saturating_sub(1);
    match describe(news, world, record) {
        Some(line) => tracing::info!("{line}"),
        None if matches!(news, News::Sampled) && seconds > 0 && seconds.is_multiple_of(10) => {
            tracing::info!("{seconds} s: {} phones in service", world.in_service());
        }
        None => {}
    }
}
