//! A shard's leader: it orders what gateways publish, commits what all copies have, and sends each gateway its feed.

use crate::copy::Copy;
use crate::feed::Feed;
use crate::follower::Follower;
use crate::reader::Reader;
use crate::shard::Context;
use crate::upkeep::PATIENCE_MAX;
use crate::wire::{self, Entry, Frame, Record};
use crate::{Id, Micros, Room, RoomId, Row, Source};
use serde_bytes::Bytes;

pub(crate) struct Leader {
    epoch: u64,
    /// The log's end when this epoch began. An earlier leader may have committed all that, unknown to this one.
    inherited: u64,
    followers: Vec<Follower>,
    /// A follower may have missed a `Trim`.
    owes_floors: bool,
    /// The end of its own last entry.
    own_end: u64,
    /// That was committed when this sweep began. Otherwise a stalled log would fill with such entries.
    does_upkeep: bool,
    /// Each reader that has asked for a lease, its attempt, and the end of the entry whose commit grants it.
    renewals: Vec<(Id, u32, u64)>,
}

impl Leader {
    /// Begins an epoch. Readers attach again as they learn of it.
    pub fn new<R: Room>(copy: &mut Copy<R>, row: &Row, cx: &mut Context<R>) -> Self {
        copy.drop_partial_entry();
        let listed = row.copies[1..].iter().map(|&id| Follower::new(id, true, copy.applied));
        let followers: Vec<_> = listed.chain(row.recruit.map(|id| Follower::new(id, false, copy.applied))).collect();
        followers.iter().for_each(|follower| cx.send(follower.id, &Frame::Row(row.clone())));
        Self {
            epoch: row.epoch,
            inherited: copy.log.end(),
            followers,
            owes_floors: true,
            own_end: 0,
            does_upkeep: false,
            renewals: Vec::new(),
        }
    }

    /// Tells its readers and followers of the row that ends its epoch.
    pub fn resign<R: Room>(self, copy: &mut Copy<R>, row: &Row, cx: &mut Context<R>) {
        let mut peers: Vec<_> = self.followers.iter().map(|follower| follower.id).collect();
        for gateway in copy.machine.gateways.values_mut() {
            gateway.mark = None;
            peers.extend(gateway.reader.take().map(|reader| reader.id));
        }
        peers.sort_unstable();
        peers.dedup();
        peers.into_iter().for_each(|id| cx.send(id, &Frame::Row(row.clone())));
    }

    pub fn on_link_reset<R: Room>(&mut self, peer: Id, copy: &mut Copy<R>, row: &Row, cx: &mut Context<R>) {
        copy.machine.gateways.values_mut().for_each(|gateway| _ = gateway.reader.take_if(|it| it.id == peer));
        if let Some(follower) = self.followers.iter_mut().find(|it| it.id == peer) {
            follower.on_link_reset();
            cx.send(peer, &Frame::Row(row.clone()));
            self.owes_floors = true;
        }
    }

    pub fn on_frame<R: Room>(&mut self, from: Id, frame: Frame, copy: &mut Copy<R>, cx: &mut Context<R>) {
        let reader = |source: Source| copy.machine.gateways.get(&source)?.reader.as_ref().filter(|it| it.id == from);
        let is_attached = |source| reader(source).is_some();
        match frame {
            Frame::Attach { source, attempt, cursor, .. } if !cx.roster.has_ended(source) => {
                cx.links.note_member(from, source.since());
                let gateway = copy.machine.gateways.entry(source).or_default();
                self.trim(source, &mut gateway.feed, cursor, cx);
                gateway.reader = Some(Reader::new(from, attempt, cursor, &gateway.feed));
                gateway.owe(source, &mut copy.machine.owed);
            }
            Frame::Publish { source, offset, bytes } if is_attached(source) => {
                if from != cx.me {
                    copy.machine.prefetch_all(bytes);
                }
                wire::put(&Entry::Queued { at: copy.clock(cx.now), source, offset, bytes }, copy.log.writer());
            }
            Frame::Renew { source } => {
                let Some(attempt) = reader(source).map(|it| it.attempt) else { return };
                let nothing = Entry::Queued { at: copy.clock(cx.now), source, offset: 0, bytes: Bytes::new(&[]) };
                wire::put(&nothing, copy.log.writer());
                self.renewals.retain(|it| it.0 != from);
                self.renewals.push((from, attempt, copy.log.end()));
            }
            Frame::Fed { source, cursor } if is_attached(source) => {
                self.trim(source, &mut copy.machine.gateways[&source].feed, cursor, cx);
            }
            Frame::Ack { offset, .. } => {
                self.followers.iter_mut().filter(|it| it.id == from).for_each(|follower| follower.on_ack(offset));
            }
            _ => {}
        }
    }

    fn trim<R: Room>(&mut self, source: Source, feed: &mut Feed, cursor: u64, cx: &mut Context<R>) {
        if cursor > feed.floor() {
            feed.trim(cursor);
            self.tell_floor(source, cursor, cx);
        }
    }

    fn tell_floor<R: Room>(&mut self, source: Source, cursor: u64, cx: &mut Context<R>) {
        for follower in &self.followers {
            if cx.links.has_room(follower.id) {
                cx.send(follower.id, &Frame::Trim { epoch: self.epoch, source, cursor });
            } else {
                self.owes_floors = true;
            }
        }
    }

    /// Does a bounded amount of work, and says whether more can be done at once.
    pub fn turn<R: Room>(&mut self, copy: &mut Copy<R>, cx: &mut Context<R>) -> bool {
        let acked = self.followers.iter().filter(|it| it.is_awaited()).map(|it| it.acked).min();
        let mut owed = copy.machine.owed.iter().filter_map(|source| copy.machine.gateways.get(source));
        let is_held = owed.any(|it| it.reader.as_ref().is_some_and(|reader| reader.holds_back(&it.feed, cx.now)));
        let committed = acked.unwrap_or(copy.log.end()).max(copy.commit);
        let limit = self.limit(committed, cx.now);
        let mut has_more = !is_held && copy.apply(limit, cx.now, cx.space);
        for (id, attempt, _) in self.renewals.extract_if(.., |it| it.2 <= committed) {
            cx.send(id, &Frame::Renewed { attempt });
        }
        for follower in &mut self.followers {
            has_more |= follower.send(copy, self.epoch, false, cx);
        }
        has_more |= self.limit(committed, cx.now) > limit;
        copy.log.forget_before(self.followers.iter().map(|it| it.acked).fold(copy.applied, u64::min));
        copy.machine.owed.retain(|source| {
            let Some(gateway) = copy.machine.gateways.get_mut(source) else { return false };
            let Some(reader) = &mut gateway.reader else { return false };
            has_more |= reader.send(&gateway.feed, cx);
            reader.is_owed = !reader.has_all(&gateway.feed);
            reader.is_owed
        });
        has_more
    }

    /// How much of what is `committed` may be applied, so that the recruit catches up.
    fn limit(&self, committed: u64, now: Micros) -> u64 {
        self.followers.iter().filter_map(|it| it.limit(now)).fold(committed, u64::min)
    }

    /// Whether the recruit has all that is committed, and will have all that is committed in this epoch.
    pub fn has_ready_recruit<R>(&self, copy: &Copy<R>, row: &Row) -> bool {
        let recruit = self.followers.last().filter(|it| Some(it.id) == row.recruit);
        recruit.is_some_and(|it| it.is_awaited() && it.acked >= copy.commit.max(self.inherited))
    }

    pub fn sends_snapshot(&self) -> bool {
        self.followers.iter().any(Follower::awaits_snapshot)
    }

    /// Tells the followers what they may apply and forget, and gives up on feeds that have waited for too long.
    /// Says whether any of that is left for later.
    pub fn tidy<R: Room>(&mut self, copy: &mut Copy<R>, patience: Micros, cx: &mut Context<R>) -> bool {
        let mut is_busy = false;
        for follower in &mut self.followers {
            follower.send(copy, self.epoch, true, cx);
            is_busy |= !follower.is_told(copy.applied);
        }
        let owes_floors = std::mem::take(&mut self.owes_floors);
        for (&source, gateway) in &mut copy.machine.gateways {
            let feed = &mut gateway.feed;
            if owes_floors {
                self.tell_floor(source, feed.floor(), cx);
            }
            let patience = match feed.is_longer_than(cx.upkeep.rations().len_spared()) {
                _ if cx.roster.has_ended(source) => 0,
                false => PATIENCE_MAX,
                true => patience,
            };
            gateway.mark.take_if(|(count, _)| *count <= feed.floor());
            if let Some((count, _)) = gateway.mark.take_if(|(_, at)| *at + patience < cx.now) {
                self.trim(source, feed, count, cx);
                // Any gap ends its reader's turns, so the rest would be kept for nobody.
                if gateway.reader.as_ref().is_none_or(|reader| reader.has_gap(feed)) {
                    self.trim(source, feed, feed.count(), cx);
                }
            }
            if feed.start() < feed.end() {
                gateway.mark.get_or_insert((feed.count(), cx.now));
                is_busy = true;
            }
        }
        is_busy || self.owes_floors || copy.applied < copy.log.end()
    }

    /// Forgets the gateways that have ended. It takes nothing more from them, so no record of theirs follows that entry.
    pub fn begin_sweep<R: Room>(&mut self, copy: &mut Copy<R>, cx: &Context<R>) {
        self.does_upkeep = copy.applied >= self.own_end.max(self.inherited);
        let gateways = copy.machine.gateways.iter_mut().filter(|_| self.does_upkeep);
        for (&source, gateway) in gateways.filter(|(source, _)| cx.roster.has_ended(**source)) {
            gateway.reader = None;
            wire::put(&Entry::Forget(source), copy.log.writer());
            self.own_end = copy.log.end();
        }
    }

    pub fn does_upkeep(&self) -> bool {
        self.does_upkeep
    }

    pub fn upkeep<R: Room>(&mut self, room: RoomId, command: &[u8], copy: &mut Copy<R>, now: Micros) {
        let record = Record { room, command: Bytes::new(command) };
        wire::put(&Entry::Upkeep { at: copy.clock(now), record }, copy.log.writer());
        self.own_end = copy.log.end();
    }

    pub fn bytes_held(&self) -> usize {
        self.followers.iter().map(Follower::bytes_held).sum()
    }
}
