//! A request that is repeated on each connection until it is answered.

use super::shared::Shared;
use crate::phone::End;
use crate::wire::MESSAGE_MAX;
use bytes::Bytes;
use std::any::Any;
use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use thiserror::Error;

/// A request has no answer.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[non_exhaustive]
pub enum RequestError {
    /// It is longer than [`MESSAGE_MAX`], and was not sent.
    #[error("a request is at most {MESSAGE_MAX} bytes")]
    TooLong,
    /// [`SessionConfig::requests_max`](super::SessionConfig::requests_max) are open already, and it was not sent.
    #[error("too many requests are open")]
    Full,
    /// The server turned it down, or the session has ended. An earlier try of it may have run.
    #[error(transparent)]
    Ended(#[from] End),
}

/// A request that is under way, and the future of its answer. It waits for as long as no gateway answers. Dropping it ends
/// the repeats, and the server may have run it or not.
#[must_use = "dropping a request cancels it"]
pub struct Request {
    pub(super) shared: Arc<Shared>,
    pub(super) number: Result<u64, RequestError>,
    pub(super) _owner: Arc<dyn Any + Send + Sync>,
}

impl Request {
    /// With the player and the session's [instance](super::Session::instance), its ID on the server. `None` if it was not taken.
    pub fn number(&self) -> Option<u64> {
        self.number.as_ref().ok().copied()
    }

    /// The outcome if it has come, for a game loop.
    pub fn try_answer(&self) -> Option<Result<Bytes, RequestError>> {
        match &self.number {
            Ok(number) => self.shared.poll_request(*number, None).map(|outcome| Ok(outcome?)),
            Err(error) => Some(Err(error.clone())),
        }
    }
}

impl Future for Request {
    type Output = Result<Bytes, RequestError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let outcome = self.shared.poll_request(self.number.clone()?, Some(context.waker()));
        outcome.map_or(Poll::Pending, |outcome| Poll::Ready(Ok(outcome?)))
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.number().into_iter().for_each(|number| self.shared.forget_request(number));
    }
}

impl fmt::Debug for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Request").field("number", &self.number).finish_non_exhaustive()
    }
}
