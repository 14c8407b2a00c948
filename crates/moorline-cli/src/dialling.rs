//! The flags with which a client's command names and trusts its servers.

use crate::harbor;
use anyhow::{Context, Result};
use moorline::rustls::AlertDescription as Alert;
use moorline::tls::certificates_from_pem;
use moorline::{Client, ClientTls, ClientTlsBuilder, Code, ConnectionError, Dial};
use std::net::SocketAddr;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Dialling {
    /// Trust the authorities in this PEM file [default: those that the system trusts]
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Trust exactly this certificate, whatever its names
    #[arg(long, value_name = "FILE", conflicts_with = "ca")]
    pin: Option<PathBuf>,
    /// The name that the certificate must be valid for [default: HOST]
    #[arg(long, value_name = "NAME")]
    server_name: Option<String>,
    /// An application protocol to ask for. The defaults are those of `moorline gateway` and of the library
    #[arg(long, value_name = "NAME", default_values = [harbor::ALPN, "moorline/1"])]
    alpn: Vec<String>,
}

impl Dialling {
    pub fn tls(&self) -> Result<ClientTls> {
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
        Ok(builder.alpn(&self.alpn).build()?)
    }

    /// `server` is HOST:PORT.
    pub fn dial(&self, client: &Client, server: &str) -> Result<Dial> {
        // Only an address can have a scope.
        if let Ok(address) = server.parse::<SocketAddr>() {
            return Ok(client.dials(&[address], self.server_name(server)).remove(0));
        }
        let parts = server.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port) = parts.with_context(|| format!("cannot resolve {server}: it is not HOST:PORT"))?;
        let mut dial = client.host_dial(host, port);
        dial.server_name = self.server_name(server).into();
        Ok(dial)
    }

    fn server_name<'a>(&'a self, server: &'a str) -> &'a str {
        let host = server.rsplit_once(':').map_or(server, |(host, _port)| host);
        self.server_name.as_deref().unwrap_or(host.trim_matches(['[', ']']))
    }

    /// What to do about a dial to `server` that has failed.
    pub fn advice(&self, server: &str, cause: &ConnectionError) -> Option<String> {
        Some(match cause {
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
                    self.server_name(server)
                ),
                _ => return None,
            },
            ConnectionError::PeerFailed(theirs) if theirs.code == Code::CONNECTION_REFUSED => {
                "The server takes no new connections: it is draining, full or overloaded.".into()
            }
            ConnectionError::PeerFailed(theirs) => match Alert::from(theirs.code.tls_alert()?) {
                Alert::NoApplicationProtocol => {
                    let names = Vec::from_iter(self.alpn.iter().map(|name| format!("{name:?}"))).join(" or ");
                    format!("The server does not speak {names}. --alpn asks for another protocol.")
                }
                Alert::CertificateRequired => "The server wants a client certificate.".into(),
                _ => return None,
            },
            _ => return None,
        })
    }
}
