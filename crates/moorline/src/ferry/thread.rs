//! The thread that waits for one worker's tunnels.

use super::tunnel::{Plan, Tunnel};
use mio::{Events, Poll, Token};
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
    HangUp,
    Stop,
}

pub(super) struct Thread {
    commands: Sender<(TunnelId, Command)>,
    has_commands: bool,
    waker: mio::Waker,
    events: Receiver<(TunnelId, TunnelEvent)>,
    unread: Arc<AtomicUsize>,
    /// Disconnects as the thread ends.
    running: Receiver<()>,
}

impl Thread {
    pub fn start(worker: Waker) -> io::Result<Self> {
        let (poll, unread) = (Poll::new()?, Arc::<AtomicUsize>::default());
        let waker = mio::Waker::new(poll.registry(), Token(TunnelId::default().0))?;
        let ((commands, commanded), (reports, events), (is_running, running)) = (channel(), channel(), channel());
        let server = Server { poll, worker, reports, unread: unread.clone(), tunnels: HashMap::new() };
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

struct Server {
    poll: Poll,
    worker: Waker,
    reports: Sender<(TunnelId, TunnelEvent)>,
    unread: Arc<AtomicUsize>,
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
                    (Command::Send(_), None) => {}
                    (Command::HangUp, _) => hung_up.push(id),
                    (Command::Stop, _) => is_stopping = true,
                }
            }
            let mut has_reported = false;
            ready.retain(|&id| self.serve(id, &mut has_reported));
            hung_up.iter().for_each(|id| _ = self.tunnels.remove(id));
            if has_reported {
                self.worker.wake_by_ref();
            }
        }
    }

    /// Returns whether the tunnel may have more to read.
    fn serve(&mut self, id: TunnelId, has_reported: &mut bool) -> bool {
        let Some(tunnel) = self.tunnels.get_mut(&id) else { return false };
        let mut report = |event| {
            if !matches!(event, TunnelEvent::Datagram(_)) || self.unread.load(Relaxed) < UNREAD_MAX {
                self.unread.fetch_add(1, Relaxed);
                *has_reported |= self.reports.send((id, event)).is_ok();
            }
        };
        // The application's verifier runs in there (P4).
        let served = catch_unwind(AssertUnwindSafe(|| tunnel.serve(self.poll.registry(), Token(id.0), &mut report)));
        match served.unwrap_or_else(|_| Err("the certificate's verifier panicked".into())) {
            Ok(has_more) => has_more,
            Err(error) => {
                report(TunnelEvent::Ended(format!("the ferry at {}: {error}", tunnel.ferry())));
                self.tunnels.remove(&id);
                false
            }
        }
    }
}
