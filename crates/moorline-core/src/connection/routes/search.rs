//! Leaving a route that has fallen silent, in either direction.
//!
//! The client asks the route in use and the others, and moves only if another answers and that one does not. A server
//! that has stalled so causes no move.

use super::asking::Other;
use super::{Found, Routes, STAGGER};
use crate::connection::path::covers;
use crate::connection::receive::{Arrival, has_frame};
use crate::connection::recovery::PROBE_INTERVAL_MAX;
use crate::connection::{Connection, Context};
use crate::wire::Frame;
use crate::{Instant, MILLISECOND, Micros, Outbox, Route, Via, micros};
use std::time::Duration;

const SILENCE_MIN: Micros = 10 * MILLISECOND;
/// What the server may take over a packet.
const TURNAROUND: Micros = 5 * MILLISECOND;
/// Two seconds of a match. Without such a flow a silence is usual, and no reason to use another radio yet.
const STEADY_FLOW: u8 = 40;
/// A route that is heard again after less than this had only paused, as Wi-Fi does for a scan.
const PAUSE_MAX: Micros = 400 * MILLISECOND;

/// Has a client leave a dead route quickly, as a match needs. See [`set_watch`](crate::Turn::set_watch).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Watch {
    /// How long the server may be unheard, or its ACK late, before the client asks: the tick period plus 15 ms. Less than
    /// 10 ms counts as 10 ms.
    pub silence: Duration,
    /// Whether to send a packet by the next network every 5 s. That costs battery, and saves a move the quarter of a
    /// second in which a cellular radio wakes.
    pub keeps_radio_awake: bool,
}

/// What has come by the route in use, while there is a watch.
#[derive(Default)]
pub(super) struct Hearing {
    heard_at: Instant,
    /// No silence counts from before this.
    settled_at: Instant,
    /// When an answer was due to the first packet that the last ACK has left open.
    ack_due: Option<Instant>,
    /// The packets that have come since the last search.
    unasked: u8,
    /// The route that was left last, and when that was heard.
    left: Option<(Route, Instant)>,
    /// What carries a route that has come back from a silence, and how long the next may so last.
    pause: Option<(Via, Micros)>,
}

impl Hearing {
    /// The server may validate the new route before it sends there, so that is given two round trips.
    pub fn on_move(&mut self, now: Instant, left: Route, rtt: Micros) {
        self.pause.take_if(|(via, _)| *via == left.via());
        (self.left, self.heard_at) = (Some((left, self.heard_at)), now);
        self.settled_at = now + 2 * rtt.min(STAGGER);
    }
}

pub(super) struct Search {
    /// Since when something has been missing.
    since: Instant,
    began: Instant,
    /// Since when an ACK has been missing. Recovery forgets that at the ACK of a challenge, which went another way.
    unacknowledged_since: Instant,
    /// The route in use has had its chance by then.
    pub may_move_at: Instant,
    /// When the next network is challenged, and when all routes are probed.
    challenge_at: Instant,
    probe_at: Instant,
    /// How many answers to those have been followed by a challenge, and when the next may be.
    followed_up: u32,
    follow_up_at: Instant,
}

impl Search {
    /// Returns the number of the next challenge, if one may leave now. They back off, since each can cost an ID.
    pub fn follow_up(&mut self, now: Instant) -> Option<u32> {
        let number = Some(self.followed_up).filter(|_| self.follow_up_at <= now)?;
        (self.followed_up, self.follow_up_at) = (number + 1, now + (STAGGER << number.min(4)) / 2);
        Some(number)
    }
}

impl Routes {
    pub(super) fn hurry(&mut self, now: Instant) {
        self.hurried_at = now;
        self.search.iter_mut().for_each(|search| (search.probe_at, search.follow_up_at) = (now, now));
    }

    /// The best route by UDP on another network. Of two IP versions it is one that has answered.
    pub(super) fn next_network(&self, in_use: Route) -> Option<usize> {
        let others = || self.others.iter();
        let first = others().position(|other| !other.route.is_tcp() && other.route.network() != in_use.network())?;
        others()
            .position(|other| other.route.via() == self.others[first].route.via() && other.answers > 0)
            .or(Some(first))
    }
}

impl Connection {
    pub fn set_watch(&mut self, now: Instant, watch: Option<Watch>) {
        if let Some(routes) = self.routes_mut().filter(|routes| routes.watch != watch) {
            (routes.watch, routes.hearing.settled_at) = (watch, routes.hearing.settled_at.max(now));
        }
    }

    /// The network may be back, so no route waits for its backoff, nor for TCP's.
    pub(in crate::connection) fn hurry_routes(&mut self, now: Instant) {
        self.routes_mut().into_iter().for_each(|routes| routes.hurry(now));
    }

    /// A client has opened a packet, after a gap of so many.
    #[inline(never)]
    pub(in crate::connection) fn on_heard_by(
        &mut self,
        cx: &Context,
        arrival: Arrival<'_>,
        missing: u64,
        frames: &[u8],
    ) {
        let (now, route) = (cx.now, *arrival.route);
        if !self.established {
            self.on_dial_answered(cx, route);
            self.note_gap_in_handshake(missing);
        }
        if now - cx.resumed_at >= STAGGER {
            self.note_in_touch(now);
        }
        if self.routes().is_none_or(|routes| routes.watch.is_none() && routes.others.is_empty()) {
            return;
        }
        let is_in_use = self.cold.path.is_on(route) || covers(route, self.cold.path.route);
        let Some(Routes { hearing, search, width, watch, .. }) = self.routes_mut() else { return };
        if is_in_use {
            let is_response = || has_frame(frames, |frame| matches!(frame, Frame::PathResponse(_)));
            width.on_heard(now, arrival.size, missing, is_response);
        }
        if watch.is_none() {
            return;
        }
        if is_in_use {
            // A lone ACK between two ticks must not put off the question after the second.
            if search.is_some() || has_frame(frames, |frame| !matches!(frame, Frame::Ack(_))) {
                (hearing.heard_at, hearing.unasked) = (now, hearing.unasked.saturating_add(1));
            }
        } else if let Some((left, heard_at)) = hearing.left.take_if(|(left, _)| covers(*left, route))
            && now - heard_at < PAUSE_MAX
        {
            hearing.pause.get_or_insert((left.via(), (now - heard_at) * 5 / 4));
        }
    }

    /// A client has had an ACK with news, up to a packet that it `sent` then. Only those by the route in use are ever in flight.
    #[inline(never)]
    pub(in crate::connection) fn on_server_acknowledged(&mut self, cx: &mut Context, sent: Option<Instant>) {
        self.note_in_touch(sent.unwrap_or_default());
        if self.routes().is_some_and(|routes| sent.is_some() || routes.hearing.ack_due.is_none()) {
            self.note_ack_due(cx.now);
        }
        if self.cold.path.former_socket.is_none() && !self.cold.path.route.has_via() {
            cx.acknowledged_at = cx.now;
        }
        let is_news = sent.is_some() && self.routes().is_some_and(|routes| routes.search.is_some());
        if is_news && let Some(search) = self.routes_mut().and_then(|routes| routes.search.as_mut()) {
            search.unacknowledged_since = Instant::NEVER;
        }
    }

    /// Recovery counts only from the next packet after an ACK, which in a match is a tick later.
    fn note_ack_due(&mut self, now: Instant) {
        let (sent, has_watch) = (&self.space.sent, self.routes().is_some_and(|routes| routes.watch.is_some()));
        let first = has_watch.then(|| sent.iter().find(|packet| Some(packet.number) > sent.largest_acked())).flatten();
        let due = first.map(|packet| now.max(packet.time + self.recovery.rtt.smoothed()));
        self.routes_mut().into_iter().for_each(|routes| routes.hearing.ack_due = due);
    }

    fn ack_missing_since(&self, routes: &Routes) -> Instant {
        let remembered = routes.search.as_ref().map_or(Instant::NEVER, |search| search.unacknowledged_since);
        self.unacknowledged_since().min(remembered).min(routes.width.failed_at.unwrap_or(Instant::NEVER))
    }

    /// Since when something has been missing on the route in use.
    fn missing_since(&self, routes: &Routes) -> Instant {
        let unacknowledged = self.ack_missing_since(routes);
        let ack_due = routes.hearing.ack_due.unwrap_or(Instant::NEVER);
        routes.unlisted_since.unwrap_or_else(|| match routes.watch {
            Some(_) => routes.hearing.heard_at.min(ack_due).min(unacknowledged + self.recovery.rtt.smoothed()),
            None => unacknowledged,
        })
    }

    /// A lossy path has a short PTO, since its ACKs are not thinned, and two of those in a row prove little. One very late
    /// ACK makes a long one, which must not put a search off for many seconds.
    pub(super) fn ack_patience(&self) -> Micros {
        self.recovery.pto().clamp(STAGGER, PROBE_INTERVAL_MAX.max(2 * self.recovery.rtt.min()))
    }

    /// From when on what is missing calls for a search. A watch can only make that sooner.
    fn overdue_at(&self, routes: &Routes) -> Instant {
        let after = |since: Instant, patience| since.max(routes.hearing.settled_at) + patience;
        let watched = routes.watch.map(|it| after(self.missing_since(routes), micros(it.silence).max(SILENCE_MIN)));
        let unwatched = after(self.ack_missing_since(routes), self.ack_patience());
        routes.unlisted_since.unwrap_or(unwatched.min(watched.unwrap_or(Instant::NEVER)))
    }

    pub(super) fn search_deadline(&self, routes: &Routes) -> Instant {
        let since = self.missing_since(routes);
        match &routes.search {
            Some(search) if since > search.since => Instant::default(),
            Some(search) => search.challenge_at.min(search.probe_at),
            None => self.overdue_at(routes),
        }
    }

    pub(super) fn search(&mut self, cx: &mut Context, routes: &mut Routes, out: &mut Outbox) {
        let (now, next) = (cx.now, routes.next_network(self.cold.path.route));
        // A route that works only downwards is heard whenever a challenge has gone by another.
        let (since, is_overdue) = (self.missing_since(routes), self.overdue_at(routes) <= now);
        if routes.search.take_if(|search| since > search.since && !is_overdue).is_some() {
            self.stop_asking(cx, routes, false);
        }
        if routes.search.is_none() && is_overdue {
            routes.search = Some(self.begin_search(now, routes));
        }
        let Some(search) = &mut routes.search else { return };
        search.since = since;
        if search.probe_at <= now {
            search.probe_at = now + ((now - search.began) / 4).clamp(STAGGER, PROBE_INTERVAL_MAX);
            routes.others.iter_mut().for_each(|other| self.probe_route(cx, other, out));
            self.owes_ping |= self.space.sent.is_empty();
        }
        if search.challenge_at <= now {
            search.challenge_at = Instant::NEVER;
            if search.began < now {
                self.retransmission().probe_within_window(now, 1);
            }
            // The last IDs are for routes that are known to work.
            let has_spare = self.cold.ids.peer.unused() > 1 && self.path_view().has_id_to_spend();
            let next = next.filter(|&next| routes.others[next].id.is_some() || has_spare);
            next.into_iter().for_each(|next| self.challenge_route(cx, routes, next, false));
        }
    }

    fn begin_search(&mut self, now: Instant, routes: &mut Routes) -> Search {
        let since = self.missing_since(routes);
        // That packet asks for its ACK at once.
        self.retransmission().probe_within_window(now, 1);
        let answer_due = match routes.watch {
            _ if routes.unlisted_since.is_some() => now,
            Some(_) => now + self.recovery.rtt.pto().min(self.ack_patience()) + TURNAROUND,
            None => now + self.ack_patience(),
        };
        let had_flow = std::mem::take(&mut routes.hearing.unasked) >= STEADY_FLOW && routes.watch.is_some();
        let pause =
            routes.hearing.pause.filter(|(via, _)| *via == self.cold.path.route.via()).map_or(0, |(_, pause)| pause);
        Search {
            since,
            began: now,
            unacknowledged_since: self.unacknowledged_since().min(now),
            may_move_at: answer_due.max(since + pause),
            challenge_at: if had_flow { now } else { answer_due },
            probe_at: answer_due.max(now + STAGGER),
            followed_up: 0,
            follow_up_at: answer_due.max(now + STAGGER),
        }
    }

    /// The last route is the same one from a new port, for a flow that a NAT or a firewall has given up. It is probed
    /// together with the route in use, and judged at the next call in the silence that has lasted `since` then.
    pub(in crate::connection) fn try_new_port(&mut self, cx: &mut Context, since: Instant, out: &mut Outbox) {
        let in_use = self.cold.path.route;
        if !cx.route_kinds.new_port || in_use.is_tcp() {
            return;
        }
        self.with_routes(|connection, routes| match routes.new_port.take() {
            Some(other) if other.answers > 0 && other.probed_at >= since => {
                if !in_use.has_via() {
                    cx.wants_new_socket = true;
                } else if connection.cold.ids.peer.unused() > 1 {
                    connection.move_to_route(
                        cx,
                        routes,
                        Found { route: other.route, rtt: STAGGER, move_at: cx.now, is_return: false },
                    );
                }
            }
            _ => {
                // Connections that ask at about the same time share a socket.
                let port = Via::PORTS - 1 - (cx.now.0 / STAGGER) as u32 % (Via::PORTS / 2);
                let other = routes.new_port.insert(Box::new(Other::new(in_use.by(Via { port, ..in_use.via() }))));
                connection.probe_route(cx, other, out);
            }
        });
    }
}
