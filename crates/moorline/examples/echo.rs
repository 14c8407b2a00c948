//! An echo server and its client, on the async handles.

mod certificate;

use moorline::{Client, ClientTls, Connection, Listener, Server};
use std::net::SocketAddr;

async fn serve(listener: Listener) {
    while let Ok(connection) = listener.accept().await {
        tokio::spawn(echo_streams(connection));
    }
}

async fn echo_streams(connection: Connection) {
    while let Ok((mut send, mut recv)) = connection.accept_bi().await {
        tokio::spawn(async move {
            // On an error `send` is dropped unfinished, which resets the stream.
            if tokio::io::copy(&mut recv, &mut send).await.is_ok() {
                _ = send.finish();
            }
        });
    }
}

async fn ask(tls: ClientTls, server: SocketAddr, message: &[u8]) -> anyhow::Result<Vec<u8>> {
    let client = Client::new(tls)?;
    let connection = client.connect(server, "localhost").await?;
    let (mut send, mut recv) = connection.open_bi().await?;
    send.send_all(message).await?;
    send.finish()?;
    let answer = recv.recv_to_end(1024).await?;
    connection.close(0, "done").await?;
    Ok(answer)
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let (server_tls, client_tls) = certificate::localhost()?;
    let listener = Server::builder(server_tls).listen("127.0.0.1:0".parse()?)?;
    let address = listener.local_addr();
    tokio::spawn(serve(listener));

    let answer = ask(client_tls, address, b"ahoy").await?;
    anyhow::ensure!(answer == b"ahoy", "the echo differs");
    println!("{address} answered {:?}", String::from_utf8(answer)?);
    Ok(())
}
