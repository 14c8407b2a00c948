//! Dials through a system whose look-ups hang.

use super::*;
use crate::tests::loopback::Identity;
use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Makes so many dials to one name, the others once a look-up hangs. Returns whether any reaches the name's address.
fn is_reached(dials: usize, hangs: impl Fn(bool) -> bool + Send + Sync + 'static) -> bool {
    let server = UdpSocket::bind("127.0.0.1:0").unwrap();
    server.set_read_timeout(Some(Duration::from_secs(9))).unwrap();
    let (address, (hung, has_hung)) = (server.local_addr().unwrap(), channel());
    let resolver = SystemResolver::asking(Box::new(move |_, only_ipv4| {
        if hangs(only_ipv4) {
            let (release, released) = channel::<()>();
            _ = hung.send(release);
            return Err(io::Error::other(released.recv().unwrap_err()));
        }
        Ok(vec![address])
    }));
    let client = crate::Client::builder(Identity::named("localhost").client().build().unwrap())
        .resolver(resolver)
        .bind(([127, 0, 0, 1], 0).into())
        .unwrap();
    let dial = || client.endpoint().dial(client.host_dial("localhost", address.port()), Box::new(Idle)).unwrap();
    dial();
    let _release = has_hung.recv().unwrap();
    (1..dials).for_each(|_| _ = dial());
    server.recv(&mut [0; 1500]).is_ok()
}

struct Idle;

impl crate::Handler for Idle {
    fn on_data(&mut self, _: &mut crate::Turn<'_>, _: crate::StreamId, _: &[u8], _: bool) -> usize {
        0
    }
}

#[test]
fn a_dial_does_not_wait_for_an_earlier_dials_look_up() {
    let is_first = AtomicBool::new(true);
    assert!(is_reached(2, move |only_ipv4| only_ipv4 || is_first.swap(false, Relaxed)));
}

#[test]
fn a_dial_begins_with_ipv4_while_ipv6_is_unanswered() {
    assert!(is_reached(1, |only_ipv4| !only_ipv4));
}
