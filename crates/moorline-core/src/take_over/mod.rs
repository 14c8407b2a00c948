//! Rule 9: an endpoint's connections pass to another process. These are the steps; a driver orders and carries them.
//!
//! The old workers [copy](crate::driver::Worker::copy) their connections as records while they serve, and then again
//! those that have changed. Only the last changes are copied in a freeze. A [`Sorter`] shares the records out among the
//! new workers, which stand still until the commit. A later record of a slot replaces an earlier one.

mod amendment;
mod handles;
mod heritage;
pub(crate) mod record;
mod sorter;
mod terms;
mod wrapped;

pub use crate::connection::Consent;
pub use crate::endpoint::{Late, LateLog, LateMarks};
pub use crate::partition::worker::Owed;
pub use amendment::{ask_for_amendment, offer_amendment, refuse_amendment};
pub use handles::{Handles, HandlesStream, Unread};
pub use heritage::Heritage;
pub use record::{put_bytes, take_bytes};
pub use sorter::Sorter;
pub use terms::Terms;
pub(crate) use wrapped::restore_whole;
pub use wrapped::{WRAPPED, unwrap_state};

use std::ops::RangeInclusive;
use std::time::Duration;
use thiserror::Error;

/// The newest version of a take-over's records and messages.
pub const VERSION: u32 = 4;

/// All that this release reads and writes.
pub const VERSIONS: RangeInclusive<u32> = 4..=VERSION;

/// A freeze is abandoned if one of its steps takes this long, as when the successor or the application hangs.
pub const STEP_MAX: Duration = Duration::from_millis(100);

/// As many as a connection ID can name. A connection keeps its slot, whatever its successor's limit is.
pub(crate) const SLOTS: u32 = 1 << 24;

/// Why the new endpoint cannot take what the old one has written.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[non_exhaustive]
pub enum Unfit {
    /// The bytes are not what their version says.
    #[error("the snapshot cannot be read")]
    Unreadable,
    /// The connections would not survive a setting.
    #[error("{0}")]
    Setting(String),
}

/// For a server whose predecessor has died with messages that it may have had yet to publish, to any group.
pub fn reset_members(endpoint: &crate::Endpoint) {
    (0..crate::Endpoint::GROUP_PARTS).flat_map(|part| endpoint.groups_in(part)).for_each(|group| group.lose_members());
}

impl From<bytes::TryGetError> for Unfit {
    fn from(_: bytes::TryGetError) -> Self {
        Self::Unreadable
    }
}
