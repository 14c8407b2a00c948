//! `moorline gateway`: the Harbor protocol on Moorline's handlers.
//!
//! Each connection has a [`phone::Phone`], which runs on the connection's worker. A room is one of the
//! endpoint's groups, and phones share the tick thread. One more thread serves signals and metrics.

mod arguments;
mod blocks;
mod gathering;
mod metrics;
mod phone;
mod roles;
mod settings;
mod ticker;
mod wheel;

pub use arguments::Arguments;

use anyhow::{Context, Result};
use moorline::{ConnectionRef, Endpoint, Metric, Server, StreamId, Turn};
use sd_notify::NotifyState;
use settings::Settings;
use std::process::ExitCode;
use std::sync::Arc;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// A stream of some phone, as other threads reach it.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Recipient {
    connection: ConnectionRef,
    stream: StreamId,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    crate::ALLOCATOR.start().context("cannot start the thread that faults memory in")?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).thread_name("control").enable_all().build()?;
    let _context = runtime.enter();
    // Before anyone can see the gateway running, since an uncaught SIGHUP would end it.
    let mut signals = Signals::catch().context("cannot catch signals")?;

    let settings = Settings::read(&arguments)?;
    let report = Arc::new(metrics::Report::new(arguments.id, &settings));
    let scrapes = arguments.metrics.map(|address| runtime.block_on(metrics::bind(address))).transpose()?;
    let server = start(&arguments, settings)?;
    let endpoint = server.endpoint().clone();
    if arguments.secret_file.is_none() {
        tracing::warn!("no --secret-file: after a restart, phones will wait out their idle timeout");
    }
    if let Some(listener) = scrapes {
        tracing::info!("metrics at http://{}/metrics", listener.local_addr()?);
        runtime.spawn(metrics::serve(listener, endpoint.clone(), server.health(), report.clone()));
    }
    tracing::info!(workers = endpoint.partitions(), "listening on {}", server.local_addr());
    tell_systemd(NotifyState::Ready);

    while runtime.block_on(signals.next()) == Request::Reload {
        reload(&arguments, &endpoint, &report);
    }
    server.stop();
    tell_systemd(NotifyState::Stopping);
    tracing::info!(connections = endpoint.total(Metric::Connections), "draining; signal again to stop at once");
    runtime.spawn(async move {
        while signals.next().await == Request::Reload {}
        endpoint.shut_down();
    });
    server.drain(arguments.drain_per_s, arguments.drain_timeout);
    server.shut_down();
    tracing::info!("stopped");
    Ok(ExitCode::SUCCESS)
}

fn start(arguments: &Arguments, settings: Settings) -> Result<Server> {
    let config = arguments.config()?;
    let ticker = Arc::new(ticker::Ticker::spawn().context("cannot start the tick thread")?);
    let mut builder = Server::builder(settings.tls).config(config).restart_hints(!arguments.no_restart_hints);
    builder = if arguments.pin || arguments.no_pin { builder.pin(arguments.pin) } else { builder.pin_to_own_cpus() };
    if arguments.datapath == arguments::Datapath::Xdp {
        builder = builder.datapath(moorline::Datapath::Xdp);
    }
    if let Some(workers) = arguments.workers {
        builder = builder.workers(workers.get());
    }
    if let Some(keyring) = settings.keyring {
        builder = builder.keyring(keyring);
    }
    if let Some(id) = arguments.id {
        builder = builder.gateway_id(id);
    }
    if let Some(siblings) = settings.siblings {
        builder = builder.siblings(siblings);
    }
    if let Some(directory) = &arguments.state_dir {
        builder = builder.state_dir(directory);
    }
    if let Some(directory) = &arguments.qlog_dir {
        builder = builder.qlog_dir(directory);
    }
    let accept = move |connection: &mut Turn<'_>| phone::Phone::new(connection.handle(), ticker.clone());
    Ok(builder.serve(arguments.listen, accept)?)
}

/// It does nothing outside a unit of `Type=notify`.
fn tell_systemd(state: NotifyState<'_>) {
    if let Err(error) = sd_notify::notify(&[state]) {
        tracing::warn!(%error, "cannot notify systemd");
    }
}

fn reload(arguments: &Arguments, endpoint: &Endpoint, report: &metrics::Report) {
    match Settings::read(arguments).and_then(|settings| settings.apply(endpoint)) {
        Ok(()) => {
            report.on_reloaded();
            tracing::info!("reloaded");
        }
        Err(error) => {
            report.on_reload_refused();
            tracing::error!("reload refused, so the old settings stay: {error:#}");
        }
    }
}

#[derive(PartialEq)]
enum Request {
    Reload,
    Stop,
}

struct Signals {
    hangup: Signal,
    terminate: Signal,
    interrupt: Signal,
}

impl Signals {
    fn catch() -> std::io::Result<Self> {
        Ok(Self {
            hangup: signal(SignalKind::hangup())?,
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }

    async fn next(&mut self) -> Request {
        tokio::select! {
            _ = self.hangup.recv() => Request::Reload,
            _ = self.terminate.recv() => Request::Stop,
            _ = self.interrupt.recv() => Request::Stop,
        }
    }
}
