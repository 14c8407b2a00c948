//! A route is kept or given up for what it answers, however long that takes.

use super::*;
use moorline_core::keys::Identity;

#[test]
fn a_move_is_told_although_the_server_is_heard_before_any_challenge_gets_through() {
    let mut world = two_networks();
    let ((client, _), mut moved_at) = (world.connect(), None);
    world.turn(&client, |turn| turn.allow_metered(true));
    world.set_link(move |it| {
        // Only a challenge by the route in use has a PING beside it.
        let validates = is_up(it) && it.has(is_challenge) && it.has(|frame| frame == Frame::Ping);
        let is_lost = is_on(it, WIFI) || validates && it.sent < *moved_at.get_or_insert(it.sent) + 3 * SECOND;
        if is_lost { Fate::Lose } else { Fate::Pass }
    });
    world.upload(&client, 100);
    world.run_for(5 * SECOND);
    let told = client.log().paths.pop();
    assert_eq!(told.and_then(|route| route.network()), Some(CELLULAR));
}

#[test]
fn wifi_that_drops_large_datagrams_is_left() {
    for watch in [None, Some(WATCH)] {
        for (sender, ways) in [(1, &[false, true][..]), (1, &[false]), (0, &[false, true]), (0, &[true])] {
            let mut game = Match::new(watch);
            let is_lost = move |it: &Datagram| it.bytes.len() > 1172 && ways.contains(&is_up(it));
            set_wifi(&mut game.world, move |it| if is_lost(it) { Fate::Lose } else { Fate::Pass });
            let stream = game.world.upload(&game.ends[sender], 200_000);
            game.play(6 * SECOND);
            assert_eq!(game.ends[1 - sender].read_len(stream), 200_000, "{watch:?} {sender} {ways:?}");
            game.play(20 * SECOND);
            assert_eq!(game.moves(), [CELLULAR]);
        }
    }
}

#[test]
fn a_connection_returns_to_a_better_network_however_slow_that_is() {
    for one_way in [300, 450, 700].map(|it| it * MS) {
        let mut world = two_networks();
        set_wifi(&mut world, |_| Fate::Lose);
        let (client, _) = world.connect();
        set_wifi(&mut world, move |_| Fate::Delay(one_way));
        world.run_for(15 * SECOND);
        assert_eq!(world.turn(&client, |turn| turn.route().network()), Some(WIFI), "{one_way}");
    }
}

#[test]
fn a_listener_follows_when_a_socket_that_it_shares_is_replaced() {
    let mut game = Match::new(None);
    let (listener, server) = game.world.connect();
    // The next socket then has another port.
    let now = game.world.now;
    game.world[CLIENT].rebind(now);
    game.play(3 * SECOND);
    let old = game.world.turn(&server, |turn| turn.route().remote);
    game.world.lose(move |it| it.to == old);
    game.world[CLIENT].datagram_size_max = 0;
    game.play(SECOND);
    game.world[CLIENT].datagram_size_max = usize::MAX;
    let stream = game.world.upload(&server, 100);
    game.world.expect_whole(2 * SECOND, &listener, stream, 100);
}

#[test]
fn a_listener_shows_the_new_address_of_a_listed_network_under_a_new_id() {
    for is_relisted in [true, false] {
        let mut world = two_networks();
        let (client, server) = world.connect();
        let last = world.wire.iter().rfind(|it| is_up(it)).unwrap().clone();
        let (old, new) = (last.from, SocketAddr::new(CLIENT.ip(1, 2), last.from.port()));
        world.set_link(move |it| {
            match (it.from == old, it.to == new) {
                (true, _) => it.from = new,
                (_, true) => it.to = old,
                _ => return Fate::Lose,
            }
            Fate::Pass
        });
        world.wire.clear();
        if is_relisted {
            world[CLIENT].endpoint.set_networks(&[CELLULAR]).unwrap();
            world.run_for(SECOND);
            world[CLIENT].endpoint.set_networks(&[WIFI, CELLULAR]).unwrap();
        } else {
            let now = world.now;
            world[CLIENT].rebind(now);
        }
        let stream = world.upload(&server, 100);
        world.expect_whole(SECOND, &client, stream, 100);
        assert!(world.wire.iter().all(|it| it.bytes[1..9] != last.bytes[1..9]));
    }
}

#[test]
fn a_connection_finds_its_server_among_the_addresses_of_the_other_ip_version() {
    assert!(finds_its_server_behind(1) && finds_its_server_behind(2));
}

/// Each that is challenged takes an ID.
#[test]
#[should_panic(expected = "it was not found")]
fn it_does_so_behind_many_living_servers_too() {
    assert!(finds_its_server_behind(6), "it was not found");
}

fn finds_its_server_behind(strangers: u16) -> bool {
    let mut world = World::pair(|_| {});
    let strangers = Vec::from_iter((2..2 + strangers).map(|number| {
        let host = world.add_server(|setup| setup.identity = Identity::Numbered(number));
        world[host].address
    }));
    let [v6, dead] = ["[2001:db8::1]:443", "192.0.2.1:443"].map(|it| it.parse().unwrap());
    let v4 = world[SERVER].address;
    (world[CLIENT].has_ipv6, world[CLIENT].sees_local_address) = (true, false);
    world.set_link(move |it| {
        (it.from, it.to) = (if it.from == v4 { v6 } else { it.from }, if it.to == v6 { v4 } else { it.to });
        Fate::Pass
    });
    let (client, _) = dial(&mut world, &[&[v6, dead], &strangers[..], &[v4]].concat());
    world.quieten();
    world.set_link(move |it| if it.to == v6 { Fate::Lose } else { Fate::Delay(if it.to == v4 { RTT } else { 0 }) });
    let (stream, server) = (world.upload(&client, 100), world[SERVER].accepted().remove(0));
    world.run_until(2 * SECOND, |_| server.read(stream).data == pattern(100))
}

#[test]
fn a_dial_with_several_routes_waits_for_a_server_whose_hook_is_slow() {
    for hook in [3, 4, 8].map(|it| it * SECOND) {
        let mut world = World::new();
        let (chain, key) = (world.credentials.chain.clone(), world.credentials.key.clone_key());
        let key = rustls::sign::CertifiedKey::from_der(chain, key, &rustls::crypto::aws_lc_rs::default_provider());
        let resolver = Arc::new(rustls::sign::SingleCertAndKey::from(key.unwrap()));
        let tls = world.credentials.server().resolver(resolver).build().unwrap();
        let pool = world.threads().tls_pool(hook);
        world.add_server(|setup| (setup.server.as_mut().unwrap().0, setup.tls_pool) = (tls, Some(pool)));
        world.add_client(|_| {});
        world[CLIENT].endpoint.set_networks(&[WIFI, CELLULAR]).unwrap();
        let client = world.dial();
        world.expect(hook + 3 * RTT, |_| client.log().established);
    }
}

/// Each visit takes an ID, and none comes while every answer to a challenge is lost.
#[test]
#[should_panic(expected = "a listed network works")]
fn networks_that_go_just_as_they_answer_do_not_use_up_the_clients_ids() {
    let mut game = Match::new(None);
    game.world.lose(|datagram| is_on(datagram, WIFI) || !datagram.is_long());
    for listed in [&[WIFI, CELLULAR][..], &[WIFI]].repeat(6) {
        game.world[CLIENT].endpoint.set_networks(listed).unwrap();
        game.play(SECOND);
    }
    set_wifi(&mut game.world, |_| Fate::Lose);
    game.world[CLIENT].endpoint.set_networks(&[CELLULAR]).unwrap();
    game.play(2 * SECOND);
    assert!(game.play(SECOND) < 2 * TICK, "the match stands still, although a listed network works");
}

/// The server follows a move to IPv4, which then dies, and keeps challenging the route by IPv6.
#[test]
fn challenges_by_the_ip_version_that_a_client_has_left_leave_it_an_id_to_go_back() {
    let mut world = World::pair(|_| {});
    let (v4, v6) = (world[SERVER].address, "[2001:db8::1]:443".parse().unwrap());
    (world[CLIENT].has_ipv6, world[CLIENT].sees_local_address) = (true, false);
    world[CLIENT].address = CLIENT.address();
    let (own, seen) = (world[CLIENT].address, world.new_address());
    let pass = |world: &mut World, passes: fn(&Datagram, bool) -> bool| {
        world.set_link(move |it| {
            let is_v6 = it.to == v6 || it.to == seen;
            let fate = if passes(it, is_v6) { Fate::Pass } else { Fate::Lose };
            if is_v6 {
                (it.from, it.to) = if it.to == v6 { (seen, v4) } else { (v6, own) };
            }
            fate
        });
    };
    pass(&mut world, |_, _| true);
    let (client, _) = dial(&mut world, &[v6, v4]);
    world.quieten();
    pass(&mut world, |it, is_v6| !(is_v6 || is_up(it) && it.has(|frame| matches!(frame, Frame::PathResponse(_)))));
    world.upload(&client, 100);
    world.expect(2 * SECOND, |_| !client.log().paths.is_empty());
    pass(&mut world, |it, is_v6| is_v6 && it.has(|frame| matches!(frame, Frame::PathChallenge(_))) && !is_up(it));
    let (stream, server) = (world.upload(&client, 100), world[SERVER].accepted().remove(0));
    world.run_for(3 * SECOND);
    pass(&mut world, |_, is_v6| is_v6);
    assert!(world.run_until(3 * SECOND, |_| server.read_len(stream) == 100), "it stalls beside a route that works");
}

#[test]
fn a_socket_or_a_listing_that_keeps_changing_in_an_outage_leaves_an_id_for_its_end() {
    for (rounds, breaks) in (1..14).flat_map(|it| [(it, false), (it, true)]) {
        for dead in [WIFI, CELLULAR] {
            let mut game = Match::new(None);
            game.world.lose(|_| true);
            game.world[CLIENT].datagram_size_max = if breaks { 0 } else { usize::MAX };
            for listed in [&[CELLULAR][..], &[WIFI, CELLULAR]].repeat(rounds) {
                game.world[CLIENT].endpoint.set_networks(if breaks { &[WIFI, CELLULAR] } else { listed }).unwrap();
                game.play(SECOND);
            }
            game.world[CLIENT].datagram_size_max = usize::MAX;
            game.world.lose(move |it| is_on(it, dead));
            game.play(2 * SECOND + 3 * RTT);
            assert!(game.play(SECOND) < 2 * TICK, "{rounds} rounds, {breaks}, {dead:?}");
        }
    }
}

#[test]
fn a_server_that_fell_silent_in_a_handshake_does_not_keep_dials_off_wifi_once_that_has_carried_a_connection() {
    let mut world = two_networks();
    world.lose(|it| is_up(it) && it.has_level(Level::Handshake) || !it.is_long());
    let first = world.dial();
    world.run_for(40 * SECOND);
    assert!(first.log().established && first.error().is_some());
    set_wifi(&mut world, |_| Fate::Pass);
    let _returns = world.connect();
    world.run_for(5 * SECOND);
    let (client, _) = world.connect();
    assert_eq!(world.turn(&client, |turn| turn.route().network()), Some(WIFI));
}
