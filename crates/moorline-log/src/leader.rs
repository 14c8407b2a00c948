//! A shard's leader: it orders what gateways publish, commits what all copies have, and sends each gateway its feed.

use crate::copy::Copy;
use crate::feed::Feed;
use crate::follower::Follower;
use crate::shard::Context;
use crate::wire::{self, Entry, Frame, Record};
use crate::{Id, Map, Micros, Room, RoomId, Row, Source};
use serde_bytes::Bytes;

/// A gateway that has attached.
struct Reader {
    source: Source,
    attempt: u32,
    /// An offset in the feed's tape, or `None` while it must be told of a gap.
    sent: Option<u64>,
}

/// How one feed is getting on, whether or not its reader is attached.
#[derive(Default)]
struct Watch {
    /// The feed had this many items at that time, and its reader has yet to have them all.
    mark: Option<(u64, Micros)>,
    floor_told: u64,
}

#[derive(Default)]
pub(crate) struct Leader {
    /// The log's end when this epoch began. An earlier leader may have committed all that, unknown to this one.
    inherited: u64,
    followers: Vec<Follower>,
    readers: Map<Id, Reader>,
    watches: Map<Source, Watch>,
    /// The end of its own last entry. It makes no more while that is uncommitted, or a stalled log would fill with them.
    own_end: u64,
}

impl Leader {
    /// Begins an epoch. Readers attach again as they learn of it.
    pub fn new<R: Room>(copy: &mut Copy<R>, row: &Row, cx: &mut Context<R>) -> Self {
        copy.drop_partial_entry();
        let listed = row.copies[1..].iter().map(|&id| Follower::new(id, true, copy.applied));
        let followers: Vec<_> = listed.chain(row.recruit.map(|id| Follower::new(id, false, copy.applied))).collect();
        followers.iter().for_each(|follower| cx.send(follower.id, &Frame::Row(row.clone())));
        Self { inherited: copy.log.end(), followers, ..Self::default() }
    }

    /// Tells its readers and followers of the row that ends its epoch.
    pub fn resign<R: Room>(self, row: &Row, cx: &mut Context<R>) {
        let followers = self.followers.iter().map(|it| it.id).filter(|id| !self.readers.contains_key(id));
        followers.chain(self.readers.keys().copied()).for_each(|id| cx.send(id, &Frame::Row(row.clone())));
    }

    pub fn on_link_reset<R: Room>(&mut self, peer: Id, row: &Row, cx: &mut Context<R>) {
        self.readers.swap_remove(&peer);
        if let Some(follower) = self.followers.iter_mut().find(|it| it.id == peer) {
            follower.on_link_reset();
            cx.send(peer, &Frame::Row(row.clone()));
            self.watches.values_mut().for_each(|watch| watch.floor_told = 0);
        }
    }

    pub fn on_frame<R: Room>(&mut self, from: Id, frame: Frame, copy: &mut Copy<R>, cx: &Context<R>) {
        match frame {
            Frame::Attach { source, attempt, cursor, .. } if !cx.roster.has_ended(source) => {
                let feed = &mut copy.machine.gateways.entry(source).or_default().feed;
                feed.trim(cursor);
                let sent = (feed.floor() == cursor).then(|| feed.tape.start());
                self.readers.insert(from, Reader { source, attempt, sent });
            }
            Frame::Publish { offset, bytes } => {
                if let Some(&Reader { source, .. }) = self.readers.get(&from) {
                    wire::put(&Entry::Queued { at: copy.clock(cx.now), source, offset, bytes }, copy.log.writer());
                }
            }
            Frame::Fed { cursor } => {
                if let Some(gateway) = self.readers.get(&from).and_then(|it| copy.machine.gateways.get_mut(&it.source))
                {
                    gateway.feed.trim(cursor);
                }
            }
            Frame::Ack { offset, .. } => {
                self.followers.iter_mut().filter(|it| it.id == from).for_each(|follower| follower.on_ack(offset));
            }
            _ => {}
        }
    }

    /// Does a bounded amount of work, and says whether more can be done at once.
    pub fn turn<R: Room>(&mut self, copy: &mut Copy<R>, row: &Row, cx: &mut Context<R>) -> bool {
        let acked = self.followers.iter().filter(|it| it.is_awaited()).map(|it| it.acked).min();
        let mut has_more = copy.apply(acked.unwrap_or(copy.log.end()).max(copy.commit), cx.now, cx.space);
        for follower in &mut self.followers {
            has_more |= follower.send(copy, row, false, cx);
        }
        copy.log.forget_before(self.followers.iter().map(|it| it.acked).fold(copy.applied, u64::min));
        for (&id, reader) in &mut self.readers {
            if let Some(gateway) = copy.machine.gateways.get(&reader.source) {
                has_more |= reader.send(id, &gateway.feed, cx);
            }
        }
        has_more
    }

    /// Whether the recruit has all that is committed, and will have all that is committed in this epoch.
    pub fn has_ready_recruit<R>(&self, copy: &Copy<R>, row: &Row) -> bool {
        let recruit = self.followers.last().filter(|it| Some(it.id) == row.recruit);
        recruit.is_some_and(|it| it.is_awaited() && it.acked >= copy.commit.max(self.inherited))
    }

    /// Tells the followers what they may apply and forget, and gives up feeds that have waited for `patience`.
    /// Says whether it needs the next tick.
    pub fn tick<R: Room>(&mut self, copy: &mut Copy<R>, row: &Row, patience: Micros, cx: &mut Context<R>) -> bool {
        let mut is_busy = false;
        for follower in &mut self.followers {
            follower.send(copy, row, true, cx);
            is_busy |= !follower.is_told(copy.applied);
        }
        let has_room = self.followers.iter().all(|it| cx.links.has_room(it.id));
        self.watches.retain(|source, _| copy.machine.gateways.contains_key(source));
        for (&source, gateway) in &mut copy.machine.gateways {
            let (feed, watch) = (&mut gateway.feed, self.watches.entry(source).or_default());
            watch.mark.take_if(|(count, _)| *count <= feed.floor());
            if let Some((count, _)) = watch.mark.take_if(|(_, at)| *at + patience < cx.now) {
                feed.trim(count);
            }
            if !feed.tape.is_empty() {
                watch.mark.get_or_insert((feed.count(), cx.now));
            }
            if has_room && watch.floor_told < feed.floor() {
                watch.floor_told = feed.floor();
                let frame = Frame::Trim { epoch: row.epoch, source, cursor: feed.floor() };
                self.followers.iter().for_each(|follower| cx.send(follower.id, &frame));
            }
            is_busy |= !feed.tape.is_empty() || watch.floor_told < feed.floor();
        }
        is_busy
    }

    /// Whether it may append entries of its own.
    pub fn is_caught_up<R>(&self, copy: &Copy<R>) -> bool {
        copy.applied >= self.own_end.max(self.inherited)
    }

    pub fn upkeep<R: Room>(&mut self, room: RoomId, command: &[u8], copy: &mut Copy<R>, now: Micros) {
        let record = Record { room, command: Bytes::new(command) };
        wire::put(&Entry::Upkeep { at: copy.clock(now), record }, copy.log.writer());
        self.own_end = copy.log.end();
    }

    /// It takes nothing more from them, so no record of theirs follows the entry that forgets them.
    pub fn forget_ended<R: Room>(&mut self, copy: &mut Copy<R>, cx: &Context<R>) {
        self.readers.retain(|_, reader| !cx.roster.has_ended(reader.source));
        for &source in copy.machine.gateways.keys().filter(|&&source| cx.roster.has_ended(source)) {
            wire::put(&Entry::Forget(source), copy.log.writer());
            self.own_end = copy.log.end();
        }
    }

    pub fn bytes_held(&self) -> usize {
        self.followers.iter().map(Follower::bytes_held).sum::<usize>()
            + self.readers.capacity() * size_of::<(Id, Reader, [usize; 2])>()
            + self.watches.capacity() * size_of::<(Source, Watch, [usize; 2])>()
    }
}

impl Reader {
    /// Says whether more could go at once.
    fn send<R: Room>(&mut self, id: Id, feed: &Feed, cx: &mut Context<R>) -> bool {
        let attempt = self.attempt;
        if self.sent == Some(feed.tape.end()) || !cx.links.has_room(id) {
            return false;
        }
        let sent = match self.sent.filter(|&sent| sent >= feed.tape.start()) {
            Some(sent) => {
                let bytes = Bytes::new(feed.tape.piece(sent));
                cx.send(id, &Frame::Feed { attempt, bytes });
                sent + bytes.len() as u64
            }
            None => {
                let Some(own) = feed.own_dropped() else { return false };
                cx.send(id, &Frame::Skip { attempt, cursor: feed.floor(), own });
                feed.tape.start()
            }
        };
        self.sent = Some(sent);
        sent < feed.tape.end()
    }
}
