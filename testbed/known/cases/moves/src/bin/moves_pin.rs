//! `role=server`: a byte `P` asks a matchmaker thread to keep the connection where it is. The thread's message has the handler call
//! `move_to_gateway` with its gateway's own number. Every byte is answered with the present gateway and the chosen one.
//! `role=phone`: phones that change network, ask for that, and go on talking.
use anyhow::{Result, bail};
use moorline::{ConnectionRef, Handler, Service, StreamId, Turn};
use repro_moves::*;
use std::net::Ipv4Addr;
use std::sync::mpsc::{Sender, channel};

#[derive(Clone)]
struct Player {
    own: u8,
    chosen: u8,
    matchmaker: Sender<ConnectionRef>,
}

impl Handler for Player {
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        for &byte in data {
            if byte == b'P' {
                _ = self.matchmaker.send(connection.handle());
            }
            _ = connection.post(stream, &[self.own, self.chosen]);
        }
        data.len()
    }

    fn on_message(&mut self, connection: &mut Turn<'_>, _: Box<dyn std::any::Any + Send>) {
        connection.move_to_gateway(self.own.into());
        self.chosen = self.own;
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.push(self.chosen);
        true
    }
}

impl Service for Player {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(self.clone())
    }

    fn restore(&self, _: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        Some(Box::new(Self { chosen: saved[0], ..self.clone() }))
    }
}

async fn ask(tx: &mut Tx, rx: &mut Rx, byte: u8) -> Result<(u8, u8)> {
    tx.send(&[byte]).await?;
    let mut got = Vec::new();
    while got.len() < 2 {
        let Some(data) = rx.recv().await? else { bail!("early FIN") };
        got.extend(data);
    }
    Ok((got[0], got[1]))
}

async fn play(dialer: &Dialer, pins_first: bool) -> Result<&'static str> {
    let anywhere = || Ipv4Addr::new(10, 1, fastrand::u8(..250), fastrand::u8(1..250));
    let phone = dialer.dial(anywhere(), false).await?;
    let (mut tx, mut rx) = phone.open().await?;
    ask(&mut tx, &mut rx, if pins_first { b'P' } else { b'.' }).await?;
    tokio::time::sleep(ms(100)).await;
    phone.migrate(anywhere());
    let (at, mut last) = (fastrand::u32(..20), (0, 0));
    for number in 0..40 {
        last = ask(&mut tx, &mut rx, if number == at && !pins_first { b'P' } else { b'.' }).await?;
    }
    phone.close().await?;
    Ok(match last {
        (_, 0) => "had left before the call",
        (now, chosen) if now == chosen => "ok",
        _ => "left its chosen gateway",
    })
}

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<()> {
    if arg("role", String::new()) == "server" {
        let (matchmaker, asked) = channel::<ConnectionRef>();
        let server = builder(Default::default())?
            .serve("0.0.0.0:4433".parse()?, Player { own: arg("id", 0), chosen: 0, matchmaker })?;
        serve_metrics(server.endpoint().clone());
        asked.iter().for_each(|connection| _ = connection.message(Box::new(())));
    }
    let (dialer, over, mut tasks) = (Dialer::new()?, end_of_input(), tokio::task::JoinSet::new());
    for _ in 0..arg("count", 40) {
        let (dialer, over, pins_first) = (dialer.clone(), over.clone(), arg("first", false));
        tasks.spawn(async move {
            let mut ends = Vec::new();
            while !*over.borrow() {
                ends.push(serde_json::json!({"end": play(&dialer, pins_first).await.map_or_else(|it| it.to_string(), String::from)}));
            }
            ends
        });
    }
    println!("ready");
    println!("{}", serde_json::json!(tasks.join_all().await.concat()));
    Ok(())
}
