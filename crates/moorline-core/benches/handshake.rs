//! The server's TLS and key work for one visit, in memory: `cargo bench -p moorline-core --bench handshake`.

#[path = "../tests/tls/pair.rs"]
#[allow(dead_code)]
mod pair;

use moorline_core::Side;
use moorline_core::keys::LevelKeys;
use moorline_core::tls::{ClientTls, ServerTls, Session};
use moorline_core::wire::Level;
use pair::{End, Identity, NAME};
use std::hint::black_box;
use std::time::{Duration, Instant};

const VISITS: usize = 3000;

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *total += start.elapsed();
    result
}

/// The server's time for the Initial keys, the first flight, and the client's Finished.
fn visit(client: &ClientTls, server: &ServerTls) -> [Duration; 3] {
    let mut times = [Duration::ZERO; 3];
    let mut client = End::new(Session::client(client, NAME, vec![0; 60]).unwrap());
    client.feed(Level::Initial, &[]).unwrap();
    timed(&mut times[0], || black_box(LevelKeys::initial(Side::Server, black_box(&[7; 8]))));
    let mut server = timed(&mut times[1], || End::new(Session::server(server, vec![0; 100]).unwrap()));
    for time in &mut times[1..] {
        timed(time, || client.send_to(&mut server, 1200).unwrap());
        server.send_to(&mut client, 1200).unwrap();
    }
    assert!(server.peer.is_some());
    timed(&mut times[2], || drop(server));
    times
}

fn measure(name: &str, client: &ClientTls, server: &ServerTls) {
    let mut visits: Vec<_> = (0..VISITS).map(|_| visit(client, server)).collect();
    visits.sort_by_key(|times| times.iter().sum::<Duration>());
    let [initial, flight, finished] = visits[VISITS / 2].map(|time| time.as_secs_f64() * 1e6);
    println!("{name:32} {initial:12.1} {flight:12.1} {finished:9.1} {:6.1}", initial + flight + finished);
}

fn main() {
    println!("{:32} Initial keys first flight  Finished  total", "median visit, µs");
    for (kind, algorithm) in [("P-256", &rcgen::PKCS_ECDSA_P256_SHA256), ("Ed25519", &rcgen::PKCS_ED25519)] {
        let identity = Identity::with_algorithm(NAME, algorithm);
        for (exchange, post_quantum) in [("X25519", false), ("hybrid", true)] {
            for (mode, tickets, resumes) in
                [("no ticket", false, false), ("ticket", true, false), ("resumed", true, true)]
            {
                let client = identity.client().post_quantum(post_quantum).resumption(resumes).build().unwrap();
                let server = identity.server().resumption(tickets).build().unwrap();
                measure(&format!("{kind}, {exchange}, {mode}"), &client, &server);
            }
        }
    }
}
