//! When packets under a secret that the keyring lacks are worth a warning.
//!
//! Such an ID cannot be checked, and about one random packet in 40 names such a secret by chance. Clients that really
//! use one outnumber that share by far.

use crate::{Instant, Micros, SECOND};

/// Random packets reach this lead less than once in 10^12.
const LEAD_TO_WARN: u8 = 8;
/// Anybody can send what draws the warning.
const WARNING_INTERVAL: Micros = 60 * SECOND;

#[derive(Default)]
pub(super) struct UnknownSecrets {
    /// By how many the IDs of our form have lately outnumbered the other IDs that we could not read.
    lead: u8,
    next_warning: Instant,
}

impl UnknownSecrets {
    /// Notes an ID that could not be read, and returns whether to warn now.
    pub fn note(&mut self, now: Instant, has_our_form: bool) -> bool {
        self.lead = if has_our_form { LEAD_TO_WARN.min(self.lead + 1) } else { self.lead.saturating_sub(1) };
        let warns = self.lead == LEAD_TO_WARN && now >= self.next_warning;
        if warns {
            *self = Self { lead: 0, next_warning: now + WARNING_INTERVAL };
        }
        warns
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
        let mut warnings_in_100_s = |start: Micros, clients_share: f64| {
            let warns = |ms: &Micros| {
                let is_client = rng.random_bool(clients_share);
                let has_our_form = is_client || config_id_of(&rng.random::<[u8; LOCAL_ID_LEN]>()).is_some();
                secrets.note(Instant(start + ms * 1000), has_our_form)
            };
            (0..100_000).filter(warns).count()
        };
        assert_eq!(warnings_in_100_s(0, 0.0), 0);
        assert_eq!(warnings_in_100_s(100 * SECOND, 0.4), 2);
    }
}
