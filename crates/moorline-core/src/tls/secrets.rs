//! Takes the traffic secrets out of rustls.
//!
//! Its QUIC interface gives only expanded, opaque keys, five times the size of the secrets. Its key log gives the
//! secrets themselves, so each session has a copy of the settings with a key log of its own.

use crate::Side;
use crate::keys::{LevelKeys, OneRttKeys, Suite, TrafficSecret, TrafficSecrets};
use rustls::KeyLog;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// The client's and the server's secret of the Handshake level, then of the 1-RTT level, and the exporter's.
const LABELS: [&str; 5] = [
    "CLIENT_HANDSHAKE_TRAFFIC_SECRET",
    "SERVER_HANDSHAKE_TRAFFIC_SECRET",
    "CLIENT_TRAFFIC_SECRET_0",
    "SERVER_TRAFFIC_SECRET_0",
    "EXPORTER_SECRET",
];

type Secrets = [Option<TrafficSecret>; LABELS.len()];

/// One session's key log. It passes everything on to the user's own.
pub(super) struct Collector {
    /// In the order of [`LABELS`].
    secrets: Mutex<Secrets>,
    users_log: Arc<dyn KeyLog>,
}

impl Collector {
    /// Takes the place of `key_log`.
    pub(super) fn install(key_log: &mut Arc<dyn KeyLog>) -> Arc<Self> {
        let collector = Arc::new(Self { secrets: Mutex::default(), users_log: key_log.clone() });
        *key_log = collector.clone();
        collector
    }

    fn secrets(&self) -> MutexGuard<'_, Secrets> {
        self.secrets.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn handshake_keys(&self, side: Side, suite: Suite) -> Option<LevelKeys> {
        let [client, server, ..] = &*self.secrets();
        Some(LevelKeys::new(&oriented(side, suite, client.clone()?, server.clone()?)))
    }

    pub(super) fn client_handshake_secret(&self) -> Option<TrafficSecret> {
        self.secrets()[0].clone()
    }

    pub(super) fn one_rtt_keys(&self, side: Side, suite: Suite) -> Option<Box<OneRttKeys>> {
        let [.., client, server, exporter] = &*self.secrets();
        let secrets = oriented(side, suite, client.clone()?, server.clone()?);
        Some(Box::new(OneRttKeys::new(secrets, exporter.clone()?)))
    }

    /// A client keeps its session for tickets, and must not keep the secrets that key updates erase.
    pub(super) fn erase(&self) {
        *self.secrets() = Secrets::default();
    }
}

fn oriented(side: Side, suite: Suite, client: TrafficSecret, server: TrafficSecret) -> TrafficSecrets {
    let (local, peer) = if side == Side::Client { (client, server) } else { (server, client) };
    TrafficSecrets { suite, local, peer }
}

impl KeyLog for Collector {
    fn will_log(&self, label: &str) -> bool {
        LABELS.contains(&label) || self.users_log.will_log(label)
    }

    fn log(&self, label: &str, client_random: &[u8], secret: &[u8]) {
        if let Some(index) = LABELS.iter().position(|known| *known == label) {
            self.secrets()[index] = Some(TrafficSecret::new(secret));
        }
        if self.users_log.will_log(label) {
            self.users_log.log(label, client_random, secret);
        }
    }
}

impl fmt::Debug for Collector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Collector").finish_non_exhaustive()
    }
}
