//! A ferry carries QUIC's datagrams between TCP and one gateway, for phones whose network blocks UDP.
//!
//! Each phone has a tunnel: a WebSocket over TLS, with one datagram in each message. Each tunnel has a UDP socket of its
//! own, so the gateway sees one more NAT. The ferry cannot read what it carries.
//!
//! ```no_run
//! # async fn serve(tls: moorline::ServerTls) -> Result<(), Box<dyn std::error::Error>> {
//! use moorline_ferry::{Config, Ferry};
//!
//! let ferry = Ferry::new(Config::new("127.0.0.1:4433".parse()?), &tls)?;
//! ferry.serve(tokio::net::TcpListener::bind("0.0.0.0:443").await?).await;
//! # Ok(()) }
//! ```

#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod config;
mod metrics;
mod places;
mod proxies;
mod rate;
mod readiness;
mod tunnel;

pub use config::Config;
pub use ipnet::IpNet;
pub use moorline_core::ferry::{FerryKey, PATH};

use metrics::Metrics;
use moorline_core::ConfigError;
use moorline_core::tls::ServerTls;
use places::Places;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_rustls::TlsAcceptor;
use tunnel::Tunnel;

/// The step of a drain, and the rest after a failed `accept`.
const TICK: Duration = Duration::from_millis(10);

/// A ferry. Clones share it.
#[derive(Clone)]
pub struct Ferry(Arc<Shared>);

struct Shared {
    config: Config,
    tls: watch::Sender<TlsAcceptor>,
    places: Places,
    metrics: Metrics,
    /// How long the drain is to take, once there is one.
    drain: watch::Sender<Option<Duration>>,
    /// Each permit ends one tunnel.
    dismissals: Semaphore,
    /// By its last answer.
    is_gateway_ready: AtomicBool,
}

impl Ferry {
    /// Checks the settings. Phones trust a ferry as they do its gateway, so give both the same certificate.
    pub fn new(config: Config, tls: &ServerTls) -> Result<Self, ConfigError> {
        Ok(Self(Arc::new(Shared {
            config: config.checked()?,
            tls: watch::Sender::new(Arc::new(tls.for_tcp()?).into()),
            places: Places::default(),
            metrics: Metrics::default(),
            drain: watch::Sender::new(None),
            dismissals: Semaphore::new(0),
            is_gateway_ready: AtomicBool::new(false),
        })))
    }

    /// Gives new tunnels another certificate.
    pub fn set_tls(&self, tls: &ServerTls) -> Result<(), ConfigError> {
        self.0.tls.send_replace(Arc::new(tls.for_tcp()?).into());
        Ok(())
    }

    /// Serves until a drain is over. Dropping the future ends its tunnels at once.
    pub async fn serve(&self, listener: TcpListener) {
        let (shared, mut tunnels, mut drain) = (&self.0, JoinSet::new(), self.0.drain.subscribe());
        let span = loop {
            if let Some(span) = *drain.borrow_and_update() {
                break span;
            }
            tokio::select! {
                accepted = listener.accept() => match accepted {
                    Ok((stream, peer)) => {
                        // Here, so that the limits count tasks that have yet to run.
                        if let Some(tunnel) = Tunnel::admit(shared, peer) {
                            tunnels.spawn(tunnel.serve(stream));
                        }
                    }
                    Err(error) => {
                        tracing::debug!(%error, "cannot accept a tunnel");
                        shared.metrics.socket_errors.inc();
                        sleep(TICK).await;
                    }
                },
                Some(_) = tunnels.join_next() => {}
                _ = drain.changed() => {}
            }
        };
        drop(listener);
        let (began, all, mut dismissed) = (Instant::now(), tunnels.len(), 0);
        while !tunnels.is_empty() {
            let due = (all as f64 * began.elapsed().div_duration_f64(span).min(1.0)).ceil() as usize;
            shared.dismissals.add_permits(due - std::mem::replace(&mut dismissed, due));
            sleep(TICK).await;
            while tunnels.try_join_next().is_some() {}
        }
    }

    /// Stops listening, and ends the tunnels evenly over `span`. Their phones dial again, and keep their connections.
    pub fn drain(&self, span: Duration) {
        self.0.drain.send_replace(Some(span));
    }

    /// Whether [`Self::drain`] has been called.
    pub fn is_draining(&self) -> bool {
        self.0.drain.borrow().is_some()
    }

    /// Its metrics, as a page for Prometheus.
    pub fn prometheus(&self) -> String {
        self.0.metrics.page(self.0.places.taken())
    }
}

impl std::fmt::Debug for Ferry {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Ferry").field(&self.0.config).finish()
    }
}
