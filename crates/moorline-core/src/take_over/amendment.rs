//! Whether a service has taken an old process's amendment. [`Service::amend`] has no result, and other services may wrap it.

use crate::Service;
use std::cell::Cell;

thread_local!(static IS_REFUSED: Cell<bool> = const { Cell::new(false) });

/// Returns whether the service has applied it.
pub fn offer_amendment(service: &dyn Service, amendment: &[u8]) -> bool {
    IS_REFUSED.set(false);
    service.amend(amendment);
    !IS_REFUSED.get()
}

/// For a [`Service::amend`] that has nothing to apply it to.
pub fn refuse_amendment() {
    IS_REFUSED.set(true);
}
