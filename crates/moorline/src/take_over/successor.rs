//! The new process's part: import the records, and serve from the commit.

use super::bequest::{Bequest, Estate};
use super::messages::{self, COMMIT, Commit, END_OF_ROUND, HELLO, Hello, OFFER, Offer, PASSING, RECORDS, unfit};
use super::pieces::{Pieces, wipe};
use super::workers::{self, Workers};
use super::{PATIENCE, patiently};
use crate::hints::Hints;
use crate::server::Parts;
use crate::tcp_listeners::{self, TcpListeners};
use crate::{BindError, Server, ServerBuilder, Service};
use moorline_core::take_over::{Sorter, Unfit};
use moorline_io::{Line, Message, Port, await_sockets, now};
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use std::{io, thread};
use zeroize::Zeroizing;

const ATTEMPTS_MAX: u8 = 6;
/// Lets the running server catch up after a freeze that was abandoned, and a dead one's sockets close.
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(200);
/// The running server may be busy with another successor, which may hang.
const QUEUE_PATIENCE: Duration = PATIENCE.saturating_mul(6);
/// Beyond this many shares for each worker, the line is left unread, which slows the copying.
const SHARES_AHEAD: usize = 4;

/// The inner error says why nobody at the address can be asked, or can be any longer. It matters only if the address is
/// in use, since any user can pose as a server that waits for a successor.
pub(crate) fn succeed(
    builder: &mut ServerBuilder,
    address: SocketAddr,
    service: &Arc<dyn Service>,
) -> Result<io::Result<Server>, BindError> {
    let mut attempts = 0;
    loop {
        let line = match Line::dial(address) {
            Ok(Some(line)) => line,
            Ok(None) => return Ok(Err(io::Error::other("the program that has it cannot hand over"))),
            Err(error) => return Ok(Err(error)),
        };
        let error = match attempt(builder, &line, address, service) {
            Ok(server) => return Ok(Ok(server)),
            Err(error) => error,
        };
        attempts += 1;
        match &error {
            // If the other process has ended, the next call finds nobody.
            BindError::TakeOver { error, .. }
                if attempts < ATTEMPTS_MAX && matches!(error.kind(), PASSING | io::ErrorKind::UnexpectedEof) =>
            {
                tracing::warn!("the take-over begins again: {error}");
                drop(line);
                thread::sleep(BETWEEN_ATTEMPTS);
            }
            _ => {
                messages::give_up(&line, &io::Error::other(error.to_string()));
                return Err(error);
            }
        }
    }
}

fn failed(address: SocketAddr) -> impl Fn(io::Error) -> BindError + Copy {
    move |error| BindError::TakeOver { address, error }
}

fn attempt(
    builder: &mut ServerBuilder,
    line: &Line,
    address: SocketAddr,
    service: &Arc<dyn Service>,
) -> Result<Server, BindError> {
    let (options, count, failed) = (builder.socket_options(address)?, builder.settings.workers, failed(address));
    let offer = greet(line, count).map_err(failed)?;
    let sources = Source::for_each(&builder.tcp_addresses, &offer)?;
    let hints = builder.hints_dir().map(|it| Hints::continuing(&it, address, builder.gateway_id, &offer.hints_file));
    let parts = Parts {
        address,
        datapaths: await_sockets(address, count, options).map_err(failed)?,
        hints: hints.transpose().map_err(failed)?,
        replays: Vec::new(),
        service: service.clone(),
    };
    let (mut server, drivers) = builder.assemble(parts, |setup| {
        offer.heritage.pass_to(setup, builder.keyring.as_ref()).map_err(unfit).map_err(failed)
    })?;
    // Declared after the server, so that on a failure the workers leave before it is shut down.
    let mut import = Import::new(&server);
    builder.spawn(&mut server, drivers)?;
    let Message { body, mut descriptors, .. } = import.until_commit(line).map_err(failed)?;

    // From here on a failure is a crash: the predecessor has gone.
    let crashed = BindError::at(address);
    let sockets = descriptors.split_off(descriptors.len().min(1 + offer.tcp_listeners.len()));
    let mut listeners = descriptors.into_iter();
    let listener = listeners.next().filter(|_| sockets.len() >= count).ok_or(Unfit::Unreadable);
    let listener = listener.map_err(unfit).map_err(crashed)?.into();
    let port = Port::inherit(sockets, address, count, options);
    import.commit(&body, &port, &server, &**service).map_err(crashed)?;
    server.hints.iter_mut().for_each(|hints| hints.commit());
    server.tcp_listeners = Source::resolve(sources, listeners.map(|it| Some(it.into())).collect());
    if let Some(on_handed_over) = builder.on_handed_over.take() {
        let bequest = Bequest::offer(Estate { port, listener }, &server, service.clone(), on_handed_over);
        server.bequest = bequest.inspect_err(|error| tracing::warn!(%error, "this server cannot hand over")).ok();
    }
    tracing::info!(connections = import.connections, "took over");
    Ok(server)
}

fn greet(line: &Line, workers: usize) -> io::Result<Offer> {
    line.send(HELLO, &[&Hello::write(workers)], &[], patiently())?;
    let offer = Zeroizing::new(messages::expect(line, OFFER, Instant::now() + QUEUE_PATIENCE)?.body);
    Offer::read(&offer).map_err(unfit)
}

/// Where one of the application's TCP listeners comes from.
enum Source {
    Bound(TcpListener),
    /// Its place among the predecessor's.
    Inherited(usize),
}

impl Source {
    fn for_each(addresses: &[SocketAddr], offer: &Offer) -> Result<Vec<(SocketAddr, Self)>, BindError> {
        let mut unclaimed = Vec::from_iter(offer.tcp_listeners.iter().enumerate());
        let mut source = |address| match unclaimed.iter().position(|(_, names)| names.contains(&address)) {
            Some(at) => Ok(Self::Inherited(unclaimed.remove(at).0)),
            None => tcp_listeners::bind(address).map(Self::Bound),
        };
        addresses.iter().map(|&address| Ok((address, source(address)?))).collect()
    }

    fn resolve(sources: Vec<(SocketAddr, Self)>, mut inherited: Vec<Option<TcpListener>>) -> TcpListeners {
        let resolve = |(address, source)| match source {
            Self::Bound(listener) => Some((address, listener)),
            Self::Inherited(at) => Some((address, inherited[at].take()?)),
        };
        TcpListeners(sources.into_iter().filter_map(resolve).collect())
    }
}

/// With the share's buffer.
type Imported = (Result<(), Unfit>, Vec<u8>);

/// The new workers, while the connections that they hold are only copies. Dropping it before the commit ends them.
struct Import {
    workers: Workers,
    sorter: Sorter,
    /// What each worker is given next.
    shares: Vec<Vec<u8>>,
    pieces: Pieces,
    outcomes: (Sender<Imported>, Receiver<Imported>),
    /// Shares that have been given out, and not yet imported.
    pending: usize,
    connections: usize,
    is_committed: bool,
}

impl Import {
    /// The workers must have taken no step yet.
    fn new(server: &Server) -> Self {
        let (workers, sorter) = (Workers(server.pool.signals().to_vec()), Sorter::new(server.endpoint().clone()));
        workers.tell_all(|worker, _| worker.await_commit(now()));
        let pieces = Pieces::default();
        let shares = (0..workers.len()).map(|_| pieces.take()).collect();
        Self { workers, sorter, shares, pieces, outcomes: channel(), pending: 0, connections: 0, is_committed: false }
    }

    fn until_commit(&mut self, line: &Line) -> io::Result<Message> {
        self.workers.ask_all(patiently(), |_, _| {})?;
        messages::send_ready(line, patiently())?;
        loop {
            let message = messages::receive(line, patiently())?;
            match message.kind {
                RECORDS => {
                    let mut records = message.body;
                    let sorted = self.sorter.sort(&records, &mut self.shares);
                    wipe(&mut records);
                    sorted.map_err(unfit)?;
                    self.give(SHARES_AHEAD * self.workers.len())?;
                }
                END_OF_ROUND => {
                    self.end_round(message.body.first() == Some(&1))?;
                    messages::send_ready(line, patiently())?;
                }
                COMMIT => return Ok(message),
                _ => return Err(unfit(Unfit::Unreadable)),
            }
        }
    }

    fn end_round(&mut self, is_last: bool) -> io::Result<()> {
        self.give(0)?;
        self.sorter.release(&mut self.shares).map_err(unfit)?;
        self.give(0)?;
        if is_last {
            self.connections = self.sorter.finish().map_err(unfit)?;
        }
        Ok(())
    }

    /// Gives each worker its share, and waits until no more than `pending_max` are still to be imported.
    fn give(&mut self, pending_max: usize) -> io::Result<()> {
        for (index, share) in self.shares.iter_mut().enumerate().filter(|(_, share)| !share.is_empty()) {
            let share = std::mem::replace(share, self.pieces.take());
            self.workers.ask(index, &self.outcomes.0, move |worker, _| (worker.import(now(), &share), share));
            self.pending += 1;
        }
        while self.pending > pending_max {
            let (outcome, share) = workers::next(&self.outcomes.1, patiently())?;
            self.pieces.put_back(share);
            outcome.map_err(unfit)?;
            self.pending -= 1;
        }
        Ok(())
    }

    fn commit(&mut self, commit: &[u8], port: &Port, server: &Server, service: &dyn Service) -> io::Result<()> {
        let Commit { frozen_at, application, records } = Commit::read(commit).map_err(unfit)?;
        let sockets =
            (0..self.workers.len()).map(|index| port.worker_sockets(index)).collect::<io::Result<Vec<_>>>()?;
        self.sorter.sort(records, &mut self.shares).map_err(unfit)?;
        self.give(usize::MAX)?;
        service.on_taken_over(application);
        server.endpoint().begin_accepting();
        for (index, sockets) in sockets.into_iter().enumerate() {
            self.workers.ask(index, &channel().0, move |worker, io| {
                io.adopt(sockets);
                worker.commit(now(), frozen_at);
            });
        }
        self.is_committed = true;
        Ok(())
    }
}

impl Drop for Import {
    fn drop(&mut self) {
        if !self.is_committed {
            self.workers.ask_all(patiently(), |worker, _| worker.leave()).ok();
        }
    }
}
