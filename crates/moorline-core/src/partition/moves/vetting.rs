//! A record whose client has a certificate waits for the application's verifier, which runs on the TLS pool.
//!
//! All that follows it from that gateway waits too. So to the rest of the moves, the link has only been slower.

use crate::cluster::moves::{Message, Note};
use crate::snapshot::{self, schema};
use crate::{Instant, Micros, Partition, SECOND};
use rustls::pki_types::CertificateDer;
use std::collections::{BTreeMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock};

/// Nobody serves the phone meanwhile. After this its record is refused, and it goes on at its source.
const PATIENCE: Micros = SECOND;

struct Check {
    has_passed: Arc<OnceLock<bool>>,
    until: Instant,
}

/// By gateway, the notes that wait. No line is empty.
#[derive(Default)]
pub(super) struct Vetting(BTreeMap<u16, VecDeque<(Note, Option<Check>)>>);

impl Vetting {
    pub fn deadline(&self) -> Instant {
        let checks = self.0.values().filter_map(|line| line.front()?.1.as_ref());
        checks.map(|check| check.until).min().unwrap_or(Instant::NEVER)
    }

    /// The next note that need not wait, and whether the verifier has nothing against it.
    fn pop(&mut self, now: Instant) -> Option<(Note, bool)> {
        let is_over = |check: &Check| check.has_passed.get().is_some() || check.until <= now;
        let (note, check) =
            self.0.values_mut().find_map(|it| it.pop_front_if(|it| it.1.as_ref().is_none_or(is_over)))?;
        self.0.retain(|_, line| !line.is_empty());
        Some((note, check.is_none_or(|check| check.has_passed.get() == Some(&true))))
    }
}

fn chain_in(note: &Note) -> Option<Vec<CertificateDer<'static>>> {
    let Note::Message(_, bytes) = note else { return None };
    let Message::Record { record, .. } = Message::decode(bytes)? else { return None };
    let peer = snapshot::decode::<schema::Connection<'_>>(record.connection)?.peer?;
    let chain = peer.certificates.iter().chain(&peer.offered_issuers).map(|it| it.to_vec().into());
    (!peer.certificates.is_empty()).then(|| chain.collect())
}

impl Partition {
    pub(super) fn vet(&mut self, note: Note) {
        let (check, lines) = (self.begin_check(&note), &mut self.moving.vetting.0);
        match note.link().map(|link| link.gateway()).filter(|it| check.is_some() || lines.contains_key(it)) {
            Some(gateway) => lines.entry(gateway).or_default().push_back((note, check)),
            None => self.on_vetted_note(note, true),
        }
    }

    fn begin_check(&self, note: &Note) -> Option<Check> {
        let (passes, chain) = (self.tls.as_ref()?.own_verifier()?, chain_in(note)?);
        let (has_passed, endpoint) = (Arc::new(OnceLock::new()), self.endpoint.clone());
        let awaited = Arc::downgrade(&has_passed);
        let is_taken = self.endpoint.run_slow_hook(move || {
            if let Some(has_passed) = awaited.upgrade() {
                _ = has_passed.set(catch_unwind(AssertUnwindSafe(|| passes(&chain))).unwrap_or(false));
                endpoint.wake_all();
            }
        });
        Some(Check { has_passed, until: self.cx.now + if is_taken { PATIENCE } else { 0 } })
    }

    pub(super) fn continue_vetting(&mut self) {
        while let Some((note, has_passed)) = self.moving.vetting.pop(self.cx.now) {
            self.on_vetted_note(note, has_passed);
        }
    }
}
