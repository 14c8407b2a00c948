//! The order of the loop's work, and the length of its rests, on a datapath that only brings junk.

use moorline_core::driver::{BATCH, Clock, Datapath, EndpointSetup, Next, SocketId, Worker};
use moorline_core::tls::ClientTls;
use moorline_core::*;
use std::io;
use std::net::SocketAddr;

const PEER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 9);

struct Time(Instant);

impl Clock for Time {
    fn now(&mut self) -> Instant {
        self.0
    }

    fn unix_us(&mut self) -> u64 {
        0
    }
}

#[derive(Default)]
struct Junk {
    unread: usize,
    unread_at_first_send: Option<usize>,
}

impl Datapath for Junk {
    fn receive(&mut self, from: SocketId, take: &mut dyn FnMut(&mut [Incoming<'_>])) -> io::Result<bool> {
        let count = if from == SocketId::ESTABLISHED { self.unread.min(BATCH) } else { 0 };
        self.unread -= count;
        let mut bytes = vec![[0x55; 30]; count];
        take(&mut Vec::from_iter(bytes.iter_mut().map(|bytes| Incoming {
            bytes,
            route: PEER.into(),
            ecn: Ecn::NotEct,
        })));
        Ok(count == BATCH)
    }

    fn send(&mut self, _: SocketId, transmits: &[Transmit<'_>]) -> io::Result<usize> {
        self.unread_at_first_send.get_or_insert(self.unread);
        Ok(transmits.len())
    }
}

struct Deaf;

impl Handler for Deaf {
    fn on_data(&mut self, _: &mut Turn<'_>, _: StreamId, _: &[u8], _: bool) -> usize {
        0
    }
}

/// It has Initials to send, and timers for their probes.
fn dialling_worker() -> Worker {
    let (endpoint, mut partitions) = Endpoint::new(EndpointSetup::new(1)).unwrap();
    let certificate = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap().cert;
    let tls = ClientTls::pinned(certificate.der().clone()).build().unwrap();
    (0..20).for_each(|_| drop(endpoint.dial(Dial::new(tls.clone(), PEER, "localhost"), Box::new(Deaf)).unwrap()));
    Worker::new(partitions.remove(0), Instant(0))
}

#[test]
fn a_backlog_in_the_socket_is_read_before_anything_is_sent() {
    let (mut worker, mut io) = (dialling_worker(), Junk { unread: 10 * BATCH, ..Junk::default() });
    while worker.step(&mut io, &mut Time(Instant(0))) == Next::Again {}
    assert_eq!(io.unread_at_first_send, Some(0));
}

#[test]
fn no_pause_outlasts_a_timer() {
    let (mut worker, mut io, mut time, mut pauses) = (dialling_worker(), Junk::default(), Time(Instant(0)), 0);
    while time.0 < Instant(4_000_000) {
        time.0 = match worker.step(&mut io, &mut time) {
            Next::Pause(until) => {
                assert!(until <= worker.partition().next_deadline().max(time.0));
                pauses += 1;
                until
            }
            Next::Sleep(until) => until.min(time.0 + 50),
            _ => continue,
        };
        io.unread += 4;
    }
    assert!(pauses > 1000);
}
