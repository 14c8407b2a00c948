use crate::harness::*;
use moorline_core::TlsPool;
use moorline_core::tls::{ClientTls, crypto_provider};
use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{DigitallySignedStruct, DistinguishedName, SignatureScheme};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

const CALLS_PER_S: u64 = 64;

/// A resolver or a verifier that admits everyone, and counts its calls.
#[derive(Debug)]
struct Hook {
    key: Arc<CertifiedKey>,
    calls: AtomicU64,
}

impl ResolvesServerCert for Hook {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.calls.fetch_add(1, Relaxed);
        Some(self.key.clone())
    }
}

impl ClientCertVerifier for Hook {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.calls.fetch_add(1, Relaxed);
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        unreachable!("QUIC has only TLS 1.3")
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}

#[derive(Default)]
struct Pool(Mutex<VecDeque<Box<dyn FnOnce() + Send>>>);

impl TlsPool for Pool {
    fn run(&self, job: Box<dyn FnOnce() + Send>) -> bool {
        self.0.lock().unwrap().push_back(job);
        true
    }
}

/// A server whose pool runs jobs in order. A job takes no time, but for its call of the hook.
struct Scene {
    world: World,
    pool: Arc<Pool>,
    hook: Arc<Hook>,
    free_at: Instant,
}

impl Scene {
    fn new(verifies: bool) -> Self {
        let (mut world, pool) = (World::new(), Arc::new(Pool::default()));
        let Credentials { chain, key } = &world.credentials;
        let key = rustls::crypto::aws_lc_rs::sign::any_supported_type(key).unwrap();
        let hook = Arc::new(Hook { key: Arc::new(CertifiedKey::new(chain.clone(), key)), calls: 0.into() });
        let tls = world.credentials.server();
        let tls = if verifies { tls.client_verifier(hook.clone()) } else { tls.resolver(hook.clone()) };
        world.add_server(|setup| {
            setup.server.as_mut().unwrap().0 = tls.build().unwrap();
            setup.tls_pool = Some(pool.clone());
        });
        world.add_client(|_| {});
        world.recording = false;
        Self { world, pool, hook, free_at: Instant(0) }
    }

    /// Its ClientHello takes two datagrams.
    fn dial(&mut self) -> App {
        let credentials = &self.world.credentials;
        let tls = credentials.client().client_certificate(credentials.chain.clone(), credentials.key.clone_key());
        self.world.dial_with(CLIENT, self.world[SERVER].address, tls.post_quantum(true).build().unwrap())
    }

    fn serve_for(&mut self, span: Micros) {
        let end = self.world.now + span;
        while self.world.now < end {
            self.world.run_for(MS);
            while self.free_at <= self.world.now {
                let Some(job) = self.pool.0.lock().unwrap().pop_front() else { break };
                let calls = self.hook.calls.load(Relaxed);
                job();
                let busy = (self.hook.calls.load(Relaxed) - calls) * SECOND / CALLS_PER_S;
                self.free_at = self.free_at.max(Instant(self.world.now.0 - MS)) + busy;
            }
        }
    }

    fn completed(&self) -> u64 {
        self.world[SERVER].count(Metric::HandshakesCompleted)
    }
}

fn assert_served_or_refused_before_established(clients: &[App]) {
    for client in clients {
        let established = client.log().established;
        let confirmed = client.log().confirmed;
        let was_refused = !established && client.peer_failure() == Some(Code::CONNECTION_REFUSED);
        assert!(confirmed || was_refused, "established {established}, {:?}", client.error());
    }
}

#[test]
fn an_overloaded_hook_completes_what_it_can_and_the_rest_are_refused() {
    for (verifies, dials_per_s, seconds) in [(false, 100, 30), (true, 100, 30), (false, 500, 8), (true, 500, 8)] {
        let (mut scene, mut clients, mut halfway) = (Scene::new(verifies), Vec::new(), 0);
        for dial in 0..dials_per_s * seconds {
            clients.push(scene.dial());
            scene.serve_for(SECOND / dials_per_s);
            if dial == dials_per_s * seconds / 2 {
                halfway = scene.completed();
            }
        }
        let per_s = (scene.completed() - halfway) / (seconds / 2);
        assert!(per_s >= CALLS_PER_S * 9 / 10, "{per_s} a second of {dials_per_s}, verifier {verifies}");
        scene.serve_for(6 * SECOND);
        assert_served_or_refused_before_established(&clients);
    }
}

#[test]
fn a_burst_is_served_whole_if_the_hook_can_and_else_is_cut_short() {
    for (dials, served) in [(100, 100..=100), (1000, 128..=400)] {
        let mut scene = Scene::new(false);
        let clients: Vec<_> = (0..dials).map(|_| scene.dial()).collect();
        scene.serve_for(6 * SECOND);
        assert!(served.contains(&scene.completed()), "{} of {dials}", scene.completed());
        assert_served_or_refused_before_established(&clients);
    }
}

#[test]
fn the_hook_is_not_called_for_a_client_that_has_left() {
    let mut scene = Scene::new(false);
    let client = scene.world.dial();
    scene.world.run_for(2 * RTT);
    client.connection.abort(0, "").unwrap();
    scene.world.run_for(RTT);
    scene.serve_for(RTT);
    assert_eq!(scene.hook.calls.load(Relaxed), 0);
}

#[test]
fn a_client_that_changes_network_while_its_hook_is_slow_says_hello_once() {
    for rebind_after in [500 * MS, 1200 * MS, 1490 * MS] {
        let mut world = World::new();
        let pool = world.threads().tls_pool(1500 * MS);
        world.add_server(|_| {});
        world.add_client(|setup| setup.tls_pool = Some(pool));
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(world.credentials.chain.clone());
        let builder = rustls::ClientConfig::builder_with_provider(crypto_provider().into());
        let builder = builder.with_protocol_versions(&[&rustls::version::TLS13]).unwrap();
        let mut config = builder.with_root_certificates(roots).with_no_client_auth();
        config.alpn_protocols = vec![b"moorline/1".into()];
        world.lose(|_| true);
        let client = world.dial_with(CLIENT, world[SERVER].address, ClientTls::from_rustls_resuming(config).unwrap());
        world.run_for(rebind_after);
        let sent_ahead = world.wire.len();
        world.heal();
        world.rebind_client();
        world.run_for(8 * SECOND);
        assert_eq!((client.error(), sent_ahead), (None, 0));
        assert!(client.log().confirmed);
    }
}
