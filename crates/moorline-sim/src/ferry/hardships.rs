//! What defeats a route that is judged by fixed times. Each is played on talking phones and an otherwise clean path.

use super::link::ONE_WAY;
use super::networks::Condition;
use super::{Run, TICK};
use crate::check::Verdict;
use crate::choice::pick;
use crate::world::{MS, SECOND};
use moorline_core::Micros;
use rand::Rng;
use std::fmt::Write;

const HARDSHIPS: usize = 2;
/// P5's bound, and the longest wait for a gateway's next tick.
const RECOVERY: Micros = 2 * SECOND + 6 * ONE_WAY + 200 * MS;

#[derive(Clone, Copy, Debug)]
enum Hardship {
    ShortTunnels,
    DeafTunnels,
    /// TCP backs off through it.
    LongOutage,
    Suspend,
    Filter(Condition),
    /// Round trips of up to 800 ms, while the best route comes back.
    SlowPath,
}

impl Run {
    pub(super) fn play_hardships(&mut self) -> Verdict {
        use {Condition::*, Hardship::*};
        let all = [ShortTunnels, DeafTunnels, LongOutage, Suspend, Filter(Narrow), Filter(OnlyHandshakes), SlowPath];
        self.journal.open().is_quiet = false;
        self.journal.open().targets.clear();
        let weather = self.replace_weather((0.0, 10_000));
        for _ in 0..HARDSHIPS {
            self.run_for(2 * SECOND)?;
            let hardship = pick(&mut self.rng, &all);
            _ = writeln!(self.trace, "{:?} {hardship:?}", self.site.world.now());
            self.impose(hardship)?;
            self.expect_service(6 * SECOND)?;
        }
        self.end_tunnels_at_rest()?;
        self.replace_weather(weather);
        Ok(())
    }

    /// A phone that has had ticks asks why they have stopped, and so shows its new tunnel. One at rest has no such cause.
    fn end_tunnels_at_rest(&mut self) -> Verdict {
        _ = writeln!(self.trace, "{:?} all fall silent, and then the ferries stop", self.site.world.now());
        self.journal.open().is_quiet = true;
        self.journal.open().is_hushed = true;
        self.run_for(4 * SECOND)?;
        self.gateways.iter().for_each(|&host| self.links.lock().stop_ferry(host));
        self.journal.open().is_hushed = false;
        self.expect_ticks(RECOVERY)
    }

    fn replace_weather(&mut self, (loss, bytes_per_ms): (f64, u64)) -> (f64, u64) {
        let mut links = self.links.lock();
        (std::mem::replace(&mut links.loss, loss), std::mem::replace(&mut links.bytes_per_ms, bytes_per_ms))
    }

    fn impose(&mut self, hardship: Hardship) -> Verdict {
        let span = self.rng.random_range(SECOND..15 * SECOND);
        match hardship {
            Hardship::ShortTunnels => {
                self.links.lock().is_short_lived = true;
                self.run_for(span / 2)?;
                self.links.lock().is_short_lived = false;
                self.expect_ticks(RECOVERY)
            }
            Hardship::DeafTunnels => {
                self.links.lock().deafen();
                self.run_for(200 * MS)
            }
            Hardship::LongOutage => {
                self.links.lock().backs_off = true;
                self.set_networks(&[Condition::Dead], false);
                self.run_for(span)?;
                self.links.lock().backs_off = false;
                self.set_networks(&Condition::USABLE, true);
                self.run_for(ONE_WAY + TICK)?;
                self.expect_ticks(RECOVERY - ONE_WAY - TICK)
            }
            Hardship::Suspend => {
                self.phones.iter().for_each(|(phone, ..)| self.site.world[*phone].paused = true);
                self.run_for(span)?;
                self.phones.iter().for_each(|(phone, ..)| self.site.world[*phone].paused = false);
                self.run_for(200 * MS)
            }
            Hardship::Filter(condition) => {
                self.set_networks(&[condition], false);
                self.run_for(span / 2)?;
                self.expect_service(6 * SECOND)?;
                self.set_networks(&[Condition::Good], false);
                Ok(())
            }
            Hardship::SlowPath => {
                self.set_networks(&[Condition::BlocksUdp], false);
                self.run_for(2 * SECOND)?;
                self.links.lock().one_way = self.rng.random_range(100 * MS..=400 * MS);
                self.set_networks(&[Condition::Good], false);
                self.expect_best_routes()?;
                self.links.lock().one_way = ONE_WAY;
                self.run_for(5 * SECOND)
            }
        }
    }

    fn expect_ticks(&mut self, limit: Micros) -> Verdict {
        let now = self.site.world.now();
        self.expect(limit, "P5 stall", |_, phone| phone.ticked_at > now)
    }
}
