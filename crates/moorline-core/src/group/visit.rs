//! A partition's visit to some of a large group's members. It takes the group's lock twice for all of them, and sends
//! without it, so that many partitions can sweep one group at once.
//!
//! Between the two the visit stands for those members' subscriptions, and their cursors lag behind what they have sent.

use super::log::{Piece, SHARED_LEN_MIN};
use super::roster::{Index, Roster};
use super::subscription::VISIT_LEN_MAX;
use super::{Group, Subscription};
use crate::StreamId;
use crate::connection::{Connection, Key};
use crate::source::Source;
use crate::sync::lock;
use bytes::Bytes;
use std::ops::Range;

/// The bytes for all members together, which is about a slice of work.
const LEN_MAX: usize = 256 << 10;

/// Where a visit keeps the bytes from some cursor to the head.
enum Run {
    Copied(Range<usize>),
    Shared(Bytes),
}

/// A member that is owed one run.
struct Seat {
    connection: Key,
    stream: StreamId,
    index: Index,
    run: usize,
    taken: usize,
}

/// It is empty between visits, and kept for its capacity.
#[derive(Default)]
pub(crate) struct Visit {
    seats: Vec<Seat>,
    /// Each with its cursor.
    runs: Vec<(u64, Run)>,
    copies: Vec<u8>,
}

impl Visit {
    /// Takes up to `count` of the partition's members that are behind. Those that need more than one send go to `others`.
    /// Returns whether the sweep goes on.
    pub fn begin(
        &mut self,
        group: &Group,
        partition: usize,
        count: usize,
        others: &mut Vec<(Key, Subscription)>,
    ) -> bool {
        let mut len = 0;
        lock(&group.0.roster).sweep(partition as u16, |roster, index| {
            let entry = &roster.entries[index as usize];
            let (connection, stream) = (entry.connection, entry.stream);
            len += VISIT_LEN_MAX.min(entry.owed(roster.log.head()) as usize);
            match roster.plain_run(index).and_then(|run| self.keep(roster, run)) {
                Some(run) => self.seats.push(Seat { connection, stream, index, run, taken: 0 }),
                None => others.push((connection, Subscription::new(group.clone(), index))),
            }
            self.seats.len() + others.len() < count && len < LEN_MAX
        })
    }

    /// Returns the run's number, if it is one piece. Neighbours usually have the same.
    #[inline]
    fn keep(&mut self, roster: &mut Roster, run: Range<u64>) -> Option<usize> {
        if self.runs.last().is_none_or(|&(cursor, _)| cursor != run.start) {
            roster.log.share_tail(run.clone());
            let (start, len) = (self.copies.len(), run.end - run.start);
            let kept = match roster.log.read(run.start, run.end) {
                piece if (piece.source().as_slice().len() as u64) < len => return None,
                Piece::Shared(bytes) if len >= SHARED_LEN_MIN => Run::Shared(bytes),
                piece => {
                    self.copies.extend_from_slice(piece.source().as_slice());
                    Run::Copied(start..self.copies.len())
                }
            };
            self.runs.push((run.start, kept));
        }
        Some(self.runs.len() - 1)
    }

    /// The seats' connections, in the order of their numbers.
    pub fn connections(&self) -> impl ExactSizeIterator<Item = Key> {
        self.seats.iter().map(|seat| seat.connection)
    }

    pub fn connection(&self, seat: usize) -> Key {
        self.seats[seat].connection
    }

    #[inline]
    fn source(&self, seat: &Seat) -> Source<'_> {
        match &self.runs[seat.run].1 {
            Run::Copied(range) => Source::Borrowed(&self.copies[range.clone()]),
            Run::Shared(bytes) => Source::Shared(bytes),
        }
    }

    /// Gives a seat's stream as much of its run as it accepts.
    #[inline]
    pub fn send(&mut self, seat: usize, connection: &mut Connection) {
        if connection.is_open() {
            let (stream, source, room) = (self.seats[seat].stream, self.source(&self.seats[seat]), connection.room());
            self.seats[seat].taken = connection.streams.send_from_group(stream, &source, room).unwrap_or(0);
        }
    }

    /// Moves the cursors. Members that have not taken all, or that something has happened to meanwhile, go to `others`.
    pub fn end(&mut self, group: &Group, partition: usize, others: &mut Vec<(Key, Subscription)>) {
        if self.seats.is_empty() {
            return;
        }
        group.change(|roster, effects| {
            for seat in &self.seats {
                roster.advance(seat.index, seat.taken);
                // A group that has become small has no sweep to come for a member that is behind.
                let may_park = roster.plain_run(seat.index).is_some_and(|run| run.is_empty() || !roster.is_small());
                if may_park && seat.taken == self.source(seat).as_slice().len() {
                    roster.park(seat.index, partition as u16, effects);
                } else {
                    others.push((seat.connection, Subscription::new(group.clone(), seat.index)));
                }
            }
        });
        self.seats.clear();
        self.runs.clear();
        self.copies.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Endpoint;
    use crate::driver::EndpointSetup;
    use crate::group::roster::SMALL_GROUP_MAX;

    #[test]
    fn a_message_that_comes_during_a_visit_is_not_forgotten_if_the_group_has_become_small() {
        let (endpoint, _partitions) = Endpoint::new(EndpointSetup::new(1)).unwrap();
        let (group, last) = (endpoint.group(1), SMALL_GROUP_MAX as Index);
        for slot in 0..=last {
            group.change(|roster, effects| {
                let index = roster.join(Key { slot, tag: 1 }, StreamId(0));
                roster.park(index, 0, effects);
            });
        }
        group.publish(b"first").unwrap();
        group.change(|roster, _| (roster.end_subscription(last), roster.drop_handle(last)));

        let (mut visit, mut others) = (Visit::default(), Vec::new());
        visit.begin(&group, 0, usize::MAX, &mut others);
        visit.seats.iter_mut().for_each(|seat| seat.taken = b"first".len());
        group.publish(b"second").unwrap();
        visit.end(&group, 0, &mut others);
        assert_eq!(others.len(), SMALL_GROUP_MAX);
    }
}
