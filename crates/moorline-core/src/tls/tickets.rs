//! Session tickets that any gateway with the keyring can open, and that none has to remember.
//!
//! A ticket is a header (config ID, hour of issue, random salt) and the sealed session. Its key is
//! derived from the fleet's secret and that header, so no two tickets share a key, and neither a
//! nonce nor a "current key" has to be agreed between threads or gateways.

use crate::keys::kdf::{Hash, Kdf};
use crate::keys::{Keyring, PacketKey, Stage, Suite};
use crate::wire::TAG_LEN;
use rustls::crypto::SecureRandom;
use rustls::server::ProducesTickets;
use rustls::server::danger::ClientCertVerifier;
use rustls::time_provider::TimeProvider;
use std::fmt;
use std::sync::Arc;
use zeroize::Zeroizing;

const PERIOD_SECONDS: u32 = 3600;
const LIFETIME_PERIODS: u32 = 24;
/// How far ahead of ours the issuer's clock may be.
const SKEW_PERIODS: u32 = 2;
const SALT_LEN: usize = 16;
const HEADER_LEN: usize = 1 + size_of::<u32>() + SALT_LEN;
/// A session holds its client's chain. A ClientHello with a longer one would pass the initial window, and so be answered
/// a round trip later than a full handshake's.
const SESSION_LEN_MAX: usize = 8 << 10;
/// The longest that a gateway issues.
pub(super) const TICKET_LEN_MAX: usize = HEADER_LEN + SESSION_LEN_MAX + TAG_LEN;
/// The most that a client gets for one handshake, if it asks. So many fit in a packet.
pub(crate) const TICKETS_MAX: u8 = 4;
const SUITE: Suite = Suite::Aes256;

pub(super) struct Tickets {
    /// By config ID, with the minting one first.
    secrets: Vec<(u8, Kdf)>,
    clock: Arc<dyn TimeProvider>,
    random: &'static dyn SecureRandom,
    pub asking: Option<Asking>,
}

/// A verifier, which may begin or cease to ask for certificates at any time.
#[derive(Clone)]
pub(super) struct Asking {
    pub verifier: Arc<dyn ClientCertVerifier>,
    /// As the client policy has it.
    pub asked_at_first: bool,
    /// Whether clients resume while it asks.
    pub allows_tickets: bool,
}

impl Tickets {
    /// Tickets open only among servers with the same `client_policy`. Elsewhere a client is asked for its
    /// certificate afresh, where resuming with none, or with one for other roots, would fail.
    pub(super) fn new(
        keyring: &Keyring,
        client_policy: &[u8],
        clock: Arc<dyn TimeProvider>,
        random: &'static dyn SecureRandom,
    ) -> Self {
        let in_stage = |stage: Stage| keyring.secrets().iter().filter(move |secret| secret.stage == stage);
        let secrets = in_stage(Stage::Minting).chain(in_stage(Stage::Accepted)).map(|secret| {
            let fleet = Kdf::new(Hash::Sha256, &secret.bytes);
            (secret.config_id, child(&fleet, [b"moorline session tickets", client_policy]))
        });
        Self { secrets: secrets.collect(), clock, random, asking: None }
    }

    /// What else a ticket's key is bound to just now, or None if there are no tickets.
    fn variant(&self) -> Option<&'static [u8]> {
        let Some(Asking { verifier, asked_at_first, allows_tickets }) = &self.asking else { return Some(b"") };
        let asks = verifier.offer_client_auth();
        (*allows_tickets || !asks).then_some(if asks == *asked_at_first { b"" } else { b"switched" })
    }

    fn period(&self) -> Option<u32> {
        (self.clock.current_time()?.as_secs() / u64::from(PERIOD_SECONDS)).try_into().ok()
    }
}

fn child<const N: usize>(parent: &Kdf, name: [&[u8]; N]) -> Kdf {
    let mut secret = Zeroizing::new([0; Hash::Sha256.len()]);
    parent.sign(name, &mut *secret);
    Kdf::new(Hash::Sha256, &*secret)
}

fn ticket_key(secret: &Kdf, header: &[u8], variant: &[u8]) -> PacketKey {
    PacketKey::derive(SUITE, &child(secret, [header, variant]))
}

impl ProducesTickets for Tickets {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        LIFETIME_PERIODS * PERIOD_SECONDS
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        let (config_id, secret) = self.secrets.first().filter(|_| session.len() <= SESSION_LEN_MAX)?;
        let mut salt = [0; SALT_LEN];
        self.random.fill(&mut salt).ok()?;
        let mut ticket = [&[*config_id][..], &self.period()?.to_be_bytes(), &salt, session, &[0; TAG_LEN]].concat();
        let (header, body) = ticket.split_at_mut(HEADER_LEN);
        ticket_key(secret, header, self.variant()?).expand(SUITE).seal(0, header, body);
        Some(ticket)
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        let (header, body) = ticket.split_first_chunk::<HEADER_LEN>()?;
        let (_, secret) = self.secrets.iter().find(|(config_id, _)| *config_id == header[0])?;
        let (issued, now) = (u32::from_be_bytes(*header[1..].first_chunk()?), self.period()?);
        if issued.saturating_sub(now) > SKEW_PERIODS || now.saturating_sub(issued) > LIFETIME_PERIODS {
            return None;
        }
        let mut session = body.to_vec();
        ticket_key(secret, header, self.variant()?).expand(SUITE).open(0, header, &mut session).then(|| {
            session.truncate(body.len() - TAG_LEN);
            session
        })
    }
}

/// For a handshake whose ticket has been turned down.
#[derive(Debug)]
pub(super) struct IssuingOnly(pub Arc<dyn ProducesTickets>);

impl ProducesTickets for IssuingOnly {
    fn enabled(&self) -> bool {
        self.0.enabled()
    }

    fn lifetime(&self) -> u32 {
        self.0.lifetime()
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        self.0.encrypt(session)
    }

    fn decrypt(&self, _: &[u8]) -> Option<Vec<u8>> {
        None
    }
}

impl fmt::Debug for Tickets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Tickets").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustls::pki_types::UnixTime;
    use std::time::Duration;

    #[derive(Debug)]
    struct Hour(u64);

    impl TimeProvider for Hour {
        fn current_time(&self) -> Option<UnixTime> {
            Some(UnixTime::since_unix_epoch(Duration::from_secs(self.0 * 3600)))
        }
    }

    fn at(hour: u64) -> Tickets {
        let random = crate::tls::crypto_provider().secure_random;
        Tickets::new(&Keyring::single([7; 32]), crate::tls::server::OPEN_POLICY, Arc::new(Hour(hour)), random)
    }

    #[test]
    fn a_ticket_lasts_a_day_and_tolerates_slow_clocks() {
        let ticket = at(1000).encrypt(b"session").unwrap();
        let good_hours: Vec<u64> = (900..1100).filter(|hour| at(*hour).decrypt(&ticket).is_some()).collect();
        assert_eq!(good_hours, Vec::from_iter(998..=1024));
        assert_eq!(at(1000).decrypt(&ticket).unwrap(), b"session");
    }

    #[test]
    fn a_ticket_of_the_last_release_opens() {
        let ticket = "00000003e8c470aad322bdba1739234621fa1269baaaed3a2d844f0b8b5fd2e762cc8873db734222f32334d2";
        assert_eq!(at(1000).decrypt(&hex::decode(ticket).unwrap()).unwrap(), b"session");
    }

    #[test]
    fn tickets_differ_and_cannot_be_altered() {
        let tickets = at(1000);
        let ticket = tickets.encrypt(b"session").unwrap();
        assert_ne!(ticket[HEADER_LEN..], tickets.encrypt(b"session").unwrap()[HEADER_LEN..]);
        for index in 0..ticket.len() {
            let mut altered = ticket.clone();
            altered[index] ^= 1;
            assert_eq!((tickets.decrypt(&altered), tickets.decrypt(&ticket[..index])), (None, None));
        }
    }
}
