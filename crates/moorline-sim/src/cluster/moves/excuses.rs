//! Which phones a fault has touched. No other may lose its connection.

use super::{IDLE_TIMEOUT, PhoneRecord, Scene};
use crate::world::HostId;
use moorline_core::Micros;

/// Probes back off to twice an outage, and a link must then be dialled again.
const STARVED_AFTER: Micros = IDLE_TIMEOUT / 3;

/// What faults have done to one phone.
#[derive(Default)]
pub(super) struct Harm {
    pub excuse: Option<&'static str>,
    /// For how long its way has been blocked since it last heard a gateway, and since one last heard it.
    pub blocked: [Micros; 2],
    /// The gateways that have had its handler or its record since the last look.
    pub visited: Vec<HostId>,
    /// Its connection had ended at the last look, so no later fault explains that.
    is_final: bool,
}

impl Scene {
    /// That machine's process ends, or drains.
    pub(super) fn excuse_phones_of(&self, host: HostId) {
        self.last_ending.set(self.site.world.now());
        let is_touched = |it: &&mut PhoneRecord| it.holder.is_none() || it.harm.visited.contains(&host);
        for phone in self.record().phones.values_mut().filter(|it| !it.harm.is_final).filter(is_touched) {
            let is_held = phone.holder.is_some();
            let excuse =
                if is_held { "excused: its gateway ended" } else { "excused: a gateway ended in its move or dial" };
            phone.harm.excuse.get_or_insert(excuse);
        }
    }

    pub(super) fn note_harm(&mut self, span: Micros) {
        let world = &self.site.world;
        let is_dead = |host| !self.site.machine(host).is_alive || world[host].endpoint.is_shut_down();
        let is_ending = |&&host: &&HostId| is_dead(host) || !world[host].endpoint.is_accepting();
        self.gateways.iter().filter(is_ending).for_each(|&host| self.excuse_phones_of(host));
        let (balancer, wires) = (self.balancer.borrow(), self.site.wires.borrow());
        for (&host, phone) in self.record().phones.iter_mut().filter(|(_, it)| !it.harm.is_final) {
            let holder = phone.holder.as_ref().map(|it| it.host);
            let issuers = Vec::from_iter(
                phone.ids.iter().filter(|id| !phone.has_retired(id)).filter_map(|id| balancer.issuer(id)),
            );
            let via = phone.route.map(|route| balancer.choice_for(route.remote));
            let way = match holder {
                Some(holder) => Vec::from_iter(issuers.iter().copied().chain(via).chain([holder])),
                None => self.gateways.clone(),
            };
            let is_cut = |from| way.iter().any(|&to| from != to && wires.faults.get(&(from, to)) == Some(&None));
            let is_blocked = balancer.tunnels.get(&host).is_some_and(|&until| world.now() < until)
                || way.iter().any(|&it| is_dead(it) || world[it].paused || is_cut(it));
            let harm = &mut phone.harm;
            harm.blocked = harm.blocked.map(|it| it + span * Micros::from(is_blocked));
            harm.visited = holder.into_iter().chain(phone.sent_by).collect();
            harm.is_final = phone.end.is_some() || phone.was_accepted && harm.visited.is_empty();
            harm.excuse = match () {
                () if harm.excuse.is_some() => continue,
                // A grant can outlive its gateway.
                () if phone.given_back.is_some() && world.now() - self.last_ending.get() < IDLE_TIMEOUT => {
                    Some("excused: its target had just ended")
                }
                () if harm.blocked.iter().any(|&it| it >= STARVED_AFTER) => {
                    Some("excused: its way was blocked for long")
                }
                () => None,
            };
        }
    }
}
