//! The thread that answers the line. It takes late items itself, so that they wait for nothing but a freeze. Successors and
//! amendments can take seconds, and go on to the thread that hands over.

use super::messages::{self, AMENDMENT, HELLO, LATE, PASSING, READ_ON, unfit};
use super::{late, patiently, unparker};
use crate::succession::Succession;
use crate::sync::lock;
use moorline_core::Endpoint;
use moorline_core::take_over::reset_members;
use moorline_core::take_over::{LateLog, Unfit};
use moorline_io::{Line, LineListener, Message};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Waker};
use std::time::{Duration, Instant};
use std::{io, thread};

/// Keeps a listener or a successor that fails from filling a core and the log.
const AFTER_FAILED_CALL: Duration = Duration::from_millis(50);

/// An old process that is paused or killed does not call for what its log has.
const READ_LOGS_EVERY: Duration = Duration::from_millis(50);

pub(super) struct Reception {
    pub endpoint: Endpoint,
    pub logs: late::Logs,
    pub succession: Arc<Succession>,
    /// The server takes no more calls. Nothing late is applied while it is locked, as it is from a freeze's last round on.
    pub is_over: Arc<Mutex<bool>>,
    /// Each with its first message. The server's drop sends `None`.
    pub calls: Sender<Option<(Line, Message)>>,
}

impl Reception {
    /// Returns once `stopped` is readable. A caller that says nothing does not keep the listener open.
    pub fn run(&self, listener: &Weak<LineListener>, stopped: &UnixStream) {
        let (mut quiet_until, waker) = (Instant::now(), unparker());
        self.watch_logs();
        while let Some(accepted) = listener.upgrade().and_then(|it| it.accept(stopped.as_fd()).transpose()) {
            match accepted {
                // A rest after each would let any user keep the backlog full.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    if Instant::now() >= quiet_until {
                        tracing::warn!("a take-over was refused: {error}");
                        quiet_until = Instant::now() + Duration::from_secs(1);
                    }
                }
                accepted => {
                    accepted.and_then(|line| self.answer(line, &waker)).unwrap_or_else(|error| rest_after(&error))
                }
            }
        }
    }

    /// On a thread of its own, since a caller can hold this one up. It ends with the logs.
    fn watch_logs(&self) {
        let (endpoint, logs) = (self.endpoint.clone(), self.logs.clone());
        let (succession, is_over) = (self.succession.clone(), self.is_over.clone());
        // A log that is held here passes to the next successor, so one of the two tells its application.
        let mut at_work = Vec::from_iter(logs.iter().filter_map(Weak::upgrade));
        let watch = move || {
            let waker = unparker();
            while logs.iter().any(|log| log.strong_count() > 0) {
                let ended =
                    Vec::from_iter(at_work.extract_if(.., |log| !succession.is_starting() && !log.has_writer()));
                _ = endpoint.poll_late_logs(&Context::from_waker(&waker));
                if *lock(&is_over) {
                    return;
                }
                for log in ended.iter().filter(|log| log.marks().is_at_work()) {
                    log.marks().may_owe_members().then(|| reset_members(&endpoint));
                    succession.tell_of_loss();
                }
                drop(ended);
                thread::park_timeout(READ_LOGS_EVERY);
            }
        };
        if !self.logs.is_empty()
            && let Err(error) = thread::Builder::new().name("late-logs".into()).spawn(watch)
        {
            tracing::warn!("what a paused or killed old process has posted will wait for the next ending: {error}");
        }
    }

    fn answer(&self, line: Line, waker: &Waker) -> io::Result<()> {
        let first = messages::receive(&line, patiently()).and_then(|first| match first.kind {
            HELLO | AMENDMENT => Ok(Some(first)),
            LATE => late::take(self, &line, &first, waker).map(|()| None),
            READ_ON => late::take_log(self, &line, &first, waker).map(|()| None),
            _ => Err(unfit(Unfit::Unreadable)),
        });
        if let Some(first) = first.inspect_err(|error| messages::give_up(&line, error))? {
            match *lock(&self.is_over) {
                true => turn_away(&line, &first),
                false => _ = self.calls.send(Some((line, first))),
            }
        }
        Ok(())
    }
}

/// Has the caller try whoever has the listener next.
pub(super) fn turn_away(line: &Line, first: &Message) {
    match first.kind {
        HELLO => messages::give_up(line, &io::Error::new(PASSING, "the server has been replaced or has stopped")),
        _ => _ = late::confirm(line, 0),
    }
}

pub(super) fn rest_after(error: &io::Error) {
    tracing::warn!("a take-over has failed, and this server serves on: {error}");
    thread::sleep(AFTER_FAILED_CALL);
}
