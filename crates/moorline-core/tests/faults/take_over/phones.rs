//! Phones that keep sending, and what each must have got.

use super::gateway::{ECHO, MESSAGE_LEN, ROOM, answer};
use crate::harness::*;
use rand::Rng;
use rand::rngs::StdRng;
use std::net::SocketAddr;

pub struct Phone {
    pub app: App,
    /// Whether it was in the room before anybody spoke.
    pub has_heard_all: bool,
    sent: Vec<u8>,
    said: u16,
    is_open: bool,
}

impl Phone {
    /// One that `lags` reads nothing yet, so that the room's log holds messages for it.
    pub fn dial(world: &mut World, gateway: SocketAddr, lags: bool) -> Self {
        let host = world.add_client(|setup| {
            setup.config.transport.update_keys_every_packets = 30;
            if lags {
                setup.config.transport.stream_window = 64;
            }
        });
        let app = world.dial_with(host, gateway, world.client_tls());
        app.log().paused = lags;
        Self { app, has_heard_all: false, sent: Vec::new(), said: 0, is_open: false }
    }

    /// Sends to the echo, and to the room if it `speaks`.
    pub fn act(&mut self, world: &mut World, rng: &mut StdRng, number: u16, speaks: bool) {
        if !self.app.log().established || self.app.error().is_some() {
            return;
        }
        let len = if rng.random_ratio(1, 20) { 6_000 } else { rng.random_range(1..200) };
        let data = Vec::from_iter((0..len).map(|_| rng.random::<u8>()));
        let message = [number.to_be_bytes(), self.said.to_be_bytes()].concat();
        let opens = !std::mem::replace(&mut self.is_open, true);
        self.sent.extend(&data);
        self.said += u16::from(speaks);
        world.turn(&self.app, move |turn| {
            if opens {
                assert_eq!([(); 2].map(|()| turn.open_stream(Bidirectional).unwrap()), [ECHO, ROOM]);
                // Anything on a later stream opens the earlier ones at the gateway.
                let later = turn.open_stream(Bidirectional).unwrap();
                turn.finish(later).unwrap();
            }
            turn.post(ECHO, &data).unwrap();
            if speaks {
                turn.post(ROOM, &message).unwrap();
            }
        });
    }

    pub fn has_all(&self, phones: &[Phone]) -> bool {
        let others = phones.iter().map(|phone| usize::from(phone.said)).sum::<usize>() - usize::from(self.said);
        let is_room_whole = !self.has_heard_all || self.app.read_len(ROOM) == others * MESSAGE_LEN;
        self.app.log().confirmed && self.app.read_len(ECHO) == self.sent.len() && is_room_whole
    }

    /// Whatever it has got is right, and each speaker's messages are in order, once and without a gap.
    pub fn check(&self, number: u16) {
        let (echo, room) = (self.app.read(ECHO).data, self.app.read(ROOM).data);
        assert!(answer(0, &self.sent).starts_with(&echo), "phone {number} has a wrong echo");
        let mut next = std::collections::HashMap::new();
        for &[a, b, c, d] in room.as_chunks().0 {
            let (speaker, count) = (u16::from_be_bytes([a, b]), u16::from_be_bytes([c, d]));
            let expected = next.insert(speaker, count + 1).unwrap_or(if self.has_heard_all { 0 } else { count });
            assert!(speaker != number && count == expected, "phone {number} got {count} of {speaker}, not {expected}");
        }
    }
}
