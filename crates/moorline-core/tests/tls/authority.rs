//! Certificates that sign each other.

use moorline_core::tls::{ClientTls, ServerTls, ServerTlsBuilder};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, date_time_ymd};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// A name and a key.
pub struct Subject {
    pub parameters: CertificateParams,
    pub pair: KeyPair,
}

impl Subject {
    pub fn leaf(name: &str) -> Self {
        let mut parameters = CertificateParams::new([name.into()]).unwrap();
        parameters.distinguished_name.push(DnType::CommonName, name);
        Self { parameters, pair: KeyPair::generate().unwrap() }
    }

    pub fn authority(name: &str) -> Self {
        let mut subject = Self::leaf(name);
        subject.parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        subject
    }

    pub fn signed_by(&self, issuer: &Self) -> CertificateDer<'static> {
        self.signed_for([2000, 3000], issuer)
    }

    /// Valid from one year until another.
    pub fn signed_for(&self, [from, until]: [i32; 2], issuer: &Self) -> CertificateDer<'static> {
        let mut parameters = self.parameters.clone();
        (parameters.not_before, parameters.not_after) = (date_time_ymd(from, 1, 1), date_time_ymd(until, 1, 1));
        parameters.signed_by(&self.pair, &Issuer::from_params(&issuer.parameters, &issuer.pair)).unwrap().into()
    }

    pub fn self_signed(&self) -> CertificateDer<'static> {
        self.signed_by(self)
    }

    pub fn key(&self) -> PrivateKeyDer<'static> {
        PrivateKeyDer::Pkcs8(self.pair.serialize_der().into())
    }

    pub fn serving(&self, chain: &[CertificateDer<'static>]) -> ServerTlsBuilder {
        ServerTls::builder(chain.to_vec(), self.key())
    }

    pub fn trusted(&self) -> ClientTls {
        ClientTls::trusting(vec![self.self_signed()]).build().unwrap()
    }
}
