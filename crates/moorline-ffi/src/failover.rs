//! One connection after another, to whichever of several servers works.

use crate::connection::ConnectionEntry;
use crate::edge;
use crate::events::{Event, EventKind, Woken};
use crate::registry::{Client, Connection, Failover, Object, Registry, call};
use crate::status::{Failure, Result, Status};
use futures_util::FutureExt;
use futures_util::future::ready;
use futures_util::stream::{self, BoxStream, StreamExt};
use moorline::{ConnectError, Dial, FailoverEnded, HandshakeFailure};
use std::ffi::c_char;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

pub struct FailoverEntry {
    client: Client,
    woken: Woken,
    waker: Waker,
    /// The connection that it gave last, or 0.
    latest: Connection,
    /// `None` once the host has closed its connection.
    dialler: Option<Arc<moorline::Failover>>,
    failures: BoxStream<'static, HandshakeFailure>,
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
        (self.dialler, self.failures) = (None, stream::empty().boxed());
        if let Some(connections) = &mut self.connections {
            *connections =
                stream::once(ready(Err(Status::Closed.because("no more servers are dialled; closed by this end"))))
                    .boxed();
        }
    }

    pub fn next_event(registry: &mut Registry, handle: Failover) -> Option<Event> {
        let FailoverEntry { failures, waker, .. } = registry.failover(handle).ok()?;
        if let Poll::Ready(Some(dial)) = failures.poll_next_unpin(&mut Context::from_waker(waker)) {
            waker.wake_by_ref();
            return Some(Event {
                value: handle,
                ..EventKind::DialFailed.on(0, 0).failing(Failure::at(dial.remote, dial.error))
            });
        }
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
                // The dial that ended it may have failed since the look above.
                if let Some(Some(dial)) = failover.failures.next().now_or_never() {
                    failover.failures = stream::once(ready(dial)).boxed();
                    return Self::next_event(registry, handle);
                }
                (failover.connections, failover.failures) = (None, stream::empty().boxed());
                Some(Event { value: handle, ..EventKind::FailoverEnded.on(0, 0).failing(failure) })
            }
            _ => None,
        }
    }
}

/// # Safety
/// The header's rule for pointers.
pub unsafe fn dials(
    client: &moorline::Client,
    addresses: *const c_char,
    server_name: *const c_char,
) -> Result<Vec<Dial>> {
    // SAFETY: as the caller promises.
    let (addresses, name) = unsafe { (edge::required_text(addresses)?, edge::text(server_name)?) };
    let dial = |text: &str| {
        if let (Ok(address), Some(name)) = (text.parse(), name) {
            return Ok(client.dials(&[address], name).remove(0));
        }
        let parts = text.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port) = (parts.filter(|(host, _)| !host.is_empty() && (!host.contains(':') || host.ends_with(']'))))
            .ok_or_else(|| Status::BadArgument.of(format_args!("{text:?} is not a host and port")))?;
        let mut dial = client.host_dial(host, port);
        name.into_iter().for_each(|name| dial.server_name = name.into());
        Ok(dial)
    };
    addresses.split(',').map(str::trim).map(dial).collect()
}

/// Connects to the first of `addresses` that works, and to the next whenever that one falls silent, drains or fails.
/// They are hosts and ports, such as "a.example.com:443,192.0.2.1:4433". Every server's certificate must be valid for
/// `server_name`, or if that is null for its own host. The client's config has the settings.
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
        let entry = registry.client(client)?;
        // SAFETY: the header's rule for pointers.
        let (dials, failover) = unsafe { (dials(&entry.client, addresses, server_name)?, edge::out(failover)?) };
        let dialler = entry.client.connect_any_with(dials, entry.failover_config.clone());
        let dialler = Arc::new(dialler.map_err(ConnectError::from)?);
        let failures = stream::unfold(dialler.clone(), |it| async { Some((it.dial_failure().await.ok()?, it)) });
        let connections =
            stream::unfold(dialler.clone(), |it| async { Some((it.connection().await.map_err(Failure::from), it)) });
        let woken = entry.woken.clone();
        failover.write(registry.insert(client, |handle| {
            Object::Failover(FailoverEntry {
                client,
                waker: woken.waker(handle),
                woken,
                latest: 0,
                dialler: Some(dialler),
                failures: failures.fuse().boxed(),
                connections: Some(connections.boxed()),
            })
        }));
        Ok(())
    })
}

/// Replaces the list, as for a new match. The connection in use stays.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_failover_set_addresses(
    failover: Failover,
    addresses: *const c_char,
    server_name: *const c_char,
) -> Status {
    call(|registry| {
        let client = registry.failover(failover)?.client;
        // SAFETY: the header's rule for pointers.
        let dials = unsafe { dials(&registry.client(client)?.client, addresses, server_name) }?;
        let dialler = registry.failover(failover)?.dialler.as_ref();
        Ok(dialler.map_or(Ok(()), |dialler| dialler.set_dials(dials)).map_err(ConnectError::from)?)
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
