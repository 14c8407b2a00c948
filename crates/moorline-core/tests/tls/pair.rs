//! Two sessions that hand each other their bytes in memory.

use moorline_core::keys::{LevelKeys, OneRttKeys};
use moorline_core::tls::{ClientTls, ClientTlsBuilder, Output, PeerInfo, ServerTls, ServerTlsBuilder, Session};
use moorline_core::wire::Level;
use moorline_core::{Instant, TransportError};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

pub const NAME: &str = "gateway.example.com";

pub struct Identity {
    pub certificate: rcgen::Certificate,
    pub pair: rcgen::KeyPair,
}

impl Identity {
    pub fn new(name: &str) -> Self {
        Self::with_algorithm(name, &rcgen::PKCS_ECDSA_P256_SHA256)
    }

    pub fn with_algorithm(name: &str, algorithm: &'static rcgen::SignatureAlgorithm) -> Self {
        let pair = rcgen::KeyPair::generate_for(algorithm).unwrap();
        Self { certificate: rcgen::CertificateParams::new([name.into()]).unwrap().self_signed(&pair).unwrap(), pair }
    }

    pub fn chain(&self) -> Vec<CertificateDer<'static>> {
        vec![self.certificate.der().clone()]
    }

    pub fn key(&self) -> PrivateKeyDer<'static> {
        PrivateKeyDer::Pkcs8(self.pair.serialize_der().into())
    }

    pub fn server(&self) -> ServerTlsBuilder {
        ServerTls::builder(self.chain(), self.key())
    }

    pub fn client(&self) -> ClientTlsBuilder {
        ClientTls::trusting(self.chain())
    }
}

pub struct End {
    pub session: Session,
    pub unsent: Vec<(Level, Vec<u8>)>,
    pub handshake_keys: Option<LevelKeys>,
    pub keys: Option<Box<OneRttKeys>>,
    pub parameters: Option<Vec<u8>>,
    pub peer: Option<PeerInfo>,
}

impl End {
    pub fn new(session: Session) -> Self {
        Self { session, unsent: Vec::new(), handshake_keys: None, keys: None, parameters: None, peer: None }
    }

    pub fn feed(&mut self, level: Level, bytes: &[u8]) -> Result<(), TransportError> {
        let mut outputs = Vec::new();
        self.session.advance(level, bytes, &mut outputs)?;
        for output in outputs {
            match output {
                Output::Crypto(level, bytes) => {
                    assert!([true, self.handshake_keys.is_some(), self.keys.is_some()][level as usize]);
                    self.unsent.push((level, bytes));
                }
                Output::HandshakeKeys(keys) => assert!(self.handshake_keys.replace(keys).is_none()),
                Output::PeerParameters(bytes) => assert!(self.parameters.replace(bytes).is_none()),
                Output::OneRttKeys(keys) => assert!(self.keys.replace(keys).is_none() && self.parameters.is_some()),
                Output::Complete(peer) => assert!(self.peer.replace(peer).is_none() && self.keys.is_some()),
            }
        }
        Ok(())
    }

    pub fn send_to(&mut self, peer: &mut Self, piece_len: usize) -> Result<(), TransportError> {
        let mut unsent = self.unsent.drain(..);
        unsent.try_for_each(|(level, bytes)| bytes.chunks(piece_len).try_for_each(|piece| peer.feed(level, piece)))
    }
}

pub struct Pair {
    pub client: End,
    pub server: End,
}

impl Pair {
    pub fn start(client: &ClientTls, server: &ServerTls, name: &str, server_parameters: &[u8]) -> Self {
        let mut client = End::new(Session::client(client, name, b"the client's".to_vec()).unwrap());
        client.feed(Level::Initial, &[]).unwrap();
        Self { client, server: End::new(Session::server(server, server_parameters.to_vec()).unwrap()) }
    }

    /// Runs the handshake to its end, and checks that the two ends' keys fit.
    pub fn finish(mut self, piece_len: usize) -> Result<Self, TransportError> {
        while !self.client.unsent.is_empty() {
            self.client.send_to(&mut self.server, piece_len)?;
            self.server.send_to(&mut self.client, piece_len)?;
        }
        let mut packet = [0; 40];
        self.server.handshake_keys.as_ref().unwrap().seal(0, &mut packet, 1);
        assert!(self.client.handshake_keys.as_ref().unwrap().open(&mut packet, 1, 0).is_some());
        self.client.keys.as_mut().unwrap().seal(0, &mut packet, 1);
        assert!(self.server.keys.as_mut().unwrap().open(&mut packet, 1, 0, Instant(0), 1)?.is_some());
        Ok(self)
    }

    pub fn server_info(&self) -> &PeerInfo {
        self.client.peer.as_ref().unwrap()
    }

    pub fn client_info(&self) -> &PeerInfo {
        self.server.peer.as_ref().unwrap()
    }
}

pub fn connect(client: &ClientTls, server: &ServerTls) -> Result<Pair, TransportError> {
    Pair::start(client, server, NAME, b"the server's").finish(1200)
}
