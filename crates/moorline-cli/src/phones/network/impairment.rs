//! The simulated network between one phone and the gateway, in one direction.

use crate::phones::clock::{MS, Micros, SECOND};
use crate::phones::rng::Rng;
use crate::phones::workload::{Network, REORDERED_BY};

/// A burst ends after this long even if few packets were sent. Otherwise a burst would swallow
/// probe after backed-off probe, and the gateway would be blamed for a path that never worked.
const LONGEST_BURST: Micros = SECOND;

#[derive(Clone, Default)]
pub struct Impairment {
    burst_until: Micros,
    /// Jitter keeps packets in order; only `reorder` lets one pass another.
    last_out: Micros,
}

impl Impairment {
    /// When each copy of a packet that enters at `now` comes out.
    pub fn carry(&mut self, network: &Network, now: Micros, rng: &mut Rng) -> [Option<Micros>; 2] {
        if self.loses(network, now, rng) {
            return [None, None];
        }
        let mut out = now;
        if network.delay_ms + network.jitter_ms > 0.0 {
            self.last_out = self.last_out.max(now + network.delay() + rng.below(network.jitter()));
            out = self.last_out;
        }
        if rng.chance(network.reorder) {
            out += REORDERED_BY.start + rng.below(REORDERED_BY.end - REORDERED_BY.start);
        }
        [Some(out), rng.chance(network.duplicate).then(|| out + rng.below(2 * MS))]
    }

    fn loses(&mut self, network: &Network, now: Micros, rng: &mut Rng) -> bool {
        if network.burst <= 1.0 {
            return rng.chance(network.loss);
        }
        if now < self.burst_until {
            if rng.chance(1.0 / network.burst) {
                self.burst_until = 0;
            }
        } else if rng.chance(network.loss / (network.burst * (1.0 - network.loss))) {
            self.burst_until = now + LONGEST_BURST;
        }
        now < self.burst_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_has_the_configured_rate_and_burst() {
        let network = Network { loss: 0.05, burst: 4.0, ..Network::default() };
        let (mut impairment, mut rng) = (Impairment::default(), Rng::new(1));
        let lost: Vec<_> = (0..400_000).map(|i| impairment.carry(&network, i * MS, &mut rng)[0].is_none()).collect();
        let packets = lost.iter().filter(|&&lost| lost).count() as f64;
        let bursts = lost.windows(2).filter(|pair| !pair[0] && pair[1]).count() as f64;
        assert!((packets / 400_000.0 - 0.05).abs() < 0.004);
        assert!((packets / bursts - 4.0).abs() < 0.3);
    }
}
