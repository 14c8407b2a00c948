//! A tunnel's handshake affects only itself, at both ends.

use super::clients::{assert_carries, connect, gateway, phone};
use super::*;
use moorline::tls::crypto_provider;
use moorline::{Client, ClientTls};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::{DigitallySignedStruct, Error, SignatureScheme, sign};
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Instant;

/// A hook that waits, as for a database, until the test has seen what it needs to.
#[derive(Debug, Default)]
struct Hook {
    is_slow: AtomicBool,
    calls: AtomicUsize,
    waiting: AtomicUsize,
    gave_up: AtomicBool,
}

impl Hook {
    fn wait(&self) {
        let began = Instant::now();
        self.calls.fetch_add(1, SeqCst);
        self.waiting.fetch_add(1, SeqCst);
        while self.is_slow.load(SeqCst) && !self.gave_up.fetch_or(began.elapsed().as_secs() >= 20, SeqCst) {
            std::thread::sleep(Duration::from_millis(5));
        }
        self.waiting.fetch_sub(1, SeqCst);
    }

    async fn assert_allows(&self, work: impl Future<Output = ()>) {
        while self.waiting.load(SeqCst) == 0 && !self.gave_up.load(SeqCst) {
            tokio::task::yield_now().await;
        }
        work.await;
        self.is_slow.store(false, SeqCst);
        assert!(!self.gave_up.load(SeqCst), "the work waited for the hook");
    }
}

impl ResolvesServerCert for Hook {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<sign::CertifiedKey>> {
        if hello.server_name() != Some("localhost") {
            self.wait();
        }
        Some(certified(vec![IDENTITY.cert.der().clone()]).into())
    }
}

type Verdict = Result<HandshakeSignatureValid, Error>;

impl ServerCertVerifier for Hook {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if name.to_str() != "localhost" {
            self.wait();
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer<'_>, _: &DigitallySignedStruct) -> Verdict {
        unreachable!("tunnels need TLS 1.3")
    }

    fn verify_tls13_signature(&self, _: &[u8], _: &CertificateDer<'_>, _: &DigitallySignedStruct) -> Verdict {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        crypto_provider().signature_verification_algorithms.supported_schemes()
    }
}

fn certified(chain: Vec<CertificateDer<'static>>) -> sign::CertifiedKey {
    let key = IDENTITY.signing_key.serialize_der().try_into().unwrap();
    sign::CertifiedKey::from_der(chain, key, &crypto_provider()).unwrap()
}

fn resolving(resolver: Arc<dyn ResolvesServerCert>) -> ServerTls {
    let key = IDENTITY.signing_key.serialize_der().try_into().unwrap();
    ServerTls::builder(vec![IDENTITY.cert.der().clone()], key).resolver(resolver).build().unwrap()
}

fn phone_with(tls: ClientTls, ferry: &Running) -> Client {
    Client::builder(tls).tcp_port(Some(ferry.address.port())).udp(false).bind(ANY_PORT).unwrap()
}

fn own_config() -> rustls::ClientConfig {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(IDENTITY.cert.der().clone()).unwrap();
    let builder = rustls::ClientConfig::builder_with_provider(crypto_provider().into());
    builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth()
}

#[test]
fn a_strangers_dials_that_wait_in_the_resolver_hold_up_no_tunnel_and_no_other_address() {
    block_on(async {
        let (gateway, hook) = (gateway(), Arc::new(Hook { is_slow: true.into(), ..Hook::default() }));
        let running = Running::start(Config::new(gateway.local_addr()), ANY_PORT).await;
        running.ferry.set_tls(&resolving(hook.clone())).unwrap();
        let phone = phone(&running);
        let (ours, theirs) = connect(&phone, &gateway).await;
        let (session, mut hello) =
            (rustls::ClientConnection::new(own_config().into(), "a".try_into().unwrap()), vec![]);
        session.unwrap().write_tls(&mut hello).unwrap();
        let mut strangers = [(); 100].map(|()| std::net::TcpStream::connect(running.address).unwrap());
        strangers.iter_mut().for_each(|stranger| stranger.write_all(&hello).unwrap());
        hook.assert_allows(async {
            assert_carries(&ours, &theirs, 100_000).await;
            connect(&phone, &gateway).await;
        })
        .await;
    });
}

#[test]
fn nor_do_second_hellos_after_a_hello_retry_request() {
    block_on(async {
        let (gateway, hook) = (gateway(), Arc::<Hook>::default());
        let running = Running::start(Config::new(gateway.local_addr()), ANY_PORT).await;
        running.ferry.set_tls(&resolving(hook.clone())).unwrap();
        let phone = phone(&running);
        let (ours, theirs) = connect(&phone, &gateway).await;
        // The first key share is one that a ferry does not take.
        let mut provider = aws_lc_rs::default_provider();
        provider.kx_groups = vec![aws_lc_rs::kx_group::SECP384R1, aws_lc_rs::kx_group::X25519];
        let config = rustls::ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
        let config =
            Arc::new(config.unwrap().with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth());
        let mut strangers = [(); 4].map(|()| {
            let mut session = rustls::ClientConnection::new(config.clone(), "a".try_into().unwrap()).unwrap();
            let mut stream = std::net::TcpStream::connect(running.address).unwrap();
            session.write_tls(&mut stream).unwrap();
            while !session.wants_write() {
                assert!(session.read_tls(&mut stream).unwrap() > 0);
                session.process_new_packets().unwrap();
            }
            (session, stream)
        });
        hook.is_slow.store(true, SeqCst);
        strangers.iter_mut().for_each(|(session, stream)| _ = session.write_tls(stream).unwrap());
        hook.assert_allows(assert_carries(&ours, &theirs, 100_000)).await;
    });
}

#[test]
fn a_dial_that_waits_in_the_verifier_holds_up_no_other_tunnel_of_its_phone() {
    block_on(async {
        let (gateway, hook) = (gateway(), Arc::new(Hook { is_slow: true.into(), ..Hook::default() }));
        let running = Running::start(Config::new(gateway.local_addr()), ANY_PORT).await;
        let phone = phone_with(ClientTls::with_verifier(hook.clone()).build().unwrap(), &running);
        let (ours, theirs) = connect(&phone, &gateway).await;
        let dial = phone.connect(gateway.local_addr(), "slow.test");
        _ = tokio::join!(dial, hook.assert_allows(assert_carries(&ours, &theirs, 100_000)));
    });
}

#[test]
fn a_ferrys_tangled_chain_is_refused_before_any_verifier_is_asked() {
    assert_refuses_a_tangle(ClientTls::with_verifier(Arc::<Hook>::default()).build().unwrap());
}

#[test]
fn a_rustls_configuration_whose_verifier_cannot_be_screened_is_refused_beside_a_tcp_port() {
    let mut config = own_config();
    config.alpn_protocols = vec![b"moorline/1".into()];
    let builder = moorline::Client::builder(ClientTls::from_rustls(config).unwrap()).tcp_port(Some(443));
    let error = builder.bind(ANY_PORT).unwrap_err().to_string();
    assert!(error.contains("use ClientTls::with_verifier"), "{error}");
}

fn assert_refuses_a_tangle(tls: ClientTls) {
    block_on(async {
        let gateway = gateway();
        let running = Running::start(Config::new(gateway.local_addr()), ANY_PORT).await;
        // rcgen gives them all one name.
        let issuers = [(); 6].map(|()| identity().cert.der().clone());
        let tangle = certified([IDENTITY.cert.der().clone()].into_iter().chain(issuers).collect());
        running.ferry.set_tls(&resolving(Arc::new(sign::SingleCertAndKey::from(tangle)))).unwrap();
        let phone = phone_with(tls, &running);
        let error = format!("{:?}", phone.connect(gateway.local_addr(), "localhost").await);
        assert!(error.contains("ordered in too many ways"), "the chain was searched: {error}");
    });
}

#[test]
fn an_address_past_its_limit_is_refused_although_no_tunnels_task_has_run() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let (mut config, listener) =
            (Config::new(([127, 0, 0, 1], 9).into()), TcpListener::bind(ANY_PORT).await.unwrap());
        config.tunnels_per_address_max = 2;
        let ferry = Ferry::new(config, &server_tls(&IDENTITY)).unwrap();
        let _dials = [(); 11].map(|()| std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        listener.accept().await.unwrap();
        let mut serving = std::pin::pin!(ferry.serve(listener));
        futures_util::FutureExt::now_or_never(&mut serving);
        assert!(ferry.prometheus().contains("refused_for_address_total 8\n"), "{}", ferry.prometheus());
    });
}

/// Strangers from the phones' address, who have sent their ClientHello and take all its turns in the resolver.
async fn queue_strangers(running: &Running, hook: &Hook) -> Vec<std::net::TcpStream> {
    let (session, mut hello) = (rustls::ClientConnection::new(own_config().into(), "a".try_into().unwrap()), vec![]);
    session.unwrap().write_tls(&mut hello).unwrap();
    let mut strangers = Vec::from_iter((0..20).map(|_| std::net::TcpStream::connect(running.address).unwrap()));
    strangers.iter_mut().for_each(|stranger| stranger.write_all(&hello).unwrap());
    while hook.waiting.load(SeqCst) < 4 {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    strangers
}

#[test]
fn a_handshake_that_has_been_signed_ends_ahead_of_those_that_wait_for_that() {
    block_on(async {
        let (gateway, hook) = (gateway(), Arc::new(Hook { is_slow: true.into(), ..Hook::default() }));
        let running = Running::start(Config::new(gateway.local_addr()), ANY_PORT).await;
        running.ferry.set_tls(&resolving(hook.clone())).unwrap();
        let mut session = rustls::ClientConnection::new(own_config().into(), "localhost".try_into().unwrap()).unwrap();
        let mut stream = std::net::TcpStream::connect(running.address).unwrap();
        session.write_tls(&mut stream).unwrap();
        stream.peek(&mut [0]).unwrap();
        let _strangers = queue_strangers(&running, &hook).await;
        let opened = tokio_tungstenite::tungstenite::client(
            format!("wss://localhost{}", moorline_ferry::PATH),
            rustls::Stream::new(&mut session, &mut stream),
        );
        hook.is_slow.store(false, SeqCst);
        assert!(opened.is_ok(), "it waited behind them");
    });
}

#[test]
fn nothing_is_signed_for_a_phone_that_has_hung_up_while_it_waited() {
    block_on(async {
        let (gateway, hook) = (gateway(), Arc::new(Hook { is_slow: true.into(), ..Hook::default() }));
        let running = Running::start(Config::new(gateway.local_addr()), ANY_PORT).await;
        running.ferry.set_tls(&resolving(hook.clone())).unwrap();
        drop(queue_strangers(&running, &hook).await);
        // The ferry learns of those closes before it has answered a later tunnel.
        let phone = phone(&running);
        let _first = connect(&phone, &gateway).await;
        hook.is_slow.store(false, SeqCst);
        running.await_metric("handshakes_failed_total", 20).await;
        assert_eq!(hook.calls.load(SeqCst), 4);
    });
}
