//! A client's routes to its server: UDP on each of its networks, then TCP, and last a new port (journal/routes.md).
//!
//! `race` tries them for a dial. `search` leaves one that has fallen silent, and `upkeep` returns to a better one. Both
//! learn by `asking` whether a route works, and then migrate as RFC 9000 9.2 has it, so the server needs nothing new.

mod asking;
mod flow;
mod naming;
mod race;
mod route_cache;
mod search;
mod tunnel;
mod upkeep;
mod width;

pub(crate) use route_cache::RouteCache;
pub use search::Watch;

use super::{Connection, Context, Dial};
use crate::{Instant, MILLISECOND, Micros, Network, Outbox, Route, Via};
use asking::{Challenge, Other};
use flow::Flow;
use naming::Naming;
use race::Race;
use search::{Hearing, Search};
use std::net::SocketAddr;
use upkeep::Upkeep;
use width::Width;

/// Each route's head start over the next (RFC 8305 5).
const STAGGER: Micros = 250 * MILLISECOND;
/// Time for a tunnel's three round trips and the answer's one.
const TUNNEL_WAIT: Micros = 3 * STAGGER;

/// The kinds of route that a client's worker offers.
#[derive(Clone, Copy)]
pub(crate) struct RouteKinds {
    pub udp: bool,
    pub tcp: bool,
    pub new_port: bool,
    /// The datapath can open sockets that are as good as the client's own.
    pub has_spare_ports: bool,
}

impl RouteKinds {
    fn dials_from_new_ports(self) -> bool {
        self.udp && self.new_port && self.has_spare_ports
    }
}

impl Default for RouteKinds {
    fn default() -> Self {
        Self { udp: true, tcp: false, new_port: false, has_spare_ports: false }
    }
}

/// A route that has answered a challenge.
#[derive(Clone, Copy)]
struct Found {
    route: Route,
    rtt: Micros,
    move_at: Instant,
    is_return: bool,
}

#[derive(Default)]
pub(super) struct Routes {
    /// The server's. After the handshake: the one that won the race, and those of the other IP version.
    addresses: Vec<SocketAddr>,
    /// The [`Via::port`] of the UDP routes.
    port: u32,
    /// Says whom a tunnel is to trust.
    dial: Option<Box<Dial>>,
    allows_metered: bool,
    watch: Option<Watch>,
    flow: Option<Box<Flow>>,
    naming: Option<Box<Naming>>,
    race: Option<Box<Race>>,
    /// The routes that it may move to, best first.
    others: Vec<Other>,
    /// How many of those are better than the route in use.
    better: usize,
    /// Since when the application has not listed the network in use.
    unlisted_since: Option<Instant>,
    hurried_at: Instant,
    /// When the two ends were last in touch. A packet that has lain in the socket does not show that.
    in_touch_at: Instant,
    hearing: Hearing,
    width: Width,
    search: Option<Search>,
    upkeep: Upkeep,
    challenges: Vec<Challenge>,
    found: Option<Found>,
    /// The last route, which only a long silence tries.
    new_port: Option<Box<Other>>,
}

impl Routes {
    /// The server has answered at this address, so the others of its IP version are other servers'.
    fn settle_address(&mut self, proved: SocketAddr) {
        self.addresses.retain(|it| it.is_ipv4() != proved.is_ipv4());
        self.addresses.insert(0, proved);
    }

    fn add_addresses(&mut self, addresses: &[SocketAddr]) {
        for address in addresses {
            if !self.addresses.contains(address) {
                self.addresses.push(*address);
            }
        }
    }
}

impl Connection {
    fn routes(&self) -> Option<&Routes> {
        self.client_state()?.routes.as_deref()
    }

    pub(super) fn prefetch_routes(&self) {
        self.routes().into_iter().for_each(crate::cpu::prefetch::prefetch);
    }

    fn routes_mut(&mut self) -> Option<&mut Routes> {
        self.client_state_mut()?.routes.as_deref_mut()
    }

    /// Does nothing on a server.
    fn with_routes(&mut self, work: impl FnOnce(&mut Self, &mut Routes)) {
        let Some(mut routes) = self.client_state_mut().and_then(|client| client.routes.take()) else { return };
        work(self, &mut routes);
        if let Some(client) = self.client_state_mut() {
            client.routes = Some(routes);
        }
    }

    /// Chooses a dial's first route.
    pub(super) fn begin_routes(&mut self, cx: &mut Context, dial: &Dial) {
        let flow = Flow::new(cx, dial);
        let (port, spare_port) = flow.ports(cx);
        let mut routes = Box::new(Routes {
            port,
            flow: Some(flow),
            naming: self.begin_naming(dial),
            dial: cx.route_kinds.tcp.then(|| Box::new(dial.clone())),
            race: Some(Race::new(spare_port)),
            ..Routes::default()
        });
        if !dial.needs_lookup() {
            routes.add_addresses(&[dial.route.remote]);
            routes.add_addresses(&dial.other_addresses);
            routes.favour_winners(cx);
        }
        self.list_routes(cx, &mut routes);
        if let Some(client) = self.client_state_mut() {
            client.routes = Some(routes);
        }
    }

    pub(super) fn in_touch_at(&self) -> Instant {
        self.routes().map_or(self.last_heard(), |routes| routes.in_touch_at)
    }

    fn note_in_touch(&mut self, time: Instant) {
        self.routes_mut().into_iter().for_each(|routes| routes.in_touch_at = routes.in_touch_at.max(time));
    }

    pub(super) fn has_route_to(&self, remote: SocketAddr) -> bool {
        self.routes().is_some_and(|routes| routes.addresses.contains(&remote))
    }

    pub fn allow_metered(&mut self, cx: &mut Context, allow: bool) {
        self.routes_mut().into_iter().for_each(|routes| routes.allows_metered = allow);
        self.review_routes(cx);
    }

    /// The network in use may have gone and come back, with another address, since the worker last looked.
    pub fn on_networks_listed(&mut self, cx: &mut Context) {
        let is_listed = self.cold.path.route.network().is_some_and(|it| cx.host.networks().contains(&it));
        self.owes_ping |= is_listed && self.is_confirmed() && !self.has_ended();
        self.review_routes(cx);
    }

    /// Follows a change of anything that the list of routes depends on.
    pub fn review_routes(&mut self, cx: &mut Context) {
        self.with_routes(|connection, routes| connection.list_routes(cx, routes));
    }

    /// UDP to each address, and then TCP.
    fn routes_on(&self, cx: &Context, network: Network, port: u32, addresses: &[SocketAddr]) -> Vec<Route> {
        let udp = cx.route_kinds.udp.then_some(Via { network, is_tcp: false, port });
        let tcp = cx.route_kinds.tcp.then_some(Via { network, is_tcp: true, port: self.key.slot });
        let to = |&remote: &SocketAddr| {
            let is_apt = |source: &std::net::IpAddr| {
                remote == self.cold.path.route.remote || source.is_ipv4() == remote.is_ipv4()
            };
            Route { remote, local: self.cold.path.route.source().filter(is_apt) }
        };
        udp.into_iter().chain(tcp).flat_map(|via| addresses.iter().map(move |it| to(it).by(via))).collect()
    }

    fn list_routes(&mut self, cx: &mut Context, routes: &mut Routes) {
        if self.has_ended() {
            return;
        }
        let mut networks = cx.host.networks();
        if networks.is_empty() {
            networks.push(Network::default());
        }
        if !self.established {
            return self.list_entrants(cx, routes, &networks);
        }
        if routes.race.take().is_some() {
            routes.settle_address(self.cold.path.route.remote);
        }
        self.list_others(cx, routes, &networks);
    }

    fn list_others(&mut self, cx: &mut Context, routes: &mut Routes, networks: &[Network]) {
        let (in_use, allows_metered) = (self.cold.path.route, routes.allows_metered);
        let is_shunned = |route: Route| route.via().network.is_metered() && !allows_metered;
        let place = |route: Route| networks.iter().position(|&network| network == route.via().network);
        let rank = |route: Route| (is_shunned(route), route.is_tcp(), place(route));
        let order = |route: Route| (rank(route), route.remote.is_ipv4() != in_use.remote.is_ipv4());

        let all = networks.iter().flat_map(|&network| self.routes_on(cx, network, routes.port, &routes.addresses));
        let mut listed = Vec::from_iter(all.filter(|&it| order(it) != order(in_use)));
        listed.retain(|&route| !is_shunned(route) || route.via().network.id() == in_use.via().network.id());
        listed.sort_by_key(|&route| order(route));
        // The address in use may be the server's preferred one, which has no ferry.
        let to_same = listed.iter_mut().filter(|it| !it.is_tcp() && it.remote.is_ipv4() == in_use.remote.is_ipv4());
        to_same.for_each(|route| route.remote = in_use.remote);

        if routes.unlisted_since.is_some() && place(in_use).is_some() {
            routes.hurry(cx.now);
            self.renew_route(cx);
        }
        routes.unlisted_since = place(in_use).is_none().then(|| routes.unlisted_since.unwrap_or(cx.now));
        routes.better = listed.partition_point(|&route| rank(route) < rank(in_use));
        if !listed.iter().eq(routes.others.iter().map(|other| &other.route)) {
            (routes.search, routes.found, routes.challenges) = (None, None, Vec::new());
            let mut old = std::mem::take(&mut routes.others);
            let mut carry_over = |route| old.extract_if(.., |other| other.route == route).next();
            routes.others = listed.into_iter().map(|route| carry_over(route).unwrap_or(Other::new(route))).collect();
            old.iter_mut().for_each(|other| self.release_id_of(cx, other));
            routes.upkeep.restart(cx.now);
        }
    }

    pub(super) fn routes_deadline(&self) -> Instant {
        match self.routes() {
            Some(routes @ Routes { race: Some(race), .. }) => {
                self.race_deadline(race).min(self.naming_deadline(routes))
            }
            Some(routes) if !routes.others.is_empty() && self.may_migrate() => {
                let moves = routes.found.map_or(Instant::NEVER, |found| found.move_at);
                moves.min(self.search_deadline(routes)).min(routes.upkeep_deadline()).min(self.width_deadline(routes))
            }
            _ => Instant::NEVER,
        }
    }

    pub(super) fn on_routes_deadline(&mut self, cx: &mut Context, out: &mut Outbox) {
        self.with_routes(|connection, routes| {
            if connection.naming_deadline(routes) <= cx.now {
                return connection.look_further(cx, routes);
            }
            if let Some(race) = &mut routes.race {
                return connection.try_next_entrant(cx, race);
            }
            connection.list_routes(cx, routes);
            connection.check_width(cx, routes);
            connection.search(cx, routes, out);
            match routes.found.filter(|found| found.move_at <= cx.now) {
                Some(found) => connection.move_to_route(cx, routes, found),
                None => connection.keep_up(cx, routes, out),
            }
        });
    }

    fn move_to_route(&mut self, cx: &mut Context, routes: &mut Routes, Found { route, rtt, is_return, .. }: Found) {
        let left = self.cold.path.route;
        let lender = self.id_lender(routes, route);
        let mut id = routes.other_mut(lender).and_then(|other| other.id.take());
        if self.with_path(cx, |path, cx| path.migrate_to(cx, route, &mut id, lender != route && lender == left)) {
            tracing::debug!(remote = %route.remote, network = ?route.network(), tcp = route.is_tcp(), "changing route");
            // The challenges looked like reordering, for which the next ACK would hide what the server has lost.
            self.space.received.report_all(cx.now);
            routes.upkeep.on_move(cx.now, is_return);
            routes.hearing.on_move(cx.now, left, rtt);
            (routes.width, routes.unlisted_since) = (Width::default(), None);
            routes.note_winner(cx, route);
            // Its challenge has shown that it passes more than handshakes.
            cx.host.route_cache().forget_loser(route);
            if routes.addresses.contains(&route.remote) {
                routes.settle_address(route.remote);
            }
        }
        (routes.search, routes.found, routes.challenges) = (None, None, Vec::new());
        self.list_routes(cx, routes);
        self.stop_asking(cx, routes, is_return);
    }
}
