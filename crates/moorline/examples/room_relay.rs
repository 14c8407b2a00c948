//! A room whose members hear each other's lines, and the ticks of a simulation on a plain thread.

mod certificate;

use anyhow::Context;
use moorline::{Bytes, Client, Connection, Listener, Poster, Server};
use std::sync::{Arc, RwLock};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio_stream::StreamExt;
use tokio_util::codec::{FramedRead, LinesCodec};

const PLAYERS: usize = 4;

#[derive(Default)]
pub struct Room(RwLock<Vec<Poster>>);

impl Room {
    pub fn members(&self) -> usize {
        self.0.read().unwrap().len()
    }

    /// Never waits. A member who falls too far behind has its stream reset.
    fn tell(&self, line: &str, except: Option<&Poster>) {
        let message = Bytes::from(format!("{line}\n"));
        for member in self.0.read().unwrap().iter().filter(|member| Some(*member) != except) {
            _ = member.post(message.clone());
        }
    }
}

fn simulate(room: &Room) {
    for tick in 0u64.. {
        room.tell(&format!("tick {tick} {}", room.members()), None);
        std::thread::sleep(Duration::from_millis(20));
    }
}

async fn serve(listener: Listener, room: Arc<Room>) {
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(attend(connection, room.clone()));
    }
}

pub async fn attend(connection: Connection, room: Arc<Room>) -> anyhow::Result<()> {
    let (mut send, recv) = connection.accept_bi().await?;
    let member = send.poster();
    room.0.write().unwrap().push(member.clone());
    let mut lines = FramedRead::new(recv, LinesCodec::new_with_max_length(1024));
    // Lines that have arrived stay readable after the player has closed, when nothing can be sent to it any more.
    let end = loop {
        match lines.next().await {
            Some(Ok(line)) => room.tell(&line, Some(&member)),
            end => break end,
        }
    };
    room.0.write().unwrap().retain(|other| *other != member);
    // A FIN says that all was relayed. After a bad line, dropping `send` resets the stream.
    end.transpose()?;
    Ok(send.finish()?)
}

/// Waits for a full room, says hello once, and leaves when all the others have.
async fn play(connection: Connection, name: usize) -> anyhow::Result<()> {
    let (mut send, recv) = connection.open_bi().await?;
    send.send_all(b"joined\n").await?;
    let mut lines = FramedRead::new(recv, LinesCodec::new());
    let (mut heard, mut greeted, mut last_tick) = (Vec::new(), false, None);
    while !greeted || heard.len() < PLAYERS - 1 {
        let line = lines.next().await.context("the room ended early")??;
        match line.split(' ').collect::<Vec<_>>()[..] {
            ["hello", other] => heard.push(other.parse::<usize>()?),
            ["tick", tick, members] => {
                let tick: u64 = tick.parse()?;
                anyhow::ensure!(last_tick.replace(tick).is_none_or(|last| tick == last + 1), "a tick is missing");
                if !greeted && members.parse() == Ok(PLAYERS) {
                    send.send_all(format!("hello {name}\n").as_bytes()).await?;
                    greeted = true;
                }
            }
            _ => {}
        }
    }
    heard.sort();
    anyhow::ensure!(heard.iter().copied().eq((0..PLAYERS).filter(|other| *other != name)), "heard {heard:?}");
    println!("player {name} heard {heard:?}");
    send.finish()?;
    // The server answers FIN with FIN, once it has relayed everything before it.
    while lines.next().await.transpose()?.is_some() {}
    Ok(())
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let (server_tls, client_tls) = certificate::localhost()?;
    let listener = Server::builder(server_tls).workers(2).listen("127.0.0.1:0".parse()?)?;
    let (address, room) = (listener.local_addr(), Arc::new(Room::default()));
    tokio::spawn(serve(listener, room.clone()));
    std::thread::spawn(move || simulate(&room));

    let client = Client::new(client_tls)?;
    let mut players = JoinSet::new();
    for name in 0..PLAYERS {
        players.spawn(play(client.connect(address, "localhost").await?, name));
    }
    players.join_all().await.into_iter().collect()
}
