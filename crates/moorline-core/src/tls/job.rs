//! One call of a TLS session, as a value that can go to another thread.

use super::{Output, Session};
use crate::wire::Level;
use crate::{Code, TransportError};
use std::panic::{AssertUnwindSafe, catch_unwind};

/// One call of the session.
pub(crate) struct TlsJob {
    pub session: Session,
    level: Level,
    bytes: Vec<u8>,
}

/// What that call gave.
pub(crate) struct TlsStep {
    pub session: Session,
    pub outputs: Vec<Output>,
}

impl TlsJob {
    pub fn new(session: Session, level: Level, bytes: Vec<u8>) -> Self {
        Self { session, level, bytes }
    }

    /// Its tickets are of use even if its connection has ended.
    pub fn stores_tickets(&self) -> bool {
        self.level == Level::OneRtt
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
