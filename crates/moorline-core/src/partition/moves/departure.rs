//! The source's steps: seal, send, and restore after a refusal or for want of an answer.

use super::wishes::Cause;
use crate::cluster::moves::{Departure, Hold, Moves, Name, OldName, Record};
use crate::cluster::{Cluster, Link};
use crate::connection::{Connection, Consent, Key, Passage};
use crate::group::LastCall;
use crate::snapshot::VERSION;
use crate::{
    Code, ConnectionError, Handler, Incoming, Instant, MILLISECOND, Metric, Micros, Partition, StreamId, Turn, micros,
};
use rand::RngCore;
use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Once;

/// A long record holds up the link, and the packets that follow it. So an evacuation leaves such a one until the others
/// have gone.
const RECORD_LEN_MAX: usize = 256 << 10;
/// Its parts' lengths have 32 bits.
const LATE_RECORD_LEN_MAX: usize = u32::MAX as usize;

/// How long a record may wait for its renewal, beside what slow links add. That takes a few milliseconds, and a beat
/// more if one is lost or the leader has changed.
const RENEWAL_PATIENCE: Micros = 250 * MILLISECOND;

/// Any worker may have brought the answer that a held record waits for.
const RELEASE_EVERY: Micros = 500;

#[derive(Clone, Copy)]
pub(super) struct Attempt<'a> {
    pub cause: Cause,
    pub link: &'a Link,
    pub pass: u64,
    /// It follows [`Partition::publish_unread`].
    pub has_read: bool,
}

/// The handler of a connection whose application has had its end already.
struct Nobody;

impl Handler for Nobody {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, _: &[u8], _: bool) -> usize {
        0
    }
}

/// `moorline fleet` reads these lines, to learn which phones have died with a gateway that never sent to them.
fn log_move(remote: SocketAddr, to: u16) {
    tracing::debug!(target: "moorline_core::moves", %remote, to, "a connection moves");
}

impl Partition {
    /// A relay leaves messages unread while its member is full. In a record that is never answered, nobody would know
    /// whether the target had published them. So they are published, and confirmed, before the record leaves.
    fn publish_unread(&mut self, cluster: &Cluster, key: Key) {
        cluster.shards().forget_partials(key);
        self.connections.with(&mut self.cx, key.slot, |connection, cx| {
            let _room = LastCall::begin(connection.held());
            connection.streams.offer_unread_again();
            connection.dispatch_remaining(cx);
        });
    }

    /// After a kill nobody knows what the target did, so work leaves only if the service can be told that.
    fn may_leave_in_doubt(&self, connection: &Connection) -> bool {
        static WARNING: Once = Once::new();
        let may_leave =
            self.ask_service(|it| it.restore_unanswered().is_some()) == Some(true) || !connection.may_hold_work();
        if !may_leave {
            WARNING.call_once(|| {
                tracing::warn!(
                    "connections with a saved state or unread bytes cannot move, and an evacuation drains them; \
                     add Service::restore_unanswered or ListenerOptions::on_unanswered_move"
                )
            });
        }
        may_leave
    }

    /// The peer hears nothing while its record is held.
    fn hold_max(&self) -> Micros {
        micros(self.cx.transport.idle_timeout) / 4
    }

    /// Asks for the renewal that a record which is sealed now must await, and returns when that is due.
    ///
    /// `None` unless one has just come as quickly, with a lease for the target that outlasts a name. So with no majority,
    /// or a slow one, no phone is silenced in vain again and again.
    fn ask_for_renewal(&self, cluster: &Cluster, link: &Link) -> Option<Instant> {
        let (now, target, view) = (self.cx.now, link.peer(), cluster.view()?);
        // The leader may be farther than the target, but the shards time their links only while they use them.
        let patience = (RENEWAL_PATIENCE + cluster.shards().slack().max(2 * link.rtt())).min(self.hold_max());
        cluster.want_view_since(now);
        let is_prompt = view.is_leased_since(target, Instant(now.0.saturating_sub(patience)));
        (is_prompt && view.is_leased_until(target, now + self.name_lifetime())).then_some(now + patience)
    }

    /// `None` if the connection stays.
    pub(super) fn depart(&mut self, cluster: &Cluster, moves: &Moves, name: Name, attempt: Attempt<'_>) -> Option<()> {
        let Attempt { cause, link, pass, has_read } = attempt;
        let (key, now, endpoint) = (name.key(), self.cx.now, self.endpoint.clone());
        let is_ending = endpoint.drain_code().is_some() || endpoint.is_shut_down();
        let shards = cluster.shards();
        let renewal_due =
            (!is_ending && self.connections.holds(key)).then(|| self.ask_for_renewal(cluster, link))??;
        shards.barrier(now)?;
        // The guard applies the queue.
        self.connections.with(&mut self.cx, key.slot, |_, _| {});
        let mut consent = Consent::NotYet;
        self.connections.with(&mut self.cx, key.slot, |it, cx| {
            consent = it.prepare_move(cx, cause == Cause::Packets, cause == Cause::Evacuation)
        });
        let seal = match consent {
            Consent::Unasked => None,
            Consent::NotYet => return None,
            Consent::Sealed(seal) => Some(seal),
        };
        // Its handler may have chosen since the wish, even just now.
        let choice = moves.ledger().leanings.of(key).choice;
        (cause == Cause::Evacuation || choice == (cause == Cause::Handler).then(|| link.gateway())).then_some(())?;
        let is_sealed = seal.is_some();
        let (position, cx) = (self.connections.find(key)?, &self.cx);
        let connection = self.connections.get(key.slot).filter(|it| it.may_change_gateway(cx, is_sealed))?;
        let (mut application, mut saved) = (Vec::new(), Vec::new());
        let is_late = self.moving.sweep.as_ref().is_some_and(|sweep| sweep.has_gone_round);
        let len_max = if is_late { LATE_RECORD_LEN_MAX } else { RECORD_LEN_MAX };
        let may_fit = connection.streams.bytes_held() <= len_max as u64;
        (may_fit && moves.shares(connection.local_address()) && connection.save_application(&mut application))
            .then_some(())?;
        self.may_leave_in_doubt(connection).then_some(())?;
        let places = &shards.save_places(key)?[..];
        connection.save(cx, VERSION, None, &mut saved).ok()?;
        let len = Some(application.len() + saved.len() + places.len()).filter(|&len| len <= len_max)?;
        // The peer hears nothing until the whole record has arrived.
        if !moves.ledger().make_way(link, len, micros(cx.transport.idle_timeout) / 2) {
            self.await_window(name, link.gateway());
            return None;
        }
        // Last, because a member that has passed its limit must have room again before it can pass it anew.
        if !(has_read || is_sealed || places.is_empty()) && connection.streams.with_unread().next().is_some() {
            (!shards.has_overrun(key)).then(|| self.publish_unread(cluster, key))?;
            return self.depart(cluster, moves, name, Attempt { has_read: true, ..attempt });
        }
        (!shards.has_unread_message(connection)).then_some(())?;

        let (mut names, count) = match moves.ledger().arrivals.get(&name) {
            Some(arrival) => (self.names_kept(arrival, connection)?, arrival.moves),
            None => (Vec::new(), 0),
        };
        // One that has been given no ID here needs no further name, however often it moves.
        let below = connection.id_sequences().end;
        if names.last().is_none_or(|last| last.below < below) {
            names.push(OldName { name, below, left: self.name_lifetime() });
        }
        let (remote, _) = connection.client()?;
        let allowance = self.connections.stated_allowance(position);
        let (application, connection) = (&application[..], &saved[..]);
        let record = Record {
            pass,
            moves: count + 1,
            names,
            is_placed: cause == Cause::Handler,
            allowance,
            version: VERSION,
            application,
            connection,
            places,
        };
        // Again, since the handler may have published meanwhile.
        let mut barrier = shards.barrier(now)?;
        barrier.until = barrier.until.min(now + self.hold_max());
        let hold = Hold { sealed: now, renewal_due, barrier };
        let reserved = endpoint.directory().register_stand_in(self.cx.rng.next_u64(), self.cx.partition)?;
        let mut ledger = moves.ledger();
        if !endpoint.directory().close_if_idle(key, || ledger.send(link, name, &record, reserved, hold)) {
            drop(ledger);
            endpoint.directory().release(reserved);
            return None;
        }
        // Another partition may read the answer before the handler has been told.
        ledger.keep_seal(link, seal.clone());
        drop(ledger);

        self.cx.metrics.count(Metric::ClusterMovesSent);
        log_move(remote, link.gateway());
        for mut it in self.connections.give_up(&mut self.cx, position, is_sealed) {
            let datagram = Incoming { bytes: &mut it.bytes, route: it.route, ecn: it.ecn };
            self.cx.metrics.count(cluster.relay(name, link.gateway(), record.moves, &datagram));
        }
        self.release_records(cluster, moves);
        Some(())
    }

    /// Sends the held records whose holds are over. One that has waited too long is served here again.
    pub(super) fn release_records(&mut self, cluster: &Cluster, moves: &Moves) {
        let (withdrawn, holds_more) = moves.ledger().release(cluster, self.cx.now);
        self.moving.next_release = if holds_more { self.cx.now + RELEASE_EVERY } else { Instant::NEVER };
        for held in withdrawn {
            let Some(departure) = moves.ledger().take_withdrawn(&held) else { continue };
            self.take_back(cluster, moves, &departure);
            self.on_wish(departure.reserved, held.link.gateway());
            held.packets.iter().for_each(|packet| self.on_moves_message(cluster, moves, &held.link, packet, true));
            self.endpoint.wake_all();
        }
    }

    pub(super) fn on_answer(&mut self, cluster: &Cluster, moves: &Moves, link: &Link, number: u64, is_adopted: bool) {
        let Some(departure) = moves.ledger().take_answered(link, number, is_adopted, self.cx.now) else { return };
        if is_adopted {
            return self.end_departure(&departure);
        }
        self.take_back(cluster, moves, &departure);
    }

    /// No other gateway has used the record.
    fn take_back(&mut self, cluster: &Cluster, moves: &Moves, departure: &Departure) {
        self.cx.metrics.count(Metric::ClusterMovesRefused);
        let mut record = departure.record();
        record.moves += 1;
        record.names.iter_mut().for_each(|old| old.left = old.left.saturating_sub(self.cx.now - departure.at));
        let (key, unwanted) = (self.claim_slot(departure), Code::NO_ERROR.because("the server is draining"));
        let loaded = if departure.ends_with(&ConnectionError::Failed(unwanted)) {
            self.load_to_close(key, &record)
        } else {
            self.load_arrival(key, &record, None)
        };
        let Some(connection) = loaded else {
            moves.ledger().forget_record(&record);
            let error = Code::INTERNAL_ERROR.because("the connection could not be restored after a refused move");
            return self.make_last_calls(departure, ConnectionError::Failed(error));
        };
        connection.client().inspect(|&(remote, _)| log_move(remote, cluster.id().number));
        moves.ledger().note_arrival(cluster, connection.key, self.arrival_of(&record));
        self.lodge(connection, record.allowance);
    }

    /// Only its peer has yet to be told.
    fn load_to_close(&mut self, key: Key, record: &Record<'_>) -> Option<Box<Connection>> {
        let mut connection = self.load_record(key, record, None, |this, connection| {
            connection.set_application(Box::new(Nobody));
            this.cx.keys.stage(connection.config_in_use()).is_some()
        })?;
        connection.on_changed_gateway(&mut self.cx);
        let code = self.endpoint.evacuation().map_or(0, |it| it.code);
        connection.abort(&mut self.cx, code, "the server is draining");
        Some(connection)
    }

    /// The slot was reserved by the partition that the connection left.
    fn claim_slot(&self, departure: &Departure) -> Key {
        self.endpoint.directory().adopt(departure.reserved, self.cx.partition, false);
        departure.reserved
    }

    /// The record may be the only copy of what was acknowledged, so its handler is restored for its last calls. The target
    /// may have used its keys, so nothing is sent.
    pub(super) fn give_back(&mut self, departure: &Departure) {
        self.make_last_calls(departure, ConnectionError::MoveUnanswered);
    }

    fn make_last_calls(&mut self, departure: &Departure, error: ConnectionError) {
        self.cx.metrics.count(Metric::ClusterMovesLost);
        let key = self.claim_slot(departure);
        let prepare = |_: &Self, connection: &mut Connection| {
            connection.cold.set_passage((error == ConnectionError::MoveUnanswered).then_some(Passage::Unanswered));
            departure.ends_with(&error).then(|| connection.set_application(Box::new(Nobody)));
            true
        };
        match self.load_record(key, &departure.record(), None, prepare) {
            Some(mut connection) => {
                let cx = &mut self.cx;
                connection.leave_tables(cx);
                _ = catch_unwind(AssertUnwindSafe(move || connection.tell_only_handler(cx, error)));
                self.cx.stated_allowance = None;
            }
            None => tracing::warn!("a move has failed, and the service did not restore what its handler had saved"),
        }
        self.end_departure(departure);
        self.endpoint.wake_all();
    }

    /// A gateway that has shut down will never hear the answers, and the endpoint must still become idle.
    pub(in crate::partition) fn give_back_departures(&mut self) {
        self.give_back_after(0);
    }

    /// Gives back the records that have awaited their answers for so long.
    pub(super) fn give_back_after(&mut self, wait: Micros) {
        let departures = self.moves().map(|moves| moves.ledger().take_departures(|it| self.cx.now - it.at >= wait));
        departures.into_iter().flatten().for_each(|departure| self.give_back(&departure));
    }

    fn end_departure(&self, departure: &Departure) {
        self.endpoint.directory().release(departure.reserved);
    }
}
