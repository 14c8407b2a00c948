//! The thread on which a running server waits for a successor.

use super::predecessor::Predecessor;
use super::{messages, patiently};
use crate::server::OnHandedOver;
use crate::succession::Succession;
use crate::sync::lock;
use crate::{HandedOver, Server, Service};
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

/// Its lock is held from the commit to the answer, so that the line is not hung up between them.
pub(super) enum Call {
    Awaited,
    On(Arc<Line>),
    Withdrawn,
}

/// Dropping it calls off a take-over that is under way, and waits until the workers have been told to go on.
pub(crate) struct Bequest {
    call: Arc<Mutex<Call>>,
    stop: UnixStream,
    /// Once it is opened.
    succession: Option<Arc<Succession>>,
    /// Until then.
    opening: Option<Sender<(Predecessor, OnHandedOver)>>,
    thread: Option<JoinHandle<()>>,
}

impl Bequest {
    pub fn offer(
        estate: Estate,
        server: &Server,
        service: Arc<dyn Service>,
        on_handed_over: OnHandedOver,
    ) -> io::Result<Box<Self>> {
        Ok(Self::prepare(server)?.open(Predecessor::new(estate, server, service)?, on_handed_over))
    }

    /// Its thread answers nobody until [`Self::open`], which cannot fail.
    pub(super) fn prepare(server: &Server) -> io::Result<Self> {
        let leave_hints = server.hints.as_ref().map(|hints| hints.leaver());
        let (call, (stop, stopped)) = (Arc::new(Mutex::new(Call::Awaited)), UnixStream::pair()?);
        let (shared, (opening, opened)) = (call.clone(), channel::<(Predecessor, OnHandedOver)>());
        let thread = thread::Builder::new().name("hand-over".into()).spawn(move || {
            let Ok((mut predecessor, on_handed_over)) = opened.recv() else { return };
            let Some(successor) = await_successor(&mut predecessor, &shared, &stopped) else { return };
            drop(predecessor);
            leave_hints.into_iter().for_each(|leave| leave());
            on_handed_over(successor);
        })?;
        Ok(Self { call, stop, succession: None, opening: Some(opening), thread: Some(thread) })
    }

    pub(super) fn open(mut self, predecessor: Predecessor, on_handed_over: OnHandedOver) -> Box<Self> {
        self.succession = Some(predecessor.succession.clone());
        if let Some(opening) = self.opening.take() {
            opening.send((predecessor, on_handed_over)).ok();
        }
        Box::new(self)
    }
}

/// `None` once the server is dropped.
fn await_successor(predecessor: &mut Predecessor, call: &Mutex<Call>, stopped: &UnixStream) -> Option<HandedOver> {
    let mut quiet_until = Instant::now();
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
            predecessor.hand_over(&line, call).inspect_err(|error| messages::give_up(&line, error))?;
            Ok(HandedOver { pid: Some(line.peer_pid()).filter(|&pid| pid != 0) })
        });
        match outcome {
            Ok(successor) => return Some(successor),
            Err(error) => tracing::warn!("a take-over has failed, and this server serves on: {error}"),
        }
        thread::sleep(AFTER_FAILED_CALL);
    }
}

impl Drop for Bequest {
    fn drop(&mut self) {
        if let Call::On(line) = std::mem::replace(&mut *lock(&self.call), Call::Withdrawn) {
            line.hang_up();
        }
        self.succession.iter().for_each(|succession| succession.withdraw());
        self.opening = None;
        self.stop.shutdown(std::net::Shutdown::Both).ok();
        // The application may drop its server when it hears of the successor.
        if let Some(thread) = self.thread.take().filter(|it| it.thread().id() != thread::current().id()) {
            thread.join().ok();
        }
    }
}
