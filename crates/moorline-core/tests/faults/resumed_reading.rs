//! A handler that takes one message from each offer, and asks for the next offer from inside that call.

use crate::harness::*;
use moorline_core::{Dial, Handler, Turn};
use std::sync::{Arc, Mutex};

const MESSAGE_LEN: usize = 2;

#[derive(Default)]
struct Heard {
    bytes: Vec<u8>,
    ended: bool,
    offers: usize,
}

struct OneAtATime(Arc<Mutex<Heard>>);

impl Handler for OneAtATime {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let mut heard = self.0.lock().unwrap();
        heard.offers += 1;
        let message = data.get(..MESSAGE_LEN).unwrap_or_default();
        heard.bytes.extend_from_slice(message);
        heard.ended = fin && message.len() == data.len();
        if !message.is_empty() {
            turn.offer_again(stream);
        }
        message.len()
    }
}

/// What the handler hears of one packet with these frames.
fn hear(frames: &[Frame<'_>]) -> Heard {
    let (mut world, heard) = (World::pair(|_| {}), Arc::new(Mutex::default()));
    let raw = world.add_raw_server(|_| {});
    let dial = Dial::new(world.client_tls(), world[raw].address, NAME);
    world[CLIENT].endpoint.dial(dial, Box::new(OneAtATime(heard.clone()))).unwrap();
    world.quieten();
    world[raw].send(frames);
    world.quieten();
    std::mem::take(&mut heard.lock().unwrap())
}

fn data(offset: u64, data: &[u8], fin: bool) -> Frame<'_> {
    Frame::Stream { stream: StreamId::new(Side::Server, Unidirectional, 0), offset, data, fin }
}

#[test]
fn every_message_of_a_packet_is_offered_once() {
    for fin in [false, true] {
        let in_order = hear(&[data(0, b"aabbcc", fin)]);
        let reordered = hear(&[data(2, b"bbcc", fin), data(0, b"aa", false)]);
        for heard in [in_order, reordered] {
            assert_eq!((&heard.bytes[..], heard.ended, heard.offers), (&b"aabbcc"[..], fin, 3));
        }
    }
}

#[test]
fn every_message_that_came_with_the_close_is_offered() {
    let messages = pattern(1000);
    let heard = hear(&[data(0, &messages, true), Frame::ApplicationClose { code: 0, reason: &[] }]);
    assert_eq!((heard.bytes, heard.ended), (messages, true));
}
