//! Phones on Moorline's async handles. They drop handles as often as they end them, and cancel calls at random.

use super::{
    ANY_PORT, CLOSE_CODE, End, Failure, Halves, Handshake, Link, RESET_CODE, Receiving, STOP_CODE, STREAM_WINDOW,
    Sending,
};
use crate::dial::Call;
use async_trait::async_trait;
use moorline::{
    Client, ClientTls, ConnectError, Connection, ConnectionError, EndpointConfig, ReadError, RecvStream, SendError,
    SendStream,
};
use std::time::Duration;
use tokio::time::timeout;

struct Moorline {
    client: Client,
    connection: Connection,
}

pub fn dial(call: Call) -> anyhow::Result<Handshake> {
    let mut config = EndpointConfig::default();
    config.transport.idle_timeout = call.idle;
    config.transport.keep_alive = Some(call.keep_alive);
    config.transport.stream_window_max = STREAM_WINDOW;
    config.transport.dropped_code = RESET_CODE.into();
    let client = Client::builder(ClientTls::from_rustls(call.tls()?)?).config(config).bind(ANY_PORT.into())?;
    Ok(Box::pin(async move {
        let connection = client.connect(call.server, &call.name).await.map_err(|error| match error {
            ConnectError::Handshake(error) => end(error),
            other => End { how: "error", code: None, text: other.to_string() },
        })?;
        Ok(Box::new(Moorline { client, connection }) as _)
    }))
}

fn end(error: ConnectionError) -> End {
    let (how, code) = match error {
        ConnectionError::Closed { delivered: true } => ("closed_delivered", None),
        ConnectionError::Closed { delivered: false } => ("closed", None),
        ConnectionError::PeerClosed { code, .. } => ("peer_closed", Some(code)),
        ConnectionError::Reset => ("reset", None),
        ConnectionError::TimedOut | ConnectionError::HandshakeTimedOut => ("timeout", None),
        ConnectionError::Failed(_) if error.to_string().contains("NO_VIABLE_PATH") => ("no_path", None),
        _ if error.refused().is_some() => ("refused", None),
        _ => ("error", None),
    };
    End { how, code, text: error.to_string() }
}

/// How long a call is given before it is cancelled and made again.
fn patience() -> Duration {
    Duration::from_millis(if fastrand::u8(..4) == 0 { 0 } else { fastrand::u64(..2000) })
}

#[async_trait]
impl Link for Moorline {
    async fn open(&self) -> Option<Halves> {
        let (send, recv) = self.connection.open_bi().await.ok()?;
        Some((send.id().0, Box::new(send), Box::new(recv)))
    }

    async fn ended(&self) -> End {
        end(self.connection.closed().await)
    }

    fn round_trip(&self) -> Duration {
        self.connection.current_stats().rtt
    }

    fn may_roam(&self) -> bool {
        true
    }

    fn rebind(&self) -> anyhow::Result<()> {
        Ok(self.client.rebind_any()?)
    }

    fn update_keys(&self) {
        self.connection.update_keys();
    }

    fn close(&self) {
        if fastrand::bool() {
            drop(self.connection.close(CLOSE_CODE.into(), ""));
        } else {
            self.connection.abort(CLOSE_CODE.into(), "");
        }
    }
}

fn failure(error: SendError) -> Failure {
    match error {
        SendError::Stopped(code) => Failure::Peer(code),
        SendError::Connection(_) => Failure::Connection,
        other => Failure::Other(format!("{other:?}")),
    }
}

#[async_trait]
impl Sending for SendStream {
    async fn send(&mut self, data: &[u8]) -> Result<usize, Failure> {
        loop {
            if let Ok(result) = timeout(patience(), SendStream::send(self, data)).await {
                return result.map_err(failure);
            }
        }
    }

    async fn finish(&mut self) -> Result<(), Failure> {
        SendStream::finish(self).map_err(failure)?;
        loop {
            if let Ok(result) = timeout(patience(), self.delivered()).await {
                return result.map_err(failure);
            }
        }
    }

    fn reset(mut self: Box<Self>) {
        if fastrand::bool() {
            SendStream::reset(&mut self, RESET_CODE.into());
        }
    }
}

#[async_trait]
impl Receiving for RecvStream {
    async fn receive(&mut self) -> Result<Option<bytes::Bytes>, Failure> {
        loop {
            if let Ok(result) = timeout(patience(), self.recv()).await {
                return result.map_err(|error| match error {
                    ReadError::Reset(code) => Failure::Peer(code),
                    ReadError::Connection(_) => Failure::Connection,
                    other => Failure::Other(format!("{other:?}")),
                });
            }
        }
    }

    fn stop(self: Box<Self>) -> u32 {
        // A dropped handle has one code for both halves.
        if fastrand::bool() {
            return RESET_CODE;
        }
        RecvStream::stop(*self, STOP_CODE.into());
        STOP_CODE
    }
}
