//! A move's target asks its own verifier.

use super::moves::{assert_served, run, send_to};
use super::places::scene_with;
use moorline_core::tls::{ServerTls, crypto_provider};
use moorline_core::{Metric, Micros, TlsPool};
use moorline_sim::cluster::Site;
use moorline_sim::cluster::moves::Scene;
use moorline_sim::world::{HostId, MS, SECOND, Threads};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientCertVerifierBuilder, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme};
use std::sync::{Arc, Barrier, Mutex};

type Issuer = CertifiedIssuer<'static, KeyPair>;

fn certify(name: &str, issuer: Option<&Issuer>) -> Issuer {
    let (mut parameters, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.is_ca = if name == "phone" { IsCa::NoCa } else { IsCa::Ca(BasicConstraints::Unconstrained) };
    match issuer {
        Some(issuer) => CertifiedIssuer::signed_by(parameters, key, issuer).unwrap(),
        None => CertifiedIssuer::self_signed(parameters, key).unwrap(),
    }
}

/// Whether one try moves a phone whose certificate needs its issuer's. Either way it must be served on.
fn moves(is_trusted: bool, verifier_takes: Micros, ballast: usize) -> bool {
    let [root, other] = ["root", "other"].map(|name| certify(name, None));
    let servers = [&root, if is_trusted { &root } else { &other }].map(|it| own(trusting(it).build().unwrap()));
    let mut it = Move::begin(servers, Some(&root), ballast, |threads| threads.serial_tls_pool(verifier_takes));
    it.has_arrived_after(1100 * MS)
}

fn trusting(root: &Issuer) -> ClientCertVerifierBuilder {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(root.der().clone()).unwrap();
    WebPkiClientVerifier::builder_with_provider(roots.into(), crypto_provider().into())
}

fn own(verifier: Arc<dyn ClientCertVerifier>) -> ServerTls {
    Site::credentials().server().client_verifier(verifier).build().unwrap()
}

fn from_rustls(verifier: Arc<dyn ClientCertVerifier>) -> ServerTls {
    let (chain, key) = (Site::credentials().chain.clone(), Site::credentials().key.clone_key());
    let builder = ServerConfig::builder_with_provider(crypto_provider().into()).with_protocol_versions(&[&TLS13]);
    let mut config = builder.unwrap().with_client_cert_verifier(verifier).with_single_cert(chain, key).unwrap();
    config.alpn_protocols = vec!["moorline/1".into()];
    ServerTls::from_rustls(config).unwrap()
}

struct Move {
    scene: Scene,
    phone: HostId,
    target: HostId,
}

impl Move {
    /// The record has just left. With no `root` the phone has no certificate.
    fn begin(
        [at_source, at_target]: [ServerTls; 2],
        root: Option<&Issuer>,
        ballast: usize,
        pool_at_target: impl FnOnce(&Threads) -> Arc<dyn TlsPool>,
    ) -> Self {
        let (mut scene, [source, target, _], _) = scene_with(0, |_, _| {});
        let threads = scene.site.world.threads();
        for (host, tls, pool) in
            [(source, at_source, threads.serial_tls_pool(MS)), (target, at_target, pool_at_target(threads))]
        {
            scene.restart(host, |setup| (setup.server.as_mut().unwrap().0, setup.tls_pool) = (tls, Some(pool)));
        }
        run(&mut scene, 3 * SECOND);
        let mut client = Site::credentials().client();
        if let Some(issuer) = root.map(|root| certify("issuer", Some(root))) {
            let leaf = certify("phone", Some(&issuer));
            let chain = vec![leaf.der().clone(), issuer.der().clone()];
            client = client.client_certificate(chain, leaf.key().serialize_der().try_into().unwrap());
        }
        let phone = scene.dial_with(client.build().unwrap());
        scene.record().plan.ballast = ballast;
        run(&mut scene, SECOND);
        send_to(&mut scene, source, target);
        Self { scene, phone, target }
    }

    fn has_arrived_after(&mut self, span: Micros) -> bool {
        run(&mut self.scene, span);
        let holder = self.scene.holder(self.phone).expect("it is served");
        assert_served(&mut self.scene, self.phone, holder);
        assert_eq!(self.scene.count(Metric::ClusterMovesSent), 1);
        holder == self.target
    }
}

#[test]
fn a_client_certificate_must_pass_the_targets_own_verifier_however_long_its_record() {
    for ballast in [0, 150_000] {
        assert_eq!([true, false].map(|is_trusted| moves(is_trusted, 400 * MS, ballast)), [true, false]);
    }
}

#[test]
fn a_phone_goes_on_at_its_source_if_that_verifier_hangs() {
    assert!(!moves(true, 100 * SECOND, 0));
}

#[test]
fn a_verifier_within_a_rustls_configuration_judges_a_client_that_moves() {
    let [root, other] = ["root", "other"].map(|name| certify(name, None));
    let optional = |root| trusting(root).allow_unauthenticated().build().unwrap();
    let mandatory = |root| trusting(root).build().unwrap();
    let moves = |verifier, phones_root| {
        let servers = [optional(&root), verifier].map(from_rustls);
        Move::begin(servers, phones_root, 0, |threads| threads.serial_tls_pool(MS)).has_arrived_after(100 * MS)
    };
    let none = WebPkiClientVerifier::no_client_auth;
    let verdicts = [mandatory(&root), optional(&root), mandatory(&other), optional(&other), none()]
        .map(|verifier| [Some(&root), None].map(|phones_root| moves(verifier.clone(), phones_root)));
    assert_eq!(verdicts, [[true, false], [true, true], [false, false], [false, true], [true, true]]);
}

/// Its jobs wait until the test gives them a thread.
#[derive(Default)]
struct BusyPool(Mutex<Vec<Box<dyn FnOnce() + Send>>>);

impl TlsPool for BusyPool {
    fn run(&self, job: Box<dyn FnOnce() + Send>) -> bool {
        self.0.lock().unwrap().push(job);
        true
    }
}

#[test]
fn a_busy_pool_holds_up_no_client_that_a_rustls_configuration_has_no_certificate_to_judge_of() {
    let root = certify("root", None);
    let optional = || trusting(&root).allow_unauthenticated().build().unwrap();
    let none = WebPkiClientVerifier::no_client_auth;
    for (verifier, phones_root) in [(none(), None), (none(), Some(&root)), (optional(), None)] {
        let servers = [optional(), verifier].map(from_rustls);
        assert!(Move::begin(servers, phones_root, 0, |_| Arc::new(BusyPool::default())).has_arrived_after(1100 * MS));
    }
}

/// Meets the test as it begins, and again before it passes the client.
#[derive(Debug)]
struct Slow(Barrier);

impl ClientCertVerifier for Slow {
    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        (0..2).for_each(|_| _ = self.0.wait());
        Ok(ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        unreachable!("nobody dials the target")
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        unreachable!("nobody dials the target")
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        Vec::new()
    }
}

fn moves_after(wait_for_a_thread: Micros, verifier_takes: Micros) -> bool {
    let (root, pool, slow) = (certify("root", None), Arc::new(BusyPool::default()), Arc::new(Slow(Barrier::new(2))));
    let servers = [trusting(&root).build().unwrap(), slow.clone()].map(own);
    let mut it = Move::begin(servers, Some(&root), 0, |_| pool.clone());
    run(&mut it.scene, wait_for_a_thread);
    let thread = std::thread::spawn(pool.0.lock().unwrap().pop().unwrap());
    slow.0.wait();
    run(&mut it.scene, verifier_takes);
    slow.0.wait();
    thread.join().unwrap();
    it.has_arrived_after(100 * MS)
}

#[test]
fn a_verifier_has_its_second_although_it_waits_for_a_thread() {
    assert!(moves_after(10 * MS, 600 * MS));
    assert!(moves_after(600 * MS, 600 * MS), "its wait was counted");
    assert!(moves_after(990 * MS, 990 * MS));
    assert!(!moves_after(10 * MS, 2050 * MS), "its phone waits without limit");
}
