//! Dials whose flow a NAT or a balancer has sent astray, while one from another port would arrive.

use crate::harness::*;
use moorline_core::keys::Identity;
use moorline_core::{Dial, FailoverConfig, Refused};
use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

fn outcome_of_dial(world: &mut World) -> Option<ConnectionError> {
    let app = world.dial();
    world.expect(60 * SECOND, |_| app.log().confirmed || app.error().is_some());
    app.error()
}

fn ports_used(world: &World) -> usize {
    let from_client = world.wire.iter().filter(|it| it.from.ip() == world[CLIENT].address.ip());
    HashSet::<_>::from_iter(from_client.map(|it| it.from)).len()
}

fn rebinding_pair() -> World {
    let mut world = World::pair(|config| config.transport.keep_alive = Some(Duration::from_secs(1)));
    world.let_client_rebind();
    world
}

#[test]
fn dials_leave_a_port_whose_flow_has_gone_astray() {
    let mut world = rebinding_pair();
    let dead = world[CLIENT].address;
    world.lose(move |datagram| datagram.from == dead);
    for limit in [3 * SECOND, 3 * RTT] {
        let began = world.now;
        assert_eq!(outcome_of_dial(&mut world), None);
        assert!(world.now - began < limit);
    }
}

#[test]
fn they_return_to_the_clients_own_port_if_a_firewall_passes_no_other() {
    let mut world = rebinding_pair();
    world.lose(|_| true);
    assert_eq!(outcome_of_dial(&mut world), Some(ConnectionError::HandshakeTimedOut));
    let (own, server) = (world[CLIENT].address, world[SERVER].address);
    world.lose(move |datagram| datagram.to == server && datagram.from != own);
    for limit in [3 * SECOND, 3 * RTT] {
        let began = world.now;
        assert_eq!(outcome_of_dial(&mut world), None);
        assert!(world.now - began < limit);
    }
}

#[test]
fn a_server_that_is_only_slow_sees_one_port() {
    let mut world = rebinding_pair();
    world.one_way = SECOND;
    assert_eq!((outcome_of_dial(&mut world), ports_used(&world)), (None, 1));
}

/// Puts a second gateway behind the first one's address. A flow stays with the one that was named when it began.
fn balance(world: &mut World) -> (HostId, Rc<Cell<SocketAddr>>) {
    let second = world.add_server(|setup| setup.identity = Identity::Numbered(2));
    let (shared, inner) = (world[SERVER].address, world[second].address);
    let (named, mut flows) = (Rc::new(Cell::new(shared)), HashMap::new());
    let rule = named.clone();
    world.set_link(move |datagram| {
        if datagram.to == shared {
            datagram.to = *flows.entry(datagram.from).or_insert(rule.get());
        } else if datagram.from == inner {
            datagram.from = shared;
        }
        Fate::Pass
    });
    (second, named)
}

#[test]
fn a_dial_that_follows_a_refusal_for_a_drain_gets_past_the_balancer() {
    let mut world = rebinding_pair();
    let (second, named) = balance(&mut world);
    world[SERVER].endpoint.stop_accepting();
    assert_eq!(outcome_of_dial(&mut world).unwrap().refused(), Some(Refused::Draining));
    named.set(world[second].address);
    assert_eq!(outcome_of_dial(&mut world), None);
}

#[test]
fn failovers_behind_a_balancer_leave_a_gateway_that_drains_stops_or_dies_and_share_a_port() {
    let drain: fn(&mut World) = |world| world[SERVER].endpoint.drain(1000, Duration::ZERO, 0);
    let endings = [(drain, SECOND), (|it| it[SERVER].endpoint.shut_down(), SECOND), (|it| it.kill(SERVER), 3 * SECOND)];
    for (end, limit) in endings {
        let mut world = rebinding_pair();
        let (second, named) = balance(&mut world);
        for _ in 0..50 {
            let (dial, phone) = (Dial::new(world.client_tls(), named.get(), NAME), &world[CLIENT]);
            phone.endpoint.dial_any(vec![dial], FailoverConfig::default(), phone.service.clone()).unwrap();
        }
        world.run_for(15 * SECOND);
        named.set(world[second].address);
        end(&mut world);
        world.expect(limit, |world| world[CLIENT].accepted().len() == 100);
        world.run_for(40 * SECOND);
        let open = world[second].accepted().iter().filter(|app| app.error().is_none()).count();
        assert_eq!((open, world[CLIENT].accepted().len(), ports_used(&world)), (50, 100, 2));
    }
}

#[test]
fn a_failover_that_began_before_its_gateway_was_mapped_connects_soon_after() {
    for late in [SECOND, 5 * SECOND] {
        let mut world = rebinding_pair();
        let (second, named) = balance(&mut world);
        world.kill(SERVER);
        let (dial, phone) = (Dial::new(world.client_tls(), named.get(), NAME), &world[CLIENT]);
        phone.endpoint.dial_any(vec![dial], FailoverConfig::default(), phone.service.clone()).unwrap();
        world.run_for(late);
        named.set(world[second].address);
        world.expect(3 * SECOND, |world| world[CLIENT].accepted().len() == 1);
    }
}

#[test]
fn a_failover_that_takes_any_gateway_gets_past_a_balancers_full_one_and_its_bad_certificate() {
    for is_full in [true, false] {
        let mut world = rebinding_pair();
        let (shared, own) = (world[SERVER].address, world[CLIENT].address);
        let bad = add_bad_server(&mut world, is_full);
        world.set_link(move |datagram| {
            if (datagram.from, datagram.to) == (own, shared) {
                datagram.to = bad;
            } else if datagram.from == bad {
                datagram.from = shared;
            }
            Fate::Pass
        });
        let (dial, phone, mut config) =
            (Dial::new(world.client_tls(), shared, NAME), &world[CLIENT], FailoverConfig::default());
        config.dials_ahead = 3;
        phone.endpoint.dial_any(vec![dial], config, phone.service.clone()).unwrap();
        world.expect(5 * SECOND, |world| world[CLIENT].accepted().len() == 1);
    }
}

/// A server that has no room, or else a certificate that the client does not trust.
pub fn add_bad_server(world: &mut World, is_full: bool) -> SocketAddr {
    let server = world.add_server(|setup| match is_full {
        true => setup.config.connections_max = 1,
        false => setup.server.as_mut().unwrap().0 = Credentials::new(0).server().build().unwrap(),
    });
    let (address, stranger) = (world[server].address, world.add_client(|_| {}));
    world.dial_through(stranger, Dial::new(world.client_tls(), address, NAME), |recorder| recorder);
    world.run_for(SECOND);
    address
}
