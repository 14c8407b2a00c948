//! When a client's worker dials a ferry, what waits meanwhile, and when it hangs up. [`Tunnels`] makes the calls.

use crate::connection::{Connection, Key};
use crate::{Dial, Instant, MILLISECOND, Micros, Route, SECOND};
use rand::Rng;
use std::collections::{BTreeMap, HashMap};

/// The most that waits for one tunnel. Any more is lost, as in a router's queue.
const UNSENT_MAX: usize = 64 << 10;
/// The longest wait before a tunnel is dialled again. It doubles with each that brings nothing, up to 3.2 s.
const REDIAL_WAIT: Micros = 100 * MILLISECOND;
const DOUBLINGS_MAX: u32 = 5;
/// TCP would take minutes to give up a dead ferry. This is time for several of its repeats, well within an idle timeout.
const PATIENCE: Micros = 5 * SECOND;
/// How often the carrier looks at who uses its tunnels. An idle phone is not woken for that.
const REVIEW: Micros = SECOND;

/// Names one TCP connection to a ferry. None is used twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TunnelId(pub usize);

/// What has happened to a tunnel.
#[derive(Debug)]
pub enum TunnelEvent {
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

#[derive(Clone, Copy, PartialEq)]
enum Tunnel {
    Due(Instant),
    Dialling(TunnelId),
    Open(TunnelId),
}

/// A route by TCP. It has one connection, so that none waits behind another's lost segment or depends on its trust (P4).
struct Crossing {
    /// The route names only its slot, which the next dial may get.
    user: Option<Key>,
    tunnel: Tunnel,
    /// For the tunnel to open.
    waiting: Vec<Vec<u8>>,
    /// Tunnels that have ended since the server was heard.
    failures: u32,
    /// Since when the ferry or the server has owed an answer.
    unanswered_since: Instant,
    sent_at: Instant,
    is_last_word_ours: bool,
}

/// What a route's connection must be told.
pub(crate) enum Notice {
    /// The server sees another address now, and learns it only from a packet.
    Reopened,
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
    pub fn send(&mut self, now: Instant, route: Route, user: Option<Key>, datagram: &[u8]) {
        if user.is_some() && self.crossings.get(&route).is_some_and(|crossing| crossing.user != user) {
            self.forget(route);
        }
        let crossing = self.crossings.entry(route).or_insert_with(|| {
            self.next_dial = now;
            let (tunnel, unanswered_since) = (Tunnel::Due(now), Instant::NEVER);
            Crossing {
                user,
                tunnel,
                waiting: Vec::new(),
                failures: 0,
                unanswered_since,
                sent_at: now,
                is_last_word_ours: true,
            }
        });
        (crossing.sent_at, crossing.is_last_word_ours) = (now, true);
        self.is_settled = false;
        match crossing.tunnel {
            _ if datagram.len() > super::DATAGRAM_SIZE_MAX => {}
            Tunnel::Open(tunnel) if self.tunnels.unsent(tunnel) < UNSENT_MAX => {
                self.tunnels.send(tunnel, datagram.into())
            }
            Tunnel::Open(_) => {}
            _ if crossing.waiting.iter().map(Vec::len).sum::<usize>() < UNSENT_MAX => {
                crossing.waiting.push(datagram.into())
            }
            _ => {}
        }
    }

    /// Follows a run of sends.
    pub fn flush(&mut self) {
        self.tunnels.flush();
    }

    /// Dials and hangs up what is due. `user` gives a route's connection, while that is open.
    pub fn serve<'a>(&mut self, now: Instant, user: impl Fn(Route) -> Option<&'a Connection>, rng: &mut impl Rng) {
        if now - self.reviewed_at >= REVIEW {
            (self.reviewed_at, self.is_settled) = (now, true);
            self.routes_where(|_| true).into_iter().for_each(|route| self.review(now, route, user(route), rng));
        }
        if self.next_dial <= now {
            let due = |it: &Crossing| if let Tunnel::Due(due) = it.tunnel { due } else { Instant::NEVER };
            self.routes_where(|it| due(it) <= now).into_iter().for_each(|route| self.dial(now, route, user(route)));
            self.next_dial = self.crossings.values().map(due).min().unwrap_or(Instant::NEVER);
        }
        self.flush();
    }

    /// In order, so that a seed always plays alike.
    fn routes_where(&self, holds: impl Fn(&Crossing) -> bool) -> Vec<Route> {
        let mut routes = Vec::from_iter(self.crossings.iter().filter(|it| holds(it.1)).map(|it| *it.0));
        routes.sort_unstable_by_key(|route| (route.remote, route.local));
        routes
    }

    fn dial(&mut self, now: Instant, route: Route, user: Option<&Connection>) {
        let crossing = self.crossings.get_mut(&route).expect("it is due");
        let user = user.filter(|user| user.route() == route || !crossing.waiting.is_empty());
        let Some(server) = user.and_then(Connection::ferry_dial) else { return self.forget(route) };
        self.last_tunnel.0 += 1;
        (crossing.tunnel, crossing.unanswered_since) = (Tunnel::Dialling(self.last_tunnel), now);
        self.routes.insert(self.last_tunnel, route);
        self.tunnels.dial(self.last_tunnel, route, server);
        self.is_settled = false;
    }

    /// Takes one event, and returns whether there was one.
    pub fn poll(&mut self, now: Instant, rng: &mut impl Rng) -> bool {
        let Some((tunnel, event)) = self.tunnels.poll() else { return false };
        let Some(&route) = self.routes.get(&tunnel) else { return true };
        let crossing = self.crossings.get_mut(&route).expect("a tunnel ends with its crossing");
        match event {
            TunnelEvent::Opened => {
                (crossing.tunnel, crossing.unanswered_since) = (Tunnel::Open(tunnel), Instant::NEVER);
                std::mem::take(&mut crossing.waiting).into_iter().for_each(|it| self.tunnels.send(tunnel, it));
                if crossing.failures > 0 {
                    self.notices.push((route, Notice::Reopened));
                }
            }
            TunnelEvent::Datagram(datagram) => {
                (crossing.failures, crossing.unanswered_since, crossing.is_last_word_ours) = (0, Instant::NEVER, false);
                // It may be a reset.
                self.is_settled = false;
                self.received.push((route, datagram));
            }
            TunnelEvent::Ended(reason) => self.end(now, route, reason, rng),
        }
        true
    }

    fn end(&mut self, now: Instant, route: Route, reason: String, rng: &mut impl Rng) {
        tracing::debug!(remote = %route.remote, reason, "a tunnel has ended");
        self.hang_up(route);
        let crossing = self.crossings.get_mut(&route).expect("it had a tunnel");
        // One quick failure says little: a balancer may have given the flow to another machine in mid-handshake.
        let has_tried = crossing.failures > 0 || now - crossing.unanswered_since >= PATIENCE;
        if has_tried && matches!(crossing.tunnel, Tunnel::Dialling(_)) {
            crossing.waiting.clear();
            self.notices.push((route, Notice::Unreachable(reason)));
        }
        let longest = REDIAL_WAIT << crossing.failures.min(DOUBLINGS_MAX);
        let due = now + rng.random_range(longest / 10..=longest);
        (crossing.tunnel, crossing.unanswered_since) = (Tunnel::Due(due), Instant::NEVER);
        crossing.failures += 1;
        self.next_dial = self.next_dial.min(due);
    }

    fn hang_up(&mut self, route: Route) {
        if let Tunnel::Dialling(tunnel) | Tunnel::Open(tunnel) = self.crossings[&route].tunnel {
            self.routes.remove(&tunnel);
            self.tunnels.hang_up(tunnel);
        }
    }

    fn forget(&mut self, route: Route) {
        self.hang_up(route);
        self.crossings.remove(&route);
    }

    /// The default network's tunnels were on the old one, and what waited for them may not leave by the new (RFC 9000 9.5).
    pub fn on_network_changed(&mut self, now: Instant) {
        for route in self.routes_where(|_| true).into_iter().filter(|route| route.network().is_none()) {
            self.hang_up(route);
            let crossing = self.crossings.get_mut(&route).expect("it is listed");
            (crossing.tunnel, crossing.unanswered_since) = (Tunnel::Due(now), Instant::NEVER);
            (crossing.waiting, crossing.failures, self.next_dial) = (Vec::new(), 1, now);
        }
    }

    /// Hangs up a tunnel that is unused or dead.
    fn review(&mut self, now: Instant, route: Route, user: Option<&Connection>, rng: &mut impl Rng) {
        let crossing = self.crossings.get_mut(&route).expect("it is listed");
        let rider = user.filter(|user| user.route() == route);
        // By a route that is not in use, a connection sends only questions.
        let is_owed =
            rider.map_or(user.is_some() && crossing.is_last_word_ours, |it| it.stats(now).bytes_in_flight > 0);
        if let Tunnel::Open(_) = crossing.tunnel {
            crossing.unanswered_since = if is_owed { crossing.unanswered_since.min(now) } else { Instant::NEVER };
        }
        let is_open = matches!(crossing.tunnel, Tunnel::Open(_));
        // To give up a tunnel that is not in use loses nothing.
        let patience = if is_open && rider.is_none() { REVIEW } else { PATIENCE } << crossing.failures.min(1);
        self.is_settled &= rider.is_some() && crossing.unanswered_since == Instant::NEVER;
        if rider.is_none() && now - crossing.sent_at > if is_owed { PATIENCE } else { REVIEW } {
            self.forget(route);
        } else if now - crossing.unanswered_since >= patience {
            self.end(now, route, "the ferry does not answer".into(), rng);
        }
    }

    pub fn deadline(&self) -> Instant {
        if self.is_settled { self.next_dial } else { self.next_dial.min(self.reviewed_at + REVIEW) }
    }
}
