//! A worker's end of its BPF ring buffer, and the gate that tells the program whether to use it.
//!
//! While the gate is closed, packets go to the socket. It closes when the ring is full and for a take-over, and opens
//! only once both are empty. So the ring's packets are older than the socket's, and no run of them is overtaken.

use super::{Maps, gate_offset, packet};
use crate::xdp::ring::Mapping;
use crate::xdp::routes::Routes;
use crate::{Io, ReceiveBatch, SocketOptions};
use moorline_core::driver::{SocketId, SocketStats};
use moorline_core::{Ecn, Incoming, Route};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::*, fence};
use std::{io, slice};

/// About 14,000 small packets, or a tenth of a second at a full worker.
pub const RING_LEN: usize = 2 << 20;
/// The kernel's: a length with these two bits, and a word of its own.
pub const RECORD_HEADER_LEN: usize = 8;
const BUSY: u32 = 1 << 31;
const DISCARDED: u32 = 1 << 30;
/// The program's: the IP packet's length, and the size of its segments or zero.
pub const PREFIX_LEN: usize = 8;

pub const CLOSED: u32 = 0;
/// An open gate is one more than the flags of `bpf_ringbuf_submit`. A wake-up costs an interrupt even if nobody sleeps.
const ASLEEP: u32 = 1;
const AWAKE: u32 = 2;

/// The layout is that of the kernel's Documentation/bpf/ringbuf.rst.
struct Ring {
    consumer: Mapping,
    /// A page with the producers' position, and then the records twice in a row, so that none wraps. It is read-only.
    produced: Mapping,
    page: usize,
}

impl Ring {
    fn map(ring: BorrowedFd<'_>) -> io::Result<Self> {
        let page = rustix::param::page_size();
        let produced = Mapping::read_only(ring, page as u64, page + 2 * RING_LEN)?;
        Ok(Self { consumer: Mapping::shared(ring, 0, page)?, produced, page })
    }

    fn consumer(&self) -> &AtomicUsize {
        // SAFETY: the start of a page, which both sides only use atomically.
        unsafe { AtomicUsize::from_ptr(self.consumer.at(0).cast()) }
    }

    fn producer(&self) -> usize {
        // SAFETY: the same. Read-only memory allows relaxed loads.
        let position = unsafe { &*self.produced.at(0).cast::<AtomicUsize>() }.load(Relaxed);
        fence(Acquire);
        position
    }

    fn is_empty(&self) -> bool {
        self.producer() == self.consumer().load(Relaxed)
    }

    /// Shows `take` the finished records for as long as it returns true, and frees them.
    fn read(&mut self, mut take: impl FnMut(&[u8]) -> bool) {
        let (mut position, end, mut wants_more) = (self.consumer().load(Relaxed), self.producer(), true);
        while wants_more && position != end {
            let record = self.produced.at(self.page + position % RING_LEN);
            // SAFETY: a reserved record's header, which is aligned, and which the kernel only changes atomically.
            let header = unsafe { &*record.cast::<AtomicU32>() }.load(Relaxed);
            fence(Acquire);
            let len = (header & !(BUSY | DISCARDED)) as usize;
            if header & BUSY != 0 {
                break;
            } else if header & DISCARDED == 0 {
                // SAFETY: it lies within the double mapping, and the kernel leaves it alone until it is freed.
                wants_more = take(unsafe { slice::from_raw_parts(record.add(RECORD_HEADER_LEN), len) });
            }
            position = position.wrapping_add((RECORD_HEADER_LEN + len).next_multiple_of(8));
        }
        self.consumer().store(position, Release);
    }
}

pub struct Inbox {
    maps: Arc<Maps>,
    worker: usize,
    ring: Ring,
    batch: ReceiveBatch,
    options: SocketOptions,
    is_diverted: bool,
    received: u32,
    truncated: u32,
}

impl Inbox {
    pub fn new(maps: Arc<Maps>, worker: usize, options: SocketOptions) -> io::Result<Self> {
        let (ring, batch) = (Ring::map(maps.rings[worker].as_fd())?, ReceiveBatch::new(options.receive_size_max));
        Ok(Self { maps, worker, ring, batch, options, is_diverted: false, received: 0, truncated: 0 })
    }

    fn gate(&self) -> &AtomicU32 {
        self.maps.word(gate_offset(self.worker))
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.maps.rings[self.worker].as_fd()
    }

    /// Lends a batch from the ring and one from the established socket. Returns whether more may wait.
    pub fn receive(
        &mut self,
        udp: &mut dyn Io,
        routes: &Routes,
        take: &mut dyn FnMut(&mut [Incoming<'_>]),
    ) -> io::Result<bool> {
        let gate = self.gate().fetch_update(Relaxed, Relaxed, |gate| (gate == ASLEEP).then_some(AWAKE));
        self.fill_batch(routes);
        // Before the batch is served, or a worker would never find the time to send.
        let (is_closed, ring_has_more) = (gate == Err(CLOSED), !self.ring.is_empty());
        self.batch.lend(take);
        if ring_has_more && self.gate().load(Relaxed) == CLOSED {
            return Ok(true);
        }
        let has_more = udp.receive(SocketId::ESTABLISHED, take)? || ring_has_more;
        if is_closed && !has_more && !self.is_diverted && udp.descriptor(SocketId::ESTABLISHED).is_some() {
            self.gate().store(AWAKE, Relaxed);
            return udp.receive(SocketId::ESTABLISHED, take);
        }
        Ok(has_more)
    }

    fn fill_batch(&mut self, routes: &Routes) {
        self.batch.clear();
        self.ring.read(|record| {
            let word = |index: usize| u32::from_ne_bytes(record.as_chunks().0[index]) as usize;
            let (bytes, segment_size) = (&record[PREFIX_LEN..][..word(0)], word(1));
            // The kernel too takes a packet from one of our own addresses for a forgery.
            if let Some(packet) = packet::parse(bytes, segment_size > 0).filter(|it| !routes.is_ours(it.remote.ip())) {
                let route =
                    Route { remote: packet.remote, local: self.options.local_addresses.then_some(packet.local) };
                let ecn = if self.options.ecn { packet.ecn } else { Ecn::NotEct };
                let datagrams = packet.payload.chunks(if segment_size > 0 { segment_size } else { usize::MAX });
                datagrams.for_each(|datagram| self.batch.push(route, ecn, datagram));
            }
            !self.batch.is_full()
        });
        self.received = self.received.wrapping_add(self.batch.len() as u32);
        self.truncated = self.truncated.wrapping_add(self.batch.truncated() as u32);
    }

    /// Returns whether the worker may sleep. The descriptor then becomes readable with the next packet.
    pub fn prepare_to_sleep(&self) -> bool {
        self.gate().compare_exchange(AWAKE, ASLEEP, Relaxed, Relaxed).ok();
        fence(SeqCst);
        self.is_diverted || self.ring.is_empty()
    }

    /// Once it is diverted and then found empty, no packet enters it.
    pub fn divert(&mut self, is_diverted: bool) {
        self.is_diverted = is_diverted;
        self.gate().store(CLOSED, Relaxed);
        fence(SeqCst);
    }

    pub fn add_to(&self, stats: SocketStats) -> SocketStats {
        SocketStats { xdp_received: self.received, truncated: stats.truncated.wrapping_add(self.truncated), ..stats }
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        self.divert(true);
    }
}
