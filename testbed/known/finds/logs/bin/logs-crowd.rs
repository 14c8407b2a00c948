//! A crowd of raw members that only listen, and join again after code 3, as Harbor's protocol says.
//!
//! `logs-crowd ADDRESS PHONES ROOMS_EACH`. Each second it prints how many joins, greetings, resets and ended phones it has had.

use anyhow::Result;
use moorline::{Client, ClientTls, Connection, ReadError};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

static COUNTS: [AtomicU64; 4] = [const { AtomicU64::new(0) }; 4];

async fn listen(connection: Connection, room: u64) -> Result<()> {
    loop {
        let (mut send, mut recv) = connection.open_bi().await?;
        send.send_all(&[&b"R"[..], &room.to_be_bytes()].concat()).await?;
        COUNTS[0].fetch_add(1, Relaxed);
        loop {
            match recv.recv().await {
                Ok(Some(_)) => COUNTS[1].fetch_add(1, Relaxed),
                Err(ReadError::Reset(3)) => break,
                other => return Ok(other.map(drop)?),
            };
        }
        COUNTS[2].fetch_add(1, Relaxed);
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let client =
        Client::new(ClientTls::pinned(CertificateDer::from_pem_file("cert.pem")?).alpn(["harbor/1"]).build()?)?;
    let each: u64 = words[2].parse()?;
    for phone in 0..words[1].parse::<u64>()? {
        let connection = client.connect(words[0].parse()?, "localhost").await?;
        (0..each).for_each(|it| drop(tokio::spawn(listen(connection.clone(), phone / 10 * each + it))));
        tokio::spawn(async move {
            let error = connection.closed().await;
            eprintln!("{error:?}");
            COUNTS[3].fetch_add(1, Relaxed);
        });
    }
    loop {
        let [joins, greetings, resets, ended] = COUNTS.each_ref().map(|it| it.load(Relaxed));
        println!("{joins} {greetings} {resets} {ended}");
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
