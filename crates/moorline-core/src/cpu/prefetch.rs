//! Asks the processor for memory ahead of its use.
//!
//! A gateway's connections do not fit any cache, so each packet would wait for a dozen misses in a row.

const CACHE_LINE: usize = 64;
/// Some processors drop a prefetch for any outer level when they must first look its page up, as ours nearly always must.
const FIRST_LEVEL: i32 = 0;

/// The number of steps does not depend on the address, so a size that is known unrolls.
#[inline(always)]
fn load(start: *const u8, len: usize) {
    let Some(last) = len.checked_sub(1) else { return };
    for line in 0..last.div_ceil(CACHE_LINE) {
        branches::prefetch_read_data::<u8, FIRST_LEVEL>(start.wrapping_add(line * CACHE_LINE));
    }
    branches::prefetch_read_data::<u8, FIRST_LEVEL>(start.wrapping_add(last));
}

/// Starts to load every cache line of `value`.
#[inline]
pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    load(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Starts to load these `bytes` of a value.
#[inline(always)]
pub(crate) fn prefetch_within<T>(value: &T, bytes: std::ops::Range<usize>) {
    load(std::ptr::from_ref(value).cast::<u8>().wrapping_add(bytes.start), bytes.len());
}

/// Starts to load an aligned value that another core may have written, so that a write need not ask that core again.
#[inline]
pub(crate) fn prefetch_to_write<T>(value: &T) {
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE) {
        branches::prefetch_write_data::<u8, FIRST_LEVEL>(std::ptr::from_ref(value).cast::<u8>().wrapping_add(offset));
    }
}

/// Starts to load the first cache line of `value`.
#[inline]
pub(crate) fn prefetch_start<T>(value: &T) {
    load(std::ptr::from_ref(value).cast(), 1);
}

/// Starts to load the place where `len` more bytes would be appended to `items`.
#[inline(always)]
pub(crate) fn prefetch_after<T>(items: &[T], len: usize) {
    load(items.as_ptr_range().end.cast(), len);
}
