//! Puts a cluster's gateways, which have a port each, behind the first one's address.

use crate::phones::clock::{Micros, NEVER, SECOND};
use crate::phones::rng::derive;
use crate::phones::target::History;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

/// From a gateway's start until it has passed its health checks.
const CHECKED_AFTER: Micros = 2 * SECOND;

pub struct Balancer {
    backends: Vec<Backend>,
    by_address: HashMap<SocketAddr, usize>,
    /// By role.
    flows: Vec<Flow>,
}

#[derive(Default)]
struct Flow {
    /// The gateway that last sent to the phone, and since when that one has.
    replier: AtomicUsize,
    since: AtomicU64,
    /// When a gateway last logged that it had sent the connection away, and to which.
    last_move: Mutex<Option<(Micros, usize)>>,
}

struct Backend {
    address: SocketAddr,
    used_from: AtomicU64,
    history: Mutex<History>,
}

impl Balancer {
    pub fn new(addresses: &[SocketAddr], roles: usize) -> Self {
        let backend = |&address| Backend { address, used_from: AtomicU64::new(0), history: Mutex::default() };
        Self {
            backends: addresses.iter().map(backend).collect(),
            by_address: addresses.iter().copied().zip(0..).collect(),
            flows: (0..roles).map(|_| Flow::default()).collect(),
        }
    }

    /// A gateway that comes or goes moves only its own share of the phones' addresses.
    pub fn choose(&self, now: Micros, phone: Ipv4Addr) -> SocketAddr {
        let count = self.backends.len() as u64;
        let mut drawn = (0..32).map(|draw| (derive(&[phone.to_bits().into(), draw]) % count) as usize);
        let gateway = drawn.find(|&it| self.backends[it].used_from.load(Relaxed) <= now).unwrap_or(0);
        self.backends[gateway].address
    }

    /// Returns the address that the phone sees.
    pub fn on_reply(&self, now: Micros, from: SocketAddr, role: Option<usize>) -> SocketAddr {
        let Some(&gateway) = self.by_address.get(&from) else { return from };
        if let Some(Flow { replier, since, .. }) = role.map(|role| &self.flows[role])
            && replier.swap(gateway, Relaxed) != gateway
        {
            since.store(now, Relaxed);
        }
        self.backends[0].address
    }

    pub fn remove(&self, gateway: usize) {
        self.backends[gateway].used_from.store(NEVER, Relaxed);
    }

    /// The gateways' logs are read in no order.
    pub fn on_move(&self, role: usize, at: Micros, to: usize) {
        let mut last = self.flows[role].last_move.lock();
        *last = (*last).max(Some((at, to)));
    }

    pub fn on_killed(&self, gateway: usize, now: Micros) {
        self.backends[gateway].history.lock().kill(now);
    }

    pub fn on_started(&self, gateway: usize, now: Micros) {
        let Backend { used_from, history, .. } = &self.backends[gateway];
        used_from.store(now + CHECKED_AFTER, Relaxed);
        history.lock().kills.iter_mut().for_each(|kill| kill.end = kill.end.min(now));
    }

    /// When the process was killed that had the connection which this role began at `answered`: the one that last sent to
    /// it, or the one that it was last moved to. Its phone must have heard nothing after `silent_since`.
    ///
    /// A target can die before its first packet. The reset then comes from the living gateway that issued the ID.
    pub fn orphaned(&self, role: usize, answered: Micros, silent_since: Micros) -> Option<Micros> {
        let Flow { replier, since, last_move } = &self.flows[role];
        let killed = |gateway: usize, since| self.backends[gateway].history.lock().killed_since(since);
        killed(replier.load(Relaxed), answered.max(since.load(Relaxed))).or_else(|| {
            let (at, to) = last_move.lock().filter(|&(at, _)| at > answered)?;
            killed(to, at).filter(|&killed| silent_since < killed)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gateway 0 has sent to the one phone since 10.
    fn three_gateways() -> (Balancer, [SocketAddr; 3]) {
        let addresses = [1, 2, 3].map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        let balancer = Balancer::new(&addresses, 1);
        balancer.on_reply(10, addresses[0], Some(0));
        (balancer, addresses)
    }

    #[test]
    fn a_phone_that_moved_to_a_killed_gateway_is_its_orphan_whoever_sends_the_reset() {
        let (balancer, addresses) = three_gateways();
        balancer.on_move(0, 20, 1);
        balancer.on_killed(1, 30);
        balancer.on_started(1, 40);
        balancer.on_reply(50, addresses[0], Some(0));
        assert_eq!(balancer.orphaned(0, 5, 10), Some(30));
        assert_eq!(balancer.orphaned(0, 5, 50), None, "it has heard a living gateway");
        assert_eq!(balancer.orphaned(0, 25, 25), None, "the role's next connection");
    }

    #[test]
    fn a_phone_whose_packets_only_went_to_a_killed_gateway_is_not() {
        let (balancer, addresses) = three_gateways();
        balancer.remove(0);
        balancer.remove(2);
        assert_eq!(balancer.choose(20, Ipv4Addr::LOCALHOST), addresses[1]);
        balancer.on_killed(1, 30);
        assert_eq!(balancer.orphaned(0, 5, 10), None);
    }

    #[test]
    fn nor_is_one_whose_move_was_refused_or_went_elsewhere() {
        for living in [0, 2] {
            let (balancer, _) = three_gateways();
            balancer.on_move(0, 25, living);
            balancer.on_move(0, 20, 1);
            balancer.on_killed(1, 30);
            assert_eq!(balancer.orphaned(0, 5, 10), None);
        }
    }

    #[test]
    fn an_orphan_stays_one_if_the_gateway_that_next_gets_its_packets_is_killed_too() {
        let (balancer, addresses) = three_gateways();
        balancer.on_killed(0, 15);
        balancer.on_killed(1, 30);
        balancer.on_started(0, 40);
        // The next process's stateless reset.
        balancer.on_reply(50, addresses[0], Some(0));
        assert_eq!(balancer.orphaned(0, 5, 10), Some(15));
    }
}
