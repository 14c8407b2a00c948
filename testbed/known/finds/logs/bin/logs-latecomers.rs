//! Two players talk in room 7 for 8 s. Then a crowd that has logged in joins it with its history, and reads all that comes.
//!
//! `logs-latecomers ADDRESS PLAYERS APART_MS`. It prints `joining` first, and at the end how the crowd fared.

use anyhow::Result;
use moorline::{Client, ClientTls};
use moorline_rooms::{Event, Session, Start};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const MESSAGES: usize = 160;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let client =
        Client::new(ClientTls::pinned(CertificateDer::from_pem_file("cert.pem")?).alpn(["harbor/1"]).build()?)?;
    let address = words[0].parse()?;
    let session = |name: String| Session::new(&client, &[address], "localhost", name);
    let speakers = [session("Ada".into())?, session("Bo".into())?];
    let crowd = Result::<Vec<_>, _>::from_iter((0..words[1].parse()?).map(|it: u32| session(format!("player {it}"))))?;
    let rooms = speakers.each_ref().map(|it| it.join(7));
    for number in 0..MESSAGES {
        rooms[number % 2].publish_or_wait(vec![0; 20_000]).await?;
        rooms.iter().for_each(|room| while room.try_next().is_some() {});
        sleep(Duration::from_millis(48)).await;
    }
    println!("joining");
    let mut readers = tokio::task::JoinSet::new();
    for player in &crowd {
        let room = player.join_from(7, Start::Oldest);
        readers.spawn(async move {
            let (mut messages, mut gaps) = (0, 0);
            while let Ok(Some(event)) = timeout(Duration::from_secs(5), room.next()).await {
                messages += usize::from(matches!(event, Event::Message { .. }));
                gaps += usize::from(matches!(event, Event::Gap { .. }));
            }
            (messages, gaps)
        });
        if let apart @ 1.. = words[2].parse()? {
            sleep(Duration::from_millis(apart)).await;
        }
    }
    let heard = readers.join_all().await;
    let with_gaps = heard.iter().filter(|it| it.1 > 0).count();
    println!(
        "{with_gaps} of {} had gaps, and they heard {} messages",
        heard.len(),
        heard.iter().map(|it| it.0).sum::<usize>()
    );
    Ok(())
}
