//! Our provider against rustls's own.

use crate::pair::{Identity, NAME};
use moorline_core::tls::crypto_provider;
use rcgen::{PKCS_ECDSA_P256_SHA256, PKCS_ECDSA_P384_SHA384, PKCS_ECDSA_P521_SHA512, PKCS_ED25519, PKCS_RSA_SHA256};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::sign::CertifiedKey;

#[test]
fn every_key_exchange_agrees_with_rustlss_in_either_role() {
    for ours in crypto_provider().kx_groups {
        let stock = default_provider().kx_groups.into_iter().find(|stock| stock.name() == ours.name()).unwrap();
        for (client, server) in [(ours, stock), (stock, ours)] {
            let started = client.start().unwrap();
            let answer = server.start_and_complete(started.pub_key()).unwrap();
            assert_eq!(started.complete(&answer.pub_key).unwrap().secret_bytes(), answer.secret.secret_bytes());
        }
    }
}

#[test]
fn a_malformed_key_share_is_refused() {
    for group in crypto_provider().kx_groups {
        let offer = group.start().unwrap().pub_key().to_vec();
        let answer = group.start_and_complete(&offer).unwrap().pub_key;
        let spoilt = |share: &[u8]| [vec![], vec![0; share.len()], share[1..].to_vec(), [share, &[0]].concat()];
        assert!(spoilt(&offer).iter().all(|share| group.start_and_complete(share).is_err()));
        assert!(spoilt(&answer).iter().all(|share| group.start().unwrap().complete(share).is_err()));
    }
}

#[test]
fn every_kind_of_key_signs_what_both_providers_verify() {
    for kind in
        [&PKCS_ECDSA_P256_SHA256, &PKCS_ECDSA_P384_SHA384, &PKCS_ECDSA_P521_SHA512, &PKCS_ED25519, &PKCS_RSA_SHA256]
    {
        let identity = Identity::with_algorithm(NAME, kind);
        let loaded = CertifiedKey::from_der(identity.chain(), identity.key(), &crypto_provider());
        assert_eq!(loaded.is_ok(), cfg!(feature = "aws-lc") || kind != &PKCS_ECDSA_P521_SHA512);
        let Ok(CertifiedKey { key, .. }) = loaded else { continue };
        let mut schemes = 0;
        for provider in [crypto_provider(), default_provider()] {
            for (scheme, algorithms) in provider.signature_verification_algorithms.mapping {
                let Some(signer) = key.choose_scheme(&[*scheme]) else { continue };
                let signature = signer.sign(b"transcript").unwrap();
                algorithms[0].verify_signature(identity.pair.public_key_raw(), b"transcript", &signature).unwrap();
                schemes += 1;
            }
        }
        assert_eq!(schemes, if kind == &PKCS_RSA_SHA256 { 6 } else { 2 });
    }
}

#[test]
fn the_key_schedule_derives_every_label_as_rustlss_does() {
    for ours in crypto_provider().cipher_suites {
        let stock = default_provider().cipher_suites.into_iter().find(|stock| stock.suite() == ours.suite()).unwrap();
        for (label, len) in [(&b"key"[..], 16), (b"quic ku", 32), (b"exporter", 200)] {
            let [ours, stock] = [ours, stock].map(|suite| {
                let (expander, mut output) =
                    (suite.tls13().unwrap().hkdf_provider.extract_from_secret(None, b"secret"), vec![0; len]);
                expander.expand_slice(&[&[0, 16], &[9], b"tls13 ", label, &[0], &[]], &mut output).unwrap();
                output
            });
            assert_eq!(ours, stock);
        }
    }
}
