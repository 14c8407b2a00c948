//! A phone whose tunnels end, stall or work only one way.

use super::ferry::{Ferry, pass_udp, trust_ferry};
use super::*;
use moorline_core::FailoverConfig;

fn on_tcp() -> (World, Ferry, App, App) {
    let mut world = World::pair(trust_ferry);
    let ferry = Ferry::new(&mut world);
    let (client, server) = ferry.connect(&mut world);
    (world, ferry, client, server)
}

/// Its UDP has just been blocked.
fn leaving_udp(configure: impl FnOnce(&mut World, &Ferry)) -> (World, Ferry, App, App) {
    let mut world = World::pair(trust_ferry);
    let ferry = Ferry::new(&mut world);
    configure(&mut world, &ferry);
    pass_udp(&mut world, |_| true);
    let (client, server) = ferry.connect(&mut world);
    pass_udp(&mut world, |_| false);
    (world, ferry, client, server)
}

fn use_inner_address(world: &mut World, ferry: &Ferry) {
    world[SERVER].other_address = Some(world.new_address());
    ferry.state().gateway = world[SERVER].other_address;
}

#[test]
fn a_run_of_short_lived_tunnels_does_not_leave_the_gateway_without_ids() {
    for changes_address in [false, true] {
        let (mut world, ferry, client, server) = on_tcp();
        if changes_address {
            use_inner_address(&mut world, &ferry);
        }
        ferry.state().is_short_lived = true;
        ferry.end_tunnels();
        ferry.run_for(&mut world, 6 * SECOND);
        ferry.state().is_short_lived = false;
        assert!(ferry.works_within(&mut world, 2 * SECOND, &client, &server), "{changes_address}");
    }
}

#[test]
fn a_dial_sends_its_hello_by_each_new_tunnel() {
    let (mut world, ferry) = without_udp();
    ferry.state().deaf_up_to = usize::MAX;
    let client = world.dial();
    // Its next probe timeout would come after the handshake's.
    ferry.run_for(&mut world, 7500 * MS);
    ferry.state().deaf_up_to = 0;
    ferry.end_tunnels();
    assert!(ferry.run_until(&mut world, 3 * SECOND, || client.log().established), "{:?}", client.error());
}

fn without_udp() -> (World, Ferry) {
    let mut world = World::pair(trust_ferry);
    let (ferry, now) = (Ferry::new(&mut world), world.now);
    world[CLIENT].configure_workers(now, |worker| worker.with_tunnels(Box::new(ferry.clone()), false));
    (world, ferry)
}

/// The server answers a handshake only by the tunnel that began it.
#[test]
fn a_dial_whose_tunnel_ends_halfway_through_the_answer_begins_anew() {
    let (mut world, ferry) = without_udp();
    let (tls, mut answers) = (world.credentials.client().post_quantum(true).build().unwrap(), 0);
    world.set_link(move |_| if std::mem::replace(&mut answers, 1) == 0 { Fate::Hold } else { Fate::Lose });
    let client = world.dial_with(CLIENT, world[SERVER].address, tls);
    ferry.run_for(&mut world, 500 * MS);
    assert!(!client.log().established);
    pass_udp(&mut world, |_| false);
    ferry.end_tunnels();
    assert!(ferry.run_until(&mut world, 2 * SECOND, || client.log().established));
}

#[test]
fn a_dial_whose_tunnel_had_opened_waits_for_its_ferrys_restart() {
    let (mut world, ferry) = without_udp();
    ferry.state().deaf_up_to = 1;
    let client = world.dial();
    ferry.run_for(&mut world, 200 * MS);
    ferry.state().refuses = true;
    ferry.end_tunnels();
    ferry.run_for(&mut world, SECOND);
    ferry.state().refuses = false;
    assert!(ferry.run_until(&mut world, 2 * SECOND, || client.log().established), "{:?}", client.error());
}

#[test]
fn a_close_follows_a_phone_to_its_new_tunnel() {
    for (mut world, ferry, client, _) in [on_tcp(), leaving_udp(use_inner_address)] {
        ferry.end_tunnels();
        world.upload(&client, 100);
        world[SERVER].endpoint.drain(1000, Duration::from_secs(10), 7);
        ferry.run_for(&mut world, 2 * SECOND);
        assert!(matches!(client.error(), Some(ConnectionError::PeerClosed { code: 7, .. })), "{:?}", client.error());
    }
}

#[test]
fn a_tunnel_with_the_port_number_of_the_udp_socket_is_another_route() {
    let (mut world, ferry, client, server) = leaving_udp(|world, ferry| {
        world[SERVER].sees_local_address = false;
        ferry.state().player = Some(world[CLIENT].address);
    });
    assert!(ferry.works_within(&mut world, SECOND, &client, &server));
}

#[test]
fn a_tunnel_that_works_only_downwards_is_replaced() {
    let (mut world, ferry, client, server) = on_tcp();
    let dials = ferry.state().dials;
    ferry.state().deaf_up_to = dials;
    assert!(ferry.works_within(&mut world, 2 * SECOND, &client, &server));
}

#[test]
fn streams_on_tcp_move_within_two_seconds_of_the_return_of_their_network_or_ferry() {
    for (outage, refuses) in (1..20).flat_map(|it| [false, true].map(|refuses| (it * 1130 * MS, refuses))) {
        let (mut world, ferry, client, server) = on_tcp();
        if refuses {
            ferry.end_tunnels();
        }
        ferry.state().refuses = refuses;
        ferry.state().is_cut_off = !refuses;
        world.upload(&client, 100);
        ferry.run_for(&mut world, outage);
        ferry.state().refuses = false;
        ferry.state().is_cut_off = false;
        assert!(ferry.works_within(&mut world, 2 * SECOND + 3 * RTT, &client, &server), "{outage} µs, {refuses}");
    }
}

#[test]
fn a_paused_gateway_costs_its_ferry_few_handshakes() {
    let (mut world, ferry, client, server) = on_tcp();
    world[SERVER].paused = true;
    world.upload(&client, 100);
    ferry.run_for(&mut world, 20 * SECOND);
    world[SERVER].paused = false;
    assert!(ferry.works_within(&mut world, 2 * SECOND, &client, &server));
    ferry.run_for(&mut world, 60 * SECOND);
    assert!(ferry.state().dials <= 7);
}

#[test]
fn a_phone_that_waits_at_a_busy_ferry_dials_once_more_after_three_seconds() {
    for (queue, most) in [(2500 * MS, 1), (4 * SECOND, 2), (12 * SECOND, 2)] {
        let (mut world, ferry, client, server) = on_tcp();
        let dials = std::mem::take(&mut ferry.state().dials);
        ferry.state().queue = queue;
        ferry.end_tunnels();
        assert!(ferry.works_within(&mut world, queue + SECOND, &client, &server));
        assert_eq!((dials, ferry.state().dials), (1, most));
    }
}

fn dial_any(world: &mut World) {
    let dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
    world[CLIENT].endpoint.dial_any(vec![dial], FailoverConfig::default(), world[CLIENT].service.clone()).unwrap();
}

#[test]
fn a_failover_keeps_its_connection_through_an_outage_after_which_only_tcp_works() {
    for (outage, had_udp) in (5..40).flat_map(|it| [false, true].map(|had_udp| (it * 370 * MS, had_udp))) {
        let mut world = World::pair(trust_ferry);
        let ferry = Ferry::new(&mut world);
        pass_udp(&mut world, move |_| had_udp);
        dial_any(&mut world);
        ferry.run_for(&mut world, 2 * SECOND);
        let client = world[CLIENT].accepted().remove(0);
        pass_udp(&mut world, |_| false);
        ferry.state().is_cut_off = true;
        world.upload(&client, 100);
        ferry.run_for(&mut world, outage);
        ferry.state().is_cut_off = false;
        ferry.run_for(&mut world, 5 * SECOND);
        assert_eq!(client.error(), None, "{outage} µs, {had_udp}");
    }
}

#[test]
fn a_failover_goes_by_tcp_if_udp_is_cut_after_each_handshake() {
    for one_way in [10 * MS, 100 * MS] {
        let mut world = World::pair(trust_ferry);
        world.one_way = one_way;
        let ferry = Ferry::new(&mut world);
        pass_udp(&mut world, |it| it.is_long() && (is_up(it) || !it.has(|frame| frame == Frame::HandshakeDone)));
        dial_any(&mut world);
        ferry.run_for(&mut world, 8 * SECOND);
        let (client, server) = (world[CLIENT].accepted().pop().unwrap(), world[SERVER].accepted().pop().unwrap());
        assert!(client.log().confirmed, "{one_way}");
        assert!(ferry.works_within(&mut world, SECOND, &client, &server));
    }
}

#[test]
fn a_dead_network_does_not_fail_a_dial_by_a_slow_tunnel() {
    for one_way in (4..=16).map(|it| it * 25 * MS) {
        let mut world = World::pair(trust_ferry);
        world.one_way = one_way;
        world.let_client_rebind();
        let ferry = Ferry::new(&mut world);
        ferry.state().dead_network = Some(CELLULAR);
        world[CLIENT].endpoint.set_networks(&[WIFI, CELLULAR]).unwrap();
        let client = world.dial();
        assert!(ferry.run_until(&mut world, SECOND + 8 * one_way, || client.log().established), "{one_way}");
    }
}

#[test]
fn a_close_is_told_once_tcp_has_taken_it_or_after_250_ms() {
    for is_taken in [true, false] {
        let (mut world, ferry, client, _) = on_tcp();
        ferry.state().unsent = 1;
        ferry.state().is_cut_off = true;
        client.connection.close(0, "").unwrap();
        ferry.run_for(&mut world, 200 * MS);
        assert_eq!(client.error(), None);
        ferry.state().unsent = (!is_taken).into();
        ferry.run_for(&mut world, if is_taken { 5 * MS } else { 55 * MS });
        assert_eq!(client.error(), Some(ConnectionError::Closed { delivered: true }));
    }
}
