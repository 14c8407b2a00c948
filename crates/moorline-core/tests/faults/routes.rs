//! A phone with two networks, and a server with two addresses. The ferry's seeds play TCP.

mod absence;
mod evidence;
mod ferry;
mod narrow;
mod tunnels;

use crate::harness::*;
use moorline_core::ferry::{TunnelEvent, TunnelId, Tunnels};
use moorline_core::{Dial, Network, Watch};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const WIFI: Network = Network::unmetered(1);
const CELLULAR: Network = Network::metered(2);
const WATCH: Watch = Watch { silence: Duration::from_millis(65), keeps_radio_awake: true };
const TICK: Micros = 50 * MS;

fn is_on(datagram: &Datagram, network: Network) -> bool {
    [datagram.from.ip(), datagram.to.ip()].contains(&CLIENT.ip(network.id() as u16, 1))
}

fn is_up(datagram: &Datagram) -> bool {
    HostId::owning(datagram.from.ip()) == Some(CLIENT)
}

/// Wi-Fi's round trip is 20 ms, and the cellular network's 50 ms.
fn set_wifi(world: &mut World, mut fate: impl FnMut(&Datagram) -> Fate + 'static) {
    world.set_link(move |datagram| if is_on(datagram, CELLULAR) { Fate::Delay(15 * MS) } else { fate(datagram) });
}

fn two_networks() -> World {
    let mut world = World::pair(|_| {});
    world[CLIENT].address = CLIENT.address();
    world[CLIENT].endpoint.set_networks(&[WIFI, CELLULAR]).unwrap();
    set_wifi(&mut world, |_| Fate::Pass);
    world
}

/// Each end sends a tick every 50 ms.
struct Match {
    world: World,
    /// The client's and the server's.
    ends: [App; 2],
    streams: [StreamId; 2],
    /// What has been read of each stream, and when.
    read: [(usize, Instant); 2],
}

impl Match {
    fn new(watch: Option<Watch>) -> Self {
        let mut world = two_networks();
        let ends = <[App; 2]>::from(world.connect());
        world.turn(&ends[0], move |turn| (turn.allow_metered(true), turn.set_watch(watch)));
        let (streams, read) = (ends.each_ref().map(|end| world.open(end)), [(0, world.now); 2]);
        let mut game = Self { world, ends, streams, read };
        game.play(3 * SECOND);
        game
    }

    /// Returns the longest time between two deliveries, either way.
    fn play(&mut self, span: Micros) -> Micros {
        let mut gap = 0;
        for _ in 0..span / MS {
            self.world.run_for(MS);
            for (at, stream) in self.streams.into_iter().enumerate() {
                if self.world.now.0 % TICK / MS == 17 * at as u64 {
                    self.ends[at].connection.run(move |turn| turn.post(stream, &[7; 100]).unwrap()).unwrap();
                }
                let len = self.ends[1 - at].read_len(stream);
                gap = gap.max(self.world.now - self.read[at].1);
                if len > self.read[at].0 {
                    self.read[at] = (len, self.world.now);
                }
            }
        }
        gap
    }

    fn moves(&self) -> Vec<Network> {
        self.ends[0].log().paths.iter().map(|route| route.network().unwrap()).collect()
    }
}

#[test]
fn a_watched_match_leaves_dead_wifi_with_a_gap_under_200_ms_and_returns_with_none() {
    for phase in 0..25 {
        let mut game = Match::new(Some(WATCH));
        game.play(2 * phase * MS);
        set_wifi(&mut game.world, |_| Fate::Lose);
        let gap = game.play(2 * SECOND);
        assert!(gap < 200 * MS, "{gap} µs in phase {phase}");
        set_wifi(&mut game.world, |_| Fate::Pass);
        let gap = game.play(6 * SECOND);
        assert!(gap < 2 * TICK, "{gap} µs for the return in phase {phase}");
        assert_eq!(game.moves(), [CELLULAR, WIFI]);
    }
}

/// The manual's gap is the watch's silence and two round trips. It counts from the first lost tick.
#[test]
fn a_watched_match_leaves_a_dead_way_up_within_the_manuals_gap() {
    for phase in 0..25 {
        let mut game = Match::new(Some(WATCH));
        game.play(2 * phase * MS);
        set_wifi(&mut game.world, |it| if is_up(it) { Fate::Lose } else { Fate::Pass });
        let gap = game.play(2 * SECOND);
        assert!(gap <= TICK + 165 * MS, "{gap} µs in phase {phase}");
    }
}

#[test]
fn wifi_that_fails_in_either_direction_is_left_with_or_without_a_watch() {
    for (watch, limit) in [(Some(WATCH), 300 * MS), (None, SECOND)] {
        for lost_ways in [&[true][..], &[false], &[true, false]] {
            let mut game = Match::new(watch);
            set_wifi(&mut game.world, |it| if lost_ways.contains(&is_up(it)) { Fate::Lose } else { Fate::Pass });
            let gap = game.play(40 * SECOND);
            assert!(gap < limit, "{gap} µs with {watch:?} and {lost_ways:?}");
            assert_eq!(game.moves(), [CELLULAR]);
        }
    }
}

#[test]
fn ten_minutes_of_five_percent_loss_cause_no_move() {
    for watch in [Some(WATCH), None] {
        let (mut game, mut rng) = (Match::new(watch), StdRng::seed_from_u64(1));
        game.world.recording = false;
        set_wifi(&mut game.world, move |_| if rng.random_bool(0.05) { Fate::Lose } else { Fate::Pass });
        game.play(600 * SECOND);
        assert_eq!(game.moves(), [], "{watch:?}");
    }
}

#[test]
fn a_server_that_stalls_causes_no_move_even_if_the_other_network_is_faster() {
    for (watch, wifi_delay) in [(Some(WATCH), 0), (Some(WATCH), 25 * MS), (None, 25 * MS)] {
        let mut game = Match::new(watch);
        set_wifi(&mut game.world, move |_| Fate::Delay(wifi_delay));
        for stall in [40, 100, 300, 700, 2000, 5000] {
            game.play(6 * SECOND);
            game.world[SERVER].paused = true;
            game.play(stall * MS);
            game.world[SERVER].paused = false;
        }
        game.play(SECOND);
        assert_eq!(game.moves(), [], "{watch:?} {wifi_delay}");
    }
}

#[test]
fn wifi_that_pauses_for_its_scans_is_left_only_once() {
    let mut game = Match::new(Some(WATCH));
    set_wifi(&mut game.world, |it| Fate::Delay((140 * MS).saturating_sub(it.sent.0 % (10_007 * MS))));
    game.play(120 * SECOND);
    assert_eq!(game.moves(), [CELLULAR, WIFI]);
}

#[test]
fn a_network_that_fails_after_each_return_must_answer_for_twice_as_long() {
    let mut game = Match::new(Some(WATCH));
    let seconds_away = [(); 3].map(|()| {
        set_wifi(&mut game.world, |_| Fate::Lose);
        game.play(SECOND / 2);
        set_wifi(&mut game.world, |_| Fate::Pass);
        (1..60).find(|_| (game.play(SECOND), game.moves().pop()).1 == Some(WIFI))
    });
    assert_eq!(seconds_away, [3, 6, 12].map(Some));
}

#[test]
fn a_route_that_works_only_upwards_does_not_use_up_the_servers_ids() {
    let mut game = Match::new(Some(WATCH));
    game.world.lose(|datagram| is_on(datagram, WIFI) || !is_up(datagram));
    game.play(20 * SECOND);
    set_wifi(&mut game.world, |_| Fate::Lose);
    game.play(3 * SECOND);
    assert!(game.play(SECOND) < 2 * TICK);
}

#[test]
fn nor_does_one_that_answers_probes_but_loses_the_answers_to_challenges() {
    let mut game = Match::new(Some(WATCH));
    game.world.lose(|datagram| is_on(datagram, WIFI) || !is_up(datagram) && !datagram.is_long());
    game.play(24 * SECOND);
    set_wifi(&mut game.world, |_| Fate::Lose);
    game.play(5 * SECOND);
    assert!(game.play(SECOND) < 2 * TICK);
}

#[test]
fn an_idle_phone_sends_nothing_by_cellular() {
    let mut world = two_networks();
    let (client, server) = world.connect();
    world.turn(&client, |turn| turn.allow_metered(true));
    world.run_for(600 * SECOND);
    world.expect_working(&client, &server);
    assert!(world.wire.iter().all(|datagram| is_on(datagram, WIFI)));
}

#[test]
fn a_download_moves_to_a_metered_network_only_once_that_is_allowed() {
    for listed in [&[WIFI, CELLULAR][..], &[CELLULAR]] {
        let mut world = two_networks();
        let (client, server) = world.connect();
        world.turn(&client, |turn| turn.set_watch(Some(WATCH)));
        let stream = world.upload(&server, 2 << 20);
        world.run_for(2 * RTT);
        set_wifi(&mut world, |_| Fate::Lose);
        world[CLIENT].endpoint.set_networks(listed).unwrap();
        world.run_for(10 * SECOND);
        assert!(world.wire.iter().all(|datagram| is_on(datagram, WIFI)));
        world.turn(&client, |turn| turn.allow_metered(true));
        world.expect_whole(5 * SECOND, &client, stream, 2 << 20);
    }
}

#[test]
fn a_quiet_connection_follows_the_list_of_networks() {
    let mut world = two_networks();
    world[CLIENT].endpoint.set_networks(&[]).unwrap();
    let (client, server) = world.connect();
    for listed in [&[WIFI][..], &[Network::unmetered(3)], &[]] {
        world[CLIENT].endpoint.set_networks(listed).unwrap();
        world.run_for(4 * RTT);
        let route = client.log().paths.pop();
        assert_eq!(route.unwrap().network(), listed.first().copied());
        world.expect_working(&client, &server);
    }
    world.run_for(15 * SECOND);
    assert_eq!(world[CLIENT].sockets(), 1);
    assert!(world[CLIENT].endpoint.set_networks(&[WIFI, Network::metered(WIFI.id())]).is_err());
}

fn dial(world: &mut World, addresses: &[SocketAddr]) -> (App, Micros) {
    let (mut dial, began) = (Dial::new(world.client_tls(), addresses[0], NAME), world.now);
    dial.other_addresses = addresses.into();
    let client = world.dial_through(CLIENT, dial, |recorder| recorder);
    world.expect(11 * SECOND, |_| client.error().is_some() || client.log().established);
    (client, world.now - began)
}

#[test]
fn a_dial_tries_each_address_250_ms_after_the_last_or_at_once_after_a_refusal() {
    let [refused, silent] = ["[2001:db8::1]:443", "192.0.2.1:443"].map(|it| it.parse().unwrap());
    for (first, wait) in [(refused, 0), (silent, 250 * MS)] {
        let mut world = World::pair(|_| {});
        let server = world[SERVER].address;
        let (client, took) = dial(&mut world, &[first, server]);
        assert!((wait + RTT..wait + RTT + 5 * MS).contains(&took), "{took} µs after {first}");
        assert_eq!(world.turn(&client, |turn| turn.route().remote), server);
    }
    let (client, took) = dial(&mut World::pair(|_| {}), &[refused, "[2001:db8::2]:443".parse().unwrap()]);
    assert!(took < MS && matches!(client.error(), Some(ConnectionError::Unreachable { .. })));
}

#[test]
fn a_slow_route_wins_the_race_after_later_ones_were_tried_with_the_same_hello() {
    for admission in [moorline_core::Admission::Accept, moorline_core::Admission::Retry] {
        let mut world = World::pair(|_| {});
        world.one_way = 200 * MS;
        world[SERVER].set_admission(admission);
        let addresses = [world[SERVER].address, "192.0.2.1:443".parse().unwrap()];
        let (client, took) = dial(&mut world, &addresses);
        assert!(client.log().established && took < 810 * MS, "{took} µs");
        let [first, second] = addresses.map(|to| &world.wire.iter().find(|it| it.to == to).unwrap().bytes[1..40]);
        assert_eq!(first, second);
    }
}

#[test]
fn a_dial_goes_to_the_next_network_under_other_ids_even_if_the_first_has_begun_to_answer() {
    for answers in [false, true] {
        let mut world = two_networks();
        world[SERVER].set_admission(moorline_core::Admission::Retry);
        let dies_at = world.now + if answers { RTT } else { 0 };
        set_wifi(&mut world, move |it| if it.sent < dies_at { Fate::Pass } else { Fate::Lose });
        let (client, server) = world.connect();
        world.expect_working(&client, &server);
        let [first, second] = [WIFI, CELLULAR].map(|on| &world.wire.iter().find(|it| is_on(it, on)).unwrap().bytes);
        assert!(first[6..22] != second[6..22] && first[24..40] != second[24..40]);
        assert_eq!(world[SERVER].accepted().len(), 1);
    }
}

#[test]
fn a_handshake_finishes_although_the_clients_address_changes_before_its_finished() {
    let mut world = World::pair(|_| {});
    let (client, old) = (world.dial(), world[CLIENT].address);
    world.lose(move |datagram| datagram.from == old && datagram.has_level(Level::Handshake));
    world.expect(SECOND, |_| client.log().established);
    world[CLIENT].address = world.new_address();
    world.expect(2 * SECOND, |_| client.log().confirmed);
    let server = world[SERVER].accepted().pop().unwrap();
    world.expect_working(&client, &server);
    assert_eq!(world[SERVER].count(Metric::Handshakes), 0);
}

#[test]
fn an_answered_dial_goes_to_the_one_network_that_is_still_listed() {
    let mut world = two_networks();
    world[SERVER].set_admission(moorline_core::Admission::Retry);
    let (client, dies_at) = (world.dial(), world.now + RTT);
    set_wifi(&mut world, move |it| if it.sent < dies_at { Fate::Pass } else { Fate::Lose });
    world.run_for(2 * RTT);
    world[CLIENT].endpoint.set_networks(&[CELLULAR]).unwrap();
    world.expect(2 * SECOND, |_| client.log().confirmed);
}

#[test]
fn a_connection_that_was_dialled_on_a_metered_network_needs_leave_for_another() {
    let mut world = two_networks();
    world[CLIENT].endpoint.set_networks(&[Network::metered(WIFI.id()), CELLULAR]).unwrap();
    let (client, server) = world.connect();
    set_wifi(&mut world, |_| Fate::Lose);
    let stream = world.upload(&client, 100_000);
    world.run_for(10 * SECOND);
    assert!(world.wire.iter().all(|datagram| is_on(datagram, WIFI)));
    world.turn(&client, |turn| turn.allow_metered(true));
    world.expect_whole(3 * SECOND, &server, stream, 100_000);
}

#[test]
fn a_long_watch_is_no_slower_than_none() {
    for silence in [Duration::from_millis(2015), Duration::MAX] {
        let mut game = Match::new(Some(Watch { silence, ..WATCH }));
        set_wifi(&mut game.world, |_| Fate::Lose);
        let gap = game.play(3 * SECOND);
        assert!(gap < SECOND, "{gap} µs with {silence:?}");
    }
}

/// Lists the tunnels that are being dialled, which never open.
struct DeadFerry(Arc<Mutex<Vec<TunnelId>>>);

impl Tunnels for DeadFerry {
    fn dial(&mut self, tunnel: TunnelId, _: moorline_core::Route, _: &Dial) {
        self.0.lock().unwrap().push(tunnel);
    }

    fn send(&mut self, _: TunnelId, _: Vec<u8>) {}

    fn unsent(&self, _: TunnelId) -> usize {
        0
    }

    fn hang_up(&mut self, tunnel: TunnelId) {
        self.0.lock().unwrap().retain(|&other| other != tunnel);
    }

    fn poll(&mut self) -> Option<(TunnelId, TunnelEvent)> {
        None
    }
}

#[test]
fn a_dial_does_not_inherit_the_tunnel_of_the_last_one() {
    let (mut world, tunnels) = (World::pair(|_| {}), Arc::<Mutex<Vec<_>>>::default());
    let now = world.now;
    world[CLIENT].configure_workers(now, |worker| worker.with_tunnels(Box::new(DeadFerry(tunnels.clone())), false));
    for _ in 0..3 {
        let old = tunnels.lock().unwrap().clone();
        let mut dial = Dial::new(world.client_tls(), world[SERVER].address, NAME);
        let mut transport = moorline_core::TransportConfig::default();
        transport.handshake_timeout = Duration::from_secs(2);
        dial.transport = Some(transport.into());
        let client = world.dial_through(CLIENT, dial, |recorder| recorder);
        world.run_for(RTT);
        let new = tunnels.lock().unwrap().clone();
        assert!(new.len() == 1 && !old.contains(&new[0]), "{new:?} after {old:?}");
        world.expect(3 * SECOND, |_| client.error().is_some());
    }
}

#[test]
fn the_ack_of_a_challenge_does_not_keep_a_quiet_watch_on_wifi_that_works_only_downwards() {
    for cellular_delay in [0, 15 * MS, 100 * MS] {
        let mut world = two_networks();
        let (client, server) = world.connect();
        world.turn(&client, |turn| (turn.allow_metered(true), turn.set_watch(Some(WATCH))));
        world.run_for(SECOND);
        world.set_link(move |it| if is_on(it, WIFI) && is_up(it) { Fate::Lose } else { Fate::Delay(cellular_delay) });
        let stream = world.upload(&client, 100);
        world.expect_whole(SECOND, &server, stream, 100);
    }
}

/// As one does that leads to another server.
#[test]
fn a_route_that_answers_only_probes_does_not_keep_a_slower_one_from_being_challenged() {
    let mut world = two_networks();
    let (client, server) = world.connect();
    let stray = Network::unmetered(3);
    world[CLIENT].endpoint.set_networks(&[WIFI, stray, CELLULAR]).unwrap();
    world.turn(&client, |turn| turn.allow_metered(true));
    set_wifi(&mut world, move |it| if is_on(it, stray) && it.is_long() { Fate::Pass } else { Fate::Lose });
    let stream = world.upload(&client, 100);
    world.expect_whole(2 * SECOND, &server, stream, 100);
}

#[test]
fn a_network_that_comes_and_goes_in_an_outage_does_not_use_up_the_clients_ids() {
    let mut game = Match::new(None);
    game.world.lose(|_| true);
    for round in 0..6 {
        if round == 5 {
            game.world.lose(|datagram| is_on(datagram, WIFI) || !datagram.is_long());
        }
        for listed in [&[WIFI, CELLULAR][..], &[WIFI]] {
            game.world[CLIENT].endpoint.set_networks(listed).unwrap();
            game.play(SECOND);
        }
    }
    set_wifi(&mut game.world, |_| Fate::Lose);
    game.world[CLIENT].endpoint.set_networks(&[CELLULAR]).unwrap();
    game.play(2 * SECOND);
    assert!(game.play(SECOND) < 2 * TICK);
}

/// RFC 9000 8.1 and 9.3.
#[test]
fn handshake_packets_from_another_address_do_not_validate_it() {
    let mut world = World::pair(|_| {});
    world[CLIENT].address = CLIENT.address();
    let (other, mut is_answered) = (SocketAddr::from(([192, 0, 2, 9], 4000)), false);
    world.set_link(move |datagram| {
        is_answered |= !is_up(datagram);
        if is_answered && is_up(datagram) {
            datagram.from = other;
        }
        if datagram.to == other { Fate::Lose } else { Fate::Pass }
    });
    world.dial();
    world.expect(SECOND, |world| !world[SERVER].accepted().is_empty());
    let server = world[SERVER].accepted().pop().unwrap();
    world.upload(&server, 1 << 20);
    for _ in 0..500 {
        world.run_for(RTT);
        let earned: usize = world.sent_by(CLIENT).skip(1).map(|datagram| datagram.bytes.len()).sum();
        assert!(world.bytes_sent_to(other) <= 3 * earned);
    }
    assert!(world.bytes_sent_to(other) > 0);
}

#[test]
fn one_very_late_ack_does_not_put_off_the_next_search() {
    let mut world = two_networks();
    let (client, server) = world.connect();
    set_wifi(&mut world, |_| Fate::Delay(4 * SECOND));
    world.upload(&client, 100);
    world.run_for(MS);
    set_wifi(&mut world, |it| if is_up(it) { Fate::Lose } else { Fate::Pass });
    world.run_for(4 * SECOND + 5 * RTT);
    world.turn(&client, |turn| turn.allow_metered(true));
    let stream = world.upload(&client, 100);
    world.expect_whole(5 * SECOND, &server, stream, 100);
}

#[test]
fn a_dial_goes_round_its_addresses_while_it_waits_for_a_new_port() {
    let mut world = World::pair(|_| {});
    world.let_client_rebind();
    world.treat(1, Fate::Lose, |_| true);
    let addresses = [world[SERVER].address, "192.0.2.1:443".parse().unwrap()];
    let (client, took) = dial(&mut world, &addresses);
    assert!(client.log().established && took < SECOND + 2 * RTT, "{took} µs");
}

#[test]
fn a_dial_waits_for_a_new_port_only_once() {
    let mut world = two_networks();
    world.let_client_rebind();
    let mut ports = Vec::new();
    world.set_link(move |datagram| {
        if ports.len() < 2 && !ports.contains(&datagram.from) {
            ports.push(datagram.from);
        }
        if ports.contains(&datagram.from) { Fate::Lose } else { Fate::Pass }
    });
    let addresses = ["[2001:db8::1]:443".parse().unwrap(), world[SERVER].address];
    let (client, took) = dial(&mut world, &addresses);
    assert!(client.log().established && took < 5 * SECOND, "{took} µs");
}

#[test]
fn a_suspend_in_a_dial_does_not_stretch_the_wait_for_a_network_that_answers_only_once() {
    let mut world = two_networks();
    world[CLIENT].endpoint.set_networks(&[WIFI, Network::unmetered(CELLULAR.id())]).unwrap();
    world[SERVER].set_admission(moorline_core::Admission::Retry);
    let mut passed = 0;
    set_wifi(&mut world, move |datagram| {
        passed += usize::from(!is_up(datagram));
        if passed == 0 || (passed == 1 && !is_up(datagram)) { Fate::Pass } else { Fate::Lose }
    });
    let client = world.dial();
    world.run_for(MS);
    world[CLIENT].paused = true;
    world.run_for(4 * SECOND);
    world[SERVER].set_admission(moorline_core::Admission::Accept);
    world[CLIENT].paused = false;
    world.expect(2 * SECOND, |_| client.log().established);
}
