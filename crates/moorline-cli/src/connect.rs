//! `moorline connect`: standard input and output through one stream.

use crate::dialling::Dialling;
use anyhow::{Context, Result, anyhow};
use moorline::{Client, ConnectError, Connection, ConnectionError, EndpointConfig, Network, Route, Watch};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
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
    #[command(flatten)]
    dialling: Dialling,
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
    let dial = arguments.dialling.dial(&client, &arguments.address)?;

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
        let mut builder =
            Client::builder(self.dialling.tls()?).config(config).tcp_port(self.tcp_port).udp(!self.no_udp);
        if let Some(directory) = &self.qlog_dir {
            builder = builder.qlog_dir(directory);
        }
        Ok(builder.bind((ip, 0).into())?)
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
        match cause {
            ConnectionError::HandshakeTimedOut if self.no_udp => {
                Some("Check that the ferry runs, and its gateway too.".into())
            }
            ConnectionError::HandshakeTimedOut if self.tcp_port.is_some() => {
                Some("No answer came by UDP or by TCP. --no-udp shows why the ferry fails.".into())
            }
            _ => self.dialling.advice(&self.address, cause),
        }
    }
}
