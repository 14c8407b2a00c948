//! One process: its nodes, and made-up members who join, talk and leave.

use crate::checker::{Checker, Failure, padding};
use crate::common::{Act, Chain, Command};
use crate::network::{Network, Packet};
use crate::{MS, Random};
use moorline_log::{Event, Id, Micros, Node, Part, Plan, Report, RoomId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

pub struct Gateway {
    pub id: Id,
    pub nodes: Vec<Node<Chain>>,
    part: Part,
    /// No two processes' clocks agree.
    skew: Micros,
    pub paused_until: Micros,
    /// Its workers run only this often, while its control thread goes on.
    pub round: Micros,
    next_round: Micros,
    /// When its last stall ends.
    stalled_until: Option<Micros>,
    pub is_leaving: bool,
    pub plans: VecDeque<(Micros, Rc<Plan>)>,
    /// A version, and a time at which it was the latest.
    pub renewal: Option<(u64, Micros)>,
    pub next_renewal: Micros,
    pub plan_sent: u64,
    /// The generation of each link, as far as it knows.
    links: BTreeMap<Id, u32>,
    /// Ends of links that it has yet to learn of.
    pub resets: Vec<(Micros, Id)>,
    pub rooms: BTreeSet<RoomId>,
    pub bytes_sent: usize,
}

impl Gateway {
    pub fn new(id: Id, parts: u16, shards: u16, random: &mut Random) -> Self {
        let (part, history) = (Part { index: 0, count: parts, shards }, random.between(500, 4000));
        Self {
            id,
            nodes: (0..parts).map(|index| Node::new(id, Part { index, ..part }, history)).collect(),
            part,
            skew: random.below(100_000 * MS),
            paused_until: 0,
            round: 0,
            next_round: 0,
            stalled_until: None,
            is_leaving: false,
            plans: VecDeque::new(),
            renewal: None,
            next_renewal: 0,
            plan_sent: 0,
            links: BTreeMap::new(),
            resets: Vec::new(),
            rooms: BTreeSet::new(),
            bytes_sent: 0,
        }
    }

    pub fn submit(&mut self, room: RoomId, act: Act, length: usize, checker: &mut Checker, now: Micros) {
        let node = &mut self.nodes[usize::from(self.part.index_of(room))];
        match act {
            Act::Join => _ = self.rooms.insert(room),
            Act::Leave => _ = self.rooms.remove(&room),
            _ if !node.has_room(room) => return,
            _ => {}
        }
        let id = checker.on_submit(self.id, room, length, now);
        node.submit(room, id, |out| {
            postcard::to_io(&Command { id, act }, &mut *out).unwrap();
            out.extend(padding(id, length));
        });
    }

    /// Stops its workers, but not its control thread.
    pub fn stall(&mut self, until: Micros) {
        self.next_round = self.next_round.max(until);
        self.stalled_until = Some(self.next_round);
    }

    fn learn(&mut self, peer: Id, generation: u32) {
        let known = self.links.entry(peer).or_default();
        if *known < generation {
            *known = generation;
            self.nodes.iter_mut().for_each(|node| node.link_reset(peer));
        }
    }

    /// Flushes a node only when it asks, so a wake-up that it forgets shows as a stall.
    pub fn run(
        &mut self,
        network: &mut Network,
        checker: &mut Checker,
        random: &mut Random,
        now: Micros,
    ) -> Result<(), Failure> {
        if now < self.paused_until.max(self.next_round) {
            return Ok(());
        }
        self.next_round = now + self.round;
        let (me, clock) = (self.id, now + self.skew);
        while let Some((_, plan)) = self.plans.pop_front_if(|(at, _)| *at <= now) {
            self.nodes.iter_mut().for_each(|node| node.adopt(&plan, clock));
        }
        if let Some((_, at)) = self.renewal.take_if(|it| it.0 <= self.nodes[0].report(0).version) {
            self.nodes.iter_mut().for_each(|node| node.note_current(at + self.skew));
        }
        for (_, peer) in self.resets.extract_if(.., |(at, _)| *at <= now).collect::<Vec<_>>() {
            self.learn(peer, network.generation(me, peer));
        }
        for (from, packet) in network.arrivals(me, now) {
            self.learn(from, packet.generation);
            if self.links[&from] == packet.generation {
                self.nodes[packet.part].receive(from, &packet.bytes);
            }
        }
        let mut outcome = Ok(());
        for (part, node) in self.nodes.iter_mut().enumerate() {
            if node.deadline().is_some_and(|deadline| deadline <= clock) {
                node.flush(clock, &mut |event| {
                    if let Event::Gap { shard } | Event::Lost { shard } = event {
                        // Its members would join again. Here they need not, but the room must still be left.
                        self.rooms
                            .retain(|room| matches!(event, Event::Gap { .. }) || room.shard(self.part.shards) != shard);
                    }
                    if outcome.is_ok() {
                        outcome = checker.on_event(me, event, now);
                    }
                });
            }
            node.drain(|to, bytes| {
                let most = if random.below(8) == 0 { random.below(bytes.len() as u64) as usize } else { bytes.len() };
                let bytes = bytes[..most.min(network.room(me, to))].to_vec();
                let (taken, generation) = (bytes.len(), *self.links.entry(to).or_default());
                self.bytes_sent += taken;
                if taken > 0 {
                    network.send(me, to, Packet { at: now + random.between(200, 2500), generation, part, bytes });
                }
                taken
            });
        }
        outcome
    }

    pub fn report(&self, now: Micros) -> Report {
        // Workers learn of a stall only when it has ended.
        let is_slow = self.round > 0 || self.stalled_until.is_some_and(|end| (end..end + 1000 * MS).contains(&now));
        let mut report = Report { version: u64::MAX, is_leaving: self.is_leaving, is_slow, ..Report::default() };
        report.is_finished = self.is_leaving && self.nodes.iter().all(|node| node.unconfirmed() == 0);
        let as_of = if self.stalled_until > Some(now) { 0 } else { now + self.skew };
        self.nodes.iter().for_each(|node| report.merge(&node.report(as_of)));
        report
    }

    pub fn may_exit(&self) -> bool {
        self.nodes.iter().all(|node| node.unconfirmed() == 0 && !node.holds_copies())
    }
}
