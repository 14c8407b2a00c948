//! A worker's thread. It runs the core's loop step by step, and does only its waiting.

use super::sockets::Sockets;
use moorline_core::driver::{self, Next};
use moorline_core::{Instant, Micros};

/// Far more steps than any backlog of mail or timers takes.
const FRUITLESS_STEPS_MAX: u32 = 8_000;
/// Far more than any backlog of datagrams takes, where work is free.
const STEPS_PER_INSTANT_MAX: u32 = 400_000;

pub(super) struct Worker {
    /// `None` only while it is being rebuilt.
    pub event_loop: Option<driver::Worker>,
    pub sockets: Sockets,
    /// What its last step asked for.
    pub next: Next,
    /// When its last step's work was done.
    pub busy_until: Instant,
    /// How long after its time the system lets it run.
    pub latency: Micros,
    /// A wake-up that comes before the sleep is kept, as by an eventfd.
    is_notified: bool,
    /// Steps since it last slept, received or sent.
    fruitless_steps: u32,
    last_step: Instant,
    steps_this_instant: u32,
}

impl Worker {
    pub fn new(event_loop: driver::Worker, sockets: Sockets, now: Instant) -> Self {
        Self {
            event_loop: Some(event_loop),
            sockets,
            next: Next::Again,
            busy_until: now,
            latency: 0,
            is_notified: false,
            fruitless_steps: 0,
            last_step: Instant::default(),
            steps_this_instant: 0,
        }
    }

    pub fn event_loop(&mut self) -> &mut driver::Worker {
        self.event_loop.as_mut().expect("it is put back at once")
    }

    /// When its next step is, by the world's clock, which is `lag` ahead of its own.
    pub fn due(&self, lag: Micros) -> Instant {
        match self.next {
            Next::Again => self.busy_until + self.latency,
            Next::Pause(until) | Next::Sleep(until) => self.busy_until.max(until + lag) + self.latency,
            Next::Stopped => Instant::NEVER,
        }
    }

    /// Its waker was called.
    pub fn notify(&mut self, now: Instant) {
        self.is_notified = !self.end_sleep(now);
    }

    /// Returns whether it was asleep.
    pub fn end_sleep(&mut self, now: Instant) -> bool {
        let was_asleep = matches!(self.next, Next::Sleep(_));
        if was_asleep {
            (self.next, self.busy_until) = (Next::Again, self.busy_until.max(now));
        }
        was_asleep
    }

    pub fn end_pause(&mut self, now: Instant) {
        if let Next::Pause(_) = self.next {
            (self.next, self.busy_until) = (Next::Again, self.busy_until.max(now));
        }
    }

    /// Ends a sleep if one of the sockets that the loop watches has a datagram.
    pub fn poll_sockets(&mut self, now: Instant) {
        let Self { event_loop: Some(event_loop), sockets, next: Next::Sleep(_), .. } = self else { return };
        let has_datagram = |id| sockets.open.iter().any(|socket| socket.id == id && socket.is_readable());
        if event_loop.interests().any(|interest| interest.read && has_datagram(interest.socket)) {
            self.end_sleep(now);
        }
    }

    /// Notes a step whose work was done at `end`. Returns false if the worker spins.
    pub fn finish_step(&mut self, next: Next, end: Instant, lag: Micros, was_fruitful: bool) -> bool {
        let has_time_passed = end > std::mem::replace(&mut self.last_step, end);
        self.steps_this_instant = if has_time_passed { 0 } else { self.steps_this_instant + 1 };
        (self.next, self.busy_until) = (next, end);
        if matches!(next, Next::Sleep(_))
            && (std::mem::take(&mut self.is_notified) || self.sockets.replacement.is_some())
        {
            self.next = Next::Again;
        }
        self.poll_sockets(end);
        if let (Next::Sleep(until), Some(event_loop)) = (&mut self.next, &self.event_loop) {
            let blocked = event_loop.interests().filter(|interest| interest.write);
            *until = blocked
                .map(|it| Instant(self.sockets.writable_at(it.socket).0.saturating_sub(lag)))
                .fold(*until, Instant::min);
        }
        let rests = matches!(self.next, Next::Pause(until) | Next::Sleep(until) if until + lag > end);
        self.fruitless_steps = if was_fruitful || rests { 0 } else { self.fruitless_steps + 1 };
        self.fruitless_steps < FRUITLESS_STEPS_MAX && self.steps_this_instant < STEPS_PER_INSTANT_MAX
    }
}
