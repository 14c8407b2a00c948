//! The gateways and phones of a run: how they are started, killed and given new secrets.

use super::Run;
use super::dials::{GatewayService, PANICKING_NAME};
use super::mix::{AMPLE, Mix};
use crate::check::{HostEvent, Observation};
use crate::panics::inject_panic;
use crate::world::{Credentials, HostId};
use moorline_core::driver::{EndpointSetup, Replay};
use moorline_core::keys::{Identity, Keyring, Secret, Stage};
use moorline_core::tls::ServerTls;
use moorline_core::tls::crypto_provider;
use moorline_core::{RestartHints, Route};
use rand::Rng;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock, Mutex};

/// Of about 0.4, 5 and 12 KB. Made once, since no run depends on the key.
pub(super) fn credentials(index: usize) -> &'static Credentials {
    static ALL: LazyLock<[Credentials; 3]> = LazyLock::new(|| [0, 150, 400].map(Credentials::generate));
    &ALL[index % ALL.len()]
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
    pub dials: Vec<u16>,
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
    let credentials = credentials(mix.certificate);
    let mut builder = credentials.server().resumption(mix.resumes);
    if mix.tls_pool_delay.is_some() {
        builder = builder.resolver(resolver(credentials));
    }
    builder.build().expect("the key matches")
}

/// A hook of the application's own, which makes handshakes go to the TLS pool.
pub(crate) fn resolver(credentials: &Credentials) -> Arc<dyn ResolvesServerCert> {
    let (chain, key) = (credentials.chain.clone(), credentials.key.clone_key());
    Arc::new(Resolver(CertifiedKey::from_der(chain, key, &crypto_provider()).expect("the key matches").into()))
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
        (0..self.processes.len() as u8).map(HostId)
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
        (0..self.mix.gateways + self.mix.phones).for_each(|_| _ = self.start_host());
    }

    pub(super) fn start_host(&mut self) -> HostId {
        let host = self.world.next_host();
        self.processes.push(Process::default());
        let setup = self.setup(host, Disk::Current);
        self.world.add_host(setup);
        self.equip(host);
        host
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
            setup.config.transport = self.mix.phone_transport.clone();
            (setup.config.connections_max, setup.config.handshakes_max) = (AMPLE, AMPLE);
            (setup.config.shuffle_per_s, setup.config.memory_budget) = (0, 1 << 30);
        }
        setup
    }

    /// Gives a process that has just started its machine and its siblings.
    fn equip(&mut self, host: HostId) {
        let (now, is_real_phone) = (self.world.now(), self.mix.has_real_phones && !self.is_gateway(host));
        let machine = &mut self.world[host];
        (machine.costs, machine.socket_capacity) = (self.mix.costs, self.mix.socket_capacity);
        machine.sees_local_address = !is_real_phone;
        machine.configure_workers(now, |worker| worker.with_auto_rebind(is_real_phone));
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
        // A host can be paused while it is dead, and the new process is not.
        if self.process(host).is_paused {
            self.note_host(host, HostEvent::Paused(false));
        }
        let setup = self.setup(host, disk);
        self.world.restart(host, setup);
        self.equip(host);
        let is_estranged = disk == Disk::Empty || disk == Disk::Old && self.roll_steps > 0;
        *self.process(host) = Process { is_estranged, hints: self.process(host).hints.clone(), ..Process::default() };
        self.end_strain(host);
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
        let recent = hints.iter().rev().take(16).filter_map(|(route, id)| Some((*route, id[..].try_into().ok()?)));
        let (now, mut replay) =
            (self.world.now(), Some(Replay::new(recent.collect(), || {})).filter(|it| it.hints() > 0));
        self.world[host].configure_workers(now, |worker| worker.with_replay(replay.take()));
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
