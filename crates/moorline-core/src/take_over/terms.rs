//! What the old workers share during one attempt.

use crate::connection::Key;
use crate::keys::Steering;
use crate::{Endpoint, Group};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock};

/// One attempt's terms. Clones are the same attempt.
#[derive(Clone)]
pub struct Terms {
    /// The successor's.
    pub steering: Steering,
    /// One that the successor reads.
    pub version: u32,
    is_abandoned: Arc<RwLock<bool>>,
    pub(crate) answers: Answers,
}

/// Copies of spooled packets, for the connections that wait in the freeze for an ACK.
#[derive(Clone, Default)]
pub(crate) struct Answers(Arc<Mutex<Packets>>);

type Packets = HashMap<Key, Vec<Vec<u8>>>;

impl Answers {
    fn lock(&self) -> MutexGuard<'_, Packets> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn expect(&self, key: Key) {
        self.lock().insert(key, Vec::new());
    }

    pub fn offer(&self, key: Key, packet: Vec<u8>) {
        self.lock().entry(key).and_modify(|packets| packets.push(packet));
    }

    pub fn take(&self, key: Key) -> Vec<Vec<u8>> {
        self.lock().get_mut(&key).map(std::mem::take).unwrap_or_default()
    }
}

impl Terms {
    /// For a successor that steers so.
    pub fn new(steering: Steering, version: u32) -> Self {
        Self { steering, version, is_abandoned: Arc::default(), answers: Answers::default() }
    }

    /// A worker that comes late to an abandoned freeze must not close groups that the others use again.
    pub(crate) fn save(&self, group: &Group, out: &mut Vec<u8>) {
        let is_abandoned = self.is_abandoned.read().unwrap_or_else(PoisonError::into_inner);
        if !*is_abandoned {
            group.save(out);
        }
    }

    /// Has the queues and every group take messages again. Call it before any worker
    /// [resumes](crate::driver::Worker::resume), or that one would acknowledge messages that a group refuses.
    pub fn abandon(&self, endpoint: &Endpoint) {
        *self.is_abandoned.write().unwrap_or_else(PoisonError::into_inner) = true;
        endpoint.set_sealed(false);
        (0..Endpoint::GROUP_PARTS).flat_map(|part| endpoint.groups_in(part)).for_each(|group| group.resume());
    }
}
