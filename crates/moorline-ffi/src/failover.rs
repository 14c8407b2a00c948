//! One connection after another, to whichever of several servers works.

use crate::connection::ConnectionEntry;
use crate::edge;
use crate::events::{Event, EventKind, Woken};
use crate::registry::{Client, Connection, Failover, Object, Registry, call};
use crate::status::{Failure, Result, Status};
use futures_util::FutureExt;
use futures_util::future::ready;
use futures_util::stream::{self, BoxStream, StreamExt};
use moorline::FailoverEnded;
use std::ffi::c_char;
use std::task::{Context, Poll, Waker};

pub struct FailoverEntry {
    client: Client,
    woken: Woken,
    waker: Waker,
    /// The connection that it gave last, or 0.
    latest: Connection,
    /// `None` after its last event.
    connections: Option<BoxStream<'static, Result<moorline::Connection>>>,
}

impl From<FailoverEnded> for Failure {
    fn from(ended: FailoverEnded) -> Self {
        Self { text: ended.to_string().into(), ..ended.cause.into() }
    }
}

impl FailoverEntry {
    /// Dials no more, and gives its last event after its connection's.
    pub fn leave(&mut self) {
        if let Some(connections) = &mut self.connections {
            *connections =
                stream::once(ready(Err(Status::Closed.because("no more servers are dialled; closed by this end"))))
                    .boxed();
        }
    }

    pub fn next_event(registry: &mut Registry, handle: Failover) -> Option<Event> {
        // That connection wakes it, with its last event or when it is freed.
        let latest = registry.failover(handle).ok()?.latest;
        if registry.connection(latest).is_ok_and(|latest| !latest.has_given_last_event()) {
            return None;
        }
        let failover = registry.failover(handle).ok()?;
        let next = failover.connections.as_mut()?.poll_next_unpin(&mut Context::from_waker(&failover.waker));
        match next {
            Poll::Ready(Some(Ok(connection))) => {
                let (client, woken, parent) =
                    (failover.client, failover.woken.clone(), (handle, failover.waker.clone()));
                let connection =
                    ConnectionEntry::insert(registry, client, woken, Some(parent), ready(Ok(connection)).boxed());
                registry.failover(handle).ok()?.latest = connection;
                ConnectionEntry::next_event(registry, connection)
            }
            Poll::Ready(Some(Err(failure))) => {
                failover.connections = None;
                Some(Event { value: handle, ..EventKind::FailoverEnded.on(0, 0).failing(failure) })
            }
            _ => None,
        }
    }
}

/// Connects to the first of `addresses` that works, and to the next whenever that one falls silent, drains or fails.
/// They are separated by commas, and every server's certificate must be valid for `server_name`.
///
/// Each connection comes in a CONNECTED event whose `value` is `failover`, after the CLOSED of the one before. Nothing
/// is sent again on it, so rejoin.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_connect_any(
    client: Client,
    addresses: *const c_char,
    server_name: *const c_char,
    failover: *mut Failover,
) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers.
        let (addresses, name, failover) =
            unsafe { (edge::required_text(addresses)?, edge::required_text(server_name)?, edge::out(failover)?) };
        let addresses = addresses.split(',').map(edge::address).collect::<Result<Vec<_>>>()?;
        let entry = registry.client(client)?;
        let dialler = entry.client.connect_any(&addresses, name).map_err(moorline::ConnectError::from)?;
        let connections = stream::unfold(dialler, |dialler| async {
            Some((dialler.connection().await.map_err(Failure::from), dialler))
        });
        let (woken, connections) = (entry.woken.clone(), Some(connections.boxed()));
        failover.write(registry.insert(client, |handle| {
            Object::Failover(FailoverEntry { client, waker: woken.waker(handle), woken, latest: 0, connections })
        }));
        Ok(())
    })
}

/// Ends the dialling, and not the connections.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_failover_free(failover: Failover) -> Status {
    call(|registry| {
        registry.failover(failover)?;
        registry.remove(failover);
        Ok(())
    })
}
