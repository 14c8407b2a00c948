//! The Harbor gateway as an ordinary tokio program, with a task for each stream.
//!
//!     harbor_async --listen 127.0.0.1:4433 --cert cert.pem --key key.pem --workers 4 --secret-file secret

mod rooms;
mod streams;
mod ticks;

use anyhow::Context;
use clap::Parser;
use moorline::{Connection, Listener, Server, ServerTls};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use streams::Gateway;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A gateway for the Harbor protocol, on Moorline's async handles.
#[derive(Parser)]
struct Flags {
    /// The UDP address to listen on.
    #[arg(long)]
    listen: SocketAddr,
    /// The certificate chain, in PEM.
    #[arg(long)]
    cert: PathBuf,
    /// Its private key, in PEM.
    #[arg(long)]
    key: PathBuf,
    /// The number of transport threads.
    #[arg(long, default_value_t = 1)]
    workers: usize,
    /// A keyring, or a secret of 64 hex digits.
    #[arg(long)]
    secret_file: Option<PathBuf>,
    /// Run the tasks on one shared runtime with this many threads, not on one beside each worker.
    #[arg(long)]
    task_threads: Option<usize>,
}

fn read(path: &Path) -> anyhow::Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

fn listen(flags: &Flags) -> anyhow::Result<Listener> {
    let tls = ServerTls::from_pem(&read(&flags.cert)?, &read(&flags.key)?)?.alpn(["harbor/1"]).build()?;
    let mut server = Server::builder(tls).workers(flags.workers).pin(true);
    if let Some(path) = &flags.secret_file {
        server = server.keyring(moorline::files::read_keyring(path)?);
    }
    Ok(server.listen(flags.listen)?)
}

async fn attend(gateway: &'static Gateway, phone: Connection) {
    while let Ok((send, recv)) = phone.accept_bi().await {
        tokio::spawn(gateway.serve(send, recv));
    }
}

/// A single-threaded runtime on the core of transport worker `index`.
fn runtime_beside(index: usize) -> anyhow::Result<tokio::runtime::Handle> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
    let allowed = sched_getaffinity(None)?;
    let cpu = (0..CpuSet::MAX_CPU).filter(|cpu| allowed.is_set(*cpu)).cycle().nth(index).context("no CPU")?;
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().name(format!("tasks-{index}")).spawn(move || {
        let mut one = CpuSet::new();
        one.set(cpu);
        _ = sched_setaffinity(None, &one);
        runtime.block_on(std::future::pending::<()>());
    })?;
    Ok(handle)
}

fn main() -> anyhow::Result<()> {
    let flags = Flags::parse();
    let listener = listen(&flags)?;
    let gateway = Box::leak(Box::new(Gateway::start()));
    let shared = tokio::runtime::Builder::new_multi_thread().worker_threads(flags.task_threads.unwrap_or(1)).build()?;
    let runtimes = match flags.task_threads {
        Some(_) => vec![shared.handle().clone(); flags.workers],
        None => (0..flags.workers).map(runtime_beside).collect::<Result<_, _>>()?,
    };
    runtimes[0].block_on(async {
        while let Ok(phone) = listener.accept().await {
            runtimes[phone.partition().unwrap_or(0)].spawn(attend(gateway, phone));
        }
    });
    Ok(())
}
