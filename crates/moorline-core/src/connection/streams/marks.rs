//! What the application has said about a stream, in the one byte that a compacted stream can spare.

use crate::EarlyRepeat;

const LASTING: u8 = 0x80;
const PREFIXED: u8 = 0x40;
const FLAGS: u8 = LASTING | PREFIXED;

/// Below [`FLAGS`] is one more than the stream's own choice of early repeats, or 0 for the connection's.
#[derive(Clone, Copy, Default)]
pub(super) struct Marks(u8);

impl Marks {
    pub fn is_lasting(self) -> bool {
        self.0 & LASTING != 0
    }

    pub fn set_lasting(&mut self, is_lasting: bool) {
        self.0 = self.0 & !LASTING | if is_lasting { LASTING } else { 0 };
    }

    /// It begins with a layer's prefix. Once it is reset: the peer has yet to acknowledge that.
    pub fn is_prefixed(self) -> bool {
        self.0 & PREFIXED != 0
    }

    pub fn set_prefixed(&mut self, is_prefixed: bool) {
        self.0 = self.0 & !PREFIXED | if is_prefixed { PREFIXED } else { 0 };
    }

    /// `None` if the stream has made no choice.
    pub fn early_repeat(self) -> Option<EarlyRepeat> {
        let choices = [EarlyRepeat::Never, EarlyRepeat::WhenOverdue, EarlyRepeat::Eager];
        choices.into_iter().find(|&choice| choice as u8 + 1 == self.0 & !FLAGS)
    }

    pub fn set_early_repeat(&mut self, choice: EarlyRepeat) {
        self.0 = self.0 & FLAGS | (choice as u8 + 1);
    }
}
