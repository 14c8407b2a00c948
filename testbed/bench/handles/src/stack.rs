//! The few calls that the shapes need, on each stack with its default settings.

use anyhow::Result;
use bytes::Bytes;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

pub const ANY_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

pub trait Connection: Clone + Send + Sync + 'static {
    type Send: Sender;
    type Recv: Receiver;

    fn open(&self) -> impl Future<Output = Result<(Self::Send, Self::Recv)>> + Send;
    fn accept(&self) -> impl Future<Output = Result<(Self::Send, Self::Recv)>> + Send;
    fn put_datagram(&self, data: Bytes) -> Result<()>;
    fn get_datagram(&self) -> impl Future<Output = Result<Bytes>> + Send;
    fn packets_sent(&self) -> u64;
}

pub trait Sender: Send + 'static {
    fn put(&mut self, data: Bytes) -> impl Future<Output = Result<()>> + Send;
    fn end(&mut self) -> Result<()>;
}

pub trait Receiver: Send + 'static {
    fn get(&mut self) -> impl Future<Output = Result<Option<Bytes>>> + Send;
}

impl Connection for moorline::Connection {
    type Send = moorline::SendStream;
    type Recv = moorline::RecvStream;

    async fn open(&self) -> Result<(Self::Send, Self::Recv)> {
        Ok(self.open_bi().await?)
    }

    async fn accept(&self) -> Result<(Self::Send, Self::Recv)> {
        Ok(self.accept_bi().await?)
    }

    fn put_datagram(&self, data: Bytes) -> Result<()> {
        Ok(self.send_datagram(data)?)
    }

    async fn get_datagram(&self) -> Result<Bytes> {
        Ok(self.recv_datagram().await?)
    }

    fn packets_sent(&self) -> u64 {
        self.current_stats().packets_sent
    }
}

impl Sender for moorline::SendStream {
    async fn put(&mut self, mut data: Bytes) -> Result<()> {
        Ok(self.send_bytes(&mut data).await?)
    }

    fn end(&mut self) -> Result<()> {
        Ok(self.finish()?)
    }
}

impl Receiver for moorline::RecvStream {
    async fn get(&mut self) -> Result<Option<Bytes>> {
        Ok(self.recv().await?)
    }
}

impl Connection for quinn::Connection {
    type Send = quinn::SendStream;
    type Recv = quinn::RecvStream;

    async fn open(&self) -> Result<(Self::Send, Self::Recv)> {
        Ok(self.open_bi().await?)
    }

    async fn accept(&self) -> Result<(Self::Send, Self::Recv)> {
        Ok(self.accept_bi().await?)
    }

    fn put_datagram(&self, data: Bytes) -> Result<()> {
        Ok(self.send_datagram(data)?)
    }

    async fn get_datagram(&self) -> Result<Bytes> {
        Ok(self.read_datagram().await?)
    }

    fn packets_sent(&self) -> u64 {
        self.stats().path.sent_packets
    }
}

impl Sender for quinn::SendStream {
    async fn put(&mut self, data: Bytes) -> Result<()> {
        Ok(self.write_chunk(data).await?)
    }

    fn end(&mut self) -> Result<()> {
        Ok(self.finish()?)
    }
}

impl Receiver for quinn::RecvStream {
    async fn get(&mut self) -> Result<Option<Bytes>> {
        Ok(self.read_chunk(usize::MAX, true).await?.map(|chunk| chunk.bytes))
    }
}

pub fn listen_moorline(
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
    own_threads: bool,
) -> Result<moorline::Listener> {
    Ok(moorline::Server::builder(moorline::ServerTls::builder(vec![certificate], key).build()?)
        .own_threads(own_threads)
        .listen(ANY_PORT)?)
}

pub fn moorline_client(certificate: CertificateDer<'static>, own_threads: bool) -> Result<moorline::Client> {
    Ok(moorline::Client::builder(moorline::ClientTls::trusting(vec![certificate]).build()?)
        .own_threads(own_threads)
        .bind(ANY_PORT)?)
}

pub fn listen_quinn(certificate: CertificateDer<'static>, key: PrivateKeyDer<'static>) -> Result<quinn::Endpoint> {
    Ok(quinn::Endpoint::server(quinn::ServerConfig::with_single_cert(vec![certificate], key)?, ANY_PORT)?)
}

pub fn quinn_client(certificate: CertificateDer<'static>) -> Result<quinn::Endpoint> {
    let (mut roots, mut client) = (rustls::RootCertStore::empty(), quinn::Endpoint::client(ANY_PORT)?);
    roots.add(certificate)?;
    client.set_default_client_config(quinn::ClientConfig::with_root_certificates(Arc::new(roots))?);
    Ok(client)
}
