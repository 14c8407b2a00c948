//! A ferry's settings.

use crate::{FerryKey, IpNet};
use moorline_core::ConfigError;
use moorline_core::driver::canonical;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

/// A ferry's settings. Start from [`Config::new`] and change fields.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Config {
    /// The only address that the ferry sends to, or hears from.
    pub gateway: SocketAddr,
    /// The address that it sends from. By default the system chooses.
    pub source: Option<IpAddr>,
    /// Proves players' addresses to a gateway that has it too. Without it, the gateway sees the ferry's address.
    pub key: Option<FerryKey>,
    /// The proxies whose `X-Forwarded-For` is believed. None.
    pub proxies: Vec<IpNet>,
    /// Further tunnels are refused. Each takes a UDP port and two descriptors. 20,000.
    pub tunnels_max: usize,
    /// The same for one IPv4 address or IPv6 /64. 500.
    pub tunnels_per_address_max: usize,
    /// A tunnel that brings more in a second is read no faster. 5,000.
    pub datagrams_per_s_max: u32,
    /// The time for TLS and the WebSocket's request. 10 s.
    pub handshake_timeout: Duration,
    /// A tunnel is closed once it has carried nothing to its phone for this long. 60 s.
    pub idle_timeout: Duration,
}

impl Config {
    /// The defaults, for a ferry to this gateway.
    pub fn new(gateway: SocketAddr) -> Self {
        Self {
            gateway,
            source: None,
            key: None,
            proxies: Vec::new(),
            tunnels_max: 20_000,
            tunnels_per_address_max: 500,
            datagrams_per_s_max: 5_000,
            handshake_timeout: Duration::from_secs(10),
            idle_timeout: Duration::from_secs(60),
        }
    }

    pub(crate) fn checked(mut self) -> Result<Self, ConfigError> {
        let require = |holds: bool, rule: &'static str| holds.then_some(()).ok_or(ConfigError(rule.into()));
        self.gateway = canonical(self.gateway);
        let (gateway, day) = (self.gateway, Duration::from_secs(86_400));
        require(
            !gateway.ip().is_unspecified() && gateway.port() != 0,
            "the gateway's address must name a host and a port",
        )?;
        require(self.key.is_none() || gateway.is_ipv4(), "a ferry with a key must reach its gateway by IPv4")?;
        let counts = [self.tunnels_max, self.tunnels_per_address_max, self.datagrams_per_s_max as usize];
        require(!counts.contains(&0), "a ferry's limits must be at least 1")?;
        let is_sane = |timeout| (Duration::from_millis(1)..=day).contains(timeout);
        require(
            is_sane(&self.handshake_timeout) && is_sane(&self.idle_timeout),
            "a ferry's timeouts must be from 1 ms to 1 day",
        )?;
        let from = self.source.map(|source| format!(" from {source}")).unwrap_or_default();
        self.socket_to_gateway()
            .map_err(|error| ConfigError(format!("cannot send to {gateway}{from}: {error}").into()))?;
        Ok(self)
    }

    /// It is connected, so the kernel lets nothing pass to or from another address.
    pub(crate) fn socket_to_gateway(&self) -> io::Result<UdpSocket> {
        let any = if self.gateway.is_ipv4() { IpAddr::from([0; 4]) } else { IpAddr::from([0; 16]) };
        let socket = UdpSocket::bind((self.source.unwrap_or(any), 0))?;
        socket.connect(self.gateway)?;
        socket.set_nonblocking(true)?;
        Ok(socket)
    }
}
