//! A server on the handles turns a request down: it finishes its half and stops the reader. With `drop` it drops the reader, and with
//! `close` it closes the connection. Only when those calls have returned, as a plain UDP datagram tells it, does the phone send its
//! purchase. Nobody will read that, so `delivered` must not be `Ok`.
//!
//! The connections have come from an earlier process, whose leftover work publishes to a group that no phone is in. That process is
//! paused for 0.1 s in each try, but not with `unpaused`. With `control` it publishes nothing.

use anyhow::Result;
use moorline::*;
use repro_freezes::*;
use std::sync::OnceLock;
use std::time::Duration;

static ELSEWHERE: OnceLock<Group> = OnceLock::new();

async fn turn_down(connection: Connection) -> Result<()> {
    ELSEWHERE.get_or_init(|| connection.group(1));
    let aside = std::net::UdpSocket::bind(address(0))?;
    let (mut send, mut recv) = connection.accept_bi().await?;
    match recv.read_u8().await? {
        b's' => (send.finish()?, recv.stop(5)),
        b'd' => (send.finish()?, drop(recv)),
        _ => (drop(connection.close(5, "")), drop(recv)),
    };
    aside.send_to(b"!", address(4434))?;
    connection.closed().await;
    Ok(())
}

async fn server() -> Result<bool> {
    let builder = builder()?.take_over(true).hand_over(|_| {}).on_replaced(|_| {
        println!("replaced");
        loop {
            has_argument("publishes").then(|| ELSEWHERE.get().unwrap().publish(b"a stored line"));
            std::thread::sleep(Duration::from_micros(200));
        }
    });
    let listener = builder.listen_with(address(4433), ListenerOptions::default().carry_over(()))?;
    println!("serving");
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(turn_down(connection));
    }
    Ok(false)
}

async fn run() -> Result<bool> {
    let (scratch, aside) = (Scratch::new()?, tokio::net::UdpSocket::bind(address(4434)).await?);
    let mut first = Process::again(&scratch, &["server", if has_argument("control") { "-" } else { "publishes" }])?;
    first.await_line("serving").await?;
    let (client, mut phones, mut confirmed) = (scratch.client()?, Vec::new(), 0);
    for _ in 0..number("phones", 60) {
        phones.push(client.connect(address(4433), "localhost").await?);
    }
    sleep_ms(100).await;
    let second = Process::again(&scratch, &["server"])?;
    second.await_line("serving").await?;
    first.await_line("replaced").await?;
    let kind = ["drop", "close"].into_iter().find(|it| has_argument(it)).unwrap_or("stop");
    let pauses = !has_argument("unpaused");
    for phone in &phones {
        sleep_ms(20).await;
        pauses.then(|| first.signal(libc::SIGSTOP));
        let (mut send, _recv) = phone.open_bi().await?;
        send.send_all(&kind.as_bytes()[..1]).await?;
        aside.recv(&mut [0]).await?;
        if pauses {
            sleep_ms(40).await;
        }
        let purchase = tokio::spawn(async move { send.send_last(&b"a purchase"[..]).await.and(send.delivered().await) });
        if pauses {
            sleep_ms(60).await;
            first.signal(libc::SIGCONT);
        }
        confirmed += usize::from(purchase.await?.is_ok());
    }
    println!("{confirmed} of {} purchases that were sent after the server's {kind} were confirmed", phones.len());
    Ok(confirmed > 0)
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    exit(if has_argument("server") { server().await } else { run().await })
}
