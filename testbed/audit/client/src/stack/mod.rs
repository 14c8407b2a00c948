//! What a phone needs of a QUIC stack, and the stacks that give it.

mod moorline;
mod quinn;
#[cfg(feature = "s2n")]
mod s2n;
mod tap;

use crate::dial::Call;
use async_trait::async_trait;
use std::net::Ipv4Addr;
use std::time::Duration;

pub const ANY_PORT: (Ipv4Addr, u16) = (Ipv4Addr::UNSPECIFIED, 0);
pub const CLOSE_CODE: u32 = 5;
pub const RESET_CODE: u32 = 11;
pub const STOP_CODE: u32 = 12;
const STREAM_WINDOW: u32 = 65_536;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Stack {
    Quinn,
    Moorline,
    #[cfg(feature = "s2n")]
    S2n,
}

/// A handshake that is under way.
pub type Handshake = std::pin::Pin<Box<dyn Future<Output = Result<Box<dyn Link>, End>> + Send>>;

impl Stack {
    /// Dials from a socket of its own.
    pub fn dial(self, call: Call) -> anyhow::Result<Handshake> {
        match self {
            Self::Quinn => quinn::dial(call),
            Self::Moorline => moorline::dial(call),
            #[cfg(feature = "s2n")]
            Self::S2n => s2n::dial(call),
        }
    }

    /// Whether it takes the rustls configuration that carries a handshake's flaw.
    pub fn uses_rustls(self) -> bool {
        matches!(self, Self::Quinn | Self::Moorline)
    }
}

/// How a connection ended.
#[derive(Clone)]
pub struct End {
    pub how: &'static str,
    pub code: Option<u64>,
    pub text: String,
}

/// Why one half of a stream failed.
pub enum Failure {
    /// The peer reset or stopped it, with this code.
    Peer(u64),
    Connection,
    /// A cause that no phone has given reason for.
    Other(String),
}

pub type Halves = (u64, Box<dyn Sending>, Box<dyn Receiving>);

/// An established connection.
#[async_trait]
pub trait Link: Send + Sync {
    /// A stream's number and halves. `None` if the connection has ended.
    async fn open(&self) -> Option<Halves>;
    async fn ended(&self) -> End;
    fn round_trip(&self) -> Duration;
    /// Whether the stack can change port and keys now.
    fn may_roam(&self) -> bool {
        false
    }
    fn rebind(&self) -> anyhow::Result<()> {
        anyhow::bail!("this stack cannot change port")
    }
    fn update_keys(&self) {}
    /// On a tapped stack that has kept its port, loses the next datagram that is large enough to hold a download.
    fn lose_next_large(&self) {}
    fn close(&self);
}

#[async_trait]
pub trait Sending: Send {
    /// Cancel-safe.
    async fn send(&mut self, data: &[u8]) -> Result<usize, Failure>;
    /// Sends FIN, and waits until all is acknowledged.
    async fn finish(&mut self) -> Result<(), Failure>;
    fn reset(self: Box<Self>);
}

#[async_trait]
pub trait Receiving: Send {
    /// Cancel-safe. `None` is the stream's end.
    async fn receive(&mut self) -> Result<Option<bytes::Bytes>, Failure>;
    /// Returns the code that the peer is given.
    fn stop(self: Box<Self>) -> u32;
}
