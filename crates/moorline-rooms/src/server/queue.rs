//! Tells a login or an admission that waits in the application's queue from one that hangs.
//!
//! A phone that left the queue would ask again at its end, while the first call still ran. After a restart the queue would then
//! grow for ever. So a gateway tells a probing phone to stay while it answers slow calls that were made before that phone's.

use super::Refusal;
use super::reply::Pending;
use moorline::{Instant, StreamId, Turn};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// A call that is answered sooner has not queued.
const SLOW: Duration = Duration::from_secs(1);
/// A queue with no answer in this time stands still.
const STILL: Duration = Duration::from_secs(5);

/// When the last slow call was made, and when it was answered.
#[derive(Default)]
pub(super) struct Queue(Mutex<Option<(Instant, Instant)>>);

impl Queue {
    fn last(&self) -> MutexGuard<'_, Option<(Instant, Instant)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// [`Pending::poll`], which notes the answer.
    pub fn poll<T>(&self, pending: &Pending<T>, turn: &Turn<'_>, stream: StreamId) -> Option<Result<T, Refusal>> {
        let answer = pending.poll(turn, stream)?;
        if pending.asked_at + SLOW <= turn.now() && !matches!(answer, Err(Refusal::TryAgain)) {
            *self.last() = Some((pending.asked_at, turn.now()));
        }
        Some(answer)
    }

    /// Whether it is moving towards a call that was made at `asked_at`. A pool answers its calls only roughly in order.
    pub fn moves_towards(&self, asked_at: Instant, now: Instant) -> bool {
        self.last().is_some_and(|(asked, answered)| asked <= asked_at + SLOW && now < answered + STILL)
    }
}
