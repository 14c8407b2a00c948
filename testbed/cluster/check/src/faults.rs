//! The faults that were dealt, and which connections and rooms each touched. A fault excuses nothing else.

use crate::record::{Connection, Device, End, Manner, SECOND, Time};
use crate::wire::{Sighting, phone_at};
use serde::Deserialize;
use std::collections::{BTreeSet, HashMap};
use std::net::Ipv4Addr;

/// docs/cluster.md gives `GroupLost` 7 s.
pub const AFTERMATH: Time = 7 * SECOND;
const COPIES: usize = 3;
/// A silent copy is replaced in this time.
const REPAIR: Time = 2 * SECOND;
/// How far apart the balancer, the phones and the scenario can note one moment.
const SKEW: Time = SECOND / 2;

/// What the manual allows a fault to cost.
#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Cost {
    Rooms,
    /// Streams wait, so a phone's close may give up.
    Closes,
    Dials,
    Drains,
    Connections,
    /// No ferry listens.
    Tunnels,
    /// A gateway leaves or is down. That excuses nothing, but its phones may go anywhere.
    Absence,
}

#[derive(Clone, Deserialize)]
pub struct Harm {
    pub from: Time,
    pub until: Time,
    pub cost: Cost,
    pub gateways: Vec<u8>,
    /// The first and the last address of phones that have no signal.
    pub addresses: Option<(Ipv4Addr, Ipv4Addr)>,
    /// Process IDs.
    pub killed: Vec<u32>,
}

#[derive(Clone, Default, Deserialize)]
pub struct Faults {
    pub harms: Vec<Harm>,
    /// By phone.
    #[serde(skip)]
    sightings: HashMap<u32, Vec<Sighting>>,
}

impl Faults {
    pub fn see(&mut self, sighting: Sighting) {
        self.sightings.entry(phone_at(sighting.flow.address)).or_default().push(sighting);
    }

    pub fn during(&self, cost: Cost, from: Time, until: Time) -> impl Iterator<Item = &Harm> {
        self.harms.iter().filter(move |it| it.cost == cost && it.from <= until && from <= it.until)
    }

    pub fn has_killed(&self, process: u32) -> bool {
        self.harms.iter().any(|it| it.killed.contains(&process))
    }

    /// A silent connection is where it was last seen.
    pub fn sightings(&self, connection: &Connection, from: Time, until: Time) -> impl Iterator<Item = &Sighting> {
        let (dialled, until) = (connection.dialled, until.min(connection.ended + SKEW));
        let all = self.sightings.get(&connection.phone).into_iter().flatten();
        let own = all.filter(move |it| dialled <= it.until && it.from <= until);
        let before = own.clone().filter(|it| it.flow.gateway.is_some() && it.from <= from);
        let since = before.map(|it| it.until.min(from)).max().unwrap_or(from);
        own.filter(move |it| since <= it.until + SKEW)
    }

    /// Whether one of its gateways held the connection or forwarded for it in that time, or it had one of its addresses.
    fn met(&self, harm: &Harm, connection: &Connection, from: Time, until: Time) -> bool {
        self.sightings(connection, from, until).any(|Sighting { flow, .. }| match flow.gateway {
            Some(gateway) => harm.gateways.contains(&gateway),
            None => harm.addresses.is_some_and(|(first, last)| (first..=last).contains(&flow.address)),
        })
    }

    /// The same from the fault's start. A move's record is not seen, so one from a leaving gateway may have gone there too.
    fn touched(&self, harm: &Harm, connection: &Connection, until: Time) -> bool {
        let mut leaving = self.during(Cost::Absence, harm.from, harm.from).filter(|_| !harm.gateways.is_empty());
        self.met(harm, connection, harm.from, until) || leaving.any(|it| self.met(it, connection, harm.from, harm.from))
    }

    /// The faults that had touched the connection by then, and had been over for no longer than `after`.
    pub fn on(&self, connection: &Connection, cost: Cost, at: Time, after: Time) -> impl Iterator<Item = &Harm> {
        let recent = self.during(cost, at.saturating_sub(after), at);
        recent.filter(move |it| self.touched(it, connection, at.min(it.until) + SKEW))
    }

    pub fn allow(&self, connection: &Connection, cost: Cost, at: Time, after: Time) -> bool {
        self.on(connection, cost, at, after).next().is_some()
    }

    /// Whether the connection was on a gateway that a fault had put out, and that need not be back in by then.
    pub fn put_out(&self, connection: &Connection, at: Time) -> bool {
        self.during(Cost::Rooms, at.saturating_sub(AFTERMATH), at).any(|it| self.touched(it, connection, at))
    }

    /// Whether its gateway was killed within a second of its end, and so may have taken acknowledged bytes along.
    pub fn killed_near_end(&self, connection: &Connection) -> bool {
        self.allow(connection, Cost::Connections, connection.ended + SECOND, 2 * SECOND)
    }

    /// The kill that took the connection.
    pub fn death(&self, connection: &Connection) -> Option<&Harm> {
        if matches!(connection.end, End::Delivered | End::Drained) {
            return None;
        }
        // A dead gateway sends nothing, so a phone that got more afterwards was on another. A slow one may have read it late.
        let heard = connection.last_got().filter(|_| connection.manner != Manner::Slow).unwrap_or(connection.dialled);
        self.during(Cost::Connections, heard - SECOND, connection.ended).find(|kill| {
            let is_served = |it: &Sighting| it.from.max(kill.until) + SECOND < it.until.min(connection.ended);
            self.touched(kill, connection, kill.until + SKEW)
                && !self
                    .sightings(connection, kill.until, connection.ended)
                    .any(|it| it.flow.is_answer && is_served(it))
        })
    }

    /// The times in which a fault kept the connection from working.
    pub fn hindrances(&self, connection: &Connection) -> Vec<(Time, Time)> {
        let faults = self.on(connection, Cost::Closes, connection.ended, connection.ended - connection.dialled);
        // quinn's probes grow further apart, so it can stall for as long again (docs/other-programs.md).
        let again = |it: &Harm| if connection.device == Device::Quinn { it.until - it.from } else { 0 };
        let death = self.death(connection).map(|kill| (kill.from, connection.ended));
        faults.map(|it| (it.from, it.until + again(it))).chain(death).collect()
    }

    /// The faults in that time that struck enough gateways together to take every copy of a log. No gateway is asked which logs.
    fn on_all_copies(&self, from: Time, until: Time) -> impl Iterator<Item = &Harm> {
        self.during(Cost::Rooms, from, until).filter(move |harm| {
            let together = self.during(Cost::Rooms, harm.from - REPAIR, harm.until.min(until));
            BTreeSet::from_iter(together.flat_map(|it| &it.gateways)).len() >= COPIES
        })
    }

    pub fn took_all_copies(&self, from: Time, until: Time) -> bool {
        self.on_all_copies(from, until).next().is_some()
    }

    /// The same, if that many gateways also died before the copies need have been back.
    pub fn killed_all_copies(&self, from: Time, until: Time) -> bool {
        self.on_all_copies(from, until).any(|harm| {
            let kills = self.during(Cost::Connections, harm.from - REPAIR, harm.until + AFTERMATH);
            BTreeSet::from_iter(kills.flat_map(|it| &it.gateways)).len() >= COPIES
        })
    }
}
