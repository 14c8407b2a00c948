//! Room messages too long for a stream's first window, gathered outside the transport.

use moorline::{Bytes, StreamId};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The bytes still free for unfinished long messages, which the transport's own budget cannot see.
pub struct Budget(AtomicU64);

impl Budget {
    pub fn new(bytes: u64) -> Self {
        Self(bytes.into())
    }
}

/// Two sizes to each doubling, because the allocator keeps half a megabyte on each thread for every size in use.
fn capacity_for(size: usize) -> usize {
    size.next_multiple_of(size.next_power_of_two().div_ceil(4))
}

pub struct LongMessage {
    stream: StreamId,
    size: usize,
    bytes: Vec<u8>,
    budget: Arc<Budget>,
}

impl LongMessage {
    /// Begins a message of `size` bytes with its `first` ones. `None` if the budget is spent.
    pub fn start(budget: &Arc<Budget>, stream: StreamId, size: usize, first: &[u8]) -> Option<Self> {
        let capacity = capacity_for(size);
        budget.0.fetch_update(Relaxed, Relaxed, |free| free.checked_sub(capacity as u64)).ok()?;
        let mut bytes = Vec::with_capacity(capacity);
        bytes.extend_from_slice(first);
        Some(Self { stream, size, bytes, budget: budget.clone() })
    }

    pub fn stream(&self) -> StreamId {
        self.stream
    }

    /// Takes what belongs to it off the front of `data`. Returns whether it is now whole.
    pub fn gather(&mut self, data: &mut &[u8]) -> bool {
        let (ours, rest) = data.split_at(data.len().min(self.size - self.bytes.len()));
        self.bytes.extend_from_slice(ours);
        *data = rest;
        self.bytes.len() == self.size
    }

    pub fn into_bytes(mut self) -> Bytes {
        std::mem::take(&mut self.bytes).into()
    }
}

impl Drop for LongMessage {
    fn drop(&mut self) {
        self.budget.0.fetch_add(capacity_for(self.size) as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_buffers_of_unfinished_messages_stay_within_the_budget() {
        let budget = Arc::new(Budget::new(1 << 20));
        let messages: Vec<_> = std::iter::from_fn(|| LongMessage::start(&budget, StreamId(0), 32_769, b"")).collect();
        let taken: usize = messages.iter().map(|message| message.bytes.capacity()).sum();
        assert!((15 << 16..=1 << 20).contains(&taken), "{taken} bytes");
    }

    #[test]
    fn a_message_holds_its_share_of_the_budget_until_it_is_whole() {
        let budget = Arc::new(Budget::new(8));
        let mut message = LongMessage::start(&budget, StreamId(0), 5, b"ab").unwrap();
        assert!(LongMessage::start(&budget, StreamId(4), 5, b"").is_none());
        assert!(!message.gather(&mut &b"c"[..]));
        let mut data = &b"denext"[..];
        assert!(message.gather(&mut data));
        assert_eq!((&message.into_bytes()[..], data), (&b"abcde"[..], &b"next"[..]));
        assert!(LongMessage::start(&budget, StreamId(4), 8, b"").is_some());
    }
}
