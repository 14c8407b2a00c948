//! A stream of bytes that is written at its end and forgotten from its start.

/// A tape this small is never shrunk, or a quiet shard would allocate for each message.
pub(crate) const KEPT: usize = 512;

/// Queues, logs and feeds are all tapes, sent by offset. So one frame carries many short messages or a piece of a long
/// one, and nothing is allocated for a message.
#[derive(Default)]
pub(crate) struct Tape {
    bytes: Vec<u8>,
    /// The offset of `bytes[0]`.
    base: u64,
    /// How many of `bytes` are forgotten.
    head: usize,
    /// The most that `bytes` has held since it was last shrunk.
    peak: usize,
}

impl Tape {
    pub fn starting_at(base: u64) -> Self {
        Self { base, ..Self::default() }
    }

    pub fn start(&self) -> u64 {
        self.base + self.head as u64
    }

    pub fn end(&self) -> u64 {
        self.base + self.bytes.len() as u64
    }

    pub fn len(&self) -> usize {
        self.bytes.len() - self.head
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn all(&self) -> &[u8] {
        &self.bytes[self.head..]
    }

    /// All from `offset`, which must lie between the start and the end.
    pub fn from(&self, offset: u64) -> &[u8] {
        &self.all()[(offset - self.start()) as usize..]
    }

    /// As much from `offset` as one frame takes.
    pub fn piece(&self, offset: u64) -> &[u8] {
        crate::wire::piece(self.from(offset))
    }

    /// For appending only.
    pub fn writer(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }

    pub fn truncate(&mut self, end: u64) {
        self.bytes.truncate((end - self.base) as usize);
    }

    pub fn forget_before(&mut self, offset: u64) {
        self.peak = self.peak.max(self.bytes.len());
        self.head = self.head.max((offset.clamp(self.base, self.end()) - self.base) as usize);
        // Moves no more bytes than have been forgotten.
        if self.head >= self.len() {
            self.bytes.drain(..self.head);
            self.base += std::mem::take(&mut self.head) as u64;
        }
    }

    /// For queues and links. A flood passes through hundreds of those, so none keeps room for its largest burst.
    pub fn forget(&mut self, count: usize) {
        self.forget_before(self.start() + count as u64);
        if self.bytes.is_empty() && self.bytes.capacity() > crate::wire::PIECE {
            self.bytes = Vec::new();
        }
    }

    /// Gives back what it has not needed since the last call, and returns `bytes_held`.
    pub fn shrink(&mut self) -> usize {
        let needed = std::mem::take(&mut self.peak).max(self.bytes.len());
        if self.bytes.capacity() > (4 * needed).max(KEPT) {
            self.bytes.shrink_to(2 * needed);
        }
        self.bytes_held()
    }

    pub fn bytes_held(&self) -> usize {
        self.bytes.capacity()
    }
}
