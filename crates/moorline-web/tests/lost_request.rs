//! quinn sends streams behind its request without waiting for the answer, as the draft allows, and the request is lost.

use moorline::{Server, ServerTls};
use moorline_web::WebTransport;
use quinn::crypto::rustls::QuicClientConfig;
use quinn::rustls;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

const GREETING: &[u8] = &[0x00, 0x04, 2, 0x33, 1];
const CONNECT: &[u8] = b"\x01\x26\0\0\xcf\xd7\x50\x01a\x51\x05/game\x27\x02:protocol\x0cwebtransport";
const STREAMS: usize = 24;

/// Has a round trip of 60 ms. The flag has it drop the client's next datagram that can hold the request.
async fn relay(server: SocketAddr) -> (SocketAddr, Arc<AtomicBool>) {
    let (socket, drops) = (Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap()), Arc::new(AtomicBool::new(false)));
    let relay = (socket.local_addr().unwrap(), drops.clone());
    tokio::spawn(async move {
        let (mut client, mut buffer) = (server, [0; 2048]);
        while let Ok((len, from)) = socket.recv_from(&mut buffer).await {
            let to = if from == server { client } else { server };
            if from != server {
                client = from;
                if len > CONNECT.len() + 20 && drops.swap(false, SeqCst) {
                    continue;
                }
            }
            let (socket, datagram) = (socket.clone(), buffer[..len].to_vec());
            tokio::spawn(async move {
                sleep(Duration::from_millis(30)).await;
                _ = socket.send_to(&datagram, to).await;
            });
        }
    });
    relay
}

async fn send_behind_a_lost_request(len: usize) {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let tls = ServerTls::from_pem(made.cert.pem().as_bytes(), made.signing_key.serialize_pem().as_bytes());
    let server = Server::builder(tls.unwrap().build().unwrap()).workers(1);
    let listener =
        server.layer(WebTransport::at(["/game"]).any_origin()).listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let (address, drops) = relay(listener.local_addr()).await;

    let mut roots = rustls::RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let tls = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let mut tls =
        tls.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth();
    tls.alpn_protocols = vec![moorline_web::ALPN.into()];
    let mut config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
    let mut transport = quinn::TransportConfig::default();
    transport.mtu_discovery_config(None);
    config.transport_config(transport.into());
    let endpoint = quinn::Endpoint::client("127.0.0.1:0".parse().unwrap()).unwrap();
    let client = endpoint.connect_with(config, address, "localhost").unwrap().await.unwrap();

    let mut control = client.open_uni().await.unwrap();
    control.write_all(GREETING).await.unwrap();
    sleep(Duration::from_millis(300)).await;
    drops.store(true, SeqCst);
    let (mut request, _answer) = client.open_bi().await.unwrap();
    request.write_all(CONNECT).await.unwrap();
    while drops.load(SeqCst) {
        sleep(Duration::from_millis(1)).await;
    }
    for client in vec![client; STREAMS] {
        tokio::spawn(async move {
            let mut stream = client.open_uni().await.unwrap();
            stream.write_all(&[b"\x40\x54\0", &vec![7; len][..]].concat()).await.unwrap();
            stream.finish().unwrap();
        });
    }
    let session = listener.accept().await.unwrap();
    for _ in 0..STREAMS {
        assert_eq!(session.accept_uni().await.unwrap().recv_to_end(len).await.unwrap(), vec![7; len]);
    }
}

#[tokio::test]
async fn many_streams_behind_a_lost_request_all_arrive() {
    let sessions = [10, 1100, 5000, 20_000].map(|len| tokio::spawn(send_behind_a_lost_request(len)));
    for session in sessions {
        timeout(Duration::from_secs(60), session).await.unwrap().unwrap();
    }
}
