//! Handshakes, good and bad, and the connections that they give.

use crate::Flags;
use crate::roles::Role;
use crate::stack::{ANY_PORT, CLOSE_CODE, End, Link, Stack};
use audit_record::{Log, json};
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;
use tokio::time::{sleep, timeout};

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

/// What a stack is asked to dial.
pub struct Call {
    pub server: SocketAddr,
    pub name: String,
    pub protocol: &'static str,
    /// In PEM.
    pub authority: &'static str,
    pub idle: Duration,
    pub keep_alive: Duration,
    pub role: Role,
    pub log: Log,
    flaw: Option<Flaw>,
}

impl Call {
    pub fn tls(&self) -> anyhow::Result<rustls::ClientConfig> {
        let mut provider = rustls::crypto::aws_lc_rs::default_provider();
        if self.flaw == Some(Flaw::Signature) {
            let schemes = &mut provider.signature_verification_algorithms.mapping;
            let unusable = schemes.iter().find(|(scheme, _)| *scheme == rustls::SignatureScheme::ED25519);
            *schemes = unusable.map(std::slice::from_ref).unwrap_or_default();
        }
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(self.authority.as_bytes())?)?;
        let builder =
            rustls::ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions()?;
        let mut tls = builder.with_root_certificates(roots).with_no_client_auth();
        tls.alpn_protocols = vec![self.protocol.into()];
        Ok(tls)
    }
}

/// Makes connections to one server.
pub struct Dialler {
    server: SocketAddr,
    authority: &'static str,
    dialled: AtomicU32,
    log: Log,
    pub recorder: bool,
    pad: &'static [u8],
}

impl Dialler {
    pub fn new(flags: &Flags, log: Log) -> anyhow::Result<Self> {
        let (authority, pad) = (std::fs::read_to_string(&flags.ca)?.leak(), std::fs::read(&flags.pad)?.leak());
        Ok(Self { server: flags.connect, authority, dialled: AtomicU32::new(0), log, recorder: flags.recorder, pad })
    }

    /// The server learns the connection's number from the server name.
    pub async fn dial(&self, stack: Stack, role: Role, flaw: Option<Flaw>) -> anyhow::Result<Option<Phone>> {
        let number = self.dialled.fetch_add(1, Ordering::Relaxed);
        let log = self.log.connection(number);
        let (idle, keep_alive) = if role == Role::Sleeper { (30, 10) } else { (12, 3) };
        let domain = if flaw == Some(Flaw::Certificate) { "other" } else { "audit" };
        let protocol = match flaw {
            Some(Flaw::Protocol) => "other/1",
            _ if self.recorder => "audit/1",
            _ => "harbor/1",
        };
        let call = Call {
            server: self.server,
            name: format!("c{number}.{domain}.test"),
            protocol,
            authority: self.authority,
            idle: Duration::from_secs(idle),
            keep_alive: Duration::from_secs(keep_alive),
            role,
            log,
            flaw,
        };
        let (stack_name, role, flaw_name) = (format!("{stack:?}"), format!("{role:?}"), flaw.map(|x| format!("{x:?}")));
        log.note(
            "dial",
            json!({"stack": stack_name, "role": role, "flaw": flaw_name, "idle": idle, "keep_alive": keep_alive}),
        );
        let handshake = stack.dial(call)?;
        if flaw == Some(Flaw::Abandoned) {
            tokio::select! {
                biased;
                () = tokio::task::yield_now() => {}
                _ = handshake => {}
            }
            log.note("close", json!({"code": 0}));
            log.outcome("end", "closed", None);
            return Ok(None);
        }
        let link = handshake.await.inspect_err(|end| note_end(log, end)).ok();
        Ok(link.map(|link| {
            log.note("up", json!({"rtt": link.round_trip().as_secs_f64()}));
            Phone { number, link, closed: AtomicBool::new(false), log, pad: self.pad }
        }))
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

fn note_end(log: Log, end: &End) {
    log.note("end", json!({"how": end.how, "code": end.code, "text": end.text}));
}

/// An established connection.
pub struct Phone {
    pub number: u32,
    pub link: Box<dyn Link>,
    closed: AtomicBool,
    pub log: Log,
    pub pad: &'static [u8],
}

impl Phone {
    /// Waits, and says whether the connection is still open.
    pub async fn rest(&self, time: Duration) -> bool {
        timeout(time, self.link.ended()).await.is_err()
    }

    /// Changes port and packet keys at random until the connection ends.
    pub async fn roam(&self) -> anyhow::Result<()> {
        while !self.link.may_roam() && self.rest(Duration::from_millis(20)).await {}
        while self.rest(Duration::from_millis(fastrand::u64(100..2000))).await {
            if fastrand::bool() {
                self.log.mark("rebind");
                self.link.rebind()?;
            } else {
                self.log.mark("key_update");
                self.link.update_keys();
            }
        }
        Ok(())
    }

    /// Closes the connection, unless it has ended.
    pub async fn close(&self) {
        let open = tokio::select! {
            biased;
            _ = self.link.ended() => false,
            () = std::future::ready(()) => true,
        };
        if open && !self.closed.swap(true, Ordering::Relaxed) {
            self.log.note("close", json!({"code": CLOSE_CODE}));
            self.link.close();
        }
    }

    /// Notes how the connection ends, and when.
    pub async fn watch(&self) {
        note_end(self.log, &self.link.ended().await);
        // Lets the close leave before the process can exit.
        sleep(Duration::from_millis(20)).await;
    }
}
