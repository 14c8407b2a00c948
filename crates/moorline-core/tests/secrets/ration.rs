//! No part of a handshake takes the time or the socket of other connections.

use crate::harness::*;
use moorline_core::keys::Keyring;
use moorline_core::tls::{ClientTls, crypto_provider};
use moorline_core::{Admission, TlsPool};
use rustls::client::{ClientSessionMemoryCache, ClientSessionStore, Resumption};
use rustls::client::{Tls12ClientSessionValue, Tls13ClientSessionValue};
use rustls::{NamedGroup, pki_types::ServerName};
use std::cell::Cell;
use std::sync::{Arc, Mutex};

#[test]
fn the_rest_of_a_client_hello_waits_for_the_time_of_handshakes() {
    let mut world = World::pair(|_| {});
    (world[SERVER].handshake_interval, world[SERVER].steer_to) = (500 * MS, Some(0));
    let (server, is_first) = (world[SERVER].address, Cell::new(true));
    world.treat(1, Fate::Delay(5 * MS), move |datagram| datagram.to == server && !is_first.replace(false));
    let tls = world.credentials.client().post_quantum(true).build().unwrap();
    let client = world.dial_with(CLIENT, server, tls);
    // The client also repeats the late half, to the ID that the server has given it.
    world.run_for(450 * MS);
    assert!(!world.sent_by(SERVER).any(|datagram| datagram.has_level(Level::Handshake)));
    world.expect(200 * MS, |_| client.log().confirmed);
}

#[test]
fn a_clients_certificate_waits_for_the_time_of_handshakes_and_a_foreseen_finished_does_not() {
    for asks in [false, true] {
        let mut world = World::pair(|_| {});
        (world[SERVER].handshake_interval, world[SERVER].steer_to) = (500 * MS, Some(0));
        let (chain, key) = (world.credentials.chain.clone(), world.credentials.key.clone_key());
        if asks {
            let tls = world.credentials.server().require_client_certificates(chain.clone()).build().unwrap();
            world[SERVER].endpoint.set_server_tls(tls);
        }
        let tls = world.credentials.client().client_certificate(chain, key).build().unwrap();
        let client = world.dial_with(CLIENT, world[SERVER].address, tls);
        world.run_for(450 * MS);
        let is_confirmed = client.log().confirmed;
        assert_eq!(is_confirmed, !asks);
        world.expect(200 * MS, |_| client.log().confirmed);
    }
}

#[test]
fn answers_for_neighbours_that_are_gone_hold_up_no_connection() {
    for verdict in [Some(Admission::Accept), Some(Admission::Retry), Some(Admission::Refuse), None] {
        let mut world = World::pair(|_| {});
        world[SERVER].steer_to = Some(0);
        let (gone, _) = world.connect();
        let for_dead_connection = world.sent_by(CLIENT).last().unwrap().clone();
        gone.connection.abort(0, "").unwrap();
        world.run_for(SECOND);
        let (client, server) = world.connect();
        world[SERVER].set_admission(verdict.unwrap_or(Admission::Accept));
        for _ in 0..150 {
            let raw = world.add_raw_client(world[SERVER].address, |setup| setup.deaf = true);
            let (from, initial) = (world[raw].address, world[raw].outbox.remove(0));
            world[SERVER].dead_neighbours.push(from.ip());
            world.deliver(if verdict.is_some() { initial } else { Datagram { from, ..for_dead_connection.clone() } });
        }
        world.run_for(RTT);
        assert_eq!(world[SERVER].count(Metric::ResetsSent), if verdict.is_none() { 150 } else { 0 });
        let stream = world.upload(&server, 100);
        world.expect_whole(RTT, &client, stream, 100);
    }
}

thread_local!(static IS_POOL: Cell<bool> = const { Cell::new(false) });

/// Marks the calls that it makes.
struct Marking(Arc<dyn TlsPool>);

impl TlsPool for Marking {
    fn run(&self, job: Box<dyn FnOnce() + Send>) -> bool {
        self.0.run(Box::new(|| {
            IS_POOL.set(true);
            job();
            IS_POOL.set(false);
        }))
    }
}

/// Notes for each call whether the pool made it.
#[derive(Debug)]
struct Store(ClientSessionMemoryCache, Mutex<Vec<bool>>);

impl Store {
    fn called(&self) -> &ClientSessionMemoryCache {
        self.1.lock().unwrap().push(IS_POOL.get());
        &self.0
    }
}

impl ClientSessionStore for Store {
    fn set_kx_hint(&self, name: ServerName<'static>, group: NamedGroup) {
        self.called().set_kx_hint(name, group);
    }

    fn kx_hint(&self, name: &ServerName<'_>) -> Option<NamedGroup> {
        self.called().kx_hint(name)
    }

    fn set_tls12_session(&self, _: ServerName<'static>, _: Tls12ClientSessionValue) {}

    fn tls12_session(&self, name: &ServerName<'_>) -> Option<Tls12ClientSessionValue> {
        self.called().tls12_session(name)
    }

    fn remove_tls12_session(&self, name: &ServerName<'static>) {
        self.called().remove_tls12_session(name);
    }

    fn insert_tls13_ticket(&self, name: ServerName<'static>, ticket: Tls13ClientSessionValue) {
        self.called().insert_tls13_ticket(name, ticket);
    }

    fn take_tls13_ticket(&self, name: &ServerName<'static>) -> Option<Tls13ClientSessionValue> {
        self.called().take_tls13_ticket(name)
    }
}

#[test]
fn a_clients_own_session_store_is_called_only_on_the_pool() {
    // The longer wait passes the first probe timeout, before there is a ClientHello.
    for delay in [10 * MS, 1500 * MS] {
        let mut world = World::new();
        let pool = Arc::new(Marking(world.threads().tls_pool(delay)));
        world.add_server(|setup| setup.keyring = Keyring::single([1; 32]));
        world.add_client(|setup| setup.tls_pool = Some(pool));
        let store = Arc::new(Store(ClientSessionMemoryCache::new(64), Mutex::default()));
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(world.credentials.chain.clone());
        let builder = rustls::ClientConfig::builder_with_provider(crypto_provider().into());
        let builder = builder.with_protocol_versions(&[&rustls::version::TLS13]).unwrap();
        let mut config = builder.with_root_certificates(roots).with_no_client_auth();
        (config.alpn_protocols, config.resumption) = (vec![b"moorline/1".into()], Resumption::store(store.clone()));
        let tls = ClientTls::from_rustls_resuming(config).unwrap();
        for resumed in 0..2 {
            let client = world.dial_with(CLIENT, world[SERVER].address, tls.clone());
            world.expect(10 * SECOND, |_| client.log().confirmed);
            assert_eq!((world[SERVER].count(Metric::HandshakesResumed), client.error()), (resumed, None));
            // Its ticket has yet to be stored.
            client.connection.abort(0, "").unwrap();
            world.run_for(2 * delay);
        }
        assert!(store.1.lock().unwrap().iter().all(|&on_pool| on_pool));
    }
}

#[test]
fn handshake_keys_seal_only_so_many_packets() {
    let mut world = World::new();
    world.add_server(|_| {});
    world.add_client(|_| {});
    let raw = world.add_raw_server(|_| {});
    // It never gets the client's Finished, and so never confirms.
    let server = world[raw].address;
    world.lose(move |datagram| datagram.to == server && datagram.has_level(Level::Handshake));
    let client = world.dial_with(CLIENT, server, world.client_tls());
    world.run_for(2 * RTT);
    (world.recording, world.one_way) = (false, 1);
    world.turn(&client, |turn| turn.lower_key_limits(1 << 16, u64::MAX));
    for _ in 0..70_000 {
        world[raw].send_payload(Level::Handshake, &RawPeer::encode(&[Frame::Ping]));
        world.run_for(10);
    }
    let error = client.error();
    assert!(matches!(&error, Some(ConnectionError::Failed(it)) if it.code == Code::AEAD_LIMIT_REACHED), "{error:?}");
}

#[test]
fn answers_for_neighbours_that_are_gone_hold_up_no_other_handshake() {
    let mut world = World::pair(|_| {});
    world[SERVER].steer_to = Some(0);
    for _ in 0..150 {
        let raw = world.add_raw_client(world[SERVER].address, |setup| setup.deaf = true);
        let ip = world[raw].address.ip();
        world[SERVER].dead_neighbours.push(ip);
    }
    world.run_for(RTT);
    let client = world.dial();
    world.expect(2 * SECOND, |_| client.log().confirmed);
}
