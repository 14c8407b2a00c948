//! One WebSocket over TLS, on a socket that never blocks.

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use moorline_core::driver::BATCH;
use moorline_core::ferry::{self, TunnelEvent};
use moorline_core::{Dial, Network};
use rustls::ClientConnection;
use socket2::{Domain, Socket, Type};
use std::error::Error;
use std::io::ErrorKind::{NotConnected, WouldBlock};
use std::io::{self, Read, Write};
use std::mem;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tungstenite::handshake::MidHandshake;
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{ClientHandshake, HandshakeError, Message, WebSocket};

pub(super) type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

pub(super) struct Plan {
    pub ferry: SocketAddr,
    pub source: Option<IpAddr>,
    pub network: Network,
    pub server: Dial,
    /// The bytes that the worker has queued, and TCP has not taken.
    pub unsent: Arc<AtomicUsize>,
}

pub(super) enum Stage {
    Planned,
    Opening(Handshake),
    /// Another thread has its handshake.
    Away,
    Open(Box<WebSocket<Tls>>),
}

pub(super) enum Handshake {
    Connecting(TcpStream, Box<Dial>),
    Upgrading(Box<MidHandshake<ClientHandshake<Tls>>>),
}

pub(super) struct Tunnel {
    plan: Plan,
    stage: Stage,
    queued: Vec<Vec<u8>>,
    /// The bytes that the WebSocket has had since it was last flushed.
    unflushed: usize,
    may_read: bool,
    is_connected: bool,
}

impl Tunnel {
    pub fn new(plan: Plan) -> Self {
        Self { plan, stage: Stage::Planned, queued: Vec::new(), unflushed: 0, may_read: false, is_connected: false }
    }

    pub fn ferry(&self) -> SocketAddr {
        self.plan.ferry
    }

    pub fn queue(&mut self, datagram: Vec<u8>) {
        self.queued.push(datagram);
    }

    pub fn on_ready(&mut self) {
        self.may_read = true;
    }

    /// Gives out the handshake if its socket has news. [`Self::on_stepped`] takes it back.
    pub fn due_handshake(&mut self) -> Option<Handshake> {
        match mem::replace(&mut self.stage, Stage::Away) {
            Stage::Opening(handshake) if mem::take(&mut self.may_read) => return Some(handshake),
            stage => self.stage = stage,
        }
        None
    }

    pub fn on_stepped(&mut self, stage: Stage, report: &mut dyn FnMut(TunnelEvent)) {
        let is_open = matches!(stage, Stage::Open(_));
        if !matches!(stage, Stage::Opening(Handshake::Connecting(..))) && !mem::replace(&mut self.is_connected, true) {
            report(TunnelEvent::Connected);
        }
        self.stage = stage;
        self.may_read |= is_open;
        if is_open {
            report(TunnelEvent::Opened);
        }
    }

    /// Does what the socket allows, and returns whether there may be more to read.
    pub fn serve(&mut self, registry: &Registry, token: Token, report: &mut dyn FnMut(TunnelEvent)) -> Outcome<bool> {
        if matches!(self.stage, Stage::Planned) {
            let mut stream = connect(&self.plan)?;
            registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
            self.stage = Stage::Opening(Handshake::Connecting(stream, self.plan.server.clone().into()));
        }
        let Stage::Open(socket) = &mut self.stage else { return Ok(false) };
        for datagram in self.queued.drain(..) {
            self.unflushed += datagram.len();
            unless_blocked(socket.write(Message::binary(datagram)))?;
        }
        if unless_blocked(socket.flush())?.is_some() {
            self.plan.unsent.fetch_sub(mem::take(&mut self.unflushed), Relaxed);
        }
        for _ in 0..if self.may_read { BATCH } else { 0 } {
            match unless_blocked(socket.read())? {
                Some(Message::Binary(datagram)) => report(TunnelEvent::Datagram(datagram.to_vec())),
                Some(Message::Close(_)) => return Err("it has closed the tunnel".into()),
                Some(_) => {}
                None => {
                    self.may_read = false;
                    break;
                }
            }
        }
        Ok(self.may_read)
    }
}

impl Handshake {
    /// It calls the application's verifier, which may block.
    pub fn step(self) -> Outcome<Stage> {
        let upgraded = match self {
            Self::Connecting(stream, server) => match stream.take_error()?.map_or_else(|| stream.peer_addr(), Err) {
                Err(error) if error.kind() == NotConnected => {
                    return Ok(Stage::Opening(Self::Connecting(stream, server)));
                }
                connected => {
                    let (Dial { tls, server_name: name, .. }, port) = (&*server, connected?.port());
                    let session = ClientConnection::new(tls.for_tcp()?.into(), name.clone().try_into()?)?;
                    tungstenite::client::client_with_config(url(name, port), Tls { session, stream }, Some(config()))
                }
            },
            Self::Upgrading(upgrade) => upgrade.handshake(),
        };
        match upgraded {
            Ok((socket, _)) => Ok(Stage::Open(Box::new(socket))),
            Err(HandshakeError::Interrupted(upgrade)) => Ok(Stage::Opening(Self::Upgrading(Box::new(upgrade)))),
            Err(HandshakeError::Failure(tungstenite::Error::Io(error))) => Err(error.into()),
            Err(HandshakeError::Failure(error)) => Err(error.into()),
        }
    }
}

fn url(name: &str, port: u16) -> String {
    let host = if name.contains(':') { &format!("[{name}]") } else { name };
    // RFC 6455 4.1. A proxy's rule for the name does not expect the default port.
    let port = if port == 443 { String::new() } else { format!(":{port}") };
    format!("wss://{host}{port}{}", ferry::PATH)
}

fn config() -> WebSocketConfig {
    let size_max = Some(ferry::DATAGRAM_SIZE_MAX);
    WebSocketConfig::default().read_buffer_size(4096).max_message_size(size_max).max_frame_size(size_max)
}

fn connect(plan: &Plan) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(plan.ferry), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    #[cfg(any(target_os = "linux", target_os = "android"))]
    socket.set_tcp_notsent_lowat(ferry::TCP_UNSENT_MAX).ok();
    moorline_io::bind_to_network(&socket, plan.ferry, plan.network)?;
    plan.source.map_or(Ok(()), |source| socket.bind(&SocketAddr::new(source, 0).into()))?;
    match socket.connect(&plan.ferry.into()) {
        #[cfg(unix)]
        Err(error) if error.raw_os_error() == Some(libc::EINPROGRESS) => {}
        Err(error) if error.kind() != WouldBlock => return Err(error),
        _ => {}
    }
    Ok(TcpStream::from_std(socket.into()))
}

fn unless_blocked<T>(result: tungstenite::Result<T>) -> Outcome<Option<T>> {
    match result {
        Err(tungstenite::Error::Io(error)) if error.kind() == WouldBlock => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// Unlike `rustls::StreamOwned`, it goes on reading while its writes are blocked.
pub(super) struct Tls {
    session: ClientConnection,
    stream: TcpStream,
}

impl Read for Tls {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            self.flush().or_else(|error| if error.kind() == WouldBlock { Ok(()) } else { Err(error) })?;
            match self.session.reader().read(buffer) {
                Err(error) if error.kind() == WouldBlock => {}
                read => return read,
            }
            self.session.read_tls(&mut self.stream)?;
            self.session.process_new_packets().map_err(io::Error::other)?;
        }
    }
}

impl Write for Tls {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        self.session.writer().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.session.wants_write() {
            self.session.write_tls(&mut Unvectored(&self.stream))?;
        }
        Ok(())
    }
}

/// Only a plain write has MSG_NOSIGNAL. A vectored one to a ferry that has gone would kill a C program with SIGPIPE.
struct Unvectored<'a>(&'a TcpStream);

impl Write for Unvectored<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_tunnel_names_its_port_unless_that_is_the_default() {
        assert_eq!(
            [url("a.test", 443), url("::1", 80)],
            ["wss://a.test", "wss://[::1]:80"].map(|it| it.to_owned() + ferry::PATH)
        );
    }

    #[test]
    fn a_write_to_a_tunnel_that_has_ended_raises_no_sigpipe() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        stream.shutdown(std::net::Shutdown::Write).unwrap();
        let config = crate::ClientTls::pinned(vec![0].into()).build().unwrap().for_tcp().unwrap();
        let session = ClientConnection::new(config.into(), "localhost".try_into().unwrap()).unwrap();
        let mut tls = Tls { session, stream: TcpStream::from_std(stream) };
        let is_raised = Arc::default();
        signal_hook::flag::register(libc::SIGPIPE, Arc::clone(&is_raised)).unwrap();
        assert_eq!(tls.flush().unwrap_err().kind(), io::ErrorKind::BrokenPipe);
        assert!(!is_raised.load(Relaxed), "a C program would have been killed");
    }
}
