//! The echo peer on Moorline, through its public handler API.

use anyhow::{Result, ensure};
use echo_peers::{ALPN, Event, Events, Options, RESET_SECRET, SERVER_NAME, Stack, loopback_for};
use moorline::rustls::{CipherSuite, KeyLogFile};
use moorline::{
    Admission, Bytes, Client, ClientTls, ConnectionError, ConnectionRef, Direction, Endpoint, Handler, Keyring, Metric,
    Server, ServerTls, Service, StreamId, Turn,
};
use std::any::Any;
use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

const CHACHA20: &[CipherSuite] = &[CipherSuite::TLS13_CHACHA20_POLY1305_SHA256, CipherSuite::TLS13_AES_128_GCM_SHA256];

static ENDPOINTS: Mutex<Vec<Endpoint>> = Mutex::new(Vec::new());

fn main() -> Result<()> {
    echo_peers::main::<Moorline>()?;
    for endpoint in ENDPOINTS.lock().unwrap().iter() {
        for metric in [Metric::AuditRepairs, Metric::Panics, Metric::EndedByError, Metric::HandshakeFailedProtocol] {
            ensure!(endpoint.total(metric) == 0, "{} is {}", metric.name(), endpoint.total(metric));
        }
    }
    Ok(())
}

/// The defaults, but with an auditor quick enough to visit a short connection many times.
fn config() -> moorline::EndpointConfig {
    let mut config = moorline::EndpointConfig::default();
    config.audit_period = std::time::Duration::from_millis(100);
    config
}

#[derive(Clone, Copy)]
struct Answerer {
    retry: bool,
    update_keys: bool,
}

impl Service for Answerer {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(*self)
    }

    fn admit(&self, _: SocketAddr, address_validated: bool) -> Admission {
        if self.retry && !address_validated { Admission::Retry } else { Admission::Accept }
    }

    fn on_handshake_failed(&self, _: SocketAddr, error: &ConnectionError) {
        eprintln!("handshake failed: {error}");
    }
}

impl Handler for Answerer {
    fn on_stream_opened(&mut self, connection: &mut Turn<'_>, _: StreamId) {
        if self.update_keys {
            connection.update_keys();
        }
    }

    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let taken = connection.send(stream, data).expect("the client reads every stream");
        if fin && taken == data.len() {
            connection.finish(stream).expect("the stream is open");
        }
        taken
    }

    fn on_datagram(&mut self, connection: &mut Turn<'_>, data: &[u8]) {
        connection.send_datagram(data).expect("the datagram fits both ways");
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        eprintln!("{error}");
    }
}

struct Exchange {
    sent: Bytes,
    unsent: Bytes,
    received: Vec<u8>,
}

struct Caller {
    events: Events,
    update_keys: bool,
    waiting: VecDeque<Bytes>,
    exchanges: HashMap<StreamId, Exchange>,
}

impl Handler for Caller {
    fn on_established(&mut self, _: &mut Turn<'_>) {
        self.events.send(Event::Connected);
    }

    fn on_message(&mut self, connection: &mut Turn<'_>, message: Box<dyn Any + Send>) {
        if self.update_keys {
            connection.update_keys();
        }
        self.waiting.push_back(*message.downcast().expect("a message is a stream's bytes"));
        self.on_streams_available(connection, Direction::Bidirectional);
    }

    fn on_streams_available(&mut self, connection: &mut Turn<'_>, _: Direction) {
        while let Some(sent) = self.waiting.front().cloned()
            && let Some(stream) = connection.open_stream(Direction::Bidirectional)
        {
            self.waiting.pop_front();
            self.exchanges.insert(stream, Exchange { unsent: sent.clone(), sent, received: Vec::new() });
            self.on_writable(connection, stream);
        }
    }

    fn on_writable(&mut self, connection: &mut Turn<'_>, stream: StreamId) {
        let unsent = &mut self.exchanges.get_mut(&stream).expect("an echo cannot end first").unsent;
        connection.send_bytes(stream, unsent).expect("the server reads every stream");
        if unsent.is_empty() {
            connection.finish(stream).expect("the stream is open");
        }
    }

    fn on_data(&mut self, _: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        self.exchanges.get_mut(&stream).expect("the server opens no stream").received.extend(data);
        if fin && let Some(Exchange { sent, received, .. }) = self.exchanges.remove(&stream) {
            self.events.send(Event::Echoed { sent: sent.into(), received });
        }
        data.len()
    }

    fn on_datagram(&mut self, _: &mut Turn<'_>, data: &[u8]) {
        self.events.send(Event::Datagram(data.into()));
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        self.events.send(match error {
            ConnectionError::Reset => Event::Reset,
            other => Event::Closed(other.to_string()),
        });
    }
}

struct Moorline {
    client: Client,
    connection: ConnectionRef,
    server: SocketAddr,
}

impl Stack for Moorline {
    type Client = (ClientTls, bool);

    fn serve(options: &Options) -> Result<impl Sized> {
        let tls = ServerTls::from_pem(&std::fs::read(&options.cert)?, &std::fs::read(&options.key)?)?;
        let tls = if options.chacha20 { tls.cipher_suites(CHACHA20) } else { tls };
        let server = Server::builder(tls.alpn([ALPN]).key_log(Arc::new(KeyLogFile::new())).build()?)
            .workers(2)
            .config(config())
            .keyring(Keyring::single(RESET_SECRET))
            // So that a reset is the answer to a packet, as it is from the other stacks.
            .restart_hints(false)
            .serve(options.listen, Answerer { retry: options.retry, update_keys: options.update_keys })?;
        ENDPOINTS.lock().unwrap().push(server.endpoint().clone());
        Ok(server)
    }

    fn client(options: &Options) -> Result<Self::Client> {
        let tls = ClientTls::trusting_pem(&std::fs::read(&options.cert)?)?.post_quantum(!options.small_hello);
        let tls = if options.chacha20 { tls.cipher_suites(CHACHA20) } else { tls };
        Ok((tls.alpn([ALPN]).key_log(Arc::new(KeyLogFile::new())).build()?, options.update_keys))
    }

    fn connect((tls, update_keys): &Self::Client, server: SocketAddr, events: Events) -> Result<Self> {
        let client = Client::builder(tls.clone()).config(config()).bind(loopback_for(server))?;
        ENDPOINTS.lock().unwrap().push(client.endpoint().clone());
        let caller = Caller { events, update_keys: *update_keys, waiting: VecDeque::new(), exchanges: HashMap::new() };
        Ok(Self { connection: client.dial(server, SERVER_NAME, caller)?, client, server })
    }

    fn echo(&mut self, data: Vec<u8>) -> Result<()> {
        Ok(self.connection.message(Box::new(Bytes::from(data)))?)
    }

    fn send_datagram(&mut self, data: Vec<u8>) -> Result<()> {
        Ok(self.connection.send_datagram(data.into())?)
    }

    fn migrate(&mut self) -> Result<()> {
        Ok(self.client.rebind(loopback_for(self.server))?)
    }

    fn close(&mut self) -> Result<()> {
        Ok(self.connection.close(0, "")?)
    }
}
