//! `resume-phones CERT GATEWAYS PHONES SECONDS [rough] [shared]`: sessions that print what their applications say and hear.
//!
//! Each phone is in two rooms of four. One member of each room stays to the end. The others keep leaving and joining again,
//! some from the room's history, and now and then close or abort their sessions. Gateway N is at 10.2.N.2. Half of the phones
//! dial the shared address first, from 10.1.N.x, and `shared` phones dial nothing else. `rough` phones also send long and brief
//! messages and bursts, and stop reading.

use anyhow::{Context, Result};
use moorline::{Bytes, Client, ClientTls};
use moorline_rooms::{Event, Room, Session, Start};
use std::cell::{Cell, RefCell};
use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{sleep, timeout};

const SECOND: u64 = 1_000_000;
const PORT: u16 = 4433;
/// How long after the end a room may take to end, before that counts as a hang.
const PATIENCE: u64 = 45 * SECOND;

thread_local! {
    static RECORD: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    static NUMBERS: Cell<u64> = const { Cell::new(0) };
    static VISITORS: Cell<u32> = const { Cell::new(0) };
    static ROUGH: bool = std::env::args().any(|word| word == "rough");
}

macro_rules! note {
    ($($text:tt)*) => { RECORD.with_borrow_mut(|record| writeln!(record, "{} {}", now(), format_args!($($text)*)).unwrap()) };
}

/// The clock of Python's `time.monotonic`, in microseconds.
fn now() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the call.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec as u64 * SECOND + time.tv_nsec as u64 / 1000
}

fn number() -> u64 {
    NUMBERS.replace(NUMBERS.get() + 1)
}

fn below(limit: u64) -> u64 {
    RandomState::new().hash_one(0) % limit
}

fn roughly_one_in(count: u64) -> bool {
    ROUGH.with(|&rough| rough) && below(count) == 0
}

async fn nap(micros: u64) {
    sleep(Duration::from_micros(micros)).await;
}

fn message(member: u64, ticket: u64, len: usize) -> Vec<u8> {
    let filler = (16..len as u64).map(|at| (at.wrapping_mul(member + 3) ^ ticket ^ len as u64 ^ at >> 8) as u8);
    member.to_be_bytes().into_iter().chain(ticket.to_be_bytes()).chain(filler).collect()
}

/// The sender and its ticket, if every byte is right.
fn read(bytes: &[u8]) -> Option<(u64, u64)> {
    let field = |at| Some(u64::from_be_bytes(bytes.get(at..at + 8)?.try_into().ok()?));
    Some((field(0)?, field(8)?)).filter(|&(member, ticket)| bytes == message(member, ticket, bytes.len()))
}

fn names(players: &[Bytes]) -> String {
    Vec::from_iter(players.iter().map(|name| String::from_utf8_lossy(name))).join(" ")
}

async fn hear(id: u64, room: &Room) {
    while let Some(event) = room.next().await {
        match event {
            Event::Entered { players } => note!("entered {id} {}", names(&players)),
            Event::Message { from, message } => match read(&message) {
                Some((sender, ticket)) => note!("heard {id} {sender} {ticket} {}", names(&[from])),
                None => note!("bad {id}"),
            },
            Event::Fate { ticket, fate, message } if read(&message) == Some((id, ticket)) => {
                note!("fate {id} {ticket} {fate:?}");
            }
            Event::Joined(player) => note!("came {id} {}", names(&[player])),
            Event::Left(player) => note!("went {id} {}", names(&[player])),
            Event::Stale => note!("stale {id}"),
            Event::Away => note!("away {id}"),
            Event::Back => note!("back {id}"),
            Event::Gap { cause, players } => note!("gap {id} {cause:?} {}", names(&players)),
            Event::Ended(end) => note!("ended {id} {end:?}"),
            _ => note!("bad {id}"),
        }
        if roughly_one_in(1000) {
            note!("dozes {id}");
            nap(below(2 * SECOND)).await;
        }
    }
}

async fn speak(id: u64, room: &Room, until: u64) {
    let mut ticket = 0;
    while now() < until {
        nap(below(SECOND / 3)).await;
        for _ in 0..if roughly_one_in(100) { 100 } else { 1 } {
            let len = 16 + below(if roughly_one_in(100) { 65_000 } else { 200 }) as usize;
            let (bytes, is_brief) = (message(id, ticket, len), roughly_one_in(20));
            let outcome =
                if is_brief { room.publish_brief(bytes, Duration::from_millis(300)) } else { room.publish(bytes) };
            if let Ok(given) = outcome {
                note!("said {id} {given} {}", u8::from(is_brief));
                ticket += 1;
            }
        }
    }
}

async fn seat(session: Session, link: u64, number_of_room: u64, stays: bool, end: u64) {
    while now() < end {
        let start = if !stays && below(5) == 0 { Start::Oldest } else { Start::Now };
        let id = number();
        note!("join {id} {link} {number_of_room} {start:?}");
        let room = session.join_from(number_of_room, start);
        let visit = async {
            speak(id, &room, if stays { end } else { end.min(now() + below(8 * SECOND)) }).await;
            while stays && VISITORS.get() > 0 && now() < end + PATIENCE / 2 {
                nap(SECOND / 10).await;
            }
            note!("leave {id}");
            room.leave();
            std::future::pending().await
        };
        tokio::select! { () = hear(id, &room) => {}, () = visit => {} }
        if timeout(Duration::from_micros(below(SECOND / 5)), session.ended()).await.is_ok() {
            return;
        }
    }
}

async fn phone(client: Rc<Client>, dials: Vec<SocketAddr>, index: usize, rooms: [u64; 2], end: u64) {
    let stays = index.is_multiple_of(4);
    VISITORS.set(VISITORS.get() + u32::from(!stays));
    while now() < end {
        nap(below(SECOND / 2)).await;
        let link = number();
        note!("session {link} p{index} {}", dials[0].ip());
        let session = Session::new(&client, &dials, "localhost", format!("p{index}")).unwrap();
        let seats = rooms.map(|room| spawn_local(seat(session.clone(), link, room, stays, end)));
        let mut played = std::pin::pin!(async {
            for seat in seats {
                seat.await.unwrap();
            }
        });
        let life = 3 * SECOND + below(60 * SECOND);
        let is_early = tokio::select! { () = &mut played => false, () = nap(life), if !stays => true };
        let aborts = is_early && below(3) == 0;
        note!("{} {link}", if aborts { "abort" } else { "close" });
        match if aborts { session.abort() } else { session.close().await } {
            Ok(()) => note!("closed {link} 0 0 ok"),
            Err(error) => note!("closed {link} {} {} {:?}", error.unknown, error.unsent, error.cause),
        }
        if is_early {
            played.await;
        }
    }
    VISITORS.set(VISITORS.get() - u32::from(!stays));
}

fn main() -> Result<()> {
    let word = |at| std::env::args().nth(at).context("usage: CERT GATEWAYS PHONES SECONDS [rough] [shared]");
    let (gateways, phones, seconds): (u8, usize, u64) = (word(2)?.parse()?, word(3)?.parse()?, word(4)?.parse()?);
    let tls = ClientTls::trusting_pem(&std::fs::read(word(1)?)?)?.alpn(["harbor/1"]).build()?;
    let bind = |gateway| Client::builder(tls.clone()).workers(1).bind(([10, 1, gateway, 254], 0).into()).map(Rc::new);
    let clients = (1..=gateways).map(bind).collect::<Result<Vec<_>, _>>()?;

    let mut rooms = vec![[0; 2]; phones / 4 * 4];
    for (layer, place) in (0..2).flat_map(|layer| (0..4).map(move |place| (layer, place))) {
        let mut order = Vec::from_iter(0..phones / 4);
        order.sort_by_cached_key(|_| below(u64::MAX));
        for (room, four) in order.into_iter().enumerate() {
            rooms[4 * four + place][layer] = (1 << 30) + (2 * room + layer) as u64;
        }
    }
    let only_shared = std::env::args().any(|word| word == "shared");
    let (end, tasks) = (now() + seconds * SECOND, LocalSet::new());
    let players = Vec::from_iter(rooms.into_iter().enumerate().map(|(index, rooms)| {
        let first = index / 4 % clients.len();
        let mut dials = Vec::from_iter((1..=gateways).map(|gateway| SocketAddr::from(([10, 2, gateway, 2], PORT))));
        dials.rotate_left(first);
        if only_shared {
            dials.clear();
        }
        if only_shared || (index / 4 / clients.len()).is_multiple_of(2) {
            dials.insert(0, ([10, 9, 9, 9], PORT).into());
        }
        tasks.spawn_local(phone(clients[first].clone(), dials, index, rooms, end))
    }));
    tasks.spawn_local(async {
        loop {
            let before = now();
            nap(5000).await;
            if now() - before > 50_000 {
                note!("lag {}", now() - before);
            }
        }
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tasks.block_on(&runtime, async {
        let all = async {
            for player in players {
                player.await.unwrap();
            }
        };
        _ = timeout(Duration::from_micros(seconds * SECOND + PATIENCE), all).await;
    });
    Ok(RECORD.with_borrow(|record| std::io::stdout().write_all(record))?)
}
