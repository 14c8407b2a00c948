//! Phones that use one server in many ways until a set time, and record all that they do and see.

mod dial;
mod roles;
mod stack;
mod stream;

use audit_record::{Log, unix_time};
use clap::Parser;
use dial::Dialler;
use stack::Stack;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

/// Longer than any idle timeout and keep-alive together. What is still open then has hung.
const PATIENCE: Duration = Duration::from_secs(45);

#[derive(Parser)]
struct Flags {
    /// The server.
    #[arg(long)]
    connect: SocketAddr,
    /// Its certificate, which must be valid for `*.audit.test`.
    #[arg(long)]
    ca: PathBuf,
    /// Whether it is the recording server, which has more endings and no rooms.
    #[arg(long)]
    recorder: bool,
    /// Random bytes, from which each stream sends its own part.
    #[arg(long)]
    pad: PathBuf,
    /// The file to write.
    #[arg(long)]
    record: PathBuf,
    /// The QUIC stacks that they use.
    #[arg(long, num_args = 1.., required = true)]
    stacks: Vec<Stack>,
    /// Phones at a time on each stack.
    #[arg(long)]
    phones: usize,
    /// The Unix time at which they start to leave.
    #[arg(long)]
    until: f64,
}

fn main() -> anyhow::Result<()> {
    let flags = Flags::parse();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1 + flags.stacks.len()).enable_all().build()?;
    runtime.block_on(play(&flags))
}

async fn play(flags: &Flags) -> anyhow::Result<()> {
    let until = Instant::now() + Duration::from_secs_f64(flags.until).saturating_sub(unix_time());
    let dialler = Box::leak(Box::new(Dialler::new(flags, Log::create(&flags.record)?)?));
    let slots = flags.stacks.iter().flat_map(|&stack| (0..flags.phones).map(move |slot| (stack, slot)));
    let phones: JoinSet<_> = slots.map(|(stack, slot)| roles::play(dialler, stack, slot, until)).collect();
    // A hang is left in the record for the checker to find.
    timeout_at(until + PATIENCE, phones.join_all()).await.into_iter().flatten().collect()
}
