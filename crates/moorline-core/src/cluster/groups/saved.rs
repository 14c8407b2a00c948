//! Members' places, which pass with their connection to another gateway.

use super::frame::{Entry, Field, Frame, Mark, fields};
use super::replica::{FORERUNNERS_LEN_MAX, Forerunners, Replica};
use super::seat::{End, Feed, Handle, Seat, SeatIndex, Sent};
use super::way::Way;
use crate::cluster::{Cluster, Link, lock};
use crate::connection::{Connection, Key};
use crate::group::Seating;
use crate::wire::Reader;
use crate::{Endpoint, StreamId};
use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;

/// The stream of a [`Place`] that has the next one's forerunners. The release before is sent none.
const NO_STREAM: u64 = u64::MAX;

fields! {
    /// A seat.
    #[derive(Default)]
    struct Place<'a> {
        name: u64,
        stream: u64,
        /// Its source keeps the place under this number.
        ticket: u64,
        home: Option<u16>,
        at: Option<Mark>,
        /// What its stream has yet to take of the entries before that. `None` if it gets no more.
        owed: Option<&'a [u8]>,
        unconfirmed: &'a [u8],
        sent: Sent,
        has_handle: bool,
        /// 0.2.0 drops all that such a member publishes.
        is_lost: bool,
        has_overrun: bool,
    }
}

impl<'a> Place<'a> {
    fn of_forerunners(name: u64, Forerunners { number, from, entries }: &'a Forerunners) -> Self {
        let sent = Sent { from: *from, ..Sent::default() };
        Self { name, stream: NO_STREAM, ticket: *number, unconfirmed: entries, sent, ..Self::default() }
    }

    /// Whether it has whole entries, and a whole number of them was sent.
    fn is_sound(&self) -> bool {
        let is_boundary = |offset| {
            let mut lens = Entry::all_in(self.unconfirmed).map(|entry| entry.len() as u64);
            std::iter::successors(Some(0), |end| Some(end + lens.next()?)).any(|end| end == offset)
        };
        is_boundary(self.sent.len) && is_boundary(self.unconfirmed.len() as u64)
    }
}

fn places_in(saved: &[u8]) -> impl Iterator<Item = Place<'_>> {
    let mut from = Reader::new(saved);
    std::iter::from_fn(move || Place::take(&mut from))
}

/// The group, ticket and mark of each saved seat that is in a log.
fn marks_in(saved: &[u8]) -> impl Iterator<Item = (u64, u64, Mark)> {
    places_in(saved).filter_map(|place| Some((place.name, place.ticket, place.at?)))
}

impl Replica {
    fn save_place(&self, seat: &Seat, owed: Option<&[u8]>, out: &mut Vec<u8>) -> Option<Mark> {
        let at = self.head.and_then(|head| seat.mark(head));
        let (name, home, stream) = (self.group.name(), self.home(), seat.stream.map_or(0, |(_, stream)| stream.0));
        Place {
            name,
            stream,
            ticket: seat.sender,
            home,
            at,
            owed,
            unconfirmed: &seat.unconfirmed,
            sent: seat.sent,
            has_handle: seat.handle != Handle::Gone,
            is_lost: false,
            has_overrun: seat.has_overrun,
        }
        .put(out);
        at
    }
}

/// A connection's saved places, while it may yet stay. Dropping this undoes [`Cluster::hold_places`].
pub(crate) struct HeldPlaces<'a> {
    cluster: &'a Cluster,
    connection: Key,
    saved: Vec<u8>,
}

impl HeldPlaces<'_> {
    /// They have been sent.
    pub fn leave(mut self) {
        if !std::mem::take(&mut self.saved).is_empty() {
            self.cluster.for_seats_of(self.connection, |replica, _, index, _| replica.seat(index).may_stay = false);
        }
    }
}

impl Deref for HeldPlaces<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.saved
    }
}

impl Drop for HeldPlaces<'_> {
    fn drop(&mut self) {
        if !self.saved.is_empty() {
            self.cluster.for_seats_of(self.connection, |replica, _, index, _| replica.seat(index).stay());
            self.cluster.release_places(&self.saved);
        }
    }
}

impl Cluster {
    /// Saves the places of a connection that is to leave on that link. They stay good for as long as it has no turn. The
    /// seats here go on, and once the connection has gone they still deliver what it published.
    ///
    /// `None` with a member whose messages are unsent: the two gateways could send them to different logs, or it could
    /// begin there amid them. The same with one whose feed begins or ends behind a neighbour's unconfirmed message, and
    /// with one that is cut off while its stream has yet to hear of it, and with one whose forerunners are unsent.
    pub(crate) fn hold_places(&self, connection: Key, link: &Link) -> Option<HeldPlaces<'_>> {
        if let Some(shards) = self.shards() {
            return Some(HeldPlaces { cluster: self, connection, saved: shards.save_places(connection)? });
        }
        let way = lock(&self.groups().siblings).way_of(link).cloned();
        self.hold_places_by(connection, way)
    }

    /// Another partition reads the log meanwhile, so each seat is saved, kept and marked under one hold of its lock.
    pub(super) fn hold_places_by(&self, connection: Key, way: Option<Arc<Way>>) -> Option<HeldPlaces<'_>> {
        let (mut held, mut may_move) = (HeldPlaces { cluster: self, connection, saved: Vec::new() }, true);
        let link = way.as_ref().and_then(|way| way.link.as_ref());
        let is_upgraded = link.is_some_and(|link| lock(&self.groups().siblings).way_if_upgraded(link).is_some());
        let (mut room, mut copied) = (if is_upgraded { FORERUNNERS_LEN_MAX } else { 0 }, None);
        self.for_seats_of(connection, |replica, cx, index, _| {
            replica.send_all_of(cx, index);
            let seat = &replica.seats[index as usize];
            let owed = match &seat.feed {
                _ if seat.is_abandoned() => None,
                Feed::Owed(owed) => Some(owed.clone()),
                Feed::Shared(member) => {
                    let owed = member.owed();
                    may_move &= owed.is_some() || member.has_ended();
                    owed
                }
                Feed::None => None,
            };
            if owed.is_some() || seat.handle != Handle::Gone {
                may_move &= !seat.has_unsent();
                may_move &= !replica.could_overtake(index);
                may_move &= !replica.has_second_copy(index);
                may_move &= owed.is_none() || !replica.is_bound_to_queue(index);
                let name = replica.group.name();
                if copied != Some(name) && replica.has_forerunners(index, room) {
                    let copy = replica.copy_queue(cx.scope);
                    copy.iter().for_each(|copy| Place::of_forerunners(name, copy).put(&mut held.saved));
                    may_move &= copy.is_some();
                    (room, copied) = (room - copy.map_or(0, |copy| copy.entries.len()), Some(name));
                }
                let at = replica.save_place(seat, owed.as_deref(), &mut held.saved);
                at.zip(way.clone()).into_iter().for_each(|(at, way)| replica.keep_place(index, at, way));
                (replica.seat(index).is_left_behind, replica.seat(index).may_stay) = (true, true);
            }
        });
        may_move.then_some(held)
    }

    /// The connection's places have been sent, so another gateway may have them.
    pub(crate) fn leave_places_behind(&self, connection: Key, saved: &[u8]) {
        if self.has_control() {
            return;
        }
        let streams = BTreeSet::from_iter(places_in(saved).map(|place| (place.name, place.stream)));
        self.for_seats_of(connection, |replica, _, index, stream| {
            replica.seat(index).is_left_behind |= streams.contains(&(replica.group.name(), stream.0));
        });
    }

    /// Whether a member that may come back has sent entries to that log, with no answer.
    pub(super) fn has_mover_in_doubt(&self, name: u64, epoch: u64) -> bool {
        let is_in_doubt = |it: Place<'_>| it.name == name && it.sent.len > 0 && it.sent.from.epoch == epoch;
        self.moves().is_some_and(|moves| moves.ledger().unanswered_places().flat_map(places_in).any(is_in_doubt))
    }

    /// The home need not keep the places of a connection that has stayed, or come back.
    pub(crate) fn release_places(&self, saved: &[u8]) {
        if self.has_control() {
            return;
        }
        marks_in(saved).for_each(|(name, ticket, _)| _ = self.with_replica(name, |it, _| it.on_seated(ticket)));
    }

    /// The connection that came on that link has been adopted.
    pub(crate) fn take_over_places(&self, link: &Link, saved: &[u8]) {
        if self.has_control() {
            return;
        }
        let Some(way) = lock(&self.groups().siblings).way_of(link).cloned() else { return };
        for (name, ticket, _) in marks_in(saved) {
            self.with_replica(name, |replica, _| replica.take_over_place(ticket, way.clone()))
                .unwrap_or_else(|| way.send(&Frame::Seated { name, ticket }));
        }
    }

    /// Call it before the handler is restored, and [`Self::settle_places`] after. `None` if they cannot be read.
    pub(crate) fn restore_places(
        &self,
        endpoint: &Endpoint,
        connection: Key,
        saved: &[u8],
        source: Option<&Link>,
    ) -> Option<()> {
        if let Some(shards) = self.shards() {
            return shards.restore_places(endpoint, connection, saved);
        }
        let way = source.and_then(|link| lock(&self.groups().siblings).way_if_upgraded(link));
        let (from, mut forerunners) = (&mut Reader::new(saved), None);
        while !from.is_empty() {
            let Place { name, stream, ticket, home, at, owed, unconfirmed, sent, has_handle, has_overrun, .. } =
                Place::take(from).filter(Place::is_sound)?;
            if stream == NO_STREAM {
                forerunners =
                    source.map(|_| Forerunners { number: ticket, from: sent.from, entries: unconfirmed.into() });
                continue;
            }
            let forerunners = forerunners.take();
            #[cfg(feature = "test-hooks")]
            self.show_all(sent.from.epoch, None, &unconfirmed[..sent.len as usize]);
            let (group, feed) = (endpoint.cluster_group(name), owed.map_or(Feed::None, |it| Feed::Owed(it.to_vec())));
            let handle = if has_handle { Handle::Unclaimed } else { Handle::Gone };
            self.with_shard_of(name, |replicas, _, scope| {
                let new = Seat::new(scope.unique(), Some((connection, StreamId(stream))), feed);
                let source = way.clone().map(|way| (ticket, way));
                let mut seat = Seat { unconfirmed: unconfirmed.into(), sent, source, handle, has_overrun, ..new };
                if seat.handle == Handle::Gone && seat.is_fed() {
                    seat.end = End::Fin(None);
                    seat.tell(&group, |stream| Seating::Joined { by_writer: false }.of(stream));
                    if unconfirmed.is_empty() {
                        return seat.finish(&group);
                    }
                }
                replicas.open(&group);
                replicas.with(scope, name, |replica, cx| {
                    forerunners.into_iter().for_each(|copy| replica.keep_forerunners(cx, way.clone(), copy));
                    replica.add(cx, seat, at, home)
                });
            });
        }
        Some(())
    }

    /// The seat that the stream had in the group of that name, if that spans the cluster.
    pub(crate) fn claim_place(&self, connection: Key, stream: StreamId, name: u64) -> Option<SeatIndex> {
        let mut claimed = None;
        self.for_seats_of(connection, |replica, _, index, own| {
            if (replica.group.name(), own, claimed) == (name, stream, None)
                && replica.seat(index).handle == Handle::Unclaimed
            {
                (replica.seat(index).handle, claimed) = (Handle::Held, Some(index));
            }
        });
        claimed
    }

    /// A member that the handler has not asked for counts as dropped. With no handler, the source has the members back.
    pub(crate) fn settle_places(&self, connection: &Connection) {
        if let Some(shards) = self.shards() {
            return shards.settle_places(connection);
        }
        self.for_seats_of(connection.key, |replica, cx, index, _| {
            replica.seat(index).is_left_behind |= !connection.has_application();
            if !connection.has_application() {
                replica.leave_to_source(cx, index);
            }
            if replica.seat(index).handle == Handle::Unclaimed {
                replica.abandon(cx, index, connection.config.dropped_code);
            }
            if !connection.has_application() {
                replica.follow_queue(cx);
            }
        });
    }
}
