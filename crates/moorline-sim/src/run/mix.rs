//! What a seed draws before it starts: its sizes, its settings, and which calls and faults it uses at all.
//!
//! Leaving most things out of each run lets the rest reach depths that an even mix never would.

use super::extremes;
use super::faults::Fault;
use super::link::Terrain;
use crate::app::{Action, Habits};
use crate::check::Terms;
use crate::choice::{Weighted, pick};
use crate::world::{Costs, MS, SECOND, Scheduling};
use moorline_core::{CongestionControl, EarlyRepeat, EndpointConfig, Micros, TransportConfig};
use rand::Rng;
use rand::rngs::StdRng;
use rustls::CipherSuite;
use std::time::Duration;

#[derive(Clone, Debug)]
pub(super) struct Mix {
    pub gateways: usize,
    pub partitions: usize,
    pub phones: usize,
    pub dials: usize,
    /// How long the calls and faults go on.
    pub span: Micros,
    /// Whether faults that would outlast the span are left to run their length.
    pub lets_faults_last: bool,
    /// How often each end also sends a small message, as in a match.
    pub tick_interval: Option<Micros>,
    pub call_count: usize,
    pub fault_count: usize,
    pub faults: Weighted<Fault>,
    pub habits: Habits,
    pub scheduling: Scheduling,
    pub costs: Costs,
    pub socket_capacity: usize,
    /// Each dial comes from a phone of its own, which leaves its address to its socket and may replace that socket.
    /// Otherwise a phone has an address for each dial, as a load generator does.
    pub has_real_phones: bool,
    /// The gateways'.
    pub config: EndpointConfig,
    pub phone_transport: TransportConfig,
    /// Phones dial one address, and a balancer picks the gateway by their own.
    pub is_balanced: bool,
    pub offers_preferred_address: bool,
    /// How long the TLS pool takes over a job. With none, TLS runs on the workers.
    pub tls_pool_delay: Option<Micros>,
    /// Which of the certificates, from the shortest.
    pub certificate: usize,
    pub cipher_suite: CipherSuite,
    pub is_post_quantum: bool,
    pub resumes: bool,
    pub retries: bool,
    pub keeps_restart_hints: bool,
    pub terrain: Terrain,
    /// Whether the auditor is asked at random moments too.
    pub is_audited_often: bool,
}

impl Mix {
    /// New choices come from `extra`, so that a seed that once failed keeps its calls and faults.
    pub fn draw(rng: &mut StdRng, extra: &mut StdRng) -> Self {
        let is_silent = rng.random_bool(0.45);
        let gateways = pick(rng, &[1, 1, 2, 3]);
        let is_balanced = gateways > 1 && rng.random_bool(0.7);
        let fault_share = pick(rng, &[0.0, 0.1, 0.1, 0.25, 0.25, 0.5, 1.0]);
        let action_share = pick(rng, &[0.25, 0.5, 0.75, 1.0]);
        let mut actions = Weighted::subset(rng, action_share, Action::WEIGHTED);
        // In most runs connections live to the end, or few would get far.
        if rng.random_bool(0.7) {
            actions.0.retain(|(action, _)| !matches!(action, Action::Close | Action::Abort | Action::Panic));
        }
        actions.0.extend([(Action::Open, 2), (Action::Send, 4)]);
        let mut mix = Self {
            gateways,
            partitions: pick(rng, &[1, 2, 2, 3, 4]),
            phones: rng.random_range(1..=3),
            dials: if is_silent { rng.random_range(1..=2) } else { rng.random_range(1..=5) },
            span: if is_silent { pick(rng, &[5, 20]) * SECOND } else { pick(rng, &[300, 2_000, 6_000]) * MS },
            lets_faults_last: false,
            tick_interval: None,
            phone_transport: TransportConfig::default(),
            call_count: if is_silent { rng.random_range(5..60) } else { rng.random_range(30..400) },
            fault_count: rng.random_range(1..if is_silent { 10 } else { 30 }),
            faults: Weighted::subset(rng, fault_share, Fault::WEIGHTED),
            habits: Habits {
                actions,
                tick: Action::MatchTick,
                size_max: pick(rng, &[40, 40, 1_500, 1_500, 20_000, 20_000, 300_000]),
                reply_share: if is_silent { 0.0 } else { pick(rng, &[0.0, 0.3, 0.9]) },
                partial_read_share: pick(rng, &[0.0, 0.0, 0.1]),
                limits_rate: false,
                awaits_messages: false,
            },
            scheduling: Scheduling {
                step_max: pick(rng, &[2, 30, 400]),
                batch_max: pick(rng, &[1, 4, 32]),
                misrouted: pick(rng, &[0.0, 0.0, 0.05, 1.0]),
            },
            costs: Costs { handshake_ns: pick(rng, &[100_000, 1_000_000]), ..Costs::GATEWAY },
            socket_capacity: 8 << 20,
            has_real_phones: false,
            config: draw_config(rng, extra, is_silent),
            is_balanced,
            offers_preferred_address: is_balanced && rng.random_bool(0.3),
            tls_pool_delay: pick(rng, &[None, None, None, None, Some(50), Some(80 * MS)]),
            certificate: rng.random_bool(0.2).into(),
            cipher_suite: pick(
                rng,
                &[
                    CipherSuite::TLS13_AES_128_GCM_SHA256,
                    CipherSuite::TLS13_AES_256_GCM_SHA384,
                    CipherSuite::TLS13_CHACHA20_POLY1305_SHA256,
                ],
            ),
            is_post_quantum: rng.random_bool(0.3),
            resumes: rng.random_bool(0.5),
            retries: rng.random_bool(0.2),
            keeps_restart_hints: rng.random_bool(0.4),
            terrain: Terrain {
                has_narrow_links: rng.random_bool(0.15),
                has_long_links: false,
                loses_first_flights: false,
                has_cell: false,
            },
            is_audited_often: rng.random_bool(0.3),
        };
        mix.phone_transport = mix.config.transport.clone();
        mix.harden(extra);
        mix
    }

    /// Adds what is rare in life, and hard.
    fn harden(&mut self, rng: &mut StdRng) {
        self.lets_faults_last = rng.random_bool(0.3);
        if rng.random_bool(0.15) {
            self.terrain.loses_first_flights = true;
            (self.certificate, self.is_post_quantum) = (rng.random_range(0..3), rng.random_bool(0.7));
        }
        if rng.random_bool(0.3) {
            (self.has_real_phones, self.phones) = (true, 0);
            self.faults.0.extend([(Fault::NetworkChange, 3), (Fault::Tunnel, 2)].into_iter().filter(|_| rng.random()));
        }
        for transport in [&mut self.config.transport, &mut self.phone_transport] {
            transport.congestion_control =
                pick(rng, &[CongestionControl::Keel, CongestionControl::Keel, CongestionControl::Cubic]);
            transport.early_repeat = pick(
                rng,
                &[EarlyRepeat::WhenOverdue, EarlyRepeat::WhenOverdue, EarlyRepeat::Never, EarlyRepeat::Eager],
            );
        }
        self.terrain.has_long_links = rng.random_bool(0.05);
        self.terrain.has_cell = rng.random_bool(0.08);
        if rng.random_bool(0.15) {
            self.socket_capacity = pick(rng, &[4_000, 20_000, STOCK_SOCKET_BYTES]);
            self.faults.0.push((Fault::Pause, 6));
        }
        if rng.random_bool(0.05) {
            self.config.retired_secret_grace = Duration::from_secs(pick(rng, &[2, 5]));
            self.config.audit_period = Duration::from_secs(pick(rng, &[3, 10, 600]));
            self.faults.0.push((Fault::KeyringRoll, 20));
        }
        if rng.random_bool(0.06) {
            (self.tick_interval, self.span) =
                (Some(pick(rng, &[8, 16, 50]) * MS), self.span.clamp(4 * SECOND, 6 * SECOND));
        }
        if rng.random_bool(if self.tick_interval.is_some() { 0.5 } else { 0.03 }) {
            let window = pick(rng, &[1_200, 4_096, 16_384]);
            (self.config.transport.connection_window, self.phone_transport.connection_window) = (window, window);
        }
        if rng.random_bool(0.02) {
            // Downloads over slow links, which a small budget must slow but not end.
            (self.config.memory_budget, self.terrain.has_narrow_links) = (pick(rng, &[20_000, 60_000]), true);
            (self.habits.size_max, self.habits.partial_read_share) = (300_000, 0.0);
            (self.habits.actions, self.faults) =
                (Weighted(vec![(Action::Send, 4), (Action::Finish, 1)]), Weighted(Vec::new()));
            (self.call_count, self.phone_transport.stream_window) = (20, 1 << 20);
        }
        if rng.random_bool(0.05) {
            self.faults.0.extend([(Fault::Squatter, 10), (Fault::PanickingTap, 10), (Fault::BadHandshake, 10)]);
            self.config.connections_max = pick(rng, &[self.config.connections_max, 3]);
        }
        for _ in 0..pick(rng, &[0, 0, 0, 0, 0, 1, 1, 3]) {
            extremes::apply_one(rng, self);
        }
        extremes::bound_the_work(self);
        if !self.has_real_phones && rng.random_bool(0.05) {
            self.faults.0.push((Fault::Tunnel, 6));
            self.lets_faults_last = true;
        }
        // From a copy, which leaves every other draw of the seed as it was.
        self.habits.awaits_messages = self.config.memory_budget >= 1 << 30 && rng.clone().random_bool(0.25);
    }

    /// Both ends use as many streams as they may, and now and then stop them all.
    pub fn stop_in_masses(&mut self) {
        let actions = [(Action::OpenMany, 2), (Action::TickAll, 8), (Action::StopAll, 2), (Action::Finish, 2)];
        (self.habits.actions, self.habits.size_max) = (Weighted(actions.into()), 16);
        (self.config.transport.bidirectional_streams, self.phone_transport.bidirectional_streams) = (128, 128);
        self.call_count = self.call_count.min(150);
    }

    /// A few downloads, written in every way, meet requests that would fill a small window or a narrow path.
    pub fn contend(&mut self, rng: &mut StdRng) {
        let ways = [Action::SwitchToWriter, Action::SwitchToWriter, Action::SwitchToPosts, Action::SwitchToGroup];
        let actions = [(Action::Open, 1), (Action::Send, 8), (Action::Prioritise, 1), (pick(rng, &ways), 4)];
        (self.habits.actions, self.habits.tick) = (Weighted(actions.into()), Action::Requests);
        (self.habits.size_max, self.habits.reply_share) = (300_000, 0.0);
        (self.dials, self.call_count, self.span, self.tick_interval) = (1, 40, 4 * SECOND, Some(8 * MS));
        let window = pick(rng, &[1_200, 4_096, 8_000, 32 << 20]);
        self.terrain.has_narrow_links |= window > 8_000;
        for transport in [&mut self.config.transport, &mut self.phone_transport] {
            (transport.connection_window, transport.unidirectional_streams) = (window, 128);
        }
        extremes::bound_the_work(self);
    }

    /// A third of the faults are drains, and many of the others lose packets.
    pub fn drain_often(&mut self) {
        let weight = self.faults.0.iter().map(|(_, weight)| weight).sum::<usize>().max(1);
        self.faults.0.extend([(Fault::Drain, weight), (Fault::Storm, weight / 2), (Fault::SingleLoss, weight / 2)]);
        self.fault_count = self.fault_count.max(6);
    }

    /// The longest that the settings let a connection wait for a peer that has gone.
    pub fn longest_timeout(&self) -> Duration {
        let (gateway, phone) = (&self.config.transport, &self.phone_transport);
        let handshakes = gateway.handshake_timeout.max(phone.handshake_timeout);
        gateway.idle_timeout.max(phone.idle_timeout).max(handshakes)
    }

    pub fn terms(&self) -> Terms {
        Terms {
            transports: [self.phone_transport.clone(), self.config.transport.clone()],
            retired_secret_grace: self.config.retired_secret_grace.as_micros() as Micros,
            is_memory_tight: self.config.memory_budget < 1 << 30,
            is_admission_tight: self.config.connections_max.min(self.config.handshakes_max) < AMPLE,
        }
    }
}

/// What Linux gives a socket unless it is told otherwise.
pub(crate) const STOCK_SOCKET_BYTES: usize = 212_992;

/// More connections than any run makes, floods included.
pub(super) const AMPLE: u32 = 1024;

fn draw_config(rng: &mut StdRng, extra: &mut StdRng, is_silent: bool) -> EndpointConfig {
    let mut config = EndpointConfig::default();
    config.transport = draw_transport(rng, is_silent);
    config.transport.max_ack_delay = Duration::from_millis(pick(extra, &[25, 25, 25, 3, 50, 50, 200]));
    config.transport.imitate_nat = extra.random_bool(0.8);
    config.connections_max = if rng.random_bool(0.05) { 3 } else { AMPLE };
    config.handshakes_max = if rng.random_bool(0.1) { 4 } else { AMPLE };
    config.issue_address_tokens = rng.random_bool(0.7);

    if rng.random_bool(0.1) {
        config.memory_budget = pick(rng, &[4_000, 20_000, 200_000]);
    }
    if !is_silent {
        config.rotate_reset_key_every = Duration::from_millis(pick(rng, &[150, 1_000, 3_600_000]));
        config.audit_period = Duration::from_millis(pick(rng, &[500, 10_000]));
        config.retired_secret_grace = Duration::from_secs(3);
        config.shuffle_per_s = pick(rng, &[0, 0, 0, 20]);
    }
    config
}

fn draw_transport(rng: &mut StdRng, is_silent: bool) -> TransportConfig {
    let mut transport = TransportConfig::default();
    if is_silent {
        (transport.keep_alive, transport.idle_timeout) = (None, Duration::from_secs(120));
    } else {
        transport.idle_timeout = Duration::from_secs(pick(rng, &[4, 10, 30]));
    }
    transport.bidirectional_streams = pick(rng, &[1, 3, 128]);
    transport.unidirectional_streams = pick(rng, &[1, 3, 128]);
    transport.stream_window = pick(rng, &[2_000, 8_000, 32 << 10, 32 << 10, 1 << 20]);
    transport.stream_window_max = pick(rng, &[transport.stream_window, 8 << 20]);
    transport.backlog_max = pick(rng, &[10_000, 256 << 10]);
    transport.update_keys_every_packets = pick(rng, &[3, 30, 4_000_000]);
    transport.datagram_size_max = pick(rng, &[1200, 1472, 1472]);
    transport.ecn = rng.random_bool(0.25);
    transport
}
