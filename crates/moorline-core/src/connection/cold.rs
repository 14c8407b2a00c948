//! The cold part of a connection: what only a handshake, a close, a move, or a change of path or IDs needs.
//!
//! A packet asks one flag whether any of that is pending, and otherwise neither loads this part nor runs its code. No caller
//! has to keep the flag in step: every mutable access raises it, and the guard lowers it when it finds nothing pending.

use super::Passage;
use super::handshake::{ClientState, Handshake, PostHandshake};
use super::ids::ConnectionIds;
use super::lifecycle::Lifecycle;
use super::path::PathManager;
use super::peer::Peer;
use super::receive_rate::ReceiveRate;
use crate::cpu::usual::rare;
use std::mem::offset_of;
use std::num::NonZeroU16;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

/// Its start ends the record: the route and the IDs in use, and three pointers that compilers load before they test the flag.
#[repr(C)]
pub(crate) struct Parts {
    pub(super) lifecycle: Lifecycle,
    /// `None` once the handshake is confirmed.
    pub(super) handshake: Option<Box<Handshake>>,
    pub(super) post_handshake: Option<Box<PostHandshake>>,
    pub(super) path: PathManager,
    pub(super) ids: ConnectionIds,
    pub peer: Option<Arc<Peer>>,
    pub(super) receive_rate: Option<Box<ReceiveRate>>,
}

impl Parts {
    /// Confirmed, open, on a validated path that is not changing, and with nothing of its own to send or to hear of.
    fn is_at_rest(&self) -> bool {
        let Self { path, ids, lifecycle, handshake, post_handshake, peer: _, receive_rate } = self;
        handshake.is_none()
            && lifecycle.is_undisturbed()
            && receive_rate.is_none()
            && path.is_at_rest()
            && ids.is_at_rest()
            && !matches!(post_handshake.as_deref(), Some(PostHandshake::Server(_)))
    }
}

#[repr(C)]
pub(crate) struct Cold {
    is_pending: bool,
    /// Streams are compacted once this packet is acknowledged. It takes no room here.
    compacts_after: Option<u8>,
    /// See `queued_close.rs`. It takes no room here.
    pub(super) close_awaits_queue: bool,
    /// A turn's own join may still wait in the queue. It takes no room here.
    pub(super) may_have_queued_join: bool,
    /// It takes no room here.
    passage: Option<Passage>,
    /// One more than the partition that it should move to. It takes no room here.
    destination: Option<NonZeroU16>,
    parts: Parts,
}

impl Cold {
    /// Every packet reads so many of its bytes.
    pub const HOT_LEN: usize = offset_of!(Self, parts.ids) + ConnectionIds::HOT_LEN;

    pub fn new(parts: Parts) -> Self {
        Self {
            is_pending: true,
            compacts_after: None,
            passage: None,
            destination: None,
            close_awaits_queue: false,
            may_have_queued_join: false,
            parts,
        }
    }

    /// If not, all its parts are at rest.
    #[inline(always)]
    pub fn is_pending(&self) -> bool {
        rare!(self.is_pending)
    }

    /// Nothing in it is ever pending, since each packet of a client looks for itself.
    #[inline(always)]
    pub(super) fn client_state_mut(&mut self) -> Option<&mut ClientState> {
        if let PostHandshake::Client(client) = self.parts.post_handshake.as_deref_mut()? { Some(client) } else { None }
    }

    pub fn destination(&self) -> Option<u16> {
        self.destination.map(|it| it.get() - 1)
    }

    pub fn replace_destination(&mut self, partition: Option<u16>) -> Option<u16> {
        self.is_pending = true;
        let last = self.destination();
        self.destination = partition.and_then(|it| NonZeroU16::new(it.saturating_add(1)));
        last
    }

    pub fn compacts_after(&self) -> Option<u64> {
        self.compacts_after.map(u64::from)
    }

    /// A connection that has sent hundreds of packets is left to housekeeping.
    pub fn compact_after(&mut self, packet: Option<u64>) {
        (self.is_pending, self.compacts_after) = (true, packet.and_then(|number| number.try_into().ok()));
    }

    pub fn passage(&self) -> Option<Passage> {
        self.passage
    }

    pub fn set_passage(&mut self, passage: Option<Passage>) {
        (self.is_pending, self.passage) = (true, passage);
    }

    pub fn settle(&mut self) {
        self.is_pending = self.passage.is_some()
            || self.compacts_after.is_some()
            || self.destination.is_some()
            || !self.parts.is_at_rest();
    }
}

impl Deref for Cold {
    type Target = Parts;

    #[inline(always)]
    fn deref(&self) -> &Parts {
        &self.parts
    }
}

impl DerefMut for Cold {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Parts {
        self.is_pending = true;
        &mut self.parts
    }
}
