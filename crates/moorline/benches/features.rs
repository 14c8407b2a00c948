//! Times datagrams, resumption and ECN over loopback, through the async handles.

#[path = "../tests/support/mod.rs"]
mod support;

use moorline::{Bytes, Client, Connection, EndpointConfig, Server};
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use support::*;

/// Starts an echo server that runs for good, and gives a client for it.
fn start(identity: &Identity, ecn: bool, resumption: bool) -> (Client, SocketAddr) {
    let mut config = EndpointConfig::default();
    config.transport.ecn = ecn;
    let server = Server::builder(identity.server().build().unwrap()).workers(1).config(config.clone());
    let listener = server.listen(ANY_PORT).unwrap();
    let address = listener.local_addr();
    tokio::spawn(async move {
        while let Ok(connection) = listener.accept().await {
            tokio::spawn(echo(connection));
        }
    });
    let client = Client::builder(identity.client().resumption(resumption).build().unwrap()).config(config);
    (client.bind(ANY_PORT).unwrap(), address)
}

async fn connect((client, server): &(Client, SocketAddr)) -> Connection {
    client.connect(*server, "localhost").await.unwrap()
}

async fn report(what: &str, rounds: usize, mut round: impl AsyncFnMut()) {
    let mut times = Vec::new();
    for _ in 0..rounds {
        let started = Instant::now();
        round().await;
        times.push(started.elapsed());
    }
    times.sort();
    let [median, worst]: [Duration; 2] = [times[rounds / 2], times[rounds - 1]];
    println!("{what:<60}median {median:>9.1?}   worst of {rounds} {worst:>9.1?}");
}

async fn datagrams(identity: &Identity) {
    let ends = start(identity, false, true);
    let connection = connect(&ends).await;
    for size in [16, 1100] {
        let data = Bytes::from(pattern(size));
        for at_once in [1, 32] {
            let round = async || {
                (0..at_once).for_each(|_| connection.send_datagram(data.clone()).unwrap());
                for _ in 0..at_once {
                    assert_eq!(patiently(connection.recv_datagram()).await.unwrap(), data);
                }
            };
            report(&format!("datagram echo, {at_once} of {size} bytes"), 2000, round).await;
        }
    }
}

async fn handshakes(small: &Identity) {
    let names = (0..400).map(|number| format!("gateway-{number}.example")).chain(["localhost".into()]);
    for identity in [small, &Identity::with_names(names.collect())] {
        for resumption in [false, true] {
            let ends = start(identity, false, resumption);
            check_echo(&connect(&ends).await, 16).await;
            let round = async || {
                let connection = connect(&ends).await;
                assert_eq!(connection.peer().resumed, resumption);
                check_echo(&connection, 16).await;
            };
            let size = identity.certificate.len();
            report(&format!("connect and echo, {size}-byte certificate, resumed: {resumption}"), 500, round).await;
        }
    }
}

async fn marks(identity: &Identity) {
    for (size, rounds) in [(16, 5000), (16_000_000, 21)] {
        for ecn in [false, true] {
            let ends = start(identity, ecn, true);
            let connection = connect(&ends).await;
            let round = async || check_echo(&connection, size).await;
            report(&format!("stream echo of {size} bytes, ECN: {ecn}"), rounds, round).await;
            assert_eq!(connection.stats().await.unwrap().ecn_validated, ecn);
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let identity = Identity::named("localhost");
    datagrams(&identity).await;
    handshakes(&identity).await;
    marks(&identity).await;
}
