//! The session store of a client with its own verifier, which is asked about a ticket's chain before that is offered.
//!
//! The verifier may have learnt of a revocation since. Asked after resuming, it could only fail a handshake with a
//! server that may well have a good certificate by now.

use rustls::NamedGroup;
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{ClientSessionMemoryCache, ClientSessionStore, Tls12ClientSessionValue, Tls13ClientSessionValue};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

/// As in rustls's own store.
const TICKETS_MAX: usize = 256;
const TICKETS_PER_SERVER_MAX: usize = 8;

type Chain = Arc<[CertificateDer<'static>]>;

#[derive(Debug)]
struct Ticket {
    name: ServerName<'static>,
    chain: Chain,
    value: Tls13ClientSessionValue,
}

/// What all of a client's sessions share.
#[derive(Debug)]
pub(super) struct VettedTickets {
    verifier: Arc<dyn ServerCertVerifier>,
    /// Oldest first.
    tickets: Mutex<VecDeque<Ticket>>,
    key_exchange_hints: ClientSessionMemoryCache,
}

impl VettedTickets {
    pub fn new(verifier: Arc<dyn ServerCertVerifier>) -> Arc<Self> {
        let key_exchange_hints = ClientSessionMemoryCache::new(TICKETS_MAX);
        Arc::new(Self { verifier, tickets: Mutex::default(), key_exchange_hints })
    }

    pub fn for_session(self: &Arc<Self>) -> Arc<SessionStore> {
        Arc::new(SessionStore { shared: self.clone(), chain: OnceLock::new() })
    }

    fn tickets(&self) -> MutexGuard<'_, VecDeque<Ticket>> {
        self.tickets.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn take_newest(&self, name: &ServerName<'_>) -> Option<Ticket> {
        let mut tickets = self.tickets();
        let newest = tickets.iter().rposition(|ticket| ticket.name == *name)?;
        tickets.remove(newest)
    }
}

/// One session's way to them, since rustls does not show which chain a ticket stands for.
#[derive(Debug)]
pub(super) struct SessionStore {
    shared: Arc<VettedTickets>,
    /// The server's, once the handshake is complete.
    pub chain: OnceLock<Chain>,
}

impl ClientSessionStore for SessionStore {
    fn insert_tls13_ticket(&self, name: ServerName<'static>, value: Tls13ClientSessionValue) {
        let (Some(chain), mut tickets) = (self.chain.get().cloned(), self.shared.tickets()) else { return };
        let is_same_server = |ticket: &Ticket| ticket.name == name;
        if tickets.iter().filter(|ticket| is_same_server(ticket)).count() == TICKETS_PER_SERVER_MAX {
            let oldest = tickets.iter().position(is_same_server).unwrap_or(0);
            tickets.remove(oldest);
        } else if tickets.len() == TICKETS_MAX {
            tickets.pop_front();
        }
        tickets.push_back(Ticket { name, chain, value });
    }

    fn take_tls13_ticket(&self, name: &ServerName<'static>) -> Option<Tls13ClientSessionValue> {
        let Ticket { chain, value, .. } = self.shared.take_newest(name)?;
        let (leaf, issuers) = chain.split_first()?;
        self.shared.verifier.verify_server_cert(leaf, issuers, name, &[], UnixTime::now()).ok().map(|_| value)
    }

    fn set_kx_hint(&self, name: ServerName<'static>, group: NamedGroup) {
        self.shared.key_exchange_hints.set_kx_hint(name, group);
    }

    fn kx_hint(&self, name: &ServerName<'_>) -> Option<NamedGroup> {
        self.shared.key_exchange_hints.kx_hint(name)
    }

    fn set_tls12_session(&self, _: ServerName<'static>, _: Tls12ClientSessionValue) {}

    fn tls12_session(&self, _: &ServerName<'_>) -> Option<Tls12ClientSessionValue> {
        None
    }

    fn remove_tls12_session(&self, _: &ServerName<'static>) {}
}
