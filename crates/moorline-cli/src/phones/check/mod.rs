//! What each kind of stream must carry. Nothing here knows about QUIC.

mod content;
pub mod datagram;
pub mod download;
pub mod echo;
pub mod room;
pub mod tick;

use crate::phones::clock::Micros;

/// What a checker learned from some bytes.
#[derive(Debug, PartialEq, Eq, Clone, Copy)]
pub enum Finding {
    /// A whole and correct message, which was scheduled at this moment.
    Delivered(Micros),
    /// A whole and correct tick record, with its Unix time and how much later than one period after the last it was made.
    Tick {
        unix: Micros,
        slip: Micros,
    },
    Joined,
    /// A fault after which the stream can still be followed.
    Wrong(Wrong),
}

#[derive(Debug, PartialEq, Eq, Clone, Copy)]
pub enum Wrong {
    BadBytes,
    Gap,
    Duplicate,
    /// A FIN that the phone did not ask for.
    EarlyFin,
}

impl Wrong {
    pub fn name(self) -> &'static str {
        ["bad_bytes", "gap", "duplicate", "early_fin"][self as usize]
    }
}

/// An error means that the rest of the stream cannot be followed.
pub type Checked = Result<(), Wrong>;

fn require(holds: bool, otherwise: Wrong) -> Checked {
    if holds { Ok(()) } else { Err(otherwise) }
}

fn be_u64(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

/// Cuts a stream into records, copying only those that are split across chunks.
#[derive(Default)]
struct Splitter {
    partial: Vec<u8>,
}

impl Splitter {
    /// `length` gives a record's length from its first bytes, or `None` if it needs more of them.
    fn feed(
        &mut self,
        bytes: &[u8],
        length: impl Fn(&[u8]) -> Option<usize>,
        mut record: impl FnMut(&[u8]) -> Checked,
    ) -> Checked {
        let mut joined = std::mem::take(&mut self.partial);
        let mut rest = bytes;
        if !joined.is_empty() {
            joined.extend_from_slice(bytes);
            rest = &joined;
        }
        while let Some((whole, tail)) = length(rest).and_then(|len| rest.split_at_checked(len)) {
            record(whole)?;
            rest = tail;
        }
        self.partial = if rest.len() == joined.len() && !joined.is_empty() { joined } else { rest.to_vec() };
        Ok(())
    }

    fn finish(&self) -> Checked {
        require(self.partial.is_empty(), Wrong::Gap)
    }
}
