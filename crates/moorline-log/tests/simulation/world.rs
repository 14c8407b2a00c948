//! Machines, their network and their control, on a virtual clock.

use crate::checker::{Checker, Failure, demand};
use crate::common::Act;
use crate::control::Control;
use crate::gateway::Gateway;
use crate::network::Network;
use crate::{MS, Random};
use moorline_log::{Id, Micros, RoomId};
use std::collections::{BTreeMap, BTreeSet};

pub struct World {
    pub now: Micros,
    pub random: Random,
    /// The living processes, by number.
    pub gateways: BTreeMap<u16, Gateway>,
    pub network: Network,
    pub control: Control,
    pub checker: Checker,
    parts: u16,
    rooms: u64,
    /// How many commands all gateways submit in a thousand milliseconds.
    pub rate: u64,
    /// One command in this many is long.
    pub long_one_in: u64,
}

impl World {
    pub fn new(seed: u64, shards: u16, zones: u16) -> Self {
        let mut random = Random(seed);
        let network = Network { window: 1 << random.between(14, 19), ..Network::default() };
        let (parts, rooms) = (random.between(1, 4) as u16, u64::from(shards) * random.between(1, 5));
        let (control, checker, gateways) = (Control::new(shards, zones), Checker::new(shards), BTreeMap::new());
        Self { now: 0, random, gateways, network, control, checker, parts, rooms, rate: 300, long_one_in: u64::MAX }
    }

    pub fn start(&mut self, number: u16) {
        let (id, shards) = (Id { number, process: self.random.next() }, self.control.plan.rows.len() as u16);
        self.gateways.insert(number, Gateway::new(id, self.parts, shards, &mut self.random));
    }

    pub fn living(&self) -> Vec<Id> {
        self.gateways.values().map(|gateway| gateway.id).collect()
    }

    /// What it had sent may still arrive.
    pub fn kill(&mut self, number: u16) {
        if let Some(dead) = self.gateways.remove(&number) {
            self.network.pipes.retain(|key, _| key.0 != dead.id);
            if self.random.below(2) == 0 {
                self.living().into_iter().for_each(|id| self.break_link(dead.id, id));
            }
        }
    }

    pub fn break_link(&mut self, a: Id, b: Id) {
        self.network.break_link(a, b, self.now);
        for (me, peer) in [(a, b), (b, a)] {
            let at = self.now + self.random.below(40 * MS);
            self.gateways
                .get_mut(&me.number)
                .filter(|it| it.id == me)
                .into_iter()
                .for_each(|it| it.resets.push((at, peer)));
        }
    }

    pub fn run(&mut self, duration: Micros) -> Result<(), Failure> {
        for _ in 0..duration / MS {
            self.now += MS;
            for _ in 0..(self.rate + self.random.below(1000)) / 1000 {
                self.play();
            }
            let Self { gateways, network, checker, random, now, .. } = self;
            for gateway in gateways.values_mut() {
                gateway.run(network, checker, random, *now)?;
            }
            self.control.step(gateways, network, checker, random, *now);
            let may_exit = |it: &&Gateway| it.is_leaving && it.paused_until <= *now && it.may_exit();
            if let Some(id) = gateways.values().find(may_exit).map(|it| it.id) {
                self.control.ended.push(id);
                self.kill(id.number);
            }
        }
        Ok(())
    }

    /// One member's move. A few rooms are far busier than the rest.
    fn play(&mut self) {
        let random = &mut self.random;
        let place = random.below(self.gateways.len().max(1) as u64) as usize;
        let gateway = self.gateways.values_mut().nth(place);
        let Some(gateway) = gateway.filter(|it| it.paused_until <= self.now && !it.is_leaving) else { return };
        let among = random.between(1, self.rooms + 1);
        let room = RoomId::Players(random.below(among));
        let act = match (gateway.rooms.contains(&room), random.below(12)) {
            (false, 0..3) | (true, 0) => Act::Join,
            (true, 1..3) => Act::Leave,
            _ => Act::Say,
        };
        let length = if random.below(self.long_one_in) == 0 { random.below(120_000) } else { random.below(60) };
        gateway.submit(room, act, length as usize, &mut self.checker, self.now);
    }

    /// Runs until the plan has stood for `quiet`.
    pub fn settle(&mut self, quiet: Micros) -> Result<(), Failure> {
        let began = self.now;
        while self.now < self.control.changed_at.max(began) + quiet {
            demand!(self.now < began + 90_000 * MS, "recovery", "the plan still changes: {:?}", self.control.plan);
            self.run(100 * MS)?;
        }
        Ok(())
    }

    /// Ends every fault, and removes the machines that are gone.
    pub fn heal(&mut self) {
        (self.network.sides, self.network.cut_pairs, self.network.lags, self.network.deaf) = Default::default();
        self.control.spread = 5 * MS;
        for gateway in self.gateways.values_mut() {
            (gateway.paused_until, gateway.round) = (0, 0);
            gateway.nodes.iter_mut().for_each(|node| node.set_budget(moorline_log::Budget::of(usize::MAX)));
        }
        let gone = self.control.plan.members.values().filter(|it| !self.gateways.contains_key(&it.id.number));
        self.control.ended.extend(gone.map(|member| member.id));
    }

    /// Demands that all is answered, placed well and forgotten, and that an idle cluster is silent and asleep.
    pub fn finish(&mut self) -> Result<(), Failure> {
        self.heal();
        self.settle(1500 * MS)?;
        self.rate = 0;
        let began = self.now;
        // A bench may still be running.
        while let Err(failure) = self.check_placement().and(self.checker.check_ends(&self.living())) {
            if self.now > began + 60_000 * MS {
                return Err(failure);
            }
            self.settle(1000 * MS)?;
        }
        for gateway in self.gateways.values_mut() {
            for room in gateway.rooms.clone() {
                gateway.submit(room, Act::Leave, 0, &mut self.checker, self.now);
            }
        }
        let is_asleep =
            |world: &Self| world.gateways.values().flat_map(|it| &it.nodes).all(|it| it.deadline().is_none());
        while !is_asleep(self) {
            let rooms = self.gateways.values().flat_map(|it| &it.nodes).flat_map(|it| it.rooms()).count();
            demand!(self.now < began + 120_000 * MS, "forgetting", "nodes are awake, and hold {rooms} rooms");
            self.run(500 * MS)?;
        }
        self.checker.check_ends(&self.living())?;
        for node in self.gateways.values().flat_map(|it| &it.nodes) {
            let most = 4096 * self.control.plan.rows.len() * self.gateways.len().div_ceil(4);
            demand!(node.rooms().count() == 0, "forgetting", "a node sleeps with {} rooms", node.rooms().count());
            demand!(node.bytes_held() < most, "forgetting", "an idle node holds {} bytes", node.bytes_held());
        }
        self.checker.replaced_alive.take().map_or(Ok(()), |why| Err(("replaced alive", why)))
    }

    fn check_placement(&self) -> Result<(), Failure> {
        let (plan, living) = (&self.control.plan, self.living());
        demand!(!self.gateways.values().any(|it| it.is_leaving), "recovery", "a leaver cannot exit: {plan:?}");
        let zone = |id: &Id| id.number % self.control.zones;
        let zones = living.iter().map(zone).collect::<BTreeSet<_>>().len();
        for row in &plan.rows {
            let is_whole = row.copies.len() == living.len().min(3) && row.copies.iter().all(|id| living.contains(id));
            demand!(is_whole && row.recruit.is_none() && !row.is_stranded, "recovery", "{row:?} among {living:?}");
            let spread = row.copies.iter().map(zone).collect::<BTreeSet<_>>().len();
            demand!(spread == zones.min(3), "placement", "{row:?} is in {spread} of {zones} zones");
        }
        let load = |id: &Id| plan.rows.iter().filter(|row| row.copies.contains(id)).count();
        for place in 0..self.control.zones {
            let loads: Vec<_> = living.iter().filter(|id| zone(id) == place).map(load).collect();
            let (least, most) = (loads.iter().min().unwrap_or(&0), loads.iter().max().unwrap_or(&0));
            demand!(most - least <= 1, "placement", "zone {place} has loads of {loads:?}");
        }
        Ok(())
    }
}
