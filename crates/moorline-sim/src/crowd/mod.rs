//! Seeds for P5 at scale: quiet phones beside heavy neighbours, and through disturbances.
//!
//! The paths lose nothing, so every delay beyond the round trip is the gateway's. Its CPU is slowed, so that a crowd
//! which is quick to play can overload it.

mod gateway;
mod hall;
mod phone;
mod record;
mod rules;
mod scene;
mod slow_hook;

use crate::Report;
use crate::check::Verdict;
use crate::run::{STOCK_SOCKET_BYTES, panics, resolver};
use crate::world::{Bottleneck, Credentials, Datagram, Heap, HostId, MS, SECOND, World};
use gateway::Gateway;
use moorline_core::driver::EndpointSetup;
use moorline_core::keys::{FleetKeys, Identity, Keyring};
use moorline_core::tls::ClientTls;
use moorline_core::{CongestionControl, ConnectionRef, Dial, Handler, Metric, Micros, Route};
use phone::Phone;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use record::{Role, Shared};
use scene::{Disturbance, Neighbours, Scene};
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

const GATEWAY: HostId = HostId(0);
const PHONES: HostId = HostId(1);
const SIBLING: HostId = HostId(2);
const SECRET: [u8; 32] = [1; 32];
const HOOK_TIME: Micros = 15 * MS;
const CELL_BYTES_PER_S: u64 = 1_500_000;
/// Such a link has a second of queue.
const SLOW_BYTES_PER_S: u64 = 150_000;
/// Too large to count as a message.
const GAME_STATE_LEN: usize = 1_500;
const ROUND_TRIP: Micros = 2 * World::ONE_WAY;
/// How often the run acts and looks.
const BEAT: Micros = 10 * MS;
/// Long enough for the gateway to learn its speed and its phones' habits.
const CALM: Micros = 4 * SECOND;
/// As cgroups enforce it. The crowd needs a third of the CPU, so this is a quarter of what it needs.
const QUOTA_PERIOD: Micros = 100 * MS;
const QUOTA: Micros = QUOTA_PERIOD / 12;
const DIALS_PER_BEAT: usize = 25;
const DIAL_INTERVAL: Micros = 100 * MS;

/// Runs one seed of a crowd. The same seed always gives the same report, whose trace has a line for each second.
pub fn run_crowd(seed: u64) -> Report {
    let mut crowd = Crowd::new(seed);
    let (verdict, panic) = panics::watch(|| crowd.play());
    let mut record = crowd.record.lock();
    // A writer keeps its endpoint, and so its handlers and this record, alive.
    record.game_streams.clear();
    let violation = panic.or(record.violation.take()).or(verdict.and_then(Result::err));
    Report {
        violation,
        reached: std::mem::take(&mut record.reached),
        trace: format!("seed {seed}: {:?}\n{}", crowd.scene, record.trace()),
    }
}

struct Crowd {
    rng: StdRng,
    scene: Scene,
    world: World,
    record: Shared,
    tls: ClientTls,
    /// By the phone's number.
    connections: Vec<ConnectionRef>,
}

impl Crowd {
    fn new(seed: u64) -> Self {
        static CREDENTIALS: LazyLock<Credentials> = LazyLock::new(|| Credentials::generate(0));
        let mut rng = StdRng::seed_from_u64(seed);
        let (scene, mut world) = (Scene::draw(seed, &mut rng), World::new(rng.random()));
        let record = Shared::new(world.threads().clone());
        let (mut setup, mut tls) = (EndpointSetup::new(scene.workers), CREDENTIALS.server());
        (setup.keyring, setup.identity) = (Keyring::single(SECRET), Identity::Numbered(0));
        setup.config.transport.confirm_answers_lazily = true;
        if scene.neighbours == Some(Neighbours::SlowHandshakes) {
            let (hook, pool) = slow_hook::slow_hook(resolver(&CREDENTIALS), world.threads().serial_tls_pool(HOOK_TIME));
            (tls, setup.tls_pool) = (tls.resolver(hook), Some(pool));
        }
        if let Some(budget) = scene.memory_budget() {
            // CUBIC fills a queue, however deep.
            (setup.config.memory_budget, setup.config.transport.congestion_control) =
                (budget, CongestionControl::Cubic);
        }
        setup.server = Some((tls.build().expect("the key matches"), Arc::new(Gateway(record.clone()))));
        setup.taps = Some(Arc::new(Gateway(record.clone())));
        world.add_host(setup);
        world[GATEWAY].heap = (scene.disturbance == Some(Disturbance::IdleMove)).then(Heap::default);
        world.add_host(EndpointSetup::new(1));
        world[PHONES].socket_capacity = 1 << 30;
        world[GATEWAY].dead_neighbours.push(SIBLING.address().ip());
        world.endpoint(GATEWAY).set_siblings([(SIBLING.0.into(), SIBLING.address())].into());
        let (roles, is_slow) = (record.clone(), scene.neighbours == Some(Neighbours::SlowReaders));
        let (mut cell, mut links) =
            (Bottleneck::new(CELL_BYTES_PER_S, CELL_BYTES_PER_S as usize / 20), BTreeMap::new());
        world.set_network(move |now, datagram: &mut Datagram| {
            let Some((PHONES, number, _)) = HostId::parse(datagram.to.ip()) else { return Some(World::ONE_WAY) };
            let bottleneck = match roles.lock().phones[usize::from(number)].role {
                Role::PlayerWhoDownloads => &mut cell,
                Role::Downloader if is_slow => {
                    links.entry(number).or_insert_with(|| Bottleneck::new(SLOW_BYTES_PER_S, SLOW_BYTES_PER_S as usize))
                }
                _ => return Some(World::ONE_WAY),
            };
            Some(World::ONE_WAY + bottleneck.enter(now, datagram.bytes.len())?)
        });
        let tls = CREDENTIALS.client().post_quantum(false).resumption(false).build().expect("the settings are valid");
        Self { rng, scene, world, record, tls, connections: Vec::new() }
    }

    fn play(&mut self) -> Verdict {
        for (number, role) in self.scene.cast(&mut self.rng).into_iter().enumerate() {
            self.dial(role);
            let is_slow = self.scene.neighbours == Some(Neighbours::SlowHandshakes);
            self.world.run_for(if is_slow { HOOK_TIME } else { BEAT * Micros::from(number % DIALS_PER_BEAT == 0) });
        }
        self.world.run_for(SECOND);
        let gateway = &mut self.world[GATEWAY];
        (gateway.costs, gateway.slowdown, gateway.socket_capacity) =
            (gateway::COSTS, self.scene.slowdown, self.scene.socket_capacity);
        self.pass(CALM, false)?;

        let began = self.world.now();
        let calm_heap = self.world[GATEWAY].heap.as_mut().map(|heap| {
            heap.peak = heap.held;
            heap.held
        });
        self.begin_trouble();
        self.pass(self.scene.span, true)?;
        self.end_trouble();
        let ended = self.world.now();
        self.pass(self.scene.recovery() + 2 * SECOND, false)?;

        for metric in
            [Metric::DroppedBySocket, Metric::DroppedOverload, Metric::HandshakesRefused, Metric::PartitionMoves]
        {
            self.record.lock().reached.insert(metric.name(), self.world[GATEWAY].count(metric));
        }
        if let Some((calm, heap)) = calm_heap.zip(self.world[GATEWAY].heap) {
            rules::judge_memory(&mut self.record.lock(), calm, heap.peak)?;
        }
        rules::judge(
            &self.scene,
            &mut self.record.lock(),
            began..ended,
            self.world[GATEWAY].count(Metric::AuditRepairs),
        )
    }

    fn dial(&mut self, role: Role) {
        let number = self.record.lock().add(role);
        let route = Route { remote: GATEWAY.address(), local: Some(PHONES.ip(number, 1)) };
        let phone: Box<dyn Handler> = match role {
            Role::Member => {
                Box::new(hall::Listener { record: self.record.clone(), number: number.into(), stream: None })
            }
            _ => Box::new(Phone::new(self.record.clone(), number, role, StdRng::from_rng(&mut self.rng))),
        };
        let dial = Dial::new(self.tls.clone(), route, Credentials::NAME);
        self.connections.push(self.world.endpoint(PHONES).dial(dial, phone).expect("the phones' host has room"));
    }

    fn pass(&mut self, span: Micros, is_troubled: bool) -> Verdict {
        for elapsed in (0..span).step_by(BEAT as usize) {
            if let Some(neighbours) = self.scene.neighbours.filter(|_| is_troubled) {
                self.play_neighbours(neighbours, elapsed);
            }
            let is_throttled = is_troubled && self.scene.disturbance == Some(Disturbance::Quota);
            let allowed = if is_throttled { QUOTA.saturating_sub(elapsed % QUOTA_PERIOD).min(BEAT) } else { BEAT };
            self.world[GATEWAY].paused &= !is_throttled || allowed == 0;
            self.world.run_for(allowed);
            self.world[GATEWAY].paused |= allowed < BEAT;
            self.world.run_for(BEAT - allowed);
            if elapsed % (10 * BEAT) == 0 {
                rules::judge_progress(&mut self.record.lock(), self.world.now())?;
            }
        }
        Ok(())
    }

    /// One beat of what the phones' own timers do not drive.
    fn play_neighbours(&mut self, neighbours: Neighbours, elapsed: Micros) {
        let dials = match neighbours {
            Neighbours::SlowHandshakes => 3 * BEAT / HOOK_TIME,
            _ => elapsed.is_multiple_of(DIAL_INTERVAL).into(),
        };
        (0..dials).for_each(|_| self.dial(Role::Incoming));
        if neighbours == Neighbours::Hall {
            let (group, record) = (self.world.endpoint(GATEWAY).group(hall::GROUP), &mut *self.record.lock());
            (0..self.scene.hall_lines_per_s() * BEAT / SECOND).for_each(|_| hall::publish(&group, record));
            let anybody = self.rng.random_range(0..record.phones.len());
            if record.phones[anybody].role == Role::Member {
                self.connections[anybody].run(|turn| turn.set_timer(Some(turn.now()))).ok();
            }
        }
        if neighbours == Neighbours::DeadSibling {
            let keys = FleetKeys::new(&Keyring::single(SECRET), &Identity::Numbered(SIBLING.0.into()));
            for _ in 0..5 {
                let id = keys.mint(0, 0, 0, &mut self.rng.random(), &self.world.endpoint(GATEWAY).steering(), 0).id;
                let bytes = [&[0x40][..], &id, &[0; 40]].concat();
                self.world.inject(0, Datagram::new(SIBLING.address(), GATEWAY.address(), bytes));
            }
        }
        if elapsed.is_multiple_of(2 * BEAT) {
            let record = &mut *self.record.lock();
            for writer in &mut record.game_streams {
                record.game_bytes.0 += GAME_STATE_LEN;
                record.game_bytes.1 += writer.try_send(&[0; GAME_STATE_LEN]).unwrap_or(0);
            }
        }
    }

    fn begin_trouble(&mut self) {
        self.record.lock().is_surging = true;
        let mut record = self.record.lock();
        for (connection, _) in self
            .connections
            .iter()
            .zip(&record.phones)
            .filter(|(_, phone)| phone.role.is_heavy() && phone.role != Role::Member)
        {
            connection.run(|turn| turn.set_timer(Some(turn.now()))).ok();
        }
        match self.scene.disturbance {
            // A stock socket cannot hold what comes in one throttled period, so most packets never reach the process.
            Some(Disturbance::Quota) if self.scene.socket_capacity == STOCK_SOCKET_BYTES => {
                record.stopped_until = self.world.now() + self.scene.span
            }
            None | Some(Disturbance::Quota) => {}
            Some(Disturbance::Pause) => {
                (self.world[GATEWAY].paused, record.stopped_until) = (true, self.world.now() + self.scene.span)
            }
            Some(Disturbance::AllMove | Disturbance::IdleMove) => {
                for (connection, number) in self.connections.iter().zip(0..) {
                    connection.run(move |turn| turn.migrate(Some(PHONES.ip(number, 2)))).ok();
                }
            }
        }
    }

    fn end_trouble(&mut self) {
        self.record.lock().is_surging = false;
        self.world[GATEWAY].paused = false;
    }
}
