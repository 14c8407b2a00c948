//! Which releases take over from each other: this one and the one before it, in both directions.

use moorline_core::take_over::VERSIONS;
use std::io;
use std::ops::RangeInclusive;

/// Every release begins that refusal so.
const NONE_IN_COMMON: &str = "the running server writes versions";
const ADVICE: &str = "Only neighbouring releases take over from each other, so go by way of those between, or drain";

/// The newest that both know. So an older release can take over from a newer one.
pub(super) fn choose(theirs: &RangeInclusive<u32>) -> io::Result<u32> {
    let newest = *VERSIONS.end().min(theirs.end());
    Some(newest).filter(|version| VERSIONS.contains(version) && theirs.contains(version)).ok_or_else(|| {
        let [ours, theirs] = [&VERSIONS, theirs].map(|it| format!("{} to {}", it.start(), it.end()));
        io::Error::other(format!("{NONE_IN_COMMON} {ours}, and its successor reads {theirs}. {ADVICE}"))
    })
}

/// Adds what to do to that refusal, which an old release does not say.
pub(super) fn advise(refusal: io::Error) -> io::Error {
    let cause = refusal.to_string();
    let lacks_advice = cause.starts_with(NONE_IN_COMMON) && !cause.contains("drain");
    if lacks_advice { io::Error::other(format!("{cause}. {ADVICE}")) } else { refusal }
}
