//! A member that moves takes along a copy of its last gateway's queue. If that gateway fails before its queue has passed
//! those entries, the new one sends the copy ahead of the member's own. The home knows the repeats.
//!
//! The source has sent them all to one log, and they go to no other. It alone answers for them, so no seat awaits them here.

use super::queue::Serial;
use super::{Cx, Replica, Tie};
use crate::cluster::groups::Scope;
use crate::cluster::groups::frame::{Frame, Mark};
use crate::cluster::groups::seat::{Feed, Handle, Seat, SeatIndex};
use crate::cluster::groups::way::Way;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The most that a connection takes along. A room that is backed up has megabytes, and may have thousands of members to move.
pub(in crate::cluster::groups) const FORERUNNERS_LEN_MAX: usize = 16 << 10;

pub(in crate::cluster::groups) struct Forerunners {
    /// Rises with each copy that the source makes. The latest has all that it still lacks an answer for.
    pub number: u64,
    /// They went to this mark's log, and none is before it.
    pub from: Mark,
    pub entries: Vec<u8>,
}

/// Those that have come to a replica.
#[derive(Default)]
pub(super) struct Copies {
    /// Each with the way to its source, while a seat waits for that.
    spare: Vec<(Arc<Way>, Forerunners)>,
    /// These are sent after each attach, until the queue has passed an entry that follows them.
    due: Vec<(Serial, Forerunners)>,
}

impl Replica {
    /// Whether the seat has a neighbour's entry ahead of it, in a queue of at most that length.
    pub fn has_forerunners(&self, index: SeatIndex, len_max: usize) -> bool {
        self.queue.last_of_others(index).is_some() && self.queue.len() <= len_max
    }

    /// `None` unless all of the queue has been sent to the present log.
    pub fn copy_queue(&self, scope: Scope<'_>) -> Option<Forerunners> {
        let (mut from, mut entries, mut copied) = (self.head?, Vec::new(), BTreeMap::new());
        for (index, len) in self.queue.entries() {
            let (seat, start) = (&self.seats[index as usize], copied.entry(index).or_insert(0));
            if seat.has_unsent() || seat.sent.is_outside(from.epoch) {
                return None;
            }
            from.offset = from.offset.min(seat.sent.from.offset);
            entries.extend_from_slice(&seat.unconfirmed[*start..*start + len]);
            *start += len;
        }
        Some(Forerunners { number: scope.unique(), from, entries })
    }

    /// Call it just before their member is added. Without a `way`, the link to the source has ended already.
    pub fn keep_forerunners(&mut self, cx: &mut Cx<'_>, way: Option<Arc<Way>>, copy: Forerunners) {
        let Some(way) = way else { return self.send_ahead(cx, copy) };
        let spare = &mut self.movers.get_or_insert_default().copies.spare;
        match spare.iter_mut().find(|(own, _)| Arc::ptr_eq(own, &way)) {
            Some((_, last)) if last.number < copy.number => *last = copy,
            Some(_) => {}
            None => spare.push((way, copy)),
        }
    }

    /// Some waits have ended. The sources that `have_failed` to pass their entries are stood in for.
    pub(super) fn review_forerunners(&mut self, cx: &mut Cx<'_>, have_failed: &[Arc<Way>]) {
        let Some(movers) = &mut self.movers else { return };
        let has_failed = |way: &Arc<Way>| have_failed.iter().any(|it| Arc::ptr_eq(it, way));
        let needed = Vec::from_iter(movers.copies.spare.extract_if(.., |(way, _)| has_failed(way)));
        let sources = || movers.behind.iter().flat_map(|&index| &self.seats[index as usize].source);
        movers.copies.spare.retain(|(way, _)| sources().any(|(_, source)| Arc::ptr_eq(source, way)));
        movers.copies.due.retain(|&(serial, _)| !self.queue.has_passed(serial));
        needed.into_iter().for_each(|(_, copy)| self.send_ahead(cx, copy));
    }

    /// Only the answer to an attach says whether the home would still know the repeats.
    fn send_ahead(&mut self, cx: &mut Cx<'_>, copy: Forerunners) {
        if let Tie::Attached(way, _) = &self.tie {
            self.attach_by(cx.scope, way.clone());
        }
        let index = self.add(cx, Seat::new(cx.scope.unique(), None, Feed::None), None, None);
        self.publish(index, &[]);
        self.seat(index).handle = Handle::Gone;
        let serial = self.seat(index).serials[0];
        self.movers.get_or_insert_default().copies.due.push((serial, copy));
    }

    /// For a replica with no home. If it has nothing of its own to send, they must not keep the process from exiting.
    pub(super) fn drop_lone_forerunners(&mut self, cx: &mut Cx<'_>) {
        let due = self.movers.iter().flat_map(|it| &it.copies.due);
        let is_mark = |index| due.clone().any(|(serial, _)| self.seats[index as usize].serials.front() == Some(serial));
        if self.queue.entries().all(|(index, _)| is_mark(index)) {
            for index in self.awaiting_seats() {
                self.drop_oldest(cx, index);
                self.free_if_unused(cx, index);
            }
        }
    }

    /// Whether any may have yet to come back.
    pub(super) fn awaits_forerunners(&self) -> bool {
        self.movers.iter().flat_map(|it| &it.copies.due).any(|&(serial, _)| !self.queue.has_passed(serial))
    }

    pub(super) fn forerunners_len(&self) -> usize {
        let Some(Copies { spare, due }) = self.movers.as_ref().map(|it| &it.copies) else { return 0 };
        spare.iter().map(|it| &it.1).chain(due.iter().map(|it| &it.1)).map(|it| it.entries.len()).sum()
    }

    /// For a replica that has just attached. The home would not know a repeat of an entry before that mark.
    pub(super) fn send_forerunners(&mut self, scope: Scope<'_>, forgotten: Mark) {
        let (Some(movers), Tie::Attached(way, _), Some(_)) = (&mut self.movers, &self.tie, &scope.ring.view) else {
            return;
        };
        let is_known = |it: &Forerunners| it.from.epoch == forgotten.epoch && it.from.offset >= forgotten.offset;
        movers.copies.due.retain(|(serial, it)| !self.queue.has_passed(*serial) && is_known(it));
        for (_, Forerunners { entries, .. }) in &movers.copies.due {
            way.send(&Frame::Publish { name: self.group.name(), entries });
        }
    }
}
