//! The bytes that wait to go to each peer, those that have come from it, and whether it answers promptly.

use crate::roster::Roster;
use crate::tape::Tape;
use crate::wire::{self, Frame, MAGIC, VERSION};
use crate::{Id, Map, Micros};

/// Tapes are not read into a link that holds this much. What waits is then held once, where it already is.
const FULL: usize = 64 << 10;

/// A peer that takes this long to answer is reported to the planner.
pub(crate) const LATE_AFTER: Micros = 250_000;

/// What a snapshot has put in a link holds answers up for a while after its last piece.
const SNAPSHOT_LINGERS: Micros = 1_000_000;

/// While a peer is late, so many others are pinged to compare it with. Those that are late too make room for more.
const COMPARED: usize = 3;

/// A peer that is not in the plan may be newer than the plan, or its last bytes may still be on their way.
const STRANGER_KEPT: Micros = 600_000_000;

/// Why a link must be reset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum LinkError {
    /// The peer is of a release that this one cannot speak with.
    #[error("the peer speaks version {0} of the log's frames, and this gateway speaks version {VERSION}")]
    Version(u8),
    /// The bytes are not a frame.
    #[error("the peer sent a malformed frame")]
    Malformed,
    /// The two ends differ in how many shards or nodes there are.
    #[error("the peer sent a frame for shard {0}, which this node does not have")]
    Shard(u16),
}

impl LinkError {
    /// Whether the peer's release is older than this one, and has other rules for rooms.
    pub fn is_earlier_release(self) -> bool {
        matches!(self, Self::Version(version) if version < VERSION)
    }
}

#[derive(Default)]
pub(crate) struct Link {
    unsent: Tape,
    pub unread: Tape,
    /// Nothing more is read from it until it is reset.
    pub is_broken: bool,
    /// Its process has ended, so it carries nothing either way. Bytes from it may still be on their way.
    pub has_ended: bool,
    listed_at: Option<u64>,
    pub heard_at: Option<Micros>,
    /// A shard waits for room in it.
    has_refused: bool,
    /// It has carried something since the last ping. Idle links have none.
    is_used: bool,
    pinged_at: Option<Micros>,
    /// When the latest snapshots were first and last seen to move, in either direction.
    snapshots: Option<(Micros, Micros)>,
    /// A piece of one has come since the last tick. The sender's pings wait behind the rest, so it is answered unasked.
    owes_pong: bool,
}

impl Link {
    fn write(&mut self, shard: u16, frame: &Frame) {
        if self.has_ended {
            return;
        }
        if self.unsent.end() == 0 {
            wire::put(&(MAGIC, VERSION), self.unsent.writer());
        }
        wire::put(&(shard, frame), self.unsent.writer());
    }

    fn note_snapshot(&mut self, now: Micros) {
        let first = self.snapshots.filter(|&(_, last)| now < last + SNAPSHOT_LINGERS).map_or(now, |(first, _)| first);
        self.snapshots = Some((first, now));
    }
}

pub(crate) struct Links {
    me: Id,
    pub all: Map<Id, Link>,
    /// Whether a link has refused since this was last taken.
    pub has_refused: bool,
}

impl Links {
    pub fn new(me: Id) -> Self {
        Self { me, all: Map::default(), has_refused: false }
    }

    /// Sends a short frame, however full the link is.
    pub fn send(&mut self, to: Id, shard: u16, frame: &Frame) {
        let link = self.all.entry(to).or_default();
        link.is_used |= !matches!(frame, Frame::Pong);
        link.write(shard, frame);
    }

    /// If not, the shard gets another turn once there is.
    pub fn has_room(&mut self, to: Id) -> bool {
        let Some(link) = self.all.get_mut(&to).filter(|link| link.unsent.len() >= FULL || link.has_ended) else {
            return true;
        };
        (link.has_refused, self.has_refused) = (true, true);
        false
    }

    /// Whether the peer has a link, which has taken bytes. If not, the shard gets another turn once it has.
    pub fn is_open(&mut self, to: Id) -> bool {
        let link = self.all.entry(to).or_default();
        let is_open = to == self.me || link.unsent.start() > 0;
        link.has_refused |= !is_open;
        self.has_refused |= !is_open;
        is_open
    }

    /// Offers each peer's bytes, and says whether that made room for a shard that waits.
    pub fn drain(&mut self, mut take: impl FnMut(Id, &[u8]) -> usize) -> bool {
        let mut has_made_room = false;
        for (&peer, link) in self.all.iter_mut().filter(|(peer, link)| **peer != self.me && !link.unsent.is_empty()) {
            let taken = take(peer, link.unsent.all());
            link.unsent.forget(taken);
            has_made_room |= taken > 0 && link.unsent.len() < FULL && std::mem::take(&mut link.has_refused);
        }
        has_made_room
    }

    /// What a node says to itself takes no link. Returns `None` if there was nothing, and else as `drain`.
    pub fn loop_back(&mut self) -> Option<bool> {
        let link = self.all.get_mut(&self.me).filter(|link| !link.unsent.is_empty())?;
        link.unread.writer().extend_from_slice(link.unsent.all());
        link.unsent.forget(link.unsent.len());
        Some(std::mem::take(&mut link.has_refused))
    }

    pub fn has_unsent(&self) -> bool {
        self.all.iter().any(|(&peer, link)| peer != self.me && !link.unsent.is_empty())
    }

    pub fn on_pong(&mut self, from: Id, is_sent_snapshot: bool, now: Micros) {
        let link = self.all.entry(from).or_default();
        link.pinged_at = None;
        if is_sent_snapshot {
            // So it is asked again, although all of the snapshot may have been written.
            link.is_used = true;
            link.note_snapshot(now);
        }
    }

    pub fn on_snapshot(&mut self, from: Id, now: Micros) {
        let link = self.all.entry(from).or_default();
        link.owes_pong = true;
        link.note_snapshot(now);
    }

    /// The peers with which snapshots are still moving, and have taken long enough to make answers late.
    pub fn copying_from(&self, now: Micros) -> impl Iterator<Item = Id> {
        let is_long = move |(first, last)| last - first >= LATE_AFTER / 2 && now < last + SNAPSHOT_LINGERS;
        self.all.iter().filter(move |(_, link)| link.snapshots.is_some_and(is_long)).map(|it| *it.0)
    }

    /// Forgets both directions. A peer that was being waited for is still late until it answers.
    pub fn reset(&mut self, peer: Id) {
        let Some(link) = self.all.get_mut(&peer).filter(|link| !link.has_ended) else { return };
        *link =
            Link { pinged_at: link.pinged_at, heard_at: link.heard_at, listed_at: link.listed_at, ..Link::default() };
        if link.pinged_at.is_some() {
            link.write(0, &Frame::Ping);
        }
    }

    /// The plan at that version lists the peer. So it has ended if that plan, or a later one, does not.
    pub fn note_member(&mut self, peer: Id, version: u64) {
        self.all.entry(peer).or_default().listed_at.get_or_insert(version);
    }

    /// Pings the links that are in use, and those whose peers are in doubt.
    ///
    /// The planner believes no gateway that finds most others late. One that uses a single link must be able to find that.
    pub fn ping(&mut self, is_in_doubt: impl Fn(Id) -> bool, now: Micros) {
        let has_late_member = self.late(now).any(|peer| self.all[&peer].listed_at.is_some() && !is_in_doubt(peer));
        let mut to_compare = if has_late_member { COMPARED } else { 0 };
        for (&peer, link) in &mut self.all {
            if std::mem::take(&mut link.owes_pong) {
                link.write(0, &Frame::Pong);
            }
            let may_ping = peer != self.me && link.pinged_at.is_none() && !link.has_ended;
            let is_compared = to_compare > 0 && link.listed_at.is_some();
            if may_ping && (std::mem::take(&mut link.is_used) || is_in_doubt(peer) || is_compared) {
                to_compare -= usize::from(is_compared);
                link.pinged_at = Some(now);
                link.write(0, &Frame::Ping);
            }
        }
    }

    /// Ends the links to processes that have ended, and forgets them much later.
    pub fn prune(&mut self, roster: &Roster, now: Micros) {
        self.all.retain(|&peer, link| {
            if peer == self.me || roster.has(peer) || link.listed_at > Some(roster.version) {
                return true;
            }
            if link.listed_at.is_some() {
                *link = Link { has_ended: true, heard_at: Some(now), ..Link::default() };
            }
            now < *link.heard_at.get_or_insert(now) + STRANGER_KEPT
        });
    }

    pub fn late(&self, now: Micros) -> impl Iterator<Item = Id> {
        self.all.iter().filter(move |(_, link)| link.pinged_at.is_some_and(|at| at + LATE_AFTER < now)).map(|it| *it.0)
    }

    /// Gives back the memory that it no longer needs, and counts the rest.
    pub fn shrink(&mut self) -> usize {
        self.all.values_mut().map(|link| link.unsent.shrink() + link.unread.shrink()).sum()
    }
}
