//! quinn as a phone's stack.

use crate::puppet::{Event, Order, Strings};
use crate::record::End;
use crate::wire::address_near;
use quinn::crypto::rustls::QuicClientConfig;
use quinn::{ClientConfig, Connection, ConnectionError, Endpoint, ReadError, RecvStream, SendStream, TransportConfig};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

pub fn config(ca: &[u8]) -> anyhow::Result<ClientConfig> {
    let (mut roots, mut transport) = (rustls::RootCertStore::empty(), TransportConfig::default());
    roots.add(CertificateDer::from_pem_slice(ca)?)?;
    let builder = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let mut tls = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
    tls.alpn_protocols = vec![b"harbor/1".into()];
    transport.keep_alive_interval(Some(Duration::from_secs(10)));
    let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
    config.transport_config(Arc::new(transport));
    Ok(config)
}

pub fn dial(config: ClientConfig, server: SocketAddr, sources: Ipv4Addr, strings: Strings) -> anyhow::Result<()> {
    let endpoint = Endpoint::client((address_near(sources), 0).into())?;
    let connecting = endpoint.connect_with(config, server, "localhost")?;
    tokio::spawn(async move {
        let events = strings.events.clone();
        let error = match connecting.await {
            Ok(connection) => {
                _ = events.send(Event::Established);
                tokio::spawn(obey(endpoint, connection.clone(), sources, strings));
                connection.closed().await
            }
            Err(error) => error,
        };
        _ = events.send(Event::Closed(match error {
            ConnectionError::LocallyClosed => End::Abandoned,
            ConnectionError::ApplicationClosed(close) if close.error_code.into_inner() == 0 => End::Drained,
            ConnectionError::Reset => End::Reset,
            ConnectionError::TimedOut => End::TimedOut,
            other => End::Other(other.to_string()),
        }));
    });
    Ok(())
}

async fn obey(endpoint: Endpoint, connection: Connection, sources: Ipv4Addr, mut strings: Strings) {
    let mut writers = HashMap::new();
    while let Some(order) = strings.orders.recv().await {
        match order {
            Order::Open(id) => {
                let Ok((send, recv)) = connection.open_bi().await else { return };
                let (writer, orders) = unbounded_channel();
                writers.insert(id, writer);
                tokio::spawn(write(send, orders));
                tokio::spawn(read(id, recv, strings.events.clone()));
            }
            Order::Send(id, _) | Order::Finish(id) | Order::Reset(id) => _ = writers[&id].send(order),
            // Not before the handshake is confirmed (RFC 9000 9).
            Order::Migrate if connection.stats().frame_rx.handshake_done > 0 => {
                let socket = UdpSocket::bind((address_near(sources), 0));
                socket.and_then(|it| endpoint.rebind(it)).expect("every source address can be bound");
            }
            Order::Close => connection.close(0_u8.into(), b""),
            Order::Dial(_) | Order::Migrate => {}
        }
    }
}

async fn write(mut send: SendStream, mut orders: UnboundedReceiver<Order>) -> anyhow::Result<()> {
    loop {
        match orders.recv().await {
            Some(Order::Send(_, data)) if send.write_all(&data).await.is_ok() => {}
            Some(Order::Finish(_)) => return Ok(send.finish()?),
            _ => return Ok(send.reset(0_u8.into())?),
        }
    }
}

async fn read(id: u64, mut recv: RecvStream, events: UnboundedSender<Event>) -> anyhow::Result<()> {
    loop {
        match recv.read_chunk(usize::MAX, true).await {
            Ok(Some(chunk)) => events.send(Event::Data(id, chunk.bytes.into(), false))?,
            Ok(None) => return Ok(events.send(Event::Data(id, Vec::new(), true))?),
            Err(ReadError::Reset(code)) => return Ok(events.send(Event::Reset(id, code.into()))?),
            Err(other) => return Err(other.into()),
        }
    }
}
