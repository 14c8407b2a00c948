//! The groups' frames on one link, or from a gateway to itself, as a stream of bytes each way.

use super::PURPOSE;
use super::desk::Tray;
use super::frame::{Field, Frame};
use crate::cluster::{Link, LinkError, Peer, lock};
use crate::wire::Reader;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

/// The most that goes in one of the link's messages. A buffer that has grown beyond it is freed once it is empty.
const PIECE_LEN: usize = 32 << 10;
/// While so much waits, busy logs add no more.
const CONGESTED_LEN: usize = 256 << 10;

pub(super) struct Way {
    pub gateway: u16,
    pub link: Option<Link>,
    /// That of the partition which has the link.
    pub tray: Arc<Tray>,
    outgoing: Mutex<Vec<u8>>,
    incoming: Mutex<Vec<u8>>,
    is_down: AtomicBool,
    /// In its sibling's last status.
    pub is_cut_off: AtomicBool,
    /// The same in this gateway's last.
    pub has_told_of_cut: AtomicBool,
}

fn consume(buffer: &mut Vec<u8>, len: usize) {
    buffer.drain(..len);
    if buffer.is_empty() && buffer.capacity() > PIECE_LEN {
        *buffer = Vec::new();
    }
}

impl Way {
    pub fn new(gateway: u16, link: Option<Link>, tray: Arc<Tray>) -> Arc<Self> {
        let (outgoing, incoming, is_down, is_cut_off, has_told_of_cut) = Default::default();
        Arc::new(Self { gateway, link, tray, outgoing, incoming, is_down, is_cut_off, has_told_of_cut })
    }

    pub fn is_down(&self) -> bool {
        self.is_down.load(Relaxed)
    }

    pub fn set_down(&self) {
        self.is_down.store(true, Relaxed);
    }

    /// Whether it leads to that member's process.
    pub fn reaches(&self, peer: &Peer) -> bool {
        self.gateway == peer.gateway && self.link.as_ref().is_none_or(|link| link.reaches(peer.term))
    }

    /// It always takes the frame: the windows of publishers and logs bound what waits.
    pub fn send(self: &Arc<Self>, frame: &Frame<'_>) {
        let mut outgoing = lock(&self.outgoing);
        let was_empty = outgoing.is_empty();
        frame.put(&mut outgoing);
        drop(outgoing);
        if was_empty {
            self.tray.note_unsent(self);
        }
    }

    pub fn unsent(&self) -> usize {
        lock(&self.outgoing).len()
    }

    pub fn is_congested(&self) -> bool {
        self.unsent() >= CONGESTED_LEN
    }

    /// Gives the link what it takes. Returns whether any is left.
    pub fn flush(self: &Arc<Self>) -> bool {
        let mut outgoing = lock(&self.outgoing);
        let is_taken = |piece: &&[u8]| match &self.link {
            Some(link) => link.send(PURPOSE, piece) != Err(LinkError::Full),
            None => {
                self.receive(piece);
                true
            }
        };
        let taken = outgoing.chunks(PIECE_LEN).take_while(is_taken).map(<[u8]>::len).sum();
        consume(&mut outgoing, taken);
        !outgoing.is_empty()
    }

    pub fn receive(self: &Arc<Self>, piece: &[u8]) {
        lock(&self.incoming).extend_from_slice(piece);
        self.tray.note_unread(self);
    }

    /// Takes the frames that are whole. Only the way's partition calls this and [`Self::receive`].
    pub fn read(&self, mut on_frame: impl FnMut(Frame<'_>)) {
        let mut incoming = lock(&self.incoming);
        let (mut from, mut left) = (Reader::new(&incoming), incoming.len());
        while let Some(bytes) = Field::take(&mut from) {
            left = from.rest().len();
            Frame::decode(bytes).into_iter().for_each(&mut on_frame);
        }
        let read = incoming.len() - left;
        consume(&mut incoming, read);
    }
}
