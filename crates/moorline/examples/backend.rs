//! A game's backend: login, requests, matches, guild chat across gateways, and a game server, on raw streams.
//!
//! It frames and parks its streams itself, and a killed gateway can cost it messages. docs/guide.md uses rooms, which see
//! to all that. Each request has a stream of its own, and on a stream that lasts each message has a length before it.

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes, BytesMut};
use moorline::cluster::{self, Join};
use moorline::{Client, ClientTls, Connection, Group, Keyring, Listener, ListenerOptions};
use moorline::{Park, RecvStream, SendStream, Server, ServerTls};
use std::{collections::HashMap, net::UdpSocket, time::Duration};
use tokio::io::AsyncReadExt;
use tokio::time::{sleep, timeout};
use tokio_stream::StreamExt;
use tokio_util::codec::{Decoder, FramedRead, LengthDelimitedCodec};

/// A stream's first byte says what it is for.
const REQUEST: u8 = b'Q';
const ROOM: u8 = b'R';

fn framed(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u32).to_be_bytes(), message].concat()
}

/// Takes a whole message of up to 1 KiB, or leaves `read` as it is.
fn take_message(read: &mut BytesMut) -> Result<Option<BytesMut>> {
    let mut codec = LengthDelimitedCodec::builder().max_frame_length(1024).num_skip(0).length_adjustment(4).new_codec();
    Ok(codec.decode(read)?.map(|mut message| message.split_off(4)))
}

pub async fn gateway(listener: Listener) {
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(attend(connection));
    }
}

pub async fn attend(connection: Connection) {
    let player = match timeout(Duration::from_secs(10), login(&connection)).await {
        Ok(Ok(Some(player))) => player,
        Ok(Ok(None)) => return connection.abort(1, "a bad token"),
        // Only code 0 lets a phone's failover dial again.
        _ => return connection.abort(0, "not logged in"),
    };
    while let Ok((send, recv)) = connection.accept_bi().await {
        tokio::spawn(serve(connection.clone(), player.clone(), send, recv));
    }
}

/// The name is saved with the connection, so a gateway that gets the connection later knows it.
async fn login(connection: &Connection) -> Result<Option<Bytes>> {
    if !connection.saved().is_empty() {
        return Ok(Some(connection.saved()));
    }
    let (mut send, mut recv) = connection.accept_bi().await?;
    let token = recv.recv_to_end(256).await?;
    // Ask your account service here.
    let Some(player) = token.strip_prefix(b"token of ").filter(|name| !name.is_empty()) else { return Ok(None) };
    connection.stay().await?.save(player);
    // A phone that no longer listens may have sent requests behind its token.
    _ = send.send_last(&b"welcome"[..]).await;
    Ok(Some(Bytes::copy_from_slice(player)))
}

pub async fn serve(connection: Connection, player: Bytes, mut send: SendStream, mut recv: RecvStream) -> Result<()> {
    let mut saved = recv.saved();
    if let Ok(name) = saved.try_get_u64() {
        return room(connection.group(name), player, send, recv, saved.into()).await;
    }
    match recv.read_u8().await? {
        REQUEST => {
            let item = recv.recv_to_end(4096).await?;
            Ok(send.send_last([&player[..], b" has bought ", &item].concat().as_slice()).await?)
        }
        // Check here that the player belongs in this room.
        ROOM => room(connection.group(recv.read_u64().await?), player, send, recv, BytesMut::new()).await,
        kind => bail!("no stream is of kind {kind}"),
    }
}

/// The connection can move while this is parked, and `serve` then goes on from the room's name and any half message.
async fn room(
    room: Group,
    player: Bytes,
    mut send: SendStream,
    mut recv: RecvStream,
    mut read: BytesMut,
) -> Result<()> {
    send.set_lasting(true);
    let mut member = send.join_with(&room, &framed(b"joined"))?;
    loop {
        while let Some(message) = take_message(&mut read)? {
            member.publish_or_wait(&framed(&[&player[..], b": ", &message].concat())).await?;
        }
        let state = [&room.name().to_be_bytes(), &read[..]].concat();
        (send, recv, member) = (send, recv, member).park(state).when_readable(1).await?;
        match recv.recv().await? {
            Some(bytes) => read.extend_from_slice(&bytes),
            None => break,
        }
    }
    ensure!(read.is_empty(), "the last message is cut short");
    member.finish();
    Ok(())
}

/// It joins the cluster like a gateway, and publishes without knowing where the players are.
async fn game_server(game: &Group) -> Result<()> {
    let mut publisher = game.publisher();
    for call in ["ready", "go"] {
        publisher.publish_or_wait(&framed(call.as_bytes())).await?;
    }
    Ok(publisher.confirmed().await?)
}

type Heard = FramedRead<RecvStream, LengthDelimitedCodec>;

pub async fn ask(connection: &Connection, request: &[u8]) -> Result<Vec<u8>> {
    let (mut send, mut recv) = connection.open_bi().await?;
    send.send_last(request).await?;
    Ok(recv.recv_to_end(8192).await?)
}

/// A phone is in once it has read the greeting. After a reset with code 3, join again and ask for the room's state.
pub async fn join(connection: &Connection, room: u64) -> Result<(SendStream, Heard)> {
    let (mut send, recv) = connection.open_bi().await?;
    send.send_all(&[&[ROOM], &room.to_be_bytes()[..]].concat()).await?;
    let mut heard = FramedRead::new(recv, LengthDelimitedCodec::new());
    expect(&mut heard, "joined").await?;
    Ok((send, heard))
}

pub async fn expect(heard: &mut Heard, text: &str) -> Result<()> {
    let message = heard.next().await.context("the room has ended")??;
    println!("{message:?}");
    ensure!(message == text, "expected {text:?}");
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let made = rcgen::generate_simple_self_signed(["localhost".into()])?;
    let tls = ServerTls::from_pem(made.cert.pem().as_bytes(), made.signing_key.serialize_pem().as_bytes())?.build()?;
    let free = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0")).map(|socket| socket?.local_addr());
    let list = (1..).zip(free).map(|(id, address)| Ok((id, address?))).collect::<Result<HashMap<_, _>>>()?;
    let (keyring, disks) = (Keyring::random(), tempfile::tempdir()?);
    let start = |id: u16| {
        let builder = Server::builder(tls.clone()).workers(1).keyring(keyring.clone()).gateway_id(id);
        // No state here holds a whole message, so a move that has no answer leaves nothing to do.
        let options = ListenerOptions::default().carry_over(()).on_unanswered_move(drop);
        let builder = builder.state_dir(disks.path().join(id.to_string()));
        builder.join_cluster(Join::seeds(list.values())).listen_with(list[&id], options)
    };
    let [first, second, third] = [start(1)?, start(2)?, start(3)?];
    cluster::init(list[&1], &keyring, cluster::FIRST_NUMBER, cluster::SHARDS)?;
    while ![&first, &second, &third].iter().all(|server| server.health().is_ready()) {
        sleep(Duration::from_millis(100)).await;
    }
    tokio::spawn(gateway(first));
    tokio::spawn(gateway(second));

    let client = Client::new(ClientTls::pinned(made.cert.der().clone()).build()?)?;
    let ada = client.connect(list[&1], "localhost").await?;
    let bo = client.connect(list[&2], "localhost").await?;
    ensure!(ask(&ada, b"token of Ada").await? == b"welcome" && ask(&bo, b"token of Bo").await? == b"welcome");
    ensure!(ask(&ada, b"Qa sail").await? == b"Ada has bought a sail");

    let (guild, game) = (100, 200);
    let (mut ada_chat, mut bo_chat) = (join(&ada, guild).await?, join(&bo, guild).await?);
    ada_chat.0.send_all(&framed(b"one more race?")).await?;
    expect(&mut bo_chat.1, "Ada: one more race?").await?;

    let mut players = [join(&ada, game).await?, join(&bo, game).await?];
    game_server(&third.endpoint().group(game)).await?;
    for (_, heard) in &mut players {
        expect(heard, "ready").await?;
        expect(heard, "go").await?;
    }
    players[1].0.send_all(&framed(b"hard to port")).await?;
    expect(&mut players[0].1, "Bo: hard to port").await
}
