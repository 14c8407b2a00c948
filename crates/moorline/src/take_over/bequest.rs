//! The thread on which a running server answers the line: a successor, or an earlier process with something late.

use super::departure::Departure;
use super::messages::{self, AMENDMENT, HELLO, LATE, unfit};
use super::predecessor::Predecessor;
use super::{late, patiently, unparker};
use crate::server::Hooks;
use crate::succession::Succession;
use crate::sync::lock;
use crate::{Server, Service};
use moorline_core::take_over::Unfit;
use moorline_io::{Io, Line, LineListener, Port, SocketOptions};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// Keeps a listener or a successor that fails from filling a core and the log.
const AFTER_FAILED_CALL: Duration = Duration::from_millis(50);

/// The sockets that pass from each server at an address to the next.
pub(crate) struct Estate {
    pub(super) port: Port,
    pub(super) listener: LineListener,
}

impl Estate {
    pub fn of(datapaths: &[Box<dyn Io>], address: SocketAddr, options: SocketOptions) -> io::Result<Self> {
        let listener = LineListener::bind(address, RandomState::new().hash_one(address))?;
        Ok(Self { port: Port::of(datapaths, address, options)?, listener })
    }
}

/// Its lock is held from the commit until the workers have been told the outcome, so that the server is not dropped between.
pub(super) enum Call {
    Awaited,
    On(Arc<Line>),
    /// A successor serves.
    Over,
    Withdrawn,
}

/// Dropping it calls off a take-over that is under way, and waits until the workers have been told to go on.
pub(crate) struct Bequest {
    call: Arc<Mutex<Call>>,
    stop: UnixStream,
    /// Once it is opened.
    succession: Option<Arc<Succession>>,
    /// Until then.
    opening: Option<Sender<(Predecessor, Hooks)>>,
    thread: Option<JoinHandle<()>>,
}

impl Bequest {
    pub fn offer(estate: Estate, server: &Server, service: Arc<dyn Service>, hooks: Hooks) -> io::Result<Box<Self>> {
        Ok(Self::prepare(server)?.open(Predecessor::new(estate, server, service, true)?, hooks))
    }

    /// Its thread answers nobody until [`Self::open`], which cannot fail.
    pub(super) fn prepare(server: &Server) -> io::Result<Self> {
        let leave_hints = server.hints.as_ref().map(|hints| hints.leaver());
        let (call, (stop, stopped)) = (Arc::new(Mutex::new(Call::Awaited)), UnixStream::pair()?);
        let (shared, (opening, opened)) = (call.clone(), channel::<(Predecessor, Hooks)>());
        let thread = thread::Builder::new().name("hand-over".into()).spawn(move || {
            let Ok((mut predecessor, hooks)) = opened.recv() else { return };
            let Some(departure) = await_successor(&mut predecessor, &shared, &stopped) else { return };
            // Its sockets would keep a successor that has crashed from starting again.
            drop(predecessor);
            departure.run(hooks, || leave_hints.into_iter().for_each(|leave| leave()));
        })?;
        Ok(Self { call, stop, succession: None, opening: Some(opening), thread: Some(thread) })
    }

    pub(super) fn open(mut self, predecessor: Predecessor, hooks: Hooks) -> Box<Self> {
        self.succession = Some(predecessor.succession.clone());
        if let Some(opening) = self.opening.take() {
            opening.send((predecessor, hooks)).ok();
        }
        Box::new(self)
    }
}

/// `None` once the server is dropped.
fn await_successor(predecessor: &mut Predecessor, call: &Mutex<Call>, stopped: &UnixStream) -> Option<Departure> {
    let (mut quiet_until, waker) = (Instant::now(), unparker());
    loop {
        let outcome = predecessor.estate.listener.accept(stopped.as_fd()).transpose()?.map(Arc::new);
        // A rest after each would let any user keep the backlog full.
        if let Some(error) = outcome.as_ref().err().filter(|error| error.kind() == io::ErrorKind::PermissionDenied) {
            if Instant::now() >= quiet_until {
                tracing::warn!("a take-over was refused: {error}");
                quiet_until = Instant::now() + Duration::from_secs(1);
            }
            continue;
        }
        let until = patiently();
        while predecessor.succession.is_starting() && Instant::now() < until && !matches!(*lock(call), Call::Withdrawn)
        {
            thread::sleep(Duration::from_millis(5));
        }
        match (&mut *lock(call), &outcome) {
            (Call::Withdrawn, _) => return None,
            (call, Ok(line)) => *call = Call::On(line.clone()),
            (_, Err(_)) => {}
        }
        let outcome = outcome.and_then(|line| {
            let outcome = messages::receive(&line, patiently()).and_then(|first| match first.kind {
                HELLO => predecessor.hand_over(&line, &first.body, call).map(Some),
                LATE | AMENDMENT => late::answer(predecessor, &line, &first, &waker).map(|()| None),
                _ => Err(unfit(Unfit::Unreadable)),
            });
            outcome.inspect_err(|error| messages::give_up(&line, error))
        });
        match outcome {
            Ok(None) => continue,
            Ok(departure) => return departure,
            Err(error) => tracing::warn!("a take-over has failed, and this server serves on: {error}"),
        }
        thread::sleep(AFTER_FAILED_CALL);
    }
}

impl Drop for Bequest {
    fn drop(&mut self) {
        let call = std::mem::replace(&mut *lock(&self.call), Call::Withdrawn);
        if let Call::On(line) = &call {
            line.hang_up();
        }
        self.succession.iter().for_each(|succession| succession.withdraw());
        self.opening = None;
        self.stop.shutdown(std::net::Shutdown::Both).ok();
        match (call, &self.succession, self.thread.take()) {
            // It goes on for as long as the application's tasks do.
            (Call::Over, Some(succession), thread) => *lock(&succession.departure) = thread,
            // The service may drop its server in `amend`.
            (_, _, Some(thread)) if thread.thread().id() != thread::current().id() => _ = thread.join(),
            _ => {}
        }
    }
}
