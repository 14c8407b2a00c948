//! A room's recent entries, packed into chunks.
//!
//! A record is its length and kind, its author, the time since the record before it, a brief message's lifetime, and
//! its bytes. The numbers are varints, so a 40-byte message takes 44 or 45 bytes. Chunks are dropped whole.

use super::{Entry, encode};
use crate::Millis;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A chunk's own fields then take 3% of it.
const CHUNK_LEN: usize = 2048;
/// Or a quiet room would keep its first message until it had filled a chunk.
const CHUNK_TIME: Millis = 5000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Message,
    Brief,
    Refused,
    Joined,
    Left,
}

const KINDS: [Kind; 5] = [Kind::Message, Kind::Brief, Kind::Refused, Kind::Joined, Kind::Left];
const KIND_BITS: u32 = 3;

#[derive(Clone, Copy)]
pub(super) struct Record<'a> {
    pub kind: Kind,
    /// The seat's number in its room, or 0.
    pub author: u64,
    pub lifetime_ms: u32,
    pub bytes: &'a [u8],
}

impl<'a> Record<'a> {
    pub fn new(kind: Kind, bytes: &'a [u8]) -> Self {
        Self { kind, author: 0, lifetime_ms: 0, bytes }
    }

    /// Returns it with the time since the record before.
    fn take(packed: &mut &'a [u8]) -> Option<(Self, Millis)> {
        let ((head, author, elapsed), rest) = postcard::take_from_bytes::<(usize, u64, Millis)>(packed).ok()?;
        let kind = *KINDS.get(head % (1 << KIND_BITS))?;
        let (lifetime_ms, rest) = if kind == Kind::Brief { postcard::take_from_bytes(rest).ok()? } else { (0, rest) };
        let bytes;
        (bytes, *packed) = rest.split_at_checked(head >> KIND_BITS)?;
        Some((Self { kind, author, lifetime_ms, bytes }, elapsed))
    }

    fn write(&self, elapsed: Millis, out: &mut Vec<u8>) {
        encode(&(self.bytes.len() << KIND_BITS | self.kind as usize, self.author, elapsed), out);
        if self.kind == Kind::Brief {
            encode(&self.lifetime_ms, out);
        }
        out.extend_from_slice(self.bytes);
    }
}

/// The index and time of the record before some place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Mark {
    pub index: u64,
    at: Millis,
}

impl Mark {
    fn pass<'a>(&mut self, packed: &mut &'a [u8]) -> Option<Record<'a>> {
        let (record, elapsed) = Record::take(packed)?;
        *self = Self { index: self.index.checked_add(1)?, at: self.at.checked_add(elapsed)? };
        Some(record)
    }
}

#[derive(Clone, Debug)]
struct Chunk {
    bytes: Box<[u8]>,
    end: Mark,
}

/// How much history each room keeps. A resume from before it has a gap.
///
/// While memory is short, the longest histories keep less. No time counts in which a player who is present cannot ask: while it
/// is in its grace, its gateway is silent, or the room's log stands still.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryLimits {
    /// Every room keeps this long, within `len_max`. The default is 10 s.
    pub time_min: Millis,
    /// A room of players keeps up to this long, within `long_len_max`, so that a chat outlasts a tunnel.
    /// The default is 2 minutes.
    pub time_max: Millis,
    /// The default is 256 KiB, which is two minutes of 45 messages of 40 bytes a second.
    pub long_len_max: usize,
    /// This also bounds a replay. The default is 4 MiB, which is 10 s of 4,000 messages of 100 bytes a second.
    pub len_max: usize,
}

impl Default for HistoryLimits {
    fn default() -> Self {
        Self { time_min: 10_000, time_max: 120_000, long_len_max: 256 << 10, len_max: 4 << 20 }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct History {
    start: Mark,
    head: Mark,
    chunks: VecDeque<Chunk>,
    chunks_len: usize,
    /// The records after the last chunk, and when the first of them came.
    tail: Vec<u8>,
    tail_since: Millis,
}

impl History {
    /// The index of the last entry.
    pub fn head(&self) -> u64 {
        self.head.index
    }

    /// The earliest index that a replay can follow.
    pub fn oldest(&self) -> u64 {
        self.start.index
    }

    pub fn start(&self) -> Mark {
        self.start
    }

    pub fn footprint(&self) -> usize {
        self.chunks_len + self.chunks.capacity() * size_of::<Chunk>() + self.tail.capacity()
    }

    /// Returns its index.
    pub fn push(&mut self, now: Millis, record: Record<'_>, len_max: usize) -> u64 {
        let now = now.max(self.head.at);
        // Four varints are almost always shorter than this.
        let len = record.bytes.len() + 12;
        if self.tail.len() + len > CHUNK_LEN || now - self.tail_since >= CHUNK_TIME {
            self.seal();
            self.drop_while(|_, held| held + len > len_max);
        }
        if self.tail.is_empty() {
            self.tail_since = now;
        }
        let needed = self.tail.len() + len;
        self.tail.reserve_exact(needed.next_power_of_two().min(CHUNK_LEN).max(needed) - self.tail.len());
        record.write(now - self.head.at, &mut self.tail);
        self.head = Mark { index: self.head.index + 1, at: now };
        self.head.index
    }

    /// The tail's buffer is used again, so a busy room allocates once for each chunk.
    fn seal(&mut self) {
        if !self.tail.is_empty() {
            self.chunks_len += self.tail.len();
            self.chunks.push_back(Chunk { bytes: self.tail[..].into(), end: self.head });
            self.tail.clear();
            self.tail.shrink_to(CHUNK_LEN);
        }
    }

    /// Drops the oldest chunk while `must_go` holds for the time of its last entry and the length of all.
    pub fn drop_while(&mut self, must_go: impl Fn(Millis, usize) -> bool) {
        while let Some(first) = self.chunks.pop_front_if(|it| must_go(it.end.at, self.chunks_len + self.tail.len())) {
            (self.start, self.chunks_len) = (first.end, self.chunks_len - first.bytes.len());
        }
        if self.chunks.is_empty() && must_go(self.head.at, self.tail.len()) {
            (self.start, self.tail) = (self.head, Vec::new());
        }
        if self.chunks.len() <= self.chunks.capacity() / 4 {
            self.chunks.shrink_to(self.chunks.len() * 2);
        }
    }

    /// What [`Self::drop_while`] would ask about first.
    pub fn first_to_drop(&self) -> (Millis, usize) {
        (self.chunks.front().map_or(self.head, |first| first.end).at, self.chunks_len + self.tail.len())
    }

    /// Appends the records after `from`, up to `to`, and returns their start. Unless the two are equal, both are between
    /// [`Self::oldest`] and [`Self::head`].
    pub fn copy(&self, from: u64, to: u64, out: &mut Vec<u8>) -> Mark {
        let first = self.chunks.partition_point(|chunk| chunk.end.index <= from);
        let mut mark = first.checked_sub(1).map_or(self.start, |before| self.chunks[before].end);
        let chunks = self.chunks.range(first..).map(|chunk| (&chunk.bytes[..], chunk.end));
        let mut start = None;
        for (mut bytes, end) in chunks.chain([(&self.tail[..], self.head)]) {
            while mark.index < from && mark.pass(&mut bytes).is_some() {}
            start.get_or_insert(mark);
            if end.index >= to {
                let mut rest = bytes;
                while mark.index < to && mark.pass(&mut rest).is_some() {}
                out.extend_from_slice(&bytes[..bytes.len() - rest.len()]);
                break;
            }
            out.extend_from_slice(bytes);
            mark = end;
        }
        start.unwrap_or(mark)
    }

    /// Puts `earlier` ahead of its own records, if that ends where they begin.
    pub fn follow(&mut self, mut earlier: Self) {
        if earlier.head == self.start {
            earlier.seal();
            earlier.chunks.append(&mut self.chunks);
            (self.start, self.chunks) = (earlier.start, earlier.chunks);
            self.chunks_len += earlier.chunks_len;
        }
    }

    /// `None` if a record is broken.
    pub fn load(start: Mark, mut packed: &[u8]) -> Option<Self> {
        let (mut history, mut mark) = (Self { start, head: start, ..Self::default() }, start);
        while !packed.is_empty() {
            let record = mark.pass(&mut packed)?;
            history.push(mark.at, record, usize::MAX);
        }
        Some(history)
    }
}

/// The entries that a member missed, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replay<'a> {
    mark: Mark,
    now: Millis,
    own: u64,
    #[serde(with = "serde_bytes")]
    packed: &'a [u8],
}

/// One entry of a [`Replay`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replayed<'a> {
    /// The room's count, with this entry.
    pub index: u64,
    /// The seat that joined said it, so this is the message's fate.
    pub is_own: bool,
    /// What it is.
    pub entry: Entry<'a>,
}

impl<'a> Replay<'a> {
    /// As the seat with the number `own` hears it at `now`.
    pub(super) fn new(mark: Mark, packed: &'a [u8], now: Millis, own: u64) -> Self {
        Self { mark, now, own, packed }
    }

    /// A little more than the bytes of its messages.
    pub fn packed_len(&self) -> usize {
        self.packed.len()
    }
}

impl<'a> Iterator for Replay<'a> {
    type Item = Replayed<'a>;

    fn next(&mut self) -> Option<Replayed<'a>> {
        let Record { kind, author, lifetime_ms, bytes } = self.mark.pass(&mut self.packed)?;
        let is_own = author == self.own;
        let entry = match kind {
            Kind::Brief if !is_own && self.now.saturating_sub(self.mark.at) > lifetime_ms.into() => Entry::Stale,
            Kind::Message | Kind::Brief => Entry::Message(bytes),
            Kind::Refused => Entry::Refused,
            Kind::Joined => Entry::Joined(bytes),
            Kind::Left => Entry::Left(bytes),
        };
        Some(Replayed { index: self.mark.index, is_own, entry })
    }
}
