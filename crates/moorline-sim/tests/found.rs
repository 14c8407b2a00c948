//! The worst faults that seeds have found, scripted, since a seed's run changes with the transport.

use bytes::Bytes;
use moorline_core::driver::EndpointSetup;
use moorline_core::{ConnectionError, ConnectionRef, Dial, Direction, Handler, StreamId, Turn};
use moorline_sim::world::{Credentials, MS, SECOND, World};
use std::sync::mpsc::channel;
use std::sync::{Arc, Mutex};

const BACKLOG_MAX: u32 = 100_000;

/// Takes everything, and returns the credit for it by hand.
#[derive(Clone, Default)]
struct Sink {
    bytes: Arc<Mutex<Vec<u8>>>,
    end: Arc<Mutex<Option<ConnectionError>>>,
}

impl Handler for Sink {
    fn on_stream_opened(&mut self, connection: &mut Turn<'_>, stream: StreamId) {
        connection.defer_credit(stream);
    }

    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], _fin: bool) -> usize {
        self.bytes.lock().unwrap().extend(data);
        connection.return_credit(stream, data.len());
        data.len()
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, error: &ConnectionError) {
        *self.end.lock().unwrap() = Some(error.clone());
    }
}

struct Scene {
    world: World,
    connection: ConnectionRef,
    client: Sink,
    server: Sink,
}

impl Scene {
    fn connected(stream_window: u32) -> Self {
        let (mut world, credentials) = (World::new(1), Credentials::generate(0));
        let (client, server) = (Sink::default(), Sink::default());
        let (mut gateway, mut phone, sink) = (EndpointSetup::new(1), EndpointSetup::new(1), server.clone());
        gateway.server = Some((credentials.server().build().unwrap(), Arc::new(move |_: &mut Turn<'_>| sink.clone())));
        gateway.config.transport.stream_window = stream_window;
        phone.config.transport.backlog_max = BACKLOG_MAX;
        let (gateway, phone) = (world.add_host(gateway), world.add_host(phone));
        let dial = Dial::new(credentials.client().build().unwrap(), gateway.address(), Credentials::NAME);
        let connection = world.endpoint(phone).dial(dial, Box::new(client.clone())).unwrap();
        world.run_for(SECOND);
        Self { world, connection, client, server }
    }

    /// Opens a stream in a turn of the client, and does `work` there.
    fn on_new_stream<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Turn<'_>, StreamId) -> T + Send + 'static,
    ) -> T {
        let (sender, result) = channel();
        let job = move |turn: &mut Turn<'_>| {
            let stream = turn.open_stream(Direction::Unidirectional).unwrap();
            sender.send(work(turn, stream)).unwrap();
        };
        self.connection.run(job).unwrap();
        self.world.run_for(MS);
        result.try_recv().unwrap()
    }

    fn received(&mut self) -> Vec<u8> {
        self.world.run_for(5 * SECOND);
        self.server.bytes.lock().unwrap().clone()
    }
}

#[test]
fn a_send_does_not_pass_a_post_that_a_close_has_refused() {
    let mut scene = Scene::connected(32 << 10);
    let mut writer = scene.on_new_stream(|turn, stream| turn.writer(stream).unwrap());
    assert_eq!(writer.try_send(b"one "), Ok(4));
    scene.connection.close(0, "").unwrap();
    writer.post(Bytes::from_static(b"two ")).unwrap();
    assert_eq!(writer.try_send(b"three"), Ok(0));
    assert_eq!(scene.received(), b"one ");
}

#[test]
fn an_abort_that_overtakes_a_queued_post_does_not_claim_delivery() {
    let mut scene = Scene::connected(32 << 10);
    scene.on_new_stream(|turn, stream| {
        turn.handle().post(stream, Bytes::from_static(b"late")).unwrap();
        turn.abort(0, "");
    });
    assert_eq!(scene.received(), b"");
    assert_eq!(*scene.client.end.lock().unwrap(), Some(ConnectionError::Closed { delivered: false }));
}

#[test]
fn credit_returned_while_reading_keeps_the_stream_flowing() {
    let mut scene = Scene::connected(500);
    // Each frame fills the window, so the credit for it is all that lets the next one come.
    scene.on_new_stream(|turn, stream| turn.post(stream, &[7; 5_000]).unwrap());
    assert_eq!(scene.received().len(), 5_000);
}

#[test]
fn accepted_bytes_do_not_count_against_the_backlog() {
    let mut scene = Scene::connected(32 << 10);
    let results = scene.on_new_stream(|turn, stream| {
        (turn.send(stream, &[1; 5_000]), turn.post(stream, &vec![2; BACKLOG_MAX as usize]))
    });
    assert_eq!(results, (Ok(5_000), Ok(())));
    assert_eq!(scene.received().len(), 5_000 + BACKLOG_MAX as usize);
}
