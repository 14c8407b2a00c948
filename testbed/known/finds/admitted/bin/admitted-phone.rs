//! Phones on the public API, with raw streams or sessions. It takes commands on standard input, and prints events as JSON lines.
//!
//!   dial NAME ADDRESS HEX    connects, opens one stream and sends those bytes
//!   send NAME HEX | finish NAME | close NAME | upload NAME STREAMS LENGTH | rebind IP
//!   enter NAME ROOM ADDRESS,ADDRESS...    a session in one room
//!   say NAME TEXT | chat NAME MILLISECONDS | leave NAME | quiet

use anyhow::{Result, bail};
use moorline::{Client, ClientTls, Connection, SendStream};
use moorline_rooms::{Event, Room, Session};
use serde_json::json;
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};
use tokio::io::AsyncBufReadExt;

static IS_QUIET: AtomicBool = AtomicBool::new(false);

fn tell(name: &str, event: &str, what: impl ToString) {
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    println!("{}", json!({"t": time, "name": name, "ev": event, "what": what.to_string()}));
}

fn tell_outcome<E: std::fmt::Debug>(name: &str, event: &str, outcome: Result<(), E>) {
    tell(name, event, outcome.map_or_else(|error| format!("{error:?}"), |()| "ok".into()));
}

fn unhex(word: &str) -> Vec<u8> {
    (0..word.len() / 2).map(|at| u8::from_str_radix(&word[2 * at..][..2], 16).unwrap()).collect()
}

type Raws = Arc<Mutex<HashMap<String, (Connection, SendStream)>>>;

async fn dial(client: Arc<Client>, raws: Raws, words: Vec<String>) -> Result<()> {
    let name = words[1].clone();
    let connection = client.connect(words[2].parse()?, "localhost").await?;
    let (mut send, mut recv) = connection.open_bi().await?;
    send.send_all(&unhex(words.get(3).map_or("", |it| it))).await?;
    raws.lock().unwrap().insert(name.clone(), (connection.clone(), send));
    tell(&name, "dialled", "");
    let watched = name.clone();
    tokio::spawn(async move { tell(&watched, "ended", format!("{:?}", connection.closed().await)) });
    loop {
        match recv.recv().await {
            Ok(Some(data)) => tell(&name, "data", String::from_utf8_lossy(&data)),
            Ok(None) => return Ok(tell(&name, "fin", "")),
            Err(error) => return Ok(tell(&name, "error", format!("{error:?}"))),
        }
    }
}

async fn upload(connection: Connection, len: usize) -> Result<()> {
    let (mut send, _recv) = connection.open_bi().await?;
    for piece in vec![7; len].chunks(1000) {
        send.send_all(piece).await?;
        tokio::task::yield_now().await;
    }
    send.finish()?;
    Ok(send.delivered().await?)
}

async fn read(name: String, room: Room) {
    while let Some(event) = room.next().await {
        match &event {
            Event::Entered { .. } => tell(&name, "entered", ""),
            Event::Message { message, .. } => tell(&name, "heard", String::from_utf8_lossy(message)),
            Event::Fate { fate, message, .. } => {
                tell(&name, &format!("{fate:?}").to_lowercase(), String::from_utf8_lossy(message))
            }
            Event::Gap { cause, .. } => tell(&name, "gap", format!("{cause:?}")),
            Event::Ended(end) => tell(&name, "ended", format!("{end:?}")),
            Event::Joined(_) | Event::Left(_) => {}
            other => tell(&name, &format!("{other:?}").to_lowercase(), ""),
        }
    }
}

fn say(name: &str, room: &Room, text: String) {
    match room.publish(text.clone().into_bytes()) {
        Ok(_) => tell(name, "said", text),
        Err(error) => tell(name, "unsaid", format!("{error:?}")),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let certificate = moorline::tls::certificates_from_pem(&std::fs::read("cert.pem")?)?.remove(0);
    let ip = std::env::args().nth(1).unwrap_or("0.0.0.0".into());
    let client = Arc::new(
        Client::builder(ClientTls::pinned(certificate).alpn(["harbor/1"]).build()?).bind(format!("{ip}:0").parse()?)?,
    );
    let (raws, mut rooms) = (Raws::default(), HashMap::new());
    let mut input = tokio::io::BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = input.next_line().await? {
        let words = Vec::from_iter(line.split_whitespace().map(String::from));
        let name = words.get(1).cloned().unwrap_or_default();
        match &*words[0] {
            "dial" => {
                let dialling = dial(client.clone(), raws.clone(), words);
                tokio::spawn(async move { dialling.await.unwrap_or_else(|error| tell(&name, "not_dialled", error)) });
            }
            "send" => tell_outcome(
                &name,
                "sent",
                raws.lock().unwrap().get_mut(&name).unwrap().1.try_send(&unhex(&words[2])).map(drop),
            ),
            "finish" => {
                let mut raws = raws.lock().unwrap();
                let send = &mut raws.get_mut(&name).unwrap().1;
                let (finished, delivery) = (send.finish(), send.delivery());
                tokio::spawn(async move {
                    tell_outcome(&name, "delivered", if finished.is_ok() { delivery.await } else { finished })
                });
            }
            "close" => {
                let closing = raws.lock().unwrap()[&name].0.close(0, "");
                tokio::spawn(async move { tell_outcome(&name, "closed", closing.await) });
            }
            "upload" => {
                for _ in 0..words[2].parse()? {
                    let (name, uploading) =
                        (name.clone(), upload(raws.lock().unwrap()[&name].0.clone(), words[3].parse()?));
                    tokio::spawn(async move {
                        tell_outcome(&name, "uploaded", uploading.await.map_err(|it| it.to_string()))
                    });
                }
            }
            "rebind" => tell_outcome("", "rebound", client.rebind(format!("{name}:0").parse()?)),
            "enter" => {
                let gateways = Vec::from_iter(words[3].split(',').map(|it| it.parse().unwrap()));
                let session = Session::new(&client, &gateways, "localhost", name.clone().into_bytes())?;
                let room = session.join(words[2].parse()?);
                tokio::spawn(read(name.clone(), room.clone()));
                rooms.insert(name, (session, room));
            }
            "say" => {
                say(&name, &rooms[&name].1, words[2].clone());
                rooms[&name].1.hurry();
            }
            "chat" => {
                let (room, every) = (rooms[&name].1.clone(), words[2].parse::<u64>()?);
                tokio::spawn(async move {
                    for number in (0..).take_while(|_| !IS_QUIET.load(Relaxed)) {
                        say(&name, &room, format!("{name}.{number}"));
                        tokio::time::sleep(Duration::from_millis(rand::random_range(every / 2..=every * 3 / 2))).await;
                    }
                    room.hurry();
                });
            }
            "leave" => {
                let (session, _) = rooms.remove(&name).unwrap();
                tokio::spawn(async move { session.close().await });
            }
            "quiet" => IS_QUIET.store(true, Relaxed),
            other => bail!("no command {other}"),
        }
    }
    Ok(())
}
