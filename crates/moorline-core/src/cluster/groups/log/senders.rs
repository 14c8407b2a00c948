//! What a log remembers of its senders, so that it knows a repeat.
//!
//! A replica repeats an entry until it has seen it come back. One that was away may have missed that, so the log forgets
//! nothing that it could repeat, however long it stays away.

use crate::cluster::groups::frame::Latest;
use std::collections::BTreeMap;

/// Of a gateway that may repeat entries which the log no longer has.
struct Doubt {
    /// None of them is before this offset.
    from: u64,
    /// An ack past this one shows that it has had the answers to its repeats.
    until: u64,
}

pub(super) struct Senders {
    /// Each sender's latest number, and that entry's offset.
    latest: BTreeMap<u64, (u64, u64)>,
    /// Senders whose latest entry is before the first offset are forgotten. The second comes next.
    forgotten: [u64; 2],
    doubts: BTreeMap<u16, Doubt>,
}

impl Senders {
    pub fn load(saved: &[Latest], forgotten: u64) -> Self {
        Self {
            latest: saved.iter().map(|it| (it.sender, (it.number, it.offset))).collect(),
            forgotten: [forgotten; 2],
            doubts: BTreeMap::new(),
        }
    }

    pub fn save(&self) -> Vec<Latest> {
        self.latest.iter().map(|(&sender, &(number, offset))| Latest { sender, number, offset }).collect()
    }

    pub fn forgotten(&self) -> u64 {
        self.forgotten[0]
    }

    /// Returns whether the entry is new. It must then be added at that offset.
    pub fn admit(&mut self, sender: u64, number: u64, offset: u64) -> bool {
        let latest = self.latest.entry(sender).or_default();
        let is_new = number > latest.0;
        if is_new {
            *latest = (number, offset);
        }
        is_new
    }

    /// Forgets those that were before the log's start at the last call.
    pub fn forget(&mut self, start: u64) {
        let safe = self.doubts.values().map(|doubt| doubt.from).fold(self.forgotten[1], u64::min);
        self.forget_before(safe);
        self.forgotten[1] = start;
    }

    pub fn forget_before(&mut self, forgotten: u64) {
        if forgotten > self.forgotten[0] {
            self.forgotten[0] = forgotten;
            self.latest.retain(|_, (_, offset)| *offset >= forgotten);
        }
    }

    /// Of the latest entry of a sender that it knows.
    pub fn offset_of(&self, sender: u64) -> u64 {
        self.latest[&sender].1
    }

    /// Of that sender's latest entry, or 0.
    pub fn number_of(&self, sender: u64) -> u64 {
        self.latest.get(&sender).map_or(0, |latest| latest.0)
    }

    /// Those gateways may repeat anything that is not forgotten.
    pub fn doubt_only(&mut self, gateways: impl Iterator<Item = u16>) {
        self.doubts.clear();
        gateways.for_each(|gateway| self.doubt(gateway, self.forgotten[0]));
    }

    /// That gateway may miss the entries from that offset on.
    pub fn doubt(&mut self, gateway: u16, from: u64) {
        let from = self.doubts.get(&gateway).map_or(from, |doubt| doubt.from.min(from));
        self.doubts.insert(gateway, Doubt { from, until: u64::MAX });
    }

    /// Its attach or its repeat was answered when the log had that head.
    pub fn note_answer(&mut self, gateway: u16, head: u64) {
        self.doubts.entry(gateway).and_modify(|doubt| doubt.until = head);
    }

    pub fn on_ack(&mut self, gateway: u16, offset: u64) {
        if self.doubts.get(&gateway).is_some_and(|doubt| offset > doubt.until) {
            self.release(gateway);
        }
    }

    /// That gateway will repeat nothing.
    pub fn release(&mut self, gateway: u16) {
        self.doubts.remove(&gateway);
    }

    pub fn doubted(&self) -> impl Iterator<Item = u16> {
        self.doubts.keys().copied()
    }
}
