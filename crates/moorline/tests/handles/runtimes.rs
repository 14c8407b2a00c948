//! Workers that run as tasks, and runtimes that let them down.

use crate::support::*;
use moorline::{Client, ClientBuilder, Connection, Instant, Link, Listener, Route, Server, Way};
use std::net::UdpSocket;
use std::sync::{Arc, Mutex};
use std::thread::{self, ThreadId};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};

/// Notes which thread last moved a datagram.
#[derive(Clone, Default)]
struct Witness(Arc<Mutex<Option<ThreadId>>>);

impl Witness {
    fn saw_this_thread(&self) -> bool {
        *self.0.lock().unwrap() == Some(thread::current().id())
    }
}

impl Link for Witness {
    fn carry(&mut self, _: Instant, way: Way, route: Route, datagram: &[u8], pass: &mut dyn FnMut(Way, Route, &[u8])) {
        *self.0.lock().unwrap() = Some(thread::current().id());
        pass(way, route, datagram);
    }

    fn release(&mut self, _: Instant, _: &mut dyn FnMut(Way, Route, &[u8])) -> Instant {
        Instant::NEVER
    }
}

struct Scene {
    client: Client,
    connection: Connection,
    served: Connection,
    witness: Witness,
    _listener: Listener,
    _server_runtime: Runtime,
}

fn runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().unwrap()
}

impl Scene {
    /// A client that connects on `runtime`, and an echo server that has a runtime of its own.
    fn new(runtime: &Runtime, adjust: impl FnOnce(ClientBuilder) -> ClientBuilder) -> Self {
        let (identity, witness) = (Identity::named("localhost"), Witness::default());
        let listener = Server::builder(identity.server().build().unwrap()).workers(1).listen(ANY_PORT).unwrap();
        let link = witness.clone();
        let client = Client::builder(identity.client().build().unwrap()).link(move |_| Box::new(link.clone()));
        let client = adjust(client).bind(ANY_PORT).unwrap();
        let connection = runtime.block_on(client.connect(listener.local_addr(), "localhost")).unwrap();
        let served = pollster::block_on(listener.accept()).unwrap();
        let server_runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        server_runtime.spawn(echo(served.clone()));
        Self { client, connection, served, witness, _listener: listener, _server_runtime: server_runtime }
    }

    /// It needs no runtime.
    async fn ask(&self) {
        let (mut send, mut recv) = self.connection.open_bi().await.unwrap();
        send.send_last(&b"ahoy"[..]).await.unwrap();
        assert_eq!(recv.recv_to_end(4).await.unwrap(), b"ahoy");
    }

    async fn ask_until_the_worker_is_a_task(&self) {
        until(async || {
            self.ask().await;
            self.witness.saw_this_thread()
        })
        .await;
    }
}

/// Fails the test if `test` hangs, even if that blocks its runtime.
fn watched(test: impl FnOnce() + Send + 'static) {
    let test = thread::spawn(test);
    assert!((0..6000).any(|_| test.is_finished() || (thread::sleep(Duration::from_millis(10)), false).1), "it hung");
    test.join().unwrap();
}

#[test]
fn a_worker_is_a_task_unless_it_is_told_to_keep_its_thread() {
    let runtime = runtime();
    runtime.block_on(Scene::new(&runtime, |client| client).ask_until_the_worker_is_a_task());
    let scene = Scene::new(&runtime, |client| client.own_threads(true));
    for _ in 0..200 {
        runtime.block_on(patiently(scene.ask()));
        assert!(!scene.witness.saw_this_thread());
    }
}

#[test]
fn a_program_that_blocks_its_runtime_is_still_served_and_the_task_comes_back() {
    watched(|| {
        let runtime = runtime();
        let scene = Scene::new(&runtime, |client| client);
        runtime.block_on(async {
            scene.ask_until_the_worker_is_a_task().await;
            (0..200).for_each(|_| pollster::block_on(scene.ask()));

            // This time only a datagram from the peer waits, and no operation.
            scene.ask_until_the_worker_is_a_task().await;
            scene.served.try_open_uni().unwrap().unwrap().finish().unwrap();
            pollster::block_on(scene.connection.accept_uni()).unwrap();
        });
    });
}

#[test]
fn a_runtime_that_keeps_the_task_waiting_loses_it() {
    let runtime = runtime();
    let scene = Scene::new(&runtime, |client| client);
    runtime.block_on(async {
        scene.ask_until_the_worker_is_a_task().await;
        // Frames that are shorter than the thread's watch.
        let _frames = tokio::spawn(async {
            loop {
                thread::sleep(Duration::from_millis(5));
                tokio::task::yield_now().await;
            }
        });
        until(async || {
            scene.ask().await;
            !scene.witness.saw_this_thread()
        })
        .await;
    });
}

#[test]
fn a_connection_outlives_its_runtime_and_a_task_follows_a_rebind() {
    watched(|| {
        let runtime = runtime();
        let scene = Scene::new(&runtime, |client| client);
        runtime.block_on(async {
            for _ in 0..3 {
                scene.ask_until_the_worker_is_a_task().await;
                scene.client.rebind(ANY_PORT).unwrap();
                patiently(scene.served.path_changed()).await.unwrap();
            }
        });
        drop(runtime);
        pollster::block_on(scene.ask());
    });
}

#[test]
fn a_client_that_is_dropped_while_its_worker_is_a_task_tells_its_peer_and_frees_its_port() {
    watched(|| {
        let runtime = runtime();
        let scene = Scene::new(&runtime, |client| client);
        let address = scene.client.local_addr();
        runtime.block_on(scene.ask_until_the_worker_is_a_task());
        let Scene { client, served, .. } = scene;
        runtime.block_on(async {
            drop(client);
            UdpSocket::bind(address).expect("the port is free");
            assert_ne!(pollster::block_on(served.closed()), moorline::ConnectionError::TimedOut);
        });
    });
}

#[test]
fn a_runtime_without_an_io_driver_leaves_the_worker_to_its_thread() {
    watched(|| {
        let runtime = Builder::new_current_thread().build().unwrap();
        let scene = Scene::new(&runtime, |client| client);
        (0..200).for_each(|_| runtime.block_on(scene.ask()));
    });
}

#[test]
fn messages_leave_while_a_runtime_blocks_again_and_again() {
    let runtime = runtime();
    let scene = Scene::new(&runtime, |client| client);
    runtime.block_on(async {
        scene.ask_until_the_worker_is_a_task().await;
        let calm = std::time::Instant::now();
        while calm.elapsed() < Duration::from_secs(1) {
            scene.ask().await;
        }
        until(async || {
            scene.ask_until_the_worker_is_a_task().await;
            let mut send = scene.connection.open_uni().await.unwrap();
            send.finish().unwrap();
            thread::sleep(Duration::from_millis(200));
            let has_left = scene.served.try_accept_uni().unwrap().is_some();
            if !has_left {
                scene.served.accept_uni().await.unwrap();
            }
            has_left
        })
        .await;
    });
}

/// Whether its hooks ever ran inside a runtime.
#[derive(Clone, Default)]
struct Spy(Arc<Mutex<Vec<bool>>>);

impl Spy {
    fn look(&self) {
        self.0.lock().unwrap().push(tokio::runtime::Handle::try_current().is_ok());
    }

    fn saw_a_runtime(&self) -> bool {
        self.0.lock().unwrap().contains(&true)
    }
}

impl moorline::Handler for Spy {
    fn on_data(&mut self, _: &mut moorline::Turn<'_>, _: moorline::StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }

    fn on_message(&mut self, _: &mut moorline::Turn<'_>, _: Box<dyn std::any::Any + Send>) {
        self.look();
    }
}

#[test]
fn a_failovers_handlers_run_outside_the_runtime() {
    let (runtime, spy) = (runtime(), Spy::default());
    let scene = Scene::new(&runtime, |client| client);
    runtime.block_on(async {
        scene.ask_until_the_worker_is_a_task().await;
        let handler = spy.clone();
        let service = move |_: &mut moorline::Turn<'_>| handler.clone();
        let failover = scene.client.dial_any(&[scene.connection.remote_addr()], "localhost", service).unwrap();
        until(async || failover.connection().is_some()).await;
        for _ in 0..2000 {
            failover.connection().unwrap().message(Box::new(())).unwrap();
            scene.ask().await;
        }
        until(async || spy.0.lock().unwrap().len() == 2000).await;
    });
    assert!(!spy.saw_a_runtime());
}

#[tokio::test]
async fn an_admit_hook_runs_outside_the_runtime() {
    let (identity, spy) = (Identity::named("localhost"), Spy::default());
    let hook = spy.clone();
    let options = moorline::ListenerOptions::default().admit(move |_, _| (hook.look(), moorline::Admission::Accept).1);
    let listener =
        Server::builder(identity.server().build().unwrap()).workers(1).listen_with(ANY_PORT, options).unwrap();
    let client = Client::new(identity.client().build().unwrap()).unwrap();
    for _ in 0..50 {
        let (phone, gateway) =
            patiently(async { tokio::join!(client.connect(listener.local_addr(), "localhost"), listener.accept()) })
                .await;
        assert!(phone.is_ok() && gateway.is_ok());
    }
    assert!(!spy.saw_a_runtime());
}
