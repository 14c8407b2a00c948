//! A dial's race (RFC 8305). One ClientHello goes by each route of a network in turn, and the first answer decides.
//!
//! The next network gets a ClientHello of its own, since a shared one would link the two (RFC 9000 9.5).

use super::{Routes, STAGGER, TUNNEL_WAIT};
use crate::connection::path::covers;
use crate::connection::{Connection, Context};
use crate::wire::Level;
use crate::{ConnectionError, Instant, Micros, Network, Route, SECOND, micros};

/// A handshake that has been answered is given up after this long with nothing more, or after three round trips.
const STALL: Micros = SECOND;
/// That and the wait for a network's last route double with each round, so that a slow path gets through in the end.
const DOUBLINGS_MAX: u32 = 3;

/// How long a dial keeps to its first port. A busy server takes an Initial from the next for one more handshake.
const PORT_PATIENCE: Micros = 2500 * crate::MILLISECOND;
/// A route is tried, and then its tunnel connects and opens.
const STEPS_MAX: u8 = 3;

struct Entrant {
    route: Route,
    /// Why the system or the ferry refused its last try.
    refusal: Option<String>,
    /// When its tunnel should bring an answer, going by its progress.
    answer_due: Instant,
    /// When its kind last failed just after a handshake. It would win again, so it waits as another network does.
    lost_at: Option<Instant>,
    steps: u8,
}

#[derive(Default)]
pub(super) struct Race {
    pub winners: Vec<Route>,
    /// The UDP routes are tried from this port too, after all the others.
    spare_port: Option<u32>,
    /// From when on. The first try sets it.
    spare_at: Option<Instant>,
    entrants: Vec<Entrant>,
    /// The one that was tried last, or that has answered, and when.
    at: usize,
    tried_at: Instant,
    doublings: u32,
    is_decided: bool,
    /// Some of the server's answer has been lost.
    has_gap: bool,
    /// The most that the answer can have taken.
    rtt: Micros,
    has_outlived_absence: bool,
    /// When the first route was tried, and this end's longest absence since.
    began: Option<Instant>,
    longest_absence: Micros,
    /// How many absences of this end's have held the dial up, and when the last of them ended.
    hold_ups: u64,
    held_up_until: Instant,
}

impl Race {
    pub fn new(spare_port: Option<u32>) -> Box<Self> {
        Box::new(Self { spare_port, ..Self::default() })
    }

    fn is_spare(&self, entrant: &Entrant) -> bool {
        !entrant.route.is_tcp() && Some(entrant.route.via().port) == self.spare_port
    }

    /// Until it is time for the spare port, the other routes get another round. One alone repeats its Initial anyway.
    fn next(&self, now: Instant) -> usize {
        let next = (self.at + 1) % self.entrants.len();
        if next > 1 && self.is_spare(&self.entrants[next]) && Some(now) < self.spare_at { 0 } else { next }
    }

    fn position(&self, route: Route) -> Option<usize> {
        self.entrants.iter().position(|entrant| covers(entrant.route, route))
    }

    /// The dial has got further. Returns for how long that may have waited for this end, counting each absence once.
    fn note_step(&mut self, cx: &Context) -> Micros {
        let (absence, is_new) = (cx.was_late.end - cx.was_late.start, cx.was_late.end > self.held_up_until);
        if !(is_new && absence >= STAGGER && cx.has_just_resumed()) {
            return 0;
        }
        (self.hold_ups, self.held_up_until) = (self.hold_ups + 1, cx.was_late.end);
        absence
    }

    fn wait(&self) -> Micros {
        let latest = &self.entrants[self.at];
        let shares_network = |other: &Entrant| {
            (other.route.network(), other.lost_at) == (latest.route.network(), latest.lost_at)
                && self.is_spare(other) == self.is_spare(latest)
        };
        if self.entrants.get(self.at + 1).is_some_and(shares_network) {
            if latest.refusal.is_some() { 0 } else { STAGGER }
        } else if self.entrants.iter().any(|it| shares_network(it) && it.refusal.is_none()) {
            // The next network's ClientHello would make an answer by this one worthless.
            let hopes = self.entrants.iter().filter(|it| shares_network(it) && it.refusal.is_none());
            hopes.map(|it| it.answer_due - self.tried_at).fold(TUNNEL_WAIT << self.doublings, Micros::max)
        } else {
            0
        }
    }
}

/// All but the port.
fn kind(route: &Route) -> impl PartialEq + use<> {
    (route.remote, route.network(), route.is_tcp())
}

impl Connection {
    /// An undecided race starts again if its routes have changed.
    pub(super) fn list_entrants(&mut self, cx: &mut Context, routes: &mut Routes, networks: &[Network]) {
        let Some(race) = &mut routes.race else { return };
        let mut listed = Vec::new();
        for &network in networks {
            // In pairs, so that TCP does not wait for a long list of addresses.
            let (first, pairs) = (listed.len(), routes.addresses.chunks(2));
            listed.extend(pairs.flat_map(|pair| self.routes_on(cx, network, routes.port, pair)));
            listed[first..].sort_by_key(|route| race.winners.iter().all(|winner| kind(winner) != kind(route)));
        }
        let lost_at = |route| cx.host.route_cache().lost_at(cx.now, route);
        listed.sort_by_cached_key(|&route| lost_at(route));
        race.spare_port.take_if(|port| *port == routes.port);
        if let Some(port) = race.spare_port {
            let udp = listed.iter().filter(|route| !route.is_tcp());
            listed.extend(Vec::from_iter(udp.map(|route| route.by(crate::Via { port, ..route.via() }))));
        }
        if !listed.iter().eq(race.entrants.iter().map(|entrant| &entrant.route)) {
            race.entrants = listed
                .into_iter()
                .map(|route| Entrant {
                    route,
                    refusal: None,
                    answer_due: Instant::default(),
                    lost_at: lost_at(route),
                    steps: 0,
                })
                .collect();
            match race.is_decided {
                _ if race.entrants.is_empty() => {}
                true => race.at = race.position(self.cold.path.route).unwrap_or(race.entrants.len() - 1),
                false => self.try_entrant(cx, race, 0),
            }
        }
    }

    pub(super) fn race_deadline(&self, race: &Race) -> Instant {
        // A flow that has been answered has not gone astray.
        let mut choices = race.entrants.iter().filter(|it| !race.is_decided || !race.is_spare(it));
        let has_choice = choices.any(|it| kind(&it.route) != kind(&self.cold.path.route))
            || !race.is_decided && race.entrants.len() > 1;
        let is_spare_next = race.entrants.get(1).is_some_and(|second| race.is_spare(second));
        match &self.cold.handshake {
            Some(handshake) if has_choice && !self.established && !handshake.tls.is_at_pool() => {
                match race.is_decided {
                    true => self.stalled_since(race) + (STALL << race.doublings).max(3 * race.rtt),
                    false if is_spare_next => (race.tried_at + race.wait()).max(race.spare_at.unwrap_or_default()),
                    false => race.tried_at + race.wait(),
                }
            }
            _ => Instant::NEVER,
        }
    }

    /// A server whose hook is slow acknowledges each probe, and loses nothing. It would be as slow by any other route.
    fn stalled_since(&self, race: &Race) -> Instant {
        let is_at_work = !race.has_gap && self.space(Level::Handshake).is_none();
        let owed_since = if is_at_work { self.unacknowledged_since() } else { Instant::default() };
        self.last_heard().max(race.tried_at).max(owed_since)
    }

    pub(super) fn note_gap_in_handshake(&mut self, missing: u64) {
        self.routes_mut().into_iter().flat_map(|routes| &mut routes.race).for_each(|race| race.has_gap |= missing > 0);
    }

    pub(super) fn try_next_entrant(&mut self, cx: &mut Context, race: &mut Race) {
        let next = race.next(cx.now);
        race.doublings = (race.doublings + u32::from(next == 0)).min(DOUBLINGS_MAX);
        self.try_entrant(cx, race, next);
    }

    fn try_entrant(&mut self, cx: &mut Context, race: &mut Race, at: usize) {
        let start = self.cold.handshake.as_ref().map_or(cx.now, |handshake| handshake.start);
        (race.at, race.tried_at, race.entrants[at].refusal) = (at, cx.now.max(start), None);
        race.has_gap = false;
        if race.entrants[at].steps == 0 && !race.is_spare(&race.entrants[at]) {
            self.on_entrant_step(cx, race, at);
        }
        race.began.get_or_insert(race.tried_at);
        race.spare_at.get_or_insert(race.tried_at + PORT_PATIENCE);
        let left = std::mem::replace(&mut self.cold.path.route, race.entrants[at].route);
        self.cold.path.former_socket = None;
        if std::mem::take(&mut race.is_decided) || left.network() != self.cold.path.route.network() {
            self.dial_again(cx);
        } else {
            self.retransmission().abandon_in_flight(cx.now, Level::Initial);
        }
    }

    /// No server has been asked by this route yet, so the handshake's time does not run while that waits for this end.
    fn on_entrant_step(&mut self, cx: &Context, race: &mut Race, at: usize) {
        if let Some(handshake) = self.cold.handshake.as_mut().filter(|_| race.entrants[at].steps < STEPS_MAX) {
            race.entrants[at].steps += 1;
            // A dial that began after the absence has lost no time in it.
            handshake.deadline = handshake.deadline + race.note_step(cx).min(cx.now - handshake.start);
        }
    }

    /// Whether nothing at all has come from the server.
    pub fn is_dial_unanswered(&self) -> bool {
        self.cold.handshake.as_ref().is_some_and(|handshake| handshake.ids.is_unanswered())
    }

    /// How often the dial's next step has waited for the end of a long frame or a suspend.
    pub fn dial_hold_ups(&self) -> u64 {
        self.routes().and_then(|routes| routes.race.as_ref()).map_or(0, |race| race.hold_ups)
    }

    /// Returns this end's longest absence in the dial. Its worker knows only the last, so each timer has that noted.
    /// The first that takes half of the dial's time, and ends within it, leaves it at least the other half.
    #[cold]
    pub fn note_absence_in_dial(&mut self, cx: &Context) -> Micros {
        let Some(race) = self.routes_mut().and_then(|routes| routes.race.as_mut()) else { return 0 };
        let last = race.began.map_or(0, |began| cx.was_late.end - cx.was_late.start.max(began));
        let before = race.longest_absence;
        race.longest_absence = before.max(last);
        let half = micros(self.config.handshake_timeout) / 2;
        if before < half
            && last >= half
            && let Some(handshake) = self.cold.handshake.as_mut().filter(|it| it.deadline > cx.was_late.end)
        {
            handshake.deadline = handshake.deadline.max(cx.was_late.end + half);
        }
        before.max(last)
    }

    /// A dial's time is up. It begins anew, but only once, if this end was away for the second half of that time or more.
    /// Returns whether it has.
    pub(in crate::connection) fn redial_after_absence(&mut self, cx: &mut Context) -> bool {
        let timeout = micros(self.config.handshake_timeout);
        let Some(handshake) = self.cold.handshake.as_ref().filter(|_| !self.established) else { return false };
        let end = handshake.deadline.min(self.idle_deadline());
        let was_away = cx.resumed_at >= end && cx.was_late.start + (end - handshake.start) / 2 <= end;
        let race = self.routes_mut().and_then(|routes| routes.race.as_mut());
        let Some(race) = race.filter(|race| was_away && !race.has_outlived_absence) else { return false };
        (race.has_outlived_absence, race.is_decided, race.has_gap, race.tried_at) = (true, false, false, cx.now);
        self.cold.handshake.iter_mut().for_each(|handshake| handshake.deadline = cx.now + timeout);
        self.idle.on_received(cx.now);
        // The server has forgotten the handshake, and a Retry's token has expired.
        self.dial_again(cx);
        true
    }

    /// The server sees another address now, and would go on answering this handshake at the old one (RFC 9000 9).
    pub(super) fn dial_again_if_half_answered(&mut self, cx: &mut Context) {
        let is_waiting = !self.established && self.cold.handshake.as_ref().is_some_and(|it| !it.tls.is_at_pool());
        self.with_routes(|connection, routes| {
            if let Some(race) = routes.race.as_mut().filter(|race| is_waiting && race.is_decided) {
                (race.is_decided, race.has_gap, race.tried_at) = (false, false, cx.now);
                connection.dial_again(cx);
            }
        });
    }

    /// The server's Initial or Retry has come by this route.
    pub(in crate::connection) fn on_dial_answered(&mut self, cx: &Context, route: Route) {
        // Our own stall is no part of the round trip.
        let start = self.cold.handshake.as_ref().map_or(cx.now, |handshake| handshake.start).max(cx.resumed_at);
        let Some(race) = self.routes_mut().and_then(|routes| routes.race.as_mut()) else { return };
        race.note_step(cx);
        if race.is_decided {
            return;
        }
        (race.is_decided, race.tried_at, race.rtt) = (true, cx.now, cx.now - start);
        if let Some(at) = race.position(route).filter(|&at| at != race.at) {
            race.at = at;
            self.cold.path.route = race.entrants[at].route;
        }
    }

    pub fn on_entrant_progress(&mut self, cx: &Context, route: Route, answer_due: Instant) {
        self.with_routes(|connection, routes| {
            if let Some(race) = &mut routes.race
                && let Some(at) = race.position(route)
            {
                race.entrants[at].answer_due = answer_due + STAGGER;
                connection.on_entrant_step(cx, race, at);
            }
        });
    }

    /// The system or a ferry has refused an Initial. A dial whose routes are all refused fails at once, as TCP's would.
    pub fn on_initial_refused(&mut self, cx: &mut Context, route: Route, reason: String) {
        let race = self.routes_mut().and_then(|routes| routes.race.as_mut());
        let Some(race) = race.filter(|race| !race.is_decided) else { return };
        let Some(at) = race.position(route) else { return };
        race.entrants[at].refusal = Some(reason);
        // A ferry that has opened a tunnel for this dial is most likely being restarted.
        if race.entrants.iter().any(|it| it.steps == STEPS_MAX) {
            return;
        }
        let entrants = race.entrants.iter().filter(|it| !race.is_spare(it));
        if let Some(mut reasons) = entrants.map(|it| it.refusal.as_deref()).collect::<Option<Vec<_>>>() {
            reasons.dedup();
            let reason = reasons.join("; ");
            if !self.await_more_addresses(cx) {
                self.end_silently(cx, ConnectionError::Unreachable { reason });
            }
        }
    }
}
