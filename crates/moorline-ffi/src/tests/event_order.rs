//! A game that follows the manual misses nothing, however late it polls.

use super::*;
use std::thread::sleep;

fn events(client: u64) -> impl Iterator<Item = Event> {
    let mut event = MaybeUninit::uninit();
    std::iter::from_fn(move || unsafe {
        (moorline_client_poll_sized(client, event.as_mut_ptr(), size_of::<Event>()) == Status::Ok)
            .then(|| event.assume_init())
    })
}

/// Every event up to the first of `last`'s kind. `react` sees each as it comes.
fn play_until(client: u64, last: EventKind, mut react: impl FnMut(Event)) -> Vec<EventKind> {
    let (started, mut kinds) = (Instant::now(), Vec::new());
    loop {
        assert!(started.elapsed() < Duration::from_secs(20), "no {last:?} event after {kinds:?}");
        for event in events(client) {
            kinds.push(event.kind);
            react(event);
            if event.kind == last {
                return kinds;
            }
        }
        sleep(Duration::from_millis(1));
    }
}

/// Waits for the connection's end, and takes no event.
fn await_end(connection: u64) {
    let established = crate::registry::lock().connection(connection).ok().unwrap().established().ok().unwrap().clone();
    block_on(established.closed());
}

/// Reads until a status other than OK.
fn read(stream: u64, all: &mut Vec<u8>) -> Status {
    let (mut buffer, mut length) = (vec![0; 1 << 16], 0);
    loop {
        match unsafe { moorline_stream_recv(stream, buffer.as_mut_ptr(), buffer.len(), &mut length) } {
            Status::Ok => all.extend(&buffer[..length]),
            other => return other,
        }
    }
}

fn deliver(peer: &moorline::Connection, message: &[u8]) {
    let mut send = block_on(peer.open_uni()).unwrap();
    block_on(send.send_last(message)).unwrap();
    block_on(send.delivered()).unwrap();
}

fn connect_any(client: u64, scene: &Scene) -> u64 {
    let (list, mut failover) = (CString::new(scene.listener.local_addr().to_string()).unwrap(), 0);
    assert_eq!(
        unsafe { moorline_connect_any(client, list.as_ptr(), c"localhost".as_ptr(), &mut failover) },
        Status::Ok
    );
    failover
}

#[test]
fn closed_comes_after_every_event_of_the_connections_streams() {
    let scene = Scene::new();
    let client = new_client(&scene.config());
    let (connection, peer) = scene.connect(client);
    let quiet = open(connection);
    assert_eq!(events(client).count(), 0);
    deliver(&peer, b"farewell");
    block_on(peer.close(0, "")).unwrap();
    await_end(connection);
    let (mut all, mut ends) = (Vec::new(), Vec::new());
    play_until(client, EventKind::Closed, |event| {
        if event.kind == EventKind::Readable {
            ends.push((event.stream == quiet, read(event.stream, &mut all) as i32));
        }
    });
    ends.sort();
    assert_eq!(all, b"farewell");
    assert_eq!(ends, [(false, Status::EndOfStream as i32), (true, Status::PeerClosed as i32)]);
    assert_eq!(events(client).count(), 0);
}

#[test]
fn a_read_does_not_say_would_block_while_bytes_wait() {
    let scene = Scene::new();
    let client = new_client(&scene.config());
    let (_, peer) = scene.connect(client);
    let (mut send, mut all, mut stream) = (block_on(peer.open_bi()).unwrap().0, Vec::new(), 0);
    for index in 0..300 {
        send.post(vec![7].into()).unwrap();
        // A second stream's delivery shows that the byte before it has arrived.
        deliver(&peer, b"");
        if index == 0 {
            stream = std::iter::repeat_with(|| wait_for(client, EventKind::StreamAccepted).stream)
                .take(2)
                .find(|&stream| moorline_stream_set_priority(stream, 0) == Status::Ok)
                .unwrap();
        }
        for event in events(client).filter(|event| event.kind == EventKind::StreamAccepted) {
            moorline_stream_free(event.stream);
        }
        let (mut byte, mut length) = (0, 0);
        assert_eq!(unsafe { moorline_stream_recv(stream, &mut byte, 1, &mut length) }, Status::Ok, "read {index}");
        all.push(byte);
    }
    assert_eq!(all, [7; 300]);
}

#[test]
fn every_datagram_is_read_before_closed() {
    let scene = Scene::new();
    let client = new_client(&scene.config());
    let (connection, peer) = scene.connect(client);
    for id in 0..300 {
        peer.send_datagram_with(vec![1].into(), moorline::DatagramOptions::default().report_as(id)).unwrap();
    }
    (0..300).for_each(|_| {
        assert_eq!(block_on(peer.datagram_outcome()).unwrap().1, moorline::DatagramOutcome::Acknowledged)
    });
    block_on(peer.close(0, "")).unwrap();
    await_end(connection);
    assert_eq!(wait_for(client, EventKind::DatagramReady).connection, connection);
    let statuses = std::iter::repeat_with(|| unsafe { moorline_datagram_recv(connection, &mut 0, 1, &mut 0) });
    assert_eq!(Vec::from_iter(statuses.take(301)), [&[Status::Ok; 300][..], &[Status::PeerClosed]].concat());
}

#[test]
fn an_empty_send_does_not_cancel_the_writable_event() {
    let scene = Scene::new();
    let client = new_client(&Config { host_thread: 1, ..scene.config() });
    let connection = scene.dial(client, c"localhost");
    wait_for(client, EventKind::Connected);
    let (stream, data) = (open(connection), [0; 4000]);
    let send = |length| unsafe { moorline_stream_send(stream, data.as_ptr(), length, &mut 0) };
    while send(data.len()) == Status::Ok {}
    assert_eq!((send(data.len()), send(0)), (Status::WouldBlock, Status::Ok));
    assert_eq!(wait_for(client, EventKind::Writable).stream, stream);
}

#[test]
fn a_finished_stream_that_overflows_says_so_even_if_it_was_freed() {
    // The first passes the backlog's bound, and the second the queue's too, which holds however late this thread is.
    for (posts, is_freed) in [100, 5000].into_iter().flat_map(|posts| [(posts, false), (posts, true)]) {
        let scene = Scene::new();
        let client = new_client(&Config { host_thread: 1, ..scene.config() });
        let connection = scene.dial(client, c"localhost");
        wait_for(client, EventKind::Connected);
        let (mut last_began, mut longest_gap) = (Instant::now(), Duration::ZERO);
        let mut poll = || {
            let (began, mut event) = (Instant::now(), MaybeUninit::uninit());
            let status = unsafe { moorline_client_poll_sized(client, event.as_mut_ptr(), size_of::<Event>()) };
            longest_gap = longest_gap.max(std::mem::replace(&mut last_began, began).elapsed());
            sleep(Duration::from_millis(1));
            ((status == Status::Ok).then(|| unsafe { event.assume_init() }), longest_gap >= Duration::from_millis(10))
        };
        // Lateness excuses the posts of the next 50 ms.
        (0..60).for_each(|_| _ = poll());
        let stream = open(connection);
        (0..posts)
            .for_each(|_| assert_eq!(unsafe { moorline_stream_post(stream, [0; 4000].as_ptr(), 4000) }, Status::Ok));
        assert_eq!(moorline_stream_finish(stream), Status::Ok);
        if is_freed {
            moorline_stream_free(stream);
        }
        let failed = if posts == 100 {
            let polls = Vec::from_iter((0..50).map(|_| poll()));
            match polls.iter().filter_map(|&(event, _)| event).find(|event| event.kind == EventKind::SendFailed) {
                None if polls.iter().any(|&(_, was_late)| was_late) => continue,
                failed => failed.expect("a prompt thread's backlog overflows"),
            }
        } else {
            wait_for(client, EventKind::SendFailed)
        };
        assert_eq!((failed.connection, failed.stream, failed.status), (connection, stream, Status::StreamOverflow));
        assert_eq!(moorline_stream_finish(stream), if is_freed { Status::BadHandle } else { Status::StreamOverflow });
    }
}

#[test]
fn a_discarded_half_takes_more_than_its_window_and_is_confirmed() {
    let scene = Scene::new();
    let (connection, peer) = scene.connect(new_client(&scene.config()));
    let stream = open(connection);
    assert_eq!([(); 2].map(|()| moorline_stream_discard(stream)), [Status::Ok, Status::NotOpen]);
    assert_eq!(moorline_stream_finish(stream), Status::Ok);
    let (mut answer, _request) = block_on(peer.accept_bi()).unwrap();
    answer.post(vec![0; 200_000].into()).and(answer.finish()).unwrap();
    assert_eq!(block_on(answer.delivered()), Ok(()));
}

#[test]
fn a_peers_stop_is_an_event_and_a_delivery_or_an_own_reset_is_none() {
    let scene = Scene::new();
    let client = new_client(&scene.config());
    let (connection, peer) = scene.connect(client);
    let [stopped, delivered, reset] = [(); 3].map(|()| open(connection));
    assert_eq!(unsafe { moorline_stream_post(stopped, [0].as_ptr(), 1) }, Status::Ok);
    assert_eq!([moorline_stream_finish(delivered), moorline_stream_reset(reset, 1)], [Status::Ok; 2]);
    let [(_send, recv), _second, _third] = [(); 3].map(|()| block_on(peer.accept_bi()).unwrap());
    recv.stop(5);
    let failed = wait_for(client, EventKind::SendFailed);
    assert_eq!((failed.stream, failed.status, failed.value), (stopped, Status::StreamStopped, 5));
    unsafe { moorline_connection_close(connection, true, 0, null()) };
    assert!(!play_until(client, EventKind::Closed, |_| {}).contains(&EventKind::SendFailed));
}

#[test]
fn a_failovers_connections_follow_each_other_whole_and_its_end_comes_last_with_the_cause() {
    let scene = Scene::new();
    let client = new_client(&scene.config());
    let failover = connect_any(client, &scene);
    for (message, code) in [(b"one", 0), (b"two", 7)] {
        let peer = block_on(scene.listener.accept()).unwrap();
        deliver(&peer, message);
        block_on(peer.close(code, "")).unwrap();
    }
    let mut all = Vec::new();
    let kinds = play_until(client, EventKind::FailoverEnded, |event| match event.kind {
        EventKind::Readable => assert_eq!(read(event.stream, &mut all), Status::EndOfStream),
        EventKind::Closed => assert_eq!(moorline_connection_free(event.connection), Status::Ok),
        EventKind::FailoverEnded => {
            assert_eq!((event.value, event.status, moorline_last_code()), (failover, Status::PeerClosed, 7));
        }
        _ => {}
    });
    let life = [EventKind::Connected, EventKind::StreamAccepted, EventKind::Readable, EventKind::Closed];
    assert_eq!((&all[..], kinds), (&b"onetwo"[..], [&life[..], &life, &[EventKind::FailoverEnded]].concat()));
}

#[test]
fn a_failover_goes_on_when_its_connection_is_freed_before_closed() {
    let scene = Scene::new();
    let client = new_client(&scene.config());
    connect_any(client, &scene);
    let first = wait_for(client, EventKind::Connected).connection;
    block_on(scene.listener.accept()).unwrap().abort(0, "");
    let _second = block_on(scene.listener.accept()).unwrap();
    moorline_connection_free(first);
    assert_ne!(wait_for(client, EventKind::Connected).connection, first);
}

#[test]
fn every_reported_datagram_has_one_outcome_before_closed_and_a_later_send_gives_the_cause() {
    let scene = Scene::new();
    let client = new_client(&Config { host_thread: 1, ..scene.config() });
    let send = |connection| unsafe { moorline_datagram_send(connection, [1].as_ptr(), 1, 0, 0, 7) };
    let connection = scene.dial(client, c"localhost");
    wait_for(client, EventKind::Connected);
    assert_eq!([send(connection), send(connection)], [Status::Ok; 2]);
    unsafe { moorline_connection_close(connection, false, 0, null()) };
    let lost = EventKind::DatagramLost;
    assert_eq!(play_until(client, EventKind::Closed, |_| {}), [lost, lost, EventKind::Closed]);

    let scene = (drop(scene), Scene::new()).1;
    let client = new_client(&scene.config());
    let (connection, peer) = scene.connect(client);
    peer.abort(9, "");
    wait_for(client, EventKind::Closed);
    assert_eq!((send(connection), moorline_last_code()), (Status::PeerClosed, 9));
}

#[test]
fn a_dial_needs_no_poll_and_a_close_before_the_first_keeps_its_code() {
    let scene = Scene::new();
    let client = new_client(&scene.config());
    let (connection, started) = (scene.dial(client, c"localhost"), Instant::now());
    let peer = loop {
        assert!(started.elapsed() < Duration::from_secs(20), "nothing was dialled");
        match scene.listener.try_accept().unwrap() {
            Some(peer) => break peer,
            None => sleep(Duration::from_millis(1)),
        }
    };
    unsafe { moorline_connection_close(connection, true, 7, c"bye".as_ptr()) };
    assert_eq!(block_on(peer.closed()), moorline::ConnectionError::PeerClosed { code: 7, reason: "bye".into() });
    assert_eq!(wait_for(client, EventKind::Closed).status, Status::Ok);
}

#[test]
fn freeing_a_finished_stream_or_its_connection_does_not_make_the_peer_give_it_up() {
    let frees: [fn(u64, u64); 3] = [
        |_, stream| _ = moorline_stream_free(stream),
        |connection, _| _ = moorline_connection_free(connection),
        |connection, _| {
            unsafe { moorline_connection_close(connection, true, 0, null()) };
            moorline_connection_free(connection);
        },
    ];
    for free in frees {
        let scene = Scene::new();
        let client = new_client(&scene.config());
        let (connection, peer) = scene.connect(client);
        let stream = open(connection);
        assert_eq!(unsafe { moorline_stream_post(stream, [7; 200_000].as_ptr(), 200_000) }, Status::Ok);
        assert_eq!(moorline_stream_finish(stream), Status::Ok);
        free(connection, stream);
        // As a gateway does, the peer abandons the whole stream when it is stopped.
        let (mut send, mut recv) = block_on(peer.accept_bi()).unwrap();
        let mut length = 0;
        while length < 100_000 {
            assert_eq!(send.try_send(&[]), Ok(0), "stopped after {length} bytes");
            length += block_on(recv.recv()).unwrap().unwrap().len();
        }
        assert_eq!(length + block_on(recv.recv_to_end(200_000)).unwrap().len(), 200_000);
    }
}

#[test]
fn a_close_ends_the_failover_even_if_the_connection_has_ended_since_the_last_poll() {
    let scene = Scene::new();
    let client = new_client(&scene.config());
    connect_any(client, &scene);
    let connection = wait_for(client, EventKind::Connected).connection;
    block_on(scene.listener.accept()).unwrap().abort(0, "");
    await_end(connection);
    assert_eq!(unsafe { moorline_connection_close(connection, true, 0, null()) }, Status::Ok);
    assert_eq!(play_until(client, EventKind::FailoverEnded, |_| {}), [EventKind::Closed, EventKind::FailoverEnded]);
}
