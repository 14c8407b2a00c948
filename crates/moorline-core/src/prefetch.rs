//! Asks the processor for memory ahead of its use.
//!
//! A gateway's connections do not fit any cache, so each packet would wait for a dozen misses in a row.

const CACHE_LINE: usize = 64;

/// Starts to load every cache line of `value`.
#[inline]
pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let before = start.addr() % CACHE_LINE;
    for offset in (0..before + size_of_val(value)).step_by(CACHE_LINE) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_sub(before).wrapping_add(offset));
    }
}

/// Starts to load the place where the next item would be appended to `items`.
#[inline]
pub(crate) fn prefetch_after<T>(items: &[T]) {
    let end = items.as_ptr_range().end.cast::<u8>();
    branches::prefetch_read_data::<u8, 0>(end);
    branches::prefetch_read_data::<u8, 0>(end.wrapping_add(CACHE_LINE));
}
