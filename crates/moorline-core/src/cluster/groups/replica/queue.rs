//! The one order of a replica's unconfirmed entries, in which it sends them and sends them again. Their bytes stay with
//! their seats, which take them along in a move.

use crate::cluster::groups::frame::{CREDIT_MAX, Entry};
use crate::cluster::groups::seat::SeatIndex;
use std::collections::VecDeque;

/// An entry's number in the queue.
pub(in crate::cluster::groups) type Serial = u64;

#[derive(Clone, Copy)]
struct Slot {
    seat: SeatIndex,
    /// 0 once the entry has gone.
    len: u32,
}

#[derive(Default)]
pub(super) struct Queue {
    slots: VecDeque<Slot>,
    /// Of the first slot, whose entry has not gone.
    first: Serial,
    /// The first that has not been sent since the last attach.
    unsent: Serial,
    /// The bytes of all entries, and of those before `unsent`.
    len: usize,
    in_flight: usize,
    pub credit: u32,
    /// The latest message with its seat's sender, and the latest of any other seat.
    latest: [Option<(Serial, u64)>; 2],
}

impl Queue {
    /// In bytes.
    pub fn len(&self) -> usize {
        self.len
    }

    fn end(&self) -> Serial {
        self.first + self.slots.len() as u64
    }

    /// Each one's seat and length, oldest first.
    pub fn entries(&self) -> impl Iterator<Item = (SeatIndex, usize)> {
        self.slots.iter().filter(|slot| slot.len > 0).map(|slot| (slot.seat, slot.len as usize))
    }

    pub fn has_unsent(&self) -> bool {
        self.unsent < self.end()
    }

    /// Whether that entry and all before it have gone.
    pub fn has_passed(&self, serial: Serial) -> bool {
        serial < self.first
    }

    /// The latest message that the seat of that sender would get, unless the queue has passed it.
    pub fn latest_for(&self, sender: u64) -> Option<Serial> {
        let (serial, _) = self.latest.into_iter().flatten().find(|&(_, other)| other != sender)?;
        (!self.has_passed(serial)).then_some(serial)
    }

    /// The latest entry of any other seat's, which may be a FIN.
    pub fn last_of_others(&self, seat: SeatIndex) -> Option<Serial> {
        self.slots.iter().rposition(|slot| slot.len > 0 && slot.seat != seat).map(|at| self.first + at as u64)
    }

    pub fn push(&mut self, seat: SeatIndex, sender: u64, entry: &Entry<'_>) -> Serial {
        let serial = self.end();
        self.slots.push_back(Slot { seat, len: entry.len() as u32 });
        self.len += entry.len();
        if !entry.message.is_empty()
            && let Some(last) = self.latest[0].replace((serial, sender)).filter(|&(_, other)| other != sender)
        {
            self.latest[1] = Some(last);
        }
        serial
    }

    pub fn remove(&mut self, serial: Serial) {
        let len = std::mem::take(&mut self.slots[(serial - self.first) as usize].len) as usize;
        self.len -= len;
        if serial < self.unsent {
            self.in_flight -= len;
        }
        while self.slots.pop_front_if(|slot| slot.len == 0).is_some() {
            self.first += 1;
        }
        self.unsent = self.unsent.max(self.first);
    }

    /// After an attach, all are to be sent again.
    pub fn rewind(&mut self) {
        (self.unsent, self.in_flight, self.credit) = (self.first, 0, CREDIT_MAX);
    }

    /// The seat whose entries go next, and their length. Those up to `due` go whatever the credit. None passes a
    /// seat that `waits`.
    pub fn take_unsent(
        &mut self,
        due: Option<Serial>,
        waits: impl Fn(SeatIndex) -> bool,
    ) -> Option<(SeatIndex, usize)> {
        let mut run = None;
        while let Some(&Slot { seat, len }) = self.slots.get((self.unsent - self.first) as usize) {
            if len > 0 {
                let may_go = self.in_flight < self.credit.max(1) as usize || Some(self.unsent) <= due;
                if !may_go || waits(seat) || run.is_some_and(|(other, _)| other != seat) {
                    break;
                }
                run.get_or_insert((seat, 0)).1 += len as usize;
                self.in_flight += len as usize;
            }
            self.unsent += 1;
        }
        run
    }

    pub fn shrink(&mut self) {
        self.slots.shrink_to_fit();
    }
}
