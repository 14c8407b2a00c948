//! What a crowd's seed draws: who is there, and what goes wrong.

use super::gateway::ECHO_NS;
use super::record::Role;
use crate::choice::pick;
use crate::run::STOCK_SOCKET_BYTES;
use crate::world::{MS, SECOND};
use moorline_core::Micros;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Neighbours {
    /// Together they send several times what the gateway can answer.
    Talkers,
    /// Their handlers are slow.
    Hogs,
    /// Equal downloads, each replaced as it ends, as fast as the gateway can send.
    Downloaders,
    /// The same through one cell, while a game loop polls to send each of them its state at a higher priority.
    PlayersWhoDownload,
    /// Downloads over slow links with deep queues, whose windows add up to more than the memory budget.
    SlowReaders,
    /// One group of many members, with more lines than can be fanned out.
    Hall,
    /// New phones dial three times as fast as a certificate hook can serve them.
    SlowHandshakes,
    /// Packets keep coming for a gateway of the fleet whose machine is off.
    DeadSibling,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Disturbance {
    Pause,
    /// Every phone changes network at once.
    AllMove,
    /// The same for phones that are nearly all idle. The crowd stands for 40,000 to 75,000 on one worker.
    IdleMove,
    /// The gateway has a quarter of the CPU that it needs.
    Quota,
}

#[derive(Clone, Debug)]
pub(super) struct Scene {
    pub workers: usize,
    pub slowdown: u64,
    pub socket_capacity: usize,
    pub neighbours: Option<Neighbours>,
    pub disturbance: Option<Disturbance>,
    /// How long the trouble lasts.
    pub span: Micros,
    quiet: usize,
    quiet_interval: Micros,
    heavy: usize,
    /// What the heavy phones ask for, as a multiple of the gateway's capacity.
    overload: u64,
}

impl Scene {
    /// Consecutive seeds take each kind of trouble in turn.
    pub fn draw(seed: u64, rng: &mut StdRng) -> Self {
        use Disturbance::*;
        use Neighbours::*;
        let neighbours =
            [Talkers, Hogs, Downloaders, PlayersWhoDownload, SlowReaders, Hall, SlowHandshakes, DeadSibling]
                .map(|it| (Some(it), None));
        let disturbances = [Pause, AllMove, Quota, IdleMove].map(|it| (None, Some(it)));
        let kinds = [&neighbours[..], &disturbances].concat();
        let (neighbours, disturbance) = kinds[(seed % kinds.len() as u64) as usize];
        let workers = if disturbance == Some(IdleMove) { 1 } else { pick(rng, &[1, 1, 2]) };
        // Quiet phones take a twentieth of the CPU beside neighbours, and a third where they are all that there is.
        let (slowdown, quiet, busy_percent) = match disturbance {
            None => (pick(rng, &[3, 5]), rng.random_range(200..400), 5),
            Some(IdleMove) => (pick(rng, &[40, 60]), rng.random_range(1_000..=1_250), 10),
            Some(Quota) => (pick(rng, &[3, 5]), rng.random_range(300..900), 33),
            Some(_) => (pick(rng, &[10, 20]), rng.random_range(1_000..2_500), 33),
        };
        Self {
            workers,
            slowdown,
            socket_capacity: match disturbance {
                // With much less, the kernel's drops alone make waits of 3 s.
                Some(IdleMove) => 400_000,
                _ => pick(rng, &[STOCK_SOCKET_BYTES, (8 << 20) / slowdown as usize]),
            },
            neighbours,
            disturbance,
            span: if matches!(disturbance, Some(AllMove | IdleMove)) {
                100 * MS
            } else {
                rng.random_range(3..=6) * SECOND
            },
            quiet,
            quiet_interval: quiet as u64 * ECHO_NS * slowdown / 10 / busy_percent / workers as u64,
            heavy: match neighbours {
                None | Some(SlowHandshakes | DeadSibling) => 0,
                Some(Hall) => pick(rng, &[40, 300, 1_500]),
                Some(PlayersWhoDownload) => rng.random_range(1..4),
                Some(Talkers) => rng.random_range(100..600),
                Some(Hogs) => rng.random_range(2..20),
                Some(Downloaders | SlowReaders) => rng.random_range(10..40),
            },
            overload: rng.random_range(2..=4),
        }
    }

    /// Every phone, in the order of dialling.
    pub fn cast(&self, rng: &mut StdRng) -> Vec<Role> {
        let interval =
            |cost_ns: u64| self.heavy as u64 * cost_ns * self.slowdown / 1000 / self.overload / self.workers as u64;
        let hog_ns = 1_000_000 / self.slowdown;
        let heavy = self.neighbours.map(|neighbours| match neighbours {
            Neighbours::Talkers => Role::Talker { interval: interval(ECHO_NS), work_ns: 0 },
            Neighbours::Hogs => Role::Talker { interval: interval(hog_ns), work_ns: hog_ns },
            Neighbours::PlayersWhoDownload => Role::PlayerWhoDownloads,
            Neighbours::Hall => Role::Member,
            _ => Role::Downloader,
        });
        let mut cast = vec![Role::Quiet { interval: self.quiet_interval }; self.quiet];
        cast.extend(heavy.into_iter().flat_map(|role| vec![role; self.heavy]));
        cast.shuffle(rng);
        cast
    }

    pub fn memory_budget(&self) -> Option<u64> {
        if self.disturbance == Some(Disturbance::IdleMove) {
            // As for a million phones with the default budget.
            return Some(self.quiet as u64 * (1 << 10));
        }
        (self.neighbours == Some(Neighbours::SlowReaders)).then_some(self.heavy as u64 * (64 << 10))
    }

    /// Each would cost a packet for every member.
    pub fn hall_lines_per_s(&self) -> u64 {
        (self.overload * self.workers as u64 * 1_000_000_000 / (self.heavy as u64 * ECHO_NS * self.slowdown)).max(200)
    }

    /// How long after the trouble all must be normal.
    pub fn recovery(&self) -> Micros {
        match self.disturbance {
            None | Some(Disturbance::Quota) => 2 * SECOND,
            Some(Disturbance::Pause | Disturbance::AllMove | Disturbance::IdleMove) => 5 * SECOND,
        }
    }
}
