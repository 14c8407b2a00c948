use crate::pair::{Identity, NAME, Pair, connect};
use moorline_core::tls::{ClientTls, ClientTlsBuilder, ServerTlsBuilder, Session};
use moorline_core::wire::Level;
use moorline_core::{Code, Instant, TransportError};
use rustls::CipherSuite::*;
use rustls::crypto::aws_lc_rs;
use rustls::quic::{self, KeyChange, Space};
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{AlertDescription, CipherSuite, KeyLog, RootCertStore};
use std::sync::{Arc, Mutex};

const SUITES: [CipherSuite; 3] = [TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256];

fn attempt(client: ClientTlsBuilder, server: ServerTlsBuilder) -> Result<Pair, TransportError> {
    connect(&client.build().unwrap(), &server.build().unwrap())
}

fn assert_alert<T>(result: Result<T, TransportError>, alert: AlertDescription) {
    assert_eq!(result.err().unwrap().code, Code::from_tls_alert(alert.into()));
}

fn started() -> Pair {
    let identity = Identity::new(NAME);
    Pair::start(&identity.client().build().unwrap(), &identity.server().build().unwrap(), NAME, b"the server's")
}

#[test]
fn every_suite_key_exchange_and_kind_of_certificate_connects() {
    for algorithm in [&rcgen::PKCS_ECDSA_P256_SHA256, &rcgen::PKCS_ECDSA_P384_SHA384, &rcgen::PKCS_ED25519] {
        let identity = Identity::with_algorithm(NAME, algorithm);
        for (suite, post_quantum) in SUITES.into_iter().flat_map(|suite| [(suite, true), (suite, false)]) {
            let client = identity.client().cipher_suites(&[suite]).post_quantum(post_quantum).build().unwrap();
            let pair = Pair::start(&client, &identity.server().build().unwrap(), NAME, b"");
            assert_eq!(pair.client.unsent[0].1.len() > 1200, post_quantum);
            assert_eq!(pair.finish(1200).unwrap().server_info().certificates.as_deref(), Some(&identity.chain()[..]));
        }
    }
}

#[test]
fn the_clients_order_of_suites_decides_unless_the_server_gives_its_own() {
    let identity = Identity::new(NAME);
    let [aes_128, aes_256, chacha20] = SUITES;
    let client = identity.client().cipher_suites(&[aes_256, aes_128, chacha20]).build().unwrap();
    for (server, chosen) in
        [(identity.server(), aes_256), (identity.server().cipher_suites(&[chacha20, aes_128]), chacha20)]
    {
        let mut pair = Pair::start(&client, &server.build().unwrap(), NAME, b"");
        pair.server.feed(Level::Initial, &pair.client.unsent[0].1).unwrap();
        // After the ServerHello's header, version, random and empty session ID.
        assert_eq!(pair.server.unsent[0].1[39..41], u16::from(chosen).to_be_bytes());
    }
}

#[test]
fn bytes_may_arrive_one_at_a_time() {
    let pair = started().finish(1).unwrap();
    assert_eq!(pair.client.parameters.as_deref(), Some(&b"the server's"[..]));
    assert_eq!(pair.server.parameters.as_deref(), Some(&b"the client's"[..]));
    for info in [pair.client_info(), pair.server_info()] {
        assert_eq!((info.alpn.as_deref(), info.server_name.as_deref()), (Some(&b"moorline/1"[..]), Some(NAME)));
    }
    assert_eq!(pair.client_info().certificates, None);
}

/// Our two ends would agree on any mistake in key derivation. rustls's own keys would not.
#[test]
fn the_server_follows_the_clients_suite_and_derives_the_keys_that_rustls_does() {
    let identity = Identity::new(NAME);
    for first in SUITES {
        let mut provider = aws_lc_rs::default_provider();
        provider.cipher_suites.retain(|suite| SUITES.contains(&suite.suite()));
        provider.cipher_suites.sort_by_key(|suite| suite.suite() != first);
        // The server wants the hybrid, which gets no key share here, so it must ask for a second ClientHello.
        provider.kx_groups =
            vec![aws_lc_rs::kx_group::MLKEM768, aws_lc_rs::kx_group::X25519MLKEM768, aws_lc_rs::kx_group::SECP256R1];
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(identity.chain());
        let builder = rustls::ClientConfig::builder_with_provider(provider.into());
        let builder = builder.with_protocol_versions(&[&rustls::version::TLS13]).unwrap();
        let mut config = builder.with_root_certificates(roots).with_no_client_auth();
        config.alpn_protocols = vec![b"moorline/1".to_vec()];
        let mut client =
            quic::ClientConnection::new(config.into(), quic::Version::V1, NAME.try_into().unwrap(), vec![]).unwrap();
        let mut server =
            Pair::start(&identity.client().build().unwrap(), &identity.server().build().unwrap(), NAME, b"").server;

        let mut level = Level::Initial;
        let (keys, mut next) = loop {
            let mut bytes = Vec::new();
            let change = client.write_hs(&mut bytes);
            server.feed(level, &bytes).unwrap();
            match change {
                Some(KeyChange::OneRtt { keys, next }) => break (keys, next),
                Some(KeyChange::Handshake { .. }) => level = Level::Handshake,
                None => {
                    let (level, bytes) = server.unsent.remove(0);
                    client.read_hs_in_space(&bytes, [Space::Initial, Space::Handshake][level as usize]).unwrap();
                }
            }
        };
        assert_eq!(client.negotiated_cipher_suite().unwrap().suite(), first);
        assert_eq!(client.handshake_kind(), Some(rustls::HandshakeKind::FullWithHelloRetryRequest));

        let (exporter, client) = (server.keys.as_ref().unwrap().exporter(), quic::Connection::from(client));
        for (len, context) in [(1, &b""[..]), (20, b""), (49, b"context"), (8160, &[7; 300])] {
            let mut ours = vec![0; len];
            exporter.export(&mut ours, b"EXPORTER-test", context).unwrap();
            assert_eq!(ours, client.export_keying_material(vec![0; len], b"EXPORTER-test", Some(context)).unwrap());
        }
        assert!(exporter.export(&mut [0; 255 * 48 + 1], b"", b"").is_err());
        assert!(exporter.export(&mut [0; 16], &[b'x'; 250], b"").is_err());

        let generations = [keys.local.packet, next.next_packet_keys().local, next.next_packet_keys().local];
        for (number, key) in (0..).zip(generations) {
            let (mut first_byte, mut number_field, mut body) = (0x40 | (number & 1) << 2, [number], vec![7; 10]);
            let tag = key.encrypt_in_place(number.into(), &[first_byte, number], &mut body).unwrap();
            body.extend(tag.as_ref());
            keys.local.header.encrypt_in_place(&body[3..19], &mut first_byte, &mut number_field).unwrap();
            let mut packet = [&[first_byte], &number_field, &body[..]].concat();
            let opened = server.keys.as_mut().unwrap().open(&mut packet, 1, 0, Instant(0), 1).unwrap().unwrap();
            assert_eq!((&packet[opened.payload], opened.keys_updated), (&[7; 10][..], number > 0));
        }
    }
}

#[test]
fn a_client_without_the_hybrid_needs_no_second_hello() {
    let identity = Identity::new(NAME);
    let client = identity.client().post_quantum(false).build().unwrap();
    let Pair { mut client, mut server } = Pair::start(&client, &identity.server().build().unwrap(), NAME, b"");
    client.send_to(&mut server, 1200).unwrap();
    assert!(server.handshake_keys.is_some());
}

#[test]
fn the_server_has_no_one_rtt_keys_before_the_clients_finished() {
    let Pair { mut client, mut server } = started();
    client.send_to(&mut server, 1200).unwrap();
    assert!(server.parameters.is_some() && server.keys.is_none() && server.peer.is_none());
}

#[test]
fn untrusted_and_misnamed_servers_are_refused() {
    let (identity, stranger) = (Identity::new(NAME), Identity::new("other.example.com"));
    assert!(attempt(stranger.client(), identity.server()).err().unwrap().reason.contains("certificate"));
    assert_alert(attempt(stranger.client(), stranger.server()), AlertDescription::BadCertificate);
    let error = Session::client(&identity.client().build().unwrap(), "no spaces", vec![]).err().unwrap();
    assert!(error.reason.contains("no spaces is not a DNS name"));
}

#[derive(Debug)]
struct Always(Option<Arc<CertifiedKey>>);

impl ResolvesServerCert for Always {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.0.clone()
    }
}

#[test]
fn a_pin_admits_only_the_holder_of_that_certificates_key() {
    let (identity, stranger) = (Identity::new("any.name"), Identity::new("any.name"));
    let pinned = || ClientTls::pinned(identity.chain().remove(0));
    assert!(attempt(pinned(), identity.server()).is_ok());
    assert_alert(attempt(pinned(), stranger.server()), AlertDescription::UnknownCA);

    let stolen = CertifiedKey::new(identity.chain(), aws_lc_rs::sign::any_supported_type(&stranger.key()).unwrap());
    let impostor = stranger.server().resolver(Arc::new(Always(Some(stolen.into()))));
    assert_alert(attempt(pinned(), impostor), AlertDescription::DecryptError);
}

#[test]
fn a_resolver_is_a_slow_hook_and_may_refuse() {
    let identity = Identity::new(NAME);
    assert!(!identity.server().require_client_certificates(identity.chain()).build().unwrap().has_slow_hooks());
    let server = identity.server().resolver(Arc::new(Always(None))).build().unwrap();
    assert!(server.has_slow_hooks());
    assert_alert(connect(&identity.client().build().unwrap(), &server), AlertDescription::AccessDenied);
}

#[test]
fn the_ends_must_share_an_application_protocol() {
    let identity = Identity::new(NAME);
    let pair = attempt(identity.client().alpn(["a", "b", "c"]), identity.server().alpn(["c", "b"])).unwrap();
    assert_eq!(pair.server_info().alpn.as_deref(), Some(&b"c"[..]));
    assert_alert(attempt(identity.client().alpn(["h3"]), identity.server()), AlertDescription::NoApplicationProtocol);
}

#[test]
fn the_dialled_name_picks_the_certificate() {
    let [default, exact, wildcard] = ["other.test", NAME, "*.example.com"].map(Identity::new);
    let server = default.server().certificate_for("Gateway.Example.com", exact.chain(), exact.key());
    let server = server.certificate_for("*.example.com", wildcard.chain(), wildcard.key()).build().unwrap();
    for (name, identity) in [
        ("GATEWAY.example.com", &exact),
        ("b.example.com", &wildcard),
        ("a.b.example.com", &default),
        ("::1", &default),
    ] {
        let client = ClientTls::pinned(identity.chain().remove(0)).build().unwrap();
        assert!(Pair::start(&client, &server, name, b"").finish(1200).is_ok(), "{name}");
    }
}

#[test]
fn required_client_certificates_are_checked_and_reported() {
    let [identity, phone, stranger] = [NAME, "phone", "phone"].map(Identity::new);
    let server = || identity.server().require_client_certificates(phone.chain());
    let presenting = |own: &Identity| identity.client().client_certificate(own.chain(), own.key());
    let pair = attempt(presenting(&phone), server()).unwrap();
    assert_eq!(pair.client_info().certificates.as_deref(), Some(&phone.chain()[..]));
    assert_alert(attempt(identity.client(), server()), AlertDescription::CertificateRequired);
    assert!(attempt(presenting(&stranger), server()).err().unwrap().reason.contains("certificate"));
}

#[test]
fn a_custom_verifier_judges_clients_and_is_a_slow_hook() {
    let [identity, phone, stranger] = [NAME, "phone", "phone"].map(Identity::new);
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(phone.chain());
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), aws_lc_rs::default_provider().into());
    let verifier = verifier.build().unwrap();
    let server = || identity.server().client_verifier(verifier.clone());
    let presenting = |own: &Identity| identity.client().client_certificate(own.chain(), own.key());
    assert!(server().build().unwrap().has_slow_hooks());
    assert!(attempt(presenting(&phone), server()).is_ok());
    assert!(attempt(presenting(&stranger), server()).err().unwrap().reason.contains("certificate"));
}

#[test]
fn a_message_at_the_wrong_level_is_a_protocol_violation() {
    let Pair { mut client, mut server } = started();
    let hello = client.unsent[0].1.clone();
    assert_eq!(started().server.feed(Level::Handshake, &hello).unwrap_err().code, Code::PROTOCOL_VIOLATION);
    client.send_to(&mut server, 1200).unwrap();
    let whole_flight: Vec<u8> = server.unsent.drain(..).flat_map(|(_, bytes)| bytes).collect();
    assert_eq!(client.feed(Level::Initial, &whole_flight).unwrap_err().code, Code::PROTOCOL_VIOLATION);
}

#[test]
fn garbage_and_tls_key_updates_get_alerts() {
    assert_alert(started().server.feed(Level::Initial, &[1, 0, 0, 2, 9, 9]), AlertDescription::DecodeError);
    let Pair { client, server } = started().finish(1200).unwrap();
    for mut end in [client, server] {
        assert_alert(end.feed(Level::OneRtt, &[24, 0, 0, 1, 0]), AlertDescription::UnexpectedMessage);
    }
}

#[test]
fn a_users_key_log_gets_every_secret() {
    #[derive(Debug, Default)]
    struct Labels(Mutex<Vec<String>>);
    impl KeyLog for Labels {
        fn log(&self, label: &str, _: &[u8], _: &[u8]) {
            self.0.lock().unwrap().push(label.into());
        }
    }
    let (identity, log) = (Identity::new(NAME), Arc::new(Labels::default()));
    attempt(identity.client().key_log(log.clone()), identity.server().key_log(log.clone())).unwrap();
    for label in ["CLIENT_HANDSHAKE_TRAFFIC_SECRET", "SERVER_TRAFFIC_SECRET_0", "EXPORTER_SECRET"] {
        assert_eq!(log.0.lock().unwrap().iter().filter(|logged| *logged == label).count(), 2);
    }
}

#[test]
fn unusable_settings_are_named() {
    let (identity, other) = (Identity::new(NAME), Identity::new(NAME));
    for (builder, cause) in [
        (identity.server().alpn([""]), "ALPN"),
        (identity.server().cipher_suites(&[TLS13_AES_128_CCM_SHA256]), "TLS13_AES_128_CCM_SHA256 is not"),
        (identity.server().cipher_suites(&SUITES[1..]), "must include TLS13_AES_128_GCM_SHA256"),
        (identity.server().require_client_certificates(vec![]), "trusted certificates is empty"),
        (identity.server().certificate_for("a b", other.chain(), other.key()), "for \"a b\""),
        (identity.server().certificate_for("a", other.chain(), identity.key()), "for \"a\": the private key does not"),
    ] {
        let error = builder.build().unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}
