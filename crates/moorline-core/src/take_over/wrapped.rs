//! States that the rooms' service has saved ahead of an application's. A server without rooms must not take one for its own.
//!
//! No method of [`Service`](crate::Service) could tell, since an application may put one of its own in front of the rooms'.

use std::cell::Cell;

/// Such a state begins with this. The next release must read it.
pub const WRAPPED: [u8; 5] = *b"\xf7rom\x01";

thread_local!(static IS_UNWRAPPED: Cell<bool> = const { Cell::new(false) });

/// For the rooms' service: what follows [`WRAPPED`], if the state begins with that.
pub fn unwrap_state(saved: &[u8]) -> Option<&[u8]> {
    saved.strip_prefix(&WRAPPED).inspect(|_| IS_UNWRAPPED.set(true))
}

/// `None` if the state is wrapped, and `restore` has not unwrapped it.
pub(crate) fn restore_whole<H>(saved: &[u8], restore: impl FnOnce() -> Option<H>) -> Option<H> {
    IS_UNWRAPPED.set(false);
    restore().filter(|_| IS_UNWRAPPED.get() || !saved.starts_with(&WRAPPED))
}
