//! A crowd of sessions with default settings, each at an address of its own, that checks what it hears.
//!
//! Each second it prints a line of JSON: totals so far, but for `in_room`, `delay_ms`, `quiet_ms` and `lag_ms`, which are that second's.

use anyhow::Result;
use clap::Parser;
use moorline::{Client, ClientTls};
use moorline_rooms::{Event, Fate, GapCause, Room, Session};
use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use tokio::time::{sleep, sleep_until};

#[derive(Parser)]
struct Options {
    /// Phones begin at each in turn.
    servers: Vec<SocketAddr>,
    #[arg(long)]
    phones: u32,
    /// The first phone's number. Phone N sends from 127.64.0.0 + N.
    #[arg(long, default_value_t = 0)]
    first: u32,
    /// The first room. Those from 2^32 on have no presence.
    #[arg(long, default_value_t = 1 << 33)]
    room: u64,
    #[arg(long, default_value_t = 4)]
    size: u32,
    /// How many of a room's members speak.
    #[arg(long, default_value_t = u32::MAX)]
    speakers: u32,
    #[arg(long, default_value_t = 1.0)]
    hz: f64,
    #[arg(long, default_value_t = 100)]
    len: usize,
    /// While this file exists, they speak `factor` times as often.
    #[arg(long, default_value = "surge")]
    surge_file: String,
    #[arg(long, default_value_t = 1)]
    factor: u64,
    /// Each phone only visits rooms, a new one after so many seconds, and leaves each properly.
    #[arg(long)]
    visit_s: Option<f64>,
    /// After so many rooms it begins at the first again.
    #[arg(long, default_value_t = u64::MAX)]
    round_of: u64,
    #[arg(long, default_value_t = 1000)]
    dials_per_s: u32,
    #[arg(long, default_value_t = 1)]
    threads: usize,
}

macro_rules! counts {
    ($($name:ident)*) => {
        #[derive(Default)]
        struct Counts { $($name: AtomicU64,)* factor: AtomicU64 }
        impl Counts {
            fn line(&self) -> String {
                [$(format!("\"{}\": {}", stringify!($name), self.$name.load(Relaxed))),*].join(", ")
            }
        }
    };
}
counts!(in_room entered away sent full confirmed heard presence history_gone log_lost unread unknown wrong ended delay_ms quiet_ms lag_ms);
static COUNTS: LazyLock<Counts> = LazyLock::new(Counts::default);
static ZERO: LazyLock<Instant> = LazyLock::new(Instant::now);

fn count(counter: &AtomicU64) {
    counter.fetch_add(1, Relaxed);
}

fn ms() -> u64 {
    ZERO.elapsed().as_millis() as u64
}

async fn speak(room: Arc<Room>, phone: u32, options: &Options) {
    let (mut due, mut number) = (Instant::now(), 0u32);
    loop {
        let hz = options.hz * COUNTS.factor.load(Relaxed).max(1) as f64;
        due = due.max(Instant::now() - Duration::from_secs(1))
            + Duration::from_secs_f64(rand::random_range(0.5..1.5) / hz);
        sleep_until(due.into()).await;
        COUNTS.lag_ms.fetch_max(due.elapsed().as_millis() as u64, Relaxed);
        let mut message = [&phone.to_be_bytes()[..], &number.to_be_bytes(), &ms().to_be_bytes()].concat();
        message.resize(options.len.max(16), 0);
        let is_taken = room.publish(message).is_ok();
        number += u32::from(is_taken);
        count(if is_taken { &COUNTS.sent } else { &COUNTS.full });
    }
}

async fn visit(session: Session, phone: u32, options: &Options, stay: Duration) {
    for round in 0.. {
        let room = session.join(options.room + ((round % options.round_of) << 24) + u64::from(phone / options.size));
        let until = Instant::now() + stay;
        if let Some(Event::Entered { .. }) = room.next().await {
            count(&COUNTS.entered);
        }
        sleep_until(until.into()).await;
        room.leave();
        while room.next().await.is_some() {}
    }
}

async fn play(session: Session, phone: u32, options: &'static Options) {
    if let Some(stay) = options.visit_s {
        return visit(session, phone, options, Duration::from_secs_f64(stay)).await;
    }
    let room = Arc::new(session.join(options.room + u64::from(phone / options.size)));
    let (mut next, mut is_in, mut last) = (HashMap::new(), false, None);
    while let Some(event) = room.next().await {
        if matches!(event, Event::Entered { .. } | Event::Back | Event::Away) {
            let was_in = std::mem::replace(&mut is_in, event != Event::Away);
            COUNTS.in_room.fetch_add(u64::from(is_in).wrapping_sub(was_in.into()), Relaxed);
        }
        match event {
            Event::Entered { .. } => {
                count(&COUNTS.entered);
                if phone % options.size < options.speakers {
                    tokio::spawn(speak(room.clone(), options.first + phone, options));
                }
            }
            Event::Message { message, .. } => {
                let word = |at: usize| u32::from_be_bytes(message[at..at + 4].try_into().unwrap());
                let (now, number) = (ms(), word(4));
                if let Some(due) = next.insert(word(0), number + 1).filter(|&due| due != number) {
                    eprintln!("phone {phone} heard {number} from {}, where {due} was due", word(0));
                    count(&COUNTS.wrong);
                }
                count(&COUNTS.heard);
                COUNTS.delay_ms.fetch_max(now - u64::from(word(12)), Relaxed);
                // The longest time for which it heard nothing, while a message was on its way to it.
                COUNTS.quiet_ms.fetch_max(now - last.replace(now).unwrap_or(now).max(word(12).into()), Relaxed);
            }
            Event::Away => count(&COUNTS.away),
            Event::Joined(_) | Event::Left(_) => count(&COUNTS.presence),
            Event::Fate { fate: Fate::Confirmed, .. } => count(&COUNTS.confirmed),
            Event::Fate { .. } => count(&COUNTS.unknown),
            Event::Gap { cause, .. } => {
                next.clear();
                count(match cause {
                    GapCause::HistoryGone => &COUNTS.history_gone,
                    GapCause::LogLost => &COUNTS.log_lost,
                    _ => &COUNTS.unread,
                });
            }
            Event::Ended(end) if COUNTS.ended.fetch_add(1, Relaxed) < 3 => eprintln!("phone {phone}: {end:?}"),
            _ => {}
        }
    }
}

async fn dial(options: &'static Options) -> Result<()> {
    let tls = ClientTls::trusting_pem(&std::fs::read("cert.pem")?)?.alpn(["harbor/1"]).post_quantum(false).build()?;
    let bind =
        |_| Client::builder(tls.clone()).source_addresses(true).auto_rebind(false).bind(([0, 0, 0, 0], 0).into());
    let (clients, began) = ((0..options.threads).map(bind).collect::<Result<Vec<_>, _>>()?, Instant::now());
    for phone in 0..options.phones {
        sleep_until((began + Duration::from_secs(phone.into()) / options.dials_per_s).into()).await;
        let (client, number) = (&clients[phone as usize % clients.len()], options.first + phone);
        let mut dials = client.dials(&options.servers, "localhost");
        dials.rotate_left(phone as usize % options.servers.len());
        dials.iter_mut().for_each(|it| it.route.local = Some(Ipv4Addr::from(0x7f40_0000 + number).into()));
        tokio::spawn(play(
            Session::builder(format!("player {number}")).dial(client.endpoint(), dials)?,
            phone,
            options,
        ));
    }
    std::future::pending().await
}

fn main() -> Result<()> {
    let options: &'static Options = Box::leak(Box::new(Options::parse()));
    std::thread::spawn(|| {
        for second in 1.. {
            std::thread::sleep(Duration::from_secs(second).saturating_sub(ZERO.elapsed()));
            println!("{{{}}}", COUNTS.line());
            [&COUNTS.delay_ms, &COUNTS.quiet_ms, &COUNTS.lag_ms].iter().for_each(|it| it.store(0, Relaxed));
        }
    });
    tokio::runtime::Builder::new_multi_thread().worker_threads(options.threads).enable_all().build()?.block_on(async {
        tokio::spawn(async {
            loop {
                let is_surge = std::fs::exists(&options.surge_file).unwrap_or(false);
                COUNTS.factor.store(if is_surge { options.factor } else { 1 }, Relaxed);
                sleep(Duration::from_millis(100)).await;
            }
        });
        dial(options).await
    })
}
