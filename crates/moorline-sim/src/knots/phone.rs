//! A phone that reads only as its [`Habit`] allows.

use super::scene::Habit;
use crate::script::{Recorder, SECOND};
use moorline_core::{ConnectionError, Handler, SendError, StreamId, Turn};
use std::collections::BTreeSet;

pub(super) struct Phone {
    habit: Habit,
    recorder: Recorder,
    streams: Vec<StreamId>,
    /// The streams whose sending half has no outcome yet.
    awaited: BTreeSet<StreamId>,
}

impl Phone {
    pub fn new(habit: Habit, recorder: Recorder) -> Self {
        Self { habit, recorder, streams: Vec::new(), awaited: BTreeSet::new() }
    }
}

impl Handler for Phone {
    fn is_paused(&self, _: StreamId) -> bool {
        true
    }

    fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        self.streams.push(stream);
        self.awaited.insert(stream);
        match self.habit {
            Habit::AwaitsDelivery => _ = turn.post(stream, b"answer").and_then(|()| turn.finish(stream)),
            Habit::AwaitsStop { ticks: true } => self.on_timer(turn),
            Habit::AwaitsStop { ticks: false } | Habit::Echoes => {}
        }
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        self.awaited.iter().for_each(|&stream| _ = turn.post(stream, b"tick"));
        turn.set_timer(Some(turn.now() + SECOND));
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let len = match self.habit {
            Habit::Echoes => match turn.send(stream, data) {
                Ok(len) => len,
                // It gives up what has yet to come, as many programs do.
                Err(_) => {
                    turn.stop(stream, 0);
                    data.len()
                }
            },
            Habit::AwaitsDelivery if !self.awaited.is_empty() => 0,
            Habit::AwaitsStop { .. } if self.awaited.contains(&stream) => 0,
            Habit::AwaitsDelivery | Habit::AwaitsStop { .. } => data.len(),
        };
        let fin = fin && len == data.len();
        if fin {
            _ = turn.finish(stream);
        }
        self.recorder.on_data(turn, stream, &data[..len], fin)
    }

    fn on_send_ended(&mut self, turn: &mut Turn<'_>, stream: StreamId, outcome: Result<(), SendError>) {
        self.awaited.remove(&stream);
        self.streams.iter().for_each(|&stream| turn.offer_again(stream));
        self.recorder.on_send_ended(turn, stream, outcome);
    }

    fn on_closed(&mut self, turn: &mut Turn<'_>, error: &ConnectionError) {
        for &stream in &self.streams {
            let (data, fin) = turn.unread(stream);
            if !data.is_empty() {
                let data = data.to_vec();
                self.recorder.on_data(turn, stream, &data, fin);
            }
        }
        self.recorder.on_closed(turn, error);
    }
}
