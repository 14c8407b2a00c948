//! What the Rust peers share: their flags, and the client's commands. `testbed/interop/README.md` has the protocol.

use anyhow::{Context, Result, bail, ensure};
use clap::{Parser, ValueEnum};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

/// The application protocol.
pub const ALPN: &[u8] = b"echo";
/// The name in the server's certificate.
pub const SERVER_NAME: &str = "localhost";
/// What a server derives its reset tokens from, so that they survive a restart.
pub const RESET_SECRET: [u8; 32] = [7; 32];
/// Streams that a client may have open at once.
pub const STREAMS_MAX: u16 = 100;
/// Longer than any case waits.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, ValueEnum)]
enum Role {
    Client,
    Server,
}

/// An echo client or server, which runs until its input ends.
#[derive(Clone, Parser)]
pub struct Options {
    role: Role,
    /// The server's address.
    #[arg(long, default_value = "127.0.0.1:4433")]
    pub listen: SocketAddr,
    /// The server's certificate, or the authority that a client trusts.
    #[arg(long)]
    pub cert: String,
    /// The server's private key.
    #[arg(long, default_value = "key.pem")]
    pub key: String,
    /// Answer every new client with a Retry.
    #[arg(long)]
    pub retry: bool,
    /// Start a key update with every stream.
    #[arg(long)]
    pub update_keys: bool,
    /// Prefer ChaCha20. Of the other stacks, only a server that would overrule the client needs to act on this.
    #[arg(long)]
    pub chacha20: bool,
    /// Offer no post-quantum key, so that the ClientHello fits one datagram (Moorline and quinn only).
    #[arg(long)]
    pub small_hello: bool,
}

/// What a client's stack reports.
#[derive(Debug)]
pub enum Event {
    /// The handshake is complete.
    Connected,
    /// A stream's echo has ended.
    Echoed {
        /// What the stream was given.
        sent: Vec<u8>,
        /// What came back.
        received: Vec<u8>,
    },
    /// A datagram has arrived.
    Datagram(Vec<u8>),
    /// A stateless reset ended the connection.
    Reset,
    /// Something else ended it.
    Closed(String),
}

/// Where a connection sends its events.
#[derive(Clone)]
pub struct Events(Sender<Event>);

impl Events {
    /// Reports an event, unless the client has gone on to another connection.
    pub fn send(&self, event: Event) {
        _ = self.0.send(event);
    }
}

/// One QUIC stack. The value is a client's connection, whose calls only start the work.
pub trait Stack: Sized {
    /// What a client keeps from one connection to the next, session tickets included.
    type Client;

    /// Starts a server, which runs for as long as the result is kept.
    fn serve(options: &Options) -> Result<impl Sized>;
    /// Prepares a client.
    fn client(options: &Options) -> Result<Self::Client>;
    /// Dials from a new socket.
    fn connect(client: &Self::Client, server: SocketAddr, events: Events) -> Result<Self>;
    /// Sends `data` and FIN on a new stream, once the server allows one.
    fn echo(&mut self, data: Vec<u8>) -> Result<()>;
    /// Sends an unreliable datagram.
    fn send_datagram(&mut self, data: Vec<u8>) -> Result<()>;
    /// Moves to a new socket and connection ID.
    fn migrate(&mut self) -> Result<()>;
    /// Closes with application code 0.
    fn close(&mut self) -> Result<()>;
}

/// Any free port on the loopback address of the same family.
pub fn loopback_for(server: SocketAddr) -> SocketAddr {
    if server.is_ipv4() { (Ipv4Addr::LOCALHOST, 0).into() } else { (Ipv6Addr::LOCALHOST, 0).into() }
}

/// Runs the program.
pub fn main<S: Stack>() -> Result<()> {
    let options = Options::parse();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let _context = runtime.enter();
    match options.role {
        Role::Server => {
            let _server = S::serve(&options)?;
            println!("ok");
            std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
        }
        Role::Client => {
            let client = S::client(&options)?;
            let mut connections = Vec::new();
            println!("ok");
            for line in std::io::stdin().lines() {
                match obey::<S>(&line?, &client, &mut connections) {
                    Ok(()) => println!("ok"),
                    Err(error) => println!("{error:#}"),
                }
            }
        }
    }
    Ok(())
}

/// Old connections are kept, so that their last packets leave.
fn obey<S: Stack>(line: &str, client: &S::Client, connections: &mut Vec<(S, Receiver<Event>)>) -> Result<()> {
    let words: Vec<&str> = line.split_whitespace().collect();
    if let ["connect", server] = words[..] {
        let (sender, events) = mpsc::channel();
        let connection = S::connect(client, server.parse()?, Events(sender))?;
        let event = next(&events)?;
        ensure!(matches!(event, Event::Connected), "an event came before the handshake: {event:?}");
        connections.push((connection, events));
        return Ok(());
    }
    let (connection, events) = connections.last_mut().context("not connected")?;
    match words[..] {
        ["echo", streams, size] => {
            let streams: usize = streams.parse()?;
            for _ in 0..streams {
                connection.echo(random(size.parse()?))?;
            }
            for _ in 0..streams {
                let intact = matches!(next(events)?, Event::Echoed { sent, received } if sent == received);
                ensure!(intact, "wrong echo");
            }
            Ok(())
        }
        ["datagram", size] => {
            let sent = random(size.parse()?);
            connection.send_datagram(sent.clone())?;
            ensure!(matches!(next(events)?, Event::Datagram(received) if sent == received), "wrong echo");
            Ok(())
        }
        ["migrate"] => connection.migrate(),
        ["close"] => connection.close(),
        _ => bail!("unknown command"),
    }
}

fn next(events: &Receiver<Event>) -> Result<Event> {
    match events.recv()? {
        Event::Reset => bail!("reset"),
        Event::Closed(cause) => bail!("closed: {cause}"),
        event => Ok(event),
    }
}

/// Random bytes.
pub fn random(size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has randomness");
    bytes
}

/// The reset token of a connection ID, for the stacks that leave this to their user.
pub fn reset_token(id: &[u8]) -> [u8; 16] {
    use aws_lc_rs::hmac;
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &RESET_SECRET), id);
    *tag.as_ref().first_chunk().expect("a tag has 32 bytes")
}
