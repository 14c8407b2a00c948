//! Sends a file, and confirms first that it arrived and then that it was stored.
//!
//!     cargo run --example file_transfer [FILE]    # this program's own executable by default

mod certificate;

use anyhow::Context;
use moorline::{Client, Connection, Server};
use std::path::{Path, PathBuf};
use tokio::fs::{self, File};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};

async fn receive(connection: Connection, path: &Path) -> anyhow::Result<()> {
    let (mut send, mut recv) = connection.accept_bi().await?;
    let mut file = File::create(path).await?;
    // A transfer that is cut short is an error here, never a short file.
    let size = io::copy(&mut recv, &mut file).await?;
    file.sync_all().await?;
    send.write_u64(size).await?;
    send.finish()?;
    Ok(send.delivered().await?)
}

async fn transmit(connection: Connection, mut file: File) -> anyhow::Result<()> {
    let (mut send, mut recv) = connection.open_bi().await?;
    let size = io::copy(&mut file, &mut send).await?;
    send.finish()?;
    send.delivered().await?;
    println!("{size} bytes reached the server's transport");
    // Only the application can say what became of them.
    anyhow::ensure!(recv.read_u64().await? == size, "the server stored a different size");
    recv.recv_to_end(0).await?;
    println!("{size} bytes are on the server's disk");
    Ok(())
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    // `cargo test` runs this too, and passes on its own options.
    let named = std::env::args_os().nth(1).filter(|_| !cfg!(test));
    let source = named.map_or_else(std::env::current_exe, |path| Ok(PathBuf::from(path)))?;
    let file = File::open(&source).await.with_context(|| format!("cannot open {}", source.display()))?;
    let copy = tempfile::NamedTempFile::new()?;

    let (server_tls, client_tls) = certificate::localhost()?;
    let listener = Server::builder(server_tls).listen("127.0.0.1:0".parse()?)?;
    let client = Client::new(client_tls)?;
    let sender = client.connect(listener.local_addr(), "localhost").await?;
    let receiver = listener.accept().await?;
    tokio::try_join!(transmit(sender, file), receive(receiver, copy.path()))?;
    anyhow::ensure!(fs::read(&source).await? == fs::read(&copy).await?, "the copy differs");
    Ok(())
}
