//! The metrics page: the endpoint's own, and what an operator must know of the last reload.

use super::Settings;
use anyhow::{Context, Result};
use axum::http::header::CONTENT_TYPE;
use moorline::{Endpoint, files};
use parking_lot::Mutex;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::net::TcpListener;

pub struct Report {
    id: Option<u16>,
    secrets: Mutex<String>,
    reloads: AtomicU64,
    reloads_refused: AtomicU64,
}

impl Report {
    pub fn new(id: Option<u16>, settings: &Settings) -> Self {
        Self { id, secrets: secret_lines(settings).into(), reloads: 0.into(), reloads_refused: 0.into() }
    }

    pub fn on_reloaded(&self, settings: &Settings) {
        *self.secrets.lock() = secret_lines(settings);
        self.reloads.fetch_add(1, Relaxed);
    }

    pub fn on_reload_refused(&self) {
        self.reloads_refused.fetch_add(1, Relaxed);
    }

    fn page(&self, endpoint: &Endpoint) -> String {
        format!(
            "{transport}\
             # HELP moorline_gateway_info The gateway's number and version.\n\
             # TYPE moorline_gateway_info gauge\n\
             moorline_gateway_info{{id=\"{id}\",version=\"{version}\"}} 1\n\
             # HELP moorline_reloads_total Reloads that took effect.\n\
             # TYPE moorline_reloads_total counter\n\
             moorline_reloads_total {reloads}\n\
             # HELP moorline_reloads_refused_total Reloads refused because of a bad file.\n\
             # TYPE moorline_reloads_refused_total counter\n\
             moorline_reloads_refused_total {refused}\n\
             # HELP moorline_secret_info The secrets of the keyring in use.\n\
             # TYPE moorline_secret_info gauge\n\
             {secrets}",
            transport = moorline::prometheus(endpoint),
            id = self.id.map(|id| id.to_string()).unwrap_or_default(),
            version = env!("CARGO_PKG_VERSION"),
            reloads = self.reloads.load(Relaxed),
            refused = self.reloads_refused.load(Relaxed),
            secrets = self.secrets.lock(),
        )
    }
}

fn secret_lines(settings: &Settings) -> String {
    let secrets = settings.keyring.iter().flat_map(|keyring| keyring.secrets());
    secrets
        .map(|secret| {
            let (id, stage, print) = (secret.config_id, files::stage_name(secret.stage), files::fingerprint(secret));
            format!("moorline_secret_info{{config_id=\"{id}\",stage=\"{stage}\",fingerprint=\"{print}\"}} 1\n")
        })
        .collect()
}

pub async fn bind(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot serve metrics on {address}"))
}

pub async fn serve(listener: TcpListener, endpoint: Endpoint, report: Arc<Report>) {
    let page = async move || ([(CONTENT_TYPE, "text/plain; version=0.0.4")], report.page(&endpoint));
    let routes = axum::Router::new().route("/metrics", axum::routing::get(page));
    if let Err(error) = axum::serve(listener, routes).await {
        tracing::error!("metrics are no longer served: {error}");
    }
}
