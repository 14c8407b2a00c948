//! Which server a failover dials next, and after how long.
//!
//! Clients with the same list must come to the same server, so only the waits are random. A round takes each address
//! once, starting after the one that was lost.

use super::FailoverConfig;
use crate::connection::Target;
use crate::keys::Incarnation;
use crate::{ConnectionError, Dial, Micros, Refused, SECOND, micros};
use rand::Rng;
use rand::rngs::StdRng;

/// Overload often passes, and a client that moved on at once would leave its partners behind.
const OVERLOAD_RETRIES: u8 = 2;
/// A connection that has lasted this long ends the backoff.
const LASTING: Micros = 10 * SECOND;
/// One address may be a balancer's. With one bad gateway of three behind it, so many ports all lead there once in 6,561 times.
const HOPELESS_FLOWS: usize = 8;

pub(super) struct Order {
    dials: Vec<Dial>,
    /// The server that was last taken up.
    home: Option<Target>,
    /// The one that it named then.
    incarnation: Incarnation,
    has_redialled_home: bool,
    round: Round,
    /// The list has been replaced since the last dial was made, so that dial says nothing about this round.
    is_dial_outdated: bool,
    rounds_failed: u64,
    /// In a row.
    rounds_hopeless: usize,
    /// Its client need not meet its partners on one server.
    takes_any: bool,
    /// No address at all has answered in some round, or this end has slept, so the fault was probably this end's network.
    was_cut_off: bool,
    backoff: Micros,
    backoff_min: Micros,
    backoff_max: Micros,
    rng: StdRng,
}

#[derive(Default)]
struct Round {
    first: usize,
    failed: usize,
    unanswered: usize,
    hopeless: usize,
    /// The most that one of its names has.
    addresses: usize,
    /// Of the address at hand.
    overloads: u8,
    has_had_second_dial: bool,
}

impl Order {
    pub fn new(dials: Vec<Dial>, config: &FailoverConfig, rng: StdRng) -> Self {
        let (backoff_min, backoff_max) = (micros(config.backoff_min), micros(config.backoff_max));
        let (round, backoff) = (Round::default(), backoff_min);
        Self {
            dials,
            home: None,
            incarnation: Incarnation::default(),
            has_redialled_home: false,
            round,
            is_dial_outdated: false,
            rounds_failed: 0,
            rounds_hopeless: 0,
            takes_any: config.dials_ahead > 0,
            was_cut_off: false,
            backoff,
            backoff_min,
            backoff_max,
            rng,
        }
    }

    /// A round that is under way goes on if the addresses are the same.
    pub fn set_dials(&mut self, dials: Vec<Dial>) {
        if !dials.iter().map(Dial::target).eq(self.dials.iter().map(Dial::target)) {
            (self.round, self.is_dial_outdated) = (Round::default(), true);
        }
        self.dials = dials;
    }

    pub fn is_dial_outdated(&self) -> bool {
        self.is_dial_outdated
    }

    pub fn begin_dial(&mut self, ahead: usize) -> &Dial {
        self.is_dial_outdated = false;
        &self.dials[(self.round.first + self.round.failed + ahead) % self.dials.len()]
    }

    pub fn may_dial_ahead(&self, ahead: usize) -> bool {
        !self.is_dial_outdated && ahead < self.dials.len()
    }

    /// Whether a dial has failed since the loss.
    pub fn has_failed(&self) -> bool {
        (self.rounds_failed, self.round.failed) != (0, 0)
    }

    /// Counted from 1.
    pub fn round(&self) -> u64 {
        self.rounds_failed + 1
    }

    fn home(&self) -> Option<usize> {
        self.dials.iter().position(|dial| Some(dial.target()) == self.home)
    }

    fn begin_at(&mut self, first: usize) {
        (self.round, self.was_cut_off) = (Round { first, ..Round::default() }, false);
    }

    fn draw_wait(&mut self) -> Micros {
        let wait = self.rng.random_range(0..=self.backoff);
        self.backoff = self.backoff_max.min(2 * self.backoff);
        wait
    }

    pub fn on_taken_up(&mut self, target: Target, incarnation: Incarnation) {
        self.has_redialled_home &= self.home.as_ref() == Some(&target);
        (self.home, self.incarnation) = (Some(target), incarnation);
    }

    /// Whether it is the process that was last taken up, as far as that can be told.
    pub fn is_home(&self, incarnation: Incarnation) -> bool {
        incarnation == self.incarnation && incarnation != Incarnation::default()
    }

    /// The connection has ended or fallen silent, this long after it was taken up. Returns the wait.
    pub fn on_lost(&mut self, age: Micros) -> Micros {
        self.begin_at(self.home().map_or(0, |home| home + 1));
        (self.rounds_failed, self.rounds_hopeless) = (0, 0);
        if age >= LASTING {
            self.end_backoff();
        }
        self.draw_wait()
    }

    pub fn end_backoff(&mut self) {
        (self.backoff, self.has_redialled_home) = (self.backoff_min, false);
    }

    /// The connection that was lost could not yet leave a dead route, and a new dial can. So its server gets one.
    pub fn redial_home(&mut self) {
        if !std::mem::replace(&mut self.has_redialled_home, true) {
            self.begin_at(self.home().unwrap_or(0));
        }
    }

    /// The same for a drain's close. That is no sign of trouble, and a rolling restart may follow a client down its list, so
    /// the wait does not grow.
    pub fn on_drained(&mut self, age: Micros) -> Micros {
        let backoff = if age >= LASTING { self.backoff_min } else { self.backoff };
        let wait = self.on_lost(age);
        self.backoff = backoff;
        wait
    }

    /// The same for a server's notice of its drain. The server paces those, so only a short-lived connection waits.
    pub fn on_drain_notice(&mut self, age: Micros) -> Micros {
        let wait = self.on_drained(age);
        if age >= LASTING { 0 } else { wait }
    }

    /// The loss was this end's doing, so the client's partners are still there. Its network may not be back yet.
    pub fn begin_at_home(&mut self) {
        self.begin_at(self.home().unwrap_or(0));
        self.was_cut_off = true;
    }

    /// The silent connection has timed out. If no server has answered meanwhile, that counts as a whole round would.
    pub fn on_timed_out(&mut self) {
        self.was_cut_off |= self.round.failed > 1 && self.round.unanswered == self.round.failed;
    }

    pub fn has_second_dial(&self) -> bool {
        !self.round.has_had_second_dial
    }

    /// True once for each address in a round, so that a client whose every frame is long still gets past a dead server.
    pub fn take_second_dial(&mut self) -> bool {
        !std::mem::replace(&mut self.round.has_had_second_dial, true)
    }

    /// The silence was not the server's fault, so it adds nothing to the next wait.
    pub fn on_heard(&mut self) {
        self.backoff = self.backoff_min;
    }

    /// Whether the same server is to be dialled again after this failure.
    pub fn retries(&self, error: &ConnectionError) -> bool {
        error.refused() == Some(Refused::Overloaded) && self.round.overloads < OVERLOAD_RETRIES
    }

    /// The dial's name has so many `addresses`. Returns the wait, or `None` if no address can ever work.
    pub fn on_dial_failed(&mut self, error: &ConnectionError, addresses: usize) -> Option<Micros> {
        if self.is_dial_outdated {
            return Some(0);
        }
        if self.retries(error) {
            self.round.overloads += 1;
            return Some(self.draw_wait());
        }
        let (round, count) = (&mut self.round, self.dials.len());
        round.addresses = round.addresses.max(addresses);
        (round.failed, round.overloads, round.has_had_second_dial) = (round.failed + 1, 0, false);
        round.unanswered += usize::from(is_unanswered(error));
        round.hopeless += usize::from(is_hopeless(error));
        if round.failed < count {
            return Some(0);
        }
        let round = std::mem::take(&mut self.round);
        (self.round.first, self.rounds_failed) = (round.first, self.rounds_failed + 1);
        self.was_cut_off |= round.unanswered == count;
        if round.hopeless < count {
            self.rounds_hopeless = 0;
            return Some(self.draw_wait());
        }
        // Each round takes a name's next address, and another port.
        self.rounds_hopeless += 1;
        let has_flows_left = self.takes_any && self.rounds_hopeless * count < HOPELESS_FLOWS;
        (self.rounds_hopeless < round.addresses || has_flows_left).then_some(0)
    }

    /// A client that comes out of a tunnel reaches whichever address it was just trying. Returns true if it should
    /// drop that one and begin again where it last was. The dials keep their longer limit, since a slow path looks the same.
    ///
    /// If that server has restarted meanwhile, the client's partners have gone on to the next, which is then its home too.
    pub fn begins_again(&mut self, reached: &Target, incarnation: Incarnation) -> bool {
        // A cluster's gateways name none, and share their rooms.
        if self.takes_any && incarnation == Incarnation::default() {
            return false;
        }
        let home = self.home().unwrap_or(0);
        let has_restarted = self.home.as_ref() == Some(reached) && incarnation.is_restart_of(self.incarnation);
        let next = (home + 1) % self.dials.len();
        if has_restarted && next != home && (self.was_cut_off || self.round.first == home) {
            (self.home, self.incarnation) = (Some(self.dials[next].target()), Incarnation::default());
            self.begin_at(next);
            return true;
        }
        let is_astray = self.was_cut_off && self.dials[home].target() != *reached;
        if is_astray {
            self.begin_at(home);
        }
        is_astray
    }
}

pub(super) fn is_unanswered(error: &ConnectionError) -> bool {
    matches!(
        error,
        ConnectionError::HandshakeTimedOut | ConnectionError::TimedOut | ConnectionError::Unreachable { .. }
    )
}

pub(super) fn is_hopeless(error: &ConnectionError) -> bool {
    match error {
        ConnectionError::Failed(error) | ConnectionError::PeerFailed(error) => error.code.tls_alert().is_some(),
        error => *error == ConnectionError::VersionMismatch,
    }
}
