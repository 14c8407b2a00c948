//! When a client's worker dials a ferry, what waits meanwhile, and when it hangs up. [`Tunnels`] makes the calls.

use crate::{Dial, Instant, MILLISECOND, Micros, Route, SECOND};
use rand::Rng;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

/// UDP's head start, as between IP versions (RFC 8305 5).
const HEAD_START: Micros = 250 * MILLISECOND;
/// The most that waits for one tunnel. Any more is lost, as in a router's queue.
const UNSENT_MAX: usize = 64 << 10;
/// The longest wait before a tunnel is dialled again. It doubles with each that brings nothing, up to 3.2 s.
const REDIAL_WAIT: Micros = 100 * MILLISECOND;
const DOUBLINGS_MAX: u32 = 5;
/// TCP would take minutes to give up a dead ferry. This is time for several of its repeats, well within an idle timeout.
const PATIENCE: Micros = 5 * SECOND;
/// How long after a send the carrier looks at who uses its tunnels. An idle phone is not woken for that.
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
    /// Dials the ferry at the route's addresses, and trusts it as `server` does its gateway.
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

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// A dial's Initials go both ways, and the first answer decides.
    Racing,
    Tcp,
}

/// A route that is on TCP, or may soon be.
struct Crossing {
    server: Arc<Dial>,
    standing: Standing,
    /// Keeps its server in [`Carrier::servers`].
    listing: Option<Arc<Dial>>,
    tunnel: Tunnel,
    /// For the tunnel to open.
    waiting: Vec<Vec<u8>>,
    /// Tunnels that have ended since the server was heard.
    failures: u32,
    /// Since when the ferry or the server has owed an answer.
    unanswered_since: Instant,
    has_sent_since_review: bool,
}

#[derive(Clone, Default)]
struct Servers(Arc<Mutex<HashMap<SocketAddr, Weak<Dial>>>>);

impl Servers {
    fn lock(&self) -> MutexGuard<'_, HashMap<SocketAddr, Weak<Dial>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The server stays listed until all who have listed it drop what this returns.
    fn list(&self, server: &Arc<Dial>) -> Arc<Dial> {
        let mut servers = self.lock();
        let listing = servers.get(&server.route.remote).and_then(Weak::upgrade).unwrap_or_else(|| server.clone());
        servers.insert(server.route.remote, Arc::downgrade(&listing));
        listing
    }
}

/// What a route's connections must be told.
pub(crate) enum Notice {
    /// The server sees another address now, and learns it only from a packet.
    Reopened,
    Unreachable(String),
}

/// Sends a client's datagrams through ferries, where UDP does not get through.
pub struct Carrier {
    tunnels: Box<dyn Tunnels>,
    has_udp: bool,
    crossings: HashMap<Route, Crossing>,
    /// Routes that keep to UDP, even if another to their server is on TCP.
    udp_routes: HashSet<Route>,
    routes: BTreeMap<TunnelId, Route>,
    last_tunnel: TunnelId,
    /// The servers that any worker reaches by TCP, for a connection that changes its worker or its source address.
    servers: Servers,
    /// What the step at hand has sent, and whether UDP has refused it.
    outgoing: Vec<(Route, Vec<u8>, bool)>,
    pub(crate) received: VecDeque<(Route, Vec<u8>)>,
    pub(crate) notices: HashMap<Route, Notice>,
    next_dial: Instant,
    next_review: Instant,
}

impl Carrier {
    /// One for each of a client's workers. With `has_udp` a route goes by TCP only if its dial gets no answer by UDP.
    pub fn among(tunnels: Vec<Box<dyn Tunnels>>, has_udp: bool) -> impl Iterator<Item = Self> {
        let servers = Servers::default();
        tunnels.into_iter().map(move |tunnels| {
            let (crossings, udp_routes, routes, last_tunnel, outgoing, received, notices) = Default::default();
            let (servers, next_dial, next_review) = (servers.clone(), Instant::NEVER, Instant::NEVER);
            Self {
                tunnels,
                has_udp,
                crossings,
                udp_routes,
                routes,
                last_tunnel,
                servers,
                outgoing,
                received,
                notices,
                next_dial,
                next_review,
            }
        })
    }

    fn add(&mut self, route: Route, server: Arc<Dial>, standing: Standing) -> &mut Crossing {
        self.crossings.entry(route).or_insert_with(|| Crossing {
            listing: (standing == Standing::Tcp).then(|| self.servers.list(&server)),
            server,
            standing,
            tunnel: Tunnel::Due(Instant::NEVER),
            waiting: Vec::new(),
            failures: 0,
            unanswered_since: Instant::NEVER,
            has_sent_since_review: false,
        })
    }

    pub(crate) fn on_dial(&mut self, now: Instant, dial: Dial) {
        let (route, server) = (dial.route, Arc::new(dial));
        let standing = if self.has_udp { Standing::Racing } else { Standing::Tcp };
        self.add(route, server.clone(), standing).server = server.clone();
        self.next_review = self.next_review.min(now + REVIEW);
    }

    pub(crate) fn is_on_tcp(&self, route: Route) -> bool {
        !self.has_udp || self.crossings.get(&route).is_some_and(|it| it.standing == Standing::Tcp)
    }

    /// Takes a datagram of a route that is on TCP, or a copy of an Initial that UDP has had or has `refused`.
    pub(crate) fn send(&mut self, route: Route, datagram: &[u8], refused: bool) {
        if datagram.len() <= super::DATAGRAM_SIZE_MAX {
            self.outgoing.push((route, datagram.to_vec(), refused));
        }
    }

    /// Follows each step, once the carrier has heard of its dials.
    pub(crate) fn flush(&mut self, now: Instant) {
        for (route, datagram, refused) in std::mem::take(&mut self.outgoing) {
            if !self.has_udp {
                self.follow(now, route);
            }
            let Some(crossing) = self.crossings.get_mut(&route) else { continue };
            if refused {
                crossing.standing = Standing::Tcp;
            }
            crossing.has_sent_since_review = true;
            self.next_review = self.next_review.min(now + REVIEW);
            if let (Tunnel::Due(due), 0) = (&mut crossing.tunnel, crossing.failures) {
                *due = (now + if crossing.standing == Standing::Racing { HEAD_START } else { 0 }).min(*due);
                self.next_dial = self.next_dial.min(*due);
            }
            match crossing.tunnel {
                Tunnel::Open(tunnel) if self.tunnels.unsent(tunnel) < UNSENT_MAX => self.tunnels.send(tunnel, datagram),
                Tunnel::Open(_) => {}
                _ if crossing.waiting.iter().map(Vec::len).sum::<usize>() < UNSENT_MAX => {
                    crossing.waiting.push(datagram)
                }
                _ => {}
            }
        }
        self.dial_due(now);
        self.tunnels.flush();
    }

    /// [`Self::is_on_tcp`], for a connection that may have just moved to this route. It then goes by TCP if another route to
    /// its server does. An address that nobody has dialled, such as a preferred one, has no ferry.
    pub(crate) fn follow(&mut self, now: Instant, route: Route) -> bool {
        if !self.crossings.contains_key(&route) && !self.udp_routes.contains(&route) {
            let server = self.servers.lock().get(&route.remote).and_then(Weak::upgrade);
            match server {
                Some(server) => _ = self.add(route, server, Standing::Tcp),
                None => self.udp_routes.extend(self.has_udp.then_some(route)),
            }
            self.next_review = self.next_review.min(now + REVIEW);
        }
        self.is_on_tcp(route)
    }

    /// The Initials whose head start is over. UDP is to have them again, so that one lost packet does not choose TCP.
    pub(crate) fn overdue_initials(&self, now: Instant) -> impl Iterator<Item = (Route, &[u8])> {
        let due = self.due(now).into_iter().map(|route| (route, &self.crossings[&route]));
        due.filter(|(_, it)| it.standing == Standing::Racing && it.failures == 0)
            .flat_map(|(route, it)| it.waiting.iter().map(move |datagram| (route, &datagram[..])))
    }

    fn due(&self, now: Instant) -> Vec<Route> {
        let is_due = |it: &Crossing| matches!(it.tunnel, Tunnel::Due(due) if due <= now);
        if now < self.next_dial { Vec::new() } else { self.routes_where(is_due) }
    }

    /// In order, so that a seed always plays alike.
    fn routes_where(&self, holds: impl Fn(&Crossing) -> bool) -> Vec<Route> {
        let mut routes = Vec::from_iter(self.crossings.iter().filter(|it| holds(it.1)).map(|it| *it.0));
        routes.sort_unstable_by_key(|route| (route.remote, route.local));
        routes
    }

    fn dial_due(&mut self, now: Instant) {
        if now < self.next_dial {
            return;
        }
        for route in self.due(now) {
            self.last_tunnel.0 += 1;
            let crossing = self.crossings.get_mut(&route).expect("it is due");
            (crossing.tunnel, crossing.unanswered_since) = (Tunnel::Dialling(self.last_tunnel), now);
            self.routes.insert(self.last_tunnel, route);
            self.tunnels.dial(self.last_tunnel, route, &crossing.server);
            self.next_review = self.next_review.min(now + REVIEW);
        }
        let due = |it: &Crossing| if let Tunnel::Due(due) = it.tunnel { due } else { Instant::NEVER };
        self.next_dial = self.crossings.values().map(due).min().unwrap_or(Instant::NEVER);
    }

    /// Returns whether to keep a datagram that has come by UDP. A late answer to a race belongs to another handshake.
    pub(crate) fn on_udp(&mut self, route: Route, is_long: bool) -> bool {
        let known = [route, route.remote.into()].into_iter().find(|route| self.crossings.contains_key(route));
        let Some(route) = known else { return true };
        if self.is_on_tcp(route) {
            return !is_long;
        }
        self.forget(route);
        self.udp_routes.insert(route);
        true
    }

    /// Takes one event, and returns whether there was one.
    pub(crate) fn poll(&mut self, now: Instant, rng: &mut impl Rng) -> bool {
        let Some((tunnel, event)) = self.tunnels.poll() else { return false };
        let Some(&route) = self.routes.get(&tunnel) else { return true };
        let crossing = self.crossings.get_mut(&route).expect("a tunnel ends with its crossing");
        match event {
            TunnelEvent::Opened => {
                (crossing.tunnel, crossing.unanswered_since) = (Tunnel::Open(tunnel), Instant::NEVER);
                std::mem::take(&mut crossing.waiting).into_iter().for_each(|it| self.tunnels.send(tunnel, it));
                if crossing.failures > 0 {
                    self.notices.insert(route, Notice::Reopened);
                }
            }
            TunnelEvent::Datagram(datagram) => {
                (crossing.standing, crossing.failures, crossing.unanswered_since) = (Standing::Tcp, 0, Instant::NEVER);
                crossing.listing.get_or_insert_with(|| self.servers.list(&crossing.server));
                self.received.push_back((route, datagram));
            }
            TunnelEvent::Ended(reason) => self.end(now, route, reason, rng),
        }
        true
    }

    fn end(&mut self, now: Instant, route: Route, reason: String, rng: &mut impl Rng) {
        tracing::debug!(remote = %route.remote, reason, "a tunnel has ended");
        self.hang_up(route);
        let crossing = self.crossings.get_mut(&route).expect("it had a tunnel");
        if crossing.standing == Standing::Tcp && matches!(crossing.tunnel, Tunnel::Dialling(_)) {
            crossing.waiting.clear();
            self.notices.insert(route, Notice::Unreachable(reason));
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

    /// Every tunnel was on the old network, and what waited for one may not leave by the new (RFC 9000 9.5).
    pub(crate) fn on_network_changed(&mut self, now: Instant) {
        self.outgoing.clear();
        for route in self.routes_where(|_| true) {
            self.hang_up(route);
            let crossing = self.crossings.get_mut(&route).expect("it is listed");
            let is_on_tcp = crossing.standing == Standing::Tcp;
            crossing.tunnel = Tunnel::Due(if is_on_tcp { now } else { Instant::NEVER });
            (crossing.waiting, crossing.failures, crossing.unanswered_since) =
                (Vec::new(), is_on_tcp.into(), Instant::NEVER);
        }
        self.next_dial = now;
    }

    pub(crate) fn is_review_due(&self, now: Instant) -> bool {
        self.next_review <= now
    }

    /// Hangs up what is unused or dead. `in_use` has each open connection's route, and whether an answer is owed there.
    pub(crate) fn review(&mut self, now: Instant, in_use: &HashMap<Route, bool>, rng: &mut impl Rng) {
        self.next_review = Instant::NEVER;
        for route in self.routes_where(|_| true) {
            let (crossing, is_owed) = (self.crossings.get_mut(&route).expect("it is listed"), in_use.get(&route));
            if let Tunnel::Open(_) = crossing.tunnel {
                let since = crossing.unanswered_since.min(now);
                crossing.unanswered_since = if is_owed == Some(&true) { since } else { Instant::NEVER };
            }
            let (since, patience) = (crossing.unanswered_since, PATIENCE << crossing.failures.min(1));
            if is_owed.is_none() || since != Instant::NEVER {
                self.next_review = now + REVIEW;
            }
            if !std::mem::take(&mut crossing.has_sent_since_review) && is_owed.is_none() {
                self.forget(route);
            } else if since <= now && now - since >= patience {
                self.end(now, route, "the ferry does not answer".into(), rng);
            }
        }
        self.udp_routes.retain(|route| in_use.contains_key(route) && !self.crossings.contains_key(route));
        self.servers.lock().retain(|_, server| server.strong_count() > 0);
    }

    pub(crate) fn deadline(&self) -> Instant {
        self.next_dial.min(self.next_review)
    }
}
