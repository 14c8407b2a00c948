//! `moorline phones`: simulated phones that play a workload against Harbor gateways and check every byte.
//!
//! The main thread is the [`conductor`]. Each of the client's worker threads has a [`director`], which
//! dials and disturbs its share of the phones and stands between them and the socket as their
//! [`network`]. Each connection is a [`phone`], whose [`stream`]s feed the checkers in [`check`].

mod cast;
mod check;
pub mod clock;
pub mod conductor;
mod dial;
mod director;
mod failover;
mod handshakes;
mod network;
mod phone;
pub mod results;
pub mod rng;
pub mod session;
mod stream;
pub mod supervisor;
mod target;
pub mod workload;
pub mod world;

use anyhow::{Context, Result, ensure};
use conductor::{Outage, catch_interrupts};
use dial::Greetings;
use session::{Opponents, Script, Tuning, log_progress};
use std::ffi::OsString;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use supervisor::{Placement, SERVER_NAME, Supervisor};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("opponent").required(true).args(["connect", "gateway", "check"]))]
pub struct Arguments {
    #[command(flatten)]
    script: Script,
    /// The gateways' addresses; each gets the workload's phones
    #[arg(long, value_name = "ADDR", num_args = 1.., value_delimiter = ',', conflicts_with_all = ["gateway_cpus", "port", "workers"])]
    connect: Vec<SocketAddr>,
    /// The certificate that the gateways' own must lead to, with --connect
    #[arg(long, value_name = "FILE", default_value = "cert.pem", conflicts_with = "gateway")]
    ca: PathBuf,
    /// The name in the gateways' certificate, with --connect
    #[arg(long, value_name = "NAME", default_value = SERVER_NAME, conflicts_with = "gateway")]
    server_name: String,
    /// Gateways are killed or drained from outside: resets, timeouts and closes are explicit ends, not faults
    #[arg(long, conflicts_with = "gateway")]
    expect_outages: bool,
    /// Only validate the workload
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    tuning: Tuning,
    /// Transport threads of the gateway that is started
    #[arg(long, value_name = "N", default_value = "4")]
    workers: NonZeroUsize,
    #[command(flatten)]
    placement: Placement,
    /// A gateway to start, kill, pause, replace and measure; it is given --listen, --cert, --key, --workers and --secret-file
    #[arg(last = true, value_name = "GATEWAY_CMD")]
    gateway: Vec<OsString>,
}

pub fn run(mut arguments: Arguments) -> Result<ExitCode> {
    let workload = arguments.script.load()?;
    if arguments.check {
        crate::output::print("the workload is valid\n")?;
        return Ok(ExitCode::SUCCESS);
    }
    let interrupted = catch_interrupts()?;
    let outages = workload.events.iter().filter(|event| event.is_outage());
    let outages: Vec<_> = outages.map(|event| Outage { gateway: 0, event: event.clone() }).collect();
    let mut supervisor;
    let opponents = if arguments.connect.is_empty() {
        if arguments.placement.wire.is_some() {
            arguments.tuning.source_range.get_or_insert(supervisor::WIRE_PHONES);
        }
        supervisor = Supervisor::new(1, &arguments.placement)?;
        supervisor.launch(0, &arguments.gateway, arguments.workers.get())?;
        Opponents::Supervised { supervisor: &mut supervisor, outages, cpus: arguments.placement.gateway_cpus }
    } else {
        ensure!(
            outages.is_empty() || arguments.expect_outages,
            "the workload kills, pauses or replaces its gateway: give a gateway command after `--`, or --expect-outages"
        );
        let ca =
            std::fs::read(&arguments.ca).with_context(|| format!("cannot read --ca {}", arguments.ca.display()))?;
        let greetings = Greetings::new(&ca, &arguments.server_name)?;
        Opponents::Outside { addresses: arguments.connect, greetings, expect_outages: arguments.expect_outages }
    };
    let results = arguments.tuning.play(workload, opponents, &interrupted, &mut log_progress)?;
    arguments.script.publish(&results, serde_json::Value::Null)?;
    Ok(results.exit_code())
}
