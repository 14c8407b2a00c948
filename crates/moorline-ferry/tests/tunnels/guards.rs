//! A ferry's limits and proxies. The client has rustls's own ciphers, and the gateway is a bare socket.

use super::*;
use futures_util::{SinkExt, StreamExt};
use moorline_ferry::{FerryKey, PATH};
use std::net::Ipv6Addr;
use std::sync::Arc;
use std::time::Instant;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Error, Message};

type Tunnel = WebSocketStream<TlsStream<TcpStream>>;

const PACKET: &[u8] = b"\x40packet";

async fn start(adjust: impl FnOnce(&mut Config)) -> (Running, UdpSocket) {
    let gateway = UdpSocket::bind(ANY_PORT).await.unwrap();
    let mut config = Config::new(gateway.local_addr().unwrap());
    adjust(&mut config);
    (Running::start(config, ANY_PORT).await, gateway)
}

/// A refusal has a status if it got that far.
async fn open(ferry: &Running, path: &str, forwarded_for: Option<&str>) -> Result<Tunnel, Option<u16>> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(IDENTITY.cert.der().clone()).unwrap();
    let tls = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let tls = tls.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth();
    let stream = TcpStream::connect(ferry.address).await.unwrap();
    let stream =
        TlsConnector::from(Arc::new(tls)).connect("localhost".try_into().unwrap(), stream).await.or(Err(None))?;
    let request = ClientRequestBuilder::new(format!("wss://localhost{path}").parse().unwrap());
    let request = forwarded_for.into_iter().fold(request, |it, hops| it.with_header("X-Forwarded-For", hops));
    match tokio_tungstenite::client_async(request.with_header("Forwarded", "for=203.0.113.66"), stream).await {
        Ok((tunnel, _)) => Ok(tunnel),
        Err(Error::Http(response)) => Err(Some(response.status().as_u16())),
        Err(_) => Err(None),
    }
}

async fn receive(gateway: &UdpSocket) -> (Vec<u8>, SocketAddr) {
    let mut buffer = [0; 2000];
    let (len, from) = gateway.recv_from(&mut buffer).await.unwrap();
    (buffer[..len].to_vec(), from)
}

async fn assert_ends(tunnel: &mut Tunnel) {
    assert!(!matches!(tunnel.next().await, Some(Ok(Message::Binary(_)))));
}

/// TCP's own backoff tries after about 6.5 s, and then after 13 s.
#[cfg(target_os = "linux")]
#[test]
fn a_phone_that_only_listens_gets_its_message_soon_after_an_outage() {
    if !std::path::Path::new("/proc/sys/net/ipv4/tcp_rto_max_ms").exists() {
        return eprintln!("skipped: this needs Linux 6.15");
    }
    let play = async |outage| {
        let (ferry, gateway) = start(|_| {}).await;
        let mut tunnel = open(&ferry, PATH, None).await.unwrap();
        tunnel.send(Message::binary(PACKET)).await.unwrap();
        let (_, from) = receive(&gateway).await;
        let socket = socket2::SockRef::from(tunnel.get_ref().get_ref().0).try_clone().unwrap();
        let drop_all = socket2::SockFilter::new(0x06, 0, 0, 0);
        socket.attach_filter(&[drop_all]).unwrap();
        gateway.send_to(PACKET, from).await.unwrap();
        assert!(tokio::time::timeout(Duration::from_secs(outage), tunnel.next()).await.is_err());
        socket.detach_filter().unwrap();
        let message = tokio::time::timeout(Duration::from_secs(2), tunnel.next()).await;
        assert!(matches!(message, Ok(Some(Ok(Message::Binary(_))))), "{message:?} after an outage of {outage} s");
    };
    block_on(async { _ = tokio::join!(play(8), play(17)) });
}

#[test]
fn only_listed_proxies_are_believed() {
    block_on(async {
        for (proxies, header, player) in [
            ("", Some("198.51.100.1"), "127.0.0.1"),
            ("10.0.0.0/8", Some("nonsense"), "127.0.0.1"),
            ("127.0.0.1/32", None, "127.0.0.1"),
            ("127.0.0.1/32", Some("203.0.113.66, 198.51.100.1"), "198.51.100.1"),
            ("127.0.0.1/32 10.0.0.0/8", Some("nonsense, [2001:db8::1]:5, 10.0.0.2"), "2001:db8::1"),
        ] {
            let (ferry, gateway) = start(|config| {
                config.key = Some(FerryKey::new(&[1; 32]));
                config.proxies = proxies.split_whitespace().map(|it| it.parse().unwrap()).collect();
            })
            .await;
            let mut tunnel = open(&ferry, PATH, header).await.unwrap();
            tunnel.send(Message::binary(PACKET)).await.unwrap();
            let stamped = Ipv6Addr::from(*receive(&gateway).await.0[PACKET.len() + 3..].first_chunk::<16>().unwrap());
            assert_eq!(stamped.to_canonical().to_string(), player);
        }
    });
}

#[test]
fn tunnels_past_a_limit_and_bad_requests_are_refused_and_keep_no_place() {
    block_on(async {
        let (ferry, _gateway) = start(|config| {
            (config.tunnels_max, config.tunnels_per_address_max) = (2, 1);
            config.proxies = vec!["127.0.0.1/32".parse().unwrap()];
        })
        .await;
        let first = open(&ferry, PATH, Some("2001:db8::1")).await.unwrap();
        for (path, player, status) in [(PATH, "2001:db8::2", 429), (PATH, "nonsense", 400), ("/", "10.0.0.1", 404)] {
            assert_eq!(open(&ferry, path, Some(player)).await.err(), Some(Some(status)));
            ferry.await_metric("tunnels", 1).await;
        }
        let _second = open(&ferry, PATH, Some("10.0.0.1")).await.unwrap();
        assert_eq!(open(&ferry, PATH, Some("10.0.0.2")).await.err(), Some(None));
        drop(first);
        ferry.await_metric("tunnels", 1).await;
        open(&ferry, PATH, Some("2001:db8::2")).await.unwrap();

        let (ferry, _gateway) = start(|config| config.tunnels_per_address_max = 1).await;
        let _first = open(&ferry, PATH, Some("10.0.0.1")).await.unwrap();
        assert_eq!(open(&ferry, PATH, Some("10.0.0.2")).await.err(), Some(None));
    });
}

#[test]
fn only_quic_goes_up_and_only_the_gateways_datagrams_come_down() {
    block_on(async {
        let (ferry, gateway) = start(|_| {}).await;
        let mut tunnel = open(&ferry, PATH, None).await.unwrap();
        tunnel.send(Message::text("@text")).await.unwrap();
        for bytes in [b"", &b"\x00an envelope"[..], b"\x3aa stamp", b"\xbaa stamp", PACKET] {
            tunnel.send(Message::binary(bytes)).await.unwrap();
        }
        let (first, socket) = receive(&gateway).await;
        assert_eq!(first, PACKET);
        UdpSocket::bind(ANY_PORT).await.unwrap().send_to(b"a stranger's", socket).await.unwrap();
        gateway.send_to(&[0x40; 1401], socket).await.unwrap();
        gateway.send_to(PACKET, socket).await.unwrap();
        assert_eq!(tunnel.next().await.unwrap().unwrap(), Message::binary(PACKET));
        tunnel.send(Message::binary(vec![0x40; 1401])).await.unwrap();
        assert_ends(&mut tunnel).await;
        ferry.await_metric("datagrams_to_gateway_total", 1).await;
    });
}

#[test]
fn a_tunnel_past_its_rate_is_slowed_and_loses_nothing() {
    block_on(async {
        let ((ferry, gateway), began) = (start(|config| config.datagrams_per_s_max = 10).await, Instant::now());
        let mut tunnel = open(&ferry, PATH, None).await.unwrap();
        for number in 0..21 {
            tunnel.send(Message::binary(vec![0x40, number])).await.unwrap();
        }
        for number in 0..21 {
            assert_eq!(receive(&gateway).await.0, [0x40, number]);
        }
        assert!(began.elapsed() >= Duration::from_secs(1));
    });
}

#[test]
fn empty_fragments_count_against_a_tunnels_rate() {
    block_on(async {
        let ((ferry, gateway), began) = (start(|_| {}).await, Instant::now());
        let mut tunnel = open(&ferry, PATH, None).await.unwrap();
        let [first, empty, last] = [&b"\x02\x81\0\0\0\0\x40"[..], b"\0\x80\0\0\0\0", b"\x80\x80\0\0\0\0"];
        tunnel.get_mut().write_all(&[first, &empty.repeat(25_000), last].concat()).await.unwrap();
        tunnel.get_mut().flush().await.unwrap();
        assert_eq!(receive(&gateway).await.0, [0x40]);
        assert!(began.elapsed() >= Duration::from_secs(1));
    });
}

#[test]
fn a_silent_handshake_and_an_unanswered_tunnel_are_closed() {
    block_on(async {
        let (ferry, _gateway) = start(|config| config.handshake_timeout = Duration::from_millis(50)).await;
        assert_eq!(TcpStream::connect(ferry.address).await.unwrap().read(&mut [0]).await.unwrap(), 0);
        let (ferry, _gateway) = start(|config| config.idle_timeout = Duration::from_millis(50)).await;
        assert_ends(&mut open(&ferry, PATH, None).await.unwrap()).await;
    });
}
