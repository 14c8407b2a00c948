//! Which releases take over from each other: this one and 0.1.0, in both directions, and only with handlers.

use super::messages::Declined;
use super::workers::Workers;
use crate::succession::Succession;
use moorline_core::snapshot::VERSIONS;
use std::io;
use std::ops::RangeInclusive;
use std::time::Instant;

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

/// Whether the other process is 0.1.0.
pub(super) fn is_0_1_0(version: u32) -> bool {
    version == 2
}

/// 0.1.0 stops tasks where they are, so on the handles it can lose bytes that it has acknowledged.
pub(super) fn check_way_in(version: u32, succession: &Succession) -> io::Result<()> {
    let cause = "a program on the async handles cannot take over from Moorline 0.1.0 or hand over to it. \
                 Drain the running server, and then start the other";
    if is_0_1_0(version) && succession.annex().is_some() { Err(io::Error::other(cause)) } else { Ok(()) }
}

/// No publication passes to or from 0.1.0 after the commit, so a member would miss what a last call publishes.
pub(super) fn check_last_calls(
    version: u32,
    workers: &Workers,
    declined: &Declined,
    deadline: Instant,
) -> io::Result<()> {
    if !is_0_1_0(version) {
        return Ok(());
    }
    let slots = declined.0.clone();
    let staying: usize = workers.ask_all(deadline, move |worker, _| worker.handlers_that_stay(&slots))?.iter().sum();
    let slots = declined.0.clone();
    if staying == 0 || !workers.ask_all(deadline, move |worker, _| worker.passes_a_member(&slots))?.contains(&true) {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "{staying} of the handlers were not saved or not restored, and with Moorline 0.1.0 the groups would lose what \
         their last calls publish. Drain the running server, and then start the other"
    )))
}
