//! The server that `bench-deploys` replaces. A task for each stream numbers its messages and echoes them.

use anyhow::Result;
use bytes::Buf;
use clap::{Parser, ValueEnum};
use moorline::{Connection, Listener, ListenerOptions, RecvStream, SendStream, Server, ServerTls};
use std::io::Read;
use std::net::SocketAddr;
use std::path::PathBuf;
use tokio::task::JoinSet;

#[derive(Parser)]
struct Flags {
    listen: SocketAddr,
    /// The certificate and its key.
    pem: PathBuf,
    #[arg(long, value_enum, default_value_t = Exit::Return)]
    exit: Exit,
}

/// How the process ends once its hand-over is reported.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Exit {
    /// By `exit`, with nothing dropped.
    AtOnce,
    /// By returning from `main`, as the manual's server does.
    Return,
    /// The same once every connection's task has ended.
    Join,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let Flags { listen, pem, exit } = Flags::parse();
    // It ends with its parent, which holds the other end of this pipe.
    std::thread::spawn(|| std::process::exit(std::io::stdin().read(&mut [0]).map_or(1, |_| 2)));
    let pem = std::fs::read(pem)?;
    let builder = Server::builder(ServerTls::from_pem(&pem, &pem)?.build()?).workers(2).own_threads(true);
    let (replaced, is_replaced) = tokio::sync::oneshot::channel();
    let builder = builder.take_over(true).hand_over(move |_| if exit == Exit::AtOnce { std::process::exit(0) } else { _ = replaced.send(()) });
    let listener = builder.listen_with(listen, ListenerOptions::default().carry_over(Vec::new))?;
    println!("{}", listener.local_addr());
    tokio::select! { () = listener.pausable(serve(&listener, exit)) => {}, _ = is_replaced => {} }
    Ok(())
}

async fn serve(listener: &Listener, exit: Exit) {
    let mut tasks = JoinSet::new();
    while let Ok(connection) = listener.accept().await {
        tasks.spawn(listener.pausable(attend(connection)));
    }
    if exit == Exit::Join {
        tasks.join_all().await;
    }
}

async fn attend(connection: Connection) {
    while let Ok((send, recv)) = connection.accept_bi().await {
        tokio::spawn(connection.pausable(number(send, recv)));
    }
}

async fn number(mut send: SendStream, mut recv: RecvStream) -> Result<()> {
    let mut count = recv.saved().try_get_u64().unwrap_or(0);
    loop {
        recv.save(count.to_be_bytes().to_vec());
        let message = recv.recv().await?.unwrap_or_default().try_get_u64()?;
        count += 1;
        send.post([count, message].map(u64::to_be_bytes).concat().into())?;
    }
}
