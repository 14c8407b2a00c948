//! A move's target asks its own verifier.

use crate::moves::{assert_served, run, send_to};
use crate::places::scene_with;
use moorline_core::tls::crypto_provider;
use moorline_core::{Metric, Micros};
use moorline_sim::cluster::Site;
use moorline_sim::world::{MS, SECOND};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::server::WebPkiClientVerifier;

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
fn moves(is_trusted: bool, verifier_takes: Micros, ballast: usize, is_pool_busy: bool) -> bool {
    let [root, other] = ["root", "other"].map(|name| certify(name, None));
    let issuer = certify("issuer", Some(&root));
    let leaf = certify("phone", Some(&issuer));
    let (mut scene, [source, target, _], _) = scene_with(0, |_, _| {});
    let mut pools = Vec::new();
    for (host, trusted, delay) in
        [(source, &root, MS), (target, if is_trusted { &root } else { &other }, verifier_takes)]
    {
        let (mut roots, pool) = (rustls::RootCertStore::empty(), scene.site.world.threads().serial_tls_pool(delay));
        pools.push(pool.clone());
        roots.add(trusted.der().clone()).unwrap();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), crypto_provider().into());
        let tls = Site::credentials().server().client_verifier(verifier.build().unwrap()).build().unwrap();
        scene.restart(host, |setup| (setup.server.as_mut().unwrap().0, setup.tls_pool) = (tls, Some(pool)));
    }
    run(&mut scene, 3 * SECOND);
    let (chain, key) = (vec![leaf.der().clone(), issuer.der().clone()], leaf.key().serialize_der().try_into().unwrap());
    let phone = scene.dial_with(Site::credentials().client().client_certificate(chain, key).build().unwrap());
    scene.record().plan.ballast = ballast;
    run(&mut scene, SECOND);
    send_to(&mut scene, source, target);
    is_pool_busy.then(|| pools[1].run(Box::new(|| {})));
    run(&mut scene, 1100 * MS);
    let holder = scene.holder(phone).expect("it is served");
    assert_served(&mut scene, phone, holder);
    assert_eq!(scene.count(Metric::ClusterMovesSent), 1);
    holder == target
}

#[test]
fn a_client_certificate_must_pass_the_targets_own_verifier_however_long_its_record() {
    for ballast in [0, 150_000] {
        assert_eq!([true, false].map(|is_trusted| moves(is_trusted, 400 * MS, ballast, false)), [true, false]);
    }
}

#[test]
fn a_phone_goes_on_at_its_source_if_that_verifier_hangs() {
    assert!(!moves(true, 100 * SECOND, 0, false));
}

/// Open: journal/bugs/pairs-2-verifier-waits-for-a-thread.md.
#[test]
#[should_panic(expected = "its wait was counted")]
fn a_verifier_has_its_second_although_it_waits_for_a_thread() {
    assert!(moves(true, 600 * MS, 0, false));
    assert!(moves(true, 600 * MS, 0, true), "its wait was counted");
}
