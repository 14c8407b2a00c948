//! Input bytes, read as choices. Past their end every choice is the first.

use moorline_core::wire::VARINT_MAX;
use moorline_core::{Micros, StreamId};

pub struct Script<'a>(pub &'a [u8]);

impl<'a> Script<'a> {
    pub fn is_over(&self) -> bool {
        self.0.is_empty()
    }

    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn flag(&mut self) -> bool {
        self.byte() & 1 == 1
    }

    /// For what usually ends a connection.
    pub fn rarely(&mut self) -> bool {
        self.byte() >= 240
    }

    pub fn below(&mut self, bound: usize) -> usize {
        usize::from(self.byte()) % bound
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    pub fn bytes(&mut self, len_max: usize) -> &'a [u8] {
        let len = self.below(len_max + 1).min(self.0.len());
        self.0.split_off(..len).unwrap()
    }

    /// Below 2^`bits`, and as likely to be tiny as huge.
    pub fn scaled(&mut self, bits: usize) -> u64 {
        let shift = self.below(bits + 1);
        ((u128::from(self.byte()) << shift) >> 8) as u64
    }

    /// Usually below 2^16.
    pub fn varint(&mut self) -> u64 {
        if self.rarely() { VARINT_MAX - self.scaled(62) } else { self.scaled(16) }
    }

    pub fn span(&mut self) -> Micros {
        self.scaled(24)
    }

    /// One of the first few streams of each kind.
    pub fn stream(&mut self) -> StreamId {
        StreamId(self.below(16) as u64)
    }
}
