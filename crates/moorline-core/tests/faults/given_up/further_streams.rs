//! The streams past those whose stops fit ahead of each ACK.

use super::*;

/// With this code, and a stream number of two bytes, a stop takes 11 of the 1,064 bytes that there are.
const LONG_CODE: u64 = 1 << 40;
const PLACES: u64 = 96;

#[test]
fn a_place_ahead_of_the_acks_is_free_as_soon_as_its_stop_is_needless() {
    for resets in [true, false] {
        let (mut world, raw, server) = World::with_raw_client(|_| {}, |_| {});
        let data = |index, offset| Frame::Stream { stream: client_stream(index), offset, data: b"a", fin: false };
        world[raw].send(&Vec::from_iter((0..=PLACES).map(|index| data(index, 0))));
        world.quieten();
        world[raw].acks = false;
        world.turn(&server, |turn| (0..=PLACES).for_each(|index| turn.stop(client_stream(index), LONG_CODE)));
        world[raw].send(&Vec::from_iter((0..PLACES).map(|index| data(index, 1))));
        world.run_for(RTT + 25 * MS);

        world.wire.clear();
        let reset = Frame::ResetStream { stream: client_stream(0), code: 5, final_size: 2 };
        world[raw].send(&[if resets { reset } else { Frame::Ping }, data(PLACES, 1)]);
        world.run_for(RTT + 25 * MS);
        let last = world.wire.iter().flat_map(|it| &it.packets).find(|it| it.frames().any(is_data)).unwrap().number;
        let covers = |frame: Frame<'_>| matches!(frame, Frame::Ack(ack) if ack.ranges().any(|it| it.contains(&last)));
        let stops_it =
            |frame: Frame<'_>| matches!(frame, Frame::StopSending { stream, .. } if stream == client_stream(PLACES));
        let acks = Vec::from_iter(world.sent_by(SERVER).filter(|datagram| datagram.has(covers)));
        assert_eq!(!acks.is_empty(), resets);
        assert!(acks.iter().all(|datagram| datagram.has(stops_it)));
    }
}

/// Finishes the streams. Up to twelve of the last ones first send a packet each.
fn fill_window_with_fins(world: &mut World, app: &App, streams: &[StreamId]) {
    let (short, long) = streams.split_at(streams.len() - 12);
    let (short, mut long) = (short.to_vec(), long.iter().copied());
    world.turn(app, move |turn| short.into_iter().for_each(|stream| turn.finish(stream).unwrap()));
    while let stats = world.stats(app)
        && stats.bytes_in_flight + stats.datagram_size <= stats.congestion_window
    {
        let stream = long.next().unwrap();
        assert_eq!(
            world.turn(app, move |turn| (turn.send(stream, &[0; 1000]), turn.finish(stream))),
            (Ok(1000), Ok(()))
        );
        world.run_for(MS);
    }
}

/// Whether a message that was accepted behind a full window keeps its deadline on a clean path, when the peer has just
/// stopped the streams that filled it.
fn leaves_beside_stops(count: usize, code: u64, are_finished: bool, round_trips: u64) -> bool {
    let mut world = World::new();
    world.one_way = 100 * MS;
    let mut world =
        world.with_pair(|it| (it.transport.datagram_size_max, it.transport.bidirectional_streams) = (1200, 400));
    let (client, server) = world.connect();
    let open = move |turn: &mut Turn<'_>| Vec::from_iter((0..=count).map(|_| turn.open_stream(Bidirectional).unwrap()));
    let mut stopped = world.turn(&server, open);
    stopped.iter().for_each(|&stream| server.connection.post(stream, pattern(1).into()).unwrap());
    world.run_for(SECOND);
    let (live, last) = (stopped.pop().unwrap(), stopped[count - 1]);

    stopped.iter().for_each(|&stream| server.connection.post(stream, pattern(1).into()).unwrap());
    if are_finished {
        fill_window_with_fins(&mut world, &server, &stopped);
    } else {
        world.fill_window(&server, last);
    }
    assert_eq!(world.turn(&server, move |turn| turn.send(live, &[0; 1200])), Ok(1200));
    assert_eq!(world.turn(&server, move |turn| turn.send(live, &[0; 1000])), Ok(1000));
    let deadline = world.now + round_trips * 2 * world.one_way + 50 * MS;
    world.turn(&client, move |turn| stopped.into_iter().for_each(|stream| turn.stop(stream, code)));
    let is_last = |frame: Frame<'_>| matches!(frame, Frame::Stream { stream, offset, data, .. } if stream == live && offset + data.len() as u64 == 2201);
    world.run_until(deadline - world.now, |world| world.sent_by(SERVER).any(|datagram| datagram.has(is_last)))
}

#[test]
fn accepted_bytes_leave_in_time_beside_any_number_of_stopped_streams() {
    for (count, code) in [(56, 5), (57, 5), (100, 5), (97, LONG_CODE), (300, LONG_CODE)] {
        assert!(leaves_beside_stops(count, code, false, 1), "they left late beside {count}");
    }
}

#[test]
fn and_beside_as_many_finished_ones_as_one_packet_can_stop() {
    for (count, code) in [(56, 5), (100, 5), (266, 5), (PLACES as usize, LONG_CODE)] {
        assert!(leaves_beside_stops(count, code, true, 1), "they left late beside {count}");
    }
}

/// Several packets each have their own stops, ahead of an ACK of only those FINs.
#[test]
fn accepted_bytes_leave_in_time_beside_more_finished_streams_than_one_packet_can_stop() {
    for (count, code) in [(100, LONG_CODE), (150, LONG_CODE), (300, 5), (390, LONG_CODE)] {
        assert!(leaves_beside_stops(count, code, true, 1), "they left late beside {count}");
    }
}

#[test]
fn whichever_part_of_a_split_ack_is_lost_no_stopped_stream_is_confirmed() {
    for lost in 0..12 {
        let (mut world, client, server) = World::connected(|it| it.transport.bidirectional_streams = 400);
        let streams = [(); 300].map(|()| world.turn(&client, |turn| turn.open_stream(Bidirectional)).unwrap());
        streams.iter().for_each(|&stream| client.connection.post(stream, pattern(1).into()).unwrap());
        world.quieten();
        let (address, mut acks) = (world[SERVER].address, 0);
        // Only the stops that go ahead of an ACK arrive.
        world.set_link(move |datagram| {
            let is_ack = datagram.from == address && datagram.has(|frame| matches!(frame, Frame::Ack(_)));
            acks += usize::from(is_ack);
            if datagram.from == address && (!is_ack || acks == lost) { Fate::Lose } else { Fate::Pass }
        });
        world.turn(&server, move |turn| streams.into_iter().for_each(|stream| turn.stop(stream, LONG_CODE)));
        streams.iter().for_each(|&stream| post_rest(&client, stream, 20));
        world.run_for(3 * RTT / 2);
        assert!(lost > 0 || client.log().send_ended.len() == streams.len(), "the ACK was not split");
        world.heal();
        world.expect(2 * SECOND, |_| client.log().send_ended.len() == streams.len());
        assert!(client.log().send_ended.values().all(|outcome| *outcome == Err(SendError::Stopped(LONG_CODE))));
    }
}
