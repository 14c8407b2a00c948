//! The echo peer on quinn.

use anyhow::Result;
use aws_lc_rs::hmac;
use echo_peers::{ALPN, Event, Events, Options, RESET_SECRET, SERVER_NAME, Stack, loopback_for};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{Connection, ConnectionError, Endpoint, Incoming};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

fn main() -> Result<()> {
    echo_peers::main::<Quinn>()
}

struct Quinn {
    endpoint: Endpoint,
    connection: Connection,
    events: Events,
    update_keys: bool,
}

impl Stack for Quinn {
    type Client = (quinn::ClientConfig, bool);

    fn serve(options: &Options) -> Result<impl Sized> {
        let mut tls = rustls::ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(
                vec![CertificateDer::from_pem_file(&options.cert)?],
                PrivateKeyDer::from_pem_file(&options.key)?,
            )?;
        tls.alpn_protocols = vec![ALPN.into()];
        tls.key_log = Arc::new(rustls::KeyLogFile::new());
        let tls = QuicServerConfig::try_from(tls)?;
        let mut config = quinn::EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, &RESET_SECRET)));
        // The default generator signs IDs with a random key, and ignores those of an earlier process.
        config.cid_generator(|| Box::new(quinn_proto::HashedConnectionIdGenerator::from_key(7)));
        let server = quinn::ServerConfig::with_crypto(Arc::new(tls));
        let socket = UdpSocket::bind(options.listen)?;
        let endpoint = Endpoint::new(config, Some(server), socket, Arc::new(quinn::TokioRuntime))?;
        let Options { retry, update_keys, .. } = *options;
        Ok(tokio::spawn(async move {
            while let Some(incoming) = endpoint.accept().await {
                if retry && !incoming.remote_address_validated() {
                    _ = incoming.retry();
                } else {
                    tokio::spawn(answer(incoming, update_keys));
                }
            }
        }))
    }

    fn client(options: &Options) -> Result<Self::Client> {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(&options.cert)?)?;
        let mut provider = default_provider();
        provider.kx_groups.retain(|group| !options.small_hello || group.name() == rustls::NamedGroup::X25519);
        let mut tls = rustls::ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        tls.alpn_protocols = vec![ALPN.into()];
        tls.key_log = Arc::new(rustls::KeyLogFile::new());
        let tls = QuicClientConfig::try_from(tls)?;
        Ok((quinn::ClientConfig::new(Arc::new(tls)), options.update_keys))
    }

    fn connect((config, update_keys): &Self::Client, server: SocketAddr, events: Events) -> Result<Self> {
        let endpoint = Endpoint::client(loopback_for(server))?;
        let connecting = endpoint.connect_with(config.clone(), server, SERVER_NAME)?;
        let connection = tokio::runtime::Handle::current().block_on(connecting)?;
        events.send(Event::Connected);
        tokio::spawn(report(connection.clone(), events.clone()));
        Ok(Self { endpoint, connection, events, update_keys: *update_keys })
    }

    fn echo(&mut self, sent: Vec<u8>) -> Result<()> {
        if self.update_keys {
            self.connection.force_key_update();
        }
        let (connection, events) = (self.connection.clone(), self.events.clone());
        tokio::spawn(async move {
            let (mut writer, mut reader) = connection.open_bi().await?;
            let write = async { anyhow::Ok(writer.write_all(&sent).await.map(|()| writer.finish())??) };
            let (written, received) = tokio::join!(write, reader.read_to_end(usize::MAX));
            events.send(Event::Echoed { sent, received: received? });
            written
        });
        Ok(())
    }

    fn send_datagram(&mut self, data: Vec<u8>) -> Result<()> {
        Ok(self.connection.send_datagram(data.into())?)
    }

    fn migrate(&mut self) -> Result<()> {
        Ok(self.endpoint.rebind(UdpSocket::bind(loopback_for(self.connection.remote_address()))?)?)
    }

    fn close(&mut self) -> Result<()> {
        self.connection.close(0u8.into(), b"");
        Ok(())
    }
}

async fn report(connection: Connection, events: Events) {
    loop {
        match connection.read_datagram().await {
            Ok(data) => events.send(Event::Datagram(data.into())),
            Err(ConnectionError::Reset) => return events.send(Event::Reset),
            Err(error) => return events.send(Event::Closed(error.to_string())),
        }
    }
}

async fn answer(incoming: Incoming, update_keys: bool) -> Result<()> {
    let connection = incoming.await?;
    loop {
        tokio::select! {
            data = connection.read_datagram() => connection.send_datagram(data?)?,
            stream = connection.accept_bi() => {
                let (mut writer, mut reader) = stream?;
                if update_keys {
                    connection.force_key_update();
                }
                // Dropping the writer finishes the stream.
                tokio::spawn(async move { tokio::io::copy(&mut reader, &mut writer).await });
            }
        }
    }
}
