//! What the conductor, the directors and the phones share during a run.

use super::cast::{self, Part};
use super::clock::{self, Micros, NEVER};
use super::dial::Dialer;
use super::director::Agenda;
use super::failover::{Matches, Roaming};
use super::network::addresses::{Addresses, Lease};
use super::network::balancer::Balancer;
use super::results::stats::Stats;
use super::supervisor::Move;
use super::target::Target;
use super::workload::{Action, Workload};
use crate::harbor::unix_ns;
use anyhow::Result;
use ipnet::Ipv4Net;
use moorline::{ConnectionRef, Route, Turn};
use parking_lot::{Mutex, MutexGuard};
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

/// The choices of a run that are not in its workload.
pub struct Setting {
    /// The addresses that phones dial.
    pub gateways: Vec<SocketAddr>,
    /// Rooms span the gateways.
    pub is_cluster: bool,
    /// The gateways that the phones' network puts behind that one address, if it does.
    pub balanced: Option<Vec<SocketAddr>>,
    pub threads: usize,
    /// Whether each thread keeps to a CPU of its own.
    pub pin: bool,
    /// Without one, phones share their worker's address and port.
    pub source_range: Option<Ipv4Net>,
    /// Gateways are killed or cut off at times that the run is not told.
    pub expect_outages: bool,
    /// Phones go on to another gateway when theirs falls silent.
    pub failover: bool,
    /// With failover: their rooms are those of a session, and resume.
    pub rooms: bool,
    pub webtransport_share: f64,
    /// The phones that use only TCP. With none, TCP is every phone's last route.
    pub tcp_share: Option<f64>,
    pub tcp_port: Option<u16>,
    pub networks: Vec<moorline::Network>,
    /// For phones in a match.
    pub watch: Option<moorline::Watch>,
    /// Handshakes that the ramp may have in flight on a perfect network.
    pub ramp_window: usize,
    /// Whether phones offer the ACK-frequency extension.
    pub ack_frequency: bool,
}

pub struct World {
    pub workload: &'static Workload,
    pub setting: Setting,
    pub targets: Vec<Target>,
    /// Role `n` belongs to shard `n % threads`.
    pub roles: Vec<Role>,
    pub shards: Vec<Shard>,
    pub addresses: Option<Addresses>,
    pub balancer: Option<Balancer>,
    /// Kept only with failover.
    pub matches: Option<Mutex<Matches>>,
    /// The Unix time at which our clock read zero.
    pub unix_origin: Micros,
    /// Set once the client exists.
    pub dialer: OnceLock<Dialer>,
    /// Set once the gateways answer: the ramp may begin.
    pub ramp_began: OnceLock<Micros>,
    /// The measured period. Phones send from the ramp until its end.
    pub window: OnceLock<Range<Micros>>,
    /// Set once phones are to wait for what they are owed: until when.
    pub drain_deadline: OnceLock<Micros>,
    /// Set once phones are to finish their streams: how long the answers may take.
    pub teardown_limit: OnceLock<Micros>,
    /// Whether any gateway has restarted.
    has_restarts: AtomicBool,
    /// Phones that hold a connection or are dialling.
    pub live: AtomicUsize,
    /// Those of them that have not yet been paid or judged in the drain.
    pub undrained: AtomicUsize,
}

/// A part, and the state that passes from each phone that plays it to the next.
pub struct Role {
    pub part: Part,
    pub state: Mutex<RoleState>,
}

#[derive(Default)]
pub struct RoleState {
    pub connection: Option<ConnectionRef>,
    /// With failover: what dials for it, and the gateway that it was last on.
    pub roaming: Option<Roaming>,
    pub gateway: Option<usize>,
    /// Dials that have failed in a row.
    pub failures: u32,
    /// How many of its gateway's kills it has come back from.
    pub recovered: usize,
    /// When it first sent after its gateway's latest restart, if that is not before the restart.
    pub first_send: Micros,
    /// Its latest blackout.
    pub dark: Range<Micros>,
}

/// What belongs to one worker thread. Others seldom take these locks.
#[derive(Default)]
#[repr(align(128))]
pub struct Shard {
    pub stats: Mutex<Stats>,
    pub agenda: Mutex<Agenda>,
    pub dialling: AtomicUsize,
}

impl World {
    /// The world lasts as long as the process, so that a million phones need not count references to it.
    pub fn create(workload: Workload, setting: Setting) -> Result<&'static Self> {
        let workload: &'static Workload = Box::leak(Box::new(workload));
        let count = setting.gateways.len();
        let mut casts = match setting.is_cluster {
            true => vec![cast::draw(workload, 0..count, setting.tcp_share.unwrap_or(0.0))],
            false => (0..count)
                .map(|gateway| cast::draw(workload, gateway..gateway + 1, setting.tcp_share.unwrap_or(0.0)))
                .collect(),
        };
        let mut roles = Vec::with_capacity(count * workload.phones);
        for _ in 0..casts[0].len() {
            roles.extend(casts.iter_mut().filter_map(Vec::pop).map(|part| Role { part, state: Mutex::default() }));
        }
        let addresses =
            setting.source_range.map(|range| Addresses::new(range, roles.len(), clock::now())).transpose()?;
        Ok(Box::leak(Box::new(Self {
            workload,
            targets: setting.gateways.iter().copied().map(Target::new).collect(),
            matches: setting.failover.then(|| Mutex::new(Matches::new(roles.iter().map(|role| &role.part)))),
            balancer: setting.balanced.as_ref().map(|gateways| Balancer::new(gateways, roles.len())),
            roles,
            shards: (0..setting.threads).map(|_| Shard::default()).collect(),
            addresses,
            setting,
            unix_origin: unix_ns() / 1_000 - clock::now(),
            dialer: OnceLock::new(),
            ramp_began: OnceLock::new(),
            window: OnceLock::new(),
            drain_deadline: OnceLock::new(),
            teardown_limit: OnceLock::new(),
            has_restarts: AtomicBool::new(false),
            live: AtomicUsize::new(0),
            undrained: AtomicUsize::new(0),
        })))
    }

    pub fn shard_of(&self, role: usize) -> &Shard {
        &self.shards[role % self.shards.len()]
    }

    /// The figures of the thread that a connection is on.
    pub fn stats(&self, connection: &Turn<'_>) -> MutexGuard<'_, Stats> {
        self.shards[connection.partition()].stats.lock()
    }

    pub fn restart(&self, gateway: usize, now: Micros) {
        self.targets[gateway].history.lock().restart(now);
        self.targets[gateway].restarted.store(now, Relaxed);
        self.has_restarts.store(true, Relaxed);
    }

    /// Sees each packet that a phone sends, to time its return from its first one after a restart.
    pub fn note_send(&self, now: Micros, route: Route) {
        if self.has_restarts.load(Relaxed)
            && let (Some(addresses), Some(IpAddr::V4(local))) = (&self.addresses, route.local)
            && let Some(target) = self.targets.iter().find(|target| target.address == route.remote)
        {
            addresses.note_send(local, target.restarted.load(Relaxed), now);
        }
    }

    pub fn note_move(&self, Move { at, phone, to }: Move) {
        if let (Some(balancer), Some(addresses), IpAddr::V4(phone)) = (&self.balancer, &self.addresses, phone.ip())
            && let Some(role) = addresses.role_at(phone)
        {
            balancer.on_move(role, at, to);
        }
    }

    /// Members hear each other if their gateways have the same one.
    pub fn venue(&self, gateway: usize) -> usize {
        if self.setting.is_cluster { 0 } else { gateway }
    }

    pub fn in_service(&self) -> usize {
        self.targets.iter().map(|target| target.history.lock().in_service).sum()
    }

    /// When phones stop sending.
    pub fn cutoff(&self) -> Micros {
        self.window.get().map_or(NEVER, |window| window.end)
    }

    /// What the surges under way multiply send rates by.
    pub fn surge_factor(&self, at: Micros) -> f64 {
        let Some(window) = self.window.get() else { return 1.0 };
        let surges = self.workload.events.iter().filter(|event| event.action == Action::Surge);
        surges.filter(|surge| surge.span(window.start).contains(&at)).map(|surge| surge.factor).product()
    }

    /// A new source address. `None` where phones have none of their own, or all are taken.
    pub fn lease(&self) -> Option<Lease> {
        self.addresses.as_ref()?.lease()
    }

    /// The same on a role's own network.
    pub fn lease_for(&self, role: usize) -> Option<Lease> {
        let addresses = self.addresses.as_ref()?;
        addresses.lease().inspect(|&lease| addresses.assign(lease, role))
    }

    pub fn ip(&self, lease: Option<Lease>) -> Option<IpAddr> {
        Some(self.addresses.as_ref()?.ip(lease?))
    }

    pub fn darken(&self, lease: Option<Lease>, until: Micros) {
        if let Some((addresses, lease)) = self.addresses.as_ref().zip(lease) {
            addresses.darken(lease, until);
        }
    }

    pub fn free_after_close(&self, lease: &mut Option<Lease>) {
        if let Some((addresses, lease)) = self.addresses.as_ref().zip(lease.take()) {
            addresses.free_after_close(lease);
        }
    }

    pub fn free(&self, lease: &mut Option<Lease>) {
        if let Some((addresses, lease)) = self.addresses.as_ref().zip(lease.take()) {
            addresses.free(lease);
        }
    }
}
