//! Our client against a quinn server, and a quinn client against our server.

use crate::support::*;
use moorline::rustls::crypto::{CryptoProvider, aws_lc_rs};
use moorline::rustls::{self, CipherSuite, RootCertStore};
use moorline::{Bytes, Client, Connection, ConnectionError, Listener, Metric, Server};
use quinn::crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig};
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::task::{Context, Waker};

const NAME: &str = "gateway.example";
const ALPN: &[u8] = b"test/1";

/// What the handshake is to use. quinn knows no other group. Our client offers no other suite, and our
/// server and quinn both put it first, since rustls needs AES-128 beside it for Initial packets.
#[derive(Clone)]
struct Terms {
    suite: CipherSuite,
    group: &'static dyn rustls::crypto::SupportedKxGroup,
    address: SocketAddr,
    client_certificate: bool,
}

const PLAIN: Terms = Terms {
    suite: CipherSuite::TLS13_AES_128_GCM_SHA256,
    group: aws_lc_rs::kx_group::X25519,
    address: ANY_PORT,
    client_certificate: false,
};

enum Ours {
    Client(Client),
    Server(Listener),
}

struct Peers {
    ours: Ours,
    theirs: quinn::Endpoint,
    server_identity: Identity,
    client_identity: Identity,
}

fn roots(identity: &Identity) -> Arc<RootCertStore> {
    let mut roots = RootCertStore::empty();
    roots.add(identity.certificate.clone()).unwrap();
    Arc::new(roots)
}

impl Terms {
    fn provider(&self) -> Arc<CryptoProvider> {
        let mut provider = CryptoProvider { kx_groups: vec![self.group], ..aws_lc_rs::default_provider() };
        provider.cipher_suites.sort_by_key(|suite| suite.suite() != self.suite);
        Arc::new(provider)
    }

    fn with_our_client(&self) -> Peers {
        let (server, client) = (Identity::named(NAME), Identity::named("phone"));
        let tls = rustls::ServerConfig::builder_with_provider(self.provider()).with_safe_default_protocol_versions();
        let (tls, mut ours) = (tls.unwrap(), server.client().alpn([ALPN]).cipher_suites(&[self.suite]));
        let tls = if self.client_certificate {
            ours = ours.client_certificate(client.chain(), client.key());
            let verifier = rustls::server::WebPkiClientVerifier::builder_with_provider(roots(&client), self.provider());
            tls.with_client_cert_verifier(verifier.build().unwrap())
        } else {
            tls.with_no_client_auth()
        };
        let mut tls = tls.with_single_cert(server.chain(), server.key()).unwrap();
        tls.alpn_protocols = vec![ALPN.into()];
        let tls = QuicServerConfig::try_from(tls).unwrap();
        Peers {
            ours: Ours::Client(Client::builder(ours.build().unwrap()).bind(self.address).unwrap()),
            theirs: quinn::Endpoint::server(quinn::ServerConfig::with_crypto(Arc::new(tls)), self.address).unwrap(),
            server_identity: server,
            client_identity: client,
        }
    }

    fn with_our_server(&self) -> Peers {
        let (server, client) = (Identity::named(NAME), Identity::named("phone"));
        // The client trusts only the certificate that SNI selects.
        let mut ours = Identity::named("other.example").server().alpn([ALPN]).cipher_suites(&[self.suite, PLAIN.suite]);
        ours = ours.certificate_for(NAME, server.chain(), server.key());
        let tls = rustls::ClientConfig::builder_with_provider(self.provider()).with_safe_default_protocol_versions();
        let tls = tls.unwrap().with_root_certificates(roots(&server));
        let mut tls = if self.client_certificate {
            ours = ours.require_client_certificates(client.chain());
            tls.with_client_auth_cert(client.chain(), client.key()).unwrap()
        } else {
            tls.with_no_client_auth()
        };
        tls.alpn_protocols = vec![ALPN.into()];
        let tls = QuicClientConfig::try_from(tls).unwrap();
        let mut theirs = quinn::Endpoint::client(self.address).unwrap();
        theirs.set_default_client_config(quinn::ClientConfig::new(Arc::new(tls)));
        let listener = Server::builder(ours.build().unwrap()).workers(2).listen(self.address).unwrap();
        Peers { ours: Ours::Server(listener), theirs, server_identity: server, client_identity: client }
    }

    fn both_roles(&self) -> [Peers; 2] {
        [self.with_our_client(), self.with_our_server()]
    }

    async fn check_transfer(&self) {
        for peers in self.both_roles() {
            let (ours, theirs) = peers.connect().await;
            exchange(&ours, &theirs, 300_000).await;
        }
    }
}

impl Peers {
    async fn connect(&self) -> (Connection, quinn::Connection) {
        let connecting = async {
            match &self.ours {
                Ours::Client(client) => tokio::join!(
                    async { client.connect(self.theirs.local_addr().unwrap(), NAME).await.unwrap() },
                    async { self.theirs.accept().await.unwrap().await.unwrap() },
                ),
                Ours::Server(listener) => tokio::join!(async { listener.accept().await.unwrap() }, async {
                    self.theirs.connect(listener.local_addr(), NAME).unwrap().await.unwrap()
                }),
            }
        };
        patiently(connecting).await
    }

    fn total(&self, metric: Metric) -> u64 {
        match &self.ours {
            Ours::Client(client) => client.endpoint().total(metric),
            Ours::Server(listener) => listener.endpoint().total(metric),
        }
    }
}

/// Has quinn echo `size` bytes on our stream, and then sends as many on a stream of quinn's.
async fn exchange(ours: &Connection, theirs: &quinn::Connection, size: usize) {
    let their_part = async {
        let (mut send, mut recv) = theirs.accept_bi().await.unwrap();
        tokio::io::copy(&mut recv, &mut send).await.unwrap();
        send.finish().unwrap();
        let mut send = theirs.open_uni().await.unwrap();
        send.write_all(&pattern(size)).await.unwrap();
        send.finish().unwrap();
    };
    let our_part = async {
        check_echo(ours, size).await;
        assert!(ours.accept_uni().await.unwrap().recv_to_end(size).await.unwrap() == pattern(size));
    };
    patiently(async { tokio::join!(their_part, our_part) }).await;
}

#[tokio::test]
async fn each_cipher_suite_carries_streams() {
    use CipherSuite::*;
    for suite in [TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256] {
        Terms { suite, ..PLAIN }.check_transfer().await;
    }
}

#[tokio::test]
async fn the_post_quantum_hybrid_carries_streams() {
    Terms { group: aws_lc_rs::kx_group::X25519MLKEM768, ..PLAIN }.check_transfer().await;
}

#[tokio::test]
async fn ipv6_carries_streams() {
    Terms { address: "[::1]:0".parse().unwrap(), ..PLAIN }.check_transfer().await;
}

#[tokio::test]
async fn keys_update_from_either_end() {
    for peers in PLAIN.both_roles() {
        let (ours, theirs) = peers.connect().await;
        let updates = async || ours.stats().await.unwrap().key_updates;
        for ours_starts in [true, false, true, false] {
            let before = updates().await;
            if ours_starts {
                ours.update_keys();
            }
            // Too few packets for either end's own schedule, and slow enough for RFC 9001 6.5.
            until(async || {
                tokio::time::sleep(std::time::Duration::from_millis(200)).await;
                if !ours_starts {
                    theirs.force_key_update();
                }
                exchange(&ours, &theirs, 10).await;
                updates().await > before
            })
            .await;
        }
        exchange(&ours, &theirs, 100_000).await;
    }
}

/// quinn may update again before it has sent anything in the phase that it followed us to, although
/// RFC 9001 6.1 forbids that. Its packets would then be two generations ahead of the last that we saw.
#[tokio::test]
async fn an_update_that_starts_on_a_lone_ack_is_over_before_the_peer_starts_its_own() {
    let peers = PLAIN.with_our_server();
    let (ours, theirs) = peers.connect().await;
    // We send nothing but ACKs, until the early update that every connection has.
    while ours.stats().await.unwrap().key_updates == 0 {
        let mut stream = theirs.open_uni().await.unwrap();
        stream.finish().unwrap();
        patiently(stream.stopped()).await.unwrap();
    }
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    theirs.force_key_update();
    theirs.send_datagram(Bytes::from_static(b"heard")).unwrap();
    assert_eq!(patiently(ours.recv_datagram()).await.unwrap(), "heard");
}

#[tokio::test]
async fn a_client_changes_address_again_and_again() {
    for peers in PLAIN.both_roles() {
        let (ours, theirs) = peers.connect().await;
        exchange(&ours, &theirs, 100).await;
        for _ in 0..8 {
            match &peers.ours {
                Ours::Client(client) => client.rebind(ANY_PORT).unwrap(),
                Ours::Server(_) => peers.theirs.rebind(UdpSocket::bind(ANY_PORT).unwrap()).unwrap(),
            }
            exchange(&ours, &theirs, 20_000).await;
            match &peers.ours {
                Ours::Client(client) => assert_eq!(theirs.remote_address(), client.local_addr()),
                Ours::Server(_) => {
                    let route = patiently(ours.path_changed()).await.unwrap();
                    assert_eq!(route.remote, peers.theirs.local_addr().unwrap());
                }
            }
        }
    }
}

#[tokio::test]
async fn datagrams_pass_both_ways() {
    for peers in PLAIN.both_roles() {
        let (ours, theirs) = peers.connect().await;
        for size in [0, 1, 1100] {
            let datagram = Bytes::from(pattern(size));
            ours.send_datagram(datagram.clone()).unwrap();
            theirs.send_datagram(patiently(theirs.read_datagram()).await.unwrap()).unwrap();
            assert_eq!(patiently(ours.recv_datagram()).await.unwrap(), datagram);
        }
    }
}

#[tokio::test]
async fn a_second_connection_resumes_the_first() {
    for peers in PLAIN.both_roles() {
        for resumed in [false, true] {
            let (ours, theirs) = peers.connect().await;
            exchange(&ours, &theirs, 100).await;
            assert_eq!(ours.peer().resumed, resumed);
        }
        assert_eq!(peers.total(Metric::HandshakesResumed), 1);
    }
}

#[tokio::test]
async fn each_end_sees_the_others_certificate_and_the_name_and_protocol() {
    for peers in (Terms { client_certificate: true, ..PLAIN }).both_roles() {
        let (ours, theirs) = peers.connect().await;
        let our_view = ours.peer().certificates.as_deref().unwrap().to_vec();
        let their_view = *theirs.peer_identity().unwrap().downcast().unwrap();
        let their_terms = theirs.handshake_data().unwrap().downcast::<HandshakeData>().unwrap();
        let (views, name) = match peers.ours {
            Ours::Client(_) => ((our_view, their_view), their_terms.server_name.as_deref()),
            Ours::Server(_) => ((their_view, our_view), ours.peer().server_name.as_deref()),
        };
        assert_eq!(views, (peers.server_identity.chain(), peers.client_identity.chain()));
        assert_eq!((name, ours.peer().alpn.as_deref()), (Some(NAME), Some(ALPN)));
    }
}

#[tokio::test]
async fn a_close_carries_its_code_and_reason_from_either_end() {
    for peers in PLAIN.both_roles() {
        let (ours, theirs) = peers.connect().await;
        exchange(&ours, &theirs, 100).await;
        theirs.close(5u32.into(), b"theirs");
        assert_eq!(patiently(ours.closed()).await, ConnectionError::PeerClosed { code: 5, reason: "theirs".into() });

        let (ours, theirs) = peers.connect().await;
        exchange(&ours, &theirs, 100).await;
        assert_eq!(patiently(ours.close(6, "ours")).await, Ok(()));
        let close = quinn::ApplicationClose { error_code: 6u32.into(), reason: "ours".into() };
        assert_eq!(patiently(theirs.closed()).await, quinn::ConnectionError::ApplicationClosed(close));
    }
}

/// quinn's stream has been stopped with 5, and has then taken more bytes, before quinn has heard of that.
async fn write_across_a_stop(peers: &Peers) -> (Connection, quinn::Connection, quinn::SendStream) {
    let (ours, theirs) = peers.connect().await;
    let mut send = theirs.open_uni().await.unwrap();
    send.write_all(b"head").await.unwrap();
    patiently(ours.accept_uni()).await.unwrap().stop(5);
    // quinn runs on this thread.
    pollster::block_on(ours.stats()).unwrap();
    pollster::block_on(send.write_all(b"discarded")).unwrap();
    (ours, theirs, send)
}

#[tokio::test]
async fn quinn_is_told_of_a_stop_that_crosses_its_fin() {
    let peers = PLAIN.with_our_server();
    let (_ours, _theirs, mut send) = write_across_a_stop(&peers).await;
    send.finish().unwrap();
    assert_eq!(patiently(send.stopped()).await, Ok(Some(5u32.into())));
}

/// quinn forgets a finished stream, and its stop, once all of it is acknowledged. So it must have had the stop by then.
#[tokio::test]
async fn quinn_is_told_of_a_stop_however_late_it_finishes_or_reads_what_it_asked_in_time() {
    for finishes_first in [true, false] {
        let peers = PLAIN.with_our_server();
        let (ours, theirs, mut send) = write_across_a_stop(&peers).await;
        _ = finishes_first.then(|| send.finish().unwrap());
        let asked = tokio::spawn(send.stopped());
        until(async || theirs.stats().frame_rx.stop_sending > 0).await;
        exchange(&ours, &theirs, 10).await;
        exchange(&ours, &theirs, 10).await;
        if !finishes_first {
            _ = send.finish();
            exchange(&ours, &theirs, 10).await;
            assert_eq!(patiently(send.stopped()).await, Ok(Some(5u32.into())));
        }
        assert_eq!(patiently(asked).await.unwrap(), Ok(Some(5u32.into())));
    }
}

/// Finishes a stream whose stop is on its way, and asks at once. The asking task next runs when quinn has freed the stream.
async fn stopped_as_a_slow_task_hears_it(theirs: &quinn::Connection, mut send: quinn::SendStream) -> Option<u64> {
    send.finish().unwrap();
    let mut asked = std::pin::pin!(send.stopped());
    assert!(asked.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
    until(async || send.priority().is_err()).await;
    assert!(theirs.stats().frame_rx.stop_sending > 0);
    patiently(asked).await.unwrap().map(u64::from)
}

/// testbed/interop/RESULTS.md says so. When quinn keeps the stop, this fails, and that note can go.
#[tokio::test]
async fn quinn_forgets_a_stop_for_a_slow_task_whether_we_or_quinn_sent_it() {
    let peers = PLAIN.with_our_server();
    let (_ours, theirs, send) = write_across_a_stop(&peers).await;
    let prompt = tokio::spawn(send.stopped());
    assert_eq!(stopped_as_a_slow_task_hears_it(&theirs, send).await, None);
    assert_eq!(patiently(prompt).await.unwrap(), Ok(Some(5u32.into())), "quinn had our stop in time");

    let Peers { theirs: server, server_identity, .. } = PLAIN.with_our_client();
    let tls = rustls::ClientConfig::builder_with_provider(PLAIN.provider()).with_safe_default_protocol_versions();
    let mut tls = tls.unwrap().with_root_certificates(roots(&server_identity)).with_no_client_auth();
    tls.alpn_protocols = vec![ALPN.into()];
    let config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
    let dial = peers.theirs.connect_with(config, server.local_addr().unwrap(), NAME).unwrap();
    let accept = async { server.accept().await.unwrap().await };
    let (sender, receiver) = patiently(async { tokio::try_join!(dial, accept) }).await.unwrap();
    let mut send = sender.open_uni().await.unwrap();
    send.write_all(b"head").await.unwrap();
    patiently(receiver.accept_uni()).await.unwrap().stop(5u32.into()).unwrap();
    pollster::block_on(send.write_all(b"discarded")).unwrap();
    assert_eq!(stopped_as_a_slow_task_hears_it(&sender, send).await, None);
}

#[tokio::test]
async fn quinn_is_not_stopped_by_a_discard_and_has_all_confirmed() {
    for peers in PLAIN.both_roles() {
        let (ours, theirs) = peers.connect().await;
        let mut send = theirs.open_uni().await.unwrap();
        send.write_all(b"head").await.unwrap();
        patiently(ours.accept_uni()).await.unwrap().discard();
        patiently(send.write_all(&pattern(1_000_000))).await.unwrap();
        send.finish().unwrap();
        assert_eq!(patiently(send.stopped()).await, Ok(None));
        until(async || ours.stats().await.unwrap().open_streams == 0).await;
        assert_eq!(theirs.stats().frame_rx.stop_sending, 0);
    }
}

#[tokio::test]
async fn a_close_delivers_a_megabyte_while_quinn_uploads() {
    const LEN: usize = 1_000_000;
    let peers = PLAIN.with_our_server();
    let (ours, theirs) = peers.connect().await;
    let mut upload = theirs.open_uni().await.unwrap();
    tokio::spawn(async move { while upload.write_all(&[0; 16_000]).await.is_ok() {} });
    let mut uploaded = patiently(ours.accept_uni()).await.unwrap();
    patiently(uploaded.read(&mut [0; 100])).await.unwrap();
    tokio::spawn(async move { while let Ok(Some(_)) = uploaded.recv().await {} });
    let mut farewell = ours.open_uni().await.unwrap();
    farewell.post(pattern(LEN).into()).and(farewell.finish()).unwrap();
    let reads = async { theirs.accept_uni().await.unwrap().read_to_end(LEN).await };
    let (outcome, read) = patiently(async { tokio::join!(ours.close(0, ""), reads) }).await;
    assert_eq!((outcome, read.map(|bytes| bytes.len())), (Ok(()), Ok(LEN)));
}
