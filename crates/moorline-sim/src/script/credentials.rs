//! The world's certificate, with a client whose first flight is simple to follow.

use crate::world;
use moorline_core::tls::{ClientTls, ClientTlsBuilder, ServerTls, ServerTlsBuilder};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

pub const NAME: &str = world::Credentials::NAME;

pub struct Credentials {
    pub chain: Vec<CertificateDer<'static>>,
    pub key: PrivateKeyDer<'static>,
}

impl Credentials {
    /// Each of the `extra_names` makes the certificate about 30 bytes longer.
    pub fn new(extra_names: usize) -> Self {
        let world::Credentials { chain, key } = world::Credentials::generate(extra_names);
        Self { chain, key }
    }

    pub fn server(&self) -> ServerTlsBuilder {
        ServerTls::builder(self.chain.clone(), self.key.clone_key())
    }

    /// Its ClientHello fits one datagram, and it never resumes.
    pub fn client(&self) -> ClientTlsBuilder {
        ClientTls::pinned(self.chain[0].clone()).post_quantum(false).resumption(false)
    }
}
