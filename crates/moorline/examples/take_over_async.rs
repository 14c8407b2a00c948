//! A server on the async handles that numbers each stream's bytes, and is replaced in the middle of a stream.
//!
//! Both servers run in this process, to keep the example short. In a deploy each is a process of its own.

mod certificate;

use anyhow::{Result, ensure};
use bytes::{Buf, Bytes};
use moorline::{Client, Connection, Listener, ListenerOptions, RecvStream, SendStream, Server, ServerTls};
use std::net::SocketAddr;
use tokio::io::AsyncReadExt;

fn start(tls: ServerTls, address: SocketAddr) -> Result<SocketAddr> {
    let (handed_over, is_replaced) = tokio::sync::oneshot::channel();
    let builder = Server::builder(tls).workers(2).take_over(true).hand_over(|_| _ = handed_over.send(()));
    let listener = builder.listen_with(address, ListenerOptions::default().carry_over(|| b"goodbye".into()))?;
    println!("the predecessor said {:?}", listener.saved());
    let address = listener.local_addr();
    tokio::spawn(async move {
        tokio::select! {
            () = serve(&listener) => {}
            _ = is_replaced => println!("replaced"),
        }
    });
    Ok(address)
}

/// A predecessor's connections and streams come from the same calls as new ones.
async fn serve(listener: &Listener) {
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(listener.pausable(attend(connection)));
    }
}

async fn attend(connection: Connection) {
    while let Ok((send, recv)) = connection.accept_bi().await {
        tokio::spawn(connection.pausable(number(send, recv)));
    }
}

/// Adds its position to each byte. At every `await`, the next position and the unsent bytes have been saved.
async fn number(mut send: SendStream, mut recv: RecvStream) -> Result<()> {
    let mut unsent = send.saved();
    let mut position = unsent.try_get_u8().unwrap_or(0);
    loop {
        send.save([&[position], &unsent[..]].concat());
        if !unsent.is_empty() {
            unsent.advance(send.send(&unsent).await?);
        } else if let Some(bytes) = recv.recv().await? {
            let numbered = bytes.iter().zip(usize::from(position)..).map(|(byte, at)| byte.wrapping_add(at as u8));
            (unsent, position) = (Bytes::from_iter(numbered), position.wrapping_add(bytes.len() as u8));
        } else {
            return Ok(send.finish()?);
        }
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    if cfg!(not(target_os = "linux")) {
        return Ok(());
    }
    let (server_tls, client_tls) = certificate::localhost()?;
    let address = start(server_tls.clone(), "127.0.0.1:0".parse()?)?;
    let client = Client::new(client_tls)?;
    let (mut send, mut recv) = client.connect(address, "localhost").await?.open_bi().await?;
    send.send_all(b"aaa").await?;
    let mut answer = vec![0; 3];
    recv.read_exact(&mut answer).await?;

    // It blocks until the connections have passed.
    start(server_tls, address)?;
    send.send_last(&b"aaa"[..]).await?;
    answer.extend(recv.recv_to_end(3).await?);
    ensure!(answer == b"abcdef", "the numbering broke: {answer:?}");
    Ok(())
}
