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
    /// The same, or one that may have adopted the connection and was killed before it could reply.
    holder: AtomicUsize,
    /// The gateway that was given the phone's last packet.
    chosen: AtomicUsize,
    /// When a gateway was last killed to which the connection may have been moving, or 0.
    target_killed: AtomicU64,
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
    pub fn choose(&self, now: Micros, phone: Ipv4Addr, role: Option<usize>) -> SocketAddr {
        let count = self.backends.len() as u64;
        let mut drawn = (0..32).map(|draw| (derive(&[phone.to_bits().into(), draw]) % count) as usize);
        let gateway = drawn.find(|&it| self.backends[it].used_from.load(Relaxed) <= now).unwrap_or(0);
        if let Some(role) = role {
            self.flows[role].chosen.store(gateway, Relaxed);
        }
        self.backends[gateway].address
    }

    /// Returns the address that the phone sees.
    pub fn on_reply(&self, now: Micros, from: SocketAddr, role: Option<usize>) -> SocketAddr {
        let Some(&gateway) = self.by_address.get(&from) else { return from };
        if let Some(Flow { replier, since, holder, .. }) = role.map(|role| &self.flows[role]) {
            holder.store(gateway, Relaxed);
            if replier.swap(gateway, Relaxed) != gateway {
                since.store(now, Relaxed);
            }
        }
        self.backends[0].address
    }

    pub fn remove(&self, gateway: usize) {
        self.backends[gateway].used_from.store(NEVER, Relaxed);
    }

    /// A connection follows its packets, so it may have just moved to that gateway. Another's next reply shows that it had not.
    /// One on a gateway that leaves may have been sent to any other.
    pub fn on_killed(&self, gateway: usize, now: Micros) {
        self.backends[gateway].history.lock().kill(now);
        for flow in &self.flows {
            let is_chosen = flow.chosen.load(Relaxed) == gateway;
            if is_chosen {
                flow.holder.store(gateway, Relaxed);
            }
            if is_chosen || self.backends[flow.replier.load(Relaxed)].used_from.load(Relaxed) == NEVER {
                flow.target_killed.store(now, Relaxed);
            }
        }
    }

    pub fn on_started(&self, gateway: usize, now: Micros) {
        let Backend { used_from, history, .. } = &self.backends[gateway];
        used_from.store(now + CHECKED_AFTER, Relaxed);
        history.lock().kills.iter_mut().for_each(|kill| kill.end = kill.end.min(now));
    }

    pub fn target_killed(&self, role: usize, since: Micros) -> Option<Micros> {
        Some(self.flows[role].target_killed.load(Relaxed)).filter(|&killed| killed > since)
    }

    /// When the process was killed that had the connection which this role began at `answered`.
    pub fn orphaned(&self, role: usize, answered: Micros) -> Option<Micros> {
        let Flow { holder, since, .. } = &self.flows[role];
        self.backends[holder.load(Relaxed)].history.lock().killed_since(answered.max(since.load(Relaxed)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phone_whose_packets_went_to_a_killed_gateway_is_its_orphan_until_another_replies() {
        let addresses = [1, 2].map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        let balancer = Balancer::new(&addresses, 1);
        balancer.on_reply(10, addresses[0], Some(0));
        balancer.remove(0);
        assert_eq!(balancer.choose(20, Ipv4Addr::LOCALHOST, Some(0)), addresses[1]);
        balancer.on_killed(1, 30);
        assert_eq!(balancer.orphaned(0, 5), Some(30));
        // It was sent before the kill, and is read after.
        balancer.on_reply(40, addresses[1], Some(0));
        assert_eq!(balancer.orphaned(0, 5), Some(30));
        balancer.on_reply(50, addresses[0], Some(0));
        assert_eq!(balancer.orphaned(0, 5), None);
    }

    #[test]
    fn a_kill_can_lose_only_the_moves_of_phones_that_were_sent_to_it_or_whose_gateway_leaves() {
        let addresses = [1, 2, 3].map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        let balancer = Balancer::new(&addresses, 3);
        for (role, (replier, chosen)) in [(0, 0), (0, 2), (1, 0)].into_iter().enumerate() {
            balancer.on_reply(10, addresses[replier], Some(role));
            balancer.flows[role].chosen.store(chosen, Relaxed);
        }
        balancer.remove(1);
        balancer.on_killed(2, 30);
        assert_eq!([0, 1, 2].map(|role| balancer.target_killed(role, 5)), [None, Some(30), Some(30)]);
        assert_eq!(balancer.target_killed(1, 40), None, "the role's next connection");
    }

    #[test]
    fn an_orphan_stays_one_if_the_gateway_that_next_gets_its_packets_is_killed_too() {
        let addresses = [1, 2].map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        let balancer = Balancer::new(&addresses, 1);
        balancer.on_reply(10, addresses[0], Some(0));
        balancer.remove(0);
        balancer.on_killed(0, 15);
        assert_eq!(balancer.choose(20, Ipv4Addr::LOCALHOST, Some(0)), addresses[1]);
        balancer.on_killed(1, 30);
        balancer.on_started(0, 40);
        // The next process's stateless reset.
        balancer.on_reply(50, addresses[0], Some(0));
        assert_eq!(balancer.orphaned(0, 5), Some(15));
    }
}
