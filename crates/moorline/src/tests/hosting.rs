//! Hosts that bring their own threads or sockets.

use super::faulty::Faults;
use super::support::*;
use crate::*;
use std::io::ErrorKind;
use std::net::UdpSocket;
use std::thread;
use std::time::Duration;

#[test]
fn one_thread_of_the_hosts_runs_a_server_and_a_client_a_frame_at_a_time() {
    let (sender, threads) = std::sync::mpsc::channel();
    let service = move |_: &mut Turn<'_>| {
        sender.send(thread::current().id()).unwrap();
        Echo
    };
    let (server, mut drivers) = server().workers(2).serve_hosted(ANY_PORT, service).unwrap();
    let (client, more) = client().bind_hosted(ANY_PORT).unwrap();
    drivers.extend(more);
    let game = thread::spawn(move || {
        let frame = |driver: &mut Driver| std::iter::repeat_with(|| driver.step()).find(|next| *next != Next::Again);
        while !drivers.is_empty() {
            drivers.retain_mut(|driver| frame(driver) != Some(Next::Stopped));
            thread::sleep(Duration::from_millis(1));
        }
    });
    let phone = Phone::connect(&client, server.local_addr());
    phone.expect_echo(50_000);
    assert_eq!(threads.recv().unwrap(), game.thread().id());
    drop(server);
    assert!(matches!(phone.ending(), ConnectionError::PeerClosed { .. } | ConnectionError::PeerFailed(_)));
    drop(client);
    game.join().unwrap();
}

#[test]
fn a_client_runs_on_the_sockets_that_its_host_supplies_and_on_no_other() {
    for portable in [false, true] {
        let (server, faults) = (server().serve(ANY_PORT, echo).unwrap(), Faults::default());
        let [first, second] = [(); 2].map(|()| UdpSocket::bind(ANY_PORT).unwrap());
        let addresses = [&first, &second].map(|socket| socket.local_addr().unwrap());
        let mut builder = client().portable_sockets(portable);
        builder.settings.decorate = faults.decorator();
        let client = builder.adopt(first).unwrap();
        let phone = Phone::connect(&client, server.local_addr());
        faults.change(|plan| plan.dead = Some(ErrorKind::NotConnected));
        phone.ask(100);
        eventually(|| client.socket_error().is_some());
        assert_eq!(client.local_addr(), addresses[0]);
        client.rebind_to(second).unwrap();
        phone.expect_reply(100);
        assert_eq!(client.local_addr(), addresses[1]);
    }
}

#[test]
fn a_supplied_socket_is_refused_for_several_workers() {
    let error = client().workers(2).adopt(UdpSocket::bind(ANY_PORT).unwrap()).unwrap_err();
    assert!(error.to_string().contains("only one worker"), "{error}");
}

/// A host that steps the worker from its waker, and from nowhere else unless the test does.
struct Stepper(std::sync::Mutex<Driver>);

impl std::task::Wake for Stepper {
    fn wake(self: std::sync::Arc<Self>) {
        if let Ok(mut driver) = self.0.try_lock() {
            while driver.step() == Next::Again {}
        }
    }
}

fn hosted_by_waker(listener: &Listener) -> (Client, Connection, std::task::Waker) {
    let (client, mut drivers) = client().bind_hosted(ANY_PORT).unwrap();
    let stepper = std::sync::Arc::new(Stepper(drivers.remove(0).into()));
    let waker = std::task::Waker::from(stepper.clone());
    let connecting = client.try_connect(listener.local_addr(), "localhost").unwrap();
    stepper.0.lock().unwrap().set_waker(&waker);
    eventually(|| (waker.wake_by_ref(), connecting.try_established().unwrap().is_some()).1);
    (client, connecting.try_established().unwrap().unwrap(), waker)
}

#[test]
fn a_hosts_waker_may_step_the_worker_at_once() {
    let game = thread::spawn(|| {
        let listener = server().listen(ANY_PORT).unwrap();
        let (client, connection, _waker) = hosted_by_waker(&listener);
        assert!(connection.try_open_bi().unwrap().is_some());
        connection.send_datagram("ahoy".into()).unwrap();
        let failover = client.connect_any(&[listener.local_addr()], "localhost").unwrap();
        failover.set_dials(client.dials(&[ANY_PORT], "localhost")).unwrap();
        // This dial fails in the step that it causes.
        let unreachable = client.dials(&["[::1]:9".parse().unwrap()], "localhost");
        client.endpoint().dial_any(unreachable, FailoverConfig::default(), std::sync::Arc::new(echo)).unwrap().stop();
    });
    eventually(|| game.is_finished());
    game.join().unwrap();
}

#[test]
fn a_datagrams_lifetime_counts_from_the_call() {
    let listener = server().listen(ANY_PORT).unwrap();
    let (client, mut drivers) = client().bind_hosted(ANY_PORT).unwrap();
    let connecting = client.try_connect(listener.local_addr(), "localhost").unwrap();
    eventually(|| (drivers[0].step(), connecting.try_established().unwrap().is_some()).1);
    let connection = connecting.try_established().unwrap().unwrap();
    eventually(|| drivers[0].step() != Next::Again);
    let options = DatagramOptions::default().expires_after(Duration::from_millis(20)).report_as(1);
    connection.send_datagram_with("stale".into(), options).unwrap();
    thread::sleep(Duration::from_millis(40));
    let mut outcome = None;
    eventually(|| {
        _ = drivers[0].step();
        outcome = connection.try_datagram_outcome().unwrap();
        outcome.is_some()
    });
    assert_eq!(outcome, Some((1, DatagramOutcome::Expired)));
}

#[test]
fn a_full_queue_takes_a_datagram_that_replaces_one_in_it() {
    let listener = server().listen(ANY_PORT).unwrap();
    let (client, mut drivers) = client().bind_hosted(ANY_PORT).unwrap();
    let connecting = client.try_connect(listener.local_addr(), "localhost").unwrap();
    eventually(|| (drivers[0].step(), connecting.try_established().unwrap().is_some()).1);
    let (connection, data) = (connecting.try_established().unwrap().unwrap(), Bytes::from_static(&[0; 1000]));
    let lasting = DatagramOptions::default().expires_after(Duration::from_secs(600));
    let send = |key, id| connection.send_datagram_with(data.clone(), lasting.replaces(key).report_as(id));
    let fill = |count| (0..count).take_while(|_| connection.send_datagram_with(data.clone(), lasting).is_ok()).count();
    assert_eq!((fill(900), send(1, 1)), (900, Ok(())));
    fill(usize::MAX);
    assert_eq!([send(1, 2), send(2, 9)], [Ok(()), Err(DatagramError::Full)]);
    let mut next_outcome = || loop {
        _ = drivers[0].step();
        if let Some(outcome) = connection.try_datagram_outcome().unwrap() {
            return outcome;
        }
    };
    assert_eq!(next_outcome(), (1, DatagramOutcome::Replaced));
    // Now the one to replace waits in the connection.
    fill(usize::MAX);
    assert_eq!(send(1, 3), Ok(()));
    assert_eq!(next_outcome(), (2, DatagramOutcome::Replaced));
    assert!((0..1000).any(|_| send(1, 4).is_err()), "what waits for the worker is bounded");
}

#[test]
fn a_datagrams_lifetime_includes_its_wait_for_room() {
    let listener = server().listen(ANY_PORT).unwrap();
    let (client, mut drivers) = client().bind_hosted(ANY_PORT).unwrap();
    let connecting = client.try_connect(listener.local_addr(), "localhost").unwrap();
    eventually(|| (drivers[0].step(), connecting.try_established().unwrap().is_some()).1);
    let (connection, data) = (connecting.try_established().unwrap().unwrap(), Bytes::from_static(&[0; 1000]));
    let options = DatagramOptions::default().expires_after(Duration::from_millis(500));
    while connection.send_datagram_with(data.clone(), options).is_ok() {}
    let mut waiting = Box::pin(connection.send_datagram_wait(data, options.report_as(1)));
    assert!(super::loopback::poll_once(&mut waiting).is_pending());
    thread::sleep(Duration::from_millis(600));
    eventually(|| (drivers[0].step(), super::loopback::poll_once(&mut waiting).is_ready()).1);
    let mut outcome = None;
    eventually(|| {
        _ = drivers[0].step();
        outcome = connection.try_datagram_outcome().unwrap();
        outcome.is_some()
    });
    assert_eq!(outcome, Some((1, DatagramOutcome::Expired)));
}
