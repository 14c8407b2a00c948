//! The ways of writing a stream: in a turn, through a writer on another thread, by posting, and through a group.

use super::{Action, App, RESET_CODE, State};
use crate::check::{Call, Taken, stream_bytes};
use bytes::Bytes;
use moorline_core::{Member, SendError, StreamId, StreamWriter, Turn};
use rand::Rng;
use std::future::poll_fn;
use std::task::{Context, Poll, Waker};

#[derive(Default)]
enum Way {
    #[default]
    Turn,
    Posts,
    /// The waker is that of the writer's own thread, once it has started.
    Writer(StreamWriter, Option<Waker>),
    /// The only member of a group of its own. `None` once it has left.
    Group(Option<Member>),
}

#[derive(Default)]
pub(super) struct Sending {
    way: Way,
    offset: u64,
    /// Bytes that it has yet to have accepted.
    wanted: usize,
    wants_finish: bool,
    /// It is finished, reset or has failed, and takes no more.
    is_done: bool,
    is_blocked: bool,
    pub has_missed_end: bool,
    /// Posts in the queue that its writer has not been told of. A send may end up in the backlog behind them.
    unseen_posts: u32,
}

impl Sending {
    pub fn needs_turn(&self) -> bool {
        matches!(self.way, Way::Turn)
    }

    pub fn has_writer(&self) -> bool {
        matches!(self.way, Way::Writer(..))
    }

    /// Returns whether it goes on after the stream's end, of which none of its calls would tell it.
    pub fn miss_end(&mut self) -> bool {
        self.has_missed_end = !self.is_done && matches!(self.way, Way::Posts | Way::Group(Some(_)));
        self.has_missed_end
    }

    pub fn has_bytes_left(&self) -> bool {
        self.wanted > 0 && !self.is_done
    }

    pub fn is_waiting(&self) -> bool {
        self.is_blocked || self.is_done
    }
}

impl App {
    fn on_post_seen(&self, stream: StreamId) {
        self.state().sendings.entry(stream).and_modify(|sending| sending.unseen_posts -= 1);
    }
}

impl State {
    pub(super) fn send_some(&mut self, turn: Option<&mut Turn<'_>>, stream: StreamId) {
        let size_max = (self.habits.size_max >> self.rng.random_range(0..8)).max(1);
        let size = self.rng.random_range(1..=size_max);
        self.send(turn, stream, size);
    }

    pub(super) fn send(&mut self, turn: Option<&mut Turn<'_>>, stream: StreamId, size: usize) {
        if let Some(sending) = self.sendings.get_mut(&stream).filter(|sending| !sending.wants_finish) {
            sending.wanted += size;
            self.pump(turn, stream);
        }
    }

    pub(super) fn finish(&mut self, turn: Option<&mut Turn<'_>>, stream: StreamId) {
        if let Some(sending) = self.sendings.get_mut(&stream) {
            sending.wants_finish = true;
            self.pump(turn, stream);
        }
    }

    pub(super) fn send_nothing(&mut self, turn: Option<&mut Turn<'_>>, stream: StreamId) {
        let Some(sending) = self.sendings.get_mut(&stream).filter(|sending| !sending.is_waiting()) else { return };
        let is_accepted = match (&mut sending.way, turn, &self.handle) {
            (Way::Turn, Some(turn), _) => turn.send(stream, &[]).is_ok(),
            (Way::Writer(writer, _), ..) => writer.try_send(&[]).is_ok(),
            (Way::Posts, _, Some(handle)) => handle.post(stream, Bytes::new()).is_ok(),
            _ => false,
        };
        if is_accepted {
            self.note(Call::Accepted { stream, length: 0, taken: Taken::Sent });
        }
    }

    pub(super) fn reset(&mut self, turn: Option<&mut Turn<'_>>, stream: StreamId) {
        let is_ahead_of_close = turn.as_ref().is_some_and(|turn| !turn.is_closing());
        self.note(Call::Reset { stream, code: RESET_CODE, is_ahead_of_close });
        let Some(sending) = self.sendings.get_mut(&stream) else { return };
        sending.is_done = true;
        match (&mut sending.way, turn, &self.handle) {
            (Way::Writer(writer, _), ..) => writer.reset(RESET_CODE),
            (Way::Turn, Some(turn), _) => turn.reset(stream, RESET_CODE),
            (Way::Group(member @ Some(_)), ..) => member.take().into_iter().for_each(|member| member.reset(RESET_CODE)),
            (.., Some(handle)) => _ = handle.reset(stream, RESET_CODE),
            _ => {}
        }
    }

    pub(super) fn drop_writer(&mut self, stream: StreamId) {
        if self.sendings.get(&stream).is_some_and(Sending::has_writer)
            && let Some(sending) = self.sendings.remove(&stream)
        {
            self.recorder.remark(format_args!("{}: drops the writer of stream {stream}", self.end));
            if !sending.is_done {
                let code = self.transports[self.end.side as usize].dropped_code;
                self.note(Call::Reset { stream, code, is_ahead_of_close: false });
            }
        }
    }

    pub(super) fn switch_to_posts(&mut self, stream: StreamId) {
        if let Some(sending) =
            self.sendings.get_mut(&stream).filter(|sending| sending.needs_turn() && !sending.is_blocked)
        {
            sending.way = Way::Posts;
        }
    }

    pub(super) fn switch_to_group(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        let name = u64::from(self.end.dial) << 48 | stream.0;
        if let Some(sending) = self.sendings.get_mut(&stream).filter(|sending| sending.needs_turn() && !sending.is_done)
            && let Ok(member) = turn.join(stream, &turn.group(name))
        {
            (sending.way, sending.is_blocked) = (Way::Group(Some(member)), false);
            self.note(Call::Joined(stream));
            self.pump(Some(turn), stream);
        }
    }

    pub(super) fn switch_to_writer(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        let Some(sending) = self.sendings.get_mut(&stream).filter(|sending| sending.needs_turn() && !sending.is_done)
        else {
            return;
        };
        let (Ok(writer), Some(app)) = (turn.writer(stream), self.this.upgrade().map(App)) else { return };
        (sending.way, sending.is_blocked) = (Way::Writer(writer, None), false);
        self.recorder.remark(format_args!("{}: takes a writer for stream {stream}", self.end));
        self.threads.spawn(0, poll_fn(move |context| app.state().poll_writer(context, stream)));
    }

    fn poll_writer(&mut self, context: &mut Context<'_>, stream: StreamId) -> Poll<()> {
        if let Some(Sending { way: Way::Writer(_, waker), .. }) = self.sendings.get_mut(&stream) {
            *waker = Some(context.waker().clone());
            self.on_woken(None, stream);
        }
        let Some(Sending { way: Way::Writer(writer, _), .. }) = self.sendings.get_mut(&stream) else {
            return Poll::Ready(());
        };
        writer.poll_ended(context).map(|outcome| {
            self.note(Call::WriterEnded { stream, outcome: &outcome });
            self.sendings.remove(&stream);
        })
    }

    pub(super) fn on_woken(&mut self, turn: Option<&mut Turn<'_>>, stream: StreamId) {
        if let Some(sending) = self.sendings.get_mut(&stream) {
            sending.is_blocked = false;
            self.pump(turn, stream);
        }
    }

    /// Writes what it wants to until it is blocked, and then finishes if it wants to.
    fn pump(&mut self, mut turn: Option<&mut Turn<'_>>, stream: StreamId) {
        let (Some(sending), Some(handle)) = (self.sendings.get_mut(&stream), &self.handle) else { return };
        while !sending.is_waiting() && sending.wanted > 0 {
            let data = stream_bytes(self.end, stream, sending.offset, sending.wanted);
            let mut bytes = Bytes::from_static(data);
            let posted = |result: Result<(), SendError>| (result.map(|()| data.len()), Taken::Posted);
            // A post now and then would get a starved sender out of its wait.
            let style = self.rng.random_range(0..8).max(i32::from(self.habits.tick == Action::Requests));
            let (result, taken) = match (&mut sending.way, turn.as_deref_mut(), style) {
                (Way::Turn, Some(turn), 0) => posted(turn.post(stream, data)),
                (Way::Turn, Some(turn), 1..4) => (turn.send_bytes(stream, &mut bytes), Taken::Sent),
                (Way::Turn, Some(turn), _) => (turn.send(stream, data), Taken::Sent),
                (Way::Posts, ..) => posted(handle.post(stream, bytes).map_err(|_| SendError::NotOpen)),
                (Way::Writer(writer, Some(_)), _, 0) => posted(match data.len() % 3 {
                    0 => writer.post(bytes),
                    1 => writer.poster().post(bytes).map_err(|_| SendError::NotOpen),
                    _ => {
                        let (this, result) = (self.this.clone(), handle.post(stream, bytes));
                        sending.unseen_posts += 1;
                        handle
                            .run(move |_| this.upgrade().into_iter().for_each(|it| App(it).on_post_seen(stream)))
                            .ok();
                        result.map_err(|_| SendError::NotOpen)
                    }
                }),
                (Way::Writer(writer, Some(waker)), _, style) => {
                    let context = &mut Context::from_waker(waker);
                    match if style < 4 {
                        writer.poll_send(context, data)
                    } else {
                        writer.poll_send_bytes(context, &mut bytes)
                    } {
                        Poll::Ready(result) if sending.unseen_posts > 0 => (result, Taken::Posted),
                        Poll::Ready(result) => (result, Taken::Sent),
                        Poll::Pending => (Ok(0), Taken::Sent),
                    }
                }
                (Way::Group(Some(member)), ..) if member.group().publish(data).is_ok() => posted(Ok(())),
                // A game drops the state that a full group will not take.
                (Way::Group(_), ..) => {
                    sending.wanted = 0;
                    break;
                }
                (Way::Turn, None, _) | (Way::Writer(_, None), ..) => return,
            };
            match result {
                Ok(length) => {
                    (sending.offset, sending.wanted) = (sending.offset + length as u64, sending.wanted - length);
                    sending.is_blocked = length == 0 || length < data.len() && sending.needs_turn();
                    if length > 0 {
                        self.recorder.note_call(self.end, Call::Accepted { stream, length, taken });
                    }
                    if sending.is_blocked {
                        self.recorder.note_call(self.end, Call::Blocked(stream));
                    }
                }
                Err(error) => {
                    sending.is_done = true;
                    if error == SendError::Overflow && taken == Taken::Posted {
                        self.recorder.note_call(self.end, Call::Overflowed { stream, length: data.len() });
                    }
                }
            }
        }
        if sending.wants_finish && !sending.is_waiting() {
            sending.is_done = true;
            let is_finished = match (&mut sending.way, turn) {
                // Only the writer can finish it, but an application may try the turn first.
                (Way::Writer(writer, _), Some(turn)) => turn.finish(stream).or_else(|_| writer.finish()).is_ok(),
                (Way::Writer(writer, _), None) => writer.finish().is_ok(),
                (Way::Posts, Some(turn)) if sending.offset % 2 == 0 => turn.finish(stream).is_ok(),
                (Way::Turn, Some(turn)) => turn.finish(stream).is_ok(),
                (Way::Group(member), Some(turn)) => member.take().map(|member| turn.leave(member)).is_some(),
                (Way::Group(member), None) => member.take().map(Member::finish).is_some(),
                _ => handle.finish(stream).is_ok(),
            };
            if is_finished {
                self.note(Call::Finished(stream));
            }
        }
    }
}
