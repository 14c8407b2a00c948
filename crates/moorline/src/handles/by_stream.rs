//! Something for each of a connection's streams.

use crate::StreamId;
use std::collections::VecDeque;

/// In order of IDs, which is nearly the order in which streams come and go. Unlike a tree's, its memory can be asked for ahead.
pub(super) struct ByStream<T>(VecDeque<(StreamId, T)>);

impl<T> Default for ByStream<T> {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl<T> ByStream<T> {
    pub fn with_capacity(capacity: usize) -> Self {
        Self(VecDeque::with_capacity(capacity))
    }

    fn position(&self, stream: StreamId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&stream, |it| it.0)
    }

    pub fn get(&self, stream: StreamId) -> Option<&T> {
        Some(&self.0[self.position(stream).ok()?].1)
    }

    pub fn get_mut(&mut self, stream: StreamId) -> Option<&mut T> {
        self.position(stream).ok().map(|position| &mut self.0[position].1)
    }

    pub fn insert(&mut self, stream: StreamId, value: T) {
        // Doubling would leave a phone with eight streams and a request nearly half unused.
        if self.0.len() == self.0.capacity() {
            self.0.reserve_exact(self.0.len() / 4 + 4);
        }
        match self.position(stream) {
            Ok(position) => self.0[position].1 = value,
            Err(position) => self.0.insert(position, (stream, value)),
        }
    }

    pub fn remove(&mut self, stream: StreamId) -> Option<T> {
        let (_, value) = self.0.remove(self.position(stream).ok()?)?;
        if self.0.capacity() > 4 * (self.0.len() + 8) {
            self.0.shrink_to(2 * self.0.len());
        }
        Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (StreamId, &T)> {
        self.0.iter().map(|(stream, value)| (*stream, value))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|it| &it.1)
    }

    /// Starts to load the first dozen, if they are pointers.
    pub fn prefetch(&self) {
        self.0.iter().take(12).step_by(3).for_each(|it| branches::prefetch_read_data::<_, 0>(it));
    }
}
