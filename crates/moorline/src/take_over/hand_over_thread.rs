//! The thread on which a running server deals with successors, and with earlier processes' amendments.

use super::departure::Departure;
use super::messages::{self, HELLO};
use super::predecessor::Predecessor;
use super::reception::{Reception, rest_after, turn_away};
use super::{late, patiently};
use crate::server::Hooks;
use crate::succession::Succession;
use crate::sync::lock;
use crate::{Server, Service};
use moorline_io::{Io, Line, LineListener, Message, Port, SocketOptions};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// The sockets and logs that pass from each server at an address to the next.
pub(crate) struct PassedSockets {
    pub(super) port: Port,
    pub(super) listener: Arc<LineListener>,
    pub(super) logs: late::Logs,
}

impl PassedSockets {
    pub fn of(datapaths: &[Box<dyn Io>], address: SocketAddr, options: SocketOptions) -> io::Result<Self> {
        let listener = LineListener::bind(address, RandomState::new().hash_one(address))?;
        Ok(Self { port: Port::of(datapaths, address, options)?, listener: Arc::new(listener), logs: Vec::new() })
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
pub(crate) struct HandOverThread {
    call: Arc<Mutex<Call>>,
    stop: UnixStream,
    last_call: Sender<Option<(Line, Message)>>,
    /// Once it is opened.
    succession: Option<Arc<Succession>>,
    /// Until then.
    opening: Option<Sender<(Predecessor, Hooks)>>,
    thread: Option<JoinHandle<()>>,
}

impl HandOverThread {
    pub fn offer(
        passed: PassedSockets,
        server: &Server,
        service: Arc<dyn Service>,
        hooks: Hooks,
    ) -> io::Result<Box<Self>> {
        Ok(Self::prepare(server)?.open(Predecessor::new(passed, server, service, true)?, hooks))
    }

    /// Its thread answers nobody until [`Self::open`], which cannot fail.
    pub(super) fn prepare(server: &Server) -> io::Result<Self> {
        let leave_hints = server.hints.as_ref().map(|hints| hints.leaver());
        let (call, (stop, stopped)) = (Arc::new(Mutex::new(Call::Awaited)), UnixStream::pair()?);
        let (shared, (opening, opened)) = (call.clone(), channel::<(Predecessor, Hooks)>());
        let (calls, called) = channel();
        let last_call = calls.clone();
        let ((open_reception, reception_opened), stopped) = (channel::<(Reception, _)>(), Arc::new(stopped));
        let stop_reception = stopped.clone();
        thread::Builder::new().name("reception".into()).spawn(move || {
            if let Ok((reception, listener)) = reception_opened.recv() {
                reception.run(&listener, &stopped);
            }
        })?;
        let thread = thread::Builder::new().name("hand-over".into()).spawn(move || {
            let Ok((mut predecessor, hooks)) = opened.recv() else { return };
            let (endpoint, is_over) = (predecessor.endpoint.clone(), predecessor.is_over.clone());
            let (logs, succession) = (predecessor.passed.logs.clone(), predecessor.succession.clone());
            let reception = Reception { endpoint, logs, succession, is_over, calls };
            _ = open_reception.send((reception, Arc::downgrade(&predecessor.passed.listener)));
            let departure = await_successor(&mut predecessor, &shared, &called);
            *lock(&predecessor.is_over) = true;
            predecessor.endpoint.forget_late_logs();
            stop_reception.shutdown(std::net::Shutdown::Both).ok();
            // Its sockets would keep a successor that has crashed from starting again.
            drop(predecessor);
            called.try_iter().flatten().for_each(|(line, first)| turn_away(&line, &first));
            if let Some(departure) = departure {
                departure.run(hooks, || leave_hints.into_iter().for_each(|leave| leave()));
            }
        })?;
        Ok(Self { call, stop, last_call, succession: None, opening: Some(opening), thread: Some(thread) })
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
fn await_successor(
    predecessor: &mut Predecessor,
    call: &Mutex<Call>,
    calls: &Receiver<Option<(Line, Message)>>,
) -> Option<Departure> {
    loop {
        let (line, first) = calls.recv().ok()??;
        let (line, until) = (Arc::new(line), patiently());
        while predecessor.succession.is_starting() && Instant::now() < until && !matches!(*lock(call), Call::Withdrawn)
        {
            thread::sleep(Duration::from_millis(5));
        }
        match &mut *lock(call) {
            Call::Withdrawn => return None,
            call => *call = Call::On(line.clone()),
        }
        let outcome = match first.kind {
            HELLO => predecessor.hand_over(&line, &first.body, call).map(Some),
            _ => late::amend(predecessor, &line, &first).map(|()| None),
        };
        match outcome.inspect_err(|error| messages::give_up(&line, error)) {
            Ok(None) => {}
            Ok(departure) => return departure,
            Err(error) => rest_after(&error),
        }
    }
}

impl Drop for HandOverThread {
    fn drop(&mut self) {
        let call = std::mem::replace(&mut *lock(&self.call), Call::Withdrawn);
        if let Call::On(line) = &call {
            line.hang_up();
        }
        self.succession.iter().for_each(|succession| succession.withdraw());
        self.opening = None;
        _ = self.last_call.send(None);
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
