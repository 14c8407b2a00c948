//! The asking for leases: whether this gateway is in, and whom its judges have on their rolls.

use super::beat::{Answer, Beat, Entry, Stamp, Verdict};
use super::bench::{Bench, Summary};
use super::census::Census;
use super::{HOLD, LEASE, Peer, Term};
use crate::keys::Lane;
use crate::{Instant, MILLISECOND, Micros};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;

/// The wait before an unanswered beat is repeated, and between the beats of a gateway that is entering.
const REPEAT: Micros = 100 * MILLISECOND;
/// Any judge that hears a gateway has given it a lease by then.
const PATIENCE: Micros = 2 * HOLD;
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
    /// In its latest answer.
    said: Summary,
    is_early: bool,
    heard_until: Instant,
    leased_until: Instant,
    /// Whether its roll is among [`Standing::enrolled`].
    counts: bool,
}

struct Seat {
    address: SocketAddr,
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
        let (sent_at, answered) = Default::default();
        Self {
            address,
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
    fn due(&self, phase: Phase, is_large: bool) -> Instant {
        let is_waiting = self.answered < self.sent_at || matches!(phase, Phase::Entering { .. });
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
    Entering {
        since: Instant,
    },
    In,
    /// For good.
    Retired,
}

pub(super) struct Standing {
    own: Peer,
    /// `None` until a list has had it.
    address: Option<SocketAddr>,
    phase: Phase,
    is_large: bool,
    bench: Bench,
    census: Census,
    /// The judges of the list before, who count until the new ones have given their leases, or until this time.
    last_bench: Option<(Bench, Instant)>,
    seats: BTreeMap<u16, Seat>,
    next_beat: Instant,
    has_news: bool,
}

impl Standing {
    pub fn new(gateway: u16, incarnation: u64) -> Self {
        Self {
            own: Peer { gateway, term: Term { incarnation, count: 0 } },
            address: None,
            phase: Phase::Out,
            is_large: false,
            bench: Bench::default(),
            census: Census::default(),
            last_bench: None,
            seats: BTreeMap::new(),
            next_beat: Instant::default(),
            has_news: false,
        }
    }

    pub fn set_list(&mut self, now: Instant, list: &HashMap<u16, SocketAddr>) {
        self.address = list.get(&self.own.gateway).copied().or(self.address);
        self.is_large = list.len() > SMALL_MAX;
        let bench = self.bench.next(list.keys().copied());
        for judge in &bench.judges {
            self.seats.entry(*judge).or_insert_with(|| Seat::new(list[judge])).address = list[judge];
        }
        self.census = Census::new(now, list.keys().copied().collect());
        let last = std::mem::replace(&mut self.bench, bench);
        if last.judges != self.bench.judges {
            self.last_bench.get_or_insert((last, now + PATIENCE));
        }
    }

    /// Its term and when that would end, if it is in.
    pub fn lease(&self) -> Option<(Peer, Instant)> {
        let last = self.last_bench.as_ref().map(|(bench, until)| self.leased_until(bench).min(*until));
        (self.phase == Phase::In).then(|| (self.own, self.leased_until(&self.bench).max(last.unwrap_or_default())))
    }

    fn leased_until(&self, bench: &Bench) -> Instant {
        self.quorum_until(bench, |hearing| hearing.leased_until)
    }

    fn quorum_until(&self, bench: &Bench, until: fn(&Hearing) -> Instant) -> Instant {
        // A judge whose own list displaces this bench may have been counted in the census of the next.
        let counts = |hearing: &&Hearing| bench.is_founded && !hearing.said.bench.displaces(bench);
        bench.quorum_until(|judge| self.seats[&judge].hearings().filter(counts).map(until).max().unwrap_or_default())
    }

    /// Call it before a new list or a batch of answers too, so that neither can cover a gap between leases.
    pub fn review(&mut self, now: Instant) {
        let is_heard = now < self.quorum_until(&self.bench, |hearing| hearing.heard_until);
        let is_leased = now < self.leased_until(&self.bench);
        match self.phase {
            Phase::In if self.lease().is_some_and(|(_, until)| now >= until) => self.end_term(Phase::Out),
            Phase::Entering { .. } if !is_heard => self.end_term(Phase::Out),
            Phase::Out if is_heard => {
                self.phase = Phase::Entering { since: now };
                self.hurry();
            }
            // Where lists are far apart, a single judge may be all that this gateway shares with another.
            Phase::Entering { since } if is_leased && (now - since >= PATIENCE || !self.is_kept_waiting(now)) => {
                self.phase = Phase::In;
            }
            _ => {}
        }
        if self.last_bench.take_if(|(_, until)| is_leased || now >= *until || self.phase != Phase::In).is_some() {
            self.seats.retain(|judge, _| self.bench.judges.contains(judge));
            self.has_news = true;
        }
        for seat in self.seats.values_mut() {
            for hearing in seat.hearings_mut() {
                let counts = now < hearing.heard_until;
                self.has_news |= std::mem::replace(&mut hearing.counts, counts) != counts;
            }
            seat.former.retain(|hearing| hearing.counts);
        }
    }

    /// Takes a beat that is no replay. Fewer judges may then be enough, so [`Self::review`] must have seen `now`.
    pub fn on_beat(&mut self, now: Instant, beat: &Beat) {
        self.bench.learn(&beat.summary);
        self.census.on_beat(now, beat.entry.peer.gateway, &beat.summary, &mut self.bench);
    }

    /// The gateways that a judge waits for before it lets a cluster form.
    pub fn awaited(&self) -> Option<&BTreeSet<u16>> {
        self.census.awaited(&self.bench).filter(|_| self.takes_census())
    }

    fn takes_census(&self) -> bool {
        !self.bench.is_founded && self.bench.judges.contains(&self.own.gateway)
    }

    /// A gateway with an older list never beats to a new judge, so that one asks. With no stamp, a beat only draws an answer.
    pub fn calls(&self, now: Instant) -> Vec<(u16, Beat)> {
        let Some(address) = self.address.filter(|_| self.takes_census()) else { return Vec::new() };
        let entry = Entry { peer: self.own, address, is_enrolled: false };
        let beat = Beat { entry, sent_at: now, stamp: Stamp::default(), version: 0, summary: self.summary() };
        self.census.unheard().filter(|it| !self.seats.contains_key(it)).map(|it| (it, beat.clone())).collect()
    }

    /// Such an answer can only make a census wait for more.
    pub fn on_answer_to_call(&mut self, now: Instant, answer: &Answer) {
        let is_fresh = answer.term.incarnation == self.own.term.incarnation && now - answer.sent_at < HOLD;
        if is_fresh && self.takes_census() && self.bench.displaces(&answer.summary.bench) {
            self.bench.learn(&answer.summary);
        }
    }

    /// As for [`Self::on_beat`], [`Self::review`] must have seen `now`.
    pub fn learn_of_lists(&mut self, now: Instant) {
        let heard = self.seats.values().filter(|seat| now < seat.current.heard_until);
        heard.for_each(|seat| self.bench.learn(&seat.current.said));
    }

    /// The groups that it ranks first for cannot begin meanwhile, so it does not wait for a judge that has no holders.
    fn is_kept_waiting(&self, now: Instant) -> bool {
        let mut hearings = self.seats.values().map(|seat| &seat.current);
        hearings.any(|it| now < it.heard_until && it.leased_until <= now && !it.is_early)
    }

    pub fn retire(&mut self) {
        if self.phase != Phase::Retired {
            self.end_term(Phase::Retired);
        }
    }

    fn end_term(&mut self, next: Phase) {
        (self.phase, self.own.term.count) = (next, self.own.term.count.wrapping_add(1));
        self.seats.values_mut().flat_map(Seat::hearings_mut).for_each(|it| it.leased_until = Instant::default());
        self.hurry();
    }

    fn hurry(&mut self) {
        self.seats.values_mut().for_each(|seat| seat.is_hurried = true);
    }

    pub fn on_answer(&mut self, answer: Answer) {
        let is_ours = answer.term.incarnation == self.own.term.incarnation;
        let Some(seat) = self.seats.get_mut(&answer.judge).filter(|_| is_ours) else { return };
        if answer.stamp.incarnation != seat.current.stamp.incarnation {
            if answer.sent_at <= seat.answered {
                return;
            }
            let successor = Hearing { stamp: answer.stamp, ..Hearing::default() };
            seat.former.push(std::mem::replace(&mut seat.current, successor));
        }
        let is_first_to_last_beat = seat.answered < answer.sent_at && answer.sent_at == seat.sent_at;
        seat.is_hurried |= is_first_to_last_beat && matches!(answer.verdict, Verdict::Stale | Verdict::Partial);
        seat.answered = seat.answered.max(answer.sent_at);
        let hearing = &mut seat.current;
        hearing.stamp.at = hearing.stamp.at.max(answer.stamp.at);
        if answer.stamp.at == hearing.stamp.at {
            (hearing.said, hearing.is_early) = (answer.summary, answer.verdict == Verdict::Early);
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
        }
        hearing.heard_until = hearing.heard_until.max(answer.sent_at + LEASE);
        if answer.verdict == Verdict::Leased && answer.term == self.own.term {
            hearing.leased_until = hearing.leased_until.max(answer.sent_at + LEASE);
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
        entries.map(|entry| (entry.peer, entry.address)).collect()
    }

    /// Whether it is time for the regular ones.
    pub fn is_beat_due(&self, now: Instant) -> bool {
        now >= self.next_beat
    }

    /// The beats that are due, each with its judge. They say what is in the view, so that must be published first.
    pub fn take_beats(&mut self, now: Instant, unix_us: impl FnOnce() -> u64) -> Vec<(u16, SocketAddr, Lane, Beat)> {
        let is_regular = self.is_beat_due(now);
        if is_regular {
            let interval = beat_interval(self.is_large);
            let offset = Micros::from(self.own.gateway % BURSTS) * interval / Micros::from(BURSTS);
            self.next_beat = now + (interval - unix_us().wrapping_add(offset) % interval);
        }
        let Some(address) = self.address else { return Vec::new() };
        let is_enrolled = matches!(self.phase, Phase::Entering { .. } | Phase::In);
        let (entry, summary, phase) = (Entry { peer: self.own, address, is_enrolled }, self.summary(), self.phase);
        let is_large = self.is_large;
        let is_due = |seat: &Seat| {
            now >= seat.due(phase, is_large)
                || now > seat.sent_at && (is_regular || phase == Phase::Retired && seat.is_hurried)
        };
        let beat = |(&judge, seat): (&u16, &mut Seat)| {
            if seat.answered < seat.sent_at {
                seat.lane = seat.lane.other();
            }
            (seat.sent_at, seat.is_hurried) = (now, false);
            let Hearing { stamp, version, .. } = seat.current;
            (judge, seat.address, seat.lane, Beat { entry, sent_at: now, stamp, version, summary: summary.clone() })
        };
        self.seats.iter_mut().filter(|(_, seat)| is_due(seat)).map(beat).collect()
    }

    pub fn deadline(&self, now: Instant) -> Instant {
        let beats =
            self.seats.values().filter(|_| self.address.is_some()).map(|seat| seat.due(self.phase, self.is_large));
        let silences = self.seats.values().flat_map(Seat::hearings).map(|hearing| hearing.heard_until);
        let ends = silences.chain(self.lease().map(|(_, until)| until)).filter(|&end| end > now);
        beats.chain(ends).fold(self.next_beat, Instant::min)
    }

    pub fn summary(&self) -> Summary {
        Summary { bench: self.bench.clone(), is_only: self.last_bench.is_none() }
    }

    /// How many judges it has, and how many of them it holds leases from.
    pub fn judges(&self, now: Instant) -> (usize, usize) {
        let has_leased = |judge: &&u16| self.seats[judge].hearings().any(|hearing| now < hearing.leased_until);
        (self.bench.judges.len(), self.bench.judges.iter().filter(has_leased).count())
    }
}
