//! A record leaves only for a place that its target has granted.
//!
//! A partition asks for as many as it has connections waiting. It uses the grant in the step in which that comes, and
//! returns the rest. So each record also follows a fresh sign that its target runs.

use super::{AWAITED_MAX, Ledger, Message};
use crate::cluster::{Cluster, Link, View};
use crate::{Instant, MILLISECOND, Micros, SECOND};

/// A sibling that has had no place is not asked again for this long.
const DECLINE_LASTS: Micros = 50 * MILLISECOND;
/// For this long after a refusal, an evacuation prefers any other sibling.
const REFUSAL_COUNTS: Micros = SECOND;
/// A source that has failed does not keep newcomers out for longer. A later record is adopted if there is still room.
const PROMISE_LASTS: Micros = SECOND;

#[derive(Clone, Copy)]
pub(crate) struct Request {
    pub partition: usize,
    pub places: u16,
}

/// Places that this gateway keeps for a sibling's records.
pub(super) struct Promise {
    link: Link,
    places: u16,
    until: Instant,
}

/// What is known of a sibling that may grant places. The lesser is the better target.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Prospect {
    has_refused: bool,
    /// In thousandths.
    pub load: u16,
}

/// The source's side.
impl Ledger {
    /// `None` if that gateway takes no records now. It is dialled if need be.
    pub fn prospect(&mut self, cluster: &Cluster, gateway: u16, now: Instant) -> Option<Prospect> {
        let channel = self.channel(&cluster.link(gateway).ok()?)?;
        let has_refused = channel.refused_at.is_some_and(|at| now < at + REFUSAL_COUNTS);
        (channel.pass.is_some() && channel.declined_at.is_none_or(|at| at + DECLINE_LASTS <= now))
            .then_some(Prospect { has_refused, load: channel.load })
    }

    /// Whether that gateway had no place when it was last asked.
    pub fn has_declined(&self, gateway: u16) -> bool {
        self.channels.iter().any(|it| it.link.gateway() == gateway && it.declined_at.is_some())
    }

    /// Returns false if that gateway takes no records now, or has yet to answer this partition.
    pub fn ask(&mut self, cluster: &Cluster, gateway: u16, partition: usize, waiting: usize, now: Instant) -> bool {
        let link = self.prospect(cluster, gateway, now).and_then(|_| cluster.link(gateway).ok());
        let Some(channel) = link.and_then(|link| self.channel(&link)) else { return false };
        let is_new = !channel.syncs.iter().flatten().any(|it| it.partition == partition);
        is_new.then(|| channel.sync(Some(Request { partition, places: waiting.min(AWAITED_MAX) as u16 }))).is_some()
    }

    /// Returns what has been granted, if anything was asked for.
    pub fn on_synced(&mut self, link: &Link, load: u16, granted: u16, now: Instant) -> Option<Request> {
        let channel = self.channel(link)?;
        let request = channel.syncs.pop_front();
        (channel.load, channel.is_padded) = (load, channel.is_padded && channel.syncs.iter().any(Option::is_none));
        let partition = request??.partition;
        channel.declined_at = (granted == 0).then_some(now);
        Some(Request { partition, places: granted })
    }

    /// The pass that a record must bear, if one can go on that link now.
    pub fn pass_for(&mut self, link: &Link, view: &View) -> Option<u64> {
        let has_room = self.has_room_at(link.gateway());
        let channel = self.channel(link)?;
        let is_in = view.has_holder(link.peer());
        channel.pass.filter(|_| is_in && has_room && channel.backlog.is_empty() && !channel.is_padded)
    }

    pub fn return_places(&mut self, link: &Link, places: u16) {
        self.channel(link).filter(|_| places > 0).into_iter().for_each(|it| it.tell(&Message::Unused(places)));
    }
}

/// The target's side.
impl Ledger {
    pub fn promised(&self) -> u32 {
        self.promises.iter().map(|it| u32::from(it.places)).sum()
    }

    /// `room` is for so many more connections, the promised ones included.
    pub fn on_sync(&mut self, link: &Link, wanted: u16, room: u32, load: u16, now: Instant) {
        let free = if self.takes_records() { room.saturating_sub(self.promised()) } else { 0 };
        let places = free.min(wanted.into()) as u16;
        self.promises.extend((places > 0).then(|| Promise { link: link.clone(), places, until: now + PROMISE_LASTS }));
        self.repeat_pass(link);
        self.channel(link).into_iter().for_each(|it| it.tell(&Message::Synced { load, granted: places }));
    }

    /// Returns whether so many were still kept for that link.
    pub fn redeem(&mut self, link: &Link, mut places: u16) -> bool {
        self.promises.retain_mut(|promise| {
            let taken = if promise.link == *link { promise.places.min(places) } else { 0 };
            (promise.places, places) = (promise.places - taken, places - taken);
            promise.places > 0
        });
        places == 0
    }

    pub(super) fn expire_promises(&mut self, now: Instant) {
        self.promises.retain(|promise| now < promise.until);
    }
}
