//! The echo peer on quiche, which leaves sockets, routing, Retry and resets to its user.

use anyhow::Result;
use echo_peers::{
    ALPN, Event, Events, IDLE_TIMEOUT, Options, SERVER_NAME, STREAMS_MAX, Stack, loopback_for, random, reset_token,
};
use quiche::{Connection, ConnectionId, Header, RecvInfo, Type};
use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

const ID_LEN: usize = 16;
/// How often a quiet loop looks at its timers and commands.
const TICK: Duration = Duration::from_millis(2);

fn main() -> Result<()> {
    echo_peers::main::<Quiche>()
}

fn config() -> Result<quiche::Config> {
    let mut config = quiche::Config::new(quiche::PROTOCOL_VERSION)?;
    config.set_application_protos(&[ALPN])?;
    config.set_max_idle_timeout(IDLE_TIMEOUT.as_millis() as u64);
    config.set_initial_max_streams_bidi(STREAMS_MAX.into());
    config.set_initial_max_data(1 << 20);
    config.set_initial_max_stream_data_bidi_local(256 << 10);
    config.set_initial_max_stream_data_bidi_remote(256 << 10);
    config.set_active_connection_id_limit(8);
    config.enable_dgram(true, 16, 16);
    Ok(config)
}

fn bind(address: SocketAddr) -> Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket.set_read_timeout(Some(TICK))?;
    Ok(socket)
}

#[derive(Default)]
struct Stream {
    outgoing: Vec<u8>,
    written: usize,
    incoming: Vec<u8>,
    outgoing_complete: bool,
    finished: bool,
}

/// A connection, with the buffers of its streams.
struct Link {
    quic: Connection,
    streams: BTreeMap<u64, Stream>,
}

impl Link {
    /// Reads all streams. A server queues their bytes for echo; a client gets those that have ended.
    fn read(&mut self) -> Vec<Stream> {
        let (mut buffer, mut ended) = ([0; 16 << 10], Vec::new());
        for id in self.quic.readable() {
            while let Ok((length, fin)) = self.quic.stream_recv(id, &mut buffer) {
                let stream = self.streams.entry(id).or_default();
                if self.quic.is_server() {
                    stream.outgoing.extend(&buffer[..length]);
                    stream.outgoing_complete = fin;
                } else {
                    stream.incoming.extend(&buffer[..length]);
                    ended.extend(fin.then(|| self.streams.remove(&id)).flatten());
                }
            }
        }
        ended
    }

    fn write(&mut self, socket: &UdpSocket) -> Result<()> {
        if self.quic.timeout() == Some(Duration::ZERO) {
            self.quic.on_timeout();
        }
        while self.quic.is_established() && self.quic.scids_left() > 0 {
            let id = random(ID_LEN);
            self.quic.new_scid(&ConnectionId::from_ref(&id), u128::from_be_bytes(reset_token(&id)), false)?;
        }
        for (&id, stream) in self.streams.iter_mut().filter(|(_, stream)| !stream.finished) {
            if let Ok(taken) = self.quic.stream_send(id, &stream.outgoing[stream.written..], stream.outgoing_complete) {
                stream.written += taken;
                stream.finished = stream.outgoing_complete && stream.written == stream.outgoing.len();
            }
        }
        let mut datagram = [0; 1500];
        while let Ok((length, info)) = self.quic.send(&mut datagram) {
            if info.from == socket.local_addr()? {
                socket.send_to(&datagram[..length], info.to)?;
            }
        }
        Ok(())
    }
}

struct Server {
    socket: UdpSocket,
    config: quiche::Config,
    retry: bool,
    links: Vec<Link>,
}

impl Server {
    fn run(mut self) -> Result<()> {
        let mut buffer = [0; 65_536];
        loop {
            if let Ok((length, from)) = self.socket.recv_from(&mut buffer) {
                // A datagram that quiche refuses is dropped.
                _ = self.route(&mut buffer[..length], from);
            }
            for link in &mut self.links {
                link.read();
                while let Ok(length) = link.quic.dgram_recv(&mut buffer) {
                    link.quic.dgram_send(&buffer[..length])?;
                }
                link.write(&self.socket)?;
            }
        }
    }

    fn route(&mut self, datagram: &mut [u8], from: SocketAddr) -> Result<()> {
        let info = RecvInfo { from, to: self.socket.local_addr()? };
        let header = Header::from_slice(datagram, ID_LEN)?;
        // Our first ID is a function of the client's choice, so that all its Initials find one connection.
        let derived = ConnectionId::from_vec(reset_token(&[b"id", &*header.dcid].concat()).into());
        let owns = |link: &&mut Link| link.quic.source_ids().any(|id| *id == header.dcid || *id == derived);
        if let Some(link) = self.links.iter_mut().find(owns) {
            link.quic.recv(datagram, info)?;
            return Ok(());
        }
        let token = header.token.unwrap_or_default();
        match header.ty {
            Type::Short if datagram.len() > 42 => {
                self.socket.send_to(&[&[0x40], &random(25)[..], &reset_token(&header.dcid)].concat(), from)?;
            }
            Type::Initial if self.retry && token.is_empty() => {
                let length =
                    quiche::retry(&header.scid, &header.dcid, &derived, &header.dcid, header.version, datagram)?;
                self.socket.send_to(&datagram[..length], from)?;
            }
            Type::Initial => {
                let original = self.retry.then(|| ConnectionId::from_vec(token));
                let id = if self.retry { header.dcid } else { derived };
                self.config.set_stateless_reset_token(Some(u128::from_be_bytes(reset_token(&id))));
                let mut quic = quiche::accept(&id, original.as_ref(), info.to, from, &mut self.config)?;
                quic.recv(datagram, info)?;
                if !quic.is_closed() {
                    self.links.push(Link { quic, streams: BTreeMap::new() });
                }
            }
            _ => {}
        }
        Ok(())
    }
}

type Ticket = Arc<Mutex<Option<Vec<u8>>>>;
type Command = Box<dyn FnOnce(&mut Client) -> Result<()> + Send>;

struct Client {
    link: Link,
    socket: UdpSocket,
    opened: u64,
}

impl Client {
    fn run(mut self, commands: &mpsc::Receiver<Command>, events: &Events, ticket: &Ticket) -> Result<Event> {
        let (mut buffer, mut connected) = ([0; 65_536], false);
        while !self.link.quic.is_closed() {
            commands.try_iter().try_for_each(|command| command(&mut self))?;
            self.link.write(&self.socket)?;
            let quic = &mut self.link.quic;
            if let Ok((length, from)) = self.socket.recv_from(&mut buffer) {
                _ = quic.recv(&mut buffer[..length], RecvInfo { from, to: self.socket.local_addr()? });
            }
            if quic.is_established() && !std::mem::replace(&mut connected, true) {
                events.send(Event::Connected);
            }
            if let Some(session) = quic.session() {
                *ticket.lock().unwrap() = Some(session.into());
            }
            while let Ok(length) = quic.dgram_recv(&mut buffer) {
                events.send(Event::Datagram(buffer[..length].into()));
            }
            for stream in self.link.read() {
                events.send(Event::Echoed { sent: stream.outgoing, received: stream.incoming });
            }
        }
        let quic = &self.link.quic;
        Ok(match quic.peer_error().or(quic.local_error()) {
            Some(error) => Event::Closed(format!("{error:?}")),
            None if quic.is_timed_out() => Event::Closed("timed out".into()),
            // quiche does not name this cause, but has no other.
            None => Event::Reset,
        })
    }
}

struct Quiche {
    commands: mpsc::Sender<Command>,
    server: SocketAddr,
}

impl Quiche {
    fn tell(&self, command: impl FnOnce(&mut Client) -> Result<()> + Send + 'static) -> Result<()> {
        self.commands.send(Box::new(command)).map_err(|_| anyhow::anyhow!("the connection has ended"))
    }
}

impl Stack for Quiche {
    type Client = (String, Ticket);

    fn serve(options: &Options) -> Result<impl Sized> {
        let mut config = config()?;
        config.load_cert_chain_from_pem_file(&options.cert)?;
        config.load_priv_key_from_pem_file(&options.key)?;
        let server = Server { socket: bind(options.listen)?, config, retry: options.retry, links: Vec::new() };
        Ok(std::thread::spawn(|| server.run().expect("the server failed")))
    }

    fn client(options: &Options) -> Result<Self::Client> {
        Ok((options.cert.clone(), Ticket::default()))
    }

    fn connect((authority, ticket): &Self::Client, server: SocketAddr, events: Events) -> Result<Self> {
        let (mut config, socket) = (config()?, bind(loopback_for(server))?);
        config.load_verify_locations_from_file(authority)?;
        config.verify_peer(true);
        let id = ConnectionId::from_vec(random(ID_LEN));
        let mut quic = quiche::connect(Some(SERVER_NAME), &id, socket.local_addr()?, server, &mut config)?;
        if let Some(session) = ticket.lock().unwrap().take() {
            quic.set_session(&session)?;
        }
        let client = Client { link: Link { quic, streams: BTreeMap::new() }, socket, opened: 0 };
        let ((commands, inbox), ticket) = (mpsc::channel(), ticket.clone());
        std::thread::spawn(move || {
            events.send(client.run(&inbox, &events, &ticket).unwrap_or_else(|error| Event::Closed(error.to_string())));
        });
        Ok(Self { commands, server })
    }

    fn echo(&mut self, outgoing: Vec<u8>) -> Result<()> {
        self.tell(|client| {
            client
                .link
                .streams
                .insert(client.opened * 4, Stream { outgoing, outgoing_complete: true, ..Stream::default() });
            client.opened += 1;
            Ok(())
        })
    }

    fn send_datagram(&mut self, data: Vec<u8>) -> Result<()> {
        self.tell(move |client| Ok(client.link.quic.dgram_send(&data)?))
    }

    fn migrate(&mut self) -> Result<()> {
        let socket = bind(loopback_for(self.server))?;
        self.tell(|client| {
            client.link.quic.migrate_source(socket.local_addr()?)?;
            client.socket = socket;
            Ok(())
        })
    }

    fn close(&mut self) -> Result<()> {
        self.tell(|client| Ok(client.link.quic.close(true, 0, b"")?))
    }
}
