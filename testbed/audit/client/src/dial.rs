//! Handshakes, good and bad, and the connections that they give.

use crate::Flags;
use crate::roles::Role;
use crate::tap::{Detail, Tap};
use audit_record::{Log, json};
use quinn::crypto::rustls::QuicClientConfig;
use quinn::{
    ClientConfig, Connection, ConnectionError, Endpoint, EndpointConfig, TokioRuntime, TransportConfig,
    TransportErrorCode,
};
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const ANY_PORT: (Ipv4Addr, u16) = (Ipv4Addr::UNSPECIFIED, 0);

/// What is wrong with a handshake.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// The phone offers a protocol that the server lacks.
    Protocol,
    /// The phone accepts no signature that the server can make.
    Signature,
    /// The phone rejects the certificate.
    Certificate,
    /// The phone gives up after its first flight.
    Abandoned,
}

/// Makes connections to one server.
pub struct Dialler {
    server: SocketAddr,
    roots: Arc<RootCertStore>,
    dialled: AtomicU32,
    log: Log,
    pub recorder: bool,
    pad: &'static [u8],
}

impl Dialler {
    pub fn new(flags: &Flags, log: Log) -> anyhow::Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(&flags.ca)?)?;
        let (roots, pad) = (Arc::new(roots), std::fs::read(&flags.pad)?.leak());
        Ok(Self { server: flags.connect, roots, dialled: AtomicU32::new(0), log, recorder: flags.recorder, pad })
    }

    /// Dials from a socket of its own. The server learns the connection's number from the server name.
    pub async fn dial(&self, role: Role, flaw: Option<Flaw>) -> anyhow::Result<Option<Phone>> {
        let number = self.dialled.fetch_add(1, Ordering::Relaxed);
        let log = self.log.connection(number);
        let (idle, keep_alive) = if role == Role::Sleeper { (30, 10) } else { (12, 3) };
        let config = self.config(flaw, Duration::from_secs(idle), Duration::from_secs(keep_alive))?;
        let domain = if flaw == Some(Flaw::Certificate) { "other" } else { "audit" };
        let detail = if role == Role::Sleeper { Detail::Everything } else { Detail::NewIds };
        let socket = Tap::new(UdpSocket::bind(ANY_PORT)?, log, detail)?;
        let endpoint =
            Endpoint::new_with_abstract_socket(EndpointConfig::default(), None, socket, Arc::new(TokioRuntime))?;
        let (role, flaw_name) = (format!("{role:?}"), flaw.map(|flaw| format!("{flaw:?}")));
        log.note("dial", json!({"role": role, "flaw": flaw_name, "idle": idle, "keep_alive": keep_alive}));
        let connecting = endpoint.connect_with(config, self.server, &format!("c{number}.{domain}.test"))?;
        if flaw == Some(Flaw::Abandoned) {
            tokio::task::yield_now().await;
            log.note("close", json!({"code": 0}));
            drop(connecting);
            note_end(log, &ConnectionError::LocallyClosed);
            return Ok(None);
        }
        let connection = connecting.await.inspect_err(|error| note_end(log, error)).ok();
        Ok(connection.map(|connection| {
            log.note("up", json!({"rtt": connection.rtt().as_secs_f64()}));
            Phone { number, endpoint, connection, log, pad: self.pad }
        }))
    }

    fn config(&self, flaw: Option<Flaw>, idle: Duration, keep_alive: Duration) -> anyhow::Result<ClientConfig> {
        let mut provider = rustls::crypto::aws_lc_rs::default_provider();
        if flaw == Some(Flaw::Signature) {
            let schemes = &mut provider.signature_verification_algorithms.mapping;
            let unusable = schemes.iter().find(|(scheme, _)| *scheme == rustls::SignatureScheme::ED25519);
            *schemes = unusable.map(std::slice::from_ref).unwrap_or_default();
        }
        let builder =
            rustls::ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions()?;
        let mut tls = builder.with_root_certificates(self.roots.clone()).with_no_client_auth();
        let protocol = match flaw {
            Some(Flaw::Protocol) => "other/1",
            _ if self.recorder => "audit/1",
            _ => "harbor/1",
        };
        tls.alpn_protocols = vec![protocol.into()];
        let mut transport = TransportConfig::default();
        transport.max_idle_timeout(Some(idle.try_into()?)).keep_alive_interval(Some(keep_alive));
        transport.stream_receive_window(65_536u32.into());
        let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
        config.transport_config(Arc::new(transport));
        Ok(config)
    }

    /// Sends a datagram that starts like an Initial and goes on at random.
    pub fn send_junk(&self) -> anyhow::Result<()> {
        let mut datagram = vec![0; fastrand::usize(6..=1300)];
        fastrand::fill(&mut datagram);
        datagram[..6].copy_from_slice(&[0xc0, 0, 0, 0, 1, 8]);
        UdpSocket::bind(ANY_PORT)?.send_to(&datagram, self.server)?;
        Ok(())
    }
}

fn note_end(log: Log, error: &ConnectionError) {
    let (how, code) = match error {
        ConnectionError::LocallyClosed => ("closed", None),
        ConnectionError::ApplicationClosed(close) => ("peer_closed", Some(close.error_code.into_inner())),
        ConnectionError::ConnectionClosed(close) if close.error_code == TransportErrorCode::CONNECTION_REFUSED => {
            ("refused", None)
        }
        ConnectionError::Reset => ("reset", None),
        ConnectionError::TimedOut => ("timeout", None),
        _ => ("error", None),
    };
    log.note("end", json!({"how": how, "code": code, "text": error.to_string()}));
}

/// An established connection.
pub struct Phone {
    pub number: u32,
    endpoint: Endpoint,
    pub connection: Connection,
    pub log: Log,
    pub pad: &'static [u8],
}

impl Phone {
    /// Waits, and says whether the connection is still open.
    pub async fn rest(&self, time: Duration) -> bool {
        timeout(time, self.connection.closed()).await.is_err()
    }

    /// Changes port and packet keys at random until the connection ends.
    pub async fn roam(&self) -> anyhow::Result<()> {
        // Both are forbidden until the handshake is confirmed (RFC 9000 9, RFC 9001 6.1).
        while self.connection.stats().frame_rx.handshake_done == 0 && self.rest(Duration::from_millis(20)).await {}
        while self.rest(Duration::from_millis(fastrand::u64(100..2000))).await {
            if fastrand::bool() {
                self.log.mark("rebind");
                self.endpoint.rebind_abstract(Tap::new(UdpSocket::bind(ANY_PORT)?, self.log, Detail::NewIds)?)?;
            } else {
                self.log.mark("key_update");
                self.connection.force_key_update();
            }
        }
        Ok(())
    }

    /// Closes the connection at once, unless it has ended.
    pub fn close(&self) {
        if self.connection.close_reason().is_none() {
            self.log.note("close", json!({"code": 5}));
            self.connection.close(5u32.into(), b"");
        }
    }

    /// Notes how the connection ends, and when.
    pub async fn watch(&self) {
        note_end(self.log, &self.connection.closed().await);
        // Lets the close leave before the process can exit.
        sleep(Duration::from_millis(20)).await;
    }
}
