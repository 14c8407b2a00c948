//! The server's application: its rules for rooms, and an echo on raw streams.

use super::record::{Journal, Judgement, Said};
use bytes::Bytes;
use moorline_core::{ConnectionRef, Handler, Restore, Service, StreamId, Turn};
use moorline_rooms::{Refusal, Reply, RequestId, RoomHandler, Terms, Verdict};
use moorline_sim::world::{MS, Threads};
use rand::Rng;
use rand::rngs::StdRng;
use std::sync::{Arc, Mutex};

pub(super) struct Game {
    pub journal: Journal,
    pub threads: Threads,
    pub rng: Mutex<StdRng>,
    /// Some of its replies are late, and some are "try again".
    pub is_moody: bool,
}

impl Game {
    fn reply<T: Send + 'static>(&self, reply: Reply<T>, answer: Result<T, Refusal>) {
        let mut rng = self.rng.lock().unwrap();
        match if self.is_moody { rng.random_range(0..20) } else { u8::MAX } {
            0 => drop(reply),
            1..8 => self.threads.spawn(rng.random_range(0..300 * MS), async { reply.send(answer) }),
            _ => reply.send(answer),
        }
    }
}

pub(super) fn token_of(player: &[u8]) -> Bytes {
    [b"token of ", player].concat().into()
}

pub(super) fn answer_to(request: &[u8]) -> Bytes {
    [b"done ", request].concat().into()
}

impl RoomHandler for Game {
    fn on_login(&self, token: &[u8], reply: Reply<Bytes>) {
        let player = token.strip_prefix(b"token of ").map(Bytes::copy_from_slice);
        self.reply(reply, player.ok_or_else(|| Refusal::denied("that is no token")));
    }

    fn on_join(&self, _: &Bytes, _: u64, reply: Reply<Terms>) {
        self.reply(reply, Ok(Terms::default()));
    }

    fn on_publish(&self, _: &Bytes, _: u64, message: &[u8]) -> Verdict {
        match Judgement::of(message) {
            Judgement::Rewrite => Verdict::Replace(Said::rewritten(message)),
            Judgement::Refuse => Verdict::Refuse,
            Judgement::Toss if self.rng.lock().unwrap().random() => Verdict::Refuse,
            Judgement::Pass | Judgement::Toss => Verdict::Pass,
        }
    }

    fn on_request(&self, player: &Bytes, id: RequestId, request: &[u8], reply: Reply<Bytes>) {
        let index = usize::from_be_bytes(*request.first_chunk().expect("a request begins with its index"));
        self.journal.open().requests[index].runs.push((player.clone(), id.instance, id.number));
        self.reply(reply, Ok(answer_to(request)));
    }
}

/// It notes each connection, so that a scene can move it.
#[derive(Clone, Default)]
pub(super) struct Echoing(pub Arc<Mutex<Vec<ConnectionRef>>>);

impl Service for Echoing {
    fn accept(&self, turn: &mut Turn<'_>) -> Box<dyn Handler> {
        self.0.lock().unwrap().push(turn.handle());
        Box::new(Echo)
    }

    fn restore(&self, turn: &mut Turn<'_>, _: &[u8]) -> Option<Box<dyn Handler>> {
        Some(self.accept(turn))
    }

    fn restore_unanswered(&self) -> Option<Restore<'_>> {
        Some(Box::new(|_, _| Some(Box::new(Echo))))
    }
}

struct Echo;

impl Handler for Echo {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        _ = turn.post(stream, data).and_then(|()| if fin { turn.finish(stream) } else { Ok(()) });
        data.len()
    }

    fn save(&self, _: &mut Vec<u8>) -> bool {
        true
    }
}
