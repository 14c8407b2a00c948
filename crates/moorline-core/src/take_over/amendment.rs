//! Whether a service has its own [`Service::amendment`] and [`Service::amend`]. Neither's result says, and other services may wrap them.

use crate::Service;
use std::cell::Cell;

thread_local!(static IS_REFUSED: Cell<bool> = const { Cell::new(false) });

/// `None` if the service has no [`Service::amendment`].
pub fn ask_for_amendment(service: &dyn Service) -> Option<Vec<u8>> {
    IS_REFUSED.set(false);
    Some(service.amendment()).filter(|amendment| !(amendment.is_empty() && IS_REFUSED.get()))
}

/// Returns whether the service has applied it.
pub fn offer_amendment(service: &dyn Service, amendment: &[u8]) -> bool {
    IS_REFUSED.set(false);
    service.amend(amendment);
    !IS_REFUSED.get()
}

/// For the defaults, and for a [`Service::amend`] that has nothing to apply it to.
pub fn refuse_amendment() {
    IS_REFUSED.set(true);
}
