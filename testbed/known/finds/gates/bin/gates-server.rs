//! A rooms-only gateway on the public API: `gates-server ADDRESS STATE_DIR SEED...`.
//!
//! A token is `token of NAME`. By its last digit a room is 0 closed to all, 1 without history, 2 without presence, and 3 without names.
//! A message that begins with `!` is refused. Its input takes `ban NAME`, `kick ROOM NAME`, `close ROOM` and `post ROOM TEXT`.

use anyhow::Result;
use moorline::{Bytes, Server, ServerTls, cluster::Join, files::read_keyring};
use moorline_rooms::{Game, Refusal, RequestId, RoomControl, Rooms, Terms, Verdict};
use std::{collections::BTreeSet, fs, sync::Mutex, time::Duration};
use tokio::io::{AsyncBufReadExt, BufReader};
use tracing_subscriber::{filter::Targets, prelude::*};

static BANNED: Mutex<BTreeSet<Bytes>> = Mutex::new(BTreeSet::new());

struct Rules;

impl Game for Rules {
    async fn login(&self, token: Bytes) -> Result<Bytes, Refusal> {
        let name = token.strip_prefix(b"token of ").filter(|name| (1..=255).contains(&name.len()));
        name.map(Bytes::copy_from_slice).ok_or(Refusal::denied("a bad token"))
    }

    async fn admit(&self, player: Bytes, room: u64) -> Result<Terms, Refusal> {
        if room.is_multiple_of(10) || BANNED.lock().unwrap().contains(&player) {
            return Err(Refusal::denied("not for you"));
        }
        Ok(Terms::default().history(room % 10 != 1).presence(room % 10 != 2).named(room % 10 != 3))
    }

    fn check(&self, _: &Bytes, _: u64, message: &[u8]) -> Verdict {
        if message.starts_with(b"!") { Verdict::Refuse } else { Verdict::Pass }
    }

    async fn request(&self, _: Bytes, _: RequestId, request: Bytes) -> Result<Bytes, Refusal> {
        Ok(request)
    }
}

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<()> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let log = tracing_subscriber::fmt().with_writer(std::io::stderr).finish();
    log.with("info,openraft=off".parse::<Targets>()?).init();
    let tls = ServerTls::from_pem(&fs::read("cert.pem")?, &fs::read("key.pem")?)?.build()?;
    let mut builder = Server::builder(tls).workers(1).keyring(read_keyring("keyring")?).state_dir(&words[1]);
    if words.len() > 2 {
        builder = builder.join_cluster(Join::seeds(&words[2..]));
    }
    let server = Rooms::new(Rules).serve(builder, words[0].parse()?)?;
    while !server.health().is_ready() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    println!("ready");
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let room = |number: &str| anyhow::Ok(RoomControl::new(server.endpoint(), number.parse()?));
        match Vec::from_iter(line.split(' '))[..] {
            ["ban", name] => _ = BANNED.lock().unwrap().insert(Bytes::copy_from_slice(name.as_bytes())),
            ["kick", number, name] => room(number)?.kick(name.as_bytes()).await?,
            ["close", number] => room(number)?.close().await?,
            ["post", number, text] => room(number)?.publish(text.as_bytes()).await?,
            _ => anyhow::bail!("no such order: {line}"),
        }
        println!("done {line}");
    }
    Ok(())
}
