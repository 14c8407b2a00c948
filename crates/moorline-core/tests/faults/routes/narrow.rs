//! Routes that drop large datagrams answer every probe, so each takes an ID for its challenge.

use super::ferry::{Ferry, pass_udp, trust_ferry};
use super::*;

/// Both networks reach the server by either IP version, unless a datagram `is_lost`. IPv6 shows as another port.
fn set_dual_stack(world: &mut World, v6: SocketAddr, is_lost: impl Fn(&Datagram) -> bool + 'static) {
    let (v4, mut by_v6) = (world[SERVER].address, Vec::new());
    let twin = |it: SocketAddr| SocketAddr::new(it.ip(), it.port() ^ 0x2000);
    by_v6.extend(world.wire.iter().filter(|it| it.to == v6).map(|it| twin(it.from)));
    world.set_link(move |it| {
        if !is_on(it, WIFI) && !is_on(it, CELLULAR) {
            return Fate::Hold;
        }
        if it.to == v6 {
            (it.from, it.to) = (twin(it.from), v4);
            by_v6.push(it.from);
        } else if by_v6.contains(&it.to) {
            (it.from, it.to) = (v6, twin(it.to));
        }
        if is_lost(it) { Fate::Lose } else { Fate::Pass }
    });
}

fn is_too_large(it: &Datagram) -> bool {
    it.bytes.len() > 1100 && (is_on(it, CELLULAR) || !is_up(it))
}

fn is_new_id(frame: Frame<'_>) -> bool {
    matches!(frame, Frame::NewConnectionId { .. })
}

#[test]
fn a_phone_that_was_rebound_in_an_outage_leaves_four_narrow_routes_for_tcp() {
    expect_move_to_tcp(is_too_large);
}

/// A gateway sends them beside its repairs.
#[test]
fn it_does_so_although_no_new_id_reaches_it() {
    expect_move_to_tcp(|it| is_too_large(it) || !is_up(it) && it.has(is_new_id));
}

fn expect_move_to_tcp(is_lost: fn(&Datagram) -> bool) {
    for (one_way, outage) in [1, 10, 25].into_iter().flat_map(|it| [300, 1000, 3000].map(|ms| (it * MS, ms * MS))) {
        let mut world = World::new();
        world.one_way = one_way;
        let mut world = world.with_pair(trust_ferry);
        let (ferry, v6) = (Ferry::new(&mut world), "[2001:db8::1]:443".parse().unwrap());
        ferry.state().gateway = Some(world[SERVER].address);
        (world[CLIENT].has_ipv6, world[CLIENT].sees_local_address) = (true, false);
        world[CLIENT].endpoint.set_networks(&[WIFI, CELLULAR]).unwrap();
        set_dual_stack(&mut world, v6, |_| false);
        let addresses = [world[SERVER].address, v6];
        let (client, _) = dial(&mut world, &addresses);
        world.turn(&client, |turn| turn.allow_metered(true));
        ferry.run_for(&mut world, SECOND);
        let server = world[SERVER].accepted().remove(0);
        let (ticks, download) = (world.open(&client), world.open(&server));
        let play = |world: &mut World, span: Micros| {
            for _ in 0..span / (100 * MS) {
                client.connection.post(ticks, vec![0; 50].into()).unwrap();
                server.connection.post(download, vec![0; 2000].into()).unwrap();
                ferry.run_for(world, 100 * MS);
            }
        };
        play(&mut world, SECOND);

        set_dual_stack(&mut world, v6, |_| true);
        ferry.state().is_cut_off = true;
        let now = world.now;
        world[CLIENT].rebind(now);
        play(&mut world, outage);
        set_dual_stack(&mut world, v6, is_lost);
        ferry.state().is_cut_off = false;
        let read = client.read_len(download);
        play(&mut world, 2 * SECOND + 6 * one_way);
        assert!(client.read_len(download) > read + 4000, "{one_way} µs each way, and an outage of {outage} µs");
    }
}

/// Wi-Fi is dead, while the cellular network comes and goes, answers probes, and so takes an ID at each visit.
fn reaches_tcp_without_a_spare_id(visits: usize, refuge: Network) -> bool {
    let mut world = World::pair(trust_ferry);
    let ferry = Ferry::new(&mut world);
    world[CLIENT].endpoint.set_networks(&[WIFI]).unwrap();
    pass_udp(&mut world, |_| true);
    let (client, server) = ferry.connect(&mut world);
    world.turn(&client, |turn| turn.allow_metered(true));
    ferry.state().is_cut_off = true;
    pass_udp(&mut world, |it| is_on(it, CELLULAR) && it.is_long());
    world.upload(&client, 100);
    for listed in [&[WIFI][..], &[WIFI, CELLULAR]].repeat(visits) {
        world[CLIENT].endpoint.set_networks(listed).unwrap();
        ferry.run_for(&mut world, SECOND);
    }
    ferry.state().is_cut_off = false;
    ferry.state().dead_network = Some(if refuge == WIFI { CELLULAR } else { WIFI });
    let works = ferry.works_within(&mut world, 2 * SECOND + 7 * RTT, &client, &server);
    assert!(!works || world.turn(&client, |turn| turn.route().network()) == Some(refuge));
    works
}

#[test]
fn a_tunnel_takes_the_id_that_udp_has_spent_on_its_network() {
    assert_eq!(Vec::from_iter((1..=4).filter(|&visits| !reaches_tcp_without_a_spare_id(visits, CELLULAR))), []);
}

#[test]
fn it_may_be_the_id_in_use() {
    assert_eq!(Vec::from_iter((1..=7).filter(|&visits| !reaches_tcp_without_a_spare_id(visits, WIFI))), []);
}

/// A phone is suspended while only TCP works, and has new addresses once it has been `awake` so long. Wi-Fi's TCP is then
/// dead, and a datagram may be lost. Returns how long its download stands still.
fn wait_after_new_addresses(one_way: Micros, awake: Micros, is_lost: fn(&Datagram) -> bool) -> Micros {
    let mut world = World::new();
    world.one_way = one_way;
    let mut world = world.with_pair(trust_ferry);
    let (ferry, v6) = (Ferry::new(&mut world), "[2001:db8::1]:443".parse().unwrap());
    ferry.state().gateway = Some(world[SERVER].address);
    ferry.state().queue = 100 * MS;
    (world[CLIENT].has_ipv6, world[CLIENT].sees_local_address) = (true, false);
    world[CLIENT].endpoint.set_networks(&[WIFI, CELLULAR]).unwrap();
    set_dual_stack(&mut world, v6, |_| false);
    let addresses = [world[SERVER].address, v6];
    let (client, _) = dial(&mut world, &addresses);
    let watch = Watch { silence: Duration::from_millis(300), ..WATCH };
    world.turn(&client, move |turn| (turn.allow_metered(true), turn.set_watch(Some(watch))));
    ferry.run_for(&mut world, SECOND);
    let server = world[SERVER].accepted().remove(0);
    let download = world.open(&server);
    let play = |world: &mut World, span: Micros| {
        for _ in 0..span / (100 * MS) {
            server.connection.post(download, vec![0; 2000].into()).unwrap();
            ferry.run_for(world, 100 * MS);
        }
    };
    play(&mut world, SECOND);
    set_dual_stack(&mut world, v6, |it| is_on(it, CELLULAR) || !is_up(it));
    for (is_paused, span) in [(true, 2 * SECOND), (false, awake)] {
        world[CLIENT].paused = is_paused;
        play(&mut world, span);
    }

    set_dual_stack(&mut world, v6, is_lost);
    ferry.state().dead_network = Some(WIFI);
    ferry.end_tunnels();
    let (start, read) = (world.now, client.read_len(download));
    world[CLIENT].rebind(start);
    world[CLIENT].endpoint.set_networks(&[WIFI, CELLULAR]).unwrap();
    server.connection.post(download, vec![0; 5000].into()).unwrap();
    assert!(ferry.run_until(&mut world, 10 * SECOND, || client.read_len(download) > read), "it never moves");
    world.now - start
}

fn expect_no_long_wait_after_new_addresses(is_lost: fn(&Datagram) -> bool) {
    let cases = [1, 25].into_iter().flat_map(|it| [0, 300, 600, 1000, 3000].map(|ms| (it * MS, ms * MS)));
    let waits = cases.map(|(one_way, awake)| (one_way, awake, wait_after_new_addresses(one_way, awake, is_lost)));
    let late = Vec::from_iter(waits.filter(|&(one_way, _, wait)| wait > 2 * SECOND + 6 * one_way));
    assert_eq!(late, [], "it has waited beside a route that works");
}

#[test]
fn a_phone_with_new_addresses_finds_the_network_whose_udp_works() {
    expect_no_long_wait_after_new_addresses(|it| !is_up(it) && is_on(it, WIFI));
}

#[test]
fn it_reaches_tcp_as_soon_if_that_udp_drops_large_datagrams() {
    expect_no_long_wait_after_new_addresses(|it| !is_up(it) && (is_on(it, WIFI) || is_too_large(it)));
}

#[test]
fn and_if_the_udp_of_both_networks_does() {
    expect_no_long_wait_after_new_addresses(|it| !is_up(it) && is_too_large(it));
}

/// The routes by UDP answer first, and the search's challenges have backed off by the tunnel's turn.
#[test]
#[should_panic(expected = "it has waited beside a route that works")]
fn and_on_a_longer_path() {
    let wait = wait_after_new_addresses(60 * MS, 0, |it| !is_up(it) && is_too_large(it));
    assert!(wait <= 2 * SECOND + 6 * 60 * MS, "it has waited beside a route that works for {wait} µs");
}
