//! Errors with stable numbers, and the library's errors as those.

use moorline::{
    BindError, ConfigError, ConnectError, ConnectionError, DatagramError, DialError, ReadError, Refused, SendError,
};
use moorline_rooms::{End, PublishError, RequestError};
use std::borrow::Cow;
use std::ffi::c_char;
use std::fmt::Display;
use std::io;
use std::net::SocketAddr;

/// The outcome of a call, or of a connection. A number never changes its meaning, and later releases may add more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(i32)]
pub enum Status {
    #[default]
    Ok = 0,
    /// Nothing can be done or read now. It is no failure.
    WouldBlock = 1,
    /// The peer finished the stream, and all of it has been read. It is no failure.
    EndOfStream = 2,
    /// The handle is 0, was freed, or is of another kind.
    BadHandle = -1,
    /// A null pointer, bad text or an unusable setting.
    BadArgument = -2,
    /// The system refused a socket or a thread, or has no route.
    System = -3,
    /// A bug in the library.
    Internal = -4,
    /// The datagram or the message does not fit the path, its limit or the buffer.
    TooLarge = -5,
    /// The peer accepts no datagrams.
    Unsupported = -6,
    /// This end closed the connection or the session. In the event of its end: before all that was sent had arrived.
    Closed = -10,
    /// The peer's application closed the connection, with a code.
    PeerClosed = -11,
    /// The peer no longer knows the connection, as after a restart.
    ConnectionReset = -12,
    /// The peer did not answer.
    TimedOut = -13,
    /// The server is draining, so dial another.
    Draining = -14,
    /// The server is overloaded, so dial another or wait.
    Overloaded = -15,
    /// One end rejected the other's certificate or application protocol.
    Tls = -16,
    /// Either end's transport ended the connection, with a QUIC error code.
    Transport = -17,
    /// The sender reset the stream.
    StreamReset = -20,
    /// The reader stopped the stream.
    StreamStopped = -21,
    /// The stream was ended for holding too much.
    StreamOverflow = -22,
    /// The connection is not yet established, or the stream has no such half, or that half has been ended, or the
    /// member has left its room.
    NotOpen = -23,
    /// The server's application turned the room or the request down. `moorline_last_reason` has its words.
    Denied = -30,
    /// It turned the login down.
    LoginDenied = -31,
    /// The same player has joined the room from another session.
    Replaced = -32,
    /// The server's application removed the player, or closed the room.
    Kicked = -33,
    /// It would pass a limit of the session's or the server's.
    Full = -34,
    /// The session is in this room already.
    AlreadyJoined = -35,
    /// The gateway does not speak this version of the rooms protocol.
    Version = -36,
    /// The gateway broke that protocol, or serves no rooms.
    Broken = -37,
    /// The session was closed, and a message has an unknown fate or was never sent. Each room's events say which.
    Undelivered = -38,
}

/// A few fixed words for a status. `moorline_last_error` has the particulars.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_status_text(status: i32) -> *const c_char {
    use Status::*;
    let texts = [
        (Ok, c"ok"),
        (WouldBlock, c"would block"),
        (EndOfStream, c"end of stream"),
        (BadHandle, c"bad handle"),
        (BadArgument, c"bad argument"),
        (System, c"refused by the system"),
        (Internal, c"internal error"),
        (TooLarge, c"too large"),
        (Unsupported, c"unsupported by the peer"),
        (Closed, c"closed by this end"),
        (PeerClosed, c"closed by the peer"),
        (ConnectionReset, c"connection reset"),
        (TimedOut, c"timed out"),
        (Draining, c"the server is draining"),
        (Overloaded, c"the server is overloaded"),
        (Tls, c"TLS failure"),
        (Transport, c"transport error"),
        (StreamReset, c"stream reset"),
        (StreamStopped, c"stream stopped"),
        (StreamOverflow, c"stream overflow"),
        (NotOpen, c"not open"),
        (Denied, c"denied"),
        (LoginDenied, c"login denied"),
        (Replaced, c"replaced"),
        (Kicked, c"kicked"),
        (Full, c"full"),
        (AlreadyJoined, c"already joined"),
        (Version, c"version not spoken"),
        (Broken, c"broken protocol"),
        (Undelivered, c"undelivered"),
    ];
    texts.into_iter().find(|&(known, _)| known as i32 == status).map_or(c"unknown status", |(_, text)| text).as_ptr()
}

/// Any outcome but `Ok`.
pub struct Failure {
    pub status: Status,
    /// The peer's or the transport's code, where there is one.
    pub code: u64,
    pub text: Cow<'static, str>,
    /// What the server's application said.
    pub reason: Cow<'static, str>,
}

pub type Result<T = ()> = std::result::Result<T, Failure>;

impl Status {
    pub const fn because(self, text: &'static str) -> Failure {
        Failure { status: self, code: 0, text: Cow::Borrowed(text), reason: Cow::Borrowed("") }
    }

    pub fn of(self, error: impl Display) -> Failure {
        self.with_code(0, error)
    }

    fn with_code(self, code: u64, error: impl Display) -> Failure {
        Failure { code, text: error.to_string().into(), ..self.because("") }
    }
}

impl Failure {
    /// A dial or a connection to `remote` has failed.
    pub fn at(remote: SocketAddr, error: ConnectionError) -> Self {
        let cause = Self::from(error);
        // The cause names a host that has no address.
        let is_named = remote.ip().is_unspecified();
        if is_named { cause } else { Self { text: format!("{remote}: {}", cause.text).into(), ..cause } }
    }
}

const NO_APPLICATION_PROTOCOL: u64 = 0x178;

pub const WOULD_BLOCK: Failure = Status::WouldBlock.because("");

impl From<ConnectionError> for Failure {
    fn from(error: ConnectionError) -> Self {
        use ConnectionError::*;
        let (status, code) = match (&error, error.refused()) {
            (_, Some(Refused::Draining)) => (Status::Draining, 0),
            (_, Some(Refused::Overloaded)) => (Status::Overloaded, 0),
            (Closed { .. } | EndpointStopped, _) => (Status::Closed, 0),
            (&PeerClosed { code, .. }, _) => (Status::PeerClosed, code),
            (Unreachable { .. }, _) => (Status::System, 0),
            (Reset, _) => (Status::ConnectionReset, 0),
            (TimedOut | HandshakeTimedOut, _) => (Status::TimedOut, 0),
            (Failed(cause) | PeerFailed(cause), _) if cause.code.tls_alert().is_some() => (Status::Tls, cause.code.0),
            (Failed(cause) | PeerFailed(cause), _) => (Status::Transport, cause.code.0),
            _ => (Status::Transport, 0),
        };
        if status == Status::Tls && code == NO_APPLICATION_PROTOCOL {
            return status.with_code(code, format!("{error}. Set the config's `alpn` to the server's protocol"));
        }
        status.with_code(code, error)
    }
}

impl From<ConnectError> for Failure {
    fn from(error: ConnectError) -> Self {
        match error {
            ConnectError::Handshake(error) => error.into(),
            ConnectError::Dial(DialError::Tls(_) | DialError::Config(_)) => Status::BadArgument.of(error),
            _ => Status::System.of(error),
        }
    }
}

impl From<SendError> for Failure {
    fn from(error: SendError) -> Self {
        match error {
            SendError::Connection(error) => error.into(),
            SendError::Stopped(code) => Status::StreamStopped.with_code(code, error),
            SendError::Reset(code) => Status::StreamReset.with_code(code, error),
            SendError::Overflow => Status::StreamOverflow.of(error),
            _ => Status::NotOpen.of(error),
        }
    }
}

impl From<ReadError> for Failure {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Connection(error) => error.into(),
            ReadError::Reset(code) => Status::StreamReset.with_code(code, error),
            _ => Status::StreamOverflow.of(error),
        }
    }
}

impl From<DatagramError> for Failure {
    fn from(error: DatagramError) -> Self {
        match error {
            DatagramError::Unsupported => Status::Unsupported.of(error),
            DatagramError::TooLarge { .. } => Status::TooLarge.of(error),
            DatagramError::Closed => Status::Closed.of(error),
            _ => WOULD_BLOCK,
        }
    }
}

impl From<End> for Failure {
    fn from(end: End) -> Self {
        let (text, with) = (end.to_string().into(), |status: Status, reason: String| Self {
            reason: reason.into(),
            ..status.because("")
        });
        let cause = match end {
            End::Left => Status::NotOpen.because(""),
            End::Closed => Status::Closed.because(""),
            End::Denied(reason) => with(Status::Denied, reason),
            End::LoginDenied(reason) => with(Status::LoginDenied, reason),
            End::Replaced => Status::Replaced.because(""),
            End::Kicked(reason) => with(Status::Kicked, reason),
            End::Full(reason) => with(Status::Full, reason),
            End::AlreadyJoined => Status::AlreadyJoined.because(""),
            End::Version => Status::Version.because(""),
            End::Disconnected(error) => error.into(),
            _ => Status::Broken.because(""),
        };
        Self { text, ..cause }
    }
}

impl From<PublishError> for Failure {
    fn from(error: PublishError) -> Self {
        match error {
            PublishError::Ended(end) => end.into(),
            PublishError::TooLong => Status::TooLarge.of(error),
            _ => Status::Full.of(error),
        }
    }
}

impl From<RequestError> for Failure {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Ended(end) => end.into(),
            RequestError::TooLong => Status::TooLarge.of(error),
            _ => Status::Full.of(error),
        }
    }
}

impl From<BindError> for Failure {
    fn from(error: BindError) -> Self {
        if matches!(error, BindError::Config(_)) { Status::BadArgument } else { Status::System }.of(error)
    }
}

impl From<ConfigError> for Failure {
    fn from(error: ConfigError) -> Self {
        Status::BadArgument.of(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Status::System.of(error)
    }
}
