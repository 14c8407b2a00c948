//! When packets under a secret that the keyring lacks are worth a warning.
//!
//! Such an ID cannot be checked, and about one random packet in 40 names such a secret by chance. But a client that
//! gets no answer probes under the same ID, and random packets never repeat one.

use crate::{Instant, Micros, SECOND};

const REPEATS_TO_WARN: u8 = 8;
/// Anybody can send what draws the warning.
const WARNING_INTERVAL: Micros = 60 * SECOND;
/// Among a million random packets a second, an ID is remembered for 150 ms on average.
const REMEMBERED: usize = 4096;

#[derive(Default)]
pub(super) struct UnknownSecrets {
    /// Four bytes of each recent ID, in the place that two others choose. Empty until there is one.
    recent: Vec<[u8; 4]>,
    repeats: u8,
    counts_until: Instant,
    next_warning: Instant,
}

impl UnknownSecrets {
    /// Notes an ID of our form that names such a secret, and returns whether to warn now.
    pub fn note(&mut self, now: Instant, id: &[u8]) -> bool {
        let &[.., high, low, a, b, c, d] = id else { return false };
        self.recent.resize(REMEMBERED, [0; 4]);
        let place = &mut self.recent[usize::from(u16::from_be_bytes([high, low])) % REMEMBERED];
        if std::mem::replace(place, [a, b, c, d]) != [a, b, c, d] || now < self.next_warning {
            return false;
        }
        if now >= self.counts_until {
            (self.repeats, self.counts_until) = (0, now + WARNING_INTERVAL);
        }
        self.repeats += 1;
        if self.repeats == REPEATS_TO_WARN {
            self.next_warning = now + WARNING_INTERVAL;
        }
        self.repeats == REPEATS_TO_WARN
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::config_id_of;
    use crate::wire::LOCAL_ID_LEN;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn random_packets_draw_no_warning_and_clients_among_them_draw_one_a_minute() {
        let (mut secrets, mut rng) = (UnknownSecrets::default(), StdRng::seed_from_u64(1));
        let clients: [[u8; LOCAL_ID_LEN]; 20] = rng.random();
        let mut warnings_in_100_s = |start: Micros, clients_share: f64| {
            let warns = |tick: &Micros| {
                let is_client = rng.random_bool(clients_share);
                let id = if is_client { clients[rng.random_range(0..clients.len())] } else { rng.random() };
                (is_client || config_id_of(&id).is_some()) && secrets.note(Instant(start + tick * 100), &id)
            };
            (0..1_000_000).filter(warns).count()
        };
        assert_eq!(warnings_in_100_s(0, 0.0), 0);
        assert_eq!(warnings_in_100_s(100 * SECOND, 0.4), 2);
        assert_eq!(warnings_in_100_s(300 * SECOND, 0.001), 2);
    }
}
