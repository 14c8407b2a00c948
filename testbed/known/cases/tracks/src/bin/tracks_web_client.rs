//! A WebTransport client (draft 07) on quinn. Three whole streams arrive, and the request DELAY ms later, as if its packet had been lost.
//!
//!     tracks_web_client DELAY [FIRST]
//!
//! With FIRST it then begins an upload with so many bytes, prefix included, and sends the rest 3 s later.

use quinn::crypto::rustls::QuicClientConfig;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file("cert.pem")?)?;
    let tls = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let mut tls = tls.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
    tls.alpn_protocols = vec![b"h3".to_vec()];
    let endpoint = quinn::Endpoint::client("127.0.0.1:0".parse()?)?;
    let config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
    let connection = endpoint.connect_with(config, "127.0.0.1:4433".parse()?, "localhost")?.await?;
    let mut control = connection.open_uni().await?;
    // H3_DATAGRAM and WEBTRANSPORT_MAX_SESSIONS.
    control.write_all(&[0, 4, 11, 0x33, 1, 0xc0, 0, 0, 0, 0xc6, 0x71, 0x70, 0x6a, 1]).await?;
    let (mut send, mut recv) = connection.open_bi().await?;
    for _ in 0..3 {
        let mut early = connection.open_uni().await?;
        early.write_all(&[0x40, 0x54, 0, 0, 1, 2, 3, 4]).await?;
        early.finish()?;
        tokio::spawn(async move { matches!(early.stopped().await, Ok(None)).then(|| println!("confirmed")) });
    }
    println!("connected");
    sleep(Duration::from_millis(std::env::args().nth(1).unwrap().parse()?)).await;
    let section = b"\0\0\xcf\xd7\x50\x09localhost\x51\x05/game\x27\x02:protocol\x0cwebtransport";
    _ = send.write_all(&[&[1, 0x40, section.len() as u8], &section[..]].concat()).await;
    let answer = recv.read_exact(&mut [0; 5]).await;
    if let Some(first) = std::env::args().nth(2) {
        let (mut upload, (first, rest)) =
            (connection.open_uni().await?, [0x40, 0x54, 0, 9, 9].split_at(first.parse()?));
        upload.write_all(first).await?;
        sleep(Duration::from_secs(3)).await;
        _ = (upload.write_all(rest).await, upload.finish());
    }
    println!(
        "end {answer:?}, {:?}",
        timeout(Duration::from_secs(3), connection.closed()).await.ok().map(|it| it.to_string())
    );
    Ok(())
}
