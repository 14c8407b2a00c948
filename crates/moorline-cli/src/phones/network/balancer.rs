//! Puts a cluster's gateways, which have a port each, behind the first one's address.

use crate::phones::clock::{Micros, NEVER, SECOND};
use crate::phones::rng::derive;
use crate::phones::target::History;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

/// From a gateway's start until it has passed its health checks.
const CHECKED_AFTER: Micros = 2 * SECOND;

pub struct Balancer {
    backends: Vec<Backend>,
    by_address: HashMap<SocketAddr, usize>,
    /// For each role, the gateway that last sent to it, and since when that one has.
    holders: Vec<(AtomicUsize, AtomicU64)>,
}

struct Backend {
    address: SocketAddr,
    used_from: AtomicU64,
    history: Mutex<History>,
}

impl Balancer {
    pub fn new(addresses: &[SocketAddr], roles: usize) -> Self {
        let backend = |&address| Backend { address, used_from: AtomicU64::new(0), history: Mutex::default() };
        Self {
            backends: addresses.iter().map(backend).collect(),
            by_address: addresses.iter().copied().zip(0..).collect(),
            holders: (0..roles).map(|_| Default::default()).collect(),
        }
    }

    /// A gateway that comes or goes moves only its own share of the phones' addresses.
    pub fn choose(&self, now: Micros, phone: Ipv4Addr) -> SocketAddr {
        let count = self.backends.len() as u64;
        let mut drawn = (0..32).map(|draw| &self.backends[(derive(&[phone.to_bits().into(), draw]) % count) as usize]);
        drawn.find(|it| it.used_from.load(Relaxed) <= now).unwrap_or(&self.backends[0]).address
    }

    /// Returns the address that the phone sees.
    pub fn on_reply(&self, now: Micros, from: SocketAddr, role: Option<usize>) -> SocketAddr {
        let Some(&gateway) = self.by_address.get(&from) else { return from };
        if let Some((holder, since)) = role.map(|role| &self.holders[role])
            && holder.swap(gateway, Relaxed) != gateway
        {
            since.store(now, Relaxed);
        }
        self.backends[0].address
    }

    pub fn remove(&self, gateway: usize) {
        self.backends[gateway].used_from.store(NEVER, Relaxed);
    }

    pub fn on_killed(&self, gateway: usize, now: Micros) {
        self.backends[gateway].history.lock().kill(now);
    }

    pub fn on_started(&self, gateway: usize, now: Micros) {
        let Backend { used_from, history, .. } = &self.backends[gateway];
        used_from.store(now + CHECKED_AFTER, Relaxed);
        history.lock().kills.iter_mut().for_each(|kill| kill.end = kill.end.min(now));
    }

    pub fn has_killed_since(&self, since: Micros) -> bool {
        self.backends.iter().any(|it| it.history.lock().killed_since(since).is_some())
    }

    /// When the process was killed that had the connection which this role began at `answered`.
    pub fn orphaned(&self, role: usize, answered: Micros) -> Option<Micros> {
        let (holder, since) = &self.holders[role];
        self.backends[holder.load(Relaxed)].history.lock().killed_since(answered.max(since.load(Relaxed)))
    }
}
