//! When a client changes socket. It keeps an old socket open for connections that may not migrate.

use super::routes::Carriers;
use super::socket::SocketIo;
use crate::driver::Datapath;
use crate::{FormerSocket, Instant, MILLISECOND, Micros, Outbox, Partition, Route, SECOND};
use std::{io, mem};

/// The wait after an automatic rebind. It doubles until something arrives, since the fault may be the peer's.
const BACKOFF_MIN: Micros = 500 * MILLISECOND;
const BACKOFF_MAX: Micros = 8 * SECOND;
/// How often a worker looks whether its former sockets are still in use.
const FORMERS_REVIEW: Micros = 500 * MILLISECOND;

/// One worker's watch over its socket.
pub(super) struct Rebinder {
    formers: Vec<(FormerSocket, SocketIo)>,
    formers_reviewed: Instant,
    /// The socket that waits was asked for here, and not by the application.
    is_guessing: bool,
    is_breakage_logged: bool,
    datagrams_in: u64,
    backoff: Micros,
    next_attempt: Instant,
}

impl Rebinder {
    pub fn new(now: Instant) -> Self {
        Self {
            formers: Vec::new(),
            formers_reviewed: now,
            is_guessing: false,
            is_breakage_logged: false,
            datagrams_in: 0,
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
                waiting.move_routes_to(out, Route::has_via);
                has_work |= !out.is_empty();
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
        carriers: &mut Carriers,
        partition: &mut Partition,
        out: &mut Outbox,
    ) {
        let Some(replacement) = io.take_replacement() else { return };
        out.clear();
        self.close_unused_formers(io, partition);
        partition.cx.route_kinds.has_spare_ports = io.has_spare_ports();
        if !self.is_guessing {
            partition.cx.host.route_cache().forget_default_network();
            carriers.on_network_changed(partition.cx.now, io);
        }
        let old = mem::replace(socket, SocketIo::new(replacement));
        socket.traffic = old.traffic;
        match partition.replace_socket(mem::take(&mut self.is_guessing)) {
            Some(name) => self.formers.push((name, old)),
            None => io.close(old.id),
        }
    }

    fn check(&mut self, now: Instant, io: &mut dyn Datapath, socket: &SocketIo, partition: &mut Partition) {
        if socket.traffic.datagrams_in != self.datagrams_in {
            (self.datagrams_in, partition.cx.heard_at, self.backoff) = (socket.traffic.datagrams_in, now, 0);
        }
        let breakage = socket.breakage();
        if self.is_breakage_logged != breakage.is_some() {
            self.is_breakage_logged =
                breakage.inspect(|error| tracing::warn!(%error, "the socket keeps failing")).is_some();
        }
        let is_at_fault = mem::take(&mut partition.cx.wants_new_socket);
        if partition.cx.route_kinds.new_port && (is_at_fault || breakage.is_some()) && now >= self.next_attempt {
            self.backoff = (self.backoff * 2).clamp(BACKOFF_MIN, BACKOFF_MAX);
            self.next_attempt = now + self.backoff;
            // An answered probe is a guess too: any server at that address answers, whether it has our connections or not.
            if partition.can_try_new_socket() {
                let warn = |error: &io::Error| tracing::warn!(%error, "cannot bind a new socket");
                self.is_guessing = io.request_rebind().inspect_err(warn).is_ok();
            }
        }
    }
}
