//! Links between processes. Each gives a gapless beginning of what it took, and its ends learn of its end apart.

use crate::MS;
use moorline_log::{Id, Micros};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub struct Packet {
    pub at: Micros,
    pub generation: u32,
    pub part: usize,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub struct Pipe {
    pub packets: VecDeque<Packet>,
    pub bytes: usize,
}

#[derive(Default)]
pub struct Network {
    /// By receiver and sender.
    pub pipes: BTreeMap<(Id, Id), Pipe>,
    /// How many links each pair has lost.
    pub generations: BTreeMap<(Id, Id), u32>,
    /// Machines reach only those on their own side. Most are on side 0.
    pub sides: BTreeMap<u16, u16>,
    pub cut_pairs: BTreeSet<(u16, u16)>,
    /// Machines whose beats get out, and which nothing reaches.
    pub deaf: BTreeSet<u16>,
    /// Added to all that a machine's links carry.
    pub lags: BTreeMap<u16, Micros>,
    /// How many bytes a link has in flight.
    pub window: usize,
}

impl Network {
    pub fn connects(&self, a: u16, b: u16) -> bool {
        let side = |number| self.sides.get(&number).copied().unwrap_or(0);
        side(a) == side(b) && !self.cut_pairs.contains(&(a.min(b), a.max(b)))
    }

    pub fn generation(&self, a: Id, b: Id) -> u32 {
        self.generations.get(&(a.min(b), a.max(b))).copied().unwrap_or(0)
    }

    pub fn room(&self, from: Id, to: Id) -> usize {
        self.window.saturating_sub(self.pipes.get(&(to, from)).map_or(0, |pipe| pipe.bytes))
    }

    pub fn send(&mut self, from: Id, to: Id, mut packet: Packet) {
        if packet.generation == self.generation(from, to) {
            packet.at += [from, to].iter().filter_map(|id| self.lags.get(&id.number)).max().unwrap_or(&0);
            let pipe = self.pipes.entry((to, from)).or_default();
            pipe.bytes += packet.bytes.len();
            pipe.packets.push_back(packet);
        }
    }

    /// What had arrived may still be read, however much later.
    pub fn break_link(&mut self, a: Id, b: Id, now: Micros) {
        *self.generations.entry((a.min(b), a.max(b))).or_default() += 1;
        let arrived = if self.connects(a.number, b.number) { now + MS } else { 0 };
        for key in [(a, b), (b, a)] {
            let Some(pipe) = self.pipes.get_mut(&key) else { continue };
            pipe.packets.truncate(pipe.packets.iter().take_while(|packet| packet.at < arrived).count());
            pipe.bytes = pipe.packets.iter().map(|packet| packet.bytes.len()).sum();
        }
    }

    pub fn arrivals(&mut self, to: Id, now: Micros) -> Vec<(Id, Packet)> {
        if self.deaf.contains(&to.number) {
            return Vec::new();
        }
        let range = (to, Id::default())..=(to, Id { number: u16::MAX, process: u64::MAX });
        let is_due = |pipe: &Pipe| pipe.packets.front().is_some_and(|packet| packet.at <= now);
        let senders = self.pipes.range(range).filter(|(_, pipe)| is_due(pipe)).map(|(key, _)| key.1);
        let senders: Vec<_> = senders.filter(|from| self.connects(from.number, to.number)).collect();
        let mut arrivals = Vec::new();
        for from in senders {
            let pipe = self.pipes.get_mut(&(to, from)).unwrap();
            while let Some(packet) = pipe.packets.pop_front_if(|packet| packet.at <= now) {
                pipe.bytes -= packet.bytes.len();
                arrivals.push((from, packet));
            }
            if pipe.packets.is_empty() {
                self.pipes.remove(&(to, from));
            }
        }
        arrivals
    }
}
