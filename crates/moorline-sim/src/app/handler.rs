//! The application's reactions to its connection.

use super::actions::Mail;
use super::sending::Sending;
use super::{Action, App, Stage, State};
use crate::check::{Call, Payload};
use crate::choice::pick;
use moorline_core::{ConnectionError, Direction, Handler, ReadError, SendError, Side, StreamId, Turn};
use rand::Rng;
use std::any::Any;

pub(crate) struct AppHandler(pub App);

impl State {
    /// Writers stay, since each must still be woken with an error.
    pub(super) fn on_connection_gone(&mut self) {
        self.is_closed = true;
        self.readings.clear();
        self.sendings.retain(|_, sending| sending.has_writer());
    }
}

impl Handler for AppHandler {
    fn is_paused(&self, stream: StreamId) -> bool {
        self.0.state().readings.get(&stream).is_none_or(|reading| reading.is_paused || reading.awaited_len == 0)
    }

    fn on_established(&mut self, turn: &mut Turn<'_>) {
        let mut state = self.0.state();
        state.handle = Some(turn.handle());
        state.note(Call::Established);
        // From a copy, which leaves every other draw of the seed as it was.
        let rates = [None, Some(200), Some(3_000), Some(30_000), Some(1_000_000)];
        if let Some(rate) = pick(&mut state.rng.clone(), &rates).filter(|_| state.habits.limits_rate) {
            // Or the run would last for days.
            let rate = rate.max(state.habits.size_max as u32 / 10);
            turn.set_receive_rate(Some(rate));
            state.note(Call::ReceiveRate(rate));
        }
        if state.stage == Stage::Closing {
            state.close(Some(turn));
        } else if state.end.side == Side::Client || state.rng.random_bool(0.3) {
            state.perform(Action::Open, Some(turn));
        }
    }

    fn on_confirmed(&mut self, _: &mut Turn<'_>) {
        self.0.state().is_confirmed = true;
    }

    fn on_stream_opened(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        self.0.state().adopt(turn, stream);
    }

    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let state = &mut *self.0.state();
        let is_random = state.stage == Stage::Random;
        let mut taken = data.len();
        // A stream that another thread has stopped may still bring data.
        if let Some(reading) = state.readings.get_mut(&stream) {
            if is_random && (reading.is_paused || (data.len() < reading.awaited_len && !fin)) {
                taken = 0;
            } else if is_random && state.rng.random_bool(state.habits.partial_read_share) {
                taken = state.rng.random_range(0..=taken);
            }
            reading.has_unread = taken < data.len();
            if data.len() >= reading.awaited_len {
                reading.awaited_len = 0;
            }
            match &mut reading.owed {
                Some(owed) if is_random => *owed += taken,
                Some(_) => turn.return_credit(stream, taken),
                None => {}
            }
        }
        if taken < data.len() {
            state.note(Call::LeftUnread);
        }
        let has_ended = fin && taken == data.len();
        state.note(Call::Read { stream, data: Payload(&data[..taken]), fin: has_ended });
        if has_ended {
            state.end_reading(turn, stream);
        } else if (1..data.len()).contains(&taken) && taken.is_multiple_of(2) {
            // A handler that takes one message in each call.
            turn.offer_again(stream);
            state.note(Call::Resumed(stream));
        }
        if is_random && state.replies_left > 0 && state.rng.random_bool(state.habits.reply_share) {
            state.replies_left -= 1;
            if state.rng.random_bool(0.7) {
                state.send_some(Some(turn), stream);
            } else {
                // Deferring credit here would cover the bytes just taken, which are not counted as owed.
                let action = Some(state.draw_action()).filter(|action| !matches!(action, Action::DeferCredit));
                state.perform(action.unwrap_or(Action::Ping), Some(turn));
            }
        }
        taken
    }

    fn on_read_failed(&mut self, turn: &mut Turn<'_>, stream: StreamId, error: ReadError) {
        let mut state = self.0.state();
        state.note(Call::ReadFailed { stream, error: &error });
        state.end_reading(turn, stream);
    }

    fn on_writable(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        let mut state = self.0.state();
        if state.sendings.get(&stream).is_some_and(|sending| sending.needs_turn()) {
            state.on_woken(Some(turn), stream);
        }
    }

    fn on_send_ended(&mut self, _: &mut Turn<'_>, stream: StreamId, outcome: Result<(), SendError>) {
        let mut state = self.0.state();
        state.note(Call::SendEnded { stream, outcome: &outcome });
        // An application may not have heard of it yet where it keeps a member or makes its posts.
        let goes_on =
            |sending: &mut Sending| sending.has_writer() || (stream.index().is_multiple_of(2) && sending.miss_end());
        if !state.sendings.get_mut(&stream).is_some_and(goes_on) {
            state.sendings.remove(&stream);
        }
    }

    fn on_streams_available(&mut self, turn: &mut Turn<'_>, direction: Direction) {
        self.0.state().open_wanted(turn, direction);
    }

    fn on_datagram(&mut self, _: &mut Turn<'_>, data: &[u8]) {
        self.0.state().note(Call::DatagramReceived(Payload(data)));
    }

    fn on_draining(&mut self, turn: &mut Turn<'_>) {
        self.0.state().on_draining(turn);
    }

    fn on_timer(&mut self, turn: &mut Turn<'_>) {
        let mut state = self.0.state();
        state.note(Call::TimerFired(state.threads.worked_until()));
        if state.stage == Stage::Random {
            let action = state.draw_action();
            state.perform(action, Some(turn));
        }
    }

    fn on_message(&mut self, turn: &mut Turn<'_>, message: Box<dyn Any + Send>) {
        let Mail { number, action } = *message.downcast().expect("only mail is sent");
        let mut state = self.0.state();
        state.note(Call::MailReceived(number));
        if state.stage == Stage::Random || matches!(action, Action::CatchUp | Action::FinishAll) {
            state.perform(action, Some(turn));
        }
    }

    fn on_closed(&mut self, turn: &mut Turn<'_>, error: &ConnectionError) {
        let mut state = self.0.state();
        for &stream in state.readings.keys() {
            let (data, fin) = turn.unread(stream);
            if fin || !data.is_empty() {
                state.note(Call::Read { stream, data: Payload(data), fin });
            }
        }
        state.note(Call::Closed(error));
        state.on_connection_gone();
    }
}
