//! An HTTP/3 server on the adapter, with ngtcp2's client (Debian's `ngtcp2-client`) and with h3's own.

use anyhow::Result;
use bytes::{Buf, BufMut, Bytes};
use h3_moorline::Connection;
use moorline::{Client, ClientTls, Server, ServerTls};
use std::net::SocketAddr;
use std::time::Duration;
use tokio::task::JoinSet;

const PATIENCE: Duration = Duration::from_secs(120);

fn pattern(size: usize) -> Vec<u8> {
    (0..size).map(|at| (at % 251) as u8).collect()
}

/// `/N` is answered with the request's body, and then N bytes of the pattern.
async fn answer(resolver: h3::server::RequestResolver<Connection, Bytes>) -> Result<()> {
    let (request, mut stream) = resolver.resolve_request().await?;
    let mut body = Vec::new();
    while let Some(data) = stream.recv_data().await? {
        body.put(data);
    }
    stream.send_response(http::Response::new(())).await?;
    body.extend(pattern(request.uri().path()[1..].parse()?));
    // A careless server finishes a response that its client has cancelled.
    let sent = stream.send_data(body.into()).await;
    Ok(stream.finish().await.and(sent)?)
}

async fn attend(connection: moorline::Connection) -> Result<()> {
    let mut connection = h3::server::builder().max_field_section_size(4000).build(Connection(connection)).await?;
    while let Some(resolver) = connection.accept().await? {
        tokio::spawn(answer(resolver));
    }
    Ok(())
}

fn start_server() -> Result<(SocketAddr, ClientTls)> {
    let made = rcgen::generate_simple_self_signed(["localhost".into()])?;
    let chain = vec![made.cert.der().clone()];
    let tls = ServerTls::builder(chain.clone(), made.signing_key.into()).alpn(["h3"]).build()?;
    let listener = Server::builder(tls).workers(2).listen("127.0.0.1:0".parse()?)?;
    let address = listener.local_addr();
    tokio::spawn(async move {
        while let Ok(connection) = listener.accept().await {
            tokio::spawn(attend(connection));
        }
    });
    Ok((address, ClientTls::trusting(chain).alpn(["h3"]).build()?))
}

/// Checks every byte that ngtcp2's client saves.
async fn ask_ngtcp2(sizes: &[usize], upload: &[u8], flags: &[&str]) -> Result<()> {
    let ((address, _), folder) = (start_server()?, tempfile::tempdir()?);
    let mut client = tokio::process::Command::new("gtlsclient");
    client.args(["--quiet", "--exit-on-all-streams-close", "--download"]).arg(folder.path()).args(flags);
    if !upload.is_empty() {
        std::fs::write(folder.path().join("upload"), upload)?;
        client.args(["--http-method=POST", "--data"]).arg(folder.path().join("upload"));
    }
    client.args([address.ip().to_string(), address.port().to_string()]);
    client.args(sizes.iter().map(|size| format!("https://localhost/{size}")));
    let output = tokio::time::timeout(PATIENCE, client.kill_on_drop(true).output()).await??;
    assert!(output.status.success(), "{output:?}");
    for &size in sizes {
        let saved = std::fs::read(folder.path().join(size.to_string()))?;
        assert!(saved == [upload, &pattern(size)].concat(), "/{size} came as {} bytes: {output:?}", saved.len());
    }
    Ok(())
}

#[tokio::test]
async fn ngtcp2_downloads_more_files_than_it_may_open_streams() -> Result<()> {
    ask_ngtcp2(&Vec::from_iter((1..400).chain([100_000, 20_000_000])), &[], &[]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ngtcp2_uploads_and_downloads_through_loss() -> Result<()> {
    ask_ngtcp2(&[1, 1200, 1_000_000], &pattern(300_000), &["--tx-loss=0.02", "--rx-loss=0.02"]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_adapter_also_carries_h3s_own_client() -> Result<()> {
    let (address, tls) = start_server()?;
    let client = Client::new(tls)?;
    let (mut driver, requests) = h3::client::new(Connection(client.connect(address, "localhost").await?)).await?;
    tokio::spawn(async move { driver.wait_idle().await });
    let ask = |size: usize| {
        let mut requests = requests.clone();
        async move {
            let mut stream =
                requests.send_request(http::Request::post(format!("https://localhost/{size}")).body(())?).await?;
            stream.send_data(Bytes::from_static(b"body")).await?;
            stream.finish().await?;
            assert_eq!(stream.recv_response().await?.status(), 200);
            let mut body = Vec::new();
            while let Some(mut data) = stream.recv_data().await? {
                body.put(data.copy_to_bytes(data.remaining()));
            }
            assert!(body == [&b"body"[..], &pattern(size)].concat(), "/{size} differs");
            anyhow::Ok(())
        }
    };
    let tasks: JoinSet<_> = (0..1000).map(|index| ask(index * 101)).collect();
    tokio::time::timeout(PATIENCE, tasks.join_all()).await?.into_iter().collect()
}

#[tokio::test]
async fn too_many_header_bytes_are_answered_and_an_abandoned_answer_is_reset() -> Result<()> {
    let (address, tls) = start_server()?;
    let client = Client::new(tls)?;
    // Its driver does not run, so this client never learns of the limit.
    let (_driver, mut requests) = h3::client::new(Connection(client.connect(address, "localhost").await?)).await?;
    let mut ask = async |path: &str, padding: usize| {
        let request = http::Request::get(format!("https://localhost/{path}")).header("padding", "x".repeat(padding));
        let mut stream = requests.send_request(request.body(())?).await?;
        stream.finish().await?;
        let status = stream.recv_response().await?.status().as_u16();
        anyhow::Ok((status, stream.recv_data().await?.is_some()))
    };
    assert_eq!(tokio::time::timeout(PATIENCE, ask("1", 5000)).await??, (431, false));
    assert!(tokio::time::timeout(PATIENCE, ask("no-number", 1)).await?.is_err());
    Ok(())
}

#[tokio::test]
async fn a_cancelled_response_ends_no_other() -> Result<()> {
    let (address, tls) = start_server()?;
    let client = Client::new(tls)?;
    let (mut driver, mut requests) = h3::client::new(Connection(client.connect(address, "localhost").await?)).await?;
    tokio::spawn(async move { driver.wait_idle().await });
    for cancels in [true, false] {
        let mut stream = requests.send_request(http::Request::get("https://localhost/5000000").body(())?).await?;
        stream.finish().await?;
        stream.recv_response().await?;
        let mut length = 0;
        while !cancels && let Some(data) = tokio::time::timeout(PATIENCE, stream.recv_data()).await?? {
            length += data.remaining();
        }
        assert_eq!(length, if cancels { 0 } else { 5_000_000 });
    }
    Ok(())
}
