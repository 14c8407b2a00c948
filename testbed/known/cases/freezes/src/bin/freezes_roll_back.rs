//! A replaced process has leftover work: it finishes one stream, and posts a gift to another. By then its successor has itself been
//! replaced by this program as built on 0.2.0, which `EARLIER` names. Posts pass to 0.2.0, so the gift must arrive, or its stream fail.
//! With `control` the first stream is not finished.

use anyhow::Result;
use moorline::*;
use repro_freezes::*;
use std::sync::OnceLock;
use std::time::Duration;

static PHONE: OnceLock<ConnectionRef> = OnceLock::new();

struct Phone;

impl Handler for Phone {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        PHONE.get_or_init(|| turn.handle());
        fin.then(|| turn.finish(stream));
        data.len()
    }

    fn save(&self, _: &mut Vec<u8>) -> bool {
        true
    }
}

impl Service for Phone {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Phone)
    }

    fn restore(&self, _: &mut Turn<'_>, _: &[u8]) -> Option<Box<dyn Handler>> {
        Some(Box::new(Phone))
    }
}

fn server() -> Result<bool> {
    let (may_exit, exit) = std::sync::mpsc::channel();
    let builder = builder()?.take_over(true).hand_over(move |it| _ = may_exit.send(it.is_complete)).on_replaced(|_| {
        while !std::fs::exists("stored").unwrap() {
            std::thread::sleep(Duration::from_millis(5));
        }
        if let Some(phone) = PHONE.get().filter(|_| has_argument("first")) {
            let finished = has_argument("finishes").then(|| phone.finish(StreamId(0)));
            println!("finish: {finished:?}, post: {:?}", phone.post(StreamId(4), "a gift".into()));
        }
    });
    let _server = builder.serve(address(4433), Phone)?;
    println!("serving");
    println!("is_complete={}", exit.recv()?);
    Ok(false)
}

#[tokio::main(worker_threads = 2)]
async fn run() -> Result<bool> {
    let scratch = Scratch::new()?;
    let first = Process::again(&scratch, &["server", "first", if has_argument("control") { "-" } else { "finishes" }])?;
    first.await_line("serving").await?;
    let client = scratch.client()?;
    let phone = client.connect(address(4433), "localhost").await?;
    let (mut request, (mut send, mut recv)) = (phone.open_bi().await?, phone.open_bi().await?);
    request.0.send_all(b"?").await?;
    send.send_all(b"?").await?;
    sleep_ms(200).await;
    let second = Process::again(&scratch, &["server"])?;
    second.await_line("serving").await?;
    let third =
        Process::spawn(std::process::Command::new(std::env::var("EARLIER")?).arg("server").current_dir(&scratch.0))?;
    third.await_line("serving").await?;
    sleep_ms(200).await;
    std::fs::write(scratch.0.join("stored"), "")?;
    let (calls, complete) = (first.await_line("post:").await?, first.await_line("is_complete").await?);
    send.finish()?;
    let heard = recv.recv_to_end(9).await;
    println!("{calls}; the second stream gave {heard:?}; {complete}");
    Ok(calls.contains("post: Ok") && heard.is_ok_and(|it| it.is_empty()))
}

fn main() {
    exit(if has_argument("server") { server() } else { run() })
}
