//! Nothing that an end waits for depends on an ACK that it withholds, and a private meaning needs the peer's consent.

use super::*;
use moorline_core::wire::{Level, Writer, write_ack};
use std::collections::BTreeSet;

fn covers(number: u64) -> impl Fn(Frame<'_>) -> bool + Copy {
    move |frame| matches!(frame, Frame::Ack(ack) if ack.ranges().any(|range| range.contains(&number)))
}

fn is_notice(frame: Frame<'_>) -> bool {
    matches!(frame, Frame::MaxStreamData { limit: 0, .. })
}

/// Unlike an upload's, all of its bytes are owed by a close.
fn post_whole(world: &mut World, app: &App, len: usize) -> StreamId {
    let stream = world.open(app);
    app.connection.post(stream, pattern(len).into()).and(app.connection.finish(stream)).unwrap();
    stream
}

/// Uploads as quinn does: while its window is full it sends no ACK either, but for probes that back off. Unlike quinn, it
/// ignores a stop.
struct Uploader {
    raw: RawId,
    stream: StreamId,
    offset: u64,
    in_flight: BTreeSet<u64>,
    seen: usize,
    idle: u64,
    probe_timeout: u64,
}

impl Uploader {
    const WINDOW: usize = 8;
    const PROBE_TIMEOUT: u64 = 4 * RTT;

    fn new(world: &mut World, raw: RawId, stream: StreamId) -> Self {
        world[raw].acks = false;
        let (in_flight, probe_timeout) = (BTreeSet::new(), Self::PROBE_TIMEOUT);
        Self { raw, stream, offset: 0, in_flight, seen: 0, idle: 0, probe_timeout }
    }

    fn run_until(&mut self, world: &mut World, limit: u64, is_done: impl Fn() -> bool) {
        let deadline = world.now + limit;
        while world.now < deadline && !is_done() {
            self.take_acks(&world[self.raw]);
            let is_probe = self.idle >= self.probe_timeout;
            self.probe_timeout <<= u32::from(is_probe);
            if is_probe || self.in_flight.len() < Self::WINDOW {
                self.send(&mut world[self.raw]);
            }
            world.run_for(MS);
            self.idle += MS;
        }
    }

    fn take_acks(&mut self, raw: &RawPeer) {
        for frame in raw.received[self.seen..].iter().flat_map(Datagram::frames) {
            if let Frame::Ack(ack) = frame
                && self.in_flight.iter().any(|&number| covers(number)(frame))
            {
                self.in_flight.retain(|&number| number > ack.largest);
                self.probe_timeout = Self::PROBE_TIMEOUT;
            }
        }
        self.seen = raw.received.len();
    }

    fn send(&mut self, raw: &mut RawPeer) {
        let packets = raw.received.iter().flat_map(|it| &it.packets).filter(|it| it.level == Level::OneRtt);
        let numbers = Vec::from_iter(BTreeSet::from_iter(packets.map(|it| it.number)));
        let ranges = numbers.chunk_by(|a, b| a + 1 == *b).rev().map(|run| run[0]..run[run.len() - 1] + 1);
        let mut payload = vec![0; 1000];
        let mut writer = Writer::new(&mut payload);
        assert!(write_ack(&mut writer, Vec::from_iter(ranges).into_iter(), 0, None));
        assert!(Frame::Stream { stream: self.stream, offset: self.offset, data: b"a", fin: false }.write(&mut writer));
        let len = writer.position();
        self.in_flight.insert(*raw.next_number());
        raw.send_payload(Level::OneRtt, &payload[..len]);
        (self.offset, self.idle) = (self.offset + 1, 0);
    }
}

#[test]
fn a_close_delivers_to_another_stack_that_sends_no_ack_while_its_window_is_full() {
    const LEN: usize = 1_000_000;
    // A stream whose own half is on its way is spared for a quarter of `close_timeout`.
    for (direction, limit) in [(Unidirectional, 2 * SECOND), (Bidirectional, 5 * SECOND)] {
        let (mut world, raw, server) = World::with_raw_client(|it| it.transport.backlog_max = 1 << 20, |_| {});
        let upload = StreamId::new(Side::Client, direction, 0);
        let mut phone = Uploader::new(&mut world, raw, upload);
        phone.run_until(&mut world, 10 * RTT, || false);
        let farewell = if direction == Bidirectional { upload } else { world.open(&server) };
        server.connection.post(farewell, pattern(LEN).into()).and(server.connection.finish(farewell)).unwrap();
        let first_discarded = *world[raw].next_number();
        server.connection.close(0, "").unwrap();
        phone.run_until(&mut world, limit, || server.error().is_some());
        assert_eq!((server.error(), world[raw].stream_len(farewell)), (closed(true), LEN as u64));
        let told = world[raw].frames().position(is_stop).unwrap();
        assert!(!world[raw].frames().take(told).any(covers(first_discarded)), "acknowledged ahead of the stop");
        assert!(!world[raw].has_received(is_notice));
    }
}

/// An echo would give the rest up.
#[test]
fn a_close_stops_no_stream_of_such_a_peer_whose_own_half_its_probes_let_through_in_time() {
    const LEN: usize = 50_000;
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    let stream = StreamId::new(Side::Client, Bidirectional, 0);
    let mut phone = Uploader::new(&mut world, raw, stream);
    phone.run_until(&mut world, 10 * RTT, || false);
    server.connection.post(stream, pattern(LEN).into()).and(server.connection.close(0, "")).unwrap();
    phone.run_until(&mut world, 2 * SECOND, || server.error().is_some());
    world.quieten();
    assert_eq!((server.error(), world[raw].stream_len(stream)), (closed(true), LEN as u64));
    assert!(!world[raw].has_received(is_stop));
}

/// Its probes alone would not let a megabyte through, so the close has to stop the stream.
#[test]
fn a_close_claims_no_delivery_to_such_a_peer_that_gives_up_both_halves_at_a_stop() {
    const LEN: usize = 1_000_000;
    let (mut world, raw, server) = World::with_raw_client(|it| it.transport.backlog_max = 1 << 20, |_| {});
    let stream = StreamId::new(Side::Client, Bidirectional, 0);
    let mut phone = Uploader::new(&mut world, raw, stream);
    phone.run_until(&mut world, 10 * RTT, || false);
    server.connection.post(stream, pattern(LEN).into()).and(server.connection.finish(stream)).unwrap();
    server.connection.close(0, "").unwrap();
    while server.error().is_none() && !world[raw].has_received(is_stop) {
        phone.run_until(&mut world, RTT, || false);
    }
    assert!(world[raw].stream_len(stream) < LEN as u64);
    world[raw].acks = true;
    world[raw].send(&[Frame::StopSending { stream, code: 0 }]);
    world.expect(10 * SECOND, |_| server.error().is_some());
    assert_eq!(server.error(), closed(false));
}

/// How many packets are uploaded beside 40 requests, to each of which `answer` is done before its FIN arrives.
fn uploaded_beside_requests(answer: fn(&mut Turn<'_>, StreamId)) -> u64 {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    let mut phone = Uploader::new(&mut world, raw, client_stream(0));
    for stream in (1..=40).map(client_stream) {
        world[raw].send(&[Frame::Stream { stream, offset: 0, data: b"a", fin: false }]);
        phone.run_until(&mut world, RTT / 2 + MS, || false);
        world.turn(&server, move |turn| answer(turn, stream));
        world[raw].send(&[Frame::Stream { stream, offset: 1, data: b"a", fin: true }]);
        phone.run_until(&mut world, 2 * RTT, || false);
    }
    assert_eq!(server.error(), None);
    phone.offset
}

/// ACKs stop short of each FIN until its stop has been acknowledged: one round trip in each two and a half.
#[test]
fn a_request_that_is_left_unread_costs_such_a_peers_upload_a_round_trip_and_a_discarded_one_nothing() {
    let read = uploaded_beside_requests(|_, _| {});
    let unread = uploaded_beside_requests(|turn, stream| turn.drop_reader(stream));
    let discarded = uploaded_beside_requests(|turn, stream| turn.discard(stream));
    assert!(unread >= read * 3 / 5 && discarded >= read * 9 / 10, "{read} packets became {unread} and {discarded}");
}

#[test]
fn a_close_that_is_not_held_up_neither_stops_another_stack_nor_acknowledges_what_it_discards() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    let data = |offset| Frame::Stream { stream: client_stream(0), offset, data: b"a", fin: false };
    world[raw].send(&[data(0)]);
    world.quieten();
    post_whole(&mut world, &server, 100_000);
    server.connection.close(0, "").unwrap();
    let discarded = *world[raw].next_number();
    world[raw].send(&[data(1)]);
    world.expect(SECOND, |_| server.error() == closed(true));
    world.quieten();
    assert!(!world[raw].has_received(|frame| is_stop(frame) || is_notice(frame) || covers(discarded)(frame)));
}

#[test]
fn a_close_that_gives_way_acknowledges_a_fin_only_once_its_stop_has_been() {
    let (mut world, raw, server) = World::with_raw_client(|it| it.transport.dropped_code = 9, |_| {});
    let data = |index, fin| Frame::Stream { stream: client_stream(index), offset: 0, data: b"a", fin };
    world[raw].acks = false;
    post_whole(&mut world, &server, 10);
    server.connection.close(0, "").unwrap();
    let first = *world[raw].next_number();
    world[raw].send(&[data(0, false)]);
    world[raw].send(&[data(1, true)]);
    world.run_for(SECOND);
    assert_eq!([first, first + 1].map(|number| world[raw].has_received(covers(number))), [true, false]);
    for stream in [0, 1].map(client_stream) {
        assert!(world[raw].has_received(|frame| frame == Frame::StopSending { stream, code: 9 }));
    }
    world[raw].acknowledge(Level::OneRtt);
    world.expect(2 * RTT, |world| world[raw].has_received(covers(first + 1)));
}

#[test]
fn a_close_gives_back_the_streams_that_it_has_had_reset() {
    let (mut world, raw, server) = World::with_raw_client(
        |it| it.transport.unidirectional_streams = 1,
        |it| it.parameters.initial_max_stream_data_uni = 1,
    );
    post_whole(&mut world, &server, 10);
    server.connection.close(0, "").unwrap();
    world[raw].send(&[Frame::Stream { stream: client_stream(0), offset: 0, data: b"a", fin: false }]);
    world.expect(2 * RTT, |world| world[raw].has_received(is_stop));
    world[raw].send(&[Frame::ResetStream { stream: client_stream(0), code: 0, final_size: 1 }]);
    world.expect(2 * RTT, |world| world[raw].has_received(|frame| matches!(frame, Frame::MaxStreams { limit: 2, .. })));
}

#[test]
fn a_close_that_waits_for_credit_takes_early_answers_without_a_loss_and_tells_of_their_stops_last() {
    const LEN: usize = 100_000;
    let (mut world, client, server) = World::connected(|_| {});
    let streams = [(); 20].map(|()| shared_stream(&mut world, &client));
    server.log().paused = true;
    streams.iter().for_each(|&stream| post_rest(&client, stream, LEN));
    client.connection.close(0, "").unwrap();
    world.run_for(SECOND);
    streams.iter().for_each(|&stream| world.write(&server, stream, pattern(2000), true));
    world.run_for(SECOND);
    let stats = world.stats(&server);
    assert_eq!((stats.packets_lost, stats.bytes_in_flight), (0, 0));
    assert!(streams.iter().all(|&stream| server.send_end(stream).is_none()));
    streams.iter().for_each(|&stream| world.resume(&server, stream));
    world.expect(3 * SECOND, |_| client.error() == closed(true) && server.error().is_some());
    assert!(streams.iter().all(|&it| server.read_len(it) == LEN && server.send_end(it) != Some(Ok(()))));
}

#[test]
fn a_close_keeps_the_code_of_its_stop_while_the_reader_takes_what_had_come() {
    let (mut world, client, server) = World::connected(|it| it.transport.dropped_code = 9);
    server.log().paused = true;
    let stream = world.open(&client);
    world.write(&client, stream, pattern(10), false);
    world.quieten();
    let address = world[SERVER].address;
    world.lose(move |datagram| datagram.from == address);
    post_whole(&mut world, &server, 10);
    server.connection.close(0, "").unwrap();
    client.connection.finish(stream).unwrap();
    world.run_for(RTT);
    world.resume(&server, stream);
    world.heal();
    world.expect(SECOND, |_| client.error().is_some());
    assert_eq!(client.send_end(stream), Some(Err(SendError::Stopped(9))));
}

/// RFC 9000 4.1.
#[test]
fn another_stacks_limit_of_0_is_ignored() {
    let (mut world, raw, client) = World::with_raw_server(|_| {}, |it| it.parameters.initial_max_stream_data_uni = 0);
    let stream = post_whole(&mut world, &client, 5000);
    client.connection.close(0, "").unwrap();
    for limit in [0, 5000] {
        world.run_for(5 * RTT);
        world[raw].send(&[Frame::MaxStreamData { stream, limit }]);
    }
    world.expect(SECOND, |_| client.error().is_some());
    assert_eq!((client.error(), world[raw].stream_len(stream)), (closed(true), 5000));
}

/// RFC 9000 13.2.1.
#[test]
fn two_ends_that_warn_each_other_go_quiet_and_still_confirm_nothing() {
    let (mut world, client, server) = World::connected(|_| {});
    let streams = [&client, &server].map(|app| shared_stream(&mut world, app));
    for (app, stream) in [&client, &server].into_iter().zip(streams) {
        app.log().paused = true;
        post_rest(app, stream, 100_000);
        app.connection.run(move |turn| turn.drop_reader(stream)).unwrap();
    }
    world.run_for(10 * RTT);
    world.write(&server, streams[0], pattern(10), false);
    world.write(&client, streams[1], pattern(10), false);
    world.run_for(SECOND);
    assert!([CLIENT, SERVER].iter().all(|&host| world.sent_by(host).any(|it| it.has(is_notice))));
    world.wire.clear();
    // The stops go meanwhile, since nobody reads.
    world.run_for(2 * SECOND);
    assert!(!world.frames().any(is_notice));
    world.wire.clear();
    world.run_for(5 * SECOND);
    assert!(world.wire.len() <= 2, "{} datagrams are more than a keep-alive and its ACK", world.wire.len());
    world.resume(&server, streams[0]);
    client.connection.close(0, "").unwrap();
    world.expect(SECOND, |_| client.error().is_some());
    assert_eq!(client.error(), closed(false));
}

#[test]
fn a_notice_goes_ahead_of_every_ack_until_one_of_them_has_been_acknowledged() {
    let (mut world, client, server) = World::connected(|_| {});
    let stream = shared_stream(&mut world, &client);
    server.log().paused = true;
    post_rest(&client, stream, 200_000);
    world.turn(&client, move |turn| turn.drop_reader(stream));
    world.quieten();
    world.treat(3, Fate::Lose, |datagram| datagram.has(is_notice));
    world.write(&server, stream, pattern(10), false);
    server.connection.close(0, "").unwrap();
    world.expect(3 * SECOND, |_| server.error().is_some());
    assert_eq!(server.error(), closed(false));
}

/// The FIN's packet has overtaken one of its stream, which a path with ECN cannot hide.
#[test]
fn packets_behind_a_withheld_fin_are_acknowledged_within_a_probe_timeout_although_an_earlier_one_comes_late() {
    let (mut world, raw, server) = World::with_raw_client(|it| it.transport.ecn = true, |_| {});
    let data = |offset, fin| Frame::Stream { stream: client_stream(0), offset, data: b"a", fin };
    world[raw].send(&[data(0, false)]);
    world.quieten();
    world[raw].acks = false;
    world.turn(&server, |turn| turn.stop(client_stream(0), 5));
    let first = *world[raw].next_number();
    [data(1, false), Frame::Ping, data(2, true), Frame::Ping].iter().for_each(|&frame| world[raw].send(&[frame]));
    world[raw].outbox.iter_mut().for_each(|datagram| datagram.ecn = moorline_core::Ecn::Ect0);
    world[raw].outbox.rotate_left(1);
    let acknowledged = |world: &World| [0, 1, 2, 3].map(|index| world[raw].has_received(covers(first + index)));
    world.run_for(RTT + 25 * MS);
    assert_eq!(acknowledged(&world), [false, true, false, false]);
    world.run_for(4 * RTT);
    assert_eq!(acknowledged(&world), [false, true, false, true]);
    world[raw].acknowledge(Level::OneRtt);
    world.expect(RTT + 25 * MS, |world| acknowledged(world) == [true; 4]);
}

/// Three times two small packets do not pay for an ACK beside the challenges (RFC 9000 8).
#[test]
fn a_fin_whose_stop_is_acknowledged_from_a_new_address_is_acknowledged_once_that_is_validated() {
    let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
    let data = |offset, fin| Frame::Stream { stream: client_stream(0), offset, data: b"a", fin };
    world[raw].send(&[data(0, false)]);
    world.quieten();
    (world[raw].acks, world[raw].answers_challenges) = (false, false);
    world.turn(&server, |turn| turn.stop(client_stream(0), 5));
    let fin = *world[raw].next_number();
    world[raw].send(&[data(1, true)]);
    world.run_for(RTT + MS);
    let address = world.new_address();
    world[raw].move_to(address);
    world[raw].send(&[Frame::Ping]);
    world.run_for(MS);
    world[raw].acknowledge(Level::OneRtt);
    world.run_for(RTT + 25 * MS);
    assert!(!world[raw].has_received(covers(fin)), "the limit left room, so this shows nothing");
    let challenges = world[raw].received.iter().filter(|it| it.to == address).flat_map(Datagram::frames);
    let token =
        challenges.filter_map(|it| if let Frame::PathChallenge(token) = it { Some(token) } else { None }).last();
    world[raw].send(&[Frame::PathResponse(token.unwrap())]);
    world.expect(RTT + MS, |world| world[raw].has_received(covers(fin)));
}

/// The close discards the repair, so the gap is no fault of the peer's.
#[test]
fn a_close_under_memory_pressure_stops_no_stream_for_a_gap_that_it_keeps_open_itself() {
    let (mut world, raw, server) = World::with_raw_client(
        |it| it.memory_budget = 200_000,
        |it| {
            (it.parameters.heeds_warnings, it.parameters.initial_max_stream_data_uni) = (1, 1);
        },
    );
    let data = |index, kb: u64| Frame::Stream {
        stream: client_stream(index),
        offset: kb * 1000,
        data: &[0; 1000],
        fin: false,
    };
    for (index, kb) in (0..5).flat_map(|index| (0..32).map(move |kb| (index, kb))).filter(|it| it.1 != 1) {
        world[raw].send(&[data(index, kb)]);
    }
    world.run_for(RTT);
    let stream = post_whole(&mut world, &server, 10);
    server.connection.close(0, "").unwrap();
    (0..5).for_each(|index| world[raw].send(&[data(index, 1)]));
    world.run_for(5 * SECOND);
    assert_eq!((world[raw].frames().find(|&frame| is_stop(frame)), server.error()), (None, None));
    world[raw].send(&[Frame::MaxStreamData { stream, limit: 10 }]);
    world.expect(SECOND, |_| server.error() == closed(true));
    assert_eq!(server.read_len(client_stream(0)), 1000);
}

/// A close is repeated only for `close_timeout`.
#[test]
fn a_quiet_peer_that_loses_a_close_keeps_all_that_was_delivered_and_gets_a_true_error() {
    assert_eq!(end_after_a_lost_close(), ConnectionError::Reset);
}

/// known-13
#[test]
fn a_quiet_peer_gets_the_code_of_any_close_after_an_outage_that_ends_within_the_close_timeout() {
    let cases = [RTT, SECOND, 6 * SECOND].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for ((outage, is_abort), is_clients) in cases.flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, client, server) = World::connected(|_| {});
        let (closer, peer) = if is_clients { (client, server) } else { (server, client) };
        world.quieten();
        world.lose(|_| true);
        if is_abort { closer.connection.abort(7, "") } else { closer.connection.close(7, "") }.unwrap();
        world.run_for(outage);
        world.heal();
        world.expect(SECOND + outage / 2, |_| peer.error().is_some());
        assert!(matches!(peer.error(), Some(ConnectionError::PeerClosed { code: 7, .. })));
        world.expect(SECOND, |world| [SERVER, CLIENT].iter().all(|&host| world[host].endpoint.is_idle()));
    }
}

/// A server closes, and passes through its record as in a take-over.
fn closed_and_reloaded(is_lost: bool) -> (World, App) {
    let (mut world, client, server) = World::connected(|_| {});
    world.quieten();
    world.lose(move |_| is_lost);
    server.connection.close(7, "").unwrap();
    world.expect(RTT / 2, |_| server.error().is_some());
    let (now, partition) = (world.now, server.connection.partition().unwrap());
    assert_eq!(world[SERVER].partition(partition).reload_all(now).len(), 1);
    world.heal();
    (world, client)
}

#[test]
fn a_close_that_is_answered_after_a_take_over_leaves_nothing_behind() {
    let (mut world, _) = closed_and_reloaded(false);
    world.expect(SECOND, |world| world[SERVER].endpoint.is_idle());
}

#[test]
fn a_close_that_is_lost_before_a_take_over_is_repeated_after_it() {
    let (mut world, client) = closed_and_reloaded(true);
    world.expect(SECOND, |_| client.error().is_some());
    assert!(matches!(client.error(), Some(ConnectionError::PeerClosed { code: 7, .. })));
    world.expect(SECOND, |world| world[SERVER].endpoint.is_idle());
}

fn end_after_a_lost_close() -> ConnectionError {
    let (mut world, client, server) = World::connected(|_| {});
    world.lose(|datagram| datagram.has(is_close));
    let stream = post_whole(&mut world, &server, 5000);
    server.connection.close(7, "").unwrap();
    world.expect(SECOND, |_| server.error() == closed(true));
    world.expect_whole(0, &client, stream, 5000);
    world.expect(41 * SECOND, |_| client.error().is_some());
    client.error().unwrap()
}

#[test]
fn a_close_spares_a_stream_with_only_repairs_left_for_three_quarters_of_its_time_and_of_10_s_at_most() {
    for close_timeout in [10, 1000].map(std::time::Duration::from_secs) {
        let (mut world, raw, server) = World::with_raw_client(|it| it.transport.close_timeout = close_timeout, |_| {});
        let (stream, address) = (StreamId::new(Side::Client, Bidirectional, 0), world[SERVER].address);
        let mut phone = Uploader::new(&mut world, raw, stream);
        phone.run_until(&mut world, 10 * RTT, || false);
        world.lose(move |datagram| datagram.from == address && datagram.has(is_data));
        server.connection.post(stream, pattern(10).into()).and(server.connection.close(0, "")).unwrap();
        phone.run_until(&mut world, 7 * SECOND, || false);
        assert!(!world.frames().any(is_stop));
        phone.run_until(&mut world, 2500 * MS, || false);
        assert!(world.frames().any(is_stop));
    }
}

#[test]
fn a_quiet_phone_gets_the_code_of_an_abort_although_two_copies_are_lost_and_one_that_hears_it_gets_no_more() {
    for losses in 0..3 {
        let (mut world, client, server) = World::connected(|_| {});
        let from = world[SERVER].address;
        world.treat(losses, Fate::Lose, move |datagram| datagram.from == from && datagram.has(is_close));
        server.connection.abort(7, "").unwrap();
        world.expect(SECOND, |world| world[SERVER].endpoint.is_idle());
        assert!(matches!(client.error(), Some(ConnectionError::PeerClosed { code: 7, .. })), "{losses} lost");
        assert_eq!(world.wire.iter().filter(|it| it.from == from && it.has(is_close)).count(), losses + 1);
    }
}
