//! After a kill every phone comes back at once, and that takes little longer than their handshakes do.

use crate::harness::*;
use moorline_core::driver::{EndpointSetup, Replay};
use moorline_core::keys::{Identity, Keyring};
use moorline_core::tls::ClientTls;
use moorline_core::wire::LOCAL_ID_LEN;
use moorline_core::{Dial, Handler, RestartHints, Route, Turn};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

/// Each phone stands for this many.
const SLOWDOWN: u64 = 16;
const BEAT: Micros = 10 * MS;

#[derive(Default)]
struct Hints(Mutex<BTreeMap<u32, (Route, [u8; LOCAL_ID_LEN])>>);

impl RestartHints for Hints {
    fn record(&self, slot: u32, route: Route, id: &[u8]) {
        self.0.lock().unwrap().insert(slot, (route, id.try_into().unwrap()));
    }

    fn forget(&self, _slot: u32) {}
}

#[derive(Default)]
struct Record {
    confirmed: usize,
    timeouts: usize,
    /// For each phone whose connection has just ended, how many of its dials have failed in a row.
    ended: Vec<u32>,
    /// Of the echoes that one phone in a hundred asks for each second.
    delays: Vec<Micros>,
}

struct Phone {
    record: Arc<Mutex<Record>>,
    /// `None` once it is in service.
    failures: Option<u32>,
    plays: bool,
}

impl Handler for Phone {
    fn on_confirmed(&mut self, turn: &mut Turn<'_>) {
        self.failures = None;
        self.record.lock().unwrap().confirmed += 1;
        if self.plays {
            let stream = turn.open_stream(Bidirectional).unwrap();
            turn.post(stream, &turn.now().0.to_ne_bytes()).unwrap();
        }
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        self.record.lock().unwrap().delays.push(turn.now().0 - u64::from_ne_bytes(data.try_into().unwrap()) - RTT);
        turn.set_timer(Some(turn.now() + SECOND));
        data.len()
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        turn.post(StreamId::new(Side::Client, Bidirectional, 0), &turn.now().0.to_ne_bytes()).unwrap();
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        let mut record = self.record.lock().unwrap();

        record.timeouts += usize::from(self.failures.is_some() && error.refused().is_none());
        record.ended.push(self.failures.map_or(0, |failures| failures + 1));
    }
}

struct Echo;

impl Handler for Echo {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        turn.post(stream, data).unwrap();
        data.len()
    }
}

struct Scene {
    world: World,
    tls: ClientTls,
    hints: Arc<Hints>,
    record: Arc<Mutex<Record>>,
    dials: usize,
}

impl Scene {
    fn new() -> Self {
        let mut world = World::new();
        world.add_server(|_| {});
        world.add_client(|setup| setup.config.handshakes_max = 1 << 20);
        world.recording = false;
        // Such a ClientHello takes two datagrams.
        let tls = world.credentials.client().post_quantum(true).resumption(false).build().unwrap();
        let mut scene = Self { world, tls, hints: Arc::default(), record: Arc::default(), dials: 0 };
        scene.restart();
        scene
    }

    fn restart(&mut self) {
        let Self { world, hints, .. } = self;
        let tls = world.credentials.server().build().unwrap();
        world.restart_server(|setup: &mut EndpointSetup| {
            setup.partitions = 1;
            setup.hints = Some(hints.clone());
            (setup.keyring, setup.identity) = (Keyring::single([1; 32]), Identity::Numbered(0));
            setup.server = Some((tls, Arc::new(|_: &mut Turn<'_>| Echo)));
        });
        let (now, gateway) = (world.now, &mut world[SERVER]);
        (gateway.costs, gateway.slowdown) = (Costs { receive_ns: 1_000, ..Costs::GATEWAY }, SLOWDOWN);
        let mut replay =
            Some(Replay::new(std::mem::take(&mut *hints.0.lock().unwrap()).into_values().collect(), || {}));
        gateway.configure_workers(now, |worker| worker.with_replay(replay.take()));
    }

    fn dial(&mut self, failures: u32) {
        self.dials += 1;
        let phone =
            Phone { record: self.record.clone(), failures: Some(failures), plays: self.dials.is_multiple_of(100) };
        let dial = Dial::new(self.tls.clone(), self.world[SERVER].address, NAME);
        self.world[CLIENT].endpoint.dial(dial, Box::new(phone)).unwrap();
    }

    /// How long so many phones take that dial just as fast as they are served.
    fn ramp(&mut self, phones: usize) -> Micros {
        let began = self.world.now;
        while let confirmed = { self.record.lock().unwrap().confirmed }
            && confirmed < phones
        {
            (self.dials..phones.min(confirmed + 40)).for_each(|_| self.dial(0));
            self.world.run_for(BEAT);
            assert!(self.world.now - began < 60 * SECOND);
        }
        self.world.now - began
    }

    /// How long after a restart 99% are back. They wait up to 1 s after a reset, doubling to 4 s with each failure.
    fn rush(&mut self, phones: usize) -> Micros {
        self.restart();
        self.record.lock().unwrap().delays.clear();
        let (began, mut rng, mut due) = (self.world.now, StdRng::seed_from_u64(1), Vec::new());
        while (self.world[SERVER].count(Metric::HandshakesCompleted) as usize) < phones * 99 / 100 {
            let (now, ended) = (self.world.now, std::mem::take(&mut self.record.lock().unwrap().ended));
            due.extend(ended.into_iter().map(|it| (now + rng.random_range(0..SECOND << it.min(2)), it)));
            due.extract_if(.., |&mut (at, _)| at <= now).for_each(|(_, failures)| self.dial(failures));
            self.world.run_for(BEAT);
            assert!(now - began < 120 * SECOND);
        }
        self.world.now - began
    }
}

/// Refusing each at once took ten refusals a phone, and 1.21 times the ramp.
#[test]
fn the_125_000_phones_of_a_worker_return_with_under_one_refusal_each_and_no_timeout() {
    let (mut scene, phones) = (Scene::new(), 125_000 / SLOWDOWN as usize);
    let (ramp, rush) = (scene.ramp(phones), scene.rush(phones));
    let Record { mut delays, timeouts, .. } = std::mem::take(&mut *scene.record.lock().unwrap());
    delays.sort_unstable();
    let (p99, refusals) = (delays[delays.len() * 99 / 100], scene.world[SERVER].count(Metric::HandshakesRefused));
    assert!(refusals < phones as u64 && timeouts == 0, "{refusals} refusals and {timeouts} timeouts");
    assert!(rush < ramp + ramp / 5 && p99 < 10 * MS, "{rush} µs after a ramp of {ramp}, with a p99 of {p99}");
}
