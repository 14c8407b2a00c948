//! The new workers' part: import the records, and serve from the commit.

use super::messages::{self, COMMIT, Declined, END_OF_ROUND, LOGS, RECORDS, unfit};
use super::patiently;
use super::pieces::{Pieces, wipe};
use super::workers::Workers;
use crate::Server;
use moorline_core::Endpoint;
use moorline_core::take_over::{Sorter, Unfit};
use moorline_io::{LateFile, Line, Message, SystemClock, WorkerSockets, now};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

/// Beyond this many shares for each worker, the line is left unread, which slows the copying.
const SHARES_AHEAD: usize = 4;

/// With the share's buffer.
type Imported = (Result<(), Unfit>, Vec<u8>);

/// The new workers, while the connections that they hold are only copies. Dropping it before the commit ends them.
pub(super) struct Import {
    workers: Workers,
    sorter: Sorter,
    /// What each worker is given next.
    shares: Vec<Vec<u8>>,
    pieces: Pieces,
    outcomes: (Sender<Imported>, Receiver<Imported>),
    /// Shares that have been given out, and not yet imported.
    pending: usize,
    pub connections: usize,
    /// Those of processes before the predecessor, and its own.
    older_logs: Vec<Arc<LateFile>>,
    last_log: Option<Arc<LateFile>>,
    is_committed: bool,
}

impl Import {
    /// The workers must have taken no step yet.
    pub fn new(server: &Server) -> Self {
        let (workers, sorter) = (Workers::of(server), Sorter::new(server.endpoint().clone()));
        let writer = sorter.writer();
        workers.tell_all(|worker, _| worker.await_commit(now(), writer));
        let pieces = Pieces::default();
        let shares = (0..workers.len()).map(|_| pieces.take()).collect();
        Self {
            workers,
            sorter,
            shares,
            pieces,
            outcomes: channel(),
            pending: 0,
            connections: 0,
            older_logs: Vec::new(),
            last_log: None,
            is_committed: false,
        }
    }

    pub fn until_commit(&mut self, line: &Line, before_commit: impl FnOnce()) -> io::Result<Message> {
        let mut before_commit = Some(before_commit);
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
                    let is_last = message.body.first() == Some(&1);
                    self.end_round(is_last)?;
                    before_commit.take_if(|_| is_last).into_iter().for_each(|call| call());
                    messages::send_ready(line, patiently())?;
                }
                LOGS => {
                    let logs = message.descriptors.into_iter().map(|it| LateFile::inherit(it).map(Arc::new));
                    self.older_logs = logs.collect::<io::Result<_>>()?;
                    self.last_log = self.older_logs.pop();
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
            let (outcome, share) = self.workers.next(&self.outcomes.1, patiently())?;
            self.pieces.put_back(share);
            outcome.map_err(unfit)?;
            self.pending -= 1;
        }
        Ok(())
    }

    pub fn logs(&self) -> super::late::Logs {
        self.older_logs.iter().chain(&self.last_log).map(Arc::downgrade).collect()
    }

    /// Imports the commit's records. An ending among them follows what the older logs hold, and not the predecessor's.
    pub fn last(&mut self, records: &[u8], endpoint: &Endpoint) -> io::Result<()> {
        self.older_logs.drain(..).for_each(|log| endpoint.inherit_late_log(log, false));
        self.sorter.sort(records, &mut self.shares).map_err(unfit)?;
        self.give(0)?;
        self.last_log.take().into_iter().for_each(|log| endpoint.inherit_late_log(log, true));
        Ok(())
    }

    pub fn declined(&self) -> io::Result<Declined> {
        Ok(Declined(self.workers.ask_all(patiently(), |worker, _| worker.declined())?.concat()))
    }

    pub fn commit(&mut self, frozen_at: moorline_core::Instant, sockets: Vec<WorkerSockets>, server: &Server) {
        server.endpoint().resume_late_logs();
        server.endpoint().begin_accepting();
        for (index, sockets) in sockets.into_iter().enumerate() {
            self.workers.ask(index, &channel().0, move |worker, io| {
                io.adopt(sockets);
                worker.commit(io, &mut SystemClock, frozen_at);
            });
        }
        self.is_committed = true;
    }
}

impl Drop for Import {
    fn drop(&mut self) {
        if !self.is_committed {
            self.workers.ask_all(patiently(), |worker, _| worker.leave()).ok();
        }
    }
}
