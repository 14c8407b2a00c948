//! What a room's seed draws.

use crate::choice::pick;
use crate::world::MS;
use moorline_core::Micros;
use rand::Rng;
use rand::rngs::StdRng;

pub(super) const BUDGET: u64 = 1 << 30;
/// The phones' widest stream window.
pub(super) const WINDOW_MAX: u32 = 128 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// It reads all that comes, and says a line now and then.
    Quiet,
    /// It reads all that comes, and sends its share of the room's rate.
    Loud,
    /// It stops reading for good.
    Deaf,
    /// It stops reading for two seconds, and sends meanwhile.
    Uploader,
    /// It stops reading, leaves, and reads again two seconds later.
    Leaver,
    /// It says a last line, and closes as soon as that is confirmed.
    Parting,
    /// The gateway closes its connection.
    Dismissed,
}

#[derive(Debug)]
pub(super) struct Scene {
    pub members: usize,
    pub one_way: Micros,
    pub loss: f64,
    pub shuffle_per_s: u32,
    pub bound: u32,
    /// The part of the memory budget that something else holds.
    pub percent_held: u64,
    /// What the loud members offer together, in their spells.
    pub bytes_per_s: u64,
    /// How many times slower than a real one the gateway is, or 0 if its work takes no time.
    pub slowdown: u64,
    /// The length of the gateway's pauses.
    pub pause: Micros,
}

impl Scene {
    pub fn draw(rng: &mut StdRng) -> Self {
        let members = pick(rng, &[3, 4, 6, 12, 30, 70, 90]);
        let is_busy = rng.random_ratio(1, 4);
        Self {
            members,
            one_way: pick(rng, &[MS, 10 * MS, 30 * MS]),
            loss: pick(rng, &[0.0, 0.0, 0.005]),
            shuffle_per_s: pick(rng, &[0, 3, 50]),
            bound: pick(rng, &[64 << 10, 256 << 10]),
            percent_held: if is_busy { 55 } else { pick(rng, &[0, 0, 55, 65, 80]) },
            bytes_per_s: if is_busy { 1_000_000 } else { pick(rng, &[5_000, 100_000, 250_000]) },
            // Two such workers give each member about 150 KB a second.
            slowdown: if is_busy { 2_000 / members as u64 } else { 0 },
            pause: pick(rng, &[0, 0, 100 * MS, 2_000 * MS]),
        }
    }

    pub fn role(&self, number: usize, rng: &mut StdRng) -> Role {
        use Role::*;
        match number {
            0 => Loud,
            1 | 2 if self.slowdown > 0 && self.members > 4 => Loud,
            _ if rng.random_ratio(5, self.members.max(5) as u32) => {
                pick(rng, &[Loud, Loud, Deaf, Uploader, Leaver, Parting, Dismissed, Quiet])
            }
            _ => Quiet,
        }
    }

    /// How far behind a member that has stopped may be, as the manual's `bounds.md` has it.
    pub fn bound_if_stopped(&self) -> u64 {
        match self.percent_held {
            75.. => 1 << 10,
            63.. => 16 << 10,
            _ => self.bound.into(),
        }
    }

    pub fn log_max(&self) -> u64 {
        match self.percent_held {
            75.. => 32 << 10,
            50.. => 2 * u64::from(self.bound) + (32 << 10),
            _ => 16 << 20,
        }
    }
}
