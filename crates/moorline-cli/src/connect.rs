//! `moorline connect`: standard input and output through one stream.

use crate::harbor;
use anyhow::{Context, Result, anyhow};
use moorline::rustls::AlertDescription as Alert;
use moorline::tls::certificates_from_pem;
use moorline::{Client, ClientTls, ClientTlsBuilder, Code, ConnectError, Connection, ConnectionError, EndpointConfig};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};

#[derive(clap::Args)]
#[command(after_help = "To try a gateway's echo: printf Ehello | moorline connect localhost:4433 --ca cert.pem")]
pub struct Arguments {
    /// The server
    #[arg(value_name = "HOST:PORT")]
    address: String,
    /// Trust the authorities in this PEM file [default: those that the system trusts]
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Trust exactly this certificate, whatever its names
    #[arg(long, value_name = "FILE", conflicts_with = "ca")]
    pin: Option<PathBuf>,
    /// The name that the certificate must be valid for [default: HOST]
    #[arg(long, value_name = "NAME")]
    server_name: Option<String>,
    /// The application protocol to ask for
    #[arg(long, value_name = "NAME", default_value = harbor::ALPN)]
    alpn: String,
    /// If UDP gets no answer, go through the ferry on this TCP port of HOST
    #[arg(long, value_name = "PORT")]
    tcp_port: Option<u16>,
    /// Use only the ferry
    #[arg(long, requires = "tcp_port")]
    no_udp: bool,
    /// How long to wait for the handshake
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Write a qlog trace of the connection in this directory
    #[arg(long, value_name = "DIRECTORY", env = "QLOGDIR")]
    qlog_dir: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let remote = arguments.resolve()?;
    let mut config = EndpointConfig::default();
    config.transport.handshake_timeout = arguments.timeout;
    let mut builder = Client::builder(arguments.tls()?).workers(1).config(config);
    builder = builder.tcp_port(arguments.tcp_port).udp(!arguments.no_udp);
    if let Some(directory) = &arguments.qlog_dir {
        builder = builder.qlog_dir(directory);
    }
    let any = if remote.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let client = builder.bind(SocketAddr::new(any, 0))?;

    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let outcome = runtime.block_on(async {
        let started = Instant::now();
        let connection = client.connect(remote, arguments.server_name()).await;
        let connection = connection.map_err(|error| arguments.explain(remote, &error))?;
        tracing::debug!("connected to {remote} in {:.1?}", started.elapsed());
        pipe(&connection).await
    });
    // A read of standard input cannot be cancelled, so do not wait for it.
    runtime.shutdown_background();
    outcome.map(|()| ExitCode::SUCCESS)
}

/// Ends once the server has finished its half of the stream, and has acknowledged all the input.
async fn pipe(connection: &Connection) -> Result<()> {
    let (mut send, mut recv) = connection.open_bi().await.context("cannot open a stream")?;
    let upload = async {
        let mut buffer = vec![0; 64 << 10];
        let mut stdin = io::stdin();
        loop {
            let size = stdin.read(&mut buffer).await.context("cannot read standard input")?;
            match size {
                0 => break send.finish().context("cannot finish the stream")?,
                _ => send.send_all(&buffer[..size]).await.context("cannot send")?,
            }
        }
        send.delivered().await.context("the input was not delivered")
    };
    let download = async {
        let mut stdout = io::stdout();
        while let Some(bytes) = recv.recv().await.context("cannot receive")? {
            stdout.write_all(&bytes).await.and(stdout.flush().await).context("cannot write to standard output")?;
        }
        Ok(())
    };
    tokio::try_join!(download, upload)?;
    // Both halves are confirmed, so it no longer matters how the connection ends.
    let _ = connection.close(0, "").await;
    Ok(())
}

impl Arguments {
    /// IPv4 first, since a name such as `localhost` has both and a gateway most often listens on that.
    fn resolve(&self) -> Result<SocketAddr> {
        let addresses = self.address.to_socket_addrs().with_context(|| format!("cannot resolve {}", self.address))?;
        addresses.min_by_key(SocketAddr::is_ipv6).with_context(|| format!("{} has no address", self.address))
    }

    fn server_name(&self) -> &str {
        let host = self.address.rsplit_once(':').map_or(&self.address[..], |(host, _port)| host);
        self.server_name.as_deref().unwrap_or(host.trim_matches(['[', ']']))
    }

    fn tls(&self) -> Result<ClientTls> {
        let unusable = |path: &PathBuf| format!("cannot use {}", path.display());
        let read = |path: &PathBuf| anyhow::Ok(certificates_from_pem(&std::fs::read(path)?)?);
        let builder = match (&self.pin, &self.ca) {
            (Some(path), _) => ClientTls::pinned(read(path).with_context(|| unusable(path))?.swap_remove(0)),
            (_, Some(path)) => ClientTls::trusting(read(path).with_context(|| unusable(path))?),
            (None, None) => moorline::platform_trust()?,
        };
        let builder = crate::logging::key_log()?.into_iter().fold(builder, ClientTlsBuilder::key_log);
        Ok(builder.alpn([&self.alpn]).build()?)
    }

    fn explain(&self, remote: SocketAddr, error: &ConnectError) -> anyhow::Error {
        let advice = match error {
            ConnectError::Handshake(cause) => self.advice(cause),
            _ => None,
        };
        anyhow!("cannot connect to {remote}: {error}{}", advice.map(|advice| format!("\n{advice}")).unwrap_or_default())
    }

    fn advice(&self, cause: &ConnectionError) -> Option<String> {
        Some(match cause {
            ConnectionError::HandshakeTimedOut if self.no_udp => "Check that the ferry runs, and its gateway too.".into(),
            ConnectionError::HandshakeTimedOut if self.tcp_port.is_some() => {
                "No answer came by UDP or by TCP. --no-udp shows why the ferry fails.".into()
            }
            ConnectionError::HandshakeTimedOut | ConnectionError::TimedOut => {
                "No answer came. Check that the server runs at this address and port, and that firewalls pass UDP.".into()
            }
            ConnectionError::Failed(ours) => match Alert::from(ours.code.tls_alert()?) {
                _ if self.pin.is_some() => "The server's certificate is not the pinned one.".into(),
                Alert::UnknownCA | Alert::DecryptError => {
                    "No trusted authority signed the server's certificate. Name one with --ca, or the certificate itself with --pin.".into()
                }
                Alert::CertificateUnknown if ours.reason.contains("CaUsedAsEndEntity") => {
                    "The server's certificate is marked as an authority, as `openssl req -x509` does by default. Trust it with --pin, or make one with `moorline cert`.".into()
                }
                Alert::CertificateExpired => "Check the certificate's dates, and this machine's clock.".into(),
                Alert::BadCertificate => format!(
                    "The certificate must be valid for {:?}. --server-name asks for another name.",
                    self.server_name()
                ),
                _ => return None,
            },
            ConnectionError::PeerFailed(theirs) if theirs.code == Code::CONNECTION_REFUSED => {
                "The server takes no new connections: it is draining, full or overloaded.".into()
            }
            ConnectionError::PeerFailed(theirs) => match Alert::from(theirs.code.tls_alert()?) {
                Alert::NoApplicationProtocol => {
                    format!("The server does not speak {:?}. --alpn asks for another protocol.", self.alpn)
                }
                Alert::CertificateRequired => "The server wants a client certificate.".into(),
                _ => return None,
            },
            _ => return None,
        })
    }
}
