//! Which releases take over from each other: this one and the one before it, in both directions.

use moorline_core::take_over::VERSIONS;
use std::io;
use std::ops::RangeInclusive;

const ADVICE: &str = "Only neighbouring releases take over from each other, so go by way of those between, or drain";

/// The newest that both know. So an older release can take over from a newer one.
pub(super) fn choose(theirs: &RangeInclusive<u32>) -> io::Result<u32> {
    let newest = *VERSIONS.end().min(theirs.end());
    Some(newest).filter(|version| VERSIONS.contains(version) && theirs.contains(version)).ok_or_else(|| {
        let [ours, theirs] = [&VERSIONS, theirs].map(|it| format!("{} to {}", it.start(), it.end()));
        io::Error::other(format!(
            "the running server writes versions {ours}, and its successor reads {theirs}. {ADVICE}"
        ))
    })
}
