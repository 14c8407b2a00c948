//! Nobody is let in on less than the settings demand, and only what was verified is reported.

use crate::authority::Subject;
use crate::pair::{Identity, NAME, Pair, connect};
use moorline_core::tls::{ClientTls, ServerTls, crypto_provider};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{
    ClientSessionMemoryCache, ClientSessionStore, ResolvesClientCert, Resumption, WebPkiServerVerifier,
};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::quic::{self, Space};
use rustls::server::ProducesTickets;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore, SideData, SignatureScheme,
};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

fn store(roots: Vec<CertificateDer<'static>>) -> RootCertStore {
    let mut store = RootCertStore::empty();
    store.add_parsable_certificates(roots);
    store
}

/// Content with any peer until it is made strict. After that it takes only the certificate that it is given.
#[derive(Debug, Default)]
struct Switched(AtomicBool, OnceLock<CertificateDer<'static>>);

impl Switched {
    fn judge(&self, leaf: &CertificateDer) -> Result<(), Error> {
        if self.0.load(SeqCst) && self.1.get() != Some(leaf) { Err(CertificateError::Revoked.into()) } else { Ok(()) }
    }
}

type Signed = Result<HandshakeSignatureValid, Error>;

impl ClientCertVerifier for Switched {
    fn offer_client_auth(&self) -> bool {
        self.0.load(SeqCst)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.judge(leaf).map(|()| ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Signed {
        unreachable!()
    }

    fn verify_tls13_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Signed {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ECDSA_NISTP256_SHA256]
    }
}

impl ServerCertVerifier for Switched {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.judge(leaf).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Signed {
        unreachable!()
    }

    fn verify_tls13_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Signed {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ECDSA_NISTP256_SHA256]
    }
}

#[test]
fn a_ticket_does_not_pass_a_verifier_that_has_begun_to_ask_for_certificates() {
    for always_resumes in [false, true] {
        let (identity, verifier) = (Identity::new(NAME), Arc::new(Switched::default()));
        let server = identity.server().client_verifier(verifier.clone());
        let server = if always_resumes { server.resumption(true) } else { server }.build().unwrap();
        let client = identity.client().build().unwrap();
        assert_eq!([(); 2].map(|()| connect(&client, &server).unwrap().client_info().resumed), [false, true]);
        verifier.0.store(true, SeqCst);
        let error = connect(&client, &server).err().expect("it was let in");
        assert_eq!(error.code.tls_alert(), Some(rustls::AlertDescription::CertificateRequired.into()));
    }
}

#[test]
fn a_resumed_server_must_still_pass_the_clients_verifier() {
    let (server, verifier) = (Identity::new(NAME).server().build().unwrap(), Arc::new(Switched::default()));
    let client = ClientTls::with_verifier(verifier.clone()).build().unwrap();
    assert_eq!([(); 2].map(|()| connect(&client, &server).unwrap().server_info().resumed), [false, true]);
    verifier.0.store(true, SeqCst);
    assert!(connect(&client, &server).is_err());
}

#[test]
fn tickets_for_a_revoked_certificate_fail_no_handshake_with_its_replacement() {
    let ([old, new], verifier) = ([NAME; 2].map(Identity::new), Arc::new(Switched::default()));
    let keyring = moorline_core::keys::Keyring::single([1; 32]);
    let [before, after] = [&old, &new].map(|identity| identity.server().build().unwrap().with_ticket_keys(&keyring));
    let client = ClientTls::with_verifier(verifier.clone()).build().unwrap();
    for pair in [(); 4].map(|()| Pair::start(&client, &before, NAME, b"")) {
        pair.finish(1200).unwrap();
    }
    verifier.1.set(new.chain().remove(0)).unwrap();
    verifier.0.store(true, SeqCst);
    assert_eq!([(); 3].map(|()| connect(&client, &after).unwrap().server_info().resumed), [false, true, true]);
}

#[test]
fn a_ticket_from_before_certificates_were_asked_for_fails_no_client_that_has_one() {
    for always_resumes in [false, true] {
        let ([identity, phone], verifier) = ([NAME, "phone"].map(Identity::new), Arc::new(Switched::default()));
        let server = identity.server().client_verifier(verifier.clone());
        let server = if always_resumes { server.resumption(true) } else { server }.build().unwrap();
        let client = identity.client().client_certificate(phone.chain(), phone.key()).build().unwrap();
        connect(&client, &server).unwrap();
        verifier.1.set(phone.chain().remove(0)).unwrap();
        verifier.0.store(true, SeqCst);
        assert_eq!([(); 2].map(|()| connect(&client, &server).unwrap().client_info().resumed), [false, always_resumes]);
    }
}

/// Presents the first certificate, and after its renewal the second.
#[derive(Debug)]
struct Renewing([Arc<CertifiedKey>; 2], AtomicBool);

impl ResolvesClientCert for Renewing {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.0[usize::from(self.1.load(SeqCst))].clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

#[test]
fn a_ticket_for_a_clients_old_certificate_fails_no_handshake_with_its_new_one() {
    check_renewal([0; 2], &[false, true]);
}

#[test]
fn the_chain_in_a_refused_ticket_leaves_room_for_a_large_new_one() {
    check_renewal([7000, 26_000], &[false, true]);
}

/// Both ClientHellos would carry the ticket, and the ticket would hold the chain.
#[test]
fn a_client_with_a_large_chain_connects_again_after_a_hello_retry_request() {
    [7000, 12_000, 18_000, 26_000].into_iter().for_each(|padding| check_renewal([padding; 2], &[false, true]));
}

/// A client of `server` with two certificates, whose chains are padded by so many bytes.
fn renewing_client(
    server: &Identity,
    chains: [(&Identity, usize); 2],
) -> (rustls::ClientConfig, Arc<Renewing>, Arc<ClientSessionMemoryCache>) {
    let chain =
        |it: &Identity, padding| it.chain().into_iter().chain((padding > 0).then(|| vec![0; padding].into())).collect();
    let mut provider = crypto_provider();
    let keys =
        chains.map(|(it, padding)| CertifiedKey::from_der(chain(it, padding), it.key(), &provider).unwrap().into());
    let (certificate, sessions) = (Arc::new(Renewing(keys, false.into())), Arc::new(ClientSessionMemoryCache::new(64)));
    provider.kx_groups.push(rustls::crypto::aws_lc_rs::kx_group::MLKEM768);
    let builder = rustls::ClientConfig::builder_with_provider(provider.into());
    let builder = builder.with_protocol_versions(&[&rustls::version::TLS13]).unwrap();
    let mut config =
        builder.with_root_certificates(store(server.chain())).with_client_cert_resolver(certificate.clone());
    (config.alpn_protocols, config.resumption) = (vec![b"moorline/1".into()], Resumption::store(sessions.clone()));
    (config, certificate, sessions)
}

/// Tickets that hold a session of any size, and that no keyring opens.
#[derive(Debug)]
struct ForeignTickets;

impl ProducesTickets for ForeignTickets {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        86_400
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        Some(session.into())
    }

    fn decrypt(&self, _: &[u8]) -> Option<Vec<u8>> {
        None
    }
}

fn pass<A: SideData, B: SideData>(
    from: &mut quic::ConnectionCommon<A>,
    to: &mut quic::ConnectionCommon<B>,
    spaces: &[Space],
) {
    for &space in spaces {
        let mut bytes = Vec::new();
        from.write_hs(&mut bytes);
        if !bytes.is_empty() {
            to.read_hs_in_space(&bytes, space).unwrap();
        }
    }
}

/// The dial that offers a ticket for the first chain, and then presents the second.
fn dial_with_foreign_ticket(paddings: [usize; 2], needs_second_hello: bool) {
    let ([identity, phone], verifier) = ([NAME, "phone"].map(Identity::new), Arc::new(Switched::default()));
    verifier.1.set(phone.chain().remove(0)).unwrap();
    verifier.0.store(true, SeqCst);
    let builder = rustls::ServerConfig::builder_with_provider(crypto_provider().into());
    let builder = builder.with_protocol_versions(&[&rustls::version::TLS13]).unwrap();
    let mut config =
        builder.with_client_cert_verifier(verifier).with_single_cert(identity.chain(), identity.key()).unwrap();
    (config.alpn_protocols, config.ticketer) = (vec![b"moorline/1".into()], Arc::new(ForeignTickets));
    config.send_tls13_tickets = 1;
    let mut before = quic::ServerConnection::new(config.into(), quic::Version::V1, vec![]).unwrap();
    let after = server_for(&identity, &phone);

    let (config, certificate, sessions) = renewing_client(&identity, paddings.map(|padding| (&phone, padding)));
    let name = NAME.try_into().unwrap();
    let mut first = quic::ClientConnection::new(config.clone().into(), quic::Version::V1, name, vec![]).unwrap();
    pass(&mut first, &mut before, &[Space::Initial]);
    pass(&mut before, &mut first, &[Space::Initial, Space::Handshake]);
    pass(&mut first, &mut before, &[Space::Initial, Space::Handshake]);
    pass(&mut before, &mut first, &[Space::ApplicationData]);
    assert_eq!(first.tls13_tickets_received(), 1);
    let client = ClientTls::from_rustls_resuming(config).unwrap();
    certificate.1.store(true, SeqCst);
    if needs_second_hello {
        sessions.set_kx_hint(NAME.try_into().unwrap(), rustls::NamedGroup::MLKEM768);
    }
    connect(&client, &after).expect("the ticket cost a dial");
}

#[test]
fn a_ticket_that_does_not_open_leaves_room_for_the_same_chain() {
    dial_with_foreign_ticket([7000; 2], true);
}

#[test]
fn a_ticket_that_does_not_open_leaves_room_for_a_chain_that_has_grown() {
    [18_000, 26_000].into_iter().for_each(|padding| dial_with_foreign_ticket([7000, padding], true));
}

/// A server that takes only this client's certificate. All such look alike from outside, and open each other's tickets.
fn server_for(identity: &Identity, trusted: &Identity) -> ServerTls {
    let verifier = Arc::new(Switched::default());
    verifier.1.set(trusted.chain().remove(0)).unwrap();
    verifier.0.store(true, SeqCst);
    let tls = identity.server().client_verifier(verifier).resumption(true).build().unwrap();
    tls.with_ticket_keys(&moorline_core::keys::Keyring::single([1; 32]))
}

#[test]
#[should_panic(expected = "it made a full handshake")]
fn a_client_with_a_large_chain_resumes() {
    let [identity, phone] = [NAME, "phone"].map(Identity::new);
    let client = ClientTls::from_rustls_resuming(renewing_client(&identity, [(&phone, 12_000); 2]).0).unwrap();
    let server = server_for(&identity, &phone);
    connect(&client, &server).unwrap();
    assert!(connect(&client, &server).unwrap().client_info().resumed, "it made a full handshake");
}

fn check_renewal(paddings: [usize; 2], second_hellos: &[bool]) {
    let [old_resumes, new_resumes] = paddings.map(|padding| padding <= 7000);
    for &needs_second_hello in second_hellos {
        let [identity, old, new] = [NAME, "old", "new"].map(Identity::new);
        let (before, after) = (server_for(&identity, &old), server_for(&identity, &new));
        let (config, certificate, sessions) = renewing_client(&identity, [(&old, paddings[0]), (&new, paddings[1])]);
        let client = ClientTls::from_rustls_resuming(config).unwrap();
        let dial = |server| {
            if needs_second_hello {
                // The server does not have this group.
                sessions.set_kx_hint(NAME.try_into().unwrap(), rustls::NamedGroup::MLKEM768);
            }
            let pair = connect(&client, server).unwrap();
            (pair.client_info().resumed, pair.client_info().certificates.as_deref().unwrap().to_vec())
        };
        assert_eq!([dial(&before), dial(&before)], [(false, old.chain()), (old_resumes, old.chain())]);
        certificate.1.store(true, SeqCst);
        assert_eq!([dial(&after), dial(&after)], [(false, new.chain()), (new_resumes, new.chain())]);
    }
}

#[derive(Debug)]
struct Clock(AtomicU64);

impl TimeProvider for Clock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(self.0.load(SeqCst))))
    }
}

#[test]
fn a_client_does_not_resume_past_the_end_of_the_chain_that_it_verified() {
    let ([root, issuer], leaf) = (["root", "issuer"].map(Subject::authority), Subject::leaf(NAME));
    let (short, long, end) = ([2000, 2500], [2000, 3000], rcgen::date_time_ymd(2500, 1, 1).unix_timestamp() as u64);
    let keyring = moorline_core::keys::Keyring::single([1; 32]);
    let server = |leaf_years, issuer_years| {
        let chain = [leaf.signed_for(leaf_years, &issuer), issuer.signed_for(issuer_years, &root)];
        leaf.serving(&chain).build().unwrap().with_ticket_keys(&keyring)
    };
    for expiring in [server(short, long), server(long, short)] {
        let clock = Arc::new(Clock(0.into()));
        let builder = rustls::ClientConfig::builder_with_details(crypto_provider().into(), clock.clone());
        let builder = builder.with_protocol_versions(&[&rustls::version::TLS13]).unwrap();
        let mut config = builder.with_root_certificates(store(vec![root.self_signed()])).with_no_client_auth();
        config.alpn_protocols = vec![b"moorline/1".into()];
        let client = ClientTls::from_rustls_resuming(config).unwrap();
        let resumes_at = |now, server| {
            clock.0.store(now, SeqCst);
            connect(&client, server).map(|pair| pair.server_info().resumed).ok()
        };
        let outcomes = [end - 100, end - 50, end - 5, end + 1].map(|now| resumes_at(now, &expiring));
        assert_eq!(outcomes, [Some(false), Some(true), Some(true), None]);
        // A renewed certificate costs a full handshake, and no failure.
        let renewed = server(long, long);
        assert_eq!([resumes_at(end - 5, &expiring), resumes_at(end + 1, &renewed)], [Some(false); 2]);
    }
}

#[test]
fn only_the_certificates_on_the_verified_path_are_reported() {
    let [root, upper, lower, admins] = ["root", "upper", "lower", "admins"].map(Subject::authority);
    let leaf = Subject::leaf(NAME);
    let path = [leaf.signed_by(&lower), lower.signed_by(&upper), upper.signed_by(&root)];
    // The last has the true issuer's name and key, and a signature that no root vouches for.
    let sent = [path[0].clone(), admins.self_signed(), path[2].clone(), path[1].clone(), lower.signed_by(&admins)];
    let roots = vec![root.self_signed()];
    let server = leaf.serving(&sent).require_client_certificates(roots.clone()).resumption(true).build().unwrap();
    let custom = WebPkiServerVerifier::builder_with_provider(store(roots.clone()).into(), crypto_provider().into())
        .build()
        .unwrap();
    for (client, known) in [(ClientTls::trusting(roots), 3), (ClientTls::with_verifier(custom), 1)] {
        let client = client.client_certificate(sent.to_vec(), leaf.key()).build().unwrap();
        for resumed in [false, true] {
            let pair = connect(&client, &server).unwrap();
            assert_eq!(pair.client_info().resumed, resumed);
            assert_eq!(pair.client_info().certificates.as_deref(), Some(&path[..]));
            assert_eq!(pair.server_info().certificates.as_deref(), Some(&path[..known]));
        }
    }
}

#[test]
fn clients_connect_when_the_names_of_the_roots_fit_no_message() {
    let [identity, phone] = [NAME, "phone"].map(Identity::new);
    let others = (0..1000).map(|index| Subject::authority(&format!("{index:060}")).self_signed());
    let server = identity.server().require_client_certificates(others.chain(phone.chain()).collect());
    let client = identity.client().client_certificate(phone.chain(), phone.key()).build().unwrap();
    connect(&client, &server.build().unwrap()).unwrap();
}

/// rustls does not give out the verifier of a configuration.
#[test]
fn a_resumed_server_must_still_pass_the_verifier_of_an_adopted_configuration() {
    let (server, verifier) = (Identity::new(NAME).server().build().unwrap(), Arc::new(Switched::default()));
    let builder = rustls::ClientConfig::builder_with_provider(crypto_provider().into());
    let builder = builder.with_protocol_versions(&[&rustls::version::TLS13]).unwrap();
    let mut config = builder.dangerous().with_custom_certificate_verifier(verifier.clone()).with_no_client_auth();
    config.alpn_protocols = vec![b"moorline/1".into()];
    let client = ClientTls::from_rustls(config).unwrap();
    connect(&client, &server).unwrap();
    verifier.0.store(true, SeqCst);
    assert!(connect(&client, &server).is_err(), "it was resumed");
}
