//! Asks the processor for memory ahead of its use.
//!
//! A gateway's connections do not fit any cache, so each packet would wait for a dozen misses in a row.

const CACHE_LINE: usize = 64;

/// Memory to load. It is only a hint, so it may outlive what it was taken from.
#[derive(Clone, Copy, Default)]
pub(crate) struct Lines {
    start: usize,
    end: usize,
}

impl Lines {
    #[inline]
    pub fn of<T: ?Sized>(value: &T) -> Self {
        let start = std::ptr::from_ref(value).addr();
        Self { start, end: start + size_of_val(value) }
    }

    /// Where the next `bytes` would be appended to `items`.
    #[inline]
    pub fn after<T>(items: &[T], bytes: usize) -> Self {
        let start = items.as_ptr_range().end.addr();
        Self { start, end: start + bytes }
    }

    /// Starts to load them, the first time that it is called.
    #[inline]
    pub fn load(&mut self) {
        let Self { start, end } = std::mem::take(self);
        let mut line = start - start % CACHE_LINE;
        while line < end {
            branches::prefetch_read_data::<u8, 0>(std::ptr::without_provenance(line));
            line += CACHE_LINE;
        }
    }
}

/// Starts to load every cache line of `value`.
#[inline]
pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    Lines::of(value).load();
}
