//! Phones on s2n-quic, which has no call to change port or keys.

use super::{
    ANY_PORT, CLOSE_CODE, End, Failure, Halves, Handshake, Link, RESET_CODE, Receiving, STOP_CODE, STREAM_WINDOW,
    Sending,
};
use crate::dial::Call;
use async_trait::async_trait;
use s2n_quic::client::Connect;
use s2n_quic::connection::{Error, Handle};
use s2n_quic::provider::{limits::Limits, tls};
use s2n_quic::stream::{self, ReceiveStream, SendStream};
use std::net::SocketAddr;
use std::time::Duration;
use tokio::sync::watch;

/// RFC 9000 20.1.
const CONNECTION_REFUSED: u64 = 2;

struct S2n {
    _client: s2n_quic::Client,
    connection: Handle,
    end: watch::Receiver<Option<End>>,
    handshake: Duration,
}

pub fn dial(call: Call) -> anyhow::Result<Handshake> {
    let tls = tls::default::Client::builder().with_empty_trust_store()?.with_certificate(call.authority)?;
    let limits = Limits::new().with_max_idle_timeout(call.idle)?.with_max_keep_alive_period(call.keep_alive)?;
    let client = s2n_quic::Client::builder()
        .with_tls(tls.with_application_protocols([call.protocol])?.build()?)?
        .with_limits(limits.with_bidirectional_local_data_window(STREAM_WINDOW.into())?)?
        .with_io(SocketAddr::from(ANY_PORT))?
        .start()?;
    Ok(Box::pin(async move {
        let began = std::time::Instant::now();
        let connecting = client.connect(Connect::new(call.server).with_server_name(call.name));
        let (mut connection, mut acceptor) = connecting.await.map_err(end)?.split();
        connection.keep_alive(true).map_err(end)?;
        let (report, ended) = watch::channel(None);
        let mut handle = connection.clone();
        // The server opens no streams, so this waits for the end. After a timeout only another call has the error.
        tokio::spawn(async move {
            let error = acceptor.accept().await.err().or_else(|| handle.ping().err());
            report.send(Some(end(error.unwrap_or_else(Error::unspecified))))
        });
        Ok(Box::new(S2n { _client: client, connection, end: ended, handshake: began.elapsed() }) as _)
    }))
}

fn end(error: Error) -> End {
    let (how, code) = match error {
        Error::Application { initiator, .. } | Error::Closed { initiator, .. } if initiator.is_local() => {
            ("closed", None)
        }
        Error::Application { error, .. } => ("peer_closed", Some(error.into())),
        Error::Transport { code, .. } if code.as_u64() == CONNECTION_REFUSED => ("refused", None),
        Error::StatelessReset { .. } => ("reset", None),
        Error::IdleTimerExpired { .. } | Error::MaxHandshakeDurationExceeded { .. } => ("timeout", None),
        _ => ("error", None),
    };
    End { how, code, text: error.to_string() }
}

#[async_trait]
impl Link for S2n {
    async fn open(&self) -> Option<Halves> {
        let (recv, send) = self.connection.clone().open_bidirectional_stream().await.ok()?.split();
        Some((send.id(), Box::new(send), Box::new(recv)))
    }

    async fn ended(&self) -> End {
        let mut end = self.end.clone();
        end.wait_for(Option::is_some).await.ok().and_then(|end| end.clone()).expect("the end is always reported")
    }

    /// The handshake's, since s2n-quic gives its own figure only to a subscriber.
    fn round_trip(&self) -> Duration {
        self.handshake
    }

    fn close(&self) {
        self.connection.close(CLOSE_CODE.into());
    }
}

fn failure(error: stream::Error) -> Failure {
    match error {
        stream::Error::StreamReset { error, .. } => Failure::Peer(error.into()),
        stream::Error::ConnectionError { .. } => Failure::Connection,
        other => Failure::Other(format!("{other:?}")),
    }
}

#[async_trait]
impl Sending for SendStream {
    async fn send(&mut self, data: &[u8]) -> Result<usize, Failure> {
        SendStream::send(self, data.to_vec().into()).await.map(|()| data.len()).map_err(failure)
    }

    async fn finish(&mut self) -> Result<(), Failure> {
        self.close().await.map_err(failure)
    }

    fn reset(mut self: Box<Self>) {
        _ = SendStream::reset(&mut self, RESET_CODE.into());
    }
}

#[async_trait]
impl Receiving for ReceiveStream {
    async fn receive(&mut self) -> Result<Option<bytes::Bytes>, Failure> {
        ReceiveStream::receive(self).await.map_err(failure)
    }

    fn stop(mut self: Box<Self>) -> u32 {
        _ = self.stop_sending(STOP_CODE.into());
        STOP_CODE
    }
}
