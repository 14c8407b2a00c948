//! Certificates whose handshakes are always the same size, as ECDSA's would not be.

use moorline_core::tls::{ClientTls, ClientTlsBuilder, ServerTls, ServerTlsBuilder};
use rcgen::{CertificateParams, KeyPair, PKCS_ED25519, SerialNumber};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

pub const NAME: &str = "gateway.test";

pub struct Credentials {
    pub chain: Vec<CertificateDer<'static>>,
    pub key: PrivateKeyDer<'static>,
}

impl Credentials {
    /// Each of the `extra_names` makes the certificate about 30 bytes longer.
    pub fn new(extra_names: usize) -> Self {
        let extra = (0..extra_names).map(|index| format!("padding-{index:06}.{NAME}"));
        let mut parameters = CertificateParams::new(extra.chain([NAME.into()]).collect::<Vec<_>>()).unwrap();
        parameters.serial_number = Some(SerialNumber::from(1));
        let key = KeyPair::generate_for(&PKCS_ED25519).unwrap();
        let chain = vec![parameters.self_signed(&key).unwrap().der().clone()];
        Self { chain, key: PrivateKeyDer::Pkcs8(key.serialize_der().into()) }
    }

    pub fn server(&self) -> ServerTlsBuilder {
        ServerTls::builder(self.chain.clone(), self.key.clone_key())
    }

    /// Its ClientHello fits one datagram, and it never resumes.
    pub fn client(&self) -> ClientTlsBuilder {
        ClientTls::pinned(self.chain[0].clone()).post_quantum(false).resumption(false)
    }
}
