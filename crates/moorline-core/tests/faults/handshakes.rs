//! Handshakes and accepting.

use crate::harness::*;
use moorline_core::keys::{Keyring, Secret, Stage, retry_tag};
use moorline_core::tls::ClientTls;
use moorline_core::wire::{Header, Writer, write_retry};
use moorline_core::{Admission, TlsPool};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use std::sync::{Arc, Mutex};

/// A pair whose server wants a certificate, and the settings of a client that has the right one.
fn with_client_certificates() -> (World, ClientTls) {
    let (mut world, phone) = (World::new(), Credentials::new(0));
    let tls = world.credentials.server().require_client_certificates(phone.chain.clone()).build().unwrap();
    world.add_server(|setup| setup.server.as_mut().unwrap().0 = tls);
    world.add_client(|_| {});
    let good = world.credentials.client().client_certificate(phone.chain, phone.key).build().unwrap();
    (world, good)
}

fn with_stranger_certificate(world: &World) -> ClientTls {
    let stranger = Credentials::new(0);
    world.credentials.client().client_certificate(stranger.chain, stranger.key).build().unwrap()
}

/// Fault: one bad handshake (RFC 9001 4.8).
#[test]
fn each_kind_of_bad_handshake_is_counted_and_the_next_client_is_accepted() {
    let (mut world, good) = with_client_certificates();
    let address = world[SERVER].address;
    let distrustful = Credentials::new(0).client().build().unwrap();
    let foreign = world.credentials.client().alpn(["h3"]).build().unwrap();
    let nothing: fn(&mut World, &App) = |_, _| {};
    let truncate: fn(&mut World, &App) = |world, client| {
        world.set_link(|datagram| {
            datagram.bytes.truncate(700);
            Fate::Pass
        });
        world.run_for(0);
        world.turn(client, |turn| turn.abort(0, ""));
    };
    let close_midway: fn(&mut World, &App) = |world, client| {
        world.run_for(RTT / 2);
        world.turn(client, |turn| turn.abort(0, ""));
    };
    let cases = [
        (distrustful, nothing, Metric::HandshakeFailedPeerClosed),
        (with_stranger_certificate(&world), nothing, Metric::HandshakeFailedTls),
        (foreign, nothing, Metric::HandshakeFailedAlpn),
        (good.clone(), truncate, Metric::DroppedUnroutable),
        (good.clone(), close_midway, Metric::HandshakeFailedPeerClosed),
    ];
    for (done, (tls, meddle, metric)) in cases.into_iter().enumerate() {
        let before = world[SERVER].count(metric);
        let bad = world.dial_with(CLIENT, address, tls);
        meddle(&mut world, &bad);
        world.quieten();
        assert!(bad.error().is_some() && world[SERVER].count(metric) > before, "case {done}");

        world.heal();
        let client = world.dial_with(CLIENT, address, good.clone());
        world.expect(2 * RTT, |_| client.log().confirmed);
        assert_eq!(world[SERVER].accepted().len(), done + 1);
    }
    assert_eq!(world[SERVER].failures().len(), 4);
}

/// Fault: handshakes that never finish.
#[test]
fn handshakes_that_never_finish_delay_nobody_and_end_at_a_fixed_deadline() {
    let mut world = World::pair(|_| {});
    let (server, began) = (world[SERVER].address, world.now);
    let idlers: Vec<_> = (0..1000).map(|_| world.add_raw_client(server, |raw| raw.deaf = true)).collect();
    world.run_for(RTT);
    assert_eq!(world[SERVER].count(Metric::Handshakes), 1000);
    let client = world.dial();
    world.expect(2 * RTT, |_| client.log().confirmed);

    while world.now < began + 9 * SECOND {
        idlers[..100].iter().for_each(|&raw| world[raw].send_payload(Level::Initial, &[1]));
        world.run_for(900 * MS);
    }
    assert_eq!(world[SERVER].count(Metric::Connections), 1001);
    world.run_for(began + 10 * SECOND + RTT - world.now);
    assert_eq!((world[SERVER].count(Metric::Connections), world[SERVER].count(Metric::Handshakes)), (1, 0));
    assert_eq!(world[SERVER].failures(), vec![ConnectionError::HandshakeTimedOut; 1000]);
}

/// Fails or panics for a client that also offers a protocol of that name.
#[derive(Debug)]
struct Moody(Arc<CertifiedKey>);

impl ResolvesServerCert for Moody {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        match hello.alpn()?.next()? {
            b"panic" => std::panic::resume_unwind(Box::new("a moody hook")),
            b"fail" => None,
            _ => Some(self.0.clone()),
        }
    }
}

/// Runs its jobs only when the test does.
#[derive(Default)]
struct Pool(Mutex<Vec<Box<dyn FnOnce() + Send>>>);

impl TlsPool for Pool {
    fn run(&self, job: Box<dyn FnOnce() + Send>) -> bool {
        self.0.lock().unwrap().push(job);
        true
    }
}

impl Pool {
    fn take(&self) -> Vec<Box<dyn FnOnce() + Send>> {
        std::mem::take(&mut self.0.lock().unwrap())
    }

    fn serve_for(&self, world: &mut World, span: Micros) {
        for _ in 0..span / MS {
            world.run_for(MS);
            self.take().into_iter().for_each(|job| job());
        }
        world.run_for(0);
    }
}

/// A pair whose server's TLS runs on the pool.
fn pair_with_moody_hook() -> (World, Arc<Pool>) {
    let (mut world, pool) = (World::new(), Arc::new(Pool::default()));
    let Credentials { chain, key } = &world.credentials;
    let key = rustls::crypto::aws_lc_rs::sign::any_supported_type(key).unwrap();
    let tls = world.credentials.server().resolver(Arc::new(Moody(Arc::new(CertifiedKey::new(chain.clone(), key)))));
    // Only with a verifier does a client's Finished go there too. This one asks for no certificate.
    let tls = tls.client_verifier(rustls::server::WebPkiClientVerifier::no_client_auth());
    world.add_server(|setup| {
        setup.server.as_mut().unwrap().0 = tls.build().unwrap();
        setup.tls_pool = Some(pool.clone());
    });
    world.add_client(|_| {});
    (world, pool)
}

/// The start of the client's last flight is lost so many times, and it aborts at once.
fn abort_early(world: &mut World, tls: ClientTls, losses: usize) {
    let from = world[CLIENT].address;
    let is_start = |frame: Frame<'_>| matches!(frame, Frame::Crypto { offset: 0, .. });
    world.treat(losses, Fate::Lose, move |it| it.from == from && it.has_level(Level::Handshake) && it.has(is_start));
    let client = world.dial_with(CLIENT, world[SERVER].address, tls);
    world.expect(SECOND, |_| client.log().established);
    world.turn(&client, |turn| turn.abort(42, &"why ".repeat(64)));
    world.run_for(2 * SECOND);
    assert_eq!(world[SERVER].failures(), [], "the code is hidden");
    assert!(matches!(world[SERVER].accepted()[0].error(), Some(ConnectionError::PeerClosed { code: 42, .. })));
}

#[test]
fn an_early_abort_is_heard_with_its_code_however_long_the_clients_certificate_and_slow_its_verifier() {
    for (extra_names, pool_delay) in (0..80).step_by(3).flat_map(|names| [(names, None), (names, Some(50 * MS))]) {
        let (mut world, tls) = with_client_certificate(extra_names, pool_delay);
        abort_early(&mut world, tls, 1);
    }
}

#[test]
fn an_early_abort_is_heard_with_its_code_although_a_piece_of_the_certificate_is_lost_twice() {
    for extra_names in [60, 200] {
        let (mut world, tls) = with_client_certificate(extra_names, None);
        abort_early(&mut world, tls, 2);
    }
}

fn with_client_certificate(extra_names: usize, pool_delay: Option<moorline_core::Micros>) -> (World, ClientTls) {
    let (mut world, phone) = (World::new(), Credentials::new(extra_names));
    let mut roots = rustls::RootCertStore::empty();
    roots.add(phone.chain[0].clone()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let verifier = rustls::server::WebPkiClientVerifier::builder_with_provider(roots.into(), provider);
    let tls = world.credentials.server().client_verifier(verifier.build().unwrap()).build().unwrap();
    let pool = pool_delay.map(|delay| world.threads().tls_pool(delay));
    world.add_server(|setup| (setup.server.as_mut().unwrap().0, setup.tls_pool) = (tls, pool));
    world.add_client(|_| {});
    let tls = world.credentials.client().client_certificate(phone.chain, phone.key).build().unwrap();
    (world, tls)
}

#[test]
fn a_drain_tells_its_code_to_a_client_whose_finished_waits_at_the_pool() {
    let (mut world, pool) = pair_with_moody_hook();
    let client = world.dial();
    while !client.log().established {
        pool.serve_for(&mut world, MS);
    }
    world.run_for(RTT);
    world[SERVER].endpoint.drain(1000, std::time::Duration::ZERO, 7);
    world.expect(RTT, |_| matches!(client.error(), Some(ConnectionError::PeerClosed { code: 7, .. })));
    assert!(world[SERVER].accepted().is_empty() && pool.take().len() == 1);
}

/// Fault: application hook fails or is slow.
#[test]
fn a_hook_that_fails_panics_or_is_slow_affects_only_its_own_handshake() {
    let (mut world, pool) = pair_with_moody_hook();
    let slow = world.dial();
    world.run_for(RTT);
    let slow_jobs = pool.take();
    let [failed, panicked, good] = ["fail", "panic", "moorline/1"].map(|mood| {
        let tls = world.credentials.client().alpn([mood, "moorline/1"]).build().unwrap();
        world.dial_with(CLIENT, world[SERVER].address, tls)
    });
    pool.serve_for(&mut world, 2 * RTT + 2 * MS);
    assert!(good.log().confirmed && failed.peer_failure().unwrap().tls_alert().is_some());
    assert_eq!(panicked.peer_failure(), Some(Code::INTERNAL_ERROR));
    world.expect_working(&good, &world[SERVER].accepted()[0]);

    pool.serve_for(&mut world, 2 * SECOND);
    assert!(!slow.log().established);
    slow_jobs.into_iter().for_each(|job| job());
    pool.serve_for(&mut world, 2 * RTT);
    assert!(slow.log().confirmed);
}

/// Fault: accepted before it is verified (RFC 9001 4.1.1, 4.8).
#[test]
fn a_client_whose_certificate_is_rejected_is_never_accepted_and_gets_the_alert() {
    let (mut world, _) = with_client_certificates();
    let client = world.dial_with(CLIENT, world[SERVER].address, with_stranger_certificate(&world));
    world.expect(RTT, |_| client.log().established);
    world.upload(&client, 100);
    world.expect(RTT, |_| client.error().is_some());
    assert!(client.peer_failure().unwrap().tls_alert().is_some() && !client.log().confirmed);
    assert!(world[SERVER].accepted().is_empty());
}

fn has_token(datagram: &Datagram) -> bool {
    matches!(Header::parse(&datagram.bytes), Some(Header::Long { token: [_, ..], .. }))
}

/// A client that has been sent a Retry, and its answer, which has not been delivered.
fn after_retry() -> (World, App, Datagram) {
    let mut world = World::pair(|_| {});
    world[SERVER].set_admission(Admission::Retry);
    world.treat(1, Fate::Hold, has_token);
    let client = world.dial();
    world.expect(RTT, |world| !world.held.is_empty());
    let answer = world.held.remove(0);
    (world, client, answer)
}

/// Fault: retry, then refusal, then a duplicate.
#[test]
fn an_answer_to_retry_that_is_refused_or_garbled_and_comes_twice_leaves_nothing() {
    for refuses in [true, false] {
        let (mut world, _, mut answer) = after_retry();
        if refuses {
            world[SERVER].set_admission(Admission::Refuse);
        } else {
            answer.bytes[600] ^= 1;
        }
        world.deliver(answer.clone());
        world.deliver(answer);
        let metric = if refuses { Metric::HandshakesRefused } else { Metric::DroppedUndecryptable };
        assert_eq!([metric, Metric::Connections, Metric::Handshakes].map(|it| world[SERVER].count(it)), [2, 0, 0]);

        world[SERVER].set_admission(Admission::Retry);
        let (client, server) = world.connect();
        world.expect_working(&client, &server);
    }
}

/// Fault: bad and late Retry tokens (RFC 9000 8.1.2, 8.1.4).
#[test]
fn the_first_initial_again_after_a_retry_harms_nothing() {
    for admission in [Admission::Retry, Admission::Accept] {
        let (mut world, client, answer) = after_retry();
        world[SERVER].set_admission(admission);
        world.deliver(answer);
        world.deliver(world.wire[0].clone());
        world.expect(2 * RTT, |_| client.log().confirmed);
        world.expect_working(&client, &world[SERVER].accepted()[0]);
    }
}

/// Fault: bad and late Retry tokens (RFC 9000 8.1.2, 8.1.4).
#[test]
fn a_retry_token_that_is_stale_or_anothers_gets_invalid_token_and_leaves_no_state() {
    for is_stale in [true, false] {
        let (mut world, client, mut answer) = after_retry();
        if is_stale {
            world[SERVER].unix_origin_s += 60;
        } else {
            answer.from = world.new_address();
            world[CLIENT].address = answer.from;
        }
        world.deliver(answer);
        world.expect(RTT, |_| client.peer_failure() == Some(Code::INVALID_TOKEN));
        assert_eq!([Metric::Connections, Metric::RetriesSent].map(|it| world[SERVER].count(it)), [0, 1]);
    }
}

/// Fault: bad and late Retry tokens (RFC 9000 8.1.2, 8.1.4).
#[test]
fn a_retry_token_from_just_before_the_secret_changed_is_accepted() {
    let (mut world, client, answer) = after_retry();
    let old = Secret { config_id: 0, stage: Stage::Retired, bytes: [7; 32] };
    let new = Secret { config_id: 1, stage: Stage::Minting, bytes: [8; 32] };
    world[SERVER].endpoint.set_keyring(&Keyring::new(vec![old, new]).unwrap()).unwrap();
    world.deliver(answer);
    world.expect(2 * RTT, |_| client.log().confirmed);
}

/// A Retry with a good tag that answers `initial`.
fn retry_for(initial: &Datagram, token: &[u8]) -> Datagram {
    let Some(Header::Long { destination, source, .. }) = Header::parse(&initial.bytes) else { panic!("no Initial") };
    let mut bytes = [0; 100];
    let mut writer = Writer::new(&mut bytes);
    write_retry(&mut writer, &source, b"a forged ID", token);
    let len = writer.position();
    Datagram::new(initial.to, initial.from, [&bytes[..len], &retry_tag(&destination, &bytes[..len])].concat())
}

/// Delivers each Retry many times, and checks that the client neither answers nor grows.
fn expect_ignored(world: &mut World, retries: &[Datagram]) {
    let sent = world.wire.len();
    let deliver = || retries.iter().cycle().take(1000).for_each(|retry| world.deliver(retry.clone()));
    assert!(allocation_counter::measure(deliver).bytes_current < 1000);
    assert_eq!(world.wire.len(), sent);
}

/// Fault: more than one Retry (RFC 9000 17.2.5.2).
#[test]
fn a_second_retry_is_ignored() {
    let (mut world, client, answer) = after_retry();
    let retries = [retry_for(&world.wire[0], b"token"), retry_for(&answer, b"token")];
    expect_ignored(&mut world, &retries);
    world.deliver(answer);
    world.expect(2 * RTT, |_| client.log().confirmed);
}

/// Fault: more than one Retry (RFC 9000 17.2.5.2).
#[test]
fn a_retry_with_a_wrong_tag_or_no_token_or_after_the_servers_initial_is_ignored() {
    let mut world = World::pair(|_| {});
    let client = world.dial();
    world.run_for(0);
    let good = retry_for(&world.wire[0], b"token");
    let mut wrong_tag = good.clone();
    *wrong_tag.bytes.last_mut().unwrap() ^= 1;
    let no_token = retry_for(&world.wire[0], b"");
    expect_ignored(&mut world, &[wrong_tag, no_token]);

    world.expect(RTT, |_| client.log().established);
    expect_ignored(&mut world, &[good]);
    world.expect(RTT, |_| client.log().confirmed);
}

/// Half a frame type, a frame that ends among its fields, one that ends in its data, and an unknown type.
const BAD_FRAMES: [&[u8]; 4] = [&[0x40], &[0x02, 0x00, 0x40], &[0x06, 0x00, 0x09, 1, 2], &[0x3a]];

/// Fault: frame cut short (RFC 9000 12.4).
#[test]
fn a_frame_cut_short_or_unknown_closes_only_its_connection() {
    let (mut world, client, server) = World::connected(|_| {});
    for payload in BAD_FRAMES {
        let (raw, victim) = world.connect_raw(|_| {});
        world[raw].send_payload(Level::OneRtt, payload);
        world.run_for(RTT);
        assert_eq!([victim.failure(), world[raw].close_code()], [Some(Code::FRAME_ENCODING_ERROR); 2]);

        let raw = world.add_raw_client(world[SERVER].address, |_| {});
        world[raw].outbox.clear();
        world[raw].send_payload(Level::Initial, payload);
        world.run_for(RTT);
        assert_eq!(world[raw].close_code(), Some(Code::FRAME_ENCODING_ERROR));
    }
    world.expect_working(&client, &server);
}

#[test]
fn a_loss_early_in_a_chain_of_60_kb_fails_no_dial() {
    let mut world = World::new();
    world.credentials = Credentials::new(2000);
    let mut world = world.with_pair(|_| {});
    let (server, until) = (world[SERVER].address, world.now + 10 * RTT);
    let is_early = |frame: Frame<'_>| matches!(frame, Frame::Crypto { offset: 2000..3500, .. });
    world.lose(move |it| it.from == server && it.sent < until && it.has(is_early));
    let client = world.dial();
    world.run_for(3 * SECOND);
    assert_eq!((client.error(), client.log().established), (None, true));
}
