//! One established connection, and the threads that a model puts around it.

use loom::sync::Notify;
use loom::thread::JoinHandle;
use moorline_core::driver::{EndpointSetup, Outbox, Partition};
use moorline_core::tls::{ClientTls, ServerTls};
use moorline_core::*;
use rustls::pki_types::PrivateKeyDer;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock, Mutex};
use std::task::{Wake, Waker};

const SERVER: &str = "192.0.2.1:443";
const CLIENT: &str = "192.0.2.2:5000";
/// The clock stands still, so that no timer can make up for a lost wake-up.
pub const NOW: Instant = Instant(1_000_000);
/// loom's default is too small for TLS.
const STACK_SIZE: usize = 128 << 10;

/// Ed25519 signatures have one length, so every execution begins with the same steps.
static TLS: LazyLock<(ServerTls, ClientTls)> = LazyLock::new(|| {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let certificate = rcgen::CertificateParams::new(["server".into()]).unwrap().self_signed(&key).unwrap();
    let server = ServerTls::builder(vec![certificate.der().clone()], PrivateKeyDer::Pkcs8(key.serialize_der().into()));
    let client = ClientTls::pinned(certificate.der().clone()).post_quantum(false).resumption(false);
    (server.resumption(false).build().unwrap(), client.build().unwrap())
});

/// What a thread sleeps on. Like an eventfd, it remembers a ring that came first.
#[derive(Default)]
pub struct Alarm(Notify);

impl Alarm {
    pub fn wait(&self) {
        self.0.wait();
    }
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.0.notify();
    }
}

/// What one end's handler saw. loom does not see this lock, so it orders nothing.
#[derive(Default)]
pub struct Seen {
    pub connection: Option<ConnectionRef>,
    pub bytes: Vec<u8>,
    pub fins: usize,
    pub end: Option<ConnectionError>,
}

pub type Shared<T> = Arc<Mutex<T>>;

struct Witness(Shared<Seen>);

impl Handler for Witness {
    fn on_established(&mut self, connection: &mut Turn<'_>) {
        self.0.lock().unwrap().connection = Some(connection.handle());
    }

    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], fin: bool) -> usize {
        self.0.lock().unwrap().fins += usize::from(fin);
        self.0.lock().unwrap().bytes.extend(data);
        data.len()
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        assert!(self.0.lock().unwrap().end.replace(error.clone()).is_none());
    }
}

/// A partition, and what its thread has.
pub struct Worker {
    pub partition: Partition,
    alarm: Arc<Alarm>,
    out: Outbox,
}

impl Worker {
    pub fn run(&mut self) {
        self.run_at(NOW);
    }

    pub fn run_at(&mut self, now: Instant) {
        while self.partition.run(now, &mut self.out) {
            assert!(!self.out.is_full());
        }
    }

    pub fn sleep(&mut self) {
        if self.partition.prepare_to_sleep() {
            self.alarm.wait();
        }
    }

    /// The runtime's loop. It ends when the endpoint has been shut down.
    pub fn serve(mut self) -> Self {
        self.run();
        while !self.partition.is_finished() {
            self.sleep();
            self.run();
        }
        self
    }

    /// Returns whether there was anything to send.
    pub fn send_to(&mut self, receiver: &mut Self) -> bool {
        for transmit in self.out.transmits() {
            let from = if transmit.route.remote == address(SERVER) { CLIENT } else { SERVER };
            for datagram in transmit.datagrams() {
                let datagram =
                    Incoming { bytes: &mut datagram.to_vec(), route: address(from).into(), ecn: Ecn::NotEct };
                receiver.partition.receive(NOW, &mut [datagram], &mut receiver.out);
            }
        }
        !std::mem::take(&mut self.out).is_empty()
    }

    pub fn audit(&mut self) {
        assert_eq!(self.partition.audit_all(NOW), 0);
        assert_eq!(self.partition.metrics().get(Metric::Panics), 0);
    }
}

fn address(text: &str) -> SocketAddr {
    text.parse().unwrap()
}

fn workers(mut setup: EndpointSetup) -> Vec<Worker> {
    let alarms: Vec<Arc<Alarm>> = (0..setup.partitions).map(|_| Arc::default()).collect();
    setup.wakers = alarms.iter().cloned().map(Waker::from).collect();
    (setup.seed, setup.keyring) = ([1; 32], keys::Keyring::single([2; 32]));
    setup.config.connections_max = 2;
    let partitions = Endpoint::new(setup).unwrap().1.into_iter();
    partitions.zip(alarms).map(|(partition, alarm)| Worker { partition, alarm, out: Outbox::default() }).collect()
}

pub struct Scene {
    /// The server's partition that has the connection, and its other one.
    pub owner: Worker,
    pub other: Worker,
    pub client: Worker,
    pub connection: ConnectionRef,
    pub at_server: Shared<Seen>,
    pub at_client: Shared<Seen>,
}

impl Scene {
    /// The client gives each stream a window of `stream_window`.
    pub fn new(stream_window: u32) -> Self {
        let (at_server, at_client) = (Shared::<Seen>::default(), Shared::<Seen>::default());
        let (mut setup, seen) = (EndpointSetup::new(2), at_server.clone());
        setup.server = Some((TLS.0.clone(), Arc::new(move |_: &mut Turn<'_>| Witness(seen.clone()))));
        let Ok([owner, other]) = <[Worker; 2]>::try_from(workers(setup)) else { panic!("two partitions") };
        let mut setup = EndpointSetup::new(1);
        setup.config.transport.stream_window = stream_window;
        let client = workers(setup).remove(0);
        let dial = Dial::new(TLS.1.clone(), address(SERVER), "server");
        let connection = client.partition.endpoint().dial(dial, Box::new(Witness(at_client.clone()))).unwrap();
        let mut scene = Self { owner, other, client, connection, at_server, at_client };
        scene.quiesce();
        scene.connection = scene.at_server.lock().unwrap().connection.take().unwrap();
        scene
    }

    /// Lets both ends talk until neither has more to say.
    pub fn quiesce(&mut self) {
        loop {
            self.client.run();
            let spoke = self.client.send_to(&mut self.owner);
            while self.owner.partition.start_handshake(NOW, &mut self.owner.out) {}
            self.owner.run();
            if !(self.owner.send_to(&mut self.client) | spoke) {
                return;
            }
        }
    }

    /// Does something in the server connection's turn.
    pub fn turn<R: Send + 'static>(&mut self, job: impl FnOnce(&mut Turn<'_>) -> R + Send + 'static) -> R {
        let (sender, receiver) = std::sync::mpsc::channel();
        self.connection.run(move |turn| _ = sender.send(job(turn))).unwrap();
        self.owner.run();
        receiver.try_recv().unwrap()
    }

    pub fn writer(&mut self) -> StreamWriter {
        self.turn(|turn| turn.open_stream(Direction::Unidirectional).map(|stream| turn.writer(stream)))
            .unwrap()
            .unwrap()
    }
}

pub fn spawn<R: Send + 'static>(body: impl FnOnce() -> R + Send + 'static) -> JoinHandle<R> {
    loom::thread::Builder::new().stack_size(STACK_SIZE).spawn(body).unwrap()
}

/// Runs `body` under every interleaving with up to `preemptions` forced switches, or as many as
/// `LOOM_MAX_PREEMPTIONS` says.
pub fn check(preemptions: usize, body: fn()) {
    LazyLock::force(&TLS);
    let mut model = loom::model::Builder::new();
    model.preemption_bound.get_or_insert(preemptions);
    model.max_branches = 10_000;
    let executions = Shared::<u64>::default();
    let counter = executions.clone();
    model.check(move || {
        *counter.lock().unwrap() += 1;
        spawn(body).join().unwrap();
    });
    println!("{}: {} executions", std::thread::current().name().unwrap(), executions.lock().unwrap());
}
