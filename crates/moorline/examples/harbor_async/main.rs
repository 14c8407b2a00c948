//! The Harbor gateway as an ordinary tokio program, with a task for each stream.
//!
//!     harbor_async --listen 127.0.0.1:4433 --cert cert.pem --key key.pem --workers 4 --secret-file secret

mod streams;
mod ticks;

use anyhow::Context;
use clap::Parser;
use mimalloc::MiMalloc;
use moorline::{Connection, DatagramOptions, Listener, Server, ServerTls};
use moorline_heap::FaultAhead;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::task::Poll;
use streams::Gateway;

#[global_allocator]
static ALLOCATOR: FaultAhead<MiMalloc> = FaultAhead::new(MiMalloc);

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

fn attend(gateway: &'static Gateway, mut phone: Connection) -> impl Future<Output = ()> {
    poll_fn(move |context| {
        while let Poll::Ready(stream) = phone.poll_accept_bi(context) {
            let Ok((send, recv)) = stream else { return Poll::Ready(()) };
            gateway.spawn(send, recv);
        }
        while let Poll::Ready(Ok(data)) = phone.poll_recv_datagram(context) {
            let channel = data.first().copied().unwrap_or(0);
            _ = phone.send_datagram_with(data, DatagramOptions::default().replaces(channel.into()));
        }
        Poll::Pending
    })
}

// The tasks are a small part of the work. On the workers' cores, more threads for them lengthen the tails.
#[tokio::main(worker_threads = 1)]
async fn main() -> anyhow::Result<()> {
    ALLOCATOR.start().context("cannot start the thread that faults memory in")?;
    let listener = listen(&Flags::parse())?;
    let gateway = Box::leak(Box::new(Gateway::start(listener.endpoint().clone())));
    while let Ok(phone) = listener.accept().await {
        tokio::spawn(attend(gateway, phone));
    }
    Ok(())
}
