//! The operations that a connection's owner has taken from its queue, and has yet to apply.
//!
//! A call in a turn goes ahead of those and of the queue. One that ends a stream's posts must not, and nor may a close,
//! since each was accepted. So it first has them applied.

use super::{Key, Operation};
use crate::StreamId;
use crate::connection::{Connection, Context};
use std::cell::Cell;
use std::collections::VecDeque;

pub(crate) enum Batch {
    Own(<super::queue::Operations<Operation> as IntoIterator>::IntoIter),
    /// It is in the context, where the application's calls can reach it.
    Lent,
}

type Lent = (Key, VecDeque<Operation>);

fn lent(cx: &mut Context) -> Option<&mut Lent> {
    cx.batch.as_mut()?.downcast_mut()
}

impl Batch {
    #[inline]
    pub fn take(cx: &mut Context, key: Key) -> Self {
        let operations = cx.endpoint().directory().take(key);
        let mut after_first_call = operations.iter().skip_while(|operation| !operation.may_call_application()).skip(1);
        if !after_first_call.any(|operation| operation.writes() || operation.holds_writes_back()) {
            return Self::Own(operations.into_iter());
        }
        cx.batch = Some(Box::<Lent>::new((key, operations.into_vec().into())));
        Self::Lent
    }

    #[inline]
    pub fn next(&mut self, cx: &mut Context) -> Option<Operation> {
        match self {
            Self::Own(operations) => operations.next(),
            Self::Lent => lent(cx)?.1.pop_front().or_else(|| {
                cx.batch = None;
                None
            }),
        }
    }
}

impl Connection {
    /// Applies what has been posted to `stream` through the queue so far, unless that could pass its writer's sends.
    pub(super) fn apply_posts(&mut self, cx: &mut Context, stream: StreamId) {
        let may_have_any = cx.batch.is_some() || cx.endpoint().directory().is_scheduled(self.key);
        if may_have_any && self.streams.is_fed_by_handler(stream) {
            self.apply_early(cx, |operation| operation.posts_to() == Some(stream));
        }
    }

    /// Applies all streams' queued writes, up to the first operation that they may not pass.
    pub(super) fn apply_writes(&mut self, cx: &mut Context) {
        let is_held_back = Cell::new(false);
        self.apply_early(cx, |operation| {
            is_held_back.set(is_held_back.get() || operation.holds_writes_back());
            operation.writes() && !is_held_back.get()
        });
    }

    /// `is_wanted` is asked in order. It may be asked twice about those up to the first that it wants.
    fn apply_early(&mut self, cx: &mut Context, is_wanted: impl Fn(&Operation) -> bool) {
        let mut wanted = Vec::new();
        if let Some((_, rest)) = lent(cx).filter(|(key, rest)| *key == self.key && rest.iter().any(&is_wanted)) {
            let others: Vec<_>;
            (wanted, others) = std::mem::take(rest).into_iter().partition(&is_wanted);
            *rest = others.into();
        }
        if cx.endpoint().directory().is_scheduled(self.key) {
            wanted.extend(cx.endpoint().directory().take_some(self.key, is_wanted));
        }
        wanted.into_iter().for_each(|operation| self.apply(cx, operation));
    }
}
