//! While the route in use works: returning to a better one, and keeping the next one's radio awake.

use super::Routes;
use super::asking::Other;
use crate::connection::{Connection, Context};
use crate::{Instant, Micros, Outbox, SECOND};

/// Better routes are probed every second at first, and while one answers.
const PROBE_INTERVAL_MAX: Micros = 8 * SECOND;
/// The answers in a row for which a connection returns. They double with each relapse.
const ANSWERS_MIN: u8 = 3;
const RELAPSES_MAX: u8 = 4;
/// A route that is left this soon after a return has relapsed.
const PROBATION: Micros = 30 * SECOND;
/// Half of the time after which a cellular radio commonly sleeps.
const WAKE_INTERVAL: Micros = 5 * SECOND;

#[derive(Default)]
pub(super) struct Upkeep {
    began: Instant,
    probe_at: Instant,
    wake_at: Instant,
    returned_at: Option<Instant>,
    relapses: u8,
}

impl Upkeep {
    /// The other routes are new.
    pub fn restart(&mut self, now: Instant) {
        (self.began, self.probe_at, self.wake_at) = (now, now + SECOND, now);
    }

    pub fn on_move(&mut self, now: Instant, is_return: bool) {
        if is_return {
            self.returned_at = Some(now);
        } else if let Some(returned_at) = self.returned_at.take() {
            self.relapses = if now - returned_at < PROBATION { (self.relapses + 1).min(RELAPSES_MAX) } else { 0 };
        }
    }
}

impl Routes {
    /// Whether the route `at` has earned a challenge, and no better one is about to. If that fails, it must earn another.
    pub(super) fn take_trust(&mut self, at: usize) -> bool {
        let needed = ANSWERS_MIN << self.upkeep.relapses;
        let best = self.others[..self.better].iter().position(|other| other.answers >= needed - 1);
        let is_trusted = best == Some(at) && self.others[at].answers >= needed && !self.is_returning();
        if is_trusted {
            self.others[at].answers = 0;
        }
        is_trusted
    }

    fn probe_deadline(&self) -> Instant {
        if self.better > 0 { self.upkeep.probe_at } else { Instant::NEVER }
    }

    fn wake_deadline(&self) -> Instant {
        if self.watch.is_some_and(|watch| watch.keeps_radio_awake) { self.upkeep.wake_at } else { Instant::NEVER }
    }

    pub(super) fn upkeep_deadline(&self) -> Instant {
        self.probe_deadline().min(self.wake_deadline())
    }
}

impl Connection {
    pub(super) fn keep_up(&mut self, cx: &mut Context, routes: &mut Routes, out: &mut Outbox) {
        if routes.probe_deadline() <= cx.now {
            if !routes.awaits_return(cx.now) {
                self.stop_asking(cx, routes, true);
            }
            let better = &mut routes.others[..routes.better];
            let is_promising = better.iter().any(|other| other.answers > 0);
            let interval = if is_promising { 0 } else { (cx.now - routes.upkeep.began) / 4 };
            routes.upkeep.probe_at = cx.now + interval.clamp(SECOND, PROBE_INTERVAL_MAX);
            better.iter_mut().for_each(|other| self.probe_route(cx, other, out));
        }
        if routes.wake_deadline() <= cx.now {
            let (now, next) =
                (cx.now, routes.next_network(self.cold.path.route).map(|at| routes.others[at].route.via()));
            routes.upkeep.wake_at = now + WAKE_INTERVAL;
            let asleep = |other: &&mut Other| Some(other.route.via()) == next && now - other.probed_at >= SECOND;
            routes.others.iter_mut().filter(asleep).for_each(|other| self.probe_route(cx, other, out));
        }
    }
}
