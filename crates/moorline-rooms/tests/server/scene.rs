//! A game whose rules the tests can steer, and two kinds of phone.

use moorline::{Bytes, Client, ClientTls, Connection, RecvStream, SendStream, Server, ServerBuilder, ServerTls};
use moorline_rooms::wire::{self, Down, MARK, Up};
use moorline_rooms::{
    Event, Fate, Limits, Refusal, Reply, RequestId, Room, RoomHandler, Rooms, Session, SessionConfig, Start, Terms,
    Verdict,
};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub const ANY_PORT: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0));
pub const FORBIDDEN: u64 = 403;
/// It has no presence, names or history.
pub const PLAIN: u64 = 1000;
/// Its grace is 0.
pub const STRICT: u64 = 1001;
/// Each join but the first waits among the `admissions`.
pub const SLOW: u64 = 1002;

/// A token is a player's name.
#[derive(Clone, Default)]
pub struct Rules {
    pub calls: Arc<Mutex<Vec<String>>>,
    /// How many messages it has judged.
    pub checks: Arc<AtomicUsize>,
    /// Replies to the request "hold".
    pub held: Arc<Mutex<Vec<Reply<Bytes>>>>,
    pub admissions: Arc<Mutex<Vec<Reply<Terms>>>>,
}

impl Rules {
    pub fn count(&self, start: &str) -> usize {
        self.calls.lock().unwrap().iter().filter(|call| call.starts_with(start)).count()
    }

    /// Notes a call, and says whether it is the first like it.
    fn note(&self, call: String) -> bool {
        let mut calls = self.calls.lock().unwrap();
        let is_first = !calls.contains(&call);
        calls.push(call);
        is_first
    }
}

impl RoomHandler for Rules {
    fn on_login(&self, token: &[u8], reply: Reply<Bytes>) {
        match (self.note(format!("login {}", token.escape_ascii())), token) {
            (_, b"forged") => reply.send(Err(Refusal::denied("a bad token"))),
            (true, b"flaky") => drop(reply),
            _ => reply.send(Ok(Bytes::copy_from_slice(token))),
        }
    }

    fn on_join(&self, player: &Bytes, room: u64, reply: Reply<Terms>) {
        let mut admissions = self.admissions.lock().unwrap();
        let is_first = self.note(format!("join {room} {}", player.escape_ascii()));
        let answer = match room {
            SLOW if !is_first => return admissions.push(reply),
            FORBIDDEN => Err(Refusal::denied("members only")),
            PLAIN => Ok(Terms::default().presence(false).named(false).history(false)),
            STRICT => Ok(Terms::default().grace(Duration::ZERO)),
            _ => Ok(Terms::default()),
        };
        // Later, and from another thread.
        std::thread::spawn(move || reply.send(answer));
    }

    fn on_publish(&self, _: &Bytes, _: u64, message: &[u8]) -> Verdict {
        self.checks.fetch_add(1, Relaxed);
        match message {
            b"poison" => panic!("the filter has a bug"),
            b"rude" => Verdict::Refuse,
            b"darn" => Verdict::Replace(b"d**n".into()),
            b"swell" => Verdict::Replace(vec![0; wire::MESSAGE_MAX + 1]),
            _ => Verdict::Pass,
        }
    }

    fn on_request(&self, player: &Bytes, id: RequestId, request: &[u8], reply: Reply<Bytes>) {
        match (self.note(format!("request {} {id:?}", player.escape_ascii())), request) {
            (_, b"hold") => self.held.lock().unwrap().push(reply),
            (true, b"flaky") => reply.send(Err(Refusal::TryAgain)),
            (true, b"poison") => panic!("the shop has a bug"),
            (_, b"deny") => reply.send(Err(Refusal::denied("é".repeat(1000)))),
            (_, b"most") => reply.send(Ok(vec![7; wire::DOWN_BODY_MAX].into())),
            (_, b"more") => reply.send(Ok(vec![7; wire::DOWN_BODY_MAX + 1].into())),
            _ => reply.send(Ok([player, request].concat().into())),
        }
    }
}

pub struct Scene {
    pub rules: Rules,
    pub client: Client,
    pub certificate: moorline::rustls::pki_types::CertificateDer<'static>,
    tls: ServerTls,
}

impl Scene {
    pub fn new() -> Self {
        let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let tls = ServerTls::from_pem(made.cert.pem().as_bytes(), made.signing_key.serialize_pem().as_bytes());
        let certificate = made.cert.der().clone();
        let client = Client::new(ClientTls::pinned(certificate.clone()).build().unwrap()).unwrap();
        Self { rules: Rules::default(), client, certificate, tls: tls.unwrap().build().unwrap() }
    }

    pub fn started() -> (Self, Server) {
        let scene = Self::new();
        let server = scene.rooms().serve(scene.builder(), ANY_PORT).unwrap();
        (scene, server)
    }

    pub fn builder(&self) -> ServerBuilder {
        Server::builder(self.tls.clone()).workers(2)
    }

    pub fn rooms(&self) -> Rooms {
        let mut limits = Limits::default();
        // Or no phone could fill the queues behind it.
        limits.bytes_per_second = u32::MAX;
        Rooms::with_handler(self.rules.clone()).limits(limits)
    }

    pub fn session(&self, at: SocketAddr, player: &str) -> Session {
        Session::new(&self.client, &[at], "localhost", player.to_owned()).unwrap()
    }

    /// A session that stays on its first connection, where another would dial again after a stall of the host.
    pub fn steadfast(&self, at: SocketAddr, player: &str) -> Session {
        let (mut config, day) = (SessionConfig::default(), Duration::from_secs(86_400));
        (config.patience, config.failover.backoff_min, config.failover.backoff_max) = (day, day, day);
        let dials = self.client.dials(&[at], "localhost");
        Session::builder(player.to_owned()).config(config).dial(self.client.endpoint(), dials).unwrap()
    }

    /// A new session's room, once it is in.
    pub async fn member(&self, at: SocketAddr, player: &str, room: u64) -> Room {
        entered(self.session(at, player).join(room)).await
    }

    /// A connection that has logged in.
    pub async fn stock_phone(&self, at: SocketAddr, player: &str) -> Connection {
        let connection = soon(self.client.connect(at, "localhost")).await.unwrap();
        let mut login = Frames::open(&connection, &[Up::Hello { instance: 1, token: player.as_bytes() }]).await;
        login.send.finish().unwrap();
        assert_eq!(login.next().await.unwrap(), "Hello");
        connection
    }
}

pub async fn soon<T>(future: impl IntoFuture<Output = T>) -> T {
    tokio::time::timeout(patience::LIMIT, future).await.expect("it hangs")
}

pub async fn until(mut is_so: impl FnMut() -> bool) {
    soon(async {
        while !is_so() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}

pub async fn entered(room: Room) -> Room {
    let first = soon(room.next()).await;
    assert!(matches!(first, Some(Event::Entered { .. })), "{first:?}");
    room
}

/// The next event, but for `Away` and `Back`, which a busy machine can cause.
pub async fn next(room: &Room) -> String {
    let text = |bytes: &Bytes| String::from_utf8_lossy(bytes).into_owned();
    loop {
        return match soon(room.next()).await.expect("the room is over") {
            Event::Away | Event::Back => continue,
            Event::Entered { players } => format!("in with {}", Vec::from_iter(players.iter().map(text)).join(" ")),
            Event::Message { from, message } => format!("{}: {}", text(&from), text(&message)),
            Event::Joined(player) => format!("+{}", text(&player)),
            Event::Left(player) => format!("-{}", text(&player)),
            Event::Fate { fate, message, .. } => format!("{fate:?} {}", text(&message)),
            Event::Gap { cause, .. } => format!("{cause:?}"),
            Event::Ended(end) => format!("{end:?}"),
            other => format!("{other:?}"),
        };
    }
}

pub async fn expect(room: &Room, events: &[&str]) {
    for event in events {
        assert_eq!(next(room).await, *event);
    }
}

/// Each room publishes `count` numbered messages of `len` bytes, `pause` apart, and must hear all of the others' once, in one
/// order, and have all of its own confirmed.
pub async fn converse(rooms: &[Room], count: u32, len: usize, pause: Duration) {
    let mut tasks = tokio::task::JoinSet::new();
    for (me, room) in (0u8..).zip(rooms.iter().cloned()) {
        let total = rooms.len() * count as usize;
        tasks.spawn(async move {
            let say = async {
                for number in 0..count {
                    let message = [&[me][..], &number.to_be_bytes(), &vec![me; len]].concat();
                    room.publish_or_wait(message).await.unwrap();
                    if !pause.is_zero() {
                        tokio::time::sleep(pause).await;
                    }
                }
                room.hurry();
            };
            let hear = async {
                let mut order = Vec::new();
                while order.len() < total {
                    match room.next().await.unwrap() {
                        Event::Message { message, .. } | Event::Fate { fate: Fate::Confirmed, message, .. } => {
                            assert!(message[5..] == vec![message[0]; len]);
                            order.push((message[0], u32::from_be_bytes(message[1..5].try_into().unwrap())));
                        }
                        Event::Away | Event::Back | Event::Joined(_) => {}
                        other => panic!("after {} messages: {other:?}", order.len()),
                    }
                }
                order
            };
            tokio::join!(say, hear).1
        });
    }
    let orders = soon(tasks.join_all()).await;
    assert!(orders.iter().all(|order| *order == orders[0]), "the orders differ");
    for sender in 0..rooms.len() as u8 {
        assert!(orders[0].iter().filter(|it| it.0 == sender).map(|it| it.1).eq(0..count));
    }
}

pub fn first_join(room: u64, attempt: u64) -> Up<'static> {
    Up::Join(wire::Join { room, attempt, is_first: true, from: Start::Now })
}

pub fn publish(message: &[u8]) -> Up<'_> {
    Up::Publish { lifetime_ms: None, message }
}

pub fn encoded(frames: &[Up<'_>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    frames.iter().for_each(|frame| frame.put(&mut bytes));
    bytes
}

pub fn show(frame: Down<'_>) -> String {
    match frame {
        Down::Welcome(_) => "Welcome".into(),
        Down::Message { from, message } => format!("{}: {}", from.escape_ascii(), message.escape_ascii()),
        Down::Joined(player) => format!("+{}", player.escape_ascii()),
        Down::Answer(answer) => format!("Answer {}", answer.escape_ascii()),
        Down::End { cause, reason } => format!("{cause:?} {}", reason.escape_ascii()),
        other => format!("{other:?}"),
    }
}

/// A marked stream of a phone that has no client of ours.
pub struct Frames {
    pub send: SendStream,
    pub recv: RecvStream,
    unread: Vec<u8>,
}

impl Frames {
    pub async fn open(connection: &Connection, frames: &[Up<'_>]) -> Self {
        let (mut send, recv) = soon(connection.open_bi()).await.unwrap();
        _ = soon(send.send_all(&[&MARK[..], &encoded(frames)].concat())).await;
        Self { send, recv, unread: Vec::new() }
    }

    pub async fn joined(connection: &Connection, room: u64, attempt: u64) -> Self {
        let mut stream = Self::open(connection, &[first_join(room, attempt)]).await;
        assert_eq!(stream.next().await.unwrap(), "Welcome");
        stream
    }

    pub async fn put(&mut self, frames: &[Up<'_>]) {
        soon(self.send.send_all(&encoded(frames))).await.unwrap();
    }

    pub async fn next(&mut self) -> Result<String, moorline::ReadError> {
        loop {
            let mut rest = &self.unread[..];
            if let Some(frame) = Down::take(&mut rest).unwrap().map(show) {
                self.unread.drain(..self.unread.len() - rest.len());
                return Ok(frame);
            }
            match soon(self.recv.recv()).await? {
                Some(bytes) => self.unread.extend_from_slice(&bytes),
                None => return Ok("FIN".into()),
            }
        }
    }
}
