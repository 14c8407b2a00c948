//! What a connection's handles and its bridge both see.

use super::inbox::Inbox;
use super::queue::Queue;
use crate::sync::lock;
use crate::{ConnectionError, ConnectionRef, PeerInfo, Route, SendError, StreamId, StreamWriter, Turn};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use tokio::sync::{Notify, oneshot};

/// A stream's halves, before they are given to the application.
pub(super) struct Halves {
    pub id: StreamId,
    /// An error if the stream has no sending half, or that has ended already.
    pub writer: Result<StreamWriter, Box<SendError>>,
    pub inbox: Option<Arc<Inbox>>,
}

/// Callers who wait to open a stream, in the order in which they came.
#[derive(Default)]
pub(super) struct Openers {
    pub next_ticket: u64,
    /// By direction, then ticket.
    pub waiting: [BTreeMap<u64, oneshot::Sender<Halves>>; 2],
}

/// What is fixed once the handshake has finished.
pub(super) struct Established {
    pub peer: PeerInfo,
    pub dropped_code: u64,
}

#[derive(Default)]
pub(super) struct Shared {
    pub established: OnceLock<Established>,
    pub error: OnceLock<ConnectionError>,
    /// Notified when either of those is set.
    pub changed: Notify,
    /// The peer's streams, by direction. Its stream limit bounds them, since each keeps its slot.
    pub accepted: [Queue<Halves>; 2],
    pub openers: Mutex<Openers>,
    pub datagrams: Queue<Bytes>,
    pub path_changes: Queue<Route>,
    pub route: Mutex<Option<Route>>,
    /// 0 if the peer accepts no datagrams.
    pub datagram_size_max: AtomicUsize,
}

impl Shared {
    /// Copies out what the handles read without asking the worker.
    pub fn publish_path(&self, turn: &mut Turn<'_>) {
        *lock(&self.route) = Some(turn.route());
        self.datagram_size_max.store(turn.datagram_size_max().unwrap_or(0), Relaxed);
    }

    /// Records why the connection ended, and wakes every waiter.
    pub fn end(&self, error: ConnectionError) {
        self.error.get_or_init(|| error);
        self.accepted.iter().for_each(Queue::end);
        self.datagrams.end();
        self.path_changes.end();
        let openers = std::mem::take(&mut lock(&self.openers).waiting);
        drop(openers);
        self.changed.notify_waiters();
    }

    /// Waits until `check`, which looks at `established` or `error`, gives something.
    pub async fn wait_for<T>(&self, check: impl Fn(&Self) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = check(self) {
                return found;
            }
            changed.await;
        }
    }

    pub async fn ended(&self) -> ConnectionError {
        self.wait_for(|shared| shared.error.get().cloned()).await
    }
}

/// The application's hold on a connection. Every handle shares one, and the last closes it.
pub(super) struct Hold {
    pub connection: ConnectionRef,
    pub shared: Arc<Shared>,
}

impl Hold {
    pub fn established(&self) -> &Established {
        self.shared.established.get().expect("handles are given out only after the handshake")
    }

    /// Runs `question` on the connection's worker, after everything queued so far.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Turn<'_>) -> T + Send + 'static,
    ) -> Result<T, ConnectionError> {
        let (answer, answered) = oneshot::channel();
        // If the connection has ended, the sender is dropped.
        _ = self.connection.run(move |turn| _ = answer.send(question(turn)));
        match answered.await {
            Ok(answer) => Ok(answer),
            Err(_) => Err(self.shared.ended().await),
        }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        _ = self.connection.close(0, "");
    }
}
