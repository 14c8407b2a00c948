//! The thread that waits for one worker's tunnels. Their handshakes run on a pool, since a verifier may block.

use super::tunnel::{Outcome, Plan, Stage, Tunnel};
use crate::tls_pool::ThreadPool;
use mio::{Events, Poll, Token};
use moorline_core::TlsPool;
use moorline_core::ferry::{TunnelEvent, TunnelId};
use std::collections::{HashMap, HashSet};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::Waker;
use std::time::Duration;

/// The datagrams that may wait for a worker. Any more are lost, as at a full socket.
const UNREAD_MAX: usize = 4096;
/// How long a stopping worker waits for its last closes to reach TCP.
const LAST_FLUSH: Duration = Duration::from_millis(250);

pub(super) enum Command {
    Dial(Box<Plan>),
    Send(Vec<u8>),
    /// From the pool.
    Stepped(Outcome<Stage>),
    HangUp,
    Stop,
}

pub(super) struct Thread {
    commands: Sender<(TunnelId, Command)>,
    has_commands: bool,
    waker: Arc<mio::Waker>,
    events: Receiver<(TunnelId, TunnelEvent)>,
    unread: Arc<AtomicUsize>,
    /// Disconnects as the thread ends.
    running: Receiver<()>,
}

impl Thread {
    pub fn start(worker: Waker) -> io::Result<Self> {
        let (poll, unread) = (Poll::new()?, Arc::<AtomicUsize>::default());
        let waker = Arc::new(mio::Waker::new(poll.registry(), Token(TunnelId::default().0))?);
        let ((commands, commanded), (reports, events), (is_running, running)) = (channel(), channel(), channel());
        let reports = Reports { worker, events: reports, unread: unread.clone(), has_news: false };
        let (pool, own) = (ThreadPool::new().named("moorline-tcp"), (commands.clone(), waker.clone()));
        let server = Server { poll, reports, pool, own, tunnels: HashMap::new() };
        crate::background::spawn("moorline-tcp", move || {
            server.run(&commanded);
            drop(is_running);
        })?;
        Ok(Self { commands, has_commands: false, waker, events, unread, running })
    }

    pub fn command(&mut self, tunnel: TunnelId, command: Command) {
        self.has_commands |= self.commands.send((tunnel, command)).is_ok();
    }

    pub fn flush(&mut self) {
        self.has_commands = self.has_commands && self.waker.wake().is_err();
    }

    pub fn poll(&self) -> Option<(TunnelId, TunnelEvent)> {
        self.events.try_recv().ok().inspect(|_| _ = self.unread.fetch_sub(1, Relaxed))
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        self.command(TunnelId::default(), Command::Stop);
        self.flush();
        self.running.recv_timeout(LAST_FLUSH).ok();
    }
}

/// For the worker.
struct Reports {
    worker: Waker,
    events: Sender<(TunnelId, TunnelEvent)>,
    unread: Arc<AtomicUsize>,
    has_news: bool,
}

impl Reports {
    fn add(&mut self, id: TunnelId, event: TunnelEvent) {
        if !matches!(event, TunnelEvent::Datagram(_)) || self.unread.load(Relaxed) < UNREAD_MAX {
            self.unread.fetch_add(1, Relaxed);
            self.has_news |= self.events.send((id, event)).is_ok();
        }
    }
}

struct Server {
    poll: Poll,
    reports: Reports,
    pool: ThreadPool,
    /// How the pool reaches this thread.
    own: (Sender<(TunnelId, Command)>, Arc<mio::Waker>),
    tunnels: HashMap<TunnelId, Tunnel>,
}

impl Server {
    fn run(mut self, commands: &Receiver<(TunnelId, Command)>) {
        let (mut events, mut ready, mut is_stopping) = (Events::with_capacity(256), HashSet::new(), false);
        while !is_stopping {
            // Only a signal makes it fail.
            self.poll.poll(&mut events, (!ready.is_empty()).then_some(Duration::ZERO)).ok();
            for event in &events {
                let id = TunnelId(event.token().0);
                self.tunnels.get_mut(&id).into_iter().for_each(Tunnel::on_ready);
                ready.insert(id);
            }
            let mut hung_up = Vec::new();
            for (id, command) in commands.try_iter() {
                ready.insert(id);
                match (command, self.tunnels.get_mut(&id)) {
                    (Command::Dial(plan), _) => _ = self.tunnels.insert(id, Tunnel::new(*plan)),
                    (Command::Send(datagram), Some(tunnel)) => tunnel.queue(datagram),
                    (Command::Stepped(outcome), Some(tunnel)) => match outcome {
                        Ok(stage) => tunnel.on_stepped(stage, &mut |event| self.reports.add(id, event)),
                        Err(error) => self.end(id, &error),
                    },
                    (Command::Send(_) | Command::Stepped(_), None) => {}
                    (Command::HangUp, _) => hung_up.push(id),
                    (Command::Stop, _) => is_stopping = true,
                }
            }
            ready.retain(|&id| self.serve(id));
            hung_up.iter().for_each(|id| _ = self.tunnels.remove(id));
            if std::mem::take(&mut self.reports.has_news) {
                self.reports.worker.wake_by_ref();
            }
        }
    }

    /// Returns whether the tunnel may have more to read.
    fn serve(&mut self, id: TunnelId) -> bool {
        let Some(tunnel) = self.tunnels.get_mut(&id) else { return false };
        if let Some(handshake) = tunnel.due_handshake() {
            let (commands, waker) = self.own.clone();
            let step = move || {
                // P4.
                let outcome = catch_unwind(AssertUnwindSafe(|| handshake.step()));
                let outcome = outcome.unwrap_or_else(|_| Err("the certificate's verifier panicked".into()));
                _ = (commands.send((id, Command::Stepped(outcome))), waker.wake());
            };
            if !self.pool.run(Box::new(step)) {
                self.end(id, &"cannot start a thread");
            }
            return false;
        }
        let served = tunnel.serve(self.poll.registry(), Token(id.0), &mut |event| self.reports.add(id, event));
        served.inspect_err(|error| self.end(id, error)).unwrap_or(false)
    }

    fn end(&mut self, id: TunnelId, error: &dyn std::fmt::Display) {
        if let Some(tunnel) = self.tunnels.remove(&id) {
            self.reports.add(id, TunnelEvent::Ended(format!("the ferry at {}: {error}", tunnel.ferry())));
        }
    }
}
