//! Rooms that resume: the real client and the real server, on a lone gateway or a cluster, through faults at both ends.
//!
//! A [`Scene`] serves scripted tests too. `check` judges only what the applications said and heard.

mod check;
mod faults;
mod game;
#[cfg(test)]
mod gateway_tests;
mod radio;
mod record;
mod scene;
#[cfg(test)]
mod seat_tests;
mod take_over;
#[cfg(test)]
mod tests;

use faults::{Fault, OF_A_CLUSTER, OF_A_LONE_GATEWAY, OF_PHONES};
use moorline_core::{Instant, Micros};
use moorline_rooms::{Event, SessionConfig, Start};
use moorline_sim::Report;
use moorline_sim::demand;
use moorline_sim::kit::Verdict;
use moorline_sim::kit::{Weighted, pick};
use moorline_sim::world::{HostId, MS, SECOND};
use radio::Tunnel;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use record::{Judgement, MessageId, Record, Said, Stay};
use scene::Scene;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::time::Duration;

/// How long faults come for.
const STORM: Micros = 20 * SECOND;
const BEAT: Micros = 20 * MS;
/// After the last fault, a phone may wait out a keep-alive, a round of dials and the longest backoff.
const BACK_WITHIN: Micros = 60 * SECOND;
/// The idle timeout, after which a gateway knows that a phone has gone, and the grace.
const GONE_WITHIN: Micros = 70 * SECOND;

/// Runs one seed on a lone gateway. The same seed always gives the same report.
pub fn run_resume(seed: u64, is_traced: bool) -> Report {
    run(seed, false, is_traced)
}

/// Runs one seed on a cluster. The same seed always gives the same report.
pub fn run_resume_in_cluster(seed: u64, is_traced: bool) -> Report {
    run(seed, true, is_traced)
}

fn run(seed: u64, is_cluster: bool, is_traced: bool) -> Report {
    let mut run = Run::new(seed, is_cluster);
    let (verdict, panic) = moorline_sim::kit::watch(|| run.play());
    let (mut record, mut trace) = (run.scene.record(), run.trace.clone());
    for (index, stay) in record.stays.iter().enumerate().filter(|_| is_traced) {
        let Stay { phone, player, room, began, follows, left, .. } = stay;
        _ = writeln!(
            trace,
            "stay {index}: phone {phone}, {player:?} in room {room}, {began:?} to {left:?}, after {follows:?}"
        );
        stay.events.iter().for_each(|(at, event)| _ = writeln!(trace, "  {index} {} {}", at.0, check::brief(event)));
    }
    Report { violation: verdict.and_then(Result::err).or(panic), reached: std::mem::take(&mut record.reached), trace }
}

struct Run {
    rng: StdRng,
    scene: Scene,
    /// By room: each member's messages a second.
    rates: Vec<f64>,
    /// Some messages are long, so a room may pass the size of its long history.
    is_loud: bool,
    /// Some are brief, rewritten or refused.
    is_varied: bool,
    /// The stays that have neither left nor ended.
    active: Vec<usize>,
    /// The machines that stand still, and until when.
    pauses: BTreeMap<HostId, Instant>,
    trace: String,
}

impl Run {
    fn new(seed: u64, is_cluster: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let gateways = if is_cluster { pick(&mut rng, &[2, 3, 3, 4, 5, 5, 6]) } else { 1 };
        let (workers, is_moody) = (pick(&mut rng, &[1, 1, 2, 3]), rng.random());
        let mut scene = Scene::new(seed, gateways, workers, is_moody);
        scene.site.world.scheduling.misrouted = pick(&mut rng, &[0.0, 0.0, 0.2]);
        scene.radio.borrow_mut().one_way = pick(&mut rng, &[MS, 20 * MS, 20 * MS, 100 * MS]);
        let rates = Vec::from_iter((0..rng.random_range(1..=3)).map(|_| pick(&mut rng, &[0.3, 2.0, 10.0])));
        let (is_loud, is_varied) = (rng.random_ratio(1, 5), rng.random_ratio(2, 3));
        let trace = format!(
            "seed {seed}: {gateways} gateways of {workers} workers, moody {is_moody}, loud {is_loud}, rates {rates:?}\n"
        );
        Self { rng, scene, rates, is_loud, is_varied, active: Vec::new(), pauses: BTreeMap::new(), trace }
    }

    fn note(&mut self, what: impl std::fmt::Debug) {
        _ = writeln!(self.trace, "{} {what:?}", self.scene.now().0);
    }

    fn add_phone(&mut self, player: &str) -> usize {
        let mut config = SessionConfig::default();
        config.room.confirm_within = pick(&mut self.rng, &[Duration::ZERO, config.room.confirm_within]);
        if self.rng.random_ratio(1, 4) {
            (config.room.inbox_max, config.room.outbox_max) = (2000, 2000);
        }
        self.scene.add_phone(player, self.rng.random_range(0..self.scene.machines().len()), config)
    }

    fn join(&mut self, phone: usize, room: u64, start: Start) -> usize {
        let stay = self.scene.join(phone, room, start);
        self.active.push(stay);
        stay
    }

    fn play(&mut self) -> Verdict {
        self.scene.await_whole()?;
        for number in 0..self.rng.random_range(2..=8) {
            let (phone, rooms) = (self.add_phone(&format!("player {number}")), self.rates.len() as u64);
            for room in 0..rooms {
                if room == number % rooms || self.rng.random() {
                    self.join(phone, room, Start::Now);
                }
            }
        }
        let of_gateways = if self.scene.machines().len() == 1 { &OF_A_LONE_GATEWAY[..] } else { &OF_A_CLUSTER };
        let faults = Weighted::<Fault>::subset(&mut self.rng, 0.6, &[&OF_PHONES[..], of_gateways].concat());
        let end = self.scene.now() + STORM;
        while self.scene.now() < end {
            let span = pick(&mut self.rng, &[40 * MS, 400 * MS, 3 * SECOND]);
            let span = self.rng.random_range(0..span);
            self.chat_for(span)?;
            faults.draw(&mut self.rng).map_or(Ok(()), |fault| self.cause(fault))?;
        }
        self.heal()?;
        self.finish()
    }

    fn is_awake(&self, phone: usize) -> bool {
        !self.pauses.contains_key(&self.scene.phones[phone].host)
    }

    /// Lets time pass, while the members talk.
    fn chat_for(&mut self, span: Micros) -> Verdict {
        let end = self.scene.now() + span;
        while self.scene.now() < end {
            // A long absence is played at a slower pace.
            let beat = if end - self.scene.now() > 60 * SECOND { 100 * BEAT } else { BEAT };
            let record = self.scene.record();
            self.active.retain(|&stay| !record.stays[stay].has_ended() && record.stays[stay].left.is_none());
            let talkers =
                Vec::from_iter(self.active.iter().map(|&it| (it, record.stays[it].phone, record.stays[it].room)));
            drop(record);
            for (stay, phone, room) in talkers {
                if self.is_awake(phone) && self.rng.random_bool(self.rates[room as usize] * BEAT as f64 / SECOND as f64)
                {
                    self.talk(stay);
                }
            }
            self.scene.run_for(beat.min(end - self.scene.now()))?;
            let now = self.scene.now();
            self.pauses
                .extract_if(.., |_, until| *until <= now)
                .for_each(|it| self.scene.site.world[it.0].paused = false);
        }
        Ok(())
    }

    fn talk(&mut self, stay: usize) {
        use Judgement::*;
        let is_long = self.is_loud && self.rng.random_ratio(1, 20);
        let len = if is_long { pick(&mut self.rng, &[1500, 40_000, 65_536]) } else { self.rng.random_range(7..40) };
        let (mut judgement, mut lifetime) = (Pass, None);
        if self.is_varied {
            judgement = pick(&mut self.rng, &[Pass, Pass, Pass, Pass, Pass, Rewrite, Refuse, Toss]);
            lifetime = pick(&mut self.rng, &[None, None, None, None, Some(100), Some(2000)]).map(Duration::from_millis);
        }
        if !self.scene.publish(stay, len, judgement, lifetime) {
            self.scene.record().reach("a message was not taken");
        }
    }

    /// Ends every fault, and lets each tunnel, suspend and nap run out.
    fn heal(&mut self) -> Verdict {
        self.mend_gateways();
        let (radio, record) = (self.scene.radio.borrow(), self.scene.record());
        let ends = radio.tunnels.values().map(|it| it.1).chain(self.pauses.values().copied());
        let last = ends.chain(record.stays.iter().map(|stay| stay.naps_until)).max().unwrap_or_default();
        drop((radio, record));
        self.chat_for(last - self.scene.now() + BEAT)?;
        self.scene.radio.borrow_mut().loss = 0.0;
        self.note("all is healed");
        self.scene.await_whole()
    }

    /// Lets time pass until `lacking` finds nothing.
    fn await_all(&mut self, limit: Micros, rule: &'static str, lacking: impl Fn(&Record) -> Option<String>) -> Verdict {
        let end = self.scene.now() + limit;
        loop {
            let Some(what) = lacking(&self.scene.record()) else { return Ok(()) };
            demand!(self.scene.now() < end, rule, "{what}");
            self.scene.run_for(10 * BEAT)?;
        }
    }

    fn finish(&mut self) -> Verdict {
        for stay in self.active.clone() {
            self.scene.say(stay, 20);
            self.scene.rooms[stay].hurry();
        }
        let phones = 0..self.scene.phones.len();
        phones.clone().for_each(|phone| self.scene.request(phone, 0));
        self.await_all(BACK_WITHIN, "rooms stall", |record| {
            let unanswered = record.requests.iter().position(|request| request.outcome.is_none());
            let stalled = record.stays.iter().position(|stay| !is_at_rest(stay));
            stalled
                .map(|stay| format!("stay {stay} is not back"))
                .or(unanswered.map(|it| format!("request {it} waits")))
        })?;
        self.await_all(GONE_WITHIN, "rooms presence", wrong_presence)?;
        self.scene.record().echoes.clear();
        phones.clone().for_each(|phone| self.scene.echo(phone));
        self.await_all(5 * SECOND, "rooms stall", |record| {
            phones.clone().find(|phone| !record.echoes.contains_key(phone)).map(|it| format!("phone {it} has no echo"))
        })?;
        for phone in phones.clone() {
            let stays = Vec::from_iter(self.active.iter().filter(|&&it| self.scene.record().stays[it].phone == phone));
            stays.into_iter().for_each(|&stay| _ = self.scene.say(stay, 20));
            self.scene.close(phone);
            self.scene.run_for(self.rng.random_range(0..100 * MS))?;
        }
        self.await_all(5 * SECOND, "rooms stall", |record| {
            phones.clone().find(|phone| !record.closes.contains_key(phone)).map(|it| format!("phone {it} cannot close"))
        })?;
        self.scene.run_for(BEAT)?;
        self.scene.record().check()
    }
}

/// It has ended, or is in touch and has every fate.
fn is_at_rest(stay: &Stay) -> bool {
    let events = || stay.events.iter().map(|it| &it.1);
    let touch = events().rfind(|event| matches!(event, Event::Entered { .. } | Event::Away | Event::Back));
    let fates = events().filter(|event| matches!(event, Event::Fate { .. })).count();
    stay.has_ended() || stay.left.is_none() && touch.is_some_and(|it| *it != Event::Away) && fates == stay.said.len()
}

fn wrong_presence(record: &Record) -> Option<String> {
    let seated = || record.stays.iter().enumerate().filter(|(_, stay)| !stay.has_ended());
    seated().find_map(|(index, stay)| {
        let truth = BTreeSet::from_iter(seated().filter(|it| it.1.room == stay.room).map(|it| it.1.player.clone()));
        let mut present = BTreeSet::new();
        stay.events.iter().for_each(|(_, event)| _ = check::follow_presence(&mut present, event));
        (present != truth).then(|| format!("stay {index} counts {present:?} in, for {truth:?}"))
    })
}
