//! One face for both stacks, and the record's file.
use bytes::Bytes;
use std::io::{BufWriter, Stdout, Write};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

pub static OUT: LazyLock<Mutex<BufWriter<Stdout>>> =
    LazyLock::new(|| Mutex::new(BufWriter::with_capacity(1 << 16, std::io::stdout())));

pub fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as u64
}

pub fn line(kind: &str, id: u32, rest: std::fmt::Arguments) {
    let mut out = OUT.lock().unwrap();
    writeln!(out, "{kind} {id} {} {rest}", now()).unwrap();
}

/// A line of the record: its kind, a connection's or a stream's number, the time, and the rest.
#[macro_export]
macro_rules! rec {
    ($kind:expr, $id:expr) => { $crate::line($kind, $id, format_args!("")) };
    ($kind:expr, $id:expr, $($rest:tt)*) => { $crate::line($kind, $id, format_args!($($rest)*)) };
}

pub fn end() -> ! {
    rec!("end", 0);
    let mut out = OUT.lock().unwrap();
    out.flush().unwrap();
    std::process::exit(0)
}

pub fn setting(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

pub async fn sleep(ms: u64) {
    tokio::time::sleep(Duration::from_millis(ms)).await
}

pub fn address(id: u32, class: u8, generation: u8) -> IpAddr {
    [10, 64 + 8 * class + generation % 8, (id >> 8) as u8, id as u8].into()
}

/// Asks the network for an outage, or with 0 for a new NAT port.
pub fn ask_network(id: u32, ms: u32) {
    static SOCKET: LazyLock<UdpSocket> = LazyLock::new(|| UdpSocket::bind("10.0.0.2:0").unwrap());
    SOCKET.send_to(&[&(id as u16).to_be_bytes()[..], &ms.to_be_bytes()].concat(), "10.9.9.8:1").unwrap();
}

fn m_end(error: &moorline::ConnectionError) -> String {
    use moorline::ConnectionError::*;
    match error {
        Closed { delivered } => format!("local {delivered}"),
        PeerClosed { code, reason } => format!("peer {code} {reason}"),
        Reset => "statelessreset".into(),
        TimedOut | HandshakeTimedOut => "timeout".into(),
        other => format!("other {other}"),
    }
}

fn q_end(error: &quinn::ConnectionError) -> String {
    use quinn::ConnectionError::*;
    match error {
        LocallyClosed => "local unknown".into(),
        ApplicationClosed(close) => format!("peer {} {}", close.error_code, String::from_utf8_lossy(&close.reason)),
        Reset => "statelessreset".into(),
        TimedOut => "timeout".into(),
        other => format!("other {other}"),
    }
}

fn m_send(error: moorline::SendError) -> String {
    match error {
        moorline::SendError::Stopped(code) => format!("stopped {code}"),
        moorline::SendError::Connection(_) => "conn".into(),
        other => format!("other {other}"),
    }
}

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Stack {
    /// Moorline, on one client for many phones.
    Shared,
    /// Moorline, on a client of its own with all defaults.
    Own,
    Quinn,
}

pub struct Dialler {
    client: moorline::Client,
    tls: [moorline::ClientTls; 2],
    quinn: [quinn::ClientConfig; 2],
}

impl Default for Dialler {
    fn default() -> Self {
        Self::new()
    }
}

impl Dialler {
    pub fn new() -> Self {
        use rustls::pki_types::{CertificateDer, pem::PemObject};
        let (ca, names) = (std::fs::read("cert.pem").unwrap(), ["harbor/1", "wrong/1"]);
        let tls = names.map(|it| moorline::ClientTls::trusting_pem(&ca).unwrap().alpn([it]).build().unwrap());
        let quinn = names.map(|name| {
            let (mut roots, mut transport) = (rustls::RootCertStore::empty(), quinn::TransportConfig::default());
            roots.add(CertificateDer::from_pem_slice(&ca).unwrap()).unwrap();
            #[allow(deprecated)]
            let builder =
                rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
            let mut tls = builder
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_root_certificates(roots)
                .with_no_client_auth();
            tls.alpn_protocols = vec![name.into()];
            transport.keep_alive_interval(Some(Duration::from_secs(10)));
            let mut config =
                quinn::ClientConfig::new(Arc::new(quinn::crypto::rustls::QuicClientConfig::try_from(tls).unwrap()));
            config.transport_config(Arc::new(transport));
            config
        });
        let builder =
            moorline::Client::builder(tls[0].clone()).source_addresses(true).own_threads(true).auto_rebind(false);
        Self { client: builder.bind("0.0.0.0:0".parse().unwrap()).unwrap(), tls, quinn }
    }

    pub async fn dial(
        &self,
        stack: Stack,
        from: IpAddr,
        to: SocketAddr,
        name: &str,
        wrong_alpn: bool,
    ) -> Result<Conn, String> {
        let tls = self.tls[wrong_alpn as usize].clone();
        let failure = |error| match error {
            moorline::ConnectError::Handshake(error) => m_end(&error),
            other => format!("other {other}"),
        };
        match stack {
            Stack::Shared => {
                let mut dial = moorline::Dial::new(tls, to, name);
                dial.route.local = Some(from);
                Ok(Conn::M(self.client.connect_with(dial).await.map_err(failure)?, None))
            }
            Stack::Own => {
                let client = Arc::new(Own(Some(moorline::Client::builder(tls).bind((from, 0).into()).unwrap())));
                let connection = client.0.as_ref().unwrap().connect(to, name).await.map_err(failure)?;
                Ok(Conn::M(connection, Some(client)))
            }
            Stack::Quinn => {
                let endpoint = quinn::Endpoint::client((from, 0).into()).unwrap();
                let connecting = endpoint.connect_with(self.quinn[wrong_alpn as usize].clone(), to, name).unwrap();
                let outcome = tokio::time::timeout(Duration::from_secs(10), connecting).await.map_err(|_| "timeout")?;
                Ok(Conn::Q(outcome.map_err(|it| q_end(&it))?, endpoint))
            }
        }
    }
}

/// Dropping a client waits, so that is kept off the runtime.
pub struct Own(Option<moorline::Client>);

impl Drop for Own {
    fn drop(&mut self) {
        let client = self.0.take().unwrap();
        tokio::spawn(async move {
            client.wait_idle().await;
            tokio::task::spawn_blocking(move || drop(client));
        });
    }
}

#[derive(Clone)]
pub enum Conn {
    M(moorline::Connection, Option<Arc<Own>>),
    Q(quinn::Connection, quinn::Endpoint),
}

pub enum Tx {
    M(moorline::SendStream),
    Q(quinn::SendStream),
}

pub enum Rx {
    M(moorline::RecvStream),
    Q(quinn::RecvStream),
}

impl Conn {
    pub async fn open(&self) -> Option<(Tx, Rx, u64)> {
        match self {
            Self::M(c, _) => c.open_bi().await.ok().map(|(s, r)| (s.id().0, Tx::M(s), Rx::M(r))),
            Self::Q(c, _) => c.open_bi().await.ok().map(|(s, r)| (s.id().into(), Tx::Q(s), Rx::Q(r))),
        }
        .map(|(id, s, r)| (s, r, id))
    }

    pub async fn closed(&self) -> String {
        match self {
            Self::M(c, _) => m_end(&c.closed().await),
            Self::Q(c, _) => q_end(&c.closed().await),
        }
    }

    /// Whether the stack says that everything was delivered.
    pub async fn close(&self) -> bool {
        match self {
            Self::M(c, _) => return c.close(0, "").await.is_ok(),
            Self::Q(c, _) => c.close(0u8.into(), b""),
        }
        false
    }

    pub fn abort(&self) {
        match self {
            Self::M(c, _) => c.abort(7, ""),
            Self::Q(c, _) => c.close(7u8.into(), b""),
        }
    }

    pub fn migrate(&self, to: IpAddr) {
        match self {
            Self::M(c, None) => c.migrate(Some(to)),
            Self::M(_, Some(own)) => own.0.as_ref().unwrap().rebind((to, 0).into()).unwrap(),
            Self::Q(_, endpoint) => endpoint.rebind(UdpSocket::bind((to, 0)).unwrap()).unwrap(),
        }
    }

    pub fn is_confirmed(&self) -> bool {
        match self {
            Self::M(..) => true,
            Self::Q(c, _) => c.stats().frame_rx.handshake_done > 0,
        }
    }

    pub fn update_keys(&self) {
        match self {
            Self::M(c, _) => c.update_keys(),
            Self::Q(c, _) => c.force_key_update(),
        }
    }

    pub fn send_datagram(&self, data: Bytes) -> bool {
        match self {
            Self::M(c, _) => c.send_datagram(data).is_ok(),
            Self::Q(c, _) => c.send_datagram(data).is_ok(),
        }
    }

    pub async fn datagram(&self) -> Option<Bytes> {
        match self {
            Self::M(c, _) => c.recv_datagram().await.ok(),
            Self::Q(c, _) => c.read_datagram().await.ok(),
        }
    }
}

impl Tx {
    pub async fn send(&mut self, data: &[u8]) -> Result<usize, String> {
        match self {
            Self::M(s) => s.send(data).await.map_err(m_send),
            Self::Q(s) => s.write(data).await.map_err(|error| match error {
                quinn::WriteError::Stopped(code) => format!("stopped {code}"),
                quinn::WriteError::ConnectionLost(_) => "conn".into(),
                other => format!("other {other}"),
            }),
        }
    }

    /// Finishes, and waits for the stack's word on delivery.
    pub async fn finish(&mut self) -> String {
        match self {
            Self::M(s) => {
                _ = s.finish();
                s.delivered().await.map_or_else(m_send, |()| "ok".into())
            }
            Self::Q(s) => {
                _ = s.finish();
                match s.stopped().await {
                    Ok(None) => "ok".into(),
                    Ok(Some(code)) => format!("stopped {code}"),
                    Err(_) => "conn".into(),
                }
            }
        }
    }

    pub fn reset(&mut self, code: u32) {
        match self {
            Self::M(s) => s.reset(code.into()),
            Self::Q(s) => _ = s.reset(code.into()),
        }
    }
}

impl Rx {
    /// The error is the stream's ending, which may be `fin`.
    pub async fn recv(&mut self) -> Result<Bytes, String> {
        let chunk = match self {
            Self::M(r) => r.recv().await.map_err(|error| match error {
                moorline::ReadError::Reset(code) => format!("reset {code}"),
                moorline::ReadError::Connection(_) => "conn".into(),
                other => format!("other {other}"),
            }),
            Self::Q(r) => {
                r.read_chunk(usize::MAX, true).await.map(|it| it.map(|it| it.bytes)).map_err(|error| match error {
                    quinn::ReadError::Reset(code) => format!("reset {code}"),
                    quinn::ReadError::ConnectionLost(_) => "conn".into(),
                    other => format!("other {other}"),
                })
            }
        };
        chunk?.ok_or_else(|| "fin".into())
    }

    pub fn stop(self, code: u32) {
        match self {
            Self::M(r) => r.stop(code.into()),
            Self::Q(mut r) => _ = r.stop(code.into()),
        }
    }
}
