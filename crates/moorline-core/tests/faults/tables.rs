//! What a connection costs does not depend on how many partitions the endpoint has.

use crate::harness::*;
use moorline_core::driver::{EndpointSetup, Outbox};
use moorline_core::{Dial, Endpoint, Handler, Turn};
use std::net::SocketAddr;

struct Silent;

impl Handler for Silent {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        data.len()
    }
}

fn bytes_per_connection(partitions: usize) -> i64 {
    const CONNECTIONS: i64 = 2048;
    let tls = Credentials::new(0).client().post_quantum(false).build().unwrap();
    let (endpoint, mut partitions) = Endpoint::new(EndpointSetup::new(partitions)).unwrap();
    let mut out = Outbox::default();
    let used = allocation_counter::measure(|| {
        for _ in 0..CONNECTIONS {
            let dial = Dial::new(tls.clone(), SocketAddr::from(([192, 0, 2, 1], 443)), NAME);
            endpoint.dial(dial, Box::new(Silent)).unwrap();
        }
        for partition in &mut partitions {
            while partition.run(Instant(SECOND), &mut out) {
                out.clear();
            }
            out.clear();
        }
    });
    used.bytes_current / CONNECTIONS
}

#[test]
fn a_partitions_tables_grow_with_its_own_connections() {
    let alone = bytes_per_connection(1);
    for partitions in [32, 64] {
        let extra = bytes_per_connection(partitions) - alone;
        println!("{partitions} partitions: {extra} bytes more for each connection");
        assert!(extra < 64, "{extra} bytes more for each connection, with {partitions} partitions");
    }
}
