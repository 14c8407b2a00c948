//! A member's own messages ahead of its cursor, which it skips.

use std::collections::{VecDeque, vec_deque};
use std::ops::Range;

#[derive(Default)]
pub(super) struct Own {
    ranges: VecDeque<Range<u64>>,
    len: u64,
}

impl Own {
    /// In bytes.
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn next(&self) -> Option<u64> {
        Some(self.ranges.front()?.start)
    }

    pub fn push(&mut self, message: Range<u64>) {
        self.len += message.end.saturating_sub(message.start);
        match self.ranges.back_mut() {
            Some(last) if last.end == message.start => last.end = message.end,
            _ => self.ranges.push_back(message),
        }
    }

    /// Returns the cursor, past any messages that begin there.
    pub fn skip(&mut self, cursor: u64) -> u64 {
        let to = self.ranges.pop_front_if(|own| own.start == cursor).map_or(cursor, |own| own.end);
        self.len -= to.saturating_sub(cursor);
        to
    }
}

impl FromIterator<Range<u64>> for Own {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(messages: I) -> Self {
        let mut own = Self::default();
        messages.into_iter().for_each(|message| own.push(message));
        own
    }
}

impl<'a> IntoIterator for &'a Own {
    type Item = &'a Range<u64>;
    type IntoIter = vec_deque::Iter<'a, Range<u64>>;

    fn into_iter(self) -> Self::IntoIter {
        self.ranges.iter()
    }
}
