//! Arguments, and a phone on either stack.
use anyhow::{Result, anyhow};
use bytes::Bytes;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

pub const FLEET: &str = "10.9.9.9:4433";

/// The value of `name=value` among the arguments.
pub fn arg<T: std::str::FromStr>(name: &str, default: T) -> T {
    let prefix = format!("{name}=");
    std::env::args().rev().find_map(|it| it.strip_prefix(&prefix)?.parse().ok()).unwrap_or(default)
}

pub fn unix() -> f64 {
    std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_secs_f64()
}

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn pattern(seed: u64, from: u64, len: usize) -> Vec<u8> {
    (from..from + len as u64)
        .map(|at| (at.wrapping_add(seed).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8)
        .collect()
}

/// Becomes true when standard input ends.
pub fn end_of_input() -> tokio::sync::watch::Receiver<bool> {
    let (tell, told) = tokio::sync::watch::channel(false);
    std::thread::spawn(move || {
        _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        _ = tell.send(true);
        loop {
            std::thread::park();
        }
    });
    told
}

/// A cluster's server, from the files of the working directory.
pub fn builder(config: moorline::EndpointConfig) -> Result<moorline::ServerBuilder> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    let tls = moorline::ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?;
    let id: u16 = arg("id", 0);
    Ok(moorline::Server::builder(tls.alpn(["harbor/1"]).build()?)
        .config(config)
        .workers(arg("workers", 2))
        .keyring(moorline::files::read_keyring("keyring")?)
        .gateway_id(id)
        .state_dir(format!("state-{id}"))
        .cluster(moorline::files::read_gateway_list("list")?)
        .shared_addresses([FLEET.parse::<SocketAddr>()?.ip()]))
}

pub fn serve_metrics(endpoint: moorline::Endpoint) {
    use std::io::{Read, Write};
    let listener = std::net::TcpListener::bind("0.0.0.0:9100").unwrap();
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            _ = socket.read(&mut [0; 1024]);
            let lines =
                moorline::Metric::ALL.iter().map(|&it| format!("moorline_{} {}\n", it.name(), endpoint.total(it)));
            _ = socket.write_all(format!("HTTP/1.0 200 OK\r\n\r\n{}", String::from_iter(lines)).as_bytes());
        }
    });
}

#[derive(Clone)]
pub struct Dialer {
    client: Arc<moorline::Client>,
    tls: moorline::ClientTls,
    quinn: quinn::ClientConfig,
}

#[derive(Clone)]
pub enum Phone {
    Ours(moorline::Connection),
    Quinn(quinn::Connection, quinn::Endpoint),
}

pub enum Tx {
    Ours(moorline::SendStream),
    Quinn(quinn::SendStream),
}

pub enum Rx {
    Ours(moorline::RecvStream),
    Quinn(quinn::RecvStream),
}

fn debug(error: impl std::fmt::Debug) -> anyhow::Error {
    anyhow!("{error:?}")
}

impl Dialer {
    pub fn new() -> Result<Self> {
        use rustls::pki_types::{CertificateDer, pem::PemObject};
        let ca = std::fs::read("cert.pem")?;
        let tls = moorline::ClientTls::trusting_pem(&ca)?.alpn(["harbor/1"]).build()?;
        let builder =
            moorline::Client::builder(tls.clone()).source_addresses(true).auto_rebind(false).own_threads(true);
        let client = Arc::new(builder.bind((Ipv4Addr::UNSPECIFIED, 0).into())?);
        let (mut roots, mut transport) = (rustls::RootCertStore::empty(), quinn::TransportConfig::default());
        roots.add(CertificateDer::from_pem_slice(&ca)?)?;
        let builder = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let mut other =
            builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
        other.alpn_protocols = vec![b"harbor/1".into()];
        transport.keep_alive_interval(Some(Duration::from_secs(10)));
        let mut quinn = quinn::ClientConfig::new(Arc::new(quinn::crypto::rustls::QuicClientConfig::try_from(other)?));
        quinn.transport_config(Arc::new(transport));
        Ok(Self { client, tls, quinn })
    }

    pub async fn dial(&self, source: Ipv4Addr, by_quinn: bool) -> Result<Phone> {
        let remote: SocketAddr = arg("remote", FLEET.parse()?);
        if by_quinn {
            let endpoint = quinn::Endpoint::client((source, 0).into())?;
            return Ok(Phone::Quinn(endpoint.connect_with(self.quinn.clone(), remote, "localhost")?.await?, endpoint));
        }
        let route = moorline::Route { remote, local: Some(source.into()) };
        Ok(Phone::Ours(self.client.connect_with(moorline::Dial::new(self.tls.clone(), route, "localhost")).await?))
    }
}

impl Phone {
    pub async fn open(&self) -> Result<(Tx, Rx)> {
        Ok(match self {
            Self::Ours(it) => it.open_bi().await.map(|(tx, rx)| (Tx::Ours(tx), Rx::Ours(rx))).map_err(debug)?,
            Self::Quinn(it, _) => it.open_bi().await.map(|(tx, rx)| (Tx::Quinn(tx), Rx::Quinn(rx))).map_err(debug)?,
        })
    }

    pub async fn accept_uni(&self) -> Result<Rx> {
        Ok(match self {
            Self::Ours(it) => Rx::Ours(it.accept_uni().await?),
            Self::Quinn(it, _) => Rx::Quinn(it.accept_uni().await?),
        })
    }

    pub async fn closed(&self) -> String {
        match self {
            Self::Ours(it) => format!("{:?}", it.closed().await),
            Self::Quinn(it, _) => format!("{:?}", it.closed().await),
        }
    }

    pub async fn close(&self) -> Result<()> {
        match self {
            Self::Ours(it) => it.close(0, "").await.map_err(debug),
            Self::Quinn(it, _) => {
                let _: () = it.close(0_u8.into(), b"");
                Ok(())
            }
        }
    }

    pub fn migrate(&self, source: Ipv4Addr) {
        match self {
            Self::Ours(it) => it.migrate(Some(IpAddr::V4(source))),
            Self::Quinn(it, endpoint) if it.stats().frame_rx.handshake_done > 0 => {
                endpoint.rebind(std::net::UdpSocket::bind((source, 0)).unwrap()).unwrap()
            }
            Self::Quinn(..) => {}
        }
    }
}

impl Tx {
    pub async fn send(&mut self, data: &[u8]) -> Result<()> {
        match self {
            Self::Ours(it) => it.send_all(data).await.map_err(debug),
            Self::Quinn(it) => it.write_all(data).await.map_err(debug),
        }
    }

    /// Finishes the stream, and waits until the peer has confirmed it.
    pub async fn finish(&mut self) -> Result<()> {
        match self {
            Self::Ours(it) => {
                it.finish().map_err(debug)?;
                it.delivered().await.map_err(debug)
            }
            Self::Quinn(it) => {
                it.finish().map_err(debug)?;
                it.stopped().await.map_err(debug)?.map_or(Ok(()), |code| Err(anyhow!("Stopped({code})")))
            }
        }
    }

    pub fn reset(&mut self, code: u8) {
        match self {
            Self::Ours(it) => it.reset(code.into()),
            Self::Quinn(it) => _ = it.reset(code.into()),
        }
    }
}

impl Rx {
    pub async fn recv(&mut self) -> Result<Option<Bytes>> {
        match self {
            Self::Ours(it) => it.recv().await.map_err(debug),
            Self::Quinn(it) => Ok(it.read_chunk(usize::MAX, true).await.map_err(debug)?.map(|it| it.bytes)),
        }
    }

    pub fn stop(self, code: u8) {
        match self {
            Self::Ours(it) => it.stop(code.into()),
            Self::Quinn(mut it) => _ = it.stop(code.into()),
        }
    }
}
