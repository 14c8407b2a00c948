//! How many tunnels there are, in all and from each address.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// The count of all is under `None`.
#[derive(Default)]
pub struct Places(Mutex<HashMap<Option<IpAddr>, usize>>);

/// It is given back when it is dropped.
pub struct Place<'a>(&'a Places, Option<IpAddr>);

impl Places {
    pub fn taken(&self) -> usize {
        self.counts().get(&None).copied().unwrap_or(0)
    }

    /// One of `most` places, of an address or of all. An IPv6 host can have any address of its /64.
    pub fn take(&self, address: Option<IpAddr>, most: usize) -> Option<Place<'_>> {
        let owner = address.map(|address| match address {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        });
        let mut counts = self.counts();
        let count = Some(counts.entry(owner).or_default()).filter(|count| **count < most)?;
        *count += 1;
        Some(Place(self, owner))
    }

    fn counts(&self) -> MutexGuard<'_, HashMap<Option<IpAddr>, usize>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.counts();
        if let Some(count @ 2..) = counts.remove(&self.1) {
            counts.insert(self.1, count - 1);
        }
    }
}
