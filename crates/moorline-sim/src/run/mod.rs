//! One seed's run: a timeline of dials, calls and faults, and then the demand that all finishes.

mod dials;
mod extremes;
mod faults;
mod finale;
mod fleet;
mod link;
mod mix;
pub(crate) mod panics;
mod strangers;
mod weather;

pub(crate) use fleet::resolver;
pub(crate) use mix::STOCK_SOCKET_BYTES;

use crate::app::{App, Surroundings};
use crate::check::{HostEvent, Intent, Recorder, Verdict, Violation, demand};
use crate::choice::pick;
use crate::world::{HostId, MS, RawId, SECOND, World};
use dials::Dials;
use fleet::{Disk, Process};
use mix::Mix;
use moorline_core::tls::{ClientTls, ServerTls};
use moorline_core::{Instant, Metric, Micros};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use weather::Weather;

/// More than the busiest sound run takes, apart from its slow probes. Two ends that answer each other for ever reach it.
const EVENTS_MAX: u64 = 5_000_000;
/// A run that lasts longer, as under a window of one byte, is not charged for the moves and new IDs that its settings force.
const USUAL_LENGTH_MAX: Micros = 300 * SECOND;
/// An exchange of IDs, with the move between partitions that may have caused it.
const EVENTS_PER_REISSUE: u64 = 60;
/// The steps of one wake-up.
const EVENTS_PER_AUDIT: u64 = 4;

/// How one seed's run went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The first promise that was broken, if any was.
    pub violation: Option<Violation>,
    /// How often each rare event was reached.
    pub reached: BTreeMap<&'static str, u64>,
    /// All that happened up to the violation or the end, if it was asked for.
    pub trace: String,
}

/// Runs one seed. The same seed always gives the same report.
pub fn run_seed(seed: u64, is_traced: bool) -> Report {
    let mut run = Run::new(seed, is_traced);
    let (verdict, panic) = panics::watch(|| run.play());
    let verdict = panic.map(Err).or(verdict).unwrap_or(Ok(()));
    run.recorder.report(verdict);
    Report {
        violation: run.recorder.verdict().err(),
        reached: run.recorder.with_checker(|checker| checker.reached.clone()),
        trace: run.recorder.take_trace(),
    }
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Dial(Intent),
    Call,
    Tick,
    Fault,
    Audit,
    /// Every gateway's connections pass through their records.
    Reload,
    Squat(RawId),
    Resume(HostId),
    ChangeNetwork(HostId),
    /// This dial's client is given another address to send from.
    Migrate(u16),
    RestoreCpu(HostId),
    EndStrain(HostId),
    Restart(HostId, Disk),
}

struct Run {
    rng: StdRng,
    /// For choices that were added later, so that a seed keeps its calls and faults.
    extra: StdRng,
    mix: Mix,
    world: World,
    recorder: Recorder,
    weather: Rc<RefCell<Weather>>,
    surroundings: Surroundings,
    server_tls: ServerTls,
    client_tls: ClientTls,
    /// By host. The gateways come first.
    processes: Vec<Process>,
    dials: Dials,
    roll_steps: u8,
    timeline: BTreeMap<(Instant, u32), Step>,
    steps_scheduled: u32,
    /// When the last of the faults so far has run its length.
    faults_end: Instant,
}

fn fork(rng: &mut StdRng) -> StdRng {
    StdRng::from_rng(rng)
}

impl Run {
    fn new(seed: u64, is_traced: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut extra = StdRng::seed_from_u64(!seed);
        let mut mix = Mix::draw(&mut rng, &mut extra);
        // By the number, which leaves every draw as it was.
        (mix.phone_transport.imitate_other_stack, mix.config.transport.imitate_other_stack) =
            (seed % 7 < 2, seed % 7 == 1 || seed % 7 == 2);
        mix.config.transport.confirm_answers_lazily = seed % 5 < 2;
        mix.habits.limits_rate = seed % 13 == 12;
        if seed % 101 == 100 {
            mix.stop_in_masses();
        }
        if seed % 23 == 22 {
            mix.drain_often();
        }
        if seed % 59 == 58 {
            mix.contend(&mut extra.clone());
        }
        let mut world = World::new(rng.random());
        let threads = world.threads().clone();
        let recorder = Recorder::new(threads.clone(), mix.terms(), is_traced);
        recorder.remark(format_args!("seed {seed}: {mix:?}"));
        let gateways = (0..mix.gateways as u8).map(HostId).collect();
        let weather = Rc::new(RefCell::new(Weather::new(fork(&mut rng), recorder.clone(), gateways)));
        weather.borrow_mut().cell = mix.terrain.has_cell.then(|| link::draw_cell(&mut extra));
        world.set_network(weather.clone());
        world.scheduling = mix.scheduling.clone();
        let client = fleet::credentials(mix.certificate).client().cipher_suites(&[mix.cipher_suite]);
        Self {
            surroundings: Surroundings {
                recorder: recorder.clone(),
                threads,
                habits: Arc::new(mix.habits.clone()),
                transports: Arc::new(mix.terms().transports),
            },
            server_tls: fleet::server_tls(&mix),
            client_tls: client.post_quantum(mix.is_post_quantum).build().expect("the settings are valid"),
            rng,
            extra,
            mix,
            world,
            recorder,
            weather,
            processes: Vec::new(),
            dials: Dials::default(),
            roll_steps: 0,
            timeline: BTreeMap::new(),
            steps_scheduled: 0,
            faults_end: Instant::default(),
        }
    }

    fn play(&mut self) -> Verdict {
        self.start_hosts();
        if self.mix.config.transport.confirm_answers_lazily {
            for gateway in (0..self.mix.gateways as u8).map(HostId) {
                self.world[gateway].partitions().for_each(|partition| partition.assume_clean_paths());
            }
        }
        self.plan();
        let calls_end = self.world.now() + self.mix.span;
        let end = |run: &Self| if run.mix.lets_faults_last { calls_end.max(run.faults_end) } else { calls_end };
        while self.timeline.first_key_value().is_some_and(|((at, _), _)| *at <= end(self))
            && let Some(((at, _), step)) = self.timeline.pop_first()
        {
            self.pass(at - self.world.now())?;
            self.take(step);
        }
        if self.mix.lets_faults_last {
            self.pass(end(self) - self.world.now())?;
        }
        self.finale()
    }

    /// Spreads the steps over the run. Many come within microseconds of another, so that threads race.
    fn plan(&mut self) {
        let Mix { span, dials, call_count, fault_count, .. } = self.mix;

        let audit_count = if self.mix.is_audited_often { 30 } else { 0 };
        self.schedule(MS, Step::Dial(Intent::Good));
        if let Some(interval) = self.mix.tick_interval {
            (0..span).step_by(interval as usize).for_each(|moment| self.schedule(moment, Step::Tick));
        }
        let mut moments = vec![MS];
        let kinds = [(Step::Dial(Intent::Good), dials - 1), (Step::Call, call_count), (Step::Fault, fault_count)];
        for (step, count) in kinds.into_iter().chain([(Step::Audit, audit_count)]) {
            for _ in 0..count {
                let gap_max = pick(&mut self.rng, &[None, None, Some(self.mix.scheduling.step_max * 6), Some(40 * MS)]);
                let moment = match gap_max {
                    Some(gap_max) => pick(&mut self.rng, &moments) + self.rng.random_range(0..gap_max),
                    None => self.rng.random_range(0..span),
                };
                moments.push(moment);
                self.schedule(moment, step);
            }
        }
        // From a copy, so that a seed keeps its other choices.
        let mut rng = fork(&mut self.extra.clone());
        for _ in 0..pick(&mut rng, &[0, 0, 0, 0, 3, 40]) {
            self.schedule(pick(&mut rng, &moments) + rng.random_range(0..200 * MS), Step::Reload);
        }
    }

    fn schedule(&mut self, delay: Micros, step: Step) {
        self.steps_scheduled += 1;
        self.timeline.insert((self.world.now() + delay, self.steps_scheduled), step);
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Dial(intent) => {
                let gateway = self.random_gateway();
                self.dial(intent, gateway);
            }
            Step::Call => self.call(),
            Step::Tick => self.apps().iter().for_each(App::tick),
            Step::Squat(peer) => self.squat(peer),
            Step::Fault => {
                if let Some(fault) = self.mix.faults.draw(&mut self.rng) {
                    self.inflict(fault);
                }
            }
            Step::Audit => self.audit(),
            Step::Reload => self.reload(),
            Step::Resume(host) => self.resume(host),
            Step::ChangeNetwork(phone) => self.change_network(phone),
            Step::Migrate(dial) => self.apps()[2 * usize::from(dial - 1)].migrate(),
            Step::RestoreCpu(host) => self.world[host].slowdown = 1,
            Step::EndStrain(host) => self.end_strain(host),
            Step::Restart(host, disk) => self.restart(host, disk),
        }
    }

    fn apps(&self) -> Vec<App> {
        self.dials.lock().unwrap().iter().flat_map(|dialed| dialed.apps.clone()).collect()
    }

    fn call(&mut self) {
        let apps: Vec<_> = self.apps().into_iter().filter(App::is_worth_calling).collect();
        if apps.is_empty() {
            return;
        }
        let (app, other) = (pick(&mut self.rng, &apps), pick(&mut self.rng, &apps));
        // Several calls in a row reach the connection's queue before its owner has seen the first.
        for _ in 0..pick(&mut self.rng, &[1, 1, 1, 1, 2, 6]) {
            if self.rng.random_bool(0.1) { app.act_from(&other) } else { app.act() }
        }
    }

    fn audit(&mut self) {
        for host in self.hosts() {
            if !self.process(host).is_paused {
                let now = self.world.now();
                self.world[host].configure_workers(now, |mut worker| {
                    worker.partition_mut().audit_all(now);
                    worker
                });
                self.recorder.report(self.judge_audits(host));
            }
        }
    }

    fn reload(&mut self) {
        for host in self.hosts() {
            if self.is_gateway(host) && !self.process(host).is_paused {
                self.note_host(host, HostEvent::Reloaded);
                let now = self.world.now();
                self.world[host].configure_workers(now, |mut worker| {
                    worker.partition_mut().reload_all(now).iter().for_each(|_| self.recorder.reach("reload"));
                    worker
                });
            }
        }
    }

    fn pass(&mut self, span: Micros) -> Verdict {
        let overtime_s = self.world.now().0.saturating_sub(USUAL_LENGTH_MAX) / SECOND;
        let forced_moves = overtime_s * u64::from(self.mix.config.shuffle_per_s) * self.mix.gateways as u64;
        // After a rotation, each end of every connection gets new IDs at its next audit.
        let reissue_gap = self.mix.config.audit_period.max(self.mix.config.rotate_reset_key_every);
        let forced_reissues = (overtime_s as f64 / reissue_gap.as_secs_f64()) as u64 * 2 * self.mix.dials as u64;
        let probe_events = self.recorder.with_checker(|checker| checker.slow_probe_events + checker.keep_alive_events);
        // Only those count that the settings force, and that have happened.
        let counted = |metric| self.world.hosts.iter().map(|host| host.count(metric)).sum();
        let earned =
            forced_moves.min(counted(Metric::PartitionMoves)) + forced_reissues.min(counted(Metric::IdReissues));
        let periods = (self.world.now().0 as f64 / 1e6 / self.mix.config.audit_period.as_secs_f64()) as u64;
        let audits = (periods * 2 * self.mix.dials as u64).min(counted(Metric::Audits));
        let events_max = EVENTS_MAX + probe_events + audits * EVENTS_PER_AUDIT + earned * EVENTS_PER_REISSUE;
        let is_endless = self.world.run_until(span, |world| world.events() > events_max);
        self.recorder.verdict()?;
        demand!(!is_endless, "P5 livelock", "the run has taken {events_max} events");
        Ok(())
    }
}
