//! Sessions with no gateway, or one that only takes logins. `check` plays them against scripted and real ones.

use super::*;
use crate::request::*;
use crate::room::*;
use crate::room_event::*;
use crate::session::*;

/// A session whose only gateway never answers.
struct Stranded {
    client: u64,
    session: u64,
    address: CString,
    _hole: std::net::UdpSocket,
    _scene: Scene,
}

fn session_config() -> SessionConfig {
    SessionConfig { size: size_of::<SessionConfig>() as u32, ..unsafe { zeroed() } }
}

fn room_config() -> RoomConfig {
    RoomConfig { size: size_of::<RoomConfig>() as u32, ..unsafe { zeroed() } }
}

fn blank_event() -> RoomEvent {
    RoomEvent { size: size_of::<RoomEvent>() as u32, ..RoomEvent::new(RoomEventKind::Stale, &[], Position::default()) }
}

impl Stranded {
    fn new(config: &SessionConfig) -> Self {
        let (_scene, _hole) = (Scene::new(), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        let (address, mut session) = (CString::new(_hole.local_addr().unwrap().to_string()).unwrap(), 0);
        let client = new_client(&Config { failover_dial_timeout_ms: 50, .._scene.config() });
        assert_eq!(unsafe { moorline_session_new(client, address.as_ptr(), null(), config, &mut session) }, Status::Ok);
        Self { client, session, address, _hole, _scene }
    }

    fn join(&self, number: u64, config: *const RoomConfig) -> u64 {
        let mut room = 0;
        assert_eq!(unsafe { moorline_room_join(self.session, number, config, &mut room) }, Status::Ok);
        room
    }

    fn request(&self) -> (Status, u64) {
        let mut request = 0;
        (unsafe { moorline_request_send(self.session, b"x".as_ptr(), 1, &mut request) }, request)
    }
}

fn publish(room: u64, message: &[u8]) -> Status {
    unsafe { moorline_room_publish(room, message.as_ptr(), message.len(), 0, null_mut()) }
}

fn recv(room: u64, buffer: &mut [u8]) -> (Status, RoomEvent) {
    let mut event = blank_event();
    (unsafe { moorline_room_recv(room, &mut event, buffer.as_mut_ptr(), buffer.len()) }, event)
}

#[test]
fn bad_arguments_are_refused_and_take_nothing() {
    let it = Stranded::new(&session_config());
    let (room, (_, request), mut out, mut byte, mut length) = (it.join(7, null()), it.request(), 0, 0, 0);
    let (address, session, client) = (it.address.as_ptr(), it.session, it.client);
    let new =
        |address, config: SessionConfig| unsafe { moorline_session_new(client, address, null(), &config, &mut 0) };
    let join = |config: RoomConfig| unsafe { moorline_room_join(session, 8, &config, &mut 0) };
    let at = |epoch, index| RoomConfig { from: Position { epoch, index }, ..room_config() };
    let bad_arguments = unsafe {
        [
            new(null(), session_config()),
            new(c"\xff:1".as_ptr(), session_config()),
            new(c"".as_ptr(), session_config()),
            new(address, SessionConfig { size: 4, ..session_config() }),
            new(address, SessionConfig { token_length: 1, ..session_config() }),
            new(address, SessionConfig { patience_ms: u32::MAX, ..session_config() }),
            moorline_session_new(client, address, null(), null(), null_mut()),
            moorline_session_log_in(session, null(), 1),
            moorline_session_set_addresses(session, address, c"\xff".as_ptr()),
            join(RoomConfig { size: 0, ..room_config() }),
            join(at(0, 1)),
            join(at(1, 1 << 62)),
            join(RoomConfig { history: 1, ..at(1, 1) }),
            moorline_room_join(session, 8, null(), null_mut()),
            moorline_room_publish(room, null(), 1, 0, null_mut()),
            moorline_room_recv(room, null_mut(), &mut byte, 1),
            moorline_room_recv(room, &mut RoomEvent { size: 8, ..blank_event() }, &mut byte, 1),
            moorline_room_recv(room, &mut blank_event(), null_mut(), 1),
            moorline_request_send(session, null(), 1, &mut out),
            moorline_request_send(session, &byte, 1, null_mut()),
            moorline_request_id(request, &mut out, null_mut()),
            moorline_request_answer(request, &mut byte, 1, null_mut()),
            moorline_request_answer(request, &mut byte, usize::MAX, &mut length),
        ]
    };
    assert_eq!(bad_arguments, [Status::BadArgument; 23]);
    for length in [(64 << 10) + 1, usize::MAX] {
        assert_eq!(unsafe { moorline_room_publish(room, &byte, length, 0, null_mut()) }, Status::TooLarge);
        assert_eq!(unsafe { moorline_request_send(session, &byte, length, &mut out) }, Status::TooLarge);
        assert_eq!(unsafe { moorline_session_log_in(session, &byte, length) }, Status::TooLarge);
    }
    assert_eq!(unsafe { moorline_session_log_in(session, &byte, 1) }, Status::WouldBlock);
    assert_eq!((unsafe { moorline_room_publish(room, null(), 0, 0, &mut out) }, out), (Status::Ok, 0));

    let wrong_kinds = [moorline_room_free(session), moorline_session_free(room), moorline_request_free(room)];
    assert_eq!(moorline_session_free(session), Status::Ok);
    let freed = [publish(room, b"x"), moorline_request_free(request), moorline_session_close(session, true)];
    assert_eq!([wrong_kinds, freed], [[Status::BadHandle; 3]; 2]);
}

#[test]
fn each_queue_says_when_it_is_full() {
    let it = Stranded::new(&SessionConfig { rooms_max: 1, requests_max: 1, ..session_config() });
    let room = it.join(7, &RoomConfig { outbox_max: 200, ..room_config() });
    assert_eq!([(); 3].map(|()| publish(room, &[0; 30])), [Status::Ok, Status::Ok, Status::Full]);
    for (number, status) in [(7, Status::AlreadyJoined), (8, Status::Full)] {
        let (_, event) = recv(it.join(number, null()), &mut [0]);
        assert_eq!((event.kind, event.status), (RoomEventKind::Ended, status));
    }
    assert_eq!(unsafe { CStr::from_ptr(moorline_last_reason()) }, c"a session has at most 1 rooms");
    let (_, request) = it.request();
    assert_eq!(
        [it.request().0, moorline_request_free(request), it.request().0],
        [Status::Full, Status::Ok, Status::Ok]
    );
}

#[test]
fn a_close_that_gives_up_says_so_last_and_each_message_comes_back() {
    for graceful in [false, true] {
        let it = Stranded::new(&SessionConfig { close_timeout_ms: 1, ..session_config() });
        let (room, (_, request)) = (it.join(7, null()), it.request());
        assert_eq!([publish(room, b"ahoy"), moorline_session_close(it.session, graceful)], [Status::Ok; 2]);

        let (started, mut events, mut event) = (Instant::now(), Vec::new(), EventKind::Heard.of(0));
        while event.kind != EventKind::SessionEnded {
            assert!(started.elapsed() < Duration::from_secs(60), "{events:?}");
            match unsafe { moorline_client_poll_sized(it.client, &mut event, size_of::<Event>()) } {
                Status::Ok => events.push((event.kind as i32, event.status, event.session, event.room, event.request)),
                _ => std::thread::sleep(Duration::from_millis(1)),
            }
        }
        assert!(last_error().contains("1 were never sent"), "{}", last_error());
        events.sort_by_key(|event| event.0);
        let expected = [
            (EventKind::RoomReadable as i32, Status::Ok, it.session, room, 0),
            (EventKind::Answered as i32, Status::Closed, it.session, 0, request),
            (EventKind::SessionEnded as i32, Status::Undelivered, it.session, 0, 0),
        ];
        assert_eq!(events, expected);

        let mut buffer = [0; 4];
        let (status, event) = recv(room, &mut buffer[..3]);
        assert_eq!((status, event.length, buffer), (Status::TooLarge, 4, [0; 4]));
        let (status, event) = recv(room, &mut buffer);
        assert_eq!((status, event.fate, &buffer), (Status::Ok, Fate::Expired, b"ahoy"));
        assert_eq!(recv(room, &mut buffer).1.status, Status::Closed);
        assert_eq!(recv(room, &mut buffer).0, Status::EndOfStream);
        let join = unsafe { moorline_room_join(it.session, 8, null(), &mut 0) };
        assert_eq!([publish(room, b"late"), it.request().0, join], [Status::Closed; 3]);
        assert_eq!(unsafe { moorline_client_poll(it.client, &mut EventKind::Heard.of(0)) }, Status::WouldBlock);
    }
}

#[test]
fn a_session_says_why_it_is_not_logged_in() {
    let (it, started) = (Stranded::new(&session_config()), Instant::now());
    while moorline_session_last_failure(it.session) != Status::TimedOut {
        assert!(started.elapsed() < Duration::from_secs(60), "{}", last_error());
        std::thread::sleep(Duration::from_millis(1));
    }
    assert!(last_error().starts_with(it.address.to_str().unwrap()), "{}", last_error());
}

#[test]
fn freeing_a_session_that_can_never_log_in_says_what_is_lost() {
    let fixed = SessionConfig { token: b"Ada".as_ptr(), token_length: 3, ..session_config() };
    let cases = [(session_config(), 0, Status::Ok), (session_config(), 3, Status::Undelivered), (fixed, 3, Status::Ok)];
    for (config, messages, status) in cases {
        let it = Stranded::new(&config);
        let room = it.join(7, null());
        (0..messages).for_each(|_| assert_eq!(publish(room, b"ahoy"), Status::Ok));
        assert_eq!(moorline_session_free(it.session), status);
        assert!(status == Status::Ok || last_error().contains("3 were never sent"), "{}", last_error());
        assert_eq!(moorline_session_free(it.session), Status::BadHandle);
    }
}

/// A session that is asked for its tokens, and whose first login has passed. Returns the gateway's end of its connection too.
fn logged_in(scene: &Scene, client: u64, config: &SessionConfig) -> (u64, moorline::Connection) {
    let (address, mut session) = (CString::new(scene.listener.local_addr().to_string()).unwrap(), 0);
    let status = unsafe { moorline_session_new(client, address.as_ptr(), c"localhost".as_ptr(), config, &mut session) };
    assert_eq!(status, Status::Ok);
    if config.token.is_null() {
        wait_for(client, EventKind::TokenWanted);
        assert_eq!(unsafe { moorline_session_log_in(session, b"Ada".as_ptr(), 3) }, Status::Ok);
    }
    (session, accept_login(scene))
}

fn accept_login(scene: &Scene) -> moorline::Connection {
    block_on(async {
        let peer = scene.listener.accept().await.unwrap();
        let (mut send, mut recv) = peer.accept_bi().await.unwrap();
        assert!(recv.recv_to_end(100).await.unwrap().ends_with(b"Ada"));
        send.send_last(&[0][..]).await.unwrap();
        peer
    })
}

#[test]
fn a_freed_session_logs_in_with_its_last_token_to_deliver_its_messages() {
    let scene = Scene::new();
    let (client, mut room) = (new_client(&scene.config()), 0);
    let (session, peer) = logged_in(&scene, client, &session_config());
    assert_eq!(unsafe { moorline_room_join(session, 7, null(), &mut room) }, Status::Ok);
    assert_eq!([publish(room, b"ahoy"), moorline_session_free(session)], [Status::Ok; 2]);
    peer.abort(0, "");
    accept_login(&scene);
}

#[test]
fn closing_a_connection_that_has_been_replaced_since_the_last_poll_ends_the_session() {
    let scene = Scene::new();
    let client = new_client(&scene.config());
    let config = SessionConfig { gives_connections: 1, token: b"Ada".as_ptr(), token_length: 3, ..session_config() };
    let (_, peer) = logged_in(&scene, client, &config);
    let known = wait_for(client, EventKind::Connected).connection;
    peer.abort(0, "");
    let _next = accept_login(&scene);
    assert_eq!(unsafe { moorline_connection_close(known, true, 0, null()) }, Status::Ok);
    wait_for(client, EventKind::SessionEnded);
}
