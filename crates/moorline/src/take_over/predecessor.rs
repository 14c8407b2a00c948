//! The old process's part: copy while serving, freeze, and commit or go on.

use super::bequest::Estate;
use super::messages::{self, Commit, END_OF_ROUND, HELLO, Hello, Offer, PASSING, READY, RECORDS, unfit};
use super::workers::{self, Workers};
use super::{patiently, wipe};
use crate::bind::WORKERS_MAX;
use moorline_core::keys::Steering;
use moorline_core::take_over::{FREEZE_MAX, Heritage, Unfit};
use moorline_core::{Endpoint, Service};
use moorline_io::{Line, SystemClock, now};
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::Instant;

/// What a worker copies between two rounds. It takes about 0.3 ms.
const PIECE_LEN: usize = 128 << 10;
/// Each worker has this many pieces asked for, so that it need not wait for the line.
const PIECES_AHEAD: usize = 2;
const ROUNDS_MAX: usize = 12;
/// So few changes are not worth another round.
const FEW_CHANGES: usize = 64;
/// Operations that queue others for ever are cut short. Their connections are closed.
const PASSES_MAX: usize = 32;

pub(super) struct Predecessor {
    pub endpoint: Endpoint,
    pub workers: Workers,
    pub service: Arc<dyn Service>,
    pub estate: Estate,
    pub hints_file: String,
    /// Each with the address that was asked for.
    pub tcp_listeners: Vec<(SocketAddr, TcpListener)>,
}

/// One attempt, and how far it has come.
struct Attempt<'a> {
    line: &'a Line,
    heritage: Heritage,
    /// The successor's.
    steering: Steering,
    is_paused: bool,
}

impl Predecessor {
    /// After an error the server serves on, and whatever the successor has is void.
    pub fn hand_over(&mut self, line: &Line) -> io::Result<()> {
        let hello = Hello::read(&messages::expect(line, HELLO, patiently())?.body).map_err(unfit)?;
        let version = hello.version()?;
        if !(1..=WORKERS_MAX).contains(&hello.workers) {
            return Err(unfit(Unfit::Unreadable));
        }
        let (heritage, steering) = (self.endpoint.heritage(), self.endpoint.steering().among(hello.workers));
        let mut attempt = Attempt { line, heritage, steering, is_paused: false };
        let outcome = self.offer(&attempt, version).and_then(|()| self.copy_ahead(&attempt)).and_then(|()| {
            self.freeze(&mut attempt).map_err(|error| match error.kind() {
                io::ErrorKind::TimedOut => {
                    io::Error::new(PASSING, format!("the freeze passed {FREEZE_MAX:?}: {error}"))
                }
                _ => error,
            })
        });
        if outcome.is_err() {
            self.resume(&attempt);
        }
        outcome
    }

    fn check(&self, attempt: &Attempt<'_>) -> io::Result<()> {
        if !self.endpoint.is_accepting() {
            return Err(io::Error::other("the running server is stopping"));
        }
        let is_same = self.endpoint.heritage() == attempt.heritage;
        is_same.then_some(()).ok_or_else(|| io::Error::new(PASSING, "the running server's keyring has changed"))
    }

    fn offer(&mut self, attempt: &Attempt<'_>, version: u32) -> io::Result<()> {
        self.check(attempt)?;
        let tcp_listeners = self.tcp_listeners.iter().map(|(asked, it)| Ok([*asked, it.local_addr()?]));
        let offer = Offer {
            version,
            heritage: attempt.heritage.clone(),
            hints_file: self.hints_file.clone(),
            tcp_listeners: tcp_listeners.collect::<io::Result<_>>()?,
        };
        attempt.line.send(messages::OFFER, &[&offer.write()], &[], patiently())?;
        messages::expect(attempt.line, READY, patiently())?;
        self.estate.port.make_room_for(attempt.steering.partitions())
    }

    /// Copies every connection, and then those that have changed, for as long as they become fewer.
    fn copy_ahead(&self, &Attempt { line, steering, .. }: &Attempt<'_>) -> io::Result<()> {
        self.workers.tell_all(move |worker, _| worker.begin_copying(steering));
        let mut before = usize::MAX;
        for round in 0..ROUNDS_MAX {
            let (began, changed) = (Instant::now(), self.workers.ask_all(patiently(), |it, _| it.begin_round())?);
            let changed: usize = changed.into_iter().sum();
            if round > 0 && (changed <= FEW_CHANGES || changed > before - before / 10) {
                break;
            }
            self.send_round(line, None)?;
            tracing::debug!(round, changed, took = ?began.elapsed(), "copied for a successor");
            before = changed;
        }
        Ok(())
    }

    /// Returns when the successor has imported it. Only the freeze's round has a deadline as a whole.
    fn send_round(&self, line: &Line, freeze_ends: Option<Instant>) -> io::Result<()> {
        let ((sender, pieces), deadline) = (channel(), || freeze_ends.unwrap_or_else(patiently));
        let ask = |index| {
            self.workers.ask(index, &sender, move |worker, _| {
                let mut records = Vec::with_capacity(PIECE_LEN + PIECE_LEN / 8);
                (index, worker.copy(PIECE_LEN, &mut records), records)
            });
        };
        let mut asked = PIECES_AHEAD * self.workers.len();
        (0..asked).for_each(|piece| ask(piece % self.workers.len()));
        while asked > 0 {
            let (index, has_more, records) = workers::next(&pieces, deadline())?;
            if has_more {
                ask(index)
            } else {
                asked -= 1
            }
            send_records(line, records, deadline())?;
        }
        line.send(END_OF_ROUND, &[&[freeze_ends.is_some().into()]], &[], deadline())?;
        messages::expect(line, READY, deadline()).map(drop)
    }

    fn freeze(&mut self, attempt: &mut Attempt<'_>) -> io::Result<()> {
        let (line, began) = (attempt.line, Instant::now());
        let (frozen_at, deadline) = (now(), began + FREEZE_MAX);
        self.workers.ask_all(deadline, |worker, io| worker.freeze(io, &mut SystemClock))?;
        // Queued datagrams still run handlers, which may count on the application's other threads.
        self.apply_queues(deadline)?;
        attempt.is_paused = true;
        let saved = catch_unwind(AssertUnwindSafe(|| self.service.pause()));
        let saved = saved.map_err(|_| io::Error::other("the running server's application panicked in its pause"))?;
        if Instant::now() >= deadline {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "the application was slow to pause"));
        }
        self.apply_queues(deadline)?;

        let last_rounds = self.workers.ask_all(deadline, |worker, _| {
            let mut groups = Vec::new();
            (worker.begin_last_round(&mut groups), groups)
        })?;
        let changed: usize = last_rounds.iter().map(|(changed, _)| changed).sum();
        last_rounds.into_iter().try_for_each(|(_, groups)| send_records(line, groups, deadline))?;
        self.send_round(line, Some(deadline))?;

        self.check(attempt)?;
        self.endpoint.set_sealed(true);
        self.estate.port.steer(&attempt.steering)?;
        let spools = self.workers.ask_all(deadline, |worker, io| {
            let mut records = Vec::new();
            (worker.copy_spool(io, &mut records), records)
        })?;
        self.commit(attempt, &Commit::head(frozen_at, &saved), spools.iter().map(|(_, it)| &it[..]), deadline)?;
        let left_behind: usize = spools.iter().map(|(left_behind, _)| left_behind).sum();
        let (connections, freeze) = (self.endpoint.connections(), began.elapsed());
        tracing::info!(connections, changed, left_behind, ?freeze, "handed over");
        self.workers.ask_all(patiently(), |worker, _| worker.leave()).ok();
        Ok(())
    }

    fn apply_queues(&self, deadline: Instant) -> io::Result<()> {
        for _ in 0..PASSES_MAX {
            if !self.workers.ask_all(deadline, |worker, _| worker.apply_queues(now()))?.contains(&true) {
                break;
            }
        }
        Ok(())
    }

    /// The successor gets this whole or not at all, and this process knows which.
    fn commit<'a>(
        &self,
        attempt: &Attempt<'_>,
        head: &'a [u8],
        records: impl Iterator<Item = &'a [u8]>,
        deadline: Instant,
    ) -> io::Result<()> {
        let mut descriptors = vec![self.estate.listener.as_fd()];
        descriptors.extend(self.tcp_listeners.iter().map(|(_, listener)| listener.as_fd()));
        descriptors.extend(self.estate.port.sockets_for(attempt.steering.partitions()));
        let body = Vec::from_iter([head].into_iter().chain(records));
        attempt.line.send(messages::COMMIT, &body, &descriptors, deadline)
    }

    fn resume(&mut self, attempt: &Attempt<'_>) {
        if let Err(error) = self.estate.port.steer(&self.endpoint.steering()) {
            tracing::warn!(%error, "the kernel refused the steering program");
        }
        self.estate.port.close_spares();
        self.endpoint.set_sealed(false);
        self.workers.tell_all(|worker, _| worker.resume(now()));
        if attempt.is_paused {
            _ = catch_unwind(AssertUnwindSafe(|| self.service.resume()));
        }
    }
}

fn send_records(line: &Line, records: Vec<u8>, deadline: Instant) -> io::Result<()> {
    let sent = if records.is_empty() { Ok(()) } else { line.send(RECORDS, &[&records], &[], deadline) };
    wipe(records);
    sent
}
