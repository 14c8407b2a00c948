//! When a client changes socket. It keeps an old socket open for connections that may not migrate.

use super::reachability::Probes;
use super::socket::SocketIo;
use crate::driver::Datapath;
use crate::{FormerSocket, Instant, MILLISECOND, Micros, Outbox, Partition, SECOND};
use std::{io, mem};

/// Probe timeouts blame the socket only if nothing at all has arrived on it for this long, or, if the silent server is
/// heard, no acknowledgement.
const SILENCE: Micros = SECOND;
/// The wait after an automatic rebind. It doubles until something arrives, since the fault may be the peer's.
const BACKOFF_MIN: Micros = 500 * MILLISECOND;
const BACKOFF_MAX: Micros = 8 * SECOND;
/// How often a worker looks whether its former sockets are still in use.
const FORMERS_REVIEW: Micros = 500 * MILLISECOND;

/// One worker's watch over its socket.
pub(super) struct Rebinder {
    pub automatic: bool,
    formers: Vec<(FormerSocket, SocketIo)>,
    formers_reviewed: Instant,
    probes: Probes,
    /// The socket that waits was asked for here, and not by the application.
    is_guessing: bool,
    is_breakage_logged: bool,
    datagrams_in: u64,
    heard_at: Instant,
    backoff: Micros,
    next_attempt: Instant,
}

impl Rebinder {
    pub fn new(now: Instant) -> Self {
        Self {
            automatic: false,
            formers: Vec::new(),
            formers_reviewed: now,
            probes: Probes::default(),
            is_guessing: false,
            is_breakage_logged: false,
            datagrams_in: 0,
            heard_at: now,
            backoff: 0,
            next_attempt: now,
        }
    }

    pub fn formers(&self) -> impl Iterator<Item = &SocketIo> {
        self.formers.iter().map(|(_, socket)| socket)
    }

    /// Returns whether the partition has been given anything to do.
    pub fn serve(
        &mut self,
        now: Instant,
        io: &mut dyn Datapath,
        socket: &mut SocketIo,
        partition: &mut Partition,
        out: &mut Outbox,
    ) -> bool {
        self.check(now, io, socket, partition);
        let mut has_work = socket.end_refused_dials(partition);
        for (name, former) in &mut self.formers {
            former.resume(io, partition.metrics());
            if let Some(mut waiting) = partition.take_former_outbox(*name) {
                former.send(io, &mut waiting, partition.metrics());
            }
            let before = former.traffic.datagrams_in;
            has_work |= former.receive(now, io, partition, out) || former.traffic.datagrams_in != before;
        }
        if now - self.formers_reviewed >= FORMERS_REVIEW {
            self.close_unused_formers(io, partition);
            self.formers_reviewed = now;
        }
        has_work
    }

    fn close_unused_formers(&mut self, io: &mut dyn Datapath, partition: &Partition) {
        self.formers.extract_if(.., |(name, _)| !partition.is_using(*name)).for_each(|(_, former)| io.close(former.id));
    }

    /// Goes over to a new socket, if one waits. The outbox is then lost: its packets may not leave from the new socket
    /// (RFC 9000 9.5), and may hold data that was sent after the old one was given up.
    pub fn change_socket(
        &mut self,
        io: &mut dyn Datapath,
        socket: &mut SocketIo,
        partition: &mut Partition,
        out: &mut Outbox,
    ) {
        let Some(replacement) = io.take_replacement() else { return };
        out.clear();
        self.close_unused_formers(io, partition);
        self.probes.end(io);
        let old = mem::replace(socket, SocketIo::new(replacement));
        socket.traffic = old.traffic;
        match partition.replace_socket(mem::take(&mut self.is_guessing)) {
            Some(name) => self.formers.push((name, old)),
            None => io.close(old.id),
        }
    }

    fn check(&mut self, now: Instant, io: &mut dyn Datapath, socket: &SocketIo, partition: &mut Partition) {
        if socket.traffic.datagrams_in != self.datagrams_in {
            (self.datagrams_in, self.heard_at, self.backoff) = (socket.traffic.datagrams_in, now, 0);
        }
        self.probes.end_if_older(io, partition.cx.acknowledged_at);
        let breakage = socket.breakage();
        if self.is_breakage_logged != breakage.is_some() {
            self.is_breakage_logged =
                breakage.inspect(|error| tracing::warn!(%error, "the socket keeps failing")).is_some();
        }
        let is_at_fault = self.is_only_this_socket_unanswered(now, io, partition);
        if self.automatic && (is_at_fault || breakage.is_some()) && now >= self.next_attempt {
            self.backoff = (self.backoff * 2).clamp(BACKOFF_MIN, BACKOFF_MAX);
            self.next_attempt = now + self.backoff;
            // An answered probe is a guess too: any server at that address answers, whether it has our connections or not.
            if partition.can_try_new_socket() {
                let warn = |error: &io::Error| tracing::warn!(%error, "cannot bind a new socket");
                self.is_guessing = io.request_rebind().inspect_err(warn).is_ok();
            }
        }
    }

    /// The reachability probe leaves together with a connection's PTO probe. If only the first is answered, the
    /// silence is no outage.
    fn is_only_this_socket_unanswered(
        &mut self,
        now: Instant,
        io: &mut dyn Datapath,
        partition: &mut Partition,
    ) -> bool {
        let mut is_at_fault = false;
        for server in partition.take_silent_servers() {
            let worked_at = if server.is_heard { partition.cx.acknowledged_at } else { self.heard_at };
            if self.automatic && now - worked_at >= SILENCE {
                let is_answered = self.probes.ask(now, io, server.address, worked_at, &mut partition.cx.rng);
                is_at_fault |= is_answered && server.has_asked_again;
            }
        }
        is_at_fault
    }
}
