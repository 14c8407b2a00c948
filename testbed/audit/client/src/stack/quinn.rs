//! Phones on quinn, whose sockets are tapped.

use super::tap::{Detail, Tap};
use super::{
    ANY_PORT, CLOSE_CODE, End, Failure, Halves, Handshake, Link, RESET_CODE, Receiving, STOP_CODE, STREAM_WINDOW,
    Sending,
};
use crate::dial::Call;
use crate::roles::Role;
use async_trait::async_trait;
use audit_record::Log;
use quinn::crypto::rustls::QuicClientConfig;
use quinn::{
    ClientConfig, Connection, ConnectionError, Endpoint, EndpointConfig, ReadError, RecvStream, SendStream,
    TokioRuntime, TransportConfig, TransportErrorCode, WriteError,
};
use std::net::UdpSocket;
use std::sync::{Arc, Weak};
use std::time::Duration;

struct Quinn {
    endpoint: Endpoint,
    connection: Connection,
    log: Log,
    first_port: Weak<Tap>,
}

pub fn dial(call: Call) -> anyhow::Result<Handshake> {
    let mut transport = TransportConfig::default();
    transport.max_idle_timeout(Some(call.idle.try_into()?)).keep_alive_interval(Some(call.keep_alive));
    transport.stream_receive_window(STREAM_WINDOW.into());
    let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(call.tls()?)?));
    config.transport_config(Arc::new(transport));
    let detail = if call.role == Role::Sleeper { Detail::Everything } else { Detail::NewIds };
    let socket = Tap::new(UdpSocket::bind(ANY_PORT)?, call.log, detail)?;
    let first_port = Arc::downgrade(&socket);
    let endpoint = Endpoint::new_with_abstract_socket(EndpointConfig::default(), None, socket, Arc::new(TokioRuntime))?;
    let connecting = endpoint.connect_with(config, call.server, &call.name)?;
    Ok(Box::pin(async move {
        let connection = connecting.await.map_err(end)?;
        Ok(Box::new(Quinn { endpoint, connection, log: call.log, first_port }) as _)
    }))
}

fn end(error: ConnectionError) -> End {
    let (how, code) = match &error {
        ConnectionError::LocallyClosed => ("closed", None),
        ConnectionError::ApplicationClosed(close) => ("peer_closed", Some(close.error_code.into_inner())),
        ConnectionError::ConnectionClosed(close) if close.error_code == TransportErrorCode::CONNECTION_REFUSED => {
            ("refused", None)
        }
        ConnectionError::Reset => ("reset", None),
        ConnectionError::TimedOut => ("timeout", None),
        _ => ("error", None),
    };
    End { how, code, text: error.to_string() }
}

#[async_trait]
impl Link for Quinn {
    async fn open(&self) -> Option<Halves> {
        let (send, recv) = self.connection.open_bi().await.ok()?;
        Some((send.id().into(), Box::new(send), Box::new(recv)))
    }

    async fn ended(&self) -> End {
        end(self.connection.closed().await)
    }

    fn round_trip(&self) -> Duration {
        self.connection.rtt()
    }

    /// Both are forbidden until the handshake is confirmed (RFC 9000 9, RFC 9001 6.1).
    fn may_roam(&self) -> bool {
        self.connection.stats().frame_rx.handshake_done > 0
    }

    fn rebind(&self) -> anyhow::Result<()> {
        Ok(self.endpoint.rebind_abstract(Tap::new(UdpSocket::bind(ANY_PORT)?, self.log, Detail::NewIds)?)?)
    }

    fn update_keys(&self) {
        self.connection.force_key_update();
    }

    fn lose_next_large(&self) {
        self.first_port.upgrade().inspect(|tap| tap.lose_next_large());
    }

    fn close(&self) {
        self.connection.close(CLOSE_CODE.into(), b"");
    }
}

#[async_trait]
impl Sending for SendStream {
    async fn send(&mut self, data: &[u8]) -> Result<usize, Failure> {
        self.write(data).await.map_err(|error| match error {
            WriteError::Stopped(code) => Failure::Peer(code.into()),
            _ => Failure::Connection,
        })
    }

    async fn finish(&mut self) -> Result<(), Failure> {
        _ = SendStream::finish(self);
        self.stopped().await.or(Err(Failure::Connection))?.map_or(Ok(()), |code| Err(Failure::Peer(code.into())))
    }

    fn reset(mut self: Box<Self>) {
        _ = SendStream::reset(&mut self, RESET_CODE.into());
    }
}

#[async_trait]
impl Receiving for RecvStream {
    async fn receive(&mut self) -> Result<Option<bytes::Bytes>, Failure> {
        let mut buffer = vec![0; 32_768];
        match self.read(&mut buffer).await {
            Ok(length) => Ok(length.map(|length| bytes::Bytes::copy_from_slice(&buffer[..length]))),
            Err(ReadError::Reset(code)) => Err(Failure::Peer(code.into())),
            Err(_) => Err(Failure::Connection),
        }
    }

    fn stop(mut self: Box<Self>) -> u32 {
        // quinn has forgotten the stream if the latest read was its last.
        _ = RecvStream::stop(&mut self, STOP_CODE.into());
        STOP_CODE
    }
}
