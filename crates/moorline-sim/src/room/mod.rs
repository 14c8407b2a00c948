//! Seeds for one group whose members publish, stall, leave, close and move, on a gateway that may pause, be busy or
//! be short of memory. Each member is judged by itself.

mod ends;
mod record;
mod scene;

use crate::Report;
use crate::check::{Verdict, demand};
use crate::choice::pick;
use crate::run::panics;
use crate::script::{CLIENT, Costs, Fate, MS, NAME, SECOND, SERVER, World};
use ends::{Act, Phone, Relay};
use moorline_core::{ConnectionRef, Dial, Metric, Micros, Turn};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use record::{HEADER_LEN, Shared};
use scene::{BUDGET, Role, Scene, WINDOW_MAX};
use std::sync::{Arc, mpsc};

const BEAT: Micros = 20 * MS;
const BEATS_PER_S: u64 = SECOND / BEAT;
const BEATS: u64 = 14 * BEATS_PER_S;
/// How long a member that will read again does not.
const NAP_BEATS: u64 = 2 * BEATS_PER_S;
/// P2's bound, with the default settings.
const TIMED_OUT_WITHIN: Micros = 40 * SECOND;

/// Runs one seed of a room. The same seed always gives the same report.
pub fn run_room(seed: u64) -> Report {
    let mut rng = StdRng::seed_from_u64(seed);
    let record = Shared::new(Scene::draw(&mut rng));
    let (verdict, panic) = panics::watch(|| Room::new(rng, record.clone()).play());
    let mut record = record.lock();
    let roles: Vec<_> = record.seats.drain(..).map(|seat| seat.role).collect();
    Report {
        violation: verdict.and_then(Result::err).or(panic),
        reached: std::mem::take(&mut record.reached),
        trace: format!("seed {seed}: {:?}\n{roles:?}\n", record.scene),
    }
}

struct Room {
    rng: StdRng,
    world: World,
    record: Shared,
    /// Each with its role, and the beat at which it begins to play it.
    phones: Vec<(ConnectionRef, Role, u64)>,
}

impl Room {
    fn new(rng: StdRng, record: Shared) -> Self {
        let (mut world, shared) = (World::new(), record.clone());
        let Scene { one_way, shuffle_per_s, bound, .. } = record.lock().scene;
        let tls = world.credentials.server().build().expect("the key matches");
        let relay = move |_: &mut Turn<'_>| Relay { record: shared.clone(), seat: None, member: None };
        world.add_server(|setup| {
            setup.server = Some((tls, Arc::new(relay)));
            let config = &mut setup.config;
            (config.shuffle_per_s, config.memory_budget, config.transport.backlog_max) = (shuffle_per_s, BUDGET, bound);
        });
        world.add_client(|setup| setup.config.transport.stream_window_max = WINDOW_MAX);
        (world.one_way, world.recording) = (one_way, false);
        Self { rng, world, record, phones: Vec::new() }
    }

    fn dial(&mut self, role: Role, begins: u64) {
        let phone = Phone::new(self.record.clone(), self.record.lock().add(role));
        let dial = Dial::new(self.world.client_tls(), self.world[SERVER].address, NAME);
        let connection = self.world[CLIENT].endpoint.dial(dial, Box::new(phone)).expect("the phones' host has room");
        self.phones.push((connection, role, begins));
    }

    fn play(mut self) -> Verdict {
        let Scene { members, loss, percent_held, slowdown, pause, .. } = self.record.lock().scene;
        for number in 0..members {
            let role = self.record.lock().scene.role(number, &mut self.rng);
            let begins = self.rng.random_range(0..BEATS / 2);
            self.dial(role, begins);
        }
        self.world.quieten();
        let ((sender, charge), first) = (mpsc::channel(), self.record.lock().seats[0].at_gateway.clone());
        let held = move |turn: &mut Turn<'_>| _ = sender.send(turn.charge((BUDGET / 100 * percent_held) as usize));
        first.expect("it has joined").run(held).expect("it is open");
        self.world.run_for(0);
        self.world.treat_at_random(loss, Fate::Lose);
        if slowdown > 0 {
            (self.world[SERVER].costs, self.world[SERVER].slowdown) =
                (Costs { handshake_ns: 0, ..Costs::GATEWAY }, slowdown);
        }

        let (mut is_loud, mut resumes) = (true, 0);
        for beat in 0..BEATS {
            is_loud ^= self.rng.random_ratio(1, if is_loud { 200 } else { 80 });
            if beat > resumes + BEATS_PER_S && self.rng.random_ratio(1, 200) {
                resumes = beat + pause / BEAT;
            }
            self.world[SERVER].paused = beat < resumes;
            // One that would be refused is no part of this scene.
            if percent_held < 75 && slowdown == 0 && beat < BEATS / 2 && self.rng.random_ratio(1, 60) {
                self.dial(Role::Quiet, BEATS);
            }
            (0..self.phones.len()).for_each(|number| self.act(number, beat, is_loud));
            self.beat()?;
        }

        self.world[SERVER].paused = false;
        (0..6 * BEATS_PER_S).try_for_each(|_| self.beat())?;
        for (phone, ..) in &self.phones {
            [Act::Read(true), Act::Leave].into_iter().for_each(|act| _ = phone.message(Box::new(act)));
        }
        (0..8 * BEATS_PER_S).try_for_each(|_| self.beat())?;
        drop(charge);
        self.record.lock().on_end()?;
        // A gateway that has missed a phone's close keeps what it owes that phone until the idle timeout (P2).
        let record = self.record.clone();
        let is_owed = |seat: &record::Seat| seat.is_cut && !seat.is_out;
        self.world.run_until(TIMED_OUT_WITHIN, |_| !record.lock().seats.iter().any(is_owed));
        let held = self.world[SERVER].count(Metric::HeldBytes);
        demand!(held == 0, "P5 memory", "the gateway still holds {held} bytes");
        self.record.lock().reached.insert("partition_moves_total", self.world[SERVER].count(Metric::PartitionMoves));
        Ok(())
    }

    fn beat(&mut self) -> Verdict {
        self.world.run_for(BEAT);
        let (record, served) = (&mut *self.record.lock(), if self.world[SERVER].paused { 0 } else { BEAT });
        record.judge(|record| record.on_beat(self.world.now, served));
        record.verdict.clone()
    }

    fn act(&mut self, number: usize, beat: u64, is_loud: bool) {
        let (phone, role, begins) = &self.phones[number];
        let (tell, record) = (|act: Act| _ = phone.message(Box::new(act)), self.record.lock());
        let loud = self.phones.iter().filter(|(_, role, _)| *role == Role::Loud).count() as u64;
        let bytes_per_beat = (record.scene.bytes_per_s / BEATS_PER_S) as usize;
        match (role, beat.checked_sub(*begins)) {
            (Role::Loud, _) if is_loud => tell(Act::Say(HEADER_LEN + bytes_per_beat / loud as usize)),
            (Role::Deaf | Role::Uploader | Role::Leaver, Some(0)) => tell(Act::Read(false)),
            (Role::Uploader | Role::Leaver, Some(NAP_BEATS)) => tell(Act::Read(true)),
            (Role::Uploader, Some(..NAP_BEATS)) => tell(Act::Say(2_000)),
            (Role::Leaver, Some(25)) => tell(Act::Leave),
            (Role::Parting, Some(0)) => [Act::Say(100), Act::Leave].into_iter().for_each(tell),
            (Role::Dismissed, Some(0)) => {
                record.seats[number].at_gateway.iter().for_each(|it| _ = it.message(Box::new(())))
            }
            _ if is_loud && self.rng.random_ratio(1, 25 * self.phones.len() as u32) => {
                tell(Act::Say(pick(&mut self.rng, &[HEADER_LEN, 100, 3_000])))
            }
            _ => {}
        }
    }
}
