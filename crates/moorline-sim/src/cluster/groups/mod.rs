//! Rooms that span a cluster: a [`Scene`] for scripted tests, and seeds that put one through faults.
//!
//! Every seed is judged by the `rules`, on one log for each group, and on what is left once everybody has gone. A mild
//! one has only what must lose no member.

mod copies;
mod gateway;
mod message;
mod one_fault;
mod orders;
mod phone;
mod record;
mod rules;
mod scene;
mod several;

pub use record::{Ending, Party, PhoneRecord, Plan, Record};
pub use scene::{Layout, Scene};

use crate::Report;
use crate::check::{Verdict, demand};
use crate::choice::{Weighted, pick};
use crate::run::panics;
use crate::world::{HostId, MS, SECOND};
use moorline_core::{Metric, Micros};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use std::fmt::Write;
use std::time::Duration;

const STORM: Micros = 15 * SECOND;
/// docs/cluster.md promises it.
const IN_WITHIN: Micros = 5 * SECOND;
/// What a gateway may keep of 64 shards with no room: a few entries for each of its siblings.
const TABLES_MAX: u64 = 64 * 4096;
const ROOM_KEPT_MAX: Micros = 90 * SECOND;
const PHONES_AT_ONCE: usize = 6;
const PHONES_MAX: usize = 60;

#[derive(Clone, Copy, Debug)]
enum Fault {
    ShortPause,
    ShortCut,
    Loss,
    FarApart,
    Refusals,
    /// Gateways hand their logs over, are emptied by moves or a drain, and exit. Other processes follow.
    Replace,
    /// A gateway evacuates while every link is seconds behind.
    Overload,
    AbortLink,
    Pause,
    /// A gateway is paused until it is out, and enters again while another's packets to it are still held up.
    Lapse,
    Kill,
    Restart,
    Split,
    OneWaySplit,
    CutLink,
    SlowWires,
    /// A gateway hands its logs over, and stays.
    Abdicate,
    Drain,
    Mend,
}

const MILD: [(Fault, usize); 5] =
    [(Fault::ShortPause, 3), (Fault::ShortCut, 2), (Fault::Loss, 2), (Fault::FarApart, 2), (Fault::Refusals, 2)];

const HARSH: [(Fault, usize); 12] = [
    (Fault::Replace, 2),
    (Fault::AbortLink, 3),
    (Fault::Pause, 3),
    (Fault::Kill, 2),
    (Fault::Restart, 5),
    (Fault::Split, 2),
    (Fault::OneWaySplit, 1),
    (Fault::CutLink, 4),
    (Fault::SlowWires, 4),
    (Fault::Abdicate, 1),
    (Fault::Drain, 1),
    (Fault::Mend, 6),
];

/// Logs are lost and come back often, since the cluster seldom loses its majority.
const LAPSES: [(Fault, usize); 4] =
    [(Fault::Lapse, 12), (Fault::AbortLink, 3), (Fault::SlowWires, 2), (Fault::Mend, 2)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Weather {
    /// Mild, with moves and hand-overs.
    Planned,
    /// The same, with moves that take many seconds, and an idle timeout that allows for them.
    Overloaded,
    /// Mild, with links that end. That could take a connection or a log that is on its way, so none is.
    Breaks,
    Harsh,
    OneFault,
    Succession,
    Split,
    Orphans,
    TwoFaults,
    Zone,
}

/// The kinds of seeds that [`run_groups`] plays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Mild or harsh weather, with faults of every kind.
    Mixed,
    /// Harsh weather, in which most faults are gateways that are paused for long and return.
    Lapses,
    /// Exactly one kill, pause or cut.
    OneFault,
    /// One such fault while shards change their copies.
    Succession,
    /// One pause or cut that takes several gateways, or heavy loss.
    Split,
    /// One copy is away while another dies, with more faults around that.
    Orphans,
    /// Two of a room's copies fail at once, among five gateways or more. That may cost only their own members.
    TwoFaults,
    /// The same for one zone of three.
    Zone,
}

/// Runs one seed of a cluster's groups. The same seed always gives the same report.
pub fn run_groups(mode: Mode, seed: u64) -> Report {
    let forced = match mode {
        Mode::Mixed => None,
        Mode::Lapses => Some(Weather::Harsh),
        Mode::OneFault => Some(Weather::OneFault),
        Mode::Succession => Some(Weather::Succession),
        Mode::Split => Some(Weather::Split),
        Mode::Orphans => Some(Weather::Orphans),
        Mode::TwoFaults => Some(Weather::TwoFaults),
        Mode::Zone => Some(Weather::Zone),
    };
    let has_lapses = forced == Some(Weather::Harsh) || seed % 10 == 9;
    let mut rng = StdRng::seed_from_u64(seed);
    let (gateways, workers) = (pick(&mut rng, &[3, 4, 5, 6]), pick(&mut rng, &[1, 2, 3]));
    let weather = pick(&mut rng, &[Weather::Planned, Weather::Planned, Weather::Breaks]);
    let weather = if rng.random_ratio(3, 5) { Weather::Harsh } else { weather };
    let weather = if weather == Weather::Planned && seed % 4 == 3 { Weather::Overloaded } else { weather };
    let weather = forced.unwrap_or(weather);
    // Enough to lose two, or three.
    let gateways = match weather {
        Weather::Orphans | Weather::TwoFaults => 5 + gateways % 2 * 2,
        Weather::Zone => 6 + gateways % 2 * 3,
        _ => gateways,
    };
    let zones = if weather == Weather::Zone { several::ZONES } else { 1 };
    let idle_timeout = scene::IDLE_TIMEOUT * if weather == Weather::Overloaded { 20 } else { 1 };
    let has_moves = weather != Weather::Breaks && rng.random_ratio(3, 4);
    let is_tight = weather == Weather::Harsh && rng.random_ratio(1, 5);
    let trace = format!(
        "seed {seed}: {weather:?}, moves {has_moves}, tight {is_tight}, {gateways} gateways, {workers} workers\n"
    );
    let mut run = Run {
        scene: Scene::new(
            seed,
            Layout { gateways, zones, workers, memory_budget: if is_tight { 1 << 20 } else { 1 << 30 }, idle_timeout },
        ),
        seed,
        rng,
        weather,
        has_moves,
        has_lapses,
        is_tight,
        abdicated: Vec::new(),
        trace,
    };
    run.scene.site.wires.borrow_mut().has_detours = seed.is_multiple_of(3);
    let (verdict, panic) = panics::watch(|| run.play());
    let reached = std::mem::take(&mut run.scene.record().reached);
    Report { violation: panic.or(verdict.and_then(Result::err)), reached, trace: run.trace }
}

struct Run {
    scene: Scene,
    seed: u64,
    rng: StdRng,
    weather: Weather,
    has_moves: bool,
    has_lapses: bool,
    /// Memory is so short that a leader may keep too little for a member that moves.
    is_tight: bool,
    abdicated: Vec<HostId>,
    trace: String,
}

impl Run {
    fn play(&mut self) -> Verdict {
        self.scene.site.machines.iter_mut().for_each(|machine| machine.haste = pick(&mut self.rng, &[0, 0, 80]));
        // Two phones of a hall make a large group on their gateway.
        let (is_hall, churn) = (self.rng.random_ratio(1, 25), pick(&mut self.rng, &[0.003, 0.03, 0.15]));
        let (streams, bursts) = if is_hall { (35, 0.0) } else { (4, pick(&mut self.rng, &[0.0, 0.0, 0.003, 0.02])) };
        let bursts = if self.is_tight && !is_hall { 0.04 } else { bursts };
        self.scene.record().plan = Plan { streams, churn, bursts, ..Plan::default() };
        let rooms = if is_hall { 1 } else { pick(&mut self.rng, &[2, 6, 16]) };
        self.scene.record().plan.rooms = (0..rooms).map(|_| self.rng.random::<u32>().into()).collect();
        self.serve_on_all_but(&[]);
        self.scene.run_for(if self.rng.random() { 3 * SECOND } else { 0 })?;
        let own: &[_] = match self.weather {
            Weather::Planned => &[(Fault::Replace, 4)],
            Weather::Overloaded => &[(Fault::Overload, 12)],
            Weather::Breaks => &[(Fault::AbortLink, 8)],
            Weather::Harsh if self.has_lapses => &LAPSES,
            Weather::Harsh => &HARSH,
            _ => &[],
        };
        let faults = Weighted::<Fault>::subset(&mut self.rng, 0.7, &[&MILD, own].concat());
        self.add_phones();
        self.scene.run_until(IN_WITHIN, |scene| scene.site.are_the_cluster(&scene.gateways))?;
        self.scene.run_for(300 * MS)?;
        match self.weather {
            Weather::OneFault => return self.play_one_fault(),
            Weather::Succession => return self.play_succession(),
            Weather::Split if self.seed % 5 == 4 => return self.play_loss(),
            Weather::Split => return self.play_split(),
            Weather::TwoFaults => return self.play_two_faults(),
            Weather::Zone => return self.play_zone(),
            Weather::Orphans => return self.play_orphans(),
            _ => {}
        }
        let end = self.scene.site.world.now() + STORM;
        while self.scene.site.world.now() < end {
            if let Some(fault) = faults.draw(&mut self.rng) {
                self.cause(fault)?;
            }
            self.add_phones();
            let span = pick(&mut self.rng, &[20 * MS, 200 * MS, 600 * MS, 2 * SECOND]);
            let span = self.rng.random_range(0..span);
            self.pass(span)?;
        }
        self.finish()
    }

    /// Lets time pass, with a new room now and then, whose log must be begun amid whatever goes on.
    fn pass(&mut self, span: Micros) -> Verdict {
        for step in (0..span).step_by(100 * MS as usize) {
            if let [_, .., last] = &mut self.scene.record().plan.rooms[..] {
                *last = self.rng.random::<u32>().into();
            }
            self.scene.run_for((span - step).min(100 * MS))?;
        }
        Ok(())
    }

    fn serve_on_all_but(&mut self, but: &[HostId]) {
        let pool = Vec::from_iter(self.scene.gateways.iter().copied().filter(|host| !but.contains(host)));
        self.scene.record().plan.targets = pool.iter().filter(|_| self.has_moves).map(|host| host.0.into()).collect();
        self.scene.set_pool(pool);
    }

    fn add_phones(&mut self) {
        let record = self.scene.record();
        let (all, live) = (record.phones.len(), record.phones.values().filter(|it| it.end.is_none()).count());
        drop(record);
        (live..PHONES_AT_ONCE).take(PHONES_MAX - all).for_each(|_| _ = self.scene.dial());
    }

    fn cause(&mut self, fault: Fault) -> Verdict {
        let mut hosts = self.scene.gateways.clone();
        hosts.shuffle(&mut self.rng);
        let (host, (one, other)) = (hosts[0], hosts.split_at(self.rng.random_range(1..hosts.len())));
        let (now, wires) = (self.scene.site.world.now(), self.scene.site.wires.clone());
        _ = writeln!(self.trace, "{now:?} {fault:?} {one:?} {other:?}");
        let pairs = hosts.iter().flat_map(|&from| hosts.iter().map(move |&to| (from, to)));
        match fault {
            Fault::ShortPause => {
                self.scene.site.world[host].paused = true;
                self.scene.run_for(200 * MS)?;
                self.scene.site.world[host].paused = false;
                self.scene.run_for(20 * MS)?;
            }
            Fault::ShortCut => {
                let before = wires.borrow().faults.clone();
                wires.borrow_mut().cut(&[host], &other[..1]);
                self.scene.run_for(400 * MS)?;
                wires.borrow_mut().faults = before;
                self.scene.run_for(400 * MS)?;
            }
            Fault::Loss => wires.borrow_mut().loss = pick(&mut self.rng, &[0.0, 0.01, 0.02]),
            Fault::FarApart => {
                wires.borrow_mut().faults.extend(pairs.map(|it| (it, Some(self.rng.random_range(0..20 * MS)))))
            }
            Fault::Refusals => self.scene.record().plan.refusals = pick(&mut self.rng, &[0.0, 0.1, 0.5]),
            Fault::Replace => self.replace(&one[..one.len().min((hosts.len() - 1) / 2)])?,
            Fault::Overload => self.evacuate_in_overload(host)?,
            Fault::AbortLink => self.scene.site.cluster(host).link(other[0].0.into()).iter().for_each(|it| it.abort()),
            Fault::Pause => self.scene.site.world[host].paused ^= true,
            Fault::Lapse => {
                let before = wires.borrow().faults.clone();
                self.scene.site.world[host].paused = true;
                self.scene.run_for(600 * MS)?;
                wires.borrow_mut().cut_one_way(&other[..1], &[host]);
                self.scene.run_for(self.rng.random_range(300 * MS..SECOND))?;
                self.scene.site.world[host].paused = false;
                self.scene.run_for(self.rng.random_range(0..1500 * MS))?;
                wires.borrow_mut().faults = before;
            }
            Fault::Kill => self.scene.kill(host),
            Fault::Restart => one.iter().take(pick(&mut self.rng, &[1, 1, 2])).for_each(|&it| self.scene.restart(it)),
            Fault::Split => wires.borrow_mut().cut(one, other),
            Fault::OneWaySplit => wires.borrow_mut().cut_one_way(one, other),
            Fault::CutLink => wires.borrow_mut().cut(&[host], &other[..1]),
            Fault::SlowWires => {
                let delay = Some(self.rng.random_range(50 * MS..700 * MS));
                wires.borrow_mut().faults.extend(pairs.filter(|_| self.rng.random_ratio(1, 5)).map(|it| (it, delay)));
            }
            Fault::Abdicate => {
                self.scene.site.cluster(host).hand_over_logs();
                self.abdicated.push(host);
            }
            Fault::Drain => {
                self.drain(host);
                self.scene.run_for(400 * MS)?;
                self.scene.restart(host);
            }
            Fault::Mend => self.mend(),
        }
        Ok(())
    }

    fn drain(&self, host: HostId) {
        self.scene.site.world[host].endpoint.drain(100, Duration::from_millis(300), 0);
    }

    fn mend(&mut self) {
        self.scene.site.wires.borrow_mut().faults.clear();
        self.scene.site.wires.borrow_mut().lossy.clear();
        let abdicated = std::mem::take(&mut self.abdicated);
        for host in self.scene.gateways.clone() {
            self.scene.site.world[host].paused = false;
            if !self.scene.site.machine(host).is_alive || abdicated.contains(&host) {
                self.scene.restart(host);
            }
        }
    }

    fn replace(&mut self, hosts: &[HostId]) -> Verdict {
        let is_mild = self.weather != Weather::Harsh;
        // Until the handshakes have ended.
        self.scene.run_until(IN_WITHIN * u64::from(is_mild), |scene| {
            scene.record().phones.values().all(|it| it.holder.is_some() || it.end.is_some())
        })?;
        self.serve_on_all_but(hosts);
        let evacuates = self.rng.random();
        for &host in hosts {
            if evacuates {
                self.scene.site.world[host].endpoint.evacuate(100, Duration::from_secs(25), 0);
            } else {
                self.scene.site.cluster(host).hand_over_logs();
            }
            self.scene.run_for(self.rng.random_range(0..10 * MS))?;
        }
        self.pass(700 * MS)?;
        for &host in hosts {
            let is_empty = |scene: &Scene| scene.site.world[host].endpoint.connections() == 0;
            self.scene.run_until(SECOND * u64::from(self.has_moves), is_empty)?;
            self.scene
                .record()
                .phones
                .values_mut()
                .for_each(|it| it.is_closed |= it.holder.is_none_or(|it| it == host));
            self.drain(host);
            let is_done = self.scene.run_until(if is_mild { IN_WITHIN } else { SECOND }, |scene| {
                let cluster = scene.site.cluster(host);
                match evacuates {
                    true => !scene.site.world[host].endpoint.is_evacuating(),
                    false => is_empty(scene) && cluster.has_handed_over_logs() && cluster.has_confirmed_all(),
                }
            })?;
            demand!(is_done || !is_mild, "group stall", "{host:?} cannot leave");
            if self.rng.random() {
                self.scene.site.world[host].endpoint.shut_down();
                self.scene.run_for(5 * MS)?;
            }
            self.scene.kill(host);
            self.scene.record().reach("a gateway left with its logs handed over");
        }
        hosts.iter().for_each(|&host| self.scene.restart(host));
        self.pass(IN_WITHIN * u64::from(is_mild))?;
        self.serve_on_all_but(&[]);
        Ok(())
    }

    fn evacuate_in_overload(&mut self, host: HostId) -> Verdict {
        self.scene.record().plan.targets.clear();
        // With loss too, a link would carry less than its rooms publish, for good.
        self.scene.site.wires.borrow_mut().loss = 0.0;
        self.scene.back_up_links(self.rng.random_range(300 * MS..2500 * MS))?;
        self.scene.set_pool(self.scene.gateways.iter().copied().filter(|&it| it != host).collect());
        self.scene.site.world[host].endpoint.evacuate(100, Duration::from_secs(600), 0);
        self.pass(5 * SECOND)?;
        let has_left = self.scene.run_until(240 * SECOND, |scene| !scene.site.world[host].endpoint.is_evacuating())?;
        let (owed, logs) = (self.scene.site.world[host].endpoint.owed(), self.scene.site.cluster(host).logs_kept());
        demand!(has_left, "group stall", "{host:?} cannot leave in an overload, with {owed:?} and the logs {logs:?}");
        self.scene.record().reach("a gateway left in an overload");
        self.scene.site.wires.borrow_mut().backlog = 0;
        self.scene.restart(host);
        self.pass(IN_WITHIN)?;
        self.serve_on_all_but(&[]);
        Ok(())
    }

    fn lost(&self) -> usize {
        self.scene.record().parties.iter().filter(|it| it.is_lost || it.ending == Some(Ending::Lost)).count()
    }

    fn finish(&mut self) -> Verdict {
        self.mend();
        self.scene.site.wires.borrow_mut().loss = 0.0;
        // Members of a log that is lost may only now have their 3 s.
        self.pass(if self.weather == Weather::Harsh { IN_WITHIN + 3 * SECOND } else { 0 })?;
        let excused = if self.weather == Weather::Harsh { self.lost() } else { 0 };
        self.add_phones();
        self.pass(SECOND)?;
        self.scene.settle()?;
        demand!(
            self.lost() == excused || self.is_tight,
            "needless loss",
            "{} parties have lost their groups, the last room {:?}",
            self.lost() - excused,
            self.scene.record().parties.iter().rfind(|it| it.is_lost).map(|it| it.room)
        );
        for (host, phone) in self.scene.record().phones.iter().filter(|_| self.weather != Weather::Harsh) {
            demand!(phone.is_closed || phone.end.is_none(), "needless end", "{host:?} ended with {:?}", phone.end);
        }
        if self.weather != Weather::Harsh {
            self.scene.record().judge_senders()?;
        }
        self.judge_leftovers()
    }

    fn judge_leftovers(&mut self) -> Verdict {
        self.scene.gateways.iter().for_each(|&host| self.drain(host));
        // A ledger keeps a room for a while after a member has moved, or its gateway has ended.
        let has_rooms = |scene: &Scene| scene.gateways.iter().any(|&it| !scene.site.cluster(it).logs_kept().is_empty());
        for _ in 0..ROOM_KEPT_MAX / SECOND {
            self.scene.run_for(SECOND * u64::from(has_rooms(&self.scene)))?;
        }
        self.scene.run_for(8 * SECOND)?;
        let mut left = [Metric::ClusterGroups, Metric::HeldBytes].map(|it| self.scene.count(it));
        let clusters = || self.scene.gateways.iter().map(|&it| self.scene.site.cluster(it));
        let in_logs = Vec::from_iter(clusters().map(|it| it.footprint_of_logs()));
        demand!(in_logs.iter().all(|&bytes| bytes <= TABLES_MAX), "group leak", "empty logs hold {in_logs:?} bytes");
        left[1] = left[1].abs_diff(clusters().map(|it| it.bytes_in_logs()).sum());
        demand!(left == [0; 2], "group leak", "these groups and bytes are left: {left:?}");
        let holder = self.scene.gateways.iter().find(|&&host| !self.scene.site.cluster(host).logs_kept().is_empty());
        demand!(holder.is_none(), "group leak", "{holder:?} still has a copy of a log");
        let stayer = self.scene.gateways.iter().find(|&&host| !self.scene.site.world[host].endpoint.may_exit());
        demand!(stayer.is_none(), "group stall", "{stayer:?} cannot exit");
        Ok(())
    }
}
