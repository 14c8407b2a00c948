//! How many tunnels there are, in all and from each address, and whose turn it is to take a step of a handshake.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The steps of each kind that are taken at once. A resolver mostly waits, so there can be more than there are cores.
const TURNS: usize = 32;
/// One address leaves most of them to the others.
const TURNS_PER_ADDRESS: usize = TURNS / 8;

/// The count of all is under `None`.
#[derive(Clone, Default)]
pub struct Places(Arc<Mutex<HashMap<Option<IpAddr>, Owner>>>);

struct Owner {
    places: usize,
    /// For the handshakes that have yet to be answered, and for the others.
    turns: [Arc<Semaphore>; 2],
}

/// It is given back when it is dropped.
pub struct Permit {
    places: Places,
    owner: Option<IpAddr>,
    turns: [Arc<Semaphore>; 2],
}

impl Places {
    pub fn taken(&self) -> usize {
        self.owners().get(&None).map_or(0, |all| all.places)
    }

    /// One of `most` places, of an address or of all. An IPv6 host can have any address of its /64.
    pub fn take(&self, address: Option<IpAddr>, most: usize) -> Option<Permit> {
        let owner = address.map(|address| match address {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        });
        let (mut owners, turns) = (self.owners(), if owner.is_some() { TURNS_PER_ADDRESS } else { TURNS });
        let entry = owners
            .entry(owner)
            .or_insert_with(|| Owner { places: 0, turns: [turns; 2].map(|it| Semaphore::new(it).into()) });
        (entry.places < most).then(|| {
            entry.places += 1;
            Permit { places: self.clone(), owner, turns: entry.turns.clone() }
        })
    }

    fn owners(&self) -> MutexGuard<'_, HashMap<Option<IpAddr>, Owner>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Permit {
    /// Those that wait get their turns in order. A handshake that `is_answered` has had its signature, which would be
    /// wasted if its last step waited behind all the others'.
    pub async fn turn(&self, is_answered: bool) -> OwnedSemaphorePermit {
        self.turns[usize::from(is_answered)].clone().acquire_owned().await.expect("it is never closed")
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut owners = self.places.owners();
        match owners.get_mut(&self.owner) {
            Some(Owner { places: places @ 2.., .. }) => *places -= 1,
            _ => _ = owners.remove(&self.owner),
        }
    }
}
