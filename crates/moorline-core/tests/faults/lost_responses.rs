//! A quiet client that changes address while its answers to challenges are lost, as they are at a full socket.

use crate::harness::*;

fn is_response(frame: Frame<'_>) -> bool {
    matches!(frame, Frame::PathResponse(_))
}

/// The raw client sends `pings` packets from its new address, and after that only answers.
fn after_move(changes_id: bool, pings: usize) -> (World, RawId, App) {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world.issue_ids(raw, &[(1, 0), (2, 0)]);
    (world[raw].address, world[raw].acks) = (world.new_address(), false);
    world[raw].destination = world[raw].peer_ids[&u64::from(changes_id)].0;
    world.lose(|datagram| datagram.has(is_response));
    (0..pings).for_each(|_| world[raw].send(&[Frame::Ping]));
    (world, raw, server)
}

#[test]
fn a_server_that_has_gone_back_still_challenges_the_new_address_and_follows_its_answer() {
    for changes_id in [false, true] {
        let (mut world, raw, server) = after_move(changes_id, 4);
        let away = world[raw].address;
        world.run_for(3100 * MS);
        assert_ne!(world.turn(&server, |turn| turn.route().remote), away);
        let stream = world.upload(&server, 100);
        world.run_for(RTT);
        let received: usize =
            world.wire.iter().filter(|it| it.from == away && !it.has(is_response)).map(|it| it.bytes.len()).sum();
        assert!(world.bytes_sent_to(away) <= 3 * received);

        world.heal();
        world.expect(4 * SECOND, |world| world[raw].stream_len(stream) == 100);
        assert_eq!(world[raw].ids_used_at(away), [u64::from(changes_id)].into());
    }
}

#[test]
fn the_challenges_end_when_the_client_is_heard_at_its_old_address() {
    let (mut world, raw, _) = World::with_raw_client(|_| {}, |_| {});
    let (home, away) = (world[raw].address, world.new_address());
    let copy = world[raw].seal(Level::OneRtt, &[&[0; 1000][..], &RawPeer::encode(&[Frame::Ping])].concat());
    world[raw].deaf = true;
    world.deliver(Datagram { from: away, ..copy });
    world.run_for(3100 * MS);
    world[raw].deaf = false;
    world[raw].send(&[Frame::Ping]);
    world.run_for(RTT);
    world.wire.clear();
    world.run_for(10 * SECOND);
    assert!(world.wire.iter().all(|datagram| datagram.from == home || datagram.to == home));
}

#[test]
fn an_answer_that_a_detour_overtakes_validates_its_own_address_and_no_other() {
    for comes_back in [true, false] {
        let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
        world[raw].answers_challenges = false;
        let (away, detour) = (world.new_address(), world.new_address());
        let visit = |world: &mut World, address| {
            world[raw].address = address;
            world[raw].send_payload(Level::OneRtt, &[&RawPeer::encode(&[Frame::Ping])[..], &[0; 1100]].concat());
            world.run_for(MS);
        };
        [away, detour].into_iter().chain(comes_back.then_some(away)).for_each(|address| visit(&mut world, address));
        world.run_for(RTT);
        let to_away = world.sent_by(SERVER).filter(|it| it.to == away).flat_map(Datagram::frames);
        let first =
            to_away.filter_map(|it| if let Frame::PathChallenge(token) = it { Some(token) } else { None }).next();
        world[raw].send(&[Frame::PathResponse(first.unwrap())]);
        world.run_for(RTT);
        assert_eq!(server.log().paths.len(), usize::from(comes_back));
    }
}

#[test]
fn an_acknowledged_challenge_is_repeated_without_backoff() {
    let (mut world, raw, server) = after_move(false, 1);
    world[raw].acks = true;
    let stream = world.upload(&server, 100);
    world.run_for(7 * SECOND);
    world.heal();
    world.expect(10 * RTT, |world| world[raw].stream_len(stream) == 100);
}

#[test]
fn our_client_never_falls_silent_while_its_large_packets_are_lost() {
    for loss in (1..=12).map(|halves| halves * SECOND / 2) {
        let (mut world, client, server) = World::connected(|_| {});
        world.lose(|datagram| datagram.bytes.len() >= 1200);
        world[CLIENT].address = world.new_address();
        world.turn(&client, |turn| turn.ping());
        world.run_for(RTT);
        let stream = world.upload(&server, 100);
        world.run_for(loss);
        world.heal();
        world.expect_whole(SECOND, &client, stream, 100);
    }
}

#[test]
fn a_late_ack_from_a_new_address_does_not_stretch_the_round_trip() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world[raw].acks = false;
    world.turn(&server, |turn| turn.ping());
    world.run_for(RTT / 2);
    let port = std::net::SocketAddr::new(world[raw].address.ip(), 1);
    world[raw].address = port;
    world.run_for(7 * SECOND);
    world[raw].acknowledge(Level::OneRtt);
    world.expect(2 * RTT, |_| server.log().paths.len() == 1);
    assert!(world.stats(&server).rtt.as_micros() < 2 * RTT as u128);
}

#[test]
fn a_server_that_has_gone_back_heeds_a_reset_from_the_address_that_it_still_challenges() {
    for changes_id in [false, true] {
        let (mut world, raw, server) = after_move(changes_id, 4);
        world.run_for(3100 * MS);
        let bytes = [&[0x40; 30][..], &world[raw].reset_token(1).0].concat();
        world.deliver(Datagram::new(world[raw].address, world[SERVER].address, bytes));
        // Unless the client changed its own ID, that one of its spares was never used.
        assert_eq!(server.error(), changes_id.then_some(ConnectionError::Reset));
    }
}

fn has_ack(datagram: &Datagram) -> bool {
    datagram.has(|frame| matches!(frame, Frame::Ack(_)))
}

/// Some stacks send neither responses nor ACKs while their window is full, and only an ACK opens it.
#[test]
fn every_packet_to_an_address_that_has_not_answered_repeats_the_ack() {
    let (mut world, raw, server) = after_move(true, 0);
    world[raw].send_payload(Level::OneRtt, &[&RawPeer::encode(&[Frame::Ping])[..], &[0; 1100]].concat());
    world[raw].send_payload(Level::OneRtt, &[&RawPeer::encode(&[Frame::Ping])[..], &[0; 1100]].concat());
    world[raw].received.clear();
    world.run_for(RTT);
    world.upload(&server, 100);
    world.run_for(900 * MS);
    let received = &world[raw].received;
    assert!(received.iter().filter(|it| it.has(is_challenge)).count() >= 4 && received.iter().all(has_ack));
}

/// The peer would take an ACK that comes later for a round trip of that length.
#[test]
fn probes_repeat_an_ack_for_a_second_and_no_longer() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    world[raw].acks = false;
    world[raw].send(&[Frame::Ping]);
    world.run_for(RTT / 2);
    let heard = world.now;
    world.wire.clear();
    world.turn(&server, |turn| turn.ping());
    world.run_for(5 * SECOND);
    let (early, late): (Vec<_>, Vec<_>) = world.sent_by(SERVER).partition(|it| it.sent - heard <= SECOND);
    assert!(early.len() >= 4 && early.into_iter().all(has_ack));
    assert!(!late.is_empty() && !late.into_iter().any(has_ack));
}

/// quinn keeps the back-off of its Handshake probes. With a full window, only an ACK then ends its silence.
#[test]
fn probes_repeat_an_ack_of_any_age_to_a_client_that_lacks_handshake_done() {
    let mut world = World::pair(|_| {});
    let client = world.dial();
    world.expect(RTT, |_| client.log().established);
    let stream = world.upload(&client, 100);
    let server = world[SERVER].address;
    world.run_for(RTT / 4);
    world.set_link(|_| Fate::Lose);
    world.run_for(1500 * MS);
    assert!(world[SERVER].accepted().len() == 1 && !client.log().confirmed);

    world.wire.clear();
    world.set_link(move |datagram| if datagram.to == server { Fate::Lose } else { Fate::Delay(RTT / 2) });
    world.expect(5 * SECOND, |_| client.log().confirmed);
    assert!(world.sent_by(SERVER).next().is_some_and(has_ack));
    assert!(world.stats(&client).rtt.as_micros() < 2 * RTT as u128);
    world.heal();
    world.expect_whole(5 * SECOND, &world[SERVER].accepted()[0], stream, 100);
}

/// The server has the Finished and some data, and everything since has been lost.
fn cut_after_first_data(length: Micros) -> (World, App) {
    let mut world = World::pair(|_| {});
    let client = world.dial();
    world.expect(RTT, |_| client.log().established);
    world.upload(&client, 100);
    world.run_for(RTT / 4);
    world.set_link(|_| Fate::Lose);
    world.run_for(length);

    world.wire.clear();
    let server = world[SERVER].accepted().remove(0);
    (world, server)
}

/// Each new packet puts the probe off, so a steady sender might never repeat the ACK.
#[test]
fn every_packet_repeats_the_ack_while_handshake_done_is_unacknowledged() {
    let (mut world, server) = cut_after_first_data(1500 * MS);
    for _ in 0..3 {
        world.turn(&server, |turn| turn.ping());
        world.run_for(MS);
    }
    assert!(world.sent_by(SERVER).count() >= 3 && world.sent_by(SERVER).all(has_ack));
}

#[test]
fn a_largest_datagram_leaves_while_handshake_done_is_unacknowledged() {
    let (mut world, server) = cut_after_first_data(300 * MS);
    world.turn(&server, |turn| turn.send_datagram(&vec![0; turn.datagram_size_max().unwrap()]).unwrap());
    world.run_for(MS);
    assert!(world.sent_by(SERVER).count() <= 3);
    assert!(world.sent_by(SERVER).any(|it| it.has(|f| matches!(f, Frame::Datagram(_)))));
}

#[test]
fn a_largest_datagram_reaches_a_client_with_long_ids_on_a_clean_path() {
    let mut world = World::pair(|_| {});
    let raw = world.add_raw_client(world[SERVER].address, |setup| {
        (setup.id_len, setup.parameters.max_datagram_frame_size) = (20, 65_535);
    });
    world.run_for(RTT);
    world[raw].send(&[Frame::Ping]);
    world.run_for(RTT * 3 / 4);

    world.wire.clear();
    let server = world[SERVER].accepted().remove(0);
    world.turn(&server, |turn| turn.send_datagram(&vec![0; turn.datagram_size_max().unwrap()]).unwrap());
    world.run_for(MS);
    assert!(world.sent_by(SERVER).count() <= 3);
    assert!(world.sent_by(SERVER).any(|it| it.has(|f| matches!(f, Frame::Datagram(_)))));
}
