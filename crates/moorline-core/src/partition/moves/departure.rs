//! The source's steps: seal, send, and restore after a refusal.

use crate::cluster::moves::{Departure, Message, Moves, Name, OldName, Record};
use crate::cluster::{Cluster, Link};
use crate::connection::Key;
use crate::endpoint::Mail;
use crate::snapshot::{Clock, VERSION};
use crate::{Incoming, Metric, Micros, Partition, SECOND};
use rand::RngCore;

/// How long a connection that cannot go yet is tried again.
const WISH_LASTS: Micros = 5 * SECOND;
/// A larger one would hold up the link, and the packets that follow it.
const RECORD_LEN_MAX: usize = 256 << 10;

impl Partition {
    pub(in crate::partition) fn on_wish(&mut self, key: Key, gateway: u16) {
        let name = self.name_of(key);
        if self.moves().is_none() || gateway == name.gateway {
            self.moving.wishes.remove(&name);
        } else if self.moving.wishes.insert(name, (gateway, self.cx.now + WISH_LASTS)).is_none_or(|it| it.0 != gateway)
        {
            self.moving.untried.entry(gateway).or_default().push_back(name);
            self.review_soon();
        }
    }

    pub(super) fn review_wishes(&mut self) {
        let directory = self.endpoint.directory();
        self.moving.untried.clear();
        self.moving.wishes.retain(|&name, &mut (gateway, until)| match directory.owner(name.key()) {
            Some(owner) if self.cx.now < until => {
                if owner == self.cx.partition {
                    self.moving.untried.entry(gateway).or_default().push_back(name);
                } else {
                    _ = directory.send(owner, Mail::MoveToGateway(name.key(), gateway));
                }
                owner == self.cx.partition
            }
            _ => false,
        });
    }

    pub(super) fn try_departures(&mut self, cluster: &Cluster, moves: &Moves) {
        let mut untried = std::mem::take(&mut self.moving.untried);
        untried.retain(|&gateway, names| {
            while let Some(&name) = names.front() {
                let Some((link, pass)) = moves.ledger().way_to(cluster, gateway) else { break };
                names.pop_front();
                let is_wished = self.moving.wishes.get(&name).is_some_and(|wish| wish.0 == gateway);
                if is_wished && self.depart(cluster, moves, name, &link, pass).is_some() {
                    self.moving.wishes.remove(&name);
                }
            }
            !names.is_empty()
        });
        self.moving.untried = untried;
    }

    /// `None` if the connection stays, as it was.
    fn depart(&mut self, cluster: &Cluster, moves: &Moves, name: Name, link: &Link, pass: u64) -> Option<()> {
        let (key, now, endpoint) = (name.key(), self.cx.now, self.endpoint.clone());
        let is_ending = self.export.is_some() || endpoint.drain_code().is_some() || endpoint.is_shut_down();
        let term = cluster.view(now).filter(|_| !is_ending && self.connections.holds(key))?.own().term;
        // The guard applies the queue.
        self.connections.with(&mut self.cx, key.slot, |_, _| {});
        let (position, cx) = (self.connections.find(key)?, &self.cx);
        let connection = self.connections.get(key.slot).filter(|it| it.may_change_gateway(cx))?;
        let (mut application, mut saved) = (Vec::new(), Vec::new());
        let may_fit = connection.streams.bytes_held() <= RECORD_LEN_MAX as u64;
        (may_fit && moves.shares(connection.local_address()) && connection.save_application(&mut application))
            .then_some(())?;
        connection
            .save(cx, VERSION, None, &mut saved)
            .ok()
            .filter(|()| application.len() + saved.len() <= RECORD_LEN_MAX)?;

        let mut ledger = moves.ledger();
        let (mut names, count) = match ledger.arrivals.get(&name) {
            Some(arrival) => (self.names_kept(arrival, connection, Some(term))?, arrival.moves),
            None => (Vec::new(), 0),
        };
        // One that has been given no ID here needs no further name, however often it moves.
        let below = connection.id_sequences().end;
        if names.last().is_none_or(|last| last.below < below) {
            names.push(OldName { name, below, left: self.name_lifetime() });
        }
        let allowance = self.connections.stated_allowance(position);
        let (application, connection) = (&application[..], &saved[..]);
        let record = Record { pass, moves: count + 1, names, allowance, version: VERSION, application, connection };
        endpoint.directory().close_if_idle(key, || ledger.send(link, name, &record, now, term)).then_some(())?;
        ledger.reserve(link, endpoint.directory().register(self.cx.rng.next_u64(), self.cx.partition));
        drop(ledger);

        self.cx.metrics.count(Metric::ClusterMovesSent);
        for mut it in self.connections.give_up(&mut self.cx, position) {
            let datagram = Incoming { bytes: &mut it.bytes, route: it.route, ecn: it.ecn };
            self.cx.metrics.count(cluster.relay(link.gateway(), record.moves, &datagram));
        }
        Some(())
    }

    pub(super) fn on_answer(&mut self, cluster: &Cluster, moves: &Moves, link: &Link, is_adopted: bool) {
        let Some(departure) = moves.ledger().take_answered(link) else { return };
        if let (false, Some(Message::Record(mut record))) = (is_adopted, Message::decode(&departure.message)) {
            self.cx.metrics.count(Metric::ClusterMovesRefused);
            record.moves += 1;
            record.names.iter_mut().for_each(|old| old.left = old.left.saturating_sub(self.cx.now - departure.at));
            // The slot was reserved by the partition that the connection left.
            departure
                .reserved
                .into_iter()
                .for_each(|key| self.endpoint.directory().adopt(key, self.cx.partition, false));
            let key = departure.reserved.or_else(|| self.register_arrival());
            match key.and_then(|key| self.load_arrival(key, &record, Clock::Shared)) {
                Some(connection) => {
                    let arrival = self.arrival_of(&record, departure.term);
                    moves.ledger().note_arrival(cluster, connection.key, arrival);
                    self.lodge(connection, record.allowance);
                }
                None => {
                    tracing::warn!("a connection was refused by another gateway, and could not be restored here");
                    self.cx.metrics.count(Metric::ClusterMovesLost);
                    key.into_iter().for_each(|key| _ = self.endpoint.directory().release(key));
                }
            }
            return self.endpoint.wake_all();
        }
        self.end_departure(&departure);
    }

    /// A partition that has stopped may never hear the answers, and the endpoint must still become idle.
    pub(in crate::partition) fn release_reserved_slots(&self) {
        let reserved = self.moves().map(|moves| moves.ledger().take_reserved());
        reserved.into_iter().flatten().for_each(|key| _ = self.endpoint.directory().release(key));
    }

    /// Others may wait for its room on the link, or to finish a drain.
    pub(super) fn end_departure(&self, departure: &Departure) {
        departure.reserved.into_iter().for_each(|key| _ = self.endpoint.directory().release(key));
        self.endpoint.wake_all();
    }
}
