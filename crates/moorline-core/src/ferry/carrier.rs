//! When a client's worker dials a ferry, what waits meanwhile, and when it hangs up. [`Tunnels`] makes the calls.

use super::crossing::{Crossing, PATIENCE, RETRY};
use crate::connection::Connection;
use crate::{Dial, Instant, Micros, Route, SECOND};
use rand::Rng;
use std::collections::{BTreeMap, HashMap};

/// How often the carrier looks at who uses its tunnels. An idle phone is not woken for that.
const REVIEW: Micros = SECOND;

/// Names one TCP connection to a ferry. None is used twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TunnelId(pub usize);

/// What has happened to a tunnel.
#[derive(Debug)]
pub enum TunnelEvent {
    /// TCP has connected, and the other handshakes follow. Until then another tunnel is dialled every second.
    Connected,
    /// The ferry has accepted it.
    Opened,
    /// The server has sent this.
    Datagram(Vec<u8>),
    /// It has ended or failed to open, for this reason.
    Ended(String),
}

/// One worker's TCP connections. No call blocks, and each event wakes the worker.
pub trait Tunnels: Send {
    /// Dials the ferry at the route's addresses and on its network, and trusts it as `server` does its gateway.
    fn dial(&mut self, tunnel: TunnelId, route: Route, server: &Dial);
    /// Queues a datagram on a tunnel that has opened.
    fn send(&mut self, tunnel: TunnelId, datagram: Vec<u8>);
    /// The bytes that are queued and that TCP has not taken.
    fn unsent(&self, tunnel: TunnelId) -> usize;
    /// Closes a tunnel. It is called for one that has ended too.
    fn hang_up(&mut self, tunnel: TunnelId);
    /// Follows each run of the calls above.
    fn flush(&mut self) {}
    /// The oldest event.
    fn poll(&mut self) -> Option<(TunnelId, TunnelEvent)>;
}

/// What a route's connection must be told.
pub(crate) enum Notice {
    /// A tunnel is on its way, and at this pace brings an answer by then.
    Progress(Instant),
    /// The server sees another address now, and learns it only from a packet. It has answered none of so many.
    Reopened(u32),
    Unreachable(String),
}

/// Sends a client's datagrams through ferries.
pub(crate) struct Carrier {
    tunnels: Box<dyn Tunnels>,
    crossings: HashMap<Route, Crossing>,
    routes: BTreeMap<TunnelId, Route>,
    last_tunnel: TunnelId,
    pub received: Vec<(Route, Vec<u8>)>,
    pub notices: Vec<(Route, Notice)>,
    next_dial: Instant,
    reviewed_at: Instant,
    /// Every tunnel was in use then and owed nothing, and none has carried anything since.
    is_settled: bool,
}

impl Carrier {
    pub fn new(tunnels: Box<dyn Tunnels>) -> Self {
        let (crossings, routes, last_tunnel, received, notices) = Default::default();
        let (next_dial, reviewed_at) = (Instant::NEVER, Instant::default());
        Self { tunnels, crossings, routes, last_tunnel, received, notices, next_dial, reviewed_at, is_settled: true }
    }

    /// `user` is the route's connection, unless that is gone.
    pub fn send(&mut self, now: Instant, route: Route, user: Option<&Connection>, datagram: &[u8]) {
        let key = user.map(|user| user.key);
        if key.is_some() && self.crossings.get(&route).is_some_and(|crossing| crossing.user != key) {
            self.forget(route);
        }
        let crossing = self.crossings.entry(route).or_insert_with(|| Crossing { user: key, ..Crossing::default() });
        if user.is_some_and(|user| user.hurried_at() >= crossing.sent_at || user.route() != route) {
            crossing.dial_at = now;
        }
        crossing.send(now, &mut *self.tunnels, datagram);
        (self.next_dial, self.is_settled) = (self.next_dial.min(crossing.dial_at), false);
    }

    /// Whether TCP has taken all that was sent by this route.
    pub fn is_flushed(&self, route: Route) -> bool {
        let is_empty = |it: &Crossing| it.open.map_or(it.waiting.is_empty(), |open| self.tunnels.unsent(open) == 0);
        self.crossings.get(&route).is_none_or(is_empty)
    }

    /// Follows a run of sends.
    pub fn flush(&mut self) {
        self.tunnels.flush();
    }

    /// Dials and hangs up what is due. `user` gives a route's connection, while that is open.
    pub fn serve<'a>(&mut self, now: Instant, user: impl Fn(Route) -> Option<&'a Connection>) {
        let is_review = now - self.reviewed_at >= REVIEW;
        if is_review {
            (self.reviewed_at, self.is_settled) = (now, true);
        }
        if is_review || self.next_dial <= now {
            let due = self.routes_where(|crossing| is_review || crossing.dial_at <= now);
            due.into_iter().for_each(|route| self.review(now, route, user(route)));
            self.next_dial = self.crossings.values().map(|it| it.dial_at).min().unwrap_or(Instant::NEVER);
        }
        self.flush();
    }

    /// In order, so that a seed always plays alike.
    fn routes_where(&self, holds: impl Fn(&Crossing) -> bool) -> Vec<Route> {
        let mut routes = Vec::from_iter(self.crossings.iter().filter(|it| holds(it.1)).map(|it| *it.0));
        routes.sort_unstable_by_key(|route| (route.remote, route.local));
        routes
    }

    fn review(&mut self, now: Instant, route: Route, user: Option<&Connection>) {
        let crossing = self.crossings.get_mut(&route).expect("it is listed");
        let rider = user.filter(|user| user.route() == route);
        // By a route that is not in use, a connection sends only questions. One in use may work only downwards.
        let owed_since = rider.map_or(user.and(crossing.asked_at), Connection::ack_owed_since);
        let is_unused = match owed_since {
            _ if !crossing.has_tunnel() && crossing.waiting.is_empty() => now >= crossing.rests_until,
            Some(_) => now - crossing.sent_at > PATIENCE,
            None => now - crossing.sent_at > REVIEW,
        };
        if rider.is_none() && is_unused {
            return self.forget(route);
        }
        let left = crossing.go_back(owed_since);
        self.notices.extend(left.map(|_| (route, Notice::Reopened(0))));
        let is_answered = crossing.open.is_some()
            && crossing.is_heard[0]
            && crossing.heard_at >= crossing.stepped_at
            && owed_since.is_none_or(|since| since > crossing.stepped_at);
        let mut needless = if is_answered { crossing.on_answered() } else { Vec::new() };
        needless.extend(left);
        crossing.dial_at = Instant::NEVER;
        if let Some((user, server)) = user.zip(user.and_then(Connection::ferry_dial)) {
            if dial_time(crossing, route, user, owed_since) <= now {
                self.last_tunnel.0 += 1;
                needless.extend(crossing.add_attempt(now, self.last_tunnel));
                self.routes.insert(self.last_tunnel, route);
                self.tunnels.dial(self.last_tunnel, route, server);
            }
            crossing.dial_at = dial_time(crossing, route, user, owed_since);
        }
        self.is_settled &= rider.is_some() && owed_since.is_none() && crossing.attempts.is_empty();
        self.hang_up(needless);
    }

    /// Takes one event, and returns whether there was one.
    pub fn poll(&mut self, now: Instant, rng: &mut impl Rng) -> bool {
        let Some((tunnel, event)) = self.tunnels.poll() else { return false };
        let Some(&route) = self.routes.get(&tunnel) else { return true };
        let crossing = self.crossings.get_mut(&route).expect("a tunnel ends with its crossing");
        // A datagram may be a reset.
        self.is_settled = false;
        if !matches!(event, TunnelEvent::Datagram(_)) || crossing.handshakes > 0 || !crossing.attempts.is_empty() {
            (crossing.dial_at, self.next_dial) = (now, now);
        }
        match event {
            TunnelEvent::Connected => {
                if let Some(attempt) = crossing.attempts.iter_mut().find(|it| it.tunnel == tunnel) {
                    // TLS, the WebSocket and the server's answer each take as long again.
                    let answer_due = now + 3 * (now - attempt.since);
                    (attempt.since, attempt.is_connected) = (now, true);
                    (crossing.stepped_at, crossing.handshakes) = (now, crossing.handshakes + 1);
                    self.notices.extend((crossing.failures == 0).then_some((route, Notice::Progress(answer_due))));
                    // A full backlog drops SYNs for a while, and would then let them all in.
                    let others = Vec::from_iter(crossing.attempts.extract_if(.., |it| !it.is_connected));
                    self.hang_up(others.iter().map(|it| it.tunnel));
                }
            }
            TunnelEvent::Opened => self.on_opened(now, route, tunnel),
            TunnelEvent::Datagram(datagram) => {
                (crossing.asked_at, crossing.heard_at) = (None, now);
                crossing.is_heard[usize::from(crossing.open != Some(tunnel))] = true;
                self.received.push((route, datagram));
            }
            TunnelEvent::Ended(_) if crossing.proved == Some(tunnel) && crossing.open != Some(tunnel) => {
                crossing.proved = None;
                self.hang_up([tunnel]);
            }
            TunnelEvent::Ended(reason) => {
                tracing::debug!(remote = %route.remote, reason, "a tunnel has ended");
                // One failure says little: a balancer may have given the flow to another machine in mid-handshake.
                if crossing.failures > 0 && crossing.open.is_none() {
                    crossing.waiting.clear();
                    self.notices.push((route, Notice::Unreachable(reason)));
                }
                crossing.on_ended(now, tunnel, rng);
                self.hang_up([tunnel]);
            }
        }
        true
    }

    fn on_opened(&mut self, now: Instant, route: Route, tunnel: TunnelId) {
        let crossing = self.crossings.get_mut(&route).expect("it has a tunnel");
        let Some(attempt) = crossing.attempts.iter().find(|it| it.tunnel == tunnel) else { return };
        if std::mem::replace(&mut crossing.has_opened, true) || crossing.failures > 0 {
            self.notices.push((route, Notice::Reopened(crossing.reopenings)));
            crossing.reopenings += 1;
        } else {
            self.notices.push((route, Notice::Progress(now + (now - attempt.since))));
        }
        let kept = [Some(tunnel), crossing.proved];
        let others = crossing.take_tunnels().into_iter().filter(move |&other| !kept.contains(&Some(other)));
        (crossing.open, crossing.stepped_at, crossing.is_heard) = (Some(tunnel), now, [false; 2]);
        std::mem::take(&mut crossing.waiting).iter().for_each(|it| crossing.send(now, &mut *self.tunnels, it));
        self.hang_up(others);
    }

    fn hang_up(&mut self, tunnels: impl IntoIterator<Item = TunnelId>) {
        for tunnel in tunnels {
            self.routes.remove(&tunnel);
            self.tunnels.hang_up(tunnel);
        }
    }

    fn forget(&mut self, route: Route) {
        let mut crossing = self.crossings.remove(&route).expect("it is listed");
        let former = crossing.proved.filter(|_| crossing.proved != crossing.open);
        self.hang_up(crossing.take_tunnels().into_iter().chain(former));
    }

    /// The default network's tunnels were on the old one, and what waited for them may not leave by the new (RFC 9000 9.5).
    pub fn on_network_changed(&mut self, now: Instant) {
        for route in self.routes_where(|_| true).into_iter().filter(|route| route.network().is_none()) {
            let Crossing { user, sent_at, .. } = self.crossings[&route];
            self.forget(route);
            self.crossings.insert(route, Crossing { user, sent_at, has_opened: true, ..Crossing::default() });
            self.next_dial = now;
        }
    }

    pub fn deadline(&self) -> Instant {
        if self.is_settled { self.next_dial } else { self.next_dial.min(self.reviewed_at + REVIEW) }
    }
}

fn dial_time(crossing: &Crossing, route: Route, user: &Connection, owed_since: Option<Instant>) -> Instant {
    let rider = Some(user).filter(|user| user.route() == route);
    let is_hurried = owed_since.is_some() && user.hurried_at() > crossing.stepped_at.max(crossing.heard_at);
    let (since, retry_at) = (owed_since.unwrap_or(Instant::NEVER), crossing.retry_at());
    crossing.rests_until.max(match rider {
        None if !crossing.has_tunnel() && crossing.waiting.is_empty() => Instant::NEVER,
        _ if !crossing.has_tunnel() => Instant::default(),
        // The connection has stopped asking.
        None if crossing.sent_at <= crossing.stepped_at => Instant::NEVER,
        _ if is_hurried && crossing.attempts.last().is_none_or(|it| !it.is_connected) => Instant::default(),
        _ if crossing.open.is_none() => retry_at,
        None if crossing.sent_at < since + RETRY => Instant::NEVER,
        None => retry_at,
        Some(rider) => retry_at.max(since + rider.tunnel_patience().map_or(PATIENCE, |it| it.max(RETRY))),
    })
}
