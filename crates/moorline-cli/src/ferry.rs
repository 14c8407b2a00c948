//! `moorline ferry`: a gateway's way in for phones whose network blocks UDP.

use crate::gateway;
use anyhow::{Context, Result};
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use humantime::parse_duration;
use moorline::files;
use moorline_ferry::{Config, Ferry, IpNet};
use prometheus_client::encoding::prometheus_text;
use sd_notify::NotifyState;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket};
use tokio::signal::unix::{SignalKind, signal};

/// All the phones of a ferry that has restarted dial within a moment.
const BACKLOG: u32 = 4096;
/// A worker rests this long before it sleeps, so that one wake-up serves many datagrams (journal/ferry-cost.md).
const PAUSE: Duration = Duration::from_micros(1000);

#[derive(clap::Args)]
#[command(after_help = "SIGHUP reloads the certificate. SIGTERM or Ctrl-C drains.")]
pub struct Arguments {
    /// The TCP address that phones dial
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:4433")]
    listen: SocketAddr,
    /// The gateway's UDP address. Behind a balancer, the fleet's
    #[arg(long, value_name = "GATEWAY", default_value = "127.0.0.1:4433")]
    to: SocketAddr,
    /// The address to send from. Behind a balancer, this machine's own [default: the system's choice]
    #[arg(long, value_name = "IP")]
    from: Option<IpAddr>,
    /// The certificate chain, in PEM
    #[arg(long, value_name = "FILE", default_value = "cert.pem")]
    cert: PathBuf,
    /// Its private key, in PEM
    #[arg(long, value_name = "FILE", default_value = "key.pem")]
    key: PathBuf,
    /// A key from `moorline keys ferry`, to prove players' addresses by [default: the gateway sees the ferry's address]
    #[arg(long, value_name = "FILE")]
    ferry_key: Option<PathBuf>,
    /// Believe X-Forwarded-For from these addresses or networks
    #[arg(long, value_name = "CIDR", value_delimiter = ',', value_parser = parse_network)]
    proxies: Vec<IpNet>,
    /// Threads that carry datagrams
    #[arg(long, value_name = "COUNT", default_value = "1")]
    workers: std::num::NonZeroUsize,
    /// Serve /metrics, /healthz and /readyz on this TCP address
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
    /// Refuse new tunnels past this many
    #[arg(long, value_name = "COUNT", default_value_t = defaults().tunnels_max, help_heading = "Limits")]
    max_tunnels: usize,
    /// The same for one IPv4 address or IPv6 /64
    #[arg(long, value_name = "COUNT", default_value_t = defaults().tunnels_per_address_max, help_heading = "Limits")]
    max_tunnels_per_address: usize,
    /// Read no more than this many datagrams a second from one tunnel
    #[arg(long, value_name = "COUNT", default_value_t = defaults().datagrams_per_s_max, help_heading = "Limits")]
    max_datagrams_per_s: u32,
    /// A drain ends the tunnels evenly over this time
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = parse_duration, help_heading = "Stopping")]
    drain_timeout: Duration,
}

fn defaults() -> Config {
    Config::new(([0; 4], 0).into())
}

fn parse_network(text: &str) -> Result<IpNet, ipnet::AddrParseError> {
    text.parse::<IpAddr>().map(IpNet::from).or_else(|_| text.parse())
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let mut config = Config::new(arguments.to);
    config.source = arguments.from;
    config.key = arguments.ferry_key.as_ref().map(files::read_ferry_key).transpose()?;
    config.proxies.clone_from(&arguments.proxies);
    config.tunnels_max = arguments.max_tunnels;
    config.tunnels_per_address_max = arguments.max_tunnels_per_address;
    config.datagrams_per_s_max = arguments.max_datagrams_per_s;
    let ferry = Ferry::new(config, &gateway::read_tls(&arguments.cert, &arguments.key, None)?.0)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(arguments.workers.get())
        .on_thread_park(|| std::thread::sleep(PAUSE))
        .enable_all()
        .build()?;
    runtime.block_on(serve(&arguments, ferry))?;
    tracing::info!("stopped");
    Ok(ExitCode::SUCCESS)
}

async fn serve(arguments: &Arguments, ferry: Ferry) -> Result<()> {
    let [hangup, terminate, interrupt] = [SignalKind::hangup(), SignalKind::terminate(), SignalKind::interrupt()]
        .map(|kind| signal(kind).context("cannot catch signals"));
    let (mut hangup, mut terminate, mut interrupt) = (hangup?, terminate?, interrupt?);
    let listener = listen(arguments.listen).with_context(|| format!("cannot listen on {}", arguments.listen))?;
    if let Some(address) = arguments.metrics {
        let scrapes = listen(address).with_context(|| format!("cannot serve metrics on {address}"))?;
        tracing::info!("metrics at http://{}/metrics", scrapes.local_addr()?);
        tokio::spawn(gateway::serve_routes(scrapes, routes(ferry.clone())));
    }
    if arguments.ferry_key.is_none() {
        tracing::warn!("no --ferry-key: the gateway will see this ferry's address in place of each player's");
    }
    tracing::info!(to = %arguments.to, "listening on {}", listener.local_addr()?);
    gateway::tell_systemd(&[NotifyState::Ready]);
    let mut serving = std::pin::pin!(ferry.serve(listener));
    loop {
        tokio::select! {
            () = &mut serving => return Ok(()),
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            _ = hangup.recv() => {
                match reload(arguments, &ferry) {
                    Ok(()) => tracing::info!("reloaded"),
                    Err(error) => tracing::error!("reload refused, so the old certificate stays: {error:#}"),
                }
                continue;
            }
        }
        if ferry.is_draining() {
            return Ok(());
        }
        gateway::tell_systemd(&[NotifyState::Stopping]);
        tracing::info!("draining; signal again to stop at once");
        ferry.drain(arguments.drain_timeout);
    }
}

fn reload(arguments: &Arguments, ferry: &Ferry) -> Result<()> {
    gateway::refuse_pipes([&arguments.cert, &arguments.key])?;
    let (tls, chain_fault) = gateway::read_tls(&arguments.cert, &arguments.key, None)?;
    chain_fault.map_or_else(|| Ok(ferry.set_tls(&tls)?), Err)
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if address.is_ipv6() {
        // As for a gateway, `[::]` serves IPv4 too, whatever the system's default.
        socket2::SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

fn routes(ferry: Ferry) -> axum::Router {
    let for_page = ferry.clone();
    axum::Router::new()
        .route("/metrics", get(async move || ([(CONTENT_TYPE, prometheus_text::CONTENT_TYPE)], for_page.prometheus())))
        .route("/readyz", get(async move || gateway::verdict(ferry.is_ready().await, "draining\n")))
        .route("/healthz", get(async || "ok\n"))
}
