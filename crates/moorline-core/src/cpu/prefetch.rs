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

/// Starts to load an aligned value that another core may have written, so that a write need not ask that core again.
#[inline]
pub(crate) fn prefetch_to_write<T>(value: &T) {
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE) {
        branches::prefetch_write_data::<u8, FIRST_LEVEL>(std::ptr::from_ref(value).cast::<u8>().wrapping_add(offset));
    }
}

/// How much of a value to load.
#[derive(Clone, Copy)]
pub(crate) enum Reach {
    /// One line. Finding a cold page costs more than loading several lines from it, and the processor can find
    /// several pages at once only if it is asked for them together.
    Page,
    Whole,
}

impl Reach {
    #[inline]
    pub fn load<T: ?Sized>(self, value: &T) {
        self.load_at(std::ptr::from_ref(value).cast(), size_of_val(value));
    }

    /// The place where `len` more bytes would be appended to `items`.
    #[inline(always)]
    pub fn load_after<T>(self, items: &[T], len: usize) {
        self.load_at(items.as_ptr_range().end.cast(), len);
    }

    #[inline(always)]
    fn load_at(self, start: *const u8, len: usize) {
        match self {
            Self::Page => branches::prefetch_read_data::<u8, FIRST_LEVEL>(start),
            Self::Whole => load(start, len),
        }
    }
}
