//! What a commit waits for, so that no peer is left believing in bytes that nobody will read. Time is spent on it, and in the
//! end the take-over fails, while the old process serves on.

use super::messages::PASSING;
use super::patiently;
use super::workers::Workers;
use crate::succession::{Annex, UnsavedReader};
use moorline_io::SystemClock;
use std::collections::HashSet;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};
use std::{io, thread};

/// How long the old process serves while it waits for those who would hold a freeze up.
const BEFORE_FREEZE_MAX: Duration = Duration::from_secs(5);
/// How long the tasks under way have to save, while new readers are held back.
const HOLD_BACK_MAX: Duration = Duration::from_secs(1);
/// Those go on by then, even if the successor hangs. Any longer, and their streams would count as stalled (P5).
const HELD_MAX: Duration = Duration::from_secs(2);
/// It covers a mobile path's round trip, and leaves the last round the rest of the longest freeze.
const IN_FREEZE_MAX: Duration = Duration::from_millis(300);
/// For readers that forbid no commit. It lets a task run that the last datagrams have woken.
const COURTESY: Duration = Duration::from_millis(20);
const LOOK_EVERY: Duration = Duration::from_millis(1);

const UNSAVED: &str = "a task has read confirmed bytes through `AsyncRead`, and has neither called `save` on their stream \
                       nor dropped it, so they would be lost";
const UNTOLD: &str =
    "a peer has yet to acknowledge a stream's stop, and the successor's release would confirm what is discarded";

/// Holds new readers back. A thread of its own ends that in time, since the take-over's may be waiting for the successor.
pub(super) struct HeldBack(Option<(Sender<()>, thread::JoinHandle<()>)>);

impl HeldBack {
    fn begin(annex: Arc<dyn Annex>) -> io::Result<Self> {
        let ((end, ended), to_release) = (channel(), annex.clone());
        annex.hold_readers_back(true);
        let spawned = thread::Builder::new().name("hold".into()).spawn(move || {
            _ = ended.recv_timeout(HELD_MAX);
            to_release.hold_readers_back(false);
        });
        spawned.map(|thread| Self(Some((end, thread)))).inspect_err(|_| annex.hold_readers_back(false))
    }
}

impl Drop for HeldBack {
    fn drop(&mut self) {
        if let Some((end, thread)) = self.0.take() {
            drop(end);
            _ = thread.join();
        }
    }
}

pub(super) struct Settling<'a> {
    pub workers: &'a Workers,
    pub annex: Option<Arc<dyn Annex>>,
    pub version: u32,
}

impl Settling<'_> {
    /// Those that are worth a long wait, or one in the freeze.
    fn unsaved_readers(&self) -> Vec<UnsavedReader> {
        let all = self.annex.iter().flat_map(|annex| annex.unsaved_readers());
        all.filter(|it| it.is_confirmed || it.forbids_commit).collect()
    }

    /// Before the freeze. On a busy server new readers keep coming, so those are left for [`Self::hold_readers_back`].
    pub fn await_slow_ones(&self, wait: impl Fn() -> io::Result<()>) -> io::Result<()> {
        let (began, mut slow) = (Instant::now(), self.unsaved_readers());
        while !slow.is_empty() && began.elapsed() < BEFORE_FREEZE_MAX {
            wait()?;
            let known = HashSet::<_>::from_iter(slow.iter().map(|it| (it.connection, it.stream, it.saves)));
            slow = self.unsaved_readers();
            slow.retain(|it| known.contains(&(it.connection, it.stream, it.saves)));
        }
        if slow.iter().any(|it| it.forbids_commit) {
            return Err(io::Error::other(UNSAVED));
        }
        while self.version == 1
            && self.workers.ask_all(patiently(), |worker, _| worker.peers_out_of_reach() > 0)?.contains(&true)
        {
            if began.elapsed() >= BEFORE_FREEZE_MAX {
                return Err(io::Error::new(PASSING, UNTOLD));
            }
            wait()?;
        }
        Ok(())
    }

    /// Just before the freeze, which opens no ACKs: lets the tasks that are under way get to their `save`, and no others
    /// begin while the result is kept.
    pub fn hold_readers_back(&self, wait: impl Fn() -> io::Result<()>) -> io::Result<Option<HeldBack>> {
        let Some(annex) = &self.annex else { return Ok(None) };
        let (began, held_back) = (Instant::now(), HeldBack::begin(annex.clone())?);
        while !annex.unsaved_readers().is_empty() && began.elapsed() < HOLD_BACK_MAX {
            wait()?;
        }
        Ok(Some(held_back))
    }

    /// In the freeze, before the pause: the tasks finish with what has come.
    pub fn await_readers(&self, frozen: Instant, apply_queues: impl Fn() -> io::Result<()>) -> io::Result<()> {
        let patience = |reader: &UnsavedReader| if reader.forbids_commit { IN_FREEZE_MAX } else { COURTESY };
        while self.unsaved_readers().iter().map(patience).max().is_some_and(|patience| frozen.elapsed() < patience) {
            thread::sleep(LOOK_EVERY);
            apply_queues()?;
        }
        Ok(())
    }

    /// After the pause. A half that is failed here stays so if the take-over then fails, since its peer must hear first.
    pub fn settle(
        &self,
        frozen: Instant,
        deadline: impl Fn() -> Instant,
        apply_queues: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        if self.unsaved_readers().iter().any(|it| it.forbids_commit) {
            return Err(io::Error::new(PASSING, UNSAVED));
        }
        if self.version > 1 {
            return Ok(());
        }
        self.annex.iter().for_each(|annex| annex.fail_cut_halves());
        apply_queues()?;
        while self
            .workers
            .ask_all(deadline(), |worker, io| worker.tell_peers(io, &mut SystemClock) > 0)?
            .contains(&true)
        {
            if frozen.elapsed() >= IN_FREEZE_MAX {
                return Err(io::Error::new(PASSING, UNTOLD));
            }
            thread::sleep(LOOK_EVERY);
        }
        Ok(())
    }

    /// A thread that no pause holds may have stopped a stream since.
    pub fn check_last_round(&self, deadline: Instant) -> io::Result<()> {
        if self.version == 1
            && self.workers.ask_all(deadline, |worker, _| worker.has_left_a_peer_untold())?.contains(&true)
        {
            return Err(io::Error::new(PASSING, UNTOLD));
        }
        Ok(())
    }
}
