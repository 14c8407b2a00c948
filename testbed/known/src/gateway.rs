//! The `moorline` program as a child process, and phones of two stacks for its gateway.

use anyhow::{Context, Result};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStderr, Command};

const ALPN: &[u8] = b"harbor/1";
const FLAGS: &str = "--no-pin --no-restart-hints --log info";

pub fn moorline(words: &str) -> Command {
    let mut command = Command::new("moorline");
    command.args(words.split_whitespace()).stdout(Stdio::piped()).stderr(Stdio::null()).kill_on_drop(true);
    command
}

fn log_of(process: &mut Child) -> Result<Lines<BufReader<ChildStderr>>> {
    Ok(BufReader::new(process.stderr.take().context("no log")?).lines())
}

/// The next line that has any of these texts.
async fn await_line(log: &mut Lines<BufReader<ChildStderr>>, texts: &[&str]) -> Result<String> {
    loop {
        let line = log.next_line().await?.with_context(|| format!("the gateway never logged {texts:?}"))?;
        if texts.iter().any(|text| line.contains(text)) {
            return Ok(line);
        }
    }
}

pub struct Gateway {
    pub address: SocketAddr,
    pub process: Child,
    directory: TempDir,
}

impl Gateway {
    pub async fn start(workers: usize) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        moorline("cert").current_dir(&directory).output().await.context("cannot run `moorline`")?;
        let words = format!("gateway --listen 127.0.0.1:0 --workers {workers} {FLAGS}");
        let mut process = moorline(&words).current_dir(&directory).stderr(Stdio::piped()).spawn()?;
        let line = await_line(&mut log_of(&mut process)?, &["listening on "]).await?;
        let address = line.split(' ').find_map(|word| word.parse().ok()).context("it named no address")?;
        Ok(Self { address, process, directory })
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// `moorline phones` against this gateway.
    pub fn phones(&self, words: &str) -> Command {
        let mut command = moorline(&format!("phones {words} --connect {} --ca", self.address));
        command.arg(self.path("cert.pem"));
        command
    }

    fn certificate(&self) -> Result<Vec<u8>> {
        Ok(std::fs::read(self.path("cert.pem"))?)
    }

    pub fn moorline_client(&self) -> Result<moorline::Client> {
        let tls = moorline::ClientTls::trusting_pem(&self.certificate()?)?.alpn([ALPN]).build()?;
        Ok(moorline::Client::builder(tls).bind("127.0.0.1:0".parse()?)?)
    }

    pub fn quinn_client(&self) -> Result<quinn::Endpoint> {
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(moorline::tls::certificates_from_pem(&self.certificate()?)?);
        let mut tls =
            rustls::ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
                .with_protocol_versions(&[&rustls::version::TLS13])?
                .with_root_certificates(roots)
                .with_no_client_auth();
        tls.alpn_protocols = vec![ALPN.into()];
        let mut config = quinn::ClientConfig::new(Arc::new(quinn::crypto::rustls::QuicClientConfig::try_from(tls)?));
        let mut transport = quinn::TransportConfig::default();
        transport.keep_alive_interval(Some(Duration::from_secs(10)));
        config.transport_config(Arc::new(transport));
        let mut endpoint = quinn::Endpoint::client("127.0.0.1:0".parse()?)?;
        endpoint.set_default_client_config(config);
        Ok(endpoint)
    }
}
