//! A server for browsers on the async handles, at 127.0.0.1:4433. A session's path is `/CASE/ID/COUNT/SIZE`.

use anyhow::{Result, bail};
use moorline::{Bytes, Connection, Server, ServerTls};
use moorline_web::{SessionRequest, WebTransport};
use std::time::Duration;
use tokio::time::{sleep, timeout};

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let tls = ServerTls::from_pem(&std::fs::read("cert.pem")?, &std::fs::read("key.pem")?)?.build()?;
    let builder = Server::builder(tls).workers(1).restart_hints(false).layer(WebTransport::at_any_path().any_origin());
    let listener = builder.listen("127.0.0.1:4433".parse()?)?;
    println!("listening");
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(async move {
            let path = connection.request().unwrap().uri().path().to_owned();
            let outcome = serve(&connection, &path).await;
            println!("{path} {outcome:?}");
            connection.closed().await;
        });
    }
    Ok(())
}

async fn serve(connection: &Connection, path: &str) -> Result<&'static str> {
    let [_, case, _, count, size] = Vec::from_iter(path.split('/'))[..] else { bail!("no such path") };
    let (count, body) = (count.parse::<u32>()?, Bytes::from(vec![7; size.parse()?]));
    match case {
        "greet" => {
            let mut outcomes = Vec::new();
            for _ in 0..count {
                let mut send = connection.open_uni().await?;
                send.send_last(body.clone()).await?;
                outcomes.push(send.delivery());
            }
            for outcome in outcomes {
                outcome.await?;
            }
            Ok("delivered")
        }
        // Pushes three downloads, asks questions that each have a deadline, and asks one more once the downloads have arrived.
        "ask" => {
            let mut downloads = Vec::new();
            for _ in 0..3 {
                let (mut send, body) = (connection.open_uni().await?, body.clone());
                downloads.push(send.delivery());
                tokio::spawn(async move { send.send_last(body).await });
            }
            let ask = async || {
                let (mut send, mut recv) = connection.open_bi().await?;
                send.send_last(&b"there?"[..]).await?;
                anyhow::Ok(recv.recv_to_end(99).await?)
            };
            sleep(Duration::from_secs(3)).await;
            for _ in 0..count {
                _ = timeout(Duration::from_millis(50), ask()).await;
            }
            println!("{path} asked");
            for download in downloads {
                download.await?;
            }
            Ok(match timeout(Duration::from_secs(15), ask()).await {
                Ok(answer) => answer.map(|_| "answered")?,
                Err(_) if connection.try_open_bi()?.is_none() => "no stream can be opened",
                Err(_) => "unanswered",
            })
        }
        // For each stream of the page it opens one, and resets that after COUNT ms and up to 15 more.
        "abandon" => {
            for delay_ms in (count..count + 16).cycle() {
                connection.accept_uni().await?.recv_to_end(99).await?;
                let mut send = connection.open_uni().await?;
                send.send_all(&body).await?;
                tokio::spawn(async move {
                    sleep(Duration::from_millis(delay_ms.into())).await;
                    send.reset(23);
                });
            }
            Ok("abandoned")
        }
        "upload" => {
            let mut upload = connection.accept_uni().await?;
            println!("{path} whole with {}", upload.recv_to_end(1 << 30).await?.len());
            Ok("read")
        }
        _ => bail!("no such case"),
    }
}
