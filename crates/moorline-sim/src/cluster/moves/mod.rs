//! Connections that keep moving between gateways: a [`Scene`] for scripted tests, and seeds that put one through faults.
//!
//! Every seed is judged on each byte, on calls from other threads, on packet numbers and resets across all gateways,
//! and on stalls. A mild one has only what must end no connection, and a harsh one may end only those that it `excuses`.

mod app;
mod excuses;
mod network;
mod record;
mod scene;

pub use network::{Balancer, FLEET};
pub use record::{Holder, PhoneRecord, Plan, Record};
pub use scene::{IDLE_TIMEOUT, Scene};

use crate::Report;
use crate::check::{Verdict, demand};
use crate::choice::{Weighted, pick};
use crate::cluster::Site;
use crate::run::panics;
use crate::world::{Datagram, HostId, MS, SECOND};
use moorline_core::cluster::ClusterSetup;
use moorline_core::keys::{FleetKeys, Identity};
use moorline_core::{Metric, Micros};
use moorline_log::State;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use std::fmt::Write;
use std::time::Duration;

const STORM: Micros = 15 * SECOND;
const IN_WITHIN: Micros = 5 * SECOND;
const PHONES_AT_ONCE: usize = 5;
const PHONES_MAX: usize = 25;

#[derive(Clone, Copy, Debug)]
enum Fault {
    ShortPause,
    Loss,
    FarApart,
    Refusals,
    Rehash,
    Tunnel,
    /// A gateway is emptied, and exits or is killed. Another process follows.
    Replace,
    /// The same by an evacuation, before or after the balancer has dropped it. Its number may stay away for a while.
    Evacuate,
    Pause,
    Kill,
    Restart,
    Split,
    OneWaySplit,
    RandomCuts,
    SlowWires,
    AbortLink,
    Drain,
    /// Phones move while they have no signal. Then an issuer of their IDs restarts, while a sibling is cut off from it or
    /// from all.
    Strand,
    /// A gateway is cut off, or its siblings restart, just as it has sent a record.
    MidMove,
    Mend,
    RaftTrouble,
    /// An operator removes a machine that is dead.
    Remove,
    /// Two gateways are cut off from most voters for about a lease, with phones that move between them. Then one restarts
    /// among the others, while those phones have no signal.
    Exile,
}

const MILD: [(Fault, usize); 8] = [
    (Fault::ShortPause, 3),
    (Fault::Loss, 2),
    (Fault::FarApart, 2),
    (Fault::Refusals, 3),
    (Fault::Rehash, 3),
    (Fault::Tunnel, 5),
    (Fault::Replace, 2),
    (Fault::Evacuate, 3),
];

const HARSH: [(Fault, usize); 12] = [
    (Fault::Pause, 3),
    (Fault::Kill, 1),
    (Fault::Restart, 6),
    (Fault::Split, 2),
    (Fault::OneWaySplit, 1),
    (Fault::RandomCuts, 2),
    (Fault::SlowWires, 2),
    (Fault::AbortLink, 2),
    (Fault::Drain, 1),
    (Fault::Strand, 2),
    (Fault::MidMove, 4),
    (Fault::Mend, 6),
];

const OF_RAFT: [(Fault, usize); 3] = [(Fault::RaftTrouble, 4), (Fault::Remove, 3), (Fault::Exile, 1)];

/// Runs one seed of moves. The same seed always gives the same report.
pub fn run_moves(seed: u64) -> Report {
    let mut rng = StdRng::seed_from_u64(seed);
    let (gateways, workers, is_mild) =
        (pick(&mut rng, &[3, 3, 4, 5]), pick(&mut rng, &[1, 2, 3]), rng.random_ratio(1, 3));
    let trace = format!("seed {seed}: mild {is_mild}, {gateways} gateways, {workers} workers\n");
    let handlers_ask = rng.random_ratio(3, 4);
    let mut run = Run { scene: Scene::new(seed, gateways, workers), rng, is_mild, handlers_ask, trace };
    run.scene.site.wires.borrow_mut().has_detours = seed.is_multiple_of(2);
    run.draw_limits(&mut StdRng::seed_from_u64(seed.rotate_left(32)));
    let (verdict, panic) = panics::watch(|| run.play());
    let mut reached = std::mem::take(&mut run.scene.record().reached);
    for phone in run.scene.record().phones.values().filter(|phone| !is_mild && phone.was_accepted) {
        *reached.entry(phone.harm.excuse.unwrap_or("judged: a harsh seed's untouched phone")).or_default() += 1;
    }
    reached.insert("a move was lost", run.scene.count(Metric::ClusterMovesLost));
    reached.insert("closed while unsettled", run.scene.count(Metric::ClusterMovesUnsettled));
    Report { violation: verdict.and_then(Result::err).or(panic), reached, trace: run.trace }
}

struct Run {
    scene: Scene,
    rng: StdRng,
    is_mild: bool,
    /// Otherwise connections only follow their packets, and are evacuated.
    handlers_ask: bool,
    trace: String,
}

impl Run {
    /// Two gateways have room for all, so that either can leave. A mild seed's first dials must not be refused.
    fn draw_limits(&mut self, rng: &mut StdRng) {
        for host in self.scene.gateways.clone().into_iter().skip(if self.is_mild { 2 } else { 0 }) {
            if let Some(limit) = pick(rng, &[None, None, Some(1), Some(2), Some(4)]) {
                self.scene.limits.insert(host, limit);
                (!self.is_mild).then(|| self.scene.restart(host, |_| {}));
            }
        }
        _ = writeln!(self.trace, "limits {:?}", self.scene.limits);
    }

    fn play(&mut self) -> Verdict {
        self.scene.site.world.scheduling.misrouted = pick(&mut self.rng, &[0.0, 0.0, 0.3]);
        self.scene.site.machines.iter_mut().for_each(|machine| machine.haste = pick(&mut self.rng, &[0, 0, 80]));
        self.scene.record().plan = Plan {
            retries: self.rng.random(),
            phones_roam: self.rng.random(),
            unread: pick(&mut self.rng, &[0.0, 0.3]),
            moves_unread: self.rng.random(),
            ..Plan::default()
        };
        self.serve_on(None);
        self.scene.run_for(3 * SECOND)?;
        let mut all = if self.is_mild { MILD.to_vec() } else { [&MILD[..], &HARSH].concat() };
        all.extend(OF_RAFT.into_iter().filter(|_| !self.is_mild));
        let (faults, end) = (Weighted::<Fault>::subset(&mut self.rng, 0.7, &all), self.scene.site.world.now() + STORM);
        while self.scene.site.world.now() < end {
            self.add_phones()?;
            let span = pick(&mut self.rng, &[20 * MS, 200 * MS, 600 * MS, 2 * SECOND]);
            self.scene.run_for(self.rng.random_range(0..span))?;
            if let Some(fault) = faults.draw(&mut self.rng) {
                self.cause(fault)?;
            }
        }
        self.finish()
    }

    /// Has the handlers and the balancer use every gateway but that one.
    fn serve_on(&mut self, but: Option<HostId>) {
        let pool = Vec::from_iter(self.scene.gateways.iter().copied().filter(|&host| Some(host) != but));
        self.scene.record().plan.targets =
            pool.iter().filter(|_| self.handlers_ask).map(|host| host.0.into()).collect();
        self.scene.balancer.borrow_mut().pool = pool;
    }

    fn add_phones(&mut self) -> Verdict {
        let record = self.scene.record();
        let (all, served) = (record.phones.len(), record.phones.values().filter(|it| it.holder.is_some()).count());
        drop(record);
        if all == 0 || !self.is_mild && all < PHONES_MAX {
            (served..PHONES_AT_ONCE).for_each(|_| _ = self.scene.dial());
        }
        // A rehash can split a handshake, which is not what a mild seed judges.
        self.scene.run_for(if all == 0 { 200 * MS } else { 0 })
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
            Fault::Loss => wires.borrow_mut().loss = pick(&mut self.rng, &[0.0, 0.01, 0.02]),
            Fault::FarApart => wires.borrow_mut().faults.extend(pairs.map(|it| (it, Some(4 * MS)))),
            Fault::Refusals => {
                let plan = &mut self.scene.record().plan;
                (plan.refusals, plan.not_yet) =
                    (pick(&mut self.rng, &[0.0, 0.1, 0.5]), pick(&mut self.rng, &[0.0, 0.5]));
            }
            Fault::Rehash => self.scene.balancer.borrow_mut().salt += 1,
            Fault::Tunnel => {
                let (tunnels, record) = (&mut self.scene.balancer.borrow_mut().tunnels, self.scene.record());
                // Two in a row would be a long one.
                for &phone in record.phones.keys() {
                    let has_rested = tunnels.get(&phone).is_none_or(|&until| until + 4 * SECOND < now);
                    if self.rng.random() && (has_rested || !self.is_mild) {
                        tunnels.insert(phone, now + self.rng.random_range(0..4 * SECOND));
                    }
                }
            }
            Fault::Replace if self.handlers_ask => self.replace(host)?,
            Fault::Replace | Fault::Evacuate => self.evacuate(host)?,
            Fault::Pause => self.scene.site.world[host].paused ^= true,
            Fault::Kill => self.scene.site.kill(host),
            Fault::Restart => {
                one.iter().take(pick(&mut self.rng, &[1, 1, 1, 2])).for_each(|&it| self.scene.restart(it, |_| {}))
            }
            Fault::Split => wires.borrow_mut().cut(one, other),
            Fault::OneWaySplit => wires.borrow_mut().cut_one_way(one, other),
            Fault::RandomCuts => {
                wires.borrow_mut().faults.extend(pairs.filter(|_| self.rng.random_ratio(1, 5)).map(|it| (it, None)))
            }
            Fault::SlowWires => {
                let delay = Some(self.rng.random_range(50 * MS..SECOND));
                wires.borrow_mut().faults.extend(pairs.filter(|_| self.rng.random_ratio(1, 4)).map(|it| (it, delay)));
            }
            Fault::AbortLink => self.scene.site.cluster(host).link(other[0].0.into()).iter().for_each(|it| it.abort()),
            Fault::Drain => {
                self.scene.site.world[host].endpoint.drain(100, Duration::from_millis(300), 0);
                self.scene.run_for(400 * MS)?;
                self.scene.restart(host, |_| {});
            }
            Fault::Strand => {
                self.mend();
                let phones = Vec::from_iter(self.scene.record().phones.keys().map(|&phone| (phone, now + 7 * SECOND)));
                self.scene.balancer.borrow_mut().tunnels.extend(phones);
                self.serve_on(Some(host));
                if self.rng.random() {
                    self.scene.record().plan.targets = vec![other[0].0.into()];
                }
                self.scene.run_for(400 * MS)?;
                wires.borrow_mut().cut(&hosts[..pick(&mut self.rng, &[1, hosts.len()])], &other[..1]);
                self.scene.restart(host, |_| {});
                self.scene.run_for(3 * SECOND)?;
                self.mend();
                self.serve_on(None);
            }
            Fault::MidMove => {
                self.mend();
                let before = self.scene.site.world[host].count(Metric::ClusterMovesSent);
                self.scene.site.run_to_release(IN_WITHIN, host, before + 1)?;
                match self.rng.random_range(0..3) {
                    0 => wires.borrow_mut().cut(&[host], other),
                    1 => wires.borrow_mut().cut_one_way(other, &[host]),
                    _ => other.iter().for_each(|&it| self.scene.restart(it, |_| {})),
                }
            }
            Fault::Mend => self.mend(),
            Fault::RaftTrouble => self.scene.site.raft_mut().trouble(),
            Fault::Remove => {
                let dead = self.scene.site.machines.iter().find(|it| !it.is_alive).map(|it| it.number);
                if dead.is_some_and(|number| self.scene.site.raft_mut().remove(number)) {
                    self.scene.record().reach("a removal");
                }
            }
            Fault::Exile => self.exile(hosts)?,
        }
        Ok(())
    }

    fn exile(&mut self, mut hosts: Vec<HostId>) -> Verdict {
        self.mend();
        self.scene.run_for(2 * SECOND)?;
        hosts.sort_by_key(|host| self.scene.site.raft().voters().contains(host));
        let (&[issuer, holder], others) = hosts.split_first_chunk().expect("there are three or more");
        let wires = self.scene.site.wires.clone();
        self.scene.balancer.borrow_mut().pool = vec![issuer];
        self.scene.record().plan.targets = vec![issuer.0.into()];
        self.scene.run_for(SECOND)?;
        // So their plan has both of them up for as long as the cut lasts.
        wires.borrow_mut().cut(&[issuer, holder], others);
        self.add_phones()?;
        self.scene.record().plan.is_quiet = true;
        let lease = ClusterSetup::lease_for(Duration::from_micros(IDLE_TIMEOUT)).as_micros() as Micros;
        let span = pick(&mut self.rng, &[lease / 3..lease, lease..lease + 5 * SECOND]);
        self.scene.run_for(self.rng.random_range(span))?;
        let until = self.scene.site.world.now() + 7 * SECOND;
        let phones = Vec::from_iter(self.scene.record().phones.keys().map(|&phone| (phone, until)));
        self.scene.balancer.borrow_mut().tunnels.extend(phones);
        let mut record = self.scene.record();
        (record.plan.is_quiet, record.plan.targets) = (false, vec![holder.0.into()]);
        drop(record);
        self.scene.run_for(SECOND)?;
        wires.borrow_mut().faults.clear();
        wires.borrow_mut().cut(&[holder], &hosts);
        self.scene.restart(issuer, |_| {});
        self.scene.run_for(3 * SECOND)?;
        if self.scene.site.raft().plan().members.values().any(|it| it.state == State::Lapsed) {
            self.scene.record().reach("a lease lapsed");
        }
        self.mend();
        self.serve_on(None);
        Ok(())
    }

    fn mend(&mut self) {
        self.scene.site.wires.borrow_mut().faults.clear();
        self.scene.site.mend_raft();
        for host in self.scene.gateways.clone() {
            self.scene.site.world[host].paused = false;
            if !self.scene.site.machine(host).is_alive {
                self.scene.restart(host, |_| {});
            }
        }
    }

    fn replace(&mut self, host: HostId) -> Verdict {
        self.serve_on(Some(host));
        // Until no handler wishes to go there.
        self.scene.run_for(600 * MS)?;
        for _ in 0..IN_WITHIN / (10 * MS) * u64::from(self.is_mild) {
            if self.scene.site.world[host].endpoint.connections() > 0 {
                self.scene.run_for(10 * MS)?;
            }
        }
        let left = self.scene.site.world[host].endpoint.connections();
        demand!(left == 0 || !self.is_mild, "moves happen", "{host:?} still has {left} connections");
        if self.rng.random() {
            self.scene.site.world[host].endpoint.shut_down();
            self.scene.run_for(5 * MS)?;
        }
        self.scene.restart(host, |_| {});
        self.scene.record().reach("a gateway was replaced");
        self.scene.run_for(if self.is_mild { IN_WITHIN } else { 0 })?;
        self.serve_on(None);
        Ok(())
    }

    fn evacuate(&mut self, host: HostId) -> Verdict {
        // A harsh seed's other faults go on meanwhile, and a short deadline cuts moves short.
        let deadline = if self.is_mild { 25 * SECOND } else { pick(&mut self.rng, &[20 * MS, SECOND, 8 * SECOND]) };
        self.scene.site.world[host].endpoint.evacuate(100, Duration::from_micros(deadline), 0);
        self.scene.run_for(pick(&mut self.rng, &[0, 10 * MS, SECOND]))?;
        self.serve_on(Some(host));
        if !self.is_mild && self.rng.random() {
            let (fault, _) = pick(&mut self.rng, &HARSH);
            self.cause(fault)?;
        }
        let end = self.scene.site.world.now() + deadline;
        while self.scene.site.world[host].endpoint.is_evacuating() && self.scene.site.world.now() < end {
            self.scene.run_for(5 * MS)?;
        }
        demand!(self.scene.site.world.now() < end || !self.is_mild, "moves happen", "{host:?} took all of its time");
        self.scene.site.world[host].endpoint.shut_down();
        self.scene.run_for(5 * MS)?;
        self.scene.site.kill(host);
        self.scene.record().reach("a gateway was evacuated");
        self.scene.run_for(pick(&mut self.rng, &[0, 0, IDLE_TIMEOUT + SECOND]))?;
        self.scene.restart(host, |_| {});
        self.scene.run_for(if self.is_mild { IN_WITHIN } else { 0 })?;
        self.serve_on(None);
        Ok(())
    }

    /// A connection that has not ended by its idle timeout must have all its echoes.
    fn finish(&mut self) -> Verdict {
        self.mend();
        self.scene.site.wires.borrow_mut().loss = 0.0;
        self.scene.run_for(IN_WITHIN)?;
        self.check_resets()?;
        self.scene.record().plan.is_quiet = true;
        self.scene.run_for(if self.is_mild { IN_WITHIN } else { IDLE_TIMEOUT })?;
        self.check_phones(false)?;
        // An idle timeout is at least three probe timeouts, and a phone may have timed a slow move (RFC 9000 10.1).
        let is_waiting = |phone: &PhoneRecord| phone.end.is_none() && phone.holder.is_none() || phone.sent_by.is_some();
        for _ in 0..2 * IDLE_TIMEOUT / SECOND {
            if self.scene.record().phones.values().any(is_waiting) {
                self.scene.run_for(SECOND)?;
            }
        }
        self.check_phones(true)
    }

    /// Once all are heard again, no gateway may still hold its resets back.
    fn check_resets(&mut self) -> Verdict {
        for host in self.scene.gateways.clone() {
            let world = &mut self.scene.site.world;
            let keys = FleetKeys::new(&Site::first_keyring(), &Identity::Numbered(host.0.into()));
            let id = keys.mint(0, 1, 1, &mut 0, &world[host].endpoint.steering(), 0).id;
            let (packet, before) = ([&[0x40], &id[..], &[0; 40]].concat(), world[host].count(Metric::ResetsSent));
            world.inject(0, Datagram::new((HostId(250).ip(0, 2), 999).into(), host.address(), packet));
            self.scene.run_for(20 * MS)?;
            let has_reset = self.scene.site.world[host].count(Metric::ResetsSent) > before;
            demand!(has_reset, "P2 hang", "{host:?} does not reset an ID that it has never given");
        }
        Ok(())
    }

    fn check_phones(&self, even_lost_ones: bool) -> Verdict {
        for (host, phone) in &self.scene.record().phones {
            let may_end = !self.is_mild && (phone.harm.excuse.is_some() || !phone.was_accepted);
            demand!(may_end || phone.end.is_none(), "needless end", "{host:?} ended with {:?}", phone.end);
            let source = phone.sent_by.filter(|_| even_lost_ones);
            demand!(
                source.is_none(),
                "confirmed data",
                "{source:?} lives, and no handler has had its record of {host:?}"
            );
            let is_done = phone.end.is_some() || phone.is_established && phone.unechoed == 0;
            let is_excused = !self.is_mild && !even_lost_ones && phone.holder.is_none();
            demand!(is_done || is_excused, "P3 stall", "{host:?} waits for {} bytes", phone.unechoed);
        }
        Ok(())
    }
}
