//! The groups' frames on one link, or from a gateway to itself, as a stream of bytes each way.

use super::departures::Count;
use super::desk::Tray;
use super::frame::{Field, Frame};
use super::{Held, PURPOSE};
use crate::Endpoint;
use crate::cluster::{Link, LinkError, Peer, lock};
use crate::wire::Reader;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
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
    outgoing: Mutex<Outgoing>,
    incoming: Mutex<Vec<u8>>,
    /// The part of a frame that has come.
    held: Mutex<Option<Held>>,
    is_down: AtomicBool,
    /// In its sibling's last status.
    pub is_cut_off: AtomicBool,
    /// The same in this gateway's last.
    pub has_told_of_cut: AtomicBool,
    /// This gateway's count of departures in its last `Ping`, and in the last answer.
    pinged: AtomicU64,
    pub answered: AtomicU64,
}

/// Frames in buffers of their own, so that a flush moves none of those that stay.
#[derive(Default)]
struct Outgoing {
    buffers: VecDeque<Vec<u8>>,
    /// What the link has taken of the first.
    taken: usize,
    len: usize,
}

impl Outgoing {
    fn put(&mut self, frame: &Frame<'_>) {
        let mut last = self.buffers.pop_back_if(|last| last.len() < PIECE_LEN).unwrap_or_default();
        let earlier = last.len();
        frame.put(&mut last);
        self.len += last.len() - earlier;
        self.buffers.push_back(last);
    }

    fn offer(&mut self, is_taken: impl Fn(&[u8]) -> bool) {
        while self.len > 0 {
            let rest = &self.buffers[0][self.taken..];
            let piece = &rest[..rest.len().min(PIECE_LEN)];
            if !is_taken(piece) {
                return;
            }
            (self.len, self.taken) = (self.len - piece.len(), self.taken + piece.len());
            if self.len == 0 {
                consume(&mut self.buffers[0], std::mem::take(&mut self.taken));
            } else if self.buffers.pop_front_if(|first| first.len() == self.taken).is_some() {
                self.taken = 0;
            }
        }
    }
}

fn consume(buffer: &mut Vec<u8>, len: usize) {
    buffer.drain(..len);
    if buffer.is_empty() && buffer.capacity() > PIECE_LEN {
        *buffer = Vec::new();
    }
}

impl Way {
    pub fn new(gateway: u16, link: Option<Link>, tray: Arc<Tray>) -> Arc<Self> {
        let (outgoing, incoming, held, is_down, is_cut_off, has_told_of_cut, pinged, answered) = Default::default();
        Arc::new(Self {
            gateway,
            link,
            tray,
            outgoing,
            incoming,
            held,
            is_down,
            is_cut_off,
            has_told_of_cut,
            pinged,
            answered,
        })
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
        let was_empty = outgoing.len == 0;
        outgoing.put(frame);
        drop(outgoing);
        if was_empty {
            self.tray.note_unsent(self);
        }
    }

    pub fn ping(self: &Arc<Self>, count: Count) {
        if self.pinged.fetch_max(count, Relaxed) < count {
            self.send(&Frame::Ping { count });
        }
    }

    /// To a `Ping` or an attach, which was sent at that count.
    pub fn on_answer(&self, count: Count) {
        [&self.pinged, &self.answered].into_iter().for_each(|it| _ = it.fetch_max(count, Relaxed));
    }

    pub fn unsent(&self) -> usize {
        lock(&self.outgoing).len
    }

    pub fn is_congested(&self) -> bool {
        self.unsent() >= CONGESTED_LEN
    }

    /// Gives the link what it takes. Returns whether any is left.
    pub fn flush(self: &Arc<Self>) -> bool {
        let mut outgoing = lock(&self.outgoing);
        outgoing.offer(|piece| match &self.link {
            Some(link) => link.send(PURPOSE, piece) != Err(LinkError::Full),
            None => {
                self.receive(piece);
                true
            }
        });
        outgoing.len > 0
    }

    pub fn receive(self: &Arc<Self>, piece: &[u8]) {
        lock(&self.incoming).extend_from_slice(piece);
        self.tray.note_unread(self);
    }

    /// Takes the frames that are whole. Only the way's partition calls this and [`Self::receive`].
    pub fn read(&self, endpoint: &Endpoint, mut on_frame: impl FnMut(Frame<'_>)) {
        let mut incoming = lock(&self.incoming);
        let (mut from, mut left) = (Reader::new(&incoming), incoming.len());
        while let Some(bytes) = Field::take(&mut from) {
            left = from.rest().len();
            Frame::decode(bytes).into_iter().for_each(&mut on_frame);
        }
        let read = incoming.len() - left;
        consume(&mut incoming, read);
        lock(&self.held).get_or_insert_with(|| Held::new(endpoint)).set(incoming.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::OnceCell;

    #[test]
    fn a_flush_moves_nothing_that_stays() {
        let (mut outgoing, mut expected, mut pieces) = (Outgoing::default(), Vec::new(), Vec::new());
        let entries = &Vec::from_iter((0..10 * PIECE_LEN).map(|at| (at % 251) as u8));
        for frame in [Frame::Call { name: 1 }, Frame::Publish { name: 2, entries }, Frame::Call { name: 3 }] {
            outgoing.put(&frame);
            frame.put(&mut expected);
        }
        while outgoing.len > 0 {
            let first = OnceCell::new();
            outgoing.offer(|piece| first.set((piece.as_ptr_range(), piece.to_vec())).is_ok());
            pieces.extend(first.into_inner());
        }
        assert!(pieces[..10].windows(2).all(|pair| pair[0].0.end == pair[1].0.start));
        assert!(pieces.into_iter().flat_map(|(_, bytes)| bytes).eq(expected));
    }
}
