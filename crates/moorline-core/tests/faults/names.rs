//! Dials to a name, whose look-ups the test answers.

use crate::dead_flows::add_bad_server;
use crate::harness::*;
use moorline_core::keys::Identity;
use moorline_core::{Dial, FailoverConfig, Lookup, Network, Refused};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

const NO_ROUTE: &str = "[2001:db8::1]:4000";

/// It answers at once if it has records, and otherwise keeps the question.
#[derive(Clone, Default)]
struct Names(Arc<Mutex<Zone>>);

#[derive(Default)]
struct Zone {
    records: Option<Vec<SocketAddr>>,
    kept: Vec<Lookup>,
}

impl Names {
    fn set(&self, records: Option<&[SocketAddr]>) {
        self.0.lock().unwrap().records = records.map(Vec::from);
    }

    fn take_kept(&self) -> Vec<Lookup> {
        std::mem::take(&mut self.0.lock().unwrap().kept)
    }

    fn plan(&self, world: &World) -> Dial {
        let names = self.clone();
        let resolver = move |lookup: Lookup| match &mut *names.0.lock().unwrap() {
            Zone { records: Some(records), .. } => lookup.answer(Ok(records.clone())),
            Zone { kept, .. } => kept.push(lookup),
        };
        Dial::to_host(world.client_tls(), NAME, HostId::PORT, Arc::new(resolver))
    }

    fn dial(&self, world: &mut World) -> App {
        world.dial_through(CLIENT, self.plan(world), |recorder| recorder)
    }

    fn connect(&self, world: &mut World, limit: u64) -> Result<SocketAddr, ConnectionError> {
        let app = self.dial(world);
        world.expect(limit, |_| app.log().confirmed || app.error().is_some());
        app.error().map_or_else(|| Ok(world.turn(&app, |turn| turn.route()).remote), Err)
    }
}

fn scene() -> (World, Names, [SocketAddr; 2]) {
    let mut world = World::pair(|config| config.transport.keep_alive = Some(std::time::Duration::from_secs(1)));
    let second = world.add_server(|setup| setup.identity = Identity::Numbered(2));
    let servers = [SERVER, second].map(|host| world[host].address);
    (world, Names::default(), servers)
}

#[test]
fn an_address_with_no_route_costs_nothing_and_a_dead_one_a_quarter_of_a_second() {
    let (mut world, names, [first, second]) = scene();
    names.set(Some(&[first, second, NO_ROUTE.parse().unwrap()]));
    assert_eq!(names.connect(&mut world, 3 * RTT), Ok(first));
    assert_eq!(world[CLIENT].endpoint.servers(), [first]);
    world.kill(SERVER);
    assert_eq!(names.connect(&mut world, 250 * MS + 3 * RTT), Ok(second));
}

#[test]
fn nothing_is_sent_for_a_name_that_fails_is_slow_or_is_given_up() {
    let (mut world, names, _) = scene();
    let error = names.connect(&mut world, 11 * SECOND).unwrap_err().to_string();
    assert!(error.contains(&format!("cannot resolve {NAME}: no answer came in time")), "{error}");
    let [aborted, dropped] = [(); 2].map(|()| names.dial(&mut world));
    world.run_for(SECOND);
    aborted.connection.abort(0, "").unwrap();
    drop(names.take_kept());
    world.run_for(MS);
    assert!(aborted.error().is_some() && matches!(dropped.error(), Some(ConnectionError::Unreachable { .. })));
    names.set(Some(&[]));
    assert!(names.connect(&mut world, MS).unwrap_err().to_string().contains("it has no address"));
    world.run_for(10 * SECOND);
    assert!(world.wire.is_empty());
}

#[test]
fn the_last_answer_serves_only_while_the_name_servers_fail_even_if_it_came_too_late() {
    let (mut world, names, [first, second]) = scene();
    names.connect(&mut world, 11 * SECOND).unwrap_err();
    names.take_kept().remove(0).answer(Ok(vec![first]));
    assert_eq!(names.connect(&mut world, 500 * MS + 3 * RTT), Ok(first));
    names.take_kept().remove(0).answer(Err(std::io::Error::other("too late")));
    names.set(Some(&[]));
    assert_eq!(names.connect(&mut world, 3 * RTT), Ok(first));
    names.set(Some(&[second]));
    assert_eq!(names.connect(&mut world, 3 * RTT), Ok(second));
}

#[test]
fn the_next_network_is_asked_only_if_the_first_brings_no_connection() {
    let (mut world, names, [first, _]) = scene();
    let networks = [Network::unmetered(1), Network::metered(2)];
    world[CLIENT].endpoint.set_networks(&networks).unwrap();
    for answering in [0, 1] {
        let app = names.dial(&mut world);
        world.run_for(10 * MS + answering as u64 * 250 * MS);
        let mut kept = names.take_kept();
        assert!(kept.iter().map(|it| &it.network).eq(&networks[..=answering]));
        kept.remove(answering).answer(Ok(vec![first]));
        world.run_for(SECOND);
        assert!(app.log().confirmed && names.take_kept().is_empty());
    }
}

#[test]
fn a_draining_address_does_not_win_the_next_race() {
    let (mut world, names, servers) = scene();
    names.set(Some(&servers));
    world[SERVER].endpoint.stop_accepting();
    assert_eq!(names.connect(&mut world, SECOND).unwrap_err().refused(), Some(Refused::Draining));
    assert_eq!(names.connect(&mut world, 3 * RTT), Ok(servers[1]));
}

#[test]
fn a_failover_outlasts_its_name_servers_and_follows_the_name_to_a_new_address() {
    let (mut world, names, [first, second]) = scene();
    let phone = &world[CLIENT];
    phone.endpoint.dial_any(vec![names.plan(&world)], FailoverConfig::default(), phone.service.clone()).unwrap();
    world.run_for(2100 * MS);
    assert!(format!("{:?}", world[CLIENT].failures()).contains("cannot resolve"));
    names.set(Some(&[first]));
    world.expect(10 * SECOND, |world| world[CLIENT].accepted().len() == 1);
    world.run_for(15 * SECOND);
    names.set(Some(&[second]));
    world.kill(SERVER);
    world.expect(3 * SECOND, |world| world[CLIENT].accepted().len() == 2);
    let moved = world[CLIENT].accepted().remove(1);
    assert_eq!(world.turn(&moved, |turn| turn.route()).remote, second);
}

#[test]
fn a_failover_backs_off_from_a_name_that_fails_at_once() {
    let (mut world, names, _) = scene();
    let phone = &world[CLIENT];
    phone.endpoint.dial_any(vec![names.plan(&world)], FailoverConfig::default(), phone.service.clone()).unwrap();
    let mut lookups = 0;
    for _ in 0..6000 {
        world.run_for(10 * MS);
        lookups += names.take_kept().len();
    }
    assert!((8..30).contains(&lookups), "{lookups} in a minute");
}

#[test]
fn a_slow_answer_is_awaited_although_the_last_one_has_no_route_on_this_network() {
    let (mut world, names, [first, _]) = scene();
    names.set(Some(&[NO_ROUTE.parse().unwrap()]));
    names.connect(&mut world, MS).unwrap_err();
    names.set(None);
    for answer in [vec![], vec![NO_ROUTE.parse().unwrap()], vec![first]] {
        let (app, works) = (names.dial(&mut world), answer == [first]);
        world.run_for(3 * SECOND);
        assert_eq!(app.error(), None);
        names.take_kept().remove(0).answer(Ok(answer));
        world.run_for(3 * RTT);
        assert_eq!([app.error().is_none(), app.log().confirmed], [works; 2]);
    }
}

#[test]
fn an_address_that_comes_after_the_handshake_is_tried_when_the_other_ip_version_fails() {
    let (mut world, names, [v4, _]) = scene();
    let v6: SocketAddr = "[2001:db8::1]:443".parse().unwrap();
    (world[CLIENT].has_ipv6, world[CLIENT].sees_local_address) = (true, false);
    let client = names.dial(&mut world);
    world.run_for(MS);
    let lookup = names.take_kept().remove(0);
    lookup.answer_in_part(vec![v4]);
    world.run_for(SECOND);
    lookup.answer(Ok(vec![v6, v4]));
    world.run_for(SECOND);
    world.set_link(move |it| {
        let is_lost = it.to == v4;
        (it.from, it.to) = (if it.from == v4 { v6 } else { it.from }, if it.to == v6 { v4 } else { it.to });
        if is_lost { Fate::Lose } else { Fate::Pass }
    });
    let (stream, server) = (world.upload(&client, 100), world[SERVER].accepted().remove(0));
    world.expect_whole(2 * SECOND, &server, stream, 100);
}

#[test]
fn a_failover_goes_on_to_a_names_next_address_after_any_refusal() {
    for is_full in [true, false] {
        let (mut world, names, [good, _]) = scene();
        let bad = [(); 2].map(|()| add_bad_server(&mut world, is_full));
        names.set(Some(&[bad[0], bad[1], good]));
        let phone = &world[CLIENT];
        phone.endpoint.dial_any(vec![names.plan(&world)], FailoverConfig::default(), phone.service.clone()).unwrap();
        world.expect(40 * SECOND, |world| world[CLIENT].accepted().len() == 1);
    }
}

#[test]
fn a_failover_ends_once_each_address_of_its_name_has_failed_in_tls() {
    let (mut world, names, _) = scene();
    let bad = [(); 3].map(|()| add_bad_server(&mut world, false));
    names.set(Some(&bad));
    let phone = &world[CLIENT];
    let failover = phone.endpoint.dial_any(vec![names.plan(&world)], FailoverConfig::default(), phone.service.clone());
    world.run_for(SECOND);
    assert!(failover.unwrap().end_cause().is_some());
    assert_eq!(world[CLIENT].failures().len(), 3);
}
