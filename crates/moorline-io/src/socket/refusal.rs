//! What follows when the system refuses a socket option, as sandboxes do.

use std::io;

/// For an option that we would be wrong without: the error names it.
pub(crate) fn required(name: &str, result: Result<(), impl Into<io::Error>>) -> io::Result<()> {
    let named = |error: io::Error| io::Error::new(error.kind(), format!("the system refuses {name}: {error}"));
    result.map_err(|error| named(error.into()))
}

/// For an option that we can do without: the log says what that costs, once for the process.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub(crate) fn optional(name: &'static str, cost: &str, result: Result<(), impl Into<io::Error>>) {
    use std::collections::BTreeSet;
    use std::sync::{Mutex, PoisonError};
    static LOGGED: Mutex<BTreeSet<&str>> = Mutex::new(BTreeSet::new());
    let Err(error): io::Result<()> = result.map_err(Into::into) else { return };
    if LOGGED.lock().unwrap_or_else(PoisonError::into_inner).insert(name) {
        tracing::warn!(%error, "the system refuses {name}, so {cost}");
    }
}
