use super::support::*;
use crate::*;
use std::collections::VecDeque;
use std::time::{Duration, Instant as Stopwatch};

const DELAY: Micros = 20_000;

/// Loses every seventh datagram and delays the rest.
#[derive(Default)]
struct Rough {
    carried: u32,
    kept: VecDeque<(Instant, Way, Route, Vec<u8>)>,
}

impl Link for Rough {
    fn carry(&mut self, now: Instant, way: Way, route: Route, datagram: &[u8], _: &mut dyn FnMut(Way, Route, &[u8])) {
        self.carried += 1;
        if !self.carried.is_multiple_of(7) {
            self.kept.push_back((now + DELAY, way, route, datagram.to_vec()));
        }
    }

    fn release(&mut self, now: Instant, pass: &mut dyn FnMut(Way, Route, &[u8])) -> Instant {
        while let Some((_, way, route, datagram)) = self.kept.pop_front_if(|kept| kept.0 <= now) {
            pass(way, route, &datagram);
        }
        self.kept.front().map_or(Instant::NEVER, |kept| kept.0)
    }
}

#[test]
fn a_link_delays_and_loses_in_both_directions() {
    let server = server().serve(ANY_PORT, echo).unwrap();
    let client = client().link(|_| Box::<Rough>::default()).bind(ANY_PORT).unwrap();
    let phone = Phone::connect(&client, server.local_addr());
    let start = Stopwatch::now();
    phone.expect_echo(1);
    assert!(start.elapsed() > Duration::from_micros(DELAY * 3 / 2));
    phone.expect_echo(50_000);
    assert!([server.endpoint(), client.endpoint()].iter().all(|end| end.total(Metric::PacketsLost) > 0));
}

/// Panics at its fourth datagram.
struct Brittle(u32);

impl Link for Brittle {
    fn carry(&mut self, _: Instant, way: Way, route: Route, datagram: &[u8], pass: &mut dyn FnMut(Way, Route, &[u8])) {
        self.0 += 1;
        if self.0 == 4 {
            // This skips the panic hook, whose backtrace can outlast a handshake on a busy machine.
            std::panic::resume_unwind(Box::new(()));
        }
        pass(way, route, datagram);
    }

    fn release(&mut self, _: Instant, _: &mut dyn FnMut(Way, Route, &[u8])) -> Instant {
        Instant::NEVER
    }
}

#[test]
fn a_panic_outside_any_connection_does_not_end_the_worker() {
    let server = server().serve(ANY_PORT, echo).unwrap();
    let client = client().link(|_| Box::new(Brittle(0))).bind(ANY_PORT).unwrap();
    Phone::connect(&client, server.local_addr()).expect_echo(5_000);
    assert_eq!(client.endpoint().total(Metric::Panics), 1);
}
