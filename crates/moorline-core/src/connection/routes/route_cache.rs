//! What a client's dials leave for its later ones.

use crate::connection::Target;
use crate::{Instant, Micros, Network, Route, SECOND};
use std::collections::HashMap;
use std::net::SocketAddr;

const SERVERS_MAX: usize = 1024;
/// A route that goes first keeps winning, so the better ones are given their head start again after this (RFC 6555 4.2).
const WINNER_LIFE: Micros = 600 * SECOND;

#[derive(Default)]
pub(crate) struct RouteCache {
    servers: HashMap<Target, Server>,
    /// One for each network, with the time since which its kind has won there.
    winners: Vec<(Route, Instant)>,
    /// The kinds that have fallen silent just after a handshake, when a connection cannot move yet, and when each did.
    losers: Vec<(Route, Instant)>,
}

/// What a network passes or blocks, whatever the server.
fn kind(route: Route) -> impl PartialEq {
    (route.network(), route.is_tcp(), route.remote.is_ipv4())
}

#[derive(Clone, Default)]
pub(crate) struct Server {
    /// The last answer for its name.
    pub addresses: Vec<SocketAddr>,
    /// How many flows have led to no server, or to one that drains.
    pub(super) misses: u32,
}

impl RouteCache {
    pub(super) fn server(&self, target: &Target) -> Server {
        self.servers.get(target).cloned().unwrap_or_default()
    }

    pub fn server_mut(&mut self, target: &Target) -> &mut Server {
        if self.servers.len() == SERVERS_MAX && !self.servers.contains_key(target) {
            self.servers.clear();
        }
        self.servers.entry(target.clone()).or_default()
    }

    pub(super) fn note_winner(&mut self, now: Instant, route: Route) {
        self.winners.retain(|&(_, since)| now - since < WINNER_LIFE);
        if self.winners.iter().all(|&(winner, _)| kind(winner) != kind(route)) {
            self.forget_winner(route.network());
            self.winners.push((route, now));
        }
    }

    pub(super) fn note_loser(&mut self, now: Instant, route: Route) {
        self.forget_loser(route);
        self.losers.retain(|&(_, since)| now - since < WINNER_LIFE);
        self.losers.push((route, now));
    }

    pub(super) fn forget_loser(&mut self, route: Route) {
        self.losers.retain(|&(loser, _)| kind(loser) != kind(route));
    }

    pub(super) fn lost_at(&self, now: Instant, route: Route) -> Option<Instant> {
        let loser = self.losers.iter().find(|&&(loser, since)| kind(loser) == kind(route) && now - since < WINNER_LIFE);
        loser.map(|&(_, since)| since)
    }

    /// The system's default network is another one now.
    pub fn forget_default_network(&mut self) {
        self.forget_winner(None);
        self.losers.retain(|(loser, _)| loser.network().is_some());
    }

    pub(super) fn forget_winner(&mut self, network: Option<Network>) {
        self.winners.retain(|(winner, _)| winner.network() != network);
    }

    /// What blocks a route is the network, so a winner stands for the first address of its IP version, of any name.
    pub(super) fn winners_among(&self, now: Instant, addresses: &[SocketAddr]) -> Vec<Route> {
        let like = |&(winner, since): &(Route, Instant)| {
            let remote = *addresses.iter().find(|it| it.is_ipv4() == winner.remote.is_ipv4())?;
            (now - since < WINNER_LIFE).then_some(Route { remote, ..winner })
        };
        self.winners.iter().filter_map(like).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Via;

    #[test]
    fn each_network_has_its_own_winner_and_winning_again_does_not_prolong_that() {
        let [v6, v4, other] =
            ["[2001:db8::1]:1", "192.0.2.1:1", "192.0.2.2:1"].map(|it| it.parse::<SocketAddr>().unwrap());
        let on = |id, address| Route::from(address).by(Via { network: Network::unmetered(id), ..Via::default() });
        let (mut route_cache, [early, late, over]) =
            (RouteCache::default(), [0, WINNER_LIFE - 1, WINNER_LIFE].map(Instant));
        for (now, route) in [(early, on(1, other)), (early, on(2, v4)), (late, on(1, other)), (late, on(2, v6))] {
            route_cache.note_winner(now, route);
        }
        assert_eq!(route_cache.winners_among(late, &[v6, v4]), [on(1, v4), on(2, v6)]);
        assert_eq!(route_cache.winners_among(over, &[v6, v4]), [on(2, v6)]);
    }
}
