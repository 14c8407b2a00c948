//! `moorline connect`: standard input and output through one stream.

use crate::harbor;
use anyhow::{Context, Result, anyhow};
use moorline::rustls::AlertDescription as Alert;
use moorline::tls::certificates_from_pem;
use moorline::{
    Client, ClientTls, ClientTlsBuilder, Code, ConnectError, Connection, ConnectionError, Dial, EndpointConfig,
    Network, Route, Watch,
};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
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
    /// Use these interfaces, best first, and move between them as they fail [default: the system's choice]
    #[arg(long, value_name = "IF,IF", value_delimiter = ',', value_parser = network)]
    networks: Vec<Network>,
    /// Look for another route once the server has been unheard for this long, such as 65ms
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    watch: Option<Duration>,
    /// How long to wait for the name's addresses and the handshake
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Write a qlog trace of the connection in this directory
    #[arg(long, value_name = "DIRECTORY", env = "QLOGDIR")]
    qlog_dir: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let client = arguments.client(Ipv6Addr::UNSPECIFIED).or_else(|_| arguments.client(Ipv4Addr::UNSPECIFIED))?;
    client.set_networks(&arguments.networks).context("cannot use --networks")?;
    let dial = arguments.dial(&client)?;

    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let outcome = runtime.block_on(async {
        let started = Instant::now();
        let connection = client.connect_with(dial).await.map_err(|error| arguments.explain(&error))?;
        tracing::debug!("connected to {} in {:.1?}", describe(connection.route()), started.elapsed());
        connection.set_watch(arguments.watch.map(|silence| Watch { silence, keeps_radio_awake: true }));
        tokio::spawn(log_moves(connection.clone()));
        pipe(&connection).await
    });
    // A read of standard input cannot be cancelled, so do not wait for it.
    runtime.shutdown_background();
    outcome.map(|()| ExitCode::SUCCESS)
}

/// An interface's name or index.
pub fn network(interface: &str) -> Result<Network> {
    #[cfg(target_os = "linux")]
    if let Ok(index) = rustix::net::netdevice::name_to_index(std::os::unix::net::UnixDatagram::unbound()?, interface) {
        return Ok(Network::unmetered(index.into()));
    }
    interface.parse().map(Network::unmetered).map_err(|_| anyhow!("no interface has that name, and it is no index"))
}

fn describe(route: Route) -> String {
    let network = route.network().map(|network| format!(" on interface {}", network.id())).unwrap_or_default();
    format!("{} by {}{network}", route.remote, if route.is_tcp() { "TCP" } else { "UDP" })
}

async fn log_moves(connection: Connection) {
    while let Ok(route) = connection.path_changed().await {
        tracing::info!("moved to {}", describe(route));
    }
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
    fn client(&self, ip: impl Into<IpAddr>) -> Result<Client> {
        let mut config = EndpointConfig::default();
        config.transport.handshake_timeout = self.timeout;
        let mut builder = Client::builder(self.tls()?).config(config).tcp_port(self.tcp_port).udp(!self.no_udp);
        if let Some(directory) = &self.qlog_dir {
            builder = builder.qlog_dir(directory);
        }
        Ok(builder.bind((ip, 0).into())?)
    }

    fn dial(&self, client: &Client) -> Result<Dial> {
        // Only an address can have a scope.
        if let Ok(address) = self.address.parse::<SocketAddr>() {
            return Ok(client.dials(&[address], self.server_name()).remove(0));
        }
        let parts = self.address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port) = parts.with_context(|| format!("cannot resolve {}: it is not HOST:PORT", self.address))?;
        let mut dial = client.host_dial(host, port);
        dial.server_name = self.server_name().into();
        Ok(dial)
    }

    fn server_name(&self) -> &str {
        let host = self.address.rsplit_once(':').map_or(&self.address[..], |(host, _port)| host);
        self.server_name.as_deref().unwrap_or(host.trim_matches(['[', ']']))
    }

    fn tls(&self) -> Result<ClientTls> {
        let unusable = |path: &PathBuf| format!("cannot use {}", path.display());
        let read = |path: &PathBuf| anyhow::Ok(certificates_from_pem(&std::fs::read(path)?)?);
        let trust = |path: &PathBuf| anyhow::Ok(ClientTls::trusting_pem(&std::fs::read(path)?)?);
        let builder = match (&self.pin, &self.ca) {
            (Some(path), _) => ClientTls::pinned(read(path).with_context(|| unusable(path))?.swap_remove(0)),
            (_, Some(path)) => trust(path).with_context(|| unusable(path))?,
            (None, None) => moorline::platform_trust()?,
        };
        let key_log = crate::logging::key_log(crate::logging::key_log_of_environment().as_deref())?;
        let builder = key_log.into_iter().fold(builder, ClientTlsBuilder::key_log);
        Ok(builder.alpn([&self.alpn]).build()?)
    }

    fn explain(&self, error: &ConnectError) -> anyhow::Error {
        let advice = match error {
            ConnectError::Handshake(cause) => self.advice(cause),
            _ => None,
        };
        anyhow!(
            "cannot connect to {}: {error}{}",
            self.address,
            advice.map(|advice| format!("\n{advice}")).unwrap_or_default()
        )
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
