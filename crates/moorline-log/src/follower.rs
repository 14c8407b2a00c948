//! What a leader knows of another copy, or of its recruit, and what it sends there.

use crate::copy::Copy;
use crate::reader::BEHIND_MAX;
use crate::shard::Context;
use crate::snapshot::Sender;
use crate::wire::Frame;
use crate::{Id, Micros, Room};
use serde_bytes::Bytes;

/// A recruit that has taken nothing for so long slows its shard no more. Many shards may be taking turns on its link.
const STUCK_AFTER: Micros = 1_000_000;

pub(crate) struct Follower {
    pub id: Id,
    stage: Stage,
    sent: u64,
    /// The log is kept from here.
    pub acked: u64,
    commit_told: u64,
    /// How far the log may be applied until it is awaited. That grows by half of what it takes, so it gains on any flood.
    pace: u64,
    sent_at: Micros,
}

/// A recruit goes through these in order. A listed copy begins at the last.
enum Stage {
    New,
    Copying(Sender),
    /// The whole snapshot has been sent, and is not yet acknowledged.
    Copied,
    CatchingUp,
    /// Nothing is committed without it, for the rest of the epoch.
    Awaited,
}

impl Follower {
    /// A listed copy has all that any leader has `applied`.
    pub fn new(id: Id, is_listed: bool, applied: u64) -> Self {
        let stage = if is_listed { Stage::Awaited } else { Stage::New };
        Self { id, stage, sent: applied, acked: applied, commit_told: 0, pace: applied + BEHIND_MAX, sent_at: 0 }
    }

    pub fn is_awaited(&self) -> bool {
        matches!(self.stage, Stage::Awaited)
    }

    /// Whether its snapshot has begun, and is not yet acknowledged.
    pub fn awaits_snapshot(&self) -> bool {
        matches!(self.stage, Stage::Copying(_) | Stage::Copied)
    }

    /// How far a recruit lets the leader apply, while it still takes bytes.
    pub fn limit(&self, now: Micros) -> Option<u64> {
        (!matches!(self.stage, Stage::New | Stage::Awaited) && now < self.sent_at + STUCK_AFTER).then_some(self.pace)
    }

    pub fn on_ack(&mut self, offset: u64) {
        // A lower offset is from before its snapshot began again.
        if matches!(self.stage, Stage::Copied) && offset >= self.acked {
            self.stage = Stage::CatchingUp;
        }
        if matches!(self.stage, Stage::CatchingUp | Stage::Awaited) {
            self.acked = self.acked.max(offset.min(self.sent));
        }
    }

    /// A snapshot begins again only if it was never acknowledged, so it never wipes a recruit that was called ready.
    pub fn on_link_reset(&mut self) {
        if self.awaits_snapshot() {
            self.stage = Stage::New;
        }
        (self.sent, self.commit_told) = (self.acked, 0);
    }

    /// Sends a frame or two, and says whether more could go at once. A commit rides on entries, unless it `tells_commit`.
    pub fn send<R: Room>(&mut self, copy: &Copy<R>, epoch: u64, tells_commit: bool, cx: &mut Context<R>) -> bool {
        let (id, commit) = (self.id, copy.applied);
        // The log is not kept for a recruit that is stuck.
        if !self.is_awaited() && commit > self.sent + 2 * BEHIND_MAX {
            self.stage = Stage::New;
        }
        if matches!(self.stage, Stage::New) {
            (self.sent, self.acked, self.pace) = (commit, commit, commit + BEHIND_MAX);
        }
        let is_copying = matches!(self.stage, Stage::New | Stage::Copying(_));
        let owes_entries = self.sent < copy.log.end() || (tells_commit && self.commit_told < commit);
        if (is_copying || owes_entries) && !cx.links.has_room(id) {
            return false;
        }
        if matches!(self.stage, Stage::New) {
            self.stage = Stage::Copying(Sender::new(copy, cx.now));
        }
        let is_amid_part = matches!(&self.stage, Stage::Copying(sender) if !sender.unsent.is_empty());
        if owes_entries && !is_amid_part {
            let bytes = Bytes::new(copy.log.piece(self.sent));
            cx.send(id, &Frame::Append { epoch, offset: self.sent, commit, bytes });
            self.sent += bytes.len() as u64;
            self.commit_told = commit.min(self.sent);
            self.on_sent(bytes.len(), commit, cx.now);
        }
        match &mut self.stage {
            Stage::Copying(sender) => {
                self.acked = self.sent;
                if self.sent >= commit && (!is_amid_part || sender.unsent.start() == 0) {
                    sender.write(copy, &mut cx.space.scratch);
                }
                let bytes = Bytes::new(sender.unsent.piece(sender.unsent.start()));
                let len = bytes.len();
                if len > 0 {
                    cx.send(id, &Frame::Snapshot { epoch, is_first: sender.unsent.start() == 0, bytes });
                    sender.unsent.forget(len);
                }
                if sender.is_done() {
                    self.stage = Stage::Copied;
                }
                self.on_sent(len, commit, cx.now);
                return true;
            }
            Stage::CatchingUp if self.sent == copy.log.end() => self.stage = Stage::Awaited,
            _ => {}
        }
        self.sent < copy.log.end()
    }

    fn on_sent(&mut self, len: usize, commit: u64, now: Micros) {
        if len > 0 {
            self.pace = (self.pace + len as u64 / 2).min(self.sent + BEHIND_MAX).max(commit);
            self.sent_at = now;
        }
    }

    pub fn is_told(&self, commit: u64) -> bool {
        self.commit_told >= commit
    }

    pub fn bytes_held(&self) -> usize {
        if let Stage::Copying(sender) = &self.stage { sender.unsent.bytes_held() } else { 0 }
    }
}
