//! A record whose client has a certificate waits for the application's verifier, which runs on the TLS pool.
//!
//! All that follows it from that gateway waits too. So to the rest of the moves, the link has only been slower.

use crate::cluster::moves::{Message, Note};
use crate::snapshot::{self, schema};
use crate::{Instant, Micros, Partition, SECOND};
use rustls::pki_types::CertificateDer;
use std::collections::{BTreeMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

/// A check may wait this long for a thread, and the verifier then has as long again. Nobody serves the phone meanwhile.
/// After either its record is refused, and it goes on at its source.
const PATIENCE: Micros = SECOND;

#[derive(Default)]
struct Check {
    has_begun: AtomicBool,
    has_passed: OnceLock<bool>,
}

type NoteQueue = VecDeque<(Note, Option<Arc<Check>>)>;

#[derive(Default)]
pub(super) struct Vetting {
    /// By gateway, the notes that wait. No line is empty.
    lines: BTreeMap<u16, NoteQueue>,
    /// When checks must have begun, and when those that had must have ended. Each is in order.
    begin_by: VecDeque<(Instant, Weak<Check>)>,
    end_by: VecDeque<(Instant, Weak<Check>)>,
}

impl Vetting {
    pub fn deadline(&self) -> Instant {
        self.begin_by.front().into_iter().chain(self.end_by.front()).map(|it| it.0).min().unwrap_or(Instant::NEVER)
    }

    fn refuse_late(&mut self, now: Instant) {
        let is_due = |(by, check): &mut (Instant, Weak<Check>)| *by <= now || check.strong_count() == 0;
        while let Some((by, late)) = self.begin_by.pop_front_if(is_due) {
            match late.upgrade() {
                Some(check) if !check.has_begun.load(Relaxed) => _ = check.has_passed.set(false),
                _ => self.end_by.push_back((by + PATIENCE, late)),
            }
        }
        while let Some((_, late)) = self.end_by.pop_front_if(is_due) {
            late.upgrade().inspect(|check| _ = check.has_passed.set(false));
        }
    }

    /// The next note that need not wait, and whether the verifier has nothing against it.
    fn pop(&mut self) -> Option<(Note, bool)> {
        let is_over = |check: &Arc<Check>| check.has_passed.get().is_some();
        let (note, check) =
            self.lines.values_mut().find_map(|it| it.pop_front_if(|it| it.1.as_ref().is_none_or(is_over)))?;
        self.lines.retain(|_, line| !line.is_empty());
        Some((note, check.is_none_or(|check| check.has_passed.get() == Some(&true))))
    }
}

fn chain_in(note: &Note) -> Option<Vec<CertificateDer<'static>>> {
    let Note::Message(_, bytes) = note else { return None };
    let Message::Record { record, .. } = Message::decode(bytes)? else { return None };
    let peer = snapshot::decode::<schema::Connection<'_>>(record.connection)?.peer?;
    let chain = peer.certificates.iter().chain(&peer.offered_issuers).map(|it| it.to_vec().into());
    Some(chain.collect())
}

impl Partition {
    pub(super) fn vet(&mut self, note: Note) {
        let (check, lines) = (self.begin_check(&note), &mut self.moving.vetting.lines);
        match note.link().map(|link| link.gateway()).filter(|it| check.is_some() || lines.contains_key(it)) {
            Some(gateway) => lines.entry(gateway).or_default().push_back((note, check)),
            None => self.on_vetted_note(note, true),
        }
    }

    fn begin_check(&mut self, note: &Note) -> Option<Arc<Check>> {
        let passes = self.tls.as_ref()?.slow_verdict(|| chain_in(note))?;
        let (check, endpoint) = (Arc::new(Check::default()), self.endpoint.clone());
        let awaited = Arc::downgrade(&check);
        self.moving.vetting.begin_by.push_back((self.cx.now + PATIENCE, awaited.clone()));
        let is_taken = self.endpoint.run_slow_hook(move || {
            if let Some(check) = awaited.upgrade().filter(|it| it.has_passed.get().is_none()) {
                check.has_begun.store(true, Relaxed);
                _ = check.has_passed.set(catch_unwind(AssertUnwindSafe(passes)).unwrap_or(false));
                endpoint.wake_all();
            }
        });
        if !is_taken {
            _ = check.has_passed.set(false);
        }
        Some(check)
    }

    pub(super) fn continue_vetting(&mut self) {
        self.moving.vetting.refuse_late(self.cx.now);
        while let Some((note, has_passed)) = self.moving.vetting.pop() {
            self.on_vetted_note(note, has_passed);
        }
    }
}
