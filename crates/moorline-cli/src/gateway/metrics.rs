//! The operators' port: the metrics page, and the checks of liveness and readiness.

use super::{Arguments, Standing, joining};
use crate::logging;
use axum::http::StatusCode;
use axum::http::header::{CONNECTION, CONTENT_TYPE};
use axum::response::{IntoResponse, Redirect};
use axum::routing::get;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use moorline::cluster::Monitor;
use moorline::{Endpoint, Health, Server, files};
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::{
    counter::{ConstCounter, Counter},
    family::Family,
    gauge::Gauge,
};
use prometheus_client::registry::Registry;
use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, spawn_blocking};

/// Under the 1 s for which Kubernetes waits, so that the answer names the cause.
const LIVENESS_PATIENCE: Duration = Duration::from_millis(800);
/// Past this the oldest is closed, so that idle ones can neither use up the descriptors nor keep a probe out.
const CONNECTIONS_MAX: usize = 128;

type Info<const LABELS: usize> = Family<[(&'static str, String); LABELS], Gauge>;

/// What the gateway adds to the endpoint's metrics: which settings are in use.
pub struct Report {
    registry: Registry,
    /// A secret that the gateway made for itself is not listed.
    has_keyring: bool,
    pub cluster: Option<Monitor>,
    reloads: Counter,
    reloads_refused: Counter,
}

impl Report {
    pub fn new(arguments: &Arguments, server: &Server) -> Self {
        let gateway = Info::default();
        let (reloads, reloads_refused) = (Counter::default(), Counter::default());
        let id = server
            .endpoint()
            .cluster()
            .map(|it| it.gateway())
            .or(arguments.id)
            .map(|id| id.to_string())
            .unwrap_or_default();
        gateway.get_or_create(&[("id", id), ("version", env!("CARGO_PKG_VERSION").into())]).set(1);
        let mut registry = Registry::with_prefix("moorline");
        registry.register("gateway_info", "The gateway's number and version", gateway);
        registry.register("reloads", "Reloads that took effect", reloads.clone());
        registry.register("reloads_refused", "Reloads refused because of a bad file", reloads_refused.clone());
        Self {
            registry,
            has_keyring: arguments.secret_file.is_some(),
            cluster: server.cluster_monitor(),
            reloads,
            reloads_refused,
        }
    }

    pub fn on_reloaded(&self) {
        self.reloads.inc();
    }

    pub fn on_reload_refused(&self) {
        self.reloads_refused.inc();
    }

    /// The endpoint is asked, since it keeps a secret that left the file until its grace is over, and no longer.
    fn secrets(&self, endpoint: &Endpoint) -> Registry {
        let secrets = Info::default();
        for secret in endpoint.keyring().secrets().iter().filter(|_| self.has_keyring) {
            let labels = [
                ("config_id", secret.config_id.to_string()),
                ("stage", files::stage_name(secret.stage).into()),
                ("fingerprint", files::fingerprint(secret)),
            ];
            secrets.get_or_create(&labels).set(1);
        }
        let mut registry = Registry::with_prefix("moorline");
        registry.register("secret_info", "The secrets in force", secrets);
        registry
    }

    fn page(&self, endpoint: &Endpoint) -> String {
        let mut page = moorline::prometheus(endpoint);
        let (mut log, dropped) = (Registry::with_prefix("moorline"), ConstCounter::new(logging::lines_dropped()));
        log.register("log_lines_dropped", "Log lines dropped because their reader was behind", dropped);
        let cluster = self.cluster.as_ref().map(|it| joining::metrics(it, endpoint));
        for registry in [&self.registry, &self.secrets(endpoint), &log].into_iter().chain(&cluster) {
            prometheus_text::encode(&mut page, registry).expect("a string takes any text");
        }
        page
    }
}

/// A listener that leaves new connections to a successor, while those that it has accepted are still answered.
pub struct Scrapes {
    pub address: SocketAddr,
    listener: Option<TcpListener>,
    standing: Standing,
}

impl Scrapes {
    pub fn new(listener: std::net::TcpListener, standing: Standing) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        Ok(Self { address: listener.local_addr()?, listener: Some(TcpListener::from_std(listener)?), standing })
    }
}

impl Listener for Scrapes {
    type Io = TcpStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (TcpStream, SocketAddr) {
        if let Some(listener) = &mut self.listener {
            tokio::select! {
                biased;
                () = self.standing.replaced() => {}
                accepted = Listener::accept(listener) => return accepted,
            }
        }
        self.listener = None;
        std::future::pending().await
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }
}

pub async fn serve(listener: Scrapes, endpoint: Endpoint, health: Health, report: Arc<Report>) {
    let (standing, accepting) = (listener.standing.clone(), endpoint.clone());
    let page = get(async move || {
        let page = report.page(&endpoint);
        // Asked afterwards, since the connections may have left while the page was written. A new TCP connection reaches the successor.
        if standing.is_replaced().await {
            return ([(CONNECTION, "close")], Redirect::temporary("/metrics")).into_response();
        }
        ([(CONTENT_TYPE, prometheus_text::CONTENT_TYPE)], page).into_response()
    });
    let for_readiness = health.clone();
    let readiness = get(async move || {
        let is_joining = accepting.is_accepting() && !accepting.is_evacuating();
        verdict(for_readiness.is_ready(), if is_joining { "joining the cluster\n" } else { "draining\n" })
    });
    let liveness = get(async move || {
        let is_live = spawn_blocking(move || health.is_live(LIVENESS_PATIENCE)).await;
        verdict(is_live.unwrap_or(false), "a worker is stuck\n")
    });
    let routes = axum::Router::new().route("/metrics", page).route("/readyz", readiness).route("/healthz", liveness);
    serve_routes(listener, routes).await;
}

pub async fn serve_routes(mut listener: impl Listener, routes: axum::Router) {
    let mut served = VecDeque::<JoinHandle<_>>::new();
    loop {
        let (stream, _) = listener.accept().await;
        served.retain(|connection| !connection.is_finished());
        if served.len() == CONNECTIONS_MAX
            && let Some(oldest) = served.pop_front()
        {
            oldest.abort();
            oldest.await.ok();
        }
        let service = TowerToHyperService::new(routes.clone());
        served.push_back(tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service)));
    }
}

pub fn verdict(holds: bool, otherwise: &'static str) -> (StatusCode, &'static str) {
    if holds { (StatusCode::OK, "ok\n") } else { (StatusCode::SERVICE_UNAVAILABLE, otherwise) }
}
