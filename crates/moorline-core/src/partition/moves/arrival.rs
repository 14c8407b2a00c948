//! The target's steps: adopt or refuse, and watch over the old names.

use crate::cluster::moves::{Arrival, Moves, Name, OldName, Record};
use crate::cluster::{Cluster, Link};
use crate::connection::{Connection, Context, Key, Loaded};
use crate::endpoint::Mail;
use crate::partition::schedule::Standing;
use crate::snapshot::{Clock, VERSION, Writer};
use crate::{Admission, Code, Metric, Partition, Service};
use rand::{Rng, RngCore};
use std::ops::RangeBounds;
use std::panic::{AssertUnwindSafe, catch_unwind};

impl Partition {
    /// How many more of other gateways' connections this one would take, the promised ones included. It alone decides
    /// whether to invite and what to grant.
    pub(super) fn room_for_arrivals(&self, moves: &Moves) -> u32 {
        if !self.endpoint.is_accepting() || self.endpoint.is_short_of_memory() || !moves.holds_any(self.cx.now) {
            return 0;
        }
        let names_due = self.cx.now + self.name_lifetime();
        let lacks_lease = |it: &Cluster| it.view().is_some_and(|view| !view.is_leased_until(it.id(), names_due));
        if self.endpoint.cluster().is_some_and(lacks_lease) {
            return 0;
        }
        let free = self.places().saturating_sub(self.endpoint.directory().connections());
        // Workers are balanced, so this one's load speaks for all.
        let in_time = self.connections.scheduler.room(self.connections.len()).saturating_mul(self.cx.partitions);
        self.ask_service(|service| service.room_for_moves()).unwrap_or(0).min(free as usize).min(in_time) as u32
    }

    pub(super) fn ask_service<T>(&self, question: impl FnOnce(&dyn Service) -> T) -> Option<T> {
        self.cx.service().and_then(|service| catch_unwind(AssertUnwindSafe(|| question(service))).ok())
    }

    /// Whether it could have dialled this gateway.
    fn would_admit(&self, connection: &Connection) -> bool {
        let (Some((remote, peer)), Some(tls)) = (connection.client(), &self.tls) else { return false };
        let admits = |service: &dyn Service| tls.would_admit(peer) && service.admit(remote, true) != Admission::Refuse;
        self.moves().is_some_and(|moves| moves.holds(connection.local_address(), self.cx.now))
            && self.ask_service(admits) == Some(true)
    }

    pub(super) fn on_record(
        &mut self,
        cluster: &Cluster,
        moves: &Moves,
        link: &Link,
        number: u64,
        record: &Record<'_>,
    ) {
        let len = record.application.len() + record.connection.len() + record.places.len();
        let is_granted = moves.ledger().redeem(link, 1);
        let has_place = is_granted || self.room_for_arrivals(moves) > moves.promised();
        let is_welcome = has_place && self.endpoint.is_accepting() && !self.endpoint.is_short_of_memory_for(len as u64);
        let mut ledger = moves.ledger();
        let is_admitted = is_welcome && ledger.admits(cluster, record, self.cx.now);
        let Some(key) = is_admitted.then(|| self.register_arrival()).flatten() else {
            return ledger.answer(link, number, false);
        };
        // Under the same lock as the pass, so that no inquiry is answered in between. If the record is refused after
        // all, its source's claim is the later.
        ledger.note_arrival(cluster, key, self.arrival_of(record));
        drop(ledger);
        let connection = self.load_arrival(key, record, Some(link));
        moves.ledger().answer(link, number, connection.is_some());
        match connection {
            Some(connection) => {
                self.cx.metrics.count(Metric::ClusterMovesAdopted);
                self.lodge(connection, record.allowance);
            }
            None => _ = self.endpoint.directory().release(key),
        }
    }

    fn register_arrival(&mut self) -> Option<Key> {
        self.endpoint.directory().register(self.cx.rng.next_u64(), self.cx.partition)
    }

    pub(super) fn arrival_of(&self, record: &Record<'_>) -> Arrival {
        Arrival { names: record.names.clone(), at: self.cx.now, moves: record.moves, is_placed: record.is_placed }
    }

    /// It has sent nothing. With no `source`, the record is this gateway's own.
    pub(super) fn load_arrival(
        &mut self,
        key: Key,
        record: &Record<'_>,
        source: Option<&Link>,
    ) -> Option<Box<Connection>> {
        let is_own = source.is_none();
        let mut connection = self.load_record(key, record, source, |this, connection| {
            (is_own || this.would_admit(connection)) && this.cx.keys.stage(connection.config_in_use()).is_some()
        })?;
        connection.on_changed_gateway(&mut self.cx);
        Some(connection)
    }

    /// The service is asked last, so a handler that it makes is never dropped for a refusal.
    pub(super) fn load_record(
        &mut self,
        key: Key,
        record: &Record<'_>,
        source: Option<&Link>,
        is_fit: impl FnOnce(&Self, &mut Connection) -> bool,
    ) -> Option<Box<Connection>> {
        let clock = if source.is_some() { Clock::Foreign } else { Clock::Shared };
        let writer = (record.version == VERSION).then(|| Writer { clock, ..Writer::local() })?;
        let (mut connection, is_understood) =
            match Connection::load(&mut self.cx, key, self.tls.as_ref()?, &writer, record.connection).ok()? {
                Loaded::Whole(connection) => (connection, true),
                Loaded::NotUnderstood(connection) => (connection, false),
            };
        connection.accounting.has_changed_gateway = true;
        if !(is_understood && is_fit(self, &mut connection) && self.restore_with_places(&mut connection, record)) {
            self.cx.stated_allowance = None;
            connection.leave_tables(&mut self.cx);
            _ = catch_unwind(AssertUnwindSafe(|| drop(connection)));
            return None;
        }
        Some(connection)
    }

    /// Returns whether it has a handler.
    fn restore_with_places(&mut self, connection: &mut Connection, record: &Record<'_>) -> bool {
        let Some(shards) = self.endpoint.shards() else { return false };
        let is_restored = shards.restore_places(&self.endpoint, connection.key, record.places).is_some()
            && (connection.has_application() || connection.restore_application(&mut self.cx, record.application));
        shards.settle_places(connection);
        is_restored
    }

    /// Gives it to any partition, since one reads all of a link.
    pub(super) fn lodge(&mut self, connection: Box<Connection>, allowance: u16) {
        let standing = Standing::with_allowance(self.cx.stated_allowance.take().unwrap_or(allowance));
        let (key, partition) = (connection.key, self.cx.rng.random_range(0..self.cx.partitions));
        let (directory, mail) = (self.endpoint.directory(), Mail::Arrival(connection, Box::new(standing)));
        // In a drain, a partition that looks empty may finish before it reads its mail.
        let kept =
            if self.endpoint.is_accepting() { directory.hand_over(key, partition, mail).err() } else { Some(mail) };
        if let Some(mail) = kept {
            self.on_mail(mail);
        }
    }

    /// Every partition that an unsettled connection comes to must watch it, and it may go on before the next review.
    pub(in crate::partition) fn watch_arrival(&mut self, key: Key) {
        self.review_soon();
        let name = self.name_of(key);
        self.with_moves(|this, _, moves| this.review_arrivals(moves, name..=name));
    }

    /// The names that the peer has not retired. `None` if one of them may have been forgotten by its issuer.
    pub(super) fn names_kept(&self, arrival: &Arrival, it: &Connection) -> Option<Vec<OldName>> {
        let kept = arrival.names.iter().filter(|old| old.below > it.id_sequences().start);
        kept.map(|old| {
            let left = old.left.checked_sub(self.cx.now - arrival.at).filter(|&left| left > 0)?;
            Some(OldName { left, ..*old })
        })
        .collect()
    }

    pub(super) fn review_arrivals(&mut self, moves: &Moves, names: impl RangeBounds<Name>) {
        let mut decided = Vec::new();
        let is_over = |name: &Name, arrival: &mut Arrival| {
            let Some(connection) = self.connections.get(name.slot).filter(|it| it.key == name.key()) else {
                return self.endpoint.directory().owner(name.key()).is_none();
            };
            let kept = self.names_kept(arrival, connection);
            let is_over = kept.as_ref().is_none_or(Vec::is_empty);
            decided.extend(is_over.then_some((name.slot, kept.is_some())));
            is_over
        };
        moves.ledger().arrivals.extract_if(names, is_over).for_each(drop);
        for (slot, is_settled) in decided {
            self.connections.with(&mut self.cx, slot, |connection, cx| {
                connection.accounting.has_changed_gateway = false;
                if !is_settled {
                    close_unclaimed(connection, cx);
                }
            });
        }
    }
}

fn close_unclaimed(connection: &mut Connection, cx: &mut Context) {
    cx.metrics.add(Metric::ClusterMovesUnsettled, (!connection.has_ended()).into());
    connection.fail(cx, Code::NO_ERROR.because("the connection kept the IDs of a gateway that it had left"));
}
