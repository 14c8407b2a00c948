//! RFC 9000 5.1, 7.2, 7.3 and 9.5.

use crate::harness::*;
use moorline_core::wire::{ConnectionId, TransportParameters};

#[test]
fn a_handshake_whose_parameters_do_not_confirm_its_ids_fails() {
    let lies: [fn(&mut TransportParameters) -> &mut Option<ConnectionId>; 3] = [
        |parameters| &mut parameters.initial_source_connection_id,
        |parameters| &mut parameters.original_destination_connection_id,
        |parameters| &mut parameters.retry_source_connection_id,
    ];
    for lie in lies {
        let mut world = World::pair(|_| {});
        let server = world.add_raw_server(|raw| *lie(&mut raw.parameters) = ConnectionId::new(b"another ID"));
        let client = world.dial_with(CLIENT, world[server].address, world.client_tls());
        let liar =
            world.add_raw_client(world[SERVER].address, |raw| *lie(&mut raw.parameters) = ConnectionId::new(b"x"));
        world.quieten();
        assert_eq!([client.failure(), world[liar].close_code()], [Some(Code::TRANSPORT_PARAMETER_ERROR); 2]);
    }
}

#[test]
fn after_the_servers_first_initial_a_client_drops_those_from_another_source_id() {
    let mut world = World::pair(|_| {});
    world.lose(|datagram| datagram.has_level(Level::Handshake));
    let [raw, impostor] = [8, 9].map(|id_len| world.add_raw_server(|raw| raw.id_len = id_len));
    let client = world.dial_with(CLIENT, world[raw].address, world.client_tls());
    world.run_for(RTT);
    world.deliver(Datagram { to: world[impostor].address, ..world.wire[0].clone() });

    let close = RawPeer::encode(&[Frame::TransportClose { code: 1, frame_type: 0, reason: &[] }]);
    for (sender, failure) in [(impostor, None), (raw, Some(Code(1)))] {
        // The last of these has a number that the client has not seen.
        let datagram = [(); 3].map(|()| world[sender].seal(Level::Initial, &close))[2].clone();
        world.deliver(Datagram { from: world[raw].address, ..datagram });
        assert_eq!(client.peer_failure(), failure);
    }
}

#[test]
fn an_id_issued_twice_differently_is_a_violation() {
    for (sequence, id, token) in [(1, 1, 2), (1, 2, 1), (2, 1, 1)] {
        let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
        world.issue_ids(raw, &[(1, 0), (1, 0)]);
        assert_eq!(server.error(), None);
        let (id, token) = (world[raw].id(id), world[raw].reset_token(token));
        world[raw].send(&[Frame::NewConnectionId { sequence, retire_prior_to: 0, id, token }]);
        world.expect(RTT, |_| server.failure() == Some(Code::PROTOCOL_VIOLATION));
    }
}

#[test]
fn the_id_limit_is_counted_after_retirement() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world.issue_ids(raw, &[(1, 0), (2, 0), (3, 0), (4, 1)]);
    assert_eq!(server.error(), None);
    world.issue_ids(raw, &[(5, 0)]);
    assert_eq!(server.failure(), Some(Code::CONNECTION_ID_LIMIT_ERROR));
}

#[test]
fn a_peer_with_a_zero_length_id_is_served_and_may_issue_no_other() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |raw| raw.id_len = 0);
    let stream = world.upload(&server, 5000);
    world.expect(2 * RTT, |_| server.send_end(stream) == Some(Ok(())));
    let (id, token) = (ConnectionId::new(b"an ID").unwrap(), world[raw].reset_token(1));
    world[raw].send(&[Frame::NewConnectionId { sequence: 1, retire_prior_to: 0, id, token }]);
    world.expect(RTT, |_| server.failure() == Some(Code::PROTOCOL_VIOLATION));
}

#[test]
fn old_ids_keep_working_after_moves_and_one_reissue_waits_for_the_last() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    for index in 0..5 {
        server.connection.move_to(index as usize).unwrap();
        world.quieten();
        world[raw].send(&[Frame::Stream { stream: client_stream(index), offset: 0, data: &pattern(9), fin: true }]);
        world.expect_whole(RTT, &server, client_stream(index), 9);
    }
    assert_eq!(world[SERVER].count(Metric::IdReissues), 1);
}

#[test]
fn a_lost_retirement_is_repeated() {
    let (mut world, raw, _) = World::with_raw_client(|_| {}, |_| {});
    world.treat(1, Fate::Lose, |datagram| datagram.has(|frame| frame == Frame::RetireConnectionId(0)));
    world.issue_ids(raw, &[(1, 1)]);
    assert!(world[raw].has_received(|frame| frame == Frame::RetireConnectionId(0)));
}

#[test]
fn no_two_addresses_are_sent_the_same_id() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world.issue_ids(raw, &[(1, 0), (2, 0), (3, 0)]);
    let addresses = [world[raw].address, world.new_address(), world.new_address(), world.new_address()];
    // Two addresses are only probed, the first of them twice, and the client then moves to a third.
    for (index, frame) in [1, 1, 2].map(|index| (index, Frame::PathChallenge(0))).into_iter().chain([(3, Frame::Ping)])
    {
        world[raw].move_to(addresses[index]);
        (world[raw].destination, world[raw].acks) = (world[raw].peer_ids[&(index as u64).min(2)].0, index == 3);
        world[raw].send(&[frame]);
        world.run_for(RTT);
    }
    world.expect(RTT, |_| server.log().paths.len() == 1);
    assert_eq!(addresses.map(|address| world[raw].ids_used_at(address)), [0, 1, 2, 3].map(|id| [id].into()));
}
