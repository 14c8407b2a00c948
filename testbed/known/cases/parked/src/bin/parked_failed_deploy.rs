//! A plain server on the handles sends each phone a tick every 20 ms. Successors are paused at random moments of their
//! take-overs, and killed once the running server has logged that it serves on. No such deploy may cost a connection.
//! `control`: they are paused before they call.

use anyhow::Result;
use moorline::*;
use repro_parked::*;
use std::time::{Duration, Instant};

async fn server() -> Result<bool> {
    let builder = builder()?.take_over(true).hand_over(|_| {});
    if has_argument("waits") {
        unsafe { libc::raise(libc::SIGSTOP) };
    }
    let listener = builder.listen(address(4433))?;
    println!("serving");
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(async move {
            let mut send = connection.open_uni().await?;
            while send.send_all(b"tick").await.is_ok() {
                sleep_ms(20).await;
            }
            anyhow::Ok(connection.closed().await)
        });
    }
    Ok(false)
}

async fn run() -> Result<bool> {
    let scratch = Scratch::new()?;
    let (client, mut serving) = (scratch.client()?, Process::again(&scratch, &["server"])?);
    serving.await_line("serving").await?;
    let (mut phones, began, mut delay_us) = (Vec::<Connection>::new(), Instant::now(), 3000.0);
    let (mut failed, mut costly, mut cause) = (0, 0, None);
    while costly < 3 && began.elapsed().as_secs() < if has_argument("control") { 15 } else { 100 } {
        phones.retain(|it| it.close_reason().is_none());
        while phones.len() < 20 {
            let connection = client.connect(address(4433), "localhost").await?;
            connection.accept_uni().await?.discard();
            phones.push(connection);
        }
        let (mut new, failures) =
            (Process::again(&scratch, &["server", "waits"])?, serving.matching("serves on").len());
        unsafe { libc::waitpid(new.child.id() as i32, &mut 0, libc::WUNTRACED) };
        if !has_argument("control") {
            new.signal(libc::SIGCONT);
            std::thread::sleep(Duration::from_micros(delay_us as u64));
            new.signal(libc::SIGSTOP);
        }
        sleep_ms(400).await;
        if serving.has_said("handed over") {
            new.signal(libc::SIGCONT);
            new.await_line("serving").await?;
            (serving, phones, delay_us) = (new, Vec::new(), delay_us * 0.9);
            continue;
        }
        drop(new);
        sleep_ms(200).await;
        anyhow::ensure!(!serving.has_said("handed over"), "a successor was killed too late");
        failed += usize::from(serving.matching("serves on").len() > failures || has_argument("control"));
        delay_us *= 1.1;
        if let ended @ 1.. = phones.iter().filter(|it| it.close_reason().is_some()).count() {
            cause = phones.iter().find_map(Connection::close_reason).map(|it| it.to_string());
            println!("{ended} of 20 connections ended after {:?}", serving.matching("serves on").pop());
            costly += 1;
        }
    }
    println!("{costly} of {failed} failed deploys ended connections: {cause:?}");
    Ok(costly > 0)
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    exit(if has_argument("server") { server().await } else { run().await })
}
