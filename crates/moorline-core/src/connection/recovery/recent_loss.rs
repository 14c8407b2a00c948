//! The share of recent packets that were lost, for [`Stats`](crate::Stats). No decision rests on it.

/// Both counts are halved whenever 256 packets have been counted.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RecentLoss {
    counted: u8,
    lost: u8,
}

impl RecentLoss {
    #[inline(always)]
    pub fn on_arrived(&mut self, packets: usize) {
        match u8::try_from(usize::from(self.counted) + packets) {
            Ok(counted) => self.counted = counted,
            Err(_) => self.add(packets, 0),
        }
    }

    pub fn on_lost(&mut self, packets: usize) {
        self.add(packets, packets);
    }

    #[cold]
    fn add(&mut self, counted: usize, lost: usize) {
        let (counted, lost) = (usize::from(self.counted) + counted, usize::from(self.lost) + lost);
        let halvings = usize::BITS - (counted >> u8::BITS).leading_zeros();
        *self = Self { counted: (counted >> halvings) as u8, lost: (lost >> halvings) as u8 };
    }

    #[inline]
    pub fn percent(self) -> u8 {
        let (counted, lost) = (u32::from(self.counted), u32::from(self.lost));
        if lost == 0 { 0 } else { ((100 * lost + counted / 2) / counted) as u8 }
    }
}

/// The same for the peer's packets, by the gaps in their numbers. What is kept for ACKs would not do, since that leaves
/// out the packets whose ACK is withheld.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct IncomingLoss {
    pub recent: RecentLoss,
    /// The low bits of the number after the largest.
    next: u16,
}

impl IncomingLoss {
    /// A number that seems to be further behind than this has gone round.
    const LATENESS_MAX: u16 = 4096;

    /// No number comes twice.
    #[inline(always)]
    pub fn on_packet(&mut self, number: u64) {
        let missing = (number as u16).wrapping_sub(self.next);
        if missing == 0 || self.is_newest_despite(missing) {
            self.next = (number + 1) as u16;
            self.recent.on_arrived(1);
        }
    }

    #[cold]
    fn is_newest_despite(&mut self, missing: u16) -> bool {
        match self.recent.counted {
            // A peer may begin at any number.
            0 => {}
            _ if missing.wrapping_neg() <= Self::LATENESS_MAX => {
                self.recent.lost = self.recent.lost.saturating_sub(1);
                return false;
            }
            _ => self.recent.on_lost(missing.into()),
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn percent_after(numbers: impl Iterator<Item = u64>) -> u8 {
        let mut loss = IncomingLoss::default();
        numbers.for_each(|number| loss.on_packet(number));
        loss.recent.percent()
    }

    #[test]
    fn neither_a_high_first_number_nor_reordering_nor_an_old_outage_is_loss() {
        assert_eq!(percent_after(65_000..66_000), 0);
        assert_eq!(percent_after((0..1000).map(|number| number ^ 1)), 0);
        assert_eq!(percent_after((0..10).chain(50_000..52_000)), 0);
        assert!(percent_after((0..10).chain([50_000])) >= 98);
    }
}
