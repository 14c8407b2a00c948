//! A server that records what its application sees on `audit/1` connections. It serves `harbor/1` too,
//! unrecorded, so that it can be loaded like a gateway, and takes the gateway's flags and signals.

mod progress;
mod recorded;
#[path = "../../../../crates/moorline/examples/harbor_async/streams.rs"]
mod streams;
#[path = "../../../../crates/moorline/examples/harbor_async/ticks.rs"]
mod ticks;

use audit_record::Log;
use clap::Parser;
use moorline::files::read_keyring;
use moorline::{Connection, Datapath, EndpointConfig, Listener, ListenerOptions, Server, ServerTls};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use streams::Gateway;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Notify;

/// `accept` then ends by right.
static IS_REPLACED: AtomicBool = AtomicBool::new(false);

/// But for the first two, these mean what they do to `moorline gateway`.
#[derive(Parser)]
struct Flags {
    /// The file to write.
    #[arg(long)]
    record: PathBuf,
    /// Lets a successor take over. `harbor/1` then has no rooms.
    #[arg(long)]
    carry_over: bool,
    #[arg(long)]
    take_over: bool,
    #[arg(long)]
    listen: SocketAddr,
    #[arg(long)]
    metrics: SocketAddr,
    #[arg(long)]
    cert: PathBuf,
    #[arg(long)]
    key: PathBuf,
    #[arg(long)]
    secret_file: PathBuf,
    #[arg(long)]
    state_dir: PathBuf,
    #[arg(long)]
    id: u16,
    #[arg(long)]
    workers: usize,
    #[arg(long)]
    no_pin: bool,
    #[arg(long, value_parser = ["xdp"])]
    datapath: Option<String>,
    #[arg(long, value_parser = humantime::parse_duration)]
    rotate_reset_key_every: Duration,
    #[arg(long)]
    update_keys_every_packets: u64,
    #[arg(long)]
    shuffle_per_s: u32,
    #[arg(long, value_parser = humantime::parse_duration)]
    drain_timeout: Duration,
}

fn listen(flags: &Flags, replaced: Arc<Notify>) -> anyhow::Result<Listener> {
    let tls = ServerTls::from_pem(&std::fs::read(&flags.cert)?, &std::fs::read(&flags.key)?)?;
    let mut config = EndpointConfig::default();
    config.rotate_reset_key_every = flags.rotate_reset_key_every;
    config.shuffle_per_s = flags.shuffle_per_s;
    config.transport.update_keys_every_packets = flags.update_keys_every_packets;
    config.transport.dropped_code = recorded::DROPPED_CODE;
    let server = Server::builder(tls.alpn(["audit/1", "harbor/1"]).build()?)
        .config(config)
        .workers(flags.workers)
        .datapath(if flags.datapath.is_some() { Datapath::Xdp } else { Datapath::Udp })
        .pin(!flags.no_pin)
        .gateway_id(flags.id)
        .keyring(read_keyring(&flags.secret_file)?)
        .state_dir(&flags.state_dir);
    if !flags.carry_over {
        return Ok(server.listen(flags.listen)?);
    }
    let server = server.take_over(flags.take_over).on_replaced(|_| IS_REPLACED.store(true, SeqCst));
    let server = server.hand_over(move |_| replaced.notify_one());
    Ok(server.listen_with(flags.listen, ListenerOptions::default().carry_over(()))?)
}

/// The number in a server name such as `c17.audit.test`.
fn number_of(connection: &Connection) -> Option<u32> {
    connection.peer().server_name.as_ref()?.split('.').next()?.strip_prefix('c')?.parse().ok()
}

async fn accept(listener: &Listener, log: Log, unrecorded: Option<Log>) {
    let gateway: &Gateway = Box::leak(Box::new(Gateway::start(listener.endpoint().clone())));
    while let Ok(connection) = listener.accept().await {
        match number_of(&connection).map(|number| log.connection(number)).or(unrecorded) {
            Some(log) => tokio::spawn(recorded::attend(connection, log)),
            None => tokio::spawn(async move {
                while let Ok((send, recv)) = connection.accept_bi().await {
                    gateway.spawn(send, recv);
                }
            }),
        };
    }
    if !IS_REPLACED.load(SeqCst) {
        log.mark("stopped");
    }
}

async fn serve_metrics(listener: &Listener, port: TcpListener) {
    while let Ok((mut socket, _)) = port.accept().await {
        let reply = format!("HTTP/1.0 200 OK\r\n\r\n{}", moorline::prometheus(listener.endpoint()));
        // A scrape that gave up during a pause is no concern.
        _ = socket.read(&mut [0; 1024]).await;
        _ = socket.write_all(reply.as_bytes()).await;
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let flags = Flags::parse();
    let (mut terminate, mut hangup) = (signal(SignalKind::terminate())?, signal(SignalKind::hangup())?);
    let (log, replaced) = (Log::create(&flags.record)?, Arc::new(Notify::new()));
    let unrecorded = flags.carry_over.then(Log::discard).transpose()?;
    let listener: &Listener = Box::leak(Box::new(listen(&flags, replaced.clone())?));
    tokio::spawn(accept(listener, log, unrecorded));
    let port = TcpSocket::new_v4()?;
    // A predecessor may still have it.
    port.set_reuseport(true)?;
    port.bind(flags.metrics)?;
    tokio::spawn(serve_metrics(listener, port.listen(16)?));
    eprintln!("listening on {}", flags.listen);
    loop {
        tokio::select! {
            _ = hangup.recv() => listener.endpoint().set_keyring(&read_keyring(&flags.secret_file)?)?,
            () = replaced.notified() => return Ok(()),
            _ = terminate.recv() => break,
        }
    }
    listener.drain(5000, flags.drain_timeout).await;
    // The tasks have yet to note how their streams ended.
    tokio::time::sleep(2 * recorded::SINK_DELAY).await;
    Ok(())
}
