//! Times a session against `moorline gateway`, as `clients/typescript` times a page: `timing ADDRESS CERT_PEM`.

use anyhow::{Context, Result, ensure};
use moorline::rustls::pki_types::{CertificateDer, pem::PemObject};
use moorline::{Client, ClientTls};
use moorline_rooms::{Event, Room, Session};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

const SPEAKERS: usize = 8;

async fn print_times(what: &str, count: usize, pause: Duration, work: impl AsyncFn() -> Result<()>) -> Result<()> {
    let mut times = Vec::new();
    for _ in 0..count {
        let began = Instant::now();
        work().await?;
        times.push(began.elapsed().as_secs_f64() * 1000.0);
        if !pause.is_zero() {
            tokio::time::sleep(pause).await;
        }
    }
    times.sort_by(f64::total_cmp);
    println!("{what}: p50 {:.2} ms, p99 {:.2} ms", times[count / 2], times[count * 99 / 100]);
    Ok(())
}

async fn skip_to(room: &Room, is_wanted: impl Fn(&Event) -> bool) -> Result<()> {
    while !is_wanted(&room.next().await.context("the room has ended")?) {}
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let argument = |at| std::env::args().nth(at).context("usage: timing ADDRESS CERT_PEM");
    let (gateway, tls) = (argument(1)?.parse()?, ClientTls::pinned(CertificateDer::from_pem_file(argument(2)?)?));
    let client = Client::new(tls.alpn(["harbor/1"]).build()?)?;
    let enter = async |player: usize, room| {
        let session = Session::new(&client, &[gateway], "localhost", player.to_string())?;
        let room = session.join(room);
        skip_to(&room, |event| matches!(event, Event::Entered { .. })).await?;
        anyhow::Ok((session, room))
    };
    // The counts and the pause keep within what a connection may publish.
    for (len, count, pause_ms, burst) in [(64, 1000, 0, 1800), (60_000, 20, 250, 4)] {
        let (data, number) = (vec![7; len], rand::random());
        let (session, room) = enter(SPEAKERS, number).await?;
        print_times(&format!("{len} B confirmed"), count, Duration::from_millis(pause_ms), async || {
            room.publish(data.clone())?;
            room.hurry();
            skip_to(&room, |event| matches!(event, Event::Fate { .. })).await
        })
        .await?;
        print_times(&format!("{len} B answered"), 500, Duration::ZERO, async || {
            ensure!(session.request(&data).await?.len() == len);
            Ok(())
        })
        .await?;

        let mut speakers = Vec::new();
        for player in 0..SPEAKERS {
            speakers.push(enter(player, number).await?);
        }
        let began = Instant::now();
        for (_, room) in &speakers {
            (0..burst).try_for_each(|_| room.publish(data.clone()).map(drop))?;
        }
        let mut hearers = JoinSet::new();
        for (at, (session, room)) in speakers.into_iter().chain([(session, room)]).enumerate() {
            hearers.spawn(async move {
                for _ in 0..burst * (SPEAKERS - usize::from(at < SPEAKERS)) {
                    skip_to(&room, |event| matches!(event, Event::Message { .. })).await?;
                }
                anyhow::Ok((session, room))
            });
        }
        let _members = Result::<Vec<_>>::from_iter(hearers.join_all().await)?;
        println!("{len} B burst: {:.1} ms", began.elapsed().as_secs_f64() * 1000.0);
    }
    Ok(())
}
