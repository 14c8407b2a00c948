//! A server on the handles, and its phones on Moorline or quinn. Arguments are a role and NAME=NUMBER.
//! Each request is answered with its length, or echoed. Every byte is checked.

use moorline::{Client, ClientTls, EndpointConfig, Metric, Server, ServerTls};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::sleep;

static BYTES: AtomicU64 = AtomicU64::new(0);
static DONE: AtomicU64 = AtomicU64::new(0);
static FAILED: AtomicU64 = AtomicU64::new(0);
static PATTERN: std::sync::LazyLock<Vec<u8>> = std::sync::LazyLock::new(|| (0..40 << 20).map(|it| (it % 251) as u8).collect());

fn option(name: &str, default: u64) -> u64 {
    std::env::args().filter_map(|it| it.strip_prefix(&format!("{name}="))?.parse().ok()).last().unwrap_or(default)
}

fn note(result: anyhow::Result<()>) {
    match result {
        Ok(()) => _ = DONE.fetch_add(1, Relaxed),
        Err(error) if FAILED.fetch_add(1, Relaxed) < 2 => eprintln!("error: {error:#}"),
        Err(_) => {}
    }
}

async fn answer(mut send: impl AsyncWrite + Unpin, mut recv: impl AsyncRead + Unpin) -> anyhow::Result<()> {
    sleep(Duration::from_millis(option("work", 0))).await;
    let (mut buffer, mut at, echoes, slow) = (vec![0; 16384], 0, option("echo", 0) > 0, option("slow", 0));
    while let len @ 1.. = recv.read(&mut buffer).await? {
        assert!(buffer[..len] == PATTERN[at..at + len]);
        at += len;
        BYTES.fetch_add(len as u64, Relaxed);
        if echoes {
            send.write_all(&buffer[..len]).await?;
        }
        if slow > 0 {
            sleep(Duration::from_millis(slow)).await;
        }
    }
    send.write_u64(at as u64).await?;
    Ok(send.shutdown().await?)
}

async fn ask(mut send: impl AsyncWrite + Unpin, mut recv: impl AsyncRead + Unpin) -> anyhow::Result<()> {
    let (size, mut all) = (option("size", 100_000), Vec::new());
    let write = async {
        send.write_all(&PATTERN[..size as usize]).await?;
        send.shutdown().await
    };
    tokio::try_join!(write, recv.read_to_end(&mut all))?;
    anyhow::ensure!(all.ends_with(&size.to_be_bytes()) && PATTERN.starts_with(&all[..all.len() - 8]), "WRONG");
    Ok(())
}

macro_rules! play {
    ($dial:expr) => {{
        let mut all = Vec::new();
        for _ in 0..option("phones", 1) {
            all.push($dial.await?);
        }
        for connection in &all {
            for _ in 0..option("streams", 1) {
                let connection = connection.clone();
                tokio::spawn(async move {
                    for _ in 0..option("rounds", 1) {
                        note(async { let (send, recv) = connection.open_bi().await?; ask(send, recv).await }.await);
                    }
                });
            }
        }
        let (began, total) = (Instant::now(), all.len() as u64 * option("streams", 1) * option("rounds", 1));
        let mut last = (0, began);
        while last.0 < total && began.elapsed().as_secs() < option("seconds", 15) {
            sleep(Duration::from_millis(50)).await;
            let count = DONE.load(Relaxed) + FAILED.load(Relaxed);
            if count != last.0 {
                last = (count, Instant::now());
            }
        }
        println!("total={total} done={DONE:?} failed={FAILED:?} ms={} still_ms={}", began.elapsed().as_millis(), last.1.elapsed().as_millis());
        std::process::exit(0)
    }};
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let (chain, address) = (std::fs::read("cert.pem")?, "127.0.0.1:4433".parse::<std::net::SocketAddr>()?);
    let certificate = moorline::tls::certificates_from_pem(&chain)?.remove(0);
    _ = PATTERN.len();
    match std::env::args().nth(1).unwrap().as_str() {
        "server" => {
            let mut config = EndpointConfig::default();
            config.memory_budget = option("budget_kib", 1 << 20) << 10;
            config.transport.receive_limit = Some(option("limit", 0) as u32).filter(|&it| it > 0);
            let tls = ServerTls::from_pem(&chain, &std::fs::read("key.pem")?)?.alpn(["b"]).build()?;
            let listener = Server::builder(tls).config(config).workers(option("workers", 1) as usize).restart_hints(false).listen(address)?;
            let endpoint = listener.endpoint().clone();
            tokio::spawn(async move {
                loop {
                    println!("read={BYTES:?} held={}", endpoint.total(Metric::HeldBytes));
                    sleep(Duration::from_secs(1)).await;
                }
            });
            while let Ok(connection) = listener.accept().await {
                if let every @ 1.. = option("move", 0) {
                    let connection = connection.clone();
                    tokio::spawn(async move {
                        for step in connection.id() % 7.. {
                            sleep(Duration::from_millis(every)).await;
                            connection.move_to((step % option("workers", 1)) as usize);
                        }
                    });
                }
                tokio::spawn(async move {
                    sleep(Duration::from_millis(option("pause", 0))).await;
                    while let Ok((send, recv)) = connection.accept_bi().await {
                        let task = tokio::spawn(async { note(answer(send, recv).await) });
                        if option("in_turn", 0) > 0 {
                            _ = task.await;
                        }
                    }
                });
            }
        }
        "quinn" => {
            let mut roots = rustls::RootCertStore::empty();
            roots.add(certificate)?;
            let mut tls = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
                .with_safe_default_protocol_versions()?
                .with_root_certificates(roots)
                .with_no_client_auth();
            tls.alpn_protocols = vec![b"b".to_vec()];
            let mut config = quinn::ClientConfig::new(Arc::new(quinn::crypto::rustls::QuicClientConfig::try_from(tls)?));
            let mut transport = quinn::TransportConfig::default();
            transport.keep_alive_interval(Some(Duration::from_secs(10)));
            config.transport_config(Arc::new(transport));
            let endpoint = quinn::Endpoint::client("127.0.0.1:0".parse()?)?;
            play!(endpoint.connect_with(config.clone(), address, "localhost")?)
        }
        _ => {
            let client = Client::new(ClientTls::pinned(certificate).alpn(["b"]).build()?)?;
            play!(client.connect(address, "localhost"))
        }
    }
    Ok(())
}
