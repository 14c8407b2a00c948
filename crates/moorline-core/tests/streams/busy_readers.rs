//! A stream that is resumed from every offer always has an event. All else on its connection must still get its turn.

use crate::harness::*;
use moorline_core::{DatagramOptions, DatagramOutcome, Dial, Direction, Handler, SendError, Turn};
use std::sync::{Arc, Mutex};

/// The busy stream is offered this many bytes, one in each call. That is many turns' worth.
const BUSY_LEN: usize = 1000;

#[derive(Default)]
struct Heard {
    busy_offers: usize,
    sibling: Vec<u8>,
    /// Each other event, and how often the busy stream had been offered by then.
    events: Vec<(&'static str, usize)>,
}

/// It takes `step` bytes from each offer of the first stream, and one from each of any other.
struct Reader {
    heard: Arc<Mutex<Heard>>,
    step: usize,
    at_first_offer: fn(&mut Turn<'_>),
}

impl Reader {
    fn note(&self, event: &'static str) {
        let heard = &mut *self.heard.lock().unwrap();
        heard.events.push((event, heard.busy_offers));
    }
}

impl Handler for Reader {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        turn.offer_again(stream);
        if stream != theirs(0) {
            self.note("sibling");
            self.heard.lock().unwrap().sibling.extend(data.first());
            return 1;
        }
        let mut heard = self.heard.lock().unwrap();
        heard.busy_offers += 1;
        if heard.busy_offers == 1 {
            (self.at_first_offer)(turn);
        }
        self.step
    }

    fn on_writable(&mut self, _: &mut Turn<'_>, _: StreamId) {
        self.note("writable");
    }

    fn on_send_ended(&mut self, _: &mut Turn<'_>, _: StreamId, _: Result<(), SendError>) {
        self.note("send ended");
    }

    fn on_streams_available(&mut self, _: &mut Turn<'_>, _: Direction) {
        self.note("available");
    }

    fn on_datagram_outcome(&mut self, _: &mut Turn<'_>, _: u64, _: DatagramOutcome) {
        self.note("outcome");
    }
}

fn theirs(index: u64) -> StreamId {
    StreamId::new(Side::Server, Bidirectional, index)
}

/// What the handler hears of one packet, which has the busy stream's bytes and then `frames`.
fn hear(step: usize, at_first_offer: fn(&mut Turn<'_>), frames: &[Frame<'_>]) -> Heard {
    let (mut world, heard) = (World::pair(|_| {}), Arc::new(Mutex::default()));
    let raw = world.add_raw_server(|raw| {
        let limits = &mut raw.parameters;
        (limits.initial_max_streams_uni, limits.initial_max_stream_data_bidi_local) = (0, 0);
        limits.max_datagram_frame_size = 1200;
    });
    let dial = Dial::new(world.client_tls(), world[raw].address, NAME);
    world[CLIENT].endpoint.dial(dial, Box::new(Reader { heard: heard.clone(), step, at_first_offer })).unwrap();
    world.quieten();
    let busy = Frame::Stream { stream: theirs(0), offset: 0, data: &[0; BUSY_LEN], fin: false };
    world[raw].send(&[&[busy], frames].concat());
    world.quieten();
    std::mem::take(&mut heard.lock().unwrap())
}

#[track_caller]
fn expect_soon(event: &str, at_first_offer: fn(&mut Turn<'_>), frames: &[Frame<'_>]) {
    let heard = hear(1, at_first_offer, frames);
    assert_eq!(heard.busy_offers, BUSY_LEN);
    let (_, after) = heard.events.iter().rfind(|it| it.0 == event).expect("it came");
    assert!(*after < 10, "after {after} offers");
}

#[test]
fn a_siblings_acknowledged_bytes_are_offered_at_the_end_beside_a_stream_that_takes_nothing() {
    let data = pattern(100);
    let sibling = Frame::Stream { stream: theirs(1), offset: 0, data: &data, fin: false };
    assert_eq!(hear(0, |_| {}, &[sibling, Frame::ApplicationClose { code: 0, reason: &[] }]).sibling, data);
}

#[test]
fn a_sibling_is_offered_its_bytes() {
    expect_soon("sibling", |_| {}, &[Frame::Stream { stream: theirs(1), offset: 0, data: b"abc", fin: false }]);
}

#[test]
fn a_stream_that_waits_to_send_is_admitted() {
    let credit = Frame::MaxStreamData { stream: theirs(0), limit: 100 };
    expect_soon("writable", |turn| assert_eq!(turn.send(theirs(0), b"a"), Ok(0)), &[credit]);
}

#[test]
fn the_busy_streams_own_sending_half_gets_its_outcome() {
    expect_soon("send ended", |_| {}, &[Frame::StopSending { stream: theirs(0), code: 1 }]);
}

#[test]
fn more_streams_are_announced() {
    let more = Frame::MaxStreams { direction: Unidirectional, limit: 1 };
    expect_soon("available", |turn| assert_eq!(turn.open_stream(Unidirectional), None), &[more]);
}

#[test]
fn a_datagrams_outcome_is_told() {
    let replace = |turn: &mut Turn<'_>| {
        let options = DatagramOptions::default().replaces(1);
        for options in [options.report_as(1), options] {
            turn.send_datagram_with(b"state".as_slice().into(), options).unwrap();
        }
    };
    expect_soon("outcome", replace, &[]);
}
