//! Small servers on the public API, at 127.0.0.1:4433. Each prints its events as JSON lines.
//!
//!   in-order [LIMIT]   reads each stream to its end before it accepts the next
//!   chat               a speaker's handler stays behind in a take-over, and its last call stores and publishes its words
//!   coins              another thread credits each player's handler with a coin every millisecond, until `pause`

use anyhow::{Result, bail};
use moorline::{
    ConnectionError, EndpointConfig, Handler, Member, Server, ServerBuilder, ServerTls, Service, StreamId, Turn,
};
use serde_json::json;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

fn tell(event: &str, what: impl ToString) {
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    println!("{}", json!({"t": time, "name": "", "ev": event, "what": what.to_string()}));
}

async fn in_order(builder: ServerBuilder, limit: Option<u32>) -> Result<()> {
    let mut config = EndpointConfig::default();
    config.transport.receive_limit = limit;
    let listener = builder.config(config).listen("127.0.0.1:4433".parse()?)?;
    tell("ready", "");
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(async move {
            while let Ok((mut send, mut recv)) = connection.accept_bi().await {
                // The phone's first stream stays open, and carries nothing.
                if recv.id() == StreamId(0) {
                    tokio::spawn(async move { (recv.recv_to_end(100).await, send) });
                    continue;
                }
                match recv.recv_to_end(1 << 20).await {
                    Ok(all) => tell("read", all.len()),
                    Err(error) => tell("error", format!("{error:?}")),
                }
                _ = send.finish();
            }
        });
    }
    Ok(())
}

struct Chatter(Option<Member>);

impl Handler for Chatter {
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        if data == b"L" {
            self.0 = connection.join_with(stream, &connection.group(1), b"!").ok();
        }
        self.0.is_some().into()
    }

    fn save(&self, _: &mut Vec<u8>) -> bool {
        self.0.is_some()
    }

    fn on_closed(&mut self, connection: &mut Turn<'_>, _: &ConnectionError) {
        let words = connection.unread(StreamId(0)).0.to_vec();
        if !words.is_empty() {
            tell("storing", "");
            std::thread::sleep(Duration::from_secs(2));
            _ = connection.group(1).publish(&words);
        }
    }
}

struct Chat;

impl Service for Chat {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Chatter(None))
    }

    fn restore(&self, connection: &mut Turn<'_>, _: &[u8]) -> Option<Box<dyn Handler>> {
        Some(Box::new(Chatter(Some(connection.rejoin(StreamId(0), 1)))))
    }
}

/// Answers any byte with its coins.
struct Purse(Arc<AtomicU64>);

impl Handler for Purse {
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        _ = connection.post(stream, self.0.load(SeqCst).to_string().as_bytes());
        data.len()
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.extend(self.0.load(SeqCst).to_be_bytes());
        true
    }
}

/// The purses that this process has opened, and whether credits are paused.
#[derive(Clone, Default)]
struct Bank(Arc<Mutex<(Vec<Arc<AtomicU64>>, bool)>>);

impl Service for Bank {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        let coins = Arc::<AtomicU64>::default();
        self.0.lock().unwrap().0.push(coins.clone());
        Box::new(Purse(coins))
    }

    fn restore(&self, _: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        Some(Box::new(Purse(Arc::new(u64::from_be_bytes(saved.try_into().ok()?).into()))))
    }

    fn pause(&self) -> Vec<u8> {
        let mut bank = self.0.lock().unwrap();
        bank.1 = true;
        tell("paused", bank.0.iter().map(|it| it.load(SeqCst)).sum::<u64>());
        Vec::new()
    }

    fn resume(&self) {
        self.0.lock().unwrap().1 = false;
    }

    fn amendment(&self) -> Vec<u8> {
        Vec::new()
    }

    fn amend(&self, _: &[u8]) {}
}

fn serve(builder: ServerBuilder, service: impl Service) -> Result<()> {
    let (may_exit, exit) = std::sync::mpsc::channel();
    let builder = builder.take_over(true).hand_over(move |it| _ = may_exit.send(it.is_complete));
    let _server = builder.serve("127.0.0.1:4433".parse()?, service)?;
    tell("ready", "");
    Ok(tell("handed_over", exit.recv()?))
}

fn main() -> Result<()> {
    use tracing_subscriber::{filter::Targets, prelude::*};
    tracing_subscriber::fmt().with_writer(std::io::stderr).finish().with("info".parse::<Targets>()?).init();
    let words = Vec::from_iter(std::env::args().skip(1));
    let tls =
        ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?.alpn(["harbor/1"]).build()?;
    let builder = Server::builder(tls).workers(1).state_dir("state");
    match &*words[0] {
        "in-order" => {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(in_order(builder, words.get(1).map(|it| it.parse().unwrap())))
        }
        "chat" => serve(builder, Chat),
        "coins" => {
            let bank = Bank::default();
            let credited = bank.clone();
            std::thread::spawn(move || {
                // Any line of input ends the credits.
                std::thread::spawn({
                    let bank = credited.clone();
                    move || {
                        if std::io::stdin().lines().next().is_some() {
                            bank.0.lock().unwrap().1 = true;
                        }
                    }
                });
                loop {
                    std::thread::sleep(Duration::from_millis(1));
                    let bank = credited.0.lock().unwrap();
                    bank.0.iter().filter(|_| !bank.1).for_each(|it| _ = it.fetch_add(1, SeqCst));
                }
            });
            serve(builder, bank)
        }
        other => bail!("no server {other}"),
    }
}
