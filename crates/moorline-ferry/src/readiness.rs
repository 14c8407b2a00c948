//! A ferry is of use only while its gateway is.

use crate::{Config, Ferry};
use moorline_core::ferry::{readiness_in, readiness_question};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::net::UdpSocket;
use tokio::time::timeout;

/// Well within the second that health checks usually wait.
const PATIENCE: Duration = Duration::from_millis(300);

impl Ferry {
    /// Whether a balancer should send newcomers here: the ferry does not drain, and its gateway has said that it is ready,
    /// and neither leaves nor has closed its port. Each call asks the gateway. Silence for 300 ms may be only load, so the last answer then stands.
    pub async fn is_ready(&self) -> bool {
        if self.is_draining() {
            return false;
        }
        let answer = match timeout(PATIENCE, ask_gateway(&self.0.config)).await {
            Ok(Ok(answer)) => answer,
            Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => Some(false),
            _ => None,
        };
        let last = &self.0.is_gateway_ready;
        answer.inspect(|&is_ready| last.store(is_ready, Relaxed)).unwrap_or_else(|| last.load(Relaxed))
    }
}

/// A new socket takes the way that a new tunnel's would, through a balancer too.
async fn ask_gateway(config: &Config) -> io::Result<Option<bool>> {
    let (socket, mut datagram) = (UdpSocket::from_std(config.socket_to_gateway()?)?, readiness_question());
    socket.send(&datagram).await?;
    let len = socket.recv(&mut datagram).await?;
    Ok(readiness_in(&datagram[..len]))
}
