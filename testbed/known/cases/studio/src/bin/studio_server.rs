//! Runs one of the manual's programs, or a studio's backend that is built on the guide's, as a process.
#![allow(dead_code, unused_imports)]
use anyhow::Result;
use moorline::{Listener, ListenerOptions, Server, ServerTls};
use repro_studio::*;
use std::sync::Arc;
use tokio::signal::unix::{SignalKind, signal};

macro_rules! printed {
    ($name:ident, $file:literal, $($more:item),*) => { mod $name { include!(concat!(env!("OUT_DIR"), $file)); $($more)* } };
}
printed!(
    chat,
    "/chat.rs",
    pub async fn run(c: Connection) {
        while let Ok((s, r)) = c.accept_bi().await {
            tokio::spawn(chat(c.clone(), s, r));
        }
    }
);
printed!(
    tally,
    "/tally.rs",
    pub fn run() -> anyhow::Result<()> {
        main()
    }
);
printed!(
    scores,
    "/scores.rs",
    pub fn run() -> anyhow::Result<()> {
        main()
    },
    pub async fn one(c: Connection) {
        attend(c).await
    }
);
printed!(
    tick,
    "/tick.rs",
    pub async fn run(c: moorline::Connection) {
        while let Ok((s, r)) = c.accept_bi().await {
            tokio::spawn(tick(s, r));
        }
    }
);
printed!(
    news,
    "/news.rs",
    pub async fn run(c: Connection) -> anyhow::Result<()> {
        let mut parked = news(&c).await?;
        loop {
            tokio::time::sleep(repro_studio::ms(50)).await;
            let mut send = parked.resume().await?;
            let number = bytes::Buf::try_get_u64(&mut send.saved()).unwrap_or(0);
            send.post(number.to_be_bytes().to_vec().into())?;
            parked = send.park((number + 1).to_be_bytes());
        }
    }
);
printed!(
    room_relay,
    "/room_relay.rs",
    pub async fn run(listener: Listener) {
        let room = Arc::new(Room::default());
        let served = serve(listener, room.clone());
        std::thread::spawn(move || simulate(&room));
        served.await
    }
);
printed!(
    words,
    "/take_over_async.rs",
    pub async fn run(tls: ServerTls) -> Result<()> {
        let _: () = serve(start(tls, "127.0.0.1:4433".parse()?)?).await;
        Ok(())
    }
);

mod guide {
    include!(concat!(env!("OUT_DIR"), "/guide.rs"));
    use repro_studio::*;
    use std::sync::Arc;

    pub async fn as_printed(listener: Arc<Listener>) {
        gateway(listener).await
    }

    /// The guide's gateway, with a store, uploads and downloads.
    pub async fn studio(listener: Arc<Listener>) {
        let (store, account) = (arg("store", 5), arg("account", 0));
        while let Ok(connection) = listener.accept().await {
            tokio::spawn(async move {
                let Ok(Ok(Some(player))) = timeout(Duration::from_secs(10), login(&connection)).await else {
                    return connection.abort(1, "not logged in");
                };
                if account > 0 {
                    sleep(ms(account)).await
                }
                note!("here {}", String::from_utf8_lossy(&player));
                while let Ok((send, recv)) = connection.accept_bi().await {
                    let (name, id) = (String::from_utf8_lossy(&player).into_owned(), send.id());
                    let work = more(connection.clone(), player.clone(), send, recv, store);
                    tokio::spawn(async move {
                        if let Err(error) = work.await
                            && !error.is::<moorline::Moved>()
                        {
                            note!("failed {name} {id} {error}");
                        }
                    });
                }
            });
        }
    }

    async fn stored(usual: u64) {
        let slow = std::fs::read_to_string("store").ok().and_then(|it| it.parse().ok());
        sleep(ms(slow.unwrap_or(usual))).await
    }

    async fn more(
        connection: Connection,
        player: Bytes,
        mut send: SendStream,
        mut recv: RecvStream,
        store: u64,
    ) -> Result<()> {
        let mut saved = recv.saved();
        // A room's name begins with a zero.
        let (kind, mut head) = match saved.first() {
            Some(0) => return room(connection.cluster_group(saved.get_u64()), player, send, recv, saved.into()).await,
            Some(_) => (saved.get_u8(), Some([(); 3].map(|()| saved.get_u64()))),
            None => (recv.read_u8().await?, None),
        };
        if kind == ROOM && arg("relay", false) {
            // As docs/library.md has it: a relay reads to the end even if it cannot join.
            let (group, mut read) = (connection.cluster_group(recv.read_u64().await?), BytesMut::new());
            let member = send.join_with(&group, &framed(b"joined"));
            while let Some(bytes) = recv.recv().await? {
                read.extend_from_slice(&bytes);
                while let Some(message) = take_message(&mut read)? {
                    let message = framed(&[&player[..], b": ", &message].concat());
                    match &member {
                        Ok(member) => member.publish_waiting(&message).await,
                        Err(_) => group.publish_waiting(&message).await,
                    }
                }
            }
            return {
                let _: () = member?.finish();
                Ok(())
            };
        } else if kind == ROOM {
            return room(connection.cluster_group(recv.read_u64().await?), player, send, recv, BytesMut::new()).await;
        } else if kind == REQUEST {
            let item = recv.recv_to_end(4096).await?;
            if item == b"block" {
                std::thread::sleep(ms(3000))
            }
            stored(store).await;
            note!("stored {}", String::from_utf8_lossy(&item));
            return Ok(send.send_last([&player[..], b" has bought ", &item].concat().as_slice()).await?);
        }
        ensure!(kind == b'U' || kind == b'D', "WRONG kind {kind}");
        if head.is_none() {
            head = Some([recv.read_u64().await?, recv.read_u64().await?, 0]);
            send.set_priority(-1);
        }
        let [name, size, mut done] = head.unwrap();
        let state = |done: u64| [&[kind][..], &name.to_be_bytes(), &size.to_be_bytes(), &done.to_be_bytes()].concat();
        if kind == b'D' {
            while done < size {
                let len = (size - done).min(16384) as usize;
                (send, recv) = (send, recv).park(state(done)).when_writable(len).await?;
                done += send.try_send(&pattern(name, done, len))? as u64;
            }
            return Ok(send.finish()?);
        }
        loop {
            (send, recv) = (send, recv).park(state(done)).when_readable(1).await?;
            let Some(bytes) = recv.recv().await? else { break };
            ensure!(bytes == pattern(name, done, bytes.len()), "WRONG bytes in upload {name} at {done}");
            done += bytes.len() as u64;
        }
        ensure!(done == size, "WRONG end of upload {name} at {done}");
        stored(store).await;
        note!("stored u{name}");
        Ok(send.send_last(&b"stored"[..]).await?)
    }

    /// Matches 200 and up, at 20 ticks a second.
    pub fn matches(listener: &Listener) {
        for name in 200..200 + arg("matches", 0) {
            let mut publisher = listener.endpoint().cluster_group(name).publisher();
            let (padding, run) = ("x".repeat(arg("tick", 100)), std::process::id());
            tokio::spawn(async move {
                for number in 0u64.. {
                    publisher.publish_waiting(&framed(format!("game: g{run} {number} {padding}").as_bytes())).await;
                    if number % 20 == 19 {
                        let outcome = publisher.confirmed().await;
                        note!("confirmed {name} g{run} {number} {outcome:?}");
                    }
                    sleep(ms(50)).await;
                }
            });
        }
    }
}

fn serve_metrics(endpoint: moorline::Endpoint) {
    use std::io::{Read, Write};
    let (listener, runtime) = (std::net::TcpListener::bind("0.0.0.0:9100").unwrap(), tokio::runtime::Handle::current());
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            _ = socket.read(&mut [0; 1024]);
            let lines =
                moorline::Metric::ALL.iter().map(|&it| format!("moorline_{} {}\n", it.name(), endpoint.total(it)));
            let tasks = runtime.metrics().num_alive_tasks();
            _ = socket
                .write_all(format!("HTTP/1.0 200 OK\r\n\r\ntasks {tasks}\n{}", String::from_iter(lines)).as_bytes());
        }
    });
}

#[tokio::main(worker_threads = 2)]
async fn serve(program: &'static str) -> Result<()> {
    let tls = ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?.build()?;
    if program == "words" {
        return words::run(tls).await;
    }
    let (id, mut builder) = (arg("id", 0u16), Server::builder(tls).workers(arg("workers", 2)));
    if program == "room_relay" {
        return {
            let _: () = room_relay::run(builder.listen("0.0.0.0:4433".parse()?)?).await;
            Ok(())
        };
    }
    builder = builder.keyring(moorline::files::read_keyring("keyring")?).gateway_id(id);
    let is_alone = arg("alone", false);
    builder = if is_alone {
        builder.take_over(true).hand_over(|it| note!("handed {it:?}"))
    } else {
        builder.cluster(moorline::files::read_gateway_list("list")?)
    };
    if arg("shared", !is_alone && program != "game") {
        builder = builder.shared_addresses([FLEET.parse::<std::net::SocketAddr>()?.ip()]);
    }
    let options = ListenerOptions::default().carry_over(()).moves_unread(arg("moves_unread", false));
    let listener = Arc::new(builder.listen_with("0.0.0.0:4433".parse()?, options)?);
    if !is_alone {
        serve_metrics(listener.endpoint().clone());
    }
    note!("serving");
    guide::matches(&listener);
    let shared = listener.clone();
    let accepting = tokio::spawn(async move {
        match program {
            "guide" => guide::as_printed(shared).await,
            "studio" => guide::studio(shared).await,
            "game" => std::future::pending().await,
            _ => {
                while let Ok(connection) = shared.accept().await {
                    match program {
                        "chat" => drop(tokio::spawn(chat::run(connection))),
                        "tick" => drop(tokio::spawn(tick::run(connection))),
                        "news" => drop(tokio::spawn(news::run(connection))),
                        _ => drop(tokio::spawn(scores::one(connection))),
                    }
                }
            }
        }
    });
    let mut term = signal(SignalKind::terminate())?;
    tokio::select! {
        _ = accepting => {}
        _ = term.recv() => match arg("drain", false) {
            true => listener.drain(1000, ms(arg("deadline", 25_000))).await,
            false => listener.evacuate(1000, ms(arg("deadline", 25_000))).await,
        }
    }
    note!("exit");
    Ok(())
}

fn main() -> Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    match &*arg("program", "guide".to_string()).leak() {
        "tally" => tally::run(),
        "scores" => scores::run(),
        program => serve(program),
    }
}
