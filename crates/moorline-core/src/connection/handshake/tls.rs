//! Where a handshake's TLS session is: with its connection, or at the pool because a hook may be slow.

use crate::keys::OneRttKeys;
use crate::snapshot::{Saved, load, save_list};
use crate::tls::{Output, Session};
use crate::wire::Level;
use crate::{Code, TransportError};
use std::panic::{AssertUnwindSafe, catch_unwind};

#[derive(Default)]
enum Place {
    Here(Session),
    /// With what [`Tls::take_keys_ahead`] would have had from the session.
    AtPool(Option<Box<OneRttKeys>>),
    /// It has not begun, is being called, or is over.
    #[default]
    Nowhere,
}

#[derive(Default)]
pub(in crate::connection) struct Tls {
    place: Place,
    has_been_at_pool: bool,
}

impl Tls {
    pub fn take_session(&mut self) -> Option<Session> {
        match std::mem::take(&mut self.place) {
            Place::Here(session) => Some(session),
            elsewhere => {
                self.place = elsewhere;
                None
            }
        }
    }

    /// Returns whether this is the session's first time there.
    pub fn leave_for_pool(&mut self, job: &mut TlsJob) -> bool {
        debug_assert!(matches!(self.place, Place::Nowhere), "the job has the session");
        self.place = Place::AtPool(job.session.take_keys_ahead().map(Box::new));
        !std::mem::replace(&mut self.has_been_at_pool, true)
    }

    /// Takes the session back, and returns what it gave.
    pub fn on_step(&mut self, step: TlsStep) -> Vec<Output> {
        self.place = Place::Here(step.session);
        step.outputs
    }

    /// The 1-RTT keys of a server that has sent its Finished, and waits for the client's.
    pub fn take_keys_ahead(&mut self) -> Option<OneRttKeys> {
        match &mut self.place {
            Place::Here(session) => session.take_keys_ahead(),
            Place::AtPool(keys) => keys.take().map(|keys| *keys),
            Place::Nowhere => None,
        }
    }
}

/// One call of the session.
pub(crate) struct TlsJob {
    session: Session,
    level: Level,
    bytes: Vec<u8>,
}

/// What that call gave.
pub(crate) struct TlsStep {
    session: Session,
    outputs: Vec<Output>,
}

impl TlsJob {
    pub(in crate::connection) fn new(session: Session, level: Level, bytes: Vec<u8>) -> Self {
        Self { session, level, bytes }
    }

    pub fn may_block(&self) -> bool {
        self.session.may_block(self.level, &self.bytes)
    }

    /// A panic in a certificate hook fails this handshake alone (Rule 5).
    pub fn run(self) -> Result<TlsStep, TransportError> {
        let (Self { mut session, level, bytes }, mut outputs) = (self, Vec::new());
        let result = catch_unwind(AssertUnwindSafe(|| session.advance(level, &bytes, &mut outputs)));
        result.unwrap_or_else(|_| Err(Code::INTERNAL_ERROR.because("a TLS hook panicked")))?;
        Ok(TlsStep { session, outputs })
    }
}

impl Tls {
    pub fn is_portable(&self) -> bool {
        match &self.place {
            Place::Here(session) => session.is_portable(),
            Place::AtPool(_) => false,
            Place::Nowhere => true,
        }
    }

    pub fn resume(&mut self, tls: &crate::tls::ServerTls) -> Result<(), TransportError> {
        if let Place::Here(session) = &mut self.place { session.resume(tls) } else { Ok(()) }
    }
}

impl Saved for Tls {
    fn save(&self, out: &mut Vec<u8>) {
        let session = if let Place::Here(session) = &self.place { Some(session) } else { None };
        save_list(session.into_iter(), out);
    }

    fn load(from: &mut crate::wire::Reader<'_>) -> Option<Self> {
        Some(Self { place: load::<Vec<_>>(from)?.pop().map_or(Place::Nowhere, Place::Here), has_been_at_pool: false })
    }
}
