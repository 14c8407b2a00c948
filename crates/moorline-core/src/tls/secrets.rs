//! Takes the traffic secrets out of rustls.
//!
//! Its QUIC interface gives only expanded, opaque keys, five times the size of the secrets. Its key
//! log gives the secrets themselves, but belongs to the settings that all sessions share. rustls logs
//! on the thread that feeds it and before that call returns, so a thread-local carries them back.

use crate::Side;
use crate::keys::{Suite, TrafficSecret, TrafficSecrets};
use rustls::KeyLog;
use std::cell::RefCell;
use std::sync::Arc;

/// The client's and the server's secret of the Handshake level, then of the 1-RTT level.
const LABELS: [&str; 4] = [
    "CLIENT_HANDSHAKE_TRAFFIC_SECRET",
    "SERVER_HANDSHAKE_TRAFFIC_SECRET",
    "CLIENT_TRAFFIC_SECRET_0",
    "SERVER_TRAFFIC_SECRET_0",
];

thread_local! {
    static LOGGED: RefCell<Logged> = RefCell::default();
}

/// The secrets that one session has logged and not yet used, in the order of [`LABELS`].
#[derive(Clone, Default)]
pub(super) struct Logged([Option<TrafficSecret>; 4]);

impl Logged {
    /// Runs `feed` and collects what it logs, even if it panics or a hook runs another session inside it.
    pub(super) fn collect<T>(&mut self, feed: impl FnOnce() -> T) -> T {
        struct Lent<'a>(&'a mut Logged);
        impl Drop for Lent<'_> {
            fn drop(&mut self) {
                self.0.swap_with_thread();
            }
        }
        self.swap_with_thread();
        let _lent = Lent(self);
        feed()
    }

    fn swap_with_thread(&mut self) {
        LOGGED.with_borrow_mut(|logged| std::mem::swap(logged, self));
    }

    pub(super) fn take_handshake(&mut self, side: Side, suite: Suite) -> Option<TrafficSecrets> {
        self.take(0, side, suite)
    }

    pub(super) fn take_one_rtt(&mut self, side: Side, suite: Suite) -> Option<TrafficSecrets> {
        self.take(2, side, suite)
    }

    fn take(&mut self, first: usize, side: Side, suite: Suite) -> Option<TrafficSecrets> {
        let (client, server) = (self.0[first].take()?, self.0[first + 1].take()?);
        let (local, peer) = if side == Side::Client { (client, server) } else { (server, client) };
        Some(TrafficSecrets { suite, local, peer })
    }
}

/// The key log of all our settings. It passes everything on to the user's own, if there is one.
#[derive(Debug)]
pub(super) struct Collector(pub(super) Option<Arc<dyn KeyLog>>);

impl Collector {
    fn users_log(&self, label: &str) -> Option<&Arc<dyn KeyLog>> {
        self.0.as_ref().filter(|log| log.will_log(label))
    }
}

impl KeyLog for Collector {
    fn will_log(&self, label: &str) -> bool {
        LABELS.contains(&label) || self.users_log(label).is_some()
    }

    fn log(&self, label: &str, client_random: &[u8], secret: &[u8]) {
        if let Some(index) = LABELS.iter().position(|known| *known == label) {
            LOGGED.with_borrow_mut(|logged| logged.0[index] = Some(TrafficSecret::new(secret)));
        }
        if let Some(log) = self.users_log(label) {
            log.log(label, client_random, secret);
        }
    }
}
