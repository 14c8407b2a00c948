//! Streams that end before their application has heard of them.

use crate::deploys::deploy;
use crate::scene::*;
use moorline_core::{Handler, Service, Turn};
use std::cell::RefCell;

thread_local!(static HEARD: RefCell<Vec<(u64, String)>> = RefCell::default());

fn heard(stream: u64) -> Vec<String> {
    HEARD.with_borrow(|all| all.iter().filter(|it| it.0 == stream).map(|it| it.1.clone()).collect())
}

fn note(stream: StreamId, text: String) {
    HEARD.with_borrow_mut(|all| all.push((stream.0, text)));
}

/// Keeps every stream, as the async handles do until a task has accepted it.
struct Keeper;

fn keeping(setup: &mut EndpointSetup) {
    with_layer(setup);
    setup.server.as_mut().unwrap().1 = Arc::new(Keeper);
}

impl Service for Keeper {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Keeper)
    }
}

impl Handler for Keeper {
    fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        turn.defer_credit(stream);
        note(stream, "opened".into());
    }

    fn on_data(&mut self, _: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        note(stream, format!("{}{}", data.escape_ascii(), if fin { "." } else { "" }));
        data.len()
    }

    fn on_read_failed(&mut self, turn: &mut Turn<'_>, stream: StreamId, error: ReadError) {
        note(stream, format!("{error:?}{}", if turn.is_reset_reliable(stream) { ", reliable" } else { "" }));
    }

    fn on_send_ended(&mut self, _: &mut Turn<'_>, stream: StreamId, outcome: Result<(), SendError>) {
        note(stream, format!("{outcome:?}"));
    }
}

fn scene() -> (World, RawId) {
    HEARD.take();
    let mut world = world_with(keeping);
    let raw = add_raw(&mut world, SERVER, |_| {});
    (world, raw)
}

fn reset_at(stream: u64) -> Frame<'static> {
    Frame::ResetStreamAt { stream: StreamId(stream), code: FIRST_CODE + 7, final_size: 9, reliable_size: 7 }
}

#[test]
fn a_stream_that_ends_without_a_prefix_keeps_its_slot_while_the_application_keeps_it() {
    for first in [4, 6] {
        let (mut world, raw) = scene();
        open_raw(&mut world, raw);
        for stream in (0..100).map(|index| StreamId(first + 4 * index)) {
            world[raw].send(&[match first {
                4 => Frame::Stream { stream, offset: 0, data: &[], fin: true },
                _ => Frame::ResetStream { stream, code: FIRST_CODE, final_size: 0 },
            }]);
            world.run_for(2 * RTT);
            assert_eq!(heard(stream.0)[0], "opened");
        }
        let is_raised = |frame: Frame<'_>| matches!(frame, Frame::MaxStreams { limit: 129.., .. });
        assert!(!world[raw].has_received(is_raised), "stream {first}");
    }
}

/// The start of a stream that takes the place of one of QPACK's, which are all that can come ahead of a request.
const EARLY: &[u8] = b"\x40\x54\0ahoy";

fn is_of(wanted: u64) -> impl Fn(Frame<'_>) -> bool {
    move |frame| matches!(frame, Frame::Stream { stream, .. } if stream.0 == wanted)
}

#[test]
fn reliable_bytes_are_offered_however_closely_the_request_follows_their_reset() {
    for is_together in [true, false] {
        let (mut world, raw) = scene();
        send(&mut world, raw, 2, 0, GREETING, false);
        send(&mut world, raw, 6, 0, EARLY, false);
        let frames = [reset_at(6), Frame::Stream { stream: StreamId(0), offset: 0, data: CONNECT, fin: false }];
        for packet in frames.chunks(1 + usize::from(is_together)) {
            world[raw].send(packet);
            world.run_for(2 * RTT);
        }
        repeat_if_unacknowledged(&mut world, raw, reset_at(6));
        assert_eq!(heard(6), ["opened", "ahoy", "Reset(7), reliable"], "together: {is_together}");
    }
}

#[test]
fn streams_that_came_ahead_of_the_request_pass_a_deploy_which_keeps_their_limit() {
    let (mut world, raw) = scene();
    send(&mut world, raw, 2, 0, GREETING, false);
    send(&mut world, raw, 6, 0, b"\x40\x54\0", true);
    send(&mut world, raw, 10, 0, EARLY, false);
    world[raw].send(&[reset_at(10)]);
    world.run_for(2 * RTT);
    deploy(&mut world, SERVER, keeping);
    world.quieten();
    let is_raised = |frame: Frame<'_>| matches!(frame, Frame::MaxStreams { limit: 128.., .. });
    assert!(!world[raw].has_received(is_raised));
    send(&mut world, raw, 0, 0, CONNECT, false);
    repeat_if_unacknowledged(&mut world, raw, reset_at(10));
    assert_eq!(heard(6), ["opened", "."]);
    assert_eq!(heard(10), ["opened", "ahoy", "Reset(7), reliable"]);
    assert!(world[raw].has_received(is_raised));
}

fn is_read_if_acknowledged_ahead_of_a_refused_request(fin: bool) -> bool {
    let (mut world, raw) = scene();
    send(&mut world, raw, 6, 0, EARLY, fin);
    send(&mut world, raw, 2, 0, GREETING, false);
    let to_another_path = Vec::from_iter(CONNECT.iter().map(|&byte| if byte == b'g' { b'n' } else { byte }));
    send(&mut world, raw, 0, 0, &to_another_path, false);
    world.run_for(SECOND);
    assert!(is_acknowledged(&world, raw, is_of(2)));
    !is_acknowledged(&world, raw, is_of(6)) || heard(6).iter().any(|it| it.starts_with("ahoy"))
}

#[test]
fn a_stream_that_is_confirmed_ahead_of_a_refused_request_is_read() {
    assert!(is_read_if_acknowledged_ahead_of_a_refused_request(true), "nobody has read it");
}

#[test]
fn an_unfinished_stream_that_is_acknowledged_ahead_of_a_refused_request_is_read() {
    assert!(is_read_if_acknowledged_ahead_of_a_refused_request(false), "nobody has read it");
}

#[test]
fn a_fin_that_came_ahead_of_the_request_is_confirmed_by_its_repeat_in_the_session_and_after_a_deploy_no_sooner() {
    let (mut world, raw) = scene();
    let is_confirmed = |world: &mut World| {
        send(world, raw, 6, 0, EARLY, true);
        world[raw].send(&[Frame::Ping]);
        world.run_for(4 * RTT);
        is_acknowledged(world, raw, is_of(6))
    };
    assert!(!is_confirmed(&mut world));
    deploy(&mut world, SERVER, keeping);
    assert!(!is_confirmed(&mut world));
    open_raw(&mut world, raw);
    assert!(is_confirmed(&mut world));
    assert_eq!(heard(6), ["opened", "ahoy."]);
}

/// Unless most of a flight is acknowledged, its sender's window shrinks, and the request's repair waits behind the others.
#[test]
fn of_a_flight_behind_a_lost_request_only_each_streams_first_packet_waits() {
    let (mut world, raw) = scene();
    send(&mut world, raw, 2, 0, GREETING, false);
    world.treat(1, Fate::Lose, move |datagram| datagram.frames().any(is_of(0)));
    world[raw].send(&[Frame::Stream { stream: StreamId(0), offset: 0, data: CONNECT, fin: false }]);
    let data = [EARLY, &[b'y'; 793]].concat();
    let flight = Vec::from_iter((0..8).flat_map(|at| {
        [6, 10].map(|id| Frame::Stream {
            stream: StreamId(id),
            offset: 100 * at as u64,
            data: &data[100 * at..][..100],
            fin: false,
        })
    }));
    flight.iter().for_each(|&frame| world[raw].send(&[frame]));
    world.run_for(4 * RTT);
    let waiting = flight.iter().filter(|&&frame| !is_acknowledged(&world, raw, |it| it == frame));
    assert!(waiting.eq(&flight[..2]));
    assert!(heard(6).is_empty(), "the request was not lost");
    send(&mut world, raw, 0, 0, CONNECT, false);
    assert_eq!([6, 10].map(|stream| heard(stream)[1].len()), [797; 2]);
}

/// A client of ours that has finished its handshake, and has yet to hear the server's settings.
fn ahead_of_its_session() -> (World, App) {
    let mut world = world_with(with_layer);
    let browser = dial(&mut world, URL);
    world.run_for(RTT + RTT / 4);
    assert!(world.turn(&browser, |turn| turn.peer().is_some()) && !browser.log().established);
    (world, browser)
}

#[test]
fn a_client_opens_no_stream_ahead_of_its_session_and_is_told_once_when_it_may() {
    let (mut world, browser) = ahead_of_its_session();
    assert!(world.turn(&browser, |turn| turn.opener().is_none()));
    for _ in 0..2000 {
        assert_eq!(world.turn(&browser, |turn| turn.open_stream(Unidirectional)), None);
    }
    assert_eq!(browser.log().streams_available, 0);
    world.quieten();
    assert_eq!(browser.log().streams_available, 1);
    let server = world[SERVER].accepted()[0].clone();
    world.expect_working(&browser, &server);
}

#[test]
fn a_servers_first_streams_do_not_keep_out_its_answer_when_that_is_lost() {
    let sizes = [1, 3, 6, 10, 24, 96].into_iter().flat_map(|count| [10, 1100, 5000, 50_000].map(|len| (count, len)));
    let loads = sizes.flat_map(|(count, len)| [(count, len, false), (count, len, true)]);
    for ((count, len, fin), losses) in loads.flat_map(|load| (1..=3).map(move |losses| (load, losses))) {
        let (mut world, browser) = ahead_of_its_session();
        let from = world[SERVER].address;
        let is_answer = |frame: Frame<'_>| matches!(frame, Frame::Stream { stream: StreamId(0), .. });
        world.treat(losses, Fate::Lose, move |datagram| datagram.from == from && datagram.frames().any(is_answer));
        world.expect(SECOND, |world| !world[SERVER].accepted().is_empty());
        let server = world[SERVER].accepted()[0].clone();
        let streams = Vec::from_iter((0..count).map(|_| world.open(&server)));
        if losses == 3 {
            streams.iter().for_each(|&stream| world.turn(&server, move |turn| turn.set_priority(stream, 1)));
        }
        streams.iter().for_each(|&stream| world.write(&server, stream, pattern(len), fin));
        let has_begun = world.run_until(SECOND, |_| browser.log().established);
        assert!(has_begun, "{count} of {len} bytes, FIN: {fin}, {losses} lost");
        let is_over =
            |&stream: &StreamId| browser.read_len(stream) == len && server.send_end(stream) == fin.then_some(Ok(()));
        world.expect(20 * SECOND, |_| streams.iter().all(is_over));
    }
}

/// Stops every stream as it hears of it.
struct Refuser;

impl Service for Refuser {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Refuser)
    }
}

impl Handler for Refuser {
    fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        turn.stop(stream, 1);
        note(stream, "opened".into());
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        Keeper.on_data(turn, stream, data, fin)
    }

    fn on_read_failed(&mut self, turn: &mut Turn<'_>, stream: StreamId, error: ReadError) {
        Keeper.on_read_failed(turn, stream, error);
    }
}

#[test]
fn a_stream_that_is_stopped_as_it_is_announced_is_not_heard_of_again_although_it_had_ended() {
    let mut world = world_with(|setup| {
        with_layer(setup);
        setup.server.as_mut().unwrap().1 = Arc::new(Refuser);
    });
    let raw = add_raw(&mut world, SERVER, |_| {});
    send(&mut world, raw, 6, 0, b"\x40\x54\0", true);
    send(&mut world, raw, 10, 0, b"\x40\x54\0ahoy", false);
    world[raw].send(&[reset_at(10)]);
    world.run_for(2 * RTT);
    open_raw(&mut world, raw);
    repeat_if_unacknowledged(&mut world, raw, reset_at(10));
    world[raw].send(&[Frame::ResetStream { stream: StreamId(14), code: FIRST_CODE, final_size: 0 }]);
    world.run_for(2 * RTT);
    assert_eq!([6, 10, 14].map(heard), [["opened"]; 3]);
}
