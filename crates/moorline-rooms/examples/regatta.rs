//! The program of `docs/guide.md`. It plays a match, or with `ADDRESS SEED...` is a gateway of a cluster.

use anyhow::{Context, Result, bail, ensure};
use moorline::{Bytes, Client, ClientTls, Server, ServerTls, cluster::Join, files::read_keyring};
use moorline_rooms::{End, Event, Game, Refusal, RequestId, Room, RoomControl, Rooms, Session, Terms, Verdict};
use std::{fs, net::SocketAddr, time::Duration};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::{filter::Targets, prelude::*};

const GUILD: u64 = 100;
const MATCH: u64 = 200;

struct Regatta;

impl Game for Regatta {
    async fn login(&self, token: Bytes) -> Result<Bytes, Refusal> {
        // Ask your account service here.
        token.strip_prefix(b"token of ").map(Bytes::copy_from_slice).ok_or(Refusal::denied("a bad token"))
    }

    async fn admit(&self, _player: Bytes, room: u64) -> Result<Terms, Refusal> {
        [GUILD, MATCH].contains(&room).then(Terms::default).ok_or(Refusal::denied("no such room"))
    }

    fn check(&self, _player: &Bytes, _room: u64, message: &[u8]) -> Verdict {
        if message.len() <= 1024 { Verdict::Pass } else { Verdict::Refuse }
    }

    async fn request(&self, player: Bytes, _id: RequestId, item: Bytes) -> Result<Bytes, Refusal> {
        // A request can come again. Store its ID and its answer in the purchase's transaction.
        Ok([&player[..], b" has bought ", &item].concat().into())
    }
}

async fn entered(room: Room) -> Result<Room> {
    ensure!(matches!(room.next().await, Some(Event::Entered { .. })), "not let in");
    Ok(room)
}

async fn hear(room: &Room) -> Result<(Bytes, Bytes)> {
    loop {
        match room.next().await.context("the room is over")? {
            Event::Message { from, message } => return Ok((from, message)),
            Event::Gap { .. } => bail!("messages were missed: a real game fetches the room's state here"),
            Event::Ended(end) => return Err(end.into()),
            other => println!("{other:?}"),
        }
    }
}

pub async fn play() -> Result<()> {
    let made = rcgen::generate_simple_self_signed(["localhost".into()])?;
    let tls = ServerTls::from_pem(made.cert.pem().as_bytes(), made.signing_key.serialize_pem().as_bytes())?.build()?;
    let server = Rooms::new(Regatta).serve(Server::builder(tls).workers(1), "127.0.0.1:0".parse()?)?;

    let client = Client::new(ClientTls::pinned(made.cert.der().clone()).build()?)?;
    let ada = Session::new(&client, &[server.local_addr()], "localhost", "token of Ada")?;
    let bo = Session::new(&client, &[server.local_addr()], "localhost", "token of Bo")?;
    ensure!(ada.request("a sail").await? == "Ada has bought a sail");

    let (ada_chat, bo_chat) = (entered(ada.join(GUILD)).await?, entered(bo.join(GUILD)).await?);
    ada_chat.publish("one more race?")?;
    ensure!(hear(&bo_chat).await? == ("Ada".into(), "one more race?".into()));

    let race = RoomControl::new(server.endpoint(), MATCH);
    let (referee, bo_race) = (entered(race.join()).await?, entered(bo.join(MATCH)).await?);
    referee.publish("go")?;
    ensure!(hear(&bo_race).await?.1 == "go");
    bo_race.publish("cuts the corner")?;
    let (cheat, _) = hear(&referee).await?;
    race.kick(&cheat).await?;
    ensure!(hear(&bo_race).await.is_err_and(|end| matches!(end.downcast(), Ok(End::Kicked(_)))));

    // `Ok` says that no message has an unknown fate.
    ada.close().await?;
    Ok(bo.close().await?)
}

async fn gateway(address: SocketAddr, seeds: &[String]) -> Result<()> {
    // Raft logs an error for each heartbeat that a stopped gateway misses.
    tracing_subscriber::fmt().finish().with("info,openraft=off".parse::<Targets>()?).init();
    let tls = ServerTls::from_pem(&fs::read("cert.pem")?, &fs::read("key.pem")?)?.build()?;
    let builder = Server::builder(tls)
        .keyring(read_keyring("keyring")?)
        .state_dir(format!("state-{}", address.port()))
        .join_cluster(Join::seeds(seeds));
    // A first start blocks here until the cluster has been founded.
    let server = Rooms::new(Regatta).serve(builder, address)?;

    let (mut sigterm, mut was_ready) = (signal(SignalKind::terminate())?, false);
    while tokio::time::timeout(Duration::from_millis(100), sigterm.recv()).await.is_err() {
        if let Some(cause) = server.expulsion() {
            bail!("the cluster has shut this gateway down: {cause}");
        }
        // Answer your balancer's checks with this too.
        if !was_ready && server.health().is_ready() {
            was_ready = true;
            println!("{address} is ready");
        }
    }
    // Sends 5,000 phones a second to the other gateways, and blocks until the process may exit.
    server.evacuate(5000, Duration::from_secs(25));
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [address, seeds @ ..] => gateway(address.parse()?, seeds).await,
        [] => play().await,
    }
}
