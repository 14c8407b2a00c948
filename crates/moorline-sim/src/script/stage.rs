//! Setting a scene, and acting as the application.

use super::app::{Acceptor, Recorder};
use super::*;
use moorline_core::driver::EndpointSetup;
use moorline_core::keys::{Identity, Keyring};
use moorline_core::tls::ClientTls;
use moorline_core::{Dial, EndpointConfig, Handler, Stats, Turn};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, mpsc};

/// The hosts of [`World::pair`].
pub const SERVER: HostId = HostId(0);
pub const CLIENT: HostId = HostId(1);

impl World {
    /// [`SERVER`] and [`CLIENT`] with the same settings, not yet connected. The server has two partitions.
    pub fn pair(configure: impl Fn(&mut EndpointConfig)) -> Self {
        Self::new().with_pair(configure)
    }

    /// The same in a world whose credentials or delay have been changed.
    pub fn with_pair(mut self, configure: impl Fn(&mut EndpointConfig)) -> Self {
        self.add_server(|setup| configure(&mut setup.config));
        self.add_client(|setup| configure(&mut setup.config));
        self
    }

    /// A [`Self::pair`] with one quiet connection, and its client's and server's ends.
    pub fn connected(configure: impl Fn(&mut EndpointConfig)) -> (Self, App, App) {
        let mut world = Self::pair(configure);
        let (client, server) = world.connect();
        (world, client, server)
    }

    /// [`SERVER`] with one quiet connection from a raw client.
    pub fn with_raw_client(
        configure: impl Fn(&mut EndpointConfig),
        script: impl FnOnce(&mut RawSetup),
    ) -> (Self, RawId, App) {
        let mut world = Self::pair(configure);
        let (raw, server) = world.connect_raw(script);
        (world, raw, server)
    }

    /// [`CLIENT`] with one quiet connection to a raw server.
    pub fn with_raw_server(
        configure: impl Fn(&mut EndpointConfig),
        script: impl FnOnce(&mut RawSetup),
    ) -> (Self, RawId, App) {
        let mut world = Self::pair(configure);
        let raw = world.add_raw_server(script);
        let client = world.dial_with(CLIENT, world[raw].address, world.client_tls());
        world.quieten();
        assert!(client.log().confirmed, "{:?}", client.error());
        (world, raw, client)
    }

    /// Connects [`CLIENT`] to [`SERVER`], and waits for quiet.
    #[track_caller]
    pub fn connect(&mut self) -> (App, App) {
        let client = self.dial();
        self.expect(5 * SECOND, |_| client.log().confirmed);
        self.quieten();
        (client, self[SERVER].accepted().pop().unwrap())
    }

    /// Connects a raw client to [`SERVER`], and waits for quiet.
    #[track_caller]
    pub fn connect_raw(&mut self, script: impl FnOnce(&mut RawSetup)) -> (RawId, App) {
        let raw = self.add_raw_client(self[SERVER].address, script);
        self.quieten();
        assert!(self[raw].has_received(|frame| frame == Frame::HandshakeDone));
        (raw, self[SERVER].accepted().pop().unwrap())
    }

    /// A raw peer issues IDs one at a time, each a sequence number and a Retire Prior To.
    pub fn issue_ids(&mut self, raw: RawId, ids: &[(u64, u64)]) {
        for &(sequence, retire_prior_to) in ids {
            let frame = self[raw].new_id(sequence, retire_prior_to);
            self[raw].send(&[frame]);
            self.quieten();
        }
    }

    /// Long enough for a handshake and all that trails it.
    pub fn quieten(&mut self) {
        self.run_for(12 * self.one_way + 100 * MS);
    }

    pub fn client_tls(&self) -> ClientTls {
        self.credentials.client().build().unwrap()
    }

    pub fn dial(&mut self) -> App {
        self.dial_with(CLIENT, self[SERVER].address, self.client_tls())
    }

    pub fn dial_with(&mut self, client: HostId, server: SocketAddr, tls: ClientTls) -> App {
        self.dial_through(client, Dial::new(tls, server, NAME), |recorder| recorder)
    }

    /// Dials with a handler of the test's own around the usual one.
    pub fn dial_through<H: Handler>(&mut self, client: HostId, dial: Dial, wrap: impl FnOnce(Recorder) -> H) -> App {
        let log = Arc::default();
        let connection = self[client].endpoint.dial(dial, Box::new(wrap(Recorder(Arc::clone(&log)))));
        App { connection: connection.unwrap(), log }
    }

    pub fn new_address(&mut self) -> SocketAddr {
        self.started += 1;
        SocketAddr::new(Ipv4Addr::from_bits(0x0a00_0000 + self.started).into(), 4433)
    }

    fn boot(&mut self, id: HostId, side: Side, configure: impl FnOnce(&mut EndpointSetup)) -> Host {
        let (address, service) = (self.new_address(), Arc::new(Acceptor::default()));
        let mut setup = EndpointSetup::new(if side == Side::Server { 2 } else { 1 });
        setup.seed = [0; 32];
        setup.seed[..4].copy_from_slice(&self.started.to_be_bytes());
        setup.keyring = Keyring::single(setup.seed);
        if side == Side::Server {
            (setup.keyring, setup.identity) = (Keyring::single([7; 32]), Identity::Numbered(1));
            setup.server = Some((self.credentials.server().build().unwrap(), service.clone()));
        }
        configure(&mut setup);
        let mut host = Host::new(self.threads(), id, setup, service, self.sealed.clone());
        host.address = address;
        host
    }

    fn add_host(&mut self, side: Side, configure: impl FnOnce(&mut EndpointSetup)) -> HostId {
        let id = self.world.next_host();
        let host = self.boot(id, side, configure);
        self.world.hosts.push(host);
        id
    }

    /// Every server has the same secret and number, unless `configure` says otherwise.
    pub fn add_server(&mut self, configure: impl FnOnce(&mut EndpointSetup)) -> HostId {
        self.add_host(Side::Server, configure)
    }

    pub fn add_client(&mut self, configure: impl FnOnce(&mut EndpointSetup)) -> HostId {
        self.add_host(Side::Client, configure)
    }

    /// Lets [`CLIENT`] replace a socket that seems dead, as the library's client does.
    pub fn let_client_rebind(&mut self) {
        let now = self.now;
        self[CLIENT].configure_workers(now, |worker| worker.with_auto_rebind(true));
    }

    /// Gives [`CLIENT`] a socket at a new address, as `Client::rebind` does, and returns that address.
    pub fn rebind_client(&mut self) -> SocketAddr {
        let (now, address) = (self.now, self.new_address());
        self[CLIENT].rebind_to(now, address);
        self.run_for(0);
        address
    }

    /// Kills [`SERVER`] without a packet, and starts another at its address.
    pub fn restart_server(&mut self, configure: impl FnOnce(&mut EndpointSetup)) {
        self[SERVER].check_health();
        let mut host = self.boot(SERVER, Side::Server, configure);
        (host.address, host.unix_origin_s) = (self[SERVER].address, self[SERVER].unix_origin_s);
        self[SERVER] = host;
    }

    /// Its first Initial leaves when the world next runs.
    pub fn add_raw_client(&mut self, server: SocketAddr, script: impl FnOnce(&mut RawSetup)) -> RawId {
        let (address, mut setup) = (self.new_address(), RawSetup::default());
        script(&mut setup);
        let peer = RawPeer::client(address, server, setup, &self.client_tls());
        self.add_peer(peer)
    }

    pub fn add_peer(&mut self, peer: RawPeer) -> RawId {
        self.world.peers.push(peer);
        RawId(self.world.peers.len() - 1)
    }

    /// It serves the first client that dials its address.
    pub fn add_raw_server(&mut self, script: impl FnOnce(&mut RawSetup)) -> RawId {
        let (address, mut setup) = (self.new_address(), RawSetup::default());
        script(&mut setup);
        self.world.peers.push(RawPeer::server(address, setup, self.credentials.server().build().unwrap()));
        RawId(self.world.peers.len() - 1)
    }

    /// Runs `job` in the connection's turn, with no time passing.
    #[track_caller]
    pub fn turn<R: Send + 'static>(&mut self, app: &App, job: impl FnOnce(&mut Turn<'_>) -> R + Send + 'static) -> R {
        let (sender, result) = mpsc::channel();
        let queued = app.connection.run(move |turn| sender.send(job(turn)).unwrap());
        assert!(queued.is_ok(), "the connection has ended: {:?}", app.error());
        self.run_for(0);
        result.try_recv().expect("the job ran")
    }

    #[track_caller]
    pub fn stats(&mut self, app: &App) -> Stats {
        self.turn(app, |turn| turn.stats())
    }

    /// Opens a unidirectional stream.
    #[track_caller]
    pub fn open(&mut self, app: &App) -> StreamId {
        self.turn(app, |turn| turn.open_stream(Unidirectional)).expect("the peer allows a stream")
    }

    /// Sends all of `data`, however long that takes, and then a FIN if asked.
    #[track_caller]
    pub fn write(&mut self, app: &App, stream: StreamId, data: impl Into<bytes::Bytes>, fin: bool) {
        assert!(app.log().unsent.insert(stream, (data.into(), fin)).is_none(), "an earlier write is unfinished");
        let log = app.log.clone();
        self.turn(app, move |turn| log.lock().unwrap().push(turn, stream));
    }

    /// Lets a paused application read a stream again.
    pub fn resume(&mut self, app: &App, stream: StreamId) {
        app.log().paused = false;
        self.turn(app, move |turn| turn.offer_again(stream));
    }

    /// Sends on a stream until the congestion window has no room for a datagram, with nothing left unsent.
    pub fn fill_window(&mut self, app: &App, stream: StreamId) {
        while let stats = self.stats(app)
            && stats.bytes_in_flight + stats.datagram_size <= stats.congestion_window
        {
            assert_eq!(self.turn(app, move |turn| turn.send(stream, &[0; 1000])), Ok(1000));
            self.run_for(MS);
            assert!(self.stats(app).bytes_in_flight <= stats.congestion_window, "RFC 9002 7");
        }
    }

    /// Starts sending `len` bytes of [`pattern`] and a FIN on a new stream.
    #[track_caller]
    pub fn upload(&mut self, app: &App, len: usize) -> StreamId {
        let stream = self.open(app);
        self.write(app, stream, pattern(len), true);
        stream
    }

    /// Waits for the end of an [`Self::upload`], and checks every byte.
    #[track_caller]
    pub fn expect_whole(&mut self, limit: Micros, reader: &App, stream: StreamId, len: usize) {
        let ended = self.run_until(limit, |_| reader.read_end(stream).is_some() || reader.error().is_some());
        let Reading { data, end } = reader.read(stream);
        assert_eq!((ended, data.len(), end), (true, len, Some(Ok(()))), "{:?}", reader.error());
        assert!(data == pattern(len), "the bytes differ");
    }

    /// Checks that a message gets through each way.
    #[track_caller]
    pub fn expect_working(&mut self, one: &App, other: &App) {
        for (writer, reader) in [(one, other), (other, one)] {
            let stream = self.upload(writer, 100);
            self.expect_whole(SECOND, reader, stream, 100);
        }
    }
}
