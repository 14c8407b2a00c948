//! Reading and writing big-endian integers and varints (RFC 9000 16).

/// The largest value that a varint holds.
pub const VARINT_MAX: u64 = (1 << 62) - 1;

/// The bytes that the shortest encoding of `value` takes.
#[inline(always)]
pub const fn varint_len(value: u64) -> usize {
    match value {
        0..0x40 => 1,
        0x40..0x4000 => 2,
        0x4000..0x4000_0000 => 4,
        _ => 8,
    }
}

/// Takes values from the front of a slice. A read past the end gives `None`.
#[derive(Clone, Debug)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    /// Starts at the first byte.
    #[inline(always)]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// What has not been read, without consuming it.
    #[inline(always)]
    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    /// What has not been read, which then has.
    #[inline(always)]
    pub fn take_rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }

    /// Whether everything has been read.
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The next `count` bytes.
    #[inline(always)]
    pub fn bytes(&mut self, count: usize) -> Option<&'a [u8]> {
        self.0.split_off(..count)
    }

    /// The next `N` bytes, copied.
    #[inline(always)]
    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (first, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*first)
    }

    /// One byte.
    #[inline(always)]
    pub fn u8(&mut self) -> Option<u8> {
        self.array().map(u8::from_be_bytes)
    }

    /// Two bytes.
    #[inline(always)]
    pub fn u16(&mut self) -> Option<u16> {
        self.array().map(u16::from_be_bytes)
    }

    /// Four bytes.
    #[inline(always)]
    pub fn u32(&mut self) -> Option<u32> {
        self.array().map(u32::from_be_bytes)
    }

    /// Eight bytes.
    #[inline(always)]
    pub fn u64(&mut self) -> Option<u64> {
        self.array().map(u64::from_be_bytes)
    }

    /// A varint of any length.
    #[inline(always)]
    pub fn varint(&mut self) -> Option<u64> {
        // A `match` would compile to an indirect jump, which is predicted far worse.
        let first = *self.0.first()?;
        Some(if first < 0x40 {
            u64::from(self.u8()?)
        } else if first < 0x80 {
            u64::from(self.u16()? & 0x3fff)
        } else if first < 0xc0 {
            u64::from(self.u32()? & 0x3fff_ffff)
        } else {
            self.u64()? & VARINT_MAX
        })
    }

    /// Bytes that follow their count, which is a varint.
    #[inline(always)]
    pub fn varint_prefixed(&mut self) -> Option<&'a [u8]> {
        let count = usize::try_from(self.varint()?).ok()?;
        self.bytes(count)
    }

    /// Bytes that follow their count, which is one byte.
    #[inline(always)]
    pub fn u8_prefixed(&mut self) -> Option<&'a [u8]> {
        let count = self.u8()?;
        self.bytes(count.into())
    }
}

/// Fills a slice from the front. A write past the end panics, so callers check [`Self::remaining`].
#[derive(Debug)]
pub struct Writer<'a> {
    buffer: &'a mut [u8],
    position: usize,
}

impl<'a> Writer<'a> {
    /// Starts at the first byte.
    #[inline(always)]
    pub fn new(buffer: &'a mut [u8]) -> Self {
        Self { buffer, position: 0 }
    }

    /// How many bytes have been written.
    #[inline(always)]
    pub fn position(&self) -> usize {
        self.position
    }

    /// How many more bytes fit.
    #[inline(always)]
    pub fn remaining(&self) -> usize {
        self.buffer.len() - self.position
    }

    /// Everything written so far.
    #[inline(always)]
    pub fn written(&self) -> &[u8] {
        &self.buffer[..self.position]
    }

    /// Starts again at the first byte.
    pub(crate) fn rewind(&mut self) {
        self.position = 0;
    }

    /// Counts the next `count` bytes as written, and lends them to be filled.
    #[inline(always)]
    pub fn reserve(&mut self, count: usize) -> &mut [u8] {
        let reserved = &mut self.buffer[self.position..][..count];
        self.position += count;
        reserved
    }

    /// Runs `write`, which writes `N` bytes at most. Where that many remain, its writes need no check of their own.
    #[inline(always)]
    pub(crate) fn at_most<const N: usize>(&mut self, write: impl FnOnce(&mut Writer<'_>)) {
        match self.buffer[self.position..].first_chunk_mut::<N>() {
            Some(window) => {
                let mut window = Writer::new(window);
                write(&mut window);
                self.position += window.position;
            }
            None => {
                crate::cpu::usual::cold_path();
                crate::cpu::usual::in_general(move || write(self))
            }
        }
    }

    /// Copies `bytes`.
    #[inline(always)]
    pub fn bytes(&mut self, bytes: &[u8]) {
        self.reserve(bytes.len()).copy_from_slice(bytes);
    }

    /// Writes `count` zeros, which are also PADDING frames.
    #[inline(always)]
    pub fn zeros(&mut self, count: usize) {
        self.reserve(count).fill(0);
    }

    /// One byte.
    #[inline(always)]
    pub fn u8(&mut self, value: u8) {
        self.buffer[self.position] = value;
        self.position += 1;
    }

    /// Two bytes.
    #[inline(always)]
    pub fn u16(&mut self, value: u16) {
        self.bytes(&value.to_be_bytes());
    }

    /// Four bytes.
    #[inline(always)]
    pub fn u32(&mut self, value: u32) {
        self.bytes(&value.to_be_bytes());
    }

    /// The shortest varint. A value past [`VARINT_MAX`], such as an application's error code, saturates.
    #[inline(always)]
    pub fn varint(&mut self, value: u64) {
        match varint_len(value) {
            1 => self.u8(value as u8),
            2 => self.u16(0x4000 | value as u16),
            4 => self.u32(0x8000_0000 | value as u32),
            _ => self.bytes(&(!VARINT_MAX | value.min(VARINT_MAX)).to_be_bytes()),
        }
    }

    /// `bytes` after their count as a varint.
    #[inline(always)]
    pub fn varint_prefixed(&mut self, bytes: &[u8]) {
        self.varint(bytes.len() as u64);
        self.bytes(bytes);
    }

    /// At most 255 `bytes` after their count as one byte.
    #[inline(always)]
    pub fn u8_prefixed(&mut self, bytes: &[u8]) {
        self.u8(u8::try_from(bytes.len()).expect("a connection ID has at most 255 bytes"));
        self.bytes(bytes);
    }
}
