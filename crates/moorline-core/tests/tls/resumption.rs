use crate::pair::{Identity, NAME, Pair, connect};
use moorline_core::keys::{Keyring, Secret, Stage};
use moorline_core::tls::{ClientTls, ServerTls, ServerTlsBuilder};

fn gateway(builder: ServerTlsBuilder, stages: &[(u8, Stage)]) -> ServerTls {
    let secrets = stages.iter().map(|&(config_id, stage)| Secret { config_id, stage, bytes: [config_id + 1; 32] });
    builder.build().unwrap().with_ticket_keys(&Keyring::new(secrets.collect()).unwrap())
}

fn resumes(client: &ClientTls, server: &ServerTls) -> bool {
    let pair = connect(client, server).unwrap();
    assert_eq!(pair.client_info().resumed, pair.server_info().resumed);
    pair.client_info().resumed
}

#[test]
fn a_ticket_works_across_the_fleet_until_its_secret_is_retired() {
    use Stage::*;
    let identity = Identity::new(NAME);
    let (old, new) = ([(0, Minting), (1, Accepted)], [(0, Accepted), (1, Minting)]);
    let retired = [(0, Retired), (1, Minting)];
    for (issuer, next, expected) in [(old, old, true), (old, new, true), (new, old, true), (old, retired, false)] {
        let client = identity.client().build().unwrap();
        assert!(!resumes(&client, &gateway(identity.server(), &issuer)));
        assert_eq!(resumes(&client, &gateway(identity.server(), &next)), expected);
    }
}

#[test]
fn another_fleets_ticket_falls_back_to_a_full_handshake() {
    let identity = Identity::new(NAME);
    let client = identity.client().build().unwrap();
    let [one, other] = [(); 2].map(|()| identity.server().build().unwrap());
    assert_eq!([&one, &one, &other, &other].map(|server| resumes(&client, server)), [false, true, false, true]);
}

#[test]
fn either_end_can_turn_resumption_off() {
    let identity = Identity::new(NAME);
    for at_client in [true, false] {
        let client = identity.client().resumption(!at_client).build().unwrap();
        let server = gateway(identity.server().resumption(at_client), &[(0, Stage::Minting)]);
        assert_eq!([resumes(&client, &server), resumes(&client, &server)], [false, false]);
    }
}

#[test]
fn a_resuming_client_gets_the_servers_new_parameters() {
    let identity = Identity::new(NAME);
    let (client, server) = (identity.client().build().unwrap(), identity.server().build().unwrap());
    connect(&client, &server).unwrap();
    let pair = Pair::start(&client, &server, NAME, b"changed").finish(1).unwrap();
    assert!(pair.server_info().resumed);
    assert_eq!(pair.client.parameters.unwrap(), b"changed");
}

#[test]
fn a_ticket_never_stands_in_for_a_certificate_that_was_not_checked() {
    let [identity, phone, admin] = [NAME, "phone", "admin"].map(Identity::new);
    let requiring = |roots: &Identity| identity.server().require_client_certificates(roots.chain());
    let fleet = |builder| gateway(builder, &[(0, Stage::Minting)]);
    let client = identity.client().client_certificate(phone.chain(), phone.key()).build().unwrap();

    let by_default = fleet(requiring(&phone));
    assert_eq!([resumes(&client, &by_default), resumes(&client, &by_default)], [false, false]);

    let for_phones = fleet(requiring(&phone).resumption(true));
    for issuer in [&fleet(identity.server()), &for_phones] {
        assert!(!resumes(&client, issuer));
        assert!(connect(&client, &fleet(requiring(&admin).resumption(true))).is_err());
    }

    connect(&client, &for_phones).unwrap();
    let pair = connect(&client, &for_phones).unwrap();
    assert!(pair.client_info().resumed);
    assert_eq!(pair.client_info().certificates.as_deref(), Some(&phone.chain()[..]));
}

#[test]
fn a_resumed_client_must_still_pass_this_servers_verifier() {
    let identity = Identity::new(NAME);
    // Both have one name, so their verifiers look alike from outside.
    let [phone, admin] = ["client"; 2].map(Identity::new);
    let verifying = |trusted: &Identity| {
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(trusted.chain());
        let provider = rustls::crypto::aws_lc_rs::default_provider().into();
        let verifier = rustls::server::WebPkiClientVerifier::builder_with_provider(roots.into(), provider);
        gateway(identity.server().client_verifier(verifier.build().unwrap()).resumption(true), &[(0, Stage::Minting)])
    };
    let client = identity.client().client_certificate(phone.chain(), phone.key()).build().unwrap();
    assert_eq!([resumes(&client, &verifying(&phone)), resumes(&client, &verifying(&phone))], [false, true]);
    assert!(connect(&client, &verifying(&admin)).err().unwrap().code.tls_alert().is_some());
}
