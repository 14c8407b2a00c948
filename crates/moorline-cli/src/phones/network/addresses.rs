//! The source addresses that phones lease.

use crate::phones::clock::{MS, Micros};
use anyhow::{Result, ensure};
use ipnet::Ipv4Net;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};

/// Addresses beyond one a phone, for handshakes in flight and so that a freed one rests before reuse.
const SPARE_MIN: usize = 1 << 10;
const SPARE_MAX: usize = 1 << 20;

const FREE: u32 = 0;
/// Free, but its last holder still hears the answer to its close, which it would otherwise repeat.
const CLOSED: u32 = 1;
const LEASED: u32 = 2;

/// One address of the pool.
#[derive(Clone, Copy)]
pub struct Lease(u32);

pub struct Addresses {
    first: u32,
    origin: Micros,
    /// `FREE`, `CLOSED`, or `LEASED` plus the milliseconds from `origin` until which it loses every packet.
    states: Box<[AtomicU32]>,
    /// The milliseconds from `origin` at which it first sent after a restart, or 0.
    first_sends: Box<[AtomicU32]>,
    /// One more than the role that last had it, or 0 for a visitor's.
    roles: Box<[AtomicU32]>,
    next: AtomicUsize,
}

impl Addresses {
    pub fn new(range: Ipv4Net, phones: usize, origin: Micros) -> Result<Self> {
        // Leaves out the network's own address, the first host (usually the gateway's) and broadcast.
        let hosts = (range.hostmask().to_bits() as usize).saturating_sub(2);
        ensure!(
            hosts >= phones + SPARE_MIN,
            "{range} is too small: {phones} phones need {} addresses",
            phones + SPARE_MIN
        );
        let table = |value| (0..hosts.min(phones + SPARE_MAX)).map(|_| AtomicU32::new(value)).collect();
        let (states, first_sends, roles) = (table(FREE), table(0), table(0));
        Ok(Self { first: range.network().to_bits() + 2, origin, states, first_sends, roles, next: AtomicUsize::new(0) })
    }

    /// `None` if no free address turned up.
    pub fn lease(&self) -> Option<Lease> {
        let candidates = (0..self.states.len()).map(|_| self.next.fetch_add(1, Relaxed) % self.states.len());
        let take = |state| (state < LEASED).then_some(LEASED);
        let mut won = candidates.filter(|&index| self.states[index].fetch_update(Relaxed, Relaxed, take).is_ok());
        won.next().inspect(|&index| self.roles[index].store(0, Relaxed)).map(|index| Lease(index as u32))
    }

    /// Puts an address on that role's network.
    pub fn assign(&self, lease: Lease, role: usize) {
        self.roles[lease.0 as usize].store(role as u32 + 1, Relaxed);
    }

    pub fn role_at(&self, address: Ipv4Addr) -> Option<usize> {
        (self.roles.get(self.index(address))?.load(Relaxed) as usize).checked_sub(1)
    }

    pub fn free(&self, lease: Lease) {
        self.first_sends[lease.0 as usize].store(0, Relaxed);
        self.states[lease.0 as usize].store(FREE, Relaxed);
    }

    pub fn free_after_close(&self, lease: Lease) {
        self.first_sends[lease.0 as usize].store(0, Relaxed);
        self.states[lease.0 as usize].store(CLOSED, Relaxed);
    }

    pub fn has_closed(&self, address: Ipv4Addr) -> bool {
        self.states.get(self.index(address)).is_some_and(|state| state.load(Relaxed) == CLOSED)
    }

    pub fn darken(&self, lease: Lease, until: Micros) {
        self.states[lease.0 as usize].store(LEASED + self.millisecond(until), Relaxed);
    }

    fn millisecond(&self, at: Micros) -> u32 {
        (at.saturating_sub(self.origin) / MS) as u32
    }

    fn index(&self, address: Ipv4Addr) -> usize {
        address.to_bits().wrapping_sub(self.first) as usize
    }

    /// Remembers the time of an address's first packet since its gateway `restarted`.
    pub fn note_send(&self, address: Ipv4Addr, restarted: Micros, now: Micros) {
        let first = self.first_sends.get(self.index(address));
        if let Some(first) = first.filter(|first| first.load(Relaxed) < self.millisecond(restarted)) {
            first.store(self.millisecond(now), Relaxed);
        }
    }

    /// When an address first sent since its gateway `restarted`, if it has.
    pub fn first_send(&self, lease: Lease, restarted: Micros) -> Option<Micros> {
        let first = self.first_sends[lease.0 as usize].load(Relaxed);
        (first >= self.millisecond(restarted)).then(|| self.origin + Micros::from(first) * MS)
    }

    pub fn ip(&self, lease: Lease) -> IpAddr {
        Ipv4Addr::from_bits(self.first + lease.0).into()
    }

    /// Until when an address loses every packet, or `None` if nobody has it.
    pub fn dark_until(&self, address: Ipv4Addr) -> Option<Micros> {
        let state = self.states.get(self.index(address))?.load(Relaxed);
        state.checked_sub(LEASED).map(|ms| self.origin + Micros::from(ms) * MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_send_after_each_restart_is_remembered() {
        let pool = Addresses::new("10.1.0.0/21".parse().unwrap(), 10, 0).unwrap();
        let (lease, address) = (pool.lease().unwrap(), Ipv4Addr::new(10, 1, 0, 2));
        [20, 30].into_iter().for_each(|at| pool.note_send(address, 10 * MS, at * MS));
        assert_eq!((pool.first_send(lease, 10 * MS), pool.first_send(lease, 40 * MS)), (Some(20 * MS), None));
        pool.note_send(address, 40 * MS, 50 * MS);
        assert_eq!(pool.first_send(lease, 40 * MS), Some(50 * MS));
    }

    #[test]
    fn an_address_has_one_holder_until_it_is_freed() {
        let pool = Addresses::new("10.1.0.0/21".parse().unwrap(), 10, 0).unwrap();
        let leases: Vec<_> = std::iter::from_fn(|| pool.lease()).collect();
        assert_eq!(leases.len(), 2045);
        assert_eq!(pool.ip(leases[2044]), Ipv4Addr::new(10, 1, 7, 254));
        pool.darken(leases[7], 5 * MS);
        assert_eq!(pool.dark_until(Ipv4Addr::new(10, 1, 0, 9)), Some(5 * MS));
        pool.free(leases[7]);
        assert_eq!(pool.dark_until(Ipv4Addr::new(10, 1, 0, 9)), None);
        assert_eq!(pool.lease().map(|lease| lease.0), Some(7));
    }
}
