//! The asking for leases: whether this gateway is in, and whom its judges have on their rolls.

use super::beat::{Answer, Beat, Entry, Stamp, Summary, Verdict};
use super::bench::{Bench, InForce, JUDGES_MAX, Judges, Location, Locations};
use super::census::Census;
use super::sightings::Sightings;
use super::wait::{Cause, Wait};
use super::{LEASE, Peer, Term};
use crate::driver::canonical;
use crate::keys::Lane;
use crate::{Instant, MILLISECOND, Micros};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;

/// The wait before an unanswered beat is repeated, and between the beats of a gateway that is entering or changing judges.
const REPEAT: Micros = 100 * MILLISECOND;
/// Gateways beat in this many bursts, by their wall clocks, so that a judge does not wake for each. One burst of 400
/// would overflow a stock socket buffer.
const BURSTS: u16 = 4;
/// A cluster with a longer list is large.
const SMALL_MAX: usize = 200;

/// How often a gateway asks each of its judges for a lease. A judge spends 21 µs on a beat, most of it in the kernel's
/// send, so a large cluster beats less often to keep that under 2% of a core.
fn beat_interval(is_large: bool) -> Micros {
    if is_large { 500 * MILLISECOND } else { 300 * MILLISECOND }
}

/// What one process of a judge has said.
#[derive(Default)]
struct Hearing {
    stamp: Stamp,
    version: u64,
    roll: BTreeMap<u16, Entry>,
    /// Whom its census waited for, in its latest answer.
    unheard: Judges,
    /// Where it is known to have been. It is a bench's judge only if the bench has one of these for it.
    locations: Locations,
    heard_until: Instant,
    leased_until: Instant,
    /// What its leases would be, but that it has just started and cannot know whom its predecessor gave any.
    seconded_until: Instant,
    /// It gives no leases yet.
    is_early: bool,
    /// Whether its roll is among [`Standing::enrolled`].
    counts: bool,
}

impl Hearing {
    /// Whether another process has that one's place on the roll.
    fn has_twin_of(&self, own: Peer) -> bool {
        self.roll.get(&own.gateway).is_some_and(|it| it.is_enrolled && it.peer.term.incarnation != own.term.incarnation)
    }
}

struct Seat {
    address: SocketAddr,
    /// Later beats have gone to that.
    moved_at: Instant,
    current: Hearing,
    /// Those of the judge's earlier processes, while their leases last.
    former: Vec<Hearing>,
    sent_at: Instant,
    /// When the last beat that has had an answer was sent.
    answered: Instant,
    is_hurried: bool,
    /// It changes after each beat that has had no answer.
    lane: Lane,
}

impl Seat {
    fn new(address: SocketAddr) -> Self {
        let (moved_at, sent_at, answered) = Default::default();
        Self {
            address,
            moved_at,
            current: Hearing::default(),
            former: Vec::new(),
            sent_at,
            answered,
            is_hurried: true,
            lane: Lane::Short,
        }
    }

    fn hearings(&self) -> impl Iterator<Item = &Hearing> {
        self.former.iter().chain([&self.current])
    }

    fn hearings_mut(&mut self) -> impl Iterator<Item = &mut Hearing> {
        self.former.iter_mut().chain([&mut self.current])
    }

    /// When it needs a beat besides the regular ones. In a large cluster only members repeat theirs, or after an
    /// outage the others would keep a busy judge too late to let anybody in.
    fn due(&self, phase: Phase, is_large: bool, is_changing: bool) -> Instant {
        let is_waiting = self.answered < self.sent_at || phase == Phase::Entering || is_changing;
        match () {
            () if self.is_hurried => self.sent_at + MILLISECOND,
            () if is_waiting && self.current.counts && (phase == Phase::In || !is_large) => self.sent_at + REPEAT,
            () => Instant::NEVER,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// It asks for no place on a roll, or the groups that it would be home to could wait for ever.
    Out,
    Entering,
    In,
    /// For good.
    Retired,
}

pub(super) struct Standing {
    own: Peer,
    /// `None` until a list has had it.
    address: Option<SocketAddr>,
    /// When a list first had it.
    listed_at: Instant,
    /// Later beats have named that address.
    moved_at: Instant,
    /// Where beats and answers have reached it. A list proves nothing: a replacement may start with its predecessor's.
    locations: BTreeSet<Location>,
    phase: Phase,
    is_large: bool,
    list: Arc<HashMap<u16, SocketAddr>>,
    in_force: InForce,
    census: Census,
    /// The first few that the census had not heard at the last regular beat.
    unheard: Judges,
    /// What its leases gave it before a bench was added. No bench is retired until that is over.
    granted_until: Instant,
    /// The list's judges, and those in force whose addresses are known.
    seats: BTreeMap<u16, Seat>,
    sightings: Sightings,
    next_beat: Instant,
    /// It has found no way to a sibling. If its paths to its judges are too narrow for links too, it must go out.
    doubts_own_paths: bool,
    has_news: bool,
}

impl Standing {
    pub fn new(gateway: u16, incarnation: u64) -> Self {
        Self {
            own: Peer { gateway, term: Term { incarnation, count: 0 } },
            address: None,
            listed_at: Instant::NEVER,
            moved_at: Instant::default(),
            locations: BTreeSet::new(),
            phase: Phase::Out,
            is_large: false,
            list: Arc::default(),
            in_force: InForce::default(),
            census: Census::default(),
            unheard: Judges::new(),
            granted_until: Instant::default(),
            seats: BTreeMap::new(),
            sightings: Sightings::default(),
            next_beat: Instant::default(),
            doubts_own_paths: false,
            has_news: false,
        }
    }

    pub fn list(&self) -> &Arc<HashMap<u16, SocketAddr>> {
        &self.list
    }

    pub fn set_list(&mut self, now: Instant, list: Arc<HashMap<u16, SocketAddr>>) {
        if self.seats.iter().any(|(judge, seat)| list.get(judge).is_some_and(|&it| it != seat.address)) {
            self.locate_judges();
        }
        if let Some(&address) = list.get(&self.own.gateway).filter(|&&it| Some(it) != self.address) {
            self.moved_at = if self.address.replace(address).is_some() { now } else { Instant::default() };
            self.listed_at = self.listed_at.min(now);
        }
        // Nobody else need ever reach a gateway that is listed alone. But it takes no other process's place in that way.
        let alone_at = list.get(&self.own.gateway).filter(|_| list.len() == 1).map(|&it| Location::of(it));
        let is_named = |at: &Location| self.named().any(|it| it == *at);
        self.locations.extend(alone_at.filter(|at| !is_named(at)));
        self.is_large = list.len() > SMALL_MAX;
        if self.census.set_list(list.iter().map(|(&gateway, &address)| (gateway, Location::of(address))).collect()) {
            self.hurry();
        }
        for (judge, seat) in &mut self.seats {
            if let Some(&address) = list.get(judge).filter(|&&it| it != seat.address) {
                (seat.address, seat.moved_at) = (address, seat.sent_at);
            }
        }
        self.list = list;
        self.seat_judges();
    }

    /// 0.2.0's judges count at any address, so their replacements could be a second majority beside it. Before that can be, it binds
    /// them to where it has asked them. It does so no sooner, since a list that is wrong then binds everybody.
    fn locate_judges(&mut self) {
        let located = |bench: &Bench| {
            let at = |judge| self.seats.get(judge).map(|seat: &Seat| Location::of(seat.address));
            Some(Bench { locations: bench.judges.iter().map(at).collect::<Option<_>>()?, ..bench.clone() })
        };
        let unlocated = self.in_force.benches().iter().filter(|it| it.locations.contains(&Location::ANY));
        self.enforce(unlocated.filter_map(located).fold(self.in_force.clone(), |all, bench| all.with(bench)));
    }

    /// The locations that the benches in force have for its number.
    fn named(&self) -> impl Iterator<Item = Location> {
        let judges = self.in_force.benches().iter().flat_map(Bench::located_judges);
        judges.filter(|it| it.0 == self.own.gateway).map(|it| it.1)
    }

    /// Its stamps are still fresh, but the address may be mistyped. A bench with that could not be retired.
    fn has_moved_unheard(&self) -> bool {
        self.moved_at > Instant::default() && self.address.is_some_and(|it| !self.locations.contains(&Location::of(it)))
    }

    fn seat_judges(&mut self) {
        let (wanted, count) =
            (|| self.in_force.judges().chain(self.census.bench.judges.iter().copied()), self.seats.len());
        self.seats.retain(|judge, _| wanted().any(|it| it == *judge));
        self.has_news |= self.seats.len() < count;
        for judge in wanted() {
            let on_a_roll = || self.seats.values().find_map(|seat| Some(seat.current.roll.get(&judge)?.address));
            if !self.seats.contains_key(&judge)
                && let Some(address) = self.list.get(&judge).copied().or_else(on_a_roll)
            {
                self.seats.insert(judge, Seat::new(address));
            }
        }
    }

    /// The judges in force that are neither on its list nor on a roll that it has.
    fn unseated(&self) -> impl Iterator<Item = u16> {
        self.in_force.judges().filter(|judge| !self.seats.contains_key(judge))
    }

    /// What it knows of the addresses that a beat's sender lacks.
    pub fn seats_for(&self, beat: &Beat) -> Vec<Entry> {
        let entry = |&gateway: &u16| {
            Some(Entry {
                peer: Peer { gateway, ..self.own },
                address: self.seats.get(&gateway)?.address,
                is_enrolled: false,
            })
        };
        beat.summary.unseated.iter().filter_map(entry).collect()
    }

    /// Its term and when that would end, if it is in.
    pub fn lease(&self) -> Option<(Peer, Instant)> {
        (self.phase == Phase::In).then(|| (self.own, self.leased_until().max(self.granted_until)))
    }

    /// One of two judges has given a lease to everybody who is in, so its own roll is complete. It needs only to know that the
    /// other has not gone on alone, and so stays in through a quick restart of that one (journal/a-cluster-of-two.md).
    fn leased_until(&self) -> Instant {
        let until = |bench: &Bench| {
            let is_one_of_two = bench.judges.len() == 2 && bench.judges.contains(&self.own.gateway);
            let seconded_until = |it: &Hearing| if is_one_of_two { it.seconded_until } else { Instant::default() };
            bench.majority_until(self.latest(|it| it.leased_until.max(seconded_until(it))))
        };
        self.in_force.benches().iter().map(until).min().unwrap_or_default()
    }

    /// For each judge, the latest such time of any of its processes at that location.
    fn latest(&self, time: impl Fn(&Hearing) -> Instant) -> impl Fn(u16, Location) -> Instant {
        move |judge, at| {
            let hearings = self.seats.get(&judge).into_iter().flat_map(Seat::hearings);
            hearings.filter(|it| at.is_among(&it.locations)).map(&time).max().unwrap_or_default()
        }
    }

    /// Call it before a new list or a batch of messages too, so that neither can cover a gap between leases.
    pub fn review(&mut self, now: Instant) {
        // A twin that asked would get the place at each judge that restarts, and so be in every view without being in.
        let has_place = |it: &Hearing| if it.has_twin_of(self.own) { Instant::default() } else { it.heard_until };
        let is_heard = now < self.in_force.quorum_until(self.latest(has_place));
        match self.phase {
            Phase::In if self.lease().is_some_and(|(_, until)| now >= until) => self.end_term(Phase::Out),
            Phase::Entering if !is_heard => self.end_term(Phase::Out),
            Phase::Out if is_heard => {
                self.phase = Phase::Entering;
                self.hurry();
            }
            Phase::Entering if now < self.leased_until() => self.phase = Phase::In,
            _ => {}
        }
        let is_cut_off = || now >= self.in_force.quorum_until(self.latest(|it| it.heard_until));
        if self.phase == Phase::Out && now - self.listed_at >= LEASE && is_cut_off() {
            self.locate_judges();
        }
        if self.is_list_pending() {
            self.seat_judges();
        }
        for seat in self.seats.values_mut() {
            for hearing in seat.hearings_mut() {
                let counts = now < hearing.heard_until;
                self.has_news |= std::mem::replace(&mut hearing.counts, counts) != counts;
            }
            seat.former.retain(|hearing| hearing.counts);
        }
    }

    /// Takes a beat that is no replay.
    pub fn on_beat(&mut self, now: Instant, beat: &Beat) {
        self.locations.extend(beat.sent_to);
        // A gateway that has been replaced at another address is off the list too.
        let Entry { peer, address, .. } = beat.entry;
        if self.in_force.is_known() || self.census.location_of(peer.gateway) == Some(Location::of(address)) {
            self.learn(peer.gateway, &beat.summary.in_force);
        } else {
            self.census.overhear(&beat.summary.in_force, &self.in_force);
        }
        if self.takes_census() {
            self.census.on_beat(now, beat, &self.in_force, self.phase == Phase::Out);
        }
    }

    /// No census has heard a gateway that is off the list, so all that it knows may have been retired.
    fn learn(&mut self, gateway: u16, theirs: &InForce) {
        if !self.list.contains_key(&gateway) && !self.seats.contains_key(&gateway) {
            self.census.overhear(theirs, &self.in_force);
        } else if *theirs != self.in_force {
            self.enforce(self.in_force.merged(theirs));
        }
    }

    fn enforce(&mut self, next: InForce) {
        if next == self.in_force {
            return;
        }
        let only_adds = self.in_force.benches().iter().all(|bench| next.benches().contains(bench));
        if !only_adds {
            self.sightings.lose_track(self.own.term.count);
        }
        self.granted_until = self.lease().filter(|_| only_adds).map(|(_, until)| until).unwrap_or_default();
        self.in_force = next;
        self.census.begin_again();
        self.seat_judges();
        self.hurry();
    }

    /// Whether a change of the judges waits for its beats.
    fn is_changing(&self) -> bool {
        let is_early = |judge| self.seats.get(judge).is_some_and(|it| it.current.counts && it.current.is_early);
        self.in_force.is_changing()
            || self.phase == Phase::In && self.is_list_pending() && self.census.bench.judges.iter().any(is_early)
    }

    /// Whether its list has that gateway at another address than its own.
    pub fn lists_elsewhere(&self, Entry { peer, address, .. }: Entry) -> bool {
        self.census.location_of(peer.gateway).is_some_and(|listed| listed != Location::of(address))
    }

    pub fn take_word(&mut self) {
        self.census.has_word = true;
    }

    pub fn is_list_pending(&self) -> bool {
        self.census.is_pending(&self.in_force)
    }

    fn takes_census(&self) -> bool {
        !self.in_force.is_only(&self.census.bench) && self.census.bench.judges.contains(&self.own.gateway)
    }

    /// Brings the list a step nearer to being in force, if this is one of its judges and that is due.
    pub fn take_census(&mut self, now: Instant) {
        self.census.has_word &= self.is_list_pending();
        if !self.takes_census() {
            self.unheard.clear();
        } else if let Some(next) = self.census.step(now, &self.in_force) {
            self.enforce(next);
        } else if self.is_beat_due(now) {
            self.unheard = self.census.unheard().take(JUDGES_MAX).collect();
        }
    }

    /// A gateway with an older list never beats to a new judge, so that one asks, until it knows the judges in force
    /// and their addresses. With no stamp, a beat only draws an answer.
    pub fn calls(&self, now: Instant) -> Vec<(u16, SocketAddr, Beat)> {
        let lacks_addresses = self.unseated().next().is_some();
        let is_asking = self.takes_census() && (!self.in_force.is_known() || lacks_addresses);
        let Some(address) = self.address.filter(|_| is_asking) else { return Vec::new() };
        let entry = Entry { peer: self.own, address, is_enrolled: false };
        let beat = Beat {
            entry,
            sent_at: now,
            stamp: Stamp::default(),
            version: 0,
            sent_to: None,
            is_padded: false,
            summary: self.summary(now),
        };
        let mut called = BTreeSet::from_iter(self.census.unheard());
        called.extend(self.list.keys().filter(|_| lacks_addresses));
        called
            .into_iter()
            .filter(|it| !self.seats.contains_key(it))
            .map(|it| (it, self.list[&it], beat.clone()))
            .collect()
    }

    /// What keeps it out, or its list from being in force.
    pub fn waits(&self, now: Instant) -> Vec<Wait> {
        let is_silent_at = |&(judge, at): &(u16, Location)| self.latest(|it| it.heard_until)(judge, at) <= now;
        let is_silent = |&judge: &u16| is_silent_at(&(judge, Location::ANY));
        let unheard: BTreeSet<_> = if self.takes_census() {
            self.census.unheard().collect()
        } else {
            let (silent, heard): (Judges, Judges) = self.census.bench.judges.iter().copied().partition(is_silent);
            heard.iter().flat_map(|judge| self.seats[judge].current.unheard.clone()).chain(silent).collect()
        };
        let refused = self.census.silent_majority(&self.in_force).filter(|_| self.takes_census() && unheard.is_empty());
        let for_list = match refused {
            Some(judges) => Wait { cause: Cause::RefusedList, gateways: judges.into_iter().collect() },
            None if self.in_force.is_known() => Wait { cause: Cause::NewList, gateways: unheard },
            None => Wait { cause: Cause::FirstStart, gateways: unheard },
        };
        let for_judges = if self.seats.values().any(|seat| seat.current.counts && seat.current.has_twin_of(self.own)) {
            Wait { cause: Cause::Twin, gateways: [self.own.gateway].into() }
        } else {
            let silent = self.in_force.benches().iter().flat_map(Bench::located_judges).filter(is_silent_at);
            Wait { cause: Cause::NoMajority, gateways: silent.map(|(judge, _)| judge).collect() }
        };
        let is_out = matches!(self.phase, Phase::Out | Phase::Entering);
        let waits = [self.is_list_pending().then_some(for_list), is_out.then_some(for_judges)];
        waits.into_iter().flatten().filter(|wait| !wait.gateways.is_empty()).collect()
    }

    pub fn retire(&mut self) {
        if self.phase != Phase::Retired {
            self.end_term(Phase::Retired);
        }
    }

    fn end_term(&mut self, next: Phase) {
        (self.phase, self.own.term.count) = (next, self.own.term.count.wrapping_add(1));
        self.granted_until = Instant::default();
        self.seats
            .values_mut()
            .flat_map(Seat::hearings_mut)
            .for_each(|it| (it.leased_until, it.seconded_until) = Default::default());
        self.hurry();
    }

    fn hurry(&mut self) {
        self.seats.values_mut().for_each(|seat| seat.is_hurried = true);
    }

    pub fn on_answer(&mut self, now: Instant, answer: Answer) {
        if answer.term.incarnation != self.own.term.incarnation {
            return;
        }
        // Before its lease, which must not count for the older benches alone.
        self.learn(answer.judge, &answer.summary.in_force);
        for &Entry { peer, address, .. } in &answer.summary.seats {
            if self.unseated().any(|judge| judge == peer.gateway) {
                self.seats.insert(peer.gateway, Seat::new(address));
            }
        }
        let is_own = answer.judge == self.own.gateway;
        if !is_own && answer.sent_at > self.moved_at {
            self.locations.extend(self.address.map(Location::of));
        }
        let Some(seat) = self.seats.get_mut(&answer.judge) else { return };
        let may_second = answer.verdict == Verdict::Early
            && !is_own
            && answer.summary.list.is_some()
            && answer.summary.in_force.is_known()
            && self.phase == Phase::In;
        if answer.stamp.incarnation != seat.current.stamp.incarnation {
            if answer.sent_at <= seat.answered {
                return;
            }
            self.sightings.note(answer.judge, answer.stamp.incarnation, self.own.term.count);
            let successor = Hearing { stamp: answer.stamp, ..Hearing::default() };
            seat.former.push(std::mem::replace(&mut seat.current, successor));
        }
        let is_first_to_last_beat = seat.answered < answer.sent_at && answer.sent_at == seat.sent_at;
        seat.is_hurried |= is_first_to_last_beat && matches!(answer.verdict, Verdict::Stale | Verdict::Partial);
        seat.answered = seat.answered.max(answer.sent_at);
        let hearing = &mut seat.current;
        // Its beats to itself pass no network.
        if is_own {
            hearing.locations.clear();
        }
        let asked_at = (answer.sent_at > seat.moved_at).then(|| Location::of(seat.address));
        let asked_at = asked_at.filter(|at| !is_own || self.locations.contains(at));
        hearing.locations.extend(answer.summary.locations.iter().copied().chain(asked_at));
        hearing.locations.sort_unstable();
        hearing.locations.dedup();
        self.census.on_answer(now, answer.judge, &hearing.locations, &answer.summary, &self.in_force);
        hearing.stamp.at = hearing.stamp.at.max(answer.stamp.at);
        if answer.stamp.at == hearing.stamp.at {
            hearing.unheard = answer.summary.unheard;
        }
        if answer.verdict == Verdict::Stale || answer.versions.0 > hearing.version {
            return;
        }
        if answer.versions.1 > hearing.version {
            (hearing.version, self.has_news) = (answer.versions.1, true);
            // A newcomer waits until every member has said that it knows.
            seat.is_hurried |=
                !self.is_large && self.phase == Phase::In && answer.entries.iter().any(|it| it.is_enrolled);
            hearing.roll.extend(answer.entries.iter().map(|entry| (entry.peer.gateway, *entry)));
            self.sightings.note_all(answer.entries.iter().map(|entry| entry.peer), self.own.term.count);
        }
        hearing.heard_until = hearing.heard_until.max(answer.sent_at + LEASE);
        let has_matured =
            std::mem::replace(&mut hearing.is_early, answer.verdict == Verdict::Early) && !hearing.is_early;
        if answer.verdict == Verdict::Leased && answer.term == self.own.term {
            if hearing.leased_until <= now {
                let enrolled = hearing.roll.values().filter(|entry| entry.is_enrolled);
                self.sightings.note_all(enrolled.map(|entry| entry.peer), self.own.term.count);
            }
            hearing.leased_until = hearing.leased_until.max(answer.sent_at + LEASE);
        }
        let is_on_its_roll =
            || hearing.roll.get(&self.own.gateway).is_some_and(|it| it.is_enrolled && it.peer == self.own);
        if may_second && answer.term == self.own.term && is_on_its_roll() {
            hearing.seconded_until = hearing.seconded_until.max(answer.sent_at + LEASE);
        }
        // It may now be ready for its list's judges.
        if has_matured && self.phase == Phase::In && self.is_list_pending() {
            self.hurry();
        }
    }

    /// Whether [`Self::enrolled`] may have changed since the last call. A gateway that is out has no view to keep
    /// exact, so it is told only once a beat, and not for each page of each roll.
    pub fn take_news(&mut self, now: Instant) -> bool {
        (self.phase == Phase::In || self.is_beat_due(now)) && std::mem::take(&mut self.has_news)
    }

    /// Whoever is on the roll of any judge that it hears. So it takes a majority to put a gateway out.
    pub fn enrolled(&self) -> BTreeMap<Peer, SocketAddr> {
        let hearings = self.seats.values().flat_map(Seat::hearings).filter(|hearing| hearing.counts);
        let entries = hearings.flat_map(|hearing| hearing.roll.values()).filter(|entry| entry.is_enrolled);
        entries.map(|entry| (entry.peer, canonical(entry.address))).collect()
    }

    pub fn sightings(&self) -> Arc<Sightings> {
        Arc::new(self.sightings.clone())
    }

    /// Whether it is time for the regular ones.
    pub fn is_beat_due(&self, now: Instant) -> bool {
        now >= self.next_beat
    }

    /// The beats that are due, each with its judge. They say what is in the view, so that must be published first.
    pub fn take_beats(
        &mut self,
        now: Instant,
        is_stuck: bool,
        unix_us: impl FnOnce() -> u64,
    ) -> Vec<(u16, SocketAddr, Lane, Beat)> {
        self.doubts_own_paths = is_stuck || self.doubts_own_paths && self.phase != Phase::In;
        // A large cluster's bursts would overflow a judge's socket.
        let is_padded = self.doubts_own_paths && !self.is_large;
        let is_regular = self.is_beat_due(now);
        if is_regular {
            let interval = beat_interval(self.is_large);
            let offset = Micros::from(self.own.gateway % BURSTS) * interval / Micros::from(BURSTS);
            self.next_beat = now + (interval - unix_us().wrapping_add(offset) % interval);
        }
        let Some(address) = self.address else { return Vec::new() };
        let is_enrolled = matches!(self.phase, Phase::Entering | Phase::In);
        let (entry, summary, phase) = (Entry { peer: self.own, address, is_enrolled }, self.summary(now), self.phase);
        let (is_large, is_changing) = (self.is_large, self.is_changing());
        let is_due = |seat: &Seat| {
            now >= seat.due(phase, is_large, is_changing)
                || now > seat.sent_at && (is_regular || phase == Phase::Retired && seat.is_hurried)
        };
        let beat = |(&judge, seat): (&u16, &mut Seat)| {
            if seat.answered < seat.sent_at {
                seat.lane = seat.lane.other();
            }
            (seat.sent_at, seat.is_hurried) = (now, false);
            let Hearing { stamp, version, .. } = seat.current;
            let sent_to = (judge != entry.peer.gateway).then(|| Location::of(seat.address));
            (
                judge,
                seat.address,
                seat.lane,
                Beat { entry, sent_at: now, stamp, version, sent_to, is_padded, summary: summary.clone() },
            )
        };
        self.seats.iter_mut().filter(|(_, seat)| is_due(seat)).map(beat).collect()
    }

    pub fn deadline(&self, now: Instant) -> Instant {
        let is_changing = self.is_changing();
        let beats = self
            .seats
            .values()
            .filter(|_| self.address.is_some())
            .map(|seat| seat.due(self.phase, self.is_large, is_changing));
        let silences = self.seats.values().flat_map(Seat::hearings).map(|hearing| hearing.heard_until);
        let ends = silences.chain(self.lease().map(|(_, until)| until)).filter(|&end| end > now);
        beats.chain(ends).fold(self.next_beat, Instant::min)
    }

    pub fn summary(&self, now: Instant) -> Summary {
        let Census { bench, digest, has_word, .. } = &self.census;
        let has_their_leases = || now < bench.majority_until(self.latest(|it| it.leased_until));
        Summary {
            judges: bench.judges.clone(),
            list: Some(*digest),
            locations: self.named().filter(|at| self.locations.contains(at)).collect(),
            in_force: self.in_force.clone(),
            is_ready: !self.has_moved_unheard() && (self.phase != Phase::In || has_their_leases()),
            has_word: *has_word,
            unheard: self.unheard.clone(),
            unseated: self.unseated().take(JUDGES_MAX).collect(),
            seats: Vec::new(),
        }
    }

    pub fn heard_judges(&self) -> BTreeMap<u16, SocketAddr> {
        self.seats
            .iter()
            .filter(|(_, seat)| seat.current.counts)
            .map(|(&judge, seat)| (judge, canonical(seat.address)))
            .collect()
    }

    /// How many judges it has, and how many of them it holds leases from. Of several benches, that is the one that
    /// can lose the fewest.
    pub fn judges(&self, now: Instant) -> (usize, usize) {
        let leased_until = self.latest(|hearing| hearing.leased_until);
        let count =
            |it: &Bench| (it.judges.len(), it.located_judges().filter(|it| now < leased_until(it.0, it.1)).count());
        let known = self.in_force.benches().iter().filter(|_| self.in_force.is_known()).map(count);
        known
            .min_by_key(|(all, leases)| *leases as isize - (all / 2) as isize)
            .unwrap_or_else(|| count(&self.census.bench))
    }
}

#[cfg(test)]
mod tests;
