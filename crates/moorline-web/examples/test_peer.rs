//! The server for those of the browsers' tests that Harbor cannot play, on the async handles. It takes a certificate's
//! file and its key's, and prints its port.
//!
//! A bidirectional stream begins with an order of one byte and a code of four. A unidirectional one comes back on another.

use anyhow::{Result, bail};
use moorline::{Bytes, Connection, RecvStream, SendStream, Server, ServerTls};
use moorline_web::http::StatusCode;
use moorline_web::{SessionRequest, WebTransport};
use std::sync::Mutex;
use tokio::io::{AsyncReadExt, copy};

/// How streams and sessions have ended, for a later session to ask.
static SEEN: Mutex<String> = Mutex::new(String::new());

fn note(end: impl std::fmt::Debug) {
    *SEEN.lock().unwrap() += &format!("{end:?}\n");
}

#[tokio::main]
async fn main() -> Result<()> {
    let [cert, key] = [1, 2].map(|index| std::fs::read(std::env::args().nth(index).unwrap_or_default()));
    let web = WebTransport::at(["/peer"])
        .any_origin()
        .admit(|request| if request.uri().query() == Some("refuse") { Err(StatusCode::FORBIDDEN) } else { Ok(()) });
    let server = Server::builder(ServerTls::from_pem(&cert?, &key?)?.build()?).workers(1).layer(web);
    let listener = server.listen("127.0.0.1:0".parse()?)?;
    println!("{}", listener.local_addr().port());
    loop {
        let connection = listener.accept().await?;
        tokio::spawn(mirror(connection.clone()));
        tokio::spawn(async move {
            while let Ok((send, recv)) = connection.accept_bi().await {
                tokio::spawn(obey(connection.clone(), send, recv));
            }
            note(connection.closed().await);
        });
    }
}

async fn mirror(connection: Connection) -> Result<()> {
    loop {
        let (mut recv, mut send) = (connection.accept_uni().await?, connection.open_uni().await?);
        copy(&mut recv, &mut send).await?;
        send.finish()?;
    }
}

async fn obey(connection: Connection, mut send: SendStream, mut recv: RecvStream) -> Result<()> {
    let (order, code) = (recv.read_u8().await?, recv.read_u32().await?.into());
    match order {
        b'Q' => {
            let Some(request) = connection.request() else { bail!("a native connection") };
            let answer = format!("{} {}", request.uri(), request.headers()["origin"].to_str()?);
            send.send_last(answer.as_bytes()).await?;
        }
        b'B' => {
            let (mut send, mut recv) = connection.open_bi().await?;
            copy(&mut recv, &mut send).await?;
            send.finish()?;
        }
        b'O' => {
            for _ in 0..code {
                drop(connection.open_bi().await?);
            }
            send.finish()?;
        }
        b'P' => {
            let (mut send, mut recv) = connection.open_bi().await?;
            send.reset(code);
            _ = recv.recv_to_end(0).await;
        }
        b'R' => send.reset(code),
        b'S' => {
            recv.stop(code);
            return Ok(());
        }
        b'W' => {
            send.send_all(&b"+"[..]).await?;
            note(recv.recv_to_end(1024).await);
            note(send.delivered().await);
        }
        b'L' => {
            let seen = SEEN.lock().unwrap().clone();
            send.send_last(seen.as_bytes()).await?;
        }
        b'C' => note(connection.close(code, "closed by the server").await),
        b'F' => {
            send.send_last((0..code).map(|at| (at % 251) as u8).collect::<Bytes>()).await?;
            note((code, connection.close(7, "that was all").await));
        }
        b'A' => connection.abort(code, "aborted by the server"),
        _ => bail!("an unknown order"),
    }
    // A dropped reader stops its stream, and Firefox then fails the other half too.
    _ = recv.recv_to_end(0).await;
    Ok(())
}
