//! Servers that join a cluster, on real sockets and threads. `moorline-control` has the faults.

use super::support::*;
use crate::cluster::{self, Join, State};
use crate::*;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Barrier};
use std::time::Duration;
use tempfile::TempDir;

struct Site {
    directory: TempDir,
    keyring: Keyring,
    seed: SocketAddr,
}

impl Site {
    fn new() -> Self {
        Self { directory: tempfile::tempdir().unwrap(), keyring: Keyring::random(), seed: patience::free_address() }
    }

    fn join(&self) -> Join {
        Join::seeds([self.seed])
    }

    fn gateway(&self, name: &str) -> ServerBuilder {
        let builder = server().workers(1).keyring(self.keyring.clone()).restart_hints(false);
        builder.state_dir(self.directory.path().join(name)).join_cluster(self.join())
    }

    fn states(&self) -> Vec<(u16, State)> {
        cluster::status(self.seed, &self.keyring).unwrap().gateways.iter().map(|it| (it.number, it.state)).collect()
    }
}

#[test]
fn a_server_with_a_number_takes_phones_and_is_ready_only_once_it_is_admitted() {
    let site = Site::new();
    let server = site.gateway("a").gateway_id(1).serve(site.seed, echo).unwrap();
    let client = client().bind(ANY_PORT).unwrap();
    let (seed, count) = (site.seed, |metric| server.endpoint().total(metric));
    let dial = std::thread::spawn(move || pollster::block_on(client.connect(seed, "localhost")).map(drop));
    eventually(|| dial.is_finished() || count(crate::Metric::InitialsPutOff) > 0);
    assert!(!dial.is_finished() && count(crate::Metric::Connections) == 0);
    assert!(!server.health().is_ready() && !server.cluster_monitor().unwrap().standing().has_cluster);

    cluster::init(site.seed, &site.keyring, cluster::FIRST_NUMBER, cluster::SHARDS).unwrap();
    let unnumbered = site.gateway("b").serve(ANY_PORT, echo).unwrap();
    eventually(|| server.health().is_ready() && unnumbered.health().is_ready());
    eventually(|| server.cluster_members() == Some(vec![1, cluster::FIRST_NUMBER]));
    // On a slow disk the first dial may have timed out.
    let client = super::support::client().bind(ANY_PORT).unwrap();
    pollster::block_on(client.connect(site.seed, "localhost")).unwrap();

    // Its port and its directory are free once it has shut down.
    let address = unnumbered.local_addr();
    unnumbered.shut_down();
    let again = site.gateway("b").serve(address, echo).unwrap();
    assert_eq!(again.endpoint().cluster().unwrap().gateway(), cluster::FIRST_NUMBER);
}

#[test]
fn a_gateway_whose_only_worker_is_stuck_still_founds_leads_and_admits() {
    let (site, gate) = (Site::new(), Arc::new(Barrier::new(2)));
    let theirs = gate.clone();
    let stuck_until_released = move |_: &mut Turn<'_>| {
        theirs.wait();
        theirs.wait();
    };
    let stuck = site.gateway("a").gateway_id(1).serve(site.seed, echo).unwrap();
    // It takes no dial before it is admitted, so it makes one.
    let backend = server().serve(ANY_PORT, echo).unwrap();
    let dial = Dial::new(client_tls(), backend.local_addr(), "localhost");
    let connection = stuck.endpoint().dial(dial, Box::new(Echo)).unwrap();
    connection.run(stuck_until_released).unwrap();
    gate.wait();
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        cluster::init(site.seed, &site.keyring, 2, cluster::SHARDS).unwrap();
        let _other = site.gateway("b").serve(ANY_PORT, echo).unwrap();
        std::thread::sleep(Duration::from_secs(1));
        eventually(|| site.states() == [(1, State::Up), (2, State::Up)]);
    }));
    gate.wait();
    outcome.unwrap();
}

#[test]
fn a_server_that_cannot_be_in_a_cluster_is_refused_with_the_cause() {
    let site = Site::new();
    let refusal = |builder: ServerBuilder| builder.serve(ANY_PORT, echo).unwrap_err().to_string();
    let with = |join: Join| site.gateway("a").join_cluster(join);
    assert!(refusal(server().keyring(Keyring::random()).join_cluster(site.join())).contains("state directory"));
    assert!(refusal(server().state_dir(site.directory.path()).join_cluster(site.join())).contains("keyring"));
    assert!(refusal(with(site.join().advertise("0.0.0.0:1".parse().unwrap()))).contains("advertise"));
    assert!(refusal(with(site.join().number_timeout(Duration::from_millis(50)))).contains("has been founded"));
}

/// Neither has a socket for control alone. The joiner needs its datagrams before it has workers, and the founder after
/// they have ended, to pass its vote on.
#[test]
fn portable_and_supplied_sockets_found_join_and_leave() {
    for is_portable in [true, false] {
        let site = Site::new();
        let serve = |builder: ServerBuilder, address| match is_portable {
            true => builder.workers(2).portable_sockets(true).serve(address, echo).unwrap(),
            false => builder.workers(2).serve_on(UdpSocket::bind(address).unwrap(), echo).unwrap(),
        };
        let founder = serve(site.gateway("a").gateway_id(1), site.seed);
        cluster::init(site.seed, &site.keyring, 2, cluster::SHARDS).unwrap();
        let joiner = serve(site.gateway("b"), ANY_PORT);
        eventually(|| founder.health().is_ready() && joiner.health().is_ready());
        let client = client().bind(ANY_PORT).unwrap();
        pollster::block_on(client.connect(joiner.local_addr(), "localhost")).unwrap();

        founder.shut_down();
        eventually(|| cluster::status(joiner.local_addr(), &site.keyring).unwrap().leader == Some(2));
    }
}
