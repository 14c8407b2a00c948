//! A way round a cut between two gateways. A third that hears both relays their datagrams, and links notice only the
//! delay. journal/detours.md has the reasons.
//!
//! A sibling that is in doubt is probed directly, and then through each relay in turn. Only an echo begins a detour, so
//! one that is dead, paused or overloaded draws no traffic to the relays.

use super::probe::Probe;
use super::{Cluster, lock};
use crate::keys::{FleetKeys, Hop};
use crate::{Instant, MILLISECOND, Micros, SECOND};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

/// Between a gateway's rounds of probes, in a small cluster. In a larger one, all may be probing one slow sibling.
const ROUND: Micros = 100 * MILLISECOND;
const PROBED_IN_A_ROUND: usize = 16;
/// By the whole cluster. In a split everybody is in doubt, and the relays have other work.
const RELAYED_IN_A_ROUND: usize = 100;
/// After so many turns without an echo another relay is tried.
const SILENT_TURNS: u32 = 3;
/// After so many without a use or a new doubt, a sibling is no longer probed.
const IDLE_TURNS: u32 = 100;
/// A dial or a link that waits raises a new doubt after so many of its own looks.
pub(super) const DOUBT_EVERY: u64 = 4;
/// A path that takes longer is no better than a cut one.
const ECHO_WITHIN: Micros = SECOND;

#[derive(Default)]
struct Doubt {
    /// When it was first probed. An earlier probe's relayed echo has been overtaken by a direct one.
    since: Option<Instant>,
    turns: u32,
    silent_turns: u32,
    idle_turns: u32,
    via: Option<u16>,
    /// The relay that the sibling's own detour takes, which is probed next. To follow it unasked would keep both on a detour for good.
    hint: Option<u16>,
    /// Where a link sends to. A sibling that has dialled may have done so from another address than the plan's.
    link_address: Option<SocketAddr>,
}

#[derive(Default)]
pub(super) struct Detours {
    doubts: BTreeMap<u16, Doubt>,
    /// Nothing answers an envelope, so these are probed at each tick.
    forwarded_to: BTreeSet<u16>,
    /// For how many rounds each dial has been under way.
    dials: BTreeMap<u16, u64>,
    /// Those that this gateway hears.
    pub relays: BTreeMap<u16, SocketAddr>,
    cursor: u16,
    next_round: Instant,
}

impl Detours {
    pub fn doubt(&mut self, gateway: u16, link_address: Option<SocketAddr>) {
        let doubt = self.doubts.entry(gateway).or_default();
        (doubt.idle_turns, doubt.link_address) = (0, link_address.or(doubt.link_address));
    }

    fn take_via(&mut self, gateway: u16) -> Option<SocketAddr> {
        let doubt = self.doubts.get_mut(&gateway).filter(|doubt| doubt.via.is_some())?;
        doubt.idle_turns = 0;
        self.relays.get(&doubt.via?).copied()
    }

    pub fn on_echo(&mut self, now: Instant, echo: &Probe) {
        let Some(doubt) = self.doubts.get_mut(&echo.target).filter(|_| now - echo.at < ECHO_WITHIN) else {
            return;
        };
        if echo.via.is_none() {
            self.doubts.remove(&echo.target);
        } else if doubt.since.is_some_and(|since| since <= echo.at)
            && (doubt.via.is_none() || doubt.via == echo.via || doubt.silent_turns > SILENT_TURNS)
        {
            (doubt.via, doubt.silent_turns) = (echo.via, 0);
        }
    }

    pub fn len(&self) -> usize {
        self.doubts.values().filter(|doubt| doubt.via.is_some()).count()
    }

    pub fn deadline(&self) -> Instant {
        if self.doubts.is_empty() && self.dials.is_empty() { Instant::NEVER } else { self.next_round }
    }

    /// The siblings that are to be probed now, and through which relay.
    fn round(&mut self, now: Instant, own: u16, listed: usize) -> Vec<(u16, Option<u16>)> {
        let in_turn = self.doubts.range(self.cursor..).chain(self.doubts.range(..self.cursor));
        let (mut probes, mut relayed) = (Vec::new(), 0);
        for gateway in Vec::from_iter(in_turn.map(|(&gateway, _)| gateway).take(PROBED_IN_A_ROUND)) {
            let doubt = self.doubts.entry(gateway).or_default();
            doubt.since.get_or_insert(now);
            let others = Vec::from_iter(self.relays.keys().copied().filter(|&relay| relay != own && relay != gateway));
            let next = others.get((usize::from(own) + doubt.turns as usize) % others.len().max(1)).copied();
            let via = doubt
                .via
                .filter(|_| doubt.silent_turns < SILENT_TURNS)
                .or(doubt.hint.take())
                .or(next.filter(|_| doubt.turns > 0));
            probes.push((gateway, None));
            probes.extend(via.map(|via| (gateway, Some(via))));
            for count in [&mut doubt.turns, &mut doubt.silent_turns, &mut doubt.idle_turns] {
                *count = count.wrapping_add(1);
            }
            (self.cursor, relayed) = (gateway.wrapping_add(1), relayed + usize::from(via.is_some()));
            if relayed * listed >= RELAYED_IN_A_ROUND {
                break;
            }
        }
        probes
    }
}

impl Cluster {
    /// The probes that are due. `relays` are those that this gateway hears.
    pub(super) fn take_probes(
        &self,
        now: Instant,
        may_answer: impl Fn(u16) -> bool,
        is_tick: bool,
        relays: impl FnOnce() -> BTreeMap<u16, SocketAddr>,
    ) -> Vec<Probe> {
        let links = &mut *lock(&self.0.links);
        let (listed, detours, own) = (links.listed(), &mut links.detours, self.gateway());
        if is_tick && detours.doubts.len() < PROBED_IN_A_ROUND {
            // From another place each time, so that all have their turns.
            let all = std::mem::take(&mut detours.forwarded_to);
            let some = all.iter().cycle().skip(mix(now.0) as usize % all.len().max(1));
            some.take(PROBED_IN_A_ROUND).for_each(|&gateway| detours.doubt(gateway, None));
        }
        if now < detours.next_round {
            return Vec::new();
        }
        detours.next_round = now + ROUND * listed.div_ceil(16).clamp(1, 4) as Micros;
        let last = std::mem::take(&mut detours.dials);
        for &gateway in links.dialling.keys() {
            let rounds = *detours.dials.entry(gateway).or_insert(last.get(&gateway).map_or(0, |rounds| rounds + 1));
            if rounds % DOUBT_EVERY == 1 {
                detours.doubt(gateway, None);
            }
        }
        detours.doubts.retain(|&gateway, doubt| doubt.idle_turns < IDLE_TURNS && may_answer(gateway));
        let process = self.id().process;
        let probe = |(target, via)| Probe { asker: own, target, via, is_echo: false, process, at: now };
        detours.relays = relays();
        detours.round(now, own, listed).into_iter().map(probe).collect()
    }

    /// Where a sibling's envelopes go by the plan, and whether that is a relay that must pass them on.
    pub(crate) fn way_for_envelopes(&self, gateway: u16) -> Option<(SocketAddr, bool)> {
        let mut links = lock(&self.0.links);
        let address = links.address_of(gateway)?;
        links.detours.forwarded_to.insert(gateway);
        let relay = links.detours.take_via(gateway);
        Some((relay.unwrap_or(address), relay.is_some()))
    }

    /// The sibling at a link's address and the address of a relay, if its datagrams take a detour.
    pub(super) fn detour_to(&self, address: SocketAddr) -> Option<(u16, SocketAddr)> {
        let mut links = lock(&self.0.links);
        let (&gateway, _) = links.detours.doubts.iter().find(|&(&gateway, doubt)| {
            doubt.via.is_some() && [doubt.link_address, links.address_of(gateway)].contains(&Some(address))
        })?;
        Some((gateway, links.detours.take_via(gateway)?))
    }

    /// Takes a datagram that is on a detour. `None` if it is forged.
    pub(crate) fn on_detour<'a>(&self, keys: &FleetKeys, datagram: &'a mut [u8]) -> Option<Detoured<'a>> {
        let (hop, mut links) = (keys.take_hop(datagram)?, lock(&self.0.links));
        Some(match hop {
            Hop::First { to, datagram } => {
                links.address_of(to).map_or(Detoured::Lost, |to| Detoured::Onward(to, datagram))
            }
            Hop::Last { from, via, datagram } => {
                links.detours.doubts.entry(from).or_default().hint = Some(via);
                links.address_of(from).map_or(Detoured::Lost, |from| Detoured::Arrived(from, datagram))
            }
        })
    }
}

pub(crate) enum Detoured<'a> {
    /// This gateway must send it there.
    Onward(SocketAddr, &'a mut [u8]),
    /// As if it had come directly from there.
    Arrived(SocketAddr, &'a mut [u8]),
    /// The plan lacks its sibling.
    Lost,
}

/// SplitMix64's finalizer.
fn mix(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}
