//! A certificate whose handshakes are always the same size.

use moorline_core::tls::{ClientTls, ClientTlsBuilder, ServerTls, ServerTlsBuilder};
use rcgen::{CertificateParams, KeyPair, PKCS_ED25519, SerialNumber};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// A self-signed Ed25519 certificate for [`Credentials::NAME`] and the names under it.
///
/// ECDSA signatures vary in length, which would move packet boundaries from one run of a seed to the next.
#[derive(Debug)]
pub struct Credentials {
    /// The certificate, alone.
    pub chain: Vec<CertificateDer<'static>>,
    /// Its key.
    pub key: PrivateKeyDer<'static>,
}

impl Credentials {
    /// The name to dial.
    pub const NAME: &str = "gateway.test";

    /// A new certificate. Each of the `extra_names` makes it about 30 bytes longer.
    pub fn generate(extra_names: usize) -> Self {
        let extra = (0..extra_names).map(|index| format!("padding-{index:06}.{}", Self::NAME));
        let names: Vec<_> = [Self::NAME.to_owned(), format!("*.{}", Self::NAME)].into_iter().chain(extra).collect();
        let mut parameters = CertificateParams::new(names).expect("the names are valid");
        parameters.serial_number = Some(SerialNumber::from(1));
        let key = KeyPair::generate_for(&PKCS_ED25519).expect("Ed25519 is supported");
        let chain = vec![parameters.self_signed(&key).expect("the parameters are valid").der().clone()];
        Self { chain, key: PrivateKeyDer::Pkcs8(key.serialize_der().into()) }
    }

    /// Settings for a server that presents it.
    pub fn server(&self) -> ServerTlsBuilder {
        ServerTls::builder(self.chain.clone(), self.key.clone_key())
    }

    /// Settings for a client that trusts it alone.
    pub fn client(&self) -> ClientTlsBuilder {
        ClientTls::pinned(self.chain[0].clone())
    }
}
