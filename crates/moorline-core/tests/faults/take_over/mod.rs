//! Rule 9: either process is killed or paused at every step of a take-over, amid loss, moves, rotation and key updates.

mod bystanders;
mod calls;
mod earlier_copies;
mod gateway;
mod late_endings;
mod late_merge;
mod left_behind;
mod other_threads;
mod phones;
mod records;
mod rooms;
mod steps;
mod what_passes;

use crate::harness::*;
use moorline_core::Service;
use moorline_core::driver::EndpointSetup;
use moorline_core::keys::Keyring;
use moorline_core::take_over::Terms;
use phones::Phone;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;
use steps::{Failure, Fault, Process, TakeOver};

const PHONES_AT_FIRST: usize = 6;
const PHONES_MAX: usize = 12;

struct Scene {
    world: World,
    rng: StdRng,
    /// The process that has the address.
    gateway: HostId,
    phones: Vec<Phone>,
    /// How many rounds a take-over copies before its freeze.
    rounds: usize,
    /// What a worker copies in one step.
    piece_len: usize,
    service: Arc<dyn Service>,
    configure: fn(&mut EndpointSetup),
    /// A successor's own.
    keyring: Option<Keyring>,
    /// How far a successor's clock is behind the world's, if it is not its predecessor's.
    foreign_lag: Option<Micros>,
    /// Changes the records on their way.
    meddle: fn(&mut [u8]),
    /// What other threads do before each step.
    at_each_step: Box<dyn FnMut()>,
    /// The same once a freeze has applied the queues for the last time.
    before_last_round: Box<dyn FnMut()>,
    /// The same in a freeze's last moment.
    after_last_copy: Box<dyn FnMut()>,
    /// The same after the last records.
    before_commit: Box<dyn FnMut()>,
    /// The successor dies in the last moment in which the old process can still serve on.
    fails_at_commit: bool,
    /// A replaced process can still finish streams.
    keeps_old_handlers: bool,
    /// In the last take-over.
    copied_in_freeze: usize,
    lost_late: u64,
    /// The kernel has no memory for the logs of late calls.
    writes_fail: Arc<std::sync::atomic::AtomicBool>,
    /// Those that pass to the next successor.
    logs: Vec<Arc<steps::Log>>,
}

impl Scene {
    /// With no phones.
    fn bare(seed: u64, service: Arc<dyn Service>, configure: fn(&mut EndpointSetup)) -> Self {
        let mut scene = Self {
            world: World::new(),
            rng: StdRng::seed_from_u64(seed),
            gateway: SERVER,
            phones: Vec::new(),
            rounds: [1, 2, 5][seed as usize % 3],
            piece_len: 3_000,
            service,
            configure,
            keyring: None,
            foreign_lag: None,
            meddle: |_| {},
            at_each_step: Box::new(|| {}),
            before_last_round: Box::new(|| {}),
            after_last_copy: Box::new(|| {}),
            before_commit: Box::new(|| {}),
            fails_at_commit: false,
            keeps_old_handlers: false,
            copied_in_freeze: 0,
            lost_late: 0,
            writes_fail: Arc::default(),
            logs: Vec::new(),
        };
        scene.gateway = scene.start_process(|_| {});
        scene
    }

    fn new(seed: u64) -> Self {
        let mut scene = Self::bare(seed, Arc::new(gateway::Gateway), |_| {});
        (0..PHONES_AT_FIRST).for_each(|_| scene.dial());
        scene.world.quieten();
        for phone in &mut scene.phones {
            phone.act(&mut scene.world, &mut scene.rng, 0, false);
            phone.has_heard_all = true;
        }
        scene.world.quieten();
        scene
    }

    fn start_process(&mut self, configure: impl FnOnce(&mut EndpointSetup)) -> HostId {
        let workers = self.rng.random_range(1..=3);
        self.world.add_server(|setup| {
            setup.partitions = workers;
            setup.server.as_mut().unwrap().1 = self.service.clone();
            setup.config.shuffle_per_s = 100;
            setup.config.rotate_reset_key_every = Duration::from_secs(1);
            (self.configure)(setup);
            configure(setup);
        })
    }

    fn pass_address_to(&mut self, host: HostId) {
        let unused = self.world.new_address();
        self.world[host].address = std::mem::replace(&mut self.world[self.gateway].address, unused);
        self.gateway = host;
    }

    fn dial(&mut self) {
        let address = self.world[self.gateway].address;
        self.phones.push(Phone::dial(&mut self.world, address, self.phones.is_empty()));
    }

    /// Lets `span` pass while phones send and dial.
    fn play(&mut self, span: Micros) {
        if self.phones.is_empty() {
            return self.world.run_for(span);
        }
        let end = self.world.now + span;
        while self.world.now < end {
            let number = self.rng.random_range(0..self.phones.len());
            self.phones[number].act(&mut self.world, &mut self.rng, number as u16, true);
            if self.phones.len() < PHONES_MAX && self.rng.random_ratio(1, 25) {
                self.dial();
            }
            self.world.run_for(self.rng.random_range(1..6 * MS).min(end - self.world.now));
        }
    }

    /// No packet number has been used twice for a phone, by whichever process.
    fn check_packet_numbers(&self) {
        let (address, mut used) = (self.world[self.gateway].address, HashSet::new());
        for datagram in self.world.wire.iter().filter(|datagram| datagram.from == address) {
            let is_stateless = datagram.is_long() || datagram.bytes.len() <= 43;
            assert!(is_stateless || !datagram.packets.is_empty(), "no tap saw a packet at {:?}", datagram.sent);
            for packet in &datagram.packets {
                assert!(used.insert((datagram.to, packet.level as u8, packet.number)), "{packet:?} was used before");
            }
        }
    }
}

/// Returns false if the take-over had fewer steps.
fn play(seed: u64, step: usize, fault: Fault) -> bool {
    println!("seed {seed}: {fault:?} at step {step}");
    let mut scene = Scene::new(seed);
    scene.world.treat_at_random(0.02, Fate::Lose);
    scene.play(100 * MS);
    let (outcome, was_reached) = TakeOver::new(&mut scene, Some((step, fault))).run();
    scene.check_packet_numbers();
    if outcome == Err(Failure::Crashed) {
        let orphans = Vec::from_iter(scene.phones.iter().map(|it| it.app.clone()).filter(|it| it.log().confirmed));
        let restarted = scene.start_process(|_| {});
        scene.pass_address_to(restarted);
        scene.play(300 * MS);
        let are_told = |_: &World| orphans.iter().all(|app| app.error() == Some(ConnectionError::Reset));
        scene.world.expect(20 * SECOND, are_told);
    } else {
        // Whichever process is left can hand over in its turn.
        scene.play(50 * MS);
        assert_eq!(TakeOver::new(&mut scene, None).run().0, Ok(()));
        scene.play(50 * MS);
        let (world, phones) = (&mut scene.world, &scene.phones);
        [gateway::ECHO, gateway::ROOM].into_iter().for_each(|stream| world.resume(&phones[0].app, stream));
        world.expect(5 * SECOND, |_| phones.iter().all(|it| it.has_all(phones) || it.app.error().is_some()));
        phones.iter().for_each(|phone| assert_eq!(phone.app.error(), None));
        scene.check_packet_numbers();
    }
    (0..).zip(&scene.phones).for_each(|(number, phone)| phone.check(number));
    was_reached
}

fn at_every_step(fault: Fault) {
    let seeds = std::env::var("TAKE_OVER_SEEDS").map_or(3, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let steps = (0..).take_while(|&step| play(seed, step, fault)).count();
        assert!(steps > 12, "only {steps} steps");
    }
}

#[test]
fn the_old_process_is_killed_at_every_step() {
    at_every_step(Fault::Kill(Process::Old));
}

#[test]
fn the_new_process_is_killed_at_every_step() {
    at_every_step(Fault::Kill(Process::New));
}

#[test]
fn the_old_process_is_paused_at_every_step() {
    at_every_step(Fault::Pause(Process::Old, 40 * MS));
    at_every_step(Fault::Pause(Process::Old, 700 * MS));
}

#[test]
fn the_new_process_is_paused_at_every_step() {
    at_every_step(Fault::Pause(Process::New, 40 * MS));
    at_every_step(Fault::Pause(Process::New, 700 * MS));
}

#[test]
fn a_successor_can_give_up_while_it_has_the_copy_of_a_closed_connection() {
    for step in 0.. {
        let mut scene = Scene::new(0);
        // A shutdown would free such a connection's slot at once.
        scene.world.turn(&scene.phones.pop().unwrap().app, |turn| turn.abort(0, ""));
        scene.world.run_for(scene.world.one_way);
        let (outcome, was_reached) = TakeOver::new(&mut scene, Some((step, Fault::Kill(Process::New)))).run();
        assert_eq!(outcome.is_err(), was_reached);
        if !was_reached {
            break;
        }
    }
}

#[test]
fn a_publisher_on_another_thread_waits_once_its_group_is_saved_and_goes_on_if_the_take_over_fails() {
    let Scene { mut world, gateway, phones, .. } = Scene::new(0);
    let (room, workers) = (world[gateway].endpoint.group(0), world[gateway].partitions().count());
    let terms = Terms::new(world[gateway].endpoint.steering());
    for index in 0..workers {
        world.on_worker(gateway, index, |worker, io, clock| {
            worker.begin_copying(terms.clone());
            worker.freeze(io, clock);
            worker.begin_last_round(&mut Vec::new());
        });
    }
    assert!(room.publish(b"lost").is_err());
    world.threads().spawn(0, async move { room.publish_or_wait(b"late").await.unwrap() });
    world.run_for(50 * MS);
    terms.abandon(&world[gateway].endpoint);
    (0..workers).for_each(|index| world.on_worker(gateway, index, |worker, _, clock| worker.resume(clock.now())));
    world.quieten();
    assert_eq!(phones[1].app.read(gateway::ROOM).data, b"late");
}

#[test]
#[should_panic(expected = "every phone waited")]
fn a_take_over_that_succeeds_keeps_no_phone_waiting_for_150_ms() {
    for step in 0.. {
        let mut scene = Scene::new(0);
        scene.world.wire.clear();
        // As a successor on a host that is short of CPU is.
        let (outcome, was_reached) =
            TakeOver::new(&mut scene, Some((step, Fault::Pause(Process::New, 200 * MS)))).run();
        let sent = Vec::from_iter(scene.world.sent_by(scene.gateway).map(|datagram| datagram.sent));
        let gap = sent.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0);
        assert!(outcome.is_err() || gap <= 150 * MS, "every phone waited {gap} µs");
        if !was_reached {
            break;
        }
    }
}
