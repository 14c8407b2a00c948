//! One partition's share of the cluster: some of the links, and perhaps the membership.

use super::lease::Leases;
use super::link_handler::{DIAL_TIMEOUT, LinkHandler};
use super::membership::{Controlled, Membership};
use super::moves::{Courier, Moves};
use super::{Cluster, ClusterUser, Control, Purpose, Shared, lock};
use crate::config::require;
use crate::connection::Context;
use crate::driver::{Clock, EndpointSetup};
use crate::endpoint::Mail;
use crate::keys::{DETOUR_OVERHEAD, Identity, Keyring, LINK_OVERHEAD, PROBE_PREFIX};
use crate::partition::MoveSteps;
use crate::shards::{self, Shards};
use crate::wire::{DATAGRAM_SIZE_MIN, Writer};
use crate::{
    Admission, ConfigError, Endpoint, EndpointConfig, Handler, Incoming, Instant, Metric, Micros, Outbox, Partition,
    Service, Turn,
};
use rand::Rng;
use rand::rngs::StdRng;
use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::Waker;
use std::time::Duration;

/// It names the version of all that a link carries.
const ALPN: &str = "moorline-link/2";
/// Several seconds of a large cluster's probes. Older ones are of no use.
const INBOX_MAX: usize = 4096;
/// All siblings dial a newcomer at once, and take a refusal for a cut. So a step leaves none waiting, up to 10 ms of work.
const HANDSHAKES_PER_STEP: usize = 64;
/// What the players' metrics say of the links' endpoint.
const PASSED_ON: [(Metric, Metric); 5] = [
    (Metric::Misrouted, Metric::Misrouted),
    (Metric::Panics, Metric::Panics),
    (Metric::AuditRepairs, Metric::AuditRepairs),
    (Metric::BytesSent, Metric::ClusterLinkBytesSent),
    (Metric::HandshakesCompleted, Metric::ClusterLinkHandshakes),
];

/// What puts a numbered server in a cluster.
pub struct ClusterSetup {
    /// It says who is in. No endpoint starts without one.
    pub control: Option<Box<dyn Control>>,
    /// What builds on it.
    pub users: Vec<Arc<dyn ClusterUser>>,
    /// Addresses that all the gateways receive at and send from. Only a connection to one of them can
    /// [move](Turn::move_to_gateway).
    pub shared_addresses: Vec<IpAddr>,
    /// The port that phones dial at those addresses. Connections move only between gateways that have the same.
    pub shared_port: u16,
    /// Whether this machine can send from a shared address just now. Workers ask it. By default it can.
    pub is_local: fn(IpAddr) -> bool,
    /// Only `default` names this function, so a program that is only a client links no cluster and no TLS server.
    start: Start,
}

type Start = fn(&Endpoint, ClusterSetup, Vec<Waker>, &mut StdRng) -> Result<Vec<Box<dyn Part>>, ConfigError>;

impl Default for ClusterSetup {
    fn default() -> Self {
        Self {
            control: None,
            users: Vec::new(),
            shared_addresses: Vec::new(),
            shared_port: 0,
            is_local: |_| true,
            start: Share::for_all,
        }
    }
}

impl ClusterSetup {
    /// The `lease_s` that a process with this idle timeout must ask to be admitted with. It is whole seconds.
    pub fn lease_for(idle_timeout: Duration) -> Duration {
        Duration::from_secs(Leases::seconds_for(idle_timeout).into())
    }

    /// Makes the cluster of the players' `endpoint`, and a part for each of its partitions.
    pub(crate) fn start(
        self,
        endpoint: &Endpoint,
        wakers: Vec<Waker>,
        rng: &mut StdRng,
    ) -> Result<Vec<Box<dyn Part>>, ConfigError> {
        (self.start)(endpoint, self, wakers, rng)
    }
}

/// What a partition of the players' does for the cluster.
pub(crate) trait Part: Send {
    /// Returns whether it has the form of a probe.
    fn take_probe(&mut self, cx: &Context, datagram: &[u8]) -> bool;

    /// `wait` is how long it can have been in its socket.
    fn receive_for_link(&mut self, cx: &Context, wait: Micros, wrapped: &mut Incoming<'_>);

    /// Does a bounded share of the links' work, ahead of the players', and all of the membership's. `probes` is for datagrams
    /// to machines that may be off. The links have turns only if they `may_send`. Returns whether they could send more at once.
    fn step(
        &mut self,
        cx: &Context,
        clock: &mut dyn Clock,
        may_send: bool,
        out: &mut Outbox,
        probes: &mut Outbox,
    ) -> bool;

    fn move_steps(&self) -> &'static MoveSteps;

    fn deadline(&self) -> Instant;

    fn prepare_to_sleep(&mut self) -> bool;

    /// Whether the gateway has shut down, and its siblings have yet to be told.
    fn owes_farewell(&self, cx: &Context) -> bool;
}

struct Share {
    /// Dropped first, so that the users hear of the links' ends.
    links: Partition,
    /// Its datagrams, before they are wrapped.
    unwrapped: Outbox,
    passed_on: [u64; PASSED_ON.len()],
    membership: Option<Membership>,
    membership_partition: usize,
    cluster: Cluster,
    has_retired: bool,
    _users: Vec<Arc<dyn ClusterUser>>,
}

#[derive(Default)]
struct LinkService(OnceLock<Cluster>);

impl Service for LinkService {
    fn accept(&self, _connection: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(LinkHandler::new(self.0.get().expect("it is set before any step").clone(), None))
    }

    /// A recorded Initial then costs no TLS work, since its sender cannot sign the next one.
    fn admit(&self, _remote: SocketAddr, _address_validated: bool) -> Admission {
        Admission::Retry
    }
}

fn link_config(players: &EndpointConfig) -> EndpointConfig {
    let mut config = EndpointConfig { connections_max: 1 << 17, issue_address_tokens: false, ..Default::default() };
    config.connections_per_worker_max = config.connections_max;
    let transport = &mut config.transport;
    transport.handshake_timeout = Duration::from_micros(DIAL_TIMEOUT);
    (transport.bidirectional_streams, transport.unidirectional_streams) = (0, 1 << u8::BITS);
    transport.stream_window = super::link::QUEUED_MAX as u32;
    transport.datagram_size_max =
        (players.transport.datagram_size_max - LINK_OVERHEAD as u16).max(DATAGRAM_SIZE_MIN as u16);
    (transport.accept_datagrams, transport.is_link) = (false, true);
    // A link is probed while it is in use, and when its sibling goes out. An idle one need not wake both ends.
    (transport.idle_timeout, transport.keep_alive) = (Duration::from_secs(3600), Some(Duration::from_secs(1200)));
    // Keel would take a busy sibling's delay for a queue of the link's own (journal/bugs/overload-loses-rooms.md).
    transport.congestion_control = crate::CongestionControl::Cubic;
    config
}

impl Share {
    fn for_all(
        endpoint: &Endpoint,
        ClusterSetup { control, mut users, shared_addresses, shared_port, is_local, .. }: ClusterSetup,
        wakers: Vec<Waker>,
        rng: &mut StdRng,
    ) -> Result<Vec<Box<dyn Part>>, ConfigError> {
        let has_moves = !shared_addresses.is_empty();
        users.extend(has_moves.then(|| Arc::new(Courier(endpoint.clone())) as _));
        let control = control.ok_or_else(|| ConfigError("a cluster needs a control".into()))?;
        let id = control.id();
        let shards = endpoint.shards_or(|seed| Shards::new(endpoint, Some(id), seed)).clone();
        endpoint.set_spanning(shards.clone());
        users.push(Arc::new(shards::Courier(shards.clone())));
        let (settings, purposes) = (endpoint.settings(), BTreeSet::from_iter(users.iter().map(|user| user.purpose())));
        let is_numbered = matches!(settings.keys.identity(), Identity::Numbered(_));
        require(is_numbered && settings.tls.is_some(), "only a server with a gateway number can be in a cluster")?;
        let are_distinct = purposes.len() == users.len() && !purposes.contains(&Purpose::PROOFS);
        require(are_distinct, "each user of a cluster needs a purpose of its own, from 1 to 255")?;
        require(id.number == settings.keys.gateway(), "a gateway and its control must have the same number")?;
        let ((server_tls, link_tls), service) = (crate::tls::anonymous(ALPN)?, Arc::new(LinkService::default()));
        let mut setup = EndpointSetup::new(endpoint.partitions());
        // Only this process reads its links' IDs, so they have a secret of their own, which never changes.
        (setup.keyring, setup.seed, setup.wakers) = (Keyring::single(rng.random()), rng.random(), wakers);
        (setup.config, setup.steering) = (link_config(endpoint.config()), Some(endpoint.steering()));
        setup.server = Some((server_tls, service.clone()));
        let (link_endpoint, partitions) = Endpoint::new(setup)?;
        let membership_partition = endpoint.steering().partition_of_datagram(PROBE_PREFIX);
        let cluster = Cluster(Arc::new(Shared {
            id,
            controlled: Controlled::new(control, &link_endpoint, membership_partition),
            users: users.iter().map(Arc::downgrade).collect(),
            view: Mutex::default(),
            inbox: Mutex::default(),
            moves: has_moves.then(|| Moves::new(settings.keys.gateway(), shared_addresses, shared_port, is_local)),
            evacuation: OnceLock::new(),
            keys: Mutex::new(settings.keys),
            links: Mutex::default(),
            link_endpoint,
            link_tls,
            shards,
        }));
        _ = service.0.set(cluster.clone());
        let part = |links: Partition| Self {
            membership: (links.index() == membership_partition).then(|| Membership::new(cluster.clone())),
            links,
            unwrapped: Outbox::default(),
            passed_on: Default::default(),
            membership_partition,
            cluster: cluster.clone(),
            has_retired: false,
            _users: users.clone(),
        };
        endpoint.set_cluster(cluster.clone());
        Ok(partitions.into_iter().map(|links| Box::new(part(links)) as _).collect())
    }

    fn wrap(&mut self, cx: &Context, out: &mut Outbox) {
        for transmit in self.unwrapped.transmits() {
            out.end_gso_batch();
            let detour = self.cluster.detour_to(transmit.route.remote);
            for datagram in transmit.datagrams() {
                let space = out.space(datagram.len() + LINK_OVERHEAD + DETOUR_OVERHEAD);
                let wrap = |writer: &mut Writer<'_>| cx.keys.wrap_link_datagram(datagram, writer);
                let size = cx.keys.write_for_sibling(detour.map(|(gateway, _)| gateway), space, wrap);
                out.commit(detour.map_or(transmit.route, |(_, relay)| relay.into()), transmit.ecn, size);
            }
            out.end_gso_batch();
        }
        self.unwrapped.clear();
    }
}

impl Part for Share {
    fn move_steps(&self) -> &'static MoveSteps {
        &MoveSteps::ALL
    }

    fn take_probe(&mut self, cx: &Context, datagram: &[u8]) -> bool {
        if !datagram.starts_with(PROBE_PREFIX) {
            return false;
        }
        let Some(message) = cx.keys.open_probe(datagram) else {
            cx.metrics.count(Metric::ClusterForged);
            return true;
        };
        let mut inbox = lock(&self.cluster.0.inbox);
        if inbox.len() < INBOX_MAX {
            inbox.push(message.to_vec());
        }
        drop(inbox);
        if self.links.index() != self.membership_partition {
            _ = self.links.endpoint().directory().send(self.membership_partition, Mail::Reconfigured);
        }
        true
    }

    fn receive_for_link(&mut self, cx: &Context, wait: Micros, wrapped: &mut Incoming<'_>) {
        let Some(bytes) = cx.keys.unwrap_link_datagram(wrapped.bytes) else {
            return cx.metrics.count(Metric::ClusterForged);
        };
        self.links.set_unix_time(cx.now, cx.now.0);
        self.links.set_socket_wait(wait);
        let datagram = Incoming { bytes, route: wrapped.route, ecn: wrapped.ecn };
        self.links.receive(cx.now, &mut [datagram], &mut self.unwrapped);
    }

    fn step(
        &mut self,
        cx: &Context,
        clock: &mut dyn Clock,
        may_send: bool,
        out: &mut Outbox,
        probes: &mut Outbox,
    ) -> bool {
        if cx.endpoint().is_shut_down() && !std::mem::replace(&mut self.has_retired, true) {
            self.membership.iter_mut().for_each(|it| it.retire(cx));
            self.links.endpoint().shut_down();
            self.cluster.0.controlled.retire_partition();
        }
        // Before the membership's look at its inbox, since this takes the mail that woke it.
        self.links.set_socket_wait(0);
        _ = (0..HANDSHAKES_PER_STEP).all(|_| self.links.start_handshake(cx.now, &mut self.unwrapped));
        if may_send {
            self.links.run(cx.now, &mut self.unwrapped);
        } else {
            self.links.gather(cx.now);
        }
        let has_more = may_send && (self.unwrapped.is_full() || self.links.has_turns_to_give());
        self.wrap(cx, out);
        if let Some(membership) = &mut self.membership {
            membership.step(cx, clock, probes);
        }
        for ((theirs, ours), passed_on) in PASSED_ON.into_iter().zip(&mut self.passed_on) {
            let count = self.links.metrics().get(theirs);
            cx.metrics.add(ours, count - std::mem::replace(passed_on, count));
        }
        has_more
    }

    fn deadline(&self) -> Instant {
        if self.links.handshakes_waiting() > 0 || !self.unwrapped.is_empty() {
            return Instant::default();
        }
        self.links.next_deadline().min(self.membership.as_ref().map_or(Instant::NEVER, Membership::deadline))
    }

    fn prepare_to_sleep(&mut self) -> bool {
        self.links.prepare_to_sleep()
    }

    fn owes_farewell(&self, cx: &Context) -> bool {
        cx.endpoint().is_shut_down() && !self.has_retired
    }
}
