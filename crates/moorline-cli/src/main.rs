//! The `moorline` program: a Harbor gateway, simulated phones and operators' tools.

mod cert;
mod connect;
mod demo;
mod fleet;
mod gateway;
mod harbor;
mod keys;
mod phones;
mod top;

use clap::{Parser, Subcommand};
use std::io::{self, IsTerminal};
use std::process::ExitCode;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::{filter::Targets, layer::SubscriberExt, util::SubscriberInitExt};

/// Past this, log lines are dropped.
const UNWRITTEN_LINES_MAX: usize = 8192;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A QUIC gateway for mobile games, and the tools to run and test it.
#[derive(Parser)]
#[command(name = "moorline", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// What to log on standard error, such as `warn` or `info,moorline_core=debug`
    #[arg(
        long,
        global = true,
        env = "MOORLINE_LOG",
        value_name = "FILTER",
        default_value = "info",
        display_order = 999
    )]
    log: Targets,
}

#[derive(Subcommand)]
enum Command {
    /// Run gateways and phones through loss, rebinding, key changes and a kill, in about 20 s
    Demo,
    /// Play a workload against gateways with simulated phones, checking every byte
    Phones(phones::Arguments),
    /// Start many gateways on this machine, load them, and kill and pause some
    Fleet(fleet::Arguments),
    /// Serve phones with the Harbor protocol
    Gateway(gateway::Arguments),
    /// Watch a gateway or a fleet live
    Top(top::Arguments),
    /// Pipe standard input and output through a stream
    Connect(connect::Arguments),
    /// Create and roll a fleet's keyring
    #[command(subcommand)]
    Keys(keys::Arguments),
    /// Make a self-signed certificate for development
    Cert(cert::Arguments),
}

impl Command {
    fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Demo => demo::run(),
            Self::Phones(arguments) => phones::run(arguments),
            Self::Fleet(arguments) => fleet::run(arguments),
            Self::Gateway(arguments) => gateway::run(arguments),
            Self::Top(arguments) => top::run(arguments),
            Self::Connect(arguments) => connect::run(arguments),
            Self::Keys(arguments) => keys::run(arguments),
            Self::Cert(arguments) => cert::run(arguments),
        }
    }
}

/// A gateway's workers must not wait for a slow reader (P5). The tools wait, and so lose no line.
fn log_writer(command: &Command) -> (BoxMakeWriter, Option<WorkerGuard>) {
    if !matches!(command, Command::Gateway(_)) {
        return (BoxMakeWriter::new(io::stderr), None);
    }
    let (queue, flusher) = NonBlockingBuilder::default().buffered_lines_limit(UNWRITTEN_LINES_MAX).finish(io::stderr());
    (BoxMakeWriter::new(queue), Some(flusher))
}

fn main() -> ExitCode {
    let Arguments { command, log } = Arguments::parse();
    let (stderr, flusher) = log_writer(&command);
    let lines = tracing_subscriber::fmt::layer().with_writer(stderr).with_ansi(io::stderr().is_terminal());
    tracing_subscriber::registry().with(lines).with(log).init();
    let outcome = command.run();
    drop(flusher);
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
