//! The thread on which a running server waits for a successor.

use super::messages;
use super::pauser::Pauser;
use super::predecessor::Predecessor;
use super::workers::Workers;
use crate::server::OnHandedOver;
use crate::sync::lock;
use crate::{HandedOver, Server, Service};
use moorline_io::{Io, Line, LineListener, Port, SocketOptions};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// Keeps a listener that fails, or a caller that is refused, from filling a core and the log.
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

enum Call {
    Awaited,
    On(Arc<Line>),
    Withdrawn,
}

/// Dropping it calls off a take-over that is under way, and waits until the workers have been told to go on.
pub(crate) struct Bequest {
    call: Arc<Mutex<Call>>,
    stop: UnixStream,
    thread: Option<JoinHandle<()>>,
}

impl Bequest {
    pub fn offer(
        estate: Estate,
        server: &Server,
        service: Arc<dyn Service>,
        on_handed_over: OnHandedOver,
    ) -> io::Result<Self> {
        let tcp_listeners = server.tcp_listeners.0.iter().map(|(asked, it)| Ok((*asked, it.try_clone()?)));
        let mut predecessor = Predecessor {
            endpoint: server.endpoint().clone(),
            workers: Workers(server.pool.signals().to_vec()),
            hints_file: server.hints.as_ref().map(|hints| hints.file_name().into()).unwrap_or_default(),
            tcp_listeners: tcp_listeners.collect::<io::Result<_>>()?,
            pauser: Pauser::new(service),
            estate,
            pieces: Default::default(),
        };
        let leave_hints = server.hints.as_ref().map(|hints| hints.leaver());
        let (call, (stop, stopped)) = (Arc::new(Mutex::new(Call::Awaited)), UnixStream::pair()?);
        let shared = call.clone();
        let thread = thread::Builder::new().name("hand-over".into()).spawn(move || {
            let Some(successor) = await_successor(&mut predecessor, &shared, &stopped) else { return };
            drop(predecessor);
            leave_hints.into_iter().for_each(|leave| leave());
            on_handed_over(successor);
        })?;
        Ok(Self { call, stop, thread: Some(thread) })
    }
}

/// `None` once the server is dropped.
fn await_successor(predecessor: &mut Predecessor, call: &Mutex<Call>, stopped: &UnixStream) -> Option<HandedOver> {
    loop {
        let outcome = predecessor.estate.listener.accept(stopped.as_fd()).transpose()?.map(Arc::new);
        match (&mut *lock(call), &outcome) {
            (Call::Withdrawn, _) => return None,
            (call, Ok(line)) => *call = Call::On(line.clone()),
            (_, Err(_)) => {}
        }
        let outcome = outcome.and_then(|line| {
            predecessor.hand_over(&line).inspect_err(|error| messages::give_up(&line, error))?;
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
        self.stop.shutdown(std::net::Shutdown::Both).ok();
        // The application may drop its server when it hears of the successor.
        if let Some(thread) = self.thread.take().filter(|it| it.thread().id() != thread::current().id()) {
            thread.join().ok();
        }
    }
}
