//! The gateways and phones of a run: how they are started, killed and given new secrets.

use super::Run;
use super::mix::{AMPLE, Mix};
use super::newcomers::{GatewayService, PANICKING_NAME};
use crate::app::inject_panic;
use crate::check::{HostEvent, Observation};
use crate::world::{Credentials, HostId};
use moorline_core::keys::{Identity, Keyring, Secret, Stage};
use moorline_core::tls::ServerTls;
use moorline_core::tls::crypto_provider;
use moorline_core::{EndpointSetup, RestartHints, Route};
use rand::Rng;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock, Mutex};

/// Made once, since no run depends on the key.
pub(super) fn credentials(is_long: bool) -> &'static Credentials {
    static BOTH: LazyLock<[Credentials; 2]> = LazyLock::new(|| [0, 150].map(Credentials::generate));
    &BOTH[usize::from(is_long)]
}

/// What a restarted gateway finds on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Disk {
    Current,
    /// The keyring that the fleet began with.
    Old,
    Empty,
}

#[derive(Default)]
pub(super) struct Process {
    pub is_dead: bool,
    pub is_paused: bool,
    pub is_draining: bool,
    pub is_shut_down: bool,
    /// Its keyring is not the fleet's.
    pub is_estranged: bool,
    /// What a phone has dialled.
    pub dials: Vec<u8>,
    /// Every hint that its host has ever recorded. None is forgotten, so most are stale and some are live.
    pub hints: Arc<Hints>,
}

#[derive(Default)]
pub(super) struct Hints(pub Mutex<Vec<(Route, Vec<u8>)>>);

impl RestartHints for Hints {
    fn record(&self, _slot: u32, route: Route, id: &[u8]) {
        self.0.lock().unwrap().push((route, id.into()));
    }

    fn forget(&self, _slot: u32) {}
}

#[derive(Debug)]
struct Resolver(Arc<CertifiedKey>);

impl ResolvesServerCert for Resolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        if hello.server_name() == Some(PANICKING_NAME) { inject_panic() } else { Some(self.0.clone()) }
    }
}

pub(super) fn server_tls(mix: &Mix) -> ServerTls {
    let credentials = credentials(mix.has_long_certificate);
    let mut builder = credentials.server().resumption(mix.resumes);
    if mix.tls_pool_delay.is_some() {
        let (chain, key) = (vec![credentials.certificate.clone()], credentials.key.clone_key());
        let key = CertifiedKey::from_der(chain, key, &crypto_provider()).expect("the key matches");
        builder = builder.resolver(Arc::new(Resolver(key.into())));
    }
    builder.build().expect("the key matches")
}

/// The fleet's keyring after `steps` of rolling. Each new secret is accepted, then mints, and then retires the old.
fn keyring_after(steps: u8) -> Keyring {
    let (minting, phase) = ((steps + 1) / 3, steps % 3);
    let stage = |config_id: u8| match config_id {
        _ if config_id == minting => Stage::Minting,
        _ if config_id > minting || config_id + 1 == minting && phase == 2 => Stage::Accepted,
        _ => Stage::Retired,
    };
    let secret = |config_id| Secret { config_id, stage: stage(config_id), bytes: [config_id + 1; 32] };
    Keyring::new((0..=steps.div_ceil(3)).map(secret).collect()).expect("one secret mints")
}

impl Run {
    pub(super) fn gateways(&self) -> impl Iterator<Item = HostId> + use<> {
        (0..self.mix.gateways as u8).map(HostId)
    }

    pub(super) fn hosts(&self) -> impl Iterator<Item = HostId> + use<> {
        (0..(self.mix.gateways + self.mix.phones) as u8).map(HostId)
    }

    pub(super) fn is_gateway(&self, host: HostId) -> bool {
        usize::from(host.0) < self.mix.gateways
    }

    pub(super) fn process(&mut self, host: HostId) -> &mut Process {
        &mut self.processes[usize::from(host.0)]
    }

    pub(super) fn note_host(&self, host: HostId, event: HostEvent<'_>) {
        self.recorder.note(Observation::Host(host, event));
    }

    pub(super) fn start_hosts(&mut self) {
        for host in self.hosts() {
            self.processes.push(Process::default());
            let setup = self.setup(host, Disk::Current);
            assert_eq!(self.world.add_host(setup), host);
            self.introduce_siblings(host);
            let load = moorline_core::Load { busy_permille: self.mix.busy_permille, ..Default::default() };
            if load.busy_permille > 0 {
                self.world.visit_partitions(host, |partition, _, _| partition.set_load(load));
            }
        }
    }

    fn setup(&mut self, host: HostId, disk: Disk) -> EndpointSetup {
        let mut setup = EndpointSetup::new(if self.is_gateway(host) { self.mix.partitions } else { 1 });
        setup.config = self.mix.config.clone();
        setup.taps = Some(self.recorder.taps(host));
        setup.identity = Identity::Numbered(host.0.into());
        setup.keyring = match disk {
            Disk::Current => keyring_after(self.roll_steps),
            Disk::Old => keyring_after(0),
            Disk::Empty => Keyring::single(self.rng.random()),
        };
        self.note_host(host, HostEvent::Keyed(&setup.keyring));
        if self.is_gateway(host) {
            let service = GatewayService { dials: self.dials.clone(), retries: self.mix.retries };
            setup.server = Some((self.server_tls.clone(), Arc::new(service)));
            setup.tls_pool = self.mix.tls_pool_delay.map(|delay| self.world.threads().tls_pool(delay));
            if self.mix.keeps_restart_hints {
                setup.hints = Some(self.process(host).hints.clone());
            }
            if let (true, SocketAddr::V4(own)) = (self.mix.offers_preferred_address, host.address()) {
                setup.config.preferred_address_v4 = Some(own);
            }
        } else {
            (setup.config.connections_max, setup.config.handshakes_max) = (AMPLE, AMPLE);
            (setup.config.shuffle_per_s, setup.config.memory_budget) = (0, 1 << 30);
        }
        setup
    }

    fn introduce_siblings(&self, host: HostId) {
        if self.mix.is_balanced && self.is_gateway(host) {
            self.world.endpoint(host).set_siblings(self.gateways().map(|id| (id.0.into(), id.address())).collect());
        }
    }

    pub(super) fn kill(&mut self, host: HostId) {
        if !std::mem::replace(&mut self.process(host).is_dead, true) {
            self.collect_metrics(host);
            self.note_host(host, HostEvent::Down);
            self.note_host(host, HostEvent::Killed);
            self.world.kill(host);
        }
    }

    pub(super) fn restart(&mut self, host: HostId, disk: Disk) {
        self.kill(host);
        let setup = self.setup(host, disk);
        self.world.restart(host, setup);
        self.introduce_siblings(host);
        let is_estranged = disk == Disk::Empty || disk == Disk::Old && self.roll_steps > 0;
        *self.process(host) = Process { is_estranged, hints: self.process(host).hints.clone(), ..Process::default() };
        self.relieve(host);
        self.announce_if_up(host);
        self.reset_from_hints(host);
    }

    /// A gateway without the fleet's secret loses whatever the balancer gives it for its siblings.
    pub(super) fn splits_fleet(&mut self, host: HostId) -> bool {
        self.mix.is_balanced && self.is_gateway(host) && self.process(host).is_estranged
    }

    pub(super) fn announce_if_up(&mut self, host: HostId) {
        if !self.splits_fleet(host) && !self.process(host).is_dead && !self.process(host).is_shut_down {
            self.note_host(host, HostEvent::Up);
        }
    }

    pub(super) fn reset_from_hints(&mut self, host: HostId) {
        let hints = self.process(host).hints.0.lock().unwrap().clone();
        let mut hints = hints.iter().rev().take(16);
        self.world.visit_partitions(host, |partition, _, out| {
            hints.by_ref().for_each(|(route, id)| _ = partition.reset_from_hint(*route, id, out));
        });
    }

    /// Takes the whole fleet one stage on.
    pub(super) fn roll_keyring(&mut self) {
        self.roll_steps = (self.roll_steps + 1).min(9);
        let keyring = keyring_after(self.roll_steps);
        for host in self.gateways() {
            if !self.process(host).is_dead && !self.process(host).is_estranged {
                self.world.endpoint(host).set_keyring(&keyring).expect("each stage follows from the last");
                self.note_host(host, HostEvent::Keyed(&keyring));
            }
        }
    }
}
