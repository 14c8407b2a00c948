//! A game server on handlers. Its game thread posts numbered ticks on each phone's first stream, until `pause`, and the
//! successor goes on from the next number. Other threads answer requests, within 20 ms, by `post` and `finish`.
//!
//! The first process has leftover work after its hand-over: it publishes a line each millisecond, to a group that no phone is in.
//! With `control` it stays as long, and publishes nothing. The scripts say what each case does.

use anyhow::Result;
use moorline::*;
use repro_freezes::*;
use std::collections::BTreeMap;
use std::sync::{Mutex, OnceLock};
use std::thread::sleep;
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::time::timeout;

const MS: Duration = Duration::from_millis(1);

struct Game {
    is_paused: bool,
    next: u64,
    feeds: Vec<(ConnectionRef, StreamId)>,
    banned: Vec<ConnectionRef>,
}

static GAME: Mutex<Game> = Mutex::new(Game { is_paused: true, next: 0, feeds: vec![], banned: vec![] });
static ELSEWHERE: OnceLock<Group> = OnceLock::new();

impl Game {
    fn tick(&mut self) {
        let ticks = self.next..self.next + number("ticks", 1);
        let message = bytes::Bytes::from_iter(ticks.clone().flat_map(u64::to_be_bytes));
        self.feeds.iter().for_each(|(phone, stream)| _ = phone.post(*stream, message.clone()));
        self.next = ticks.end;
    }
}

fn soon(work: impl FnOnce() + Send + 'static) {
    std::thread::spawn(|| (sleep(Duration::from_micros(rand::random_range(0..20_000))), work()));
}

fn last_calls(phone: &ConnectionRef) -> Result<(), Gone> {
    if !has_argument("gift") {
        return phone.close(7, "banned");
    }
    phone.finish(StreamId(0))?;
    phone.run(|turn| _ = turn.post(StreamId(4), b"a gift"))?;
    phone.finish(StreamId(4))
}

struct Phone(Option<StreamId>, Option<Member>);

impl Handler for Phone {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        match data.first() {
            Some(b'T') => {
                self.0 = Some(stream);
                GAME.lock().unwrap().feeds.push((turn.handle(), stream));
            }
            Some(b'R') => {
                let phone = turn.handle();
                soon(move || _ = phone.post(stream, "done".into()).and_then(|()| phone.finish(stream)));
            }
            Some(b'B') => GAME.lock().unwrap().banned.push(turn.handle()),
            Some(b'J') => self.1 = turn.join_with(stream, &turn.group(rand::random()), b"+").ok(),
            Some(kind @ (b'L' | b'K')) => {
                let room = self.1.as_ref().unwrap().group().clone();
                room.publish(b"before").unwrap();
                if *kind == b'L' { self.1.take().unwrap().finish() } else { turn.close(7, "kicked") }
                room.publish(b", and after").unwrap();
            }
            Some(b'Q') => {
                let phone = turn.handle();
                std::thread::spawn(move || {
                    phone.run(move |turn| turn.post(stream, b"bye").and_then(|()| turn.finish(stream)).unwrap()).unwrap();
                    phone.close(0, "").unwrap();
                });
            }
            _ => {}
        }
        data.len()
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.extend(self.0.iter().flat_map(|stream| stream.0.to_be_bytes()));
        true
    }
}

struct Phones;

impl Service for Phones {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Phone(None, None))
    }

    fn restore(&self, turn: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        let feed = saved.try_into().ok().map(|it| StreamId(u64::from_be_bytes(it)));
        let (feeds, phone) = (&mut GAME.lock().unwrap().feeds, turn.handle());
        feeds.retain(|it| it.0 != phone);
        feeds.extend(feed.map(|stream| (phone, stream)));
        Some(Box::new(Phone(feed, None)))
    }

    fn pause(&self) -> Vec<u8> {
        let mut game = GAME.lock().unwrap();
        let banned = std::mem::take(&mut game.banned);
        soon(move || {
            sleep(30 * MS);
            banned.iter().for_each(|phone| println!("calls: {:?}", last_calls(phone)))
        });
        game.is_paused = true;
        game.next.to_be_bytes().into()
    }

    fn resume(&self) {
        GAME.lock().unwrap().is_paused = false;
    }

    fn on_taken_over(&self, state: &[u8]) {
        sleep(MS * number("hang", 0) as u32);
        GAME.lock().unwrap().next = u64::from_be_bytes(state.try_into().unwrap());
    }
}

fn server() -> Result<bool> {
    let leftover_work = |_| {
        println!("replaced");
        while has_argument("stays") {
            has_argument("publishes").then(|| ELSEWHERE.get().unwrap().publish(b"a stored line"));
            sleep(Duration::from_micros(number("every_us", 1000)));
        }
    };
    let builder = builder()?.take_over(true).on_replaced(leftover_work).hand_over(|it| {
        println!("is_complete={}", it.is_complete);
        std::process::exit(0)
    });
    let server = builder.serve(address(4433), Phones)?;
    ELSEWHERE.get_or_init(|| server.endpoint().group(1));
    GAME.lock().unwrap().is_paused = false;
    println!("serving");
    loop {
        sleep(2 * MS);
        Some(GAME.lock().unwrap()).filter(|game| !game.is_paused).iter_mut().for_each(|game| game.tick());
    }
}

async fn open(phone: &Connection, kind: &[u8]) -> Result<(SendStream, RecvStream)> {
    let (mut send, recv) = phone.open_bi().await?;
    send.send_all(kind).await?;
    Ok((send, recv))
}

async fn ask(phone: Connection) -> Result<()> {
    loop {
        let (mut send, mut recv) = open(&phone, b"R").await?;
        send.finish()?;
        recv.recv_to_end(9).await?;
    }
}

async fn follow_ticks(phone: &Connection) -> Result<()> {
    let (_send, mut recv) = open(phone, b"T").await?;
    for expected in recv.read_u64().await? + 1.. {
        let tick = recv.read_u64().await?;
        if tick != expected {
            let end = timeout(500 * MS, phone.closed()).await.map(|it| it.to_string());
            anyhow::bail!("A HOLE in the ticks, and then {end:?}");
        }
    }
    Ok(())
}

/// An error is a broken promise.
async fn play(phone: Connection) -> Result<()> {
    if has_argument("leave") || has_argument("kick") {
        let ((mut send, mut recv), mut heard) = (open(&phone, b"J").await?, Vec::new());
        recv.read_u8().await?;
        sleep_ms(rand::random_range(0..1000)).await;
        send.send_all(if has_argument("leave") { b"L" } else { b"K" }).await?;
        _ = timeout(5000 * MS, recv.read_to_end(&mut heard)).await?;
        anyhow::ensure!(heard == b"before", "heard {:?}", String::from_utf8(heard)?);
    } else if has_argument("quit") {
        sleep_ms(rand::random_range(0..1000)).await;
        let (_send, mut recv) = open(&phone, b"Q").await?;
        timeout(15000 * MS, recv.recv_to_end(9)).await??;
    } else if has_argument("ban") {
        let _stream = open(&phone, b"B").await?;
        if has_argument("gift") {
            let (_send, mut recv) = open(&phone, b"-").await?;
            let all = timeout(20000 * MS, recv.recv_to_end(9)).await??;
            anyhow::ensure!(all == b"a gift", "LOST: a clean end without the gift");
            return Ok(());
        }
        let Ok(end) = timeout(6000 * MS, phone.closed()).await else {
            let (_send, mut recv) = open(&phone, b"J").await?;
            recv.read_u8().await?;
            anyhow::bail!("LOST: never closed, and still served");
        };
        anyhow::ensure!(end.to_string().contains("banned"), end);
    } else {
        tokio::spawn(ask(phone.clone()));
        timeout(if has_argument("deploy") { 1500 * MS } else { 5000 * MS }, follow_ticks(&phone)).await.unwrap_or(Ok(()))?;
    }
    Ok(())
}

async fn round() -> Result<bool> {
    let (scratch, arguments) = (Scratch::new()?, Vec::from_iter(std::env::args().skip(1)));
    let start = |more: &[&str]| {
        Process::again(&scratch, &[&["server"], more, &Vec::from_iter(arguments.iter().map(String::as_str))].concat())
    };
    let mut first = start(&["stays", if has_argument("control") { "-" } else { "publishes" }])?;
    first.await_line("serving").await?;
    let (client, mut phones) = (scratch.client()?, Vec::new());
    for _ in 0..number("phones", 20) {
        phones.push(client.connect(address(4433), "localhost").await?);
    }
    sleep_ms(100).await;
    let second = start(&[])?;
    second.await_line("serving").await?;
    first.await_line("replaced").await?;
    let plays = Vec::from_iter(phones.iter().map(|phone| tokio::spawn(play(phone.clone()))));
    sleep_ms(300).await;
    let _third = (has_argument("deploy") || has_argument("ban")).then(|| start(&[])).transpose()?;
    let _hung = has_argument("failed-deploy").then(|| start(&["hang=9000"])).transpose()?;
    for _ in 0..if has_argument("pauses") { 6 } else { 0 } {
        first.signal(libc::SIGSTOP);
        sleep_ms(700).await;
        first.signal(libc::SIGCONT);
        sleep_ms(50).await;
    }
    let mut outcomes = BTreeMap::<_, u32>::new();
    for play in plays {
        *outcomes.entry(play.await?.map_err(|error| error.to_string())).or_default() += 1;
    }
    let (accepted, complete) = (second.matching("calls: Ok").len(), second.matching("is_complete"));
    println!("{outcomes:?}; the second process: last calls accepted for {accepted} phones, {complete:?}");
    anyhow::ensure!(!has_argument("ban") || accepted == phones.len(), "the calls have missed the freeze");
    let wanted = if has_argument("ban") { "LOST" } else { "" };
    Ok(outcomes.keys().any(|it| it.as_ref().is_err_and(|error| error.contains(wanted))))
}

#[tokio::main(worker_threads = 2)]
async fn run() -> Result<bool> {
    let mut is_buggy = false;
    for _ in 0..number("rounds", 3) {
        is_buggy |= round().await?;
    }
    Ok(is_buggy)
}

fn main() {
    exit(if has_argument("server") { server() } else { run() })
}
