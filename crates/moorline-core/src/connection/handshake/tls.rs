//! Where a handshake's TLS session is: with its connection, or at the pool because a hook may be slow.

use crate::TransportError;
use crate::keys::OneRttKeys;
use crate::snapshot::{Loading, Saved, Saving, schema};
use crate::tls::{Output, ServerTls, Session, TlsJob, TlsStep};

#[derive(Default)]
enum SessionAt {
    Here(Session),
    /// With what [`Tls::take_keys_ahead`] would have had from the session.
    AtPool(Option<Box<OneRttKeys>>),
    /// It has not begun, is being called, or is over.
    #[default]
    Nowhere,
}

#[derive(Default)]
pub(in crate::connection) struct Tls {
    place: SessionAt,
    has_been_at_pool: bool,
}

impl Tls {
    pub fn take_session(&mut self) -> Option<Session> {
        match std::mem::take(&mut self.place) {
            SessionAt::Here(session) => Some(session),
            elsewhere => {
                self.place = elsewhere;
                None
            }
        }
    }

    /// Returns whether this is the session's first time there.
    pub fn leave_for_pool(&mut self, job: &mut TlsJob) -> bool {
        debug_assert!(matches!(self.place, SessionAt::Nowhere), "the job has the session");
        self.place = SessionAt::AtPool(job.session.take_keys_ahead());
        !std::mem::replace(&mut self.has_been_at_pool, true)
    }

    /// Takes the session back, and returns what it gave.
    pub fn on_step(&mut self, step: TlsStep) -> Vec<Output> {
        self.place = SessionAt::Here(step.session);
        step.outputs
    }

    /// The 1-RTT keys of a server that has sent its Finished, and waits for the client's.
    pub fn take_keys_ahead(&mut self) -> Option<Box<OneRttKeys>> {
        match &mut self.place {
            SessionAt::Here(session) => session.take_keys_ahead(),
            SessionAt::AtPool(keys) => keys.take(),
            SessionAt::Nowhere => None,
        }
    }

    pub fn is_negotiating(&self) -> bool {
        matches!(&self.place, SessionAt::Here(session) if session.is_negotiating())
    }

    pub fn is_at_pool(&self) -> bool {
        matches!(self.place, SessionAt::AtPool(_))
    }

    pub fn is_verifying_at_pool(&self) -> bool {
        matches!(self.place, SessionAt::AtPool(Some(_)))
    }

    pub fn awaited_peer(&self) -> Option<&crate::tls::PeerInfo> {
        if let SessionAt::Here(session) = &self.place { session.awaited_peer() } else { None }
    }

    pub fn is_portable(&self) -> bool {
        match &self.place {
            SessionAt::Here(session) => session.is_portable(),
            SessionAt::AtPool(_) => false,
            SessionAt::Nowhere => true,
        }
    }

    pub fn resume(&mut self, tls: &ServerTls) -> Result<(), TransportError> {
        if let SessionAt::Here(session) = &mut self.place { session.resume(tls) } else { Ok(()) }
    }
}

impl<'a> Saved<'a, Option<schema::Tls<'a>>> for Tls {
    fn save(&'a self, cx: &mut Saving<'_>) -> Option<schema::Tls<'a>> {
        let Self { place, has_been_at_pool: _ } = self;
        if let SessionAt::Here(session) = place { Some(session.save(cx)) } else { None }
    }

    fn load(form: Option<schema::Tls<'a>>, cx: &Loading<'_>) -> Option<Self> {
        let session: Option<Session> = Saved::load(form, cx)?;
        Some(Self { place: session.map_or(SessionAt::Nowhere, SessionAt::Here), has_been_at_pool: false })
    }
}
