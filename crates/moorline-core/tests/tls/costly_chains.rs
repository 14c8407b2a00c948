//! A peer's chain cannot keep a verifier busy, nor its hello take memory twice.

use crate::authority::Subject;
use crate::pair::{End, Identity, NAME, connect};
use moorline_core::tls::{ClientTls, Session, crypto_provider};
use moorline_core::wire::Level;
use rustls::pki_types::CertificateDer;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use std::sync::Arc;

const REFUSAL: &str = "ordered in too many ways";

/// Six issuers that share a name can be put in 1,956 orders.
fn tangle(leaf: &Subject) -> Vec<CertificateDer<'static>> {
    let issuers = [(); 6].map(|()| Subject::authority("issuer"));
    [leaf.signed_by(&issuers[0])].into_iter().chain(issuers.iter().map(Subject::self_signed)).collect()
}

#[test]
fn a_server_refuses_a_tangled_chain_without_a_search() {
    let (identity, stranger) = (Identity::new(NAME), Subject::leaf("stranger"));
    let server = identity.server().require_client_certificates(identity.chain()).build().unwrap();
    let client = identity.client().client_certificate(tangle(&stranger), stranger.key()).build().unwrap();
    let error = connect(&client, &server).err().unwrap();
    assert!(error.reason.contains(REFUSAL), "{error}");
}

#[test]
fn a_client_refuses_a_tangled_chain_without_a_search_whatever_its_verifier() {
    let (identity, stranger) = (Identity::new(NAME), Subject::leaf(NAME));
    let key = CertifiedKey::from_der(tangle(&stranger), stranger.key(), &crypto_provider()).unwrap();
    let server = identity.server().resolver(Arc::new(SingleCertAndKey::from(key))).build().unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(identity.chain());
    let mut config = rustls::ClientConfig::builder_with_provider(crypto_provider().into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"moorline/1".into()];
    for client in [identity.client().build().unwrap(), ClientTls::from_rustls(config).unwrap()] {
        let error = connect(&client, &server).err().unwrap();
        assert!(error.reason.contains(REFUSAL), "{error}");
    }
}

#[test]
fn an_untidy_chain_still_passes() {
    let ([root, upper, lower], leaf) = (["root", "upper", "lower"].map(Subject::authority), Subject::leaf(NAME));
    let issuers = [root.self_signed(), upper.signed_by(&root), lower.signed_by(&upper)];
    let unrelated = (0..50).map(|index| Subject::authority(&format!("other{index}")).self_signed());
    let mut chain = vec![leaf.signed_by(&lower)];
    chain.extend(unrelated.chain(issuers.clone()).chain(issuers));
    connect(&root.trusted(), &leaf.serving(&chain).build().unwrap()).unwrap();
}

#[test]
fn a_chain_that_repeats_a_long_bundle_is_served_once_and_passes_from_a_peer() {
    let (leaf, issuers) = (Subject::leaf(NAME), ["root", "third", "second", "first"].map(Subject::authority));
    let root = &issuers[0];
    let bundle = Vec::from_iter(issuers.windows(2).map(|it| it[1].signed_by(&it[0])).chain([root.self_signed()]));
    let chain = [vec![leaf.signed_by(&issuers[3])], bundle.clone(), bundle.clone(), bundle].concat();
    let served = leaf.serving(&chain).build().unwrap();
    connect(&root.trusted(), &served).unwrap();

    // A resolver's chain is sent as it is, as another stack's would be.
    let key = CertifiedKey::from_der(chain, leaf.key(), &crypto_provider()).unwrap();
    let repeated = Arc::new(SingleCertAndKey::from(key));
    connect(&root.trusted(), &Identity::new(NAME).server().resolver(repeated.clone()).build().unwrap()).unwrap();

    let mut roots = rustls::RootCertStore::empty();
    roots.add(root.self_signed()).unwrap();
    let mut config = rustls::ClientConfig::builder_with_provider(crypto_provider().into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_root_certificates(roots)
        .with_client_cert_resolver(repeated);
    config.alpn_protocols = vec![b"moorline/1".into()];
    let asking = leaf.serving(&[leaf.signed_by(root)]).require_client_certificates(vec![root.self_signed()]);
    connect(&ClientTls::from_rustls(config.clone()).unwrap(), &asking.build().unwrap()).unwrap();
    // This verifier sees every repeat, so it passes only because the server has dropped them.
    connect(&ClientTls::from_rustls(config).unwrap(), &served).unwrap();
}

#[test]
fn an_unfinished_client_hello_is_held_once() {
    let tls = Identity::new(NAME).server().build().unwrap();
    let mut session = Session::server(&tls, Vec::new()).unwrap();
    let hello = [&[1, 0, 0xff, 0xff][..], &[0; 65_000]].concat();
    let held = allocation_counter::measure(|| {
        hello.chunks(1100).for_each(|piece| session.advance(Level::Initial, piece, &mut Vec::new()).unwrap());
    });
    assert!(held.bytes_current < 66_000, "{held:?}");
}

#[test]
fn a_client_cannot_make_a_server_hold_several_messages_of_the_longest_kind() {
    let (identity, phone) = (Identity::new(NAME), Identity::new("phone"));
    let server = identity.server().require_client_certificates(phone.chain()).build().unwrap();
    let unrelated = Subject::authority("other").self_signed();
    for (parameters_len, chain_len) in
        [(60_000, 60_000), (60_000, 0), (0, 60_000), (30_000, 0), (0, 30_000), (15_000, 15_000), (0, 0)]
    {
        let chain = [phone.chain(), vec![unrelated.clone(); chain_len / unrelated.len()]].concat();
        let tls = identity.client().client_certificate(chain, phone.key()).build().unwrap();
        let mut client = End::new(Session::client(&tls, NAME, vec![0; parameters_len + 1]).unwrap());
        let mut server = End::new(Session::server(&server, vec![0]).unwrap());
        client.feed(Level::Initial, &[]).unwrap();
        let mut held = 0;
        let mut give = |server: &mut End, level, bytes: &[u8]| {
            bytes.chunks(1100).all(|piece| {
                let mut is_taken = false;
                let change = allocation_counter::measure(|| {
                    is_taken = server.feed(level, piece).is_ok();
                    server.parameters = None;
                });
                held += change.bytes_current;
                assert!(held < 160_000 || !is_taken, "{held} bytes with {parameters_len} and {chain_len}");
                is_taken
            })
        };
        if give(&mut server, Level::Initial, &client.unsent.remove(0).1) {
            server.send_to(&mut client, 1200).unwrap();
            let flight = client.unsent.remove(0).1;
            let certificate_len = 4 + usize::from(u16::from_be_bytes([flight[2], flight[3]]));
            // Its CertificateVerify never ends.
            give(
                &mut server,
                Level::Handshake,
                &[&flight[..certificate_len], &[15, 0, 0xff, 0xff], &[0; 65_000]].concat(),
            );
        }
    }
}
