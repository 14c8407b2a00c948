//! A dial to a name. Its first packet waits for an address, and further addresses join its race.
//!
//! The name is looked up on each network in turn, for as long as no server has answered: the first may be dead, and the
//! next may need addresses of its own (NAT64). The endpoint's last answer comes after those (RFC 8767).

use super::{Routes, STAGGER};
use crate::connection::{Connection, Context, Lookup, Resolver, Target};
use crate::{ConnectionError, Instant};
use std::net::SocketAddr;
use std::sync::Arc;

pub(super) struct Naming {
    host: Arc<str>,
    target: Target,
    resolver: Arc<dyn Resolver>,
    /// When the first packet would have left.
    start: Instant,
    /// How many networks have been asked, and how many of those have answered.
    asked: usize,
    answered: usize,
    failure: Option<String>,
    next_at: Instant,
}

impl Naming {
    fn error(&self) -> ConnectionError {
        let cause = self.failure.as_deref().unwrap_or("no answer came in time");
        ConnectionError::Unreachable { reason: format!("cannot resolve {}: {cause}", self.host) }
    }
}

impl Connection {
    pub(super) fn begin_naming(&mut self, dial: &crate::Dial) -> Option<Box<Naming>> {
        let (host, resolver) = dial.host.clone().filter(|_| dial.needs_lookup())?;
        let (start, target) =
            (std::mem::replace(&mut self.cold.handshake.as_mut()?.start, Instant::NEVER), dial.target());
        Some(Box::new(Naming { host, target, resolver, start, asked: 0, answered: 0, failure: None, next_at: start }))
    }

    pub(super) fn naming_deadline(&self, routes: &Routes) -> Instant {
        routes.naming.as_ref().filter(|_| self.is_unanswered()).map_or(Instant::NEVER, |naming| naming.next_at)
    }

    pub(super) fn look_further(&mut self, cx: &mut Context, routes: &mut Routes) {
        let (Some(naming), networks) = (&mut routes.naming, cx.host.networks()) else { return };
        if naming.asked >= networks.len().max(1) {
            naming.next_at = Instant::NEVER;
            let remembered = cx.host.route_cache().server(&naming.target).addresses;
            return self.add_addresses(cx, routes, remembered);
        }
        let (network, resolver) = (networks.get(naming.asked).copied().unwrap_or_default(), naming.resolver.clone());
        naming.asked += 1;
        naming.next_at = cx.now + if naming.asked < networks.len() { STAGGER } else { 2 * STAGGER };
        let reply = Some(cx.host.reply_to_lookup(self.key, naming.target.clone()));
        let lookup = Lookup { host: naming.host.clone(), port: naming.target.address.port(), network, reply };
        self.guarded(cx, |_, _| resolver.look_up(lookup));
    }

    pub fn on_lookup_answered(&mut self, cx: &mut Context, answer: Result<Vec<SocketAddr>, String>, is_whole: bool) {
        self.with_routes(|connection, routes| {
            // One IP version's records may come after the other has won.
            if connection.established {
                let is_ipv4 = connection.cold.path.route.remote.is_ipv4();
                let others = answer.into_iter().flatten().filter(|it| it.is_ipv4() != is_ipv4);
                routes.add_addresses(&Vec::from_iter(others));
                return connection.list_routes(cx, routes);
            }
            let Some(naming) = routes.naming.as_mut().filter(|_| !connection.has_ended()) else { return };
            naming.answered += usize::from(is_whole);
            if let Err(reason) = &answer {
                (naming.failure, naming.next_at) = (Some(reason.clone()), cx.now);
            }
            connection.add_addresses(cx, routes, answer.unwrap_or_default());
        });
    }

    fn add_addresses(&mut self, cx: &mut Context, routes: &mut Routes, mut addresses: Vec<SocketAddr>) {
        let (Some(naming), Some(handshake)) = (&routes.naming, &mut self.cold.handshake) else { return };
        if !addresses.is_empty() {
            handshake.start = handshake.start.min(cx.now.max(naming.start));
            // A draining server answers, and so would win every race that it led.
            let first = routes.flow.as_ref().map_or(0, |flow| flow.misses as usize % addresses.len());
            addresses.rotate_left(first);
            routes.add_addresses(&addresses);
            routes.favour_winners(cx);
            self.list_routes(cx, routes);
        } else if routes.addresses.is_empty() && naming.answered == naming.asked && naming.next_at == Instant::NEVER {
            self.end_silently(cx, naming.error());
        }
    }

    /// The system has refused every address so far. Returns whether the dial waits for an answer that may have others.
    pub(super) fn await_more_addresses(&mut self, cx: &mut Context) -> bool {
        let networks = cx.host.networks().len();
        let is_owed = |naming: &Naming| naming.answered < naming.asked.max(networks);
        let Some(routes) = self.routes_mut().filter(|it| it.naming.as_deref().is_some_and(is_owed)) else {
            return false;
        };
        routes.addresses.clear();
        self.review_routes(cx);
        true
    }

    /// Why a dial has failed if its time is up now.
    pub fn dial_timeout_error(&self) -> ConnectionError {
        let naming = self.routes().and_then(|routes| routes.naming.as_ref().filter(|_| routes.addresses.is_empty()));
        naming.map_or(ConnectionError::HandshakeTimedOut, |naming| naming.error())
    }
}
