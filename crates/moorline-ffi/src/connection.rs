//! Connections, and their datagrams.

use crate::edge;
use crate::events::{Event, EventKind, Woken};
use crate::registry::{Client, Connection, Object, Registry, Stream, call};
use crate::status::{Failure, Result, Status, WOULD_BLOCK};
use crate::stream::{Halves, StreamEntry};
use futures_util::future::{BoxFuture, FutureExt, ready};
use futures_util::stream::{self, BoxStream, SelectAll, StreamExt};
use moorline::{
    Bytes, ConnectError, ConnectionError, DatagramError, DatagramOptions, DatagramOutcome, Delivered, SendError,
};
use std::collections::BTreeMap;
use std::ffi::c_char;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

type Dialling = BoxFuture<'static, std::result::Result<moorline::Connection, ConnectError>>;

pub struct ConnectionEntry {
    pub woken: Woken,
    waker: Waker,
    dialling: Option<Dialling>,
    /// The failover or the session that gave it, until that has been woken to go on.
    dialler: Option<(u64, Waker)>,
    established: Option<moorline::Connection>,
    /// What the host has set during the dial.
    unapplied: Settings,
    /// Each of these ends with the connection, after all that it has to say.
    news: SelectAll<BoxStream<'static, News>>,
    datagram: Option<Bytes>,
    awaits_datagram: bool,
    /// How many outcomes are owed for each `report_as`.
    unreported: BTreeMap<u64, usize>,
    stage: Stage,
}

#[derive(Default)]
pub struct Settings {
    pub keep_alive: Option<Option<Duration>>,
    pub watch: Option<Option<moorline::Watch>>,
    pub allows_metered: Option<bool>,
}

/// A handle's last event comes after all those of its children.
enum Stage {
    Live,
    /// It has ended, and these streams may still have something to say.
    Ending(ConnectionError, Vec<Stream>),
    Told,
}

enum News {
    Accepted(Halves),
    Other(EventKind, u64),
    Routed(EventKind, u64, moorline::Route),
    Outcome(u64, DatagramOutcome),
    SendFailed(Stream, SendError),
    DialFailed(Failure),
    Ended(ConnectionError),
}

/// Calls `next` until it fails.
fn repeat<F>(connection: &moorline::Connection, next: fn(moorline::Connection) -> F) -> BoxStream<'static, News>
where
    F: Future<Output = std::result::Result<News, ConnectionError>> + Send + 'static,
{
    let step = move |it: moorline::Connection| next(it.clone()).map(|news| Some((news.ok()?, it)));
    stream::unfold(connection.clone(), step).boxed()
}

fn all_news(connection: &moorline::Connection) -> SelectAll<BoxStream<'static, News>> {
    stream::select_all([
        silences(connection),
        drain_notice(connection.clone()),
        repeat(connection, |it| async move {
            it.accept_bi().await.map(|(send, recv)| News::Accepted((Some(send), Some(recv))))
        }),
        repeat(connection, |it| async move { it.accept_uni().await.map(|recv| News::Accepted((None, Some(recv)))) }),
        repeat(connection, |it| async move {
            it.path_changed().await.map(|route| News::Routed(EventKind::PathChanged, 0, route))
        }),
        repeat(
            connection,
            |it| async move { it.datagram_outcome().await.map(|(id, outcome)| News::Outcome(id, outcome)) },
        ),
    ])
}

fn drain_notice(connection: moorline::Connection) -> BoxStream<'static, News> {
    let step = |(it, is_told): (moorline::Connection, bool)| async move {
        let left = if is_told { it.drain_hastened().await } else { it.draining().await }.ok()?;
        Some((News::Other(EventKind::Draining, left.as_millis() as u64), (it, true)))
    };
    stream::unfold((connection, false), step).boxed()
}

/// Silent and heard, in turn.
fn silences(connection: &moorline::Connection) -> BoxStream<'static, News> {
    let step = |(it, is_silent): (moorline::Connection, bool)| async move {
        let news = match is_silent {
            true => it.heard().await.map(|()| News::Other(EventKind::Heard, 0)),
            false => it
                .silent()
                .await
                .map(|()| News::Other(EventKind::Silent, it.silence().unwrap_or_default().as_millis() as u64)),
        };
        Some((news.ok()?, (it, !is_silent)))
    };
    stream::unfold((connection.clone(), false), step).boxed()
}

impl ConnectionEntry {
    pub fn insert(
        registry: &mut Registry,
        parent: u64,
        woken: Woken,
        dialler: Option<(u64, Waker)>,
        dialling: Dialling,
    ) -> Connection {
        registry.insert(parent, |handle| {
            Object::Connection(Box::new(Self {
                waker: woken.waker(handle),
                woken,
                dialling: Some(dialling),
                dialler,
                established: None,
                unapplied: Settings::default(),
                news: SelectAll::new(),
                datagram: None,
                awaits_datagram: true,
                unreported: BTreeMap::new(),
                stage: Stage::Live,
            }))
        })
    }

    pub fn established(&self) -> Result<&moorline::Connection> {
        self.established.as_ref().ok_or(Status::NotOpen.because("the connection is not established"))
    }

    /// The change applies at once, or when the dial succeeds.
    pub fn set(&mut self, change: impl FnOnce(&mut Settings)) -> Result {
        if self.dialling.is_none() {
            self.established()?;
        }
        change(&mut self.unapplied);
        self.apply_settings();
        Ok(())
    }

    fn apply_settings(&mut self) {
        let Some(connection) = &self.established else { return };
        let Settings { keep_alive, watch, allows_metered } = std::mem::take(&mut self.unapplied);
        keep_alive.into_iter().for_each(|it| connection.set_keep_alive(it).expect("it has been checked"));
        watch.into_iter().for_each(|it| connection.set_watch(it));
        allows_metered.into_iter().for_each(|it| connection.allow_metered(it));
    }

    pub fn has_given_last_event(&self) -> bool {
        matches!(self.stage, Stage::Told)
    }

    /// Tells of the sending half's failure, even after the stream is freed. The host knows of its own reset, and
    /// learns of the connection's end from CLOSED.
    pub fn watch_delivery(&mut self, stream: Stream, delivered: Delivered) {
        let failure = delivered.into_stream().filter_map(move |outcome| {
            let error = outcome.err().filter(|error| !matches!(error, SendError::Reset(_) | SendError::Connection(_)));
            ready(error.map(|error| News::SendFailed(stream, error)))
        });
        self.news.push(failure.boxed());
        self.waker.wake_by_ref();
    }

    pub fn next_event(registry: &mut Registry, handle: Connection) -> Option<Event> {
        let event = match registry.connection(handle).ok()?.stage {
            Stage::Live => Self::next_live_event(registry, handle),
            Stage::Ending(..) => Self::next_final_event(registry, handle),
            Stage::Told => None,
        }?;
        registry.connection(handle).ok()?.waker.wake_by_ref();
        Some(event)
    }

    fn next_live_event(registry: &mut Registry, handle: Connection) -> Option<Event> {
        let connection = registry.connection(handle).ok()?;
        if connection.announces_datagram() {
            return Some(EventKind::DatagramReady.on(handle, 0));
        }
        let Poll::Ready(news) = connection.poll() else { return None };
        Some(match news {
            News::Accepted(halves) => {
                EventKind::StreamAccepted.on(handle, StreamEntry::insert(registry, handle, halves).ok()?)
            }
            News::Other(kind, value) => Event { value, ..kind.on(handle, 0) },
            News::Routed(kind, value, route) => Event { value, ..kind.on(handle, 0).by(route) },
            News::Outcome(id, outcome) => connection.report(handle, id, outcome),
            News::SendFailed(stream, error) => EventKind::SendFailed.on(handle, stream).failing(error.into()),
            News::DialFailed(failure) => connection.last_event(handle).failing(failure),
            News::Ended(error) => {
                let streams = registry.children(handle);
                for &stream in &streams {
                    registry.stream(stream).ok()?.cut_off(error.clone());
                }
                registry.connection(handle).ok()?.stage = Stage::Ending(error, streams);
                return Self::next_final_event(registry, handle);
            }
        })
    }

    fn next_final_event(registry: &mut Registry, handle: Connection) -> Option<Event> {
        loop {
            let connection = registry.connection(handle).ok()?;
            if connection.announces_datagram() {
                return Some(EventKind::DatagramReady.on(handle, 0));
            }
            if let Some(&id) = connection.unreported.keys().next() {
                return Some(connection.report(handle, id, DatagramOutcome::Lost));
            }
            let Stage::Ending(error, streams) = &mut connection.stage else { return None };
            let Some(&stream) = streams.last() else {
                let (error, event) = (error.clone(), connection.last_event(handle));
                let is_clean = error == ConnectionError::Closed { delivered: true };
                return Some(if is_clean { event } else { event.failing(error.into()) });
            };
            if let Some(event) = registry.stream(stream).ok().and_then(|entry| entry.next_event(stream)) {
                return Some(event);
            }
            if let Stage::Ending(_, streams) = &mut registry.connection(handle).ok()?.stage {
                streams.pop();
            }
        }
    }

    fn report(&mut self, handle: Connection, id: u64, outcome: DatagramOutcome) -> Event {
        if let Some(owed @ 2..) = self.unreported.remove(&id) {
            self.unreported.insert(id, owed - 1);
        }
        let has_arrived = outcome == DatagramOutcome::Acknowledged;
        let kind = if has_arrived { EventKind::DatagramAcknowledged } else { EventKind::DatagramLost };
        Event { value: id, ..kind.on(handle, 0) }
    }

    fn last_event(&mut self, handle: Connection) -> Event {
        self.stage = Stage::Told;
        self.wake_dialler();
        EventKind::Closed.on(handle, 0)
    }

    fn wake_dialler(&mut self) {
        self.dialler.take().into_iter().for_each(|(_, waker)| waker.wake());
    }

    fn announces_datagram(&mut self) -> bool {
        let announces = self.awaits_datagram && self.fetch_datagram().is_ok();
        self.awaits_datagram &= !announces;
        announces
    }

    fn poll(&mut self) -> Poll<News> {
        let context = &mut Context::from_waker(&self.waker);
        if let Some(dialling) = &mut self.dialling {
            let outcome = std::task::ready!(dialling.poll_unpin(context));
            self.dialling = None;
            return Poll::Ready(match outcome {
                Ok(connection) => {
                    let route = connection.route();
                    (self.news, self.established) = (all_news(&connection), Some(connection));
                    self.apply_settings();
                    News::Routed(EventKind::Connected, self.dialler.as_ref().map_or(0, |dialler| dialler.0), route)
                }
                Err(error) => News::DialFailed(error.into()),
            });
        }
        match (std::task::ready!(self.news.poll_next_unpin(context)), &mut self.established) {
            (Some(news), _) => Poll::Ready(news),
            (None, Some(connection)) => connection.poll_closed(context).map(News::Ended),
            (None, None) => Poll::Ready(News::DialFailed(Status::Closed.because("the dial was given up"))),
        }
    }

    fn fetch_datagram(&mut self) -> Result<&Bytes> {
        if let (None, Some(connection)) = (&self.datagram, &mut self.established) {
            // A poll yields now and then although one waits, and the host would take that for an empty queue.
            self.datagram = connection.try_recv_datagram()?;
            if self.datagram.is_none()
                && let Poll::Ready(datagram) = connection.poll_recv_datagram(&mut Context::from_waker(&self.waker))
            {
                self.datagram = Some(datagram?);
            }
        }
        self.datagram.as_ref().ok_or(WOULD_BLOCK)
    }
}

impl Drop for ConnectionEntry {
    fn drop(&mut self) {
        self.wake_dialler();
    }
}

/// Starts a connection to `address`, such as "192.0.2.1:4433", whose certificate must be valid for `server_name`.
/// A CONNECTED or a CLOSED event follows.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_connect(
    client: Client,
    address: *const c_char,
    server_name: *const c_char,
    connection: *mut Connection,
) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers.
        let (address, name, connection) =
            unsafe { (edge::required_text(address)?, edge::required_text(server_name)?, edge::out(connection)?) };
        let address = edge::address(address)?;
        connection.write(dial(registry, client, |client| client.try_connect(address, name))?);
        Ok(())
    })
}

/// The same for a name or an IP address, for which the certificate must be valid. It looks the name up on another thread,
/// and races IPv6, IPv4 and TCP. A name that has no address ends in a CLOSED whose status is SYSTEM.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_connect_host(
    client: Client,
    host: *const c_char,
    port: u16,
    connection: *mut Connection,
) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers.
        let (host, connection) = unsafe { (edge::required_text(host)?, edge::out(connection)?) };
        connection.write(dial(registry, client, |client| client.try_connect_with(client.host_dial(host, port)))?);
        Ok(())
    })
}

fn dial(
    registry: &mut Registry,
    client: Client,
    start: impl FnOnce(&moorline::Client) -> std::result::Result<moorline::Connecting, moorline::DialError>,
) -> Result<Connection> {
    let entry = registry.client(client)?;
    let (connecting, woken) = (start(&entry.client), entry.woken.clone());
    Ok(ConnectionEntry::insert(registry, client, woken, None, async move { Ok(connecting?.await?) }.boxed()))
}

/// With `graceful`, first delivers all that was sent. The CLOSED event says whether it did. `reason` may be null.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_connection_close(
    connection: Connection,
    graceful: bool,
    code: u64,
    reason: *const c_char,
) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers.
        let reason = unsafe { edge::text(reason) }?.unwrap_or_default();
        // The connection may have ended since the last poll, and its dialler would then never hear of this close.
        if let ConnectionEntry { stage: Stage::Live, dialler: Some((dialler, _)), ref established, .. } =
            *registry.connection(connection)?
        {
            let known = established.clone();
            match registry.get(dialler) {
                Some(Object::Failover(failover)) => failover.leave(),
                Some(Object::Session(session)) => session.leave(known, graceful, code, reason),
                _ => {}
            }
        }
        let connection = registry.connection(connection)?;
        // The handshake may be done although the host has yet to hear of that.
        let dialled = connection.dialling.take().and_then(FutureExt::now_or_never);
        connection.dialling = dialled.clone().map(|outcome| ready(outcome).boxed());
        connection.waker.wake_by_ref();
        match connection.established.clone().or(dialled.and_then(|outcome| outcome.ok())) {
            Some(established) if graceful => drop(established.close(code, reason)),
            Some(established) => established.abort(code, reason),
            None => {}
        }
        Ok(())
    })
}

/// How often an idle connection makes itself heard: often in a match, and rarely in the background. 0 is never.
/// This, the watch and the leave to use metered networks can be set before CONNECTED.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_connection_set_keep_alive(connection: Connection, interval_ms: u32) -> Status {
    call(|registry| {
        let (connection, mut config) = (registry.connection(connection)?, moorline::TransportConfig::default());
        config.keep_alive = edge::span(interval_ms);
        config.validate()?;
        connection.set(|settings| settings.keep_alive = Some(config.keep_alive))
    })
}

/// Frees its streams too. If it is still open and not a session's, it is closed gracefully with code 0.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_connection_free(connection: Connection) -> Status {
    call(|registry| {
        registry.connection(connection)?;
        registry.remove(connection);
        Ok(())
    })
}

/// Queues an unreliable datagram. WOULD_BLOCK means that the queue is full. Each of the last three is 0 for the default:
/// it is dropped if it has not left after `expires_ms`, by default a second and four round trips; it replaces a waiting
/// one with the same `replaces`; and an event with `report_as` as its value says whether it arrived.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_datagram_send(
    connection: Connection,
    data: *const u8,
    length: usize,
    expires_ms: u32,
    replaces: u32,
    report_as: u64,
) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers.
        let data = Bytes::copy_from_slice(unsafe { edge::array(data, length) }?);
        let mut options = DatagramOptions::default();
        if expires_ms != 0 {
            options = options.expires_after(Duration::from_millis(expires_ms.into()));
        }
        if replaces != 0 {
            options = options.replaces(replaces);
        }
        if report_as != 0 {
            options = options.report_as(report_as);
        }
        let connection = registry.connection(connection)?;
        let established = connection.established()?;
        established.send_datagram_with(data, options).map_err(|error| match (error, established.close_reason()) {
            (DatagramError::Closed, Some(cause)) => Failure::from(cause),
            // The worker has ended it, and is about to say why.
            (DatagramError::Closed, None) => WOULD_BLOCK,
            (error, _) => error.into(),
        })?;
        if report_as != 0 {
            *connection.unreported.entry(report_as).or_default() += 1;
        }
        Ok(())
    })
}

/// Copies the next datagram into `buffer`, and puts its size in `length`. One that is TOO_LARGE stays the next.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_datagram_recv(
    connection: Connection,
    buffer: *mut u8,
    capacity: usize,
    length: *mut usize,
) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers.
        let (length, buffer) = unsafe { (edge::out(length)?.write(0), edge::room(buffer, capacity)?) };
        let connection = registry.connection(connection)?;
        connection.awaits_datagram = connection.fetch_datagram().is_err();
        let datagram = connection.fetch_datagram()?;
        *length = datagram.len();
        edge::fill(buffer, datagram)?;
        connection.datagram = None;
        Ok(())
    })
}
