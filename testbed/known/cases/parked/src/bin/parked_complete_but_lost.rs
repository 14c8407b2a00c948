//! A server on handlers gathers each phone's record, and posts it to a backend when the phone's connection ends. Its handlers
//! do not save, so a deploy gives all their last calls at once. The process exits when `hand_over` says so. Every confirmed
//! record must reach the backend, or `is_complete` must be false.
//!
//! The trigger is that 100 records of 20 KB overflow the stream to the backend. With `stop` there are 5, and the backend stops
//! the stream once they begin to come. `control` has 5 and no stop.

use anyhow::Result;
use moorline::*;
use repro_parked::*;

const RECORD_LEN: usize = 20_000;

struct Phone(Poster, Vec<u8>);

impl Handler for Phone {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        self.1.extend_from_slice(data);
        data.len()
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, _: &ConnectionError) {
        println!("posted {:?}", self.0.post(std::mem::take(&mut self.1).into()));
    }
}

async fn server() -> Result<bool> {
    let client = Client::new(ClientTls::trusting_pem(&std::fs::read("cert.pem")?)?.alpn([ALPN]).build()?)?;
    let to_backend = client.connect(address(4434), "localhost").await?.open_uni().await?;
    let (poster, (may_exit, exit)) = (to_backend.poster(), tokio::sync::oneshot::channel());
    let builder = builder()?.take_over(true).hand_over(move |it| _ = may_exit.send(it));
    let _server = builder.serve(address(4433), move |_: &mut Turn<'_>| Phone(poster.clone(), Vec::new()))?;
    println!("serving");
    println!("is_complete={}", exit.await?.is_complete);
    Ok(false)
}

async fn run() -> Result<bool> {
    let scratch = Scratch::new()?;
    let mut backend = Process::again(&scratch, &["backend", if has_argument("stop") { "stop" } else { "-" }])?;
    backend.await_line("serving").await?;
    let (client, old, mut phones) = (scratch.client()?, Process::again(&scratch, &["server"])?, Vec::new());
    old.await_line("serving").await?;
    for _ in 0..if has_argument("control") || has_argument("stop") { 5 } else { 100 } {
        let mut send = client.connect(address(4433), "localhost").await?.open_uni().await?;
        send.send_last(&[7; RECORD_LEN][..]).await?;
        send.delivered().await?;
        phones.push(send);
    }
    let _new = Process::again(&scratch, &["server"])?;
    let complete = old.await_line("is_complete").await?;
    sleep_ms(2000).await;
    backend.signal(libc::SIGKILL);
    let arrived: usize = backend.matching("read ").iter().filter_map(|line| line[5..].parse::<usize>().ok()).sum();
    let (confirmed, accepted) = (phones.len() * RECORD_LEN, old.matching("posted Ok").len() * RECORD_LEN);
    let logged = old.matching("ERROR").len() + old.matching("WARN").len();
    println!(
        "{confirmed} bytes confirmed, {accepted} accepted by post, {arrived} at the backend; {complete}, {logged} warnings"
    );
    Ok(arrived < accepted && complete.ends_with("true"))
}

async fn backend() -> Result<bool> {
    let listener = builder()?.listen(address(4434))?;
    println!("serving");
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(async move {
            while let Ok(mut recv) = connection.accept_uni().await {
                while let Ok(Some(bytes)) = recv.recv().await {
                    println!("read {}", bytes.len());
                    if has_argument("stop") {
                        break;
                    }
                }
            }
        });
    }
    Ok(false)
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    exit(match () {
        _ if has_argument("server") => server().await,
        _ if has_argument("backend") => backend().await,
        _ => run().await,
    })
}
