//! The tunnels of one route by TCP. A timer may dial one more, and only an answer ends the others
//! (journal/routes-by-evidence.md).

use super::{TunnelId, Tunnels};
use crate::connection::Key;
use crate::{Instant, MILLISECOND, Micros, SECOND};
use rand::Rng;

/// The most that waits for one tunnel. Any more is lost, as in a router's queue.
const UNSENT_MAX: usize = 64 << 10;
/// The longest wait after a tunnel has ended. It doubles with each that brings no answer, up to 1.6 s (P5).
const REDIAL_WAIT: Micros = 100 * MILLISECOND;
const DOUBLINGS_MAX: u32 = 4;
/// TCP backs off for minutes in an outage, so only a fresh SYN finds its end in time (P5).
pub(super) const RETRY: Micros = SECOND;
/// A dial that reaches a ferry costs it a handshake, so the wait after one of those doubles up to this.
pub(super) const PATIENCE: Micros = 5 * SECOND;
/// TCP's own repeats end a shorter outage in a tunnel's handshake in time (P5). One more dial tells a longer from a queue.
const FIRST_HANDSHAKE_WAIT: Micros = 3 * SECOND;
const ATTEMPTS_MAX: usize = 4;

/// A tunnel that has not opened yet.
pub(super) struct Attempt {
    pub tunnel: TunnelId,
    /// When it was dialled, or else connected.
    pub since: Instant,
    pub is_connected: bool,
}

/// It has one connection, so that none waits behind another's lost segment or depends on its trust (P4).
#[derive(Default)]
pub(super) struct Crossing {
    /// The route names only its slot, which the next dial may get.
    pub user: Option<Key>,
    /// The one that datagrams go by.
    pub open: Option<TunnelId>,
    /// The one by which the server last answered. It is kept until another has brought an answer.
    pub proved: Option<TunnelId>,
    /// Since the open one opened: whether it has brought a datagram, and whether the proved one has.
    pub is_heard: [bool; 2],
    /// Since when an answer was owed, at the last review.
    pub owed_since: Option<Instant>,
    /// Oldest first. The first to open takes the place of the others, and of the open one.
    pub attempts: Vec<Attempt>,
    /// For a tunnel to open.
    pub waiting: Vec<Vec<u8>>,
    /// Since the server last answered: the tunnels that have ended, that have reached a ferry, and that have replaced another.
    pub failures: u32,
    pub handshakes: u32,
    pub reopenings: u32,
    pub has_opened: bool,
    /// When a tunnel last was dialled, connected or opened.
    pub stepped_at: Instant,
    /// No dial is made before this, and the next is considered at the other.
    pub rests_until: Instant,
    pub dial_at: Instant,
    pub sent_at: Instant,
    pub heard_at: Instant,
    /// The first send since anything came.
    pub asked_at: Option<Instant>,
}

impl Crossing {
    pub fn send(&mut self, now: Instant, tunnels: &mut dyn Tunnels, datagram: &[u8]) {
        (self.sent_at, self.asked_at) = (now, self.asked_at.or(Some(now)));
        if datagram.len() > super::DATAGRAM_SIZE_MAX {
            return;
        }
        if let Some(proved) = self.proved.filter(|&it| !self.is_heard[0] && tunnels.unsent(it) < UNSENT_MAX) {
            tunnels.send(proved, datagram.into());
        }
        match self.open {
            Some(tunnel) if tunnels.unsent(tunnel) < UNSENT_MAX => tunnels.send(tunnel, datagram.into()),
            None if self.waiting.iter().map(Vec::len).sum::<usize>() < UNSENT_MAX => self.waiting.push(datagram.into()),
            _ => {}
        }
    }

    pub fn has_tunnel(&self) -> bool {
        self.open.is_some() || !self.attempts.is_empty()
    }

    /// From when on one more tunnel may be dialled beside those that it has.
    pub fn retry_at(&self) -> Instant {
        self.stepped_at
            + match self.attempts.last() {
                // A ferry that has not got round to this handshake is not helped by another.
                Some(newest) if newest.is_connected && self.attempts.len() > 1 => 2 * PATIENCE,
                Some(newest) if newest.is_connected => FIRST_HANDSHAKE_WAIT,
                Some(_) => RETRY,
                None => (RETRY << self.handshakes.min(3)).min(PATIENCE),
            }
    }

    /// Returns an attempt that has had to make room.
    pub fn add_attempt(&mut self, now: Instant, tunnel: TunnelId) -> Option<TunnelId> {
        let worst = self.attempts.iter().position(|it| !it.is_connected).unwrap_or(0);
        let displaced = (self.attempts.len() == ATTEMPTS_MAX).then(|| self.attempts.remove(worst).tunnel);
        self.attempts.push(Attempt { tunnel, since: now, is_connected: false });
        self.stepped_at = now;
        displaced
    }

    pub fn on_ended(&mut self, now: Instant, tunnel: TunnelId, rng: &mut impl Rng) {
        self.open.take_if(|open| *open == tunnel);
        self.proved.take_if(|proved| *proved == tunnel);
        self.attempts.retain(|attempt| attempt.tunnel != tunnel);
        let longest = REDIAL_WAIT << self.failures.min(DOUBLINGS_MAX);
        self.rests_until = now + rng.random_range(longest / 10..=longest);
        self.failures += 1;
    }

    /// The server has answered by the open tunnel. Returns the others.
    pub fn on_answered(&mut self) -> Vec<TunnelId> {
        (self.failures, self.handshakes, self.reopenings) = (0, 0, 0);
        let former = std::mem::replace(&mut self.proved, self.open).filter(|&it| Some(it) != self.open);
        self.attempts.drain(..).map(|attempt| attempt.tunnel).chain(former).collect()
    }

    /// Goes back to the proved tunnel if the answer has come by that after all, as from a server that was only paused. A
    /// balancer may have taken the newer one elsewhere, and that one is returned.
    pub fn go_back(&mut self, owed_since: Option<Instant>) -> Option<TunnelId> {
        let is_answered = std::mem::replace(&mut self.owed_since, owed_since).is_some_and(|it| Some(it) != owed_since);
        let proved = self.proved.filter(|_| is_answered && self.is_heard == [false, true])?;
        self.is_heard = [true; 2];
        self.open.replace(proved)
    }

    /// All but a proved one that has been left.
    pub fn take_tunnels(&mut self) -> Vec<TunnelId> {
        self.attempts.drain(..).map(|attempt| attempt.tunnel).chain(self.open.take()).collect()
    }
}
