//! Changes of path.

use crate::harness::*;

#[test]
fn a_client_keeps_its_address_if_the_server_forbids_migration() {
    for forbidden in [false, true] {
        let (mut world, raw, client) =
            World::with_raw_server(|_| {}, |setup| setup.parameters.disable_active_migration = forbidden);
        world.issue_ids(raw, &[(1, 0)]);
        world.turn(&client, |turn| turn.migrate(Some([10, 9, 9, 9].into())));
        world[raw].deaf = true;
        world.let_client_rebind();
        world.turn(&client, |turn| turn.ping());
        world.run_for(10 * SECOND);
        let own = world[CLIENT].address;
        let sources = || world.wire.iter().filter(|it| it.to == world[raw].address).map(|it| it.from);
        let (moved, tried_another_socket) =
            (sources().any(|it| it.ip() != own.ip()), sources().any(|it| it.port() != own.port()));
        assert_eq!((moved, tried_another_socket), (!forbidden, !forbidden));
    }
}

#[test]
fn a_waiting_datagram_that_a_new_path_is_too_narrow_for_is_dropped() {
    let (mut world, raw, server) =
        World::with_raw_client(|_| {}, |setup| setup.parameters.max_datagram_frame_size = 9000);
    world.upload(&server, 100_000);
    world.run_for(SECOND);
    world[raw].move_to("10.9.9.9:1".parse().unwrap());
    // Padding lifts the amplification limit, and the frame after it makes the server follow.
    let padded = [&[0; 1200][..], &RawPeer::encode(&[Frame::Ping])].concat();
    let moving = world[raw].seal(Level::OneRtt, &padded);
    let size = world.turn(&server, |turn| turn.datagram_size_max()).unwrap();
    assert!(size > 1200);
    server.connection.send_datagram(vec![0; size].into()).unwrap();
    world[SERVER].steer_to = server.connection.partition();
    world.deliver(moving);
    world.run_for(SECOND);
    assert_eq!(server.error(), None);
    assert!(!world[raw].has_received(|frame| matches!(frame, Frame::Datagram(_))));
}

#[test]
fn two_challenges_from_a_new_address_are_both_answered_within_the_amplification_limit() {
    let (mut world, raw, _) = World::with_raw_client(|_| {}, |_| {});
    world[raw].move_to("10.9.9.9:1".parse().unwrap());
    world[raw].received.clear();
    world[raw].acks = false;
    world[raw].send(&[Frame::PathChallenge(1), Frame::PathChallenge(2)]);
    let size = world[raw].outbox[0].bytes.len();
    world.run_for(RTT);
    let answers: Vec<_> = world[raw].received.iter().filter(|datagram| datagram.to == world[raw].address).collect();
    assert!(answers.iter().map(|datagram| datagram.bytes.len()).sum::<usize>() <= 3 * size);
    assert!([1, 2].iter().all(|&token| answers.iter().any(|it| it.has(|frame| frame == Frame::PathResponse(token)))));
}

/// Whether a client that sends a small message every 20 ms takes a new socket during or after an outage of its own.
fn suspects_its_socket_after(outage: Micros) -> bool {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = world.open(&client);
    let socket = world[CLIENT].address;
    world.let_client_rebind();
    world.lose(move |datagram| datagram.from == socket || datagram.to == socket);
    for _ in 0..outage / RTT {
        client.connection.post(stream, vec![0].into()).unwrap();
        world.run_for(RTT);
    }
    world.heal();
    world.expect(10 * SECOND, |_| server.read_len(stream) as u64 == outage / RTT);
    world[CLIENT].rebinds > 0
}

#[test]
fn a_client_asks_for_a_new_socket_only_when_an_outage_outlasts_a_quarter_of_the_idle_timeout() {
    assert_eq!([2, 5, 7, 9].map(|seconds| suspects_its_socket_after(seconds * SECOND)), [false, false, false, true]);
}

/// As behind a balancer, where a healthy sibling answers the reachability probes of a paused gateway's phones.
#[test]
fn new_sockets_that_do_not_help_leave_an_id_and_end_nothing() {
    for silence in [23 * SECOND, 60 * SECOND] {
        let (mut world, client, server) = World::connected(|_| {});
        let stream = world.open(&client);
        world.let_client_rebind();
        world.run_for(SECOND);
        world.lose(|datagram| datagram.bytes[0] & 0x80 == 0);
        client.connection.post(stream, vec![0].into()).unwrap();
        world.run_for(silence);
        assert!(world[CLIENT].rebinds > 0);
        if silence > 40 * SECOND {
            assert_eq!(client.error(), Some(ConnectionError::TimedOut));
        } else {
            assert_eq!(client.error(), None);
            world.heal();
            world.rebind_client();
            world.expect(3 * SECOND, |_| server.read_len(stream) == 1);
        }
    }
}

/// The client's other connection has lost its server, which `moves` changes of network then leave short of IDs.
fn is_rebound_beside_a_lost_connection(moves: usize, is_address_dead: bool) -> bool {
    let (mut world, client, server) = World::connected(|_| {});
    let lost_server = world.add_server(|_| {});
    let gone = world[lost_server].address;
    let lost = world.dial_with(CLIENT, gone, world.client_tls());
    world.run_for(SECOND);
    let (stream, lost_stream) = (world.open(&client), world.open(&lost));
    world.let_client_rebind();
    let is_unheard = move |it: &Datagram| it.to == gone && (is_address_dead || it.bytes[0] & 0x80 == 0);
    world.lose(is_unheard);
    lost.connection.post(lost_stream, vec![0].into()).unwrap();
    for _ in 0..moves {
        world.rebind_client();
        world.run_for(300 * MS);
    }
    world.run_for(300 * MS);
    client.connection.post(stream, vec![0].into()).unwrap();
    world.run_for(100 * MS);
    let socket = world[CLIENT].address;
    world.lose(move |it| it.from == socket || it.to == socket || is_unheard(it));
    client.connection.post(stream, vec![0].into()).unwrap();
    world.run_for(12 * SECOND);
    assert_eq!(lost.error(), None);
    server.read_len(stream) == 2
}

#[test]
fn a_dead_server_does_not_take_the_probe_that_a_live_one_would_answer() {
    assert!(is_rebound_beside_a_lost_connection(0, true));
}

#[test]
fn a_connection_with_no_id_to_spare_does_not_keep_another_from_a_new_socket() {
    assert!((2..6).all(|moves| is_rebound_beside_a_lost_connection(moves, false)));
}

/// Returns how many connections go on after the client's port has died, when only the servers in `alive` still run.
fn survivors_of_a_dead_port(servers: usize, alive: std::ops::Range<usize>, gap: Micros) -> usize {
    let (mut world, _, _) = World::connected(|_| {});
    let hosts = Vec::from_iter((0..servers).map(|_| world.add_server(|_| {})));
    let addresses = Vec::from_iter(hosts.iter().map(|&host| world[host].address));
    let clients = Vec::from_iter(addresses.iter().map(|&to| world.dial_with(CLIENT, to, world.client_tls())));
    world.run_for(SECOND);
    let streams = Vec::from_iter(clients.iter().map(|client| world.open(client)));
    world.let_client_rebind();
    let (socket, live) = (world[CLIENT].address, addresses[alive].to_vec());
    world.lose(move |it| it.from == socket || it.to == socket || !(live.contains(&it.to) || live.contains(&it.from)));
    for (client, &stream) in clients.iter().zip(&streams) {
        client.connection.post(stream, vec![0].into()).unwrap();
        world.turn(client, move |turn| turn.finish(stream).unwrap());
        world.run_for(gap);
    }
    world.run_for(10 * SECOND);
    clients.iter().zip(streams).filter(|(client, stream)| client.send_end(*stream) == Some(Ok(()))).count()
}

#[test]
fn a_client_with_many_servers_leaves_a_dead_port_whichever_of_them_are_alive() {
    for gap in [0, 20 * MS] {
        for (servers, alive) in [(17, 0..17), (40, 0..40), (40, 0..1), (40, 20..21), (40, 39..40)] {
            assert_eq!(survivors_of_a_dead_port(servers, alive.clone(), gap), alive.len(), "{alive:?} of {servers}");
        }
    }
}

/// Returns after how long the client took a new socket. The server always has something to repeat, so it is heard.
fn leaves_a_port_that_only_hears(is_talking: bool, is_only_port: bool) -> Option<Micros> {
    let (mut world, client, server) = World::connected(|_| {});
    let (up, down) = (world.open(&client), world.open(&server));
    world.let_client_rebind();
    world.run_for(SECOND);
    let (socket, began) = (world[CLIENT].address, world.now);
    world.lose(move |it| if is_only_port { it.from == socket } else { it.from.ip() == socket.ip() });
    server.connection.post(down, vec![0].into()).unwrap();
    world.turn(&server, move |turn| turn.finish(down).unwrap());
    is_talking.then(|| client.connection.post(up, vec![0].into()).unwrap());
    while world[CLIENT].rebinds == 0 && world.now - began < 20 * SECOND {
        world.run_for(100 * MS);
    }
    let took = world.now - began;
    if !is_only_port {
        world.heal();
    }
    world.run_for(5 * SECOND);
    assert_eq!((server.send_end(down), server.read_len(up)), (Some(Ok(())), is_talking.into()));
    assert!(world[CLIENT].rebinds <= 1);
    (world[CLIENT].rebinds > 0).then_some(took)
}

#[test]
fn a_client_leaves_a_port_that_is_blocked_only_outbound() {
    let [talking, listening] = [true, false].map(|is_talking| leaves_a_port_that_only_hears(is_talking, true).unwrap());
    assert!((8 * SECOND..9 * SECOND).contains(&talking), "{talking}");
    assert!(listening < 14 * SECOND, "{listening}");
}

/// Sends the client 64 bytes at this interval, and drops all that leaves its port.
fn listen_on_a_port_that_only_hears(interval: Micros) {
    let (mut world, client, server) = World::connected(|_| {});
    let down = world.open(&server);
    world.let_client_rebind();
    world.run_for(SECOND);
    let (socket, began) = (world[CLIENT].address, world.now);
    world.lose(move |it| it.from == socket);
    while world.now - began < 45 * SECOND {
        assert!(server.error().is_none(), "the server gave up after {} rebinds", world[CLIENT].rebinds);
        server.connection.post(down, vec![0; 64].into()).unwrap();
        world.run_for(interval);
    }
    assert_eq!((client.error(), world[CLIENT].rebinds), (None, 1));
}

#[test]
fn a_listener_to_a_fast_tick_leaves_a_port_that_is_blocked_only_outbound() {
    listen_on_a_port_that_only_hears(16 * MS);
}

/// The server's window never fills, so the flow never pauses.
#[test]
fn a_listener_to_a_slow_tick_leaves_a_port_that_is_blocked_only_outbound() {
    [100, 200, 500, 1000, 5000].into_iter().for_each(|ms| listen_on_a_port_that_only_hears(ms * MS));
}

/// RFC 9000 13.2.4. Without any tick, those are its keep-alives.
#[test]
fn a_listener_asks_for_no_more_acks_than_an_idle_client() {
    for interval in [None, Some(100 * MS), Some(SECOND), Some(7 * SECOND)] {
        let (mut world, _, server) = World::connected(|_| {});
        let down = world.open(&server);
        world.run_for(5 * SECOND);
        world.wire.clear();
        let began = world.now;
        while world.now - began < 100 * SECOND {
            interval.inspect(|_| server.connection.post(down, vec![0].into()).unwrap());
            world.run_for(interval.unwrap_or(SECOND));
        }
        let asked = world.sent_by(CLIENT).filter(|it| it.has(|frame| frame.is_ack_eliciting())).count();
        assert!((5..=10).contains(&asked), "{asked} at {interval:?}");
    }
}

#[test]
fn a_client_keeps_its_port_through_an_outage_of_its_uplink() {
    assert_eq!([true, false].map(|is_talking| leaves_a_port_that_only_hears(is_talking, false)), [None; 2]);
}

/// Another process answers the probes for a server that acknowledges nothing, and the second server is healthy.
#[test]
fn a_port_that_works_for_one_server_is_not_left_for_another() {
    for is_heard in [false, true] {
        let (mut world, client, server) = World::connected(|_| {});
        let failing = world.add_server(|_| {});
        let address = world[failing].address;
        let stuck = world.dial_with(CLIENT, address, world.client_tls());
        world.run_for(SECOND);
        let (stuck_server, stuck_stream) = (world[failing].accepted().remove(0), world.open(&stuck));
        world.let_client_rebind();
        world.lose(move |it| it.bytes[0] & 0x80 == 0 && (it.to == address || (it.from == address && !is_heard)));
        stuck.connection.post(stuck_stream, vec![0].into()).unwrap();
        // Against a server that is heard, only an ACK shows that the port works.
        let senders = [if is_heard { &client } else { &server }, &stuck_server];
        let streams = senders.map(|sender| world.open(sender));
        for _ in 0..100 {
            senders
                .iter()
                .zip(streams)
                .for_each(|(sender, stream)| sender.connection.post(stream, vec![0].into()).unwrap());
            world.run_for(200 * MS);
        }
        assert_eq!(world[CLIENT].rebinds, 0, "{is_heard}");
    }
}
