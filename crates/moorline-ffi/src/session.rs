//! Sessions, which log in and join their rooms again on whichever gateway works.

use crate::connection::ConnectionEntry;
use crate::edge;
use crate::events::{Event, EventKind, Woken};
use crate::failover::dials;
use crate::registry::{Client, Connection, Object, Registry, Session, call};
use crate::room::MESSAGE_MAX;
use crate::status::{Failure, Result, Status, WOULD_BLOCK};
use futures_util::future::{FutureExt, ready};
use futures_util::stream::{self, BoxStream, StreamExt};
use futures_util::task::AtomicWaker;
use moorline::{Bytes, ConnectError};
use moorline_rooms::{End, Login};
use std::ffi::c_char;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};

/// Start from zeros, which are the defaults, and set `size` to its sizeof. Later releases only add fields at the end.
#[repr(C)]
pub struct SessionConfig {
    pub size: u32,
    /// 1 to be given each connection once it is logged in, for raw streams, datagrams, the watch and statistics. It
    /// comes in a CONNECTED event whose `value` is the session. Free it after its CLOSED. Raw streams do not resume,
    /// and closing the connection ends the session.
    pub gives_connections: u32,
    /// A token that never changes. Null to be asked for one on each connection, by TOKEN_WANTED.
    pub token: *const u8,
    pub token_length: usize,
    /// How long a gateway may leave a login, a join or a hurried message unanswered, and how long a token may take,
    /// before the next gateway is dialled. 0 for 5 s.
    pub patience_ms: u32,
    /// How long a close waits for fates and answers. 0 for 10 s.
    pub close_timeout_ms: u32,
    /// Rooms at once. One more ends as FULL. 0 for 64.
    pub rooms_max: u32,
    /// Requests that have not been freed. One more is FULL. 0 for 256.
    pub requests_max: u32,
}

impl SessionConfig {
    /// cbindgen:ignore
    const SIZE_MIN: usize = size_of::<Self>();

    fn settings(&self) -> moorline_rooms::SessionConfig {
        let mut config = moorline_rooms::SessionConfig::default();
        config.patience = edge::span(self.patience_ms).unwrap_or(config.patience);
        config.close_timeout = edge::span(self.close_timeout_ms).unwrap_or(config.close_timeout);
        config.rooms_max = edge::limit(self.rooms_max).unwrap_or(config.rooms_max);
        config.requests_max = edge::limit(self.requests_max).unwrap_or(config.requests_max);
        config
    }
}

#[derive(Default)]
struct Logins {
    state: Mutex<LoginState>,
    waker: AtomicWaker,
}

#[derive(Default)]
struct LoginState {
    /// The newest connection that waits for a token, with whether the host has been told. An older one has ended.
    newest: Option<(Login, bool)>,
    last_token: Option<Bytes>,
    /// The host cannot be asked any more, so the last token serves for the close.
    is_freed: bool,
}

impl Logins {
    fn state(&self) -> MutexGuard<'_, LoginState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn add(&self, login: Login) {
        self.state().newest = Some((login, false));
        self.answer_if_freed();
        self.waker.wake();
    }

    fn answer_if_freed(&self) {
        let mut state = self.state();
        let token = state.last_token.clone().filter(|_| state.is_freed);
        let answer = token.and_then(|token| Some((state.newest.take()?.0, token)));
        drop(state);
        answer.into_iter().for_each(|(login, token)| login.send(token));
    }

    fn announces(&self, waker: &Waker) -> bool {
        self.waker.register(waker);
        self.state().newest.as_mut().is_some_and(|(_, is_told)| !std::mem::replace(is_told, true))
    }
}

type Delivery = std::result::Result<(), moorline_rooms::Undelivered>;

enum News {
    LoggedIn(moorline::Connection),
    Ended(End, Delivery),
}

/// Each connection that logs in, and then the end.
fn all_news(session: moorline_rooms::Session) -> BoxStream<'static, News> {
    let step = |state: Option<(moorline_rooms::Session, Option<moorline::Connection>)>| async {
        let (session, last) = state?;
        if let Some(last) = last {
            last.closed().await;
        }
        Some(match session.connection().await {
            Ok(connection) => (News::LoggedIn(connection.clone()), Some((session, Some(connection)))),
            Err(end) => (News::Ended(end, session.close().await), None),
        })
    };
    stream::unfold(Some((session, None)), step).fuse().boxed()
}

fn outcome(end: End, delivery: Delivery) -> Result {
    let Err(undelivered) = delivery else { return if end == End::Closed { Ok(()) } else { Err(end.into()) } };
    let cause = if end == End::Closed { Status::Undelivered.because("") } else { end.into() };
    Err(Failure { text: undelivered.to_string().into(), ..cause })
}

pub struct SessionEntry {
    pub session: moorline_rooms::Session,
    pub woken: Woken,
    client: Client,
    waker: Waker,
    logins: Arc<Logins>,
    news: BoxStream<'static, News>,
    gives_connections: bool,
    /// The connection that it gave last, or 0.
    latest: Connection,
    /// How it ended, while its rooms and requests give their last events.
    ending: Option<(End, Delivery)>,
}

impl SessionEntry {
    /// The host has closed the connection that it knows, so one that has taken its place goes too.
    pub fn leave(&self, known: Option<moorline::Connection>, graceful: bool, code: u64, reason: &str) {
        let Some(failover) = self.session.failover() else { return };
        failover.stop();
        let has_ended = known.is_some_and(|known| known.close_reason().is_some());
        if let Some(connection) = failover.connection().filter(|_| has_ended) {
            _ = if graceful { connection.close(code, reason) } else { connection.abort(code, reason) };
        }
    }

    pub fn next_event(registry: &mut Registry, handle: Session) -> Option<Event> {
        let event = Self::next_live_event(registry, handle).or_else(|| Self::next_final_event(registry, handle))?;
        registry.session(handle).ok()?.waker.wake_by_ref();
        Some(event)
    }

    fn next_live_event(registry: &mut Registry, handle: Session) -> Option<Event> {
        let entry = registry.session(handle).ok()?;
        if entry.logins.announces(&entry.waker) {
            return Some(EventKind::TokenWanted.of(handle));
        }
        // That connection wakes it, with its last event or when it is freed.
        let latest = entry.latest;
        if registry.connection(latest).is_ok_and(|latest| !latest.has_given_last_event()) {
            return None;
        }
        let entry = registry.session(handle).ok()?;
        let Poll::Ready(news) = entry.news.poll_next_unpin(&mut Context::from_waker(&entry.waker)) else { return None };
        match news? {
            News::LoggedIn(connection) if entry.gives_connections => {
                let (woken, dialler) = (entry.woken.clone(), Some((handle, entry.waker.clone())));
                let connection =
                    ConnectionEntry::insert(registry, handle, woken, dialler, ready(Ok(connection)).boxed());
                registry.session(handle).ok()?.latest = connection;
            }
            News::LoggedIn(_) => {}
            News::Ended(end, delivery) => {
                entry.logins.state().newest = None;
                entry.ending = Some((end, delivery));
                return None;
            }
        }
        Some(EventKind::LoggedIn.of(handle))
    }

    fn next_final_event(registry: &mut Registry, handle: Session) -> Option<Event> {
        let end = registry.session(handle).ok()?.ending.as_ref()?.0.clone();
        for child in registry.children(handle) {
            let event = match registry.get(child)? {
                Object::Room(room) => room.next_event(child),
                Object::Request(request) => request.last_event(child, &end),
                _ => None,
            };
            if event.is_some() {
                return event;
            }
        }
        let (event, (end, delivery)) =
            (EventKind::SessionEnded.of(handle), registry.session(handle).ok()?.ending.take()?);
        Some(outcome(end, delivery).map_or_else(|failure| event.failing(failure), |()| event))
    }
}

/// # Safety
/// The header's rule for pointers.
unsafe fn copy_token(token: *const u8, length: usize) -> Result<Bytes> {
    // SAFETY: as the caller promises.
    unsafe { edge::bounded(token, length, MESSAGE_MAX) }.map(Bytes::copy_from_slice)
}

/// Begins a session with the first of `addresses` that works. They and `server_name` are as for `moorline_connect_any`,
/// and `config` may be null. It dials, logs in and joins its rooms again by itself, after a gateway's death or drain, a
/// suspend, or a tunnel of any length. Joins, messages and requests need not wait for any event.
///
/// The client's config has the settings of its dials, except that their first wait is 250 ms by default.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_session_new(
    client: Client,
    addresses: *const c_char,
    server_name: *const c_char,
    config: *const SessionConfig,
    session: *mut Session,
) -> Status {
    call(|registry| {
        let entry = registry.client(client)?;
        // SAFETY: the header's rule for pointers, and a `SessionConfig` has only integers and pointers.
        let (dials, handle, config) = unsafe {
            let config = edge::read_optional(config, SessionConfig::SIZE_MIN)?;
            (dials(&entry.client, addresses, server_name)?, edge::out(session)?, config)
        };
        let (mut settings, logins) = (config.settings(), Arc::<Logins>::default());
        entry.failover_waits.apply(&mut settings.failover);
        let builder = if config.token.is_null() && config.token_length == 0 {
            let logins = logins.clone();
            moorline_rooms::Session::builder(move |login| logins.add(login))
        } else {
            // SAFETY: the header's rule for pointers.
            let token = unsafe { copy_token(config.token, config.token_length) }?;
            logins.state().last_token = Some(token.clone());
            moorline_rooms::Session::builder(token)
        };
        let session = builder.config(settings).dial(entry.client.endpoint(), dials).map_err(ConnectError::from)?;
        let woken = entry.woken.clone();
        handle.write(registry.insert(client, |handle| {
            Object::Session(Box::new(SessionEntry {
                news: all_news(session.clone()),
                session,
                waker: woken.waker(handle),
                woken,
                client,
                logins,
                gives_connections: config.gives_connections != 0,
                latest: 0,
                ending: None,
            }))
        }));
        Ok(())
    })
}

/// Answers TOKEN_WANTED, in that frame or a later one. WOULD_BLOCK means that no connection waits for a token now.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_session_log_in(session: Session, token: *const u8, length: usize) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers.
        let token = unsafe { copy_token(token, length) }?;
        let mut logins = registry.session(session)?.logins.state();
        logins.last_token = Some(token.clone());
        let (login, _) = logins.newest.take().ok_or(WOULD_BLOCK)?;
        drop(logins);
        login.send(token);
        Ok(())
    })
}

/// Replaces the list of gateways, as for a new match. The connection in use stays.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_session_set_addresses(
    session: Session,
    addresses: *const c_char,
    server_name: *const c_char,
) -> Status {
    call(|registry| {
        let client = registry.session(session)?.client;
        // SAFETY: the header's rule for pointers.
        let dials = unsafe { dials(&registry.client(client)?.client, addresses, server_name) }?;
        Ok(registry.session(session)?.session.set_dials(dials).map_err(ConnectError::from)?)
    })
}

/// Why it is not logged in: the status of the last dial that failed or connection that ended since a login passed, with
/// the gateway in `moorline_last_error`. OK if there is none.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_session_last_failure(session: Session) -> Status {
    call(|registry| {
        let Some((remote, error)) = registry.session(session)?.session.last_failure() else { return Ok(()) };
        Err(Failure::at(remote, error))
    })
}

/// `moorline_room_hurry` for each of its rooms. Call it before the app is suspended.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_session_hurry(session: Session) -> Status {
    call(|registry| {
        registry.session(session)?;
        for child in registry.children(session) {
            registry.room(child).into_iter().for_each(|entry| entry.room.hurry());
        }
        Ok(())
    })
}

/// With `graceful`, leaves every room, and waits for all fates and answers. Otherwise it ends now, and the rooms hear
/// that the player has left only after the server's grace. SESSION_ENDED says whether all is accounted for.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_session_close(session: Session, graceful: bool) -> Status {
    call(|registry| {
        let session = &registry.session(session)?.session;
        // The event has the outcome.
        _ = if graceful { session.close().now_or_never() } else { Some(session.abort()) };
        Ok(())
    })
}

/// Frees its rooms, requests and connections too. If it is still open, it closes gracefully for as long as its client
/// lives, and logs in with its last token if it has to. Nobody is told how that went: to learn it, close it first, and poll
/// until SESSION_ENDED. If it has never been given a token, its messages cannot be sent, which is UNDELIVERED. It is freed
/// all the same.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_session_free(session: Session) -> Status {
    call(|registry| {
        let entry = registry.session(session)?;
        entry.logins.state().is_freed = true;
        entry.logins.answer_if_freed();
        let is_stranded = entry.logins.state().last_token.is_none() && entry.session.ended().now_or_never().is_none();
        let delivery = if is_stranded { entry.session.abort() } else { Ok(()) };
        registry.remove(session);
        outcome(End::Closed, delivery)
    })
}
