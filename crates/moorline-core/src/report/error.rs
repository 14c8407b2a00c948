//! Why connections and streams end.

use std::borrow::Cow;
use std::fmt;
use thiserror::Error;

/// A QUIC transport error code (RFC 9000 20.1).
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Code(pub u64);

macro_rules! codes {
    ($($name:ident = $value:literal,)*) => {
        impl Code {
            $(#[doc = concat!("`", stringify!($name), "`")] pub const $name: Self = Self($value);)*
        }

        impl fmt::Display for Code {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                match (self.0, self.tls_alert()) {
                    $(($value, _) => formatter.write_str(stringify!($name)),)*
                    (_, Some(alert)) => write!(formatter, "TLS alert {:?}", rustls::AlertDescription::from(alert)),
                    (other, None) => write!(formatter, "error {other:#x}"),
                }
            }
        }
    };
}

codes! {
    NO_ERROR = 0x00,
    INTERNAL_ERROR = 0x01,
    CONNECTION_REFUSED = 0x02,
    FLOW_CONTROL_ERROR = 0x03,
    STREAM_LIMIT_ERROR = 0x04,
    STREAM_STATE_ERROR = 0x05,
    FINAL_SIZE_ERROR = 0x06,
    FRAME_ENCODING_ERROR = 0x07,
    TRANSPORT_PARAMETER_ERROR = 0x08,
    CONNECTION_ID_LIMIT_ERROR = 0x09,
    PROTOCOL_VIOLATION = 0x0a,
    INVALID_TOKEN = 0x0b,
    APPLICATION_ERROR = 0x0c,
    CRYPTO_BUFFER_EXCEEDED = 0x0d,
    KEY_UPDATE_ERROR = 0x0e,
    AEAD_LIMIT_REACHED = 0x0f,
    NO_VIABLE_PATH = 0x10,
}

impl Code {
    /// The code that carries a TLS alert (RFC 9001 4.8).
    pub const fn from_tls_alert(alert: u8) -> Self {
        Self(0x100 | alert as u64)
    }

    /// The TLS alert that it carries, if any.
    pub fn tls_alert(self) -> Option<u8> {
        (self.0 >> 8 == 1).then_some(self.0 as u8)
    }

    /// An error with this code.
    #[cold]
    pub fn because(self, reason: impl Into<Cow<'static, str>>) -> TransportError {
        TransportError { code: self, reason: reason.into() }
    }
}

impl fmt::Debug for Code {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A failure of QUIC or TLS itself. The reason may be a peer's text, so it is displayed escaped.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[error("{code}: {reason:?}")]
pub struct TransportError {
    /// What kind of failure.
    pub code: Code,
    /// An explanation for people.
    pub reason: Cow<'static, str>,
}

/// Who ended a connection, and why.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[non_exhaustive]
pub enum ConnectionError {
    /// This end's application closed it.
    #[error("closed by this end{}", if *.delivered { "" } else { ", with data not confirmed as delivered" })]
    Closed {
        /// Whether the peer had acknowledged every accepted byte and FIN, but for streams that this end's application
        /// had reset beforehand. A stream that the peer stopped needs no FIN.
        ///
        /// False does not say that anything was lost. [`Turn::close_delivery`](crate::Turn::close_delivery) tells bytes
        /// that were not acknowledged from [what cannot be known](CloseDelivery::Unknown).
        delivered: bool,
    },
    /// The peer's application closed it.
    #[error("closed by the peer with code {code}: {reason:?}")]
    PeerClosed {
        /// The application's code.
        code: u64,
        /// The application's explanation.
        reason: String,
    },
    /// This end's transport ended it: the peer broke the protocol, TLS failed, or a handler panicked.
    #[error("ended by this end's transport: {0}")]
    Failed(TransportError),
    /// The peer's transport ended or refused it.
    #[error("ended by the peer's transport: {0}")]
    PeerFailed(TransportError),
    /// The peer has lost the connection's state, and proved that with a stateless reset.
    #[error("reset: the peer has lost the connection's state")]
    Reset,
    /// Nothing arrived for the idle timeout, a failover gave a silent server up for one that answered, or a session left a gateway
    /// whose rooms answered nothing.
    #[error("timed out: the peer did not answer")]
    TimedOut,
    /// The handshake did not finish by its deadline.
    #[error("the handshake timed out")]
    HandshakeTimedOut,
    /// The system refused to send a dial's first packet, as it does without a route to the server.
    #[error("cannot send to the server: {reason}")]
    Unreachable {
        /// What the system said.
        reason: String,
    },
    /// The server does not speak QUIC version 1.
    #[error("the server does not speak QUIC version 1")]
    VersionMismatch,
    /// This end's endpoint was shut down.
    #[error("the endpoint was shut down")]
    EndpointStopped,
    /// It goes on in a successor or on another gateway. Only the handles are told so, and the peer notices nothing.
    #[error("the connection has moved to another process")]
    Moved,
    /// It was [sent to another gateway](crate::Turn::move_to_gateway), and that process or this one ended before the answer. Its
    /// handler was restored here only for its last calls, and may have been restored there too.
    #[error("the connection's move to another gateway had no answer")]
    MoveUnanswered,
}

/// What this end's close, abort or drain knows of the bytes that its streams had accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseDelivery {
    /// The peer's transport has all of them.
    Confirmed,
    /// It has acknowledged all of them, but that proves too little. A browser discards what its page has not read, and
    /// never says how much that was. And a member that a drain has cut off misses whatever is published afterwards.
    Unknown,
    /// Some were given up, or were never acknowledged.
    Incomplete,
}

/// The reason phrase of a drain's close.
#[doc(hidden)]
pub const DRAIN_REASON: &str = "the server is draining";

impl ConnectionError {
    /// Whether the peer's drain closed the connection, with whatever code. Another server may then take it.
    pub fn is_drain(&self) -> bool {
        matches!(self, Self::PeerClosed { reason, .. } if reason == DRAIN_REASON)
    }

    /// Why the server refused the handshake, if it did.
    pub fn refused(&self) -> Option<Refused> {
        let Self::PeerFailed(TransportError { code: Code::CONNECTION_REFUSED, reason }) = self else { return None };
        let known = [Refused::Draining, Refused::Overloaded].into_iter().find(|known| known.reason() == reason);
        Some(known.unwrap_or(Refused::Other))
    }
}

/// Why a server refused a handshake. It says so in the reason phrase of its CONNECTION_REFUSED, which is not
/// authenticated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Refused {
    /// It has been stopped or drains, so try another.
    Draining,
    /// It is short of time, memory or room for now.
    Overloaded,
    /// Its application said no, or it gave no reason that is known here.
    Other,
}

impl Refused {
    fn reason(self) -> &'static str {
        match self {
            Self::Draining => "draining",
            Self::Overloaded => "overloaded",
            Self::Other => "",
        }
    }
}

impl From<Refused> for TransportError {
    fn from(refused: Refused) -> Self {
        Code::CONNECTION_REFUSED.because(refused.reason())
    }
}

/// Why a stream takes no more data, or did not deliver what it took.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[non_exhaustive]
pub enum SendError {
    /// The peer stopped reading, with this code.
    #[error("the peer stopped reading, with code {0}")]
    Stopped(u64),
    /// This end reset the stream, with this code.
    #[error("the stream was reset by this end, with code {0}")]
    Reset(u64),
    /// Too much waited for a slow reader, so the stream was reset.
    #[error("the stream was reset because too much data waited for its reader")]
    Overflow,
    /// The stream was finished, has ended, has no sending half here, or was handed to a writer or a group.
    #[error("the stream is not open for sending")]
    NotOpen,
    /// The group that it was to join belongs to another endpoint. The stream is as it was.
    #[error("the group belongs to another endpoint")]
    ForeignGroup,
    /// A join to a group that spans a cluster takes a round trip, and only a greeting tells the peer from when it hears
    /// all. The stream is as it was.
    #[error(
        "a group that spans a cluster needs `join_with`, whose greeting may be empty. For a group of one gateway, call `local_group`"
    )]
    NoGreeting,
    /// A group that spans the cluster has lost its log, this gateway cannot reach it, or a replaced process has died too soon,
    /// so the stream was reset. What its member published may not have arrived. Joining again with another stream can work at once.
    #[error("the group's messages can no longer be given without a gap")]
    GroupLost,
    /// The connection has ended or is closing.
    #[error("the connection has ended: {0}")]
    Connection(ConnectionError),
}

/// A group holds as much as it may for members that have yet to get it, so the message was not published.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
#[error("the group's members have yet to get too many messages")]
pub struct Full;

/// Why a stream ended before its FIN.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[non_exhaustive]
pub enum ReadError {
    /// The peer reset the stream, with this code.
    #[error("the peer reset the stream, with code {0}")]
    Reset(u64),
    /// The endpoint was out of memory, and this stream held the most unread data. Or its handler
    /// [waited for more](crate::Handler::is_paused) than the window could grow to.
    #[error("the stream was stopped because its unread data passed the memory budget or the widest window")]
    Overflow,
    /// The connection ended first.
    #[error("the connection has ended: {0}")]
    Connection(ConnectionError),
    /// A predecessor had dropped this half, and parked the other.
    #[error("a predecessor had dropped the stream's receiving half")]
    Dropped,
    /// A message of the stream's member went to a log that is lost, so the peer was asked to stop. It may yet arrive.
    #[error("the stream was stopped because its group has lost a message")]
    GroupLost,
}

/// Why an unreliable datagram was not taken.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[non_exhaustive]
pub enum DatagramError {
    /// The peer does not accept datagrams. A browser accepts none that is empty.
    #[error("the peer does not accept datagrams")]
    Unsupported,
    /// It does not fit one packet.
    #[error("the datagram is larger than the {limit} bytes that fit")]
    TooLarge {
        /// The most that fits now.
        limit: usize,
    },
    /// Too many wait for the path already.
    #[error("too many datagrams wait to be sent")]
    Full,
    /// The connection has ended or is closing.
    #[error("the connection has ended")]
    Closed,
}

/// The connection has ended, so the operation was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
#[error("the connection has ended")]
pub struct Gone;

/// Why a connection could not even be attempted.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[non_exhaustive]
pub enum DialError {
    /// The server's name or the TLS settings are unusable.
    #[error("cannot start TLS: {0}")]
    Tls(TransportError),
    /// The settings are unusable.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The endpoint holds as many connections as it may.
    #[error("the endpoint is at its connection limit")]
    TooManyConnections,
    /// The endpoint was shut down.
    #[error("the endpoint was shut down")]
    EndpointStopped,
}

/// A setting is out of range. The text names it.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[error("{0}")]
pub struct ConfigError(pub Cow<'static, str>);
